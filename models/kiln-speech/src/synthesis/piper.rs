//! Runs Piper.
//!
//! The first step computes a text's latent frames and the length of each phoneme. Each later step
//! converts a slice of those frames to audio, so playout starts long before the text is complete.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use kiln_audio::g711::encode_ulaw;
use kiln_audio::{FRAME_BYTES, SAMPLE_RATE_HZ};
use rten_tensor::prelude::*;
use rten_tensor::{NdTensor, Tensor};
use serde::Deserialize;

use super::phonemes::Phonemizer;
use crate::runtime::{Runner, load_graph, load_json};
use crate::store::PIPER_CONFIG;
use crate::{ModelStore, Voice};
use kiln_audio::resampler::Resampler;

const MODEL_RATE_HZ: usize = 22_050;
const SAMPLES_PER_LATENT: usize = 256;
/// The vocoder's input.
const LATENT_TENSOR: &str = "/Mul_7_output_0";
/// The latent frames of each phoneme id.
const DURATION_TENSOR: &str = "/Ceil_output_0";
/// The vocoder's receptive field on each side of a latent frame.
const CONTEXT_LATENTS: usize = 10;
/// A slice is twice as long as all earlier ones, from 350 ms to 1 s.
const SLICE_LATENTS: [usize; 2] = [30, 86];
/// About a minute of speech. Attention needs memory in proportion to its square.
const MAX_PHONEME_IDS: usize = 2_400;

#[derive(Deserialize)]
struct VoiceConfig {
    phoneme_id_map: HashMap<char, [i32; 1]>,
}

pub(super) struct Piper {
    graph: rten::Model,
    config: VoiceConfig,
    phonemizer: Phonemizer,
    resampler: Resampler,
    /// Converts a sample to 16 bits.
    output_scale: f32,
}

/// The audio of a text, in whole frames of μ-law samples.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Recording {
    pub word_frame_counts: Vec<u32>,
    pub audio: Vec<u8>,
}

/// The state of a [`Recording`] that lacks some of its audio.
pub(super) struct Vocoding {
    /// Batch, channels and latent frames.
    latents: NdTensor<f32, 3>,
    /// The vocoder's output so far.
    samples: Vec<f32>,
}

impl Piper {
    pub fn load(store: &ModelStore, voice: Voice) -> Result<Self> {
        Ok(Self {
            graph: load_graph(&store.fetch_file(voice.file)?)?,
            config: load_json(&store.fetch_file(PIPER_CONFIG)?)?,
            phonemizer: Phonemizer::load()?,
            output_scale: voice.gain * f32::from(i16::MAX),
            resampler: Resampler::new(MODEL_RATE_HZ, SAMPLE_RATE_HZ as usize),
        })
    }

    /// Returns the phoneme ids of `text`, and the number of ids up to the end of each word.
    fn encode_text(&self, text: &str) -> Result<(Vec<i32>, Vec<usize>)> {
        let words = self.phonemizer.convert_text(text)?;
        ensure!(!words.is_empty(), "the text has no words");
        // `^` and `$` enclose the phonemes, and `_` separates them.
        let (mut symbols, mut word_ends) = (vec!['^'], Vec::new());
        for (index, word) in words.iter().enumerate() {
            let terminator = if index + 1 == words.len() { '$' } else { ' ' };
            symbols.extend(
                word.chars()
                    .chain([terminator])
                    .flat_map(|phoneme| ['_', phoneme]),
            );
            word_ends.push(symbols.len());
        }
        ensure!(
            symbols.len() <= MAX_PHONEME_IDS,
            "the text has {} phonemes, expected at most {}",
            symbols.len() / 2,
            MAX_PHONEME_IDS / 2
        );
        let ids = symbols.iter().map(|symbol| {
            let id = self.config.phoneme_id_map.get(symbol);
            Ok(id.with_context(|| format!("the voice lacks the phoneme {symbol:?}"))?[0])
        });
        Ok((ids.collect::<Result<_>>()?, word_ends))
    }

