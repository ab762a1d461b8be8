//! Assesses the caller's open turn and when the agent may speak.

use std::ops::Range;

use kiln_protocol::Timestamp;
use kiln_protocol::dialogue::StepInput;
use kiln_protocol::record::{PlayoutPosition, Word};

use super::Call;
use crate::Context;
use crate::history::{TurnText, order_key_presses};
use crate::policy::{GapPosition, PROTECTED_WAIT_MS, Pause};
use crate::recognizer::MAX_SOUNDLESS_FRAMES;
use crate::timing::{FRAME_MS, to_duration, to_frame_count};

/// Frames of a wait that may still be in transit when it ends.
const FRAMES_IN_TRANSIT: u32 = 2;
/// The shortest wait after a gap, in which the caller may have resumed.
const MIN_WAIT_AFTER_GAP_MS: u32 = 240;
/// Speculation assumes this score until the detector answers.
const ASSUMED_SCORE: f32 = 0.95;
/// A turn may commit without a score this long after its last utterance.
const SCORE_TIMEOUT_FRAMES: u32 = to_frame_count(260);

/// Silence that must follow a caller frame before the agent speaks.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wait {
    pub start_frame: u32,
    pub duration_ms: u32,
}

impl Wait {
    /// Returns what remains of the wait after the last of `gaps`. A gap is not silence, and its
    /// frames may stand for time that delayed packets then account for again.
    fn skip_gaps(self, gaps: impl Iterator<Item = Range<u32>>) -> Self {
        gaps.fold(self, |wait, gap| {
            let elapsed_ms = gap
                .start
                .saturating_sub(wait.start_frame)
                .saturating_mul(FRAME_MS);
            Self {
                start_frame: wait.start_frame.max(gap.end),
                duration_ms: wait
                    .shorten(elapsed_ms)
                    .duration_ms
                    .max(MIN_WAIT_AFTER_GAP_MS),
            }
        })
    }

    /// Returns the wait that ends `lead_ms` earlier.
    pub fn shorten(self, lead_ms: u32) -> Self {
        Self {
            duration_ms: self.duration_ms.saturating_sub(lead_ms),
            ..self
        }
    }
}

/// The caller's uncommitted words and what the turn policy makes of them.
#[derive(Debug)]
pub(super) struct OpenTurn {
    pub input: StepInput,
    pub continues_previous_turn: bool,
    /// Every sound has a final transcript.
    pub is_final: bool,
    /// `wait` rests on [`ASSUMED_SCORE`], so the turn cannot commit.
    pub is_score_assumed: bool,
    /// She is silent, and the transcript accounts for all her sounds.
    pub is_at_pause: bool,
    pub wait: Wait,
    pub confidence: f32,
}

