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
pub(crate) const MIN_UTILIZATION: f64 = 0.5;
/// With fewer calls, an event loop's utilization is its baseline, and gives no estimate.
pub(crate) const MIN_SAMPLED_CALL_COUNT: f64 = 32.0;
/// A loop near its target is late whatever the cause, so no more than this is left out as baseline.
const MAX_BASELINE_UTILIZATION: f64 = 0.5;
/// The median of this many estimates ignores a stall or a burst of takeovers.
const ESTIMATE_COUNT: usize = 12;
const RECOVERY_TIME_CONSTANT: Duration = Duration::from_secs(20);

/// A shared core shows little until it is nearly full, so a limit first rises toward only this
/// multiple of itself. The goal grows to the configured limit as samples stay below `MIN_UTILIZATION`.
const INITIAL_RECOVERY_FACTOR: f64 = 1.1;
const RECOVERY_FACTOR_PER_S: f64 = 0.1;
/// The share of the configured limit that is added to the goal after `RECOVERY_TIME_CONSTANT`, so
/// that a limit of zero recovers too.
const MIN_RECOVERY_SHARE: f64 = 0.05;
/// A CPU has shown headroom if at most this many of the last samples lack it.
const MAX_OUTLIER_COUNT: usize = 2;

/// Turns a resource's estimates of its capacity into its limit, which falls at once and rises slowly.
///
/// Its state is a share of the configured limit, so a change of that limit applies at once.
#[derive(Clone, Debug)]
pub struct LimitEstimator {
    estimates: [f64; ESTIMATE_COUNT],
    /// For each sample of a CPU, its calls and up to a tenth more that it had headroom for.
    served_shares: [f64; ESTIMATE_COUNT],
    share: f64,
    /// The time since the last sample of at least `MIN_UTILIZATION`.
    quiet_duration: Duration,
    /// An event loop's samples, newest first.
    utilizations: [f64; ESTIMATE_COUNT],
    /// The part of an event loop's utilization that calls did not cause.
    baseline_utilization: f64,
}

fn select_nth_lowest(mut values: [f64; ESTIMATE_COUNT], index: usize) -> f64 {
    *values.select_nth_unstable_by(index, f64::total_cmp).1
}

