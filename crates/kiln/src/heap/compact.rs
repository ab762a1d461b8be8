//! An allocator whose blocks all lie in one huge page.

use std::alloc::Layout;
use std::cell::UnsafeCell;
use std::sync::{Mutex, MutexGuard, PoisonError};

const HUGE_PAGE_BYTES: usize = 2 << 20;
const MIN_BLOCK_BYTES: usize = 16;
const MAX_BLOCK_BYTES: usize = 64 << 10;
const MAX_ALIGNMENT: usize = 64;

/// Serves blocks of power-of-two sizes, the most recently freed first. Blocks are never merged.
pub(super) struct CompactHeap {
    /// Contains one aligned huge page. The rest is never touched.
    memory: UnsafeCell<[u8; 2 * HUGE_PAGE_BYTES]>,
    state: Mutex<State>,
}

/// A position in the page is the offset of a block's end, so that zero can mean none.
struct State {
    used_bytes: u32,
    /// By the logarithm of the block size. A free block starts with the position of the next one.
    free_lists: [u32; MAX_BLOCK_BYTES.ilog2() as usize + 1],
}

// SAFETY: `state` guards the free blocks, and an allocated block has one owner.
unsafe impl Sync for CompactHeap {}

impl CompactHeap {
    pub(super) const fn new() -> Self {
        Self {
            memory: UnsafeCell::new([0; _]),
            state: Mutex::new(State {
                used_bytes: 0,
                free_lists: [0; _],
            }),
        }
    }

    #[inline]
    pub(super) fn contains_block(&self, block: *mut u8) -> bool {
        block.addr().wrapping_sub(self.memory.get().addr()) < 2 * HUGE_PAGE_BYTES
    }

    /// Returns `None` if `layout` is too large or too aligned, or if the page is full.
    pub(super) fn allocate_block(&'static self, layout: Layout) -> Option<*mut u8> {
        if layout.size() > MAX_BLOCK_BYTES || layout.align() > MAX_ALIGNMENT {
            return None;
        }
        let (page, size) = (self.get_page(), get_block_size(layout));
        let mut state = self.lock_state();
        let free_list = &mut state.free_lists[size.ilog2() as usize];
        if *free_list != 0 {
            let block = page.wrapping_add(*free_list as usize - size);
            // SAFETY: `free_block` wrote this position.
            *free_list = unsafe { block.cast::<u32>().read() };
            return Some(block);
        }
        if state.used_bytes == 0 {
            // SAFETY: the advice changes no content. A kernel without huge pages refuses it.
            let _ = unsafe {
                rustix::mm::madvise(
                    page.cast(),
                    HUGE_PAGE_BYTES,
                    rustix::mm::Advice::LinuxHugepage,
                )
            };
        }
        let offset = (state.used_bytes as usize).next_multiple_of(size.min(MAX_ALIGNMENT));
        (offset + size <= HUGE_PAGE_BYTES).then(|| {
            state.used_bytes = (offset + size) as u32;
            page.wrapping_add(offset)
        })
    }

    /// # Safety
    /// [`Self::allocate_block`] returned `block` for `layout`, and it is no longer in use.
    pub(super) unsafe fn free_block(&self, block: *mut u8, layout: Layout) {
        let size = get_block_size(layout);
        let position = (block.addr() - self.get_page().addr() + size) as u32;
        let free_list = &mut self.lock_state().free_lists[size.ilog2() as usize];
        // SAFETY: every block has at least `MIN_BLOCK_BYTES` of size and alignment.
        unsafe {
            block
                .cast::<u32>()
                .write(std::mem::replace(free_list, position))
        };
    }

    fn get_page(&self) -> *mut u8 {
        self.memory
            .get()
            .cast::<u8>()
            .map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn get_block_size(layout: Layout) -> usize {
    layout
        .size()
        .max(layout.align())
        .max(MIN_BLOCK_BYTES)
        .next_power_of_two()
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn concurrent_blocks_are_aligned_and_disjoint_until_the_page_is_full() {
        static HEAP: CompactHeap = CompactHeap::new();
        let exercise_heap = |seed: u64| {
            let mut rng = SmallRng::seed_from_u64(seed);
            let mut blocks: Vec<(&mut [u8], Layout, u8)> = Vec::new();
            let (mut refusal_count, mut allocated_bytes) = (0, 0);
            for _ in 0..20_000 {
                if blocks.is_empty() || rng.random_bool(0.6) {
                    let max_size = 1 << rng.random_range(0..=16);
                    let layout = Layout::from_size_align(
                        rng.random_range(1..=max_size),
                        1 << rng.random_range(0..=6),
                    )
                    .unwrap();
                    let Some(block) = HEAP.allocate_block(layout) else {
                        refusal_count += 1;
                        continue;
                    };
                    assert!(block.addr().is_multiple_of(layout.align()));
                    assert!(
                        HEAP.contains_block(block)
                            && HEAP.contains_block(block.wrapping_add(layout.size() - 1))
                    );
                    // SAFETY: the block is allocated, and the heap's memory is initialized.
                    let bytes = unsafe { std::slice::from_raw_parts_mut(block, layout.size()) };
                    let pattern = rng.random();
                    bytes.fill(pattern);
                    blocks.push((bytes, layout, pattern));
                    allocated_bytes += layout.size();
                } else {
                    let (bytes, layout, pattern) =
                        blocks.swap_remove(rng.random_range(0..blocks.len()));
                    assert!(bytes.iter().all(|byte| *byte == pattern));
                    // SAFETY: the block was allocated with `layout`.
                    unsafe { HEAP.free_block(bytes.as_mut_ptr(), layout) };
                }
            }
            (refusal_count, allocated_bytes)
        };
        let other_thread = std::thread::spawn(move || exercise_heap(1));
        let (first, second) = (exercise_heap(2), other_thread.join().unwrap());
        assert!(first.0 + second.0 > 0, "the page never filled");
        assert!(
            first.1 + second.1 > 10 * HUGE_PAGE_BYTES,
            "freed blocks were not reused"
        );
    }
}
