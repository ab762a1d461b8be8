//! The global allocator. It keeps the heap in transparent huge pages, because TLB misses are a large
//! share of every role's CPU time in a virtual machine. See `journal/heap.md`.
//!
//! Workers use the system allocator with one huge page, because mimalloc would take four.

#![allow(unsafe_code)]

mod cache;

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use libmimalloc_sys::{mi_collect, mi_option_purge_delay, mi_option_set_default};
use mimalloc::MiMalloc;
use rustix::fs::{Mode, OFlags};

use self::cache::SizeClass;
use crate::huge_text::request_huge_pages;

/// How long free memory stays resident, so that periodic work does not fault it in again.
const PURGE_DELAY_MS: std::ffi::c_long = 2500;
/// Only [`purge_after_bursts`] frees a replica's memory. With a delay of -1, mimalloc would not track it.
const LOG_PURGE_DELAY_MS: std::ffi::c_long = 24 * 3_600_000;
const PURGE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A heap that grows by one part in this many between two checks is in a burst.
const BURST_GROWTH_DIVISOR: usize = 10;
/// What a burst still used at its first purge is free after this long.
const BURST_DURATION: Duration = Duration::from_secs(20);
const MAX_PURGE_INTERVAL: Duration = Duration::from_secs(300);

const MAX_PREFAULT_BYTES: usize = 256 << 20;
const MAX_RESERVE_BYTES: usize = 96 << 20;
/// A replica needs only the replies to a burst of takeovers.
const MAX_LOG_RESERVE_BYTES: usize = 36 << 20;
/// A larger replica's reserve is not refilled, so that it adds nothing to the peak of an archive outage.
const MAX_LOG_REFILL_RESIDENT_BYTES: usize = 400 << 20;
/// mimalloc keeps blocks of these sizes in separate regions.
const RESERVE_BLOCK_BYTES: [usize; 3] = [4 << 10, 32 << 10, 1 << 20];
const RESERVE_INTERVAL: Duration = Duration::from_secs(2);
/// A run of slow faults would stall an event loop on the same core, so a refill pauses between them.
const SLOW_FAULT_DURATION: Duration = Duration::from_millis(3);
const REFILL_PAUSE: Duration = Duration::from_millis(200);

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// glibc takes blocks of this size from the end of its heap, one after the other.
const HEAP_BLOCK_BYTES: usize = 64 << 10;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// The first allocation needs this, so it reads the command line without allocating, and prepares the heap.
static IS_WORKER: LazyLock<bool> = LazyLock::new(|| {
    let mut buffer = [0; 4096];
    let length = rustix::fs::open(c"/proc/self/cmdline", OFlags::CLOEXEC, Mode::empty())
        .and_then(|file| rustix::io::read(file, &mut buffer))
        .unwrap_or(0);
    let is_worker = buffer[..length].split(|byte| *byte == 0).nth(1) == Some(b"worker");
    if is_worker {
        prepare_worker_heap();
    }
    is_worker
});

struct Allocator;

/// Makes one huge page the only free memory of the system allocator, so that it serves the next requests.
fn prepare_worker_heap() {
    let layout = Layout::new::<[u8; HEAP_BLOCK_BYTES]>();
    // SAFETY: `layout` is not empty.
    let blocks: [_; 2 * HUGE_PAGE_BYTES / HEAP_BLOCK_BYTES + 1] =
        std::array::from_fn(|_| std::hint::black_box(unsafe { System.alloc(layout) }));
    let start = blocks[0].addr().next_multiple_of(HUGE_PAGE_BYTES);
    request_huge_pages(start..start + HUGE_PAGE_BYTES);
    // The blocks around the page stay allocated, so that it is neither passed over nor trimmed.
    let freed_addresses = start.max(1)..start + HUGE_PAGE_BYTES - HEAP_BLOCK_BYTES;
    for block in blocks {
        if freed_addresses.contains(&block.addr()) {
            // SAFETY: `block` is not null, and was allocated above with `layout`.
            unsafe { System.dealloc(block, layout) };
        }
    }
}

