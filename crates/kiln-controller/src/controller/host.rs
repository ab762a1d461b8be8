//! Passes input to one call and carries out its outputs.

use bytes::Bytes;
use kiln_call::{Call, Context, Output};
use kiln_log::{AgentAudioCopies, AppendError, Flush, LogLength};
use kiln_media::Route;
use kiln_protocol::ingest::controller_control::Kind as Control;
use kiln_protocol::ingest::{Adoptable, EndCall, Opened, Pause, Released};
use kiln_protocol::node::Stage;
use kiln_protocol::record::{EpochCause, Record, record};
use kiln_protocol::worker::StreamAudio;
use kiln_protocol::{Message, Timestamp};

use super::Controller;
use super::table::Continuation;
use crate::scheduler::Urgency;

/// The call is no longer hosted, so its index must not be used.
pub(super) struct Removed;

impl Controller {
    /// Counts the call against this controller's capacity while its caller is on the line.
    pub(super) fn reserve_slot(&mut self, index: usize) {
        if !self.admission.reservations.has_slot(index)
            && (self.calls[index].call.as_ref()).is_none_or(|call| !call.is_line_closed())
        {
            let age_ms = self
                .unix_ms
                .saturating_sub(self.calls[index].call_id.unix_ms());
            let started_at = self.context.now - std::time::Duration::from_millis(age_ms);
            self.admission.reservations.reserve_slot(index, started_at);
        }
    }

    /// Stops hosting a call. Its client resumes it elsewhere; without one, an unclosed call becomes an orphan.
    pub(super) fn remove_call(&mut self, index: usize) -> Removed {
        self.release_call(index, false)
    }

    fn release_call(&mut self, index: usize, is_closed: bool) -> Removed {
        let hosted = &self.calls[index];
        let claimant = hosted.takeover.as_ref().and_then(|takeover| takeover.route);
        for route in hosted.paths.iter_routes().chain(claimant) {
            self.clients
                .release_stream(route, Control::Released(Released { is_closed }));
        }
        self.admission.reservations.release_slot(index);
        self.scheduler.remove_call(index, self.context.now);
        self.late_backlogs.remove_call(index);
        let handle = self.calls.remove(index).handle;
        if self.drain.is_some() {
            self.writer.broadcast_call_audio(handle);
        }
        self.writer.release_call(handle);
        Removed
    }

    /// Points the shared context at a call.
    ///
    /// An uplink is handled as a whole, so a connection's clock holds for all its calls.
    #[inline]
    pub(super) fn select_call(&mut self, index: usize) {
        let hosted = &mut self.calls[index];
        (self.context.client_heard_at, self.context.has_long_fence) = (None, false);
        if let Some(route) = hosted.paths.get_feed_route() {
            let client = &self.clients[route.client_index as usize];
            self.context.stream = route.stream;
            self.context.client_heard_at = Some(client.last_heard_at);
            self.context.has_long_fence = client.has_long_fence;
            hosted.client_clock_us = client.clock_us;
        }
        self.context.client_clock_us = hosted.client_clock_us;
        self.agents
            .select_prompts(hosted.agent, &mut self.context.prompts);
    }

    /// Passes one input to a call whose takeover, if any, has completed.
    #[inline]
    pub(super) fn drive_call(
        &mut self,
        index: usize,
        input: impl FnOnce(&mut Call, &mut Context),
    ) -> Result<(), Removed> {
        self.select_call(index);
        let hosted = &mut self.calls[index];
        let Some(call) = &mut hosted.call else {
            return Ok(());
        };
        input(call, &mut self.context);
        let deadline = call.get_deadline().min(hosted.paths.get_deadline());
        let copies = match !self.context.frames.is_empty() && call.is_consent_pending() {
            true => AgentAudioCopies::Journals,
            false => AgentAudioCopies::Uploader,
        };
        self.calls.set_deadline(index, deadline);
        if !self.context.frames.is_empty() {
            // A downlink's fences are handled before its frames, whatever the order here.
            if let Some(route) = self.calls[index].paths.record_playout() {
                // A segment's first frame comes with its `SegmentStarted` record.
                let starts_segment = !self.context.outputs.is_empty();
                self.clients[route.client_index as usize]
                    .push_frames(&self.context.frames, starts_segment);
            }
            self.writer
                .attach_agent_frames(self.calls[index].handle, &self.context.frames, copies);
            self.metrics.agent_frames += self.context.frames.len() as u64;
            self.context.frames.clear();
        }
        if self.context.outputs.is_empty() {
            Ok(())
        } else {
            self.apply_outputs(index)
        }
    }

    fn apply_outputs(&mut self, index: usize) -> Result<(), Removed> {
        let mut outputs = std::mem::take(&mut self.context.outputs);
        let result = outputs
            .drain(..)
            .try_for_each(|output| self.apply_output(index, output));
        self.context.outputs = outputs;
        result
    }

