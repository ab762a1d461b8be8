//! The frames of one call that a replica holds, in memory or evicted to its journal.

mod block_index;

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::ops::Range;

use bytes::Bytes;
use kiln_protocol::frame::{CallerFrame, SentFrame, slice_sent_frames};
use kiln_protocol::frame_codec::{EncodedFrames, encode_frames};
use kiln_store::compute_crc32c;
use zerocopy::IntoBytes;

use self::block_index::IndexState;
use crate::extent::{Backing, Extents};

/// Compaction ends a block once it has this many frames.
const BLOCK_FRAMES: u32 = 32;
const MAX_GROUP_FRAME_COUNT: usize = 16;
/// Evicted blocks are merged until they have this many frames.
pub(crate) const EVICTED_BLOCK_FRAMES: u32 = 256;

/// Consecutive frames, encoded as they were received.
///
/// The newest ones stay in the messages that carried them, and most are archived from there without
/// a copy. A message holds runs of many calls, so frames that stay longer are *compacted* into blocks.
#[derive(Clone, Default)]
pub(crate) struct FrameBuffer {
    range: Range<u32>,
    blocks: VecDeque<Block>,
    /// The frames from `shared_start` on.
    shared_groups: VecDeque<SharedGroup>,
    shared_start: u32,
    /// No frame from here on has ever been evicted.
    evicted_end: u32,
    index_state: IndexState,
}

#[derive(Clone)]
struct SharedGroup {
    bytes: Bytes,
    end_frame: u32,
    /// The journal's copy, if it has one.
    address: Option<NonZeroU64>,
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
    Resident(Bytes),
    Evicted {
        checksum: u32,
    },
    /// Always the first block. Its extents hold the list of the evicted blocks that it replaces.
    EvictedIndex {
        checksum: u32,
        /// Where the first frames are.
        first_address: u64,
    },
}

impl Block {
    fn get_bytes(&self) -> Option<&Bytes> {
        match &self.content {
            Content::Resident(bytes) => Some(bytes),
            Content::Evicted { .. } | Content::EvictedIndex { .. } => None,
        }
    }
}

