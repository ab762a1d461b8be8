//! Queues the agent's frames, and plays those that are due.

use kiln_protocol::frame::{AgentFrame, LONG_FENCE_AGE};
use kiln_protocol::ingest::{SetFence, client_control};
use kiln_protocol::{FRAME_DURATION, Timestamp};

use super::Client;
use crate::call::{Route, State};
use crate::gaps::GapCause;
use crate::playout_timer::compute_next_tick;
use crate::{CallHandle, ClientEvent};

/// Older caller frames precede any stamp that the long fence accepts.
const FLAGGED_FRAME_COUNT: usize =
    (LONG_FENCE_AGE.as_millis() / FRAME_DURATION.as_millis()) as usize;

impl<Id: Copy + Eq> Client<Id> {
    /// Drops the call's agent audio while `is_stopped`. Set it when the caller cannot hear that
    /// audio, because each `AgentFrame` event counts as heard.
    pub fn set_playout_stopped(&mut self, handle: CallHandle, is_stopped: bool) {
        if let Some(call) = self.calls.get_mut(handle.index()) {
            call.is_playout_stopped = is_stopped;
            if is_stopped {
                call.playout.discard_frames();
            }
        }
    }

    /// Call it before playing a prompt of your own. The agent then restarts the word that it was in,
    /// and the caller's answer to your prompt approves nothing.
    pub fn interrupt_playout(&mut self, now: Timestamp, handle: CallHandle) {
        if let Some(call) = self.calls.get_mut(handle.index()) {
            let rewind = call.playout.interrupt_epoch(now);
            self.send_control(now, handle, client_control::Kind::Rewind(rewind));
        }
    }

    /// Returns whether every controller logs [`Self::interrupt_playout`]. Those of release 0.2.0 do not.
    pub fn are_interruptions_logged(&self) -> bool {
        (self.connections.iter()).all(|(_, connection)| !connection.omits_stamps)
    }

    /// Plays the call's next frame no earlier than `time`, and the following ones 20 ms apart.
    #[inline]
    pub fn defer_playout(&mut self, handle: CallHandle, time: Timestamp) {
        if let Some(call) = self.calls.get_mut(handle.index()) {
            call.playout.defer_playout(time);
        }
    }

    /// Records that the caller's speech has arrived, but cannot be sent yet. No audio starts before her next frame.
    pub fn record_withheld_speech(&mut self, now: Timestamp, handle: CallHandle) {
        if let Some(call) = self.calls.get_mut(handle.index()) {
            call.playout.mark_input_overdue(now);
        }
    }

    /// Holds the call's next agent frames before the fence until [`Self::finish_write`], so that they
    /// cannot overtake a frame whose thread is stalled.
    #[inline]
    pub fn start_write(&mut self, handle: CallHandle) {
        self.writing_calls.push(handle);
    }

    /// Undoes [`Self::start_write`].
    #[inline]
    pub fn finish_write(&mut self, handle: CallHandle) {
        self.writing_calls.retain(|call| *call != handle);
    }

    /// Returns whether the call is between [`Self::start_write`] and [`Self::finish_write`].
    #[inline]
    pub fn is_writing(&self, handle: CallHandle) -> bool {
        self.writing_calls.contains(&handle)
    }

    /// Iterates over the calls of the next agent frames, so that their state can be prefetched.
    #[inline]
    pub fn iter_next_played_calls(&self) -> impl Iterator<Item = CallHandle> + Clone {
        self.playout_timer.iter_next_calls()
    }

    #[inline]
    pub(super) fn queue_agent_frame(
        &mut self,
        now: Timestamp,
        handle: CallHandle,
        connection_index: usize,
        frame: &AgentFrame,
    ) {
        let (call, stream) = (&mut self.calls[handle.index()], frame.stream);
        let route = Route {
            connection_index,
            stream,
        };
        if call.state != State::Attached(route) || call.is_playout_stopped {
            self.metrics.dropped_frame_count += 1;
            return;
        }
        if let Some(rewind) = call.playout.push_frame(frame) {
            self.metrics.rewind_count += 1;
            self.connections[connection_index]
                .push_control(stream, client_control::Kind::Rewind(rewind));
        }
        if !call.playout.is_empty() && !std::mem::replace(&mut call.is_scheduled, true) {
            call.gap_cause = (!call.playout.is_start(now)).then_some(GapCause::Pause);
            (self.playout_timer).schedule_call(now, handle, call.playout.get_due_time());
            self.flag_retained_frames(handle);
        }
    }

