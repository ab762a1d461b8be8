//! Quantiles of a pool's recent times to the first response.

use std::time::Duration;

const WINDOW_SIZE: usize = 256;
const SAMPLES_PER_UPDATE: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Quantiles {
    pub median: Duration,
    /// The latency at `hedge_quantile`.
    pub hedge_delay: Duration,
}

#[derive(Default)]
pub(super) struct LatencyWindow {
    samples: Vec<Duration>,
    sample_count: usize,
    /// `None` until there are enough samples.
    pub quantiles: Option<Quantiles>,
}

impl LatencyWindow {
    pub fn get_hedge_delay(&self) -> Option<Duration> {
        self.quantiles.map(|quantiles| quantiles.hedge_delay)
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
            self.quantiles = Some(Quantiles {
                median: select(0.5),
                hedge_delay: select(hedge_quantile),
            });
        }
    }
}
