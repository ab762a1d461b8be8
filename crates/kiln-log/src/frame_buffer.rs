//! The frames of one call that a replica holds in memory.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use kiln_protocol::frame::{CallerFrame, parse_packed};
use zerocopy::IntoBytes;

use crate::FRAME_SIZE;

const BLOCK_FRAMES: u32 = 32;
const BLOCK_BYTES: usize = BLOCK_FRAMES as usize * FRAME_SIZE;

/// About half a second of frames at 20,000 calls.
const MAX_FREE_BLOCKS: usize = 1 << 14;

thread_local! {
    /// Archived blocks are reused, which is cheaper than the allocator's merging of cold memory.
    static FREE_BLOCKS: RefCell<Vec<BytesMut>> = const { RefCell::new(Vec::new()) };
}

fn allocate_block() -> BytesMut {
    FREE_BLOCKS
        .with_borrow_mut(Vec::pop)
        .unwrap_or_else(|| BytesMut::with_capacity(BLOCK_BYTES))
}

/// Consecutive packed frames. Full blocks are shared with the archive thread without a copy.
#[derive(Default)]
pub(crate) struct FrameBuffer {
    range: Range<u32>,
    open_block: BytesMut,
    full_blocks: VecDeque<Bytes>,
}

impl FrameBuffer {
    pub fn starting_at(first_frame: u32) -> Self {
        Self {
            range: first_frame..first_frame,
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

    #[inline]
    pub fn push_frame(&mut self, frame: &CallerFrame) {
        self.range.end += 1;
        if self.open_block.capacity() == 0 {
            self.open_block = allocate_block();
        }
        self.open_block.extend_from_slice(frame.as_bytes());
        if self.open_block.len() == BLOCK_BYTES {
            // Replaced at once, so that the next block can be prefetched.
            let block = std::mem::replace(&mut self.open_block, allocate_block());
            self.full_blocks.push_back(block.into());
        }
    }

    pub fn extend(&mut self, packed_frames: &[u8]) {
        for frame in parse_packed(packed_frames).expect("the caller checks the length") {
            self.push_frame(frame);
        }
    }

    /// Starts to load the memory that the next `frame_count` frames will be written to.
    #[inline]
    pub fn prefetch_end(&self, frame_count: u32) {
        let byte_count =
            (frame_count as usize * FRAME_SIZE).min(BLOCK_BYTES - self.open_block.len());
        kiln_protocol::prefetch_bytes(self.open_block.as_ptr_range().end, byte_count);
    }

    /// Drops the frames from `end` on. `end` must be within the buffer.
    pub fn truncate(&mut self, end: u32) {
        let byte_count = (end - self.range.start) as usize * FRAME_SIZE;
        if let Some(block) = self.full_blocks.drain(byte_count / BLOCK_BYTES..).next() {
            self.open_block = block.into();
        }
        self.open_block.truncate(byte_count % BLOCK_BYTES);
        self.range.end = end;
    }

    /// Drops the full blocks that end at or before `frame`.
    pub fn drop_blocks_before(&mut self, frame: u32) {
        while self.range.start + BLOCK_FRAMES <= frame
            && let Some(block) = self.full_blocks.pop_front()
        {
            self.range.start += BLOCK_FRAMES;
            FREE_BLOCKS.with_borrow_mut(|free_blocks| {
                if free_blocks.len() < MAX_FREE_BLOCKS
                    && let Ok(mut block) = block.try_into_mut()
                {
                    block.clear();
                    free_blocks.push(block);
                }
            });
        }
    }

    /// Returns the frames of `range`, which must be within the buffer, in chunks.
    pub fn share_range(&self, range: Range<u32>) -> Vec<Bytes> {
        let to_byte_offset = |frame: u32| (frame - self.range.start) as usize * FRAME_SIZE;
        let (mut offset, end) = (to_byte_offset(range.start), to_byte_offset(range.end));
        let mut chunks = Vec::new();
        while offset < end {
            let block_offset = offset % BLOCK_BYTES;
            let chunk = block_offset..BLOCK_BYTES.min(block_offset + end - offset);
            chunks.push(match self.full_blocks.get(offset / BLOCK_BYTES) {
                Some(block) => block.slice(chunk.clone()),
                None => Bytes::copy_from_slice(&self.open_block[chunk.clone()]),
            });
            offset += chunk.len();
        }
        chunks
    }

    pub fn copy_range(&self, range: Range<u32>) -> Bytes {
        self.share_range(range).concat().into()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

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
                    expected.truncate(frame as usize * FRAME_SIZE);
                }
                1 => buffer.drop_blocks_before(frame),
                _ => {
                    let mut frames = vec![0; rng.random_range(0..70) * FRAME_SIZE];
                    rng.fill(&mut frames[..]);
                    buffer.extend(&frames);
                    expected.extend(frames);
                }
            }
            assert_eq!(
                buffer.copy_range(frame..buffer.end()),
                expected[frame as usize * FRAME_SIZE..]
            );
        }
    }
}
