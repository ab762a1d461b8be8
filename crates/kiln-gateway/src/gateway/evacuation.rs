//! Moves the calls of a gateway whose links to all controllers are too slow for the playout fence.
//!
//! Only a peer that reports a quick link and spare capacity gets calls, so a delay or an overload
//! that is common to all gateways moves none.

use std::time::Duration;

use kiln_net::ConnectionId;
use kiln_protocol::Timestamp;
use kiln_protocol::ingest::Probe;
use kiln_protocol::ingest::gateway_message::Kind;
use rustc_hash::FxHashMap;

use super::Gateway;
use super::drain::SHORT_SILENCE;

/// How long a peer's report of spare capacity counts.
const REPORT_LIFETIME: Duration = Duration::from_millis(500);
/// A check moves at most this share of the calls, so that the targets can report their new load.
const MAX_MOVE_SHARE: f64 = 0.05;

#[derive(Default)]
pub(super) struct Evacuation {
    /// The peers that accept calls, each with the time of its report.
    targets: FxHashMap<ConnectionId, Timestamp>,
    /// The number of calls at the start of the current evacuation.
    initial_call_count: Option<usize>,
}

impl Evacuation {
    pub fn is_active(&self) -> bool {
        self.initial_call_count.is_some()
    }

    pub fn record_report(&mut self, now: Timestamp, peer: ConnectionId, accepts_calls: bool) {
        if accepts_calls {
            self.targets.insert(peer, now);
        } else {
            self.targets.remove(&peer);
        }
    }

    /// Starts or ends the evacuation, and returns how many calls may move in this check.
    fn update_state(&mut self, now: Timestamp, is_slow: bool, call_count: usize) -> usize {
        (self.targets).retain(|_, reported_at| is_slow && now - *reported_at < REPORT_LIFETIME);
        if self.targets.is_empty() {
            self.initial_call_count = None;
            return 0;
        }
        let initial_call_count = *self.initial_call_count.get_or_insert(call_count);
        (initial_call_count as f64 * MAX_MOVE_SHARE).ceil() as usize
    }
}

impl Gateway {
    pub(super) fn advance_evacuation(&mut self, now: Timestamp) {
        let is_slow = self.context.driver.client.are_all_links_slow(now);
        if is_slow {
            self.broadcast_peer_message(Kind::CapacityProbe(Probe {}));
        }
        let was_active = self.evacuation.is_active();
        let max_count = self.evacuation.update_state(now, is_slow, self.calls.len());
        if !self.evacuation.is_active() {
            return;
        }
        if !was_active {
            tracing::warn!("the links to all controllers are slow; moving calls to other gateways");
        }
        let targets = Vec::from_iter(self.evacuation.targets.keys().copied());
        self.start_handovers(now, &targets, max_count, |call| {
            call.is_caller_silent(SHORT_SILENCE)
        });
    }

    /// Returns whether this gateway would serve a slow gateway's calls better.
    pub(super) fn can_accept_calls(&self, now: Timestamp) -> bool {
        self.context.driver.client.has_quick_link(now)
            && self.admission.has_capacity(self.calls.len())
            && !self.signalling.link.is_unavailable()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_move_only_while_the_links_are_slow_and_a_peer_accepts_them() {
        let mut evacuation = Evacuation::default();
        for (time_ms, report, is_slow, call_count, expected_move_count) in [
            (0, None, true, 100, 0),
            (100, Some(false), true, 100, 0),
            (200, Some(true), true, 100, 5),
            (600, None, true, 10, 5),
            (700, None, true, 10, 0),
            (800, Some(true), true, 10, 1),
            (900, Some(false), true, 10, 0),
            (1000, Some(true), false, 10, 0),
        ] {
            let now = Timestamp::from_millis(time_ms);
            if let Some(accepts_calls) = report {
                evacuation.record_report(now, ConnectionId::new(0, 0), accepts_calls);
            }
            let move_count = evacuation.update_state(now, is_slow, call_count);
            assert_eq!(move_count, expected_move_count, "time_ms {time_ms}");
            assert_eq!(evacuation.is_active(), move_count > 0, "time_ms {time_ms}");
        }
    }
}
