use std::time::Duration;

use kiln_liveness::{LimitEstimator, LoopMeter};
use kiln_protocol::Timestamp;

#[test]
fn limit_ignores_a_stall_falls_at_once_and_rises_slowly() {
    let mut estimator = LimitEstimator::default();
    for (sample_count, call_count, utilization, expected) in [
        (20, 100.0, 0.45, 3000..=3000),
        (6, 1000.0, 1.0, 3000..=3000),
        (1, 1000.0, 1.0, 700..=701),
        (85, 630.0, 0.1, 1700..=1850),
        (12, 40.0, 1.0, 128..=129),
    ] {
        for _ in 0..sample_count {
            estimator.record_loop_sample(call_count, utilization, 3000.0);
        }
        let limit = estimator.compute_limit(3000.0);
        assert!(expected.contains(&limit), "{limit} is not in {expected:?}");
    }
}

#[test]
fn all_time_but_the_recorded_waits_counts_as_busy() {
    let mut meter = LoopMeter::new(Timestamp::ZERO);
    meter.record_wait(Duration::from_millis(300));
    assert_eq!(
        meter.poll_utilization(Timestamp::from_millis(400), || None),
        Some(0.25)
    );
    assert_eq!(
        meter.poll_utilization(Timestamp::from_millis(500), || None),
        None
    );
}

#[test]
fn wait_for_a_core_counts_although_the_loop_took_it_for_a_wait_for_input() {
    let mut meter = LoopMeter::new(Timestamp::ZERO);
    let utilizations = [1, 2].map(|second| {
        meter.record_wait(Duration::from_millis(900));
        let times = (
            Duration::from_millis(100 * second),
            Duration::from_millis(500 * second),
        );
        meter.poll_utilization(Timestamp::from_millis(1000 * second), || Some(times))
    });
    assert_eq!(utilizations, [Some(0.1), Some(0.8)]);
}

#[test]
fn limit_barely_rises_while_busy_samples_recur() {
    let mut estimator = LimitEstimator::default();
    for utilization in [vec![0.7; 12], [0.6, 0.3, 0.3, 0.4].repeat(20)].concat() {
        estimator.record_loop_sample(800.0, utilization, 20_000.0);
    }
    assert!((800..950).contains(&estimator.compute_limit(20_000.0)));
}

#[test]
fn busy_loop_with_few_calls_keeps_its_limit() {
    for call_count in [0.0, 3.0, 31.0] {
        let mut estimator = LimitEstimator::default();
        (0..40).for_each(|_| estimator.record_loop_sample(call_count, 1.0, 3000.0));
        assert_eq!(estimator.compute_limit(3000.0), 3000);
        assert!(estimator.has_been_quiet() && estimator.is_loop_busy());
    }
}

#[test]
fn baseline_utilization_is_not_charged_to_calls_but_counts_toward_the_target() {
    for (baseline, utilization_per_call, expected) in [
        (0.5, 0.00004, 3000..=3000),
        (0.4, 0.0003, 995..=1005),
        (0.9, 0.0, 128..=150),
    ] {
        let (mut estimator, mut call_count) = (LimitEstimator::default(), 0_u32);
        (0..12).for_each(|_| estimator.record_loop_sample(0.0, baseline, 3000.0));
        for _ in 0..400 {
            let utilization = baseline + utilization_per_call * f64::from(call_count);
            estimator.record_loop_sample(call_count.into(), utilization, 3000.0);
            call_count = estimator
                .compute_limit(3000.0)
                .clamp(call_count, call_count + 10);
        }
        assert!(
            expected.contains(&call_count),
            "baseline {baseline}, call_count {call_count}"
        );
    }
}

#[test]
fn limit_returns_to_the_served_calls_soon_after_a_short_loss_of_cpu() {
    let mut estimator = LimitEstimator::default();
    for (utilization, expected) in [(1.0, 700..=701), (0.55, 1100..=1110)] {
        (0..12).for_each(|_| estimator.record_loop_sample(1000.0, utilization, 3000.0));
        let limit = estimator.compute_limit(3000.0);
        assert!(expected.contains(&limit), "{limit} is not in {expected:?}");
    }
}
