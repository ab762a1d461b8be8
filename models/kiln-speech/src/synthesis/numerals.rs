//! Spells the numerals and symbols in a word, so that an amount is never read as a year.

use kiln_consent::number_names::{SMALL_NAMES, TENS_NAMES};

const SCALES: [(u64, &str); 4] = [
    (1_000_000_000, "billion"),
    (1_000_000, "million"),
    (1_000, "thousand"),
    (100, "hundred"),
];
/// The sign, the unit and the minor units.
const CURRENCIES: [(char, &str, &str); 3] = [
    ('£', "pound", "pence"),
    ('$', "dollar", "cents"),
    ('€', "euro", "cents"),
];
/// A numeral this long, without separators or a currency, is an identifier and is read by digit.
const MIN_IDENTIFIER_DIGITS: usize = 6;

fn spell_cardinal(value: u64) -> String {
    let (head, rest, separator) = match SCALES.iter().find(|(scale, _)| value >= *scale) {
        Some((scale, name)) => {
            let rest = value % scale;
            (
                format!("{} {name}", spell_cardinal(value / scale)),
                rest,
                // Without a pause, "thousand" is slurred into the hundreds.
                if rest < 100 { " and " } else { ", " },
            )
        }
        None if value >= 20 => (
            TENS_NAMES[value as usize / 10 - 2].to_owned(),
            value % 10,
            " ",
        ),
        None => return SMALL_NAMES[value as usize].to_owned(),
    };
    match rest {
        0 => head,
        _ => format!("{head}{separator}{}", spell_cardinal(rest)),
    }
}

fn spell_digits(text: &str) -> String {
    let digits = text.chars().filter_map(|character| character.to_digit(10));
    Vec::from_iter(digits.map(|digit| SMALL_NAMES[digit as usize])).join(" ")
}

fn spell_integer(text: &str, is_amount: bool) -> String {
    if text.split(',').skip(1).any(|group| group.len() != 3) {
        return Vec::from_iter(text.split(',').map(|part| spell_integer(part, false))).join(", ");
    }
    let is_identifier =
        text.starts_with('0') || (text.len() >= MIN_IDENTIFIER_DIGITS && !text.contains(','));
    match text.replace(',', "").parse() {
        Ok(value) if is_amount || !is_identifier => spell_cardinal(value),
        _ => spell_digits(text),
    }
}

/// Spells `numeral`, which consists of digits, commas and full stops, and follows `prefix`.
fn spell_numeral(prefix: &str, numeral: &str, precedes_unit: bool) -> String {
    let currency = CURRENCIES.iter().find(|(sign, ..)| prefix.ends_with(*sign));
    let (whole, fraction) = numeral.split_once('.').unwrap_or((numeral, ""));
    let whole_words = spell_integer(whole, precedes_unit || currency.is_some());
    let fraction_words: String = numeral
        .split('.')
        .skip(1)
        .map(|part| format!(" point {}", spell_digits(part)))
        .collect();
    let plural = if whole == "1" { "" } else { "s" };
    match (currency, fraction) {
        (None, "") if prefix == ":" && whole == "00" => "o'clock".to_owned(),
        (None, _) => whole_words + &fraction_words,
        (Some((_, unit, _)), "" | "00") => format!("{whole_words} {unit}{plural}"),
        (Some((_, unit, minor_units)), _) if fraction.len() == 2 => {
            format!(
                "{whole_words} {unit}{plural} and {} {minor_units}",
                spell_integer(fraction, true)
            )
        }
        (Some((_, unit, _)), _) => format!("{whole_words}{fraction_words} {unit}s"),
    }
}

/// Rewrites `word` with letters. An ordinal stays, because the phonemizer reads it correctly.
pub(super) fn expand_word(word: &str, next_word: &str) -> String {
    let precedes_unit = CURRENCIES
        .iter()
        .any(|(_, unit, _)| next_word.to_lowercase().starts_with(unit));
    let (mut text, mut rest) = (String::new(), word);
    while let Some(start) = rest.find(|character: char| character.is_ascii_digit()) {
        let (prefix, tail) = rest.split_at(start);
        let length = tail
            .find(|character| !matches!(character, '0'..='9' | ',' | '.'))
            .unwrap_or(tail.len());
        let numeral = tail[..length].trim_end_matches([',', '.']);
        rest = &tail[numeral.len()..];
        text += match prefix.trim_end_matches(CURRENCIES.map(|(sign, ..)| sign)) {
            "-" | "−" if text.is_empty() => "minus",
            "." if text.is_empty() => "point",
            ":" | "-" | "/" => "",
            other => other,
        };
        if ["st", "nd", "rd", "th"]
            .iter()
            .any(|suffix| rest.starts_with(suffix))
        {
            text += numeral;
        } else {
            text += &format!(" {} ", spell_numeral(prefix, numeral, precedes_unit));
        }
    }
    text += rest;
    let symbols = [
        ('%', "percent"),
        ('&', "and"),
        ('+', "plus"),
        ('@', "at"),
        ('£', "pounds"),
        ('$', "dollars"),
        ('€', "euros"),
        ('/', ""),
    ];
    let text = symbols.iter().fold(text, |text, (symbol, name)| {
        text.replace(*symbol, &format!(" {name} "))
    });
    Vec::from_iter(text.split_whitespace())
        .join(" ")
        .replace('’', "'")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numerals_are_spelled_by_their_meaning() {
        for (word, next_word, expected) in [
            ("1250", "pounds.", "one thousand, two hundred and fifty"),
            ("100001", "pounds", "one hundred thousand and one"),
            ("100001.", "Is", "one zero zero zero zero one ."),
            (
                "£1,250.05,",
                "",
                "one thousand, two hundred and fifty pounds and five pence ,",
            ),
            ("$1", "", "one dollar"),
            ("40€", "", "forty euros"),
            ("-2.75%", "", "minus two point seven five percent"),
            ("0800-19", "", "zero eight zero zero nineteen"),
            ("1,2", "", "one, two"),
            ("7:00", "", "seven o'clock"),
            ("21st", "", "21st"),
            ("don’t", "", "don't"),
        ] {
            assert_eq!(expand_word(word, next_word), expected);
        }
        assert_eq!(
            expand_word(&"9".repeat(30), "pounds"),
            ["nine"; 30].join(" ")
        );
    }
}
