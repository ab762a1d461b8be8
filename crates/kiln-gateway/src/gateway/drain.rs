//! Moves a draining gateway's calls to other gateways.

use std::time::Duration;

use kiln_net::ConnectionId;
use kiln_protocol::Timestamp;
use kiln_protocol::ingest::gateway_message::Kind;
use rand::seq::IndexedRandom;

use super::Gateway;
use crate::call::Call;

/// Until this time, a caller must also have been silent for longer than a payout's hold, because a
/// new leg in the hold makes the agent ask for the approval again.
const LONG_SILENCE_PERIOD: Duration = Duration::from_secs(10);
const LONG_SILENCE: Duration = Duration::from_millis(3500);
pub(super) const SHORT_SILENCE: Duration = Duration::from_millis(300);
/// Until this time, a call moves only while its caller is listening.
const PREFERRED_HANDOVER_PERIOD: Duration = Duration::from_secs(15);
/// At this time the gateway exits, and the remaining calls fail over as after a crash.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);

impl Gateway {
    /// Starts the handovers that are due after `elapsed`. Returns whether the drain is complete.
    pub(super) fn advance_drain(&mut self, now: Timestamp, elapsed: Duration) -> bool {
        if self.calls.is_empty() || elapsed >= DRAIN_TIMEOUT {
            return true;
        }
        let min_silence = if elapsed < LONG_SILENCE_PERIOD {
            LONG_SILENCE
        } else {
            SHORT_SILENCE
        };
        // The last gateway has no target, and serves its calls until the timeout.
        let targets = self.peers.list_drain_targets();
        self.start_handovers(now, &targets, usize::MAX, |call| {
            call.is_caller_listening(now, min_silence) || elapsed >= PREFERRED_HANDOVER_PERIOD
        });
        false
    }

    /// Starts to move up to `max_count` of the calls that satisfy `can_move` to random `targets`.
    pub(super) fn start_handovers(
        &mut self,
        now: Timestamp,
        targets: &[ConnectionId],
        max_count: usize,
        can_move: impl Fn(&Call) -> bool,
    ) {
        let indexes: Vec<usize> = (self.calls.iter())
            .filter(|(_, call)| call.can_attempt_handover(now) && can_move(call))
            .map(|(index, _)| index)
            .take(max_count)
            .collect();
        for index in indexes {
            let Some(&target) = targets.choose(&mut rand::rng()) else {
                return;
            };
            let mut request = None;
            let has_slow_links = self.evacuation.is_active();
            self.update_call(now, index, |call, context| {
                request = call.attempt_handover(now);
                if has_slow_links {
                    call.expect_move(context);
                }
            });
            if let Some(request) = request {
                self.send_peer_message(target, Kind::Handover(request));
            }
        }
    }
}
