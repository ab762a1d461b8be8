//! Dictated identifiers, such as policy and phone numbers.

use kiln_consent::number_names::SMALL_NAMES;

use super::number::{parse_digit, parse_number, parse_scale, parse_small};
use super::{Match, find_amounts, find_dates, find_matches, get_word};

/// After these words, a lone "one" is not a digit.
const PRONOUN_PREFIXES: &str =
    "no the that this which wrong right same different other another new old";

/// Finds runs of digits, however they are grouped: "four eight", "forty-eight", "double seven",
/// "eight hundred" and "0775". The digits of amounts and dates are omitted.
pub fn find_digit_runs(words: &[String]) -> Vec<Match<String>> {
    if !(0..words.len()).any(|index| parse_group(words, index).is_some()) {
        return Vec::new();
    }
    let amount_ranges = find_amounts(words).into_iter().map(|amount| amount.range);
    let date_ranges = find_dates(words).into_iter().map(|date| date.range);
    let mut words = words.to_vec();
    for range in amount_ranges.chain(date_ranges) {
        words[range].fill(String::new());
    }
    find_matches(&words, parse_run)
}

/// Converts "405" to "four zero five", so that synthesis reads each digit.
pub fn spell_digits(digits: &str) -> String {
    let names: Vec<_> = digits
        .chars()
        .filter_map(|digit| Some(SMALL_NAMES[digit.to_digit(10)? as usize]))
        .collect();
    names.join(" ")
}

fn parse_run(words: &[String], start: usize) -> Option<(String, usize)> {
    let (mut digits, mut end) = parse_group(words, start)?;
    while let Some((group, group_end)) =
        parse_group(words, end).or_else(|| parse_homophone(words, end))
    {
        digits.push_str(&group);
        end = group_end;
    }
    let is_interjection = words[start..end]
        .iter()
        .all(|word| word == "oh" || word == "o");
    let is_pronoun = words[start..end] == ["one"]
        && words[..start]
            .last()
            .is_some_and(|word| PRONOUN_PREFIXES.split(' ').any(|prefix| prefix == word));
    (!is_interjection && !is_pronoun).then_some((digits, end))
}

pub(super) fn parse_repeat_count(word: &str) -> Option<usize> {
    match word {
        "double" => Some(2),
        "triple" | "treble" => Some(3),
        "quadruple" => Some(4),
        _ => None,
    }
}

pub(super) fn parse_group(words: &[String], start: usize) -> Option<(String, usize)> {
    let parse_word = |word: &str| match parse_digit(word) {
        Some(digit) => Some(digit.to_string()),
        None => (!word.is_empty()
            && word
                .bytes()
                .all(|byte| byte.is_ascii_digit() || byte == b','))
        .then(|| word.replace(',', "")),
    };
    let (word, next_word) = (get_word(words, start), get_word(words, start + 1));
    if let Some(repeat_count) = parse_repeat_count(word) {
        // A recognizer writes "double seven five" as "double 75".
        let digits = parse_word(next_word)?;
        return Some((
            digits.get(..1)?.repeat(repeat_count - 1) + &digits,
            start + 2,
        ));
    }
    match parse_word(word) {
        Some(digits) if parse_scale(next_word).is_none() => Some((digits, start + 1)),
        // In "nine hundred one two", the digits after the hundred are groups of their own.
        Some(digits)
            if next_word == "hundred" && parse_digit(get_word(words, start + 2)).is_some() =>
        {
            Some((digits + "00", start + 2))
        }
        _ => parse_number(words, start).map(|(value, end)| (value.to_string(), end)),
    }
}

/// Parses a word that recognition confuses with a digit, if it is between two digits' names.
fn parse_homophone(words: &[String], index: usize) -> Option<(String, usize)> {
    let digit = match get_word(words, index) {
        "won" => "1",
        "to" | "too" => "2",
        "for" | "fore" => "4",
        "ate" => "8",
        _ => return None,
    };
    parse_digit(get_word(words, index - 1))?;
    parse_small(get_word(words, index + 1))?;
    Some((digit.into(), index + 1))
}

#[cfg(test)]
mod tests {
    use super::super::list_values;
    use super::*;

    #[test]
    fn parses_every_grouping() {
        for text in [
            "Forty-eight twenty-one ninety-three oh seven seventy-five",
            "four eight two one, um, nine three zero double seven five",
            "four hundred and eighty-two nineteen thirty double seven five",
            "482-193-0775",
            "48 21 930 double 75",
            "four eight to one nine three nought seven seven five",
            "4821930775, and it cost 1,250.50 pounds on 3 May 2026",
        ] {
            assert_eq!(list_values(find_digit_runs, text), ["4821930775"], "{text}");
        }
        assert_eq!(
            list_values(find_digit_runs, "oh eight hundred treble one"),
            ["0800111"]
        );
        assert_eq!(
            list_values(find_digit_runs, "oh, two rooms and 07"),
            ["02", "07"]
        );
        assert!(list_values(find_digit_runs, "oh dear, double glazing").is_empty());
    }
}
