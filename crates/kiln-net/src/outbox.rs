//! A connection's outgoing messages, in order.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};

use bytes::{Buf, BufMut, Bytes, BytesMut};

/// The tail is sealed at about this size, which bounds the copy when its buffer grows.
const CHUNK_BYTES: usize = 256 << 10;
/// Parts up to this size are copied; larger ones are queued by reference.
const COPY_BYTES: usize = 2048;
const MAX_SLICES: usize = 64;

#[derive(Default)]
pub(crate) struct Outbox {
    chunks: VecDeque<Bytes>,
    /// The bytes that follow `chunks`.
    tail: BytesMut,
    queued_bytes: usize,
}

impl Outbox {
    pub(crate) fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Queues the message that `encode` appends to the buffer.
    pub(crate) fn push_with(&mut self, encode: impl FnOnce(&mut BytesMut)) {
        let buffer = &mut self.tail;
        let start = buffer.len();
        buffer.put_u32_le(0);
        encode(buffer);
        let length = buffer.len() - start - 4;
        buffer[start..start + 4].copy_from_slice(&(length as u32).to_le_bytes());
        self.queued_bytes += length + 4;
        if self.tail.len() >= CHUNK_BYTES {
            self.seal_tail();
        }
    }

    /// Queues one message that is the concatenation of `parts`.
    pub(crate) fn push_parts(&mut self, parts: &[Bytes]) {
        if parts.iter().all(|part| part.len() <= COPY_BYTES) {
            return self.push_with(|buffer| parts.iter().for_each(|part| buffer.put_slice(part)));
        }
        let length: usize = parts.iter().map(Bytes::len).sum();
        self.tail.put_u32_le(length as u32);
        for part in parts {
            if part.len() <= COPY_BYTES {
                self.tail.put_slice(part);
            } else {
                self.seal_tail();
                self.chunks.push_back(part.clone());
            }
        }
        self.queued_bytes += length + 4;
    }

    fn seal_tail(&mut self) {
        if !self.tail.is_empty() {
            self.chunks.push_back(self.tail.split().freeze());
        }
    }

    /// Makes one vectored write and removes what it accepted.
    pub(crate) fn write_to(&mut self, writer: &mut impl Write) -> io::Result<usize> {
        if self.chunks.is_empty() {
            // The usual case reuses one buffer, and allocates nothing.
            let written = writer.write(&self.tail)?;
            self.queued_bytes -= written;
            match self.queued_bytes {
                0 => self.tail.clear(),
                _ => self.tail.advance(written),
            }
            return Ok(written);
        }
        self.seal_tail();
        let mut slices = [IoSlice::new(&[]); MAX_SLICES];
        for (slice, chunk) in slices.iter_mut().zip(&self.chunks) {
            *slice = IoSlice::new(chunk);
        }
        let written = writer.write_vectored(&slices[..self.chunks.len().min(MAX_SLICES)])?;
        self.queued_bytes -= written;
        let mut remaining = written;
        while let Some(chunk) = self.chunks.front_mut() {
            if chunk.len() > remaining {
                chunk.advance(remaining);
                break;
            }
            remaining -= chunk.len();
            self.chunks.pop_front();
        }
        Ok(written)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::inbox::Inbox;

    #[test]
    fn copied_and_referenced_parts_keep_their_order_after_a_partial_write() {
        let mut outbox = Outbox::default();
        for index in 0..8 {
            outbox.push_parts(&[
                Bytes::from(vec![index; 10]),
                Bytes::from(vec![index; 200_000]),
            ]);
        }
        let mut stream = vec![0; 1000];
        outbox.write_to(&mut stream.as_mut_slice()).unwrap();
        outbox.push_with(|buffer| buffer.put_u8(99));
        while outbox.queued_bytes() > 0 {
            outbox.write_to(&mut stream).unwrap();
        }

        let mut inbox = Inbox::new(1 << 20);
        let mut first_bytes = Vec::new();
        for mut input in stream.chunks(4099) {
            while let Some(message) = inbox.take_message(&mut input).unwrap() {
                assert!(message.iter().all(|byte| *byte == message[0]));
                first_bytes.push(message[0]);
            }
        }
        assert_eq!(first_bytes, [0, 1, 2, 3, 4, 5, 6, 7, 99]);
    }
}
