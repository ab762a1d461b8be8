//! The pitch of an utterance, by the YIN method.

use crate::detector::measure_frame_level;
use crate::g711::decode_ulaw;
use crate::{FRAME_BYTES, Frame, SAMPLE_RATE_HZ};

/// The periods of 400 to 63 Hz, in samples.
const MIN_PERIOD: usize = 20;
const MAX_PERIOD: usize = 128;
const WINDOW_LENGTH: usize = 2 * FRAME_BYTES - MAX_PERIOD;
/// A window is periodic at a lag whose normalized difference is below this.
const MAX_DIFFERENCE: f32 = 0.2;
/// Frames over 10 dB below the peak are seldom vowels.
const VOWEL_RANGE: u8 = 20;
const MAX_WINDOW_COUNT: usize = 7;
const MIN_PERIODIC_WINDOW_COUNT: usize = 4;

/// Returns the median pitch of the loud parts of `frames`, or `None` if too few of them agree.
pub fn measure_pitch_hz(frames: &[Frame]) -> Option<u32> {
    let levels: Vec<_> = frames.iter().map(measure_frame_level).collect();
    let min_level = levels.iter().max()?.saturating_sub(VOWEL_RANGE);
    let indexes: Vec<_> = (0..frames.len() - 1)
        .filter(|&index| levels[index].min(levels[index + 1]) >= min_level)
        .collect();
    let mut periods: Vec<_> = (indexes.iter())
        .step_by(indexes.len().div_ceil(MAX_WINDOW_COUNT).max(1))
        .filter_map(|&index| find_period(frames[index..index + 2].as_flattened()))
        .collect();
    periods.sort_unstable();
    let median = *periods.get(periods.len() / 2)?;
    // A creaky voice or a strong harmonic gives scattered periods.
    let similar_count = (periods.iter())
        .filter(|period| period.abs_diff(median) <= median / 6)
        .count();
    (similar_count >= MIN_PERIODIC_WINDOW_COUNT).then(|| SAMPLE_RATE_HZ / median as u32)
}

/// Returns the first lag at which the two frames in `codes` repeat.
fn find_period(codes: &[u8]) -> Option<usize> {
    let samples: [f32; 2 * FRAME_BYTES] =
        std::array::from_fn(|index| decode_ulaw(codes[index]).into());
    let (mut total, mut previous) = (0.0, 1.0);
    for lag in 1..=MAX_PERIOD {
        let difference = sum_squared_differences(&samples[..WINDOW_LENGTH], &samples[lag..]);
        total += difference;
        let normalized = difference * lag as f32 / total;
        if lag > MIN_PERIOD && previous < MAX_DIFFERENCE && previous <= normalized {
            return Some(lag - 1);
        }
        previous = normalized;
    }
    None
}

fn sum_squared_differences(left: &[f32], right: &[f32]) -> f32 {
    // Independent sums vectorize.
    let mut sums = [0.0; 16];
    for (left, right) in (left.as_chunks::<16>().0.iter()).zip(right.as_chunks::<16>().0) {
        sums = std::array::from_fn(|lane| sums[lane] + (left[lane] - right[lane]).powi(2));
    }
    sums.iter().sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pitch_is_found_without_the_fundamental() {
        for pitch_hz in [70, 110, 220, 330] {
            let compute_sample = |index: usize| {
                let phase = (index as u32 * pitch_hz) as f32 * std::f32::consts::TAU / 8_000.0;
                let harmonics = (2..7).map(|number| (number as f32 * phase).sin());
                (1_000.0 * harmonics.sum::<f32>()) as i16
            };
            let frames = [0, 1, 2, 3, 4].map(|frame_index| {
                crate::g711::encode_frame(&std::array::from_fn(|index| {
                    compute_sample(frame_index * FRAME_BYTES + index)
                }))
            });
            assert!(measure_pitch_hz(&frames).unwrap().abs_diff(pitch_hz) <= pitch_hz / 30);
        }
    }

    #[test]
    fn silence_has_no_pitch() {
        assert_eq!(measure_pitch_hz(&[]), None);
        assert_eq!(measure_pitch_hz(&[crate::SILENT_FRAME; 9]), None);
    }
}
