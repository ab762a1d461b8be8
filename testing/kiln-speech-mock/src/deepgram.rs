//! Deepgram's `/v1/listen` and `/v2/listen`.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::Response;
use kiln_audio::FRAME_BYTES;
use serde_json::{Value, json};

use crate::speech::{Recognizer, Word, join_words};
use crate::{
    FaultKind, LoggedRequest, Mock, Parameters, break_socket, build_error, build_rate_limit,
    send_json,
};

const REQUEST_ID: &str = "00000000-0000-4000-8000-000000000000";
/// `/v1/listen` closes after this time without audio or `KeepAlive`.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// `/v1/listen` finalizes by itself once this much audio is buffered.
const MAX_SEGMENT_S: f64 = 3.0;

struct Stream {
    mock: Arc<Mock>,
    socket: WebSocket,
    parameters: Parameters,
    recognizer: Recognizer,
    is_flux: bool,
    /// The start of the segment or the turn.
    start_s: f64,
    /// The end of the audio in the last message.
    reported_s: f64,
    message_count: u32,
    turn_count: u32,
}

pub(crate) async fn serve_listen(
    state: State<Arc<Mock>>,
    query: Query<Parameters>,
    upgrade: WebSocketUpgrade,
) -> Response {
    accept_stream(state.0, query.0, upgrade, false)
}

pub(crate) async fn serve_flux(
    state: State<Arc<Mock>>,
    query: Query<Parameters>,
    upgrade: WebSocketUpgrade,
) -> Response {
    accept_stream(state.0, query.0, upgrade, true)
}

fn accept_stream(
    mock: Arc<Mock>,
    parameters: Parameters,
    upgrade: WebSocketUpgrade,
    is_flux: bool,
) -> Response {
    let get_parameter = |name| parameters.get(name).map_or("", String::as_str);
    if [get_parameter("encoding"), get_parameter("sample_rate")] != ["mulaw", "8000"]
        || get_parameter("model").starts_with("flux") != is_flux
    {
        return build_error(
            StatusCode::BAD_REQUEST,
            "expected mulaw at 8000 Hz, and a model of this endpoint",
        );
    } else if let fault @ Some(_) = mock.take_fault("asr", "", |kind| kind == FaultKind::RateLimit)
    {
        mock.log_request(LoggedRequest {
            stage: "asr",
            text: String::new(),
            input: json!(parameters),
            fault,
        });
        return build_rate_limit();
    }
    mock.clone().accept_socket(upgrade, move |socket| {
        let stream = Stream {
            mock,
            socket,
            parameters,
            recognizer: Recognizer::default(),
            is_flux,
            start_s: 0.0,
            reported_s: 0.0,
            message_count: 0,
            turn_count: 0,
        };
        stream.serve_messages()
    })
}

impl Stream {
    async fn serve_messages(mut self) -> Option<()> {
        if self.is_flux {
            self.send_flux_message(json!({"type": "Connected"})).await?;
        }
        let mut deadline = tokio::time::Instant::now() + IDLE_TIMEOUT;
        loop {
            let message = tokio::time::timeout_at(deadline, self.socket.recv()).await;
            match message.ok()??.ok()? {
                Message::Binary(audio) => {
                    for frame in audio.chunks(FRAME_BYTES) {
                        self.handle_frame(frame).await?;
                    }
                }
                Message::Text(text) => {
                    let message: Value = serde_json::from_str(&text).ok()?;
                    match (message["type"].as_str()?, self.is_flux) {
                        ("KeepAlive", false) => {}
                        ("Finalize", false) if self.recognizer.get_time_s() == self.start_s => {}
                        ("ForceEndTurn", true) if self.recognizer.words.is_empty() => {
                            let code = "FORCE_END_TURN_NO_ACTIVE_TURN";
                            self.send_flux_message(
                                json!({"type": "Warning", "code": code, "description": "no turn"}),
                            )
                            .await?
                        }
                        ("Finalize", false) | ("ForceEndTurn", true) => {
                            self.end_utterance().await?
                        }
                        ("CloseStream", _) => {
                            return self.socket.send(Message::Close(None)).await.ok();
                        }
                        _ => return None,
                    }
                }
                _ if !self.is_flux => continue,
                _ => {}
            }
            deadline = tokio::time::Instant::now() + IDLE_TIMEOUT;
        }
    }

