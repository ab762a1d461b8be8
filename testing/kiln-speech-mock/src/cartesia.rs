//! Cartesia's `/tts/websocket`.

use std::sync::Arc;

use axum::extract::State;
use axum::extract::ws::{WebSocket, WebSocketUpgrade};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use base64::prelude::*;
use serde_json::json;

use crate::speech::{UNKNOWN_VOICE, Word, synthesize_words};
use crate::{FaultKind, Mock, build_error, read_json, send_json};

pub(crate) async fn serve_socket(
    State(mock): State<Arc<Mock>>,
    headers: HeaderMap,
    upgrade: WebSocketUpgrade,
) -> Response {
    match headers.contains_key("cartesia-version") {
        true => mock
            .clone()
            .accept_socket(upgrade, |socket| serve_messages(mock, socket)),
        false => build_error(StatusCode::BAD_REQUEST, "Cartesia-Version is required"),
    }
}

async fn serve_messages(mock: Arc<Mock>, mut socket: WebSocket) -> Option<()> {
    loop {
        let request = read_json(&mut socket).await?;
        let (id, text) = (
            request["context_id"].as_str()?,
            request["transcript"].as_str()?,
        );
        let fault = mock.start_request("tts", text, request.clone()).await;
        let error = if request["output_format"]
            != json!({"container": "raw", "encoding": "pcm_mulaw", "sample_rate": 8000})
        {
            Some((400, "expected raw pcm_mulaw at 8000 Hz"))
        } else if request["voice"]["id"] == UNKNOWN_VOICE {
            Some((404, "voice not found"))
        } else {
            (fault == Some(FaultKind::RateLimit)).then_some((429, "too many contexts"))
        };
        if let Some((status, message)) = error {
            let error = json!({"type": "error", "context_id": id, "done": true, "status_code": status, "title": "Error", "message": message});
            send_json(&mut socket, error).await?;
            continue;
        }
        let build_messages = |word: &Word| {
            let data = BASE64_STANDARD.encode(&word.audio);
            let times = json!({"words": [word.text], "start": [word.start_s], "end": [word.end_s]});
            let mut messages = vec![
                json!({"type": "chunk", "context_id": id, "done": false, "status_code": 206, "data": data, "step_time": 1.0}),
                json!({"type": "timestamps", "context_id": id, "done": false, "status_code": 206, "word_timestamps": times}),
            ];
            messages.truncate(1 + usize::from(request["add_timestamps"] == true));
            messages
        };
        let words = synthesize_words(text).iter().map(build_messages).collect();
        let ending = json!({"type": "done", "context_id": id, "done": true, "status_code": 200});
        mock.stream_messages(&mut socket, words, ending, fault)
            .await?;
    }
}
