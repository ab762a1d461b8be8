//! Twilio's side of one media stream: a non-blocking WebSocket client.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::os::fd::AsRawFd;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use kiln_protocol::{Audio, FRAME_BYTES, FRAME_DURATION, Timestamp};
use kiln_websocket::{ReadOutcome, Role, WebSocket};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use serde::Deserialize;
use serde_json::{Value, json};
use tungstenite::ClientHandshake;
use tungstenite::client::IntoClientRequest;
use tungstenite::handshake::{HandshakeError, MidHandshake};

use super::api::ACCOUNT_SID;
use super::twiml::StreamTarget;
use super::webhook::SIGNATURE_HEADER;
use crate::transport::timestamping::{enable_timestamps, receive_with_timestamp};

const ENCODED_FRAME_BYTES: usize = FRAME_BYTES.div_ceil(3) * 4;
const STREAM_SID_BYTES: usize = 34;
/// No `media` message is shorter.
const MIN_MEDIA_MESSAGE_BYTES: u32 = 360;
/// The stream fails if this much output is waiting for the kernel.
const MAX_WRITE_BUFFER_BYTES: usize = 64 * 1024;

#[derive(Debug)]
struct Socket {
    stream: TcpStream,
    /// The kernel's timestamp for the last read, which is that of the newest segment.
    receive_time: Timestamp,
    /// Whether the last read emptied the kernel's buffer.
    was_short_read: bool,
    /// No byte of the last read arrived before this time.
    min_receive_time: Timestamp,
    /// A short read has emptied the kernel's buffer, so the next read needs no system call.
    is_drained: bool,
}

impl Socket {
    fn new(stream: TcpStream) -> Self {
        Self {
            stream,
            receive_time: Timestamp::ZERO,
            was_short_read: false,
            min_receive_time: Timestamp::ZERO,
            is_drained: false,
        }
    }

    /// Returns how long before `receive_time` a message of the last read can have arrived. TCP
    /// coalesces unread segments, so only the last message of the buffer has its own timestamp.
    fn get_uncertainty(&self, is_last_message: bool, drained_at: Timestamp) -> Duration {
        if is_last_message && self.was_short_read {
            return Duration::ZERO;
        }
        self.receive_time - self.min_receive_time.max(drained_at)
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if std::mem::take(&mut self.is_drained) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let received = receive_with_timestamp(&self.stream, buffer)?;
        if self.was_short_read {
            self.min_receive_time = self.receive_time;
        }
        self.receive_time = received.time;
        self.was_short_read = received.byte_count < buffer.len();
        self.is_drained = self.was_short_read;
        Ok(received.byte_count)
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The fields of a gateway's message that need handling. `clear` needs none, as nothing is queued.
#[derive(Deserialize)]
struct GatewayMessage<'a> {
    #[serde(borrow)]
    media: Option<Media<'a>>,
    mark: Option<Value>,
}

#[derive(Deserialize)]
struct Media<'a> {
    payload: &'a str,
}

pub(super) enum StreamEvent {
    Started,
    /// A frame that arrived at `time`, or up to `uncertainty` earlier.
    AgentFrame {
        time: Timestamp,
        uncertainty: Duration,
        audio: Audio,
    },
}

pub(super) struct MediaStream {
    handshake: Option<Box<(MidHandshake<ClientHandshake<Socket>>, Value)>>,
    socket: Option<WebSocket<Socket>>,
    stream_sid: [u8; STREAM_SID_BYTES],
    message_count: u64,
    chunk_count: u64,
    /// Frames since the start of the stream, lost ones included.
    frame_count: u64,
}

impl MediaStream {
    /// Starts to connect to `address`, and registers the socket under `token`.
    pub fn connect(
        address: SocketAddr,
        target: &StreamTarget,
        signature: Option<String>,
        call_sid: &str,
        registry: &Registry,
        token: Token,
    ) -> Result<Self> {
        let mut stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        enable_timestamps(&stream)?;
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;

        let mut request = target.url.as_str().into_client_request()?;
        if let Some(signature) = signature {
            request
                .headers_mut()
                .insert(SIGNATURE_HEADER, signature.parse()?);
        }
        let socket = Socket::new(stream);
        let stream_sid = format!("MZ{:032x}", rand::random::<u128>());
        let start = json!({
            "accountSid": ACCOUNT_SID,
            "callSid": call_sid,
            "streamSid": stream_sid,
            "tracks": ["inbound"],
            "customParameters": target.parameters,
            "mediaFormat": {"encoding": "audio/x-mulaw", "sampleRate": 8000, "channels": 1},
        });
        Ok(Self {
            handshake: Some(Box::new((
                ClientHandshake::start(socket, request, None)?,
                start,
            ))),
            socket: None,
            stream_sid: stream_sid.as_bytes().try_into()?,
            message_count: 0,
            chunk_count: 0,
            frame_count: 0,
        })
    }

    pub fn is_started(&self) -> bool {
        self.socket.is_some()
    }

