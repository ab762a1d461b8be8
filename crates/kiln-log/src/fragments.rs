//! Splits the replies that exceed the transport's message limit. A call's state and the list of
//! calls grow for as long as the archive is down.

use bytes::Bytes;

use crate::ProtocolError;
use crate::wire::{FRAGMENT_TAG, LAST_FRAGMENT_TAG};

/// The transport's limits on one message, and on a connection's queue.
const MAX_MESSAGE_BYTES: usize = 64 << 20;
const MAX_ASSEMBLED_BYTES: usize = 512 << 20;
const FRAGMENT_BYTES: usize = 8 << 20;

/// Passes `message` to `send`, in fragments if it is too long.
pub(crate) fn split_message(message: Bytes, mut send: impl FnMut(Bytes)) {
    if message.len() <= MAX_MESSAGE_BYTES {
        return send(message);
    }
    for chunk in message.chunks(FRAGMENT_BYTES) {
        send([&[FRAGMENT_TAG], chunk].concat().into());
    }
    send(Bytes::from_static(&[LAST_FRAGMENT_TAG]));
}

/// Joins the fragments that arrive on one connection.
#[derive(Default)]
pub(crate) struct Assembler(Vec<u8>);

impl Assembler {
    /// Returns the whole message that `message` is or ends.
    pub fn push_message(&mut self, message: Bytes) -> Result<Option<Bytes>, ProtocolError> {
        match message.first() {
            Some(&FRAGMENT_TAG) if self.0.len() > MAX_ASSEMBLED_BYTES => {
                Err(ProtocolError::Malformed("fragment"))
            }
            Some(&FRAGMENT_TAG) => {
                self.0.extend_from_slice(&message[1..]);
                Ok(None)
            }
            Some(&LAST_FRAGMENT_TAG) => Ok(Some(std::mem::take(&mut self.0).into())),
            _ => Ok(Some(message)),
        }
    }
}
