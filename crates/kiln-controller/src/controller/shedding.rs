//! Sheds the newest calls when a resource can no longer serve all, and collects their last audio.
//!
//! A shed call's client retains the caller's frames while it tells her, so the call costs nothing. It
//! stays hosted until there is room to log that backlog.

use std::time::Duration;

use kiln_call::Call;
use kiln_liveness::{Budget, Resource};
use kiln_log::Priority;
use kiln_media::Route;
use kiln_protocol::Timestamp;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::ingest::controller_control::Kind as Control;
use kiln_protocol::ingest::{EndCall, RequestBacklog};
use kiln_protocol::node::Stage;
use kiln_protocol::record::CloseReason;

use super::Controller;
use super::handover::SCAN_INTERVAL;
use super::host::Removed;
use super::table::HostedCall;

/// The share of a capacity that calls keep. The rest drains the queue and absorbs bursts.
const KEPT_SHARE: f64 = 0.9;
/// A client that sends this many frames after its call was shed does not retain them.
const MAX_DEFERRED_FRAME_COUNT: usize = 500;
/// No backlog is requested while this many wait for the log.
const MAX_WAITING_BACKLOG_COUNT: usize = 16;
/// How long a shed call stays hosted for a carrier that answers the end of its stream with another.
const REDIRECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A call whose turn lasts this much longer is spared, because the shortage may be over by its end.
const TURN_END_TIMEOUT: Duration = Duration::from_secs(15);

/// A call that is shed once its caller's turn has ended.
pub(super) struct PendingShed {
    resource: Resource,
    capacity: u32,
    expires_at: Timestamp,
}

/// The state of a call that has been shed.
pub(super) struct ShedCall {
    /// Of the owner, which tells the caller.
    route: Route,
    phase: Phase,
    /// The frames that were in flight, by client. Handling them would delay the calls that continue.
    deferred_frames: Vec<(usize, CallerFrame)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Telling,
    /// The client has released the caller, and waits to send her frames.
    Waiting,
    /// The client has not waited, so its frames are due now.
    Overdue,
    Requested,
}

impl ShedCall {
    /// Keeps `frames` for later and returns true, unless the backlog has been requested.
    pub fn defer_frames(&mut self, client_index: usize, frames: &[CallerFrame]) -> bool {
        if self.phase == Phase::Requested {
            return false;
        }
        (self.deferred_frames).extend(frames.iter().map(|frame| (client_index, *frame)));
        if self.deferred_frames.len() >= MAX_DEFERRED_FRAME_COUNT {
            self.phase = Phase::Overdue;
        }
        true
    }

    /// Records that the client has ended a source without waiting for a request.
    pub fn record_source_end(&mut self) {
        if self.phase != Phase::Requested {
            self.phase = Phase::Overdue;
        }
    }
}

impl HostedCall {
    fn can_shed(&self) -> bool {
        self.call.as_deref().is_some_and(Call::can_shed)
            && self.frame_count > 0
            && self.paths.get_playout_route().is_some()
    }
}

#[derive(Default)]
pub(super) struct Shedding {
    /// The indexes of the shed calls that may still have a backlog, in the order of their shedding.
    indexes: Vec<usize>,
    /// The indexes of the calls that may have a `pending_shed`.
    pending_indexes: Vec<usize>,
    /// The backlogs that may be requested now.
    backlog_allowance: f64,
    /// Whether a backlog waited for room at the last scan. New calls are refused meanwhile.
    pub has_backlog: bool,
    /// Input waits for the next pass.
    pub is_starved: bool,
}

impl Controller {
    /// Sheds the calls above `budget.capacity`, as [`Self::handle_timeout`] does for its own budgets.
    pub fn shed_excess_calls(&mut self, budget: Budget) {
        self.shed_calls(budget.resource, budget.capacity, |_| true);
    }

    /// Sets whether the driver holds clients' messages that it had no time for. Peers are then told
    /// to expect late heartbeats, and no call comes here.
    pub fn set_backlogged(&mut self, is_backlogged: bool) {
        self.shedding.is_starved = is_backlogged;
        self.writer.set_starved(is_backlogged);
        if is_backlogged {
            self.clients.excuse_silence();
        }
    }

