//! A stand-in for the speech servers of Deepgram, OpenAI, Cartesia and ElevenLabs.
//!
//! It hears and speaks scripted audio, and fails on request. `tests/speech_servers` checks it with
//! the vendors' own SDKs.

mod cartesia;
mod deepgram;
mod elevenlabs;
mod openai;
mod speech;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::serve::ListenerExt;
use axum::{Json, Router};
pub use openai::build_wav_header;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const MAX_LOGGED_REQUESTS: usize = 1_000;

type Parameters = BTreeMap<String, String>;

/// The mock's behaviour.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// The key that requests must have.
    pub api_key: Option<String>,
    /// The time before the first audio, and before a final transcript.
    pub latency: Duration,
    /// The time between chunks of audio, each of which holds one word of 360 ms.
    pub chunk_interval: Duration,
    /// `/v1/audio/speech` answers at 24 kHz, like most models. Scripted audio does not survive that.
    pub repeats_samples: bool,
}

/// How a request fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// Status 429, or the protocol's message for it.
    RateLimit,
    /// The connection closes after the first output.
    Close,
    /// The output stops, and the connection stays open.
    Stall,
    /// The output is invalid after its first part.
    Malformed,
    /// The output ends regularly, but most of it is missing.
    Truncate,
}

/// The body of `POST /mock/faults`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// `asr` or `tts`.
    pub stage: String,
    /// How the requests fail.
    pub kind: FaultKind,
    /// Only requests whose text or transcript contains this fail. A refused handshake has no text.
    #[serde(default)]
    pub text: String,
    /// The number of requests that fail.
    pub count: u32,
}

/// An entry of `GET /mock/requests`.
#[derive(Clone, Debug, Serialize)]
pub struct LoggedRequest {
    /// `asr` or `tts`.
    pub stage: &'static str,
    /// What was synthesized or recognized.
    pub text: String,
    /// The query's parameters or the form's fields, and the client's JSON messages.
    pub input: Value,
    /// The fault that was applied.
    pub fault: Option<FaultKind>,
}

/// The mock's state.
#[derive(Default)]
pub struct Mock {
    settings: Settings,
    /// The faults that remain.
    pub faults: Mutex<Vec<Fault>>,
    /// The newest requests.
    pub requests: Mutex<VecDeque<LoggedRequest>>,
    /// The WebSocket connections that were accepted.
    pub connection_count: AtomicU32,
}

impl Mock {
    /// Creates a mock without faults.
    pub fn new(settings: Settings) -> Arc<Self> {
        Arc::new(Self {
            settings,
            ..Default::default()
        })
    }

    /// Serves every protocol on `listener`.
    pub async fn serve_requests(
        self: Arc<Self>,
        listener: tokio::net::TcpListener,
    ) -> std::io::Result<()> {
        let add_fault =
            async |State(mock): State<Arc<Self>>, Json(fault)| mock.faults.lock().push(fault);
        let clear_faults = async |State(mock): State<Arc<Self>>| mock.faults.lock().clear();
        let list_requests =
            async |State(mock): State<Arc<Self>>| Json(mock.requests.lock().clone());
        let router = Router::new()
            .route("/v1/listen", get(deepgram::serve_listen))
            .route("/v2/listen", get(deepgram::serve_flux))
            .route(
                "/v1/audio/transcriptions",
                post(openai::serve_transcription),
            )
            .route("/v1/audio/speech", post(openai::serve_speech))
            .route("/tts/websocket", get(cartesia::serve_socket))
            .route(
                "/v1/text-to-speech/{voice}/{mode}",
                get(elevenlabs::serve_socket),
            )
            .route_layer(axum::middleware::from_fn_with_state(
                self.clone(),
                check_key,
            ))
            .route("/mock/faults", post(add_fault).delete(clear_faults))
            .route("/mock/requests", get(list_requests))
            .with_state(self);
        axum::serve(
            listener.tap_io(|stream| _ = stream.set_nodelay(true)),
            router,
        )
        .await
    }

