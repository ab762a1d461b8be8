//! Measures a node's event loop, and limits its calls by that and by the idle time of its cores.

use std::time::Duration;

use kiln_protocol::Timestamp;

use crate::capacity::SAMPLE_COUNT;
use crate::{
    DelayMeter, ESTIMATE_INTERVAL, LimitEstimator, MIN_NODE_LIMIT, compute_batch_utilization,
};

/// A loop makes a pass about this often, however few its calls.
const FIXED_PASS_DURATION: Duration = Duration::from_millis(3);
/// The load that grows with the calls is taken to be at most this multiple of one role's.
const ROLE_COUNT: f64 = 4.0;
/// Like [`CpuPlan::core_utilization`], for all the roles on a node's cores together.
const MAX_SHARED_UTILIZATION: f64 = 0.85;
/// The kernel gives a role at least this share of busy cores, so other programs do not stop admission.
/// Late passes disprove that, and then only the measured idle time counts.
const MIN_AVAILABLE_SHARE: f64 = 0.2;
/// The nodes of one role on a machine share the minimum limits of at most this many.
const MAX_MIN_LIMIT_COUNT: u32 = 3;
/// With fewer calls, even a node's own CPU time is mostly the fixed cost of its passes.
const MIN_THREAD_LIMIT: u32 = 16;
/// Above these values of [`LoopSample::utilization`], moving calls to a loop or leaving them there harms them.
const BUSY_UTILIZATION: f64 = 0.7;
const SATURATED_UTILIZATION: f64 = 0.85;
/// Below this, a loop can absorb a surge of calls.
const QUIET_UTILIZATION: f64 = 0.5;

/// An event loop's load since the previous sample.
#[derive(Clone, Copy, Debug, Default)]
pub struct LoopSample {
    /// The share of wall time that was neither requested sleep nor a wait for input.
    pub utilization: f64,
    /// The share of wall time on a core.
    pub run_share: f64,
    /// The mean duration of a pass, including the lateness of its wake-up.
    pub pass_duration: Duration,
}

impl LoopSample {
    /// Returns the utilization that the duration of the passes implies, whatever keeps the loop from a core.
    pub fn compute_pass_utilization(self) -> f64 {
        compute_batch_utilization(self.pass_duration, FIXED_PASS_DURATION)
    }

    /// Returns whether the loop had almost no time to spare.
    pub fn is_saturated(self) -> bool {
        self.utilization > SATURATED_UTILIZATION
    }
}

/// The load of the cores that a node may run on, since the previous sample.
#[derive(Clone, Copy, Debug)]
pub struct MachineSample {
    /// The number of those cores.
    pub core_count: f64,
    /// The mean number that were idle or ran processes of low priority.
    pub idle_core_count: f64,
    /// The mean number that ran this process's threads.
    pub process_core_count: f64,
    /// The nodes of the same role on the machine, including this one.
    pub node_count: u32,
    /// The CPU quota that applies to this process, if any.
    pub quota: Option<QuotaSample>,
}

/// The use of a control group's CPU quota. The kernel freezes a group that exhausts it, without earlier delays.
#[derive(Clone, Copy, Debug)]
pub struct QuotaSample {
    /// The quota, in cores.
    pub core_count: f64,
    /// The mean number of cores that ran the group's processes.
    pub used_core_count: f64,
}

impl MachineSample {
    /// Returns the quota as a machine of that size, which runs only the control group.
    pub fn build_quota_machine(self) -> Option<Self> {
        let quota = self
            .quota
            .filter(|quota| quota.core_count < self.core_count)?;
        Some(Self {
            core_count: quota.core_count,
            idle_core_count: (quota.core_count - quota.used_core_count).max(0.0),
            quota: None,
            ..self
        })
    }

    fn count_busy_cores(self) -> f64 {
        (self.core_count - self.idle_core_count).max(self.process_core_count)
    }

    /// The role's other nodes are assumed to be like this one, unless they must be on other cores.
    fn count_role_cores(self) -> f64 {
        (self.process_core_count * f64::from(self.node_count)).min(self.count_busy_cores())
    }

    fn count_available_cores(self, pass_saturation: f64) -> f64 {
        let assumed_share = MIN_AVAILABLE_SHARE * (1.0 - pass_saturation);
        (self.count_role_cores() + self.idle_core_count).max(assumed_share * self.core_count)
    }
}

