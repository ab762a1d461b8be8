//! ElevenLabs' multi-context WebSocket. A connection has one context at a time, of the five allowed.

use std::borrow::Cow;

use kiln_endpoint::Failure;
use serde::Deserialize;
use serde_json::{Value, json};

use super::get_language_code;
use crate::error::{classify_status, parse_json};
use crate::server::Server;
use crate::socket::{Message, Target};
use crate::synthesis::{Clause, SynthesisCodec, SynthesisMessage};
use crate::word_times::TextMark;

/// The `options` that belong in a context's first message. The others are query parameters.
const CONTEXT_OPTIONS: [&str; 3] = [
    "generation_config",
    "pronunciation_dictionary_locators",
    "voice_settings",
];

pub(crate) struct ElevenLabs;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Response<'a> {
    #[serde(alias = "context_id")]
    context_id: Option<Cow<'a, str>>,
    audio: Option<Cow<'a, str>>,
    alignment: Option<Alignment>,
    #[serde(alias = "is_final")]
    is_final: Option<bool>,
    error: Option<Value>,
}

/// Times count from the start of the message's audio.
#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Alignment {
    chars: Option<Vec<String>>,
    #[serde(alias = "charsStartTimesMs")]
    char_start_times_ms: Option<Vec<f64>>,
    #[serde(alias = "charsDurationsMs")]
    char_durations_ms: Option<Vec<f64>>,
}

/// Returns the HTTP status that corresponds to an error's name.
fn find_status(error: &str) -> u16 {
    let has_any = |parts: &[&str]| parts.iter().any(|part| error.contains(part));
    if has_any(&["concurren", "rate_limit", "system_busy", "max_active"]) {
        429
    } else if has_any(&["api_key", "auth", "quota"]) {
        401
    } else if has_any(&["voice", "invalid", "unsupported"]) {
        400
    } else {
        500
    }
}

impl SynthesisCodec for ElevenLabs {
    fn build_target(&self, server: &Server, clause: &Clause) -> Target {
        let mut url = server.build_url(&[
            "v1",
            "text-to-speech",
            server.get_voice(clause),
            "multi-stream-input",
        ]);
        let mut defaults = vec![
            ("model_id", server.settings.model.as_str()),
            ("output_format", "ulaw_8000"),
            ("sync_alignment", "true"),
            ("auto_mode", "true"),
            ("inactivity_timeout", "180"),
        ];
        // The English-only models have no such parameter.
        let language = get_language_code(clause.language);
        defaults.extend((language != "en").then_some(("language_code", language)));
        let parameters = server.list_parameters(&defaults).into_iter();
        (url.query_pairs_mut())
            .extend_pairs(parameters.filter(|(name, _)| !CONTEXT_OPTIONS.contains(&name.as_str())));
        Target {
            url,
            headers: &[],
            keepalive: Message::Ping(Default::default()),
        }
    }

    fn build_request(&self, server: &Server, clause: &Clause, context_id: &str) -> Vec<Message> {
        let mut opening = json!({"context_id": context_id, "text": " "});
        for name in CONTEXT_OPTIONS {
            if let Some(value) = server.settings.options.get(name) {
                opening[name] = value.clone();
            }
        }
        let messages = [
            opening,
            json!({"context_id": context_id, "text": format!("{} ", clause.text), "flush": true}),
            // A flushed context finishes its audio, and only a closed one sends `isFinal`.
            json!({"context_id": context_id, "close_context": true}),
        ];
        messages
            .map(|message| Message::text(message.to_string()))
            .into()
    }

    fn parse_message<'a>(
        &self,
        text: &'a str,
        received_s: f64,
    ) -> Result<SynthesisMessage<'a>, Failure> {
        let response: Response = parse_json(text.as_bytes())?;
        let alignment = response.alignment.unwrap_or_default();
        let end_times_s = (alignment.char_start_times_ms.into_iter().flatten())
            .zip(alignment.char_durations_ms.into_iter().flatten())
            .map(|(start_ms, duration_ms)| received_s + (start_ms + duration_ms) / 1000.0);
        let marks = alignment.chars.into_iter().flatten().zip(end_times_s);
        Ok(SynthesisMessage {
            context_id: response.context_id,
            audio: response.audio,
            marks: marks
                .map(|(text, end_s)| TextMark { text, end_s })
                .collect(),
            is_last: response.is_final == Some(true),
            failure: (response.error)
                .map(|error| classify_status(find_status(&error.to_string()), None, text)),
        })
    }
}
