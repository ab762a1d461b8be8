//! Decides when a call leaves a controller that is still heard.
//!
//! A takeover adds load, so lateness that load may have caused moves a call only into another
//! controller's spare budget, or into its reserve if the call is muted. Only a fault of the network or
//! of a dependency moves it regardless.

use std::time::Duration;

use kiln_liveness::{AvoidanceReason, Candidate, LinkState, MOVE_DELAY, Purpose, place_call};
use kiln_protocol::Timestamp;
use kiln_protocol::ingest::{PacketCounts, RequestRelease, client_control};

use super::Client;
use crate::CallHandle;
use crate::call::{Call, Route, State};

/// Each scan evaluates one call in this many, so a call is evaluated about every 100 ms.
const SCANS_PER_EVALUATION: usize = 10;
/// Causes that fewer calls may remove are evaluated once a second, so that the calls leave gradually.
const SCANS_PER_GRADUAL_EVALUATION: usize = 100;
/// The caller misses audio that the fence has held for this long.
const LATE_AUDIO_TIMEOUT: Duration = Duration::from_millis(250);
/// A call leaves once it has waited this long for an acknowledgement that is in time for its lease.
const ACK_TIMEOUT: Duration = Duration::from_secs(1);
/// Saturated controllers report their overload in turn, so a shorter time without it shows no spare budget.
const OVERLOAD_HOLD: Duration = Duration::from_secs(2);

/// Why a call should leave its controller.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Cause {
    /// Only other controllers reach the call's log group, or the workers of a stage.
    MissingDependency,
    /// The link is lossy or delayed, and the caller hears none of the agent's audio.
    BrokenLink,
    /// The call's acknowledgements are too late for its lease, so no audio plays. The link, the
    /// controller or its link to one replica may be the cause.
    LateAcks,
    /// The link loses more packets than the others.
    LossyLink,
    /// The controller has long been late, or has shed the call.
    PoorService,
    /// The controller has long had more calls than its limit, or is nearly full while others are not.
    ExcessLoad,
}

