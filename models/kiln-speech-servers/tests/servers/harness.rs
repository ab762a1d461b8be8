//! A worker's model, connected to the mock on loopback.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use kiln_models::script::{CallerWordFrame, ScriptEncoder, ScriptFrame, WordText};
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{
    AsrRequest, FailureReason, Request, SpeechOptions, StreamAudio, Transcript, TtsRequest,
    request, response,
};
use kiln_protocol::{FRAME_BYTES, ResponseValidator, Timestamp};
use kiln_speech_mock::{Fault, FaultKind, Mock, Settings};
use kiln_speech_servers::{PoolSettings, ServerModel, ServerPool};
use kiln_worker::{JobEvent, JobId, Model};
use serde_json::{Value, json};

pub const WORD_FRAMES: u32 = 18;
pub const FIRST_FRAME: u32 = 500;

/// A stage, a protocol and a model.
pub type Adapter = (Stage, &'static str, &'static str);

pub const RECOGNIZERS: [Adapter; 3] = [
    (Stage::Asr, "deepgram", "nova-3"),
    (Stage::Asr, "deepgram", "flux-general-multi"),
    (Stage::Asr, "openai", "whisper"),
];
pub const SYNTHESIZERS: [Adapter; 3] = [
    (Stage::Tts, "cartesia", "sonic"),
    (Stage::Tts, "elevenlabs", "flash"),
    (Stage::Tts, "openai", "kokoro"),
];

pub struct MockServer {
    pub mock: Arc<Mock>,
    pub url: String,
    pub runtime: tokio::runtime::Runtime,
}

impl MockServer {
    pub fn start(settings: Settings) -> Self {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        let listener = runtime
            .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
            .unwrap();
        let (mock, url) = (
            Mock::new(settings),
            format!("http://{}", listener.local_addr().unwrap()),
        );
        runtime.spawn(mock.clone().serve_requests(listener));
        Self { mock, url, runtime }
    }

    /// No timeout expires on a busy machine.
    pub fn build_table(&self, (stage, protocol, model): Adapter) -> Value {
        let voice = (stage == Stage::Tts).then_some("amy");
        json!({"protocol": protocol, "url": self.url, "model": model, "voice": voice, "timeout_ms": 60_000})
    }

    pub fn add_fault(&self, stage: Stage, kind: FaultKind, count: u32) {
        let (stage, text) = (stage.name().into(), String::new());
        self.mock.faults.lock().push(Fault {
            stage,
            kind,
            text,
            count,
        });
    }

    pub fn get_last_input(&self) -> String {
        self.mock.requests.lock().back().unwrap().input.to_string()
    }
}

pub fn parse_table(table: Value) -> PoolSettings {
    serde_json::from_value(table).unwrap()
}

pub fn encode_speech(text: &str) -> Vec<u8> {
    let words = text.split_whitespace().flat_map(|word| {
        (0..WORD_FRAMES as u8).map(|position| {
            ScriptFrame::Caller(CallerWordFrame {
                text: WordText::new(word),
                position,
                frame_count: WORD_FRAMES as u8,
                score: 0.75,
                ..Default::default()
            })
        })
    });
    let mut encoder = ScriptEncoder::new(0);
    let frames = words.chain([ScriptFrame::Silence; 10]);
    frames
        .flat_map(|frame| encoder.encode_frame(&frame))
        .collect()
}

/// What a controller would get from one request.
#[derive(Debug, Default)]
pub struct Outcome {
    pub audio: Vec<u8>,
    pub word_frame_counts: Vec<u32>,
    pub transcripts: Vec<Transcript>,
    pub failure: Option<FailureReason>,
    pub is_complete: bool,
}

