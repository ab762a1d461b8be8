//! Estimates how long one caller's pauses last.

/// The median of conversational pauses that are long enough to end an utterance.
const TYPICAL_PAUSE_MS: f32 = 480.0;
/// The weight of the typical pause in the estimate, in pauses.
const PRIOR_PAUSE_COUNT: f32 = 2.5;
/// Each pause multiplies the weight of the earlier ones by this.
const DECAY_FACTOR: f32 = 0.9;
/// About one in seven of a typical caller's pauses is this long.
const LONG_PAUSE_MS: u32 = 1_000;

/// The pauses after which one caller has gone on speaking.
#[derive(Clone, Copy, Debug, Default)]
pub struct PauseStatistics {
    /// The total weight and the weighted sum of logarithms, in free speech and after digits.
    sums: [(f32, f32); 2],
    /// The number of pauses of at least [`LONG_PAUSE_MS`].
    long_pause_count: u32,
}

impl PauseStatistics {
    /// Adds a pause of `duration_ms`.
    pub fn add_pause(&mut self, duration_ms: u32, follows_digit: bool) {
        self.long_pause_count += u32::from(duration_ms >= LONG_PAUSE_MS);
        let (weight, log_sum) = &mut self.sums[usize::from(follows_digit)];
        *weight = *weight * DECAY_FACTOR + 1.0;
        *log_sum = *log_sum * DECAY_FACTOR
            + (duration_ms.clamp(200, 4_000) as f32 / TYPICAL_PAUSE_MS).ln();
    }

    /// Estimates how many times longer than typical the caller's pauses are.
    pub(super) fn estimate_scale(self, follows_digit: bool) -> f32 {
        let (weight, log_sum) = self.sums[usize::from(follows_digit)];
        (log_sum / (weight + PRIOR_PAUSE_COUNT)).exp()
    }

    /// Returns whether a high scale rests on more than one outlier.
    pub(super) fn has_repeated_long_pauses(self) -> bool {
        self.long_pause_count > 1
    }
}

/// Returns the share of a caller's pauses that outlast `wait_ms`: a log-logistic survival curve.
pub(super) fn compute_survival(wait_ms: u32, scale: f32) -> f32 {
    let ratio = wait_ms as f32 / (TYPICAL_PAUSE_MS * scale);
    1.0 / (1.0 + ratio * ratio * ratio.sqrt())
}
