//! Decides when a controller's event loop must give up optional work, and when it must shed calls.
//!
//! A loop that lacks CPU works in larger batches, in which a call may cost only half as much. So an
//! estimate from a call's earlier cost is trusted at once only if it is far below the calls.

use std::time::Duration;

use kiln_liveness::{ESTIMATE_INTERVAL, MIN_NODE_LIMIT};

/// An acknowledgement takes about four passes, so longer ones let the gateways' leases expire.
const MAX_PASS_DURATION: Duration = Duration::from_millis(100);
/// Once calls have been shed, the others should also be answered without much delay.
const RELIEVED_PASS_DURATION: Duration = Duration::from_millis(40);
/// No batching lets the calls fit if the estimate is below this share of them.
const DEEP_SHORTAGE_SHARE: f64 = 0.4;
/// Such a shortage is proven after this time, which outlasts one pause of the host.
const DEEP_SHORTAGE_DURATION: Duration = Duration::from_secs(1);
/// Any other late loop gets this long to catch up, as after a burst of takeovers.
const CATCH_UP_DURATION: Duration = Duration::from_secs(3);
/// Its first capacity is then at least this share of its calls. No capacity is above the second.
const MIN_FIRST_SHARE: f64 = 0.85;
const MAX_SHARE: f64 = 0.95;
/// A change of the calls by this factor restarts the time, because they were taken over or shed.
const RESTART_FACTOR: f64 = 1.1;

#[derive(Default)]
pub(super) struct CpuShortage {
    /// The time for which the passes have been too long, and the calls at its start.
    late_duration: Duration,
    late_call_count: f64,
    /// A capacity has been found since the passes were last short.
    is_proven: bool,
    capacity: Option<u32>,
}

impl CpuShortage {
    /// Records the median `pass_duration` of an interval. `estimate` is from `CpuBudget::estimate_capacity`.
    pub fn record_sample(
        &mut self,
        call_count: u32,
        pass_duration: Duration,
        estimate: Option<f64>,
    ) {
        let call_count = f64::from(call_count);
        let factor = call_count / self.late_call_count;
        self.is_proven &= pass_duration >= RELIEVED_PASS_DURATION;
        let is_late = self.is_proven || pass_duration >= MAX_PASS_DURATION;
        let Some(estimate) =
            estimate.filter(|_| is_late && factor.max(factor.recip()) < RESTART_FACTOR)
        else {
            (self.late_duration, self.late_call_count) = (Duration::ZERO, call_count);
            self.capacity = None;
            return;
        };
        self.late_duration += pass_duration.max(ESTIMATE_INTERVAL);
        let (min_duration, min_share) = match self.is_proven {
            _ if estimate < DEEP_SHORTAGE_SHARE * call_count => (DEEP_SHORTAGE_DURATION, 0.0),
            false => (CATCH_UP_DURATION, MIN_FIRST_SHARE),
            true if estimate < MIN_FIRST_SHARE * call_count => (DEEP_SHORTAGE_DURATION, 0.0),
            true => (CATCH_UP_DURATION, 0.0),
        };
        let capacity = estimate.clamp(min_share * call_count, MAX_SHARE * call_count) as u32;
        self.capacity =
            (self.late_duration >= min_duration).then_some(capacity.max(MIN_NODE_LIMIT));
        self.is_proven |= self.capacity.is_some();
    }

    /// Returns whether the passes are so long that calls may be shed next.
    pub fn is_loop_late(&self) -> bool {
        !self.is_proven && !self.late_duration.is_zero()
    }

    /// Returns the loop's `Budget::capacity`.
    pub fn get_capacity(&self) -> u32 {
        self.capacity.unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a loop with 1,000 calls for 20 s, which sheds down to 90% of each capacity. Its passes are
    /// long above `true_capacity`, and for `burst_ms`. Returns the calls that remain, and when the last was shed.
    fn run_loop(true_capacity: u32, estimate: f64, burst_ms: u32) -> (u32, u32) {
        let (mut shortage, mut call_count, mut shed_at_ms) = (CpuShortage::default(), 1000, 0);
        for time_ms in (0..20_000).step_by(250) {
            let is_late = call_count > true_capacity || time_ms < burst_ms;
            let pass_duration = Duration::from_millis(if is_late { 200 } else { 10 });
            shortage.record_sample(call_count, pass_duration, is_late.then_some(estimate));
            if shortage.get_capacity() < call_count {
                (call_count, shed_at_ms) = (shortage.get_capacity() * 9 / 10, time_ms);
            }
        }
        (call_count, shed_at_ms)
    }

    #[test]
    fn loop_that_catches_up_in_large_batches_sheds_no_call() {
        assert_eq!(run_loop(1000, 500.0, 2900), (1000, 0));
    }

    #[test]
    fn short_loop_keeps_most_of_the_calls_that_fit_and_sheds_sooner_the_shorter_it_is() {
        for (true_capacity, estimate, timeout_ms) in [
            (250, 250.0, 1000),
            (500, 500.0, 4500),
            (900, 500.0, 3000),
            (900, 2000.0, 3000),
        ] {
            let (call_count, shed_at_ms) = run_loop(true_capacity, estimate, 0);
            assert!(
                (true_capacity * 4 / 5..=true_capacity).contains(&call_count)
                    && shed_at_ms <= timeout_ms,
                "{true_capacity}, {estimate}: {call_count} calls at {shed_at_ms} ms"
            );
        }
    }
}
