//! Quantiles of a pool's recent times to the first response.

use std::time::Duration;

use kiln_liveness::MAX_LINK_DELAY;
use kiln_protocol::Timestamp;

const WINDOW_SIZE: usize = 256;
const SAMPLES_PER_UPDATE: usize = 32;
/// The share of a healthy pool's responses that count as late, whatever its model's timing.
const LATE_SHARE: f64 = 0.03;
/// Resends and deferrals are timed in multiples of the latency at this quantile.
const SLOW_QUANTILE: f64 = 0.85;
/// The threshold until there are enough samples.
const INITIAL_LATE_THRESHOLD: Duration = Duration::from_secs(5);
/// The nth sample changes the threshold's logarithm by up to this over n, but at least by
/// `MIN_THRESHOLD_STEP`. It must adapt more slowly than slow workers are detected.
const THRESHOLD_STEP_SCALE: f64 = 4.0;
const MIN_THRESHOLD_STEP: f64 = 0.002;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Quantiles {
    pub lower_quartile: Duration,
    pub median: Duration,
    /// The latency at `hedge_quantile`.
    pub hedge_lead: Duration,
    /// The latency at [`SLOW_QUANTILE`].
    slow: Duration,
    /// The latency that [`LATE_SHARE`] of the responses exceed.
    late: Duration,
}

impl Quantiles {
    /// Returns when to hedge a request that starts at `now` and is late after `deadline`.
    pub fn compute_hedge_time(self, deadline: Option<Timestamp>, now: Timestamp) -> Timestamp {
        let Some(deadline) = deadline.filter(|deadline| self.can_meet_deadline(*deadline, now))
        else {
            // A hedge can only replace a stalled request.
            return now + self.late;
        };
        // The last time at which a hedge would probably meet the deadline.
        let last_time = deadline - self.hedge_lead;
        if now + self.late < deadline {
            // Only an unusually slow request misses this deadline.
            last_time.max(now + self.slow)
        } else if last_time <= now + self.median {
            // Most requests would be hedged then anyway, and an earlier hedge has a better chance.
            now
        } else {
            last_time
        }
    }

    /// Returns whether a request that starts at `now` has at least one chance in four to respond by `deadline`.
    pub fn can_meet_deadline(self, deadline: Timestamp, now: Timestamp) -> bool {
        now + self.lower_quartile <= deadline
    }
}

#[derive(Default)]
pub(super) struct LatencyWindow {
    samples: Vec<Duration>,
    sample_count: usize,
    /// `None` until there are enough samples.
    pub quantiles: Option<Quantiles>,
    /// The longest `max_compute_ms` that an available worker declares.
    pub compute_time: Option<Duration>,
    late_threshold: Option<Duration>,
    /// Twice the window's own threshold, so that an outage cannot raise `late_threshold` for long.
    max_late_threshold: Duration,
    /// The threshold does not fall below this. Nor does it rise with it, which would hide slow workers.
    min_late_threshold: Duration,
}

impl LatencyWindow {
    pub fn get_slow_latency(&self) -> Option<Duration> {
        self.quantiles
            .map(|quantiles| quantiles.slow)
            .max(self.compute_time)
    }

    /// Returns the wait from which a response is late.
    pub fn get_late_threshold(&self) -> Duration {
        self.late_threshold.unwrap_or(INITIAL_LATE_THRESHOLD)
    }

    /// Moves the threshold toward the latency that `LATE_SHARE` of the responses exceed.
    pub fn adapt_late_threshold(&mut self, is_late: bool) {
        if let Some(threshold) = &mut self.late_threshold {
            let step = (THRESHOLD_STEP_SCALE / self.sample_count as f64).max(MIN_THRESHOLD_STEP);
            let factor = (step * (f64::from(is_late) - LATE_SHARE)).exp();
            *threshold = threshold
                .mul_f64(factor)
                .max(self.min_late_threshold.min(*threshold))
                .min(self.max_late_threshold);
        }
    }

    pub fn record_sample(&mut self, latency: Duration, hedge_quantile: f64) {
        match self.samples.get_mut(self.sample_count % WINDOW_SIZE) {
            Some(sample) => *sample = latency,
            None => self.samples.push(latency),
        }
        self.sample_count += 1;
        if self.sample_count.is_multiple_of(SAMPLES_PER_UPDATE) {
            let mut samples = self.samples.clone();
            let last_index = (samples.len() - 1) as f64;
            let mut select = |quantile: f64| {
                *samples
                    .select_nth_unstable((last_index * quantile) as usize)
                    .1
            };
            let min_threshold = select(0.5) + MAX_LINK_DELAY;
            let window_threshold = select(1.0 - LATE_SHARE).max(min_threshold);
            self.max_late_threshold = window_threshold * 2;
            self.min_late_threshold = min_threshold;
            self.late_threshold.get_or_insert(window_threshold);
            self.quantiles = Some(Quantiles {
                lower_quartile: select(0.25),
                median: select(0.5),
                hedge_lead: select(hedge_quantile),
                slow: select(SLOW_QUANTILE),
                late: select(1.0 - LATE_SHARE),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hedge_time_depends_on_the_time_to_the_deadline() {
        let [lower_quartile, median, hedge_lead, slow, late] =
            [100, 140, 170, 240, 390].map(Duration::from_millis);
        let quantiles = Quantiles {
            lower_quartile,
            median,
            hedge_lead,
            slow,
            late,
        };
        let now = Timestamp::from_millis(5_000);
        for (deadline_ms, expected_ms) in [
            (None, 390),
            (Some(90), 390),
            (Some(100), 0),
            (Some(310), 0),
            (Some(350), 180),
            (Some(400), 240),
            (Some(1_000), 830),
        ] {
            let deadline = deadline_ms.map(|delay_ms| now + Duration::from_millis(delay_ms));
            let delay = quantiles.compute_hedge_time(deadline, now) - now;
            assert_eq!(delay.as_millis(), expected_ms, "deadline {deadline_ms:?}");
        }
    }
}
