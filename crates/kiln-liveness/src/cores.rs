//! Limits a node's calls by the CPU time that is left on its cores.
//!
//! An event loop on a shared core shows little until the core is nearly full, and nothing of its
//! process's other threads. CPU time rises steadily with the calls.

use crate::capacity::{MIN_SAMPLED_CALL_COUNT, MIN_UTILIZATION};

/// The kernel's scheduler gives a role about this share of busy cores, so other programs do not stop admission.
const MIN_AVAILABLE_SHARE: f64 = 1.0 / 3.0;
/// A role that can use n cores leaves at most this multiple of sqrt(n) idle.
const IDLE_CORE_FACTOR: f64 = 0.25;
/// The weight of one sample in the moving averages, which gives a window of 2 s.
const SAMPLE_WEIGHT: f64 = 0.125;

/// The load of the cores that a node may run on, since the previous sample.
#[derive(Clone, Copy, Debug)]
pub struct MachineSample {
    /// The number of those cores.
    pub core_count: u32,
    /// The mean number that were idle or ran processes of low priority.
    pub idle_core_count: f64,
    /// The mean number that ran this process's threads.
    pub process_core_count: f64,
    /// The nodes of the same role on the machine, including this one.
    pub node_count: u32,
}

/// Compares the CPU time of a role's nodes on one machine with what they could get.
#[derive(Clone, Debug, Default)]
pub struct CoreLimit {
    call_count: f64,
    used_core_count: f64,
    available_core_count: f64,
}

impl CoreLimit {
    /// Records a `sample` during which this node had `call_count` calls.
    pub fn record_sample(&mut self, call_count: usize, sample: MachineSample) {
        let core_count = f64::from(sample.core_count);
        // The role's other nodes are assumed to be like this one, unless they must be on other cores.
        let used_core_count = (sample.process_core_count * f64::from(sample.node_count))
            .min(core_count - sample.idle_core_count)
            .max(sample.process_core_count);
        let available_core_count =
            (used_core_count + sample.idle_core_count).max(MIN_AVAILABLE_SHARE * core_count);
        for (average, value) in [
            (&mut self.call_count, call_count as f64),
            (&mut self.used_core_count, used_core_count),
            (&mut self.available_core_count, available_core_count),
        ] {
            *average += (value - *average) * SAMPLE_WEIGHT;
        }
    }

    /// Returns the used share of the available CPU time, or 0 before the first sample.
    pub fn compute_utilization(&self) -> f64 {
        self.used_core_count / self.available_core_count.max(f64::MIN_POSITIVE)
    }

    /// Returns the calls that would use at least `min_target_utilization` of the available CPU time.
    /// Returns `u32::MAX` with few calls or a low utilization, where fixed costs dominate.
    pub fn compute_limit(&self, min_target_utilization: f64) -> u32 {
        let utilization = self.compute_utilization();
        if utilization < MIN_UTILIZATION || self.call_count < MIN_SAMPLED_CALL_COUNT {
            return u32::MAX;
        }
        let target =
            min_target_utilization.max(1.0 - IDLE_CORE_FACTOR / self.available_core_count.sqrt());
        (target * self.call_count / utilization).ceil() as u32
    }
}
