//! Checks a worker's responses against their request, before anything uses them.

use bytes::Bytes;

use crate::FRAME_BYTES;
use crate::frame::SILENCE;
use crate::worker::{AudioChunk, request, response};

/// The longest audio of one `tts` request: 60 s.
const MAX_SPEECH_FRAMES: u64 = 3_000;

/// Why a response cannot be used. Neither can the earlier responses to the same request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidResponse {
    /// The response belongs to another stage.
    #[error("the kind of the response does not match the request")]
    WrongKind,
    /// The score is not a probability.
    #[error("score is not between 0 and 1")]
    ScoreOutOfRange,
    /// The word marks do not match the text.
    #[error("a chunk has {0} word_frame_counts, expected one for each of {1} words")]
    WrongMarkCount(usize, usize),
    /// The word marks describe no audio, or too much.
    #[error("word_frame_counts sum to {0} frames, expected 1 to {MAX_SPEECH_FRAMES}")]
    DurationOutOfRange(u64),
    /// The audio does not match the word marks.
    #[error("the audio has {0} bytes, but word_frame_counts describe {1}")]
    WrongAudioLength(usize, usize),
    /// Audio without word marks is too short for its text, or too long.
    #[error("the audio has {0} frames, expected {1} to {MAX_SPEECH_FRAMES} for its text")]
    ImplausibleAudioLength(usize, usize),
}

/// Validates the responses of one worker to one request.
///
/// The `tts` chunks that it accepts hold whole frames, exactly as many in all as the word marks
/// describe. The last frame arrives only with `is_last`, so a clause that has played in full is valid.
/// Exactly one chunk has word marks. If the worker sends none, the last gives all frames to the first word.
#[derive(Debug, Default)]
pub struct ResponseValidator {
    /// The length that the word marks describe; `None` until a chunk has them.
    expected_byte_count: Option<usize>,
    received_byte_count: usize,
    withheld_audio: Bytes,
}

impl ResponseValidator {
    /// Checks the next `response` to `request`, and aligns its audio to frames.
    pub fn validate_response(
        &mut self,
        request: &request::Kind,
        response: &mut response::Kind,
    ) -> Result<(), InvalidResponse> {
        use {request::Kind as Request, response::Kind as Response};
        match (request, response) {
            (Request::Tts(tts), Response::Chunk(chunk)) => self.validate_chunk(&tts.text, chunk),
            (Request::TurnDetector(_), Response::Score(0.0..=1.0) | Response::NoScore(_))
            | (Request::Asr(_), Response::Transcript(_))
            | (Request::Reasoning(_), Response::Words(_))
            | (Request::Tool(_), Response::Tool(_))
            | (_, Response::Failure(_)) => Ok(()),
            (Request::TurnDetector(_), Response::Score(_)) => Err(InvalidResponse::ScoreOutOfRange),
            _ => Err(InvalidResponse::WrongKind),
        }
    }

    fn validate_chunk(
        &mut self,
        text: &str,
        chunk: &mut AudioChunk,
    ) -> Result<(), InvalidResponse> {
        let forwarded = self.received_byte_count - self.withheld_audio.len();
        self.received_byte_count += chunk.audio.len();
        let received = self.received_byte_count;
        let frame_count = received.div_ceil(FRAME_BYTES);
        if self.expected_byte_count.is_some() {
            chunk.word_frame_counts.clear();
        } else if chunk.is_last || !chunk.word_frame_counts.is_empty() {
            if chunk.word_frame_counts.is_empty() {
                chunk.word_frame_counts = build_clause_marks(text, frame_count)?;
            }
            self.expected_byte_count = Some(count_marked_bytes(text, &chunk.word_frame_counts)?);
        } else if frame_count as u64 > MAX_SPEECH_FRAMES {
            return Err(InvalidResponse::ImplausibleAudioLength(frame_count, 0));
        }
        let expected = self.expected_byte_count.unwrap_or(received);
        // Marks are rounded to frames. Late ones must leave a frame for the last chunk.
        let is_mismatch = received.abs_diff(expected) >= FRAME_BYTES;
        if (is_mismatch && (chunk.is_last || received > expected))
            || (forwarded > 0 && forwarded >= expected && !chunk.is_last)
        {
            return Err(InvalidResponse::WrongAudioLength(received, expected));
        }
        let end = match chunk.is_last {
            true => expected,
            false => received.min(expected.saturating_sub(1)) / FRAME_BYTES * FRAME_BYTES,
        };
        if !self.withheld_audio.is_empty() || received < end {
            let mut audio = [&self.withheld_audio[..], &chunk.audio[..]].concat();
            audio.resize(end.max(received) - forwarded, SILENCE[0]);
            chunk.audio = audio.into();
        }
        self.withheld_audio = chunk.audio.split_off(end - forwarded);
        Ok(())
    }
}

