//! Direct I/O on files.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, Write};

use crate::aligned_buffer::{AlignedBuffer, HUGE_PAGE_BYTES, PAGE_BYTES};

/// Bulk transfers are split into requests of this size, so a sync queues behind at most one.
pub(crate) const CHUNK_BYTES: usize = 1 << 20;

thread_local! {
    static CHUNK: RefCell<AlignedBuffer> = RefCell::new(AlignedBuffer::with_huge_pages(HUGE_PAGE_BYTES));
}

/// Sets `O_DIRECT`. The file stays buffered where that is not supported.
pub(crate) fn enable_direct_io(_file: &File) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    match rustix::fs::fcntl_setfl(_file, rustix::fs::OFlags::DIRECT) {
        Err(rustix::io::Errno::INVAL) => tracing::debug!("file system does not support O_DIRECT"),
        result => result?,
    }
    Ok(())
}

/// Fills the empty `file` with `blocks` and syncs it, without delaying journals on the same disk.
/// A buffered write would put the whole file in the device's queue at its sync.
pub fn write_bulk_file(
    mut file: &File,
    blocks: impl IntoIterator<Item = impl AsRef<[u8]>>,
) -> io::Result<()> {
    enable_direct_io(file)?;
    let mut length = 0;
    CHUNK.with_borrow_mut(|chunk| {
        chunk.resize(0);
        for block in blocks {
            let mut remainder = block.as_ref();
            length += remainder.len() as u64;
            while let Some(head) = remainder.split_off(..CHUNK_BYTES - chunk.len()) {
                chunk.extend_from_slice(head);
                file.write_all(chunk)?;
                chunk.resize(0);
            }
            chunk.extend_from_slice(remainder);
        }
        chunk.resize(chunk.len().next_multiple_of(PAGE_BYTES));
        file.write_all(chunk)
    })?;
    file.set_len(length)?;
    file.sync_all()
}
