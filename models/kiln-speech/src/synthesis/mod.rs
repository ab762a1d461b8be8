//! Speech synthesis with Piper.
//!
//! The first step computes a clause's latent frames and the length of each phoneme. Each later step
//! converts a slice of those frames to audio, so playout starts long before the clause is complete.

mod cache;
mod numerals;
mod phonemes;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kiln_audio::g711::encode_ulaw;
use kiln_audio::resampler::Resampler;
use kiln_audio::{FRAME_BYTES, SAMPLE_RATE_HZ};
use kiln_protocol::FRAME_DURATION;
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{AudioChunk, Request, request, response};
use parking_lot::Mutex;
use rten_tensor::prelude::*;
use rten_tensor::{NdTensor, Tensor};
use serde::Deserialize;

use self::cache::{ClauseCache, Lookup};
pub(crate) use self::numerals::{NUMBER_WORDS, TENS};
use self::phonemes::Phonemizer;
use crate::executor::{Engine, Job, Progress, StepContext};
use crate::runtime::{Runner, load_graph, load_json};
use crate::store::PIPER_CONFIG;
use crate::{ModelStore, Settings, SpeechModel, Voice};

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
/// A thread synthesizes about seven times as fast as playout.
const CLAUSES_PER_THREAD: u32 = 4;
/// A later deadline would let the controller's `progress_timeout_ms` pass under load.
const MAX_SLICE_SLACK: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
struct VoiceConfig {
    phoneme_id_map: HashMap<char, [i32; 1]>,
}

struct Piper {
    graph: rten::Model,
    config: VoiceConfig,
    cache: Mutex<ClauseCache>,
    phonemizer: Phonemizer,
    resampler: Resampler,
    /// Converts a sample to 16 bits.
    output_scale: f32,
}

/// A loaded voice. Equal text gives equal audio, so another worker can continue a clause.
#[derive(Clone)]
pub struct Synthesizer {
    piper: Arc<Piper>,
    /// Multiplies the length of every phoneme. The default is 1.
    pub length_scale: f32,
}

impl Synthesizer {
    /// Loads `voice` from `store`.
    pub fn load(store: &ModelStore, voice: Voice) -> Result<Self> {
        let piper = Piper {
            graph: load_graph(&store.fetch_file(voice.file)?)?,
            config: load_json(&store.fetch_file(PIPER_CONFIG)?)?,
            phonemizer: Phonemizer::load()?,
            cache: Mutex::default(),
            output_scale: voice.gain * f32::from(i16::MAX),
            resampler: Resampler::new(MODEL_RATE_HZ, SAMPLE_RATE_HZ as usize),
        };
        Ok(Self {
            piper: Arc::new(piper),
            length_scale: 1.0,
        })
    }

    /// Starts the threads of a `tts` worker. They call `wake_worker` after each event.
    pub fn start_model(
        self,
        settings: &Settings,
        wake_worker: impl Fn() + Send + Sync + 'static,
    ) -> Result<SpeechModel> {
        SpeechModel::start(self, settings.thread_count.get(), wake_worker)
    }

    /// Returns `text` as whole frames of μ-law samples.
    pub fn synthesize_text(&self, text: &str) -> Result<Vec<u8>> {
        let mut audio = Vec::new();
        for output in self
            .create_synthesis(text.to_owned(), Instant::now())
            .run_until_blocked(Vec::new())?
        {
            if let response::Kind::Chunk(chunk) = output {
                audio.extend(chunk.audio);
            }
        }
        Ok(audio)
    }

    fn create_synthesis(&self, text: String, deadline: Instant) -> Synthesis {
        Synthesis {
            synthesizer: self.clone(),
            text,
            deadline,
            clause: None,
            chunks_to_cache: None,
        }
    }

