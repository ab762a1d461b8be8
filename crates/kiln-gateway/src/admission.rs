//! The gateway's own limits on new calls. The controllers decide on the cluster's capacity.

use std::time::Duration;

use kiln_protocol::Timestamp;

use crate::Settings;

/// The share of the event loop's time above which new calls go to other gateways. The rest is
/// for adopted calls, and keeps iterations short enough for the playout fence.
const MAX_UTILIZATION: f64 = 0.6;
/// With fewer calls, a high utilization comes from the machine and not from the calls.
const MIN_LOADED_CALL_COUNT: usize = 250;
/// The time constant of the utilization's moving average.
const AVERAGING_TIME: Duration = Duration::from_millis(500);

pub(crate) struct Admission {
    pub utilization: f64,
    max_calls: usize,
    max_calls_per_second: u32,
    last_iteration_end: Timestamp,
    rate_window_start: Timestamp,
    rate_window_call_count: u32,
}

impl Admission {
    pub fn new(settings: &Settings) -> Self {
        Self {
            utilization: 0.0,
            max_calls: settings.max_calls,
            max_calls_per_second: settings.max_calls_per_second,
            last_iteration_end: Timestamp::ZERO,
            rate_window_start: Timestamp::ZERO,
            rate_window_call_count: 0,
        }
    }

    /// Records that the event loop worked from `start` to `end`, after waiting since its last iteration.
    pub fn record_iteration(&mut self, start: Timestamp, end: Timestamp) {
        let compute_decay = |duration: Duration| (-duration.div_duration_f64(AVERAGING_TIME)).exp();
        let after_wait = self.utilization * compute_decay(start - self.last_iteration_end);
        self.utilization = 1.0 - (1.0 - after_wait) * compute_decay(end - start);
        self.last_iteration_end = end;
    }

    pub fn get_limit(&self) -> u32 {
        self.max_calls as u32
    }

    pub fn has_capacity(&self, call_count: usize) -> bool {
        call_count < self.max_calls
            && (self.utilization < MAX_UTILIZATION || call_count < MIN_LOADED_CALL_COUNT)
    }

    pub fn admit_call(&mut self, now: Timestamp, call_count: usize) -> bool {
        if now - self.rate_window_start >= Duration::from_secs(1) {
            (self.rate_window_start, self.rate_window_call_count) = (now, 0);
        }
        self.rate_window_call_count += 1;
        self.rate_window_call_count <= self.max_calls_per_second && self.has_capacity(call_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_event_loop_refuses_calls_until_its_load_falls() {
        let mut admission = Admission::new(&Settings::default());
        let mut now = Timestamp::ZERO;
        for (busy_ms, expected) in [(5, true), (9, false), (5, true)] {
            for _ in 0..100 {
                now += Duration::from_millis(10);
                admission.record_iteration(now - Duration::from_millis(busy_ms), now);
            }
            assert_eq!(admission.admit_call(now, 1000), expected);
        }
    }

    #[test]
    fn call_rate_is_limited_in_each_second() {
        let mut admission = Admission::new(&Settings {
            max_calls_per_second: 2,
            ..Settings::default()
        });
        let decisions = [0, 1, 999, 1000]
            .map(|time_ms| admission.admit_call(Timestamp::from_millis(time_ms), 0));
        assert_eq!(decisions, [true, true, false, true]);
    }
}
