//! Assesses the caller's open turn and when the agent may speak.

use std::ops::Range;

use kiln_protocol::Timestamp;
use kiln_protocol::dialogue::StepInput;
use kiln_protocol::record::{PlayoutPosition, WaitReason, Word};

use super::Call;
use crate::Context;
use crate::history::{TurnText, order_key_presses};
use crate::line::MIN_GAP_FRAMES;
use crate::policy::{PROTECTED_WAIT_MS, Pause};
use crate::recognizer::{MAX_SOUNDLESS_FRAMES, Progress};
use crate::timing::{FRAME_MS, Wakeup, to_duration, to_frame_count};

/// The agent never starts sooner after a word that cannot end a turn.
const GUARANTEED_PAUSE_MS: u32 = 4_000;
/// Frames of a wait that may still be in transit when it ends.
const FRAMES_IN_TRANSIT: u32 = 2;
/// The shortest wait after a gap, in which the caller may have resumed.
const MIN_WAIT_AFTER_GAP_MS: u32 = 240;
/// Speculation assumes this score until the detector answers.
const ASSUMED_SCORE: f32 = 0.95;
/// A turn may commit without a score this long after its last utterance.
const SCORE_TIMEOUT_FRAMES: u32 = to_frame_count(260);

/// A gap this long may hide a whole phrase, even with silence on both sides.
const MIN_PHRASE_FRAMES: u32 = to_frame_count(600);
/// A gap that ends this close before a turn's first word may hide the start of the turn.
const GAP_REACH_FRAMES: u32 = to_frame_count(2_000);
/// A sound without words may be a cough or a click for this long.
const MAX_NOISE_FRAMES: u32 = to_frame_count(260);
/// At most this much of an utterance's sound is taken for noise after its last word.
const MAX_TRAILING_NOISE_FRAMES: u32 = to_frame_count(400);

/// Returns whether `gap` may hide words although no sound touches it. A gap that is logged with
/// fewer than [`MIN_GAP_FRAMES`] is a change of gateway, whose true length is unknown.
pub(super) fn may_hide_utterance(gap: &Range<u32>) -> bool {
    !(MIN_GAP_FRAMES..MIN_PHRASE_FRAMES).contains(&(gap.len() as u32))
}

/// An utterance, logged or not, whose words belong to the open turn.
struct TurnPart<'a> {
    words: &'a [Word],
    /// The frames of its sound.
    frames: Range<u32>,
    /// The last word may extend into lost frames up to here.
    max_word_end_frame: u32,
    played: PlayoutPosition,
    is_keypad: bool,
    score: Option<f32>,
    is_score_pending: bool,
}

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
    /// Every prominent sound has a final transcript.
    pub is_final: bool,
    /// `wait` rests on [`ASSUMED_SCORE`], so the turn cannot commit.
    pub is_score_assumed: bool,
    /// The caller is silent, and the transcript accounts for every sound.
    pub is_at_pause: bool,
    /// Only a short sound without words has followed the transcript.
    pub may_be_noise: bool,
    pub wait: Wait,
    pub wait_reason: WaitReason,
    pub confidence: f32,
}

impl Call {
    /// Returns the open turn, if the caller has said a word since the last commit.
    pub(super) fn assess_turn(&mut self, context: &Context) -> Option<OpenTurn> {
        let mut wakeup = self.wakeup;
        let parts = self.list_turn_parts(&mut wakeup, context);
        let turn = self.build_open_turn(&parts, context);
        self.wakeup = wakeup;
        if let Some(turn) = &turn {
            self.protected_until = match turn.confidence {
                0.0 if turn.wait_reason != WaitReason::Keypad => {
                    self.last_word_at + to_duration(GUARANTEED_PAUSE_MS)
                }
                _ => Timestamp::ZERO,
            };
        }
        if turn.as_ref().is_some_and(|turn| turn.may_be_noise) {
            // A new sound is an event, so without one only the length of a sound can change this.
            let open_sounds =
                (self.recognizer.iter_prominent()).filter(|sound| sound.progress == Progress::Open);
            for sound in open_sounds {
                let length = sound.sound_end_frame - sound.last_break.end;
                let remaining_count = MAX_NOISE_FRAMES.saturating_sub(length);
                (self.wakeup).wake_at_frame(self.line.frame_count + remaining_count + 1);
            }
        }
        turn
    }

