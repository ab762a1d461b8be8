//! Tracks a line's noise floor in each band.

use super::spectrum::{
    BAND_COUNT, BandPowers, Level, level_from_dbfs, level_from_power, power_from_level,
};

const MIN_BAND_POWER: f32 = power_from_level(level_from_dbfs(-70));
/// A louder sound is never taken for the floor, however steady it is.
const MAX_POWER: f32 = power_from_level(level_from_dbfs(-24));
/// The floor is a moving average of powers that are clipped to this multiple of it.
const MAX_NOISE_RATIO: f32 = 2.5;
const AVERAGE_WEIGHT: f32 = 0.015;
/// The floor is at most this multiple of a window's minimum.
const MAX_FLOOR_RATIO: f32 = 30.0;
/// Speech falls to the floor at least once in this many frames, so the minimum is noise.
const WINDOW_FRAMES: u8 = 64;

#[derive(Clone, Debug)]
pub(super) struct NoiseFloor {
    powers: BandPowers,
    /// The lowest sum of two consecutive frames in the current window.
    window_minimums: BandPowers,
    window_sums: BandPowers,
    previous_powers: BandPowers,
    window_frame_count: u8,
}

impl NoiseFloor {
    pub fn new(powers: BandPowers) -> Self {
        let is_plausible = powers.iter().sum::<f32>() <= MAX_POWER;
        Self {
            powers: powers.map(|power| (power * f32::from(is_plausible)).max(MIN_BAND_POWER)),
            window_minimums: [f32::MAX; BAND_COUNT],
            window_sums: [0.0; BAND_COUNT],
            previous_powers: powers,
            window_frame_count: 0,
        }
    }

    pub fn get_levels(&self) -> [Level; BAND_COUNT] {
        self.powers.map(level_from_power)
    }

    pub fn get_total_level(&self) -> Level {
        level_from_power(self.powers.iter().sum())
    }

    /// Returns `powers` as a multiple of the floor, averaged over the bands.
    #[inline]
    pub fn compute_ratio(&self, powers: BandPowers) -> f32 {
        let ratios = powers
            .iter()
            .zip(self.powers)
            .map(|(power, floor)| power / floor);
        ratios.sum::<f32>() / BAND_COUNT as f32
    }

    /// Adds a frame. One that `may_be_speech` raises the floor only through the window's minimum.
    #[inline]
    pub fn push_frame(&mut self, powers: BandPowers, may_be_speech: bool) {
        let max_ratio = if may_be_speech { 1.0 } else { MAX_NOISE_RATIO };
        for (band, power) in powers.into_iter().enumerate() {
            self.window_minimums[band] =
                self.window_minimums[band].min(power + self.previous_powers[band]);
            self.window_sums[band] += power;
            let floor = &mut self.powers[band];
            *floor += (power.min(*floor * max_ratio).max(MIN_BAND_POWER) - *floor) * AVERAGE_WEIGHT;
        }
        self.previous_powers = powers;
        self.window_frame_count += 1;
        if self.window_frame_count == WINDOW_FRAMES {
            let minimums = self
                .window_minimums
                .map(|sum| (sum * 0.6).max(MIN_BAND_POWER));
            if minimums.iter().sum::<f32>() <= MAX_POWER {
                for (floor, power) in self.powers.iter_mut().zip(minimums) {
                    *floor = floor.clamp(power, power * MAX_FLOOR_RATIO);
                }
            }
            // A noise that has stopped must not mask quiet speech for long.
            for (floor, sum) in self
                .powers
                .iter_mut()
                .zip(std::mem::take(&mut self.window_sums))
            {
                *floor = floor
                    .min(2.0 * sum / f32::from(WINDOW_FRAMES))
                    .max(MIN_BAND_POWER);
            }
            (self.window_minimums, self.window_frame_count) = ([f32::MAX; BAND_COUNT], 0);
        }
    }
}
