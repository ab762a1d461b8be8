//! Estimates the scheduling and network delay that is normal at present.

use std::time::Duration;

use kiln_protocol::Timestamp;

const WINDOW_DURATION: Duration = Duration::from_millis(250);
const WINDOW_COUNT: usize = 12;
/// A delay is normal once this many windows had it, so one fault does not slow the next failover.
const MIN_OCCURRENCE_COUNT: usize = 3;

/// The longest intervals between a controller's messages. They include this process's own stalls.
#[derive(Default)]
pub(crate) struct DelayEstimator {
    /// The current window is first.
    window_maxima: [Duration; WINDOW_COUNT],
    window_end: Timestamp,
}

impl DelayEstimator {
    #[inline]
    pub fn record_interval(&mut self, now: Timestamp, interval: Duration) {
        if now >= self.window_end {
            self.window_end = now + WINDOW_DURATION;
            self.window_maxima.rotate_right(1);
            self.window_maxima[0] = Duration::ZERO;
        }
        self.window_maxima[0] = self.window_maxima[0].max(interval);
    }

    /// Returns the longest interval that has recurred.
    pub fn estimate_interval(&self) -> Duration {
        let mut maxima = self.window_maxima;
        *maxima
            .select_nth_unstable(WINDOW_COUNT - MIN_OCCURRENCE_COUNT)
            .1
    }
}
