//! The budget of a named agent's `reasoning` pool, which limits only that agent's calls.

use std::time::Duration;

use kiln_liveness::{Budget, ESTIMATE_INTERVAL, Resource};
use kiln_protocol::node::Stage;

use super::shortage::{FULL_UTILIZATION, KEPT_SAFETY_FACTOR, Shortage, compute_safe_load};

/// A call's need until it is measured: a hosted language model's requests take a quarter of the time.
const INITIAL_SLOTS_PER_CALL: f64 = 0.25;
/// The weight of that assumption, and of the measurements that an estimate averages.
const INITIAL_CALL_SECONDS: f64 = 50.0;
const WINDOW_CALL_SECONDS: f64 = 1000.0;
/// The standard deviations of the load that stay free. Under a twentieth of the requests then wait for a slot.
const SAFETY_FACTOR: f64 = 2.0;
/// Workers wait out an endpoint's rate limit one by one, which is no lasting loss of slots.
const MIN_SHORTAGE_DURATION: Duration = Duration::from_secs(8);

/// One named agent's pool, and this controller's calls in it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct AgentSample {
    /// The slots of the whole cluster.
    pub slot_count: f64,
    /// Running and queued requests of all controllers for each slot.
    pub utilization: f64,
    pub call_count: u32,
    pub established_count: u32,
    /// The requests of the established calls.
    pub established_request_count: f64,
}

pub(crate) struct AgentBudget {
    sample: AgentSample,
    slots_per_call: f64,
    /// The weight of `slots_per_call`.
    call_seconds: f64,
    /// The mean load that the pool serves without a queue.
    planned_load: f64,
    /// This controller's share of it.
    own_share: f64,
    shortage: Shortage,
}

impl Default for AgentBudget {
    fn default() -> Self {
        Self {
            sample: AgentSample::default(),
            slots_per_call: INITIAL_SLOTS_PER_CALL,
            call_seconds: INITIAL_CALL_SECONDS,
            planned_load: 0.0,
            own_share: 0.0,
            shortage: Shortage::default(),
        }
    }
}

impl AgentBudget {
    /// Call it every [`ESTIMATE_INTERVAL`].
    pub fn record_sample(&mut self, sample: AgentSample, planned_utilization: f64, own_share: f64) {
        self.planned_load = compute_safe_load(sample.slot_count, SAFETY_FACTOR)
            .min(planned_utilization * sample.slot_count);
        (self.sample, self.own_share) = (sample, own_share);
        if sample.established_count > 0 && sample.slot_count > 0.0 {
            let call_count = f64::from(sample.established_count);
            let call_seconds = call_count * ESTIMATE_INTERVAL.as_secs_f64();
            self.call_seconds = (self.call_seconds + call_seconds).min(WINDOW_CALL_SECONDS);
            let running_count = sample.established_request_count / sample.utilization.max(1.0);
            let error = running_count / call_count - self.slots_per_call;
            // A full pool shows only a lower bound of the need.
            if error > 0.0 || sample.utilization < FULL_UTILIZATION {
                self.slots_per_call += error * (call_seconds / self.call_seconds).min(1.0);
            }
        }
        let capacity = own_share * compute_safe_load(sample.slot_count, KEPT_SAFETY_FACTOR)
            / self.slots_per_call;
        (self.shortage).record_sample(capacity, sample.call_count.into(), sample.utilization);
    }

    /// Counts a call that was admitted since the last sample.
    pub fn add_call(&mut self) {
        self.sample.call_count += 1;
    }

    /// Returns the agent's calls that the whole cluster admits, and the capacity of this controller.
    pub fn get_budget(&self) -> Budget {
        let limit = (self.planned_load / self.slots_per_call).ceil() as u32;
        Budget {
            capacity: self.shortage.get_capacity(MIN_SHORTAGE_DURATION),
            ..Budget::new(Resource::Pool(Stage::Reasoning), limit)
        }
    }

    /// Returns whether another call fits. A new call's load appears late, and is at first above the mean.
    pub fn has_room(&self) -> bool {
        let new_count = self.sample.call_count - self.sample.established_count;
        let load = f64::from(self.sample.established_count) * self.slots_per_call
            + f64::from(new_count) * self.slots_per_call.max(INITIAL_SLOTS_PER_CALL);
        self.sample.call_count == 0
            || load + self.slots_per_call / 2.0 < self.own_share * self.planned_load
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers calls for `duration_s` to one of three controllers, and returns how many it then has.
    fn offer_calls(slot_count: f64, slots_per_call: f64, duration_s: usize) -> u32 {
        let (mut budget, mut call_counts) = (AgentBudget::default(), vec![0; 80]);
        for _ in 0..duration_s * 4 {
            let established_count = call_counts[call_counts.len() - 80];
            let sample = AgentSample {
                slot_count,
                utilization: 0.0,
                call_count: *call_counts.last().unwrap(),
                established_count,
                established_request_count: f64::from(established_count) * slots_per_call,
            };
            budget.record_sample(sample, 0.85, 1.0 / 3.0);
            while budget.has_room() {
                budget.add_call();
            }
            call_counts.push(budget.sample.call_count);
        }
        *call_counts.last().unwrap()
    }

    #[test]
    fn small_pool_keeps_more_of_its_slots_free() {
        assert_eq!(offer_calls(1.0, 0.25, 60), 1);
        assert_eq!(offer_calls(24.0, 0.25, 60), 21);
        assert_eq!(offer_calls(900.0, 0.25, 60), 1020);
    }

    #[test]
    fn limit_rises_only_as_the_calls_show_their_load() {
        assert_eq!(offer_calls(24.0, 0.1, 19), 21);
        assert!((50..=54).contains(&offer_calls(24.0, 0.1, 300)));
    }
}
