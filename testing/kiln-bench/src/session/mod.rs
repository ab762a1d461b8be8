//! One admitted call: the caller, the line, and the record of what crossed the platform's edge.

mod agent_word;
mod conversation;
mod reports;
mod uplink;

use std::rc::Rc;
use std::time::Duration;

use kiln_check::{CallObservation, FrameDigest};
use kiln_models::script::{ScriptEncoder, ScriptFrame, decode_word};
use kiln_protocol::{CallId, Timestamp};

use self::agent_word::{AgentWord, ReceivedFrame};
use self::conversation::Conversation;
use self::uplink::{MAX_PLANNED_FRAME_COUNT, Uplink};
use crate::acoustics::Acoustics;
use crate::caller::{Behavior, Persona, TurnMeasurement};
use crate::metrics::Metrics;
use crate::prefetch::prefetch_value;
use crate::random::{derive_rng, derive_seed};
use crate::schedule::Schedule;
use crate::timeline::{CallEvent, EndReason, Timeline};
use crate::transport::{CallKey, Disconnection, Transport, TransportEvent, TransportEventKind};
use crate::workload::Trunk;

/// A carrier frame that is written this soon after the clock reading counts as sent at that time.
const MAX_EXACT_SEND_DURATION: Duration = Duration::from_millis(1);

/// An admitted call after its release.
#[derive(Debug)]
pub struct FinishedCall {
    /// The call's id.
    pub call_id: CallId,
    /// Offset of the admission from the start of the run.
    pub answer_time: Duration,
    /// Why the call ended.
    pub end_reason: EndReason,
    /// The input of the history check.
    pub observation: CallObservation,
    /// The caller's account of the call.
    pub timeline: Timeline,
}

pub(crate) struct SessionSettings<'a> {
    pub key: CallKey,
    pub call_id: CallId,
    pub seed: u64,
    pub caller_number: &'a str,
    /// `None` is an ideal line.
    pub trunk: Option<&'a Trunk>,
    pub schedule: Rc<Schedule>,
    pub run_start: Timestamp,
    pub answer_time: Duration,
    pub has_acknowledgements: bool,
    pub has_keyless_copy: bool,
}

/// The caller runs behind the clock by each frame's line delay: a frame is produced when it is due
/// at the edge, from what was heard by its scheduled time. So a frame needs only one timer.
///
/// A call's state leaves the cache between its frames, so most frames do not touch `conversation`.
/// They are sent from a prediction and buffered, and it catches up with them about once a word.
/// The fields are in order of use.
#[repr(C)]
pub(crate) struct Session<B> {
    /// The frames from the next one up to this sequence number continue `next_content`.
    planned_end: u32,
    /// An RTCP report follows the frame with this sequence number.
    report_sequence: u32,
    has_finished_turns: bool,
    key: CallKey,
    encoder: ScriptEncoder,
    acoustics: Option<Box<Acoustics>>,
    conversation: Box<Conversation<B>>,
    next_content: ScriptFrame,
    uplink: Uplink,
    agent_word: AgentWord,
}

impl<B: Behavior> Session<B> {
    /// The length of the leading fields, which every frame and acknowledgement uses.
    pub const HEADER_BYTES: usize = std::mem::offset_of!(Self, uplink) + Uplink::HEADER_BYTES;

    pub fn new(behavior: B, settings: SessionSettings) -> Self {
        let conversation = Box::new(Conversation::new(behavior, &settings));
        let mut session = Self {
            planned_end: 0,
            report_sequence: conversation.reports.as_ref().map_or(u32::MAX, |_| 0),
            has_finished_turns: false,
            key: settings.key,
            encoder: ScriptEncoder::new(derive_seed(settings.seed, "audio", 0)),
            acoustics: settings
                .trunk
                .and_then(|trunk| Acoustics::draw(trunk, derive_rng(settings.seed, "acoustics", 0)))
                .map(Box::new),
            conversation,
            next_content: ScriptFrame::Silence,
            uplink: Uplink::new(settings),
            agent_word: AgentWord::default(),
        };
        session.plan_frames();
        session
    }

    pub fn get_answer_time(&self) -> Duration {
        self.conversation.answer_time
    }

