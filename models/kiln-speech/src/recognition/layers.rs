//! Neural network layers on RTen's kernels. Activations are row-major, with channels last.

use std::fs::File;
use std::iter::zip;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rten_gemm::{GemmExecutor, GemmInputA, GemmInputB, PackedBMatrix};
use rten_simd::SimdOp;
use rten_tensor::{Matrix, MatrixLayout};
use rten_vecmath::{MinMax, Normalize, NormalizeOptions, Sum, SumSquareSub};
use serde::Deserialize;

const MAX_HEADER_BYTES: u64 = 1 << 20;
const NORM_EPSILON: f32 = 1e-5;
/// Adding 1.5 x 2^23 leaves the nearest integer in a float's low bits. Unlike `round`, it vectorizes.
const ROUNDING_OFFSET: f32 = 12_582_912.0;

type IntegerGemm = GemmExecutor<u8, i8, i32>;

/// A safetensors file of 32-bit floats, which is read one tensor at a time.
pub(super) struct WeightFile {
    file: File,
    header: serde_json::Value,
    data_offset: u64,
}

impl WeightFile {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::open(path)?;
        let mut length_bytes = [0; 8];
        file.read_exact_at(&mut length_bytes, 0)?;
        let length = u64::from_le_bytes(length_bytes);
        ensure!(length <= MAX_HEADER_BYTES, "the header has {length} bytes");
        let mut header = vec![0; length as usize];
        file.read_exact_at(&mut header, 8)?;
        Ok(Self {
            file,
            header: serde_json::from_slice(&header)?,
            data_offset: 8 + length,
        })
    }

    pub fn read_tensor(&self, name: &str) -> Result<Vec<f32>> {
        let [start, end] = <[u64; 2]>::deserialize(&self.header[name]["data_offsets"])
            .with_context(|| format!("tensor {name} is missing"))?;
        let mut bytes = vec![0; end.saturating_sub(start) as usize];
        self.file
            .read_exact_at(&mut bytes, self.data_offset + start)?;
        Ok(bytes
            .as_chunks()
            .0
            .iter()
            .map(|chunk| f32::from_le_bytes(*chunk))
            .collect())
    }

    /// Returns the weights and the biases of the layer `name`. Absent biases are zero.
    fn read_layer(&self, name: &str) -> Result<(Vec<f32>, Vec<f32>)> {
        let [weight_name, bias_name] = ["weight", "bias"].map(|suffix| format!("{name}.{suffix}"));
        let weights = self.read_tensor(&weight_name)?;
        let biases = match self.header.get(&bias_name) {
            Some(_) => self.read_tensor(&bias_name)?,
            None => vec![0.0; usize::deserialize(&self.header[weight_name]["shape"][0])?],
        };
        Ok((weights, biases))
    }
}

fn round_to_byte(value: f32) -> u8 {
    (value + ROUNDING_OFFSET).to_bits() as u8
}

/// Returns the mean and the variance of `values`.
pub(super) fn compute_moments(values: &[f32]) -> (f32, f32) {
    let count = values.len() as f32;
    let mean = Sum::new(values).dispatch() / count;
    (mean, SumSquareSub::new(values, mean).dispatch() / count)
}

pub(super) fn multiply_matrices(left: Matrix, right: Matrix) -> Vec<f32> {
    let mut product = vec![0.0; left.rows() * right.cols()];
    let (left, right) = (GemmInputA::Unpacked(left), GemmInputB::Unpacked(right));
    GemmExecutor::<f32>::new()
        .gemm(&mut product, left, right, Default::default())
        .expect("the shapes match");
    product
}

/// A fully connected layer in 8 bits. Each output's weights and each input row have their own scale.
pub(super) struct Linear {
    weights: PackedBMatrix<i8>,
    input_width: usize,
    scales: Vec<f32>,
    /// The sum of each output's quantized weights.
    weight_sums: Vec<f32>,
    biases: Vec<f32>,
}

impl Linear {
    pub fn load(file: &WeightFile, name: &str) -> Result<Self> {
        let (weights, biases) = file.read_layer(name)?;
        let input_width = weights.len() / biases.len();
        let gemm = IntegerGemm::new();
        // Without VNNI, x86 adds pairs of products in 16 bits.
        let max_weight = if gemm.may_saturate() { 63.0 } else { 127.0 };
        let mut quantized = vec![0; weights.len()];
        let rows = zip(
            weights.chunks(input_width),
            quantized.chunks_mut(input_width),
        );
        let (scales, weight_sums) = rows
            .map(|(row, quantized_row)| {
                let (min, max) = MinMax::new(row).dispatch();
                let scale = (max.max(-min) / max_weight).max(f32::MIN_POSITIVE);
                for (byte, weight) in zip(&mut *quantized_row, row) {
                    *byte = round_to_byte(weight / scale) as i8;
                }
                let sum: i32 = quantized_row.iter().copied().map(i32::from).sum();
                (scale, sum as f32)
            })
            .unzip();
        let matrix = Matrix::from_data([biases.len(), input_width], &quantized[..]);
        Ok(Self {
            weights: gemm.prepack_b(matrix.transposed()),
            input_width,
            scales,
            weight_sums,
            biases,
        })
    }

