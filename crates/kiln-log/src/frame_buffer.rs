//! The frames of one call that a replica holds, in memory or evicted to its journal.

mod block_index;

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use kiln_protocol::frame::{CallerFrame, SentFrame, slice_sent_frames};
use kiln_protocol::frame_codec::{EncodedFrames, encode_frames};
use kiln_store::compute_crc32c;
use zerocopy::IntoBytes;

use self::block_index::IndexState;
use crate::extent::{Backing, Extents};

/// Twelve runs of four frames. A larger group gets a block of its own size.
const BLOCK_BYTES: usize = 8 << 10;
const MAX_GROUP_FRAME_COUNT: usize = 16;
/// Evicted blocks are merged until they have this many frames.
pub(crate) const EVICTED_BLOCK_FRAMES: u32 = 256;

/// Consecutive frames, encoded as they were received. Full blocks are shared with the archive
/// thread without a copy.
#[derive(Clone, Default)]
pub(crate) struct FrameBuffer {
    range: Range<u32>,
    open_block: Vec<u8>,
    open_block_start: u32,
    /// The journal's copies of the groups in `open_block`, as far as it has them.
    open_extents: Extents,
    full_blocks: VecDeque<Block>,
    /// No frame from here on has ever been evicted.
    evicted_end: u32,
    index_state: IndexState,
}

#[derive(Clone)]
struct Block {
    range: Range<u32>,
    content: Content,
    /// The journal's copy of the content.
    extents: Option<Extents>,
}

#[derive(Clone)]
enum Content {
    Resident {
        byte_count: u32,
        /// Padded to its capacity, so that `Bytes` allocates no reference count until it is shared.
        padded_bytes: Bytes,
    },
    Evicted {
        checksum: u32,
    },
    /// The only block. Its extents hold the list of the evicted blocks that it replaces.
    EvictedIndex {
        checksum: u32,
    },
}

impl Block {
    /// Returns the encoded frames and their owner.
    fn get_bytes(&self) -> Option<(&[u8], &Bytes)> {
        match &self.content {
            Content::Resident {
                byte_count,
                padded_bytes,
            } => Some((&padded_bytes[..*byte_count as usize], padded_bytes)),
            Content::Evicted { .. } | Content::EvictedIndex { .. } => None,
        }
    }
}

impl FrameBuffer {
    pub fn starting_at(first_frame: u32) -> Self {
        Self {
            range: first_frame..first_frame,
            open_block_start: first_frame,
            ..Self::default()
        }
    }

    pub fn start(&self) -> u32 {
        self.range.start
    }

    #[inline]
    pub fn end(&self) -> u32 {
        self.range.end
    }

    /// Appends all but the first `skipped_count` frames of `group`, which the journal has at `address`.
    #[inline]
    pub fn push_group(
        &mut self,
        group: EncodedFrames<'_>,
        skipped_count: u32,
        address: Option<u64>,
    ) {
        if skipped_count >= group.frame_count() {
            return;
        }
        if skipped_count == 0 {
            self.push_encoded(group.as_bytes(), group.frame_count());
            if let Some(address) = address {
                self.open_extents.push(address, group.as_bytes().len());
            }
        } else {
            let start = self.range.end;
            let (frames, sent_frames) = decode_range(
                group.as_bytes(),
                start.saturating_sub(skipped_count),
                &(start.max(skipped_count)..u32::MAX),
            );
            self.extend(&frames, &sent_frames);
        }
    }

    /// Appends `frames`, and those of `sent_frames` that are stored with them.
    pub fn extend(&mut self, frames: &[CallerFrame], sent_frames: &[SentFrame]) {
        let mut encoded = Vec::new();
        for group in frames.chunks(MAX_GROUP_FRAME_COUNT) {
            encoded.clear();
            let range = self.range.end..self.range.end + group.len() as u32;
            encode_frames(group, slice_sent_frames(sent_frames, range), &mut encoded);
            self.push_encoded(&encoded, group.len() as u32);
        }
    }

    #[inline]
    fn push_encoded(&mut self, encoded: &[u8], frame_count: u32) {
        if self.open_block.len() + encoded.len() > self.open_block.capacity() {
            self.close_block();
            self.open_block
                .reserve_exact(BLOCK_BYTES.max(encoded.len()));
        }
        self.open_block.extend_from_slice(encoded);
        self.range.end += frame_count;
    }