    async fn handle_frame(&mut self, frame: &[u8]) -> Option<()> {
        let had_words = !self.recognizer.words.is_empty();
        self.recognizer.push_audio(frame);
        let (time_s, words) = (self.recognizer.get_time_s(), &mut self.recognizer.words);
        if self.is_flux && !had_words && !words.is_empty() {
            self.send_turn_info("StartOfTurn").await
        } else if self.is_flux && time_s - self.reported_s > 0.23 {
            self.send_turn_info("Update").await
        } else if !self.is_flux && time_s - self.start_s > MAX_SEGMENT_S && words.len() > 1 {
            // The last word may be unfinished.
            let settled = Vec::from_iter(words.drain(..words.len() - 1));
            let message =
                self.build_results(&settled, self.recognizer.words[0].start_s, true, false);
            self.start_s = self.recognizer.words[0].start_s;
            send_json(&mut self.socket, message).await
        } else if !self.is_flux
            && time_s - self.reported_s > 0.99
            && self
                .parameters
                .get("interim_results")
                .is_some_and(|value| value == "true")
        {
            self.reported_s = time_s;
            let message = self.build_results(&self.recognizer.words, time_s, false, false);
            send_json(&mut self.socket, message).await
        } else {
            Some(())
        }
    }

    async fn end_utterance(&mut self) -> Option<()> {
        let fault = (self.mock)
            .start_request("asr", &self.recognizer.get_text(), json!(self.parameters))
            .await;
        match fault {
            None => {}
            // A message is lost, so the next one does not continue the audio.
            Some(FaultKind::Truncate) if !self.is_flux => {
                self.recognizer.words.clear();
                self.start_s = self.recognizer.get_time_s() - 0.02;
            }
            Some(fault) => break_socket(&mut self.socket, fault).await?,
        }
        if self.is_flux {
            self.send_turn_info("EndOfTurn").await?;
            self.turn_count += 1;
        } else {
            self.reported_s = self.recognizer.get_time_s();
            let message = self.build_results(&self.recognizer.words, self.reported_s, true, true);
            send_json(&mut self.socket, message).await?;
        }
        self.recognizer.words.clear();
        self.start_s = self.reported_s;
        Some(())
    }

    fn build_results(
        &self,
        words: &[Word],
        end_s: f64,
        is_final: bool,
        from_finalize: bool,
    ) -> Value {
        json!({
            "type": "Results",
            "channel_index": [0, 1],
            "start": self.start_s,
            "duration": end_s - self.start_s,
            "is_final": is_final,
            "speech_final": false,
            "from_finalize": from_finalize,
            "channel": {"alternatives": [{"transcript": join_words(words), "confidence": 0.9, "words": list_words(words)}]},
            "metadata": {
                "request_id": REQUEST_ID,
                "model_uuid": REQUEST_ID,
                "model_info": {"name": "mock", "version": "1", "arch": "mock"},
            },
        })
    }

    async fn send_turn_info(&mut self, event: &str) -> Option<()> {
        self.reported_s = self.recognizer.get_time_s();
        let mut message = json!({
            "type": "TurnInfo",
            "event": event,
            "turn_index": self.turn_count,
            "audio_window_start": self.start_s,
            "audio_window_end": self.reported_s,
            "transcript": self.recognizer.get_text(),
            "words": list_words(&self.recognizer.words),
            "end_of_turn_confidence": self.recognizer.score,
        });
        if event == "EndOfTurn" {
            message["trigger"] = "manual".into();
        }
        self.send_flux_message(message).await
    }

    async fn send_flux_message(&mut self, mut message: Value) -> Option<()> {
        (message["request_id"], message["sequence_id"]) =
            (REQUEST_ID.into(), self.message_count.into());
        self.message_count += 1;
        send_json(&mut self.socket, message).await
    }
}

fn list_words(words: &[Word]) -> Vec<Value> {
    let describe_word = |word: &Word| json!({"word": word.text, "start": word.start_s, "end": word.end_s, "confidence": 0.9});
    words.iter().map(describe_word).collect()
}
