//! Normalizes text, so that a recognizer's spelling does not change a class.

use crate::number_names::{SMALL_NAMES, TENS_NAMES};

/// Splits `text` into lower-case words without apostrophes or thousands separators.
pub(crate) fn split_words(text: &str) -> Vec<String> {
    let mut normalized = String::with_capacity(text.len());
    let mut characters = text.chars().peekable();
    while let Some(character) = characters.next() {
        let is_inside_number = normalized.ends_with(char::is_numeric)
            && characters.peek().is_some_and(char::is_ascii_digit);
        match character {
            '\'' | '’' => {}
            ',' if is_inside_number => {}
            '.' if is_inside_number => normalized.push('.'),
            _ if character.is_alphanumeric() => normalized.extend(character.to_lowercase()),
            _ => normalized.push(' '),
        }
    }
    normalized.split_whitespace().map(String::from).collect()
}

/// Replaces each English reading of a whole number in `terms` by that number.
pub(super) fn replace_spelled_numbers(words: &mut Vec<String>, terms: &[String]) {
    for term in terms {
        let Ok(number @ 1..1_000_000) = term.parse::<usize>() else {
            continue;
        };
        let readings = [(1000, "and"), (1000, ""), (100, "and"), (100, "")]
            .map(|(scale, joiner)| split_words(&spell_number(number, scale, joiner)));
        let digits = term.bytes().map(|digit| usize::from(digit - b'0'));
        let digit_readings = [
            Vec::from_iter(digits.clone().map(|digit| SMALL_NAMES[digit].to_owned())),
            Vec::from_iter(digits.map(|digit| digit.to_string())),
        ];
        for reading in readings.into_iter().chain(digit_readings) {
            if reading == [term.as_str()] {
                continue;
            }
            while let Some(start) = words.windows(reading.len()).position(|run| run == reading) {
                words.splice(start..start + reading.len(), [term.clone()]);
            }
        }
    }
}

/// A `scale` of 100 reads 2400 as "twenty four hundred". `joiner` precedes the last two digits.
fn spell_number(number: usize, scale: usize, joiner: &str) -> String {
    let (divisor, name) = match number {
        0 => return String::new(),
        1..20 => return SMALL_NAMES[number].into(),
        20..100 => {
            return format!(
                "{} {}",
                TENS_NAMES[number / 10 - 2],
                spell_number(number % 10, scale, joiner)
            );
        }
        1000.. if scale == 1000 => (1000, "thousand"),
        _ => (100, "hundred"),
    };
    let remainder = number % divisor;
    format!(
        "{} {name} {} {}",
        spell_number(number / divisor, scale, joiner),
        if (1..100).contains(&remainder) {
            joiner
        } else {
            ""
        },
        spell_number(remainder, scale, joiner),
    )
}
