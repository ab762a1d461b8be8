//! Runs NVIDIA's Parakeet CTC 0.6B, one block at a time.

use std::collections::HashMap;

use anyhow::{Context, Result};
use kiln_audio::FRAME_BYTES;
use rand::prelude::*;
use rten_simd::SimdOp;
use rten_vecmath::LogSoftmax;
use serde::Deserialize;

use super::conformer::{Block, MAX_POSITION_COUNT, Subsampling, encode_distances};
use super::decoder::{DecodedWord, Decoder, Dictation};
use super::features::FeatureExtractor;
use super::layers::{Linear, WeightFile};
use crate::ModelStore;
use crate::runtime::{describe_damage, load_json};
use crate::store::{PARAKEET_TOKENIZER, PARAKEET_WEIGHTS};

const BLOCK_COUNT: usize = 24;
const FRAMES_PER_POSITION: usize = 4;
/// Silence on each side of the audio. With less, the model drops more first and last words.
const PADDING_FRAMES: usize = 24;
/// The most frames in one pass.
pub(super) const MAX_PASS_FRAMES: usize =
    MAX_POSITION_COUNT * FRAMES_PER_POSITION - 2 * PADDING_FRAMES;
/// Noise at this share of the peak keeps digital silence from dominating the features' normalization.
const DITHER_RATIO: f32 = 0.006;

#[derive(Deserialize)]
struct TokenizerFile {
    model: TokenizerModel,
}

#[derive(Deserialize)]
struct TokenizerModel {
    vocab: HashMap<String, usize>,
}

pub(super) struct Parakeet {
    feature_extractor: FeatureExtractor,
    subsampling: Subsampling,
    blocks: Vec<Block>,
    head: Linear,
    decoder: Decoder,
}

/// A pass in progress.
pub(super) struct Inference {
    states: Vec<f32>,
    block_index: usize,
}

/// Returns the index of the audio's frame at which `position` starts.
pub(super) fn convert_position_to_frame(position: usize) -> usize {
    (position * FRAMES_PER_POSITION).saturating_sub(PADDING_FRAMES)
}

impl Parakeet {
    pub fn load(store: &ModelStore) -> Result<Self> {
        let tokenizer: TokenizerFile = load_json(&store.fetch_file(PARAKEET_TOKENIZER)?)?;
        let mut vocabulary = Vec::from_iter(tokenizer.model.vocab);
        vocabulary.sort_unstable_by_key(|(_, id)| *id);
        let tokens = vocabulary.iter().map(|(token, _)| token.replace('▁', " "));
        let path = store.fetch_file(PARAKEET_WEIGHTS)?;
        let model = WeightFile::open(&path).and_then(|file| {
            let distances = encode_distances();
            Ok(Self {
                feature_extractor: FeatureExtractor::new(),
                subsampling: Subsampling::load(&file)?,
                blocks: (0..BLOCK_COUNT)
                    .map(|index| Block::load(&file, index, &distances))
                    .collect::<Result<_>>()?,
                head: Linear::load(&file, "ctc_head")?,
                decoder: Decoder::new(tokens.collect()),
            })
        });
        model.with_context(|| describe_damage(&path))
    }

    pub fn start_inference(&self, samples: &[f32]) -> Inference {
        let peak = samples
            .iter()
            .fold(0.01, |peak, sample| sample.abs().max(peak));
        let mut rng = SmallRng::seed_from_u64(0);
        let padding = [0.0; PADDING_FRAMES * FRAME_BYTES];
        let padded = (padding.iter().chain(samples).chain(&padding))
            .map(|sample| sample / peak + rng.random_range(-DITHER_RATIO..DITHER_RATIO));
        let features = self
            .feature_extractor
            .extract_features(&Vec::from_iter(padded));
        Inference {
            states: self.subsampling.embed_features(&features),
            block_index: 0,
        }
    }

    /// Runs one block, or decodes the words after the last.
    pub fn advance_inference(
        &self,
        inference: &mut Inference,
        dictation: Dictation,
    ) -> Option<Vec<DecodedWord>> {
        if let Some(block) = self.blocks.get(inference.block_index) {
            block.update_states(&mut inference.states);
            inference.block_index += 1;
            return None;
        }
        let mut scores = self.head.transform_rows(&inference.states);
        for row in scores.chunks_mut(self.decoder.get_row_length()) {
            LogSoftmax::new_mut(row).dispatch();
        }
        Some(self.decoder.decode_words(&scores, dictation))
    }
}