    /// Returns when the next frame is due at the edge.
    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        self.uplink.get_due_time(self.uplink.sent_count)
    }

    /// Returns the caller's account of the call up to the last frame sent.
    pub fn read_timeline(&mut self) -> &Timeline {
        self.catch_up();
        &self.conversation.caller.timeline
    }

    /// Returns whether sending has finished a turn since the last [`Self::take_finished_turns`].
    #[inline]
    pub fn has_finished_turns(&self) -> bool {
        self.has_finished_turns
    }

    pub fn take_finished_turns(&mut self) -> Vec<TurnMeasurement> {
        self.has_finished_turns = false;
        std::mem::take(&mut self.conversation.caller.meter.finished_turns)
    }

    /// Prefetches what [`Self::send_due_frames`] uses after the header.
    #[inline]
    pub fn prefetch_for_send(&self) {
        self.uplink.prefetch_next_slots();
        if self.uplink.sent_count == self.planned_end {
            self.prefetch_all();
        }
    }

    /// Prefetches what [`Self::handle_event`] uses after the header.
    #[inline]
    pub fn prefetch_for_event(&self, kind: &TransportEventKind) {
        match kind {
            TransportEventKind::AgentFrame { .. } => prefetch_value(&self.agent_word),
            _ => self.uplink.prefetch_unacknowledged_slot(),
        }
    }

    /// Prefetches the conversation if the next agent frame will need it.
    #[inline]
    pub fn prefetch_for_agent_word(&self) {
        if !self.agent_word.is_open() {
            self.prefetch_all();
        }
    }

    fn prefetch_all(&self) {
        prefetch_value(self);
        prefetch_value(&*self.conversation);
    }

    /// Sends the frames that are due at `clock`. An error is the reason why the caller hangs up.
    #[inline]
    pub fn send_due_frames(
        &mut self,
        clock: Timestamp,
        transport: &mut (impl Transport + ?Sized),
        metrics: &mut Metrics,
    ) -> Result<(), EndReason> {
        let is_carrier = !transport.has_acknowledgements();
        while self.get_deadline() <= clock {
            let is_lost = self.uplink.is_lost(self.uplink.sent_count);
            let is_planned = self.uplink.sent_count < self.planned_end;
            if !is_planned {
                self.catch_up();
                self.next_content = self.conversation.poll_frame(is_lost)?;
                if let Some(key) = self.conversation.pressed_key {
                    transport.press_key(self.key, key);
                }
                self.has_finished_turns = !self.conversation.caller.meter.finished_turns.is_empty();
            }
            let mut audio = self.encoder.encode_frame(&self.next_content);
            if let Some(acoustics) = &mut self.acoustics
                && !matches!(self.next_content, ScriptFrame::Caller(_))
            {
                acoustics.mix_frame(
                    self.uplink.get_scheduled_time(self.uplink.sent_count),
                    &mut audio,
                );
            }
            let audio = (!is_lost).then_some(&audio);
            let is_sent = transport.send_frame(clock, self.key, audio);
            if is_carrier {
                let uncertainty = transport.read_clock() - clock;
                if uncertainty > MAX_EXACT_SEND_DURATION {
                    self.conversation
                        .observation
                        .record_delivery_uncertainty(self.uplink.sent_count, uncertainty);
                }
            }
            metrics
                .generator_lateness
                .record_rounded(clock - self.get_deadline());
            self.uplink
                .record_send(clock, FrameDigest::new(audio.filter(|_| is_sent)));
            if !is_planned {
                self.plan_frames();
            } else if let ScriptFrame::Caller(word) = &mut self.next_content {
                word.position += 1;
            }
            if self.uplink.sent_count > self.report_sequence {
                self.send_report(is_lost, transport);
            }
        }
        Ok(())
    }

    /// Sends an RTCP report with the last frame, unless the line `is_lost` at that time.
    #[cold]
    fn send_report(&mut self, is_lost: bool, transport: &mut (impl Transport + ?Sized)) {
        self.catch_up();
        let time = self.uplink.get_scheduled_time(self.report_sequence);
        let unheard_time = self.conversation.get_unheard_time();
        if let Some(reports) = &mut self.conversation.reports {
            if !is_lost {
                transport.send_report(self.key, &reports.take_reception(time, unheard_time));
            }
            self.report_sequence += reports.draw_interval();
        }
    }

    /// Passes the buffered frames of both directions to the conversation, in order of time.
    fn catch_up(&mut self) {
        let conversation = &mut *self.conversation;
        conversation.prefetch_buffers();
        while let Some((sequence, sent_at, digest)) = self.uplink.poll_sent_frame() {
            conversation
                .observation
                .record_caller_digest(sent_at, digest);
            if sequence < conversation.sequence {
                continue;
            }
            while let Some(frame) = self
                .agent_word
                .poll_frame(self.uplink.get_scheduled_time(sequence))
            {
                conversation.handle_agent_frame(&frame);
            }
            let content = conversation.poll_frame(self.uplink.is_lost(sequence));
            let mut sent_content = self.next_content;
            if let ScriptFrame::Caller(word) = &mut sent_content {
                word.position -= (self.uplink.sent_count - sequence) as u8;
            }
            debug_assert_eq!(
                content,
                Ok(sent_content),
                "frame {sequence} was mispredicted"
            );
        }
        while let Some(frame) = self.agent_word.poll_frame(Timestamp::MAX) {
            conversation.handle_agent_frame(&frame);
        }
    }

    /// Replaces the prediction of the next frames.
    fn plan_frames(&mut self) {
        self.catch_up();
        let prediction = self.conversation.predict_frames();
        if !prediction.allows_rest_of_word {
            self.agent_word.close();
        }
        self.next_content = prediction.content;
        self.planned_end =
            self.uplink.sent_count + prediction.frame_count.min(MAX_PLANNED_FRAME_COUNT);
        self.uplink
            .draw_transits(self.planned_end, &mut self.conversation.uplink_line);
    }

    /// Handles an event of this call. An error is the reason why the call ends.
    #[inline]
    pub fn handle_event(
        &mut self,
        event: &TransportEvent,
        metrics: &mut Metrics,
    ) -> Result<(), EndReason> {
        match &event.kind {
            TransportEventKind::AgentFrame { audio, position } => {
                if let Some(ScriptFrame::Agent(word)) = decode_word(audio) {
                    if let Some(acoustics) = &mut self.acoustics {
                        acoustics.handle_agent_frame(event.time, audio);
                    }
                    let frame = ReceivedFrame {
                        time: event.time,
                        word,
                        position: *position,
                    };
                    if !self.agent_word.try_push(&frame) {
                        self.start_agent_word(&frame);
                    }
                }
            }
            TransportEventKind::Acknowledged(frame_count) => {
                self.uplink
                    .handle_acknowledgement(event.time, *frame_count, metrics)
            }
            _ => return self.handle_rare_event(event, metrics),
        }
        Ok(())
    }

    fn start_agent_word(&mut self, frame: &ReceivedFrame) {
        self.catch_up();
        self.conversation.handle_agent_frame(frame);
        self.agent_word.open_after(frame);
        self.plan_frames();
    }

    #[cold]
    fn handle_rare_event(
        &mut self,
        event: &TransportEvent,
        metrics: &mut Metrics,
    ) -> Result<(), EndReason> {
        self.catch_up();
        let time = event.time - self.uplink.run_start;
        let fault_age = self.uplink.schedule.get_fault_age(time);
        let Conversation {
            caller,
            observation,
            ..
        } = &mut *self.conversation;
        match &event.kind {
            TransportEventKind::ArrivalUncertain(uncertainty) => {
                observation.record_arrival_uncertainty(event.time, *uncertainty)
            }
            TransportEventKind::PacketTransit(transit) => {
                observation.record_packet_transit(event.time, *transit)
            }
            TransportEventKind::AgentPacketsLost(packet_count) => {
                observation.record_agent_packet_loss(*packet_count)
            }
            TransportEventKind::FramesUnconfirmed(frame_count) => {
                observation.record_unconfirmed_frames(*frame_count)
            }
            TransportEventKind::Resumed => {
                self.uplink.is_hit_by_fault |= fault_age.is_some();
                self.note_failover(time, metrics);
            }
            TransportEventKind::SilentLegLeft(silence) => {
                if let Some(fault_age) = fault_age {
                    metrics.silent_leg_outage.record(fault_age.min(*silence));
                }
            }
            TransportEventKind::LegReplaced => {
                if let Some(fault_age) = fault_age {
                    metrics.leg_outage.record(fault_age);
                }
                self.note_failover(time, metrics);
            }
            TransportEventKind::GatewayAssigned(address) => observation.record_gateway(*address),
            TransportEventKind::RedundantGatewayAssigned(address) => {
                observation.record_redundant_gateway(*address)
            }
            TransportEventKind::Diverted => {
                (caller.timeline).push((time, CallEvent::Disconnected("overflow".to_owned())));
                return Err(caller.classify_disconnection());
            }
            TransportEventKind::AgentDisconnected(cause) => {
                caller
                    .timeline
                    .push((time, CallEvent::Disconnected(cause.clone())));
                return Err(caller.classify_disconnection());
            }
            TransportEventKind::Released(cause) => {
                caller
                    .timeline
                    .push((time, CallEvent::Disconnected(cause.clone())));
                return Err(EndReason::Dropped);
            }
            TransportEventKind::Answered(_)
            | TransportEventKind::Said(_)
            | TransportEventKind::Acknowledged(_)
            | TransportEventKind::AgentFrame { .. } => {}
        }
        Ok(())
    }

    fn note_failover(&mut self, time: Duration, metrics: &mut Metrics) {
        metrics.calls.resumes += 1;
        let caller = &mut self.conversation.caller;
        caller.meter.note_failover();
        caller.timeline.push((time, CallEvent::Resumed));
    }

    /// Hangs up and finishes the open turns. Returns `reason`, or that a dropped call counts as shed.
    pub fn end_call(
        &mut self,
        time: Duration,
        mut reason: EndReason,
        transport: &mut (impl Transport + ?Sized),
    ) -> EndReason {
        self.catch_up();
        let run_end = self.uplink.schedule.get_end();
        if reason == EndReason::HungUp && !run_end.is_zero() && time >= run_end {
            self.conversation.observation.record_run_end();
        }
        self.conversation.end_call(time, reason);
        let timeline = &mut self.conversation.caller.timeline;
        if reason == EndReason::Dropped && crate::shedding::is_shed(timeline, &self.uplink.schedule)
        {
            reason = EndReason::Shed;
            timeline.pop();
            timeline.push((time, CallEvent::Ended(reason)));
        }
        transport.disconnect(
            self.key,
            if reason == EndReason::TrunkFailure {
                Disconnection::LineFailure
            } else {
                Disconnection::HangUp
            },
        );
        reason
    }

    /// Separates an ended call's caller, who may redial, from the wait for its release.
    pub fn close(self, end_reason: EndReason) -> (B, ClosingSession) {
        let (behavior, call) = self.conversation.into_parts(end_reason);
        (
            behavior,
            ClosingSession {
                call,
                uplink: self.uplink,
            },
        )
    }
}

impl Session<Persona> {
    /// Returns whether the caller has begun an approval, and has neither withdrawn it nor heard its result.
    pub fn is_awaiting_payout(&self) -> bool {
        self.conversation.observation.find_last_decision() == Some(true)
            && !self.conversation.caller.behavior.has_heard_payout_result()
    }
}

/// An ended call that can still receive acknowledgements.
pub(crate) struct ClosingSession {
    call: FinishedCall,
    uplink: Uplink,
}

impl ClosingSession {
    pub fn handle_event(&mut self, event: &TransportEvent, metrics: &mut Metrics) {
        if let TransportEventKind::FramesUnconfirmed(frame_count) = event.kind {
            self.call.observation.record_unconfirmed_frames(frame_count);
        } else if let TransportEventKind::Acknowledged(frame_count) = event.kind {
            self.uplink
                .handle_acknowledgement(event.time, frame_count, metrics);
        }
    }

    /// Completes the record of a call that was released at `time`.
    pub fn finish(mut self, time: Duration, metrics: &mut Metrics) -> FinishedCall {
        self.uplink.record_failover(time, metrics);
        self.call
            .observation
            .record_acknowledged(self.uplink.acknowledged_count);
        self.call
    }
}
