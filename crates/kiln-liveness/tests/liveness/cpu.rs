use std::time::Duration;

use kiln_liveness::{
    CpuBudget, CpuPlan, LoopMeter, LoopSample, MIN_NODE_LIMIT, MachineSample, QuotaSample,
};
use kiln_protocol::Timestamp;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const PLAN: CpuPlan = CpuPlan {
    run_share: 0.9,
    pass_duration: Duration::from_millis(10),
    core_utilization: 0.8,
};
const OFFERED_CALL_COUNT: usize = 600;
const FIXED_CORE_COUNT: f64 = 0.02;
const CORES_PER_CALL: f64 = 0.0005;

/// Offers a ramp of 30 s, and returns the calls that are admitted by its end.
fn offer_calls(build_samples: impl Fn(f64) -> (LoopSample, Option<MachineSample>)) -> usize {
    offer_ramp(OFFERED_CALL_COUNT / 120, build_samples)
}

fn offer_ramp(
    calls_per_sample: usize,
    build_samples: impl Fn(f64) -> (LoopSample, Option<MachineSample>),
) -> usize {
    let (mut limit, mut call_count) = (CpuBudget::new(PLAN), 0_usize);
    for _ in 0..120 {
        let (event_loop, machine) = build_samples(call_count as f64);
        limit.record_sample(call_count, event_loop, machine);
        call_count = (limit.get_limit() as usize).clamp(call_count, call_count + calls_per_sample);
    }
    call_count
}

/// Returns the calls of one of six nodes, of which `sharing_count` share `core_count` cores with other programs.
fn fill_cores(core_count: u32, other_core_count: f64, sharing_count: f64) -> usize {
    offer_calls(|call_count| {
        let process_core_count = FIXED_CORE_COUNT + CORES_PER_CALL * call_count;
        let busy_core_count = other_core_count + sharing_count * process_core_count;
        let sample = MachineSample {
            core_count: core_count.into(),
            idle_core_count: (f64::from(core_count) - busy_core_count).max(0.0),
            process_core_count,
            node_count: 6,
            quota: None,
        };
        (LoopSample::default(), Some(sample))
    })
}

#[test]
fn nodes_on_a_shared_core_leave_a_fifth_of_their_cpu_time_idle() {
    for available_core_count in [0.4, 0.8, 1.0] {
        let call_count = fill_cores(1, 1.0 - available_core_count, 6.0);
        let utilization =
            6.0 * (FIXED_CORE_COUNT + CORES_PER_CALL * call_count as f64) / available_core_count;
        assert!(
            (0.75..0.83).contains(&utilization),
            "available_core_count {available_core_count}, utilization {utilization}"
        );
    }
}

#[test]
fn late_nodes_on_a_small_share_of_a_core_keep_their_headroom() {
    let available_core_count = 0.15;
    let count_role_cores = |call_count| 6.0 * CORES_PER_CALL * call_count;
    let call_count = offer_ramp(1, |call_count| {
        let utilization = f64::min(count_role_cores(call_count) / available_core_count, 0.99);
        let event_loop = LoopSample {
            pass_duration: Duration::from_millis(3).div_f64(1.0 - 0.5 * utilization),
            ..Default::default()
        };
        let sample = MachineSample {
            core_count: 1.0,
            idle_core_count: (1.0 - utilization) * available_core_count,
            process_core_count: utilization * available_core_count / 6.0,
            node_count: 6,
            quota: None,
        };
        (event_loop, Some(sample))
    });
    assert!((32..50).contains(&call_count), "call_count {call_count}");
}

#[test]
fn other_programs_and_nodes_on_other_cores_refuse_no_call_that_fits() {
    assert_eq!(fill_cores(16, 16.0, 6.0), OFFERED_CALL_COUNT);
    assert_eq!(fill_cores(1, 0.0, 1.0), OFFERED_CALL_COUNT);
}

#[test]
fn ramp_to_85_percent_of_eight_shared_cores_is_not_slowed() {
    assert_eq!(fill_cores(8, 0.0, 21.25), OFFERED_CALL_COUNT);
}

#[test]
fn event_loop_limits_calls_by_its_cpu_time_and_by_late_passes() {
    // With a CPU quota the cores are idle, and only the passes show the shortage.
    for (cpu_quota, max_call_count, expected) in
        [(1.0, 1000.0, 600..=600), (0.25, 500.0, 345..=355)]
    {
        let call_count = offer_calls(|call_count| {
            let utilization = call_count / max_call_count;
            let sample = LoopSample {
                utilization,
                run_share: cpu_quota * utilization,
                pass_duration: Duration::from_millis(3).div_f64(1.0 - utilization),
                ..Default::default()
            };
            (sample, None)
        });
        assert!(expected.contains(&call_count), "call_count {call_count}");
    }
    let build_samples = |call_count| {
        let run_share = call_count / 500.0;
        (
            LoopSample {
                run_share,
                ..Default::default()
            },
            None,
        )
    };
    assert!((450..=451).contains(&offer_calls(build_samples)));
}