    pub(super) fn set_fence(&mut self, handle: CallHandle, route: Route, request: &SetFence) {
        let playout = &mut self.calls[handle.index()].playout;
        playout.fence.set_thresholds(request.thresholds);
        if request.thresholds.is_some() {
            return self.flag_retained_frames(handle);
        }
        self.connections[route.connection_index].push_confirmation(route.stream, request.serial);
    }

    /// Caller frames are flagged only while audio is queued. Those after the stamp are still retained.
    fn flag_retained_frames(&mut self, handle: CallHandle) {
        let call = &mut self.calls[handle.index()];
        let frames = (self.retention).gather_frames(&mut call.unacknowledged_frames);
        for frame in frames
            .iter()
            .skip(frames.len().saturating_sub(FLAGGED_FRAME_COUNT))
        {
            call.playout.fence.record_caller_frame(frame);
        }
    }

    #[inline]
    pub(super) fn poll_agent_frame(&mut self, now: Timestamp) -> Option<ClientEvent> {
        loop {
            let handle = self.playout_timer.pop_due_call(now)?;
            self.prefetch_playout();
            if let Some(event) = self.play_due_frame(now, handle) {
                return Some(event);
            }
        }
    }

    /// Prefetches the queue of a later call, and the audio of the next one.
    #[inline]
    fn prefetch_playout(&self) {
        let mut calls = (self.playout_timer.iter_next_calls()).map(CallHandle::index);
        if let Some(call) = calls.next().and_then(|index| self.calls.get(index)) {
            call.playout.prefetch_next_frame();
        }
        self.prefetch_calls(calls.take(1).map(CallHandle::from_index));
    }

    /// Plays the call's next frame if it is due and passes the fence, and schedules the call again.
    #[inline]
    fn play_due_frame(&mut self, now: Timestamp, handle: CallHandle) -> Option<ClientEvent> {
        let call = (self.calls.get_mut(handle.index())).filter(|call| call.is_scheduled)?;
        let next_tick = compute_next_tick(now);
        let (mut event, mut earliest_at) = (None, now);
        match call.state {
            State::Attached(route) if !call.playout.is_empty() => {
                if call.playout.get_due_time() < next_tick {
                    if !self.is_writing(handle) {
                        event = self.pass_fence(now, handle, route);
                    }
                    earliest_at = if event.is_some() { now } else { next_tick };
                }
            }
            _ => call.playout.discard_frames(),
        }
        let call = &mut self.calls[handle.index()];
        call.is_scheduled = !call.playout.is_empty();
        if call.is_scheduled {
            let due_at = call.playout.get_due_time().max(earliest_at);
            self.playout_timer.schedule_call(now, handle, due_at);
        } else {
            call.held_since = None;
        }
        event
    }

    #[inline]
    fn pass_fence(
        &mut self,
        now: Timestamp,
        handle: CallHandle,
        route: Route,
    ) -> Option<ClientEvent> {
        let call = &mut self.calls[handle.index()];
        let connection = &mut self.connections[route.connection_index];
        if self.settings.needs_lease
            && call.unacknowledged_frames.is_empty()
            && call.lease.start_renewal(now)
        {
            let renewal = client_control::Kind::RenewLease(now.as_micros());
            connection.push_control(route.stream, renewal);
        }
        if call.playout.is_start_awaiting_input(now) {
            // This wait must not count against the controller.
            call.held_since = None;
            return None;
        }
        (call.playout.fence).renew_stamp(connection.stamp.unwrap_or_default());
        let is_start = call.playout.is_start(now);
        let has_lease = !self.settings.needs_lease || call.lease.is_valid(now);
        if has_lease
            && let Some((epoch, index, audio)) = call.playout.pop_frame(now, self.input_read_at)
        {
            call.held_since = None;
            self.metrics.played_frame_count += 1;
            if let Some(cause) = call.gap_cause.replace(GapCause::Pause)
                && is_start
                && index > 0
            {
                self.metrics.gap_counts.record_gap(cause);
            }
            return Some(ClientEvent::AgentFrame {
                call: handle,
                epoch,
                index,
                audio,
            });
        }
        let clock = self.monitor.read_clock(now);
        if call.held_since.is_none() {
            call.held_since = Some(clock);
            self.metrics.hold_count += 1;
        }
        if !is_start {
            call.gap_cause = Some(match has_lease {
                true => call.playout.fence.explain_hold(now),
                false => GapCause::Lease,
            });
        }
        // A controller without `Downlink.stamp_us` renews a stamp only by sending the frames again.
        if connection.stamp.is_none() {
            self.metrics.dropped_frame_count += 1;
            self.metrics.rewind_count += 1;
            let rewind = call.playout.rewind_frames();
            connection.push_control(route.stream, client_control::Kind::Rewind(rewind));
        }
        None
    }
}
