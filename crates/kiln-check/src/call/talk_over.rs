//! `talk_overs`: the moments at which the agent must not start to speak.

use std::time::Duration;

use kiln_protocol::{FRAME_DURATION, Timestamp};

use super::CallCheck;
use super::frames::LogIndexes;
use super::held::count_frames;
use crate::findings::ViolationKey::TalkOvers;
use crate::observation::{MAX_FRAME_INTERVAL, SpokenWord, WordKind};

/// 120 ms of speech.
const ONGOING_SPEECH_FRAMES: u32 = 6;
const PROTECTED_PAUSE: Duration = Duration::from_secs(4);
const FUNCTION_WORDS: [&str; 13] = [
    "a", "an", "the", "my", "your", "our", "their", "and", "or", "but", "because", "um", "uh",
];

impl CallCheck<'_> {
    pub(super) fn check_talk_overs(&mut self, log_indexes: &LogIndexes) {
        let observation = self.observation;
        for burst in observation.heard_runs.chunk_by(|previous, next| {
            next.first_arrival - previous.last_arrival <= MAX_FRAME_INTERVAL
        }) {
            let started_at = burst[0].first_arrival;
            let frame_count = observation.count_frames_by(started_at);
            let words = &observation.spoken_words[..observation
                .spoken_words
                .partition_point(|word| word.frames.start < frame_count)];
            let problem = match words.last() {
                None => None,
                Some(word) if frame_count <= word.frames.end => {
                    let first_word = words
                        .chunk_by(|previous, next| previous.frames.end >= next.frames.start)
                        .next_back()
                        .map_or(word, |speech| &speech[0]);
                    let problem = self.describe_ongoing_speech(first_word, frame_count, started_at);
                    let frames = first_word.frames.start..frame_count;
                    if problem.is_some()
                        && self.has_started_in_time(frames, ONGOING_SPEECH_FRAMES, log_indexes)
                    {
                        self.findings.checked.frames_held_after_fence +=
                            u64::from(count_frames(burst.iter()));
                        continue;
                    }
                    problem
                }
                Some(word) => {
                    self.describe_protected_pause(word, frame_count, started_at, log_indexes)
                }
            };
            if let Some(problem) = problem
                && !self.exempt_audio_held_by_gateway(burst.iter())
            {
                self.report_violation(
                    TalkOvers,
                    format!("{} started {problem}", self.describe_run(&burst[0])),
                );
            }
        }
    }

    fn describe_ongoing_speech(
        &self,
        first_word: &SpokenWord,
        frame_count: u32,
        started_at: Timestamp,
    ) -> Option<String> {
        let mut delivered = self
            .observation
            .iter_delivered(first_word.frames.start..frame_count);
        // The first frame holds 20 ms on arrival. Frames that the line's jitter bunched together
        // count only as fast as real time.
        let elapsed =
            started_at - self.observation.get_delivery_time(delivered.next()?) + FRAME_DURATION;
        let duration = elapsed.min(FRAME_DURATION * (1 + delivered.count() as u32));
        (duration >= FRAME_DURATION * ONGOING_SPEECH_FRAMES).then(|| {
            format!(
                "after {} ms of her speech, which began with {:?} at frame {}",
                duration.as_millis(),
                first_word.text,
                first_word.frames.start
            )
        })
    }

    fn describe_protected_pause(
        &self,
        word: &SpokenWord,
        frame_count: u32,
        started_at: Timestamp,
        log_indexes: &LogIndexes,
    ) -> Option<String> {
        let is_protected =
            word.kind == WordKind::InsideNumber || FUNCTION_WORDS.contains(&word.text.as_str());
        let is_fully_logged = word
            .frames
            .clone()
            .all(|frame| log_indexes.get(frame).is_some());
        let elapsed = started_at
            - self
                .observation
                .get_delivery_time(word.frames.end.checked_sub(1)?);
        let pause = elapsed.max(FRAME_DURATION * (frame_count - word.frames.end));
        (is_protected && is_fully_logged && pause < PROTECTED_PAUSE).then(|| {
            format!(
                "{} ms into the pause after {:?} ({:?}, frames {:?})",
                pause.as_millis(),
                word.text,
                word.kind,
                word.frames
            )
        })
    }
}
