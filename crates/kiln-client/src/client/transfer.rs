//! The desk of a transfer, and the report of its outcome.

use kiln_protocol::Timestamp;
use kiln_protocol::ingest::{Transfer, TransferFailed, client_control};
use kiln_protocol::record::CloseReason;

use super::Client;
use crate::CallHandle;

impl<Id: Copy + Eq> Client<Id> {
    /// Returns the desk to ring for the call's latest `EndRequested`, if that names one.
    pub fn get_transfer(&self, handle: CallHandle) -> Option<&Transfer> {
        self.calls.get(handle.index())?.transfer.as_deref()
    }

    /// Like [`Self::close_call`]. `answered_attempt` is the attempt whose desk answered after its timeout.
    pub fn close_transferred_call(
        &mut self,
        now: Timestamp,
        handle: CallHandle,
        reason: CloseReason,
        answered_attempt: Option<u32>,
    ) {
        self.send_close(now, handle, reason, None, answered_attempt);
    }

    /// Reports that the desk was busy and the caller is still on the line. Another `EndRequested`
    /// follows if the desk has a fallback. Otherwise the agent continues.
    pub fn report_transfer_failure(&mut self, now: Timestamp, handle: CallHandle) {
        self.send_transfer_failure(now, handle, TransferFailed::default());
    }

    /// Like [`Self::report_transfer_failure`], with a cause. `failure.attempt` defaults to that of
    /// [`Self::get_transfer`].
    pub fn send_transfer_failure(
        &mut self,
        now: Timestamp,
        handle: CallHandle,
        mut failure: TransferFailed,
    ) {
        let latest_attempt = self.get_transfer(handle).map(|transfer| transfer.attempt);
        failure.attempt = failure.attempt.or(latest_attempt);
        self.send_control(now, handle, client_control::Kind::TransferFailed(failure));
    }
}
