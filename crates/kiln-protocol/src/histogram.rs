//! Fixed-bucket duration histograms, which can be merged across nodes.

use std::time::Duration;

use crate::node::Histogram;

impl Histogram {
    /// Inclusive upper bounds of all buckets but the last.
    pub const BOUNDS_MS: [f64; 24] = [
        1., 2., 5., 10., 20., 35., 50., 75., 100., 150., 200., 300., 400., 500., 550., 600., 650.,
        700., 750., 850., 1000., 2000., 5000., 10000.,
    ];

    /// Adds one observation.
    pub fn record(&mut self, duration: Duration) {
        let value_ms = duration.as_secs_f64() * 1000.0;
        self.counts.resize(Self::BOUNDS_MS.len() + 1, 0);
        self.counts[Self::BOUNDS_MS.partition_point(|bound| *bound < value_ms)] += 1;
        self.sum_ms += value_ms;
    }

    /// Adds every observation of `other`.
    pub fn add_histogram(&mut self, other: &Self) {
        self.counts.resize(Self::BOUNDS_MS.len() + 1, 0);
        for (count, other_count) in self.counts.iter_mut().zip(&other.counts) {
            *count += other_count;
        }
        self.sum_ms += other.sum_ms;
    }
}
