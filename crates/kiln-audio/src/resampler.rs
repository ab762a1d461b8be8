//! A polyphase resampler without delay or state, so that word times hold at either rate.

use std::f32::consts::PI;
use std::ops::Range;

use crate::SAMPLE_RATE_HZ;

/// The filter extends this many telephone samples to each side.
const HALF_WIDTH: usize = 24;
const CUTOFF_HZ: f32 = 3_750.0;

/// Converts to or from the telephone rate.
pub struct Resampler {
    /// Input samples for each `phases.len()` output samples.
    input_period: usize,
    /// The input samples that an output sample needs on each side.
    pub radius: usize,
    phases: Vec<Vec<f32>>,
}

impl Resampler {
    /// One of the rates, in hertz, should be the telephone's.
    pub fn new(input_rate: usize, output_rate: usize) -> Self {
        let phase_count = (1..output_rate)
            .find(|count| (count * input_rate).is_multiple_of(output_rate))
            .unwrap_or(output_rate);
        let radius = HALF_WIDTH * input_rate / SAMPLE_RATE_HZ as usize;
        let bandwidth = 2.0 * CUTOFF_HZ / input_rate as f32;
        let compute_tap = |phase: usize, index: usize| {
            let offset = index as f32 - radius as f32 - phase as f32 / phase_count as f32;
            let window = 0.5 + 0.5 * (PI * offset / (radius + 1) as f32).cos();
            match offset {
                0.0 => bandwidth,
                _ => window * (PI * bandwidth * offset).sin() / (PI * offset),
            }
        };
        Self {
            input_period: phase_count * input_rate / output_rate,
            radius,
            phases: (0..phase_count)
                .map(|phase| {
                    (0..=2 * radius)
                        .map(|index| compute_tap(phase, index))
                        .collect()
                })
                .collect(),
        }
    }

    /// Returns the number of output samples that last as long as `input_count` input samples.
    pub fn convert_count(&self, input_count: usize) -> usize {
        input_count * self.phases.len() / self.input_period
    }

    /// Computes the output samples with `indexes`. Silence surrounds `input`.
    pub fn resample(&self, input: &[f32], indexes: Range<usize>) -> impl Iterator<Item = f32> {
        indexes.map(move |index| {
            let position = index * self.input_period;
            let center = position / self.phases.len();
            let taps =
                &self.phases[position % self.phases.len()][self.radius.saturating_sub(center)..];
            let samples = input
                .get(center.saturating_sub(self.radius)..)
                .unwrap_or_default();
            compute_dot_product(taps, samples)
        })
    }
}

/// Separate sums let the compiler vectorize it.
#[inline]
fn compute_dot_product(left: &[f32], right: &[f32]) -> f32 {
    const LANE_COUNT: usize = 16;
    let length = left.len().min(right.len());
    let (left, right) = (&left[..length], &right[..length]);
    let (mut sums, mut start) = ([0.0; LANE_COUNT], 0);
    while start + LANE_COUNT <= length {
        let (left, right) = (&left[start..][..LANE_COUNT], &right[start..][..LANE_COUNT]);
        for lane in 0..LANE_COUNT {
            sums[lane] += left[lane] * right[lane];
        }
        start += LANE_COUNT;
    }
    let mut sum: f32 = sums.iter().sum();
    for index in start..length {
        sum += left[index] * right[index];
    }
    sum
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_tone(frequency: usize, rate: usize) -> Vec<f32> {
        (0..rate)
            .map(|index| (2.0 * PI * (index * frequency % rate) as f32 / rate as f32).sin())
            .collect()
    }

    #[test]
    fn telephone_band_keeps_its_phase_and_higher_tones_are_removed() {
        for (input_rate, output_rate, frequency, gain) in [
            (22_050, 8_000, 3_000, 1.0),
            (8_000, 16_000, 3_000, 1.0),
            (22_050, 8_000, 4_500, 0.0),
        ] {
            let input = generate_tone(frequency, input_rate);
            let resampler = Resampler::new(input_rate, output_rate);
            assert_eq!(resampler.convert_count(input_rate), output_rate);
            let expected = generate_tone(frequency, output_rate);
            for (actual, expected) in resampler.resample(&input, 100..7_000).zip(&expected[100..]) {
                assert!(
                    (actual - gain * expected).abs() < 0.01,
                    "{frequency} Hz from {input_rate}"
                );
            }
        }
    }
}
