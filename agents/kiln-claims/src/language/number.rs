//! Finds the number that a turn dictates or types, after the caller's own corrections.

use std::ops::Range;

use kiln_agent::spoken::{Match, find_digit_runs};
use kiln_protocol::UNKNOWN_WORD;

use super::{Rule, Utterance};

/// The length of a policy number.
pub(crate) const POLICY_DIGITS: usize = 10;
/// The shortest run of digits that is a dictation among other words, unlike "two rooms" or a year.
pub(crate) const MIN_DICTATED_DIGITS: usize = 5;

/// Returns the dictated digits, of any length, and the span of their words.
///
/// They continue `partial_number` unless they are complete by themselves. A correction without a
/// number of its own, such as "the last digit is five", applies to `last_number`.
pub(crate) fn find_dictation(
    utterance: &Utterance,
    partial_number: &str,
    last_number: &str,
) -> Option<Match<String>> {
    let words = &utterance.words;
    let is_padding = |range: Range<usize>| {
        let mut start = range.start;
        words[range].split(|word| word == UNKNOWN_WORD).all(|part| {
            let range = start..start + part.len();
            start = range.end + 1;
            utterance.matches_in(Rule::DictationPadding, range)
        })
    };
    let mut numbers: Vec<Match<String>> = Vec::new();
    let mut has_unknown_digit = false;
    let runs = utterance.find_values(find_digit_runs);
    let last_run_end = runs.last()?.range.end;
    // Part of a garbled number is no correction of the last one.
    let is_intact = utterance.count_unknown_words() == 0
        && (runs.windows(2)).all(|pair| is_padding(pair[0].range.end..pair[1].range.start));
    for Match {
        value: mut digits,
        range,
    } in runs
    {
        remove_interjection(&mut digits, &words[range.clone()]);
        let separator = numbers.last().map_or(0, |number| number.range.end)..range.start;
        let names_last_digits = utterance.matches_in(Rule::LastDigits, separator.clone());
        let is_correction =
            names_last_digits || utterance.matches_in(Rule::CorrectionMarker, separator.clone());
        if numbers.is_empty() || !is_padding(separator.clone()) {
            let earlier_digits = match partial_number {
                _ if !is_padding(0..range.start) || !is_padding(last_run_end..words.len()) => "",
                // "My policy number is" starts again.
                _ if !names_last_digits
                    && utterance.matches_in(Rule::PolicyContext, 0..range.start) =>
                {
                    ""
                }
                "" if is_correction && is_intact => last_number,
                _ => partial_number,
            };
            numbers.push(Match {
                value: earlier_digits.into(),
                range: range.clone(),
            });
        }
        let number = numbers.last_mut().expect("a number was just pushed");
        has_unknown_digit |= words[separator.clone()]
            .iter()
            .any(|word| word == UNKNOWN_WORD);
        if number.value.len() >= POLICY_DIGITS && !is_correction && digits != number.value {
            numbers.push(Match {
                value: digits,
                range,
            });
            continue;
        }
        number.range.end = range.end;
        if digits.len() >= POLICY_DIGITS {
            number.value = digits;
        } else if is_correction {
            number.value = apply_correction(&number.value, digits, names_last_digits);
        } else if !has_unknown_digit {
            number.value += &digits;
        }
    }
    // The number that follows the word "policy" wins, then the first complete one, then the longest.
    let policy_index = utterance
        .iter_matches(Rule::PolicyContext)
        .next()
        .map_or(0, |range| range.start);
    let number = numbers.into_iter().rev().max_by_key(|number| {
        (
            number.value.len().min(POLICY_DIGITS),
            number.range.start > policy_index,
        )
    })?;
    let is_whole_turn =
        || is_padding(0..number.range.start) && is_padding(number.range.end..words.len());
    (number.value.len() >= MIN_DICTATED_DIGITS || is_whole_turn()).then_some(number)
}

/// Removes an "oh" around a complete policy number, and a second reading of it. A phone number keeps
/// its zero, because [`find_policy_digits`] removes that only where a policy number is expected.
fn remove_interjection(digits: &mut String, words: &[String]) {
    if digits.len() == POLICY_DIGITS + 1
        && !digits.starts_with('0')
        && words.last().is_some_and(|word| word == "oh")
    {
        digits.pop();
    }
    if digits.len() == 2 * POLICY_DIGITS && digits[..POLICY_DIGITS] == digits[POLICY_DIGITS..] {
        digits.truncate(POLICY_DIGITS);
    }
}

/// Returns the digits of `number` without a leading "oh" that makes it one digit too long.
pub(crate) fn find_policy_digits<'a>(utterance: &Utterance, number: &'a Match<String>) -> &'a str {
    let has_interjection =
        number.value.len() == POLICY_DIGITS + 1 && utterance.words[number.range.start] == "oh";
    number
        .value
        .strip_prefix('0')
        .filter(|_| has_interjection)
        .unwrap_or(&number.value)
}

/// Replaces the end of `number` if `correction` repeats that end with one change, and otherwise
/// starts the number again.
fn apply_correction(number: &str, correction: String, names_last_digits: bool) -> String {
    let Some((prefix, replaced)) =
        number.split_at_checked(number.len().max(POLICY_DIGITS) - correction.len())
    else {
        return correction;
    };
    let change_count = std::iter::zip(replaced.bytes(), correction.bytes())
        .filter(|(old, new)| old != new)
        .count();
    if names_last_digits || (change_count == 1 && !number.starts_with(&correction)) {
        prefix.to_owned() + &correction
    } else {
        correction
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn applies_continuations_and_corrections() {
        for (partial_number, text, expected) in [
            (
                "",
                "it's four one triple five oh twelve thirty-four",
                Some("4155501234"),
            ),
            (
                "",
                "1112223333 oh no sorry 415-550-1234",
                Some("4155501234"),
            ),
            ("", "415 and then 550 dash 1234", Some("4155501234")),
            ("", "4155501235 sorry 234", Some("4155501234")),
            ("", "41556 sorry 501234", Some("4155501234")),
            ("", "4155501235 no sorry 415", Some("415")),
            (
                "",
                "my phone is 7700900123 and my policy is 4155501234",
                Some("4155501234"),
            ),
            ("", "4155501234 and two rooms flooded", Some("4155501234")),
            ("", "the last digit is four", Some("9999999994")),
            (
                "",
                "four one five <unk> five zero one two three four",
                Some("415"),
            ),
            ("41555", "01234", Some("4155501234")),
            ("999", "4155501234", Some("4155501234")),
            ("999", "sorry four one", Some("41")),
            ("4155501", "sorry my policy number is 01234", Some("01234")),
            ("", "it cost 1,250.50 pounds", None),
            ("", "two rooms flooded in 2026", None),
            ("41555", "one moment", None),
            ("", "no one was hurt", None),
            ("", "sorry two rooms flooded", None),
            ("", "that's the one", None),
        ] {
            let utterance = Utterance::parse(crate::language::Language::get_english(), text);
            let number = find_dictation(&utterance, partial_number, "9999999999");
            assert_eq!(
                number.map(|number| number.value).as_deref(),
                expected,
                "{text}"
            );
        }
    }
}
