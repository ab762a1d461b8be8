//! A controller's own limit, from its event loop and from the cores of its machine.

use kiln_liveness::{
    LOOP_TARGET_UTILIZATION, LimitEstimator, MIN_CPU_LIMIT, MachineSample, TARGET_UTILIZATION,
};

use crate::settings::AdmissionSettings;

/// A machine with n cores keeps this multiple of sqrt(n) cores idle, which gives a similar
/// run-queue delay at every size.
const IDLE_CORE_FACTOR: f64 = 0.55;

/// The CPU load since the previous sample.
#[derive(Clone, Copy, Debug)]
pub struct CpuSample {
    /// From a [`kiln_liveness::LoopMeter`].
    pub loop_utilization: f64,
    /// `None` if it could not be read. Thousands of nearly idle event loops can fill a machine, and
    /// none of them is late until it is full.
    pub machine: Option<MachineSample>,
}

#[derive(Default)]
pub(super) struct CpuLimit {
    pub event_loop: LimitEstimator,
    machine: LimitEstimator,
    /// The latest estimate of this controller's share of the machine, at any utilization. It is too
    /// rough for a limit, but keeps a machine from filling faster than its calls' load appears.
    pub machine_capacity: Option<f64>,
}

impl CpuLimit {
    pub fn record_sample(
        &mut self,
        sample: CpuSample,
        call_count: f64,
        configured_limit: f64,
        settings: &AdmissionSettings,
    ) {
        self.event_loop
            .record_loop_sample(call_count, sample.loop_utilization, configured_limit);
        let Some(machine) = sample.machine.filter(|_| settings.cores_per_new_call > 0.0) else {
            return;
        };
        let core_count = f64::from(machine.core_count);
        let utilization = (1.0 - machine.idle_core_count / core_count).max(0.0);

        let target = (1.0 - IDLE_CORE_FACTOR / core_count.sqrt())
            .clamp(LOOP_TARGET_UTILIZATION, TARGET_UTILIZATION);
        // Load beyond what the calls can explain belongs to other programs. Whether that delays the
        // calls shows in the event loops.
        let max_cost = settings.cores_per_new_call * f64::from(machine.node_count) / core_count;
        let cost = (utilization / call_count).min(max_cost);
        let capacity = (target / cost).max(MIN_CPU_LIMIT);
        self.machine
            .record_cpu_estimate(call_count, capacity, cost * call_count, configured_limit);
        self.machine_capacity = Some(capacity);
    }

    pub fn compute_limit(&self, configured_limit: f64) -> u32 {
        self.event_loop
            .compute_limit(configured_limit)
            .min(self.machine.compute_limit(configured_limit))
    }
}
