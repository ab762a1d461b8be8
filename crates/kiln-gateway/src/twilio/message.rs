//! The JSON messages that Twilio sends on a stream. A media message is parsed without allocation.

use std::borrow::Cow;

use serde::Deserialize;

/// Unknown fields and events are ignored, because Twilio may add them.
#[derive(Deserialize)]
pub(super) struct InboundMessage<'a> {
    pub event: EventKind,
    pub start: Option<Box<Start>>,
    #[serde(borrow)]
    pub media: Option<MediaChunk<'a>>,
    pub dtmf: Option<Dtmf>,
    pub mark: Option<Mark>,
}

#[derive(Clone, Copy, Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
pub(super) enum EventKind {
    Start,
    Media,
    Dtmf,
    Mark,
    Stop,
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Start {
    pub stream_sid: String,
    #[serde(default)]
    pub call_sid: String,
    #[serde(default)]
    pub custom_parameters: CustomParameters,
    pub media_format: Option<MediaFormat>,
}

#[derive(Default, Deserialize)]
pub(super) struct CustomParameters {
    pub call_id: Option<String>,
    pub token: Option<String>,
    /// `copy` for a redundant stream.
    pub role: Option<String>,
    /// The caller's number and the dialled one, for a stream that no webhook preceded.
    pub from: Option<String>,
    pub to: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct MediaFormat {
    encoding: String,
    sample_rate: u32,
    channels: u32,
}

impl MediaFormat {
    pub fn is_supported(&self) -> bool {
        self.encoding == "audio/x-mulaw" && self.sample_rate == 8000 && self.channels == 1
    }
}

#[derive(Deserialize)]
pub(super) struct MediaChunk<'a> {
    /// The number of the chunk, from 1.
    #[serde(borrow, default)]
    pub chunk: Cow<'a, str>,
    /// Milliseconds since the start of the stream.
    #[serde(borrow)]
    pub timestamp: Cow<'a, str>,
    #[serde(borrow)]
    pub payload: Cow<'a, str>,
}

#[derive(Deserialize)]
pub(super) struct Dtmf {
    pub digit: char,
}

#[derive(Deserialize)]
pub(super) struct Mark {
    pub name: String,
}
