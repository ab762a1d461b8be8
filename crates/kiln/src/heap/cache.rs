//! A cache of the blocks that the event loop freed last, in front of the allocator.
//!
//! mimalloc hands out every block of a page before it reuses one, and glibc searches and merges larger
//! blocks. Both make short-lived allocations touch memory that has left the processor's cache.

use std::alloc::Layout;
use std::cell::Cell;

const ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 32 << 10;
const CLASS_COUNT: usize = 40;
const MAX_BLOCKS_PER_CLASS: usize = 32;
/// Limits the cached blocks of a large class.
const MAX_BYTES_PER_CLASS: usize = 64 << 10;

/// Multiples of 16 bytes up to 128, and then four sizes for each power of two, as in mimalloc.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct SizeClass {
    index: usize,
    /// The layout of every block of the class.
    pub(super) layout: Layout,
}

#[repr(C, align(64))]
struct Cache {
    is_enabled: Cell<bool>,
    block_counts: [Cell<u8>; CLASS_COUNT],
    /// The first `block_counts[index]` entries of a class are its blocks, oldest first.
    blocks: [[Cell<*mut u8>; MAX_BLOCKS_PER_CLASS]; CLASS_COUNT],
}

thread_local! {
    static CACHE: Cache = const {
        Cache {
            is_enabled: Cell::new(false),
            block_counts: [const { Cell::new(0) }; _],
            blocks: [const { [const { Cell::new(std::ptr::null_mut()) }; _] }; _],
        }
    };
}

/// Enables the cache of the current thread. Its blocks leak if the thread ends.
pub(super) fn enable_cache() {
    CACHE.with(|cache| cache.is_enabled.set(true));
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
            let count = &cache.block_counts[self.index];
            count.set(count.get().checked_sub(1)?);
            Some(cache.blocks[self.index][usize::from(count.get())].get())
        })
    }

    /// Stores `block`, which has the layout of this class. Returns `false` if the cache is full.
    #[inline]
    pub(super) fn push_block(self, block: *mut u8) -> bool {
        CACHE.with(|cache| {
            let count = usize::from(cache.block_counts[self.index].get());
            let has_capacity = cache.is_enabled.get()
                && count < MAX_BLOCKS_PER_CLASS
                && count * self.layout.size() < MAX_BYTES_PER_CLASS;
            if has_capacity {
                cache.blocks[self.index][count].set(block);
                cache.block_counts[self.index].set(count as u8 + 1);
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
    fn cache_is_bounded_and_returns_the_newest_block_first() {
        enable_cache();
        for (size, expected_count) in [(100, MAX_BLOCKS_PER_CLASS), (MAX_BLOCK_BYTES, 2)] {
            let allocate_blocks =
                || Vec::from_iter((0..40).map(|_| Vec::<u8>::with_capacity(size)));
            let blocks = allocate_blocks();
            let addresses = Vec::from_iter(blocks.iter().map(Vec::as_ptr));
            drop(blocks);
            let count =
                CACHE.with(|cache| cache.block_counts[find_class(size).unwrap().index].get());
            assert_eq!(usize::from(count), expected_count);
            let blocks = allocate_blocks();
            let reused_addresses = blocks[..expected_count].iter().rev().map(Vec::as_ptr);
            assert!(reused_addresses.eq(addresses[..expected_count].iter().copied()));
        }
    }

    #[test]
    fn contents_survive_reallocation_through_every_class() {
        enable_cache();
        let mut bytes = Vec::new();
        for index in 0..2 * MAX_BLOCK_BYTES {
            bytes.reserve_exact(1);
            bytes.push(index as u8);
        }
        while let Some(byte) = bytes.pop() {
            assert_eq!(byte, bytes.len() as u8);
            bytes.shrink_to_fit();
        }
    }
}
