//! Estimates how long one caller's pauses are.

use super::MAX_WAIT_MS;

/// The geometric mean of conversational pauses that are long enough to end an utterance.
const TYPICAL_PAUSE_MS: f32 = 500.0;
/// The length of a word at 170 words a minute.
const TYPICAL_WORD_MS: f32 = 353.0;
/// The weight of the speech rate in the estimate, in pauses.
const PRIOR_PAUSE_COUNT: f32 = 8.0;
/// The weight of the typical speech rate, in words.
const PRIOR_WORD_COUNT: f32 = 2.0;

/// One caller's speech rate, and the pauses after which she has gone on speaking.
#[derive(Clone, Copy, Debug, Default)]
pub struct PauseStatistics {
    pause_count: f32,
    log_ratio_sum: f32,
    word_count: f32,
    speech_ms: f32,
}

impl PauseStatistics {
    /// Adds a pause of `duration_ms`.
    pub fn add_pause(&mut self, duration_ms: u32) {
        self.pause_count += 1.0;
        self.log_ratio_sum += (duration_ms.clamp(100, MAX_WAIT_MS) as f32 / TYPICAL_PAUSE_MS).ln();
    }

    /// Adds `word_count` words that were spoken in `duration_ms` without a pause.
    pub fn add_words(&mut self, word_count: usize, duration_ms: u32) {
        self.word_count += word_count as f32;
        self.speech_ms += duration_ms as f32;
    }

    /// Estimates how many times longer than typical her pauses are. Until she has paused a few
    /// times, they are assumed to scale with her words.
    pub(super) fn estimate_scale(self) -> f32 {
        let word_scale = (self.speech_ms / TYPICAL_WORD_MS + PRIOR_WORD_COUNT)
            / (self.word_count + PRIOR_WORD_COUNT);
        let log_sum = self.log_ratio_sum + PRIOR_PAUSE_COUNT * word_scale.ln();
        (log_sum / (self.pause_count + PRIOR_PAUSE_COUNT)).exp()
    }
}
