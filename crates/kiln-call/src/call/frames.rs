//! The per-frame path, and the logging of what the frames contained.

use std::ops::Range;
use std::time::Duration;

use kiln_audio::detector::Activity;
use kiln_audio::pitch::measure_pitch_hz;
use kiln_protocol::UNKNOWN_WORD;
use kiln_protocol::dialogue::AnswerKind;
use kiln_protocol::frame::{CallerFrame, SILENCE};
use kiln_protocol::record::{
    GapDetected, PlayoutPosition, UtteranceFinalized, Voice, record::Kind,
};

use super::turn::may_hide_utterance;
use super::{Call, Client, Phase};
use crate::Context;
use crate::history::TurnText;
use crate::playout::LINE_DELAY_FRAMES;
use crate::recognizer::{Recognizer, Utterance};
use crate::timing::{to_duration, to_frame_count};

/// Agent frames may leave this early with a caller frame, so steady playout needs no timer.
const PLAYOUT_LEAD: Duration = Duration::from_millis(19);
/// Jitter, and the silence with which a gateway fills it, make a frame arrive at most this long after
/// its estimated time. A later one was in a backlog.
const MAX_FRAME_CLOCK_ERROR: Duration = Duration::from_millis(500);
/// The longest delay of an echo.
const ECHO_FRAMES: u32 = to_frame_count(1_000);

impl Call {
    /// Starts to load the fields that each frame touches into the cache.
    #[inline]
    pub fn prefetch_state(&self) {
        kiln_protocol::prefetch_bytes(
            self,
            std::mem::offset_of!(Self, recognizer) + Recognizer::HOT_BYTES,
        );
    }

    /// The same for the memory that those fields point to.
    #[inline]
    pub fn prefetch_buffers(&self) {
        self.recognizer.prefetch_next_frame();
    }