impl Cause {
    fn get_label(self) -> &'static str {
        match self {
            Self::MissingDependency => "missing_dependency",
            Self::BrokenLink => "broken_link",
            Self::LateAcks => "late_acks",
            Self::LossyLink => "lossy_link",
            Self::PoorService => "poor_service",
            Self::ExcessLoad => "excess_load",
        }
    }
}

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

    /// Evaluates this scan's share of the calls. One whose takeover is in progress stays.
    pub(super) fn move_calls(&mut self, now: Timestamp) {
        self.scan_count += 1;
        let clock = self.monitor.read_clock(now);
        let first_index = self.scan_count % SCANS_PER_EVALUATION;
        for index in (first_index..self.calls.capacity()).step_by(SCANS_PER_EVALUATION) {
            let Some(State::Attached(route)) = self.calls.get(index).map(|call| call.state) else {
                continue;
            };
            let is_gradual_move_due = index % SCANS_PER_GRADUAL_EVALUATION
                == self.scan_count % SCANS_PER_GRADUAL_EVALUATION;
            if is_gradual_move_due {
                self.calls[index].rebalance_target = None;
            }
            if let Some(cause) = self.find_move_cause(now, clock, &self.calls[index], route)
                && (is_gradual_move_due
                    || matches!(
                        cause,
                        Cause::MissingDependency | Cause::BrokenLink | Cause::LossyLink
                    ))
            {
                self.start_move(now, CallHandle::from_index(index), route, cause);
            }
        }
    }

    /// `clock` is `now` on the link monitor's clock.
    fn find_move_cause(
        &self,
        now: Timestamp,
        clock: Timestamp,
        call: &Call,
        route: Route,
    ) -> Option<Cause> {
        let index = route.connection_index;
        let connection = &self.connections[index];
        let missing_groups = self.quorum_group_mask & !connection.quorum_group_mask;
        let is_held = call.playout.is_rewinding()
            || (call.held_since).is_some_and(|time| clock - time >= LATE_AUDIO_TIMEOUT);
        // Most audio passes a poor link in time, but a move during a reply is audible.
        let may_interrupt = is_held || !call.playout.is_playing(now);
        let is_slow = self.monitor.get_avoidance_reason(index) == Some(AvoidanceReason::Slow);
        let is_delayed = is_slow && missing_groups == 0 && self.monitor.is_late(index);
        let has_lasted =
            |start: Option<Timestamp>| start.is_some_and(|time| now - time >= MOVE_DELAY);
        let are_acks_late = !call.unacknowledged_frames.is_empty()
            && call.withheld_from.is_none()
            && call.owner_number.is_some()
            && now - call.late_acks_since >= ACK_TIMEOUT;
        // A saturated controller reads the replies of the log and of the workers late too.
        if is_slow
            && !connection.is_saturated
            && (missing_groups & call.get_group_mask() != 0
                || self.stage_mask & !connection.stage_mask != 0)
        {
            Some(Cause::MissingDependency)
        } else if is_held && (is_delayed || self.monitor.is_lossy(index)) {
            Some(Cause::BrokenLink)
        } else if may_interrupt && self.monitor.is_lossy(index) {
            Some(Cause::LossyLink)
        } else if are_acks_late && self.monitor.get_state(index) < LinkState::Suspect {
            // A silent controller has its own timeout.
            Some(Cause::LateAcks)
        } else if may_interrupt && has_lasted(connection.late_since) {
            Some(Cause::PoorService)
        } else {
            (has_lasted(connection.excessive_since) && call.owner_number.is_some())
                .then_some(Cause::ExcessLoad)
        }
    }

    /// Moves a call that its controller has shed to one with room. Returns whether there is one.
    pub(super) fn evacuate_call(
        &mut self,
        now: Timestamp,
        handle: CallHandle,
        route: Route,
    ) -> bool {
        self.start_move(now, handle, route, Cause::PoorService);
        self.calls[handle.index()].state != State::Attached(route)
    }

    fn start_move(&mut self, now: Timestamp, handle: CallHandle, route: Route, cause: Cause) {
        let purpose = match cause {
            Cause::MissingDependency | Cause::BrokenLink | Cause::LateAcks => Purpose::Failover,
            Cause::LossyLink | Cause::PoorService => Purpose::Evacuation,
            Cause::ExcessLoad => Purpose::Rebalance(self.connections[route.connection_index].load),
        };
        let targets = self.list_move_targets(now, handle, route, cause);
        let Some(target_index) = place_call(purpose, targets, &mut self.rng) else {
            return;
        };
        if cause == Cause::ExcessLoad {
            // Only the controller knows whether a move would interrupt a turn.
            let request = client_control::Kind::RequestRelease(RequestRelease {});
            self.connections[route.connection_index].push_control(route.stream, request);
            self.calls[handle.index()].rebalance_target = Some(target_index);
        } else {
            *(self.metrics.move_counts.entry(cause.get_label())).or_default() += 1;
            self.detach_stream(route);
            self.clear_route(now, handle);
            self.send_request(now, handle, target_index);
        }
    }

    /// Lists the controllers that are better than that of `route`. If most are not, the fault is
    /// common, and the few that seem better would only be overloaded in turn.
    fn list_move_targets(
        &self,
        now: Timestamp,
        handle: CallHandle,
        route: Route,
        cause: Cause,
    ) -> Vec<Candidate> {
        let mut targets = self.list_candidates();
        targets.retain(|target| {
            target.index != route.connection_index && target.state < LinkState::Suspect
        });
        let live_count = targets.len();
        let group_mask = self.calls[handle.index()].get_group_mask();
        targets.retain(|target| {
            let connection = &self.connections[target.index];
            let is_overloaded =
                (connection.overloaded_at).is_some_and(|time| now - time < OVERLOAD_HOLD);
            connection.quorum_group_mask & group_mask != 0
                && match cause {
                    Cause::MissingDependency => {
                        self.stage_mask & !connection.stage_mask == 0 && !connection.is_draining
                    }
                    Cause::BrokenLink => target.accepts_moves,
                    Cause::LateAcks => {
                        !connection.is_draining
                            && target.load.has_reserve()
                            && now - connection.get_late_time(group_mask) >= ACK_TIMEOUT
                    }
                    _ => target.accepts_moves && !is_overloaded,
                }
        });
        let is_cause_certain = matches!(cause, Cause::MissingDependency | Cause::ExcessLoad);
        if 2 * targets.len() < live_count && !is_cause_certain {
            targets.clear();
        }
        targets
    }

    /// Resumes a call that its controller has released in answer to `RequestRelease`.
    pub(super) fn complete_rebalance(&mut self, now: Timestamp, handle: CallHandle) {
        let call = &mut self.calls[handle.index()];
        call.restart_timers(now);
        self.metrics.rebalance_count += 1;
        match call.rebalance_target.take() {
            Some(index) if self.monitor.is_stable(index) => self.send_request(now, handle, index),
            _ => self.start_attempt(now, handle),
        }
    }
}