    fn apply_output(&mut self, index: usize, output: Output) -> Result<(), Removed> {
        let now = self.context.now;
        match output {
            Output::Append { record, receipt } => {
                self.agents
                    .apply_record(&mut self.calls[index].agent, &record);
                if let Some(record::Kind::LineClosed(_)) = record.kind {
                    self.calls[index].paths.close_line(None);
                }
                self.append_record(index, &record, receipt.map(Continuation::Redeem))?
            }
            Output::Fence {
                epoch,
                invalidated_at,
            } => {
                self.scheduler.fence_call(index, epoch, invalidated_at, now);
                self.send_control(index, Control::Fence(epoch));
            }
            Output::Start(mut request) => {
                let request_id = request.id.0.into();
                let urgency = if request.reply_due != Timestamp::MAX {
                    match request.get_stage() {
                        Stage::Tts => Urgency::ResponseDue(request.reply_due),
                        _ => Urgency::ReplyDue(request.reply_due),
                    }
                } else if request.slack.is_zero() {
                    Urgency::Unknown
                } else {
                    Urgency::ResponseDue(now + request.slack)
                };
                self.scheduler.start_request(
                    index,
                    self.agents.address_request(
                        self.calls[index].agent,
                        request.agent_version,
                        request.language.take(),
                        request.into_message(self.calls[index].call_id, request_id),
                    ),
                    urgency,
                    now,
                );
            }
            Output::AsrAudio {
                id,
                first_frame,
                audio,
                lost_frames,
                finalize,
                is_mid_speech,
            } => {
                let audio = StreamAudio {
                    request_id: id.0.into(),
                    first_frame,
                    audio,
                    lost_frames,
                    finalize,
                    is_mid_speech: is_mid_speech.then_some(true),
                };
                self.scheduler.send_audio(index, audio, now);
            }
            Output::AppendToSequence { append, attempt } => {
                let handle = self.calls[index].handle;
                self.writer.append_to_sequence(handle, *append, attempt)
            }
            Output::Pause => self.send_control(index, Control::Pause(Pause {})),
            Output::SetFence(request) => self.send_control(index, Control::SetFence(request)),
            Output::Promote(id) => self.scheduler.promote_request(index, id.0.into(), now),
            Output::Abort(id) => self.scheduler.cancel_request(index, id.0.into(), now),
            Output::AnnounceTransfer(attempt) => self.announce_transfer(index, attempt),
            Output::EndCall(reason, transfer) => self.send_control(
                index,
                Control::EndCall(EndCall {
                    reason: reason.into(),
                    transfer,
                    ..Default::default()
                }),
            ),
            Output::LineClosed(reason) => {
                self.record_hang_up(index, reason);
                self.admission.reservations.release_slot(index);
                self.calls[index].paths.close_line(Some(reason));
                self.calls.set_deadline(index, now);
            }
            Output::Closed(reason) => {
                self.record_hang_up(index, reason);
                self.metrics.calls_closed += 1;
                return Err(self.release_call(index, true));
            }
        }
        Ok(())
    }

    /// Stops the call's playout, and recalls its audio from `route`, which no longer is the playout route.
    pub(super) fn suspend_playout(
        &mut self,
        index: usize,
        route: Option<Route>,
    ) -> Result<(), Removed> {
        self.select_call(index);
        let hosted = &mut self.calls[index];
        let Some(call) = &mut hosted.call else {
            return Ok(());
        };
        let client = route.map(|route| &self.clients[route.client_index as usize]);
        self.context.client_heard_at = client.map(|client| client.last_heard_at);
        if let Some(client) = client {
            self.context.client_clock_us = client.clock_us;
        }
        call.recall_audio(&mut self.context);
        hosted.paths.set_silence_time(call.find_silence_time());
        for output in self.context.outputs.drain(..) {
            let control = match output {
                Output::SetFence(request) => Control::SetFence(request),
                Output::Pause => Control::Pause(Pause {}),
                _ => unreachable!("`recall_audio` has no other output"),
            };
            if let Some(route) = route {
                self.clients.send_control(route, control);
            }
        }
        self.drive_call(index, Call::suspend_playout)
    }

    pub(super) fn handle_fence_confirmation(
        &mut self,
        index: usize,
        serial: u32,
    ) -> Result<(), Removed> {
        self.drive_call(index, |call, context| {
            call.handle_fence_confirmation(serial, context)
        })?;
        let hosted = &mut self.calls[index];
        if let (Some(call), None) = (&hosted.call, hosted.paths.get_playout_route()) {
            hosted.paths.set_silence_time(call.find_silence_time());
            self.advance_paths(index)?;
        }
        Ok(())
    }

