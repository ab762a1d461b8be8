//! Packs: an index, followed by the encoded frames of many calls.

use std::io::Read;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use kiln_protocol::frame::{CallerFrame, SILENCE, SentFrame, parse_packed};
use kiln_protocol::frame_codec::{EncodedFrames, encode_frames};
use kiln_protocol::{CallId, FRAME_DURATION, prefetch_bytes};
use kiln_store::compute_crc32c;
use object_store::path::Path;
use prost::Message;
use zerocopy::{FromZeros, IntoBytes};

use crate::envelope::{
    HEADER_BYTES, build_corrupt_error, decode_envelope, encode_envelope, parse_header,
    retry_corrupt, slice_verified,
};
use crate::{Archive, Error, ObjectId};

pub(crate) const PACKS: &str = "packs";
/// Blocks are scattered over the messages of several seconds, so each is loaded this many blocks ahead.
const PREFETCH_DISTANCE: usize = 4;
/// The processor detects the rest of a longer block by itself.
const PREFETCH_BYTES: usize = 2048;

/// Consecutive frames of one call, to be stored in a pack.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PackPart {
    /// The call.
    pub call_id: CallId,
    /// Lets an erasure by caller find the audio of a call whose manifest a restore has lost.
    pub caller_number: Option<String>,
    /// Index in the call of the first frame.
    pub first_frame: u32,
    /// The number of frames in `blocks`.
    pub frame_count: u32,
    /// Output of [`encode_frames`].
    pub blocks: Vec<Bytes>,
}

impl PackPart {
    /// Encodes `frames`.
    pub fn from_frames(call_id: CallId, first_frame: u32, frames: &[CallerFrame]) -> Self {
        let mut block = Vec::new();
        encode_frames(frames, &[], &mut block);
        Self {
            call_id,
            caller_number: None,
            first_frame,
            frame_count: frames.len() as u32,
            blocks: vec![block.into()],
        }
    }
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
    /// CRC-32C of the encoded frames.
    #[prost(fixed32, required, tag = 5)]
    pub checksum: u32,
    /// Length of the encoded frames.
    #[prost(fixed32, required, tag = 6)]
    pub byte_count: u32,
}

impl AudioPart {
    /// Returns the path of the pack.
    pub fn build_pack_path(&self) -> Path {
        self.pack_id.to_path(PACKS)
    }

    /// The index after the last frame.
    pub fn end_frame(&self) -> u32 {
        self.first_frame.saturating_add(self.frame_count)
    }

    pub(crate) fn byte_range(&self) -> Range<usize> {
        self.offset as usize..self.offset as usize + self.byte_count as usize
    }
}

/// Frames of one call, of which some may have been lost from the archive.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recording {
    /// Every frame. Those in `gaps` are silent and flagged [`CallerFrame::LOST`].
    pub frames: Vec<CallerFrame>,
    /// The indexes in the call of the frames that could not be read, with the cause.
    pub gaps: Vec<(Range<u32>, Error)>,
    /// The number of lost frames at the end of `frames`.
    trailing_gap_length: usize,
}

impl Recording {
    /// Appends an array of [`CallerFrame`]. The lost frames before it get its numbering.
    pub fn push_frames(&mut self, packed_frames: &[u8]) {
        let frames: &[CallerFrame] =
            parse_packed(packed_frames).expect("`packed_frames` holds whole frames");
        let Some(next) = frames.first() else { return };
        let gap_length = std::mem::take(&mut self.trailing_gap_length);
        for (frame, distance) in self.frames.iter_mut().rev().take(gap_length).zip(1..) {
            frame.leg = next.leg;
            frame.sequence = next.sequence.saturating_sub(distance);
            frame.client_clock_us = next
                .client_clock_us
                .saturating_sub((FRAME_DURATION * distance).as_micros() as u64);
        }
        self.frames.extend(frames);
    }

    fn push_gap(&mut self, range: Range<u32>, error: Error) {
        let previous = self
            .frames
            .last()
            .copied()
            .unwrap_or_else(CallerFrame::new_zeroed);
        let frame = CallerFrame {
            flags: CallerFrame::LOST,
            keypad: 0,
            audio: SILENCE,
            ..previous
        };
        self.frames.extend(range.clone().map(|_| frame));
        self.trailing_gap_length += range.len();
        self.gaps.push((range, error));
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
    #[prost(string, optional, tag = 3)]
    pub caller_number: Option<String>,
}

impl Archive {
    /// Stores `parts` as a new pack, and returns a reference to each, in the same order.
    ///
    /// # Panics
    /// If the pack exceeds 4 GiB.
    pub fn put_pack(&self, parts: Vec<PackPart>) -> Result<Vec<AudioPart>, Error> {
        self.put_pack_as(self.generate_id(), parts)
    }

