//! Error types.

use std::io;
use std::path::PathBuf;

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