impl Outcome {
    /// Returns the words of a complete result.
    pub fn get_text(&self) -> Option<String> {
        let frames = self
            .audio
            .as_chunks()
            .0
            .iter()
            .map(kiln_models::script::decode_frame);
        let spoken_words = frames.filter_map(|frame| match frame {
            ScriptFrame::Agent(word) if word.position + 1 == word.frame_count => {
                Some(word.text.to_string())
            }
            _ => None,
        });
        let heard_words =
            (self.transcripts.last().into_iter()).flat_map(|transcript| &transcript.words);
        let words = spoken_words.chain(heard_words.map(|word| word.text.clone()));
        self.is_complete.then(|| Vec::from_iter(words).join(" "))
    }
}

pub struct Harness {
    pub model: ServerModel,
    pub speech: SpeechOptions,
    pub wake_ups: Receiver<()>,
    pub job_id: JobId,
    request: request::Kind,
}

impl Harness {
    pub fn new(stage: Stage, table: Value) -> Self {
        let (sender, wake_ups) = channel();
        let pool = ServerPool::new(stage, &parse_table(table)).unwrap();
        Self {
            model: ServerModel::new(pool, move || _ = sender.send(())).unwrap(),
            speech: SpeechOptions::default(),
            wake_ups,
            job_id: JobId(0),
            request: request::Kind::Asr(AsrRequest::default()),
        }
    }

    /// Starts a `tts` request for `text`, or an `asr` stream.
    pub fn start_job(&mut self, text: &str) {
        if self.model.stage() == Stage::Tts {
            self.request = request::Kind::Tts(TtsRequest {
                text: text.into(),
                ..Default::default()
            });
        }
        self.job_id.0 += 1;
        let request = Request {
            kind: Some(self.request.clone()),
            speech: Some(Box::new(self.speech.clone())),
            ..Default::default()
        };
        self.model.start_job(Timestamp::ZERO, self.job_id, request);
    }

    pub fn send_speech(&mut self, text: &str, finalize: bool) {
        let audio = encode_speech(text);
        let run_count = audio.len().div_ceil(8 * FRAME_BYTES);
        for (index, run) in audio.chunks(8 * FRAME_BYTES).enumerate() {
            let audio = StreamAudio {
                first_frame: FIRST_FRAME + 8 * index as u32,
                audio: run.to_vec().into(),
                finalize: finalize && index + 1 == run_count,
                ..Default::default()
            };
            self.model.push_audio(Timestamp::ZERO, self.job_id, audio);
        }
    }

    pub fn wait_for_event(&mut self) -> JobEvent {
        loop {
            match self.model.poll_event(Timestamp::ZERO) {
                Some(event) => return event,
                None => self.wait_for_wake_up(),
            }
        }
    }

    pub fn wait_for_wake_up(&self) {
        self.wake_ups
            .recv_timeout(Duration::from_secs(120))
            .unwrap()
    }

    pub fn finish_job(&mut self) -> Outcome {
        let (mut outcome, mut validator) = (Outcome::default(), ResponseValidator::default());
        while let JobEvent::Output(job_id, mut response) = self.wait_for_event() {
            assert_eq!(job_id, self.job_id);
            validator
                .validate_response(&self.request, &mut response)
                .unwrap();
            match response {
                response::Kind::Chunk(chunk) => {
                    outcome.audio.extend(chunk.audio);
                    outcome.word_frame_counts.extend(chunk.word_frame_counts);
                    outcome.is_complete = chunk.is_last;
                }
                response::Kind::Transcript(transcript) => {
                    outcome.is_complete = transcript.is_final;
                    outcome.transcripts.push(transcript);
                }
                response::Kind::Failure(failure) => outcome.failure = Some(failure.reason()),
                other => panic!("unexpected {other:?}"),
            }
        }
        outcome
    }

    /// Synthesizes or recognizes `text`.
    pub fn run_job(&mut self, text: &str) -> Outcome {
        self.start_job(text);
        if self.model.stage() == Stage::Asr {
            self.send_speech(text, true);
        }
        self.finish_job()
    }
}
