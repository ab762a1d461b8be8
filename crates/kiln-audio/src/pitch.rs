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
/// The limits of [`has_vowel`]. `journal/evidence-in-the-hold.md` has their error rates.
const MAX_VOWEL_DIFFERENCE: f32 = 0.3;
const MAX_VOWEL_WINDOW_COUNT: usize = 28;

/// Returns the median pitch of the loud parts of `frames`, or `None` if too few of them agree.
pub fn measure_pitch_hz(frames: &[Frame]) -> Option<u32> {
    let mut periods = Vec::from_iter(iter_periods(frames, MAX_WINDOW_COUNT, MAX_DIFFERENCE));
    periods.sort_unstable();
    let median = *periods.get(periods.len() / 2)?;
    // A creaky voice or a strong harmonic gives scattered periods.
    let similar_count = (periods.iter())
        .filter(|period| period.abs_diff(median) <= median / 6)
        .count();
    (similar_count >= MIN_PERIODIC_WINDOW_COUNT).then(|| SAMPLE_RATE_HZ / median as u32)
}

/// Returns whether any loud part of `frames` is periodic, as a vowel is and noise is not.
pub fn has_vowel(frames: &[Frame]) -> bool {
    iter_periods(frames, MAX_VOWEL_WINDOW_COUNT, MAX_VOWEL_DIFFERENCE)
        .next()
        .is_some()
}

/// Returns the periods of at most `window_count` evenly spaced loud windows.
fn iter_periods(
    frames: &[Frame],
    window_count: usize,
    max_difference: f32,
) -> impl Iterator<Item = usize> {
    let levels = Vec::from_iter(frames.iter().map(measure_frame_level));
    let min_level = (levels.iter().max()).map_or(0, |level| level.saturating_sub(VOWEL_RANGE));
    let indexes = Vec::from_iter(
        (0..frames.len().saturating_sub(1))
            .filter(|&index| levels[index].min(levels[index + 1]) >= min_level),
    );
    let step = indexes.len().div_ceil(window_count).max(1);
    (indexes.into_iter().step_by(step)).filter_map(move |index| {
        find_period(frames[index..index + 2].as_flattened(), max_difference)
    })
}

/// Returns the first lag at which the two frames in `codes` repeat.
fn find_period(codes: &[u8], max_difference: f32) -> Option<usize> {
    let samples: [f32; 2 * FRAME_BYTES] =
        std::array::from_fn(|index| decode_ulaw(codes[index]).into());
    let (mut total, mut previous) = (0.0, 1.0);
    for lag in 1..=MAX_PERIOD {
        let difference = sum_squared_differences(&samples[..WINDOW_LENGTH], &samples[lag..]);
        total += difference;
        let normalized = difference * lag as f32 / total;
        if lag > MIN_PERIOD && previous < max_difference && previous <= normalized {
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
