//! Seed derivation and the draws that several modules share.

use std::time::Duration;

use kiln_models::LogNormal;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// Derives the seed of the stream named by `label` and `index` from `seed`.
pub(crate) fn derive_seed(seed: u64, label: &str, index: u64) -> u64 {
    use xxhash_rust::xxh3::xxh3_64_with_seed;
    xxh3_64_with_seed(
        &index.to_le_bytes(),
        xxh3_64_with_seed(label.as_bytes(), seed),
    )
}

/// Creates the generator of the stream named by `label` and `index`.
pub(crate) fn derive_rng(seed: u64, label: &str, index: u64) -> SmallRng {
    SmallRng::seed_from_u64(derive_seed(seed, label, index))
}

pub(crate) fn convert_ms(milliseconds: f64) -> Duration {
    Duration::from_nanos((milliseconds * 1e6) as u64)
}

/// Draws a duration from a distribution of milliseconds.
pub(crate) fn draw_ms(distribution: &LogNormal, rng: &mut SmallRng) -> Duration {
    convert_ms(distribution.sample(rng))
}

/// Draws the time to the next event of a Poisson process. A zero rate gives centuries.
pub(crate) fn draw_poisson_gap(events_per_s: f64, rng: &mut SmallRng) -> Duration {
    convert_ms(rng.sample::<f64, _>(rand_distr::Exp1) * 1000.0 / events_per_s)
}
