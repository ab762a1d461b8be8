//! A cache of the blocks that the event loop freed last, in front of the allocator.
//!
//! mimalloc hands out every block of a page before it reuses one, so short-lived allocations cycle
//! through memory that has left the processor's cache.

use std::alloc::Layout;
use std::cell::Cell;

const ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 32 << 10;
const CLASS_COUNT: usize = 40;
const BLOCKS_PER_CLASS: u8 = 32;

/// Multiples of 16 bytes up to 128, and then four sizes for each power of two.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct SizeClass {
    index: usize,
    /// The layout of every block of the class.
    pub(super) layout: Layout,
}

struct Cache {
    /// 0 unless the thread has enabled its cache.
    capacity: Cell<u8>,
    block_counts: [Cell<u8>; CLASS_COUNT],
    /// A cached block starts with the address of the next one.
    free_lists: [Cell<*mut u8>; CLASS_COUNT],
}

thread_local! {
    static CACHE: Cache = const {
        Cache {
            capacity: Cell::new(0),
            block_counts: [const { Cell::new(0) }; _],
            free_lists: [const { Cell::new(std::ptr::null_mut()) }; _],
        }
    };
}

/// Enables the cache of the current thread. Its blocks leak if the thread ends.
pub(super) fn enable_cache() {
    CACHE.with(|cache| cache.capacity.set(BLOCKS_PER_CLASS));
}

impl SizeClass {
    /// Returns `None` if `layout` is too large or too aligned.
    #[inline]
    pub(super) fn from_layout(layout: Layout) -> Option<Self> {
        if layout.size() > MAX_BLOCK_BYTES || layout.align() > ALIGNMENT {
            return None;
        }
        let last_offset = layout.size().saturating_sub(1);
        let step_bits = (last_offset | 127).ilog2() as usize - 2;
        let step_index = last_offset >> step_bits;
        Some(Self {
            index: (step_bits - 4) * 4 + step_index,
            layout: Layout::from_size_align((step_index + 1) << step_bits, ALIGNMENT).ok()?,
        })
    }

    #[inline]
    pub(super) fn pop_block(self) -> Option<*mut u8> {
        CACHE.with(|cache| {
            let (count, free_list) = (
                &cache.block_counts[self.index],
                &cache.free_lists[self.index],
            );
            count.set(count.get().checked_sub(1)?);
            // SAFETY: `push_block` wrote this address.
            Some(free_list.replace(unsafe { free_list.get().cast::<*mut u8>().read() }))
        })
    }

    /// Returns false if the cache is full.
    ///
    /// # Safety
    /// `block` has the layout of this class and is no longer in use.
    #[inline]
    pub(super) unsafe fn push_block(self, block: *mut u8) -> bool {
        CACHE.with(|cache| {
            let (count, free_list) = (
                &cache.block_counts[self.index],
                &cache.free_lists[self.index],
            );
            let has_capacity = count.get() < cache.capacity.get();
            if has_capacity {
                count.set(count.get() + 1);
                // SAFETY: every block has at least `ALIGNMENT` bytes of size and alignment.
                unsafe { block.cast::<*mut u8>().write(free_list.replace(block)) };
            }
            has_capacity
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_class(size: usize) -> Option<SizeClass> {
        SizeClass::from_layout(Layout::array::<u8>(size).unwrap())
    }

    #[test]
    fn each_size_gets_the_smallest_class_that_holds_it() {
        let mut previous = find_class(1).unwrap();
        assert_eq!((previous.index, previous.layout.size()), (0, ALIGNMENT));
        for size in 2..=MAX_BLOCK_BYTES {
            let class = find_class(size).unwrap();
            if size <= previous.layout.size() {
                assert_eq!(class, previous);
            } else {
                assert!(class.index == previous.index + 1 && class.layout.size() >= size);
            }
            previous = class;
        }
        assert_eq!(previous.index, CLASS_COUNT - 1);
        assert_eq!(find_class(MAX_BLOCK_BYTES + 1), None);
    }

    #[test]
    fn enabled_cache_is_bounded_and_returns_the_newest_block_first() {
        let mut memory = [0_u128; BLOCKS_PER_CLASS as usize + 1];
        let [excess_block, blocks @ ..] = memory
            .each_mut()
            .map(|block| std::ptr::from_mut(block).cast::<u8>());
        let class = find_class(size_of::<u128>()).unwrap();
        // Nothing allocates while the cache holds these blocks.
        // SAFETY: each block has the layout of `class` and leaves the cache before `memory` is dropped.
        let push_block = |block| unsafe { class.push_block(block) };
        assert!(!push_block(excess_block));
        enable_cache();
        assert!(blocks.into_iter().all(push_block) && !push_block(excess_block));
        assert!(
            blocks
                .into_iter()
                .rev()
                .eq(std::iter::from_fn(|| class.pop_block()))
        );
    }
}
