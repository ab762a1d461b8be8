//! Estimates how long and how often one caller pauses.

/// The median of conversational pauses that are long enough to end an utterance.
const TYPICAL_PAUSE_MS: f32 = 480.0;
/// The weight of the typical pause in the estimate, in pauses.
const PRIOR_PAUSE_COUNT: f32 = 3.0;
/// A typical caller makes such a pause after this share of words.
const TYPICAL_PAUSES_PER_WORD: f32 = 0.07;
/// The weight of the typical frequency in the estimate, in words.
const PRIOR_WORD_COUNT: f32 = 30.0;
/// Each pause multiplies the weight of the earlier ones by this.
const DECAY_FACTOR: f32 = 0.9;
/// About one in seven of a typical caller's pauses is this long.
const LONG_PAUSE_MS: u32 = 1_000;
/// The longest wait of a typical caller, and that of the slowest, on an intact line.
pub(super) const MAX_WAIT_MS: [u32; 2] = [4_800, 6_500];
/// Each long pause after the first may add this to the longest wait.
const WAIT_PER_LONG_PAUSE_MS: u32 = 500;

/// The pauses after which one caller has gone on speaking.
#[derive(Clone, Copy, Debug, Default)]
pub struct PauseStatistics {
    /// The total weight and the weighted sum of logarithms, in free speech and after digits.
    sums: [(f32, f32); 2],
    /// The number of pauses of at least [`LONG_PAUSE_MS`].
    long_pause_count: u32,
    /// The words of free speech, which decay with its pauses.
    word_weight: f32,
}

impl PauseStatistics {
    /// Adds `word_count` words of free speech.
    pub fn add_words(&mut self, word_count: usize) {
        self.word_weight += word_count as f32;
    }

    /// Adds a pause of `duration_ms`.
    pub fn add_pause(&mut self, duration_ms: u32, follows_digit: bool) {
        self.long_pause_count += u32::from(duration_ms >= LONG_PAUSE_MS);
        self.add_interrupted_pause(duration_ms, follows_digit);
    }

    /// Adds a pause in which the agent took the turn. It does not confirm a slow caller, because a
    /// fast caller's early barge-in looks the same.
    pub fn add_interrupted_pause(&mut self, duration_ms: u32, follows_digit: bool) {
        if !follows_digit {
            self.word_weight *= DECAY_FACTOR;
        }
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

    /// Estimates how many times more often than typical the caller pauses in free speech.
    pub(super) fn estimate_frequency(self) -> f32 {
        let expected_word_weight = self.sums[0].0 / TYPICAL_PAUSES_PER_WORD;
        (expected_word_weight + PRIOR_WORD_COUNT) / (self.word_weight + PRIOR_WORD_COUNT)
    }

    /// Returns the longest wait. It grows with the scale only as far as long pauses confirm it,
    /// because a fast caller with a few outliers would hang up.
    pub(super) fn compute_max_wait_ms(self, follows_digit: bool) -> u32 {
        let [typical_ms, slowest_ms] = MAX_WAIT_MS;
        let scale = self
            .estimate_scale(false)
            .max(self.estimate_scale(follows_digit));
        let confirmed_ms =
            typical_ms + WAIT_PER_LONG_PAUSE_MS * self.long_pause_count.saturating_sub(1);
        ((typical_ms as f32 * scale) as u32).clamp(typical_ms, confirmed_ms.min(slowest_ms))
    }
}

/// Returns the share of a caller's pauses that outlast `wait_ms`: a log-logistic survival curve.
pub(super) fn compute_survival(wait_ms: u32, scale: f32) -> f32 {
    let ratio = wait_ms as f32 / (TYPICAL_PAUSE_MS * scale);
    1.0 / (1.0 + ratio * ratio * ratio.sqrt())
}
