//! One worker and one controller connection in virtual time.

use std::sync::Arc;
use std::time::Duration;

use kiln_agent::{Dialogue, Plan, Prompts, StepError, StepInput, StepOutput};
use kiln_models::script::{CallerWordFrame, ScriptEncoder, ScriptFrame};
use kiln_models::{LogNormal, Probability, Profile, SimulatedModel};
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{
    AsrRequest, Request, StreamAudio, ToWorker, TtsRequest, request, response,
};
use kiln_protocol::{CallId, ConnectionId, Epoch, Timestamp};
use kiln_worker::Worker;

pub const CONTROLLER: ConnectionId = ConnectionId::new(0, 0);
/// The worker's clock at time 0 of the test. The controller's clock reads the test's time.
const WORKER_ORIGIN: Timestamp = Timestamp::from_millis(7_000_000);

/// Replies with the transcript.
struct EchoDialogue;

impl Dialogue for EchoDialogue {
    fn prompts(&self) -> Prompts {
        Prompts::with_greeting("Hello.")
    }

    fn run_step(&self, input: &StepInput) -> Result<StepOutput, StepError> {
        Ok(StepOutput {
            reply: input.transcript.clone(),
            plan: Plan::default(),
        })
    }
}

#[derive(Debug)]
pub struct Output {
    pub time_ms: f64,
    pub request_id: u64,
    pub kind: response::Kind,
}

pub struct Harness {
    pub worker: Worker<SimulatedModel>,
    elapsed: Duration,
    outputs: Vec<Output>,
}

impl Harness {
    pub fn new(stage: Stage, profile: Profile, seed: u64) -> Self {
        let mut worker = Worker::new(
            SimulatedModel::new(stage, Arc::new(profile), Arc::new(EchoDialogue), seed),
            seed,
        );
        worker.handle_connected(CONTROLLER);
        Self {
            worker,
            elapsed: Duration::ZERO,
            outputs: Vec::new(),
        }
    }

    pub fn now(&self) -> Timestamp {
        WORKER_ORIGIN + self.elapsed
    }

    pub fn elapsed_ms(&self) -> f64 {
        self.elapsed.as_micros() as f64 / 1000.0
    }

    pub fn send_message(&mut self, message: ToWorker) {
        let message = ToWorker {
            clock_us: self.elapsed.as_micros() as u64,
            ..message
        };
        self.worker.handle_message(self.now(), CONTROLLER, message);
        self.collect_outputs();
    }

    pub fn send_requests(&mut self, requests: impl IntoIterator<Item = Request>) {
        self.send_message(ToWorker {
            requests: requests.into_iter().collect(),
            ..Default::default()
        });
    }

    /// Sends `audio`, in which a frame of zero samples stands for a lost one.
    pub fn send_audio(&mut self, request_id: u64, first_frame: u32, audio: &[u8], finalize: bool) {
        let frames = audio.chunks(kiln_audio::FRAME_BYTES).enumerate();
        let lost_frames = frames
            .filter(|(_, frame)| *frame == kiln_audio::SILENT_FRAME)
            .map(|(offset, _)| first_frame + offset as u32)
            .collect();
        let audio = StreamAudio {
            request_id,
            first_frame,
            audio: audio.to_vec().into(),
            lost_frames,
            finalize,
            is_mid_speech: audio.last_chunk().map(kiln_audio::vad::is_speech),
        };
        self.send_message(ToWorker {
            audio: vec![audio],
            ..Default::default()
        });
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        let end = self.now() + Duration::from_millis(duration_ms);
        self.run_timers(end);
        self.elapsed = end - WORKER_ORIGIN;
    }

    /// Runs every timer, and returns the outputs since the previous call.
    pub fn run_until_idle(&mut self) -> Vec<Output> {
        self.run_timers(Timestamp::MAX);
        std::mem::take(&mut self.outputs)
    }

    /// Wakes only when the driver would, and returns the outputs and the number of wake-ups.
    pub fn run_lazily(&mut self) -> (Vec<Output>, usize) {
        let mut wake_up_count = 0;
        while let Some(deadline) = self.worker.poll_latest_timeout() {
            self.handle_timeout(deadline);
            wake_up_count += 1;
        }
        (std::mem::take(&mut self.outputs), wake_up_count)
    }

