//! Passes each transfer to the sender of its webhook, and the delivery back to the call.

use kiln_protocol::CallId;

use super::Controller;

/// One attempt of a call to reach a desk.
#[derive(Clone, Copy, Debug)]
pub struct TransferId {
    /// The call.
    pub call_id: CallId,
    /// That of the call's `TransferStarted` record.
    pub attempt: u32,
}

impl Controller {
    /// Returns a transfer whose record is durable, and whose webhook is due.
    pub fn poll_transfer(&mut self) -> Option<TransferId> {
        self.unannounced_transfers.pop()
    }

    /// Records that the webhook of transfer `id` was delivered, which lets its desk ring.
    pub fn handle_transfer_announcement(&mut self, id: TransferId, now: kiln_protocol::Timestamp) {
        self.context.now = now;
        if let Some(index) = self.calls.find_index(id.call_id) {
            _ = self.drive_call(index, |call, context| {
                call.handle_transfer_announcement(id.attempt, context)
            });
        }
    }

    pub(super) fn announce_transfer(&mut self, index: usize, attempt: u32) {
        let call_id = self.calls[index].call_id;
        (self.unannounced_transfers).push(TransferId { call_id, attempt });
    }
}
