//! The frames of one call that a replica holds in memory.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::frame_codec::{EncodedFrames, encode_frames};
use zerocopy::IntoBytes;

/// Twelve runs of four frames. A larger group gets a block of its own size.
const BLOCK_BYTES: usize = 8 << 10;
const MAX_GROUP_FRAME_COUNT: usize = 16;

/// Consecutive frames, encoded as they were received. Full blocks are shared with the archive
/// thread without a copy.
#[derive(Default)]
pub(crate) struct FrameBuffer {
    range: Range<u32>,
    open_block: Vec<u8>,
    open_block_start: u32,
    full_blocks: VecDeque<Block>,
}

struct Block {
    range: Range<u32>,
    byte_count: usize,
    /// Padded to its capacity, so that `Bytes` allocates no reference count until it is shared.
    padded_bytes: Bytes,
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

    /// Appends all but the first `skipped_count` frames of `group`.
    #[inline]
    pub fn push_group(&mut self, group: EncodedFrames<'_>, skipped_count: u32) {
        if skipped_count >= group.frame_count() {
            return;
        }
        if skipped_count == 0 {
            self.push_encoded(group.as_bytes(), group.frame_count());
        } else {
            self.extend(&decode_range(
                group.as_bytes(),
                0,
                &(skipped_count..u32::MAX),
            ));
        }
    }

    pub fn extend(&mut self, frames: &[CallerFrame]) {
        let mut encoded = Vec::new();
        for group in frames.chunks(MAX_GROUP_FRAME_COUNT) {
            encoded.clear();
            encode_frames(group, &mut encoded);
            self.push_encoded(&encoded, group.len() as u32);
        }
    }

    #[inline]
    fn push_encoded(&mut self, encoded: &[u8], frame_count: u32) {
        if self.open_block.len() + encoded.len() > self.open_block.capacity() {
            let next_block = Vec::with_capacity(BLOCK_BYTES.max(encoded.len()));
            let mut block = std::mem::replace(&mut self.open_block, next_block);
            if !block.is_empty() {
                let byte_count = block.len();
                block.resize(block.capacity(), 0);
                self.full_blocks.push_back(Block {
                    range: self.open_block_start..self.range.end,
                    byte_count,
                    padded_bytes: block.into(),
                });
                self.open_block_start = self.range.end;
            }
        }
        self.open_block.extend_from_slice(encoded);
        self.range.end += frame_count;
    }

    /// Starts to load the memory that `group` will be written to.
    #[inline]
    pub fn prefetch_end(&self, group: &EncodedFrames<'_>) {
        let free_bytes = self.open_block.capacity() - self.open_block.len();
        let byte_count = group.as_bytes().len().min(free_bytes);
        kiln_protocol::prefetch_bytes(self.open_block.as_ptr_range().end, byte_count);
    }

    /// Drops the frames from `end` on. `end` must be within the buffer.
    pub fn truncate(&mut self, end: u32) {
        if end == self.range.end {
            return;
        }
        while let Some(block) = self.full_blocks.pop_back_if(|block| block.range.end > end) {
            self.open_block_start = block.range.start;
            self.open_block = block.padded_bytes[..block.byte_count].to_vec();
        }
        let frames = decode_range(&self.open_block, self.open_block_start, &(0..end));
        self.open_block.clear();
        self.range.end = self.open_block_start;
        self.extend(&frames);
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

    /// Returns the encoded frames of `range`, which must be within the buffer, in blocks.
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

    /// Returns the frames of `range` as an array of [`CallerFrame`].
    pub fn copy_range(&self, range: Range<u32>) -> Bytes {
        let mut packed_frames = Vec::with_capacity(range.len() * size_of::<CallerFrame>());
        for (block_range, block, _) in self.iter_blocks(&range) {
            packed_frames.extend(decode_range(block, block_range.start, &range).as_bytes());
        }
        packed_frames.into()
    }

    /// Iterates over the blocks that overlap `range`. The last item of a full block is its owner.
    fn iter_blocks(
        &self,
        range: &Range<u32>,
    ) -> impl Iterator<Item = (Range<u32>, &[u8], Option<&Bytes>)> {
        let full_blocks = self.full_blocks.iter();
        full_blocks
            .map(|block| {
                (
                    block.range.clone(),
                    &block.padded_bytes[..block.byte_count],
                    Some(&block.padded_bytes),
                )
            })
            .chain([(
                self.open_block_start..self.range.end,
                &self.open_block[..],
                None,
            )])
            .filter(|(block_range, ..)| {
                block_range.start < range.end && range.start < block_range.end
            })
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

fn decode_range(block: &[u8], block_start: u32, range: &Range<u32>) -> Vec<CallerFrame> {
    let mut frames = Vec::new();
    for (mut indexes, group) in iter_overlapping_groups(block, block_start, range) {
        group.decode_frames(|frame| {
            if indexes.next().is_some_and(|index| range.contains(&index)) {
                frames.push(*frame);
            }
        });
    }
    frames
}

/// Copies the frames of `block` that are in `range`. Only a group that is cut is encoded again.
fn slice_block(block: &[u8], block_start: u32, range: &Range<u32>) -> Bytes {
    let mut encoded = Vec::with_capacity(block.len());
    for (group_range, group) in iter_overlapping_groups(block, block_start, range) {
        if range.start <= group_range.start && group_range.end <= range.end {
            encoded.extend_from_slice(group.as_bytes());
        } else {
            encode_frames(
                &decode_range(group.as_bytes(), group_range.start, range),
                &mut encoded,
            );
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

    #[test]
    fn random_operations_match_a_flat_vector() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut buffer = FrameBuffer::default();
        let mut expected = Vec::new();
        for _ in 0..2000 {
            let frame = rng.random_range(buffer.start()..=buffer.end());
            match rng.random_range(0..4) {
                0 => {
                    buffer.truncate(frame);
                    expected.truncate(frame as usize);
                }
                1 => buffer.drop_blocks_before(frame),
                _ => {
                    let mut frames = vec![CallerFrame::new_zeroed(); rng.random_range(0..70)];
                    rng.fill(frames.as_mut_bytes());
                    let (mut encoded, skipped_count) = (Vec::new(), rng.random_range(0..3));
                    encode_frames(&frames, &mut encoded);
                    let group = EncodedFrames::parse(&mut &encoded[..]).unwrap();
                    buffer.push_group(group, skipped_count);
                    expected.extend(frames.into_iter().skip(skipped_count as usize));
                }
            }
            assert_eq!(buffer.end() as usize, expected.len());
            let end = rng.random_range(frame..=buffer.end());
            let expected = &expected[frame as usize..end as usize];
            assert_eq!(buffer.copy_range(frame..end), expected.as_bytes());
            let shared = buffer.share_range(frame..end).concat();
            assert_eq!(decode_range(&shared, 0, &(0..u32::MAX)), expected);
        }
    }
}
