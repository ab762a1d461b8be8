//! The turn policy: how long a pause must last before the agent answers.
//!
//! The detector's score, the last words and the expected answer give the probability that the caller
//! goes on. The wait minimizes the expected cost of interrupting plus that of the delay.
//! `journal/turn-policy.md` says where the constants come from.

mod lexicon;
mod pauses;

use kiln_protocol::UNKNOWN_WORD;
use kiln_protocol::dialogue::{AnswerKind, Expectation};
use kiln_protocol::record::WaitReason;
use serde::{Deserialize, Serialize};

pub use self::lexicon::Lexicon;
use self::lexicon::TrailingNumber;
pub use self::pauses::PauseStatistics;
use self::pauses::{MAX_WAIT_MS, compute_survival};
use crate::settings::{SettingsError, check_range};

/// The wait inside a number, or after a word that cannot end a sentence or has no transcript. It
/// covers the guaranteed 4 s.
pub const PROTECTED_WAIT_MS: u32 = 4_100;
/// The longest wait after words that can end a turn. Callers who have finished may hang up in a longer one.
const MAX_DOUBTFUL_WAIT_MS: u32 = 5_200;
/// The longest unprotected wait in a turn whose last words may be lost.
const MAX_GAP_WAIT_MS: u32 = 2_400;
/// The longest wait for requested digits after a sentence that sounds complete.
const MAX_FIRST_DIGIT_WAIT_MS: u32 = 2_400;
/// Multiplies the odds while the requested digits have not begun.
const MISSING_DIGITS_FACTOR: f32 = 0.05;
/// The detector's odds are raised to these powers below and above 1. Its high scores are
/// overconfident, because a caller may go on after a complete sentence.
const CALIBRATION_EXPONENTS: [f32; 2] = [1.1, 0.62];
/// The odds fall with the length times the frequency of the caller's pauses, to this power.
const PAUSE_EXPONENT: f32 = 0.6;
/// The extra cost of a reply that misses the latency goal, for a typical caller on a clean line.
const LATENESS_COST_MS: f32 = 5_800.0;
/// Multiplies that cost on a noisy line, where noises already delay many replies past the goal.
const NOISY_LINE_LATENESS_FACTOR: f32 = 2.6;
/// On a line with gaps, the further cost of missing the goal by over [`DEAD_AIR_MARGIN_MS`].
const DEAD_AIR_COST_MS: f32 = 6_400.0;
const DEAD_AIR_MARGIN_MS: u32 = 400;
/// A clean line has at most this many gaps or noises a minute.
const MAX_CLEAN_RATE: f32 = 2.0;
/// The score that stands in for a missing one.
const NEUTRAL_SCORE: f32 = 0.35;

/// A named balance between latency and interruptions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Preset {
    /// Interrupts about twice as often, for a lower mean latency.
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
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TurnSettings {
    /// Supplies the values that the other fields do not override.
    pub preset: Preset,
    /// The shortest wait.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub base_wait_ms: Option<u32>,
    /// The delay that is as bad as one interruption.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub interruption_cost_ms: Option<u32>,
    /// The probability that the turn has ended below which the wait must exceed the latency goal.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_confidence: Option<f32>,
    /// Overrides the `number_length` of the agent's word lists.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub number_length: Option<u32>,
}

/// What is known about the caller's turn at a pause.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pause<'a> {
    /// The words of the turn so far.
    pub transcript: &'a str,
    /// The detector's score of the last word.
    pub score: Option<f32>,
    /// What the agent's last reply asked for.
    pub expectation: Expectation,
    /// The last word is a key press.
    pub is_keypad: bool,
    /// Words may be missing from `transcript`.
    pub has_gap: bool,
    /// A gap was long enough to end an utterance, so one word may appear as two.
    pub may_have_split_word: bool,
    /// A gap before the last word may hide several, such as the restart of a number.
    pub may_have_lost_phrase: bool,
    /// A gap follows the last sound, so the score may not be that of the turn's last word.
    pub may_have_lost_ending: bool,
    /// Recent gaps per minute.
    pub gap_rate: f32,
    /// Recent noises per minute that were taken for the caller.
    pub noise_rate: f32,
    /// The caller's earlier pauses.
    pub statistics: PauseStatistics,
}

impl Pause<'_> {
    /// Returns whether the agent has asked for digits and the turn has none.
    fn lacks_digits(&self, lexicon: &Lexicon) -> bool {
        self.expectation.kind() == AnswerKind::Digits
            && !(self.transcript.split(' ')).any(|word| lexicon.is_number(word))
    }
}

/// The policy's verdict on a pause.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Decision {
    /// Silence after the last word before the agent may speak.
    pub wait_ms: u32,
    /// The estimated probability that the turn has ended.
    pub confidence: f32,
    /// The evidence that decided the wait.
    pub reason: WaitReason,
}

