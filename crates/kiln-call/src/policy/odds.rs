//! Estimates the odds that the turn has ended from the score, the words and the expected answer.

use kiln_protocol::UNKNOWN_WORD;
use kiln_protocol::dialogue::AnswerKind;

use super::Pause;
use super::lexicon::{Lexicon, TrailingNumber};

/// `(score, odds)`, interpolated between the logarithms of their odds. A detector is sure of most
/// pauses inside a sentence, so the scores of 0.02 to 0.15 are all mere doubt. Its high scores are
/// overconfident, because a caller may go on after a complete sentence.
const CALIBRATION: [(f32, f32); 6] = [
    (0.001, 0.0001),
    (0.02, 0.075),
    (0.15, 0.075),
    (0.5, 1.15),
    (0.9, 1.7),
    (0.999, 1_000.0),
];
/// The score that stands in for a missing one.
const NEUTRAL_SCORE: f32 = 0.35;
const COMPLETE_NUMBER_FACTOR: f32 = 30.0;
const COMPLETE_ANSWER_FACTOR: f32 = 5.5;
/// The odds of a complete answer to a yes/no question at the lowest scores.
const MIN_COMPLETE_ANSWER_ODDS: f32 = 0.08;
/// The factor while the requested digits have not begun.
const MISSING_DIGITS_FACTOR: f32 = 0.05;
const DESCRIPTION_FACTOR: f32 = 0.85;

fn calibrate_score(score: f32) -> f32 {
    let to_log_odds = |score: f32| (score / (1.0 - score)).ln();
    let [(min_score, _), .., (max_score, _)] = CALIBRATION;
    let score = score.clamp(min_score, max_score);
    let index = CALIBRATION[1..].partition_point(|(knot_score, _)| *knot_score < score);
    let [(low_score, low_odds), (high_score, high_odds)] =
        [index, index + 1].map(|i| CALIBRATION[i]);
    let fraction = (to_log_odds(score) - to_log_odds(low_score))
        / (to_log_odds(high_score) - to_log_odds(low_score));
    low_odds * (high_odds / low_odds).powf(fraction)
}

/// Returns the odds for a typical caller. 0 means that the turn cannot have ended. `number_length`
/// is 0 if a number may have any length.
pub(super) fn estimate_odds(
    pause: &Pause,
    lexicon: &Lexicon,
    number: TrailingNumber,
    number_length: u32,
) -> f32 {
    if pause.may_have_split_word && pause.transcript.ends_with(UNKNOWN_WORD) {
        return 0.0;
    }
    let odds = calibrate_score(pause.score.unwrap_or(NEUTRAL_SCORE));
    let kind = pause.expectation.kind();
    let word_factor = if number.digit_count == 0 || number_length == 0 {
        if kind == AnswerKind::YesNo && lexicon.is_complete_answer(pause.transcript) {
            return (odds * COMPLETE_ANSWER_FACTOR).max(MIN_COMPLETE_ANSWER_ODDS);
        }
        lexicon.weigh_ending(pause.transcript)
    } else if !number.digit_count.is_multiple_of(number_length) || pause.may_have_lost_phrase {
        // Even a single digit may begin a number.
        0.0
    } else if pause.has_gap || number.has_unknown_word {
        // The count may be wrong, so the score must agree that the number is complete.
        f32::from(pause.score >= Some(0.5))
    } else {
        COMPLETE_NUMBER_FACTOR
    };
    let dialogue_factor = match kind {
        _ if pause.lacks_digits(lexicon) => MISSING_DIGITS_FACTOR,
        AnswerKind::Description => DESCRIPTION_FACTOR,
        _ => 1.0,
    };
    odds * word_factor * dialogue_factor
}
