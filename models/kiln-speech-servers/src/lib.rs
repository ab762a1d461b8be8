//! The `asr` and `tts` stages on speech servers. `deploy/reference.toml` describes their settings.
//!
//! A vendor's module in `protocols` only builds and parses messages. Connections, timeouts, fallback,
//! fencing and the checks of a server's output are shared.

mod check;
mod error;
mod model;
mod protocols;
mod recognition;
mod server;
mod settings;
mod socket;
mod synthesis;
mod wav_stream;
mod word_times;

pub use check::{CheckOptions, Finding, check_pool, probe_pool};
pub use model::{ServerModel, ServerPool};
pub use settings::PoolSettings;