    /// Continues the handshake, then reads all available messages. All input that arrived before
    /// `drained_at` must have been read by earlier calls.
    pub fn handle_readiness(
        &mut self,
        drained_at: Timestamp,
        mut on_event: impl FnMut(StreamEvent),
    ) -> Result<()> {
        if let Some((handshake, start)) = self.handshake.take().map(|boxed| *boxed) {
            match handshake.handshake() {
                // The gateway sends no message before `start`, so none has been read yet.
                Ok((socket, _)) => {
                    self.socket = Some(WebSocket::new(
                        socket.into_inner(),
                        Role::Client,
                        MAX_WRITE_BUFFER_BYTES,
                    ))
                }
                Err(HandshakeError::Failure(error)) => return Err(error.into()),
                Err(HandshakeError::Interrupted(handshake)) => {
                    self.handshake = Some(Box::new((handshake, start)));
                    return Ok(());
                }
            }
            self.get_socket()?
                .send_text(&[br#"{"event":"connected","protocol":"Call","version":"1.0.0"}"#])?;
            self.send_event("start", &start.to_string())?;
            on_event(StreamEvent::Started);
        }
        let socket = self.get_socket()?;
        let mut marks = Vec::new();
        loop {
            let outcome = socket.read_messages(|stream, text, is_last_message| {
                let uncertainty = stream.get_uncertainty(is_last_message, drained_at);
                match handle_message(
                    text,
                    stream.receive_time,
                    uncertainty,
                    &mut marks,
                    &mut on_event,
                ) {
                    Ok(()) => ControlFlow::Continue(()),
                    Err(error) => ControlFlow::Break(error),
                }
            });
            match outcome? {
                ReadOutcome::WouldBlock => break,
                ReadOutcome::LimitReached => {}
                ReadOutcome::Stopped(error) => return Err(error),
            }
        }
        socket.flush()?;
        marks
            .iter()
            .try_for_each(|mark| self.send_event("mark", &mark.to_string()))
    }

    /// Sends the next frame. A lost frame only advances the timestamp.
    pub fn send_frame(&mut self, audio: Option<&Audio>) -> Result<()> {
        let timestamp_ms = self.frame_count * u64::from(kiln_audio::FRAME_MS);
        self.frame_count += 1;
        let Some(audio) = audio else { return Ok(()) };
        self.chunk_count += 1;
        self.message_count += 1;
        let mut payload = [0; ENCODED_FRAME_BYTES];
        BASE64_STANDARD.encode_slice(audio, &mut payload)?;
        let [mut sequence, mut chunk, mut timestamp] = [itoa::Buffer::new(); 3];
        let stream_sid = self.stream_sid;
        let parts = [
            br#"{"event":"media","sequenceNumber":""#,
            sequence.format(self.message_count).as_bytes(),
            br#"","media":{"track":"inbound","chunk":""#,
            chunk.format(self.chunk_count).as_bytes(),
            br#"","timestamp":""#,
            timestamp.format(timestamp_ms).as_bytes(),
            br#"","payload":""#,
            &payload,
            br#""},"streamSid":""#,
            &stream_sid,
            br#""}"#,
        ];
        Ok(self.get_socket()?.send_text(&parts)?)
    }

    pub fn send_key(&mut self, key: u8) -> Result<()> {
        let body = json!({"track": "inbound_track", "digit": char::from(key)});
        self.send_event("dtmf", &body.to_string())
    }

    pub fn send_stop(&mut self, call_sid: &str) -> Result<()> {
        self.send_event(
            "stop",
            &json!({"accountSid": ACCOUNT_SID, "callSid": call_sid}).to_string(),
        )?;
        Ok(self.get_socket()?.send_close()?)
    }

    /// Ends the connection without a `stop` message, after the frames already written.
    pub fn shut_down(&mut self) -> Result<()> {
        let socket = &self.get_socket()?.stream;
        Ok(socket.stream.shutdown(std::net::Shutdown::Write)?)
    }

    /// Returns an upper bound on the frames written that the gateway's TCP has not acknowledged.
    #[allow(unsafe_code)]
    pub fn count_unconfirmed_frames(&self) -> u32 {
        let Some(socket) = &self.socket else { return 0 };
        let mut byte_count: nix::libc::c_int = 0;
        // SAFETY: the descriptor is open, and TIOCOUTQ writes one int or, on failure, nothing.
        unsafe {
            nix::libc::ioctl(
                socket.stream.stream.as_raw_fd(),
                nix::libc::TIOCOUTQ,
                &raw mut byte_count,
            )
        };
        (byte_count as u32 + socket.count_unsent_bytes() as u32)
            .div_ceil(MIN_MEDIA_MESSAGE_BYTES)
            .min(self.chunk_count as u32)
    }

    pub fn send_ping(&mut self) -> Result<()> {
        Ok(self.get_socket()?.send_ping()?)
    }

    fn send_event(&mut self, name: &str, body: &str) -> Result<()> {
        self.message_count += 1;
        let (sequence, stream_sid) = (self.message_count, str::from_utf8(&self.stream_sid)?);
        let text = format!(
            r#"{{"event":"{name}","sequenceNumber":"{sequence}","{name}":{body},"streamSid":"{stream_sid}"}}"#
        );
        Ok(self.get_socket()?.send_text(&[text.as_bytes()])?)
    }

    fn get_socket(&mut self) -> Result<&mut WebSocket<Socket>> {
        self.socket
            .as_mut()
            .context("the handshake is not complete")
    }
}

/// Reports the audio of a gateway's message, or adds its mark to `marks`.
fn handle_message(
    text: &str,
    receive_time: Timestamp,
    uncertainty: Duration,
    marks: &mut Vec<Value>,
    on_event: &mut impl FnMut(StreamEvent),
) -> Result<()> {
    let message: GatewayMessage = serde_json::from_str(text)?;
    marks.extend(message.mark);
    let Some(media) = message.media else {
        return Ok(());
    };
    let samples = BASE64_STANDARD.decode(media.payload)?;
    let (frames, remainder) = samples.as_chunks();
    ensure!(
        remainder.is_empty(),
        "media payload has {} bytes, expected a multiple of {FRAME_BYTES}",
        samples.len()
    );
    for (index, audio) in (0..).zip(frames) {
        on_event(StreamEvent::AgentFrame {
            time: receive_time + FRAME_DURATION * index,
            uncertainty,
            audio: *audio,
        });
    }
    Ok(())
}

#[cfg(test)]
mod tests;
