//! Speech recognition.

mod dictation;
mod digits;
mod graphs;
mod moonshine;
mod repetition;
mod silero;
mod stream;
#[cfg(test)]
mod tests;
mod turn_score;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use kiln_audio::g711::ULAW_SILENCE;
use kiln_audio::{FRAME_BYTES, SAMPLE_RATE_HZ};
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{Request, StreamAudio, request, response};

use self::moonshine::{Decoding, Hints, Moonshine};
use self::silero::Detection;
use self::stream::{Backend, Stream};
use self::turn_score::TurnScorer;
use crate::executor::{Engine, Job};
use crate::runtime::Runner;
use crate::{ModelStore, Settings, SpeechModel};

/// A stream computes for less than a tenth of its duration.
const STREAMS_PER_THREAD: u32 = 10;
/// Twelve slow digits.
const CONTEXT_DURATION: Duration = Duration::from_secs(10);
/// A recording is transcribed in parts that this many silent frames separate.
const SEPARATOR_FRAMES: usize = 25;

/// Moonshine base, the Silero voice detector and the end-of-turn score.
#[derive(Clone)]
pub struct Recognizer {
    moonshine: Arc<Moonshine>,
    detector: Arc<rten::Model>,
    scorer: Arc<TurnScorer>,
}

impl Recognizer {
    /// Loads the models from `store`.
    pub fn load(store: &ModelStore) -> Result<Self> {
        Ok(Self {
            moonshine: Arc::new(Moonshine::load(store)?),
            detector: Arc::new(silero::load_detector()?),
            scorer: Arc::new(TurnScorer::load(store)?),
        })
    }

    /// Starts the threads of an `asr` worker. They call `wake_worker` after each event.
    pub fn start_model(
        self,
        settings: &Settings,
        wake_worker: impl Fn() + Send + Sync + 'static,
    ) -> Result<SpeechModel> {
        SpeechModel::start(self, settings.thread_count.get(), wake_worker)
    }

    /// Returns the first frame and the text of each utterance in the μ-law samples of `recording`.
    pub fn transcribe_recording(&self, recording: &[u8]) -> Result<Vec<(usize, String)>> {
        let frames = recording.as_chunks::<FRAME_BYTES>().0;
        let sound_indexes: Vec<_> = (0..frames.len())
            .filter(|index| kiln_audio::vad::is_speech(&frames[*index]))
            .collect();
        let mut utterances = Vec::new();
        for indexes in sound_indexes.chunk_by(|previous, next| next - previous <= SEPARATOR_FRAMES)
        {
            let start = indexes[0].saturating_sub(SEPARATOR_FRAMES / 4);
            let end = frames
                .len()
                .min(indexes[indexes.len() - 1] + SEPARATOR_FRAMES / 2);
            utterances.push((
                indexes[0],
                self.transcribe_utterance(frames[start..end].as_flattened())?,
            ));
        }
        utterances.retain(|(_, text)| !text.is_empty());
        Ok(utterances)
    }

    fn transcribe_utterance(&self, audio: &[u8]) -> Result<String> {
        let audio = StreamAudio {
            audio: audio.to_vec().into(),
            finalize: true,
            ..Default::default()
        };
        let Some(response::Kind::Transcript(transcript)) =
            Stream::new(self.clone(), Default::default())
                .run_until_blocked(vec![audio])?
                .pop()
        else {
            bail!("the stream ended without a transcript");
        };
        Ok(Vec::from_iter(transcript.words.into_iter().map(|word| word.text)).join(" "))
    }
}

impl Backend for Recognizer {
    type Decoding = Decoding;

    fn detect_speech(
        &self,
        runner: &Runner,
        samples: &[f32],
        detection: &mut Detection,
    ) -> Result<()> {
        detection.scan_samples(&self.detector, runner, samples)
    }

    fn encode_audio(&self, runner: &Runner, samples: &[f32], hints: Hints) -> Result<Decoding> {
        self.moonshine.encode_audio(runner, samples, hints)
    }

    fn decode_token(&self, runner: &Runner, decoding: &mut Decoding) -> Result<Option<String>> {
        self.moonshine.decode_token(runner, decoding)
    }

    fn score_text(&self, runner: &Runner, text: &str) -> Result<f32> {
        self.scorer.score_text(runner, text)
    }
}

impl Engine for Recognizer {
    fn get_stage(&self) -> Stage {
        Stage::Asr
    }

    fn get_slots_per_thread(&self) -> u32 {
        STREAMS_PER_THREAD
    }

    fn get_context_duration(&self) -> Option<Duration> {
        Some(CONTEXT_DURATION)
    }

    fn warm_up(&self) -> Result<()> {
        self.transcribe_utterance(&vec![ULAW_SILENCE; 4 * SAMPLE_RATE_HZ as usize])
            .map(drop)
    }

    fn create_job(&self, request: Request, _deadline: Instant) -> Box<dyn Job> {
        let Some(request::Kind::Asr(options)) = request.kind else {
            unreachable!("the worker checks the request's stage")
        };
        Box::new(Stream::new(self.clone(), options))
    }
}
