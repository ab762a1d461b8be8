//! Detects a peer that fails work which its peers complete, by a CUSUM test. The test compares
//! peers with each other, so it needs no knowledge of a model's timing or a carrier's behaviour.

use std::time::Duration;

use kiln_protocol::Timestamp;

/// The failure rate of a broken peer, which the test distinguishes from the baseline.
const BROKEN_FAILURE_RATE: f64 = 0.8;
/// Healthy peers are assumed to fail at least this often.
const MIN_BASELINE: f64 = 0.05;
/// From this baseline, the peers' common dependency is at fault and failures count against none.
const MAX_BASELINE: f64 = 0.5;
/// The log-likelihood ratio at which a peer is avoided: three failures in a row at `MIN_BASELINE`.
const SCORE_THRESHOLD: f64 = 8.0;
/// The weight of one result in a peer's failure rate.
const RESULT_WEIGHT: f64 = 0.2;
/// A failing peer is tried again after this time, which doubles while it keeps failing.
const MIN_AVOIDANCE: Duration = Duration::from_secs(2);
const MAX_AVOIDANCE: Duration = Duration::from_secs(16);

/// A peer that fails again this soon after its avoidance had not recovered, but only lost its load.
const RELAPSE_PERIOD: Duration = Duration::from_secs(5);
/// A peer without a result in this time is assumed to be healthy, so that it is tried.
const RESULT_LIFETIME: Duration = Duration::from_secs(25);

#[derive(Default)]
pub(crate) struct ResultHistory {
    failure_rate: f64,
    score: f64,
    last_result_at: Timestamp,
    /// The peer was avoided, and its score has not returned to 0 since.
    pub is_recovering: bool,
    avoidance_duration: Duration,
    avoided_until: Timestamp,
}

impl ResultHistory {
    pub fn record_result(&mut self, is_failure: bool, baseline: f64, clock: Timestamp) {
        self.failure_rate += (f64::from(is_failure) - self.failure_rate) * RESULT_WEIGHT;
        self.last_result_at = clock;
        let baseline = baseline.max(MIN_BASELINE);
        let likelihood_ratio = match is_failure {
            _ if baseline >= MAX_BASELINE => 0.0,
            true => BROKEN_FAILURE_RATE / baseline,
            false => (1.0 - BROKEN_FAILURE_RATE) / (1.0 - baseline),
        };
        self.score = (self.score + likelihood_ratio.ln()).clamp(0.0, SCORE_THRESHOLD);
        if self.score == 0.0 {
            (self.is_recovering, self.avoided_until) = (false, self.avoided_until.min(clock));
        } else if self.score == SCORE_THRESHOLD && !self.is_failing(clock) {
            let is_relapse = self.is_recovering || clock - self.avoided_until < RELAPSE_PERIOD;
            self.avoidance_duration = if is_relapse {
                (self.avoidance_duration * 2).clamp(MIN_AVOIDANCE, MAX_AVOIDANCE)
            } else {
                MIN_AVOIDANCE
            };
            self.is_recovering = true;
            self.avoided_until = clock + self.avoidance_duration;
        }
    }

    /// Returns whether the peer has failed its last two probes. It stays true during the next one.
    pub fn has_failed_repeatedly(&self, clock: Timestamp) -> bool {
        self.score == SCORE_THRESHOLD
            && self.avoidance_duration >= MIN_AVOIDANCE * 4
            && clock - self.last_result_at < RESULT_LIFETIME
    }

    pub fn is_failing(&self, clock: Timestamp) -> bool {
        clock < self.avoided_until
    }
}

/// Returns the lower median of the peers' failure rates.
pub(crate) fn compute_baseline<'a>(
    histories: impl Iterator<Item = &'a ResultHistory>,
    clock: Timestamp,
) -> f64 {
    let mut rates: Vec<f64> = histories
        .map(|history| {
            history.failure_rate * f64::from(clock - history.last_result_at < RESULT_LIFETIME)
        })
        .collect();
    match rates.len().checked_sub(1) {
        Some(last_index) => {
            *rates
                .select_nth_unstable_by(last_index / 2, f64::total_cmp)
                .1
        }
        None => 0.0,
    }
}
