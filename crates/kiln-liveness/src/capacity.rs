//! Estimates how many calls a resource can serve. `journal/admission.md` has the measurements.
//!
//! An admitted call cannot be shed, so each resource extrapolates while it still has headroom. It
//! reports its saturation: its utilization divided by the planned one, which is 1 when it is full.

use std::time::Duration;

/// The interval between two samples.
pub const ESTIMATE_INTERVAL: Duration = Duration::from_millis(250);
/// An estimate averages this many samples, which covers the cycle of a replica's uploads.
pub(crate) const SAMPLE_COUNT: usize = 12;
const SAMPLES_PER_SECOND: usize = 4;
/// Below this, fixed costs dominate and an extrapolation would be far too low.
const MIN_SATURATION: f64 = 0.5;
/// A limit that was exceeded rises with the square of the time since, and doubles in this time.
/// Overloaded calls pause together, and a quiet moment must not admit more of them.
const RECOVERY_DURATION: Duration = Duration::from_secs(15);
/// This many calls use too little of a node's CPU or disk for their refusal to help the others.
pub const MIN_NODE_LIMIT: u32 = 64;

/// Turns a resource's saturation into its limit, which falls within 3 s and rises more slowly.
#[derive(Clone, Debug, Default)]
pub struct LimitEstimator {
    /// The calls and the saturation, newest first.
    samples: [(f64, f64); SAMPLE_COUNT],
    limit: Option<u32>,
    /// The limit when the calls last reached it, and the time since.
    last_excess: Option<(f64, Duration)>,
    has_peak_hold: bool,
}

impl LimitEstimator {
    /// Creates an estimator whose limit, once reached, rises only as far as peaks that recur every second
    /// allow. Other programs must not affect its samples, or their noise would hold the limit down.
    pub(crate) fn with_peak_hold() -> Self {
        Self {
            has_peak_hold: true,
            ..Self::default()
        }
    }

    /// Returns the highest saturation that each second of the samples has reached.
    fn find_recurring_peak(&self) -> f64 {
        (self.samples.chunks(SAMPLES_PER_SECOND))
            .map(|samples| samples.iter().map(|sample| sample.1).fold(0.0, f64::max))
            .fold(f64::INFINITY, f64::min)
    }

    /// Records the `saturation` of a resource that serves `call_count` calls, every [`ESTIMATE_INTERVAL`].
    pub fn record_sample(&mut self, call_count: f64, saturation: f64) {
        self.samples.rotate_right(1);
        self.samples[0] = (call_count, saturation);
        let [mean_call_count, mean_saturation] = [
            self.samples.map(|sample| sample.0),
            self.samples.map(|sample| sample.1),
        ]
        .map(|values| values.iter().sum::<f64>() / SAMPLE_COUNT as f64);
        let capacity = mean_call_count / mean_saturation;
        let peak = self.find_recurring_peak();
        let is_held = self.has_peak_hold && peak >= MIN_SATURATION;
        let is_reached = mean_saturation > 1.0 || (is_held && peak >= 1.0);
        if is_reached && capacity > f64::from(MIN_NODE_LIMIT) {
            self.last_excess = Some((capacity, Duration::ZERO));
        }
        (self.last_excess).take_if(|(_, age)| *age > 2 * RECOVERY_DURATION);
        let ceiling = self.last_excess.as_mut().map(|(limit, age)| {
            let compute_ceiling =
                |age: Duration| *limit * (1.0 + age.div_duration_f64(RECOVERY_DURATION).powi(2));
            if !is_held || compute_ceiling(*age) <= mean_call_count / peak {
                *age += ESTIMATE_INTERVAL;
            }
            compute_ceiling(*age)
        });
        let estimate = (mean_saturation >= MIN_SATURATION).then_some(capacity);
        self.limit = estimate
            .into_iter()
            .chain(ceiling)
            .map(|limit| limit.round() as u32)
            .min();
    }

    /// Returns the number of calls that the resource may have, or `u32::MAX` while that is far off.
    pub fn get_limit(&self) -> u32 {
        self.limit.unwrap_or(u32::MAX)
    }
}

/// Returns the utilization of a resource that works in batches, as an event loop or a group commit does.
///
/// Such a resource is busy all the time long before it is full. But a batch holds what arrived during
/// the previous one, so `delay = fixed_delay / (1 - utilization)`.
pub fn compute_batch_utilization(delay: Duration, fixed_delay: Duration) -> f64 {
    (1.0 - fixed_delay.div_duration_f64(delay)).max(0.0)
}

/// Averages delays, each weighted by its length, because a long one holds up more input.
#[derive(Clone, Debug, Default)]
pub struct DelayMeter {
    sum_s: f64,
    sum_of_squares: f64,
}

impl DelayMeter {
    /// Adds one `delay`.
    pub fn record_delay(&mut self, delay: Duration) {
        self.sum_s += delay.as_secs_f64();
        self.sum_of_squares += delay.as_secs_f64().powi(2);
    }

    /// Returns the mean since the previous call, or zero without a delay.
    pub fn take_mean(&mut self) -> Duration {
        let meter = std::mem::take(self);
        Duration::try_from_secs_f64(meter.sum_of_squares / meter.sum_s).unwrap_or_default()
    }
}