    pub(crate) fn put_empty_pack(&self, pack_id: ObjectId) -> Result<(), Error> {
        let content = encode_envelope(&PackIndex::default());
        self.put_object(&pack_id.to_path(PACKS), content.into())
    }

    pub(crate) fn put_pack_as(
        &self,
        pack_id: ObjectId,
        parts: Vec<PackPart>,
    ) -> Result<Vec<AudioPart>, Error> {
        let mut index = PackIndex {
            entries: parts
                .iter()
                .map(|part| build_entry(pack_id, part))
                .collect(),
        };
        // The fields that are set below have a fixed width, so the index keeps its length.
        let mut offset = HEADER_BYTES + index.encoded_len();
        let blocks = parts.iter().flat_map(|part| &part.blocks);
        let byte_count = offset + blocks.clone().map(Bytes::len).sum::<usize>();
        let mut later_blocks = blocks.skip(PREFETCH_DISTANCE);
        self.put_large_object(&pack_id.to_path(PACKS), byte_count, |writer| {
            writer.write_all(&vec![0; offset])?;
            for (IndexEntry { part, .. }, content) in index.entries.iter_mut().zip(&parts) {
                part.offset = u32::try_from(offset).expect("pack exceeds 4 GiB");
                for block in &content.blocks {
                    if let Some(later_block) = later_blocks.next() {
                        prefetch_bytes(later_block.as_ptr(), later_block.len().min(PREFETCH_BYTES));
                    }
                    writer.write_all(block)?;
                    part.checksum = compute_crc32c(part.checksum, block);
                    part.byte_count += block.len() as u32;
                }
                offset = part.byte_range().end;
            }
            Ok(encode_envelope(&index))
        })?;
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
            let mut decoded = Vec::new();
            retry_corrupt(|| {
                decode_part(
                    &path,
                    part,
                    &self.get_range(&path, part.byte_range())?,
                    &mut decoded,
                )
            })?;
            let end = frames.end.min(part.end_frame());
            let get_offset = |frame: u32| (frame - part.first_frame) as usize;
            output.extend_from_slice(decoded[get_offset(frames.start)..get_offset(end)].as_bytes());
            frames.start = end;
        }
        if frames.is_empty() {
            Ok(output.into())
        } else {
            Err(Error::MissingFrame(frames.start))
        }
    }

    /// Like [`Self::read_frames`], but a damaged or missing part costs only its own frames.
    pub fn read_recording(
        &self,
        parts: &[AudioPart],
        frames: Range<u32>,
    ) -> Result<Recording, Error> {
        let mut bounds = vec![frames.start, frames.end];
        bounds.extend(
            parts
                .iter()
                .map(AudioPart::end_frame)
                .filter(|end| frames.contains(end)),
        );
        bounds.sort_unstable();
        bounds.dedup();
        let ranges: Vec<_> = bounds.windows(2).map(|pair| pair[0]..pair[1]).collect();
        let results =
            self.map_concurrently(&ranges, |range| self.read_frames(parts, range.clone()));
        let mut recording = Recording::default();
        for (range, result) in ranges.into_iter().zip(results) {
            match result {
                Err(error) if error.is_data_loss() => recording.push_gap(range, error),
                result => recording.push_frames(&result?),
            }
        }
        Ok(recording)
    }

    /// Returns the agent frames in `parts`, except those that are damaged or missing.
    pub fn read_sent_frames(&self, parts: &[AudioPart]) -> Result<Vec<SentFrame>, Error> {
        let read_part = |part: &AudioPart| {
            let path = part.build_pack_path();
            retry_corrupt(|| {
                let content = self.get_range(&path, part.byte_range())?;
                slice_verified(&path, &content, 0..part.byte_count as usize, part.checksum)?;
                Ok(content)
            })
        };
        let mut frames = Vec::new();
        for result in self.map_concurrently(parts, read_part) {
            match result {
                Err(error) if error.is_data_loss() => {}
                result => EncodedFrames::iter_groups(&result?)
                    .for_each(|group| frames.extend_from_slice(group.decode_frames(|_| {}))),
            }
        }
        Ok(frames)
    }

