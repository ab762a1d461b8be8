//! Configuration of a file-backed journal.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::OpenError;
use crate::aligned_buffer::PAGE_BYTES;

const MIB: u32 = 1 << 20;

/// How segment files are written and read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IoMode {
    /// `O_DIRECT` and `fdatasync`. Equals `Buffered` where `O_DIRECT` is not supported.
    #[default]
    Direct,
    /// Page cache and `fdatasync`. Works on any file system, but costs more CPU and latency, so it
    /// is off by default. Use it where direct I/O is slow. See `journal/direct-io.md`.
    Buffered,
}

/// Configuration of a file-backed journal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Directory of the segment files. Created if absent, and locked while the journal is open.
    pub directory: PathBuf,
    /// Size of each segment file: a multiple of 4096, at most 1 GiB.
    pub segment_bytes: u32,
    /// Limit on the total size of the segment files: at least two segments. By default only the
    /// file system's free space limits them; see [`Usage`](crate::Usage).
    pub quota_bytes: u64,
    /// Limit on data that is appended but not yet synced.
    pub max_backlog_bytes: u64,
    /// Direct or buffered I/O.
    pub io_mode: IoMode,
    /// Fault injection: a file holding the milliseconds to add to each sync, and optionally the bytes
    /// a second to limit writes to. A missing or empty file adds nothing.
    /// It is read at every sync, so leave it unset outside fault tests. See
    /// `journal/direct-io.md`.
    pub sync_delay_file: Option<PathBuf>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            directory: PathBuf::from("kiln-data/log"),
            segment_bytes: 32 * MIB,
            quota_bytes: i64::MAX as u64,
            max_backlog_bytes: u64::from(256 * MIB),
            io_mode: IoMode::default(),
            sync_delay_file: None,
        }
    }
}

impl Settings {
    /// Checks the sizes without touching the directory.
    pub fn validate(&self) -> Result<(), OpenError> {
        self.build_limits().map(drop)
    }

    pub(crate) fn build_limits(&self) -> Result<Limits, OpenError> {
        let block_bytes = PAGE_BYTES as u32;
        let Self {
            segment_bytes,
            quota_bytes,
            max_backlog_bytes,
            ..
        } = *self;
        let reject = |key, cause| Err(OpenError::InvalidSetting { key, cause });
        if !(block_bytes..=1024 * MIB).contains(&segment_bytes)
            || !segment_bytes.is_multiple_of(block_bytes)
        {
            let cause =
                format!("{segment_bytes} is not a positive multiple of {block_bytes} up to 1 GiB");
            return reject("segment_bytes", cause);
        }
        if quota_bytes < 2 * u64::from(segment_bytes) {
            let cause = format!("{quota_bytes} is less than two segments of {segment_bytes} bytes");
            return reject("quota_bytes", cause);
        }
        if max_backlog_bytes == 0 {
            return reject("max_backlog_bytes", "must be greater than 0".to_owned());
        }
        Ok(Limits {
            block_bytes,
            segment_bytes,
            quota_bytes,
            max_backlog_bytes,
        })
    }
}

/// The validated sizes that every journal needs, whatever its device.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// Batches start and end on multiples of this, so a write never overlaps synced data.
    pub block_bytes: u32,
    pub segment_bytes: u32,
    pub quota_bytes: u64,
    pub max_backlog_bytes: u64,
}
