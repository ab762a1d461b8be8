//! One media stream: a WebSocket that the event loop reads and writes.

use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::time::Duration;

use anyhow::{Context, ensure};
use base64_simd::{AsOut, STANDARD};
use bytes::BytesMut;
use kiln_net::read_clock;
use kiln_protocol::{Audio, FRAME_BYTES, Timestamp};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use tungstenite::protocol::{Role, WebSocketConfig};
use tungstenite::{Message, Utf8Bytes, WebSocket};

use super::message::{CustomParameters, EventKind, InboundMessage, MediaChunk};
use super::socket::Socket;
use crate::media::MediaEnd;
use crate::metrics::Metrics;
use crate::timeline::Timeline;

const MAX_MESSAGE_BYTES: usize = 16 * 1024;
const MAX_STREAM_SID_LENGTH: usize = 128;
/// Holds two media messages. tungstenite zeroes the buffer before each read.
const READ_BUFFER_BYTES: usize = 1024;
/// The number of messages read from one stream before the other calls get their turn.
const MAX_MESSAGES_PER_READ: usize = 64;
/// Twilio sends audio continuously, so a stream that is silent for this long has failed.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(10);
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);
/// The pause in the agent's audio after which a mark is sent.
const MARK_DELAY: Duration = Duration::from_millis(60);
const SAMPLES_PER_MILLISECOND: u64 = 8;
const ENCODED_FRAME_BYTES: usize = FRAME_BYTES.div_ceil(3) * 4;

/// What is known about the audio in Twilio's playout queue.
#[derive(Clone, Copy, PartialEq)]
enum Playout {
    Empty,
    Playing {
        last_frame_at: Timestamp,
    },
    /// The echo of the latest mark will show that the queue is empty.
    Marked {
        sent_at: Timestamp,
    },
}

pub(crate) struct TwilioStream {
    websocket: WebSocket<Socket>,
    /// `{"streamSid":"...",`
    message_prefix: String,
    send_buffer: BytesMut,
    decoded_samples: Vec<u8>,
    /// The position in the stream after the last chunk.
    sample_count: u64,
    playout: Playout,
    mark_count: u32,
    expires_at: Timestamp,
    is_closing: bool,
}

