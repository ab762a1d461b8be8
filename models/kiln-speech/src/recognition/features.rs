//! The normalized log-mel spectrogram that Parakeet was trained on.

use std::f32::consts::TAU;
use std::iter::zip;
use std::sync::Arc;

use kiln_audio::SAMPLE_RATE_HZ;
use realfft::{RealFftPlanner, RealToComplex};
use rten_tensor::Matrix;
use rten_tensor::prelude::*;

use super::layers::{compute_moments, multiply_matrices};
use crate::resampler::Resampler;

pub(super) const BAND_COUNT: usize = 80;
const MODEL_RATE_HZ: usize = 16_000;
const HOP_SAMPLES: usize = 160;
const WINDOW_SAMPLES: usize = 400;
const FFT_SAMPLES: usize = 512;
const BIN_COUNT: usize = FFT_SAMPLES / 2 + 1;
const PRE_EMPHASIS: f32 = 0.97;
const MIN_ENERGY: f32 = 1.0 / 16_777_216.0;

pub(super) struct FeatureExtractor {
    resampler: Resampler,
    fft: Arc<dyn RealToComplex<f32>>,
    window: Vec<f32>,
    /// The weight of each bin in each band.
    filters: Vec<f32>,
}

/// Returns the lower edge of `band` in hertz, on Slaney's mel scale from 0 to 8 kHz.
fn compute_band_edge(band: usize) -> f32 {
    let max_mel = 15.0 + 27.0 * 8_f32.log(6.4);
    match max_mel * band as f32 / (BAND_COUNT + 1) as f32 {
        mel @ ..15.0 => mel * 200.0 / 3.0,
        mel => 1_000.0 * 6.4_f32.powf((mel - 15.0) / 27.0),
    }
}

fn compute_filter_weight(band: usize, bin: usize) -> f32 {
    let [low, center, high] = [band, band + 1, band + 2].map(compute_band_edge);
    let frequency = (bin * MODEL_RATE_HZ) as f32 / FFT_SAMPLES as f32;
    let height = f32::min(
        (frequency - low) / (center - low),
        (high - frequency) / (high - center),
    );
    height.max(0.0) * 2.0 / (high - low)
}

impl FeatureExtractor {
    pub fn new() -> Self {
        Self {
            resampler: Resampler::new(SAMPLE_RATE_HZ as usize, MODEL_RATE_HZ),
            fft: RealFftPlanner::new().plan_fft_forward(FFT_SAMPLES),
            window: (0..WINDOW_SAMPLES)
                .map(|index| 0.5 - 0.5 * (TAU * index as f32 / (WINDOW_SAMPLES - 1) as f32).cos())
                .collect(),
            filters: (0..BAND_COUNT * BIN_COUNT)
                .map(|index| compute_filter_weight(index / BIN_COUNT, index % BIN_COUNT))
                .collect(),
        }
    }

    /// Returns a row of [`BAND_COUNT`] values for each 10 ms of telephone `samples`.
    pub fn extract_features(&self, samples: &[f32]) -> Vec<f32> {
        let sample_count = self.resampler.convert_count(samples.len());
        let row_count = sample_count / HOP_SAMPLES;
        let (mut signal, mut previous) = (vec![0.0; WINDOW_SAMPLES / 2], 0.0);
        signal.extend(
            (self.resampler.resample(samples, 0..sample_count))
                .map(|sample| sample - PRE_EMPHASIS * std::mem::replace(&mut previous, sample)),
        );
        signal.resize(sample_count + WINDOW_SAMPLES, 0.0);
        let (mut spectrum, mut powers) = (self.fft.make_output_vec(), Vec::new());
        for frame in signal
            .windows(WINDOW_SAMPLES)
            .step_by(HOP_SAMPLES)
            .take(row_count)
        {
            let mut input =
                Vec::from_iter(zip(frame, &self.window).map(|(sample, gain)| sample * gain));
            input.resize(FFT_SAMPLES, 0.0);
            self.fft
                .process(&mut input, &mut spectrum)
                .expect("the lengths match");
            powers.extend(spectrum.iter().map(|bin| bin.norm_sqr()));
        }
        let mut bands = multiply_matrices(
            Matrix::from_data([BAND_COUNT, BIN_COUNT], &self.filters[..]),
            Matrix::from_data([row_count, BIN_COUNT], &powers[..]).transposed(),
        );
        for band in bands.chunks_mut(row_count) {
            band.iter_mut()
                .for_each(|value| *value = (*value + MIN_ENERGY).ln());
            let (mean, variance) = compute_moments(band);
            let deviation = variance.sqrt() + 1e-5;
            band.iter_mut()
                .for_each(|value| *value = (*value - mean) / deviation);
        }
        Matrix::from_data([BAND_COUNT, row_count], &bands[..])
            .transposed()
            .to_vec()
    }
}
