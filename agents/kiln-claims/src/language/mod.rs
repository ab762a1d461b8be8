//! English understanding for the claims line: the caller's intents, dictated numbers, and the
//! inverse direction, which lets a simulated caller interpret the agent's replies.

mod heard;
mod intent;
pub(crate) mod number;

pub use heard::{HeardReply, PayoutStatement, Question, classify_reply};
pub use intent::{Intent, classify_utterance};
use kiln_protocol::UNKNOWN_WORD;

/// Lower-case words without punctuation or apostrophes.
#[derive(Debug)]
pub(crate) struct Words {
    /// Each word is preceded and followed by one space, so a phrase match is a substring match.
    padded_text: String,
}

impl Words {
    pub(crate) fn parse(text: &str) -> Self {
        let mut padded_text = String::with_capacity(text.len() + 2);
        padded_text.push(' ');
        for character in text.chars().chain([' ']) {
            if character.is_alphanumeric() || matches!(character, '<' | '>') {
                padded_text.extend(character.to_lowercase());
            } else if !matches!(character, '\'' | '\u{2019}') && !padded_text.ends_with(' ') {
                padded_text.push(' ');
            }
        }
        Self { padded_text }
    }

    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = &str> {
        self.padded_text.split_whitespace()
    }

    pub(crate) fn len(&self) -> usize {
        self.iter().count()
    }

    /// Returns the byte offset of the last whole-word occurrence of `phrase`.
    pub(crate) fn find_last(&self, phrase: &str) -> Option<usize> {
        // Most phrases are absent, and `contains` finds that without building a searcher.
        if !self.padded_text.contains(phrase) {
            return None;
        }
        let bytes = self.padded_text.as_bytes();
        self.padded_text
            .rmatch_indices(phrase)
            .map(|(offset, _)| offset)
            .find(|&offset| bytes[offset - 1] == b' ' && bytes[offset + phrase.len()] == b' ')
    }

    /// Splits before the last occurrence of `phrase`.
    pub(crate) fn split_at_last(&self, phrase: &str) -> Option<(Self, Self)> {
        let (before, after) = self.padded_text.split_at(self.find_last(phrase)?);
        Some((Self::parse(before), Self::parse(after)))
    }

    /// Returns whether any of the `|`-separated `phrases` occurs.
    pub(crate) fn contains_any(&self, phrases: &str) -> bool {
        phrases
            .split('|')
            .any(|phrase| self.find_last(phrase).is_some())
    }

    /// Returns whether every word is in the `|`-separated `vocabulary`.
    pub(crate) fn contains_only(&self, vocabulary: &str) -> bool {
        self.iter().all(|word| is_listed(word, vocabulary))
    }
}

/// Returns whether `word` is in the `|`-separated `vocabulary`.
pub(crate) fn is_listed(word: &str, vocabulary: &str) -> bool {
    vocabulary.split('|').any(|entry| entry == word)
}
