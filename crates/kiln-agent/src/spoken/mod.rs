//! Parses English numbers, amounts, dates and spelled letters as people say them.
//!
//! Every parser takes the output of [`split_words`], and reports where in it each value is.
//!
//! ```
//! use kiln_agent::spoken::{find_amounts, find_digit_runs, split_words};
//!
//! let words = split_words("It's forty-eight double two, and it cost two and a half grand");
//! assert_eq!(find_digit_runs(&words)[0].value, "4822");
//! assert_eq!(find_amounts(&words)[0].value.minor_units, 250_000);
//! ```

mod amount;
mod date;
mod digits;
mod number;
mod spelling;
mod word_lists;
mod words;

use std::ops::Range;

pub use self::word_lists::{WordListTexts, build_english_word_lists};
pub use amount::{Amount, Currency, find_amounts, find_hundredths};
pub use date::{SpokenDate, find_dates, find_days};
pub use digits::{find_digit_runs, spell_digits};
pub use number::find_numbers;
pub use spelling::find_spellings;
pub use words::{append_words, split_words};

/// A value and the words that express it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Match<T> {
    /// The parsed value.
    pub value: T,
    /// The indexes of its words.
    pub range: Range<usize>,
}

/// Returns the word at `index`, or an empty string past the end.
fn get_word(words: &[String], index: usize) -> &str {
    words.get(index).map_or("", String::as_str)
}

/// Collects non-overlapping matches. `parse_at` takes a start index and returns a value and its
/// end index.
fn find_matches<T>(
    words: &[String],
    parse_at: impl Fn(&[String], usize) -> Option<(T, usize)>,
) -> Vec<Match<T>> {
    let (mut matches, mut start) = (Vec::new(), 0);
    while start < words.len() {
        start = match parse_at(words, start) {
            Some((value, end)) => {
                matches.push(Match {
                    value,
                    range: start..end,
                });
                end
            }
            None => start + 1,
        };
    }
    matches
}

#[cfg(test)]
fn list_values<T>(find: fn(&[String]) -> Vec<Match<T>>, text: &str) -> Vec<T> {
    find(&split_words(text))
        .into_iter()
        .map(|found| found.value)
        .collect()
}