    fn close_block(&mut self) {
        let (mut block, extents) = (
            std::mem::take(&mut self.open_block),
            self.open_extents.take(),
        );
        if !block.is_empty() {
            let byte_count = block.len();
            let journal_byte_count: usize = extents.iter_ranges().map(|(_, length)| length).sum();
            block.resize(block.capacity(), 0);
            self.full_blocks.push_back(Block {
                range: self.open_block_start..self.range.end,
                content: Content::Resident {
                    byte_count: byte_count as u32,
                    padded_bytes: block.into(),
                },
                extents: (journal_byte_count == byte_count).then_some(extents),
            });
            self.open_block_start = self.range.end;
        }
    }

    /// Evicts the blocks whose last frames are in `range`, as far as `backing` allows.
    pub fn evict_blocks(&mut self, range: Range<u32>, backing: &mut impl Backing) {
        if range.end == self.range.end {
            self.close_block();
        }
        let mut index = self
            .full_blocks
            .partition_point(|block| block.range.end <= range.start);
        while let Some(block) = self
            .full_blocks
            .get_mut(index)
            .filter(|block| block.range.end <= range.end)
        {
            index += 1;
            let Content::Resident {
                byte_count,
                padded_bytes,
            } = &block.content
            else {
                continue;
            };
            if !backing.secure(&mut block.extents, &padded_bytes[..*byte_count as usize]) {
                continue;
            }
            self.evicted_end = self.evicted_end.max(block.range.end);
            index -= usize::from(self.evict_block(index - 1));
        }
        if range.end == self.range.end {
            self.full_blocks.shrink_to_fit();
        }
    }

    /// Returns whether the block was merged into its predecessor.
    fn evict_block(&mut self, index: usize) -> bool {
        let block = self
            .full_blocks
            .remove(index)
            .expect("`index` is within the buffer");
        let ((bytes, _), extents) = block
            .get_bytes()
            .zip(block.extents.as_ref())
            .expect("the block is resident and secured");
        if let Some(Block {
            range,
            content: Content::Evicted { checksum },
            extents: Some(merged_extents),
        }) = index
            .checked_sub(1)
            .map(|index| &mut self.full_blocks[index])
            && range.len() < EVICTED_BLOCK_FRAMES as usize
        {
            (range.end, *checksum) = (block.range.end, compute_crc32c(*checksum, bytes));
            merged_extents.append(extents);
            return true;
        }
        let content = Content::Evicted {
            checksum: compute_crc32c(0, bytes),
        };
        self.full_blocks.insert(index, Block { content, ..block });
        false
    }

    /// The first frame of the part of the buffer that has never been evicted.
    pub fn evicted_end(&self) -> u32 {
        self.evicted_end.max(self.range.start)
    }

    /// Iterates over the first frame, the checksum and the extents of each evicted block in `range`.
    pub fn iter_evicted(&self, range: Range<u32>) -> impl Iterator<Item = (u32, u32, &Extents)> {
        let end = if range.is_empty() {
            0
        } else {
            range.end.min(self.evicted_end)
        };
        (self.full_blocks.iter())
            .take_while(move |block| end > 0 && block.range.start < end)
            .filter_map(move |block| match block.content {
                Content::Evicted { checksum } | Content::EvictedIndex { checksum }
                    if range.start < block.range.end =>
                {
                    Some((block.range.start, checksum, block.extents.as_ref()?))
                }
                _ => None,
            })
    }

    pub fn has_resident_block_after(&self, frame: u32) -> bool {
        let mut blocks = self.full_blocks.iter();
        blocks.any(|block| block.range.end > frame && block.get_bytes().is_some())
    }

    /// Returns the part of `range` before its first evicted frame.
    pub fn find_resident_prefix(&self, range: Range<u32>) -> Range<u32> {
        let first_evicted = self.iter_evicted(range.clone()).next();
        range.start..first_evicted.map_or(range.end, |(start, ..)| start.max(range.start))
    }

    /// Makes the evicted block that starts at `first_frame` resident, or expands an evicted index.
    pub fn restore_block(&mut self, first_frame: u32, bytes: Bytes) {
        let index = self
            .full_blocks
            .partition_point(|block| block.range.start < first_frame);
        if let Content::EvictedIndex { .. } = self.full_blocks[index].content {
            return self.restore_index(&bytes);
        }
        self.full_blocks[index].content = Content::Resident {
            byte_count: bytes.len() as u32,
            padded_bytes: bytes,
        };
    }

