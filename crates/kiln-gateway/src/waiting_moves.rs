//! Reports the moves whose requests wait for the carrier, so that their controllers keep the calls open.

use std::time::Duration;

use kiln_client::{CallHandle, Client, Invitation};
use kiln_protocol::{CallId, ConnectionId, Timestamp};
use rustc_hash::FxHashSet;
use tokio::sync::oneshot;

use crate::leg::LegId;

/// This also bounds the time for which a request stays queued after its call has recovered.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

/// A move whose request is queued, or in progress at the carrier.
pub struct WaitingMove {
    /// The call.
    pub call_id: CallId,
    /// The invitation, if the gateway has no source of the call.
    pub invitation: Option<Invitation>,
    /// Is dropped if the controller withdraws the move. Dropping its receiver ends the reports.
    pub withdrawal: oneshot::Sender<()>,
}

#[derive(Default)]
pub(crate) struct WaitingMoves {
    moves: Vec<(LegId, WaitingMove)>,
    next_report_at: Timestamp,
}

impl WaitingMoves {
    pub fn push(&mut self, leg_id: LegId, waiting_move: WaitingMove) {
        self.moves.push((leg_id, waiting_move));
    }

    /// Removes the moves that have ended or were withdrawn, and reports the others if that is due.
    pub fn report_moves(
        &mut self,
        now: Timestamp,
        client: &mut Client<ConnectionId>,
        find_handle: impl Fn(LegId) -> Option<CallHandle>,
    ) {
        let withdrawn_ids: FxHashSet<_> = client.drain_withdrawn_moves().collect();
        self.moves.retain(|(_, waiting_move)| {
            !waiting_move.withdrawal.is_closed() && !withdrawn_ids.contains(&waiting_move.call_id)
        });
        if now < self.next_report_at {
            return;
        }
        self.next_report_at = now + REPORT_INTERVAL;
        (self.moves).retain(|(leg_id, waiting_move)| match &waiting_move.invitation {
            Some(invitation) => client.report_waiting_invitation(invitation),
            None => find_handle(*leg_id)
                .map(|handle| client.report_waiting_source(handle))
                .is_some(),
        });
    }
}
