//! Converts a recognizer's words to the form that the rest of the call relies on.

use std::ops::Range;

use kiln_protocol::record::Word;
use kiln_protocol::{split_transcript, worker};

/// Normalizes the `words` that were recognized in `frames`. If any of them lies elsewhere, all are
/// spread evenly over `frames`.
pub(super) fn normalize_words(words: &[worker::Word], frames: Range<u32>) -> Vec<Word> {
    let has_valid_times = words.iter().all(|word| {
        frames.contains(&word.first_frame)
            && word.end_frame >= word.first_frame.max(frames.start + 1)
    });
    let mut normalized = Vec::with_capacity(words.len());
    for word in words {
        normalized.extend(split_transcript(&word.text).map(|text| Word {
            text,
            first_frame: word.first_frame,
            end_frame: word.end_frame.min(frames.end),
        }));
    }
    if !has_valid_times {
        let word_count = normalized.len();
        let get_boundary = |index| frames.start + (frames.len() * index / word_count) as u32;
        for (index, word) in normalized.iter_mut().enumerate() {
            (word.first_frame, word.end_frame) = (get_boundary(index), get_boundary(index + 1));
        }
    }
    normalized
}
