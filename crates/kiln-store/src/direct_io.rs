//! Direct I/O on files.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;

use crate::aligned_buffer::{AlignedBuffer, HUGE_PAGE_BYTES, PAGE_BYTES};

/// Bulk transfers are split into requests of this size, so a sync queues behind at most one.
pub(crate) const CHUNK_BYTES: usize = 1 << 20;

thread_local! {
    static CHUNK: RefCell<AlignedBuffer> = RefCell::new(AlignedBuffer::with_huge_pages(HUGE_PAGE_BYTES));
    /// The buffer of the thread's last [`BulkReader`].
    static READ_CHUNK: Cell<Option<AlignedBuffer>> = const { Cell::new(None) };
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

/// Calls `visit` with `range` of a file of whole pages. `range` has at most [`CHUNK_BYTES`].
pub(crate) fn read_unaligned(
    file: &File,
    range: Range<usize>,
    visit: &mut dyn FnMut(&[u8]),
) -> io::Result<()> {
    let start = range.start / PAGE_BYTES * PAGE_BYTES;
    CHUNK.with_borrow_mut(|chunk| {
        chunk.resize(HUGE_PAGE_BYTES);
        let pages = &mut chunk[..range.end.next_multiple_of(PAGE_BYTES) - start];
        file.read_exact_at(pages, start as u64)?;
        visit(&pages[range.start - start..][..range.len()]);
        Ok(())
    })
}

/// Replaces the content of `file` and syncs it, without delaying journals on the same disk. A
/// buffered write would put the whole file in the device's queue at its sync.
///
/// `write_content` returns bytes that then replace the start of what it wrote.
pub fn write_bulk_file(
    file: &File,
    write_content: impl FnOnce(&mut dyn Write) -> io::Result<Bytes>,
) -> io::Result<()> {
    enable_direct_io(file)?;
    let header = CHUNK.with_borrow_mut(|chunk| {
        chunk.resize(0);
        let mut writer = BulkWriter {
            file,
            chunk,
            length: 0,
        };
        let header = write_content(&mut writer)?;
        writer.write_chunk()?;
        file.set_len(writer.length).map(|()| header)
    })?;
    rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::empty())?;
    file.write_all_at(&header, 0)?;
    file.sync_all()
}

struct BulkWriter<'a> {
    file: &'a File,
    chunk: &'a mut AlignedBuffer,
    length: u64,
}

impl BulkWriter<'_> {
    fn write_chunk(&mut self) -> io::Result<()> {
        self.chunk
            .resize(self.chunk.len().next_multiple_of(PAGE_BYTES));
        self.file.write_all(self.chunk)?;
        self.chunk.resize(0);
        Ok(())
    }
}

impl Write for BulkWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.chunk.len() == CHUNK_BYTES {
            self.write_chunk()?;
        }
        let byte_count = bytes.len().min(CHUNK_BYTES - self.chunk.len());
        self.chunk.extend_from_slice(&bytes[..byte_count]);
        self.length += byte_count as u64;
        Ok(byte_count)
    }

    /// Direct I/O cannot write part of a page.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Reads a file sequentially, without the page cache.
pub struct BulkReader {
    file: File,
    chunk: Option<AlignedBuffer>,
    unread: Range<usize>,
}

impl BulkReader {
    /// Takes a file whose position is 0.
    pub fn new(file: File) -> io::Result<Self> {
        enable_direct_io(&file)?;
        let chunk = READ_CHUNK.take();
        Ok(Self {
            file,
            chunk,
            unread: 0..0,
        })
    }
}

impl Drop for BulkReader {
    fn drop(&mut self) {
        READ_CHUNK.set(self.chunk.take());
    }
}

impl Read for BulkReader {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let chunk =
            (self.chunk).get_or_insert_with(|| AlignedBuffer::with_huge_pages(HUGE_PAGE_BYTES));
        if self.unread.is_empty() {
            chunk.resize(CHUNK_BYTES);
            self.unread = 0..self.file.read(chunk)?;
        }
        let byte_count = (&chunk[self.unread.clone()]).read(output)?;
        self.unread.start += byte_count;
        Ok(byte_count)
    }
}