    fn list_turn_parts(&self, wakeup: &mut Wakeup, context: &Context) -> Vec<TurnPart<'_>> {
        let ending_frame_count = to_frame_count(context.settings.utterance_silence_ms);
        let mut parts = Vec::new();
        for utterance in self.history.iter_turn_utterances() {
            let first_frame = utterance.first_frame;
            let end_frame = utterance.end_frame.saturating_sub(ending_frame_count);
            let sound_end_frame = utterance
                .sound_end_frame
                .unwrap_or(end_frame.max(first_frame + 1));
            parts.push(TurnPart {
                words: &utterance.words,
                frames: first_frame..sound_end_frame,
                max_word_end_frame: end_frame.max(sound_end_frame),
                played: utterance.played,
                is_keypad: utterance.is_keypad,
                score: utterance
                    .score
                    .or_else(|| self.recognizer.get_score(first_frame)),
                is_score_pending: self.recognizer.is_score_pending(first_frame)
                    && !wakeup.has_reached(
                        utterance.end_frame + SCORE_TIMEOUT_FRAMES,
                        self.line.frame_count,
                    ),
            });
        }
        for utterance in self
            .recognizer
            .iter_prominent()
            .filter(|utterance| !utterance.words.is_empty())
        {
            if !utterance.may_be_backchannel(&self.history.get_prompts(context).lexicon) {
                if let Some(revision) = &utterance.revision {
                    let mut words = &revision.words[..];
                    let covered = (parts.iter_mut().rev()).filter(|part| {
                        !part.is_keypad && part.frames.start >= revision.first_frame
                    });
                    covered.for_each(|part| part.words = std::mem::take(&mut words));
                }
                let score = self.recognizer.get_score(utterance.first_frame);
                parts.push(TurnPart {
                    words: &utterance.words,
                    frames: utterance.first_frame..utterance.sound_end_frame,
                    max_word_end_frame: utterance.end_frame - utterance.silent_frame_count,
                    played: utterance.played,
                    is_keypad: utterance.is_keypad,
                    score,
                    is_score_pending: score.is_none(),
                });
            } else if utterance.progress == Progress::Open {
                wakeup.wake_at_frame(self.line.frame_count + 1);
            }
        }
        parts
    }

    fn build_open_turn(&self, parts: &[TurnPart], context: &Context) -> Option<OpenTurn> {
        let mut words: Vec<_> = parts
            .iter()
            .flat_map(|part| part.words.iter().map(move |word| (word, part)))
            .collect();
        order_key_presses(&mut words, |(word, part)| {
            (word.first_frame, part.is_keypad)
        });
        let (&(_, first_part), &(last_word, last_part)) = (words.first()?, words.last()?);
        let gaps = self
            .history
            .gaps
            .iter()
            .cloned()
            .chain(self.line.get_open_gap())
            .chain(
                (self.history.source_change_frame)
                    .filter(|_| last_part.is_keypad)
                    .map(|frame| frame..frame),
            );
        let may_hide_words = |gap: &Range<u32>| {
            let touches_gap =
                |part: &TurnPart| gap.start <= part.frames.end && gap.end >= part.frames.start;
            let is_in_reach = gap.end.saturating_add(GAP_REACH_FRAMES) >= first_part.frames.start;
            // A key press has no sound around it.
            is_in_reach
                && (may_hide_utterance(gap) || last_part.is_keypad || parts.iter().any(touches_gap))
        };
        let texts: Vec<&str> = words.iter().map(|(word, _)| word.text.as_str()).collect();
        let text = TurnText {
            transcript: texts.join(" "),
            has_gap: gaps.clone().any(|gap| may_hide_words(&gap)),
            has_long_gap: gaps.clone().any(|gap| {
                may_hide_words(&gap)
                    && (may_hide_utterance(&gap) || gap.start < self.line.stall_end_frame)
            }),
            played: first_part.played,
            is_keypad: last_part.is_keypad,
        };
        let mut input = self.history.build_turn_input(&text, self.playout.played);
        let pause = Pause {
            transcript: &input.transcript,
            score: last_part
                .score
                .or(last_part.is_score_pending.then_some(ASSUMED_SCORE)),
            expectation: self.history.get_expectation(&text),
            is_keypad: text.is_keypad,
            has_gap: input.has_gap,
            may_have_split_word: input.has_gap
                && gaps
                    .clone()
                    .any(|gap| gap.len() as u32 >= MAX_SOUNDLESS_FRAMES),
            may_have_lost_phrase: input.has_gap
                && (!text.has_gap
                    || gaps
                        .clone()
                        .any(|gap| may_hide_utterance(&gap) && gap.start <= last_part.frames.end)),
            may_have_lost_ending: (gaps.clone())
                .any(|gap| gap.end >= last_part.frames.end && may_hide_words(&gap)),
            statistics: self.history.pauses,
            gap_rate: self.line.gaps.estimate_rate(self.line.frame_count),
            noise_rate: self.line.noises.estimate_rate(self.line.frame_count),
        };
        let decision = context
            .settings
            .turn
            .decide_wait(&pause, &self.history.get_prompts(context).lexicon);
        // A gap that hid a key would have left a typed number short.
        let typed_digits = words
            .iter()
            .filter(|(word, part)| part.is_keypad && word.text.parse::<u8>().is_ok());
        let key_count = input
            .transcript
            .trim_end_matches('#')
            .split_whitespace()
            .count();
        let number_length = context.settings.turn.get_number_length(
            pause.expectation,
            &self.history.get_prompts(context).lexicon,
        ) as usize;
        input.has_gap &=
            number_length == 0 || [typed_digits.count(), key_count] != [number_length; 2];
        input.is_gap_short.take_if(|_| !input.has_gap);
        // The frames bound the recognizer's word times, which may be wrong.
        let sound_end_frame = last_part.frames.end;
        let wait = Wait {
            start_frame: (last_word.end_frame)
                .max(sound_end_frame.saturating_sub(MAX_TRAILING_NOISE_FRAMES))
                .min(last_part.max_word_end_frame),
            duration_ms: decision.wait_ms,
        };
        // The time between two legs is a pause only from the end of a word that it truncated.
        let truncated_ms = last_word.end_frame.saturating_sub(wait.start_frame) * FRAME_MS;
        let unlogged_pause_ms =
            (self.line.get_unlogged_ms(sound_end_frame)).saturating_sub(truncated_ms);
        let may_shorten_guarantee =
            |gap: &Range<u32>| decision.confidence == 0.0 && gap.start < self.line.stall_end_frame;
        let trailing_gaps = gaps.filter(|gap| {
            gap.end >= wait.start_frame.min(sound_end_frame)
                && (may_shorten_guarantee(gap) || may_hide_words(gap))
        });
        let mut unrecognized = self
            .recognizer
            .iter_prominent()
            .filter(|utterance| {
                let is_recognized = utterance.recognized_end_frame >= utterance.sound_end_frame;
                !(utterance.progress == Progress::Final
                    || (is_recognized && utterance.silent_frame_count > 0))
            })
            .peekable();
        let is_at_pause = unrecognized.peek().is_none();
        Some(OpenTurn {
            input,
            continues_previous_turn: self.history.is_continuation(&text),
            is_final: self.recognizer.is_caller_silent(),
            is_score_assumed: last_part.is_score_pending,
            is_at_pause,
            may_be_noise: !is_at_pause
                && unrecognized.all(|sound| {
                    sound.recognized_end_frame >= sound.last_break.start
                        && sound.sound_end_frame - sound.last_break.end <= MAX_NOISE_FRAMES
                }),
            wait: wait.shorten(unlogged_pause_ms).skip_gaps(trailing_gaps),
            wait_reason: decision.reason,
            confidence: decision.confidence,
        })
    }

    /// Returns the wait that keeps the playout gate closed, for prompts as well as replies.
    pub(super) fn find_gate_wait(&self, turn: Option<&OpenTurn>) -> Option<Wait> {
        // A sound without a final transcript may end in any word.
        let unrecognized_end = self
            .recognizer
            .iter_prominent()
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

    /// Returns when a reply becomes late. A short wait is worth no extra work by the workers.
    pub(super) fn estimate_reply_due(&self, wait: Wait, context: &Context) -> Timestamp {
        let duration_ms = wait
            .duration_ms
            .max(context.settings.turn.get_goal_wait_ms());
        self.estimate_wait_end(Wait {
            duration_ms,
            ..wait
        })
    }

    /// Returns whether `wait` is over on the clock and in frames. A stall or a loss is not silence.
    pub(super) fn has_wait_ended(&mut self, wait: Wait, now: Timestamp) -> bool {
        let end_frame =
            wait.start_frame + (wait.duration_ms / FRAME_MS).saturating_sub(FRAMES_IN_TRANSIT);
        self.wakeup
            .has_passed(self.estimate_wait_end(wait).max(self.protected_until), now)
            && self
                .wakeup
                .has_reached(end_frame, self.line.frame_count - self.line.lost_run_length)
    }
}
