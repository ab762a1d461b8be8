//! The global allocator. It keeps the heap in transparent huge pages, because TLB misses are a large
//! share of every role's CPU time in a virtual machine. See `journal/heap.md`.
//!
//! Workers use the system allocator instead of mimalloc, because huge pages would multiply their memory.

#![allow(unsafe_code)]

mod cache;

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::LazyLock;

use libmimalloc_sys::{mi_option_purge_delay, mi_option_set_default};
use mimalloc::MiMalloc;
use rustix::fs::{Mode, OFlags};

use self::cache::SizeClass;

/// How long free memory stays resident, so that periodic work does not fault it in again.
const PURGE_DELAY_MS: std::ffi::c_long = 2500;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// The first allocation needs this, so it reads the command line without allocating.
static IS_WORKER: LazyLock<bool> = LazyLock::new(|| {
    let mut buffer = [0; 4096];
    let length = rustix::fs::open(c"/proc/self/cmdline", OFlags::CLOEXEC, Mode::empty())
        .and_then(|file| rustix::io::read(file, &mut buffer))
        .unwrap_or(0);
    buffer[..length].split(|byte| *byte == 0).nth(1) == Some(b"worker")
});

struct Allocator;

/// Configures the allocator for a process whose event loop runs on this thread.
pub(crate) fn configure_heap() {
    cache::enable_cache();
    // SAFETY: the process has one thread so far.
    unsafe { mi_option_set_default(mi_option_purge_delay, PURGE_DELAY_MS) };
}

/// Calls a method of this process's allocator.
macro_rules! call_backend {
    ($method:ident $arguments:tt) => {
        if *IS_WORKER { System.$method $arguments } else { MiMalloc.$method $arguments }
    };
}

/// Returns the layout of the backend's block for `layout`, which lets any thread cache the block.
#[inline]
fn round_layout(layout: Layout) -> Layout {
    SizeClass::from_layout(layout).map_or(layout, |class| class.layout)
}

// SAFETY: `IS_WORKER` never changes, so each block returns to the allocator that made it.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        SizeClass::from_layout(layout)
            .and_then(SizeClass::pop_block)
            .unwrap_or_else(|| unsafe { call_backend!(alloc(round_layout(layout))) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { call_backend!(alloc_zeroed(round_layout(layout))) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if !SizeClass::from_layout(layout).is_some_and(|class| unsafe { class.push_block(block) }) {
            unsafe { call_backend!(dealloc(block, round_layout(layout))) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match [layout, new_layout].map(SizeClass::from_layout) {
                [None, None] => return call_backend!(realloc(block, layout, new_size)),
                [class, new_class] if class == new_class => return block,
                _ => {}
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

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    /// `IS_WORKER` reads only the first argument.
    #[test]
    fn no_option_can_precede_the_subcommand() {
        assert_eq!(crate::CommandLine::command().get_arguments().count(), 0);
    }
}
