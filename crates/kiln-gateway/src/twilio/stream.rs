//! One media stream: a WebSocket that the event loop reads and writes.

use std::ops::ControlFlow;
use std::os::fd::AsRawFd;

use anyhow::{Context, ensure};

use kiln_net::read_clock;
use kiln_protocol::{Audio, Timestamp};
use kiln_websocket::{ReadOutcome, Role, WebSocket};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use super::message::{EventKind, InboundMessage, Start};
use super::protocol::StreamProtocol;
use super::socket::Socket;
use crate::media::{MediaEnd, StreamSocket};
use crate::metrics::Metrics;
use crate::timeline::Timeline;

const MAX_UNSENT_BYTES: usize = 16 * 1024;
const MAX_STREAM_SID_LENGTH: usize = 128;

/// A Twilio media stream on the socket `S`.
pub struct TwilioStream<S: StreamSocket + ?Sized = WebSocket<Socket>> {
    protocol: StreamProtocol,
    websocket: S,
}

impl StreamSocket for WebSocket<Socket> {
    fn read_texts(
        &mut self,
        must_exhaust: bool,
        handle_message: &mut dyn FnMut(&str) -> Result<(), MediaEnd>,
    ) -> Result<bool, MediaEnd> {
        self.stream.set_readable(must_exhaust);
        let outcome = self.read_messages(|_, text, _| convert_to_flow(handle_message(text).err()));
        // The event may also mean that the socket is writable again.
        let _ = self.flush();
        match outcome.map_err(|_| MediaEnd::Disconnected)? {
            ReadOutcome::Stopped(end) => Err(end),
            outcome => Ok(outcome == ReadOutcome::LimitReached),
        }
    }

    fn write_text(&mut self, parts: &[&[u8]]) -> bool {
        self.send_text(parts).is_ok()
    }

    fn queue_text(&mut self, parts: &[&[u8]]) -> bool {
        WebSocket::queue_text(self, parts).is_ok()
    }

    fn write_close(&mut self) {
        // If the close frame cannot be written, the stream ends at the protocol's timeout.
        let _ = self.send_close();
    }
}

impl<S: StreamSocket> TwilioStream<S> {
    /// Continues a stream whose `start` message has been read.
    pub fn new(now: Timestamp, stream_sid: &str, websocket: S) -> Self {
        Self {
            protocol: StreamProtocol::new(now, stream_sid),
            websocket,
        }
    }
}

impl TwilioStream {
    /// Reads an upgraded connection up to its `start` message.
    pub(super) async fn accept(socket: Socket) -> anyhow::Result<(Self, Start)> {
        let readiness = tokio::net::TcpStream::from_std(socket.clone_descriptor()?)?;
        let mut websocket = WebSocket::new(socket, Role::Server, MAX_UNSENT_BYTES);
        let start = loop {
            tokio::task::consume_budget().await;
            match websocket
                .read_messages(|_, text, _| convert_to_flow(parse_start(text).transpose()))?
            {
                ReadOutcome::Stopped(start) => break start?,
                ReadOutcome::WouldBlock => drop(readiness.peek(&mut [0]).await?),
                ReadOutcome::LimitReached => {}
            }
        };
        drop(readiness);
        ensure!(
            start
                .media_format
                .as_ref()
                .is_none_or(|format| format.is_supported()),
            "mediaFormat is not 8 kHz mono μ-law"
        );
        ensure!(
            start.stream_sid.len() <= MAX_STREAM_SID_LENGTH,
            "streamSid is over {MAX_STREAM_SID_LENGTH} bytes"
        );
        let stream = Self::new(read_clock(), &start.stream_sid, websocket);
        Ok((stream, *start))
    }

    pub(crate) fn register(&self, registry: &Registry, token: Token) -> Result<(), MediaEnd> {
        registry
            .register(
                &mut SourceFd(&self.websocket.stream.as_raw_fd()),
                token,
                Interest::READABLE | Interest::WRITABLE,
            )
            .map_err(|_| MediaEnd::Disconnected)
    }
}

impl<S: StreamSocket + ?Sized> TwilioStream<S> {
    /// Handles the messages that have arrived. Returns whether more may be waiting.
    pub(crate) fn read_messages(
        &mut self,
        now: Timestamp,
        must_exhaust: bool,
        timeline: &mut Timeline,
        metrics: &mut Metrics,
    ) -> Result<bool, MediaEnd> {
        self.websocket.read_texts(must_exhaust, &mut |text| {
            self.protocol.handle_message(now, text, timeline, metrics)
        })
    }

    pub(crate) fn play_frame(&mut self, now: Timestamp, audio: &Audio) {
        if !self.protocol.is_mark_due_with_frame(now) {
            return self.send_messages(now, |protocol, mut send| {
                protocol.play_frame(now, audio, &mut send)
            });
        }
        // If the write buffer is full, the mark finds that too.
        (self.protocol).play_frame(now, audio, &mut |parts| {
            _ = self.websocket.queue_text(parts)
        });
        self.send_messages(now, |protocol, mut send| protocol.send_mark(now, &mut send))
    }

    pub(crate) fn clear_audio(&mut self, now: Timestamp, timeline: &mut Timeline) {
        self.send_messages(now, |protocol, mut send| {
            protocol.clear_audio(now, timeline, &mut send)
        })
    }

    pub(crate) fn is_playing(&self) -> bool {
        self.protocol.is_playing()
    }

    /// Returns whether Twilio is expected to send audio during silence too.
    pub(crate) fn is_continuous(&self) -> bool {
        self.protocol.receiver.is_continuous()
    }

    pub(crate) fn is_closing(&self) -> bool {
        self.protocol.is_closing()
    }

    /// Starts the closing handshake. Audio is still read until Twilio completes it.
    pub(crate) fn start_close(&mut self, now: Timestamp) {
        self.protocol.start_close(now);
        self.websocket.write_close();
    }

    pub(crate) fn handle_timeout(
        &mut self,
        now: Timestamp,
        timeline: &mut Timeline,
    ) -> Result<(), MediaEnd> {
        self.send_messages(now, |protocol, mut send| {
            protocol.handle_timeout(now, timeline, &mut send)
        })
    }

    pub(crate) fn poll_timeout(&self) -> Timestamp {
        self.protocol.poll_timeout()
    }

    /// Writes the messages of `operation`, and closes the stream if the bounded write buffer is full.
    #[inline]
    fn send_messages<T>(
        &mut self,
        now: Timestamp,
        operation: impl FnOnce(&mut StreamProtocol, &mut dyn FnMut(&[&[u8]])) -> T,
    ) -> T {
        let mut is_full = false;
        let result = operation(&mut self.protocol, &mut |parts| {
            is_full |= !self.websocket.write_text(parts)
        });
        if is_full {
            self.start_close(now);
        }
        result
    }
}

impl<S: StreamSocket + ?Sized> Drop for TwilioStream<S> {
    fn drop(&mut self) {
        self.websocket.write_close();
    }
}

/// Returns `None` for any other valid message.
fn parse_start(text: &str) -> anyhow::Result<Option<Box<Start>>> {
    let message: InboundMessage = serde_json::from_str(text)?;
    (message.event == EventKind::Start)
        .then(|| {
            message
                .start
                .context("the start message has no start object")
        })
        .transpose()
}

fn convert_to_flow<T>(final_value: Option<T>) -> ControlFlow<T> {
    final_value.map_or(ControlFlow::Continue(()), ControlFlow::Break)
}
