//! Maps the client's playout positions to the words of each reply that the caller has heard.

use kiln_protocol::Epoch;
use kiln_protocol::dialogue::HeardReply;
use kiln_protocol::record::{PlayoutPosition, SegmentStarted};

use crate::commit::StepId;

/// A committed reply.
#[derive(Debug)]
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
#[derive(Debug)]
struct Segment {
    epoch: Epoch,
    first_word_index: u32,
    /// The index in the epoch after each word's last frame.
    word_end_indexes: Vec<u32>,
    /// Frames of the epoch that had been played when it was cancelled.
    final_frame_count: u32,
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
        let word_end_indexes =
            started
                .word_frame_counts
                .iter()
                .scan(started.first_frame_index, |index, count| {
                    *index = index.saturating_add(*count);
                    Some(*index)
                });
        self.segments.push(Segment {
            epoch: started.epoch,
            first_word_index: started.first_word_index(),
            word_end_indexes: word_end_indexes.collect(),
            final_frame_count: 0,
        });
    }

    /// Notes that the live epoch was cancelled with the client at `played`.
    pub fn handle_cancellation(&mut self, played: PlayoutPosition) {
        for segment in self
            .segments
            .iter_mut()
            .filter(|segment| segment.epoch == played.epoch)
        {
            segment.final_frame_count = played.frame_count;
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
                .partition_point(|end| *end <= frame_count);
            (word_count > 0).then_some(segment.first_word_index + word_count as u32)
        };
        self.segments
            .iter()
            .filter_map(count_in_segment)
            .max()
            .unwrap_or(0)
            .min(self.word_count)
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
