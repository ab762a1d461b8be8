//! Maps the client's playout positions to the words of each reply that the caller has heard.

use kiln_protocol::dialogue::HeardReply;
use kiln_protocol::record::{
    EpochCause, EpochRaised, PlayoutPosition, Record, SegmentStarted, SegmentTimed, StepCommitted,
    record::Kind,
};
use kiln_protocol::{Epoch, has_word_times};

use crate::commit::{StepId, count_words};

/// Bounds the input of a step on a call that repeats fillers.
const MAX_PROMPTS: usize = 16;
/// Stands for a prompt that the client played by itself. None of its words counts as heard.
const CLIENT_PROMPT_TEXT: &str = "Just a moment.";
/// At 170 words a minute.
const TYPICAL_WORD_FRAMES: u32 = 18;

/// A committed reply.
#[derive(Debug, serde::Deserialize, serde::Serialize)]
pub(crate) struct Reply {
    pub id: StepId,
    pub text: String,
    pub word_count: u32,
    /// Words that are heard, or requested from `tts` in the live epoch.
    pub requested_word_count: u32,
    segments: Vec<Segment>,
    /// The line had a gap after the reply started, in which its audio may have been lost too.
    has_gap: bool,
}

/// Consecutive words of a reply that began to play in one epoch.
#[derive(Debug, serde::Deserialize, serde::Serialize)]
struct Segment {
    epoch: Epoch,
    first_word_index: u32,
    word_count: u32,
    first_frame_index: u32,
    /// The index in the epoch after each word's last frame. Empty until `tts` has given the length.
    word_end_indexes: Vec<u32>,
    has_word_times: bool,
    /// Frames of the epoch that had been played when it was cancelled.
    final_frame_count: u32,
    /// Later frames of the epoch may not hold their words, because `tts` failed.
    valid_frame_count: u32,
}

impl Segment {
    fn set_times(&mut self, word_frame_counts: &[u32]) {
        let end_indexes =
            (word_frame_counts.iter()).scan(self.first_frame_index, |index, count| {
                *index = index.saturating_add(*count);
                Some(*index)
            });
        self.word_end_indexes = end_indexes.collect();
        self.has_word_times = has_word_times(word_frame_counts);
    }
}

impl Reply {
    pub fn new(id: StepId, text: String) -> Self {
        let word_count = text.split_whitespace().count() as u32;
        Self {
            id,
            text,
            word_count,
            requested_word_count: 0,
            segments: Vec::new(),
            has_gap: false,
        }
    }

    pub fn add_segment(&mut self, started: &SegmentStarted) {
        let mut segment = Segment {
            epoch: started.epoch,
            first_word_index: started.first_word_index(),
            word_count: count_words(&started.text),
            first_frame_index: started.first_frame_index,
            word_end_indexes: Vec::new(),
            has_word_times: false,
            final_frame_count: 0,
            valid_frame_count: u32::MAX,
        };
        segment.set_times(&started.word_frame_counts);
        self.segments.push(segment);
    }

    pub fn add_times(&mut self, timed: &SegmentTimed) {
        if let Some(segment) = self.segments.last_mut()
            && (segment.epoch, segment.first_frame_index) == (timed.epoch, timed.first_frame_index)
        {
            segment.set_times(&timed.word_frame_counts);
        }
    }

    /// Notes that the live epoch was cancelled.
    pub fn handle_cancellation(&mut self, raised: &EpochRaised) {
        let played = raised.played.unwrap_or_default();
        for segment in self
            .segments
            .iter_mut()
            .filter(|segment| segment.epoch == played.epoch)
        {
            segment.final_frame_count = played.frame_count;
            if raised.cause() == EpochCause::StageFailure {
                segment.valid_frame_count = segment.valid_frame_count.min(played.frame_count);
            }
        }
        self.requested_word_count = self.count_heard_words(played);
    }