/// The terms of the cost of a wait, in milliseconds of delay.
struct CostModel {
    min_wait_ms: u32,
    /// The longest wait with which a reply meets the latency goal.
    goal_wait_ms: u32,
    /// Gaps and noises per minute.
    disturbance_rate: f32,
    has_recent_gaps: bool,
    lateness_cost_ms: f32,
    interruption_cost_ms: u32,
}

impl CostModel {
    fn compute_delay_cost(&self, wait_ms: u32) -> f32 {
        // A noise or a gap during the wait makes the reply late too.
        let late_probability = match wait_ms > self.goal_wait_ms {
            true => 1.0,
            false => (self.disturbance_rate * wait_ms as f32 / 60_000.0).min(1.0),
        };
        // On a line that breaks up, a longer silence sounds like a dropped call.
        let is_dead_air = self.has_recent_gaps && wait_ms > self.goal_wait_ms + DEAD_AIR_MARGIN_MS;
        wait_ms as f32
            + self.lateness_cost_ms * late_probability
            + DEAD_AIR_COST_MS * f32::from(is_dead_air)
    }

    /// Returns the cheapest wait if the turn has ended with these `odds`.
    fn choose_wait(&self, odds: f32, pause_scale: f32, max_wait_ms: u32) -> u32 {
        // At high odds, a caller who goes on has finished a sentence, and minds an early start less.
        // But a gap may hide the caller's next word, so that the agent talks over it.
        let severity = match self.has_recent_gaps {
            true => 1.0,
            false => 0.06 + 0.94 / (1.0 + odds),
        };
        let compute_cost = |wait_ms: u32| {
            let delay_cost = self.compute_delay_cost(wait_ms);
            self.interruption_cost_ms as f32 * severity * compute_survival(wait_ms, pause_scale)
                + odds * delay_cost
        };
        (self.min_wait_ms..self.goal_wait_ms)
            .step_by(20)
            .chain((self.goal_wait_ms.max(self.min_wait_ms)..=max_wait_ms).step_by(100))
            .min_by_key(|wait_ms| compute_cost(*wait_ms).to_bits())
            .unwrap_or(self.min_wait_ms)
    }
}

impl TurnSettings {
    pub(crate) fn validate(&self) -> Result<(), SettingsError> {
        let model = self.build_cost_model();
        check_range("turn.base_wait_ms", model.min_wait_ms, 200, 4_800)?;
        check_range(
            "turn.interruption_cost_ms",
            model.interruption_cost_ms,
            100,
            10_000_000,
        )?;
        check_range(
            "turn.min_confidence",
            self.min_confidence.unwrap_or(0.0),
            0.0,
            0.99,
        )?;
        check_range("turn.number_length", self.number_length.unwrap_or(0), 0, 64)
    }

    fn build_cost_model(&self) -> CostModel {
        let (min_wait_ms, goal_wait_ms, interruption_cost_ms) = match self.preset {
            Preset::Fast => (300, 580, 10_000),
            Preset::Balanced => (300, 620, 22_000),
            Preset::Conservative => (1_000, 1_150, 60_000),
            Preset::SilenceTimer => (600, 600, 100),
        };
        CostModel {
            min_wait_ms: self.base_wait_ms.unwrap_or(min_wait_ms),
            goal_wait_ms,
            disturbance_rate: 0.0,
            has_recent_gaps: false,
            lateness_cost_ms: LATENESS_COST_MS,
            interruption_cost_ms: self.interruption_cost_ms.unwrap_or(interruption_cost_ms),
        }
    }

    /// Returns the longest wait with which a reply meets the latency goal.
    pub(crate) fn get_goal_wait_ms(&self) -> u32 {
        self.build_cost_model().goal_wait_ms
    }

    /// Returns the digits in a complete number, or 0 if a number may have any length.
    pub(crate) fn get_number_length(&self, expectation: Expectation, lexicon: &Lexicon) -> u32 {
        match expectation.digit_count {
            count @ 1.. if expectation.kind() == AnswerKind::Digits => count,
            _ => self.number_length.unwrap_or(lexicon.number_length),
        }
    }

