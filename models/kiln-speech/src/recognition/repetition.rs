//! Ends and removes the loops into which the decoder falls on short or noisy audio.

use kiln_protocol::split_transcript;

use super::digits::is_number_word;

/// Faster speech is not plausible.
const MAX_WORDS_PER_SECOND: f32 = 5.0;
const MIN_LOOP_COUNT: usize = 3;

/// Returns the length of the shortest unit that ends `words` at least `min_count` times in a row,
/// and the length of all its repetitions, of which the last may be partial.
fn find_loop(words: &[String], min_count: usize) -> Option<(usize, usize)> {
    (1..=words.len() / min_count).find_map(|period| {
        let pairs = std::iter::zip(words.iter().rev(), words.iter().rev().skip(period));
        let length = period + pairs.take_while(|(left, right)| left == right).count();
        (length >= min_count * period).then_some((period, length))
    })
}

fn normalize_words(text: &str) -> Vec<String> {
    let words = text.split_whitespace();
    words.map(|word| split_transcript(word).collect()).collect()
}

fn take_words(text: &str, count: usize) -> String {
    Vec::from_iter(text.split_whitespace().take(count)).join(" ")
}

/// Returns `text` with one unit of its final loop, if that gives it too many words for `duration_s`.
pub(super) fn cut_runaway(text: &str, duration_s: f32) -> Option<String> {
    let words = normalize_words(text);
    let (period, length) = find_loop(&words, MIN_LOOP_COUNT)?;
    (words.len() as f32 > 1.0 + MAX_WORDS_PER_SECOND * duration_s)
        .then(|| take_words(text, words.len() - length + period))
}

/// Returns one unit of a `text` that consists of whole repetitions, unless it has a number.
pub(super) fn remove_duplicates(text: String) -> String {
    let words = normalize_words(&text);
    let has_number = words.iter().any(|word| is_number_word(word));
    match find_loop(&words, 2) {
        Some((period, length)) if length == words.len() && length % period == 0 && !has_number => {
            take_words(&text, period)
        }
        _ => text,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loop_is_cut_only_if_the_audio_is_too_short_for_it() {
        for (text, duration_s, expected) in [
            ("No, no, no, no, no", 0.6, Some("No,")),
            (
                "Four zero six six six six six six",
                1.2,
                Some("Four zero six"),
            ),
            ("Two one, two one, two one, two", 1.0, Some("Two one,")),
            ("Seven seven seven five", 0.9, None),
            ("Seven seven seven seven", 0.9, None),
            ("This is a very fast sentence", 0.5, None),
        ] {
            assert_eq!(cut_runaway(text, duration_s).as_deref(), expected, "{text}");
        }
    }

    #[test]
    fn only_an_exact_duplicate_without_numbers_is_removed() {
        assert_eq!(
            remove_duplicates("Yes, I approve. Yes, I approve.".into()),
            "Yes, I approve."
        );
        for text in [
            "Seven seven.",
            "77 77",
            "Yes, no, yes, no, yes.",
            "Yes, yes, no.",
            "",
        ] {
            assert_eq!(remove_duplicates(text.into()), text);
        }
    }
}