    /// Call it every [`SCAN_INTERVAL`].
    pub(super) fn advance_shedding(&mut self) {
        if self.writer.is_congested() {
            self.update_priorities();
        }
        self.shed_pending_calls();
        for (log_group, capacity) in Vec::from_iter(self.writer.list_capacities()) {
            self.shed_calls(Resource::Log, capacity, |hosted| {
                hosted.call_id.log_group() == log_group
            });
        }
        if let Some(budget) = self.admission.find_shortage() {
            self.shed_excess_calls(budget);
        }
        for (agent, budget) in self.agents.list_shortages() {
            self.shed_calls(budget.resource, budget.capacity, |hosted| {
                hosted.agent == agent
            });
        }
        self.request_backlogs();
    }

    fn update_priorities(&mut self) {
        for index in self.calls.find_indexes(|hosted| hosted.shed.is_none()) {
            let hosted = &self.calls[index];
            let priority = match hosted
                .call
                .as_deref()
                .is_some_and(Call::is_in_consent_exchange)
            {
                true => Priority::Consent,
                false => Priority::Conversation,
            };
            self.writer.set_priority(hosted.handle, priority);
        }
    }

    /// Sheds the newest of the calls for which `uses_resource` holds, if there are more than `capacity`.
    fn shed_calls(
        &mut self,
        resource: Resource,
        capacity: u32,
        uses_resource: impl Fn(&HostedCall) -> bool,
    ) {
        let mut indexes = self.calls.find_indexes(|hosted| {
            self.admission.reservations.has_slot(hosted.handle.index())
                && hosted.pending_shed.is_none()
                && uses_resource(hosted)
        });
        // A resource that serves nobody is down, and shedding would help no call.
        if capacity == 0 || indexes.len() <= capacity as usize {
            return;
        }
        let excess_count = indexes.len() - (KEPT_SHARE * f64::from(capacity)).ceil() as usize;
        indexes.retain(|index| self.calls[*index].can_shed());
        indexes.sort_by_cached_key(|index| std::cmp::Reverse(self.calls[*index].call_id.unix_ms()));
        indexes.truncate(excess_count);
        if !indexes.is_empty() {
            tracing::warn!(
                resource = resource.name(),
                capacity,
                call_count = indexes.len(),
                "shedding the newest calls"
            );
        }
        // A turn needs these pools only at its end, which a gateway cannot recognize.
        let may_wait = matches!(resource, Resource::Pool(Stage::Reasoning | Stage::Tts));
        for index in indexes {
            if may_wait && !self.has_turn_ended(index) {
                self.calls[index].pending_shed = Some(Box::new(PendingShed {
                    resource,
                    capacity,
                    expires_at: self.context.now + TURN_END_TIMEOUT,
                }));
                self.shedding.pending_indexes.push(index);
            } else {
                _ = self.shed_call(index, resource, capacity);
            }
        }
    }

    fn shed_pending_calls(&mut self) {
        for index in std::mem::take(&mut self.shedding.pending_indexes) {
            let Some(pending) = (self.calls.get_mut(index))
                .and_then(|hosted| hosted.pending_shed.take().filter(|_| hosted.can_shed()))
            else {
                continue;
            };
            if self.has_turn_ended(index) {
                _ = self.shed_call(index, pending.resource, pending.capacity);
            } else if self.context.now < pending.expires_at {
                self.calls[index].pending_shed = Some(pending);
                self.shedding.pending_indexes.push(index);
            }
        }
    }

    fn has_turn_ended(&mut self, index: usize) -> bool {
        self.select_call(index);
        (self.calls[index].call.as_mut()).is_some_and(|call| call.has_turn_ended(&self.context))
    }

