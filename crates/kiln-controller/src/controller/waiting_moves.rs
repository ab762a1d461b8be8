//! Orders the moves that a carrier may limit, and keeps a call open while its move waits.

use kiln_protocol::CallId;
use kiln_protocol::ingest::MoveCause;

use super::Controller;
use super::table::HostedCall;
use crate::clients::GatewayView;

impl HostedCall {
    pub fn find_move_cause(&self, has_owner_failed: bool) -> MoveCause {
        match &self.call {
            _ if !has_owner_failed => MoveCause::Planned,
            Some(call) if call.is_consent_pending() => MoveCause::Consent,
            _ => MoveCause::Failover,
        }
    }
}

impl Controller {
    /// Handles one of `Uplink::waiting_moves`.
    pub(super) fn handle_waiting_move(&mut self, client_index: usize, call_id: CallId) {
        let is_deferred = self.calls.find_index(call_id).is_some_and(|index| {
            let (hosted, now) = (&mut self.calls[index], self.context.now);
            let view = GatewayView {
                clients: &self.clients,
                call: hosted.call.as_deref(),
                now,
            };
            let is_deferred = hosted.paths.defer_move(now, client_index as u32, &view);
            if let Some(call) = hosted.call.as_mut().filter(|_| is_deferred) {
                call.record_waiting_move(now);
            }
            is_deferred
        });
        if !is_deferred {
            self.clients[client_index].withdrawn_moves.push(call_id);
        }
    }
}
