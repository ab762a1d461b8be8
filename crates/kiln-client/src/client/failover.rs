//! Attempts to open or resume a call, and the timeouts that start the next attempt.

use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::ingest::{Detach, RefusalReason, client_control};
use rand::Rng;

use super::Client;
use crate::call::{Identity, Route, State};
use crate::{CallHandle, CallOutcome, ClientEvent, RESUME_TIMEOUT, routing};

/// The interval at which all calls' timeouts are checked. There is no timer per call.
pub(super) const SCAN_INTERVAL: Duration = Duration::from_millis(15);
/// A longer interval between scans means that this process was not running.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(80);
/// How long other controllers are preferred over one on which a call timed out.
const SUSPICION_DURATION: Duration = Duration::from_secs(1);
/// The time from the open after which a refusal is final.
const REFUSAL_DEADLINE: Duration = Duration::from_millis(35);
/// Capacity reports can be stale, so this many controllers are asked whatever they reported.
const MIN_OPEN_ATTEMPT_COUNT: usize = 2;
/// The share of the calls that may leave live controllers in one second. If the moves overload their
/// targets, that shows before many more have followed.
const MAX_MOVE_RATE: f64 = 0.5;
/// The longest interval between a controller's messages on an idle machine: two heartbeats.
pub(super) const NOMINAL_MESSAGE_INTERVAL: Duration = Duration::from_millis(40);
/// The timeout of a silent controller grows by this multiple of any recurring excess over that.
const DELAY_MARGIN_FACTOR: u32 = 8;
/// A delay must recur this often, so that one fault does not slow the next failover.
const MIN_DELAY_OCCURRENCE_COUNT: usize = 3;
/// A takeover cannot help if the log is slow, so only one stalled call in this interval leaves a
/// live controller, as a trial. Each trial that succeeds quickly lets more calls follow.
const TRIAL_INTERVAL: Duration = Duration::from_secs(1);
/// The backoff after [`RESUME_TIMEOUT`], when no caller is waiting, unless an outage has just ended.
const LATE_BACKOFF: Duration = Duration::from_secs(5);
const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(300);

impl<Id: Copy + Eq> Client<Id> {
    /// Removes a closed connection and moves its calls to other controllers.
    pub fn handle_disconnected(&mut self, now: Timestamp, id: Id) {
        let Some(connection_index) = self.find_connection(id) else {
            return;
        };
        let mut connection = self.connections.remove(connection_index);
        for handle in connection.streams.drain().flatten() {
            self.clear_route(now, handle);
            self.start_attempt(now, handle);
        }
    }

