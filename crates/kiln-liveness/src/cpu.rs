//! Measures a node's event loop, and limits its calls by that and by the idle time of its cores.

use std::time::Duration;

use kiln_protocol::Timestamp;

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
/// Above this [`LoopSample::utilization`], a loop has no time for background work.
const SATURATED_UTILIZATION: f64 = 0.85;
/// A longer pass is a pause of the host, unless most passes are as long. The input then waits in a standing queue.
const STANDING_PASS_DURATION: Duration = Duration::from_millis(30);
/// A queue that has stood this long proves a shortage. Its first sample does not count, as it may be one pause.
const SHORTAGE_DURATION: Duration = Duration::from_secs(1);
/// A loop that gets this share of its calls' earlier CPU time may only be catching up, in larger and cheaper batches.
const CATCH_UP_SHARE: f64 = 0.75;
/// If its queue still stands after this time, calls have become dearer. Their cost doubles in each further such time.
const CATCH_UP_DURATION: Duration = Duration::from_secs(5);
/// The weight of one sample in a call's cost.
const COST_WEIGHT: f64 = 1.0 / 32.0;
/// The same in a saturated loop, whose larger batches show how little a call can cost.
const SATURATED_COST_WEIGHT: f64 = 1.0 / 3.0;

/// A node that has announced its starvation may be silent for this much longer. Moving its calls would add to its load.
pub const STARVED_INTERVAL: Duration = Duration::from_secs(2);

/// An event loop's load since the previous sample.
#[derive(Clone, Copy, Debug, Default)]
pub struct LoopSample {
    /// The share of wall time that was neither requested sleep nor a wait for input.
    pub utilization: f64,
    /// The share of wall time on a core.
    pub run_share: f64,
    /// The median duration of a pass, including the lateness of its wake-up.
    pub pass_duration: Duration,
    /// The mean duration without the host's pauses, each pass weighted by its length.
    pub mean_pass_duration: Duration,
}

impl LoopSample {
    /// Returns the utilization that the passes imply for a loop that mostly waits for input or a core.
    pub fn compute_pass_utilization(self) -> f64 {
        let pass_duration = self.mean_pass_duration.max(self.pass_duration);
        compute_batch_utilization(pass_duration, FIXED_PASS_DURATION)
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
}

/// The use of a node's cores, or of its quota.
#[derive(Clone, Debug, Default)]
struct CoreUsage {
    /// The load beside the role when calls were last too few to cause it, or the lowest since.
    foreign_core_count: f64,
    other_role_share: f64,
}

impl CoreUsage {
    fn measure_saturation(
        &mut self,
        plan: CpuPlan,
        call_count: usize,
        pass_saturation: f64,
        sample: MachineSample,
    ) -> f64 {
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
        let available_count =
            (sample.count_available_cores(pass_saturation)).max(f64::MIN_POSITIVE);
        let role_utilization = role_count / available_count;
        let shared_utilization =
            (role_count + other_role_count) / (available_count + other_role_count);
        (role_utilization / plan.core_utilization).max(shared_utilization / MAX_SHARED_UTILIZATION)
    }
}

/// The time for which a loop's queue has stood, and the CPU time that the loop got in it.
#[derive(Clone, Copy, Debug, Default)]
struct StandingQueue {
    duration: Duration,
    run_duration: Duration,
    /// The calls at its start.
    call_count: f64,
}

/// The calls that a gateway, controller or log replica has CPU for.
#[derive(Clone, Debug)]
pub struct CpuBudget {
    plan: CpuPlan,
    /// By the node's own CPU time, as a share of one core and of its quota.
    thread: LimitEstimator,
    /// By the idle time of its cores and the duration of its passes. Thousands of nearly idle loops
    /// can fill a machine, and none of them is late until it is full.
    machine: LimitEstimator,
    cores: CoreUsage,
    quota: CoreUsage,
    min_machine_limit: u32,
    min_thread_limit: u32,
    /// Moving averages of the run share and of the calls, while no queue stands.
    usual_load: (f64, f64),
    /// A sample and its calls. It counts only if no queue follows, because the loop may have fallen behind in it.
    previous_sample: Option<(LoopSample, f64)>,
    queue: Option<StandingQueue>,
    capacity: u32,
    loop_utilization: f64,
}

impl CpuBudget {
    /// Creates a budget without a limit.
    pub fn new(plan: CpuPlan) -> Self {
        Self {
            plan,
            thread: LimitEstimator::default(),
            machine: LimitEstimator::default(),
            cores: CoreUsage::default(),
            quota: CoreUsage::default(),
            min_machine_limit: MIN_NODE_LIMIT,
            min_thread_limit: MIN_NODE_LIMIT,
            usual_load: (0.0, 0.0),
            previous_sample: None,
            queue: None,
            capacity: u32::MAX,
            loop_utilization: 0.0,
        }
    }

