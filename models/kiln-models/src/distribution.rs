//! The distributions that profiles and workloads are written in. Parsing validates them.

use rand::Rng;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

/// The standard normal distribution's 99th percentile.
const Z_P99: f64 = 2.326_347_874_040_841;

/// A lognormal distribution written as `[p50, p99]`, capped at twice `p99`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(try_from = "Vec<f64>", into = "Vec<f64>")]
pub struct LogNormal {
    p50: f64,
    p99: f64,
    sigma: f64,
}

impl LogNormal {
    /// Creates the distribution. Requires `0 < p50 <= p99`, or both zero for the constant 0.
    pub fn new(p50: f64, p99: f64) -> Result<Self, String> {
        if p50 == 0.0 && p99 == 0.0 {
            Ok(Self {
                p50,
                p99,
                sigma: 0.0,
            })
        } else if 0.0 < p50 && p50 <= p99 && p99 <= 1e9 {
            Ok(Self {
                p50,
                p99,
                sigma: (p99 / p50).ln() / Z_P99,
            })
        } else {
            Err(format!(
                "expected [p50, p99] with 0 < p50 <= p99 <= 1e9, found [{p50}, {p99}]"
            ))
        }
    }

    /// Returns the median.
    pub fn p50(&self) -> f64 {
        self.p50
    }

    /// Returns the 99th percentile.
    pub fn p99(&self) -> f64 {
        self.p99
    }

    /// Draws a value.
    pub fn sample<R: Rng + ?Sized>(&self, rng: &mut R) -> f64 {
        self.transform_z_score(rng.sample(StandardNormal))
    }

    /// Returns the value whose logarithm is `z_score` standard deviations above the median's.
    pub fn transform_z_score(&self, z_score: f64) -> f64 {
        (self.p50 * (self.sigma * z_score).exp()).min(2.0 * self.p99)
    }
}

impl TryFrom<Vec<f64>> for LogNormal {
    type Error = String;

    fn try_from(values: Vec<f64>) -> Result<Self, String> {
        match values[..] {
            [p50, p99] => Self::new(p50, p99),
            _ => Err(format!(
                "expected [p50, p99], found {} values",
                values.len()
            )),
        }
    }
}

impl From<LogNormal> for Vec<f64> {
    fn from(distribution: LogNormal) -> Self {
        vec![distribution.p50, distribution.p99]
    }
}

/// A number from 0 to 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(try_from = "f64")]
pub struct Probability(f64);

impl Probability {
    /// Returns the number.
    pub fn get(self) -> f64 {
        self.0
    }

    /// Returns `true` with this probability.
    pub fn sample<R: Rng + ?Sized>(self, rng: &mut R) -> bool {
        rng.random_bool(self.0)
    }
}

impl TryFrom<f64> for Probability {
    type Error = String;

    fn try_from(value: f64) -> Result<Self, String> {
        if (0.0..=1.0).contains(&value) {
            Ok(Self(value))
        } else {
            Err(format!("expected a number from 0 to 1, found {value}"))
        }
    }
}

/// An inverse CDF of scores, written as `[quantile, score]` points and interpolated linearly.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(try_from = "Vec<[f64; 2]>")]
pub struct ScoreTable(Vec<[f64; 2]>);

impl ScoreTable {
    /// Draws a score.
    pub fn sample<R: Rng + ?Sized>(&self, rng: &mut R) -> f32 {
        self.interpolate_score(rng.random())
    }

    /// Returns the score at `quantile`, which must be from 0 to 1.
    pub fn interpolate_score(&self, quantile: f64) -> f32 {
        let index = self
            .0
            .partition_point(|point| point[0] <= quantile)
            .clamp(1, self.0.len() - 1);
        let ([low_quantile, low_score], [high_quantile, high_score]) =
            (self.0[index - 1], self.0[index]);
        let fraction = (quantile - low_quantile) / (high_quantile - low_quantile);
        (low_score + fraction * (high_score - low_score)) as f32
    }
}

impl TryFrom<Vec<[f64; 2]>> for ScoreTable {
    type Error = String;

    fn try_from(points: Vec<[f64; 2]>) -> Result<Self, String> {
        if !matches!(points[..], [[0.0, _], .., [1.0, _]]) {
            return Err("the first quantile must be 0 and the last must be 1".to_owned());
        }
        if let Some(pair) = points
            .windows(2)
            .find(|pair| !(pair[0][0] < pair[1][0] && pair[0][1] <= pair[1][1]))
        {
            return Err(format!(
                "quantiles must rise and scores must not fall, found {pair:?}"
            ));
        }
        for [_, score] in &points {
            Probability::try_from(*score)?;
        }
        Ok(Self(points))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    fn draw_sorted(mut draw: impl FnMut(&mut SmallRng) -> f64) -> Vec<f64> {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut values: Vec<f64> = (0..100_000).map(|_| draw(&mut rng)).collect();
        values.sort_by(f64::total_cmp);
        values
    }

    #[test]
    fn lognormal_has_its_percentiles_and_cap() {
        let distribution = LogNormal::new(100.0, 500.0).unwrap();
        let values = draw_sorted(|rng| distribution.sample(rng));
        assert!(
            (values[50_000] - 100.0).abs() < 2.0,
            "p50 {}",
            values[50_000]
        );
        assert!(
            (values[99_000] - 500.0).abs() < 15.0,
            "p99 {}",
            values[99_000]
        );
        assert_eq!(values[99_999], 1000.0);
    }

    #[test]
    fn scores_follow_the_table() {
        let table = crate::Profile::reference().end_of_turn_score.turn_end;
        let values = draw_sorted(|rng| table.sample(rng).into());
        for [quantile, expected] in table.0 {
            let score = values[(quantile * 99_999.0) as usize];
            assert!(
                (score - expected).abs() < 0.015,
                "quantile {quantile}: {score}"
            );
        }
    }
}