/// The load at which a role's CPU is full.
#[derive(Clone, Copy, Debug)]
pub struct CpuPlan {
    /// See [`LoopSample::run_share`].
    pub run_share: f64,
    /// See [`LoopSample::pass_duration`].
    pub pass_duration: Duration,
    /// The share that the role's nodes on one machine use of the CPU time that they could get.
    pub core_utilization: f64,
    /// The least CPU time that is counted for the node's other threads.
    pub reserved_core_count: f64,
}

/// The calls that fit on a node's cores, or in its quota.
#[derive(Clone, Debug)]
struct CoreLimit {
    estimator: LimitEstimator,
    min_limit: u32,
    /// The load beside the role when calls were last too few to cause it, or the lowest since.
    foreign_core_count: f64,
    other_role_share: f64,
}

impl CoreLimit {
    fn new() -> Self {
        Self {
            estimator: Default::default(),
            min_limit: MIN_NODE_LIMIT,
            foreign_core_count: 0.0,
            other_role_share: 0.0,
        }
    }

    fn measure_core_saturation(
        &mut self,
        plan: CpuPlan,
        call_count: usize,
        event_loop: LoopSample,
        pass_saturation: f64,
        sample: MachineSample,
    ) -> f64 {
        self.min_limit = (MAX_MIN_LIMIT_COUNT * MIN_NODE_LIMIT)
            .div_ceil(sample.node_count.max(MAX_MIN_LIMIT_COUNT));
        let role_count = sample.count_role_cores();
        let other_count = sample.count_busy_cores() - role_count;
        if call_count <= MIN_NODE_LIMIT as usize / 2 || other_count < self.foreign_core_count {
            self.foreign_core_count = other_count;
        }
        // More calls also take idle time through the other roles on the machine.
        let other_role_count =
            (other_count - self.foreign_core_count).min((ROLE_COUNT - 1.0) * role_count);
        self.other_role_share =
            other_role_count / (other_role_count + role_count).max(f64::MIN_POSITIVE);
        let reserved_count =
            (event_loop.run_share + plan.reserved_core_count - sample.process_core_count).max(0.0)
                * f64::from(sample.node_count);
        let available_count = sample
            .count_available_cores(pass_saturation)
            .max(reserved_count)
            .max(f64::MIN_POSITIVE);
        let role_utilization = (role_count + reserved_count) / available_count;
        let shared_utilization =
            (role_count + other_role_count) / (available_count + other_role_count);
        (role_utilization / plan.core_utilization).max(shared_utilization / MAX_SHARED_UTILIZATION)
    }

    fn get_limit(&self) -> u32 {
        self.estimator.get_limit().max(self.min_limit)
    }
}

/// The calls that a gateway, controller or log replica has CPU for.
#[derive(Clone, Debug)]
pub struct CpuLimit {
    plan: CpuPlan,
    /// The node's own CPU time, as a share of one core and of its quota.
    thread: LimitEstimator,
    /// That time was within the plan when the node last had no calls, so an excess is due to calls.
    is_idle_load_low: bool,
    /// Covers steal and other programs.
    passes: LimitEstimator,
    /// Thousands of nearly idle loops can fill a machine, and none of them is late until it is full.
    cores: CoreLimit,
    quota: CoreLimit,
    /// Newest first.
    utilizations: [f64; SAMPLE_COUNT],
}

impl CpuLimit {
    /// Creates a limit that is far off.
    pub fn new(plan: CpuPlan) -> Self {
        Self {
            plan,
            thread: LimitEstimator::with_peak_hold(),
            is_idle_load_low: false,
            passes: Default::default(),
            cores: CoreLimit::new(),
            quota: CoreLimit::new(),
            utilizations: Default::default(),
        }
    }

    /// Records an interval in which the node had `call_count` calls.
    pub fn record_sample(
        &mut self,
        call_count: usize,
        event_loop: LoopSample,
        machine: Option<MachineSample>,
    ) {
        self.utilizations.rotate_right(1);
        self.utilizations[0] = event_loop.utilization;
        let pass_saturation = event_loop.compute_pass_utilization()
            / compute_batch_utilization(self.plan.pass_duration, FIXED_PASS_DURATION);
        self.passes
            .record_sample(call_count as f64, pass_saturation);
        let quota = machine.and_then(MachineSample::build_quota_machine);
        for (limit, sample) in [(&mut self.cores, machine), (&mut self.quota, quota)] {
            let saturation = sample.map_or(0.0, |sample| {
                limit.measure_core_saturation(
                    self.plan,
                    call_count,
                    event_loop,
                    pass_saturation,
                    sample,
                )
            });
            limit.estimator.record_sample(call_count as f64, saturation);
        }
        let quota_share = quota.map_or(0.0, |quota| quota.count_role_cores() / quota.core_count);
        let thread_saturation = (event_loop.run_share / self.plan.run_share)
            .max(quota_share / self.plan.core_utilization);
        self.thread
            .record_sample(call_count as f64, thread_saturation);
        if call_count == 0 {
            self.is_idle_load_low = thread_saturation < 1.0;
        }
    }

