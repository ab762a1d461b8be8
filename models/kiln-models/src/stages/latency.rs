//! Latency draws: the input's share of the variance, stalls and slow spells.

use std::time::Duration;

use kiln_protocol::{CallId, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp1, StandardNormal};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::profile::CommonProfile;
use crate::{LogNormal, Probability};

/// Identifies a latency's call, turn and input. It is the same in every worker.
#[derive(Clone, Copy)]
pub(super) struct InputKey(u64);

impl InputKey {
    pub(super) fn new(call_id: CallId, turn: u32, input: &[u8]) -> Self {
        let seed = xxh3_64_with_seed(&call_id.to_u128().to_le_bytes(), turn.into());
        Self(xxh3_64_with_seed(input, seed))
    }
}

/// One worker's source of latencies.
pub(super) struct LatencySampler {
    common: CommonProfile,
    rng: SmallRng,
    /// Start of the current or next slow spell, in seconds of the worker's clock.
    spell_start_s: Option<f64>,
}

impl LatencySampler {
    pub(super) fn new(common: CommonProfile, seed: u64) -> Self {
        Self {
            common,
            rng: SmallRng::seed_from_u64(seed),
            spell_start_s: None,
        }
    }

    /// Draws from `distribution_ms`, with `input_variance_share` of the log-variance fixed by `key`.
    pub(super) fn draw_ms(&mut self, distribution_ms: LogNormal, key: InputKey) -> f64 {
        let input_z: f64 = SmallRng::seed_from_u64(key.0).sample(StandardNormal);
        let request_z: f64 = self.rng.sample(StandardNormal);
        let share = self.common.input_variance_share.get();
        distribution_ms.transform_z_score(share.sqrt() * input_z + (1.0 - share).sqrt() * request_z)
    }

    /// Draws the latency of work that starts at `now`.
    pub(super) fn draw_latency(
        &mut self,
        now: Timestamp,
        distribution_ms: LogNormal,
        key: InputKey,
    ) -> Duration {
        let latency_ms = self.draw_ms(distribution_ms, key);
        self.apply_slow_spell(now, latency_ms)
    }

    /// Returns a stall's length with `probability`, and zero otherwise.
    pub(super) fn draw_stall(&mut self, probability: Probability) -> Duration {
        if self.draw_event(probability) {
            convert_to_duration(self.common.stall_ms.sample(&mut self.rng))
        } else {
            Duration::ZERO
        }
    }

    pub(super) fn draw_event(&mut self, probability: Probability) -> bool {
        probability.sample(&mut self.rng)
    }

    /// Multiplies `latency_ms` by `slow_spell_factor` if `now` is in a slow spell. Spells start as
    /// a Poisson process that is advanced on demand, so they need no timer.
    pub(super) fn apply_slow_spell(&mut self, now: Timestamp, latency_ms: f64) -> Duration {
        let now_s = now.as_micros() as f64 / 1e6;
        let earliest_start_s = now_s - self.common.slow_spell_duration_s;
        // The process is memoryless: the first start after `earliest_start_s` is exponential.
        let start_s = self
            .spell_start_s
            .filter(|start_s| *start_s > earliest_start_s)
            .unwrap_or_else(|| {
                earliest_start_s
                    + self.common.slow_spell_interval_s * self.rng.sample::<f64, _>(Exp1)
            });
        self.spell_start_s = Some(start_s);
        convert_to_duration(if start_s <= now_s {
            latency_ms * self.common.slow_spell_factor
        } else {
            latency_ms
        })
    }
}

fn convert_to_duration(duration_ms: f64) -> Duration {
    Duration::from_micros((duration_ms * 1000.0).round() as u64)
}
