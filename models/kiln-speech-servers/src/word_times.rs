//! Converts a server's times of words or characters to the lengths of the request's words.

use kiln_audio::FRAME_MS;
use kiln_endpoint::Failure;

use crate::error::build_failure;

/// Times may exceed the audio by this much, because servers trim its trailing silence.
const MAX_EXCESS_FRAMES: f64 = 15.0;
/// With less audio than this after the last time, words without a time were not spoken.
const MIN_UNTIMED_FRAMES: f64 = 5.0;

/// A part of the text, and when its audio ends.
pub(crate) struct TextMark {
    pub text: String,
    pub end_s: f64,
}

fn iter_letters(text: &str) -> impl Iterator<Item = char> {
    (text.chars().filter(|letter| letter.is_alphanumeric())).flat_map(char::to_lowercase)
}

/// Returns no counts unless `marks` spell `text`, and fails if they show that the audio is incomplete.
pub(crate) fn compute_word_frame_counts(
    text: &str,
    marks: &[TextMark],
    frame_count: usize,
) -> Result<Vec<u32>, Failure> {
    let to_frames = |mark: &TextMark| mark.end_s * 1000.0 / f64::from(FRAME_MS);
    let last_end = marks.iter().map(to_frames).fold(0.0, f64::max);
    if last_end > frame_count as f64 + MAX_EXCESS_FRAMES {
        return Err(build_failure(
            "the server's audio ends before its word times",
        ));
    }
    let mut letters = (marks.iter())
        .flat_map(|mark| iter_letters(&mark.text).map(|letter| (letter, to_frames(mark))));
    let (mut counts, mut previous_end) = (Vec::new(), 0);
    for word in text.split_whitespace() {
        let mut end = previous_end;
        for expected in iter_letters(word) {
            match letters.next() {
                // Rounding up counts no word as heard early.
                Some((letter, time))
                    if letter == expected && time + 1.0 >= f64::from(previous_end) =>
                {
                    end = end.max((time - 1e-3).ceil() as u32).min(frame_count as u32)
                }
                None if !marks.is_empty()
                    && (frame_count as f64) < last_end + MIN_UNTIMED_FRAMES =>
                {
                    return Err(build_failure("the server spoke only a part of the text"));
                }
                _ => return Ok(Vec::new()),
            }
        }
        if end == previous_end && iter_letters(word).next().is_some() {
            return Ok(Vec::new());
        }
        counts.push(end - previous_end);
        previous_end = end;
    }
    match counts.last_mut() {
        Some(count) if letters.next().is_none() => *count += frame_count as u32 - previous_end,
        _ => counts.clear(),
    }
    Ok(counts)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_counts(marks: &[(&str, f64)], frame_count: usize) -> Option<Vec<u32>> {
        let marks = marks.iter().map(|&(text, end_s)| TextMark {
            text: text.into(),
            end_s,
        });
        compute_word_frame_counts("Pay 2,400 - now.", &Vec::from_iter(marks), frame_count).ok()
    }

    #[test]
    fn marks_of_any_granularity_give_word_lengths() {
        let words = [("pay", 0.21), ("2400", 1.0), ("now", 1.3)];
        let parts = [
            ("P", 0.1),
            ("ay ", 0.21),
            ("2,", 0.5),
            ("400", 1.0),
            ("now.", 1.3),
        ];
        for marks in [&words[..], &parts] {
            assert_eq!(compute_counts(marks, 70).unwrap(), [11, 39, 0, 20]);
        }
    }

    #[test]
    fn marks_that_cannot_be_trusted_leave_the_clause_untimed() {
        for marks in [
            &[][..],
            &[("pay", 0.2), ("two", 0.5), ("thousand", 1.0), ("now", 1.3)],
            &[("pay", 0.9), ("2400", 0.2), ("now", 1.3)],
            &[("pay", 0.0), ("2400", 0.0), ("now", 0.0)],
            &[("pay", 0.2)],
        ] {
            assert!(compute_counts(marks, 70).unwrap().is_empty());
        }
    }

    #[test]
    fn incomplete_audio_fails() {
        assert_eq!(
            compute_counts(&[("pay", 0.2), ("2400", 1.0), ("now", 1.3)], 40),
            None
        );
        assert_eq!(compute_counts(&[("pay", 0.2), ("2400", 1.0)], 51), None);
    }
}
