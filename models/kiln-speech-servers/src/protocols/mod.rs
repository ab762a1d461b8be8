//! The vendors' messages.

pub(crate) mod cartesia;
pub(crate) mod deepgram;
pub(crate) mod elevenlabs;
pub(crate) mod openai;

use kiln_protocol::node::Stage;
use serde::Deserialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Protocol {
    Cartesia,
    Deepgram,
    Elevenlabs,
    Openai,
    /// The user's own workers join the pool.
    Worker,
}

impl Protocol {
    pub fn serves_stage(self, stage: Stage) -> bool {
        matches!(
            (self, stage),
            (Self::Deepgram | Self::Openai, Stage::Asr)
                | (Self::Cartesia | Self::Elevenlabs | Self::Openai, Stage::Tts)
        )
    }

    /// Returns whether requests use a WebSocket.
    pub fn is_streaming(self) -> bool {
        self != Self::Openai
    }

    /// Returns the header's name, and what precedes the key in its value.
    pub fn get_key_header(self) -> (&'static str, &'static str) {
        match self {
            Self::Deepgram => ("authorization", "Token "),
            Self::Elevenlabs => ("xi-api-key", ""),
            _ => ("authorization", "Bearer "),
        }
    }

    /// Lists the endings that people copy from a vendor's manual with the base URL.
    pub fn list_path_suffixes(self) -> &'static [&'static str] {
        match self {
            Self::Cartesia => &["/tts/websocket"],
            Self::Deepgram => &["/v1/listen", "/v2/listen", "/v1", "/v2"],
            Self::Elevenlabs => &["/v1/text-to-speech", "/v1"],
            _ => &["/audio/transcriptions", "/audio/speech"],
        }
    }

    /// Lists the parameters that `options` may not replace, because Kiln's reading of the output depends on them.
    pub fn list_reserved_options(self) -> &'static [&'static str] {
        match self {
            Self::Cartesia => &[
                "context_id",
                "continue",
                "model_id",
                "output_format",
                "transcript",
                "voice",
            ],
            Self::Deepgram => &[
                "channels",
                "encoding",
                "model",
                "multichannel",
                "sample_rate",
            ],
            Self::Elevenlabs => &["model_id", "output_format"],
            _ => &[
                "file",
                "input",
                "model",
                "response_format",
                "stream_format",
                "voice",
            ],
        }
    }

    /// Below the 10 s after which a controller repeats a request.
    pub fn get_default_timeout_ms(self) -> u32 {
        if self.is_streaming() { 3_000 } else { 8_000 }
    }

    /// Returns the time before which a controller sends no duplicate, or 0 to let it hedge.
    pub fn get_default_compute_ms(self, stage: Stage) -> u32 {
        match (self.is_streaming(), stage) {
            (true, Stage::Asr) => 600,
            (true, _) => 0,
            (false, _) => 2_500,
        }
    }
}

/// Returns the language of a BCP 47 tag without its region.
pub(crate) fn get_language_code(tag: &str) -> &str {
    tag.split_once('-').map_or(tag, |(code, _)| code)
}
