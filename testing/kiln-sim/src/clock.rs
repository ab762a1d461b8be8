//! A node's skewed clocks. True time is a [`Timestamp`] that starts at zero.

use std::time::Duration;

use kiln_protocol::Timestamp;
use rand::Rng;

/// The true Unix time at the start of every simulation.
const START_UNIX_MS: u64 = 1_800_000_000_000;

/// A monotonic clock with its own origin and rate, and a wall clock with its own offset.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin_us: u64,
    rate: f64,
    unix_offset_ms: i64,
}

impl Clock {
    /// Draws an origin from a range of `spread`. A skewed clock also runs up to 2% fast or slow, with a wrong wall time.
    pub(crate) fn new(rng: &mut impl Rng, spread: Duration, is_skewed: bool) -> Self {
        let mut clock = Self {
            origin_us: rng.random_range(1_000_000..1_000_000 + spread.as_micros() as u64),
            rate: 1.0,
            unix_offset_ms: 0,
        };
        if is_skewed {
            clock.rate = rng.random_range(0.98..1.02);
            clock.step_wall_clock(rng);
        }
        clock
    }

    /// Sets the wall clock wrong by up to a second, a minute or an hour.
    pub(crate) fn step_wall_clock(&mut self, rng: &mut impl Rng) {
        let limit_ms = 1000 * 60_i64.pow(rng.random_range(0..3));
        self.unix_offset_ms = rng.random_range(-limit_ms..=limit_ms);
    }

    pub(crate) fn convert_to_local(&self, true_time: Timestamp) -> Timestamp {
        Timestamp::from_micros(self.origin_us + (true_time.as_micros() as f64 * self.rate) as u64)
    }

    /// Returns a true time at which the clock has just reached `local_time`.
    pub(crate) fn convert_to_true(&self, local_time: Timestamp) -> Timestamp {
        if local_time == Timestamp::MAX {
            return Timestamp::MAX;
        }
        let elapsed_us = local_time.as_micros().saturating_sub(self.origin_us);
        Timestamp::from_micros((elapsed_us as f64 / self.rate + 1.0) as u64)
    }

    pub(crate) fn read_unix_ms(&self, true_time: Timestamp) -> u64 {
        (START_UNIX_MS + true_time.as_micros() / 1000).saturating_add_signed(self.unix_offset_ms)
    }
}