impl TwilioStream {
    /// Reads an upgraded connection up to its `start` message.
    pub(super) async fn accept(socket: Socket) -> anyhow::Result<(Self, CustomParameters)> {
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_BYTES)
            .write_buffer_size(0)
            .max_write_buffer_size(MAX_MESSAGE_BYTES)
            .max_message_size(Some(MAX_MESSAGE_BYTES))
            .max_frame_size(Some(MAX_MESSAGE_BYTES));
        let mut websocket = WebSocket::from_raw_socket(socket, Role::Server, Some(config));
        let readiness = tokio::net::TcpStream::from_std(websocket.get_ref().clone_descriptor()?)?;
        let start = loop {
            tokio::task::consume_budget().await;
            match websocket.read() {
                Err(error) if is_would_block(&error) => drop(readiness.peek(&mut [0]).await?),
                result => {
                    let Message::Text(text) = result? else {
                        continue;
                    };
                    let message: InboundMessage = serde_json::from_str(&text)?;
                    if message.event == EventKind::Start {
                        break message
                            .start
                            .context("the start message has no start object")?;
                    }
                }
            }
        };
        drop(readiness);
        ensure!(
            start
                .media_format
                .is_none_or(|format| format.is_supported()),
            "mediaFormat is not 8 kHz mono μ-law"
        );
        ensure!(
            start.stream_sid.len() <= MAX_STREAM_SID_LENGTH,
            "streamSid is over {MAX_STREAM_SID_LENGTH} bytes"
        );
        let stream = Self {
            websocket,
            message_prefix: format!(
                r#"{{"streamSid":{},"#,
                serde_json::Value::from(start.stream_sid)
            ),
            send_buffer: BytesMut::new(),
            decoded_samples: Vec::new(),
            sample_count: 0,
            playout: Playout::Empty,
            mark_count: 0,
            expires_at: read_clock() + RECEIVE_TIMEOUT,
            is_closing: false,
        };
        Ok((stream, start.custom_parameters))
    }

    pub fn register(&self, registry: &Registry, token: Token) -> Result<(), MediaEnd> {
        registry
            .register(
                &mut SourceFd(&self.websocket.get_ref().as_raw_fd()),
                token,
                Interest::READABLE | Interest::WRITABLE,
            )
            .map_err(|_| MediaEnd::Disconnected)
    }

    /// Handles the messages that have arrived. Returns whether more may be waiting.
    pub fn read_messages(
        &mut self,
        now: Timestamp,
        must_exhaust: bool,
        timeline: &mut Timeline,
        metrics: &mut Metrics,
    ) -> Result<bool, MediaEnd> {
        self.websocket.get_mut().set_readable(must_exhaust);
        for _ in 0..MAX_MESSAGES_PER_READ {
            match self.websocket.read() {
                Ok(Message::Text(text)) => self.handle_message(now, &text, timeline, metrics)?,
                Ok(_) => {}
                Err(error) if is_would_block(&error) => {
                    // Output that would block stays buffered until the socket is writable.
                    let _ = self.websocket.flush();
                    return Ok(false);
                }
                Err(_) => return Err(MediaEnd::Disconnected),
            }
        }
        Ok(true)
    }

    pub fn play_frame(&mut self, now: Timestamp, audio: &Audio) {
        self.playout = Playout::Playing { last_frame_at: now };
        let mut buffer = [0; ENCODED_FRAME_BYTES];
        let payload = STANDARD.encode(audio, buffer.as_mut_slice().as_out());
        self.send_message(
            now,
            &[
                br#""event":"media","media":{"payload":""#,
                payload,
                br#""}}"#,
            ],
        )
    }

    pub fn clear_audio(&mut self, now: Timestamp) {
        // `clear` also echoes a pending mark, which the new state ignores.
        if std::mem::replace(&mut self.playout, Playout::Empty) == Playout::Empty {
            return;
        }
        self.send_message(now, &[br#""event":"clear"}"#])
    }

    /// Starts the closing handshake. Audio is still read until Twilio completes it.
    pub fn start_close(&mut self, now: Timestamp) {
        self.is_closing = true;
        self.expires_at = self.expires_at.min(now + CLOSE_TIMEOUT);
        // If the close frame cannot be written, the stream ends at `expires_at`.
        let _ = self.websocket.close(None);
    }

    pub fn handle_timeout(&mut self, now: Timestamp) -> Result<(), MediaEnd> {
        if now >= self.expires_at {
            return Err(MediaEnd::Disconnected);
        }
        if now < self.poll_timeout() {
            return Ok(());
        }
        self.playout = Playout::Marked { sent_at: now };
        self.mark_count += 1;
        let name = self.mark_count.to_string();
        self.send_message(
            now,
            &[
                br#""event":"mark","mark":{"name":""#,
                name.as_bytes(),
                br#""}}"#,
            ],
        );
        Ok(())
    }

    pub fn poll_timeout(&self) -> Timestamp {
        match self.playout {
            Playout::Playing { last_frame_at } => self.expires_at.min(last_frame_at + MARK_DELAY),
            Playout::Empty | Playout::Marked { .. } => self.expires_at,
        }
    }

    fn handle_message(
        &mut self,
        now: Timestamp,
        text: &str,
        timeline: &mut Timeline,
        metrics: &mut Metrics,
    ) -> Result<(), MediaEnd> {
        const MALFORMED: MediaEnd = MediaEnd::Disconnected;
        let message: InboundMessage = serde_json::from_str(text).map_err(|_| MALFORMED)?;
        if !self.is_closing {
            self.expires_at = now + RECEIVE_TIMEOUT;
        }
        match message.event {
            EventKind::Media => message
                .media
                .and_then(|chunk| self.handle_chunk(&chunk, timeline))
                .ok_or(MALFORMED)?,
            EventKind::Dtmf => {
                if let digit @ ('0'..='9' | '*' | '#' | 'A'..='D') =
                    message.dtmf.ok_or(MALFORMED)?.digit
                {
                    timeline.push_key(digit as u8);
                }
            }
            EventKind::Mark => {
                if let Playout::Marked { sent_at } = self.playout
                    && message.mark.ok_or(MALFORMED)?.name.parse() == Ok(self.mark_count)
                {
                    self.playout = Playout::Empty;
                    metrics.mark_delay.record(now - sent_at);
                }
            }
            // After our own close, `stop` reports the end of the stream and not of the call.
            EventKind::Stop if self.is_closing => return Err(MediaEnd::Disconnected),
            EventKind::Stop => return Err(MediaEnd::HungUp),
            EventKind::Start | EventKind::Other => {}
        }
        Ok(())
    }

    /// Returns `None` if `chunk` is malformed.
    fn handle_chunk(&mut self, chunk: &MediaChunk, timeline: &mut Timeline) -> Option<()> {
        let position = u64::from(chunk.timestamp.parse::<u32>().ok()?) * SAMPLES_PER_MILLISECOND;
        self.decoded_samples.clear();
        STANDARD
            .decode_append(chunk.payload.as_bytes(), &mut self.decoded_samples)
            .ok()?;
        // Timestamps are not sample-exact, so only whole missing frames count as a gap.
        let lost_count =
            position.saturating_sub(self.sample_count) as usize / FRAME_BYTES * FRAME_BYTES;
        timeline.push_loss(lost_count);
        timeline.push_audio(&self.decoded_samples);
        self.sample_count += (lost_count + self.decoded_samples.len()) as u64;
        Some(())
    }

    fn send_message(&mut self, now: Timestamp, parts: &[&[u8]]) {
        if self.is_closing {
            return;
        }
        self.send_buffer
            .extend_from_slice(self.message_prefix.as_bytes());
        for part in parts {
            self.send_buffer.extend_from_slice(part);
        }
        let text = Utf8Bytes::try_from(self.send_buffer.split()).expect("every part is UTF-8");
        if self
            .websocket
            .send(Message::Text(text))
            .is_err_and(|error| !is_would_block(&error))
        {
            // The bounded write buffer is full.
            self.start_close(now);
        }
    }
}

impl Drop for TwilioStream {
    fn drop(&mut self) {
        // The socket closes next, whether or not the close frame could be written.
        let _ = self.websocket.close(None);
    }
}

fn is_would_block(error: &tungstenite::Error) -> bool {
    matches!(error, tungstenite::Error::Io(error) if error.kind() == ErrorKind::WouldBlock)
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;
    use crate::fuzz::generate_mutations;

    #[tokio::test]
    async fn mutated_messages_add_a_bounded_number_of_frames() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = WebSocket::from_raw_socket(
            TcpStream::connect(listener.local_addr().unwrap()).unwrap(),
            Role::Client,
            None,
        );
        client
            .send(r#"{"event":"start","start":{"streamSid":"MZ1"}}"#.into())
            .unwrap();
        let (socket, _) = listener.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        let (mut stream, _) = TwilioStream::accept(Socket::new(socket, None))
            .await
            .unwrap();

        let samples = [
            r#"{"event":"media","media":{"timestamp":"20","payload":"AAEC\/wQFBgc="}}"#,
            r#"{"event":"dtmf","dtmf":{"digit":"1"}}"#,
            r#"{"event":"mark","mark":{"name":"1"}}"#,
        ];
        let (mut timeline, mut metrics) = (Timeline::default(), Metrics::default());
        let mut accepted_count = 0;
        for input in generate_mutations(samples.map(Vec::from).to_vec()) {
            let result = stream.handle_message(
                Timestamp::ZERO,
                &String::from_utf8_lossy(&input),
                &mut timeline,
                &mut metrics,
            );
            accepted_count += usize::from(result.is_ok());
            assert!(timeline.drain_frames().count() <= 251);
        }
        assert!(accepted_count > 100);
    }
}
