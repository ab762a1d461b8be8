//! Chunks: the agent frames of one call that a writer sends to a replica outside the log.
//!
//! A chunk is the call id, its own id, and a group without caller frames, which a part holds as it is.

use std::time::Duration;

use kiln_protocol::CallId;
use kiln_protocol::frame::SentFrame;
use kiln_protocol::frame_codec::{EncodedFrames, encode_frames};
use zerocopy::{FromBytes, IntoBytes};

/// A writer drops a chunk at this age, and so does a replica unless the call is closed.
pub(crate) const MAX_CHUNK_AGE: Duration = Duration::from_secs(30);

/// The high half of the writer's id, and the chunk's number in that writer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ChunkId(pub u64);

impl ChunkId {
    pub fn new(writer_id: u64, number: u32) -> Self {
        Self(writer_id >> 32 << 32 | u64::from(number))
    }

    /// Returns the chunk's number, if the writer with `writer_id` has sent it.
    pub fn find_number(self, writer_id: u64) -> Option<u32> {
        (self.0 >> 32 == writer_id >> 32).then_some(self.0 as u32)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Chunk<'a> {
    pub call_id: CallId,
    pub id: ChunkId,
    group: EncodedFrames<'a>,
}

impl<'a> Chunk<'a> {
    /// The length of the ids, which precede the group.
    pub const HEADER_BYTES: usize = size_of::<u128>() + size_of::<u64>();

    pub fn encode(call_id: CallId, id: ChunkId, frames: &[SentFrame]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(2 * Self::HEADER_BYTES + size_of_val(frames));
        bytes.extend_from_slice(call_id.to_u128().as_bytes());
        bytes.extend_from_slice(id.0.as_bytes());
        encode_frames(&[], frames, &mut bytes);
        bytes
    }

    /// Parses the first chunk of `bytes` and advances `bytes` past it.
    pub fn parse(bytes: &mut &'a [u8]) -> Option<Self> {
        let call_id = u128::read_from_bytes(bytes.split_off(..size_of::<u128>())?).ok()?;
        let id = u64::read_from_bytes(bytes.split_off(..size_of::<u64>())?).ok()?;
        Some(Self {
            call_id: CallId::from_u128(call_id),
            id: ChunkId(id),
            group: EncodedFrames::parse(bytes).filter(|group| group.frame_count() == 0)?,
        })
    }

    pub fn decode_frames(self) -> &'a [SentFrame] {
        self.group.decode_frames(|_| {})
    }
}
