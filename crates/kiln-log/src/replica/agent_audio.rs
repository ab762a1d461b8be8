//! The chunks of agent audio that a replica holds in memory until a part of their call has them.

use bytes::Bytes;
use kiln_protocol::Timestamp;

use super::Replica;
use crate::ProtocolError;
use crate::chunk::{Chunk, ChunkId, MAX_CHUNK_AGE};
use crate::wire::{ArchivedChunks, Body};

/// How many part intervals a writer waits for a chunk's part.
const TIMEOUT_INTERVALS: u64 = 3;

struct HeldChunk {
    id: ChunkId,
    /// An encoded [`Chunk`].
    bytes: Bytes,
    received_at: Timestamp,
    is_copied: bool,
}

/// The chunks of one call, oldest first.
#[derive(Default)]
pub(super) struct HeldChunks(Vec<HeldChunk>);

impl HeldChunks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter_ids(&self) -> impl ExactSizeIterator<Item = u64> {
        self.0.iter().map(|chunk| chunk.id.0)
    }

    pub fn iter_groups(&self) -> impl Iterator<Item = Bytes> {
        (self.0.iter()).map(|chunk| chunk.bytes.slice(Chunk::HEADER_BYTES..))
    }

    pub fn encode(&self) -> Bytes {
        let chunks = Vec::from_iter(self.0.iter().map(|chunk| &chunk.bytes[..]));
        chunks.concat().into()
    }

    pub fn remove_chunks(&mut self, ids: &[u64]) {
        self.0.retain(|chunk| !ids.contains(&chunk.id.0));
    }

    /// Copies the chunks out of their messages, and drops those that their writer has given up. A
    /// closed call keeps them, because its writer can attach them to no frame.
    pub fn compact(&mut self, is_closed: bool, now: Timestamp) {
        (self.0).retain(|chunk| is_closed || now < chunk.received_at + MAX_CHUNK_AGE);
        self.0.shrink_to_fit();
        for chunk in self.0.iter_mut().filter(|chunk| !chunk.is_copied) {
            (chunk.bytes, chunk.is_copied) = (Bytes::copy_from_slice(&chunk.bytes), true);
        }
    }
}

impl Replica {
    /// Any term may add agent audio, because the caller's frames say what was played.
    pub(super) fn handle_agent_audio(
        &mut self,
        message: &Bytes,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        let mut remaining = &message[..];
        while !remaining.is_empty() {
            let start = message.len() - remaining.len();
            let chunk = Chunk::parse(&mut remaining).ok_or(ProtocolError::Malformed("chunk"))?;
            if let Some(HeldChunks(chunks)) =
                (self.calls.get_mut(&chunk.call_id)).map(|call| &mut call.chunks)
                && chunks.iter().all(|held| held.id != chunk.id)
            {
                chunks.push(HeldChunk {
                    id: chunk.id,
                    bytes: message.slice(start..message.len() - remaining.len()),
                    received_at: now,
                    is_copied: false,
                });
            }
        }
        Ok(())
    }

    /// Tells each writer which of its chunks are among `chunk_ids`.
    pub(super) fn confirm_chunks(&mut self, chunk_ids: &[u64]) {
        for (connection, writer_id) in self.writers.iter_writer_ids() {
            let ids = chunk_ids.iter().map(|&id| ChunkId(id));
            let numbers = Vec::from_iter(ids.filter_map(|id| id.find_number(writer_id)));
            if !numbers.is_empty() {
                (self.outbox)
                    .send_control(connection, Body::ArchivedChunks(ArchivedChunks { numbers }));
            }
        }
    }

    /// Returns whether the writer of one of `chunks` is disconnected, and so cannot repeat it.
    pub(super) fn has_orphaned_chunk(&self, chunks: &HeldChunks) -> bool {
        chunks.0.iter().any(|chunk| {
            (self.writers.iter_writer_ids())
                .all(|(_, writer_id)| chunk.id.find_number(writer_id).is_none())
        })
    }

    /// Returns how long a writer waits for a chunk's part, or 0 if that would be in vain.
    pub(super) fn compute_agent_audio_timeout_ms(&self) -> u32 {
        let timeout_ms = self.settings.part_interval_ms * TIMEOUT_INTERVALS;
        let is_timely =
            !self.archiver.is_stalled() && u128::from(timeout_ms) < MAX_CHUNK_AGE.as_millis();
        if is_timely { timeout_ms as u32 } else { 0 }
    }
}