/// Returns the marks of a clause without word times. Nothing else can show that its audio was
/// truncated, so it needs one frame for each letter, which is a third of a normal duration.
fn build_clause_marks(text: &str, frame_count: usize) -> Result<Vec<u32>, InvalidResponse> {
    let min_frame_count = text.chars().filter(|c| c.is_alphanumeric()).count();
    if frame_count < min_frame_count {
        let error = InvalidResponse::ImplausibleAudioLength(frame_count, min_frame_count);
        return Err(error);
    }
    let counts = std::iter::once(frame_count as u32).chain(std::iter::repeat(0));
    Ok(counts.take(text.split_whitespace().count()).collect())
}

fn count_marked_bytes(text: &str, word_frame_counts: &[u32]) -> Result<usize, InvalidResponse> {
    let (mark_count, word_count) = (word_frame_counts.len(), text.split_whitespace().count());
    if mark_count != word_count {
        return Err(InvalidResponse::WrongMarkCount(mark_count, word_count));
    }
    let frame_count: u64 = word_frame_counts.iter().copied().map(u64::from).sum();
    if frame_count > MAX_SPEECH_FRAMES || (frame_count == 0 && text.contains(char::is_alphanumeric))
    {
        return Err(InvalidResponse::DurationOutOfRange(frame_count));
    }
    Ok(frame_count as usize * FRAME_BYTES)
}

#[cfg(test)]
mod tests {
    use super::InvalidResponse::*;
    use super::*;
    use crate::worker::TtsRequest;

    /// Sends `audio` for a two-word text in chunks of `chunk_bytes`, and returns the accepted chunks.
    fn validate_speech(
        marks: &[u32],
        audio: &[u8],
        chunk_bytes: usize,
    ) -> Result<Vec<Bytes>, InvalidResponse> {
        let mut validator = ResponseValidator::default();
        let parts = audio.chunks(chunk_bytes).chain([&[][..]]);
        let validate_part = |part: &[u8]| {
            let mut chunk = AudioChunk {
                audio: Bytes::copy_from_slice(part),
                word_frame_counts: marks.to_vec(),
                is_last: part.is_empty(),
            };
            validator.validate_chunk("two words", &mut chunk)?;
            Ok(chunk.audio)
        };
        parts.map(validate_part).collect()
    }

    #[test]
    fn chunks_of_any_size_become_whole_frames() {
        for byte_count in [3_041, 3_200, 3_359] {
            let mut audio: Vec<u8> = (0..byte_count).map(|index| (index % 251) as u8).collect();
            let results =
                [1, 159, 160, 1_024, 9_000].map(|size| validate_speech(&[8, 12], &audio, size));
            audio.resize(3_200, SILENCE[0]);
            for chunks in results.map(Result::unwrap) {
                assert!(chunks.iter().all(|chunk| chunk.len() % FRAME_BYTES == 0));
                assert!(!chunks.last().unwrap().is_empty());
                assert_eq!(chunks.concat(), audio);
            }
        }
    }

    #[test]
    fn audio_must_match_its_marks_and_marks_their_text() {
        for (marks, byte_count, expected) in [
            (&[8, 12][..], 3_040, WrongAudioLength(3_040, 3_200)),
            (&[8, 12], 3_360, WrongAudioLength(3_360, 3_200)),
            (&[], 800, ImplausibleAudioLength(5, 8)),
            (&[], 480_800, ImplausibleAudioLength(3_005, 0)),
            (&[20], 3_200, WrongMarkCount(1, 2)),
            (&[0, 0], 0, DurationOutOfRange(0)),
            (&[u32::MAX, 1], 3_200, DurationOutOfRange(1 << 32)),
        ] {
            assert_eq!(
                validate_speech(marks, &vec![0; byte_count], 800),
                Err(expected)
            );
        }
    }

    #[test]
    fn marks_may_arrive_in_any_chunk_or_never() {
        for (marked_index, expected) in [(1, [8, 12]), (3, [8, 12]), (4, [8, 12]), (5, [20, 0])] {
            let mut validator = ResponseValidator::default();
            let chunks = [0, 1, 2, 3, 4].map(|index| {
                let mut chunk = AudioChunk {
                    audio: vec![0; 800 * usize::from(index < 4)].into(),
                    word_frame_counts: [8, 12].repeat(usize::from(index == marked_index)),
                    is_last: index == 4,
                };
                validator.validate_chunk("two words", &mut chunk).unwrap();
                chunk
            });
            let marks = chunks.iter().flat_map(|chunk| &chunk.word_frame_counts);
            assert!(marks.eq(&expected));
            assert_eq!(chunks[0].audio.len(), 640);
            assert_eq!(chunks[4].audio.len(), FRAME_BYTES);
        }
    }

    #[test]
    fn response_must_match_its_stage() {
        let validate_score = |request, score| {
            ResponseValidator::default()
                .validate_response(&request, &mut response::Kind::Score(score))
        };
        let detector = || request::Kind::TurnDetector(Default::default());
        assert_eq!(validate_score(detector(), 0.5), Ok(()));
        assert_eq!(validate_score(detector(), f32::NAN), Err(ScoreOutOfRange));
        assert_eq!(
            validate_score(request::Kind::Tts(TtsRequest::default()), 0.5),
            Err(WrongKind)
        );
    }
}
