//! Logs refused input without letting it flood the log.

use std::fmt::Display;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// For each reason, the time of its last warning and the refusals since.
#[derive(Default)]
pub(crate) struct RefusalLog(Mutex<Vec<(&'static str, Instant, u64)>>);

impl RefusalLog {
    pub fn record_refusal(&self, peer: impl Display, reason: &'static str) {
        let mut entries = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let mut refused_count = 1;
        if let Some(index) = entries.iter().position(|entry| entry.0 == reason) {
            entries[index].2 += 1;
            if entries[index].1.elapsed() < LOG_INTERVAL {
                return;
            }
            refused_count = entries.swap_remove(index).2;
        }
        entries.push((reason, Instant::now(), 0));
        tracing::warn!(%peer, refused_count, "refused carrier input: {reason}");
    }
}
