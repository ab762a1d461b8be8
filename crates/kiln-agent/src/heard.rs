//! Queries about what the caller heard, which can be less than what the agent generated.

use kiln_protocol::dialogue::{HeardReply, StepInput};

/// Tests the agent's replies since the caller's previous turn. Case and the punctuation around
/// words are ignored.
pub trait HeardHistory {
    /// Returns whether every word of `phrase` was played.
    fn has_heard(&self, phrase: &str) -> bool;

    /// Returns whether every word of `phrase` was played before the caller began this turn.
    /// Require this of the terms that a "yes" agrees to.
    fn has_heard_before_turn(&self, phrase: &str) -> bool;
}

impl HeardHistory for StepInput {
    fn has_heard(&self, phrase: &str) -> bool {
        self.heard
            .iter()
            .any(|reply| contains_phrase(reply, reply.heard_word_count, phrase))
    }

    fn has_heard_before_turn(&self, phrase: &str) -> bool {
        self.heard
            .iter()
            .any(|reply| contains_phrase(reply, reply.word_count_before_turn, phrase))
    }
}

fn contains_phrase(reply: &HeardReply, word_count: u32, phrase: &str) -> bool {
    let played_words: Vec<_> = split_words(&reply.text).take(word_count as usize).collect();
    let phrase_words: Vec<_> = split_words(phrase).collect();
    !phrase_words.is_empty()
        && played_words
            .windows(phrase_words.len())
            .any(|window| std::iter::zip(window, &phrase_words).all(|(a, b)| is_same_word(a, b)))
}

fn is_same_word(left: &str, right: &str) -> bool {
    left.eq_ignore_ascii_case(right)
        || (!left.is_ascii() && left.to_lowercase() == right.to_lowercase())
}

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    (text.split_whitespace())
        .map(|word| word.trim_matches(|character: char| !character.is_alphanumeric()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn phrase_counts_only_when_played_in_full() {
        let reply = HeardReply {
            text: "The offer is 2400 pounds. Do you approve?".into(),
            heard_word_count: 5,
            word_count_before_turn: 4,
            ..Default::default()
        };
        let input = StepInput {
            heard: vec![reply],
            ..Default::default()
        };
        assert!(input.has_heard("2400 Pounds"));
        assert!(!input.has_heard("400 pounds"));
        assert!(!input.has_heard("do you approve"));
        assert!(!input.has_heard_before_turn("2400 pounds"));
    }
}