    /// Counts the words that had been played in full with the client at `played`.
    pub fn count_heard_words(&self, played: PlayoutPosition) -> u32 {
        let count_in_segment = |segment: &Segment| {
            let frame_count = match segment.epoch.cmp(&played.epoch) {
                std::cmp::Ordering::Less => segment.final_frame_count,
                std::cmp::Ordering::Equal => played.frame_count,
                std::cmp::Ordering::Greater => return None,
            };
            let word_count = segment
                .word_end_indexes
                .partition_point(|end| *end <= frame_count.min(segment.valid_frame_count));
            (word_count > 0).then_some(segment.first_word_index + word_count as u32)
        };
        self.segments
            .iter()
            .filter_map(count_in_segment)
            .max()
            .unwrap_or(0)
            .min(self.word_count)
    }

    /// Returns an upper bound of the same. A word without a time may be as short as one frame.
    pub fn count_possibly_heard_words(&self, played: PlayoutPosition) -> u32 {
        self.count_words_at_rate(played, 1)
    }

    /// Returns the likeliest count, which is no evidence.
    pub fn estimate_heard_words(&self, played: PlayoutPosition) -> u32 {
        self.count_words_at_rate(played, TYPICAL_WORD_FRAMES)
    }

    /// Counts the heard words, with `word_frame_count` frames for each word without a time.
    fn count_words_at_rate(&self, played: PlayoutPosition, word_frame_count: u32) -> u32 {
        let untimed_segments = (self.segments.iter())
            .filter(|segment| !segment.has_word_times && segment.epoch == played.epoch);
        let counts = untimed_segments.filter_map(|segment| {
            let frame_count = played.frame_count.checked_sub(segment.first_frame_index)?;
            let count = (frame_count / word_frame_count).min(segment.word_count.checked_sub(1)?);
            Some(segment.first_word_index + count)
        });
        counts.fold(self.count_heard_words(played), u32::max)
    }

    pub fn handle_gap(&mut self) {
        self.has_gap |= !self.segments.is_empty();
    }

    /// Describes the reply for a step whose turn began with the client at `played_before_turn`.
    pub fn build_heard_reply(
        &self,
        played: PlayoutPosition,
        played_before_turn: PlayoutPosition,
    ) -> HeardReply {
        HeardReply {
            text: self.text.clone(),
            heard_word_count: self.count_heard_words(played),
            word_count_before_turn: if self.has_gap {
                0
            } else {
                self.count_heard_words(played_before_turn)
            },
            has_gap: self.has_gap.then_some(true),
            ..Default::default()
        }
    }
}

/// The fixed prompts that started to play and that no turn's step has received.
#[derive(Debug, Default, serde::Deserialize, serde::Serialize)]
pub(crate) struct PlayedPrompts(Vec<PlayedPrompt>);

#[derive(Debug, serde::Deserialize, serde::Serialize)]
struct PlayedPrompt {
    words: Reply,
    start: (Epoch, u32),
    /// The number of replies that started before it.
    reply_count: usize,
    /// The words that have played, if the prompt is a repetition that only takeovers have interrupted.
    resume_word_index: Option<u32>,
}

fn count_started_replies(replies: &[Reply]) -> usize {
    (replies.iter().rposition(|reply| !reply.segments.is_empty())).map_or(0, |index| index + 1)
}

impl PlayedPrompts {
    fn push_prompt(&mut self, prompt: PlayedPrompt) {
        if self.0.len() == MAX_PROMPTS {
            self.0.remove(0);
        }
        self.0.push(prompt);
    }

    pub fn apply_record(&mut self, record: &Record, replies: &[Reply]) {
        match &record.kind {
            Some(Kind::SegmentStarted(segment)) if segment.is_fixed_prompt => {
                let mut words = Reply::new(StepId::default(), segment.text.clone());
                words.add_segment(segment);
                let is_repetition = self.0.last().is_some_and(|PlayedPrompt { words, .. }| {
                    words.text == segment.text && words.requested_word_count < words.word_count
                });
                let skipped_words = segment
                    .word_frame_counts
                    .iter()
                    .take_while(|count| **count == 0);
                self.push_prompt(PlayedPrompt {
                    resume_word_index: is_repetition.then(|| skipped_words.count() as u32),
                    words,
                    start: (segment.epoch, segment.first_frame_index),
                    reply_count: count_started_replies(replies),
                });
            }
            // The client's prompt has no playout position, so it and all earlier ones precede any open turn.
            Some(Kind::PlayoutInterrupted(_)) => {
                (self.0.iter_mut()).for_each(|prompt| prompt.start = Default::default());
                self.push_prompt(PlayedPrompt {
                    resume_word_index: None,
                    words: Reply::new(StepId::default(), CLIENT_PROMPT_TEXT.to_owned()),
                    start: Default::default(),
                    reply_count: count_started_replies(replies),
                });
            }
            Some(Kind::EpochRaised(raised)) => {
                for prompt in &mut self.0 {
                    prompt.words.handle_cancellation(raised);
                    prompt.resume_word_index = (prompt.resume_word_index)
                        .filter(|_| raised.cause() == EpochCause::Takeover)
                        .map(|index| index.max(prompt.words.requested_word_count));
                }
            }
            Some(Kind::UtteranceFinalized(utterance)) if utterance.is_backchannel => {}
            // The words that were sent in a gap may have been lost.
            Some(Kind::GapDetected(_) | Kind::SegmentStarted(_) | Kind::UtteranceFinalized(_)) => {
                (self.0.iter_mut()).for_each(|prompt| prompt.resume_word_index = None)
            }
            _ => {}
        }
    }