/// Configures the allocator before the process starts a second thread.
///
/// In the roles on the audio path, free memory stays resident and a thread faults in more ahead of its use.
/// A takeover or a backlog grows the heap at once, and each new huge page can stall an event loop for 10 ms.
pub(crate) fn configure_heap() {
    cache::enable_cache();
    let command = std::env::args_os().nth(1).unwrap_or_default();
    let limits = match command.to_str() {
        Some("controller" | "gateway") => Some((MAX_RESERVE_BYTES, usize::MAX)),
        Some("log") => Some((MAX_LOG_RESERVE_BYTES, MAX_LOG_REFILL_RESIDENT_BYTES)),
        _ => None,
    };
    let is_log = command == "log";
    let purge_delay_ms =
        limits.map_or(
            PURGE_DELAY_MS,
            |_| if is_log { LOG_PURGE_DELAY_MS } else { -1 },
        );
    // SAFETY: the process has one thread so far.
    unsafe { mi_option_set_default(mi_option_purge_delay, purge_delay_ms) };
    if is_log {
        std::thread::spawn(purge_after_bursts);
    }
    if let Some((max_bytes, max_resident_bytes)) = limits {
        std::thread::spawn(move || {
            while refill_reserve(max_bytes, max_resident_bytes).is_some() {
                std::thread::sleep(RESERVE_INTERVAL);
            }
        });
    }
}

fn read_resident_bytes() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let mut fields = status.split_once("RssAnon:")?.1.split_whitespace();
    Some(fields.next()?.parse::<usize>().ok()? << 10)
}

/// Returns free memory to the system once the heap has grown quickly and stopped, as after a recovery.
/// The records of the calls grow slowly, and each purge makes periodic work fault its memory in again.
fn purge_after_bursts() -> Option<()> {
    let (mut previous_bytes, mut is_in_burst) = (read_resident_bytes()?, false);
    let mut deadline = Instant::now() + MAX_PURGE_INTERVAL;
    loop {
        std::thread::sleep(PURGE_CHECK_INTERVAL);
        let resident_bytes = read_resident_bytes()?;
        let is_growing = resident_bytes > previous_bytes + previous_bytes / BURST_GROWTH_DIVISOR;
        let has_burst_ended = std::mem::replace(&mut is_in_burst, is_growing) && !is_growing;
        previous_bytes = resident_bytes;
        if has_burst_ended || Instant::now() >= deadline {
            // SAFETY: mimalloc allows this call from any thread.
            unsafe { mi_collect(true) };
            // What periodic work faults in again is no burst.
            std::thread::sleep(PURGE_CHECK_INTERVAL);
            previous_bytes = read_resident_bytes()?;
            deadline = Instant::now()
                + match has_burst_ended {
                    true => BURST_DURATION,
                    false => MAX_PURGE_INTERVAL,
                };
        }
    }
}

/// Touches and frees a third of the heap's resident size.
fn refill_reserve(max_bytes: usize, max_resident_bytes: usize) -> Option<()> {
    let resident_bytes = read_resident_bytes()?;
    let max_bytes = max_bytes.min(max_resident_bytes.saturating_sub(resident_bytes));
    touch_memory((resident_bytes / 3).min(max_bytes), REFILL_PAUSE);
    Some(())
}

/// Faults in `byte_count` bytes in the background, so that a surge of calls does not spend CPU time on that.
pub(crate) fn prefault_heap(byte_count: usize) {
    std::thread::spawn(move || touch_memory(byte_count.min(MAX_PREFAULT_BYTES), Duration::ZERO));
}

/// Sleeps for `pause` after each slow fault.
fn touch_memory(byte_count: usize, pause: Duration) {
    let region_bytes = byte_count / RESERVE_BLOCK_BYTES.len();
    let sizes = (RESERVE_BLOCK_BYTES.into_iter())
        .flat_map(|size| std::iter::repeat_n(size, region_bytes / size));
    std::hint::black_box(Vec::from_iter(sizes.map(|size| {
        let (started_at, mut block) = (Instant::now(), Vec::with_capacity(size));
        block.push(1u8);
        if started_at.elapsed() >= SLOW_FAULT_DURATION {
            std::thread::sleep(pause);
        }
        block
    })));
}

/// Calls a method of this process's allocator.
macro_rules! call_backend {
    ($method:ident $arguments:tt) => {
        if *IS_WORKER { System.$method $arguments } else { MiMalloc.$method $arguments }
    };
}

/// Returns the layout with which the backend allocates a block for `layout`.
#[inline]
fn round_layout(layout: Layout) -> Layout {
    SizeClass::from_layout(layout).map_or(layout, |class| class.layout)
}

// SAFETY: `IS_WORKER` never changes, so each block returns to the backend that made it, and always with
// the layout of its class. The cache holds only freed blocks, and returns each once.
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
        if !SizeClass::from_layout(layout).is_some_and(|class| class.push_block(block)) {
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
