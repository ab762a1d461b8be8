//! Greedy decoding with Moonshine, one token at a time.

use std::collections::HashMap;

use anyhow::{Context, Result};
use kiln_audio::SAMPLE_RATE_HZ;
use rten::{Model, NodeId, Value};
use rten_tensor::Tensor;
use serde::Deserialize;

use super::digits::{
    DigitBias, EXPECTED_BIAS, REPAIR_BIAS, find_announced_text, is_damaged_dictation,
};
use super::graphs::{extract_branch, rewrite_encoder};
use super::repetition::{cut_runaway, remove_duplicates};
use crate::ModelStore;
use crate::runtime::{Runner, load_file, load_json, parse_graph};
use crate::store::{MOONSHINE_DECODER, MOONSHINE_ENCODER, MOONSHINE_TOKENIZER};
use kiln_audio::resampler::Resampler;

const MODEL_RATE_HZ: usize = 16_000;
const START_TOKEN: usize = 1;
const END_TOKEN: usize = 2;
/// Lower ids are control tokens and single bytes, which English text does not need.
const FIRST_TEXT_TOKEN: usize = 259;
/// Silence before the audio, which starts at the first sound.
const LEADING_SAMPLES: usize = 1_600;
const PEAK_AMPLITUDE: f32 = 0.5;
/// Bounds the time of a pass. Digits take up to three tokens each.
const MAX_TOKENS_PER_SECOND: f32 = 13.0;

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
    first_output_id: NodeId,
    input_id: NodeId,
    /// `None` if the tensor depends only on the audio.
    output_id: Option<NodeId>,
}

pub(super) struct Moonshine {
    encoder: Model,
    first_decoder: Model,
    /// Decodes the later tokens.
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
    pub expects_digits: bool,
    /// The caller may dictate digits unasked.
    pub may_dictate_number: bool,
}

pub(super) struct Decoding {
    hints: Hints,
    hidden_states: Value,
    cache: Vec<Value>,
    token_ids: Vec<usize>,
    duration_s: f32,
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
        let (first_decoder, decoder) = load_file(&store.fetch_file(MOONSHINE_DECODER)?, |bytes| {
            let load_branch = |name| parse_graph(extract_branch(&bytes, name)?);
            Ok((load_branch("else_branch")?, load_branch("then_branch")?))
        })?;
        let find_cache_tensor = |&input_id: &NodeId| {
            let suffix = decoder
                .node_info(input_id)?
                .name()?
                .strip_prefix("past_key_values")?;
            let name = format!("present{suffix}");
            Some(CacheTensor {
                first_output_id: first_decoder.find_node(&name)?,
                input_id,
                output_id: decoder
                    .find_node(&name)
                    .filter(|_| suffix.contains("decoder")),
            })
        };
        Ok(Self {
            encoder: load_file(&store.fetch_file(MOONSHINE_ENCODER)?, |bytes| {
                parse_graph(rewrite_encoder(&bytes)?)
            })?,
            cache_tensors: decoder
                .input_ids()
                .iter()
                .filter_map(find_cache_tensor)
                .collect(),
            first_decoder,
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
            cache: Vec::new(),
            first_text: None,
            token_ids: Vec::new(),
            duration_s: samples.len() as f32 / SAMPLE_RATE_HZ as f32,
        })
    }

    /// Decodes one token. Returns the text after the last one.
    pub fn decode_token(&self, runner: &Runner, decoding: &mut Decoding) -> Result<Option<String>> {
        let mut logits = self.compute_logits(runner, decoding)?;
        logits.truncate(self.tokens.len());
        let Hints {
            has_speech,
            expects_digits,
            may_dictate_number,
        } = decoding.hints;
        let text = String::from_iter(decoding.token_ids.iter().map(|id| &*self.tokens[*id]));
        // After "policy number" alone, "is" is likelier than a digit.
        let is_announced =
            may_dictate_number && find_announced_text(&text).is_some() && !text.ends_with("number");
        if decoding.first_text.is_some() {
            self.digit_bias
                .adjust_logits(&decoding.token_ids, REPAIR_BIAS, &mut logits);
        } else if has_speech && (expects_digits || is_announced) {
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
        // The last word of `text` is whole only if the next token starts another.
        let cut_text = (token_id == END_TOKEN || self.tokens[token_id].starts_with(' '))
            .then(|| cut_runaway(&text, decoding.duration_s))
            .flatten();
        let max_token_count = 2.0 + MAX_TOKENS_PER_SECOND * decoding.duration_s;
        if token_id != END_TOKEN
            && cut_text.is_none()
            && (decoding.token_ids.len() as f32) < max_token_count
        {
            decoding.token_ids.push(token_id);
            return Ok(None);
        }
        let text = remove_duplicates(cut_text.unwrap_or(text));
        let may_be_dictation = may_dictate_number || expects_digits;
        if decoding.first_text.is_none() && may_be_dictation && is_damaged_dictation(&text) {
            (decoding.first_text, decoding.token_ids) = (Some(text), Vec::new());
            return Ok(None);
        }
        Ok(Some(text))
    }

    fn compute_logits(&self, runner: &Runner, decoding: &mut Decoding) -> Result<Vec<f32>> {
        let last_token_id = decoding.token_ids.last().copied();
        let decoder = last_token_id.map_or(&self.first_decoder, |_| &self.decoder);
        let token = Tensor::from_data(&[1, 1], vec![last_token_id.unwrap_or(START_TOKEN) as i32]);
        let mut inputs = vec![(decoder.node_id("input_ids")?, token.into())];
        let tensors = self.cache_tensors.iter();
        let mut output_ids = Vec::new();
        if last_token_id.is_some() {
            let input_ids = tensors.clone().map(|tensor| tensor.input_id);
            inputs.extend(input_ids.zip(decoding.cache.iter().map(Into::into)));
            output_ids.extend(tensors.clone().filter_map(|tensor| tensor.output_id));
        } else {
            let states = (&decoding.hidden_states).into();
            inputs.push((decoder.node_id("encoder_hidden_states")?, states));
            output_ids.extend(tensors.clone().map(|tensor| tensor.first_output_id));
        }
        output_ids.push(decoder.node_id("logits")?);
        let mut outputs = decoder.run(inputs, &output_ids, runner.build_options())?;
        let logits = outputs.pop().expect("there is an output for each id");
        if last_token_id.is_some() {
            let changed = (decoding.cache.iter_mut().zip(tensors))
                .filter(|(_, tensor)| tensor.output_id.is_some());
            changed
                .zip(outputs)
                .for_each(|((value, _), output)| *value = output);
        } else {
            decoding.cache = outputs;
        }
        Ok(logits.into_shape_vec::<f32, 3>()?.1)
    }
}