    /// Records an interval in which the node had `call_count` calls.
    pub fn record_sample(
        &mut self,
        call_count: usize,
        event_loop: LoopSample,
        machine: Option<MachineSample>,
    ) {
        self.loop_utilization = event_loop.utilization;
        let [pass_utilization, planned_utilization] =
            [event_loop.pass_duration, self.plan.pass_duration]
                .map(|duration| compute_batch_utilization(duration, FIXED_PASS_DURATION));
        let pass_saturation = pass_utilization / planned_utilization;
        let quota = machine.and_then(MachineSample::build_quota_machine);
        let machine_saturation = [(&mut self.cores, machine), (&mut self.quota, quota)]
            .into_iter()
            .filter_map(|(usage, sample)| {
                Some(usage.measure_saturation(self.plan, call_count, pass_saturation, sample?))
            })
            .fold(pass_saturation, f64::max);
        (self.machine).record_sample(call_count as f64, machine_saturation);
        if let Some(sample) = machine {
            self.min_machine_limit = (MAX_MIN_LIMIT_COUNT * MIN_NODE_LIMIT)
                .div_ceil(sample.node_count.max(MAX_MIN_LIMIT_COUNT));
        }
        let quota_share = quota.map_or(0.0, |quota| quota.count_role_cores() / quota.core_count);
        let thread_saturation = (event_loop.run_share / self.plan.run_share)
            .max(quota_share / self.plan.core_utilization);
        (self.thread).record_sample(call_count as f64, thread_saturation);
        if call_count == 0 {
            // Otherwise an excess is not due to calls.
            self.min_thread_limit = match thread_saturation < 1.0 {
                true => MIN_THREAD_LIMIT,
                false => MIN_NODE_LIMIT,
            };
        }
        self.capacity =
            self.measure_capacity(call_count as f64, event_loop)
                .map_or(u32::MAX, |capacity| {
                    self.machine.record_shortage(self.plan.run_share * capacity);
                    (capacity as u32).max(MIN_NODE_LIMIT)
                });
    }

    /// Returns the capacity of a loop whose queue has stood for long enough to prove a shortage.
    fn measure_capacity(&mut self, call_count: f64, sample: LoopSample) -> Option<f64> {
        let (usual_run_share, usual_call_count) = &mut self.usual_load;
        let previous = self.previous_sample.take();
        if sample.pass_duration < STANDING_PASS_DURATION {
            self.queue = None;
            self.previous_sample = Some((sample, call_count));
            let (sample, call_count) = previous?;
            let weight = match sample.is_saturated() {
                true => SATURATED_COST_WEIGHT,
                false => COST_WEIGHT,
            };
            *usual_run_share += weight * (sample.run_share - *usual_run_share);
            *usual_call_count += weight * (call_count - *usual_call_count);
            return None;
        }
        // A loop that has been relieved of calls gets the time to catch up anew.
        let Some(queue) =
            (self.queue.as_mut()).filter(|queue| call_count >= CATCH_UP_SHARE * queue.call_count)
        else {
            self.queue = Some(StandingQueue {
                call_count,
                ..Default::default()
            });
            return None;
        };
        let duration = sample.pass_duration.max(ESTIMATE_INTERVAL);
        queue.duration += duration;
        queue.run_duration += duration.mul_f64(sample.run_share);
        let duration = queue.duration;
        let overdue_factor = (duration.div_duration_f64(CATCH_UP_DURATION) - 1.0).max(0.0);
        let capacity = self.estimate_capacity()? / overdue_factor.exp2();
        let is_proven = overdue_factor > 0.0 || capacity < CATCH_UP_SHARE * call_count;
        (duration >= SHORTAGE_DURATION && is_proven).then_some(capacity)
    }

    /// Returns the CPU time that the loop has had in its standing queue, divided by a call's earlier cost.
    pub fn estimate_capacity(&self) -> Option<f64> {
        let (queue, (run_share, call_count)) = (self.queue?, self.usual_load);
        let capacity = queue.run_duration.div_duration_f64(queue.duration) * call_count / run_share;
        capacity.is_finite().then_some(capacity)
    }

    /// Returns the node's [`crate::Budget::limit`].
    pub fn get_limit(&self) -> u32 {
        let queue = self.queue.filter(|queue| !queue.duration.is_zero());
        let queue_limit = queue.map_or(u32::MAX, |queue| queue.call_count as u32);
        (self
            .machine
            .get_limit()
            .min(queue_limit)
            .max(self.min_machine_limit))
        .min(self.get_thread_limit())
    }

    /// Returns the node's [`crate::Budget::capacity`].
    pub fn get_capacity(&self) -> u32 {
        self.capacity
    }

    /// Returns the share of the calls' load on this node's cores that is in other roles.
    pub fn get_other_role_share(&self) -> f64 {
        self.cores.other_role_share.max(self.quota.other_role_share)
    }

    /// Returns the limit by the node's own CPU time, which other processes do not disturb.
    pub fn get_thread_limit(&self) -> u32 {
        self.thread.get_limit().max(self.min_thread_limit)
    }

    /// Returns the event loop's latest [`LoopSample::utilization`].
    pub fn get_loop_utilization(&self) -> f64 {
        self.loop_utilization
    }

    /// Returns whether most passes of the last interval were long, so that input waits.
    pub fn has_standing_queue(&self) -> bool {
        self.queue.is_some()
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
            mean_pass_duration: self.passes.compute_mean(STANDING_PASS_DURATION),
            pass_duration: self.passes.take_median().unwrap_or_default(),
        })
    }
}
