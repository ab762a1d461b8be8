//! Twilio's side of one media stream: a non-blocking WebSocket client.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use kiln_protocol::{Audio, FRAME_BYTES, FRAME_DURATION, Timestamp};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use serde::Deserialize;
use serde_json::{Value, json};
use tungstenite::client::IntoClientRequest;
use tungstenite::handshake::{HandshakeError, MidHandshake};
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{ClientHandshake, Message, WebSocket};

use super::webhook::{SIGNATURE_HEADER, StreamTarget};
use crate::transport::timestamping::{enable_timestamps, receive_with_timestamp};

const ACCOUNT_SID: &str = "AC00000000000000000000000000000000";
const READ_BUFFER_BYTES: usize = 2048;
/// No `media` message is shorter.
const MIN_MEDIA_MESSAGE_BYTES: u32 = 360;
/// The stream fails if this much output is waiting for the kernel.
const MAX_WRITE_BUFFER_BYTES: usize = 64 * 1024;

#[derive(Debug)]
struct Socket {
    stream: TcpStream,
    receive_time: Timestamp,
    /// A short read has emptied the kernel's buffer, so the next read needs no system call.
    is_drained: bool,
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if std::mem::take(&mut self.is_drained) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let received = receive_with_timestamp(&self.stream, buffer)?;
        self.receive_time = received.time;
        self.is_drained = received.byte_count < buffer.len();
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
    AgentFrame(Timestamp, Audio),
}

pub(super) struct MediaStream {
    handshake: Option<Box<(MidHandshake<ClientHandshake<Socket>>, Value)>>,
    socket: Option<WebSocket<Socket>>,
    stream_sid: String,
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
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_BYTES)
            .write_buffer_size(0)
            .max_write_buffer_size(MAX_WRITE_BUFFER_BYTES);
        let socket = Socket {
            stream,
            receive_time: Timestamp::ZERO,
            is_drained: false,
        };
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
                ClientHandshake::start(socket, request, Some(config))?,
                start,
            ))),
            socket: None,
            stream_sid,
            message_count: 0,
            chunk_count: 0,
            frame_count: 0,
        })
    }

    pub fn is_started(&self) -> bool {
        self.socket.is_some()
    }

    /// Continues the handshake, then reads all available messages.
    pub fn handle_readiness(&mut self, mut on_event: impl FnMut(StreamEvent)) -> Result<()> {
        if let Some((handshake, start)) = self.handshake.take().map(|boxed| *boxed) {
            match handshake.handshake() {
                Ok((socket, _)) => self.socket = Some(socket),
                Err(HandshakeError::Failure(error)) => return Err(error.into()),
                Err(HandshakeError::Interrupted(handshake)) => {
                    self.handshake = Some(Box::new((handshake, start)));
                    return Ok(());
                }
            }
            self.send_message(Message::text(
                r#"{"event":"connected","protocol":"Call","version":"1.0.0"}"#,
            ))?;
            self.send_event("start", &start.to_string())?;
            on_event(StreamEvent::Started);
        }
        while let Some(socket) = &mut self.socket {
            let text = match socket.read() {
                Ok(Message::Text(text)) => text,
                Ok(Message::Close(_)) => {
                    // Sends the reply to the close.
                    let _ = socket.flush();
                    bail!("the gateway closed the stream");
                }
                Ok(_) => continue,
                Err(error) => return ignore_would_block(error),
            };
            let message: GatewayMessage = serde_json::from_str(&text)?;
            if let Some(media) = message.media {
                let samples = BASE64_STANDARD.decode(media.payload)?;
                let (frames, remainder) = samples.as_chunks();
                ensure!(
                    remainder.is_empty(),
                    "media payload has {} bytes, expected a multiple of {FRAME_BYTES}",
                    samples.len()
                );
                for (index, audio) in (0..).zip(frames) {
                    let play_time = socket.get_ref().receive_time + FRAME_DURATION * index;
                    on_event(StreamEvent::AgentFrame(play_time, *audio));
                }
            }
            if let Some(mark) = message.mark {
                self.send_event("mark", &mark.to_string())?;
            }
        }
        Ok(())
    }

    /// Sends the next frame. A lost frame only advances the timestamp.
    pub fn send_frame(&mut self, audio: Option<&Audio>) -> Result<()> {
        let timestamp_ms = self.frame_count * u64::from(kiln_audio::FRAME_MS);
        self.frame_count += 1;
        let Some(audio) = audio else { return Ok(()) };
        self.chunk_count += 1;
        let (chunk, payload) = (self.chunk_count, BASE64_STANDARD.encode(audio));
        self.send_event("media", &format!(r#"{{"track":"inbound","chunk":"{chunk}","timestamp":"{timestamp_ms}","payload":"{payload}"}}"#))
    }

    pub fn send_stop(&mut self, call_sid: &str) -> Result<()> {
        self.send_event(
            "stop",
            &json!({"accountSid": ACCOUNT_SID, "callSid": call_sid}).to_string(),
        )?;
        self.send_message(Message::Close(None))
    }

    /// Ends the connection without a `stop` message, after the frames already written.
    pub fn shut_down(&mut self) -> Result<()> {
        let socket = self
            .socket
            .as_ref()
            .context("the handshake is not complete")?;
        Ok(socket
            .get_ref()
            .stream
            .shutdown(std::net::Shutdown::Write)?)
    }

    /// Returns an upper bound on the frames written that the gateway's TCP has not acknowledged.
    #[allow(unsafe_code)]
    pub fn count_unconfirmed_frames(&self) -> u32 {
        let Some(socket) = &self.socket else { return 0 };
        let mut byte_count: nix::libc::c_int = 0;
        // SAFETY: the descriptor is open, and TIOCOUTQ writes one int or, on failure, nothing.
        unsafe {
            nix::libc::ioctl(
                socket.get_ref().stream.as_raw_fd(),
                nix::libc::TIOCOUTQ,
                &raw mut byte_count,
            )
        };
        (byte_count as u32)
            .div_ceil(MIN_MEDIA_MESSAGE_BYTES)
            .min(self.chunk_count as u32)
    }

    pub fn send_ping(&mut self) -> Result<()> {
        self.send_message(Message::Ping(Default::default()))
    }

    fn send_event(&mut self, name: &str, body: &str) -> Result<()> {
        self.message_count += 1;
        let (sequence, stream_sid) = (self.message_count, &self.stream_sid);
        self.send_message(Message::text(format!(r#"{{"event":"{name}","sequenceNumber":"{sequence}","{name}":{body},"streamSid":"{stream_sid}"}}"#)))
    }

    fn send_message(&mut self, message: Message) -> Result<()> {
        self.socket
            .as_mut()
            .context("the handshake is not complete")?
            .send(message)
            .or_else(ignore_would_block)
    }
}

/// After `WouldBlock`, unsent output stays queued for the next write.
fn ignore_would_block(error: tungstenite::Error) -> Result<()> {
    match error {
        tungstenite::Error::Io(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(()),
        error => Err(error.into()),
    }
}
