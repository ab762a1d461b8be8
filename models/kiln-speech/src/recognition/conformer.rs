//! The FastConformer encoder of "Fast Conformer with Linearly Scalable Attention for Efficient Speech
//! Recognition" (Rekesh et al., 2023), at the size of Parakeet 0.6B.

use std::iter::zip;

use anyhow::Result;
use rten_simd::{SimdOp, SimdUnaryOp};
use rten_tensor::prelude::*;
use rten_tensor::{Matrix, NdTensorView};
use rten_vecmath::{Sigmoid, Silu, Softmax};

use super::features::BAND_COUNT;
use super::layers::{DepthwiseConvolution, LayerNorm, Linear, WeightFile, multiply_matrices};

/// The channels of a position, which stands for 80 ms.
const WIDTH: usize = 1_024;
const HEAD_WIDTH: usize = 128;
const SUBSAMPLING_WIDTH: usize = 256;
/// The most positions in one pass.
pub(super) const MAX_POSITION_COUNT: usize = 112;

/// Reduces eight rows of features to one position.
pub(super) struct Subsampling {
    first_convolution: DepthwiseConvolution,
    stages: [(DepthwiseConvolution, Linear); 2],
    output: Linear,
}

impl Subsampling {
    pub fn load(file: &WeightFile) -> Result<Self> {
        let build_name = |index: usize| format!("encoder.subsampling.layers.{index}");
        let load_convolution =
            |index| DepthwiseConvolution::load(file, &build_name(index), [3, 3], 2);
        let load_stage = |index| {
            anyhow::Ok((
                load_convolution(index)?,
                Linear::load(file, &build_name(index + 1))?,
            ))
        };
        Ok(Self {
            first_convolution: load_convolution(0)?,
            stages: [load_stage(2)?, load_stage(5)?],
            output: Linear::load(file, "encoder.subsampling.linear")?,
        })
    }

    pub fn embed_features(&self, features: &[f32]) -> Vec<f32> {
        let apply_relu =
            |values: Vec<f32>| Vec::from_iter(values.into_iter().map(|value| value.max(0.0)));
        let mut values = apply_relu(
            self.first_convolution
                .convolve_input(features, BAND_COUNT, 1),
        );
        let mut band_count = BAND_COUNT / 2;
        for (depthwise, pointwise) in &self.stages {
            values = depthwise.convolve_input(&values, band_count, SUBSAMPLING_WIDTH);
            values = apply_relu(pointwise.transform_rows(&values));
            band_count /= 2;
        }
        let shape = [
            values.len() / band_count / SUBSAMPLING_WIDTH,
            band_count,
            SUBSAMPLING_WIDTH,
        ];
        let rows = NdTensorView::from_data(shape, &values[..])
            .permuted([0, 2, 1])
            .to_vec();
        let states = self.output.transform_rows(&rows).into_iter();
        states.map(|value| value * (WIDTH as f32).sqrt()).collect()
    }
}

/// Returns the sinusoidal encoding of each distance from a key to a query, in descending order.
pub(super) fn encode_distances() -> Vec<f32> {
    let encode_value = |index: usize| {
        let distance = (MAX_POSITION_COUNT - 1) as f32 - (index / WIDTH) as f32;
        let angle = distance / 10_000_f32.powf((index % WIDTH / 2 * 2) as f32 / WIDTH as f32);
        if index.is_multiple_of(2) {
            angle.sin()
        } else {
            angle.cos()
        }
    };
    (0..(2 * MAX_POSITION_COUNT - 1) * WIDTH)
        .map(encode_value)
        .collect()
}

/// Self-attention with relative positions.
struct Attention {
    query: Linear,
    key: Linear,
    value: Linear,
    output: Linear,
    /// The projection of [`encode_distances`].
    distance_keys: Vec<f32>,
    /// Added to the queries for the keys of contents and of distances.
    query_biases: [Vec<f32>; 2],
}

fn select_head(rows: &[f32], first_channel: usize) -> Matrix<'_> {
    Matrix::from_data([rows.len() / WIDTH, WIDTH], rows)
        .slice((.., first_channel..first_channel + HEAD_WIDTH))
}

