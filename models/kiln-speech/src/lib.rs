//! Real speech on CPUs: `asr` with Moonshine and Silero, and `tts` with Piper.
//!
//! A [`ModelStore`] holds the weights. [`Recognizer`] and [`Synthesizer`] work in short steps, which
//! a [`SpeechModel`] schedules on its threads for a worker. See `docs/models.md`.

mod executor;
mod recognition;
mod runtime;
mod store;
mod synthesis;

use std::num::NonZeroU8;
use std::path::PathBuf;

use serde::Deserialize;

pub use self::executor::SpeechModel;
pub use self::recognition::Recognizer;
pub use self::store::{ModelStore, Voice};
pub use self::synthesis::Synthesizer;

/// The concurrent calls that one core serves with room for bursts.
pub const CALLS_PER_CORE: u32 = 3;

/// The cluster file's `[speech]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Replaces the default directory of [`ModelStore::new`].
    pub model_directory: Option<PathBuf>,
    /// The inference threads of each `asr` and `tts` worker.
    pub thread_count: NonZeroU8,
}

impl Default for Settings {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            model_directory: None,
            thread_count: NonZeroU8::new((core_count / 2).min(8) as u8).unwrap_or(NonZeroU8::MIN),
        }
    }
}
