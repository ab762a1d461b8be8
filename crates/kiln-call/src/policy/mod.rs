//! The turn policy: how long a pause must last before the agent answers.
//!
//! The detector's score gives the odds that the turn has ended. The last word, the expected answer
//! and this caller's earlier pauses adjust them. Good odds get the base wait, and the wait grows
//! as they fall.

pub(crate) mod lexicon;
mod pauses;

use kiln_protocol::UNKNOWN_WORD;
use kiln_protocol::dialogue::{AnswerKind, Expectation};
use serde::{Deserialize, Serialize};

use self::lexicon::{count_digits, is_polar_answer, weigh_ending};
pub use self::pauses::PauseStatistics;
use crate::settings::{SettingsError, check_range};

/// The wait inside a number or after a word that cannot end a sentence. No wait is longer.
pub const MAX_WAIT_MS: u32 = 4_800;
/// The same after a gap, a key press or a sound without a transcript. It covers the guaranteed 4 s.
pub(crate) const PROTECTED_WAIT_MS: u32 = 4_200;

/// The longest wait in a turn with a gap, except after an unfinished phrase or number.
const MAX_GAP_WAIT_MS: u32 = 1_800;

/// The wait if only silence follows a gap. The caller also waits through the gap itself.
const TRAILING_GAP_WAIT_MS: u32 = 1_200;

/// The score that stands in for a missing one.
const NEUTRAL_SCORE: f32 = 0.3;

/// A caller whose pauses are over this many times the typical length gets a longer base wait.
/// Smaller estimates are mostly sampling error.
const MAX_UNSCALED_PAUSE: f32 = 1.5;

/// A named balance between latency and interruptions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Preset {
    /// Aims at a p90 of 620 ms.
    Fast,
    /// Aims at a p90 of 700 ms.
    #[default]
    Balanced,
    /// Aims at a p90 of 1.2 s, for lines with many slow speakers.
    Conservative,
    /// A fixed wait that ignores the score and the words. It needs no `turn_detector` but
    /// interrupts often, so it serves only as a baseline. See `journal/turn-policy.md`.
    SilenceTimer,
}

/// Settings of the turn policy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TurnSettings {
    /// Supplies the values that the other fields do not override.
    pub preset: Preset,
    /// The wait when the turn has probably ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub base_wait_ms: Option<u32>,
    /// The probability that the turn has ended below which the wait is longer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_confidence: Option<f32>,
    /// Digits in a complete dictated number.
    pub number_length: u32,
}

impl Default for TurnSettings {
    fn default() -> Self {
        Self {
            preset: Preset::default(),
            base_wait_ms: None,
            min_confidence: None,
            number_length: 10,
        }
    }
}

/// What is known about the caller's turn at a pause.
#[derive(Clone, Copy, Debug)]
pub struct Pause<'a> {
    /// The words of the turn so far.
    pub transcript: &'a str,
    /// The detector's score of the last word.
    pub score: Option<f32>,
    /// What the agent's last reply asked for.
    pub expectation: Expectation,
    /// The last word is a key press.
    pub is_keypad: bool,
    /// The turn's last gap, if words may be missing from `transcript`.
    pub gap: Option<GapPosition>,
    /// A gap was long enough to end an utterance, so one word may appear as two.
    pub may_have_split_word: bool,
}

/// Where a gap lies in a turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GapPosition {
    /// Speech follows the gap.
    Earlier,
    /// Only silence follows the gap.
    Trailing,
}

/// The policy's verdict on a pause.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Decision {
    /// Silence after the last word before the agent may speak.
    pub wait_ms: u32,
    /// The estimated probability that the turn has ended.
    pub confidence: f32,
}

impl TurnSettings {
    pub(crate) fn validate(&self) -> Result<(), SettingsError> {
        let (base_wait_ms, min_confidence) = self.resolve_preset();
        check_range("turn.base_wait_ms", base_wait_ms, 200, MAX_WAIT_MS)?;
        check_range("turn.min_confidence", min_confidence, 0.01, 0.99)?;
        check_range("turn.number_length", self.number_length, 1, 64)
    }

    fn resolve_preset(&self) -> (u32, f32) {
        let (base_wait_ms, min_confidence) = match self.preset {
            Preset::Fast => (600, 0.17),
            Preset::Balanced => (630, 0.4),
            Preset::Conservative => (1_150, 0.55),
            Preset::SilenceTimer => (600, 0.5),
        };
        (
            self.base_wait_ms.unwrap_or(base_wait_ms),
            self.min_confidence.unwrap_or(min_confidence),
        )
    }