    /// Handles the next caller frames, which the host has deduplicated and appended to the log.
    #[inline]
    pub fn handle_frames<'a>(
        &mut self,
        frames: impl IntoIterator<Item = &'a CallerFrame>,
        context: &mut Context,
    ) {
        let first_index = self.line.frame_count;
        let mut has_event = false;
        for frame in frames {
            has_event |= self.push_frame(frame, context);
        }
        if self.line.frame_count == first_index {
            return;
        }
        self.last_frame_at = context.now;
        self.line.update_clock(context.now);
        if has_event
            || self.line.frame_count >= self.wakeup.frame_count
            || context.now >= self.wakeup.time
        {
            if let Client::Connecting(played) = self.client {
                self.start_streaming(played, context);
            }
            self.advance_state(context);
        }
        if self.send_due_frames(context.now + PLAYOUT_LEAD, context) {
            self.advance_state(context);
        }
    }

    /// Returns whether `frame` may change a decision.
    #[inline]
    pub(super) fn push_frame(&mut self, frame: &CallerFrame, context: &mut Context) -> bool {
        let played = PlayoutPosition {
            epoch: frame.played_epoch,
            frame_count: frame.played_frame_count,
        };
        self.playout.update_position(played, self.line.frame_count);
        let was_on_hold = self.line.is_on_hold;
        if frame.has_flag(CallerFrame::LOST | CallerFrame::REVEALS_LOSS) {
            self.record_loss(frame.flags);
        }
        if frame.has_flag(CallerFrame::PLAYOUT_LOSS | CallerFrame::PLAYOUT_LATE) {
            self.record_playout_flags(frame.flags);
        }
        if frame.has_playout_report() {
            self.record_playout_report();
        }
        let gap = self.line.push_frame(frame.flags);
        let has_audio = !frame.has_flag(CallerFrame::LOST | CallerFrame::SUPPRESSED)
            && (!self.line.is_on_hold || (self.is_in_transfer() && frame.audio != SILENCE));
        let played_level = self.playout.get_played_level(self.line.frame_count - 1);
        let activity = self
            .recognizer
            .detector
            .classify_frame(has_audio.then_some(&frame.audio), played_level);
        if activity == Activity::Prominent {
            self.recognizer.end_background(&mut self.requester, context);
        }
        let starts_sound = activity >= Activity::Sound && !self.recognizer.is_in_utterance();
        let has_event = starts_sound
            || gap.is_some()
            || frame.keypad != 0
            || was_on_hold != self.line.is_on_hold;
        if has_event {
            if was_on_hold != self.line.is_on_hold {
                self.silence.counted_from = context.now;
                // The signalling of a hold may lag its audio, in both directions.
                if self.line.is_on_hold {
                    self.record_playout_loss();
                    self.line.hold_frames = self.line.frame_count - 1..u32::MAX;
                } else {
                    self.line.hold_frames.end = self.line.frame_count - 1;
                }
            }
            let key = if self.line.is_on_hold {
                0
            } else {
                frame.keypad
            };
            self.handle_line_event(starts_sound, key, gap, context);
        }
        self.recognizer
            .push_frame(frame, activity, &mut self.requester, context)
            || has_event
    }

    /// Handles the newest frame's sound onset, key press or gap, unless the log already has it.
    #[cold]
    fn handle_line_event(
        &mut self,
        starts_sound: bool,
        key: u8,
        gap: Option<Range<u32>>,
        context: &mut Context,
    ) {
        if self.phase == Phase::Closed {
            return;
        }
        let index = self.line.frame_count - 1;
        if let Some(gap) = gap.filter(|gap| gap.end >= self.history.committed_end_frame) {
            self.log_gap(gap, context);
        }
        let played = self.playout.estimate_heard_position(index);
        let overlaps_agent =
            self.requester.turn == self.history.last_step.turn && self.has_unfinished_speech();
        if starts_sound && index >= self.history.sound_end_frame {
            self.line.reset_clock(context.now);
            let first_frame =
                (index - self.recognizer.count_onset_frames()).max(self.history.sound_end_frame);
            let revisable_frame = self.find_first_revisable_frame();
            self.requester.turn_audio.discard_before(revisable_frame);
            self.requester.expected_answer = self.find_expected_answer(played, context);
            let mut utterance = Utterance::new(first_frame, played, overlaps_agent);
            utterance.frames_since_playout = self.playout.count_frames_since_playout(first_frame);
            self.recognizer
                .start_utterance(utterance, index, context.now);
        }
        if key.is_ascii_graphic() && index >= self.history.keypad_end_frame {
            self.recognizer.push_key(
                char::from(key),
                Utterance::new(index, played, overlaps_agent),
                context.now,
            );
        }
    }

    /// Returns the frame from which a transcript may revise earlier words. Consent is judged on each
    /// utterance by itself, so that a later one cannot remove a refusal.
    pub(super) fn find_first_revisable_frame(&self) -> u32 {
        match self.is_consent_pending() {
            true => u32::MAX,
            false => self.history.committed_end_frame,
        }
    }

    /// Returns what the agent has asked a caller who starts to speak at `played`.
    fn find_expected_answer(&self, played: PlayoutPosition, context: &Context) -> AnswerKind {
        // A greeting has no plan. If the agent takes numbers unasked, callers start with one.
        if self.history.last_step.turn == 0
            && self.history.get_prompts(context).lexicon.number_length > 0
        {
            return AnswerKind::Digits;
        }
        let text = TurnText {
            transcript: String::new(),
            has_gap: false,
            has_long_gap: false,
            played,
            is_keypad: false,
        };
        self.history.get_expectation(&text).kind()
    }

    pub(super) fn log_gap(&mut self, gap: Range<u32>, context: &mut Context) {
        if !self.history.gaps.contains(&gap) {
            self.line.gaps.add_event(self.line.frame_count);
            if may_hide_utterance(&gap) {
                self.silence.note_gap(gap.end);
            } else {
                self.silence.note_unrecognized_sound(gap.end);
            }
            self.append_record(
                Kind::GapDetected(GapDetected {
                    first_frame: gap.start,
                    end_frame: gap.end,
                }),
                context,
            );
        }
    }

    /// Returns whether the agent played every word of `utterance` during it or in the second before.
    fn is_repeating_playout(&self, utterance: &Utterance) -> bool {
        if utterance.frames_since_playout > ECHO_FRAMES || utterance.words.is_empty() {
            return false;
        }
        let (onset, played) = (utterance.played, self.playout.played);
        let start =
            (onset.frame_count + utterance.frames_since_playout).saturating_sub(ECHO_FRAMES);
        let segments = &self.playout.recent_segments;
        let played_words = match played.epoch == onset.epoch {
            true => segments.list_words(played.epoch, start..played.frame_count),
            false => [
                segments.list_words(onset.epoch, start..onset.frame_count + LINE_DELAY_FRAMES),
                segments.list_words(played.epoch, 0..played.frame_count),
            ]
            .concat(),
        };
        utterance
            .words
            .iter()
            .all(|word| played_words.contains(&word.text))
    }

    /// Tells the voice detector what the sound of `utterance` turned out to be.
    fn train_detector(&mut self, utterance: &Utterance, repeats_playout: bool) {
        let detector = &mut self.recognizer.detector;
        let is_speech = !utterance.words.is_empty() && !repeats_playout;
        if utterance.is_keypad {
            return;
        } else if is_speech {
            return detector.note_speech(utterance.extent.peak_level);
        } else if utterance.words.is_empty() {
            detector.note_noise(utterance.extent.peak_level);
            if utterance.is_prominent {
                self.line.noises.add_event(self.line.frame_count);
            }
        }
        if utterance.is_prominent && utterance.frames_since_playout <= ECHO_FRAMES {
            detector.note_false_interruption();
        }
    }

    pub(super) fn log_final_utterances(&mut self, context: &mut Context) {
        while let Some(mut utterance) = self.recognizer.pop_final() {
            if let Some(word) = utterance.words.first_mut()
                && self.history.is_word_remainder(word)
            {
                word.text = UNKNOWN_WORD.into();
            }
            let lexicon = &self.history.get_prompts(context).lexicon;
            // The first echo is transcribed before it is confirmed, and its words may be misrecognized.
            let has_echo_levels = !utterance.is_prominent
                && !utterance.extent.exceeds_echo
                && !utterance.words.is_empty()
                && self.recognizer.detector.has_echo()
                && !self.is_consent_pending();
            let repeats_playout = has_echo_levels || self.is_repeating_playout(&utterance);
            let is_echo = repeats_playout
                && !utterance.is_prominent
                && (self.recognizer.detector.has_echo() || !self.is_consent_pending());
            // While a transfer rings, the sound may be the carrier's, so it is only logged.
            let is_on_hold = self.line.hold_frames.start <= utterance.first_frame
                && utterance.first_frame < self.line.hold_frames.end
                && (utterance.words.last())
                    .is_none_or(|word| word.end_frame <= self.line.hold_frames.end);
            let is_backchannel = is_echo
                || (utterance.is_backchannel(lexicon)
                    && !self.consents.may_be_objection(&utterance.words))
                || (is_on_hold && !utterance.words.is_empty());
            if !is_on_hold {
                self.train_detector(&utterance, repeats_playout);
            }
            if let Some(word) = utterance.words.last().filter(|_| !is_backchannel) {
                let estimate = self
                    .line
                    .estimate_time(word.end_frame.min(utterance.sound_end_frame));
                self.last_word_at = utterance
                    .pause_started_at
                    .clamp(estimate, estimate + MAX_FRAME_CLOCK_ERROR)
                    - to_duration(self.line.get_unlogged_ms(utterance.sound_end_frame));
                self.silence.note_words();
            } else if utterance.is_prominent
                && !utterance.overlaps_agent
                && !is_on_hold
                && (is_backchannel || utterance.may_be_speech)
            {
                self.silence
                    .note_unrecognized_sound(utterance.sound_end_frame);
            }
            let is_speech = !(utterance.words.is_empty() || utterance.is_keypad || is_backchannel);
            let voice = is_speech.then(|| Voice {
                peak_level: utterance.extent.peak_level.into(),
                pitch_hz: (self.consents.needs_pitch())
                    .then(|| measure_pitch_hz(&utterance.audio))
                    .flatten(),
            });
            let finalized = UtteranceFinalized {
                first_frame: utterance.first_frame,
                end_frame: utterance.logged_end_frame,
                sound_end_frame: (!utterance.is_keypad).then_some(utterance.sound_end_frame),
                may_be_speech: utterance.may_be_speech.then_some(true),
                may_be_echo: repeats_playout.then_some(true),
                ends_in_digit: (utterance.words.last())
                    .and_then(|word| lexicon.is_number(&word.text).then_some(true)),
                line_levels: self.recognizer.detector.save_levels(),
                playout_report_frame: self.consents.playout.report_frame,
                voice,
                is_other_voice: voice.and_then(|voice| {
                    (self.consents.is_other_voice(voice, &utterance.audio)).then_some(true)
                }),
                is_question: utterance.is_question.then_some(true),
                words: utterance.words,
                revision: utterance.revision.filter(|revision| {
                    is_speech && revision.first_frame >= self.find_first_revisable_frame()
                }),
                is_backchannel,
                is_keypad: utterance.is_keypad,
                played: utterance.played,
                score: self.recognizer.get_score(utterance.first_frame),
                ..Default::default()
            };
            self.requester.turn_audio.apply_final(&finalized);
            self.consents.is_line_noisy = self.recognizer.detector.is_noisy();
            self.append_record(Kind::UtteranceFinalized(finalized), context);
        }
    }
}
