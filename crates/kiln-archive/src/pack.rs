//! Packs: an index, followed by the packed frames of many calls.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use kiln_protocol::CallId;
use kiln_protocol::frame::CallerFrame;
use prost::Message;

use crate::envelope::{
    HEADER_BYTES, decode_envelope, encode_envelope, parse_header, slice_verified,
};
use crate::{Archive, Error, ObjectId};

pub(crate) const PACKS: &str = "packs";
const FRAME_SIZE: usize = size_of::<CallerFrame>();

/// Consecutive frames of one call, to be stored in a pack.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PackPart {
    /// The call.
    pub call_id: CallId,
    /// Index in the call of the first frame.
    pub first_frame: u32,
    /// Blocks whose concatenation is an array of [`CallerFrame`].
    pub frames: Vec<Bytes>,
}

/// Consecutive frames of one call, as read from a pack.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredPart {
    /// The call.
    pub call_id: CallId,
    /// Index in the call of the first frame.
    pub first_frame: u32,
    /// An array of [`CallerFrame`].
    pub frames: Bytes,
}

/// A reference to consecutive frames of one call in a pack.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Message)]
pub struct AudioPart {
    /// The pack.
    #[prost(message, required, tag = 1)]
    pub pack_id: ObjectId,
    /// Byte offset of the frames in the pack.
    #[prost(fixed32, required, tag = 2)]
    pub offset: u32,
    /// Index in the call of the first frame.
    #[prost(uint32, required, tag = 3)]
    pub first_frame: u32,
    /// Number of frames.
    #[prost(uint32, required, tag = 4)]
    pub frame_count: u32,
    /// CRC-32C of the frames.
    #[prost(fixed32, required, tag = 5)]
    pub checksum: u32,
}

impl AudioPart {
    /// The index after the last frame.
    pub fn end_frame(&self) -> u32 {
        self.first_frame.saturating_add(self.frame_count)
    }

    pub(crate) fn byte_range(&self) -> Range<usize> {
        self.offset as usize..self.offset as usize + self.frame_count as usize * FRAME_SIZE
    }
}

#[derive(Message)]
pub(crate) struct PackIndex {
    #[prost(message, repeated, tag = 1)]
    pub entries: Vec<IndexEntry>,
}

#[derive(Message)]
pub(crate) struct IndexEntry {
    #[prost(message, required, tag = 1)]
    pub call_id: CallId,
    #[prost(message, required, tag = 2)]
    pub part: AudioPart,
}

impl Archive {
    /// Stores `parts` as a new pack, and returns a reference to each, in the same order.
    ///
    /// # Panics
    /// If a part is not a whole number of frames, or the pack exceeds 4 GiB.
    pub fn put_pack(&self, parts: Vec<PackPart>) -> Result<Vec<AudioPart>, Error> {
        let pack_id = self.generate_id();
        let mut index = PackIndex {
            entries: parts
                .iter()
                .map(|part| build_entry(pack_id, part))
                .collect(),
        };
        // `offset` has a fixed width, so setting it does not change the index's length.
        let mut offset = HEADER_BYTES + index.encoded_len();
        for entry in &mut index.entries {
            entry.part.offset = u32::try_from(offset).expect("pack exceeds 4 GiB");
            offset = entry.part.byte_range().end;
        }
        let blocks = [encode_envelope(&index)]
            .into_iter()
            .chain(parts.into_iter().flat_map(|part| part.frames));
        self.put_large_object(&pack_id.to_path(PACKS), blocks.collect())?;
        Ok(index.entries.iter().map(|entry| entry.part).collect())
    }

    /// Returns `frames` of a call as an array of [`CallerFrame`]. `parts` are ordered by
    /// their ends and may overlap.
    pub fn read_frames(&self, parts: &[AudioPart], mut frames: Range<u32>) -> Result<Bytes, Error> {
        let mut output = Vec::new();
        for part in parts {
            if frames.is_empty() || !(part.first_frame..part.end_frame()).contains(&frames.start) {
                continue;
            }
            let path = part.pack_id.to_path(PACKS);
            let content = self.get_range(&path, part.byte_range())?;
            let content =
                slice_verified(&path, &content, 0..part.byte_range().len(), part.checksum)?;
            let end = frames.end.min(part.end_frame());
            let get_offset = |frame: u32| (frame - part.first_frame) as usize * FRAME_SIZE;
            output.extend_from_slice(&content[get_offset(frames.start)..get_offset(end)]);
            frames.start = end;
        }
        if frames.is_empty() {
            Ok(output.into())
        } else {
            Err(Error::MissingFrame(frames.start))
        }
    }

    /// Returns the packs created within `unix_ms`, oldest first. A pack becomes visible when its
    /// write completes, which can be after a newer pack's.
    pub fn list_packs(&self, unix_ms: RangeInclusive<u64>) -> Result<Vec<ObjectId>, Error> {
        self.list_ids(PACKS, unix_ms)
    }

    /// Reads and verifies every part of a pack, with one sequential read. Retried writes can put
    /// the same frames in several packs.
    pub fn read_pack(&self, pack_id: ObjectId) -> Result<Vec<StoredPart>, Error> {
        let path = pack_id.to_path(PACKS);
        let content = self.get_object(&path)?;
        let read_part = |IndexEntry { call_id, part }| {
            let frames = slice_verified(&path, &content, part.byte_range(), part.checksum)?;
            Ok(StoredPart {
                call_id,
                first_frame: part.first_frame,
                frames,
            })
        };
        decode_envelope::<PackIndex>(&path, &content)?
            .entries
            .into_iter()
            .map(read_part)
            .collect()
    }

    /// Deletes a pack, and with it audio of every call that it holds.
    pub fn delete_pack(&self, pack_id: ObjectId) -> Result<(), Error> {
        self.delete_object(&pack_id.to_path(PACKS))
    }

    /// Reads only a pack's index: each part and the call that it belongs to.
    pub fn list_pack_parts(&self, pack_id: ObjectId) -> Result<Vec<(CallId, AudioPart)>, Error> {
        let path = pack_id.to_path(PACKS);
        let (length, _) = parse_header(&path, &self.get_range(&path, 0..HEADER_BYTES)?)?;
        let index: PackIndex = decode_envelope(&path, &self.get_range(&path, 0..length)?)?;
        Ok(index
            .entries
            .iter()
            .map(|entry| (entry.call_id, entry.part))
            .collect())
    }
}

fn build_entry(pack_id: ObjectId, part: &PackPart) -> IndexEntry {
    let length: usize = part.frames.iter().map(Bytes::len).sum();
    assert!(
        length.is_multiple_of(FRAME_SIZE),
        "part of {length} bytes is not a whole number of frames"
    );
    let checksum = part
        .frames
        .iter()
        .fold(0, |checksum, block| crc32c::crc32c_append(checksum, block));
    let frame_count = (length / FRAME_SIZE) as u32;
    IndexEntry {
        call_id: part.call_id,
        part: AudioPart {
            pack_id,
            offset: 0,
            first_frame: part.first_frame,
            frame_count,
            checksum,
        },
    }
}
