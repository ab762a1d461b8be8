//! `talk_overs`: the moments at which the agent must not start to speak.

use std::ops::Range;
use std::time::Duration;

use kiln_protocol::record::StepCommitted;
use kiln_protocol::{FRAME_DURATION, Timestamp};

use super::CallCheck;
use super::clocks::ClockOffsets;
use super::frames::LogIndexes;
use super::held::count_frames;
use crate::findings::Exemption;
use crate::findings::ViolationKey::TalkOvers;
use crate::observation::{HeardRun, MAX_FRAME_INTERVAL, SpokenWord, WordKind};

/// 120 ms of speech.
const ONGOING_SPEECH_FRAMES: u32 = 6;
const PROTECTED_PAUSE: Duration = Duration::from_secs(4);
/// The interval between the start times that are tried within the uncertainty of an arrival.
const SEARCH_STEP: Duration = Duration::from_millis(1);
const FUNCTION_WORDS: [&str; 13] = [
    "a", "an", "the", "my", "your", "our", "their", "and", "or", "but", "because", "um", "uh",
];

/// Why the agent must not start at a given time.
struct Conflict {
    /// From the start of speech, or of the word before the pause, up to that time.
    frames: Range<u32>,
    description: String,
}

impl CallCheck<'_> {
    pub(super) fn check_talk_overs(
        &mut self,
        log_indexes: &LogIndexes,
        offsets: &ClockOffsets,
        word_steps: &[Option<&StepCommitted>],
    ) {
        let observation = self.observation;
        // A word that lost over half of its frames protects a pause only if it was recognized.
        let is_word_known: Vec<bool> = std::iter::zip(&observation.spoken_words, word_steps)
            .map(|(word, step)| {
                let logged = word
                    .frames
                    .clone()
                    .filter_map(|frame| log_indexes.get(frame));
                step.is_some() || 2 * logged.count() >= word.frames.len()
            })
            .collect();
        let all_words_known = vec![true; is_word_known.len()];
        let mut last_arrival = None;
        for burst in observation.heard_runs.chunk_by(|previous, next| {
            next.first_arrival - previous.last_arrival <= MAX_FRAME_INTERVAL
        }) {
            let previous_arrival = last_arrival.replace(burst[burst.len() - 1].last_arrival);
            let started_at = burst[0].first_arrival;
            let Some(conflict) = self.find_conflict(started_at, &is_word_known) else {
                let is_exempt = self.find_conflict(started_at, &all_words_known).is_some();
                self.findings
                    .excused
                    .add(Exemption::StartsAfterDamagedWord, is_exempt.into());
                continue;
            };
            let frames = conflict.frames;
            if self.exempt_audio_held_by_gateway(burst.iter()) {
                continue;
            }
            if self.exempt_start_in_transit(burst, &is_word_known, log_indexes, offsets) {
                continue;
            }
            let min_arrival = burst[0].get_min_first_arrival();
            let follows_gap =
                previous_arrival.is_none_or(|time| min_arrival - time > MAX_FRAME_INTERVAL);
            // A later delivery of the caller's frames is equivalent to an earlier start of the agent.
            let min_start = min_arrival - observation.get_delivery_uncertainty(frames);
            let is_conclusive =
                follows_gap && self.has_conflict_throughout(min_start..started_at, &is_word_known);
            if is_conclusive {
                let explanation = format!(
                    "{} started {}, and was held for {} ms",
                    self.describe_run(&burst[0]),
                    conflict.description,
                    (started_at - burst[0].get_first_departure()).as_millis()
                );
                self.report_violations_at(started_at, (TalkOvers, 1), explanation, None);
            } else {
                self.findings
                    .excused
                    .add(Exemption::InconclusiveTalkOvers, 1);
            }
        }
    }

    /// Exempts `burst`, and counts it apart, if none of its starts had a conflict at the gateway.
    fn exempt_start_in_transit(
        &mut self,
        burst: &[HeardRun],
        is_word_known: &[bool],
        log_indexes: &LogIndexes,
        offsets: &ClockOffsets,
    ) -> bool {
        if !self.can_hold_runs(burst.iter()) {
            return false;
        }
        // A packet that was held, follows a loss or has the next timestamp may continue the audio
        // before it, and hide the gap before a later restart.
        let starts = burst.iter().enumerate().filter(|(index, run)| {
            let follows_network_gap =
                (run.follows_packet_loss || run.continues_audio) && self.faults.has_carrier_network;
            run.starts_talkspurt || (*index == 0 && !run.is_held() && !follows_network_gap)
        });
        let mut has_held_speech = false;
        for (_, run) in starts {
            let departure = run.get_first_departure();
            if self.find_conflict(departure, is_word_known).is_none() {
                continue;
            }
            let delay = self.measure_uplink_delay(departure, log_indexes, offsets);
            if delay.is_none_or(|delay| {
                self.find_conflict(departure - delay, is_word_known)
                    .is_some()
            }) {
                return false;
            }
            has_held_speech = true;
        }
        let held_count = count_frames(burst.iter().take_while(|run| run.is_held()));
        let excused = &mut self.findings.excused;
        excused.add(Exemption::FramesHeldInTransit, held_count.into());
        excused.add(Exemption::SpeechHeldInTransit, has_held_speech.into());
        true
    }

    fn has_conflict_throughout(&self, period: Range<Timestamp>, is_word_known: &[bool]) -> bool {
        std::iter::successors(Some(period.start), |time| Some(*time + SEARCH_STEP))
            .take_while(|time| *time < period.end)
            .all(|time| self.find_conflict(time, is_word_known).is_some())
    }

    fn find_conflict(&self, started_at: Timestamp, is_word_known: &[bool]) -> Option<Conflict> {
        let frame_count = self.observation.count_frames_by(started_at);
        let words = &self.observation.spoken_words;
        let words = &words[..words.partition_point(|word| word.frames.start < frame_count)];
        let last_word = words.last()?;
        let is_in_speech = frame_count <= last_word.frames.end;
        let (first_word, description) = if is_in_speech {
            let first_word = &words
                .chunk_by(|previous, next| previous.frames.end >= next.frames.start)
                .next_back()?[0];
            let description = self.describe_ongoing_speech(first_word, frame_count, started_at)?;
            (first_word, description)
        } else if !is_word_known[words.len() - 1] {
            return None;
        } else {
            let description = self.describe_protected_pause(last_word, frame_count, started_at)?;
            (last_word, description)
        };
        Some(Conflict {
            frames: first_word.frames.start..frame_count,
            description,
        })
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
                "after {} ms of speech, which began with {:?} at frame {}",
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
    ) -> Option<String> {
        let is_protected =
            word.kind == WordKind::InsideNumber || FUNCTION_WORDS.contains(&word.text.as_str());
        let elapsed = started_at
            - self
                .observation
                .get_delivery_time(word.frames.end.checked_sub(1)?);
        let pause = elapsed.max(FRAME_DURATION * (frame_count - word.frames.end));
        (is_protected && pause < PROTECTED_PAUSE).then(|| {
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
