//! Splits a byte stream into messages.
//!
//! Each message gets an allocation of its own size, so a retained message pins no read buffer.

use std::io;

use bytes::Bytes;

pub(crate) struct Inbox {
    pub(crate) max_message_bytes: usize,
    header: [u8; 4],
    header_length: usize,
    body: Vec<u8>,
    body_length: usize,
}

impl Inbox {
    pub(crate) fn new(max_message_bytes: usize) -> Self {
        Self {
            max_message_bytes,
            header: [0; 4],
            header_length: 0,
            body: Vec::new(),
            body_length: 0,
        }
    }

    /// Consumes `input` up to the end of the next message, and returns the message once it is complete.
    pub(crate) fn take_message(&mut self, input: &mut &[u8]) -> io::Result<Option<Bytes>> {
        if self.header_length < 4 {
            let part = take_prefix(input, 4 - self.header_length);
            self.header[self.header_length..][..part.len()].copy_from_slice(part);
            self.header_length += part.len();
            if self.header_length < 4 {
                return Ok(None);
            }
            self.body_length = u32::from_le_bytes(self.header) as usize;
            if self.body_length > self.max_message_bytes {
                let (length, limit) = (self.body_length, self.max_message_bytes);
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    format!("message of {length} bytes exceeds the limit of {limit}"),
                ));
            }
            self.body = Vec::with_capacity(self.body_length);
        }
        self.body
            .extend_from_slice(take_prefix(input, self.body_length - self.body.len()));
        if self.body.len() < self.body_length {
            return Ok(None);
        }
        self.header_length = 0;
        Ok(Some(std::mem::take(&mut self.body).into()))
    }

    /// Returns the incomplete message if at least `min_missing_bytes` are missing. Its spare
    /// capacity is exactly the missing part, so a socket can be read straight into it.
    pub(crate) fn get_partial_body(&mut self, min_missing_bytes: usize) -> Option<&mut Vec<u8>> {
        (self.body.capacity() - self.body.len() >= min_missing_bytes).then_some(&mut self.body)
    }
}

fn take_prefix<'a>(input: &mut &'a [u8], max_length: usize) -> &'a [u8] {
    let (prefix, rest) = input.split_at(max_length.min(input.len()));
    *input = rest;
    prefix
}
