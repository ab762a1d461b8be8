//! A carrier's limit on the requests that move calls, and the time that the moves took under it.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use kiln_protocol::Timestamp;
use rustc_hash::FxHashSet;

use crate::histogram::LatencyHistogram;
use crate::metrics::define_mergeable;

/// How long Twilio's limited API takes for a request.
pub(super) const API_LATENCY: Duration = Duration::from_millis(200);
/// A request after this long without any starts a new wave of moves.
const WAVE_GAP: Duration = Duration::from_secs(10);

define_mergeable! {
    pub struct MoveMetrics {
        pub request_count: u64,
        pub throttled_count: u64,
        /// From the first request of its wave to each call's first accepted one.
        pub accepted: LatencyHistogram,
        /// The same if the limit had been used fully from that first request on.
        pub least: LatencyHistogram,
    }
}

/// A token bucket that all threads of a generator share.
#[derive(Debug)]
pub struct MoveLimit {
    rate: f64,
    burst_size: f64,
    /// Twilio limits the requests in progress, so a token returns only with its response.
    is_concurrency: bool,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    used_token_count: f64,
    last_request_at: Option<Timestamp>,
    wave_start: Timestamp,
    moved_calls: FxHashSet<String>,
    metrics: MoveMetrics,
}

impl MoveLimit {
    /// Creates a border controller's limit of `rate` re-INVITEs a second.
    pub(crate) fn for_sip(rate: f64, burst_s: f64) -> Self {
        Self {
            rate,
            burst_size: (rate * burst_s).max(1.0),
            is_concurrency: false,
            state: Mutex::default(),
        }
    }

    /// Creates the lowest limit on concurrent API requests that allows `rate` a second.
    pub(crate) fn for_twilio(rate: f64) -> Self {
        let burst_size = (rate * API_LATENCY.as_secs_f64()).ceil();
        Self {
            rate: burst_size / API_LATENCY.as_secs_f64(),
            burst_size,
            is_concurrency: true,
            state: Mutex::default(),
        }
    }

    /// Returns whether a request is within the limit. `moved_call` names the call if the request moves it.
    pub(super) fn admit_request(&self, now: Timestamp, moved_call: Option<&str>) -> bool {
        let state = &mut *self.lock_state();
        let elapsed = (state.last_request_at.replace(now)).map_or(WAVE_GAP, |time| now - time);
        if elapsed >= WAVE_GAP {
            (state.wave_start, state.moved_calls) = (now, FxHashSet::default());
        }
        if !self.is_concurrency {
            state.used_token_count =
                (state.used_token_count - self.rate * elapsed.as_secs_f64()).max(0.0);
        }
        let is_admitted = state.used_token_count + 1.0 <= self.burst_size;
        state.used_token_count += f64::from(is_admitted);
        state.metrics.request_count += 1;
        state.metrics.throttled_count += u64::from(!is_admitted);
        if is_admitted && moved_call.is_some_and(|call| state.moved_calls.insert(call.to_owned())) {
            let least_s = (state.moved_calls.len() as f64 - self.burst_size).max(0.0) / self.rate;
            state
                .metrics
                .accepted
                .record_rounded(now - state.wave_start);
            state
                .metrics
                .least
                .record_rounded(Duration::from_secs_f64(least_s));
        }
        is_admitted
    }

    /// Records the response to an admitted request of Twilio's API.
    pub(super) fn finish_request(&self) {
        self.lock_state().used_token_count -= 1.0;
    }

    pub(crate) fn get_metrics(&self) -> MoveMetrics {
        self.lock_state().metrics.clone()
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn least_time_counts_each_call_once() {
        let limit = MoveLimit::for_sip(2.0, 1.0);
        let requests = [
            (0, "a"),
            (0, "a"),
            (0, "b"),
            (500, "b"),
            (600, "c"),
            (3000, "c"),
        ];
        let actual = requests.map(|(time_ms, call)| {
            limit.admit_request(Timestamp::from_millis(time_ms), Some(call))
        });
        assert_eq!(actual, [true, true, false, true, false, true]);
        let metrics = limit.get_metrics();
        let [accepted_ms, least_ms] =
            [metrics.accepted, metrics.least].map(|times| times.get_quantile_ms(1.0).unwrap());
        assert!((accepted_ms - 3000.0).abs() < 30.0 && (least_ms - 500.0).abs() < 5.0);
    }
}
