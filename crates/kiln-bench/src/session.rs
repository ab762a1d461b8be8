//! One admitted call: the caller, her line, and the record of what crossed the platform's edge.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use kiln_check::{CallObservation, WordKind};
use kiln_models::script::{ScriptEncoder, ScriptFrame, decode_word};
use kiln_protocol::{CallId, Timestamp};

use crate::FRAME_DURATION;
use crate::caller::{Behavior, Caller, CallerOutput, HeardFrame, TurnMeter};
use crate::line::{Line, Transit};
use crate::metrics::Metrics;
use crate::prefetch::{prefetch_queue, prefetch_value};
use crate::random::{convert_ms, derive_rng, derive_seed};
use crate::schedule::{Period, Schedule};
use crate::speech::{Boundary, TurnKind, Utterance, count_frames, phrases};
use crate::timeline::{CallEvent, EndReason, Timeline};
use crate::transport::{CallKey, Disconnection, Transport, TransportEvent, TransportEventKind};
use crate::workload::Trunk;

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
}

/// The caller runs behind the clock by each frame's line delay: a frame is produced when it is due
/// at the edge, from what she had heard by its scheduled time. So a frame needs only one timer.
pub(crate) struct Session<B> {
    pub call_id: CallId,
    pub answer_time: Duration,
    pub caller: Caller<B>,
    key: CallKey,
    run_start: Timestamp,
    uplink: Line,
    downlink: Line,
    encoder: ScriptEncoder,
    /// Sequence number, scheduled time and transit of the next frame.
    sequence: u32,
    frame_time: Duration,
    transit: Transit,
    /// Agent frames that the caller has not heard yet.
    downlink_frames: VecDeque<HeardFrame>,
    /// The turn being spoken, and the index of its next word.
    turn: Option<(Utterance, usize)>,
    observation: CallObservation,
    acknowledgements: Acknowledgements,
}

impl<B: Behavior> Session<B> {
    pub fn new(behavior: B, settings: SessionSettings) -> Self {
        let SessionSettings {
            key,
            call_id,
            seed,
            trunk,
            run_start,
            answer_time,
            ..
        } = settings;
        let create_line = |label| {
            trunk.map_or_else(Line::new_ideal, |trunk| {
                Line::new(trunk, derive_rng(seed, label, 0))
            })
        };
        let round_trip_delay = convert_ms(trunk.map_or(0.0, |trunk| trunk.delay_ms * 2.0));
        let transport = if settings.has_acknowledgements {
            kiln_check::Transport::Ingest
        } else {
            kiln_check::Transport::Carrier
        };
        let mut uplink = create_line("uplink");
        let frame_time = answer_time + FRAME_DURATION;
        Self {
            call_id,
            answer_time,
            caller: Caller::new(
                behavior,
                TurnMeter::new(Rc::clone(&settings.schedule), round_trip_delay),
                answer_time,
            ),
            key,
            run_start,
            transit: uplink.transmit_frame(frame_time),
            uplink,
            downlink: create_line("downlink"),
            encoder: ScriptEncoder::new(derive_seed(seed, "audio", 0)),
            sequence: 0,
            frame_time,
            downlink_frames: VecDeque::new(),
            turn: None,
            observation: CallObservation::new(
                transport,
                settings.caller_number,
                Some(call_id),
                run_start + answer_time,
            ),
            acknowledgements: Acknowledgements {
                is_enabled: settings.has_acknowledgements,
                schedule: settings.schedule,
                due_times: VecDeque::new(),
                frame_count: 0,
                longest_wait: Duration::ZERO,
                is_hit_by_fault: false,
            },
        }
    }

    /// Returns when the next frame is due at the edge.
    pub fn get_deadline(&self) -> Duration {
        self.transit.arrival_time
    }

    /// Prefetches the heap memory that [`Self::send_due_frames`] uses.
    pub fn prefetch_send_buffers(&self) {
        self.observation.prefetch_caller_frame();
        self.caller.prefetch_buffers();
        prefetch_queue(&self.acknowledgements.due_times);
        if let Some(frame) = self.downlink_frames.front() {
            prefetch_value(frame);
        }
    }

    /// Prefetches the fields that [`Self::handle_event`] uses for a frequent `kind`.
    pub fn prefetch_event_fields(&self, kind: &TransportEventKind) {
        prefetch_value(&self.run_start);
        prefetch_value(&self.observation);
        if let TransportEventKind::AgentFrame { .. } = kind {
            prefetch_value(&self.downlink);
            prefetch_value(&self.downlink_frames);
        } else {
            prefetch_value(&self.acknowledgements);
        }
    }