    /// Returns the phoneme ids of `text`, and the number of ids up to the end of each word.
    fn encode_text(&self, text: &str) -> Result<(Vec<i32>, Vec<usize>)> {
        let words = self.piper.phonemizer.convert_text(text)?;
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
            let id = self.piper.config.phoneme_id_map.get(symbol);
            Ok(id.with_context(|| format!("the voice lacks the phoneme {symbol:?}"))?[0])
        });
        Ok((ids.collect::<Result<_>>()?, word_ends))
    }

    fn plan_clause(&self, runner: &Runner, text: &str) -> Result<Clause> {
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
                Tensor::from_data(&[3], vec![0.0, self.length_scale, 0.0]).into(),
            ),
        ];
        let [latents, durations] =
            runner.run_graph(&self.piper.graph, inputs, [LATENT_TENSOR, DURATION_TENSOR])?;
        let word_frame_counts =
            count_word_frames(&durations.into_shape_vec::<f32, 3>()?.1, &word_ends);
        Ok(Clause {
            latents: latents.try_into()?,
            frame_count: word_frame_counts.iter().sum::<u32>() as usize,
            word_frame_counts,
            samples: Vec::new(),
            sent_frame_count: 0,
        })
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

impl Engine for Synthesizer {
    fn get_stage(&self) -> Stage {
        Stage::Tts
    }

    fn get_slots_per_thread(&self) -> u32 {
        CLAUSES_PER_THREAD
    }

    fn warm_up(&self) -> Result<()> {
        self.synthesize_text("One moment, please.").map(drop)
    }

    fn create_job(&self, request: Request, deadline: Instant) -> Box<dyn Job> {
        let Some(request::Kind::Tts(input)) = request.kind else {
            unreachable!("the worker checks the request's stage")
        };
        let chunks_to_cache = match self
            .piper
            .cache
            .lock()
            .look_up_clause(&input.text, request.call_id)
        {
            Lookup::Hit(chunks) => return Box::new(CachedClause(chunks)),
            Lookup::Shared => Some(Vec::new()),
            Lookup::Private => None,
        };
        Box::new(Synthesis {
            chunks_to_cache,
            ..self.create_synthesis(input.text, deadline)
        })
    }
}

struct Clause {
    /// Batch, channels and latent frames.
    latents: NdTensor<f32, 3>,
    frame_count: usize,
    /// Moves to the first chunk.
    word_frame_counts: Vec<u32>,
    /// The vocoder's output so far.
    samples: Vec<f32>,
    sent_frame_count: usize,
}

impl Clause {
    fn synthesize_chunk(&mut self, piper: &Piper, runner: &Runner) -> Result<AudioChunk> {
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
            true => self.frame_count,
            false => resampler.convert_count(self.samples.len() - resampler.radius) / FRAME_BYTES,
        };
        let first_frame = std::mem::replace(&mut self.sent_frame_count, end_frame);
        let samples = resampler.resample(
            &self.samples,
            first_frame * FRAME_BYTES..end_frame * FRAME_BYTES,
        );
        Ok(AudioChunk {
            audio: samples
                .map(|sample| encode_ulaw((sample * piper.output_scale) as i16))
                .collect(),
            word_frame_counts: std::mem::take(&mut self.word_frame_counts),
            is_last,
        })
    }
}

struct CachedClause(Vec<AudioChunk>);

impl Job for CachedClause {
    fn run_step(&mut self, context: &mut StepContext) -> Result<Progress> {
        context
            .outputs
            .extend(self.0.drain(..).map(response::Kind::Chunk));
        Ok(Progress::Finished)
    }
}

struct Synthesis {
    synthesizer: Synthesizer,
    text: String,
    /// When the first chunk is needed.
    deadline: Instant,
    clause: Option<Clause>,
    /// The chunks so far, if the clause is to be cached.
    chunks_to_cache: Option<Vec<AudioChunk>>,
}

impl Job for Synthesis {
    fn run_step(&mut self, context: &mut StepContext) -> Result<Progress> {
        let Some(clause) = &mut self.clause else {
            self.clause = Some(self.synthesizer.plan_clause(context.runner, &self.text)?);
            return Ok(Progress::Runnable(self.deadline));
        };
        let chunk = clause.synthesize_chunk(&self.synthesizer.piper, context.runner)?;
        let needed_at = self.deadline + FRAME_DURATION * clause.sent_frame_count as u32;
        let progress = match chunk.is_last {
            true => Progress::Finished,
            false => Progress::Runnable(needed_at.min(Instant::now() + MAX_SLICE_SLACK)),
        };
        if let Some(chunks) = &mut self.chunks_to_cache {
            chunks.push(chunk.clone());
            if chunk.is_last {
                self.synthesizer
                    .piper
                    .cache
                    .lock()
                    .insert_clause(&self.text, std::mem::take(chunks));
            }
        }
        context.outputs.push(response::Kind::Chunk(chunk));
        Ok(progress)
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
