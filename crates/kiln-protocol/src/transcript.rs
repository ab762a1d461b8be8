//! The form of the words in a transcript.

use crate::UNKNOWN_WORD;

/// Splits `text` into lower-case words without surrounding punctuation.
pub fn split_transcript(text: &str) -> impl Iterator<Item = String> {
    let is_punctuation =
        |character: char| !character.is_alphanumeric() && !"$£€¥%".contains(character);
    text.split_whitespace()
        .map(move |word| match word.contains(UNKNOWN_WORD) {
            true => UNKNOWN_WORD,
            false => word.trim_matches(is_punctuation),
        })
        .filter(|word| !word.is_empty())
        .map(|word| match word.contains('’') {
            true => word.to_lowercase().replace('’', "'"),
            false => word.to_lowercase(),
        })
}

/// Returns whether `previous` and `word` are one hum twice, as in "mm mm". That means no, although each alone is a backchannel.
pub fn is_negative_hum(previous: &str, word: &str) -> bool {
    [previous, word]
        .iter()
        .all(|word| word.bytes().all(|byte| byte == b'm'))
}
