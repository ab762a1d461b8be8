//! An append-only journal of opaque blobs, shared by all calls of one log replica.
//!
//! [`Journal`] never blocks after it is opened and reads no clock. [`Journal::append`] copies a
//! blob into the open batch, [`Journal::commit`] submits the batch, and [`Journal::poll_event`]
//! reports completed syncs. [`Journal::submit_reads`] reads synced data back.
//!
//! The I/O runs on three threads ([`Journal::open`]) or when a
//! simulator steps a [`MemoryDisk`] ([`Journal::open_in_memory`]). Both use the same format.
//!
//! ```
//! use kiln_store::{Event, Journal, MemoryDisk};
//!
//! let disk = MemoryDisk::default();
//! let (mut journal, _report) = Journal::open_in_memory(&disk, |_, _| {})?;
//! let location = journal.append(&[b"header", b"payload"]);
//! journal.commit();
//! disk.complete_write();
//! assert!(matches!(journal.poll_event(), Some(Event::Synced(end)) if end == location.end()));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod aligned_buffer;
mod checksum;
mod direct_io;
mod error;
mod file_device;
mod format;
mod io_threads;
mod journal;
mod journal_pair;
mod location;
mod memory_disk;
mod read;
mod scan;
mod segments;
mod settings;
mod sync_mark;

pub use checksum::compute_crc32c;
pub use direct_io::{BulkReader, write_bulk_file};
pub use error::OpenError;
pub use journal::{Event, Journal, MAX_BLOB_BYTES, Usage};
pub use journal_pair::{JournalKind, JournalPair};
pub use location::{Location, Position};
pub use memory_disk::{DiskSnapshot, MemoryDisk};
pub use read::ScatteredRead;
pub use scan::ScanReport;
pub use settings::{IoMode, Settings};
pub use sync_mark::SyncMark;
