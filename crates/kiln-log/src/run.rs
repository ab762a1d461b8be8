//! Runs: the packed units of an append batch. Replicas write them to disk as received.
//!
//! A run is the call id, a kind byte, the other fields of [`Run`] as varints, and the payload.

use kiln_protocol::CallId;
use kiln_protocol::frame::{CallerFrame, SentFrame};
use kiln_protocol::frame_codec::{EncodedFrames, encode_frames, read_varint};
use prost::encoding::encode_varint;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::ProtocolError;
use crate::incarnation::Origin;

const FRAMES: u8 = 0;
const RECORD: u8 = 1;
const CLOSE: u8 = 2;
const TERM_START: u8 = 3;

/// A run before it is encoded.
pub(crate) type OutgoingRun<'a> = Run<'a, (&'a [CallerFrame], &'a [SentFrame])>;

/// Makes the first `Run::first_index` entries of the log of `base_term` the log of `Run::term`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C, packed)]
pub(crate) struct TermStart {
    pub origin: Origin,
    /// 0 when a call is opened.
    pub base_term: u32,
}

#[derive(Clone, Copy)]
pub(crate) enum Payload<'a, Frames> {
    /// Caller frames. A run without frames is a keepalive.
    Frames(Frames),
    Record {
        body: &'a [u8],
        is_close: bool,
    },
    TermStart(&'a TermStart),
}

/// Consecutive entries of one call.
#[derive(Clone, Copy)]
pub(crate) struct Run<'a, Frames = EncodedFrames<'a>> {
    pub call_id: CallId,
    pub term: u32,
    /// The number of entries, frames and records alike, that precede the run.
    pub first_index: u32,
    /// The number of entries that the writer knows to be on a quorum.
    pub committed_count: u32,
    /// The first frame that a new owner needs, given the committed entries.
    pub replay_start: u32,
    pub payload: Payload<'a, Frames>,
}

impl<'a> Run<'a> {
    /// Parses the first run of `bytes` and advances `bytes` past it.
    #[inline]
    pub fn parse(bytes: &mut &'a [u8]) -> Result<Self, ProtocolError> {
        Self::try_parse(bytes).ok_or(ProtocolError::Malformed("run"))
    }

    #[inline]
    fn try_parse(bytes: &mut &'a [u8]) -> Option<Self> {
        let call_id = u128::read_from_bytes(bytes.split_off(..size_of::<u128>())?).ok()?;
        let kind = *bytes.split_off_first()?;
        let read_u32 = |bytes: &mut &[u8]| u32::try_from(read_varint(bytes)?).ok();
        let term = read_u32(bytes)?;
        let first_index = read_u32(bytes).filter(|&index| index <= u32::MAX / 2)?;
        Some(Self {
            call_id: CallId::from_u128(call_id),
            term,
            first_index,
            committed_count: first_index.wrapping_sub(read_u32(bytes)?),
            replay_start: read_u32(bytes)?,
            payload: match kind {
                FRAMES => Payload::Frames(EncodedFrames::parse(bytes)?),
                RECORD | CLOSE => {
                    let length = read_u32(bytes)? as usize;
                    Payload::Record {
                        body: bytes.split_off(..length)?,
                        is_close: kind == CLOSE,
                    }
                }
                TERM_START => {
                    let body = bytes.split_off(..size_of::<TermStart>())?;
                    Payload::TermStart(TermStart::ref_from_bytes(body).ok()?)
                }
                _ => return None,
            },
        })
    }
}

impl OutgoingRun<'_> {
    #[inline]
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(self.call_id.to_u128().as_bytes());
        buffer.push(match self.payload {
            Payload::Frames(_) => FRAMES,
            Payload::Record {
                is_close: false, ..
            } => RECORD,
            Payload::Record { is_close: true, .. } => CLOSE,
            Payload::TermStart(_) => TERM_START,
        });
        encode_varint(self.term.into(), buffer);
        encode_varint(self.first_index.into(), buffer);
        let uncommitted_count = self.first_index.wrapping_sub(self.committed_count);
        encode_varint(uncommitted_count.into(), buffer);
        encode_varint(self.replay_start.into(), buffer);
        match self.payload {
            Payload::Frames((frames, sent_frames)) => encode_frames(frames, sent_frames, buffer),
            Payload::Record { body, .. } => {
                encode_varint(body.len() as u64, buffer);
                buffer.extend_from_slice(body);
            }
            Payload::TermStart(start) => buffer.extend_from_slice(start.as_bytes()),
        }
    }

    /// The number of entries in the log once the run is appended.
    #[inline]
    pub fn end_index(&self) -> u32 {
        self.first_index
            + match self.payload {
                Payload::Frames((frames, _)) => frames.len() as u32,
                Payload::Record { .. } => 1,
                Payload::TermStart(_) => 0,
            }
    }
}
