//! Text messages on an established, non-blocking WebSocket.
//!
//! A thread's connections share their buffers. With tungstenite's buffers for each connection, cache
//! misses dominate when thousands each carry one small message (`journal/gateway-roofline.md`).

#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::io::{self, Cursor, ErrorKind, Read, Write};
use std::ops::ControlFlow;

pub use tungstenite::protocol::Role;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

/// The limit on a received message.
pub const MAX_MESSAGE_BYTES: usize = 16 * 1024;
const MAX_CONTROL_PAYLOAD_BYTES: usize = 125;
const CLOSE_CODE_BYTES: usize = 2;

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; 2 * MAX_MESSAGE_BYTES]);
    static WRITE_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Why [`WebSocket::read_messages`] returned.
#[derive(Debug, PartialEq, Eq)]
pub enum ReadOutcome<T> {
    /// The stream has no more input.
    WouldBlock,
    /// [`MAX_MESSAGE_BYTES`] or more were read, and more may be waiting.
    LimitReached,
    /// The handler returned `Break`. The input after that message is retained.
    Stopped(T),
}

/// One end of a connection after its opening handshake.
pub struct WebSocket<S> {
    /// The byte stream.
    pub stream: S,
    role: Role,
    has_sent_close: bool,
    unparsed_input: Vec<u8>,
    fragmented_message: Option<(Data, Vec<u8>)>,
    unsent_output: Vec<u8>,
    max_unsent_bytes: usize,
}

impl<S: Read + Write> WebSocket<S> {
    /// A send fails while over `max_unsent_bytes` wait for `stream` to become writable.
    pub fn new(stream: S, role: Role, max_unsent_bytes: usize) -> Self {
        Self {
            stream,
            role,
            has_sent_close: false,
            unparsed_input: Vec::new(),
            fragmented_message: None,
            unsent_output: Vec::new(),
            max_unsent_bytes,
        }
    }