    /// Returns the word at which the prompt with `text` starts. It restarts after one takeover, and
    /// continues after further ones, or it might never end.
    pub fn find_first_word_index(&self, text: &str) -> usize {
        let last = self.0.last().filter(|prompt| prompt.words.text == text);
        last.and_then(|prompt| {
            prompt
                .resume_word_index
                .filter(|index| *index < prompt.words.word_count)
        })
        .unwrap_or(0) as usize
    }

    /// Keeps the prompts that began during the turn of `step`, for the next one.
    pub fn start_turn(&mut self, step: &StepCommitted) {
        if !step.continues_previous_turn() {
            let count = step
                .input
                .heard
                .iter()
                .filter(|heard| heard.is_fixed_prompt())
                .count();
            self.0.drain(..count.min(self.0.len()));
        }
        self.0.iter_mut().for_each(|prompt| prompt.reply_count = 0);
    }

    /// Lists `replies` and the prompts that began before the turn, in the order of their playout.
    /// A later prompt is left out, because a filler must not change the input that it waits for.
    pub fn merge_heard(
        &self,
        replies: &[Reply],
        played: PlayoutPosition,
        played_before_turn: PlayoutPosition,
    ) -> Vec<HeardReply> {
        let mut heard: Vec<_> = replies
            .iter()
            .map(|reply| reply.build_heard_reply(played, played_before_turn))
            .collect();
        let turn_start = (played_before_turn.epoch, played_before_turn.frame_count);
        for (prompt_count, prompt) in self
            .0
            .iter()
            .take_while(|prompt| prompt.start < turn_start)
            .enumerate()
        {
            let index = prompt.reply_count + prompt_count;
            // The turn answers this prompt, so it cannot agree to anything earlier.
            heard[..index]
                .iter_mut()
                .for_each(|earlier| earlier.word_count_before_turn = 0);
            heard.insert(
                index,
                HeardReply {
                    is_fixed_prompt: Some(true),
                    ..prompt.words.build_heard_reply(played, played_before_turn)
                },
            );
        }
        heard
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turn_after_the_clients_prompt_answers_no_earlier_reply() {
        let epoch = Epoch::new(1, 1);
        let build_segment = |first_frame_index, is_fixed_prompt| SegmentStarted {
            epoch,
            first_frame_index,
            is_fixed_prompt,
            text: "Right?".to_owned(),
            word_frame_counts: vec![10],
            ..Default::default()
        };
        let mut replies = [Reply::new(StepId::default(), "Right?".to_owned())];
        replies[0].add_segment(&build_segment(0, false));
        let played = PlayoutPosition {
            epoch,
            frame_count: 10,
        };
        let mut prompts = PlayedPrompts::default();
        // The controller's own prompt is logged, but an expired lease keeps it from playing.
        for (kind, expected) in [
            (Kind::SegmentStarted(build_segment(10, true)), 1),
            (Kind::PlayoutInterrupted(Default::default()), 0),
        ] {
            let record = Record {
                kind: Some(kind),
                ..Default::default()
            };
            prompts.apply_record(&record, &replies);
            let heard = prompts.merge_heard(&replies, played, played);
            assert_eq!(heard[0].word_count_before_turn, expected);
        }
    }
}