impl Call {
    /// Returns the open turn, if the caller has said a word since the last commit.
    pub(super) fn assess_turn<'a>(&'a mut self, context: &Context) -> Option<OpenTurn> {
        let mut turn_words = Vec::new();
        let mut add_words =
            |words: &'a [Word], played: PlayoutPosition, is_keypad: bool, score: Option<f32>| {
                turn_words.extend(words.iter().map(|word| (word, is_keypad, played, score)));
            };
        let ending_frame_count = to_frame_count(context.settings.utterance_silence_ms);
        let mut sound_end_frame = 0;
        let score_due_frame = self.history.sound_end_frame + SCORE_TIMEOUT_FRAMES;
        let assumed_score = (self.recognizer.is_score_pending()
            && !self
                .wakeup
                .has_reached(score_due_frame, self.line.frame_count))
        .then_some(ASSUMED_SCORE);
        for utterance in self.history.iter_turn_utterances() {
            sound_end_frame = utterance.end_frame.saturating_sub(ending_frame_count);
            let score = utterance
                .score
                .or_else(|| self.recognizer.get_score(utterance.first_frame))
                .or(assumed_score);
            add_words(
                &utterance.words,
                utterance.played,
                utterance.is_keypad,
                score,
            );
        }
        let mut is_at_pause = true;
        for utterance in self.recognizer.iter_pending() {
            let is_recognized = utterance.recognized_end_frame >= utterance.sound_end_frame;
            is_at_pause &=
                utterance.is_final || (is_recognized && utterance.silent_frame_count > 0);
            if !utterance.may_be_backchannel() {
                sound_end_frame = utterance.sound_end_frame;
                let score = self
                    .recognizer
                    .get_score(utterance.first_frame)
                    .or(Some(ASSUMED_SCORE));
                add_words(
                    &utterance.words,
                    utterance.played,
                    utterance.is_keypad,
                    score,
                );
            } else if !utterance.has_ended && !utterance.words.is_empty() {
                self.wakeup.wake_at_frame(self.line.frame_count + 1);
            }
        }

        order_key_presses(&mut turn_words, |(word, is_keypad, ..)| {
            (word.first_frame, *is_keypad)
        });
        let (&(first_word, _, played, _), &(_, is_keypad, _, score)) =
            (turn_words.first()?, turn_words.last()?);
        let (mut transcript, mut word_end_frame) = (String::with_capacity(128), 0);
        for (word, ..) in turn_words {
            if !transcript.is_empty() {
                transcript.push(' ');
            }
            transcript.push_str(&word.text);
            word_end_frame = word.end_frame.max(word_end_frame);
        }
        let text = TurnText {
            transcript,
            first_frame: first_word.first_frame,
            played,
            is_keypad,
        };
        let input = self.history.build_turn_input(&text, self.playout.played);
        let gaps = self
            .history
            .gaps
            .iter()
            .cloned()
            .chain(self.line.get_open_gap());
        let gap = match gaps.clone().last() {
            Some(gap) if gap.end >= sound_end_frame.min(word_end_frame) => {
                Some(GapPosition::Trailing)
            }
            _ => input.has_gap.then_some(GapPosition::Earlier),
        };
        let pause = Pause {
            transcript: &input.transcript,
            score,
            expectation: self.history.get_expectation(&text),
            is_keypad: text.is_keypad,
            gap,
            may_have_split_word: input.has_gap
                && gaps
                    .clone()
                    .any(|gap| gap.len() as u32 >= MAX_SOUNDLESS_FRAMES),
        };
        let decision = context
            .settings
            .turn
            .decide_wait(&pause, self.history.pauses);
        let word_wait = Wait {
            start_frame: word_end_frame,
            duration_ms: decision.wait_ms,
        };
        let wait = match gap {
            None | Some(GapPosition::Earlier) => word_wait,
            Some(_) => word_wait.skip_gaps(gaps),
        };
        Some(OpenTurn {
            input,
            continues_previous_turn: self.history.is_continuation(&text),
            is_final: self.recognizer.is_idle(),
            is_score_assumed: assumed_score.is_some(),
            is_at_pause,
            wait,
            confidence: decision.confidence,
        })
    }

    /// Returns the wait that keeps the playout gate closed, for prompts as well as replies.
    pub(super) fn find_gate_wait(&self, turn: Option<&OpenTurn>) -> Option<Wait> {
        // A sound without a final transcript may end in any word.
        let unrecognized_end = self
            .recognizer
            .iter_pending()
            .map(|utterance| utterance.sound_end_frame)
            .max();
        unrecognized_end
            .map(|start_frame| Wait {
                start_frame,
                duration_ms: PROTECTED_WAIT_MS,
            })
            .or(turn.map(|turn| Wait {
                duration_ms: if turn.is_score_assumed {
                    PROTECTED_WAIT_MS
                } else {
                    turn.wait.duration_ms
                },
                ..turn.wait
            }))
            .or(self.committed_wait)
    }

    pub(super) fn estimate_wait_end(&self, wait: Wait) -> Timestamp {
        self.line.estimate_time(wait.start_frame) + to_duration(wait.duration_ms)
    }

    /// Returns whether `wait` is over on the clock and in frames. A stall or a loss is not silence.
    pub(super) fn has_wait_ended(&mut self, wait: Wait, now: Timestamp) -> bool {
        let end_frame =
            wait.start_frame + (wait.duration_ms / FRAME_MS).saturating_sub(FRAMES_IN_TRANSIT);
        self.wakeup.has_passed(self.estimate_wait_end(wait), now)
            && self
                .wakeup
                .has_reached(end_frame, self.line.frame_count - self.line.lost_run_length)
    }
}
