//! Cardinal numbers.

use kiln_consent::number_names::{SMALL_NAMES, TENS_NAMES};

use super::{Match, find_matches, get_word};

/// Finds whole numbers, such as "two thousand and five", "twelve hundred" and "1,250".
pub fn find_numbers(words: &[String]) -> Vec<Match<u64>> {
    find_matches(words, parse_number)
}

pub(super) fn parse_small(word: &str) -> Option<u64> {
    SMALL_NAMES
        .iter()
        .position(|name| *name == word)
        .map(|index| index as u64)
}

pub(super) fn parse_tens(word: &str) -> Option<u64> {
    TENS_NAMES
        .iter()
        .position(|name| *name == word)
        .map(|index| 20 + 10 * index as u64)
}

/// Parses one digit's name, including the names that only zero has.
pub(super) fn parse_digit(word: &str) -> Option<u64> {
    match word {
        "oh" | "o" | "nought" | "naught" | "nil" => Some(0),
        _ => parse_small(word).filter(|value| *value < 10),
    }
}

/// Parses the name of a number from 0 to 99.
pub(super) fn parse_below_hundred(words: &[String], start: usize) -> Option<(u64, usize)> {
    let word = get_word(words, start);
    match (parse_tens(word), parse_small(get_word(words, start + 1))) {
        (Some(tens), Some(units @ 1..=9)) => Some((tens + units, start + 2)),
        (Some(tens), _) => Some((tens, start + 1)),
        (None, _) => Some((parse_small(word)?, start + 1)),
    }
}

pub(super) fn parse_scale(word: &str) -> Option<u64> {
    match word {
        "hundred" => Some(100),
        "thousand" | "grand" | "k" => Some(1_000),
        "million" => Some(1_000_000),
        _ => None,
    }
}

/// Parses digits with optional thousands separators.
pub(super) fn parse_numeral(word: &str) -> Option<u64> {
    let is_well_formed = word.starts_with(|first: char| first.is_ascii_digit())
        && word.split(',').skip(1).all(|group| group.len() == 3);
    is_well_formed.then(|| word.replace(',', "").parse().ok())?
}

pub(super) fn parse_number(words: &[String], start: usize) -> Option<(u64, usize)> {
    parse_below_scale(words, start, u64::MAX)
}

/// Parses a number whose scale words are all below `scale_limit`.
fn parse_below_scale(words: &[String], start: usize, scale_limit: u64) -> Option<(u64, usize)> {
    let get_scale =
        |index| parse_scale(get_word(words, index)).filter(|scale| *scale < scale_limit);
    let (mut value, mut end) = match get_word(words, start) {
        "a" => (get_scale(start + 1).map(|_| 1)?, start + 1),
        word => parse_numeral(word)
            .map(|value| (value, start + 1))
            .or_else(|| parse_below_hundred(words, start))?,
    };
    while let Some(scale) = get_scale(end).filter(|scale| value < *scale) {
        (value, end) = (value * scale, end + 1);
        let rest_start = end + usize::from(get_word(words, end) == "and");
        // In "one hundred two hundred", "two" starts the next number.
        if let Some((rest, rest_end)) = parse_below_scale(words, rest_start, scale)
            && (1..scale).contains(&rest)
            && parse_scale(get_word(words, rest_end)) != Some(scale)
        {
            (value, end) = (value + rest, rest_end);
        }
    }
    Some((value, end))
}

#[cfg(test)]
mod tests {
    use super::super::list_values;

    #[test]
    fn parses_cardinals() {
        for (text, expected) in [
            ("two thousand four hundred and five", &[2405][..]),
            ("a hundred and twenty-one thousand and six", &[121_006]),
            ("twelve hundred", &[1200]),
            ("1,250 or 3 million", &[1250, 3_000_000]),
            ("one hundred two hundred and then a dog", &[100, 200]),
            ("99999999999999999999999 thousand", &[]),
        ] {
            assert_eq!(list_values(super::find_numbers, text), expected, "{text}");
        }
    }
}
