//! Page-aligned memory for direct I/O.

use std::ops::{Deref, DerefMut};

use memmap2::MmapMut;

/// The alignment that direct I/O needs for addresses, offsets and lengths.
pub(crate) const PAGE_BYTES: usize = 4096;
pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The rest of a large buffer is used only during a backlog.
const PREFAULTED_HUGE_PAGE_COUNT: usize = 2;
/// The batches between two calls of [`AlignedBuffer::release_unused_pages`], a few seconds.
pub(crate) const RELEASE_INTERVAL_BATCHES: u64 = 256;

/// A byte buffer of fixed capacity whose first byte is page-aligned.
pub(crate) struct AlignedBuffer {
    storage: MmapMut,
    length: usize,
    /// The highest `length` since pages were last released.
    peak_length: usize,
    /// Created by [`Self::with_huge_pages`].
    pub is_reusable: bool,
}

impl AlignedBuffer {
    pub fn with_capacity(capacity: usize) -> Self {
        let storage = MmapMut::map_anon(capacity).expect("cannot allocate an I/O buffer");
        Self {
            storage,
            length: 0,
            peak_length: 0,
            is_reusable: false,
        }
    }

    /// Creates a buffer for reuse. A write from a huge page is one scatter-gather element instead
    /// of one per 4 KiB. The first access to one can take milliseconds, so it is made here.
    pub fn with_huge_pages(capacity: usize) -> Self {
        let mut buffer = Self {
            is_reusable: true,
            ..Self::with_capacity(capacity)
        };
        // Only a hint: the kernel may have transparent huge pages disabled.
        #[cfg(target_os = "linux")]
        let _ = buffer.storage.advise(memmap2::Advice::HugePage);
        buffer
            .storage
            .iter_mut()
            .step_by(HUGE_PAGE_BYTES)
            .take(PREFAULTED_HUGE_PAGE_COUNT)
            .for_each(|byte| *byte = 0);
        buffer
    }

    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        self.storage[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }

    /// Truncates to `length`, or pads with zeros.
    pub fn resize(&mut self, length: usize) {
        self.storage[self.length.min(length)..length].fill(0);
        self.peak_length = self.peak_length.max(self.length);
        self.length = length;
    }

    /// Empties the buffer, and frees the memory of a backlog that has ended before the previous call.
    pub fn release_unused_pages(&mut self) {
        self.resize(0);
        let offset = (std::mem::take(&mut self.peak_length).next_multiple_of(HUGE_PAGE_BYTES))
            .max(PREFAULTED_HUGE_PAGE_COUNT * HUGE_PAGE_BYTES);
        if let Some(length @ 1..) = self.storage.len().checked_sub(offset) {
            let advice = memmap2::UncheckedAdvice::DontNeed;
            // SAFETY: this only zeroes pages of a private mapping, to which nothing else refers.
            #[allow(unsafe_code)]
            let _ = unsafe { self.storage.unchecked_advise_range(advice, offset, length) };
        }
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.storage[..self.length]
    }
}

impl AsRef<[u8]> for AlignedBuffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[..self.length]
    }
}