    /// Returns the packs created within `unix_ms`, oldest first. A pack becomes visible when its
    /// write completes, which can be after a newer pack's.
    pub fn list_packs(&self, unix_ms: RangeInclusive<u64>) -> Result<Vec<ObjectId>, Error> {
        self.list_ids(PACKS, unix_ms)
    }

    /// Verifies and visits every part of a pack, with one sequential read. Retried writes can put
    /// the same frames in several packs.
    pub fn scan_pack(
        &self,
        pack_id: ObjectId,
        mut visit: impl FnMut(CallId, AudioPart, &[CallerFrame]),
    ) -> Result<(), Error> {
        let path = pack_id.to_path(PACKS);
        let mut reader = self.open_large_object(&path)?;
        let mut append_bytes = |byte_count: usize, buffer: &mut Vec<u8>| {
            reader.by_ref().take(byte_count as u64).read_to_end(buffer)
        };
        let (mut buffer, mut frames) = (Vec::new(), Vec::new());
        append_bytes(HEADER_BYTES, &mut buffer)?;
        let (mut offset, _) = parse_header(&path, &buffer)?;
        append_bytes(offset - HEADER_BYTES, &mut buffer)?;
        for IndexEntry { call_id, part, .. } in
            decode_envelope::<PackIndex>(&path, &buffer)?.entries
        {
            // Erased parts leave gaps.
            append_bytes(part.byte_range().start.saturating_sub(offset), &mut buffer)?;
            offset = part.byte_range().end;
            buffer.clear();
            append_bytes(part.byte_count as usize, &mut buffer)?;
            decode_part(&path, &part, &buffer, &mut frames)?;
            visit(call_id, part, &frames);
        }
        Ok(())
    }

    /// Like [`Self::delete_pack`], but in a directory a later pack overwrites the file, which is
    /// cheaper than allocating blocks. Until then the audio stays on the disk, so this is no erasure.
    pub fn recycle_pack(&self, pack_id: ObjectId) -> Result<(), Error> {
        self.recycle_large_object(&pack_id.to_path(PACKS))
    }

    /// Deletes a pack, and with it audio of every call that it holds.
    pub fn delete_pack(&self, pack_id: ObjectId) -> Result<(), Error> {
        self.delete_object(&pack_id.to_path(PACKS))
    }

    /// Reads only a pack's index: each part and the call that it belongs to.
    pub fn list_pack_parts(&self, pack_id: ObjectId) -> Result<Vec<(CallId, AudioPart)>, Error> {
        let entries = self.read_pack_index(pack_id)?.entries.into_iter();
        Ok(entries.map(|entry| (entry.call_id, entry.part)).collect())
    }

    /// Returns the call of each part of a pack, with its [`PackPart::caller_number`].
    pub fn list_pack_callers(
        &self,
        pack_id: ObjectId,
    ) -> Result<Vec<(CallId, Option<String>)>, Error> {
        let entries = self.read_pack_index(pack_id)?.entries.into_iter();
        Ok(entries
            .map(|entry| (entry.call_id, entry.caller_number))
            .collect())
    }

    fn read_pack_index(&self, pack_id: ObjectId) -> Result<PackIndex, Error> {
        let path = pack_id.to_path(PACKS);
        retry_corrupt(|| {
            let (length, _) = parse_header(&path, &self.get_range(&path, 0..HEADER_BYTES)?)?;
            decode_envelope(&path, &self.get_range(&path, 0..length)?)
        })
    }
}

/// Verifies `content` and replaces `frames` with its frames.
fn decode_part(
    path: &Path,
    part: &AudioPart,
    content: &[u8],
    frames: &mut Vec<CallerFrame>,
) -> Result<(), Error> {
    let mut content = slice_verified(path, content, 0..part.byte_count as usize, part.checksum)?;
    frames.clear();
    while let Some(group) = EncodedFrames::parse(&mut content) {
        group.decode_frames(|frame| frames.push(*frame));
    }
    if frames.len() != part.frame_count as usize {
        return Err(build_corrupt_error(path, "frame_count mismatch"));
    }
    Ok(())
}

fn build_entry(pack_id: ObjectId, part: &PackPart) -> IndexEntry {
    IndexEntry {
        call_id: part.call_id,
        caller_number: part.caller_number.clone(),
        part: AudioPart {
            pack_id,
            first_frame: part.first_frame,
            frame_count: part.frame_count,
            ..AudioPart::default()
        },
    }
}
