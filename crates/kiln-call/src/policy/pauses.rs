//! Estimates how long one caller's pauses are.

use super::MAX_WAIT_MS;

/// The geometric mean of conversational pauses that are long enough to end an utterance.
const TYPICAL_PAUSE_MS: f32 = 500.0;
/// The weight of the typical pause in the estimate, in pauses.
const PRIOR_PAUSE_COUNT: f32 = 5.0;

/// The pauses after which one caller has gone on speaking.
#[derive(Clone, Copy, Debug, Default)]
pub struct PauseStatistics {
    pause_count: f32,
    log_ratio_sum: f32,
}

impl PauseStatistics {
    /// Adds a pause of `duration_ms`.
    pub fn add_pause(&mut self, duration_ms: u32) {
        self.pause_count += 1.0;
        self.log_ratio_sum += (duration_ms.clamp(100, MAX_WAIT_MS) as f32 / TYPICAL_PAUSE_MS).ln();
    }

    /// Estimates how many times longer than typical her pauses are.
    pub(super) fn estimate_scale(self) -> f32 {
        (self.log_ratio_sum / (self.pause_count + PRIOR_PAUSE_COUNT)).exp()
    }
}