    /// Returns the number of calls that the node may have, or `u32::MAX` while that is far off.
    pub fn get_limit(&self) -> u32 {
        (self.passes.get_limit().max(MIN_NODE_LIMIT))
            .min(self.cores.get_limit())
            .min(self.quota.get_limit())
            .min(self.get_thread_limit())
    }

    /// Returns the share of the calls' load on this node's cores that is in other roles.
    pub fn get_other_role_share(&self) -> f64 {
        self.cores.other_role_share.max(self.quota.other_role_share)
    }

    /// Returns the limit by the node's own CPU time, which other processes do not disturb.
    pub fn get_thread_limit(&self) -> u32 {
        self.thread.get_limit().max(match self.is_idle_load_low {
            true => MIN_THREAD_LIMIT,
            false => MIN_NODE_LIMIT,
        })
    }

    /// Returns the event loop's latest [`LoopSample::utilization`].
    pub fn get_loop_utilization(&self) -> f64 {
        self.utilizations[0]
    }

    /// Returns whether the event loop is busy now, or often has been. This shows sooner than in the
    /// limit, and with any number of calls, that moving calls here would not help them.
    pub fn is_loop_busy(&self) -> bool {
        let busy_samples = (self.utilizations.iter()).filter(|value| **value > BUSY_UTILIZATION);
        self.is_last_sample_busy() || busy_samples.count() >= SAMPLE_COUNT / 4
    }

    /// Returns whether the event loop was busy in the last interval.
    pub fn is_last_sample_busy(&self) -> bool {
        self.get_loop_utilization() > BUSY_UTILIZATION
    }

    /// Returns whether the event loop has been at most half busy throughout the last 3 s.
    pub fn has_been_quiet(&self) -> bool {
        (self.utilizations.iter()).all(|value| *value <= QUIET_UTILIZATION)
    }

    /// Returns whether the event loop has been too busy to play audio evenly throughout the last 3 s.
    pub fn is_loop_saturated(&self) -> bool {
        (self.utilizations.iter()).all(|value| *value > SATURATED_UTILIZATION)
    }
}

/// Takes an event loop's [`LoopSample`]s.
#[derive(Clone, Debug)]
pub struct LoopMeter {
    sampled_at: Timestamp,
    thread_cpu_time: Duration,
    pass_started_at: Timestamp,
    pass_wait_duration: Duration,
    busy_duration: Duration,
    passes: DelayMeter,
}

impl LoopMeter {
    /// Starts the first sample.
    pub fn new(now: Timestamp) -> Self {
        Self {
            sampled_at: now,
            thread_cpu_time: Duration::MAX,
            pass_started_at: now,
            pass_wait_duration: Duration::ZERO,
            busy_duration: Duration::ZERO,
            passes: DelayMeter::default(),
        }
    }

    /// Records a wait for input, or the requested length of a sleep.
    pub fn record_wait(&mut self, duration: Duration) {
        self.pass_wait_duration += duration;
    }

    /// Ends a pass of the loop. Returns a sample if the previous one is [`ESTIMATE_INTERVAL`] old.
    pub fn finish_pass(
        &mut self,
        now: Timestamp,
        read_thread_cpu_time: impl FnOnce() -> Duration,
    ) -> Option<LoopSample> {
        let pass_duration = (now - std::mem::replace(&mut self.pass_started_at, now))
            .saturating_sub(std::mem::take(&mut self.pass_wait_duration));
        self.passes.record_delay(pass_duration);
        self.busy_duration += pass_duration;
        let elapsed = now - self.sampled_at;
        if elapsed < ESTIMATE_INTERVAL {
            return None;
        }
        self.sampled_at = now;
        let previous_cpu_time =
            std::mem::replace(&mut self.thread_cpu_time, read_thread_cpu_time());
        Some(LoopSample {
            utilization: std::mem::take(&mut self.busy_duration).div_duration_f64(elapsed),
            run_share: (self.thread_cpu_time.saturating_sub(previous_cpu_time))
                .div_duration_f64(elapsed),
            pass_duration: self.passes.take_mean(),
        })
    }
}
