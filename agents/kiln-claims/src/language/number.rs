//! Parses dictated and typed numbers, including self-corrections.

use super::{UNKNOWN_WORD, Words, is_listed};

/// The length of a policy number and of a contact number.
pub(crate) const NUMBER_DIGITS: usize = 10;
/// The shortest run of consecutive digits that makes a turn with other words a dictation.
const MIN_DICTATED_DIGITS: usize = 5;
const CORRECTION_WORDS: &str = "no|sorry|wait|actually|mean|meant|wrong|correction|again|instead";
pub(crate) const DIGIT_NAMES: [&str; 10] = [
    "zero", "one", "two", "three", "four", "five", "six", "seven", "eight", "nine",
];
const HESITATIONS: &str = "um|uh|er|and|then|dash";
const LEAD_IN_WORDS: &str =
    "my|the|policy|number|is|its|it|thats|ok|okay|yes|sure|last|digit|a|was";

/// The number in one turn.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Dictation {
    /// Exactly [`NUMBER_DIGITS`] digits.
    Complete(String),
    /// Fewer digits, possibly none.
    Partial(String),
    /// Too many digits, or an unrecognized word that may have been a digit.
    Invalid,
}

fn parse_digits(word: &str) -> Option<&str> {
    if word.bytes().all(|byte| byte.is_ascii_digit()) {
        return Some(word);
    }
    let name = if is_listed(word, "oh|o|nought") {
        "zero"
    } else {
        word
    };
    let index = DIGIT_NAMES.iter().position(|entry| *entry == name)?;
    Some(&"0123456789"[index..=index])
}

/// Returns whether `words` dictate a number, as opposed to mentioning one ("two rooms").
pub(crate) fn is_dictation(words: &Words) -> bool {
    let (mut run_length, mut longest_run) = (0, 0);
    let mut has_other_words = false;
    for word in words.iter() {
        if let Some(digits) = parse_digits(word) {
            run_length += digits.len();
            longest_run = longest_run.max(run_length);
        } else if word != UNKNOWN_WORD && !is_listed(word, HESITATIONS) {
            run_length = 0;
            has_other_words |=
                !is_listed(word, LEAD_IN_WORDS) && !is_listed(word, CORRECTION_WORDS);
        }
    }
    let has_unambiguous_digit = words
        .iter()
        .any(|word| word != "oh" && parse_digits(word).is_some());
    longest_run >= MIN_DICTATED_DIGITS || (has_unambiguous_digit && !has_other_words)
}

/// Parses the last number in `words`. It continues `earlier_digits` unless it is complete by
/// itself or follows a correction.
pub(crate) fn parse_dictation(earlier_digits: &str, words: &Words) -> Dictation {
    let mut digits = String::new();
    let mut prefix = earlier_digits;
    let (mut has_unknown_word, mut is_correcting, mut starts_with_oh) = (false, false, false);
    let mut repeat_count = 1;
    for word in words.iter() {
        if let Some(word_digits) = parse_digits(word) {
            // After a complete number, "oh" introduces a correction instead of an eleventh digit.
            if word == "oh" && digits.len() == NUMBER_DIGITS && !is_correcting {
                continue;
            }
            if std::mem::take(&mut is_correcting) {
                (prefix, has_unknown_word) = ("", false);
                digits.clear();
            }
            if digits.is_empty() {
                starts_with_oh = word == "oh";
            }
            digits.push_str(&word_digits.repeat(std::mem::replace(&mut repeat_count, 1)));
        } else if word == UNKNOWN_WORD {
            has_unknown_word = true;
        } else if is_listed(word, "double|triple") {
            repeat_count = if word == "double" { 2 } else { 3 };
        } else if is_listed(word, CORRECTION_WORDS) {
            is_correcting = true;
        }
    }
    if starts_with_oh && digits.len() == NUMBER_DIGITS + 1 {
        digits.remove(0);
    }
    if digits.len() == NUMBER_DIGITS {
        return Dictation::Complete(digits);
    }
    digits.insert_str(0, prefix);
    match digits.len() {
        _ if has_unknown_word => Dictation::Invalid,
        ..NUMBER_DIGITS => Dictation::Partial(digits),
        NUMBER_DIGITS => Dictation::Complete(digits),
        _ => Dictation::Invalid,
    }
}

/// Applies a correction of the form "the last digit is five" to the number earlier in `words`, or
/// else to `previous_number`. Returns `None` if `words` have no such correction.
pub(crate) fn correct_last_digit(previous_number: &str, words: &Words) -> Option<Dictation> {
    let (before, after) = words.split_at_last("last digit")?;
    let mut number = match parse_dictation("", &before) {
        Dictation::Complete(number) => number,
        Dictation::Partial(digits) if digits.is_empty() => previous_number.to_owned(),
        _ => String::new(),
    };
    Some(match (number.pop(), parse_dictation("", &after)) {
        (Some(_), Dictation::Partial(digit)) if digit.len() == 1 => {
            Dictation::Complete(number + &digit)
        }
        _ => Dictation::Invalid,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(earlier_digits: &str, text: &str) -> Dictation {
        parse_dictation(earlier_digits, &Words::parse(text))
    }

    #[test]
    fn parses_spoken_and_written_forms() {
        for text in [
            "it's four one five five five zero one two three four",
            "Oh, four one triple five oh one two three four.",
            "415-550-1234",
            "one one one two two two three three three three oh no sorry 4155501234",
        ] {
            assert_eq!(
                parse("", text),
                Dictation::Complete("4155501234".into()),
                "{text}"
            );
        }
    }

    #[test]
    fn continues_earlier_digits_unless_restarted() {
        assert_eq!(
            parse("41555", "01234"),
            Dictation::Complete("4155501234".into())
        );
        assert_eq!(
            parse("999", "4155501234"),
            Dictation::Complete("4155501234".into())
        );
        assert_eq!(
            parse("999", "sorry four one"),
            Dictation::Partial("41".into())
        );
    }

    #[test]
    fn rejects_unknown_words_and_excess_digits() {
        assert_eq!(
            parse("41555", "zero <unk> one two three four"),
            Dictation::Invalid
        );
        assert_eq!(parse("", "41555012345"), Dictation::Invalid);
    }
}
