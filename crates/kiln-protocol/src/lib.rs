//! Identifiers, frames, messages and log records that Kiln's processes share.
//!
//! Control messages are protobuf, defined in `proto/`. Audio travels inside them as packed arrays
//! of the fixed-size structs in [`frame`].

mod actions;
mod connection;
pub mod frame;
pub mod frame_codec;
mod histogram;
mod ids;
mod names;
mod prefetch;
mod revision;
mod segment;
mod time;
mod transcript;
mod validation;

pub use connection::ConnectionId;
pub use frame::{Audio, FRAME_BYTES, FRAME_DURATION};
pub use ids::{CallId, Epoch, ParseCallIdError};
pub use prefetch::prefetch_bytes;
pub use prost::Message;
pub use segment::has_word_times;
pub use time::Timestamp;
pub use transcript::{is_negative_hum, split_transcript};
pub use validation::{InvalidResponse, ResponseValidator};

macro_rules! include_packages {
    ($($package:ident),*) => {$(
        #[doc = concat!("The messages of `proto/", stringify!($package), ".proto`.")]
        #[allow(missing_docs, clippy::large_enum_variant, clippy::module_inception)]
        pub mod $package {
            include!(concat!(env!("OUT_DIR"), "/kiln.", stringify!($package), ".rs"));
        }
    )*};
}
include_packages!(dialogue, ingest, node, record, sequence, worker);

/// The value of [`node::Hello::protocol_version`]. Raise it when a worker may send what the last release's
/// controllers cannot use. The worker must then adapt its results, or not serve them.
pub const PROTOCOL_VERSION: u32 = 3;
/// The first version whose controllers know named speech pools, languages and audio without word times.
pub const SPEECH_OPTIONS_VERSION: u32 = 3;

/// Number of zones, which is also the number of replicas in a log group.
pub const ZONE_COUNT: u32 = 3;

/// The transcript word that stands for unrecognized speech.
pub const UNKNOWN_WORD: &str = "<unk>";

/// Hashes a transcript (the low 32 bits of XXH3-64), to label the audio that answers it.
pub fn hash_transcript(transcript: &str) -> u32 {
    xxhash_rust::xxh3::xxh3_64(transcript.as_bytes()) as u32
}

/// The name of the agent that the cluster's own binary is built with.
pub const DEFAULT_AGENT: &str = "default";

/// The language of an agent that names none.
pub const DEFAULT_LANGUAGE: &str = "en";

/// The label by which an agent says whether its caller may object to another call's action. It is no search key.
pub const OBJECTION_LABEL: &str = "objection";
/// The value of [`OBJECTION_LABEL`] that rules an objection out.
pub const NO_OBJECTION: &str = "none";

/// Removes the `+` and the separators of a number, which carriers and people write differently.
pub fn normalize_dialled_number(number: &str) -> String {
    number.replace(['+', ' ', '-', '.', '(', ')'], "")
}

/// Hashes a caller's number, so that nodes can recognize a redial without exchanging the number.
pub fn hash_caller_number(number: &str) -> u32 {
    xxhash_rust::xxh3::xxh3_64(normalize_dialled_number(number).as_bytes()) as u32
}

/// Returns whether `name` consists of 1 to 64 letters, digits, `-` and `_`.
pub fn is_valid_agent_name(name: &str) -> bool {
    (1..=64).contains(&name.len())
        && name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
}