impl Default for LimitEstimator {
    fn default() -> Self {
        Self {
            estimates: [1.0; ESTIMATE_COUNT],
            served_shares: [0.0; ESTIMATE_COUNT],
            share: 1.0,
            quiet_duration: RECOVERY_TIME_CONSTANT,
            utilizations: [0.0; ESTIMATE_COUNT],
            baseline_utilization: 0.0,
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
        let median = select_nth_lowest(self.estimates, ESTIMATE_COUNT / 2);
        let weight = ESTIMATE_INTERVAL.div_duration_f64(RECOVERY_TIME_CONSTANT);
        self.quiet_duration = if utilization < MIN_UTILIZATION {
            self.quiet_duration + ESTIMATE_INTERVAL
        } else {
            Duration::ZERO
        };
        let factor =
            INITIAL_RECOVERY_FACTOR + RECOVERY_FACTOR_PER_S * self.quiet_duration.as_secs_f64();
        let goal =
            median.min(factor * self.share + MIN_RECOVERY_SHARE * f64::from(self.has_been_quiet()));
        self.share = median.min(self.share + (goal - self.share) * weight);
    }

    /// Records an estimate for a CPU that serves `call_count` calls. Its limit stays above the calls
    /// that it has just served with headroom, so a short loss of CPU has no lasting effect.
    pub fn record_cpu_estimate(
        &mut self,
        call_count: f64,
        capacity: f64,
        utilization: f64,
        configured_limit: f64,
    ) {
        self.record_estimate(capacity, utilization, configured_limit);
        self.served_shares.rotate_right(1);
        self.served_shares[0] =
            (capacity.min(INITIAL_RECOVERY_FACTOR * call_count) / configured_limit).min(1.0);
    }

    /// Records the `utilization` of an event loop that serves `call_count` calls.
    pub fn record_loop_sample(&mut self, call_count: f64, utilization: f64, configured_limit: f64) {
        self.utilizations.rotate_right(1);
        self.utilizations[0] = utilization;
        let median = select_nth_lowest(self.utilizations, ESTIMATE_COUNT / 2);
        if call_count < MIN_SAMPLED_CALL_COUNT {
            self.baseline_utilization = median.min(MAX_BASELINE_UTILIZATION);
            return self.record_cpu_estimate(call_count, configured_limit, 0.0, configured_limit);
        }
        let baseline = self.baseline_utilization.min(median);
        self.baseline_utilization = baseline;
        // The calls have the range from the baseline to the target.
        let used_share = (utilization - baseline).max(0.0) / (LOOP_TARGET_UTILIZATION - baseline);
        let call_utilization = (LOOP_TARGET_UTILIZATION * used_share).min(utilization);
        let capacity = (LOOP_TARGET_UTILIZATION * call_count / call_utilization).max(MIN_CPU_LIMIT);
        self.record_cpu_estimate(call_count, capacity, call_utilization, configured_limit);
    }

    /// Returns whether calls have used under half of the resource throughout the last 20 s.
    pub fn has_been_quiet(&self) -> bool {
        self.quiet_duration >= RECOVERY_TIME_CONSTANT
    }

    /// Returns whether the event loop is above its target now, or often has been. This shows sooner
    /// than in the limit, and with any number of calls, that moving calls here would not help them.
    pub fn is_loop_busy(&self) -> bool {
        let is_busy = |utilization: &&f64| **utilization > LOOP_TARGET_UTILIZATION;
        is_busy(&&self.utilizations[0])
            || self.utilizations.iter().filter(is_busy).count() >= ESTIMATE_COUNT / 4
    }

    /// Returns whether the event loop has been too busy to play audio evenly throughout the last 3 s.
    pub fn is_loop_saturated(&self) -> bool {
        self.utilizations
            .iter()
            .all(|utilization| *utilization > TARGET_UTILIZATION)
    }

    /// Returns the number of calls that the resource may have.
    pub fn compute_limit(&self, configured_limit: f64) -> u32 {
        let served_share = select_nth_lowest(self.served_shares, MAX_OUTLIER_COUNT);
        (self.share.max(served_share) * configured_limit).ceil() as u32
    }
}

/// Loops that share a core fill it when each is about 70% busy, and mostly waiting for it. With this
/// weight on that wait, they reach the target with the same headroom as a loop on its own core.
const RUN_QUEUE_WEIGHT: f64 = 1.4;

/// A thread's total time on a core, and its total wait for one.
pub type ThreadTimes = (Duration, Duration);

/// Measures the share of wall time in which an event loop neither slept on request nor waited for
/// input. A late wake-up counts as busy, so the measure includes competition for the core.
#[derive(Clone, Debug)]
pub struct LoopMeter {
    sampled_at: Timestamp,
    idle_duration: Duration,
    thread_times: Option<ThreadTimes>,
}

impl LoopMeter {
    /// Starts the first sample.
    pub fn new(now: Timestamp) -> Self {
        Self {
            sampled_at: now,
            idle_duration: Duration::ZERO,
            thread_times: None,
        }
    }

    /// Records a wait for input, or the requested length of a sleep.
    pub fn record_wait(&mut self, duration: Duration) {
        self.idle_duration += duration;
    }

    /// Returns the utilization since the last sample, if that is [`ESTIMATE_INTERVAL`] old.
    /// Only `read_thread_times` shows the wait for a core after input has arrived.
    pub fn poll_utilization(
        &mut self,
        now: Timestamp,
        read_thread_times: impl FnOnce() -> Option<ThreadTimes>,
    ) -> Option<f64> {
        let elapsed = now - self.sampled_at;
        (elapsed >= ESTIMATE_INTERVAL).then(|| {
            let previous = std::mem::replace(
                self,
                Self {
                    thread_times: read_thread_times(),
                    ..Self::new(now)
                },
            );
            let runnable_duration =
                previous
                    .thread_times
                    .zip(self.thread_times)
                    .map(|(start, end)| {
                        end.0.saturating_sub(start.0)
                            + end.1.saturating_sub(start.1).mul_f64(RUN_QUEUE_WEIGHT)
                    });
            let busy_duration = elapsed
                .saturating_sub(previous.idle_duration)
                .max(runnable_duration.unwrap_or_default());
            busy_duration.div_duration_f64(elapsed).min(1.0)
        })
    }
}