    fn shed_call(
        &mut self,
        index: usize,
        resource: Resource,
        capacity: u32,
    ) -> Result<(), Removed> {
        let turn_end_clock_us =
            (self.has_turn_ended(index)).then_some(self.context.client_clock_us);
        let hosted = &mut self.calls[index];
        let route = hosted.paths.get_playout_route().ok_or(Removed)?;
        let name = resource.name();
        *self.metrics.shed_counts.entry(name).or_default() += 1;
        let cause = format!(
            "shed, because `{name}` could serve only {capacity} of this controller's calls"
        );
        hosted.shed = Some(Box::new(ShedCall {
            route,
            phase: Phase::Telling,
            deferred_frames: Vec::new(),
        }));
        self.shedding.indexes.push(index);
        self.writer
            .set_priority(hosted.handle, Priority::Background);
        self.admission.reservations.release_slot(index);
        // The close waits for the backlog, and the caller may redial before it.
        self.announce_dropped_caller(index, CloseReason::PlatformFailure);
        self.suspend_playout(index, Some(route))?;
        self.drive_call(index, |call, context| call.shed(&cause, context))?;
        let end_call = EndCall {
            transfer: None,
            reason: CloseReason::PlatformFailure.into(),
            is_shed: Some(true),
            may_move: Some(resource == Resource::ControllerCpu),
            turn_end_clock_us,
        };
        // A copy of the audio would otherwise feed the log in the owner's place.
        for route in self.calls[index].paths.iter_routes() {
            self.clients
                .send_control(route, Control::EndCall(end_call.clone()));
        }
        Ok(())
    }

    pub(super) fn handle_backlog_offer(&mut self, index: usize, route: Route) {
        let hosted = &mut self.calls[index];
        if let Some(shed) = &mut hosted.shed
            && (shed.route, shed.phase) == (route, Phase::Telling)
        {
            shed.phase = Phase::Waiting;
            hosted.hang_up_confirmed_at = self.context.now + REDIRECT_TIMEOUT;
        }
    }

    /// Requests the backlogs that there is room for, and keeps the other shed calls from timing out.
    fn request_backlogs(&mut self) {
        let mut allowance = self.shedding.backlog_allowance.fract();
        if self.writer.count_background_calls() < MAX_WAITING_BACKLOG_COUNT {
            allowance += self.admission.compute_backlog_rate() * SCAN_INTERVAL.as_secs_f64();
        }
        self.shedding.has_backlog = false;
        for index in std::mem::take(&mut self.shedding.indexes) {
            let Some(HostedCall {
                shed: Some(shed),
                paths,
                call: Some(call),
                ..
            }) = self.calls.get_mut(index)
            else {
                continue;
            };
            let has_moved = paths.get_playout_route() != Some(shed.route);
            let is_due = match shed.phase {
                Phase::Requested => continue,
                _ if has_moved => true,
                Phase::Telling => false,
                Phase::Waiting => {
                    allowance >= 1.0 || self.clients.is_draining(shed.route.client_index as usize)
                }
                Phase::Overdue => true,
            };
            if is_due {
                allowance = (allowance - 1.0).max(0.0);
                self.request_backlog(index, has_moved);
            } else {
                call.restart_resume_timeout(&self.context);
                self.shedding.has_backlog |= shed.phase == Phase::Waiting;
                self.shedding.indexes.push(index);
            }
        }
        self.shedding.backlog_allowance = allowance;
    }

    /// A call that `has_moved` from its gateway continues at another, until the agent's own apology ends it.
    fn request_backlog(&mut self, index: usize, has_moved: bool) {
        let hosted = &mut self.calls[index];
        let shed = hosted.shed.as_mut().expect("the call is shed");
        shed.phase = Phase::Requested;
        let mut deferred_frames = std::mem::take(&mut shed.deferred_frames);
        if has_moved {
            hosted.shed = None;
            self.writer
                .set_priority(hosted.handle, Priority::Conversation);
        }
        for route in hosted.paths.iter_routes() {
            (self.clients).send_control(route, Control::RequestBacklog(RequestBacklog {}));
        }
        // A client that has left sends its frames again when it returns.
        deferred_frames.retain(|(client_index, _)| {
            (hosted.paths.iter_routes()).any(|route| route.client_index as usize == *client_index)
        });
        for run in
            deferred_frames.chunk_by(|left, right| (left.0, left.1.leg) == (right.0, right.1.leg))
        {
            let frames = Vec::from_iter(run.iter().map(|(_, frame)| *frame));
            if let Err(error) = self.handle_frames(index, run[0].0, &frames) {
                tracing::warn!(%error, "releasing a shed call whose frames are out of sequence");
                self.remove_call(index);
                return;
            }
        }
    }
}