    pub(super) fn send_control(&mut self, index: usize, control: Control) {
        if let Some(route) = self.calls[index].paths.get_playout_route() {
            self.clients.send_control(route, control);
        }
    }

    /// Appends a record that comes from the controller, not from the call.
    pub(super) fn append_host_record(
        &mut self,
        index: usize,
        kind: record::Kind,
        continuation: Option<Continuation>,
    ) -> Result<(), Removed> {
        self.select_call(index);
        let hosted = &self.calls[index];
        let record = Record {
            frame_count: hosted.frame_count,
            client_clock_us: self.context.client_clock_us,
            kind: Some(kind),
            ..Default::default()
        };
        self.append_record(index, &record, continuation)
    }

    /// Appends the snapshots that are due. No call is in the middle of an input.
    pub(super) fn append_snapshots(&mut self) {
        while let Some(index) = self.snapshot_queue.pop() {
            let snapshot = (self.calls.get_mut(index))
                .and_then(|hosted| hosted.snapshotter.as_ref())
                .filter(|snapshotter| snapshotter.is_snapshot_due(self.snapshot_size_ratio))
                .map(|snapshotter| snapshotter.build_snapshot(&self.context));
            if let Some(snapshot) = snapshot {
                _ = self.append_host_record(index, record::Kind::Snapshot(snapshot), None);
            }
        }
    }

    /// A call whose record cannot be appended is removed, because its state would be ahead of its log.
    fn append_record(
        &mut self,
        index: usize,
        record: &Record,
        continuation: Option<Continuation>,
    ) -> Result<(), Removed> {
        let hosted = &mut self.calls[index];
        let body = Bytes::from(record.encode_to_vec());
        if let Some(snapshotter) = &mut hosted.snapshotter {
            snapshotter.apply_record(record, body.len(), &mut self.context);
            if snapshotter.is_snapshot_due(self.snapshot_size_ratio) {
                self.snapshot_queue.push(index);
            }
        }
        let result = match (&record.kind, &continuation) {
            (Some(record::Kind::CallClosed(_)), _) => self.writer.close_call(hosted.handle, body),
            // This follows the frames that a resumed client has been waiting to have acknowledged.
            (Some(record::Kind::EpochRaised(raised)), _)
                if raised.cause() == EpochCause::Takeover =>
            {
                self.writer
                    .append_record(hosted.handle, body, Flush::Immediate)
            }
            (_, Some(_)) => self
                .writer
                .append_record(hosted.handle, body, Flush::Immediate),
            (_, None) => self
                .writer
                .append_record(hosted.handle, body, Flush::Deferred),
        };
        let length = result.map_err(|error| self.handle_append_failure(index, error))?;
        self.calls[index]
            .continuations
            .extend(continuation.map(|continuation| (length.record_count, continuation)));
        Ok(())
    }

    pub(super) fn handle_append_failure(&mut self, index: usize, error: AppendError) -> Removed {
        match error {
            // The writer's `Fenced` event is still queued.
            AppendError::NotOwner => self.metrics.calls_fenced += 1,
            _ => self.metrics.append_failures += 1,
        }
        self.remove_call(index)
    }

    /// Acknowledges the durable frames and runs the continuations of the durable records.
    #[inline]
    pub(super) fn handle_durable(
        &mut self,
        index: usize,
        length: LogLength,
    ) -> Result<(), Removed> {
        self.calls[index].durable_frame_count = length.frame_count;
        self.send_acknowledgements(index);
        while let Some((_, continuation)) = self.calls[index]
            .continuations
            .pop_front_if(|(record_count, _)| *record_count <= length.record_count)
        {
            match continuation {
                Continuation::ConfirmOpen => {
                    let hosted = &self.calls[index];
                    let opened = Opened {
                        call_id: hosted.call_id,
                        resume_token: hosted.resume_token.clone(),
                        ..Default::default()
                    };
                    self.send_control(index, Control::Opened(opened));
                }
                Continuation::ConfirmAdoptable => {
                    self.send_control(index, Control::Adoptable(Adoptable {}))
                }
                Continuation::Redeem(receipt) => {
                    self.drive_call(index, |call, context| call.handle_durable(receipt, context))?
                }
                Continuation::ConfirmMediaRecord { owner_number } => {
                    let hosted = &mut self.calls[index];
                    hosted.paths.handle_durable_record();
                    if let Some(number) = owner_number {
                        self.writer
                            .raise_claim(hosted.handle, hosted.call_id, number);
                    }
                    self.send_acknowledgements(index);
                    self.advance_paths(index)?
                }
                Continuation::RenewLease { route, clock_us } => {
                    if self.calls[index].paths.is_owner(route) {
                        self.clients
                            .send_control(route, Control::LeaseRenewed(clock_us));
                    }
                }
            }
        }
        Ok(())
    }
}
