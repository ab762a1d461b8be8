//! Seeded mutation of valid input, for the parsers' tests.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const TOKENS: [&str; 20] = [
    "\r\n",
    " ",
    ":",
    ";",
    ",",
    "<",
    ">",
    "\"",
    "=",
    "@",
    "[",
    "]",
    "\\",
    "%",
    "é",
    "0",
    "-1",
    "65535",
    "4294967295",
    "18446744073709551615",
];

/// Returns mutations of `samples`. `KILN_FUZZ_CASES` changes their number from 20,000.
pub(crate) fn generate_mutations(samples: Vec<Vec<u8>>) -> impl Iterator<Item = Vec<u8>> {
    let case_count = std::env::var("KILN_FUZZ_CASES").map_or(20_000, |text| text.parse().unwrap());
    (0..case_count).map(move |seed| {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut input = samples.choose(&mut rng).unwrap().clone();
        for _ in 0..rng.random_range(1..=4) {
            let start = rng.random_range(0..=input.len());
            let end = input.len().min(start + rng.random_range(0..8));
            match rng.random_range(0..16) {
                0 => input.truncate(start),
                1..4 => drop(input.drain(start..end)),
                4..9 => rng.fill(&mut input[start..end]),
                _ => drop(input.splice(start..end, TOKENS.choose(&mut rng).unwrap().bytes())),
            }
        }
        input
    })
}
