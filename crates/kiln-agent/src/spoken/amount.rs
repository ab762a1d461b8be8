//! Amounts of money.

use serde::{Deserialize, Serialize};

use super::number::{parse_below_hundred, parse_digit, parse_number, parse_numeral, parse_scale};
use super::{Match, find_matches, get_word};

/// A currency with 100 minor units. It is serialized as its ISO 4217 code.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum Currency {
    /// Pounds sterling.
    Gbp,
    /// Euros.
    Eur,
    /// US dollars.
    Usd,
}

impl Currency {
    /// Returns the word that follows an amount, such as "pounds".
    pub fn get_plural_name(self) -> &'static str {
        match self {
            Self::Gbp => "pounds",
            Self::Eur => "euros",
            Self::Usd => "dollars",
        }
    }

    fn parse_word(word: &str) -> Option<Self> {
        match word {
            "£" | "pound" | "pounds" | "quid" | "gbp" => Some(Self::Gbp),
            "€" | "euro" | "euros" | "eur" => Some(Self::Eur),
            "$" | "dollar" | "dollars" | "bucks" | "usd" => Some(Self::Usd),
            _ => None,
        }
    }
}

/// An amount of money.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Amount {
    /// The amount in pence or cents.
    pub minor_units: u64,
    /// `None` if the words name no currency, as in "two grand".
    pub currency: Option<Currency>,
}

/// Finds amounts, such as "£1,250.50", "twelve pounds fifty" and "two and a half grand". A number
/// without a currency, a minor unit or "grand" is not an amount.
pub fn find_amounts(words: &[String]) -> Vec<Match<Amount>> {
    find_matches(words, parse_amount)
}

/// Finds numbers that may have a fraction, such as "one point two million", multiplied by 100.
pub fn find_hundredths(words: &[String]) -> Vec<Match<u64>> {
    find_matches(words, parse_hundredths)
}

fn is_minor_unit(word: &str) -> bool {
    matches!(word, "pence" | "p" | "penny" | "cent" | "cents")
}

fn parse_amount(words: &[String], start: usize) -> Option<(Amount, usize)> {
    let first_word = get_word(words, start);
    let sign = Currency::parse_word(first_word).filter(|_| first_word.chars().count() == 1);
    let (mut minor_units, mut end) = parse_hundredths(words, start + usize::from(sign.is_some()))?;
    let unit = Currency::parse_word(get_word(words, end))
        .filter(|_| get_word(words, end).len() > 3 || sign.is_none());
    if unit.is_some() {
        end += 1;
        let has_conjunction = get_word(words, end) == "and";
        if let Some((rest @ 1..100, rest_end)) =
            parse_number(words, end + usize::from(has_conjunction))
        {
            let next_word = get_word(words, rest_end);
            // In "fifty pounds ten years ago", the second number counts something else.
            let counts_noun = next_word.len() > 3 && next_word.ends_with('s');
            if is_minor_unit(next_word) {
                (minor_units, end) = (minor_units.checked_add(rest)?, rest_end + 1);
            } else if !has_conjunction && rest >= 10 && !counts_noun {
                (minor_units, end) = (minor_units.checked_add(rest)?, rest_end);
            }
        }
    } else if is_minor_unit(get_word(words, end)) {
        (minor_units, end) = (minor_units / 100, end + 1);
    } else if sign.is_none()
        && !(words[start..end].iter()).any(|word| word == "grand" || word == "k")
    {
        return None;
    }
    Some((
        Amount {
            minor_units,
            currency: sign.or(unit),
        },
        end,
    ))
}

/// Parses a number with an optional fraction and scale ("2.5 thousand"), multiplied by 100.
fn parse_hundredths(words: &[String], start: usize) -> Option<(u64, usize)> {
    let (whole, fraction, mut end) = match get_word(words, start).split_once('.') {
        Some((whole, fraction)) if fraction.len() <= 2 => (
            parse_numeral(whole)?,
            format!("{fraction:0<2}").parse().ok()?,
            start + 1,
        ),
        _ => {
            let (whole, end) = parse_number(words, start)?;
            match [0, 1, 2].map(|offset| get_word(words, end + offset)) {
                // "A grand and a half" is 1500.
                ["and", "a", "half"] => match parse_scale(get_word(words, end - 1)) {
                    Some(scale) => (whole.checked_add(scale / 2)?, 0, end + 3),
                    None => (whole, 50, end + 3),
                },
                ["point", first, second] => match (parse_digit(first), parse_digit(second)) {
                    (Some(tenths), Some(hundredths)) => (whole, 10 * tenths + hundredths, end + 3),
                    (Some(tenths), None) => (whole, 10 * tenths, end + 2),
                    (None, _) => parse_below_hundred(words, end + 1)
                        .map(|(fraction, end)| (whole, fraction, end))?,
                },
                // "Three fifty quid" is 350.
                _ => match parse_below_hundred(words, end) {
                    Some((rest @ 10.., end)) if whole < 100 => (100 * whole + rest, 0, end),
                    _ => (whole, 0, end),
                },
            }
        }
    };
    let mut hundredths = whole.checked_mul(100)?.checked_add(fraction)?;
    if let Some(scale) = parse_scale(get_word(words, end)) {
        (hundredths, end) = (hundredths.checked_mul(scale)?, end + 1);
    }
    Some((hundredths, end))
}

#[cfg(test)]
mod tests {
    use super::super::list_values;
    use super::*;

    #[test]
    fn parses_spoken_and_written_amounts() {
        for (text, minor_units, currency) in [
            ("it cost 1,250.50 pounds", 125_050, Some(Currency::Gbp)),
            ("£2.5 thousand", 250_000, Some(Currency::Gbp)),
            ("twelve pounds fifty", 1250, Some(Currency::Gbp)),
            ("five euros and five cents", 505, Some(Currency::Eur)),
            ("fifty quid ten years ago", 5000, Some(Currency::Gbp)),
            ("three fifty quid", 35_000, Some(Currency::Gbp)),
            (
                "a hundred dollars and two chairs",
                10_000,
                Some(Currency::Usd),
            ),
            ("a grand and a half", 150_000, None),
            ("two and a half grand", 250_000, None),
            ("one point two five grand", 125_000, None),
            ("ninety-nine pence", 99, None),
        ] {
            assert_eq!(
                list_values(find_amounts, text),
                [Amount {
                    minor_units,
                    currency
                }],
                "{text}"
            );
        }
        for text in [
            "two rooms",
            "a pound of flour",
            "18446744073709551615 pounds",
        ] {
            assert_eq!(list_values(find_amounts, text), [], "{text}");
        }
    }
}
