//! Error types.

use std::io;
use std::path::PathBuf;

use crate::Position;

/// Why a journal could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// A setting is out of range.
    #[error("invalid setting `{key}`: {cause}")]
    InvalidSetting {
        /// The field of [`Settings`](crate::Settings).
        key: &'static str,
        /// The value and the constraint that it violates.
        cause: String,
    },
    /// Another process holds the directory's lock.
    #[error("journal directory {0} is locked by another process")]
    Locked(PathBuf),
    /// A segment was written in another format version.
    #[error("segment {segment} has format version {version}, which this build cannot read")]
    UnsupportedVersion {
        /// Segment number.
        segment: u32,
        /// The version in the batch header.
        version: u32,
    },
    /// The directory or one of its files could not be opened.
    #[error("cannot open journal directory {directory}: {error}")]
    Io {
        /// The journal directory.
        directory: PathBuf,
        /// The operating system's error.
        error: io::Error,
    },
}

/// Why a blob was refused. A refused blob leaves the journal unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppendError {
    /// `quota_bytes` is reached or the file system is full. Deleting segments clears it.
    #[error("journal has reached `quota_bytes` or the file system is full")]
    Full,
    /// Unsynced data has reached `max_backlog_bytes`. The next sync clears it.
    #[error("unsynced data has reached `max_backlog_bytes`")]
    Backlog,
    /// The blob exceeds [`Journal::max_blob_bytes`](crate::Journal::max_blob_bytes).
    #[error("blob exceeds the maximum batch size")]
    TooLarge,
    /// An earlier write failed; see [`Event::Failed`](crate::Event::Failed).
    #[error("journal is read-only after a failed write")]
    Failed,
}

/// Why a read returned no data.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// Synced data failed its checksum or is missing from the file.
    #[error("checksum mismatch in segment {} at offset {}", .0.segment, .0.offset)]
    Corrupt(Position),
    /// The segment was deleted.
    #[error("segment was deleted")]
    Deleted,
    /// The operating system failed the read.
    #[error("segment read failed: {0}")]
    Io(#[from] io::Error),
}