impl Attention {
    fn attend_positions(&self, input: &[f32]) -> Vec<f32> {
        let count = input.len() / WIDTH;
        let [queries, keys, values] =
            [&self.query, &self.key, &self.value].map(|layer| layer.transform_rows(input));
        let [content_queries, distance_queries] = self.query_biases.each_ref().map(|bias| {
            let mut rows = bias.repeat(count);
            add_scaled(&mut rows, 1.0, &queries);
            rows
        });
        let distance_keys =
            &self.distance_keys[(MAX_POSITION_COUNT - count) * WIDTH..][..(2 * count - 1) * WIDTH];
        let mut output = vec![0.0; input.len()];
        for channel in (0..WIDTH).step_by(HEAD_WIDTH) {
            let compute_scores = |queries, keys| {
                multiply_matrices(
                    select_head(queries, channel),
                    select_head(keys, channel).transposed(),
                )
            };
            let mut scores = compute_scores(&content_queries, &keys);
            let distance_scores = compute_scores(&distance_queries, distance_keys);
            for (index, (row, distance_row)) in zip(
                scores.chunks_mut(count),
                distance_scores.chunks(2 * count - 1),
            )
            .enumerate()
            {
                for (score, distance_score) in zip(&mut *row, &distance_row[count - 1 - index..]) {
                    *score = (*score + distance_score) / (HEAD_WIDTH as f32).sqrt();
                }
                Softmax::new_mut(row).dispatch();
            }
            let mixtures = multiply_matrices(
                Matrix::from_data([count, count], &scores[..]),
                select_head(&values, channel),
            );
            for (row, mixture) in zip(output.chunks_mut(WIDTH), mixtures.chunks(HEAD_WIDTH)) {
                row[channel..][..HEAD_WIDTH].copy_from_slice(mixture);
            }
        }
        self.output.transform_rows(&output)
    }
}

/// A residual branch of a block.
enum Module {
    FeedForward(Linear, Linear),
    Attention(Box<Attention>),
    Convolution(Linear, DepthwiseConvolution, Linear),
}

impl Module {
    /// Adds the module's output for `input` to `states`.
    fn add_output(&self, input: &[f32], states: &mut [f32]) {
        match self {
            Self::FeedForward(expansion, projection) => {
                let mut hidden = expansion.transform_rows(input);
                Silu {}.map_mut(&mut hidden);
                add_scaled(states, 0.5, &projection.transform_rows(&hidden));
            }
            Self::Attention(attention) => {
                add_scaled(states, 1.0, &attention.attend_positions(input))
            }
            Self::Convolution(expansion, depthwise, projection) => {
                let mut gated = Vec::with_capacity(input.len());
                for row in expansion.transform_rows(input).chunks_mut(2 * WIDTH) {
                    let (values, gates) = row.split_at_mut(WIDTH);
                    Sigmoid {}.map_mut(gates);
                    gated.extend(zip(values, gates).map(|(value, gate)| *value * *gate));
                }
                let mut hidden = depthwise.convolve_input(&gated, 1, WIDTH);
                Silu {}.map_mut(&mut hidden);
                add_scaled(states, 1.0, &projection.transform_rows(&hidden));
            }
        }
    }
}

fn add_scaled(sums: &mut [f32], factor: f32, terms: &[f32]) {
    zip(sums, terms).for_each(|(sum, term)| *sum += factor * term);
}

pub(super) struct Block {
    modules: [(LayerNorm, Module); 4],
    output_norm: LayerNorm,
}

impl Block {
    /// `distances` is the result of [`encode_distances`].
    pub fn load(file: &WeightFile, index: usize, distances: &[f32]) -> Result<Self> {
        let build_name = |name: &str| format!("encoder.layers.{index}.{name}");
        let load_linear = |name: &str| Linear::load(file, &build_name(name));
        let load_norm = |name: &str| LayerNorm::load(file, &build_name(name));
        let load_feed_forward = |number: usize| {
            let module = Module::FeedForward(
                load_linear(&format!("feed_forward{number}.linear1"))?,
                load_linear(&format!("feed_forward{number}.linear2"))?,
            );
            anyhow::Ok((load_norm(&format!("norm_feed_forward{number}"))?, module))
        };
        let attention = Module::Attention(Box::new(Attention {
            query: load_linear("self_attn.q_proj")?,
            key: load_linear("self_attn.k_proj")?,
            value: load_linear("self_attn.v_proj")?,
            output: load_linear("self_attn.o_proj")?,
            distance_keys: load_linear("self_attn.relative_k_proj")?.transform_rows(distances),
            query_biases: [
                file.read_tensor(&build_name("self_attn.bias_u"))?,
                file.read_tensor(&build_name("self_attn.bias_v"))?,
            ],
        }));
        let convolution = Module::Convolution(
            load_linear("conv.pointwise_conv1")?,
            DepthwiseConvolution::load(file, &build_name("conv.depthwise_conv"), [9, 1], 1)?
                .merge_batch_norm(file, &build_name("conv.norm"))?,
            load_linear("conv.pointwise_conv2")?,
        );
        Ok(Self {
            modules: [
                load_feed_forward(1)?,
                (load_norm("norm_self_att")?, attention),
                (load_norm("norm_conv")?, convolution),
                load_feed_forward(2)?,
            ],
            output_norm: load_norm("norm_out")?,
        })
    }

    pub fn update_states(&self, states: &mut Vec<f32>) {
        for (norm, module) in &self.modules {
            module.add_output(&norm.normalize_rows(states), states);
        }
        *states = self.output_norm.normalize_rows(states);
    }
}
