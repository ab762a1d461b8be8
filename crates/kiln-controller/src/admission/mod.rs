//! Decides whether a new call is accepted, and when it is answered.
//!
//! Each resource estimates the calls that it can serve, and the cluster's limit is the lowest.
//! Controllers share the cluster's headroom and its admission rate in proportion to their own limits.

mod agent_pools;
mod cpu_shortage;
mod pools;
mod reservations;
mod reserve;
mod shortage;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use kiln_liveness::{
    Budget, CpuBudget, CpuPlan, ESTIMATE_INTERVAL, Load, LoopSample, MachineSample, Resource,
};
use kiln_protocol::Timestamp;
use kiln_protocol::ingest::ClientReport;

pub(crate) use self::agent_pools::{AgentBudget, AgentSample};
use self::cpu_shortage::CpuShortage;
use self::pools::PoolLimits;
pub(crate) use self::pools::{ControllerCounts, PoolSample, PoolSamples};
pub(crate) use self::reservations::Reservations;
use crate::settings::AdmissionSettings;
use kiln_media::Route;

/// A caller's replacement often arrives before the hang-up, so a cluster without slack would refuse
/// calls at its rating.
const RATING_FACTOR: f64 = 1.01;
/// A controller may have this multiple of its equal share, which covers the loss of a zone.
const SHARE_FACTOR: f64 = 1.5;
/// Calls that start together take their turns together, so an empty cluster fills in this time.
const FILL_DURATION: Duration = Duration::from_secs(25);
/// A controller may answer this many calls a second, and this many at once. So few are no burst.
const MIN_ANSWER_RATE: f64 = 10.0;
const MIN_TOKEN_LIMIT: f64 = 32.0;
/// A call is refused at once if it would ring for longer.
const MAX_EXPECTED_RING: Duration = Duration::from_millis(4500);
/// A ringing call is refused after this time, because the limit has fallen since it arrived.
const RING_TIMEOUT: Duration = Duration::from_secs(5);
const CPU_PLAN: CpuPlan = CpuPlan {
    run_share: 0.8,
    pass_duration: Duration::from_millis(7),
    core_utilization: 0.7,
};
/// The share of a call's CPU cost that starts with its first turn, in a controller and in the other roles.
const CONTROLLER_DELAYED_SHARE: f64 = 0.2;
const OTHER_ROLE_DELAYED_SHARE: f64 = 0.75;
/// The backlogs of shed calls are logged at least at this rate, and at most at this multiple of the answer rate.
const MIN_BACKLOG_RATE: f64 = 0.5;
const MAX_BACKLOG_RATE_FACTOR: f64 = 8.0;
/// Takeovers are accepted up to this multiple of the rating, which bounds memory.
const TAKEOVER_FACTOR: usize = 8;
const MIN_TAKEOVER_LIMIT: usize = 1024;

/// Why a new call is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    Draining,
    /// A stage has no worker, or the fixed prompts are not synthesized yet.
    NotReady,
    /// The log lacks a quorum, CPU or disk space.
    Log,
    Capacity,
    Utilization,
    Cpu,
    Rate,
    /// The audio of shed calls is not logged yet.
    Backlog,
}

impl Refusal {
    pub const NAMES: [&str; 8] = [
        "draining",
        "not_ready",
        "log",
        "capacity",
        "utilization",
        "cpu",
        "rate",
        "backlog",
    ];
}

impl From<Resource> for Refusal {
    fn from(resource: Resource) -> Self {
        match resource {
            Resource::Rating => Self::Capacity,
            Resource::ControllerCpu | Resource::GatewayCpu => Self::Cpu,
            Resource::Log => Self::Log,
            Resource::Pool(_) | Resource::WorkerCpu => Self::Utilization,
        }
    }
}

/// An `Open` that is accepted and not answered yet. Nothing has been logged for it.
pub(crate) struct RingingCall {
    pub route: Route,
    pub open: kiln_protocol::ingest::Open,
    pub agent: crate::agents::CallAgent,
    pub arrived_at: Timestamp,
}

pub(crate) struct Admission {
    pub settings: AdmissionSettings,
    pub reservations: Reservations,
    /// Oldest first.
    pub ringing_calls: VecDeque<RingingCall>,
    cpu: CpuBudget,
    cpu_shortage: CpuShortage,
    /// This controller's share of the calls that would fill its machine. It is too rough for a limit,
    /// but keeps a machine from filling faster than its calls' load appears.
    machine_capacity: f64,
    pools: PoolLimits,
    log_limit: u32,
    /// What the clients say about the other controllers.
    cluster: Option<ClientReport>,
    /// How many calls, ringing or answered, this controller may have, and what limits that.
    quota: (u32, Refusal),
    /// This controller's share of the calls that the cluster answers in a second.
    answer_rate: f64,
    token_count: f64,
    refilled_at: Timestamp,
    next_estimate_at: Timestamp,
}