    pub fn transform_rows(&self, input: &[f32]) -> Vec<f32> {
        let mut quantized = vec![0; input.len()];
        let rows = zip(
            input.chunks(self.input_width),
            quantized.chunks_mut(self.input_width),
        );
        let ranges = Vec::from_iter(rows.map(|(row, quantized_row)| {
            let (min, max) = MinMax::new(row).dispatch();
            let factor = 255.0 / (max - min).max(f32::EPSILON);
            for (byte, value) in zip(quantized_row, row) {
                *byte = round_to_byte((value - min) * factor);
            }
            (min, factor.recip())
        }));
        let matrix = Matrix::from_data([ranges.len(), self.input_width], &quantized[..]);
        let mut products = vec![0; ranges.len() * self.biases.len()];
        let (left, right) = (
            GemmInputA::Unpacked(matrix),
            GemmInputB::Packed(&self.weights),
        );
        IntegerGemm::new()
            .gemm(&mut products, left, right, Default::default())
            .expect("the shapes match");
        let mut output = Vec::with_capacity(products.len());
        for (row, (min, step)) in zip(products.chunks(self.biases.len()), ranges) {
            let columns = zip(zip(row, &self.weight_sums), zip(&self.scales, &self.biases));
            output.extend(columns.map(|((product, sum), (scale, bias))| {
                scale * (step * *product as f32 + min * sum) + bias
            }));
        }
        output
    }
}

pub(super) struct LayerNorm {
    scales: Vec<f32>,
    biases: Vec<f32>,
}

impl LayerNorm {
    pub fn load(file: &WeightFile, name: &str) -> Result<Self> {
        let (scales, biases) = file.read_layer(name)?;
        Ok(Self { scales, biases })
    }

    pub fn normalize_rows(&self, input: &[f32]) -> Vec<f32> {
        let mut output = input.to_vec();
        for row in output.chunks_mut(self.scales.len()) {
            let (mean, variance) = compute_moments(row);
            let options = NormalizeOptions {
                pre_scale_bias: mean,
                scale: (variance + NORM_EPSILON).sqrt().recip(),
                element_scale: Some(&self.scales),
                element_bias: Some(&self.biases),
                ..Default::default()
            };
            Normalize::new_mut(row, options).dispatch();
        }
        output
    }
}

/// A zero-padded convolution of each channel by itself, over time and frequency.
pub(super) struct DepthwiseConvolution {
    /// Time, frequency and channel.
    weights: Vec<f32>,
    biases: Vec<f32>,
    kernel_shape: [usize; 2],
    stride: usize,
}

impl DepthwiseConvolution {
    pub fn load(
        file: &WeightFile,
        name: &str,
        kernel_shape: [usize; 2],
        stride: usize,
    ) -> Result<Self> {
        let (weights, biases) = file.read_layer(name)?;
        let tap_count = kernel_shape[0] * kernel_shape[1];
        Ok(Self {
            weights: (0..tap_count)
                .flat_map(|tap| weights[tap..].iter().step_by(tap_count).copied())
                .collect(),
            biases,
            kernel_shape,
            stride,
        })
    }

    /// Merges the batch normalization `name`, which follows this layer, into its weights.
    pub fn merge_batch_norm(mut self, file: &WeightFile, name: &str) -> Result<Self> {
        let (scales, offsets) = file.read_layer(name)?;
        let means = file.read_tensor(&format!("{name}.running_mean"))?;
        let variances = file.read_tensor(&format!("{name}.running_var"))?;
        for (channel, bias) in self.biases.iter_mut().enumerate() {
            let scale = scales[channel] / (variances[channel] + NORM_EPSILON).sqrt();
            *bias = (*bias - means[channel]) * scale + offsets[channel];
            for weight in self.weights[channel..].iter_mut().step_by(scales.len()) {
                *weight *= scale;
            }
        }
        Ok(self)
    }

    /// `input` has `band_count` frequencies of `channel_count` channels. A single channel feeds every output.
    pub fn convolve_input(
        &self,
        input: &[f32],
        band_count: usize,
        channel_count: usize,
    ) -> Vec<f32> {
        let (row_count, width) = (input.len() / band_count / channel_count, self.biases.len());
        let output_band_count = band_count.div_ceil(self.stride);
        let mut output = self
            .biases
            .repeat(row_count.div_ceil(self.stride) * output_band_count);
        let [kernel_rows, kernel_bands] = self.kernel_shape;
        for (index, sums) in output.chunks_mut(width).enumerate() {
            for (tap, weights) in self.weights.chunks(width).enumerate() {
                let row = (index / output_band_count * self.stride + tap / kernel_bands)
                    .wrapping_sub(kernel_rows / 2);
                let band = (index % output_band_count * self.stride + tap % kernel_bands)
                    .wrapping_sub(kernel_bands / 2);
                if row >= row_count || band >= band_count {
                    continue;
                }
                let terms = zip(&mut *sums, weights);
                match &input[(row * band_count + band) * channel_count..][..channel_count] {
                    &[value] => terms.for_each(|(sum, weight)| *sum += weight * value),
                    values => {
                        zip(terms, values).for_each(|((sum, weight), value)| *sum += weight * value)
                    }
                }
            }
        }
        output
    }
}
