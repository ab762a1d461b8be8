//! Refuses text that changes its meaning when digits are said one by one and symbols are dropped.

use anyhow::{Result, bail, ensure};

const SILENT_PUNCTUATION: &str = ".,;:?!'\"()-‘’“”–—…";
/// A sequence of this many digits is an identifier, unless a unit follows it.
const MIN_IDENTIFIER_DIGITS: usize = 6;
const UNITS: [&str; 10] = [
    "pound", "pence", "quid", "euro", "dollar", "cent", "percent", "hundred", "thousand", "million",
];

pub(super) fn check_numerals(text: &str) -> Result<()> {
    let is_symbol = |character: &char| {
        !(character.is_alphanumeric()
            || character.is_whitespace()
            || ('\u{300}'..='\u{36f}').contains(character)
            || SILENT_PUNCTUATION.contains(*character))
    };
    if let Some(symbol) = text.chars().find(is_symbol) {
        bail!("`{symbol}` cannot be said; write it in words");
    }
    let has_digit = |token: &str| token.contains(|character: char| character.is_ascii_digit());
    let tokens: Vec<_> = text.split_whitespace().collect();
    let mut groups = tokens
        .chunk_by(|left, right| has_digit(left) && has_digit(right))
        .peekable();
    while let Some(group) = groups.next() {
        let numeral = group.join(" ");
        ensure!(
            !has_digit(&numeral) || is_dictated(&numeral, groups.peek().map(|next| next[0])),
            "`{numeral}` would be said digit by digit; write it in words, as in \"two thousand four hundred\""
        );
    }
    Ok(())
}

/// Returns whether a person would say `numeral` digit by digit before `next_word`.
fn is_dictated(numeral: &str, next_word: Option<&str>) -> bool {
    let bytes = numeral.as_bytes();
    let digit_count = bytes.iter().filter(|byte| byte.is_ascii_digit()).count();
    let has_separator = |separator: u8| {
        bytes.windows(3).any(|window| {
            window[0].is_ascii_digit() && window[1] == separator && window[2].is_ascii_digit()
        })
    };
    // Punctuation after the numeral separates it from the next word.
    let next_word = next_word.filter(|_| bytes.last().is_some_and(u8::is_ascii_digit));
    let has_unit = next_word.is_some_and(|word| {
        let word = word.to_lowercase();
        UNITS.contains(
            &word
                .trim_end_matches(|character: char| character == 's' || !character.is_alphabetic()),
        )
    });
    // As in "3rd", "5k" and "10am".
    let has_suffix = bytes
        .windows(2)
        .any(|pair| pair[0].is_ascii_digit() && pair[1].is_ascii_lowercase());
    match digit_count {
        _ if has_suffix || has_separator(b',') || has_separator(b':') => false,
        1 => true,
        MIN_IDENTIFIER_DIGITS.. => !has_unit,
        _ => !has_separator(b'.') && next_word.is_none(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_dictated_digits_are_accepted() {
        for text in [
            "It's 482 1930 775, thanks.",
            "482.193.0775",
            "sort code 203040 account 12345678",
            "It starts 4821.",
            "3 tiles fell",
            "ABC 123",
        ] {
            assert!(check_numerals(text).is_ok(), "{text}");
        }
        for text in [
            "it cost 1,250.50 pounds",
            "2400 pounds",
            "250000 Euros.",
            "£5",
            "about 12.50",
            "15 tiles",
            "the 3rd",
            "at 10:30",
            "3/1/2027",
            "5%",
            "me & him",
        ] {
            assert!(check_numerals(text).is_err(), "{text}");
        }
    }
}