#[test]
fn late_loop_with_few_calls_keeps_a_minimum_limit() {
    let mut limit = CpuBudget::new(PLAN);
    let sample = LoopSample {
        utilization: 1.0,
        run_share: 0.1,
        pass_duration: Duration::from_millis(100),
        ..Default::default()
    };
    (0..40).for_each(|_| limit.record_sample(3, sample, None));
    assert_eq!(limit.get_limit(), MIN_NODE_LIMIT);
    assert!(limit.has_standing_queue());
}

#[test]
#[should_panic(expected = "a starved node admits more calls")]
fn known_issue_starved_node_admits_no_further_call() {
    let call_count = offer_ramp(1, |call_count| {
        let sample = LoopSample {
            utilization: f64::min(call_count / 20.0, 1.0),
            run_share: call_count.min(20.0) * CORES_PER_CALL,
            pass_duration: Duration::from_millis(if call_count > 20.0 { 100 } else { 3 }),
            ..Default::default()
        };
        (sample, None)
    });
    assert!(call_count < 40, "a starved node admits more calls");
}

#[test]
fn pass_is_all_time_but_the_recorded_waits() {
    let mut meter = LoopMeter::new(Timestamp::ZERO);
    let samples = [(200, 190), (400, 170), (800, 400)].map(|(time_ms, wait_ms)| {
        meter.record_wait(Duration::from_millis(wait_ms));
        let sample = meter.finish_pass(Timestamp::from_millis(time_ms), || {
            Duration::from_millis(time_ms / 4)
        })?;
        Some((
            sample.utilization,
            sample.run_share,
            sample.mean_pass_duration,
        ))
    });
    assert_eq!(
        samples,
        [
            None,
            Some((0.1, 0.0, Duration::from_millis(25))),
            Some((0.0, 0.25, Duration::ZERO))
        ]
    );
}

fn record_run_shares(limit: &mut CpuBudget, call_count: usize, run_shares: &[f64]) -> u32 {
    for &run_share in run_shares {
        let sample = LoopSample {
            run_share,
            ..Default::default()
        };
        limit.record_sample(call_count, sample, None);
    }
    limit.get_limit()
}

/// The plan of gateways and controllers.
const MEDIA_PLAN: CpuPlan = CpuPlan {
    run_share: 0.7,
    pass_duration: Duration::from_millis(7),
    core_utilization: 0.7,
    ..PLAN
};

#[test]
fn limit_returns_to_the_served_calls_soon_after_a_short_loss_of_cpu() {
    let mut limit = CpuBudget::new(MEDIA_PLAN);
    assert_eq!(record_run_shares(&mut limit, 1000, &[1.0; 12]), 700);
    let call_count = record_run_shares(&mut limit, 1000, &[0.55; 24]);
    assert!(
        (1000..=1110).contains(&call_count),
        "call_count {call_count}"
    );
}

#[test]
fn baseline_utilization_is_not_charged_to_calls_but_counts_toward_the_target() {
    for (baseline, share_per_call, expected) in [
        (0.5, 0.00004, 3000..=3000),
        (0.4, 0.0003, 995..=1005),
        (0.9, 0.0, MIN_NODE_LIMIT..=MIN_NODE_LIMIT),
    ] {
        let (mut limit, mut call_count) = (CpuBudget::new(MEDIA_PLAN), 0_u32);
        record_run_shares(&mut limit, 0, &[baseline; 12]);
        for _ in 0..400 {
            let run_share = baseline + share_per_call * f64::from(call_count);
            call_count = record_run_shares(&mut limit, call_count as usize, &[run_share])
                .clamp(call_count, call_count + 10)
                .min(3000);
        }
        assert!(
            expected.contains(&call_count),
            "baseline {baseline}, call_count {call_count}"
        );
    }
}

#[test]
fn node_with_cpu_for_fewer_calls_than_the_minimum_limit_refuses_the_rest() {
    let call_count = offer_ramp(1, |call_count| {
        let sample = LoopSample {
            run_share: call_count / 40.0,
            ..Default::default()
        };
        (sample, None)
    });
    assert!(call_count <= 40, "more calls are admitted than fit");
}

#[test]
fn limit_rises_again_once_the_busy_samples_end() {
    let mut limit = CpuBudget::new(MEDIA_PLAN);
    record_run_shares(&mut limit, 800, &[0.8; 12]);
    assert!(record_run_shares(&mut limit, 800, &[0.55; 20]) < 1050);
    assert!(record_run_shares(&mut limit, 800, &[0.4; 40]) >= 1400);
}

