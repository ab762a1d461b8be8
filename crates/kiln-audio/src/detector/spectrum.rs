//! The power of a frame, in all and by octave.

#![expect(clippy::needless_range_loop, reason = "indexed loops vectorize")]

use crate::{FRAME_BYTES, Frame};

pub(super) const BAND_COUNT: usize = 4;
const LANE_COUNT: usize = 8;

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
#[inline]
fn expand_frame(frame: &Frame) -> [f32; FRAME_BYTES] {
    const BIAS: f32 = 132.0 / 32_768.0;
    let mut samples = [0.0; FRAME_BYTES];
    for index in 0..FRAME_BYTES {
        let code = u32::from(!frame[index]);
        let magnitude = f32::from_bits(BIAS.to_bits() + ((code & 0x7F) << 19)) - BIAS;
        samples[index] = f32::from_bits(magnitude.to_bits() | (code & 0x80) << 24);
    }
    samples
}

/// Returns the level of `frame` without its DC offset.
pub fn measure_frame_level(frame: &Frame) -> Level {
    level_from_power(measure_band_powers(frame).iter().sum())
}

/// Runs a Haar filter bank: each stage measures the differences of samples and passes on their sums.
pub(super) fn measure_band_powers(frame: &Frame) -> BandPowers {
    let samples = expand_frame(frame);
    let (samples, first) = split_band::<152, 1>(&samples);
    let (samples, second) = split_band::<144, 2>(&samples);
    let (samples, third) = split_band::<136, 4>(&samples);
    let (_, fourth) = split_band::<128, 8>(&samples);
    [first, second, third, fourth]
}

#[inline(always)]
fn split_band<const LENGTH: usize, const LAG: usize>(samples: &[f32]) -> ([f32; LENGTH], f32) {
    let (mut sums, mut squares) = ([0.0; LENGTH], [0.0; LANE_COUNT]);
    for block in 0..LENGTH / LANE_COUNT {
        for lane in 0..LANE_COUNT {
            let index = block * LANE_COUNT + lane;
            let difference = samples[index + LAG] - samples[index];
            sums[index] = samples[index + LAG] + samples[index];
            squares[lane] += difference * difference;
        }
    }
    (
        sums,
        squares.iter().sum::<f32>() * (1.0 / (LENGTH * 4 * LAG * LAG) as f32),
    )
}
