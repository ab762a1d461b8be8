//! Calls from the browser's microphone. The console is their ingest client.
//!
//! A browser cannot send a bearer token with a WebSocket, so it first gets a single-use ticket.
//! Binary messages are 20 ms of 16-bit little-endian samples at 8 kHz, and text messages are events.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::extract::{Path, State};
use axum::response::Response;
use axum::{Extension, Json};
use kiln_audio::g711::{decode_frame, encode_ulaw};
use kiln_client::{CallOutcome, ClientDriver, ClientEvent, ClientSettings};
use kiln_net::{ClusterAccess, Node, NodeOptions, read_clock};
use kiln_protocol::ingest::Open;
use kiln_protocol::node::Role;
use kiln_protocol::record::CloseReason;
use kiln_protocol::{Audio, FRAME_BYTES, FRAME_DURATION};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::mpsc::error::TryRecvError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::Console;
use super::auth::Session;
use crate::Error;

const MAX_CALL_COUNT: usize = 8;
const TICKET_LIFETIME: Duration = Duration::from_secs(30);
/// A socket that neither delivers nor accepts a message for this long has hung up.
const SOCKET_TIMEOUT: Duration = Duration::from_secs(10);
/// After this wait, a call opens even if some controllers have not answered.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// 10 s of audio. It bounds each queue, and how far a browser may send ahead of real time.
const MAX_QUEUED_FRAMES: usize = 500;

/// The console's browser calls.
pub(super) struct BrowserCalls {
    pub cluster: OnceLock<ClusterAccess>,
    tickets: Mutex<HashMap<String, Ticket>>,
    permits: Arc<Semaphore>,
}

impl Default for BrowserCalls {
    fn default() -> Self {
        Self {
            cluster: OnceLock::new(),
            tickets: Mutex::default(),
            permits: Arc::new(Semaphore::new(MAX_CALL_COUNT)),
        }
    }
}

struct Ticket {
    open: Open,
    cluster: ClusterAccess,
    operator: String,
    issued_at: Instant,
    _permit: OwnedSemaphorePermit,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TicketRequest {
    caller_number: String,
    dialled_number: Option<String>,
}

/// Removes the separators that people write in telephone numbers.
fn normalize_number(name: &str, text: &str) -> Result<String, Error> {
    let number = text.replace([' ', '-', '.', '(', ')'], "");
    let digits = number.strip_prefix('+').unwrap_or(&number);
    if !(1..=15).contains(&digits.len()) || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Error::InvalidRequest(format!(
            "`{name}` is {text:?}, expected 1 to 15 digits after an optional +"
        )));
    }
    Ok(number)
}

pub(super) async fn issue_ticket(
    State(console): State<Arc<Console>>,
    Extension(session): Extension<Session>,
    body: axum::body::Bytes,
) -> Result<Json<Value>, Error> {
    let request: TicketRequest = super::api::parse_body(&body)?;
    let calls = &console.browser_calls;
    let mut tickets = calls.tickets.lock();
    tickets.retain(|_, ticket| ticket.issued_at.elapsed() < TICKET_LIFETIME);
    let ticket = Ticket {
        open: Open {
            caller_number: normalize_number("caller_number", &request.caller_number)?,
            dialled_number: request
                .dialled_number
                .map(|text| normalize_number("dialled_number", &text))
                .transpose()?,
            ..Default::default()
        },
        cluster: calls
            .cluster
            .get()
            .cloned()
            .ok_or_else(|| io::Error::other("the console has no cluster"))?,
        operator: session.name,
        issued_at: Instant::now(),
        _permit: (calls.permits.clone().try_acquire_owned()).map_err(|_| {
            Error::Conflict(format!(
                "the console already has {MAX_CALL_COUNT} browser calls"
            ))
        })?,
    };
    let id = format!("{:032x}", rand::random::<u128>());
    tickets.insert(id.clone(), ticket);
    Ok(Json(json!({ "socket_path": format!("talk/{id}") })))
}

pub(super) async fn open_socket(
    State(console): State<Arc<Console>>,
    Path(id): Path<String>,
    upgrade: WebSocketUpgrade,
) -> Result<Response, Error> {
    let ticket = (console.browser_calls.tickets.lock().remove(&id))
        .filter(|ticket| ticket.issued_at.elapsed() < TICKET_LIFETIME)
        .ok_or_else(|| Error::NotFound("the ticket".to_owned()))?;
    let upgrade = upgrade
        .max_frame_size(2 * FRAME_BYTES)
        .max_message_size(2 * FRAME_BYTES);
    Ok(upgrade.on_upgrade(async |socket| {
        if let Err(error) = relay_messages(socket, ticket).await {
            tracing::warn!(%error, "browser call failed");
        }
    }))
}

