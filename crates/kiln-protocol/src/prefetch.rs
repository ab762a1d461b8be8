//! A cache hint for loops over many calls.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load the cache lines of the `byte_count` bytes at `start`, which need not be valid.
///
/// It does nothing on architectures other than x86-64.
#[inline(always)]
pub fn prefetch_bytes<T>(start: *const T, byte_count: usize) {
    for line_index in 0..=byte_count.div_ceil(CACHE_LINE_BYTES) {
        let offset = (line_index * CACHE_LINE_BYTES).min(byte_count.saturating_sub(1));
        prefetch_line(start.cast::<i8>().wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
#[inline(always)]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch never faults or changes memory.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const i8) {}
