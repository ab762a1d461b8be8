//! Cartesia's `/tts/websocket`.

use std::borrow::Cow;

use kiln_endpoint::Failure;
use serde::Deserialize;
use serde_json::json;

use super::get_language_code;
use crate::error::{classify_status, parse_json};
use crate::server::Server;
use crate::socket::{Message, Target};
use crate::synthesis::{Clause, SynthesisCodec, SynthesisMessage};
use crate::word_times::TextMark;

pub(crate) struct Cartesia;

#[derive(Deserialize)]
struct Response<'a> {
    #[serde(rename = "type")]
    kind: Cow<'a, str>,
    context_id: Option<Cow<'a, str>>,
    data: Option<Cow<'a, str>>,
    word_timestamps: Option<WordTimestamps>,
    status_code: Option<u16>,
}

#[derive(Deserialize)]
struct WordTimestamps {
    words: Vec<String>,
    end: Vec<f64>,
}

impl SynthesisCodec for Cartesia {
    fn build_target(&self, server: &Server, _: &Clause) -> Target {
        Target {
            url: server.build_url(&["tts", "websocket"]),
            headers: &[("cartesia-version", "2026-08-14")],
            keepalive: Message::Ping(Default::default()),
        }
    }

    fn build_request(&self, server: &Server, clause: &Clause, context_id: &str) -> Vec<Message> {
        let request = server.add_options(json!({
            "context_id": context_id,
            "model_id": server.settings.model,
            // A transcript may contain markup, which a caller's words must not become.
            "transcript": clause.text.replace(['<', '>'], " "),
            "voice": {"mode": "id", "id": server.get_voice(clause)},
            "language": get_language_code(clause.language),
            "output_format": {"container": "raw", "encoding": "pcm_mulaw", "sample_rate": 8000},
            "add_timestamps": true,
            "continue": false,
        }));
        vec![Message::text(request.to_string())]
    }

    fn parse_message<'a>(&self, text: &'a str, _: f64) -> Result<SynthesisMessage<'a>, Failure> {
        let response: Response = parse_json(text.as_bytes())?;
        let marks = (response.word_timestamps.into_iter())
            .flat_map(|times| times.words.into_iter().zip(times.end))
            .map(|(text, end_s)| TextMark { text, end_s });
        let failure = match &*response.kind {
            "error" => Some(classify_status(
                response.status_code.unwrap_or(500),
                None,
                text,
            )),
            "chunk" if response.data.is_none() => {
                Some(crate::error::build_failure("a chunk has no `data`"))
            }
            _ => None,
        };
        Ok(SynthesisMessage {
            // An error about the connection has an empty id.
            context_id: response.context_id.filter(|id| !id.is_empty()),
            audio: response.data,
            marks: marks.collect(),
            is_last: response.kind == "done",
            failure,
        })
    }
}