    /// Starts to load the memory that `group` will be written to.
    #[inline]
    pub fn prefetch_end(&self, group: &EncodedFrames<'_>) {
        let free_bytes = self.open_block.capacity() - self.open_block.len();
        let byte_count = group.as_bytes().len().min(free_bytes);
        kiln_protocol::prefetch_bytes(self.open_block.as_ptr_range().end, byte_count);
        self.open_extents.prefetch_end();
    }

    /// Drops the frames from `end` on. `end` must be within the buffer, and at least `evicted_end`.
    pub fn truncate(&mut self, end: u32) {
        if end == self.range.end {
            return;
        }
        while let Some(block) = self.full_blocks.pop_back_if(|block| block.range.end > end) {
            self.open_block_start = block.range.start;
            self.open_block = block
                .get_bytes()
                .expect("`end` is at least `evicted_end`")
                .0
                .to_vec();
        }
        let (frames, sent_frames) =
            decode_range(&self.open_block, self.open_block_start, &(0..end));
        self.open_block.clear();
        self.open_extents.take();
        self.range.end = self.open_block_start;
        self.extend(&frames, &sent_frames);
    }

    /// Drops the full blocks that end at or before `frame`.
    pub fn drop_blocks_before(&mut self, frame: u32) {
        while let Some(block) = self
            .full_blocks
            .pop_front_if(|block| block.range.end <= frame)
        {
            self.range.start = block.range.end;
        }
    }

    /// Returns the encoded frames of `range`, which must be resident, in blocks.
    pub fn share_range(&self, range: Range<u32>) -> Vec<Bytes> {
        let blocks = self
            .iter_blocks(&range)
            .map(|(block_range, block, shared)| match shared {
                Some(shared)
                    if range.start <= block_range.start && block_range.end <= range.end =>
                {
                    shared.slice(..block.len())
                }
                _ => slice_block(block, block_range.start, &range),
            });
        blocks.collect()
    }

    /// Returns the frames of `range`, which must be resident, as an array of [`CallerFrame`].
    pub fn copy_range(&self, range: Range<u32>) -> Bytes {
        let mut packed_frames = Vec::with_capacity(range.len() * size_of::<CallerFrame>());
        for (block_range, block, _) in self.iter_blocks(&range) {
            packed_frames.extend(decode_range(block, block_range.start, &range).0.as_bytes());
        }
        packed_frames.into()
    }

    /// Like [`Self::copy_range`], for the array of [`SentFrame`] that is stored with those frames.
    pub fn copy_sent_frames(&self, range: Range<u32>) -> Bytes {
        let mut packed_frames = Vec::new();
        for (block_range, block, _) in self.iter_blocks(&range) {
            packed_frames.extend(decode_range(block, block_range.start, &range).1.as_bytes());
        }
        packed_frames.into()
    }

    /// Iterates over the blocks that overlap `range`. The last item of a full block is its owner.
    fn iter_blocks(
        &self,
        range: &Range<u32>,
    ) -> impl Iterator<Item = (Range<u32>, &[u8], Option<&Bytes>)> {
        let overlaps = |other: &Range<u32>| other.start.max(range.start) < other.end.min(range.end);
        let open_range = self.open_block_start..self.range.end;
        let open_block = overlaps(&open_range).then_some((open_range, &self.open_block[..], None));
        (self.full_blocks.iter())
            .filter(move |block| overlaps(&block.range))
            .map(|block| {
                let (bytes, owner) = block.get_bytes().expect("`range` is resident");
                (block.range.clone(), bytes, Some(owner))
            })
            .chain(open_block)
    }
}

/// Iterates over the groups of `block` that overlap `range`, each with its own range.
fn iter_overlapping_groups<'a>(
    block: &'a [u8],
    block_start: u32,
    range: &Range<u32>,
) -> impl Iterator<Item = (Range<u32>, EncodedFrames<'a>)> {
    EncodedFrames::iter_groups(block)
        .scan(block_start, |end, group| {
            let start = std::mem::replace(end, *end + group.frame_count());
            (start < range.end).then_some((start..*end, group))
        })
        .filter(|(group_range, _)| range.start < group_range.end)
}