impl Admission {
    pub fn new(settings: AdmissionSettings, now: Timestamp) -> Self {
        Self {
            reservations: Reservations::default(),
            ringing_calls: VecDeque::new(),
            cpu: CpuBudget::new(CPU_PLAN),
            cpu_shortage: CpuShortage::default(),
            machine_capacity: f64::INFINITY,
            pools: PoolLimits::new(&settings),
            log_limit: u32::MAX,
            cluster: None,
            quota: (0, Refusal::NotReady),
            answer_rate: MIN_ANSWER_RATE,
            token_count: MIN_TOKEN_LIMIT,
            refilled_at: now,
            next_estimate_at: now,
            settings,
        }
    }

    pub fn count_controllers(&self) -> ControllerCounts {
        ControllerCounts {
            connected: self.count_connected_controllers(),
            rated: self.count_rated_controllers(),
        }
    }

    fn count_connected_controllers(&self) -> u32 {
        self.cluster
            .map_or(self.settings.controller_count, |report| {
                report.controller_count
            })
    }

    fn count_rated_controllers(&self) -> u32 {
        self.settings
            .controller_count
            .max(self.count_connected_controllers())
    }

    fn compute_rated_limit(&self) -> f64 {
        RATING_FACTOR
            * f64::from(self.settings.rated_call_count)
            * f64::from(self.count_rated_controllers())
    }

    /// The others can hold the whole rating without any one controller, or any third of them.
    fn compute_configured_limit(&self) -> f64 {
        let controller_count = f64::from(self.count_rated_controllers());
        let survivor_count = (controller_count / SHARE_FACTOR).min(controller_count - 1.0);
        self.compute_rated_limit() / survivor_count.max(1.0)
    }

    /// Returns this controller's calls, including those that ring, and its own limit.
    pub fn get_load(&self) -> Load {
        Load {
            call_count: self.reservations.count + self.ringing_calls.len() as u32,
            limit: (self.compute_configured_limit().ceil() as u32).min(self.cpu.get_limit()),
        }
    }

    fn estimate_machine_capacity(&self, sample: MachineSample) -> f64 {
        let cores_per_call = ((sample.core_count - sample.idle_core_count).max(0.0)
            / f64::from(self.reservations.count))
        .min(self.settings.cores_per_new_call * f64::from(sample.node_count));
        self.settings.planned_utilization * sample.core_count / cores_per_call
    }

    pub fn record_cpu_sample(&mut self, event_loop: LoopSample, machine: Option<MachineSample>) {
        let machine = machine.filter(|_| self.settings.cores_per_new_call > 0.0);
        if let Some(sample) = machine {
            self.machine_capacity = (std::iter::once(sample).chain(sample.build_quota_machine()))
                .map(|sample| self.estimate_machine_capacity(sample))
                .fold(f64::INFINITY, f64::min);
        }
        // Close to the rating, the rating itself bounds the load that has yet to appear.
        let call_count = f64::from(self.reservations.count);
        let delayed_share = (CONTROLLER_DELAYED_SHARE
            + (OTHER_ROLE_DELAYED_SHARE - CONTROLLER_DELAYED_SHARE)
                * self.cpu.get_other_role_share())
        .min(1.0 - call_count / f64::from(self.settings.rated_call_count))
        .max(0.0);
        let weighted_count = call_count - delayed_share * self.reservations.new_count;
        (self.cpu).record_sample(weighted_count as usize, event_loop, machine);
        let (call_count, estimate) = (self.reservations.count, self.cpu.estimate_capacity());
        (self.cpu_shortage).record_sample(call_count, event_loop.pass_duration, estimate);
    }

    /// Returns whether the event loop must give up optional work, before it sheds calls.
    pub fn is_loop_late(&self) -> bool {
        self.cpu_shortage.is_loop_late()
    }

    /// Returns whether moving calls here would not help them.
    pub fn is_loop_busy(&self) -> bool {
        self.cpu.has_standing_queue() || self.reservations.count >= self.cpu.get_limit()
    }

    pub fn is_estimate_due(&self, now: Timestamp) -> bool {
        now >= self.next_estimate_at
    }

    pub fn record_pool_samples(&mut self, pools: &PoolSamples, now: Timestamp) {
        self.next_estimate_at = now + ESTIMATE_INTERVAL;
        self.reservations.update_ages(now);
        let own_share = f64::from(self.get_load().call_count.max(1))
            / f64::from(self.compute_cluster_load().call_count.max(1));
        self.pools
            .record_samples(pools, &self.reservations, own_share);
    }

    /// Returns this controller's share of a limit that holds for the whole cluster.
    pub fn compute_share(&self) -> f64 {
        f64::from(self.get_load().limit) / f64::from(self.compute_cluster_load().limit)
    }

    fn compute_cluster_load(&self) -> Load {
        let own_load = self.get_load();
        match self.cluster {
            Some(report) => [own_load, report.other_controllers.into()]
                .into_iter()
                .sum(),
            // Without a report, the others are assumed to be like this one.
            None => std::iter::repeat_n(own_load, self.settings.controller_count as usize).sum(),
        }
    }