    /// Prefetches the heap memory that [`Self::handle_event`] uses for a frequent `kind`.
    pub fn prefetch_event_buffers(&self, kind: &TransportEventKind) {
        if let TransportEventKind::AgentFrame { .. } = kind {
            self.observation.prefetch_agent_frame();
            prefetch_queue(&self.downlink_frames);
        } else {
            prefetch_queue(&self.acknowledgements.due_times);
        }
    }

    /// Sends the frames that are due at `clock`. An error is the reason why the caller hangs up.
    pub fn send_due_frames(
        &mut self,
        clock: Timestamp,
        transport: &mut (impl Transport + ?Sized),
        metrics: &mut Metrics,
    ) -> Result<(), EndReason> {
        let now = clock - self.run_start;
        while self.transit.arrival_time <= now {
            while let Some(frame) = self
                .downlink_frames
                .pop_front_if(|frame| frame.time <= self.frame_time)
            {
                self.caller.handle_agent_frame(&frame);
            }
            let CallerOutput {
                content,
                started_turn,
            } = self.caller.poll_frame(self.frame_time)?;
            if let Some(utterance) = started_turn {
                self.turn = Some((utterance, 0));
            }
            self.observe_word(&content);

            let audio = self.encoder.encode_frame(&content);
            let audio = (!self.transit.is_lost).then_some(&audio);
            let is_sent = transport.send_frame(clock, self.key, audio);
            self.observation
                .record_caller_frame(clock, audio.filter(|_| is_sent));
            if self.transit.is_lost {
                self.caller.meter.note_disturbance(self.frame_time);
                self.caller
                    .timeline
                    .push((self.frame_time, CallEvent::FrameLost(self.sequence)));
            }
            if self.acknowledgements.is_enabled {
                self.acknowledgements
                    .due_times
                    .push_back(self.transit.arrival_time);
            }
            metrics
                .generator_lateness
                .record(now - self.transit.arrival_time);

            self.sequence += 1;
            self.frame_time += FRAME_DURATION;
            self.transit = self.uplink.transmit_frame(self.frame_time);
        }
        Ok(())
    }

    /// Records the word that starts with the next frame, if there is one.
    fn observe_word(&mut self, content: &ScriptFrame) {
        let ScriptFrame::Caller(word) = content else {
            return;
        };
        if word.position > 0 {
            return;
        }
        let mut kind = if phrases::BACKCHANNELS.contains(&word.text.as_str()) {
            WordKind::Backchannel
        } else {
            WordKind::Speech
        };
        if let Some((utterance, index)) = self
            .turn
            .as_mut()
            .filter(|(utterance, index)| *index < utterance.words.len())
        {
            match (utterance.kind, utterance.words[..*index].last()) {
                (TurnKind::Approval | TurnKind::WithdrawnApproval, None) => {
                    self.observation.record_approval(self.sequence);
                    self.observation.record_approval_end(
                        self.sequence + count_frames(utterance.get_duration()),
                    );
                }
                (TurnKind::WithdrawnApproval, Some(previous))
                    if previous.boundary == Boundary::Correction =>
                {
                    self.observation.record_withdrawal(self.sequence)
                }
                _ if utterance.is_inside_number(*index) => kind = WordKind::InsideNumber,
                _ => {}
            }
            *index += 1;
        }
        self.observation
            .record_word(word.text, self.sequence, word.frame_count.into(), kind);
    }

    /// Handles an event of this call. An error is the reason why the call ends.
    pub fn handle_event(
        &mut self,
        event: &TransportEvent,
        metrics: &mut Metrics,
    ) -> Result<(), EndReason> {
        let time = event.time - self.run_start;
        match &event.kind {
            TransportEventKind::AgentFrame { audio, position } => {
                if let Some(ScriptFrame::Agent(word)) = decode_word(audio) {
                    self.observation
                        .record_agent_frame(event.time, &word, *position);
                    let Transit {
                        arrival_time,
                        is_lost,
                    } = self.downlink.transmit_frame(time);
                    self.downlink_frames.push_back(HeardFrame {
                        time: arrival_time,
                        edge_time: time,
                        is_lost,
                        word,
                    });
                }
            }
            TransportEventKind::AgentPacketsLost(packet_count) => {
                self.observation.record_agent_packet_loss(*packet_count)
            }
            TransportEventKind::Acknowledged(frame_count) => {
                self.observation.record_acknowledged(*frame_count);
                self.acknowledgements
                    .handle_acknowledgement(time, *frame_count, metrics);
            }
            TransportEventKind::FramesUnconfirmed(frame_count) => {
                self.observation.record_unconfirmed_frames(*frame_count)
            }
            TransportEventKind::Resumed => {
                self.acknowledgements.is_hit_by_fault |=
                    self.acknowledgements.schedule.get_fault_age(time).is_some();
                self.note_failover(time, metrics);
            }
            TransportEventKind::LegReplaced => {
                if let Some(fault_age) = self.acknowledgements.schedule.get_fault_age(time) {
                    metrics.leg_outage.record(fault_age);
                }
                self.note_failover(time, metrics);
            }
            TransportEventKind::AgentDisconnected(cause) => {
                self.caller
                    .timeline
                    .push((time, CallEvent::Disconnected(cause.clone())));
                return Err(self.caller.classify_disconnection());
            }
            TransportEventKind::Released(cause) => {
                self.caller
                    .timeline
                    .push((time, CallEvent::Disconnected(cause.clone())));
                return Err(EndReason::Dropped);
            }
            TransportEventKind::Answered(_) => {}
        }
        Ok(())
    }

