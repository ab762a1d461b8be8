//! Moves calls to other controllers, in a drain or at a client's request.

use std::time::Duration;

use kiln_protocol::ingest::PacketCounts;
use kiln_protocol::{ConnectionId, Timestamp};

use super::Controller;
use super::table::HostedCall;
use crate::clients::CLIENT_TIMEOUT;

/// Interval between scans for calls to move.
pub(super) const SCAN_INTERVAL: Duration = Duration::from_millis(100);
/// A drain takes at least this many scans, so that its takeovers delay no other call.
const MIN_DRAIN_SCAN_COUNT: usize = 20;

/// Calls leave once their named agent has been unreachable for one whole interval.
const AGENT_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RELEASES_PER_CHECK: usize = 200;

/// Masks of the named agents whose workers this controller reaches.
#[derive(Default)]
pub(super) struct AgentReachability {
    pub mask: u64,
    /// The union of `mask` since the last check.
    recent_mask: u64,
    next_check_at: Timestamp,
}

pub(super) struct Drain {
    /// From this time, calls are moved whatever they are doing.
    forced_at: Timestamp,
    calls_per_scan: usize,
}

fn can_move(hosted: &HostedCall) -> bool {
    hosted.continuations.is_empty() && hosted.call.as_ref().is_some_and(|call| call.can_move())
}

impl Controller {
    /// Stops admission and starts to hand the calls to other controllers. Idempotent.
    pub fn start_draining(&mut self, now: Timestamp) {
        self.drain.get_or_insert(Drain {
            forced_at: now + self.drain_timeout,
            calls_per_scan: self.calls.len().div_ceil(MIN_DRAIN_SCAN_COUNT).max(16),
        });
    }

    /// Returns whether a drain has finished, so that the process may exit.
    pub fn is_drained(&self) -> bool {
        self.drain.is_some() && self.calls.len() == 0
    }

    pub(super) fn advance_drain(&mut self) {
        let Some(drain) = &self.drain else { return };
        let is_forced = self.context.now >= drain.forced_at;
        let mut indexes = self
            .calls
            .find_indexes(|hosted| is_forced || can_move(hosted));
        indexes.truncate(drain.calls_per_scan);
        for index in indexes {
            self.metrics.calls_drained += 1;
            self.remove_call(index);
        }
    }

    /// Hands over the calls of a named agent that only other controllers reach.
    pub(super) fn release_calls_without_workers(&mut self) {
        let reachability = &mut self.agent_reachability;
        reachability.mask = self.agents.compute_reachable_mask(&self.scheduler);
        reachability.recent_mask |= reachability.mask;
        if self.context.now < reachability.next_check_at {
            return;
        }
        reachability.next_check_at = self.context.now + AGENT_CHECK_INTERVAL;
        let unreachable_mask = !std::mem::replace(&mut reachability.recent_mask, reachability.mask);
        let mut indexes = self.calls.find_indexes(|hosted| {
            let mask = hosted.agent.get_mask() & unreachable_mask;
            mask != 0
                && (hosted.paths.get_feed_route())
                    .and_then(|route| self.clients[route.client_index as usize].report)
                    .is_some_and(|report| report.agent_mask() & mask != 0)
        });
        indexes.truncate(MAX_RELEASES_PER_CHECK);
        for index in indexes {
            self.remove_call(index);
        }
    }

    /// Tells each client what its connection has lost, so that it can move its calls to a better link.
    pub fn report_packet_counts(
        &mut self,
        mut take_counts: impl FnMut(ConnectionId) -> Option<PacketCounts>,
    ) {
        for (_, client) in self.clients.iter_mut() {
            client.packet_counts = take_counts(client.connection);
        }
    }

    /// Lets a client move a call to a less loaded controller, if the caller would not notice.
    pub(super) fn handle_release_request(&mut self, index: usize) {
        if can_move(&self.calls[index]) {
            self.remove_call(index);
        }
    }

    /// Updates the clients' links. If the fault may be this controller's, the calls' resume timeouts restart.
    pub(super) fn detect_outage(&mut self) {
        let now = self.context.now;
        let pause = self.clients.update_links(now);
        if pause >= CLIENT_TIMEOUT || (now >= self.next_scan_at && !self.writer.has_quorum(now)) {
            self.context.last_outage_at = now;
        }
    }
}
