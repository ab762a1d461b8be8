//! Runs: the packed units of an append batch. Replicas write them to disk as received.

use kiln_protocol::CallId;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::incarnation::Origin;
use crate::{FRAME_SIZE, ProtocolError};

const KIND_SHIFT: u32 = 30;
const FRAMES: u32 = 0;
const RECORD: u32 = 1;
const CLOSE: u32 = 2;
const TERM_START: u32 = 3;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C, packed)]
struct RunHeader {
    call_id: u128,
    term: u32,
    first_index: u32,
    committed_count: u32,
    replay_start: u32,
    /// The kind in the upper 2 bits and the payload length in the others.
    kind_and_length: u32,
}

/// Makes the first `Run::first_index` entries of the log of `base_term` the log of `Run::term`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C, packed)]
pub(crate) struct TermStart {
    pub origin: Origin,
    /// 0 when a call is opened.
    pub base_term: u32,
}

#[derive(Clone, Copy)]
pub(crate) enum Payload<'a> {
    /// Packed caller frames. A run without frames is a keepalive.
    Frames(&'a [u8]),
    Record {
        body: &'a [u8],
        is_close: bool,
    },
    TermStart(&'a TermStart),
}

/// Consecutive entries of one call.
#[derive(Clone, Copy)]
pub(crate) struct Run<'a> {
    pub call_id: CallId,
    pub term: u32,
    /// The number of entries, frames and records alike, that precede the run.
    pub first_index: u32,
    /// The number of entries that the writer knows to be on a quorum.
    pub committed_count: u32,
    /// The first frame that a new owner needs, given the committed entries.
    pub replay_start: u32,
    pub payload: Payload<'a>,
}

impl<'a> Run<'a> {
    /// Parses the first run of `bytes` and advances `bytes` past it.
    #[inline]
    pub fn parse(bytes: &mut &'a [u8]) -> Result<Self, ProtocolError> {
        const MALFORMED: ProtocolError = ProtocolError::Malformed("run");
        let (header, rest) = RunHeader::read_from_prefix(bytes).map_err(|_| MALFORMED)?;
        let length = header.kind_and_length & ((1 << KIND_SHIFT) - 1);
        let Some((body, rest)) = rest.split_at_checked(length as usize) else {
            return Err(MALFORMED);
        };
        let payload = match header.kind_and_length >> KIND_SHIFT {
            _ if header.first_index > u32::MAX / 2 => return Err(MALFORMED),
            FRAMES if body.len().is_multiple_of(FRAME_SIZE) => Payload::Frames(body),
            kind @ (RECORD | CLOSE) => Payload::Record {
                body,
                is_close: kind == CLOSE,
            },
            TERM_START => {
                Payload::TermStart(TermStart::ref_from_bytes(body).map_err(|_| MALFORMED)?)
            }
            _ => return Err(MALFORMED),
        };
        *bytes = rest;
        Ok(Self {
            call_id: CallId::from_u128(header.call_id),
            term: header.term,
            first_index: header.first_index,
            committed_count: header.committed_count,
            replay_start: header.replay_start,
            payload,
        })
    }

    #[inline]
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        let (kind, body) = match self.payload {
            Payload::Frames(frames) => (FRAMES, frames),
            Payload::Record { body, is_close } => (if is_close { CLOSE } else { RECORD }, body),
            Payload::TermStart(start) => (TERM_START, start.as_bytes()),
        };
        let header = RunHeader {
            call_id: self.call_id.to_u128(),
            term: self.term,
            first_index: self.first_index,
            committed_count: self.committed_count,
            replay_start: self.replay_start,
            kind_and_length: kind << KIND_SHIFT | body.len() as u32,
        };
        buffer.extend_from_slice(header.as_bytes());
        buffer.extend_from_slice(body);
    }

    /// The number of entries in the log once the run is appended.
    #[inline]
    pub fn end_index(&self) -> u32 {
        self.first_index
            + match self.payload {
                Payload::Frames(frames) => crate::count_frames(frames),
                Payload::Record { .. } => 1,
                Payload::TermStart(_) => 0,
            }
    }
}
