//! Attempts to open or resume a call, and the timeouts that start the next attempt.

use std::cmp::Reverse;
use std::time::Duration;

use kiln_liveness::LinkState;
use kiln_protocol::frame::LONG_FENCE_AGE;
use kiln_protocol::ingest::{Detach, RefusalReason, client_control};
use kiln_protocol::{FRAME_DURATION, Timestamp};
use rand::Rng;

use super::Client;
use crate::call::{Route, State};
use crate::{CallHandle, CallOutcome, ClientEvent};

/// The interval at which all calls' timeouts are checked. There is no timer per call.
pub(super) const SCAN_INTERVAL: Duration = Duration::from_millis(10);
/// The silence after which a controller is `Down`. Its audio plays through a shorter one.
pub(super) const CONTROLLER_TIMEOUT: Duration = LONG_FENCE_AGE;
/// A controller that has been late for this long gets no call that could stay where it is.
pub(super) const LATENESS_TIMEOUT: Duration = Duration::from_millis(160);
/// The audio of a source that no caller waits for is paced from this length.
const MIN_PACED_BACKLOG: Duration = Duration::from_millis(2500);
/// Late backlogs add at most the load of 1,000 calls.
const BACKLOG_FRAME_INTERVAL: Duration = Duration::from_micros(20);
const MIN_BACKOFF: Duration = Duration::from_millis(25);
/// Short even after a long outage, because retained frames are lost if this client fails.
const MAX_BACKOFF: Duration = Duration::from_millis(300);

impl<Id: Copy + Eq> Client<Id> {
    /// Removes a closed connection and moves its calls to other controllers.
    pub fn handle_disconnected(&mut self, now: Timestamp, id: Id) {
        let Some(connection_index) = self.find_connection(id) else {
            return;
        };
        let mut connection = self.connections.remove(connection_index);
        self.monitor.remove_peer(connection_index);
        for handle in connection.streams.drain().flatten() {
            self.clear_route(now, handle);
            self.start_attempt(now, handle);
        }
    }

