//! The state of a running check, for progress lines.

use std::fmt;
use std::sync::Mutex;

use super::lock_mutex;

/// A snapshot of a [`ClusterChecker`](super::ClusterChecker). `Display` writes one line.
#[derive(Debug, Clone)]
pub struct CheckProgress {
    pub(super) checked_call_count: u64,
    /// Calls that have ended and are not checked yet.
    pub(super) pending_call_count: u64,
    pub(super) retained_pack_count: usize,
    pub(super) slowest_shard: Option<u32>,
    pub(super) errors: Option<(u64, String)>,
}

impl fmt::Display for CheckProgress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} calls checked, {} pending",
            self.checked_call_count, self.pending_call_count
        )?;
        if self.retained_pack_count > 0 {
            write!(formatter, ", {} packs retained", self.retained_pack_count)?;
        }
        if let Some(shard_index) = self.slowest_shard {
            write!(formatter, ", slowest shard {shard_index}")?;
        }
        if let Some((count, last_error)) = &self.errors {
            write!(formatter, ", {count} errors retried (last: {last_error})")?;
        }
        Ok(())
    }
}

/// The number of errors that led to a retry, and the last of them.
#[derive(Default)]
pub(super) struct ErrorLog(Mutex<Option<(u64, String)>>);

impl ErrorLog {
    pub fn record_error(&self, error: impl fmt::Display) {
        let mut errors = lock_mutex(&self.0);
        let count = errors.as_ref().map_or(0, |(count, _)| *count);
        *errors = Some((count + 1, error.to_string()));
    }

    pub fn get_errors(&self) -> Option<(u64, String)> {
        lock_mutex(&self.0).clone()
    }
}