    fn note_failover(&mut self, time: Duration, metrics: &mut Metrics) {
        metrics.calls.resumes += 1;
        self.caller.meter.note_failover();
        self.caller.timeline.push((time, CallEvent::Resumed));
    }

    /// Hangs up and finishes the open turns.
    pub fn end_call(
        &mut self,
        time: Duration,
        reason: EndReason,
        transport: &mut (impl Transport + ?Sized),
    ) {
        for frame in self.downlink_frames.drain(..) {
            self.caller.handle_agent_frame(&frame);
        }
        self.caller.end_call(time, reason);
        transport.disconnect(
            self.key,
            if reason == EndReason::TrunkFailure {
                Disconnection::LineFailure
            } else {
                Disconnection::HangUp
            },
        );
    }

    /// Separates an ended call's caller, who may redial, from the wait for its release.
    pub fn close(self, end_reason: EndReason) -> (B, ClosingSession) {
        let call = FinishedCall {
            call_id: self.call_id,
            answer_time: self.answer_time,
            end_reason,
            observation: self.observation,
            timeline: self.caller.timeline,
        };
        (
            self.caller.behavior,
            ClosingSession {
                call,
                run_start: self.run_start,
                acknowledgements: self.acknowledgements,
            },
        )
    }
}

/// An ended call that can still receive acknowledgements.
pub(crate) struct ClosingSession {
    call: FinishedCall,
    run_start: Timestamp,
    acknowledgements: Acknowledgements,
}

impl ClosingSession {
    pub fn handle_event(&mut self, event: &TransportEvent, metrics: &mut Metrics) {
        if let TransportEventKind::FramesUnconfirmed(frame_count) = event.kind {
            self.call.observation.record_unconfirmed_frames(frame_count);
        } else if let TransportEventKind::Acknowledged(frame_count) = event.kind {
            self.call.observation.record_acknowledged(frame_count);
            self.acknowledgements.handle_acknowledgement(
                event.time - self.run_start,
                frame_count,
                metrics,
            );
        }
    }

    /// Records the failover time, which is infinite if a fault left frames unacknowledged.
    pub fn finish(self, time: Duration, metrics: &mut Metrics) -> FinishedCall {
        let Acknowledgements {
            schedule,
            due_times,
            longest_wait,
            is_hit_by_fault,
            ..
        } = self.acknowledgements;
        if due_times
            .front()
            .is_some_and(|&due_time| schedule.get_interval_period(due_time, time) == Period::Fault)
        {
            metrics.failover.record_or_infinite(None);
        } else if is_hit_by_fault {
            metrics.failover.record(longest_wait);
        }
        self.call
    }
}

/// Measures each frame's wait for its acknowledgement.
struct Acknowledgements {
    is_enabled: bool,
    schedule: Rc<Schedule>,
    /// When each unacknowledged frame was due at the edge.
    due_times: VecDeque<Duration>,
    /// Number of acknowledged frames.
    frame_count: u32,
    longest_wait: Duration,
    is_hit_by_fault: bool,
}

impl Acknowledgements {
    fn handle_acknowledgement(&mut self, time: Duration, frame_count: u32, metrics: &mut Metrics) {
        while self.frame_count < frame_count
            && let Some(due_time) = self.due_times.pop_front()
        {
            self.frame_count += 1;
            let wait = time.saturating_sub(due_time);
            self.longest_wait = self.longest_wait.max(wait);
            match self.schedule.get_interval_period(due_time, time) {
                Period::Steady => metrics.frame_ack.record(wait),
                Period::Fault => metrics.frame_ack_fault.record(wait),
                Period::WarmUp => {}
            }
        }
    }
}
