//! Decides whether a new call is admitted.

mod cpu;
mod demand;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::Duration;

use kiln_protocol::Timestamp;

use self::cpu::CpuLoad;
pub use self::cpu::CpuSample;
use self::demand::SlotDemand;
pub(crate) use self::demand::{PoolSample, PoolSamples};
use crate::settings::AdmissionSettings;

/// The call limit exceeds the rating by one call in this many. A caller's replacement often arrives
/// before her hang-up, or at another controller, so a cluster without slack refuses calls at its rating.
const CALLS_PER_SLACK_SLOT: u32 = 200;
/// Takeovers are accepted up to this multiple of the rating, which bounds memory.
const TAKEOVER_FACTOR: usize = 8;
const MIN_TAKEOVER_LIMIT: usize = 1024;
/// The ages, in seconds, between which a call's CPU cost rises: its first turn, after the greeting.
const COST_RISE_AGES_S: Range<f64> = 7.0..14.0;
/// From this age, a call's use of the workers is typical of the rest of the call.
const ESTABLISHED_AGE: Duration = Duration::from_secs(20);
/// This many calls use too little CPU for their refusal to help the others.
const MIN_CPU_LIMIT: u32 = 128;

/// Why a new call is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    Draining,
    /// A stage has no worker, or the fixed prompts are not synthesized yet.
    NotReady,
    /// No log group has a quorum and disk capacity.
    Log,
    Capacity,
    Utilization,
    Cpu,
}

impl Refusal {
    pub const NAMES: [&str; 6] = [
        "draining",
        "not_ready",
        "log",
        "capacity",
        "utilization",
        "cpu",
    ];
}

/// Counts reservations. Each is taken when its call is accepted, so a burst cannot overshoot the limit.
pub(crate) struct Admission {
    settings: AdmissionSettings,
    reserved_count: u32,
    /// The start of each call index's reservation; `Timestamp::MAX` without one.
    reservation_times: Vec<Timestamp>,
    /// The reservations, each weighted by the part of its rise in CPU cost that is still to come.
    new_call_count: f64,
    demand: SlotDemand,
    cpu: CpuLoad,
    last_pass_at: Timestamp,
    next_pass_at: Timestamp,
}

impl Admission {
    pub fn new(settings: AdmissionSettings, now: Timestamp) -> Self {
        Self {
            reserved_count: 0,
            reservation_times: Vec::new(),
            new_call_count: 0.0,
            demand: SlotDemand::new(&settings),
            cpu: CpuLoad::new(),
            last_pass_at: now,
            next_pass_at: now,
            settings,
        }
    }

    pub fn get_rated_count(&self) -> u32 {
        self.settings.rated_call_count
    }

    pub fn get_load(&self) -> kiln_liveness::Load {
        kiln_liveness::Load {
            call_count: self.reserved_count,
            limit: (self.get_rated_count() * 3).div_ceil(2) + 1,
        }
    }

    pub fn get_reserved_count(&self) -> u32 {
        self.reserved_count
    }

    pub fn reserve_slot(&mut self, call_index: usize, now: Timestamp) {
        if self.reservation_times.len() <= call_index {
            self.reservation_times
                .resize(call_index + 1, Timestamp::MAX);
        }
        self.reservation_times[call_index] = now;
        self.reserved_count += 1;
        self.new_call_count += 1.0;
    }

    /// Ends the call's reservation, if it has one.
    pub fn release_slot(&mut self, call_index: usize) {
        if let Some(time) = self.reservation_times.get_mut(call_index) {
            self.reserved_count -=
                u32::from(std::mem::replace(time, Timestamp::MAX) != Timestamp::MAX);
        }
    }

    /// Returns whether the call's requests count in a [`PoolSample`].
    pub fn is_established(&self, call_index: usize, now: Timestamp) -> bool {
        self.reservation_times
            .get(call_index)
            .is_some_and(|time| *time < now - ESTABLISHED_AGE)
    }

    /// Ages the reservations and records the pools' `samples`, which are taken every `interval`.
    pub fn update_limits(&mut self, samples: &PoolSamples, interval: Duration, now: Timestamp) {
        let Range { start, end } = COST_RISE_AGES_S;
        let (mut new_call_count, mut established_count) = (0.0, 0);
        for time in self.reservation_times.iter().filter(|time| **time <= now) {
            let age = now - *time;
            if age > ESTABLISHED_AGE {
                established_count += 1;
            } else {
                new_call_count += ((end - age.as_secs_f64()) / (end - start)).clamp(0.0, 1.0);
            }
        }
        self.new_call_count = new_call_count;
        self.demand
            .record_samples(samples, established_count, interval);
    }

    pub fn record_cpu_sample(&mut self, sample: CpuSample) {
        if self.settings.cores_per_new_call > 0.0 {
            self.cpu.record_sample(sample);
        }
    }

    /// Records a pass of the event loop that started at `now`.
    pub fn record_pass(&mut self, now: Timestamp, next_pass_at: Timestamp) {
        self.cpu
            .record_pass(now - self.last_pass_at, now - self.next_pass_at);
        (self.last_pass_at, self.next_pass_at) = (now, next_pass_at.max(now));
    }

    /// Returns whether the calls that are already admitted lack CPU.
    pub fn is_starved(&self) -> bool {
        self.cpu.is_loop_late() || self.cpu.spare_core_count < 0.0
    }

    /// Returns the lowest limit on reservations, and its cause.
    pub fn compute_limit(&self) -> (u32, Refusal) {
        let rated_count = self.get_rated_count();
        let rated_limit = rated_count + rated_count.div_ceil(CALLS_PER_SLACK_SLOT);
        let pool_limit = self.demand.saturating_call_count * self.settings.planned_utilization;
        let cpu_limit = if self.is_starved() {
            0.0
        } else {
            f64::from(self.reserved_count) - self.new_call_count
                + self.cpu.spare_core_count
                    / (self.settings.cores_per_new_call * self.cpu.reservation_factor)
        };
        let limits = [
            (rated_limit, Refusal::Capacity),
            (pool_limit.ceil() as u32, Refusal::Utilization),
            ((cpu_limit as u32).max(MIN_CPU_LIMIT), Refusal::Cpu),
        ];
        let lowest = limits.into_iter().min_by_key(|(limit, _)| *limit);
        lowest.expect("`limits` is not empty")
    }

    /// Returns how many new calls may be admitted, given the `utilization` of the busiest pool.
    pub fn count_free_slots(&self, utilization: f64) -> Result<u32, Refusal> {
        let (limit, refusal) = self.compute_limit();
        if self.reserved_count >= limit {
            Err(refusal)
        } else if utilization >= self.settings.max_utilization {
            Err(Refusal::Utilization)
        } else {
            Ok(limit - self.reserved_count)
        }
    }

    pub fn get_takeover_limit(&self) -> usize {
        (self.get_rated_count() as usize * TAKEOVER_FACTOR).max(MIN_TAKEOVER_LIMIT)
    }
}