impl FrameBuffer {
    pub fn starting_at(first_frame: u32) -> Self {
        Self {
            range: first_frame..first_frame,
            shared_start: first_frame,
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

    /// Appends all but the first `skipped_count` frames of `group`, which is part of `message`, and
    /// which the journal has at `address`.
    #[inline]
    pub fn push_group(
        &mut self,
        group: EncodedFrames<'_>,
        message: &Bytes,
        skipped_count: u32,
        address: Option<u64>,
    ) {
        if skipped_count >= group.frame_count() {
            return;
        }
        if skipped_count == 0 {
            self.push_encoded(
                message.slice_ref(group.as_bytes()),
                group.frame_count(),
                address,
            );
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
        for group in frames.chunks(MAX_GROUP_FRAME_COUNT) {
            let mut encoded = Vec::new();
            let range = self.range.end..self.range.end + group.len() as u32;
            encode_frames(group, slice_sent_frames(sent_frames, range), &mut encoded);
            self.push_encoded(encoded.into(), group.len() as u32, None);
        }
    }

    #[inline]
    fn push_encoded(&mut self, bytes: Bytes, frame_count: u32, address: Option<u64>) {
        self.range.end += frame_count;
        self.shared_groups.push_back(SharedGroup {
            bytes,
            end_frame: self.range.end,
            address: address.and_then(NonZeroU64::new),
        });
    }

    /// Copies the groups that end at or before `frame` out of their messages.
    pub fn compact_groups_before(&mut self, frame: u32) {
        while self.shared_start < frame {
            let is_included = |end_frame: &mut u32, group: &SharedGroup| {
                let start = std::mem::replace(end_frame, group.end_frame);
                (start < self.shared_start + BLOCK_FRAMES && group.end_frame <= frame).then_some(())
            };
            let group_count = self
                .shared_groups
                .iter()
                .scan(self.shared_start, is_included)
                .count();
            if group_count == 0 {
                return;
            }
            self.compact_groups(group_count);
        }
    }

    fn compact_groups(&mut self, group_count: usize) {
        let groups = self.shared_groups.range(..group_count);
        let mut bytes = Vec::with_capacity(groups.map(|group| group.bytes.len()).sum());
        let (start, mut extents) = (self.shared_start, Some(Extents::default()));
        for group in self.shared_groups.drain(..group_count) {
            bytes.extend_from_slice(&group.bytes);
            match (&mut extents, group.address) {
                (Some(extents), Some(address)) => extents.push(address.get(), group.bytes.len()),
                _ => extents = None,
            }
            self.shared_start = group.end_frame;
        }
        self.blocks.push_back(Block {
            range: start..self.shared_start,
            content: Content::Resident(bytes.into()),
            extents,
        });
    }

    /// Compacts all groups, and frees the spare capacity.
    pub fn shrink_to_fit(&mut self) {
        self.compact_groups_before(self.range.end);
        self.shared_groups.shrink_to_fit();
        self.blocks.shrink_to_fit();
    }

    /// Evicts the blocks whose last frames are in `range`, as far as `backing` allows.
    pub fn evict_blocks(&mut self, range: Range<u32>, backing: &mut impl Backing) {
        if range.end == self.range.end || range.end >= self.shared_start + BLOCK_FRAMES {
            self.compact_groups_before(range.end);
        }
        let mut index = self
            .blocks
            .partition_point(|block| block.range.end <= range.start);
        while let Some(block) = self
            .blocks
            .get_mut(index)
            .filter(|block| block.range.end <= range.end)
        {
            index += 1;
            let Content::Resident(bytes) = &block.content else {
                continue;
            };
            if !backing.secure(&mut block.extents, bytes) {
                continue;
            }
            self.evicted_end = self.evicted_end.max(block.range.end);
            index -= usize::from(self.evict_block(index - 1, backing.get_span_bytes()));
        }
        if range.end == self.range.end {
            self.shrink_to_fit();
        }
    }

    /// Returns whether the block was merged into its predecessor.
    fn evict_block(&mut self, index: usize, span_bytes: u64) -> bool {
        let block = self
            .blocks
            .remove(index)
            .expect("`index` is within the buffer");
        let (bytes, extents) = block
            .get_bytes()
            .zip(block.extents.as_ref())
            .expect("the block is resident and secured");
        if let Some(Block {
            range,
            content: Content::Evicted { checksum },
            extents: Some(merged_extents),
        }) = index.checked_sub(1).map(|index| &mut self.blocks[index])
            && range.len() < EVICTED_BLOCK_FRAMES as usize
            && merged_extents.get_first_address() / span_bytes
                == extents.get_first_address() / span_bytes
        {
            (range.end, *checksum) = (block.range.end, compute_crc32c(*checksum, bytes));
            merged_extents.append(extents);
            return true;
        }
        let content = Content::Evicted {
            checksum: compute_crc32c(0, bytes),
        };
        self.blocks.insert(index, Block { content, ..block });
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
        (self.blocks.iter())
            .take_while(move |block| end > 0 && block.range.start < end)
            .filter_map(move |block| match block.content {
                Content::Evicted { checksum } | Content::EvictedIndex { checksum, .. }
                    if range.start < block.range.end =>
                {
                    Some((block.range.start, checksum, block.extents.as_ref()?))
                }
                _ => None,
            })
    }

    /// Iterates over the frames and the first address of each evicted block that ends after `frame`.
    pub fn locate_evicted_blocks(&self, frame: u32) -> impl Iterator<Item = (Range<u32>, u64)> {
        let index = self
            .blocks
            .partition_point(|block| block.range.end <= frame);
        self.blocks.range(index..).filter_map(|block| {
            let address = match block.content {
                Content::Resident(_) => return None,
                Content::Evicted { .. } => block.extents.as_ref()?.get_first_address(),
                Content::EvictedIndex { first_address, .. } => first_address,
            };
            Some((block.range.clone(), address))
        })
    }

    pub fn has_resident_block_after(&self, frame: u32) -> bool {
        let mut blocks = self.blocks.iter();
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
            .blocks
            .partition_point(|block| block.range.start < first_frame);
        if let Content::EvictedIndex { .. } = self.blocks[index].content {
            return self.restore_index(&bytes);
        }
        self.blocks[index].content = Content::Resident(bytes);
    }

    /// Starts to load the memory that the next group will be written to.
    #[inline]
    pub fn prefetch_end(&self) {
        if let Some(group) = self.shared_groups.back() {
            let next = std::ptr::from_ref(group).wrapping_add(1);
            kiln_protocol::prefetch_bytes(next, size_of::<SharedGroup>());
        }
    }

    /// Drops the frames from `end` on. `end` must be within the buffer, and at least `evicted_end`.
    pub fn truncate(&mut self, end: u32) {
        while self.range.end > end {
            let (start, bytes) = if let Some(group) = self.shared_groups.pop_back() {
                let previous = self.shared_groups.back();
                (
                    previous.map_or(self.shared_start, |group| group.end_frame),
                    group.bytes,
                )
            } else {
                let block = self.blocks.pop_back().expect("`end` is within the buffer");
                self.shared_start = block.range.start;
                let bytes = block.get_bytes().expect("`end` is at least `evicted_end`");
                (block.range.start, bytes.clone())
            };
            self.range.end = start;
            let (frames, sent_frames) = decode_range(&bytes, start, &(0..end));
            self.extend(&frames, &sent_frames);
        }
    }

    /// Drops the blocks and groups that end at or before `frame`.
    pub fn drop_frames_before(&mut self, frame: u32) {
        while let Some(block) = self.blocks.pop_front_if(|block| block.range.end <= frame) {
            self.range.start = block.range.end;
        }
        while let Some(group) = self
            .shared_groups
            .pop_front_if(|group| group.end_frame <= frame)
        {
            (self.range.start, self.shared_start) = (group.end_frame, group.end_frame);
        }
    }

    /// Returns the encoded frames of `range`, which must be resident, in pieces.
    pub fn share_range(&self, range: Range<u32>) -> Vec<Bytes> {
        let share_piece = |(piece_range, bytes): (Range<u32>, &Bytes)| {
            if range.start <= piece_range.start && piece_range.end <= range.end {
                bytes.clone()
            } else {
                slice_block(bytes, piece_range.start, &range)
            }
        };
        self.iter_pieces(&range).map(share_piece).collect()
    }

    /// Returns the frames of `range`, which must be resident, as an array of [`CallerFrame`].
    pub fn copy_range(&self, range: Range<u32>) -> Bytes {
        let mut packed_frames = Vec::with_capacity(range.len() * size_of::<CallerFrame>());
        for (block_range, block) in self.iter_pieces(&range) {
            packed_frames.extend(decode_range(block, block_range.start, &range).0.as_bytes());
        }
        packed_frames.into()
    }

    /// Like [`Self::copy_range`], for the agent frames that are stored with those frames.
    pub fn copy_sent_frames(&self, range: Range<u32>) -> Vec<SentFrame> {
        (self.iter_pieces(&range))
            .flat_map(|(block_range, block)| decode_range(block, block_range.start, &range).1)
            .collect()
    }

    /// Iterates over the blocks and groups that overlap `range`.
    fn iter_pieces(&self, range: &Range<u32>) -> impl Iterator<Item = (Range<u32>, &Bytes)> {
        let blocks = (self.blocks.iter()).map(|block| (block.range.clone(), block.get_bytes()));
        let groups = self
            .shared_groups
            .iter()
            .scan(self.shared_start, |end, group| {
                let start = std::mem::replace(end, group.end_frame);
                Some((start..group.end_frame, Some(&group.bytes)))
            });
        (blocks.chain(groups))
            .take_while(|(piece_range, _)| piece_range.start.max(range.start) < range.end)
            .filter(|(piece_range, _)| range.start < piece_range.end)
            .map(|(piece_range, bytes)| (piece_range, bytes.expect("`range` is resident")))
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
    fn message_is_shared_until_its_group_is_compacted() {
        let (mut buffer, mut encoded) = (FrameBuffer::default(), Vec::new());
        encode_frames(&[CallerFrame::new_zeroed(); 4], &[], &mut encoded);
        let message = Bytes::from(encoded);
        let group = EncodedFrames::parse(&mut &message[..]).unwrap();
        buffer.push_group(group, &message, 0, None);
        buffer.compact_groups_before(3);
        assert!(!message.is_unique());
        buffer.compact_groups_before(4);
        assert!(message.is_unique());
        assert_eq!(buffer.share_range(0..4), [message]);
    }

    #[test]
    fn random_operations_match_a_flat_vector() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut buffer = FrameBuffer::default();
        let (mut expected, mut journal) = (Vec::new(), Vec::new());
        for _ in 0..2000 {
            let frame = rng.random_range(buffer.start()..=buffer.end());
            match rng.random_range(0..8) {
                0 if frame >= buffer.evicted_end() => {
                    buffer.truncate(frame);
                    expected.truncate(frame as usize);
                }
                1 => buffer.drop_frames_before(frame),
                3 => buffer.compact_groups_before(frame),
                2 => buffer.evict_blocks(buffer.start()..frame, &mut journal),
                _ => {
                    let mut frames = vec![CallerFrame::new_zeroed(); rng.random_range(0..70)];
                    rng.fill(frames.as_mut_bytes());
                    let (mut encoded, skipped_count) =
                        (Vec::new(), rng.random_range(0..3).min(buffer.end()));
                    let start = buffer.end().saturating_sub(skipped_count);
                    let sent_frames = build_sent_frames(start..start + frames.len() as u32);
                    encode_frames(&frames, &sent_frames, &mut encoded);
                    let encoded = Bytes::from(encoded);
                    let group = EncodedFrames::parse(&mut &encoded[..]).unwrap();
                    buffer.push_group(group, &encoded, skipped_count, Some(journal.len() as u64));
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
            assert_eq!(buffer.copy_sent_frames(frame..end), sent_frames);
            assert_eq!(
                decode_range(&shared, frame, &(0..u32::MAX)),
                (expected.to_vec(), sent_frames)
            );
        }
    }
}
