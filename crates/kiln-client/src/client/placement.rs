//! Chooses each call's controller, and moves calls off controllers that are slow or busier than others.

use std::time::Duration;

use kiln_liveness::{AvoidanceReason, Candidate, LinkState, Load, Purpose, place_call};
use kiln_protocol::Timestamp;
use kiln_protocol::ingest::{PacketCounts, RequestRelease, client_control};

use super::Client;
use crate::CallHandle;
use crate::call::{Identity, Move, State};

/// Each scan evaluates one call in this many, so a call is evaluated about once a second.
const SCANS_PER_EVALUATION: usize = 100;
/// The same for a call with late audio, or on a lossy link, where it must not miss a pause of the agent.
const SCANS_PER_LOSSY_EVALUATION: usize = 10;
/// After this long with late audio, a call needs no room on another controller.
const EVACUATION_TIMEOUT: Duration = Duration::from_secs(2);

impl<Id: Copy + Eq> Client<Id> {
    /// Records the loss in both directions of connection `id`. Calls leave a link that loses more
    /// than the others, before its retransmissions make their audio late.
    pub fn record_packets(&mut self, id: Id, [uplink, downlink]: [PacketCounts; 2]) {
        if let Some(index) = self.find_connection(id) {
            let lost_count = uplink.lost_count.saturating_add(downlink.lost_count);
            let sent_count = uplink.sent_count.saturating_add(downlink.sent_count);
            self.monitor.record_packets(index, lost_count, sent_count);
        }
    }

    /// Draws a controller that the call has not tried since its last backoff.
    pub(super) fn choose_connection(&mut self, handle: CallHandle) -> Option<usize> {
        let call = &self.calls[handle.index()];
        if call.owner_number.is_none() {
            return self.choose_possible_host(handle);
        }
        let mut candidates = self.list_candidates();
        // Retrying a live controller after a backoff is quicker than a timeout on a silent one.
        if self.iter_live_connections().next().is_some() {
            candidates.retain(|candidate| candidate.state < LinkState::Suspect);
        }
        candidates.retain(|candidate| !call.tried_connections.contains(&candidate.index));
        let Identity::New { zone, .. } = call.identity else {
            return place_call(Purpose::Failover, candidates, &mut self.rng);
        };
        // A refusal is better than a call on a controller that the others' calls are leaving.
        let is_healthy = |other: &Candidate| other.state == LinkState::Healthy;
        if self.list_candidates().iter().any(is_healthy) {
            candidates.retain(is_healthy);
        }
        // Reports can be stale, so one controller is asked whatever they say.
        let has_room = |other: &Candidate| self.connections[other.index].free_call_count > 0;
        if !call.tried_connections.is_empty() || candidates.iter().any(has_room) {
            candidates.retain(has_room);
        }
        for candidate in &mut candidates {
            let connection = &self.connections[candidate.index];
            candidate.is_local = connection.zone == zone && !connection.is_ringing;
        }
        place_call(Purpose::NewCall, candidates, &mut self.rng)
    }

    /// Evaluates the optional moves of this scan's share of the calls.
    pub(super) fn rebalance_calls(&mut self, now: Timestamp) {
        self.scan_count += 1;
        let mut candidates = self.list_candidates();
        candidates.retain(|candidate| candidate.accepts_moves);

        let total_load: Load = candidates.iter().map(|candidate| candidate.load).sum();
        let first_index = self.scan_count % SCANS_PER_LOSSY_EVALUATION;
        for index in (first_index..self.calls.capacity()).step_by(SCANS_PER_LOSSY_EVALUATION) {
            let Some(State::Attached(route)) = self.calls.get(index).map(|call| call.state) else {
                continue;
            };
            let handle = CallHandle::from_index(index);
            let reason = self.monitor.get_avoidance_reason(route.connection_index);
            let is_due = match reason {
                // Most audio passes such a link in time, but a move during a reply is audible.
                Some(AvoidanceReason::Lossy) => !self.calls[index].playout.is_playing(now),
                // This caller hears silence until the move. The other calls leave gradually.
                Some(_) if self.calls[index].is_playout_held() => true,
                _ => index % SCANS_PER_EVALUATION == self.scan_count % SCANS_PER_EVALUATION,
            };
            if !is_due {
                continue;
            }
            self.calls[index].pending_move = Move::None;
            let source_load = self.connections[route.connection_index].load;
            // A takeover adds load, so among saturated controllers such moves would cause more of them.
            let needs_room = reason == Some(AvoidanceReason::Slow)
                && self.connections[route.connection_index].is_lateness_tolerable;
            // No audio passes a broken link, so even an overloaded controller is better.
            let is_link_broken = (reason == Some(AvoidanceReason::Slow) && !needs_room)
                || (reason == Some(AvoidanceReason::Failing)
                    && self.monitor.is_lossy(route.connection_index));
            let is_overdue = !needs_room
                && (self.monitor).has_failed_for(route.connection_index, EVACUATION_TIMEOUT);
            let purpose = match self.monitor.get_state(route.connection_index) {
                LinkState::Slow if is_link_broken || is_overdue => Purpose::Failover,
                LinkState::Slow => Purpose::Evacuation,
                _ if self.calls[index].owner_number.is_none() => continue,
                LinkState::Healthy if source_load.compute_ratio() > total_load.compute_ratio() => {
                    Purpose::Rebalance(source_load)
                }
                _ => continue,
            };
            let targets = candidates
                .iter()
                .copied()
                .filter(|target| is_link_broken || !self.connections[target.index].is_overloaded);
            let Some(target_index) = place_call(purpose, targets, &mut self.rng) else {
                continue;
            };
            if let Purpose::Failover | Purpose::Evacuation = purpose {
                self.detach_stream(route);
                self.clear_route(now, handle);
                self.send_request(now, handle, target_index);
            } else {
                // Only the controller knows whether a move would interrupt a turn.
                let request = client_control::Kind::RequestRelease(RequestRelease {});
                self.connections[route.connection_index].push_control(route.stream, request);
                self.calls[index].pending_move = Move::Requested { target_index };
            }
        }
    }

    /// Resumes a call that its controller has released in answer to `RequestRelease`.
    pub(super) fn complete_rebalance(&mut self, now: Timestamp, handle: CallHandle) {
        let call = &mut self.calls[handle.index()];
        call.restart_timers(now);
        self.metrics.rebalance_count += 1;
        match std::mem::take(&mut call.pending_move) {
            Move::Requested { target_index } if self.monitor.is_stable(target_index) => {
                self.send_request(now, handle, target_index)
            }
            _ => self.start_attempt(now, handle),
        }
    }

    fn list_candidates(&self) -> Vec<Candidate> {
        let candidates = self.connections.iter().map(|(index, connection)| {
            // Such a controller would refuse the call, but the worst candidate is still tried last.
            let best_state = if connection.can_host_calls() {
                LinkState::Healthy
            } else {
                LinkState::Slow
            };
            Candidate {
                index,
                state: self.monitor.get_state(index).max(best_state),
                accepts_moves: self.monitor.is_stable(index) && connection.can_host_calls(),
                is_local: false,
                load: connection.load,
            }
        });
        candidates.collect()
    }
}