fn decode_range(
    block: &[u8],
    block_start: u32,
    range: &Range<u32>,
) -> (Vec<CallerFrame>, Vec<SentFrame>) {
    let (mut frames, mut sent_frames) = (Vec::new(), Vec::new());
    for (mut indexes, group) in iter_overlapping_groups(block, block_start, range) {
        let attached_frames = group.decode_frames(|frame| {
            if indexes.next().is_some_and(|index| range.contains(&index)) {
                frames.push(*frame);
            }
        });
        sent_frames.extend_from_slice(slice_sent_frames(attached_frames, range.clone()));
    }
    (frames, sent_frames)
}

/// Copies the frames of `block` that are in `range`. Only a group that is cut is encoded again.
fn slice_block(block: &[u8], block_start: u32, range: &Range<u32>) -> Bytes {
    let mut encoded = Vec::with_capacity(block.len());
    for (group_range, group) in iter_overlapping_groups(block, block_start, range) {
        if range.start <= group_range.start && group_range.end <= range.end {
            encoded.extend_from_slice(group.as_bytes());
        } else {
            let (frames, sent_frames) = decode_range(group.as_bytes(), group_range.start, range);
            encode_frames(&frames, &sent_frames, &mut encoded);
        }
    }
    encoded.into()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use zerocopy::FromZeros;

    use super::*;

    /// A journal whose addresses are offsets.
    impl Backing for Vec<u8> {
        fn secure(&mut self, extents: &mut Option<Extents>, bytes: &[u8]) -> bool {
            extents.get_or_insert_with(|| {
                self.extend(bytes);
                Extents::from_range((self.len() - bytes.len()) as u64, bytes.len())
            });
            true
        }
    }

    /// Returns up to two agent frames for each caller frame in `range`.
    fn build_sent_frames(range: Range<u32>) -> Vec<SentFrame> {
        let build_frames = |caller_index| {
            (0..caller_index % 3).map(move |index| SentFrame {
                caller_index,
                index,
                ..SentFrame::new_zeroed()
            })
        };
        range.flat_map(build_frames).collect()
    }

    #[test]
    fn random_operations_match_a_flat_vector() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut buffer = FrameBuffer::default();
        let (mut expected, mut journal) = (Vec::new(), Vec::new());
        for _ in 0..2000 {
            let frame = rng.random_range(buffer.start()..=buffer.end());
            match rng.random_range(0..7) {
                0 if frame >= buffer.evicted_end() => {
                    buffer.truncate(frame);
                    expected.truncate(frame as usize);
                }
                1 => buffer.drop_blocks_before(frame),
                2 => buffer.evict_blocks(buffer.start()..frame, &mut journal),
                _ => {
                    let mut frames = vec![CallerFrame::new_zeroed(); rng.random_range(0..70)];
                    rng.fill(frames.as_mut_bytes());
                    let (mut encoded, skipped_count) =
                        (Vec::new(), rng.random_range(0..3).min(buffer.end()));
                    let start = buffer.end().saturating_sub(skipped_count);
                    let sent_frames = build_sent_frames(start..start + frames.len() as u32);
                    encode_frames(&frames, &sent_frames, &mut encoded);
                    let group = EncodedFrames::parse(&mut &encoded[..]).unwrap();
                    buffer.push_group(group, skipped_count, Some(journal.len() as u64));
                    journal.extend(&encoded);
                    expected.extend(frames.into_iter().skip(skipped_count as usize));
                }
            }
            assert_eq!(buffer.end() as usize, expected.len());
            let end = rng.random_range(frame..=buffer.end());
            let evicted = buffer
                .iter_evicted(frame..end)
                .map(|(start, checksum, extents)| {
                    let ranges = extents.iter_ranges();
                    let bytes: Bytes = ranges
                        .flat_map(|(address, length)| &journal[address as usize..][..length])
                        .copied()
                        .collect();
                    assert_eq!(compute_crc32c(0, &bytes), checksum);
                    (start, bytes)
                });
            for (start, bytes) in evicted.collect::<Vec<_>>() {
                buffer.restore_block(start, bytes);
            }
            let expected = &expected[frame as usize..end as usize];
            assert_eq!(buffer.copy_range(frame..end), expected.as_bytes());
            let shared = buffer.share_range(frame..end).concat();
            let sent_frames = build_sent_frames(frame..end);
            assert_eq!(buffer.copy_sent_frames(frame..end), sent_frames.as_bytes());
            assert_eq!(
                decode_range(&shared, frame, &(0..u32::MAX)),
                (expected.to_vec(), sent_frames)
            );
        }
    }
}
