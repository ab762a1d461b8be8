//! WebSocket connections, which carry one request at a time and stay open between requests.
//!
//! A connection returns to its pool only after the server has ended the request. So the output of a
//! cancelled or failed request cannot reach a later one.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Once, OnceLock};
use std::time::Duration;

use futures::{FutureExt, SinkExt, StreamExt};
use kiln_endpoint::{Capacity, Failure};
use parking_lot::Mutex;
use reqwest::{StatusCode, Upgraded, Url, header};
use tokio::time::Instant;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::{client::generate_key, derive_accept_key};
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};
pub(crate) use tokio_tungstenite::tungstenite::{Message, Utf8Bytes};

use crate::error::{build_detailed_failure, build_failure, convert_transport_error};
use crate::server::{MAX_MESSAGE_BYTES, Server};

/// Deepgram closes a connection after 10 s without a message.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);
/// Below the idle timeouts of Cartesia and ElevenLabs.
const MAX_IDLE_TIME: Duration = Duration::from_secs(120);
/// The library clears its whole buffer before each read.
const READ_BUFFER_BYTES: usize = 8 << 10;

/// Where a connection leads. Requests with equal URLs share connections.
pub(crate) struct Target {
    pub url: Url,
    pub headers: &'static [(&'static str, &'static str)],
    pub keepalive: Message,
}

pub(crate) struct Socket {
    stream: WebSocketStream<Upgraded>,
    target: Target,
    /// The audio that the earlier requests have sent.
    pub sent_byte_count: usize,
    /// Numbers the current request.
    pub request_count: u64,
    idle_since: Instant,
    open_count: Arc<AtomicU32>,
}

pub(crate) struct SocketPool {
    /// The most recently used is last.
    idle_sockets: Mutex<VecDeque<Socket>>,
    open_count: Arc<AtomicU32>,
    keepalive_task: Once,
    /// Idle connections count against a server's limit, so the worker keeps no more than its slots
    /// at the endpoint with this index.
    pub capacity: OnceLock<(Capacity, usize)>,
}

