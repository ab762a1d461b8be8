//! One media stream: a WebSocket that the event loop reads and writes.

use std::ops::ControlFlow;
use std::os::fd::AsRawFd;
use std::time::Duration;

use anyhow::{Context, ensure};
use base64_simd::{AsOut, STANDARD};
use kiln_net::read_clock;
use kiln_protocol::{Audio, FRAME_BYTES, Timestamp};
use kiln_websocket::{ReadOutcome, Role, WebSocket};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use smallvec::SmallVec;

use super::message::{CustomParameters, EventKind, InboundMessage, MediaChunk, Start};
use super::socket::Socket;
use crate::media::MediaEnd;
use crate::metrics::Metrics;
use crate::timeline::Timeline;

const MAX_UNSENT_BYTES: usize = 16 * 1024;
const MAX_STREAM_SID_LENGTH: usize = 128;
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
    /// `{"streamSid":"...",`, inline for a SID of Twilio's length.
    message_prefix: SmallVec<[u8; 64]>,
    state: StreamState,
}

/// The state that Twilio's messages change.
struct StreamState {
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
            )
            .as_bytes()
            .into(),
            state: StreamState::new(read_clock()),
        };
        Ok((stream, start.custom_parameters))
    }

    pub fn register(&self, registry: &Registry, token: Token) -> Result<(), MediaEnd> {
        registry
            .register(
                &mut SourceFd(&self.websocket.stream.as_raw_fd()),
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
        self.websocket.stream.set_readable(must_exhaust);
        let outcome = self.websocket.read_messages(|_, text, _| {
            convert_to_flow(
                self.state
                    .handle_message(now, text, timeline, metrics)
                    .err(),
            )
        });
        // The event may also mean that the socket is writable again.
        let _ = self.websocket.flush();
        match outcome.map_err(|_| MediaEnd::Disconnected)? {
            ReadOutcome::Stopped(end) => Err(end),
            outcome => Ok(outcome == ReadOutcome::LimitReached),
        }
    }

    pub fn play_frame(&mut self, now: Timestamp, audio: &Audio) {
        self.state.playout = Playout::Playing { last_frame_at: now };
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
        if std::mem::replace(&mut self.state.playout, Playout::Empty) == Playout::Empty {
            return;
        }
        self.send_message(now, &[br#""event":"clear"}"#, b"", b""])
    }

    pub fn is_closing(&self) -> bool {
        self.state.is_closing
    }

    /// Starts the closing handshake. Audio is still read until Twilio completes it.
    pub fn start_close(&mut self, now: Timestamp) {
        self.state.is_closing = true;
        self.state.expires_at = self.state.expires_at.min(now + CLOSE_TIMEOUT);
        // If the close frame cannot be written, the stream ends at `expires_at`.
        let _ = self.websocket.send_close();
    }

    pub fn handle_timeout(&mut self, now: Timestamp) -> Result<(), MediaEnd> {
        if now >= self.state.expires_at {
            return Err(MediaEnd::Disconnected);
        }
        if now < self.poll_timeout() {
            return Ok(());
        }
        self.state.playout = Playout::Marked { sent_at: now };
        self.state.mark_count += 1;
        let name = self.state.mark_count.to_string();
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
        match self.state.playout {
            Playout::Playing { last_frame_at } => {
                self.state.expires_at.min(last_frame_at + MARK_DELAY)
            }
            Playout::Empty | Playout::Marked { .. } => self.state.expires_at,
        }
    }

    /// Sends a message that continues with `head`, `value` and `tail`.
    fn send_message(&mut self, now: Timestamp, [head, value, tail]: &[&[u8]; 3]) {
        let parts = [self.message_prefix.as_slice(), head, value, tail];
        if self.websocket.send_text(&parts).is_err() {
            // The bounded write buffer is full.
            self.start_close(now);
        }
    }
}

impl StreamState {
    fn new(now: Timestamp) -> Self {
        Self {
            sample_count: 0,
            playout: Playout::Empty,
            mark_count: 0,
            expires_at: now + RECEIVE_TIMEOUT,
            is_closing: false,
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
        // Timestamps are not sample-exact, so only whole missing frames count as a gap.
        let lost_count =
            position.saturating_sub(self.sample_count) as usize / FRAME_BYTES * FRAME_BYTES;
        timeline.push_loss(lost_count);
        self.sample_count += lost_count as u64;
        let mut buffer = [0; ENCODED_FRAME_BYTES];
        for encoded in chunk.payload.as_bytes().chunks(ENCODED_FRAME_BYTES) {
            let samples = STANDARD
                .decode(encoded, buffer.as_mut_slice().as_out())
                .ok()?;
            timeline.push_audio(samples);
            self.sample_count += samples.len() as u64;
        }
        Some(())
    }
}

impl Drop for TwilioStream {
    fn drop(&mut self) {
        // The socket closes next, whether or not the close frame could be written.
        let _ = self.websocket.send_close();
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fuzz::generate_mutations;

    #[test]
    fn mutated_messages_add_a_bounded_number_of_frames() {
        let mut stream = StreamState::new(Timestamp::ZERO);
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
