//! The power of a frame, in all and by octave.
//!
//! The AVX2 versions take half the time. They add in the same order, so their results are the same.

#![expect(clippy::needless_range_loop, reason = "indexed loops vectorize")]

use multiversion::multiversion;

use crate::{FRAME_BYTES, Frame};

pub(super) const BAND_COUNT: usize = 4;
const LANE_COUNT: usize = 4;
const PAIR_COUNT: usize = FRAME_BYTES / 2;
const MIN_VOICED_CORRELATION: f32 = 0.7;

/// Mean squares in the octaves below 4, 2, 1 and 0.5 kHz, relative to full scale. None includes DC.
pub(super) type BandPowers = [f32; BAND_COUNT];

/// A power in steps of 0.5 dB. 255 is full scale.
pub type Level = u8;

/// Returns the level of `dbfs` decibels relative to full scale.
pub(super) const fn level_from_dbfs(dbfs: i32) -> Level {
    (255 + 2 * dbfs) as Level
}

/// The bits of a float are its logarithm to within 0.3 dB.
#[inline]
pub(super) const fn level_from_power(power: f32) -> Level {
    let level = 255 + ((((power.to_bits() >> 16) as i32 - (127 << 7)) * 6 + 64) >> 7);
    if level < 0 { 0 } else { level as Level }
}

pub(super) const fn power_from_level(level: Level) -> f32 {
    f32::from_bits((((127 << 7) + (level as i32 - 255) * 128 / 6) as u32) << 16)
}

/// A μ-law code is a small float: three bits of exponent and four of mantissa, with a bias of 132.
/// Unlike a table, this vectorizes.
#[inline(always)]
fn expand_magnitude(code: u32) -> f32 {
    const BIAS: f32 = 132.0 / 32_768.0;
    f32::from_bits(BIAS.to_bits() + ((!code & 0x7F) << 19)) - BIAS
}

#[inline(always)]
fn expand_code(code: u32) -> f32 {
    f32::from_bits(expand_magnitude(code).to_bits() | (!code & 0x80) << 24)
}

/// Returns the even and the odd samples.
#[inline(always)]
fn expand_frame(frame: &Frame) -> [[f32; PAIR_COUNT]; 2] {
    let [mut even, mut odd] = [[0.0; PAIR_COUNT]; 2];
    for index in 0..PAIR_COUNT {
        let pair = u32::from(u16::from_le_bytes(frame.as_chunks().0[index]));
        (even[index], odd[index]) = (expand_code(pair), expand_code(pair >> 8));
    }
    [even, odd]
}

#[inline(always)]
fn compute_mean<const LENGTH: usize>(mut get_value: impl FnMut(usize) -> f32) -> f32 {
    let mut sums = [0.0; LANE_COUNT];
    for block in 0..LENGTH / LANE_COUNT {
        for lane in 0..LANE_COUNT {
            sums[lane] += get_value(block * LANE_COUNT + lane);
        }
    }
    sums.iter().sum::<f32>() * (1.0 / LENGTH as f32)
}

/// Returns the level of `frame`.
#[multiversion(targets("x86_64+avx2"))]
pub fn measure_frame_level(frame: &Frame) -> Level {
    // Many independent sums hide the latency of an addition.
    let mut sums = [0.0; 32];
    for codes in frame.as_chunks::<32>().0 {
        for lane in 0..32 {
            sums[lane] += expand_magnitude(codes[lane].into()).powi(2);
        }
    }
    for width in [16, 8, 4, 2, 1] {
        for lane in 0..width {
            sums[lane] += sums[lane + width];
        }
    }
    level_from_power(sums[0] / FRAME_BYTES as f32)
}

/// Runs a Haar filter bank: each stage measures the differences of samples and passes on their sums.
#[multiversion(targets("x86_64+avx2"))]
pub(super) fn measure_band_powers(frame: &Frame) -> BandPowers {
    if frame.iter().fold(0, |bits, code| bits | (code ^ frame[0])) == 0 {
        return [0.0; BAND_COUNT];
    }
    let [even, odd] = expand_frame(frame);
    let (sums, first) = split_band::<PAIR_COUNT>(&even, &odd);
    let (sums, second) = split_band::<76>(&sums, &sums[1..]);
    let (sums, third) = split_band::<72>(&sums, &sums[2..]);
    let (_, fourth) = split_band::<68>(&sums, &sums[4..]);
    [first / 4.0, second / 16.0, third / 64.0, fourth / 256.0]
}

#[inline(always)]
fn split_band<const LENGTH: usize>(left: &[f32], right: &[f32]) -> ([f32; LENGTH], f32) {
    let mut sums = [0.0; LENGTH];
    for index in 0..LENGTH {
        sums[index] = left[index] + right[index];
    }
    let power = compute_mean::<LENGTH>(|index| (left[index] - right[index]).powi(2));
    (sums, power)
}

/// Returns whether `frame` repeats at a pitch of 85 to 400 Hz, as a vowel does and water does not.
#[cold]
pub(super) fn is_voiced(frame: &Frame) -> bool {
    const WINDOW: usize = 64;
    let samples = frame.map(|code| expand_code(code.into()));
    let mean = compute_mean::<FRAME_BYTES>(|index| samples[index]);
    let samples = samples.map(|sample| sample - mean);
    let correlate = |left: usize, right: usize| {
        compute_mean::<WINDOW>(|index| samples[left + index] * samples[right + index])
    };
    (20..=FRAME_BYTES - WINDOW).any(|lag| {
        let starts = [0, FRAME_BYTES - WINDOW - lag];
        let sum = |left, right| {
            starts
                .iter()
                .map(|start| correlate(start + left, start + right))
                .sum::<f32>()
        };
        sum(0, lag) > MIN_VOICED_CORRELATION * (sum(0, 0) * sum(lag, lag)).sqrt()
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::g711::{decode_ulaw, encode_frame};

    #[test]
    fn expansion_matches_the_codec() {
        for code in 0..=u8::MAX {
            assert_eq!(
                expand_code(code.into()) * 32_768.0,
                f32::from(decode_ulaw(code))
            );
        }
    }

    #[test]
    fn tone_is_measured_in_its_octave() {
        for (band, frequency_hz) in [3_300.0, 1_500.0, 750.0, 370.0].into_iter().enumerate() {
            let step = frequency_hz * std::f32::consts::TAU / 8_000.0;
            let frame = encode_frame(&std::array::from_fn(|index| {
                (1_465.0 * (index as f32 * step).sin()) as i16
            }));
            assert!(measure_frame_level(&frame).abs_diff(level_from_dbfs(-30)) <= 1);
            assert!(
                level_from_power(measure_band_powers(&frame)[band]).abs_diff(level_from_dbfs(-32))
                    <= 4
            );
        }
    }
}
