//! Page-aligned memory for direct I/O.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;

/// The alignment that direct I/O needs for addresses, offsets and lengths.
pub(crate) const PAGE_BYTES: usize = 4096;

/// A byte buffer of fixed capacity whose first byte is page-aligned.
pub(crate) struct AlignedBuffer {
    storage: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    pub fn with_capacity(capacity: usize) -> Self {
        Self::align(Vec::with_capacity(capacity + PAGE_BYTES), 0)
    }

    pub fn zeroed(length: usize) -> Self {
        Self::align(vec![0; length + PAGE_BYTES], length)
    }

    fn align(storage: Vec<u8>, length: usize) -> Self {
        let start = storage.as_ptr().align_offset(PAGE_BYTES);
        let mut buffer = Self { storage, start };
        buffer.resize(length);
        buffer
    }

    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        self.assert_capacity(self.len() + bytes.len());
        self.storage.extend_from_slice(bytes);
    }

    /// Truncates to `length`, or pads with zeros.
    pub fn resize(&mut self, length: usize) {
        self.assert_capacity(length);
        self.storage.resize(self.start + length, 0);
    }

    pub fn into_bytes(self) -> Bytes {
        Bytes::from(self.storage).slice(self.start..)
    }

    fn assert_capacity(&self, length: usize) {
        assert!(
            self.start + length <= self.storage.capacity(),
            "reallocation would lose the alignment"
        );
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.storage[self.start..]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[self.start..]
    }
}
