//! ElevenLabs' `multi-stream-input`, and `stream-input`, which has one context without an id.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::ws::{CloseFrame, Message, WebSocket, WebSocketUpgrade};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::Response;
use base64::prelude::*;
use serde_json::{Value, json};

use crate::speech::{UNKNOWN_VOICE, Word, synthesize_words};
use crate::{FaultKind, Mock, Parameters, build_error, read_json, send_json};

const MAX_CONTEXT_COUNT: usize = 5;

pub(crate) async fn serve_socket(
    State(mock): State<Arc<Mock>>,
    Path((voice, mode)): Path<(String, String)>,
    Query(mut parameters): Query<Parameters>,
    upgrade: WebSocketUpgrade,
) -> Response {
    if parameters
        .get("output_format")
        .is_none_or(|format| format != "ulaw_8000")
    {
        return build_error(StatusCode::BAD_REQUEST, "expected ulaw_8000");
    }
    parameters.insert("voice".into(), voice);
    let has_contexts = mode == "multi-stream-input";
    mock.clone().accept_socket(upgrade, move |socket| {
        serve_messages(mock, socket, parameters, has_contexts)
    })
}

async fn close_socket(socket: &mut WebSocket, code: u16) -> Option<()> {
    let frame = CloseFrame {
        code,
        reason: "".into(),
    };
    socket.send(Message::Close(Some(frame))).await.ok()?;
    while socket.recv().await?.is_ok() {}
    None
}

async fn send_error(socket: &mut WebSocket, error: &str) -> Option<()> {
    send_json(
        socket,
        json!({"message": error, "error": error, "code": 1008}),
    )
    .await?;
    close_socket(socket, 1008).await
}

async fn serve_messages(
    mock: Arc<Mock>,
    mut socket: WebSocket,
    parameters: Parameters,
    has_contexts: bool,
) -> Option<()> {
    let mut contexts = HashMap::<String, Vec<Value>>::new();
    loop {
        let message = read_json(&mut socket).await?;
        let id = message["context_id"].clone();
        let is_closing = if has_contexts {
            message["close_context"] == true
        } else {
            message["text"] == ""
        };
        contexts.entry(id.to_string()).or_default().push(message);
        if parameters["voice"] == UNKNOWN_VOICE {
            return send_error(&mut socket, "voice_id_does_not_exist").await;
        } else if contexts.len() > MAX_CONTEXT_COUNT {
            return send_error(&mut socket, "max_active_conversations").await;
        } else if !is_closing {
            continue;
        }
        // Closing a context discards the text that was not flushed.
        let messages = contexts.remove(&id.to_string())?;
        let flushed_count = messages
            .iter()
            .rposition(|message| !has_contexts || message["flush"] == true);
        let flushed_messages = &messages[..flushed_count.map_or(0, |index| index + 1)];
        let text = String::from_iter(
            flushed_messages
                .iter()
                .filter_map(|message| message["text"].as_str()),
        );
        let input = json!({"parameters": parameters, "messages": messages});
        let fault = mock.start_request("tts", text.trim(), input).await;
        if fault == Some(FaultKind::RateLimit) {
            return send_error(&mut socket, "too_many_concurrent_requests").await;
        }
        let build_messages = |word: &Word| {
            let characters = Vec::from_iter(word.text.chars().chain([' ']));
            let duration_ms =
                ((word.end_s - word.start_s) * 1000.0).round() as usize / (characters.len() - 1);
            let mut durations_ms = vec![duration_ms; characters.len() - 1];
            durations_ms.push(0);
            let alignment = json!({
                "charStartTimesMs": Vec::from_iter((0..characters.len()).map(|index| index * duration_ms)),
                "charDurationsMs": durations_ms,
                "chars": characters,
            });
            vec![
                json!({"contextId": id, "audio": BASE64_STANDARD.encode(&word.audio), "isFinal": null, "alignment": alignment}),
            ]
        };
        let words = synthesize_words(&text).iter().map(build_messages).collect();
        let ending = json!({"contextId": id, "audio": null, "isFinal": true});
        mock.stream_messages(&mut socket, words, ending, fault)
            .await?;
        if !has_contexts {
            return close_socket(&mut socket, 1000).await;
        }
    }
}
