//! Reads another language's numbers, amounts and dates as the English words that `kiln_agent::spoken` parses.

use std::collections::BTreeMap;
use std::ops::Range;

use kiln_agent::spoken::{Match, find_numbers, split_words};
use rustc_hash::FxHashMap;

/// The `numbers` table of a language. A phrase with an empty reading is skipped, and a word without one separates values.
#[derive(Debug, Clone)]
pub(super) struct Readings {
    phrases: FxHashMap<Vec<String>, Vec<String>>,
    max_word_count: usize,
}

impl Readings {
    pub fn new(table: BTreeMap<String, String>) -> Self {
        let phrases =
            (table.iter()).map(|(phrase, reading)| (split_words(phrase), split_words(reading)));
        let phrases = FxHashMap::from_iter(phrases);
        Self {
            max_word_count: phrases.keys().map(Vec::len).max().unwrap_or(0),
            phrases,
        }
    }

    /// Applies `find` to the reading of `words`, and returns ranges of `words`.
    pub fn find_values<T>(
        &self,
        words: &[String],
        has_decimal_comma: bool,
        find: fn(&[String]) -> Vec<Match<T>>,
    ) -> Vec<Match<T>> {
        let (mut english, mut sources) = (Vec::<String>::new(), Vec::<Range<usize>>::new());
        let mut start = 0;
        while start < words.len() {
            let phrase = (start + 1..=words.len().min(start + self.max_word_count))
                .rev()
                .find_map(|end| Some((end, self.phrases.get(&words[start..end])?)));
            let end = phrase.map_or(start + 1, |(end, _)| end);
            match phrase {
                Some((_, reading)) => {
                    // English needs a multiplier before "thousand", which many languages omit.
                    let has_multiplier = || {
                        let numbers = find_numbers(&english[english.len().saturating_sub(2)..]);
                        (numbers.last())
                            .is_some_and(|number| number.range.end == english.len().min(2))
                    };
                    if reading == &["thousand"] && !has_multiplier() {
                        english.push("one".into());
                    }
                    english.extend_from_slice(reading);
                }
                None if words[start].contains(char::is_alphabetic) => english.push(String::new()),
                None => english.push(String::from_iter(words[start].chars().map(|character| {
                    match character {
                        ',' if has_decimal_comma => '.',
                        '.' if has_decimal_comma => ',',
                        _ => character,
                    }
                }))),
            }
            sources.resize(english.len(), start..end);
            start = end;
        }
        let restore_range = |Match { value, range }: Match<T>| Match {
            value,
            range: sources[range.start].start..sources[range.end - 1].end,
        };
        let mut values = Vec::from_iter(find(&english).into_iter().map(restore_range));
        // One phrase may have the reading of two values.
        values.dedup_by(|later, earlier| later.range.start < earlier.range.end);
        values
    }
}
