//! Limits new calls by the machine's idle CPU and by the event loop's scheduling delay.

use std::time::Duration;

/// The median of this many samples ignores a short stall or burst.
const SAMPLE_COUNT: usize = 5;
/// A machine with n cores keeps this multiple of sqrt(n) cores idle, which gives a similar
/// run-queue delay at every size.
const IDLE_CORE_FACTOR: f64 = 0.55;
const MAX_IDLE_SHARE: f64 = 0.3;
/// On n cores a new call reserves 1 + this / n times `cores_per_new_call`. A small machine batches
/// less, and fills in so short a time that its calls' first turns coincide.
const SMALL_MACHINE_CORE_COUNT: f64 = 6.0;
/// A pass of the event loop that starts later than this delays agent audio audibly.
const MAX_LOOP_DELAY: Duration = Duration::from_millis(20);
/// The most time that one pass counts for, so that one stall of any length refuses no call.
const MAX_PASS_WEIGHT: Duration = Duration::from_millis(50);
const LATE_SHARE_TIME_CONSTANT: Duration = Duration::from_secs(1);
const MAX_LATE_SHARE: f64 = 0.6;

/// The load of the cores that a controller may run on, since the previous sample.
#[derive(Clone, Copy, Debug)]
pub struct CpuSample {
    /// The number of those cores.
    pub core_count: u32,
    /// The mean number that were idle or ran processes of low priority.
    pub idle_core_count: f64,
    /// The controllers that share the cores, including this one.
    pub controller_count: u32,
}

pub(super) struct CpuLoad {
    /// This controller's share of the cores that new calls may use, by each recent sample.
    spare_core_samples: [f64; SAMPLE_COUNT],
    /// The median of `spare_core_samples`. Negative on a machine that is too busy.
    pub spare_core_count: f64,
    pub reservation_factor: f64,
    /// The recent share of time in which the event loop was over `MAX_LOOP_DELAY` late.
    late_share: f64,
}

impl CpuLoad {
    pub fn new() -> Self {
        Self {
            spare_core_samples: [f64::INFINITY; SAMPLE_COUNT],
            spare_core_count: f64::INFINITY,
            reservation_factor: 1.0,
            late_share: 0.0,
        }
    }

    pub fn record_sample(&mut self, sample: CpuSample) {
        let core_count = f64::from(sample.core_count);
        let min_idle_count =
            (IDLE_CORE_FACTOR * core_count.sqrt()).min(MAX_IDLE_SHARE * core_count);
        self.reservation_factor = 1.0 + SMALL_MACHINE_CORE_COUNT / core_count;
        self.spare_core_samples.rotate_right(1);
        self.spare_core_samples[0] =
            (sample.idle_core_count - min_idle_count) / f64::from(sample.controller_count.max(1));
        let mut samples = self.spare_core_samples;
        samples.sort_by(f64::total_cmp);
        self.spare_core_count = samples[SAMPLE_COUNT / 2];
    }

    /// Records a pass that started `interval` after the previous one and `delay` after it was due.
    pub fn record_pass(&mut self, interval: Duration, delay: Duration) {
        let weight = interval
            .min(MAX_PASS_WEIGHT)
            .div_duration_f64(LATE_SHARE_TIME_CONSTANT);
        self.late_share += (f64::from(delay > MAX_LOOP_DELAY) - self.late_share) * weight;
    }

    /// Detects what idle time does not show: a saturated event loop or an exhausted CPU quota.
    pub fn is_loop_late(&self) -> bool {
        self.late_share > MAX_LATE_SHARE
    }
}