/// Returns the calls of one of three nodes on an idle machine, which share a quota with other programs.
fn fill_quota(core_count: f64, other_core_count: f64) -> usize {
    offer_calls(|call_count| {
        let process_core_count = CORES_PER_CALL * call_count;
        let used_core_count = core_count.min(other_core_count + 3.0 * process_core_count);
        let sample = MachineSample {
            core_count: 64.0,
            idle_core_count: 64.0 - used_core_count,
            process_core_count,
            node_count: 3,
            quota: Some(QuotaSample {
                core_count,
                used_core_count,
            }),
        };
        (LoopSample::default(), Some(sample))
    })
}

#[test]
fn cpu_quota_limits_the_calls_before_the_kernel_throttles_them() {
    assert!((265..=268).contains(&fill_quota(0.5, 0.0)));
}

#[test]
fn other_programs_in_a_large_quota_refuse_no_call_that_fits() {
    assert_eq!(fill_quota(16.0, 16.0), OFFERED_CALL_COUNT);
}

/// An event loop whose passes handle the input that arrived during the previous one.
struct ModelLoop {
    budget: CpuBudget,
    meter: LoopMeter,
    now: Timestamp,
    cpu_time: Duration,
    last_pass: Duration,
    rng: StdRng,
}

impl ModelLoop {
    fn new() -> Self {
        Self {
            budget: CpuBudget::new(MEDIA_PLAN),
            meter: LoopMeter::new(Timestamp::ZERO),
            now: Timestamp::ZERO,
            cpu_time: Duration::ZERO,
            last_pass: Duration::ZERO,
            rng: StdRng::seed_from_u64(1),
        }
    }

    /// Serves `call_count` calls with `speed` cores, and pauses for 30 to 200 ms in `paused_share` of
    /// the time. Returns the limit and the capacity after each sample.
    fn serve_calls(
        &mut self,
        duration_s: u64,
        call_count: usize,
        speed: f64,
        paused_share: f64,
    ) -> Vec<(u32, u32)> {
        let (end, mut budgets) = (self.now + Duration::from_secs(duration_s), Vec::new());
        while self.now < end {
            let work = self.last_pass.mul_f64(CORES_PER_CALL * call_count as f64);
            let mut pass = work.div_f64(speed).max(Duration::from_millis(3));
            self.meter.record_wait(pass - work.div_f64(speed));
            let pause_probability =
                pass.as_secs_f64() / 0.115 * paused_share / (1.0 - paused_share);
            if self.rng.random_bool(pause_probability.min(1.0)) {
                pass += Duration::from_millis(self.rng.random_range(30..=200));
            }
            (self.now, self.cpu_time, self.last_pass) =
                (self.now + pass, self.cpu_time + work, pass);
            if let Some(sample) = self.meter.finish_pass(self.now, || self.cpu_time) {
                self.budget.record_sample(call_count, sample, None);
                budgets.push((self.budget.get_limit(), self.budget.get_capacity()));
            }
        }
        budgets
    }
}

#[test]
fn pauses_of_the_host_neither_refuse_nor_shed_calls_that_fit() {
    let mut model = ModelLoop::new();
    model.serve_calls(10, 1000, 1.0, 0.0);
    let mut budgets = model.serve_calls(300, 1000, 1.0, 0.15);
    assert!(budgets.iter().all(|budget| budget.1 == u32::MAX));
    budgets.sort();
    let [low, high] = [1, 99].map(|percent| budgets[budgets.len() * percent / 100].0);
    assert!(low > 1100 && high < 1750, "limit from {low} to {high}");
}

#[test]
fn one_long_pause_sheds_no_call() {
    for pause_ms in [700, 5000] {
        let mut model = ModelLoop::new();
        model.serve_calls(20, 1300, 1.0, 0.0);
        model.last_pass = Duration::from_millis(pause_ms);
        model.now += model.last_pass;
        let sample = model.meter.finish_pass(model.now, || model.cpu_time);
        model.budget.record_sample(1300, sample.unwrap(), None);
        let budgets = model.serve_calls(20, 1300, 1.0, 0.0);
        assert!(budgets.iter().all(|budget| budget.1 >= 1300), "{budgets:?}");
    }
}

#[test]
fn capacity_follows_a_loss_of_cpu_and_the_limit_recovers_within_8_s() {
    let mut model = ModelLoop::new();
    model.serve_calls(30, 1000, 1.0, 0.0);
    let &(limit, capacity) = model.serve_calls(2, 1000, 0.125, 0.0).last().unwrap();
    assert!(
        limit < 250 && (240..=260).contains(&capacity),
        "{limit}, {capacity}"
    );
    let budgets = model.serve_calls(8, 225, 1.0, 0.0);
    assert!(
        matches!(budgets.last(), Some((1000.., u32::MAX))),
        "{budgets:?}"
    );
}
