//! Cache prefetching. A call's state is evicted between its frames; see `journal/load-generator.md`.

use std::collections::VecDeque;

use kiln_protocol::prefetch_bytes;

/// Starts to load all of `value` into the cache.
#[inline]
pub(crate) fn prefetch_value<T>(value: &T) {
    prefetch_bytes(value, size_of::<T>());
}

/// Starts to load the front of `queue` and, unless it wraps around, the slot of its next push.
#[inline]
pub(crate) fn prefetch_queue<T>(queue: &VecDeque<T>) {
    let (first, second) = queue.as_slices();
    let last = if second.is_empty() { first } else { second };
    prefetch_bytes(first.as_ptr(), size_of::<T>());
    prefetch_bytes(last.as_ptr_range().end, size_of::<T>());
}