    /// Checks the calls' timeouts. Call it after handling the input that has arrived.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        if now - self.last_scan_at < SCAN_INTERVAL {
            return;
        }
        self.last_scan_at = now;
        let pause = self.monitor.update_links(now);
        if !pause.is_zero() {
            for (_, call) in &mut self.calls {
                call.late_acks_since = now.min(call.late_acks_since + pause);
                call.stalled_since = now.min(call.stalled_since + pause);
            }
        }
        self.leave_down_controllers(now);
        let due_handles: Vec<CallHandle> = (self.calls.iter())
            .filter(|(_, call)| {
                !matches!(call.state, State::Attached(_))
                    || (now - call.stalled_since >= self.settings.resume_timeout
                        && call.is_waiting())
            })
            .map(|(index, _)| CallHandle::from_index(index))
            .collect();
        for handle in due_handles {
            self.check_timeouts(now, handle);
        }
        self.move_calls(now);
        self.exchange_reports(now);
    }

    /// Moves every call of a `Down` controller, unless there is no other to move it to.
    fn leave_down_controllers(&mut self, now: Timestamp) {
        if self.monitor.count_live_peers() == 0 {
            return;
        }
        let mut handles: Vec<CallHandle> = (self.connections.iter())
            .filter(|(index, _)| self.monitor.get_state(*index) == LinkState::Down)
            .flat_map(|(_, connection)| connection.streams.iter().filter_map(|(_, call)| *call))
            .collect();
        // Takeovers complete in the order of their requests, so the longest wait goes first.
        handles
            .sort_by_key(|handle| Reverse(self.calls[handle.index()].unacknowledged_frames.len()));
        for handle in handles {
            self.leave_controller(now, handle);
        }
    }

    fn check_timeouts(&mut self, now: Timestamp, handle: CallHandle) {
        let call = &self.calls[handle.index()];
        let (total_timeout, outcome) = if call.is_admitted() {
            (self.settings.resume_timeout, CallOutcome::Lost)
        } else {
            (self.settings.open_timeout, CallOutcome::Refused)
        };
        if now - call.stalled_since >= total_timeout {
            return self.end_call(handle, outcome);
        }
        if matches!(call.state, State::Backoff { retry_at } if retry_at <= now) {
            self.start_attempt(now, handle);
        }
    }

    /// Moves the call away from a controller that is connected but does not serve it.
    fn leave_controller(&mut self, now: Timestamp, handle: CallHandle) {
        if let State::Requested(route) | State::Attached(route) = self.calls[handle.index()].state {
            self.detach_stream(route);
            self.clear_route(now, handle);
            self.start_attempt(now, handle);
        }
    }

    /// Records that the call no longer has a stream.
    pub(super) fn clear_route(&mut self, now: Timestamp, handle: CallHandle) {
        let call = &mut self.calls[handle.index()];
        if !call.is_waiting() {
            call.restart_timers(now);
        }
        if matches!(call.state, State::Attached(_)) && call.owner_number.is_some() {
            call.is_failing_over = true;
            self.metrics.failover_count += 1;
        }
        if let State::Attached(route) | State::Requested(route) = call.state {
            call.tried_connections.push(route.connection_index);
        }
        call.state = State::Backoff { retry_at: now };
    }

    /// Sends an open or a resume to the best controller that the call has not yet tried.
    pub(super) fn start_attempt(&mut self, now: Timestamp, handle: CallHandle) {
        match self.choose_connection(handle) {
            Some(index) if self.reserve_backlog(now, handle) => {
                self.send_request(now, handle, index)
            }
            _ => self.start_backoff(now, handle),
        }
    }

    /// Paces the sources that no caller waits for. After a partition, their backlogs together would
    /// stall the controllers' live calls.
    fn reserve_backlog(&mut self, now: Timestamp, handle: CallHandle) -> bool {
        let call = &self.calls[handle.index()];
        let frame_count = call.unacknowledged_frames.len() as u32;
        if call.owner_number.is_some()
            || !call.tried_connections.is_empty()
            || FRAME_DURATION * frame_count < MIN_PACED_BACKLOG
        {
            return true;
        }
        let has_budget = self.backlog_ends_at - now < MAX_BACKOFF;
        if has_budget {
            self.backlog_ends_at =
                self.backlog_ends_at.max(now) + BACKLOG_FRAME_INTERVAL * frame_count;
        }
        has_budget
    }

    pub(super) fn handle_refusal(
        &mut self,
        now: Timestamp,
        handle: CallHandle,
        reason: RefusalReason,
    ) {
        let call = &mut self.calls[handle.index()];
        if matches!(
            (call.state, reason),
            (State::Attached(_), RefusalReason::Superseded)
        ) {
            call.state = State::Backoff { retry_at: now };
            return self.end_call(handle, CallOutcome::Superseded);
        }
        self.clear_route(now, handle);
        if !self.calls[handle.index()].is_admitted() {
            return self.retry_open(now, handle);
        }
        match reason {
            RefusalReason::Overloaded | RefusalReason::NotHosted => self.start_attempt(now, handle),
            RefusalReason::Unavailable => self.start_backoff(now, handle),
            RefusalReason::UnknownCall => self.end_call(handle, CallOutcome::UnknownCall),
            // The call has another owner, but it still needs this source's frames.
            RefusalReason::Superseded if self.calls[handle.index()].owner_number.is_some() => {
                let call = &mut self.calls[handle.index()];
                call.owner_number = None;
                call.tried_connections.clear();
                self.push_event(ClientEvent::StateChanged {
                    call: handle,
                    state: Default::default(),
                });
                self.start_attempt(now, handle)
            }
            RefusalReason::Superseded => self.end_call(handle, CallOutcome::Superseded),
            RefusalReason::Shed => self.end_call(handle, CallOutcome::Shed),
            RefusalReason::CallClosed => self.end_call(handle, CallOutcome::Closed),
        }
    }

    pub(super) fn end_call(&mut self, handle: CallHandle, outcome: CallOutcome) {
        match std::mem::replace(&mut self.calls[handle.index()].state, State::Ended) {
            State::Requested(route) | State::Attached(route) => self.detach_stream(route),
            State::Backoff { .. } => {}
            State::Ended => return,
        }
        if let (CallOutcome::Refused, crate::call::Identity::New { open, .. }) =
            (outcome, &self.calls[handle.index()].identity)
        {
            self.record_refusal(&open.caller_number.clone());
        }
        self.push_event(ClientEvent::Ended {
            call: handle,
            outcome,
        });
    }

    /// Tries another controller after a refused open, or makes the refusal final.
    fn retry_open(&mut self, now: Timestamp, handle: CallHandle) {
        match self.choose_connection(handle) {
            Some(connection_index) => self.send_request(now, handle, connection_index),
            None => self.end_call(handle, CallOutcome::Refused),
        }
    }

    pub(super) fn send_request(
        &mut self,
        now: Timestamp,
        handle: CallHandle,
        connection_index: usize,
    ) {
        let call = &mut self.calls[handle.index()];
        let connection = &mut self.connections[connection_index];
        let stream = connection.streams.insert(Some(handle)) as u32;
        if !call.is_admitted() {
            connection.free_call_count = connection.free_call_count.saturating_sub(1);
        }
        connection.load = connection.load.add_calls(1);
        call.lease.requested_at = now;
        connection.push_control(stream, call.build_request());
        call.state = State::Requested(Route {
            connection_index,
            stream,
        });
    }

    /// Waits for a random share of the time already spent, which is an exponential backoff.
    pub(super) fn start_backoff(&mut self, now: Timestamp, handle: CallHandle) {
        let call = &mut self.calls[handle.index()];
        let limit = ((now - call.stalled_since) / 4).clamp(MIN_BACKOFF, MAX_BACKOFF);
        call.tried_connections.clear();
        call.state = State::Backoff {
            retry_at: now + self.rng.random_range(limit / 2..=limit),
        };
    }

    pub(super) fn detach_stream(&mut self, route: Route) {
        let connection = &mut self.connections[route.connection_index];
        if let Some(handle) = connection.streams[route.stream as usize].take() {
            connection.detached_calls.insert(route.stream, handle);
            self.calls[handle.index()].detached_route = Some(route);
        }
        connection.push_control(route.stream, client_control::Kind::Detach(Detach {}));
    }
}
