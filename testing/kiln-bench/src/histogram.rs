//! A mergeable latency histogram that can hold infinite samples.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::metrics::Merge;

/// Longer finite samples are clamped to this value: one day.
const MAX_SAMPLE_US: u64 = 86_400_000_000;

/// Durations with three significant digits.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "SparseHistogram", into = "SparseHistogram")]
pub struct LatencyHistogram {
    finite_us: Histogram<u64>,
    infinite_count: u64,
}

/// The serialized form: `(microseconds, count)` for each bucket that is not empty.
#[derive(Serialize, Deserialize)]
struct SparseHistogram {
    buckets: Vec<(u64, u64)>,
    infinite_count: u64,
}

impl LatencyHistogram {
    /// Adds a finite sample.
    pub fn record(&mut self, duration: Duration) {
        self.record_micros(duration.as_micros() as u64, 1);
    }

    /// Adds a sample, where `None` is infinite.
    pub fn record_or_infinite(&mut self, duration: Option<Duration>) {
        match duration {
            Some(duration) => self.record(duration),
            None => self.infinite_count += 1,
        }
    }

    /// Adds a sample rounded up to the report's 0.1 ms, so that frequent samples share a few counters.
    #[inline]
    pub(crate) fn record_rounded(&mut self, duration: Duration) {
        self.record_micros((duration.as_micros() as u64).next_multiple_of(100), 1);
    }

    fn record_micros(&mut self, microseconds: u64, count: u64) {
        self.finite_us
            .record_n(microseconds.min(MAX_SAMPLE_US), count)
            .expect("the histogram resizes itself");
    }

    /// Adds the samples of a node's status histogram, each at its bucket's upper bound.
    pub(crate) fn add_node_histogram(&mut self, histogram: &kiln_protocol::node::Histogram) {
        for (index, &count) in histogram
            .counts
            .iter()
            .enumerate()
            .filter(|(_, count)| **count > 0)
        {
            match kiln_protocol::node::Histogram::BOUNDS_MS.get(index) {
                Some(bound_ms) => self.record_micros((bound_ms * 1000.0) as u64, count),
                None => self.infinite_count += count,
            }
        }
    }

    /// Returns the number of samples, finite or not.
    pub fn get_count(&self) -> u64 {
        self.finite_us.len() + self.infinite_count
    }

    /// Iterates over the finite samples' values and their counts.
    pub(crate) fn iter_buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        (self.finite_us.iter_recorded()).map(|bucket| {
            (
                Duration::from_micros(bucket.value_iterated_to()),
                bucket.count_at_value(),
            )
        })
    }

    /// Returns the mean of the finite samples, if there are any.
    pub fn get_mean_ms(&self) -> Option<f64> {
        (!self.finite_us.is_empty()).then(|| (self.finite_us.mean() / 100.0).round() / 10.0)
    }

    /// Returns the nearest-rank `quantile`, or `None` if it is infinite or there are no samples.
    pub fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = ((quantile * self.get_count() as f64).ceil() as u64).max(1);
        let mut cumulative_count = 0;
        self.finite_us.iter_recorded().find_map(|bucket| {
            cumulative_count += bucket.count_at_value();
            (cumulative_count >= rank)
                .then(|| (bucket.value_iterated_to() as f64 / 100.0).round() / 10.0)
        })
    }
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self {
            finite_us: Histogram::new(3).expect("3 is a valid precision"),
            infinite_count: 0,
        }
    }
}

impl Merge for LatencyHistogram {
    fn merge(&mut self, other: &Self) {
        self.finite_us
            .add(&other.finite_us)
            .expect("the histogram resizes itself");
        self.infinite_count += other.infinite_count;
    }
}

impl From<SparseHistogram> for LatencyHistogram {
    fn from(sparse: SparseHistogram) -> Self {
        let mut histogram = Self {
            infinite_count: sparse.infinite_count,
            ..Self::default()
        };
        for (microseconds, count) in sparse.buckets {
            histogram.record_micros(microseconds, count);
        }
        histogram
    }
}

impl From<LatencyHistogram> for SparseHistogram {
    fn from(histogram: LatencyHistogram) -> Self {
        let buckets = histogram
            .finite_us
            .iter_recorded()
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()));
        Self {
            buckets: buckets.collect(),
            infinite_count: histogram.infinite_count,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn infinite_samples_raise_quantiles_and_survive_serialization() {
        let mut histogram = LatencyHistogram::default();
        assert_eq!(histogram.get_quantile_ms(0.5), None);
        (1..=9).for_each(|milliseconds| histogram.record(Duration::from_millis(milliseconds)));
        histogram.record_or_infinite(None);

        let copy = serde_json::from_str(&serde_json::to_string(&histogram).unwrap()).unwrap();
        histogram.merge(&copy);
        assert_eq!(histogram.get_count(), 20);
        assert_eq!(histogram.get_mean_ms(), Some(5.0));
        assert_eq!(
            [0.5, 0.9, 0.91].map(|quantile| histogram.get_quantile_ms(quantile)),
            [Some(5.0), Some(9.0), None]
        );
    }
}
