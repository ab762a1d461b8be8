//! The line's recent losses, however short.

use std::collections::VecDeque;
use std::ops::Range;

use kiln_consent::{MAX_LOST_FRAMES, exceeds_loss_limit};

use crate::timing::to_frame_count;

/// A key is invited if this much of the line's past would have voided a spoken approval.
const HISTORY_FRAMES: u32 = to_frame_count(30_000);
/// A loss this long may hide every packet of a key press.
const MIN_KEY_PRESS_FRAMES: u32 = to_frame_count(100);
const MAX_RUNS: usize = 128;

#[derive(Debug, Default)]
pub(crate) struct Losses {
    /// Disjoint and in order.
    runs: VecDeque<Range<u32>>,
    logged_end_frame: u32,
    /// The newest loss that a gateway may have caused.
    pub unlogged_platform_loss: Option<Range<u32>>,
    /// The newest sign, other than a reception report, that the caller missed some of the agent's audio.
    pub unlogged_playout_loss: Option<Range<u32>>,
    /// The frames from the reception report before the first one that shows a loss, to the newest one that does.
    pub unlogged_reported_loss: Option<Range<u32>>,
    reported_loss_frame: Option<u32>,
}

impl Losses {
    pub fn add_reported_loss(&mut self, frames: Range<u32>) {
        self.reported_loss_frame = Some(frames.end);
        // A batch of frames can hold several reports, and the first may be the one on the terms.
        self.unlogged_reported_loss
            .get_or_insert(frames.clone())
            .end = frames.end;
    }

    /// Returns whether the carrier has recently reported a loss of the agent's audio.
    pub fn is_downlink_unreliable(&self, frame_count: u32) -> bool {
        (self.reported_loss_frame).is_some_and(|frame| frame + HISTORY_FRAMES >= frame_count)
    }

    pub fn add_loss(&mut self, mut frames: Range<u32>) {
        while let Some(previous) = self.runs.pop_back_if(|run| run.end >= frames.start) {
            frames.start = frames.start.min(previous.start);
        }
        while self
            .runs
            .pop_front_if(|run| run.end + HISTORY_FRAMES < frames.end)
            .is_some()
        {}
        if self.runs.len() == MAX_RUNS {
            // Overstating a loss is safe.
            self.runs[1].start = self.runs[0].start;
            self.runs.pop_front();
        }
        self.runs.push_back(frames);
    }

    pub fn is_line_unreliable(&self, frame_count: u32) -> bool {
        let recent_runs = self
            .runs
            .iter()
            .filter(|run| run.end + HISTORY_FRAMES >= frame_count);
        exceeds_loss_limit(recent_runs.cloned(), MAX_LOST_FRAMES)
    }

    /// Returns the end of the last loss that may hide a key press.
    pub fn find_hidden_key_end(&self) -> Option<u32> {
        let mut runs = self.runs.iter();
        runs.rfind(|run| run.len() as u32 >= MIN_KEY_PRESS_FRAMES)
            .map(|run| run.end)
    }

    pub fn has_unlogged_run(&self) -> bool {
        self.runs
            .back()
            .is_some_and(|run| run.end > self.logged_end_frame)
    }

    /// Returns the next run to log that ends below `end_frame`.
    pub fn pop_unlogged_run(&mut self, end_frame: u32) -> Option<Range<u32>> {
        let unlogged_ends = self.logged_end_frame + 1..end_frame;
        let run = self
            .runs
            .iter()
            .find(|run| unlogged_ends.contains(&run.end))?;
        self.logged_end_frame = run.end;
        Some(run.clone())
    }
}
