//! Estimates how many calls a resource can serve.
//!
//! A call's load appears seconds after its admission, so feedback on delay comes too late. Each
//! resource instead extrapolates from its utilization while it still has headroom.

use std::time::Duration;

use kiln_protocol::Timestamp;

/// The interval between two estimates.
pub const ESTIMATE_INTERVAL: Duration = Duration::from_millis(250);
/// The planned utilization of slots and of disk space.
pub const TARGET_UTILIZATION: f64 = 0.85;
/// The same for an event loop. Loops began to stutter at 0.77 on a shared core.
pub const LOOP_TARGET_UTILIZATION: f64 = 0.7;
/// This many calls use too little of a node's CPU for their refusal to help the others.
pub const MIN_CPU_LIMIT: f64 = 128.0;
/// Below this, fixed costs dominate and an extrapolation would be far too low.
const MIN_UTILIZATION: f64 = 0.5;
/// The median of this many estimates ignores a stall or a burst of takeovers.
const ESTIMATE_COUNT: usize = 12;
const RECOVERY_TIME_CONSTANT: Duration = Duration::from_secs(20);

/// A limit rises toward at most this multiple of itself, plus this share of the configured limit, so
/// that a configured limit which is far too high does not speed the recovery.
const MAX_RECOVERY_FACTOR: f64 = 2.0;
const MIN_RECOVERY_SHARE: f64 = 0.05;

/// Turns a resource's estimates of its capacity into its limit, which falls at once and rises slowly.
///
/// Its state is a share of the configured limit, so a change of that limit applies at once.
#[derive(Clone, Debug)]
pub struct LimitEstimator {
    estimates: [f64; ESTIMATE_COUNT],
    share: f64,
}

impl Default for LimitEstimator {
    fn default() -> Self {
        Self {
            estimates: [1.0; ESTIMATE_COUNT],
            share: 1.0,
        }
    }
}

impl LimitEstimator {
    /// Records that the resource could serve `capacity` calls, judging by `utilization`.
    /// Call it every [`ESTIMATE_INTERVAL`].
    pub fn record_estimate(&mut self, capacity: f64, utilization: f64, configured_limit: f64) {
        self.estimates.rotate_right(1);
        self.estimates[0] = if utilization < MIN_UTILIZATION {
            1.0
        } else {
            (capacity / configured_limit).min(1.0)
        };
        let mut estimates = self.estimates;
        let (_, &mut median, _) =
            estimates.select_nth_unstable_by(ESTIMATE_COUNT / 2, f64::total_cmp);
        let weight = ESTIMATE_INTERVAL.div_duration_f64(RECOVERY_TIME_CONSTANT);
        let goal = median.min(MAX_RECOVERY_FACTOR * self.share + MIN_RECOVERY_SHARE);
        self.share = median.min(self.share + (goal - self.share) * weight);
    }

    /// Records the `utilization` of an event loop that serves `call_count` calls.
    pub fn record_loop_sample(&mut self, call_count: f64, utilization: f64, configured_limit: f64) {
        let capacity = (LOOP_TARGET_UTILIZATION * call_count / utilization).max(MIN_CPU_LIMIT);
        self.record_estimate(capacity, utilization, configured_limit);
    }

    /// Returns the number of calls that the resource may have.
    pub fn compute_limit(&self, configured_limit: f64) -> u32 {
        (self.share * configured_limit).ceil() as u32
    }
}

/// Measures the share of wall time in which an event loop neither slept on request nor waited for
/// input. A late wake-up counts as busy, so the measure includes competition for the core.
#[derive(Clone, Debug)]
pub struct LoopMeter {
    sampled_at: Timestamp,
    idle_duration: Duration,
}

impl LoopMeter {
    /// Starts the first sample.
    pub fn new(now: Timestamp) -> Self {
        Self {
            sampled_at: now,
            idle_duration: Duration::ZERO,
        }
    }

    /// Records a wait for input, or the requested length of a sleep.
    pub fn record_wait(&mut self, duration: Duration) {
        self.idle_duration += duration;
    }

    /// Returns the utilization since the last sample, if that is [`ESTIMATE_INTERVAL`] old.
    pub fn poll_utilization(&mut self, now: Timestamp) -> Option<f64> {
        let elapsed = now - self.sampled_at;
        (elapsed >= ESTIMATE_INTERVAL).then(|| {
            let idle_duration = std::mem::replace(self, Self::new(now)).idle_duration;
            elapsed
                .saturating_sub(idle_duration)
                .div_duration_f64(elapsed)
        })
    }
}
