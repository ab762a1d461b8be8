//! A connection's outgoing messages: two lanes that merge at message boundaries.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use kiln_protocol::Lane;

/// Bulk data is committed to the byte stream in steps of about this size, which bounds what an
/// urgent message waits behind.
const COMMIT_BYTES: usize = 256 << 10;
/// Parts up to this size are copied; larger ones are queued by reference.
const COPY_BYTES: usize = 2048;
const MAX_SLICES: usize = 64;

#[derive(Default)]
pub(crate) struct Outbox {
    /// Bytes whose order is fixed. They end at a message boundary.
    committed: VecDeque<Bytes>,
    committed_bytes: usize,
    urgent: BytesMut,
    /// Each chunk has a flag that says whether a message ends with it.
    bulk: VecDeque<(Bytes, bool)>,
    bulk_tail: BytesMut,
    queued_bytes: usize,
}

impl Outbox {
    pub(crate) fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Queues the message that `encode` appends to the buffer.
    pub(crate) fn push_with(&mut self, lane: Lane, encode: impl FnOnce(&mut BytesMut)) {
        let buffer = match lane {
            Lane::Urgent => &mut self.urgent,
            Lane::Bulk => &mut self.bulk_tail,
        };
        let start = buffer.len();
        buffer.put_u32_le(0);
        encode(buffer);
        let length = buffer.len() - start - 4;
        buffer[start..start + 4].copy_from_slice(&(length as u32).to_le_bytes());
        self.queued_bytes += length + 4;
        if self.bulk_tail.len() >= COMMIT_BYTES {
            self.seal_tail(true);
        }
    }

    /// Queues one message that is the concatenation of `parts`.
    pub(crate) fn push_parts(&mut self, lane: Lane, parts: &[Bytes]) {
        if lane == Lane::Urgent || parts.iter().all(|part| part.len() <= COPY_BYTES) {
            return self.push_with(lane, |buffer| {
                parts.iter().for_each(|part| buffer.put_slice(part))
            });
        }
        let length: usize = parts.iter().map(Bytes::len).sum();
        self.bulk_tail.put_u32_le(length as u32);
        for part in parts {
            if part.len() <= COPY_BYTES {
                self.bulk_tail.put_slice(part);
            } else {
                self.seal_tail(false);
                self.bulk.push_back((part.clone(), false));
            }
        }
        self.seal_tail(true);
        self.queued_bytes += length + 4;
    }

    fn seal_tail(&mut self, ends_message: bool) {
        if !self.bulk_tail.is_empty() {
            self.bulk
                .push_back((self.bulk_tail.split().freeze(), ends_message));
        } else if let Some(last) = self.bulk.back_mut() {
            last.1 |= ends_message;
        }
    }

    fn commit_chunks(&mut self) {
        if !self.urgent.is_empty() {
            self.committed_bytes += self.urgent.len();
            self.committed.push_back(self.urgent.split().freeze());
        }
        if self.committed_bytes >= COMMIT_BYTES {
            return;
        }
        self.seal_tail(true);
        while let Some((chunk, ends_message)) = self.bulk.pop_front() {
            self.committed_bytes += chunk.len();
            self.committed.push_back(chunk);
            if ends_message && self.committed_bytes >= COMMIT_BYTES {
                break;
            }
        }
    }

    /// Makes one vectored write and removes what it accepted.
    pub(crate) fn write_to(&mut self, writer: &mut impl Write) -> io::Result<usize> {
        self.commit_chunks();
        let written = if self.committed.len() == 1 {
            writer.write(&self.committed[0])?
        } else {
            let mut slices = [IoSlice::new(&[]); MAX_SLICES];
            for (slice, chunk) in slices.iter_mut().zip(&self.committed) {
                *slice = IoSlice::new(chunk);
            }
            writer.write_vectored(&slices[..self.committed.len().min(MAX_SLICES)])?
        };
        self.queued_bytes -= written;
        self.committed_bytes -= written;
        let mut remaining = written;
        while let Some(chunk) = self.committed.front_mut() {
            if chunk.len() > remaining {
                chunk.advance(remaining);
                break;
            }
            remaining -= chunk.len();
            self.committed.pop_front();
        }
        Ok(written)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::inbox::Inbox;

    #[test]
    fn urgent_message_overtakes_bulk_at_a_message_boundary() {
        let mut outbox = Outbox::default();
        for index in 0..8 {
            outbox.push_parts(
                Lane::Bulk,
                &[
                    Bytes::from(vec![index; 10]),
                    Bytes::from(vec![index; 200_000]),
                ],
            );
        }
        let mut stream = vec![0; 1000];
        outbox.write_to(&mut stream.as_mut_slice()).unwrap();
        outbox.push_with(Lane::Urgent, |buffer| buffer.put_u8(99));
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
        assert_eq!(first_bytes, [0, 1, 99, 2, 3, 4, 5, 6, 7]);
    }
}