impl Default for SocketPool {
    fn default() -> Self {
        Self {
            idle_sockets: Mutex::default(),
            open_count: Arc::default(),
            keepalive_task: Once::new(),
            capacity: OnceLock::new(),
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        _ = self.stream.close(None).now_or_never();
        self.open_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Socket {
    /// Writes `messages` together.
    pub async fn send_messages(
        &mut self,
        messages: impl IntoIterator<Item = Message>,
    ) -> Result<(), Failure> {
        for message in messages {
            self.stream
                .feed(message)
                .await
                .map_err(convert_transport_error)?;
        }
        self.stream.flush().await.map_err(convert_transport_error)
    }

    /// Returns the next text message. It is safe to cancel.
    pub async fn read_text(&mut self) -> Result<Utf8Bytes, Failure> {
        loop {
            return match self.stream.next().await {
                Some(Ok(Message::Text(text))) => Ok(text),
                Some(Ok(Message::Ping(_) | Message::Pong(_))) => continue,
                Some(Ok(Message::Close(Some(frame)))) => Err(build_detailed_failure(
                    format!("the server closed the connection with code {}", frame.code),
                    &frame.reason,
                )),
                Some(Ok(Message::Close(None))) | None => {
                    Err(build_failure("the server closed the connection"))
                }
                Some(Ok(_)) => Err(build_failure("the server sent a binary message")),
                Some(Err(error)) => Err(convert_transport_error(error)),
            };
        }
    }

    /// Discards what arrived after the last request, and returns whether the connection is open.
    fn drain_input(&mut self) -> bool {
        const MAX_MESSAGE_COUNT: usize = 64;
        let result = (0..MAX_MESSAGE_COUNT).find_map(|_| match self.read_text().now_or_never() {
            Some(Ok(_)) => None,
            result => Some(result.is_none()),
        });
        result == Some(true)
    }
}

impl SocketPool {
    /// Keeps `socket`, whose request the server has ended, for the next one.
    pub fn release_socket(self: &Arc<Self>, mut socket: Socket) {
        socket.idle_since = Instant::now();
        self.idle_sockets.lock().push_back(socket);
        self.keepalive_task.call_once(|| {
            let pool = Arc::downgrade(self);
            tokio::spawn(async move {
                while let Some(pool) = tokio::time::sleep(KEEPALIVE_INTERVAL)
                    .map(|()| pool.upgrade())
                    .await
                {
                    pool.send_keepalives();
                }
            });
        });
    }

    pub fn close_idle_sockets(&self) {
        self.idle_sockets.lock().clear();
    }

    fn send_keepalives(&self) {
        self.close_excess_sockets(0);
        self.idle_sockets.lock().retain_mut(|socket| {
            let keepalive = socket.target.keepalive.clone();
            socket.idle_since.elapsed() < MAX_IDLE_TIME
                && socket.drain_input()
                && matches!(
                    socket.send_messages([keepalive]).now_or_never(),
                    Some(Ok(()))
                )
        });
    }

    /// Closes idle connections until `new_count` more fit the worker's slots.
    fn close_excess_sockets(&self, new_count: u32) {
        let slot_count = self.capacity.get().map_or(u32::MAX, |(capacity, index)| {
            capacity.count_endpoint_slots(*index)
        });
        let mut sockets = self.idle_sockets.lock();
        while self.open_count.load(Ordering::Relaxed) + new_count > slot_count
            && sockets.pop_front().is_some()
        {}
    }

    fn take_socket(&self, url: &Url) -> Option<Socket> {
        let mut sockets = self.idle_sockets.lock();
        loop {
            let index = sockets
                .iter()
                .rposition(|socket| socket.target.url == *url)?;
            let mut socket = sockets.remove(index)?;
            if socket.drain_input() {
                socket.request_count += 1;
                return Some(socket);
            }
        }
    }
}

impl Server {
    /// Returns an idle connection to `target`, or a new one.
    pub async fn acquire_socket(&self, target: Target) -> Result<Socket, Failure> {
        if let Some(socket) = self.sockets.take_socket(&target.url) {
            return Ok(socket);
        }
        self.sockets.close_excess_sockets(1);
        let stream = self.apply_timeout(self.connect_socket(&target)).await?;
        self.sockets.open_count.fetch_add(1, Ordering::Relaxed);
        Ok(Socket {
            stream,
            target,
            sent_byte_count: 0,
            request_count: 0,
            idle_since: Instant::now(),
            open_count: self.sockets.open_count.clone(),
        })
    }

    /// The HTTP client makes the handshake, so TLS, the key and error statuses are handled once.
    async fn connect_socket(&self, target: &Target) -> Result<WebSocketStream<Upgraded>, Failure> {
        let nonce = generate_key();
        let mut request = (self.http.get(target.url.clone()))
            .header(header::CONNECTION, "Upgrade")
            .header(header::UPGRADE, "websocket")
            .header(header::SEC_WEBSOCKET_VERSION, "13")
            .header(header::SEC_WEBSOCKET_KEY, &nonce);
        for (name, value) in target.headers {
            request = request.header(*name, *value);
        }
        let response = self.send_request(request).await?;
        let accept_key = response.headers().get(header::SEC_WEBSOCKET_ACCEPT);
        if response.status() != StatusCode::SWITCHING_PROTOCOLS
            || accept_key.is_none_or(|key| *key != *derive_accept_key(nonce.as_bytes()))
        {
            return Err(build_failure(
                "the server did not accept the WebSocket handshake",
            ));
        }
        let stream = response.upgrade().await.map_err(convert_transport_error)?;
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_BYTES)
            .max_frame_size(Some(MAX_MESSAGE_BYTES))
            .max_message_size(Some(MAX_MESSAGE_BYTES));
        Ok(WebSocketStream::from_raw_socket(stream, Role::Client, Some(config)).await)
    }
}
