//! Random interruptions, such as a process's pauses or a network's delay spikes.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use serde::Deserialize;

use crate::random::{convert_ms, draw_poisson_gap};
use crate::workload::check_range;

/// Interruptions with log-uniform lengths, separated by exponentially distributed intervals.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Interruptions {
    /// The share of the time that they cover.
    pub share: f64,
    /// The shortest length.
    pub min_ms: f64,
    /// The longest length.
    pub max_ms: f64,
}

impl Interruptions {
    pub(crate) fn validate(&self) -> Result<()> {
        check_range("share", self.share, 0.0, 0.9)?;
        check_range("min_ms", self.min_ms, 1.0, 10_000.0)?;
        check_range("max_ms", self.max_ms, self.min_ms, 10_000.0)
    }

    /// Draws the first interruption that starts after `time`.
    pub fn draw_after(&self, time: Duration, rng: &mut SmallRng) -> Range<Duration> {
        let ratio = self.max_ms / self.min_ms;
        let mean_ms = if ratio > 1.0 {
            (self.max_ms - self.min_ms) / ratio.ln()
        } else {
            self.min_ms
        };
        let starts_per_s = self.share / (1.0 - self.share) * 1000.0 / mean_ms;
        let start = time + draw_poisson_gap(starts_per_s, rng);
        start..start + convert_ms(self.min_ms * ratio.powf(rng.random()))
    }

    /// Draws all interruptions that start before `end`, in order.
    pub fn draw_until(&self, end: Duration, rng: &mut SmallRng) -> Vec<Range<Duration>> {
        let first = self.draw_after(Duration::ZERO, rng);
        std::iter::successors(Some(first), |last| Some(self.draw_after(last.end, rng)))
            .take_while(|interval| interval.start < end)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::derive_rng;
    use crate::schedule::get_length;

    #[test]
    fn interruptions_cover_their_share_with_lengths_in_range() {
        for (share, min_ms, max_ms) in [(0.03, 30.0, 200.0), (0.5, 90.0, 90.0), (0.0, 1.0, 2.0)] {
            let interruptions = Interruptions {
                share,
                min_ms,
                max_ms,
            };
            let end = Duration::from_secs(20_000);
            let intervals = interruptions.draw_until(end, &mut derive_rng(1, "test", 0));
            let lengths = intervals.iter().map(get_length);
            let range = convert_ms(min_ms)..=convert_ms(max_ms);
            assert!(lengths.clone().all(|length| range.contains(&length)));
            let drawn_share = lengths.sum::<Duration>().div_duration_f64(end);
            assert!((drawn_share - share).abs() <= share / 20.0, "{drawn_share}");
        }
    }
}
