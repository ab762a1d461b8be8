//! Cache prefetching. A call's state is evicted between its frames; see `journal/load-generator.md`.

/// Starts to load all of `value` into the cache. It does nothing on other architectures than x86-64.
#[inline]
#[allow(unsafe_code, unused_variables)]
pub(super) fn prefetch_value<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of::<T>()).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        let address = std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset);
        // SAFETY: every x86-64 processor has SSE, and a prefetch cannot fault.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address) };
    }
}
