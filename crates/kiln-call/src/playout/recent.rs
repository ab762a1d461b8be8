//! What the agent has just played, by which its echo is recognized.

use std::collections::VecDeque;
use std::ops::Range;

use kiln_protocol::Epoch;
use kiln_protocol::record::{SegmentStarted, record::Kind};
use kiln_protocol::{has_word_times, split_transcript};

const MAX_SEGMENTS: usize = 3;

/// The newest segments that began to play.
#[derive(Debug, Default, serde::Deserialize, serde::Serialize)]
pub(crate) struct RecentSegments(VecDeque<SegmentStarted>);

impl RecentSegments {
    pub fn apply_record(&mut self, kind: &Kind) {
        if let Kind::SegmentStarted(segment) = kind {
            self.0.truncate(MAX_SEGMENTS - 1);
            self.0.push_front(segment.clone());
        } else if let (Kind::SegmentTimed(timed), Some(segment)) = (kind, self.0.front_mut()) {
            segment.apply_times(timed);
        }
    }

    /// Returns the normalized words that may overlap the frames of `epoch` at `indexes`.
    pub fn list_words(&self, epoch: Epoch, indexes: Range<u32>) -> Vec<String> {
        let mut words = Vec::new();
        for segment in self.0.iter().filter(|segment| segment.epoch == epoch) {
            let mut start = segment.first_frame_index;
            if !has_word_times(&segment.word_frame_counts) {
                let end =
                    (segment.word_frame_counts.first()).map_or(u32::MAX, |count| start + count);
                if start.max(indexes.start) < end.min(indexes.end) {
                    words.extend(split_transcript(&segment.text));
                }
                continue;
            }
            for (text, frame_count) in segment
                .text
                .split_whitespace()
                .zip(&segment.word_frame_counts)
            {
                if start.max(indexes.start) < (start + frame_count).min(indexes.end) {
                    words.extend(split_transcript(text));
                }
                start += frame_count;
            }
        }
        words
    }
}
