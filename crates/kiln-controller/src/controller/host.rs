//! Passes input to one call and carries out its outputs.

use kiln_call::{Call, Context, Output};
use kiln_log::{AppendError, Flush, LogLength};
use kiln_protocol::frame::FrameAck;
use kiln_protocol::ingest::controller_control::Kind as Control;
use kiln_protocol::ingest::{Adoptable, EndCall, Opened, Pause, Released};
use kiln_protocol::node::Stage;
use kiln_protocol::record::{EpochCause, Record, record};
use kiln_protocol::worker::StreamAudio;
use kiln_protocol::{Message, Timestamp};

use super::Controller;
use super::table::{Continuation, HostedCall};
use crate::scheduler::Urgency;

/// The call is no longer hosted, so its index must not be used.
pub(super) struct Removed;

impl Controller {
    pub(super) fn insert_call(&mut self, hosted: HostedCall) -> usize {
        let route = hosted.route;
        let index = self.calls.insert(hosted);
        if let Some(route) = route {
            let age_ms = self
                .unix_ms
                .saturating_sub(self.calls[index].call_id.unix_ms());
            let started_at = self.context.now - std::time::Duration::from_millis(age_ms);
            self.admission.reservations.reserve_slot(index, started_at);
            self.clients[route.client_index as usize].set_call_index(route.stream, Some(index));
        }
        index
    }

    /// Sends the stream's terminal message and frees the call's reservation.
    pub(super) fn release_stream(&mut self, index: usize, terminal: Control) {
        let hosted = &mut self.calls[index];
        self.admission.reservations.release_slot(index);
        hosted.accepts_frames = false;
        if let Some(route) = hosted.route.take() {
            let client = &mut self.clients[route.client_index as usize];
            hosted.detached_clock_us = client.clock_us;
            client.set_call_index(route.stream, None);
            client.push_control(route.stream, terminal);
        }
    }

    /// Stops hosting a call. Its client resumes it elsewhere; without one, an unclosed call becomes an orphan.
    pub(super) fn remove_call(&mut self, index: usize) -> Removed {
        self.release_stream(index, Control::Released(Released { is_closed: false }));
        self.adoption_deadlines.remove(&index);
        self.leg_claims.remove_claim(self.calls[index].leg_query_id);
        self.scheduler.remove_call(index, self.context.now);
        self.writer.release_call(self.calls.remove(index).handle);
        Removed
    }

    /// Points the shared context at a call.
    ///
    /// An uplink is handled as a whole, so a connection's clock holds for all its calls.
    #[inline]
    pub(super) fn select_call(&mut self, index: usize) {
        let hosted = &self.calls[index];
        (self.context.stream, self.context.client_clock_us) = match hosted.route {
            Some(route) => (
                route.stream,
                self.clients[route.client_index as usize].clock_us,
            ),
            None => (0, hosted.detached_clock_us),
        };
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
        let (deadline, route) = (call.get_deadline(), hosted.route);
        self.calls.set_deadline(index, deadline);
        if !self.context.frames.is_empty() {
            // A downlink's fences are handled before its frames, whatever the order here.
            if let Some(route) = route {
                // A segment's first frame comes with its `SegmentStarted` record.
                let starts_segment = !self.context.outputs.is_empty();
                self.clients[route.client_index as usize]
                    .push_frames(&self.context.frames, starts_segment);
            }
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
                self.append_record(index, &record, receipt.map(Continuation::Redeem))?
            }
            Output::Fence {
                epoch,
                invalidated_at,
            } => {
                self.scheduler.fence_call(index, epoch, invalidated_at, now);
                self.send_control(index, Control::Fence(epoch));
            }
            Output::Start(request) => {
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
                    request.into_message(self.calls[index].call_id, request_id),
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
            } => {
                let audio = StreamAudio {
                    request_id: id.0.into(),
                    first_frame,
                    audio,
                    lost_frames,
                    finalize,
                    ..Default::default()
                };
                self.scheduler.send_audio(index, audio, now);
            }
            Output::Pause => self.send_control(index, Control::Pause(Pause {})),
            Output::Promote(id) => self.scheduler.promote_request(index, id.0.into(), now),
            Output::Abort(id) => self.scheduler.cancel_request(index, id.0.into(), now),
            Output::EndCall(reason) => self.send_control(
                index,
                Control::EndCall(EndCall {
                    reason: reason.into(),
                }),
            ),
            Output::LineClosed(reason) => {
                self.record_hang_up(index, reason);
                self.release_stream(index, Control::Released(Released { is_closed: true }))
            }
            Output::Closed(reason) => {
                self.record_hang_up(index, reason);
                self.metrics.calls_closed += 1;
                self.release_stream(index, Control::Released(Released { is_closed: true }));
                return Err(self.remove_call(index));
            }
        }
        Ok(())
    }

    pub(super) fn send_control(&mut self, index: usize, control: Control) {
        if let Some(route) = self.calls[index].route {
            self.clients[route.client_index as usize].push_control(route.stream, control);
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
            frame_count: hosted.leg_first_frame + hosted.next_sequence,
            client_clock_us: self.context.client_clock_us,
            kind: Some(kind),
            ..Default::default()
        };
        self.append_record(index, &record, continuation)
    }

    /// A call whose record cannot be appended is removed, because its state would be ahead of its log.
    fn append_record(
        &mut self,
        index: usize,
        record: &Record,
        continuation: Option<Continuation>,
    ) -> Result<(), Removed> {
        let hosted = &mut self.calls[index];
        let body = record.encode_to_vec().into();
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
        let hosted = &self.calls[index];
        if let Some(route) = hosted.route
            && length.frame_count > hosted.leg_first_frame
            && hosted.accepts_frames
        {
            let ack = FrameAck {
                stream: route.stream,
                next_sequence: length.frame_count - hosted.leg_first_frame,
            };
            self.clients[route.client_index as usize].push_ack(ack);
        }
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
                Continuation::RequestAdoption => self.request_adoption(index),
            }
        }
        Ok(())
    }
}
