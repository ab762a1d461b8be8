//! Greedy decoding with Moonshine, one token at a time.

use std::collections::HashMap;

use anyhow::{Context, Result};
use kiln_audio::SAMPLE_RATE_HZ;
use kiln_audio::resampler::Resampler;
use kiln_protocol::dialogue::AnswerKind;
use kiln_protocol::worker::AsrRequest;
use rten::{Model, NodeId, Value};
use rten_tensor::Tensor;
use serde::Deserialize;

use super::digits::{DigitBias, EXPECTED_BIAS, REPAIR_BIAS, is_damaged_dictation};
use crate::ModelStore;
use crate::runtime::{Runner, load_graph, load_json};
use crate::store::{MOONSHINE_DECODER, MOONSHINE_ENCODER, MOONSHINE_TOKENIZER};

const MODEL_RATE_HZ: usize = 16_000;
const START_TOKEN: usize = 1;
const END_TOKEN: usize = 2;
/// Lower ids are control tokens and single bytes, which English text does not need.
const FIRST_TEXT_TOKEN: usize = 259;
/// Batch, heads, positions and head size.
const EMPTY_CACHE_SHAPE: [usize; 4] = [1, 8, 0, 52];
/// Silence before the audio, which starts at the first sound.
const LEADING_SAMPLES: usize = 1_600;
const PEAK_AMPLITUDE: f32 = 0.5;
/// Ends a decoder that repeats itself. Digits take up to three tokens each.
const MAX_TOKENS_PER_SECOND: usize = 13;

#[derive(Deserialize)]
struct TokenizerFile {
    model: TokenizerModel,
}

#[derive(Deserialize)]
struct TokenizerModel {
    vocab: HashMap<String, usize>,
}

/// One tensor of the decoder's attention cache.
struct CacheTensor {
    input_id: NodeId,
    output_id: NodeId,
    /// It depends only on the audio, so only the first step computes it.
    is_constant: bool,
}

pub(super) struct Moonshine {
    encoder: Model,
    decoder: Model,
    cache_tensors: Vec<CacheTensor>,
    tokens: Vec<String>,
    digit_bias: DigitBias,
    resampler: Resampler,
}

/// What is known about the audio before it is decoded.
#[derive(Clone, Copy)]
pub(super) struct Hints {
    /// Forbids an empty transcript, which the model often prefers for telephone speech.
    pub has_speech: bool,
    pub options: AsrRequest,
}

pub(super) struct Decoding {
    hints: Hints,
    hidden_states: Value,
    cache: Vec<Value>,
    token_ids: Vec<usize>,
    max_token_count: usize,
    /// In a second pass, the text of the first. It stands unless the second has only numbers.
    first_text: Option<String>,
}

impl Moonshine {
    pub fn load(store: &ModelStore) -> Result<Self> {
        let tokenizer: TokenizerFile = load_json(&store.fetch_file(MOONSHINE_TOKENIZER)?)?;
        let mut vocabulary = Vec::from_iter(tokenizer.model.vocab);
        vocabulary.sort_unstable_by_key(|(_, id)| *id);
        let tokens: Vec<_> = vocabulary
            .iter()
            .map(|(token, _)| token.replace('▁', " "))
            .collect();
        let decoder = load_graph(&store.fetch_file(MOONSHINE_DECODER)?)?;
        let find_cache_tensor = |&input_id: &NodeId| {
            let suffix = decoder
                .node_info(input_id)?
                .name()?
                .strip_prefix("past_key_values")?;
            Some(CacheTensor {
                input_id,
                output_id: decoder.find_node(&format!("present{suffix}"))?,
                is_constant: suffix.contains("encoder"),
            })
        };
        Ok(Self {
            encoder: load_graph(&store.fetch_file(MOONSHINE_ENCODER)?)?,
            cache_tensors: decoder
                .input_ids()
                .iter()
                .filter_map(find_cache_tensor)
                .collect(),
            decoder,
            digit_bias: DigitBias::new(&tokens),
            tokens,
            resampler: Resampler::new(SAMPLE_RATE_HZ as usize, MODEL_RATE_HZ),
        })
    }

