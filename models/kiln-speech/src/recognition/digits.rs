//! Favours number words while the agent expects digits, so that "six two eight" is not "six to eight".

use kiln_consent::number_names::{SMALL_NAMES, TENS_NAMES};

/// Clear speech of other words still wins against this. See `journal/real-speech.md`.
pub(super) const EXPECTED_BIAS: f32 = 5.0;
/// For a second pass over a text that [`is_damaged_dictation`].
pub(super) const REPAIR_BIAS: f32 = 10.0;
/// Words that people say among digits, and which must not become digits.
const DICTATION_WORDS: [&str; 12] = [
    "it's", "is", "that's", "number", "sorry", "no", "not", "yes", "then", "oh", "uh", "um",
];
/// Other words of a dictation, and the first tokens of "Forty" and "Fifty".
const OTHER_NUMBER_TOKENS: [&str; 5] = ["double", "triple", "hundred", "fort", "fif"];

#[derive(Clone, Copy, PartialEq, Eq)]
enum TokenClass {
    NumberWord,
    /// Forbidden, because the model formats numerals as amounts, times and ranges.
    Numeral,
    /// Punctuation or the end of the text.
    Terminator,
    /// A later part of a word.
    Suffix,
    Other,
}

pub(super) fn is_number_word(word: &str) -> bool {
    let mut names = SMALL_NAMES
        .iter()
        .chain(&TENS_NAMES)
        .chain(&OTHER_NUMBER_TOKENS);
    word.starts_with(|symbol: char| symbol.is_ascii_digit()) || names.any(|name| *name == word)
}

/// Returns the rest of `text` after words that introduce a number, if it has them.
pub(super) fn find_announced_text(text: &str) -> Option<&str> {
    let mut announcements = ["number is", "policy is", "policy number"].into_iter();
    announcements.find_map(|words| Some(text.rsplit_once(words)?.1))
}

/// Counts the numerals in `text`, and one digit for each number word.
pub(super) fn count_digits(text: &str) -> usize {
    (kiln_protocol::split_transcript(&text.replace('-', " ")))
        .filter(|word| is_number_word(word))
        .map(|word| {
            word.matches(|symbol: char| symbol.is_ascii_digit())
                .count()
                .max(1)
        })
        .sum()
}

/// Returns whether `text` is mostly number words, and the others are probably misheard ones.
pub(super) fn is_damaged_dictation(text: &str) -> bool {
    let (numbers, others): (Vec<_>, Vec<_>) =
        kiln_protocol::split_transcript(&text.replace('-', " "))
            .partition(|word| is_number_word(word));
    numbers.len() >= others.len().max(2)
        && !others.is_empty()
        && !others
            .iter()
            .any(|word| DICTATION_WORDS.contains(&word.as_str()))
}

fn classify_token(token: &str) -> TokenClass {
    let word = token.strip_prefix(' ').unwrap_or_default().to_lowercase();
    match token {
        "," | "." | "</s>" => TokenClass::Terminator,
        _ if token
            .bytes()
            .all(|byte| matches!(byte, b'0'..=b'9' | b' ' | b'-')) =>
        {
            TokenClass::Numeral
        }
        _ if token.starts_with(char::is_alphabetic) => TokenClass::Suffix,
        _ if is_number_word(&word) => TokenClass::NumberWord,
        _ => TokenClass::Other,
    }
}

/// The class of each token.
pub(super) struct DigitBias(Vec<TokenClass>);

impl DigitBias {
    pub fn new(tokens: &[String]) -> Self {
        Self(tokens.iter().map(|token| classify_token(token)).collect())
    }

    /// Returns whether the token starts a word that is not a number.
    pub fn is_other_word(&self, token_id: usize) -> bool {
        self.0[token_id] == TokenClass::Other
    }

    /// Adjusts the `logits` of the token that follows `token_ids`.
    pub fn adjust_logits(&self, token_ids: &[usize], bias: f32, logits: &mut [f32]) {
        let best =
            std::iter::zip(&*logits, &self.0).max_by(|left, right| left.0.total_cmp(right.0));
        // The bias must not cut "seventy" to "seven".
        if best.is_some_and(|(_, class)| *class == TokenClass::Suffix) {
            return;
        }
        let last_word = token_ids
            .iter()
            .map(|id| self.0[*id])
            .rfind(|class| *class != TokenClass::Terminator);
        for (logit, class) in logits.iter_mut().zip(&self.0) {
            *logit += match class {
                TokenClass::NumberWord => bias,
                TokenClass::Terminator if last_word == Some(TokenClass::NumberWord) => bias,
                TokenClass::Numeral => f32::NEG_INFINITY,
                _ => 0.0,
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_dictation_with_strange_words_is_repaired() {
        assert!(is_damaged_dictation("By eight, two."));
        for text in [
            "Five eight two.",
            "It's four eight two.",
            "Four eight, no, nine.",
            "Two rooms.",
        ] {
            assert!(!is_damaged_dictation(text), "{text}");
        }
    }

    #[test]
    fn bias_decides_homophones_but_keeps_clear_words_whole() {
        let tokens = [" six", " two", " to", "ty", "</s>", "2"].map(String::from);
        for (previous_id, mut logits, expected) in [
            (0, [0.0, 8.0, 10.0, 0.0, 0.0, 20.0], " two"),
            (0, [0.0, 1.0, 10.0, 0.0, 0.0, 0.0], " to"),
            (0, [0.0, 0.0, 0.0, 10.0, 9.0, 0.0], "ty"),
            (0, [0.0, 9.0, 0.0, 0.0, 10.0, 0.0], "</s>"),
            (2, [0.0, 0.0, 10.0, 0.0, 9.0, 0.0], " to"),
        ] {
            DigitBias::new(&tokens).adjust_logits(&[previous_id], EXPECTED_BIAS, &mut logits);
            let best = logits
                .iter()
                .zip(&tokens)
                .max_by(|left, right| left.0.total_cmp(right.0));
            assert_eq!(best.unwrap().1, expected);
        }
    }
}