    /// Decides how long `pause` must last to end the turn of a caller with these `statistics`.
    pub fn decide_wait(&self, pause: &Pause, statistics: PauseStatistics) -> Decision {
        let (base_wait_ms, min_confidence) = self.resolve_preset();
        if pause.is_keypad {
            return self.decide_keypad_wait(pause);
        }
        if self.preset == Preset::SilenceTimer {
            return Decision {
                wait_ms: base_wait_ms,
                confidence: 0.5,
            };
        }
        let scale = statistics.estimate_scale();
        // The share of a caller's pauses that outlast the base wait grows faster than their length.
        let odds = self.estimate_odds(pause) / scale.min(MAX_UNSCALED_PAUSE).powi(3);
        let base_wait = base_wait_ms as f32
            * if scale > MAX_UNSCALED_PAUSE {
                scale
            } else {
                1.0
            };
        let shortfall = to_odds(min_confidence) / odds;
        // A reply just past the base wait already misses the latency goal, so the wait steps up.
        let extra_wait = if shortfall > 1.0 {
            (1_100.0 + 450.0 * shortfall.ln()) * scale
        } else {
            0.0
        };
        let wait_ms = (base_wait + extra_wait) as u32;
        // She must repeat a turn with a gap, so only an unfinished phrase justifies a long wait.
        let wait_ms = match pause.gap {
            Some(GapPosition::Trailing) if odds > 0.0 => TRAILING_GAP_WAIT_MS,
            Some(GapPosition::Earlier) if odds > 0.0 => wait_ms.min(MAX_GAP_WAIT_MS),
            Some(_) => wait_ms.min(PROTECTED_WAIT_MS),
            None => wait_ms,
        };
        Decision {
            wait_ms: wait_ms.max(base_wait as u32).min(MAX_WAIT_MS),
            confidence: odds / (1.0 + odds),
        }
    }

    fn decide_keypad_wait(&self, pause: &Pause) -> Decision {
        let expects_number = pause.expectation.kind() == AnswerKind::Digits;
        let digit_count = count_trailing_digits(pause.transcript);
        let is_complete = digit_count == self.number_length
            || (expects_number && digit_count == pause.expectation.digit_count);
        let (wait_ms, confidence) = match (
            pause.transcript.ends_with('#'),
            is_complete && pause.gap.is_none(),
        ) {
            (true, _) => (300, 1.0),
            // Long enough for a closing "#".
            (false, true) => (1_200, 0.8),
            (false, false) => (PROTECTED_WAIT_MS, 0.0),
        };
        Decision {
            wait_ms,
            confidence,
        }
    }

    /// Estimates the odds that the turn has ended. 0 means that it cannot have.
    fn estimate_odds(&self, pause: &Pause) -> f32 {
        let score = pause.score.unwrap_or(NEUTRAL_SCORE);
        let expected_kind = pause.expectation.kind();
        let digit_count = count_trailing_digits(pause.transcript);
        // A gap can join parts of two numbers, and an unrecognized word need not be one digit.
        let has_unknown_word = (pause.transcript.rsplit(' ')).find(|word| count_digits(word) == 0)
            == Some(UNKNOWN_WORD);
        let is_number_complete = pause.gap.is_none()
            && !has_unknown_word
            && digit_count.is_multiple_of(self.number_length);
        let word_factor = if pause.may_have_split_word && pause.transcript.ends_with(UNKNOWN_WORD) {
            0.0
        } else if digit_count == 0 {
            weigh_ending(pause.transcript)
        } else if is_number_complete {
            30.0
        } else {
            // Even a single digit may begin a number.
            0.0
        };
        let mut words = pause.transcript.split(' ');
        let dialogue_factor = match expected_kind {
            AnswerKind::YesNo if words.any(is_polar_answer) => 3.0,
            AnswerKind::Digits if words.all(|word| count_digits(word) == 0) => 0.05,
            AnswerKind::Description => 0.7,
            _ => 1.0,
        };
        to_odds(score) * word_factor * dialogue_factor
    }
}

fn to_odds(probability: f32) -> f32 {
    let probability = probability.clamp(0.001, 0.999);
    probability / (1.0 - probability)
}

/// Counts the digits at the end of `transcript`. An unrecognized word after a digit counts as one.
fn count_trailing_digits(transcript: &str) -> u32 {
    let (mut digit_count, mut unknown_count) = (0, 0);
    for word in transcript.rsplit(' ') {
        match count_digits(word) {
            0 if word == UNKNOWN_WORD => unknown_count += 1,
            0 => break,
            count => digit_count += count + std::mem::take(&mut unknown_count),
        }
    }
    digit_count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn number_with_a_gap_or_an_unknown_word_is_never_complete() {
        let gap = Some(GapPosition::Earlier);
        for (transcript, gap, is_keypad, is_complete) in [
            ("3 5 8 1 2 0 4 3 5 8", None, false, true),
            ("3 5 8 1 2 0 4 3 5 8", None, true, true),
            ("3 5 8 1 2 0 4 3 5 8", gap, false, false),
            ("3 5 8 1 2 0 4 3 5 8", gap, true, false),
            ("3 5 8 <unk> <unk> 0 <unk> 3 5 8", gap, false, false),
            ("3 5 8 1 2 0 <unk> 3 5 8", None, false, false),
        ] {
            let pause = Pause {
                transcript,
                score: Some(0.99),
                expectation: Expectation::default(),
                is_keypad,
                gap,
                may_have_split_word: false,
            };
            let decision = TurnSettings::default().decide_wait(&pause, PauseStatistics::default());
            assert_eq!(
                decision.wait_ms < PROTECTED_WAIT_MS,
                is_complete,
                "{pause:?}"
            );
        }
    }
}
