//! The unacknowledged frames of all calls.
//!
//! Frames are written in order of arrival to blocks that all calls share, because a buffer for each
//! call would cost several cache misses a frame. A stalled call moves its frames to its own queue,
//! so that it does not keep the blocks in use.

use std::collections::VecDeque;

use kiln_protocol::frame::CallerFrame;
use kiln_protocol::{Timestamp, prefetch_bytes};
use zerocopy::FromZeros;

const BLOCK_FRAME_COUNT: usize = 128;
/// The most frames that one call keeps in the shared blocks.
const MAX_SHARED_FRAME_COUNT: u32 = 16;

/// One call's unacknowledged frames, oldest first. Pass it to [`Retention::gather_frames`]
/// before dropping it.
#[derive(Default)]
#[repr(C)]
pub(crate) struct FrameQueue {
    frame_count: u32,
    /// The newest frames are a linked list of this length in the shared blocks.
    shared_count: u32,
    first_index: u32,
    last_index: u32,
    backlog: VecDeque<CallerFrame>,
    /// When the wait for each frame of `backlog` started.
    backlog_wait_starts: VecDeque<Timestamp>,
}

impl FrameQueue {
    /// The length of the fields that a call without a backlog uses.
    pub const HEADER_BYTES: usize = std::mem::offset_of!(Self, backlog);

    #[inline]
    pub fn len(&self) -> usize {
        self.frame_count as usize
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.frame_count == 0
    }
}

/// What an acknowledgement needs of a frame, apart from it so that the frame is not read again.
#[derive(Clone, Copy, Default)]
struct Link {
    waiting_since: Timestamp,
    next_index: u32,
}

#[derive(Default)]
pub(crate) struct Retention {
    frames: Vec<CallerFrame>,
    links: Vec<Link>,
    /// For each block, the number of its frames that are unwritten or retained.
    reference_counts: Vec<u8>,
    free_blocks: Vec<usize>,
    /// At a multiple of the block length, the next frame needs a free block.
    next_index: usize,
}

impl Retention {
    /// Prefetches the links that the next push to `queue` and the next pop from it use.
    #[inline]
    pub fn prefetch_links(&self, queue: &FrameQueue) {
        for index in [queue.first_index, queue.last_index] {
            prefetch_bytes(self.links.as_ptr().wrapping_add(index as usize), 1);
        }
    }

    #[inline]
    pub fn push_frame(
        &mut self,
        queue: &mut FrameQueue,
        frame: &CallerFrame,
        waiting_since: Timestamp,
    ) {
        if queue.shared_count == MAX_SHARED_FRAME_COUNT {
            self.gather_frames(queue);
        }
        if self.next_index.is_multiple_of(BLOCK_FRAME_COUNT) {
            self.next_index = self.allocate_block() * BLOCK_FRAME_COUNT;
        }
        let index = self.next_index;
        self.next_index += 1;
        prefetch_bytes(
            self.frames.as_ptr().wrapping_add(index + 2),
            size_of::<CallerFrame>(),
        );
        self.frames[index] = *frame;
        self.links[index].waiting_since = waiting_since;
        if queue.shared_count == 0 {
            queue.first_index = index as u32;
        } else {
            self.links[queue.last_index as usize].next_index = index as u32;
        }
        queue.last_index = index as u32;
        queue.shared_count += 1;
        queue.frame_count += 1;
    }

    /// Removes the oldest frame of `queue`, and returns its `waiting_since`.
    #[inline]
    pub fn pop_frame(&mut self, queue: &mut FrameQueue) -> Option<Timestamp> {
        queue.frame_count = queue.frame_count.checked_sub(1)?;
        if queue.frame_count < queue.shared_count {
            let index = self.unlink_frame(queue);
            return Some(self.links[index].waiting_since);
        }
        queue.backlog.pop_front();
        let waiting_since = queue.backlog_wait_starts.pop_front();
        if queue.backlog.is_empty() {
            queue.backlog.shrink_to_fit();
            queue.backlog_wait_starts.shrink_to_fit();
        }
        waiting_since
    }

    /// Moves the frames of `queue` out of the shared blocks, and returns all its frames.
    #[cold]
    pub fn gather_frames<'a>(
        &mut self,
        queue: &'a mut FrameQueue,
    ) -> &'a mut VecDeque<CallerFrame> {
        while queue.shared_count > 0 {
            let index = self.unlink_frame(queue);
            queue.backlog.push_back(self.frames[index]);
            queue
                .backlog_wait_starts
                .push_back(self.links[index].waiting_since);
        }
        &mut queue.backlog
    }

    /// Releases the oldest shared frame of `queue`. Its index stays valid until the next push.
    #[inline]
    fn unlink_frame(&mut self, queue: &mut FrameQueue) -> usize {
        let index = queue.first_index as usize;
        queue.first_index = self.links[index].next_index;
        queue.shared_count -= 1;
        let block_index = index / BLOCK_FRAME_COUNT;
        self.reference_counts[block_index] -= 1;
        if self.reference_counts[block_index] == 0 {
            self.free_blocks.push(block_index);
        }
        index
    }

    fn allocate_block(&mut self) -> usize {
        let block_index = self.free_blocks.pop().unwrap_or_else(|| {
            let length = self.frames.len() + BLOCK_FRAME_COUNT;
            self.frames.resize(length, CallerFrame::new_zeroed());
            self.links.resize(length, Link::default());
            self.reference_counts.push(0);
            self.reference_counts.len() - 1
        });
        self.reference_counts[block_index] = BLOCK_FRAME_COUNT as u8;
        block_index
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn queues_match_a_model_and_a_stalled_call_retains_few_blocks() {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut retention = Retention::default();
        let mut calls: [(FrameQueue, VecDeque<CallerFrame>); 8] = Default::default();
        for clock_us in 0..100_000 {
            let call_index = rng.random_range(0..calls.len());
            let (queue, expected) = &mut calls[call_index];
            let frame = CallerFrame {
                client_clock_us: clock_us,
                ..CallerFrame::new_zeroed()
            };
            retention.push_frame(queue, &frame, Timestamp::from_micros(clock_us / 2));
            expected.push_back(frame);
            // Call 0 is never acknowledged.
            if call_index > 0 && rng.random_bool(0.2) {
                for _ in 0..rng.random_range(0..20) {
                    let expected_clock_us =
                        expected.pop_front().map(|frame| frame.client_clock_us / 2);
                    assert_eq!(
                        retention.pop_frame(queue).map(Timestamp::as_micros),
                        expected_clock_us
                    );
                }
            }
            assert_eq!(queue.len(), expected.len());
        }
        for (queue, expected) in &mut calls {
            assert_eq!(retention.gather_frames(queue), expected);
        }
        assert!(retention.reference_counts.len() <= 5);
    }
}