    /// Decides how long `pause` must last to end the turn.
    pub fn decide_wait(&self, pause: &Pause, lexicon: &Lexicon) -> Decision {
        let mut model = CostModel {
            disturbance_rate: pause.gap_rate + pause.noise_rate,
            has_recent_gaps: pause.gap_rate > MAX_CLEAN_RATE,
            ..self.build_cost_model()
        };
        let number = lexicon.find_trailing_number(pause.transcript);
        let number_length = self.get_number_length(pause.expectation, lexicon);
        if pause.is_keypad {
            return decide_keypad_wait(
                pause,
                number_length > 0 && number.digit_count == number_length,
            );
        }
        if self.preset == Preset::SilenceTimer {
            return Decision {
                wait_ms: model.min_wait_ms,
                confidence: 0.5,
                reason: WaitReason::Timer,
            };
        }
        let pause_scale = pause
            .statistics
            .estimate_scale(number.digit_count > 0 && number_length == 0);
        // A caller who pauses for longer also minds a late reply less.
        model.lateness_cost_ms /= pause_scale.powi(3);
        let is_line_noisy = pause.noise_rate > MAX_CLEAN_RATE;
        if is_line_noisy && !model.has_recent_gaps {
            model.lateness_cost_ms *= NOISY_LINE_LATENESS_FACTOR;
        }
        let odds = estimate_odds(pause, lexicon, number, number_length)
            / (pause_scale * pause.statistics.estimate_frequency()).powf(PAUSE_EXPONENT);
        let confidence = odds / (1.0 + odds);
        if self
            .min_confidence
            .is_some_and(|minimum| confidence < minimum)
        {
            model.min_wait_ms = model.min_wait_ms.max(2 * model.goal_wait_ms);
        }
        let max_wait_ms = match pause.has_gap || number.has_unknown_word || model.has_recent_gaps {
            // The caller also waits through gaps, which do not count as silence.
            true => PROTECTED_WAIT_MS,
            // Noises prolong a wait.
            false if is_line_noisy => MAX_WAIT_MS[0],
            false => pause.statistics.compute_max_wait_ms(number.digit_count > 0),
        };
        let wait_ms = match odds {
            0.0 => max_wait_ms.max(model.min_wait_ms),
            _ if pause.may_have_lost_ending => {
                model.choose_wait(odds, pause_scale, MAX_GAP_WAIT_MS)
            }
            _ if pause.lacks_digits(lexicon)
                && pause.score >= Some(0.5)
                && lexicon.weigh_ending(pause.transcript) == 1.0 =>
            {
                model.choose_wait(odds, pause_scale, MAX_FIRST_DIGIT_WAIT_MS)
            }
            _ => model.choose_wait(odds, pause_scale, max_wait_ms.min(MAX_DOUBTFUL_WAIT_MS)),
        };
        let reason = match pause.score {
            _ if pause.has_gap => WaitReason::Gap,
            _ if odds == 0.0 && number.digit_count > 0 => WaitReason::UnfinishedNumber,
            _ if odds == 0.0 => WaitReason::UnfinishedClause,
            None => WaitReason::MissingScore,
            Some(0.5..) if confidence < 0.5 => WaitReason::Context,
            Some(_) => WaitReason::Score,
        };
        Decision {
            wait_ms,
            confidence,
            reason,
        }
    }
}

fn decide_keypad_wait(pause: &Pause, is_complete: bool) -> Decision {
    let (wait_ms, confidence) = match (
        pause.transcript.ends_with('#'),
        is_complete && !pause.may_have_lost_phrase,
    ) {
        (true, _) => (300, 1.0),
        // Long enough for a closing "#".
        (false, true) => (1_000, 0.8),
        (false, false) => (PROTECTED_WAIT_MS, 0.0),
    };
    Decision {
        wait_ms,
        confidence,
        reason: WaitReason::Keypad,
    }
}

/// Estimates the odds that the turn has ended. 0 means that it cannot have. `number_length` is 0
/// if a number may have any length.
fn estimate_odds(
    pause: &Pause,
    lexicon: &Lexicon,
    number: TrailingNumber,
    number_length: u32,
) -> f32 {
    let word_factor = if pause.may_have_split_word && pause.transcript.ends_with(UNKNOWN_WORD) {
        0.0
    } else if number.digit_count == 0 || number_length == 0 {
        lexicon.weigh_ending(pause.transcript)
    } else if !number.digit_count.is_multiple_of(number_length) || pause.may_have_lost_phrase {
        // Even a single digit may begin a number.
        0.0
    } else if pause.has_gap || number.has_unknown_word {
        // The count may be wrong, so the score must agree that the number is complete.
        f32::from(pause.score >= Some(0.5))
    } else {
        30.0
    };
    let mut words = pause.transcript.split(' ');
    let dialogue_factor = match pause.expectation.kind() {
        AnswerKind::YesNo if words.any(|word| lexicon.is_polar_answer(word)) => 2.5,
        _ if pause.lacks_digits(lexicon) => MISSING_DIGITS_FACTOR,
        AnswerKind::Description => 0.55,
        _ => 1.0,
    };
    let score = pause.score.unwrap_or(NEUTRAL_SCORE).clamp(0.001, 0.999);
    let exponent = CALIBRATION_EXPONENTS[usize::from(score > 0.5)];
    (score / (1.0 - score)).powf(exponent) * word_factor * dialogue_factor
}