    fn take_fault(
        &self,
        stage: &str,
        text: &str,
        is_wanted: impl Fn(FaultKind) -> bool,
    ) -> Option<FaultKind> {
        let mut faults = self.faults.lock();
        let fault = faults.iter_mut().find(|fault| {
            fault.count > 0
                && fault.stage == stage
                && text.contains(&fault.text)
                && is_wanted(fault.kind)
        })?;
        fault.count -= 1;
        Some(fault.kind)
    }

    fn log_request(&self, request: LoggedRequest) {
        let mut requests = self.requests.lock();
        if requests.len() == MAX_LOGGED_REQUESTS {
            requests.pop_front();
        }
        requests.push_back(request);
    }

    /// Logs a request, waits for the latency, and returns the request's fault.
    async fn start_request(
        &self,
        stage: &'static str,
        text: &str,
        input: Value,
    ) -> Option<FaultKind> {
        let fault = self.take_fault(stage, text, |_| true);
        self.log_request(LoggedRequest {
            stage,
            text: text.into(),
            input,
            fault,
        });
        pause_for(self.settings.latency).await;
        fault
    }

    fn accept_socket<F>(
        &self,
        upgrade: WebSocketUpgrade,
        serve: impl FnOnce(WebSocket) -> F + Send + 'static,
    ) -> Response
    where
        F: Future<Output = Option<()>> + Send,
    {
        self.connection_count.fetch_add(1, Ordering::Relaxed);
        (upgrade.read_buffer_size(8 << 10)).on_upgrade(async |socket| _ = serve(socket).await)
    }

    /// Sends one message for each word, and then `ending`. Returns `None` if the connection must close.
    async fn stream_messages(
        &self,
        socket: &mut WebSocket,
        words: Vec<Vec<Value>>,
        ending: Value,
        fault: Option<FaultKind>,
    ) -> Option<()> {
        for messages in words {
            for message in messages {
                send_json(socket, message).await?;
            }
            match fault {
                None => pause_for(self.settings.chunk_interval).await,
                Some(FaultKind::Truncate) => break,
                Some(fault) => {
                    break_socket(socket, fault).await?;
                    break;
                }
            }
        }
        send_json(socket, ending).await
    }
}

async fn pause_for(duration: Duration) {
    if !duration.is_zero() {
        tokio::time::sleep(duration).await;
    }
}

async fn send_json(socket: &mut WebSocket, message: Value) -> Option<()> {
    socket.send(Message::text(message.to_string())).await.ok()
}

/// Returns the next JSON message, or `None` if the connection must close.
async fn read_json(socket: &mut WebSocket) -> Option<Value> {
    loop {
        match socket.recv().await?.ok()? {
            Message::Text(text) => return serde_json::from_str(&text).ok(),
            Message::Ping(_) | Message::Pong(_) => {}
            _ => return None,
        }
    }
}

/// Applies `fault` to a connection. Returns `None` if that must close.
async fn break_socket(socket: &mut WebSocket, fault: FaultKind) -> Option<()> {
    match fault {
        FaultKind::Malformed => socket.send(Message::text(r#"{"type": "Resu"#)).await.ok(),
        FaultKind::Stall => loop {
            socket.recv().await?.ok()?;
        },
        _ => None,
    }
}

fn build_error(status: StatusCode, message: &str) -> Response {
    (status, Json(json!({"error": {"message": message}}))).into_response()
}

fn build_rate_limit() -> Response {
    build_error(StatusCode::TOO_MANY_REQUESTS, "too many requests")
}

/// Like some vendors, it quotes a wrong key.
async fn check_key(State(mock): State<Arc<Mock>>, request: Request, next: Next) -> Response {
    let (name, prefix) = match request.uri().path() {
        path if path.ends_with("/listen") => ("authorization", "Token "),
        path if path.contains("text-to-speech") => ("xi-api-key", ""),
        _ => ("authorization", "Bearer "),
    };
    let value = request
        .headers()
        .get(name)
        .and_then(|value| value.to_str().ok());
    let key = value.and_then(|value| value.strip_prefix(prefix));
    match mock.settings.api_key.as_deref() {
        Some(expected) if key != Some(expected) => build_error(
            StatusCode::UNAUTHORIZED,
            &format!("wrong key {}", key.unwrap_or_default()),
        ),
        _ => next.run(request).await,
    }
}
