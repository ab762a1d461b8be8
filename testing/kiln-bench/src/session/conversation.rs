//! The large part of a call's state: the caller, the line and the record for the history check.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use kiln_check::{CallObservation, WordKind};
use kiln_models::script::ScriptFrame;
use kiln_protocol::{CallId, Timestamp};

use super::agent_word::ReceivedFrame;
use super::reports::ReportSchedule;
use super::{FinishedCall, SessionSettings};
use crate::FRAME_DURATION;
use crate::caller::{Behavior, Caller, CallerOutput, HeardFrame, Prediction, TurnMeter};
use crate::line::{Line, Transit};
use crate::prefetch::prefetch_value;
use crate::random::{convert_ms, derive_rng};
use crate::speech::{Boundary, TurnKind, Utterance, count_frames, phrases};
use crate::timeline::{CallEvent, EndReason};

pub(super) struct Conversation<B> {
    pub call_id: CallId,
    pub answer_time: Duration,
    pub caller: Caller<B>,
    pub observation: CallObservation,
    pub uplink_line: Line,
    /// Sequence number of the caller's next frame.
    pub sequence: u32,
    /// The key whose press starts with the last polled frame.
    pub pressed_key: Option<u8>,
    pub reports: Option<ReportSchedule>,
    run_start: Timestamp,
    downlink_line: Line,
    /// Agent frames that the caller has not heard yet.
    downlink_frames: VecDeque<HeardFrame>,
    /// The turn being spoken, and the index of its next word.
    turn: Option<(Utterance, usize)>,
}

impl<B: Behavior> Conversation<B> {
    pub fn new(behavior: B, settings: &SessionSettings) -> Self {
        let SessionSettings {
            call_id,
            seed,
            trunk,
            run_start,
            answer_time,
            ..
        } = *settings;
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
        let mut observation = CallObservation::new(
            transport,
            settings.caller_number,
            Some(call_id),
            run_start + answer_time,
        );
        if settings.has_keyless_copy {
            observation.record_keyless_copy();
        }
        Self {
            call_id,
            answer_time,
            caller: Caller::new(
                behavior,
                TurnMeter::new(Rc::clone(&settings.schedule), round_trip_delay),
                answer_time,
            ),
            observation,
            uplink_line: create_line("uplink"),
            sequence: 0,
            pressed_key: None,
            reports: ReportSchedule::draw(trunk, derive_rng(seed, "reports", 0))
                .filter(|_| !settings.has_acknowledgements),
            run_start,
            downlink_line: create_line("downlink"),
            downlink_frames: VecDeque::new(),
            turn: None,
        }
    }

    /// Prefetches the heap memory that the next frames use.
    pub fn prefetch_buffers(&self) {
        self.observation.prefetch_buffers();
        self.caller.prefetch_buffers();
        self.downlink_frames.iter().take(2).for_each(prefetch_value);
    }

    /// Returns the scheduled time of the caller's next frame.
    fn get_frame_time(&self) -> Duration {
        self.answer_time + FRAME_DURATION * (self.sequence + 1)
    }

    /// Returns the arrival time at the edge of the oldest agent frame that is still on the line.
    pub fn get_unheard_time(&self) -> Option<Timestamp> {
        Some(self.run_start + self.downlink_frames.front()?.edge_time)
    }

    /// Records an agent frame at the edge, and passes it to the line.
    #[inline]
    pub fn handle_agent_frame(&mut self, frame: &ReceivedFrame) {
        self.observation
            .record_agent_frame(frame.time, &frame.word, frame.position);
        let edge_time = frame.time - self.run_start;
        let Transit {
            arrival_time,
            is_lost,
        } = self.downlink_line.transmit_frame(edge_time);
        self.downlink_frames.push_back(HeardFrame {
            time: arrival_time,
            edge_time,
            is_lost,
            word: frame.word,
        });
    }

    /// Returns the content of the caller's next frame, or the reason for a hang-up.
    #[inline]
    pub fn poll_frame(&mut self, is_lost: bool) -> Result<ScriptFrame, EndReason> {
        let frame_time = self.get_frame_time();
        while let Some(frame) = self
            .downlink_frames
            .pop_front_if(|frame| frame.time <= frame_time)
        {
            self.caller.handle_agent_frame(&frame);
            if let (true, Some(reports)) = (frame.is_lost, &mut self.reports) {
                reports.lost_times.push(self.run_start + frame.edge_time);
            }
        }
        let CallerOutput {
            content,
            key,
            started_turn,
        } = self.caller.poll_frame(frame_time)?;
        if let Some(turn) = started_turn {
            if turn.follows_reply {
                self.observation.record_turn_start(self.sequence);
            }
            self.turn = Some((turn.utterance, 0));
        }
        self.pressed_key = key;
        match (&content, key) {
            (ScriptFrame::Caller(word), _) if word.position == 0 => {
                let kind = self.advance_turn(word.text.as_str());
                self.observation.record_word(
                    word.text,
                    self.sequence,
                    word.frame_count.into(),
                    kind,
                );
            }
            (_, Some(key)) => {
                self.advance_turn("");
                self.observation.record_key_press(key, self.sequence);
            }
            _ => {}
        }
        if is_lost {
            self.caller.meter.note_disturbance(frame_time);
            self.caller
                .timeline
                .push((frame_time, CallEvent::FrameLost(self.sequence)));
        }
        self.sequence += 1;
        Ok(content)
    }

    /// Predicts the results of the next calls of [`Self::poll_frame`].
    pub fn predict_frames(&self) -> Prediction {
        self.caller
            .predict_frames(self.get_frame_time(), &self.downlink_frames)
    }

    /// Records the decision, if any, that begins with the word `text`, and returns the word's kind.
    fn advance_turn(&mut self, text: &str) -> WordKind {
        let turn = self.turn.as_mut();
        let Some((utterance, next_index)) =
            turn.filter(|(utterance, index)| *index < utterance.words.len())
        else {
            return WordKind::Backchannel;
        };
        let index = std::mem::replace(next_index, *next_index + 1);
        let previous_boundary = utterance.words[..index].last().map(|word| word.boundary);
        match (utterance.kind, previous_boundary) {
            (TurnKind::Approval | TurnKind::WithdrawnApproval, None) => {
                self.observation.record_approval(self.sequence);
                self.observation
                    .record_approval_end(self.sequence + count_frames(utterance.get_duration()));
            }
            (TurnKind::WithdrawnApproval, Some(Boundary::Correction))
            | (TurnKind::Refusal, None) => self.observation.record_withdrawal(self.sequence),
            (TurnKind::Deferral, None) => self.observation.record_deferral(self.sequence),
            _ => {}
        }
        if utterance.is_inside_number(index) {
            WordKind::InsideNumber
        } else if phrases::BACKCHANNELS.contains(&text) {
            WordKind::Backchannel
        } else {
            WordKind::Speech
        }
    }

    /// Finishes the open turns.
    pub fn end_call(&mut self, time: Duration, reason: EndReason) {
        for frame in self.downlink_frames.drain(..) {
            self.caller.handle_agent_frame(&frame);
        }
        self.caller.end_call(time, reason);
    }

    /// Separates an ended call's caller, who may redial, from its record.
    pub fn into_parts(mut self, end_reason: EndReason) -> (B, FinishedCall) {
        if let Some(intent) = self.caller.behavior.get_intent() {
            self.observation.record_intent(intent);
        }
        let call = FinishedCall {
            call_id: self.call_id,
            answer_time: self.answer_time,
            end_reason,
            observation: self.observation,
            timeline: self.caller.timeline,
        };
        (self.caller.behavior, call)
    }
}
