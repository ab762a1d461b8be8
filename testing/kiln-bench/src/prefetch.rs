//! Cache prefetching. A call's state is evicted between its frames; see `journal/load-generator.md`.

use kiln_protocol::prefetch_bytes;

/// Starts to load all of `value` into the cache.
#[inline]
pub(crate) fn prefetch_value<T>(value: &T) {
    prefetch_bytes(value, size_of::<T>());
}
