//! The encoding of messages and journal entries: one tag byte, then an append batch or a protobuf
//! control message.

use std::cmp::Ordering;

use bytes::Bytes;
use prost::Message as _;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::ReplicaId;

#[allow(clippy::large_enum_variant)]
mod generated {
    include!(concat!(env!("OUT_DIR"), "/kiln.log.rs"));
}
pub(crate) use generated::control::Body;
pub(crate) use generated::*;

const CONTROL_TAG: u8 = 1;
const APPEND_TAG: u8 = 2;
const RETRANSMISSION_TAG: u8 = 3;
/// A journal entry that repeats data for its eviction, and changes no log.
pub(crate) const SPILL_TAG: u8 = 4;
pub(crate) const FRAGMENT_TAG: u8 = 5;
pub(crate) const LAST_FRAGMENT_TAG: u8 = 6;
pub(crate) const AGENT_AUDIO_TAG: u8 = 7;

/// A peer violated the log protocol. The driver closes that connection.
#[derive(Debug, thiserror::Error)]
pub enum ProtocolError {
    /// The message is not valid protobuf.
    #[error("invalid log message: {0}")]
    Decode(#[from] prost::DecodeError),
    /// The named part of the message has an invalid length or value.
    #[error("invalid log message: malformed {0}")]
    Malformed(&'static str),
    /// The message type is not valid on this connection.
    #[error("unexpected log message type")]
    Unexpected,
    /// A reply does not follow the preceding request or status, so a message was lost.
    #[error("log reply out of order")]
    OutOfOrder,
    /// The sender has the address of a replica that has retired.
    #[error("log message for group {0}, which this replica is not in")]
    WrongGroup(u32),
    /// The connection leads to a replica other than the one that was dialled.
    #[error("expected log replica {expected}, but reached group {group} slot {slot}")]
    WrongReplica {
        /// The replica that was dialled.
        expected: ReplicaId,
        /// The group that answered.
        group: u32,
        /// The slot that answered.
        slot: u32,
    },
}

/// Precedes the runs of an append batch.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C, packed)]
pub(crate) struct BatchHeader {
    tag: u8,
    pub sequence: u64,
}

impl BatchHeader {
    pub fn new(sequence: u64, is_retransmission: bool) -> Self {
        let tag = if is_retransmission {
            RETRANSMISSION_TAG
        } else {
            APPEND_TAG
        };
        Self { tag, sequence }
    }

    /// Whether the runs are resent because their calls have no quorum without this replica.
    pub fn is_retransmission(self) -> bool {
        self.tag == RETRANSMISSION_TAG
    }
}

#[allow(clippy::large_enum_variant)]
pub(crate) enum Message {
    Append(BatchHeader, Bytes),
    /// Encoded chunks.
    AgentAudio(Bytes),
    Control(Body),
}

pub(crate) fn decode_message(bytes: Bytes) -> Result<Message, ProtocolError> {
    match bytes.first() {
        Some(&CONTROL_TAG) => Control::decode(bytes.slice(1..))?
            .body
            .map(Message::Control)
            .ok_or(ProtocolError::Unexpected),
        Some(&(APPEND_TAG | RETRANSMISSION_TAG)) => {
            let (header, runs) = BatchHeader::read_from_prefix(&bytes)
                .map_err(|_| ProtocolError::Malformed("batch header"))?;
            Ok(Message::Append(header, bytes.slice_ref(runs)))
        }
        Some(&AGENT_AUDIO_TAG) => Ok(Message::AgentAudio(bytes.slice(1..))),
        _ => Err(ProtocolError::Malformed("tag")),
    }
}

pub(crate) fn encode_control(body: Body) -> Bytes {
    let control = Control { body: Some(body) };
    let mut buffer = Vec::with_capacity(1 + control.encoded_len());
    buffer.push(CONTROL_TAG);
    control
        .encode(&mut buffer)
        .expect("a Vec has no capacity limit");
    buffer.into()
}

impl ReplicaStatus {
    /// Whether the replica is as healthy as it can be while the third one is away.
    pub fn is_serving(&self) -> bool {
        !self.is_degraded || (self.is_recovery_blocked && (self.has_capacity || self.is_sealed()))
    }

    /// Whether the replica can be expected to archive its share of the calls.
    pub fn is_archiving(&self) -> bool {
        (self.is_serving() || self.is_busy || self.is_uploading_backlog)
            && !self.is_yielding_uploads()
    }

    pub fn check_sender(&self, expected: ReplicaId) -> Result<(), ProtocolError> {
        let Self { group, slot, .. } = *self;
        if (group, slot) == (expected.group.into(), expected.slot.into()) {
            Ok(())
        } else {
            Err(ProtocolError::WrongReplica {
                expected,
                group,
                slot,
            })
        }
    }
}

macro_rules! order_by_fields {
    ($type:ty, $major:ident, $minor:ident) => {
        impl Ord for $type {
            fn cmp(&self, other: &Self) -> Ordering {
                (self.$major, self.$minor).cmp(&(other.$major, other.$minor))
            }
        }

        impl PartialOrd for $type {
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }
    };
}
order_by_fields!(ClientClaim, leg, resume_counter);
order_by_fields!(LogVersion, last_term, entry_count);
