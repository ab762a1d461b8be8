//! Speech synthesis with Piper.
//!
//! A clause is joined from pieces. Those of the agent's fixed sentences, and digits, are prepared
//! ahead, so that a call synthesizes little more than its caller's own words.

mod cache;
mod clause;
mod numerals;
mod phonemes;
mod phrases;
mod piper;
mod preparation;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use kiln_protocol::CallId;
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{Request, request, response};
use parking_lot::Mutex;

use self::cache::RecordingCache;
use self::clause::Clause;
use self::phrases::Phrases;
use self::piper::Piper;
use crate::executor::{Engine, Job};
use crate::{ModelStore, Settings, SpeechModel, Voice};

/// Most clauses are cached, and a thread synthesizes the others about ten times as fast as playout.
const CLAUSES_PER_THREAD: u32 = 8;

struct Shared {
    piper: Piper,
    phrases: Phrases,
    phrase_directory: PathBuf,
    cache: Mutex<RecordingCache>,
}

/// A loaded voice. Equal text gives equal audio, so another worker can continue a clause.
#[derive(Clone)]
pub struct Synthesizer(Arc<Shared>);

impl Synthesizer {
    /// Loads `voice` from `store`. `templates` are the agent's usual sentences, with `{placeholders}`.
    pub fn load(store: &ModelStore, voice: Voice, templates: &[String]) -> Result<Self> {
        Ok(Self(Arc::new(Shared {
            piper: Piper::load(store, voice)?,
            phrases: Phrases::new(templates),
            phrase_directory: store.get_phrase_directory().join(voice.get_cache_name()),
            cache: Mutex::default(),
        })))
    }

    /// Starts the threads of a `tts` worker. They call `wake_worker` after each event.
    pub fn start_model(
        self,
        settings: &Settings,
        wake_worker: impl Fn() + Send + Sync + 'static,
    ) -> Result<SpeechModel> {
        let shared = self.0.clone();
        let model = SpeechModel::start(self, settings.thread_count.get(), wake_worker)?;
        preparation::start_preparation(&shared)?;
        Ok(model)
    }

    /// Returns `text` as whole frames of μ-law samples.
    pub fn synthesize_text(&self, text: &str) -> Result<Vec<u8>> {
        let mut clause = Clause::new(self.0.clone(), text, CallId::default(), Instant::now());
        let mut audio = Vec::new();
        for output in clause.run_until_blocked(Vec::new())? {
            if let response::Kind::Chunk(chunk) = output {
                audio.extend(chunk.audio);
            }
        }
        Ok(audio)
    }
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
        Box::new(Clause::new(
            self.0.clone(),
            &input.text,
            request.call_id,
            deadline,
        ))
    }
}