/// Returning from this function closes the queue of frames, which hangs up.
async fn relay_messages(mut socket: WebSocket, ticket: Ticket) -> io::Result<()> {
    let (frame_sender, frames) = mpsc::channel(MAX_QUEUED_FRAMES);
    let (message_sender, mut messages) = mpsc::channel(MAX_QUEUED_FRAMES);
    let call = tokio::task::spawn_blocking(move || run_call(&ticket, frames, &message_sender));
    let mut audio_end = Instant::now();
    loop {
        tokio::select! {
            message = messages.recv() => {
                let Some(message) = message else { return call.await? };
                tokio::time::timeout(SOCKET_TIMEOUT, socket.send(message)).await?.map_err(io::Error::other)?;
            }
            message = tokio::time::timeout(SOCKET_TIMEOUT, socket.recv()) => match message? {
                Some(Ok(Message::Binary(bytes))) => {
                    audio_end += FRAME_DURATION;
                    if audio_end > Instant::now() + FRAME_DURATION * MAX_QUEUED_FRAMES as u32 {
                        return Err(io::Error::other("the audio arrives faster than real time"));
                    }
                    // A failure means that the call has ended, and its last message is queued.
                    let _ = frame_sender.send(encode_samples(&bytes)?).await;
                }
                Some(Ok(_)) => {}
                _ => return Ok(()),
            }
        }
    }
}

fn encode_samples(bytes: &[u8]) -> io::Result<Audio> {
    let codes = bytes
        .as_chunks()
        .0
        .iter()
        .map(|sample| encode_ulaw(i16::from_le_bytes(*sample)));
    Audio::try_from(Vec::from_iter(codes)).map_err(|_| {
        io::Error::other(format!(
            "a message has {} bytes, expected {}",
            bytes.len(),
            2 * FRAME_BYTES
        ))
    })
}

fn run_call(
    ticket: &Ticket,
    mut frames: mpsc::Receiver<Audio>,
    messages: &mpsc::Sender<Message>,
) -> io::Result<()> {
    let mut node = Node::start(NodeOptions::for_client(
        "console-call",
        0,
        ticket.cluster.clone(),
    ))
    .map_err(io::Error::other)?;
    let poll_interval = FRAME_DURATION / 4;
    let mut driver = ClientDriver::new(ClientSettings::default());
    let deadline = read_clock() + CONNECT_TIMEOUT;
    let count_controllers = |node: &Node| {
        node.members()
            .iter()
            .filter(|member| member.role() == Role::Controller)
            .count()
    };
    while driver.client.count_live_controllers() < count_controllers(&node).max(1)
        && read_clock() < deadline
    {
        driver.poll(&mut node, read_clock() + poll_interval)?;
    }
    let call = driver
        .client
        .send_open(read_clock(), ticket.open.clone(), 0);
    let send_event = |event: Value| _ = messages.try_send(Message::text(event.to_string()));
    let mut is_closing = false;
    loop {
        driver.poll(&mut node, read_clock() + poll_interval)?;
        let client = &mut driver.client;
        while let Some(event) = client.poll_event(read_clock()) {
            match event {
                ClientEvent::Opened { credentials, .. } => {
                    tracing::info!(operator = ticket.operator, call_id = %credentials.call_id, "browser call opened");
                    send_event(
                        json!({ "event": "opened", "call_id": credentials.call_id.to_string() }),
                    );
                }
                ClientEvent::AgentFrame { audio, .. } => {
                    let bytes = decode_frame(&audio).map(i16::to_le_bytes).concat();
                    // A frame counts as heard, so the call must not continue without it.
                    if messages.try_send(Message::binary(bytes)).is_err() {
                        frames.close();
                    }
                }
                ClientEvent::AudioCancelled { .. } => send_event(json!({ "event": "cancelled" })),
                ClientEvent::EndRequested {
                    reason: CloseReason::Transferred,
                    ..
                } => client.report_transfer_failure(read_clock(), call),
                ClientEvent::EndRequested { reason, .. } => {
                    is_closing = true;
                    client.close_call(read_clock(), call, reason);
                }
                ClientEvent::Ended { outcome, .. } => {
                    let name = match outcome {
                        CallOutcome::Closed => "ended",
                        CallOutcome::Refused => "refused",
                        _ => "lost",
                    };
                    send_event(json!({ "event": name }));
                    return Ok(());
                }
                _ => {}
            }
        }
        while !is_closing {
            match frames.try_recv() {
                Ok(frame) => client.send_frame(read_clock(), call, &frame),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => {
                    is_closing = true;
                    client.close_call(read_clock(), call, CloseReason::CallerHungUp);
                }
            }
        }
    }
}