    /// Checks the calls' timeouts. Call it after handling the input that has arrived.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        let elapsed = now - self.last_scan_at;
        if elapsed < SCAN_INTERVAL {
            return;
        }
        self.last_scan_at = now;
        self.leg_release_times
            .retain(|_, time| now - *time < RESUME_TIMEOUT);
        if elapsed > PAUSE_THRESHOLD {
            // A pause of this process says nothing about the controllers, so it counts in no timeout.
            self.unpaused_at = now;
            for (_, call) in &mut self.calls {
                call.waiting_since = now.min(call.waiting_since + (elapsed - SCAN_INTERVAL));
                call.stalled_since = now.min(call.stalled_since + (elapsed - SCAN_INTERVAL));
            }
        }
        if self.count_live_controllers(now) == 0 {
            self.isolated_at = now;
        }
        if now - self.last_trial_at >= TRIAL_INTERVAL {
            self.trial_allowance = 1;
        }
        let move_count = self.calls.len() as f64 * MAX_MOVE_RATE * SCAN_INTERVAL.as_secs_f64();
        self.move_allowance = move_count.ceil() as usize;
        let shortest_timeout = self.settings.silent_controller_timeout;
        let candidates: Vec<CallHandle> = self
            .calls
            .iter()
            .filter(|(_, call)| {
                matches!(call.state, State::Unclaimed | State::Backoff { .. })
                    || (call.stalled_since + shortest_timeout <= now && call.is_waiting())
            })
            .map(|(index, _)| CallHandle(index as u32))
            .collect();
        let silence_timeout = (shortest_timeout + self.estimate_delay() * DELAY_MARGIN_FACTOR)
            .min(self.settings.live_controller_timeout);
        for handle in candidates {
            self.check_timeouts(now, handle, silence_timeout);
        }
        self.leave_slow_links(now);
    }

    /// Returns the recurring excess of the intervals between the controllers' latest messages.
    pub fn estimate_delay(&self) -> Duration {
        self.delay_estimator
            .estimate_interval(MIN_DELAY_OCCURRENCE_COUNT)
            .saturating_sub(NOMINAL_MESSAGE_INTERVAL)
    }

    /// Returns whether this process has run without a pause from `start` to `now`.
    pub(super) fn has_run_since(&self, now: Timestamp, start: Timestamp) -> bool {
        self.unpaused_at <= start && now - self.last_scan_at <= PAUSE_THRESHOLD
    }

    fn check_timeouts(&mut self, now: Timestamp, handle: CallHandle, silence_timeout: Duration) {
        let call = &self.calls[handle.index()];
        let (total_timeout, outcome) = if call.is_admitted() {
            (self.settings.resume_timeout, CallOutcome::Lost)
        } else {
            (self.settings.open_timeout, CallOutcome::Refused)
        };
        if now - call.stalled_since >= total_timeout {
            return self.end_call(handle, outcome);
        }
        match call.state {
            State::Backoff { retry_at } if retry_at <= now => self.start_attempt(now, handle),
            State::Requested(route) | State::Attached(route) => {
                let wait = now - call.waiting_since.max(self.isolated_at);
                let connection = &self.connections[route.connection_index];
                if connection.is_silent(now) {
                    if wait.min(now - connection.last_received_at) >= silence_timeout {
                        self.leave_controller(now, handle, route);
                    }
                } else if wait >= silence_timeout && self.is_uplink_blocked(now, route) {
                    self.leave_controller(now, handle, route);
                } else if self.move_allowance > 0 && self.must_leave_controller(now, route, wait) {
                    self.move_allowance -= 1;
                    self.leave_controller(now, handle, route);
                } else if wait >= self.settings.live_controller_timeout
                    && self.trial_allowance > 0
                    && !self.are_all_controllers_overloaded(now)
                {
                    self.trial_allowance -= 1;
                    self.last_trial_at = now;
                    self.calls[handle.index()].is_on_trial = true;
                    self.leave_controller(now, handle, route);
                }
            }
            State::Unclaimed | State::Backoff { .. } | State::Ended => {}
        }
    }

    /// Returns whether another controller is likely to serve a call better than that of `route`.
    pub(super) fn has_alternative(&self, now: Timestamp, route: Route) -> bool {
        self.connections
            .iter()
            .any(|(index, other)| index != route.connection_index && other.has_headroom(now))
    }

    /// Returns whether a stalled call leaves a live controller without a trial, even in an overload.
    fn must_leave_controller(&self, now: Timestamp, route: Route, wait: Duration) -> bool {
        let timeout = if self.connections[route.connection_index].lacks_quorum {
            self.settings.live_controller_timeout
        } else {
            RESUME_TIMEOUT / 2
        };
        wait >= timeout
            && self.connections.iter().any(|(index, other)| {
                index != route.connection_index && !other.is_silent(now) && !other.lacks_quorum
            })
    }

    fn are_all_controllers_overloaded(&self, now: Timestamp) -> bool {
        self.connections
            .iter()
            .all(|(_, connection)| connection.is_overloaded || connection.is_silent(now))
    }

    /// Moves the call away from a controller that is connected but does not serve it.
    pub(super) fn leave_controller(&mut self, now: Timestamp, handle: CallHandle, route: Route) {
        self.connections[route.connection_index].suspect_until = now + SUSPICION_DURATION;
        self.detach_stream(route);
        self.clear_route(now, handle);
        self.start_attempt(now, handle);
    }

    /// Records that the call no longer has a stream.
    pub(super) fn clear_route(&mut self, now: Timestamp, handle: CallHandle) {
        let call = &mut self.calls[handle.index()];
        if !call.is_waiting() {
            call.restart_timers(now);
        }
        if let State::Attached(_) = call.state {
            call.is_failing_over = true;
            self.metrics.failover_count += 1;
        }
        if let State::Attached(route) | State::Requested(route) = call.state {
            call.tried_connections.push(route.connection_index);
        }
        if call.is_provisional && call.has_pending_input() {
            // No frame was sent, so all can go into a leg that follows another gateway's.
            (call.is_provisional, call.leg) = (false, None);
        }
        call.state = State::Backoff { retry_at: now };
    }

    /// Sends an open or a resume to the best controller that the call has not yet tried.
    pub(super) fn start_attempt(&mut self, now: Timestamp, handle: CallHandle) {
        match self.choose_connection(now, handle) {
            Some(connection_index) => self.send_request(now, handle, connection_index),
            None => self.start_backoff(now, handle),
        }
    }

    pub(super) fn handle_refusal(
        &mut self,
        now: Timestamp,
        handle: CallHandle,
        reason: RefusalReason,
    ) {
        let requested_leg = self.calls[handle.index()].leg;
        self.clear_route(now, handle);
        if !self.calls[handle.index()].is_admitted() {
            return self.retry_open(now, handle);
        }
        match reason {
            RefusalReason::Overloaded => self.start_attempt(now, handle),
            RefusalReason::Unavailable => self.start_backoff(now, handle),
            RefusalReason::UnknownCall => self.end_call(handle, CallOutcome::UnknownCall),
            // The refusal concerns a provisional leg that `clear_route` has dropped.
            RefusalReason::Superseded if self.calls[handle.index()].leg != requested_leg => {
                self.start_attempt(now, handle)
            }
            RefusalReason::Superseded => self.end_call(handle, CallOutcome::Superseded),
            RefusalReason::CallClosed => self.end_call(handle, CallOutcome::Closed),
        }
    }

    pub(super) fn end_call(&mut self, handle: CallHandle, outcome: CallOutcome) {
        match std::mem::replace(&mut self.calls[handle.index()].state, State::Ended) {
            State::Requested(route) | State::Attached(route) => self.detach_stream(route),
            State::Unclaimed | State::Backoff { .. } => {}
            State::Ended => return,
        }
        self.push_event(ClientEvent::Ended {
            call: handle,
            outcome,
        });
    }

    /// Tries another controller after a refused open, or makes the refusal final.
    fn retry_open(&mut self, now: Timestamp, handle: CallHandle) {
        let candidate = self.choose_connection(now, handle);
        let call = &self.calls[handle.index()];
        let candidate = candidate.filter(|&index| {
            let connection = &self.connections[index];
            let may_admit =
                connection.free_call_count > 0 && now - call.stalled_since < REFUSAL_DEADLINE;
            !connection.is_silent(now)
                && (may_admit || call.tried_connections.len() < MIN_OPEN_ATTEMPT_COUNT)
        });
        match candidate {
            Some(connection_index) => self.send_request(now, handle, connection_index),
            None => self.end_call(handle, CallOutcome::Refused),
        }
    }

    fn choose_connection(&mut self, now: Timestamp, handle: CallHandle) -> Option<usize> {
        let call = &self.calls[handle.index()];
        let excluded = &call.tried_connections;
        let index = match call.identity {
            Identity::New { zone, .. } => {
                routing::choose_for_open(&self.connections, excluded, zone, now, &mut self.rng)
            }
            Identity::Admitted(_) => {
                routing::choose_for_resume(&self.connections, excluded, now, &mut self.rng)
            }
        }?;
        // Retrying a live controller after a backoff is quicker than a timeout on a silent one.
        (!self.connections[index].is_silent(now) || self.count_live_controllers(now) == 0)
            .then_some(index)
    }

    fn send_request(&mut self, now: Timestamp, handle: CallHandle, connection_index: usize) {
        let call = &mut self.calls[handle.index()];
        let connection = &mut self.connections[connection_index];
        let stream = connection.streams.insert(Some(handle)) as u32;
        if !call.is_admitted() {
            connection.free_call_count = connection.free_call_count.saturating_sub(1);
        }
        connection.push_control(stream, call.build_request());
        call.state = State::Requested(Route {
            connection_index,
            stream,
        });
        call.waiting_since = now;
    }

    /// Records a controller's report of a quorum in the log groups of `group_mask`. Retained frames
    /// are lost if this client fails, so they are delivered as soon as their group's outage ends.
    pub(super) fn record_quorum(&mut self, now: Timestamp, group_mask: u64) {
        if self.group_outages.record_quorum(now, group_mask) {
            for (_, call) in &mut self.calls {
                if self.group_outages.get_outage_end(call) == now
                    && let State::Backoff { retry_at } = &mut call.state
                {
                    *retry_at =
                        (*retry_at).min(now + self.rng.random_range(Duration::ZERO..=MAX_BACKOFF));
                }
            }
        }
        self.quorum_reported_at = Some(now);
    }

    /// Waits for a random share of the time already spent, which is an exponential backoff.
    pub(super) fn start_backoff(&mut self, now: Timestamp, handle: CallHandle) {
        let call = &mut self.calls[handle.index()];
        let elapsed = now - call.stalled_since;
        let outage_end = self.group_outages.get_outage_end(call);
        let limit = if elapsed.min(now - outage_end) < RESUME_TIMEOUT {
            (elapsed / 4).clamp(MIN_BACKOFF, MAX_BACKOFF)
        } else {
            LATE_BACKOFF
        };
        call.tried_connections.clear();
        call.state = State::Backoff {
            retry_at: now + self.rng.random_range(limit / 2..=limit),
        };
    }

    pub(super) fn detach_stream(&mut self, route: Route) {
        let connection = &mut self.connections[route.connection_index];
        connection.streams[route.stream as usize] = None;
        connection.push_control(route.stream, client_control::Kind::Detach(Detach {}));
    }
}
