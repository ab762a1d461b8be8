//! The gateway's own limits on new calls. The controllers decide on the cluster's capacity.

use std::time::Duration;

use kiln_liveness::{CpuBudget, CpuPlan, Load, LoopSample, MachineSample};
use kiln_protocol::Timestamp;

use crate::Settings;

/// A single pass of 40 ms is heard as stutter.
const CPU_PLAN: CpuPlan = CpuPlan {
    run_share: 0.7,
    pass_duration: Duration::from_millis(5),
    core_utilization: 0.7,
};
/// Below this measured load, a slower machine is no reason to pass a call on.
const MIN_MEASURED_LOAD: f64 = 0.6;
/// Callers who are not admitted may fill the limit up to this share. The rest is for moving calls.
const MAX_LOCAL_LOAD: f64 = 0.8;
/// They may always have this share of the limit, because [`CPU_PLAN`] leaves that much idle.
const MIN_LOCAL_SHARE: f64 = 0.3;

pub(crate) struct Admission {
    pub cpu: CpuBudget,
    configured_limit: u32,
    max_calls_per_second: u32,
    rate_window_start: Timestamp,
    rate_window_call_count: u32,
}

impl Admission {
    pub fn new(settings: &Settings) -> Self {
        Self {
            cpu: CpuBudget::new(CPU_PLAN),
            configured_limit: settings.max_calls as u32,
            max_calls_per_second: settings.max_calls_per_second,
            rate_window_start: Timestamp::ZERO,
            rate_window_call_count: 0,
        }
    }

    /// Records an interval in which `call_count` calls had media.
    pub fn record_sample(
        &mut self,
        call_count: usize,
        event_loop: LoopSample,
        machine: Option<MachineSample>,
    ) {
        self.cpu.record_sample(call_count, event_loop, machine);
    }

    pub fn compute_load(&self, call_count: usize) -> Load {
        Load {
            call_count: call_count as u32,
            limit: self.configured_limit.min(self.cpu.get_limit()),
        }
    }

    /// Returns whether another caller who is not admitted fits. `call_count` includes `local_count` such callers.
    pub fn has_local_room(&self, call_count: usize, local_count: usize) -> bool {
        let load = self.compute_load(call_count);
        load.compute_ratio() < MAX_LOCAL_LOAD
            || (local_count as f64) < MIN_LOCAL_SHARE * f64::from(load.limit)
                && load.compute_ratio() < 1.0 + MIN_LOCAL_SHARE
                && load.call_count < self.configured_limit
    }

    /// Returns the load by which new calls are spread. It leaves out the noisy limits of shared
    /// cores, by which every gateway that a carrier tries could pass a call on.
    pub fn compute_balancing_load(&self, call_count: usize) -> f64 {
        let [configured_load, measured_load] = [self.configured_limit, self.cpu.get_thread_limit()]
            .map(|limit| call_count as f64 / f64::from(limit));
        configured_load.max(measured_load * f64::from(measured_load >= MIN_MEASURED_LOAD))
    }

    /// Returns the load by which controllers move calls. A move interrupts its call, so only a
    /// gateway that cannot serve its calls shows an excess.
    pub fn report_load(&self, call_count: usize) -> Load {
        let mut load = self.compute_load(call_count);
        load.limit = load.limit.max(load.call_count.min(self.cpu.get_capacity()));
        load
    }

    /// Counts a new call, and returns whether it is within `max_calls_per_second`.
    pub fn check_call_rate(&mut self, now: Timestamp) -> bool {
        if now - self.rate_window_start >= Duration::from_secs(1) {
            (self.rate_window_start, self.rate_window_call_count) = (now, 0);
        }
        self.rate_window_call_count += 1;
        self.rate_window_call_count <= self.max_calls_per_second
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_loop_sample(utilization: f64) -> LoopSample {
        LoopSample {
            utilization,
            run_share: utilization,
            ..Default::default()
        }
    }

    #[test]
    fn calls_do_not_creep_past_the_limit_when_the_utilization_dips() {
        let (mut admission, mut call_count) = (Admission::new(&Settings::default()), 0);
        for noise in [1.0, 0.6, 1.1, 1.0, 0.7, 1.2].repeat(100) {
            let sample = build_loop_sample(noise * call_count as f64 / 1000.0);
            admission.cpu.record_sample(call_count, sample, None);
            call_count += admission
                .compute_load(call_count)
                .compute_headroom()
                .min(20) as usize;
        }
        assert!((690..=760).contains(&call_count), "{call_count}");
    }

    #[test]
    fn calls_move_only_from_a_gateway_that_cannot_serve_them() {
        let mut admission = Admission::new(&Settings::default());
        let starved_sample = LoopSample {
            pass_duration: Duration::from_millis(100),
            ..build_loop_sample(0.2)
        };
        for (sample_count, sample, expected_limit) in [
            (200, build_loop_sample(0.8), 500),
            (1, starved_sample, 500),
            (4, starved_sample, 125),
        ] {
            (0..sample_count).for_each(|_| admission.record_sample(500, sample, None));
            let limit = admission.report_load(500).limit;
            assert!(limit.abs_diff(expected_limit) <= 1, "limit {limit}");
        }
    }

    #[test]
    fn surge_rings_only_up_to_the_measured_limit() {
        let mut admission = Admission::new(&Settings::default());
        (0..12).for_each(|_| admission.record_sample(200, build_loop_sample(0.3), None));
        assert!((466..=620).contains(&admission.compute_load(200).limit));
    }

    #[test]
    fn nearly_full_core_stops_admission_before_the_event_loop_shows_it() {
        let mut admission = Admission::new(&Settings::default());
        for _ in 0..20 {
            let machine = MachineSample {
                core_count: 1.0,
                idle_core_count: 0.12,
                process_core_count: 0.11,
                node_count: 6,
                quota: None,
            };
            admission
                .cpu
                .record_sample(115, build_loop_sample(0.33), Some(machine));
        }
        assert_eq!(admission.compute_load(115).compute_headroom(), 0);
        assert_eq!(admission.report_load(115).limit, 115);
    }

    #[test]
    fn full_gateway_still_has_room_for_the_overflow_policy() {
        let mut admission = Admission::new(&Settings::default());
        (0..200).for_each(|_| admission.record_sample(1000, build_loop_sample(0.7), None));
        for (admitted_count, expected_count) in [(200, 600), (700, 300), (1000, 300), (1200, 100)] {
            let local_count =
                (0..).find(|count| !admission.has_local_room(admitted_count + count, *count));
            assert!(
                local_count.unwrap().abs_diff(expected_count) <= 15,
                "{admitted_count}: {local_count:?}"
            );
        }
    }

    #[test]
    fn call_rate_is_limited_in_each_second() {
        let mut admission = Admission::new(&Settings {
            max_calls_per_second: 2,
            ..Settings::default()
        });
        let decisions = [0, 1, 999, 1000]
            .map(|time_ms| admission.check_call_rate(Timestamp::from_millis(time_ms)));
        assert_eq!(decisions, [true, true, false, true]);
    }
}
