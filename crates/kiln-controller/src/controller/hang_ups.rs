//! Has another gateway end a closed call's dialog if its own gateway fails before it can.

use std::time::Duration;

use kiln_liveness::Purpose;
use kiln_protocol::ingest::{Adopt, MoveCause};
use kiln_protocol::record::CloseReason;
use kiln_protocol::{ConnectionId, Timestamp};

use super::Controller;
use super::table::HostedCall;

/// A gateway that still sends this long after a close has received it and told the carrier.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(2);
/// How long a hang-up waits for any live gateway.
const HANG_UP_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct PendingHangUp {
    closed_at: Timestamp,
    connection: Option<ConnectionId>,
    adoption: Adopt,
}

fn needs_hang_up(hosted: &HostedCall, reason: CloseReason) -> bool {
    // No source has asked for this close, so no gateway will tell the carrier. A call without frames may
    // be the duplicate of one that continues.
    let is_abandoned =
        reason == CloseReason::Lost && hosted.frame_count > 0 && hosted.close_clock_us.is_none();
    (reason == CloseReason::AgentHungUp || is_abandoned) && hosted.carrier_state.is_some()
}

impl Controller {
    /// Keeps a closing call's log open. If this controller fails together with the gateway, the
    /// orphan's new owner then records the hang-up.
    pub(super) fn prepare_hang_up(&mut self, index: usize, reason: CloseReason) {
        let hosted = &mut self.calls[index];
        if needs_hang_up(hosted, reason) {
            hosted.hang_up_confirmed_at = self.context.now + CONFIRMATION_DELAY;
        }
        let deadline = hosted.compute_log_close_time();
        if let Some(call) = &mut hosted.call {
            call.defer_log_close(deadline);
        }
    }

    /// Records a durable close, before the call's stream is released.
    pub(super) fn record_hang_up(&mut self, index: usize, reason: CloseReason) {
        self.announce_dropped_caller(index, reason);
        let hosted = &mut self.calls[index];
        if needs_hang_up(hosted, reason) {
            self.pending_hang_ups.push(PendingHangUp {
                closed_at: self.context.now,
                connection: (hosted.paths.get_feed_route())
                    .map(|route| self.clients[route.client_index as usize].connection),
                adoption: Adopt {
                    cause: (reason == CloseReason::Lost).then_some(MoveCause::Abandoned.into()),
                    // Otherwise Twilio has left the stream by itself, and may have transferred the caller.
                    is_owner_silent: Some(
                        reason == CloseReason::Lost
                            && hosted.paths.is_redirect_possible(self.context.now),
                    ),
                    ..hosted.build_adoption()
                },
            });
            hosted.carrier_state = None;
        }
    }

    /// Lets the redial of a caller whom Kiln has failed use the reserve, at any gateway.
    pub(super) fn announce_dropped_caller(&mut self, index: usize, reason: CloseReason) {
        let hosted = &mut self.calls[index];
        if matches!(reason, CloseReason::Lost | CloseReason::PlatformFailure)
            && hosted.frame_count > 0
            && !hosted.paths.is_line_closed()
            && let Some(call) = &hosted.call
            // A withheld number is that of many callers.
            && call.get_caller_number().contains(|digit| matches!(digit, '1'..='9'))
        {
            let hash = kiln_protocol::hash_caller_number(call.get_caller_number());
            for (_, client) in self
                .clients
                .iter_mut()
                .filter(|(_, client)| client.gateway_name.is_some())
            {
                client.dropped_callers.push(hash);
            }
        }
    }

    /// Requests the adoption of each closed call whose gateway has failed. The adopter is refused
    /// with `CallClosed`, and hangs up.
    pub(super) fn advance_hang_ups(&mut self) {
        let now = self.context.now;
        let mut hang_ups = std::mem::take(&mut self.pending_hang_ups);
        hang_ups.retain(|hang_up| {
            let gateway = self.clients.iter().find(|(_, client)| {
                Some(client.connection) == hang_up.connection && client.is_live
            });
            match gateway {
                Some((_, gateway)) => {
                    gateway.last_heard_at - hang_up.closed_at < CONFIRMATION_DELAY
                }
                None if now - hang_up.closed_at >= HANG_UP_TIMEOUT => false,
                None => {
                    // The request is not repeated, and one gateway may be about to count as failed.
                    let first_index = self.send_adoption(hang_up.adoption.clone(), None);
                    // A second request would restart the apology and the transfer of an abandoned call.
                    if hang_up.adoption.cause() != MoveCause::Abandoned {
                        self.send_adoption(hang_up.adoption.clone(), first_index);
                    }
                    first_index.is_none()
                }
            }
        });
        self.pending_hang_ups = hang_ups;
    }

    /// Sends `adoption` to a gateway other than `excluded_index`, and returns that gateway's index.
    fn send_adoption(&mut self, adoption: Adopt, excluded_index: Option<usize>) -> Option<usize> {
        let index = self
            .clients
            .choose_gateway(Purpose::Failover, |index| Some(index) == excluded_index)?;
        self.clients[index].push_adoption(adoption);
        self.metrics.adoption_requests += 1;
        Some(index)
    }
}