    /// Advances the clock without running a timer.
    pub fn skip_time(&mut self, duration_ms: u64) {
        self.elapsed += Duration::from_millis(duration_ms);
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        self.elapsed = now - WORKER_ORIGIN;
        self.worker.handle_timeout(now);
        self.collect_outputs();
    }

    fn run_timers(&mut self, end: Timestamp) {
        while let Some(deadline) = self
            .worker
            .poll_timeout()
            .filter(|deadline| *deadline <= end)
        {
            self.handle_timeout(deadline);
        }
    }

    fn collect_outputs(&mut self) {
        let time_ms = self.elapsed_ms();
        while let Some((_, message)) = self.worker.poll_transmit() {
            for response in message.responses {
                self.outputs.push(Output {
                    time_ms,
                    request_id: response.request_id,
                    kind: response.kind.unwrap(),
                });
            }
        }
    }
}

/// Returns the reference profile without stalls, missing finals or slow spells.
pub fn build_steady_profile() -> Profile {
    let mut profile = Profile::reference();
    profile.common.slow_spell_duration_s = 0.0;
    profile.asr.stall_probability = Probability::default();
    profile.asr.missing_final_probability = Probability::default();
    profile.reasoning.stall_probability = Probability::default();
    profile.tts.stall_probability = Probability::default();
    profile
}

/// Returns the steady profile with every latency fixed at its median.
pub fn build_constant_profile() -> Profile {
    let mut profile = build_steady_profile();
    for distribution in [
        &mut profile.asr.partial_delay_ms,
        &mut profile.asr.revision_delay_ms,
        &mut profile.asr.final_delay_ms,
        &mut profile.turn_detector.inference_ms,
        &mut profile.reasoning.first_token_ms,
        &mut profile.tts.first_audio_ms,
    ] {
        *distribution = LogNormal::new(distribution.p50(), distribution.p50()).unwrap();
    }
    profile
}

/// Builds a committed request of epoch 1.1 for the call whose id is `request_id`.
pub fn build_request(request_id: u64, kind: request::Kind) -> Request {
    let call_id = CallId::from_u128(request_id.into());
    Request {
        request_id,
        call_id,
        epoch: Epoch::new(1, 1),
        kind: Some(kind),
        ..Default::default()
    }
}

pub fn build_asr_request(request_id: u64) -> Request {
    build_request(
        request_id,
        request::Kind::Asr(AsrRequest {
            is_single_utterance: true,
            ..Default::default()
        }),
    )
}

pub fn build_reasoning_request(request_id: u64, transcript: &str) -> Request {
    build_request(
        request_id,
        request::Kind::Reasoning(StepInput {
            transcript: transcript.into(),
            ..Default::default()
        }),
    )
}

pub fn build_tts_request(
    request_id: u64,
    text: &str,
    first_word_index: u32,
    ends_reply: bool,
) -> Request {
    let input = TtsRequest {
        text: text.into(),
        step: 2,
        first_word_index,
        ends_reply,
        transcript_hash: Some(77),
    };
    build_request(request_id, request::Kind::Tts(input))
}

/// Returns the 16 frames of a word with a score of 1.
pub fn build_word(text: &str, mishearing: Option<&str>) -> Vec<ScriptFrame> {
    let word = CallerWordFrame {
        text: text.into(),
        mishearing: mishearing.map(Into::into),
        position: 0,
        frame_count: 16,
        score: 1.0,
    };
    (0..16)
        .map(|position| ScriptFrame::Caller(CallerWordFrame { position, ..word }))
        .collect()
}

/// Encodes `frames` followed by `silent_frame_count` frames of silence.
pub fn encode_audio(frames: &[ScriptFrame], silent_frame_count: usize) -> Vec<u8> {
    let mut encoder = ScriptEncoder::new(0);
    let silence = std::iter::repeat_n(&ScriptFrame::Silence, silent_frame_count);
    frames
        .iter()
        .chain(silence)
        .flat_map(|frame| encoder.encode_frame(frame))
        .collect()
}
