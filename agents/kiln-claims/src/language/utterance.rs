//! A transcript, prepared for the rules of a grammar.

use std::ops::Range;

use kiln_agent::pattern::{Input, MAX_WORD_COUNT, Pattern};
use kiln_agent::spoken::{Match, append_words, find_digit_runs};
use kiln_protocol::UNKNOWN_WORD;

use super::{Language, Rule, Text};

/// A longer turn is matched in overlapping windows, each with a placeholder word at its cut ends.
const WINDOW_WORDS: usize = MAX_WORD_COUNT - 2;
const WINDOW_OVERLAP_WORDS: usize = 16;

/// A caller's turn.
pub struct Utterance<'a> {
    pub(crate) language: &'a Language,
    /// The transcript's own words.
    tokens: Vec<&'a str>,
    /// The canonical words.
    pub(crate) words: Vec<String>,
    /// For each of `words`, its index in `tokens`.
    token_indexes: Vec<usize>,
    /// Each window and the index in `words` at which it starts.
    windows: Vec<(usize, Input)>,
}

impl<'a> Utterance<'a> {
    pub(crate) fn parse(language: &'a Language, text: &'a str) -> Self {
        let tokens = Vec::from_iter(text.split_whitespace());
        let mut words = Vec::with_capacity(tokens.len() + 4);
        let mut token_indexes = Vec::with_capacity(words.capacity());
        for (index, token) in tokens.iter().enumerate() {
            append_words(&mut words, token);
            token_indexes.resize(words.len(), index);
        }
        let windows = (0..words.len().saturating_sub(WINDOW_OVERLAP_WORDS).max(1))
            .step_by(WINDOW_WORDS - WINDOW_OVERLAP_WORDS)
            .map(|start| {
                let end = words.len().min(start + WINDOW_WORDS);
                let window = ((start > 0).then_some("").into_iter())
                    .chain(words[start..end].iter().map(String::as_str))
                    .chain((end < words.len()).then_some(""));
                (start.saturating_sub(1), Input::new(window))
            })
            .collect();
        Self {
            language,
            tokens,
            words,
            token_indexes,
            windows,
        }
    }

    /// Returns the words in lower case, with contractions expanded and without hesitations.
    pub fn get_words(&self) -> &[String] {
        &self.words
    }

    /// Applies one of the parsers of `kiln_agent::spoken`, in the utterance's language.
    pub(crate) fn find_values<T>(&self, find: fn(&[String]) -> Vec<Match<T>>) -> Vec<Match<T>> {
        match &self.language.readings {
            None => find(&self.words),
            Some(readings) => readings.find_values(
                &self.words,
                self.language.get_text(Text::DecimalSeparator) == ",",
                find,
            ),
        }
    }

    fn get_pattern(&self, rule: Rule) -> &Pattern {
        &self.language.patterns[rule as usize]
    }

    /// Returns whether `rule` matches anywhere.
    pub(crate) fn matches(&self, rule: Rule) -> bool {
        (self.windows.iter()).any(|(_, input)| self.get_pattern(rule).is_match(input))
    }

    /// Returns whether `rule` matches the words in `range`, taken by themselves.
    pub(crate) fn matches_in(&self, rule: Rule, range: Range<usize>) -> bool {
        let input = Input::new(self.words[range].iter().map(String::as_str));
        self.get_pattern(rule).is_match(&input)
    }

    /// Returns the indexes of the words of each match of `rule`, in order.
    pub(crate) fn iter_matches(&self, rule: Rule) -> impl Iterator<Item = Range<usize>> {
        // A match may include the placeholder after a window.
        let clamp_index = |index: usize| index.min(self.words.len());
        let ranges = self.windows.iter().flat_map(move |(offset, input)| {
            (self.get_pattern(rule).iter_matches(input)).map(move |range| {
                clamp_index(offset + range.start)..clamp_index(offset + range.end)
            })
        });
        // A window repeats the matches in its overlap with the previous one.
        let mut previous_end = 0;
        ranges.filter(move |range| {
            let is_new = range.start >= previous_end;
            previous_end = if is_new { range.end } else { previous_end };
            is_new
        })
    }

    /// Returns, for each word, whether it is unrecognized or inside a match of `rules`.
    pub(crate) fn mark_matches(&self, rules: &[Rule]) -> Vec<bool> {
        let mut is_matched = Vec::from_iter(self.words.iter().map(|word| word == UNKNOWN_WORD));
        for range in rules.iter().flat_map(|rule| self.iter_matches(*rule)) {
            is_matched[range].fill(true);
        }
        is_matched
    }

    /// Counts the recognized words that are neither digits nor inside a match of `rules`.
    pub(crate) fn count_unmatched_words(&self, rules: &[Rule]) -> usize {
        let mut is_matched = self.mark_matches(rules);
        for run in self.find_values(find_digit_runs) {
            is_matched[run.range].fill(true);
        }
        is_matched.iter().filter(|is_matched| !**is_matched).count()
    }

    /// Returns the transcript's text for the words in `range`, and any hesitations between them.
    pub(crate) fn get_text(&self, range: Range<usize>) -> String {
        let indexes = &self.token_indexes[range];
        (indexes.first().zip(indexes.last())).map_or_else(String::new, |(&first, &last)| {
            self.tokens[first..=last].join(" ")
        })
    }

    pub(crate) fn count_unknown_words(&self) -> usize {
        (self.words.iter())
            .filter(|word| *word == UNKNOWN_WORD)
            .count()
    }

    /// Returns whether enough words are unrecognized to change the meaning, or there is no word.
    pub(crate) fn is_unintelligible(&self) -> bool {
        4 * self.count_unknown_words() >= self.words.len()
    }
}
