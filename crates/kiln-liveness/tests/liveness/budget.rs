use std::time::Duration;

use kiln_liveness::{LimitEstimator, compute_batch_utilization};

#[test]
fn limit_ignores_a_stall_falls_at_once_and_recovers_in_seconds() {
    let mut estimator = LimitEstimator::default();
    for (sample_count, saturation, expected) in [
        (20, 0.15, u32::MAX),
        (12, 0.4, 2857),
        (12, 0.5, 2000),
        (4, 1.25, 1333),
        (8, 1.25, 800),
        (12, 0.5, 1309),
        (60, 0.5, 2000),
        (60, 0.1, u32::MAX),
    ] {
        (0..sample_count).for_each(|_| estimator.record_sample(1000.0, saturation));
        assert_eq!(estimator.get_limit(), expected);
    }
}

#[test]
fn batch_delay_gives_the_utilization() {
    for (delay_ms, expected) in [(0, 0.0), (3, 0.0), (6, 0.5), (30, 0.9)] {
        let [delay, fixed_delay] = [delay_ms, 3].map(Duration::from_millis);
        assert_eq!(compute_batch_utilization(delay, fixed_delay), expected);
    }
}