    /// Passes each text message to `handle_message`, answers pings and ignores binary messages.
    /// The peer's close is an error, and any error ends the connection.
    ///
    /// The handler's last argument is whether the message ends at the last byte read so far.
    pub fn read_messages<T>(
        &mut self,
        mut handle_message: impl FnMut(&S, &str, bool) -> ControlFlow<T>,
    ) -> io::Result<ReadOutcome<T>> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let (mut start, mut end, mut read_count) = (0, self.unparsed_input.len(), 0);
            if end > 0 {
                buffer[..end].copy_from_slice(&std::mem::take(&mut self.unparsed_input));
            }
            let outcome = loop {
                if let Some((header, payload, length)) = parse_frame(&mut buffer[start..end])? {
                    start += length;
                    let mut handle_text =
                        |stream: &S, text: &str| handle_message(stream, text, start == end);
                    match self.handle_frame(&header, payload, &mut handle_text)? {
                        ControlFlow::Break(value) => break ReadOutcome::Stopped(value),
                        ControlFlow::Continue(()) => continue,
                    }
                }
                if read_count >= MAX_MESSAGE_BYTES {
                    break ReadOutcome::LimitReached;
                }
                buffer.copy_within(start..end, 0);
                (start, end) = (0, end - start);
                match self.stream.read(&mut buffer[end..]) {
                    Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                    Ok(byte_count) => {
                        end += byte_count;
                        read_count += byte_count;
                    }
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {
                        break ReadOutcome::WouldBlock;
                    }
                    Err(error) => return Err(error),
                }
            };
            if start < end {
                self.unparsed_input = buffer[start..end].to_vec();
            }
            Ok(outcome)
        })
    }

    /// Sends the concatenation of `parts`, which must be UTF-8, as one message.
    pub fn send_text(&mut self, parts: &[&[u8]]) -> io::Result<()> {
        self.send_frame(OpCode::Data(Data::Text), parts)
    }

    /// Like [`Self::send_text`], but the message waits for the next send or flush, and shares its write.
    pub fn queue_text(&mut self, parts: &[&[u8]]) -> io::Result<()> {
        self.encode_frame(OpCode::Data(Data::Text), parts, false)
    }

    /// Sends an empty ping.
    pub fn send_ping(&mut self) -> io::Result<()> {
        self.send_frame(OpCode::Control(Control::Ping), &[])
    }

    /// Starts the closing handshake. Later output is discarded, and input is still read.
    pub fn send_close(&mut self) -> io::Result<()> {
        self.send_frame(OpCode::Control(Control::Close), &[])
    }

    /// Writes as much of the queued output as the stream accepts.
    pub fn flush(&mut self) -> io::Result<()> {
        if !self.unsent_output.is_empty() {
            let byte_count = ignore_would_block(self.stream.write(&self.unsent_output))?;
            self.unsent_output.drain(..byte_count);
        }
        ignore_would_block(self.stream.flush())
    }

    /// Returns the number of bytes that the stream has not accepted yet.
    pub fn count_unsent_bytes(&self) -> usize {
        self.unsent_output.len()
    }

    fn handle_frame<T>(
        &mut self,
        header: &FrameHeader,
        payload: &[u8],
        handle_message: &mut impl FnMut(&S, &str) -> ControlFlow<T>,
    ) -> io::Result<ControlFlow<T>> {
        if header.mask.is_some() != (self.role == Role::Server) {
            return Err(build_error("only a client's frames must have a mask"));
        }
        let OpCode::Data(kind) = header.opcode else {
            return self
                .handle_control_frame(header, payload)
                .map(ControlFlow::Continue);
        };
        let mut deliver_message = |stream: &S, kind, bytes: &[u8]| match kind {
            Data::Text => Ok(handle_message(
                stream,
                str::from_utf8(bytes).map_err(build_error)?,
            )),
            _ => Ok(ControlFlow::Continue(())),
        };
        let (kind, mut message) = match (kind, self.fragmented_message.take()) {
            (Data::Text | Data::Binary, None) if header.is_final => {
                return deliver_message(&self.stream, kind, payload);
            }
            (Data::Text | Data::Binary, None) => (kind, Vec::new()),
            (Data::Continue, Some(message)) => message,
            _ => return Err(build_error(format!("unexpected opcode {kind}"))),
        };
        check_length((message.len() + payload.len()) as u64)?;
        message.extend_from_slice(payload);
        if header.is_final {
            return deliver_message(&self.stream, kind, &message);
        }
        self.fragmented_message = Some((kind, message));
        Ok(ControlFlow::Continue(()))
    }

    fn handle_control_frame(&mut self, header: &FrameHeader, payload: &[u8]) -> io::Result<()> {
        if !header.is_final || payload.len() > MAX_CONTROL_PAYLOAD_BYTES {
            return Err(build_error(format!(
                "a control frame is fragmented or over {MAX_CONTROL_PAYLOAD_BYTES} bytes"
            )));
        }
        match header.opcode {
            OpCode::Control(Control::Ping) => {
                // A failed write must not discard the input that follows the ping.
                let _ = self.send_frame(OpCode::Control(Control::Pong), &[payload]);
                Ok(())
            }
            OpCode::Control(Control::Close) => {
                self.send_frame(header.opcode, payload.get(..CLOSE_CODE_BYTES).as_slice())?;
                Err(io::Error::new(
                    ErrorKind::ConnectionAborted,
                    "the peer closed the WebSocket",
                ))
            }
            _ => Ok(()),
        }
    }

    fn send_frame(&mut self, opcode: OpCode, parts: &[&[u8]]) -> io::Result<()> {
        self.encode_frame(opcode, parts, true)?;
        self.flush()
    }

    /// Queues a frame, except for what the stream accepts at once if `may_write`.
    fn encode_frame(&mut self, opcode: OpCode, parts: &[&[u8]], may_write: bool) -> io::Result<()> {
        if self.has_sent_close {
            return Ok(());
        }
        self.has_sent_close = opcode == OpCode::Control(Control::Close);
        if self.unsent_output.len() > self.max_unsent_bytes && !self.has_sent_close {
            return Err(io::Error::other(format!(
                "over {} bytes are queued for the peer",
                self.max_unsent_bytes
            )));
        }
        let header = FrameHeader {
            opcode,
            mask: (self.role == Role::Client).then(|| rand::random::<u32>().to_ne_bytes()),
            ..Default::default()
        };
        WRITE_BUFFER.with_borrow_mut(|buffer| {
            buffer.clear();
            let length = parts.iter().map(|part| part.len() as u64).sum();
            header.format(length, buffer).map_err(io::Error::other)?;
            let payload_start = buffer.len();
            for part in parts {
                buffer.extend_from_slice(part);
            }
            apply_mask(&mut buffer[payload_start..], header.mask);
            let byte_count = if may_write && self.unsent_output.is_empty() {
                ignore_would_block(self.stream.write(buffer))?
            } else {
                0
            };
            if byte_count < buffer.len() {
                self.unsent_output.extend_from_slice(&buffer[byte_count..]);
            }
            Ok(())
        })
    }
}

/// Returns the header, unmasked payload and total length of the first frame, if it is complete.
fn parse_frame(bytes: &mut [u8]) -> io::Result<Option<(FrameHeader, &[u8], usize)>> {
    let mut cursor = Cursor::new(&*bytes);
    let Some((header, length)) = FrameHeader::parse(&mut cursor).map_err(build_error)? else {
        return Ok(None);
    };
    check_length(length)?;
    if header.rsv1 || header.rsv2 || header.rsv3 {
        return Err(build_error("a frame has a reserved bit set"));
    }
    let start = cursor.position() as usize;
    let end = start + length as usize;
    Ok(bytes.get_mut(start..end).map(|payload| {
        apply_mask(payload, header.mask);
        (header, &*payload, end)
    }))
}

fn apply_mask(payload: &mut [u8], mask: Option<[u8; 4]>) {
    let Some(mask) = mask else { return };
    let (words, remainder) = payload.as_chunks_mut();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    for (byte, mask_byte) in remainder.iter_mut().zip(mask) {
        *byte ^= mask_byte;
    }
}

fn check_length(byte_count: u64) -> io::Result<()> {
    if byte_count > MAX_MESSAGE_BYTES as u64 {
        return Err(build_error(format!(
            "a message has {byte_count} bytes, expected at most {MAX_MESSAGE_BYTES}"
        )));
    }
    Ok(())
}

fn build_error(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause)
}

fn ignore_would_block<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(T::default()),
        result => result,
    }
}