    pub fn encode_audio(&self, runner: &Runner, samples: &[f32], hints: Hints) -> Result<Decoding> {
        let peak = samples
            .iter()
            .fold(0.01, |peak, sample| sample.abs().max(peak));
        let mut padded = vec![0.0; LEADING_SAMPLES];
        padded.extend(samples.iter().map(|sample| sample * PEAK_AMPLITUDE / peak));
        let sample_count = self.resampler.convert_count(padded.len());
        let input: Vec<f32> = self.resampler.resample(&padded, 0..sample_count).collect();
        let inputs = vec![(
            "input_values",
            Tensor::from_data(&[1, sample_count], input).into(),
        )];
        let [hidden_states] = runner.run_graph(&self.encoder, inputs, ["last_hidden_state"])?;
        Ok(Decoding {
            hints,
            hidden_states,
            cache: self.create_cache(),
            first_text: None,
            token_ids: Vec::new(),
            max_token_count: (MAX_TOKENS_PER_SECOND * sample_count).div_ceil(MODEL_RATE_HZ),
        })
    }

    /// Decodes one token. Returns the text after the last one.
    pub fn decode_token(&self, runner: &Runner, decoding: &mut Decoding) -> Result<Option<String>> {
        let mut logits = self.compute_logits(runner, decoding)?;
        logits.truncate(self.tokens.len());
        let Hints {
            has_speech,
            options,
        } = decoding.hints;
        if decoding.first_text.is_some() {
            self.digit_bias
                .adjust_logits(&decoding.token_ids, REPAIR_BIAS, &mut logits);
        } else if has_speech && options.expected_answer() == AnswerKind::Digits {
            self.digit_bias
                .adjust_logits(&decoding.token_ids, EXPECTED_BIAS, &mut logits);
        }
        let can_end = !has_speech || !decoding.token_ids.is_empty();
        let (token_id, _) = (logits.iter().enumerate())
            .filter(|(id, _)| *id >= FIRST_TEXT_TOKEN || (*id == END_TOKEN && can_end))
            .max_by(|left, right| left.1.total_cmp(right.1))
            .context("the decoder returned no logits")?;
        if decoding.first_text.is_some() && self.digit_bias.is_other_word(token_id) {
            return Ok(decoding.first_text.take());
        }
        if token_id != END_TOKEN && decoding.token_ids.len() < decoding.max_token_count {
            decoding.token_ids.push(token_id);
            return Ok(None);
        }
        let text: String = decoding
            .token_ids
            .drain(..)
            .map(|id| self.tokens[id].as_str())
            .collect();
        let may_be_dictation =
            options.may_dictate_number() || options.expected_answer() == AnswerKind::Digits;
        if decoding.first_text.is_none() && may_be_dictation && is_damaged_dictation(&text) {
            (decoding.first_text, decoding.cache) = (Some(text), self.create_cache());
            return Ok(None);
        }
        Ok(Some(text))
    }

    fn create_cache(&self) -> Vec<Value> {
        vec![Tensor::<f32>::zeros(&EMPTY_CACHE_SHAPE).into(); self.cache_tensors.len()]
    }

    fn compute_logits(&self, runner: &Runner, decoding: &mut Decoding) -> Result<Vec<f32>> {
        let decoder = &self.decoder;
        let has_cache = !decoding.token_ids.is_empty();
        let last_token_id = *decoding.token_ids.last().unwrap_or(&START_TOKEN);
        let mut inputs = vec![
            (
                decoder.node_id("input_ids")?,
                Tensor::from_data(&[1, 1], vec![last_token_id as i32]).into(),
            ),
            (
                decoder.node_id("encoder_hidden_states")?,
                (&decoding.hidden_states).into(),
            ),
            (
                decoder.node_id("use_cache_branch")?,
                Tensor::from_data(&[1], vec![i32::from(has_cache)]).into(),
            ),
        ];
        let tensors = self.cache_tensors.iter();
        inputs.extend(
            tensors
                .clone()
                .zip(&decoding.cache)
                .map(|(tensor, value)| (tensor.input_id, value.into())),
        );
        let changed_tensors = tensors
            .enumerate()
            .filter(|(_, tensor)| !(has_cache && tensor.is_constant));
        let mut output_ids: Vec<_> = changed_tensors
            .clone()
            .map(|(_, tensor)| tensor.output_id)
            .collect();
        output_ids.push(decoder.node_id("logits")?);
        let mut outputs = decoder.run(inputs, &output_ids, runner.build_options())?;
        let logits = outputs.pop().expect("there is an output for each id");
        for ((index, _), value) in changed_tensors.zip(outputs) {
            decoding.cache[index] = value;
        }
        Ok(logits.into_shape_vec::<f32, 3>()?.1)
    }
}