    /// Lists what each resource can serve, in calls of the whole cluster.
    pub fn list_budgets(&self) -> impl Iterator<Item = Budget> {
        let budgets = [
            (Resource::Rating, self.compute_rated_limit().ceil() as u32),
            (Resource::ControllerCpu, self.compute_cluster_load().limit),
            (Resource::Log, self.log_limit),
            (Resource::WorkerCpu, self.pools.get_cpu_limit()),
        ];
        (budgets.into_iter())
            .map(|(resource, limit)| Budget::new(resource, limit))
            .chain(self.pools.list_budgets(self.settings.planned_utilization))
    }

    /// Returns the calls that the whole cluster can serve, and the resource that limits them.
    pub fn compute_cluster_limit(&self) -> (u32, Refusal) {
        let budget = (self.list_budgets())
            .min_by_key(|budget| budget.limit)
            .expect("the rating always has a budget");
        (budget.limit, budget.resource.into())
    }

    /// Returns the lowest proven capacity, in calls of this controller.
    pub fn find_shortage(&self) -> Option<Budget> {
        let own_load = self.get_load();
        let cpu = Budget {
            capacity: self.cpu_shortage.get_capacity(),
            ..Budget::new(Resource::ControllerCpu, own_load.limit)
        };
        let pools = self.pools.list_budgets(self.settings.planned_utilization);
        (pools.chain([cpu]))
            .filter(|budget| (1..self.reservations.count).contains(&budget.capacity))
            .min_by_key(|budget| budget.capacity)
    }

    /// Returns how many backlogs of shed calls may be logged in a second: one for each call that would fit.
    pub fn compute_backlog_rate(&self) -> f64 {
        let headroom = self.quota.0.saturating_sub(self.reservations.count);
        f64::from(headroom).clamp(MIN_BACKLOG_RATE, MAX_BACKLOG_RATE_FACTOR * self.answer_rate)
    }

    /// Takes this controller's share of the cluster's headroom and rate. The quota changes only
    /// with a new `report`, so that controllers which admit at the same time do not exceed the limit.
    pub fn update_quota(&mut self, report: Option<ClientReport>, log_limit: u32) {
        (self.cluster, self.log_limit) = (report, log_limit);
        let (own_load, cluster_load) = (self.get_load(), self.compute_cluster_load());
        let (limit, refusal) = self.compute_cluster_limit();
        let share = self.compute_share();
        let headroom = f64::from(limit) - f64::from(cluster_load.call_count);
        let quota = (f64::from(own_load.call_count) + share * headroom).ceil() as u32;
        self.quota = if quota <= own_load.limit {
            (quota, refusal)
        } else {
            (own_load.limit, Refusal::Cpu)
        };
        // The other limits are far too low early in a ramp, and rise ahead of one that fits.
        let pool_limit = (self.pools)
            .list_budgets(self.settings.planned_utilization)
            .fold(self.compute_rated_limit(), |lowest, budget| {
                lowest.min(budget.limit.into())
            });
        let capacity = (share * pool_limit).min(self.machine_capacity);
        self.answer_rate = (capacity / FILL_DURATION.as_secs_f64()).max(MIN_ANSWER_RATE);
    }

    pub fn get_quota(&self) -> u32 {
        self.quota.0
    }

    /// Returns how many more calls may ring.
    pub fn count_free_slots(&self) -> Result<u32, Refusal> {
        let ring_limit = self.token_count + self.answer_rate * MAX_EXPECTED_RING.as_secs_f64();
        let ring_headroom = (ring_limit as u32).saturating_sub(self.ringing_calls.len() as u32);
        match (
            self.quota.0.saturating_sub(self.get_load().call_count),
            ring_headroom,
        ) {
            (0, _) => Err(self.quota.1),
            (_, 0) => Err(Refusal::Rate),
            (headroom, _) => Ok(headroom.min(ring_headroom)),
        }
    }

    /// Returns the oldest ringing call if it may be answered now, or has rung for too long.
    pub fn poll_ringing_call(
        &mut self,
        now: Timestamp,
    ) -> Option<(RingingCall, Result<(), Refusal>)> {
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        let token_limit =
            (self.answer_rate * ESTIMATE_INTERVAL.as_secs_f64() + 1.0).max(MIN_TOKEN_LIMIT);
        self.token_count =
            (self.token_count + self.answer_rate * elapsed.as_secs_f64()).min(token_limit);
        let result = if now - self.ringing_calls.front()?.arrived_at >= RING_TIMEOUT {
            Err(self.count_free_slots().err().unwrap_or(Refusal::Rate))
        } else if self.token_count >= 1.0 && self.reservations.count < self.compute_ringing_quota()
        {
            self.token_count -= 1.0;
            Ok(())
        } else {
            return None;
        };
        Some((self.ringing_calls.pop_front()?, result))
    }

    pub fn get_takeover_limit(&self) -> usize {
        (self.settings.rated_call_count as usize * TAKEOVER_FACTOR).max(MIN_TAKEOVER_LIMIT)
    }
}
