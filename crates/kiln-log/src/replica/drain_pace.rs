//! Slows the upload of a backlog while the open calls need the CPU or the disk.

use std::time::Duration;

use super::call_limit::CALL_BYTES_PER_S;

/// So a backlog is uploaded at up to four to eight times the rate at which it was written.
const MIN_SPAN_INTERVAL: Duration = Duration::from_millis(500);
/// New frames join the backlog, so it is always uploaded at this multiple of their rate.
const MIN_RATE_FACTOR: f64 = 1.25;
const MAX_LOOP_UTILIZATION: f64 = 0.4;
/// Half of the delay at which admission stops.
const MAX_ADDED_SYNC_DELAY: Duration = Duration::from_millis(15);
const MAX_HALVING_COUNT: f64 = 2.0;
/// One halving is undone in 8 s, because a span loads the replica for only a few samples.
const RECOVERY_PER_SAMPLE: f64 = 1.0 / 32.0;

#[derive(Default)]
pub(super) struct DrainPace {
    /// How many times the rate is halved.
    halving_count: f64,
}

impl DrainPace {
    /// Call every 250 ms. `added_sync_delay` is relative to an idle disk.
    pub fn record_sample(&mut self, loop_utilization: f64, added_sync_delay: Duration) {
        let is_loaded =
            loop_utilization > MAX_LOOP_UTILIZATION || added_sync_delay > MAX_ADDED_SYNC_DELAY;
        let change = if is_loaded { 1.0 } else { -RECOVERY_PER_SAMPLE };
        self.halving_count = (self.halving_count + change).clamp(0.0, MAX_HALVING_COUNT);
    }

    /// Returns the time from the load of one span to that of the next.
    pub fn compute_span_interval(&self, span_bytes: u64, open_call_count: usize) -> Duration {
        let min_rate = MIN_RATE_FACTOR * CALL_BYTES_PER_S * open_call_count.max(1) as f64;
        (MIN_SPAN_INTERVAL.mul_f64(self.halving_count.exp2()))
            .min(Duration::from_secs_f64(span_bytes as f64 / min_rate))
            .max(MIN_SPAN_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use kiln_liveness::LoopSample;

    use super::*;
    use crate::replica::call_limit::CallLimit;

    #[test]
    fn backlog_uses_spare_cpu_and_does_not_lower_the_call_limit() {
        let compute_rate_share = |pace: &DrainPace| {
            MIN_SPAN_INTERVAL.div_duration_f64(pace.compute_span_interval(64 << 20, 2000))
        };
        for call_utilization in [0.05_f64, 0.2, 0.45] {
            let (mut pace, mut limit) = (DrainPace::default(), CallLimit::new(0));
            for _ in 0..400 {
                // The full rate of 128 MiB/s takes a whole core. The calls append a fifth of it.
                let rate_share = compute_rate_share(&pace);
                assert!(rate_share > 0.25, "rate_share {rate_share}");
                let utilization = (call_utilization + rate_share).min(1.0);
                pace.record_sample(utilization, Duration::ZERO);
                let sample = LoopSample {
                    utilization,
                    run_share: utilization,
                    ..Default::default()
                };
                limit.cpu.record_sample(2000, sample, None);
                assert!(
                    limit.cpu.get_limit() > 2020,
                    "call_utilization {call_utilization}"
                );
            }
            (0..64).for_each(|_| pace.record_sample(0.1, Duration::ZERO));
            assert_eq!(compute_rate_share(&pace), 1.0);
        }
    }
}
