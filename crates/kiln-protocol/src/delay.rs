//! Estimates the scheduling and network delay that is normal at present.

use std::time::Duration;

use crate::Timestamp;

const WINDOW_DURATION: Duration = Duration::from_millis(250);
const WINDOW_COUNT: usize = 12;

/// The longest intervals between a peer's messages. They include this process's own stalls.
#[derive(Default)]
pub struct DelayEstimator {
    /// The current window is first.
    window_maxima: [Duration; WINDOW_COUNT],
    window_end: Timestamp,
}

impl DelayEstimator {
    /// Records the interval before a message that arrived at `now`.
    #[inline]
    pub fn record_interval(&mut self, now: Timestamp, interval: Duration) {
        if now >= self.window_end {
            self.window_end = now + WINDOW_DURATION;
            self.window_maxima.rotate_right(1);
            self.window_maxima[0] = Duration::ZERO;
        }
        self.window_maxima[0] = self.window_maxima[0].max(interval);
    }

    /// Returns the longest interval that occurred in `occurrence_count` of the 12 latest windows.
    pub fn estimate_interval(&self, occurrence_count: usize) -> Duration {
        let mut maxima = self.window_maxima;
        *maxima
            .select_nth_unstable(WINDOW_COUNT - occurrence_count)
            .1
    }
}
