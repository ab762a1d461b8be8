//! The global allocator. It keeps the heap in transparent huge pages, because TLB misses are a large
//! share of every role's CPU time in a virtual machine. See `journal/heap.md`.
//!
//! A process starts in a [`CompactHeap`] of one huge page. A worker stays there, and any other
//! command continues in mimalloc, which needs several.

#![allow(unsafe_code)]

mod cache;
mod compact;

use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::{AtomicBool, Ordering};

use libmimalloc_sys::{mi_collect, mi_option_purge_delay, mi_option_set_default};
use mimalloc::MiMalloc;
use procfs::process::{MMPermissions, MMapPath};
use rustix::mm::{Advice, madvise};

use self::cache::SizeClass;
use self::compact::CompactHeap;

/// How long free memory stays resident, so that periodic work does not fault it in again.
const PURGE_DELAY_MS: std::ffi::c_long = 2500;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;
static COMPACT_HEAP: CompactHeap = CompactHeap::new();
static USES_COMPACT_HEAP: AtomicBool = AtomicBool::new(true);

struct Allocator;

/// Makes all later allocations come from mimalloc.
pub(crate) fn select_large_heap() {
    USES_COMPACT_HEAP.store(false, Ordering::Relaxed);
    cache::enable_cache();
    // SAFETY: the process has one thread so far.
    unsafe { mi_option_set_default(mi_option_purge_delay, PURGE_DELAY_MS) };
}

/// Limits the process to the huge page that it has. What does not fit there gets small pages.
pub(crate) fn select_compact_heap() -> std::io::Result<()> {
    Ok(rustix::thread::disable_transparent_huge_pages(true)?)
}

/// Releases the heap memory that start-up has freed, and unmaps the code and constants that it has
/// read. Those that are still in use are mapped again from the page cache.
pub(crate) fn release_start_up_memory() -> anyhow::Result<()> {
    for map in procfs::process::Process::myself()?.maps()? {
        // Relocations modify a read-only mapping, but never code or a file's first mapping.
        if matches!(map.pathname, MMapPath::Path(_))
            && !map.perms.contains(MMPermissions::WRITE)
            && (map.perms.contains(MMPermissions::EXECUTE) || map.offset == 0)
        {
            let (start, end) = map.address;
            // SAFETY: the pages equal the file's, so their content stays the same.
            unsafe { madvise(start as _, (end - start) as usize, Advice::LinuxDontNeed) }?;
        }
    }
    // SAFETY: it has no preconditions.
    unsafe { mi_collect(true) };
    Ok(())
}

/// Returns the layout of mimalloc's block for `layout`, which lets any thread cache the block.
#[inline]
fn round_layout(layout: Layout) -> Layout {
    SizeClass::from_layout(layout).map_or(layout, |class| class.layout)
}

// SAFETY: each block is returned to the heap that its address belongs to.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if USES_COMPACT_HEAP.load(Ordering::Relaxed)
            && let Some(block) = COMPACT_HEAP.allocate_block(layout)
        {
            return block;
        }
        SizeClass::from_layout(layout)
            .and_then(SizeClass::pop_block)
            .unwrap_or_else(|| unsafe { MiMalloc.alloc(round_layout(layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if USES_COMPACT_HEAP.load(Ordering::Relaxed)
            && let Some(block) = COMPACT_HEAP.allocate_block(layout)
        {
            unsafe { block.write_bytes(0, layout.size()) };
            return block;
        }
        unsafe { MiMalloc.alloc_zeroed(round_layout(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if COMPACT_HEAP.contains_block(block) {
            unsafe { COMPACT_HEAP.free_block(block, layout) }
        } else if !SizeClass::from_layout(layout)
            .is_some_and(|class| unsafe { class.push_block(block) })
        {
            unsafe { MiMalloc.dealloc(block, round_layout(layout)) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            if !COMPACT_HEAP.contains_block(block) {
                match [layout, new_layout].map(SizeClass::from_layout) {
                    [None, None] => return MiMalloc.realloc(block, layout, new_size),
                    [class, new_class] if class == new_class => return block,
                    _ => {}
                }
            }
            let new_block = self.alloc(new_layout);
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}
