//! Word times that arrive late or never.

use crate::record::{SegmentStarted, SegmentTimed};

/// Returns whether `word_frame_counts` locate each word, and not only the end of the clause.
pub fn has_word_times(word_frame_counts: &[u32]) -> bool {
    match word_frame_counts {
        [] => false,
        [_] => true,
        [_, later_counts @ ..] => later_counts.iter().any(|count| *count > 0),
    }
}

impl SegmentStarted {
    /// Takes the word times of `timed` if it describes this segment.
    pub fn apply_times(&mut self, timed: &SegmentTimed) {
        if (self.epoch, self.first_frame_index) == (timed.epoch, timed.first_frame_index) {
            self.word_frame_counts.clone_from(&timed.word_frame_counts);
        }
    }
}
