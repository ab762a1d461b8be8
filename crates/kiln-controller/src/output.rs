//! The queue of effects that a driver carries out.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use kiln_protocol::{ConnectionId, Message};

const ENCODE_BUFFER_BYTES: usize = 64 << 10;

/// An effect that the driver must carry out, in order.
#[derive(Debug)]
pub enum Output {
    /// Send one message.
    Send {
        /// The destination.
        connection: ConnectionId,
        /// The encoded message.
        payload: Bytes,
    },
    /// Close the connection. The controller has already discarded its state.
    Close(ConnectionId),
}

#[derive(Default)]
pub(crate) struct OutputQueue {
    outputs: VecDeque<Output>,
    /// Shared by consecutive messages, to avoid an allocation for each.
    encode_buffer: BytesMut,
}

impl OutputQueue {
    pub fn push_message(&mut self, connection: ConnectionId, message: &impl Message) {
        let length = message.encoded_len();
        if self.encode_buffer.capacity() < length {
            self.encode_buffer.reserve(length.max(ENCODE_BUFFER_BYTES));
        }
        message.encode_raw(&mut self.encode_buffer);
        let payload = self.encode_buffer.split().freeze();
        self.push(Output::Send {
            connection,
            payload,
        });
    }

    pub fn push(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}