    /// Returns the word times of `text`, without audio.
    pub fn plan_text(&self, runner: &Runner, text: &str) -> Result<(Recording, Vocoding)> {
        let (ids, word_ends) = self.encode_text(text)?;
        let inputs = vec![
            (
                "input_lengths",
                Tensor::from_data(&[1], vec![ids.len() as i32]).into(),
            ),
            ("input", Tensor::from_data(&[1, ids.len()], ids).into()),
            // The zeros turn off the random variation of the sound and of the durations.
            (
                "scales",
                Tensor::from_data(&[3], vec![0.0, 1.0, 0.0]).into(),
            ),
        ];
        let [latents, durations] =
            runner.run_graph(&self.graph, inputs, [LATENT_TENSOR, DURATION_TENSOR])?;
        let recording = Recording {
            word_frame_counts: count_word_frames(
                &durations.into_shape_vec::<f32, 3>()?.1,
                &word_ends,
            ),
            audio: Vec::new(),
        };
        let vocoding = Vocoding {
            latents: latents.try_into()?,
            samples: Vec::new(),
        };
        Ok((recording, vocoding))
    }
}

/// Converts the `durations` of phoneme ids to 20 ms frames for each word. Boundaries are rounded up
/// and not accumulated, so a word that counts as played has been played in full.
fn count_word_frames(durations: &[f32], word_ends: &[usize]) -> Vec<u32> {
    let mut previous_end = 0;
    let count_frames = |word_end: &usize| {
        let sample_count =
            durations.iter().take(*word_end).sum::<f32>() as usize * SAMPLES_PER_LATENT;
        let end = (sample_count * SAMPLE_RATE_HZ as usize)
            .div_ceil(MODEL_RATE_HZ * FRAME_BYTES)
            .max(previous_end + 1);
        (end - std::mem::replace(&mut previous_end, end)) as u32
    };
    word_ends.iter().map(count_frames).collect()
}

impl Vocoding {
    /// Appends the next slice to `recording`, and returns whether that is the last.
    pub fn extend_audio(
        &mut self,
        piper: &Piper,
        runner: &Runner,
        recording: &mut Recording,
    ) -> Result<bool> {
        let latent_count = self.latents.size(2);
        let start = self.samples.len() / SAMPLES_PER_LATENT;
        let input_start = start.saturating_sub(CONTEXT_LATENTS);
        let input_end = latent_count
            .min(start + (2 * start).clamp(SLICE_LATENTS[0], SLICE_LATENTS[1]) + CONTEXT_LATENTS);
        let is_last = input_end == latent_count;
        let end = if is_last {
            input_end
        } else {
            input_end - CONTEXT_LATENTS
        };
        let input = self
            .latents
            .slice((.., .., input_start..input_end))
            .to_tensor();
        let [output] = runner.run_graph(
            &piper.graph,
            vec![(LATENT_TENSOR, input.into())],
            ["output"],
        )?;
        let (_, samples) = output.into_shape_vec::<f32, 4>()?;
        let new_samples = samples.get(
            (start - input_start) * SAMPLES_PER_LATENT..(end - input_start) * SAMPLES_PER_LATENT,
        );
        self.samples
            .extend(new_samples.context("the vocoder returned too few samples")?);

        let resampler = &piper.resampler;
        let end_frame = match is_last {
            true => recording.word_frame_counts.iter().sum::<u32>() as usize,
            false => resampler.convert_count(self.samples.len() - resampler.radius) / FRAME_BYTES,
        };
        let samples = resampler.resample(
            &self.samples,
            recording.audio.len()..end_frame * FRAME_BYTES,
        );
        (recording.audio)
            .extend(samples.map(|sample| encode_ulaw((sample * piper.output_scale) as i16)));
        Ok(is_last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn word_boundaries_do_not_drift() {
        // 30 latent frames are 348.3 ms.
        let word_ends = Vec::from_iter((1..=100).map(|index| index * 3));
        let frame_counts = count_word_frames(&[10.0; 300], &word_ends);
        assert_eq!(frame_counts[..3], [18, 17, 18]);
        assert_eq!(frame_counts.iter().sum::<u32>(), 1_742);
    }
}
