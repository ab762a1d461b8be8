//! The global allocator. It keeps the heap in transparent huge pages, because TLB misses are a large
//! share of every role's CPU time in a virtual machine. See `journal/heap.md`.
//!
//! Workers use the system allocator instead of mimalloc, because huge pages would multiply their memory.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::LazyLock;

use libmimalloc_sys::{mi_option_purge_delay, mi_option_set_default};
use mimalloc::MiMalloc;
use rustix::fs::{Mode, OFlags};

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

/// Configures the allocator before the process starts a second thread.
pub(crate) fn configure_heap() {
    // SAFETY: the process has one thread so far.
    unsafe { mi_option_set_default(mi_option_purge_delay, PURGE_DELAY_MS) };
}

/// Calls a method of this process's allocator.
macro_rules! call_backend {
    ($method:ident $arguments:tt) => {
        if *IS_WORKER { System.$method $arguments } else { MiMalloc.$method $arguments }
    };
}

// SAFETY: `IS_WORKER` never changes, so each block returns to the allocator that made it.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { call_backend!(alloc(layout)) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { call_backend!(alloc_zeroed(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { call_backend!(dealloc(block, layout)) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe { call_backend!(realloc(block, layout, new_size)) }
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
