//! Decides when a call gets a full checkpoint, so that its older ones can be deleted.
//!
//! A full checkpoint costs as much as the call has records. So the time between two grows with the
//! calls' mean size, which keeps their cost constant and the journal a small multiple of the live records.

use std::time::Duration;

use kiln_protocol::{CallId, Timestamp};
use kiln_store::Journal;

/// What full checkpoints may write for each call. A call logs about as much in new records.
const CALL_BYTES_PER_S: u64 = 300;
/// They may also write this much, so that a replica with few calls deletes archived ones soon.
const BASE_BYTES_PER_S: u64 = 4 << 10;

/// The last full checkpoint of a call.
#[derive(Clone, Copy)]
pub(super) struct FullCheckpoint {
    pub segment: u32,
    pub written_at: Timestamp,
}

pub(super) struct RewriteSchedule {
    min_interval: Duration,
    interval: Duration,
    /// Calls with checkpoints below this segment are rewritten at once, to free disk space.
    urgent_segment: u32,
    /// The start of the latest purge, which rewrites the calls below its segment within `min_interval`.
    purge: Option<(Timestamp, u32)>,
    is_purge_requested: bool,
}

impl RewriteSchedule {
    /// Starts with a purge, because a call may have been erased while the replica was stopped.
    pub fn new(min_interval: Duration) -> Self {
        Self {
            min_interval,
            interval: min_interval,
            urgent_segment: 0,
            purge: None,
            is_purge_requested: true,
        }
    }

    /// Removes the records of all archived calls from `journal` soon, whatever that costs.
    pub fn request_purge(&mut self) {
        self.is_purge_requested = true;
    }

    /// `live_bytes` is the size of full checkpoints of all `call_count` calls.
    pub fn update(
        &mut self,
        call_count: usize,
        live_bytes: u64,
        journal: &mut Journal,
        now: Timestamp,
    ) {
        let bytes_per_s = BASE_BYTES_PER_S + CALL_BYTES_PER_S * call_count as u64;
        self.interval = (self.min_interval).max(Duration::from_secs(live_bytes / bytes_per_s));
        let usage = journal.usage();
        self.urgent_segment = match usage.used_bytes > (usage.quota_bytes / 4).max(2 * live_bytes) {
            true => journal.oldest_segment().midpoint(journal.active_segment()) + 1,
            false => 0,
        };
        if self.is_purge_requested
            && (self.purge).is_none_or(|(started_at, _)| now >= started_at + 2 * self.min_interval)
        {
            journal.seal_segment();
            (self.purge, self.is_purge_requested) = (Some((now, journal.active_segment())), false);
        }
    }

    pub fn is_due(&self, call_id: CallId, last: FullCheckpoint, now: Timestamp) -> bool {
        let is_purged = self.purge.is_some_and(|(started_at, segment)| {
            let delay = self.min_interval * u32::from(call_id.to_u128() as u8) / (1 << u8::BITS);
            last.segment < segment && now >= started_at + delay
        });
        is_purged || last.segment < self.urgent_segment || now >= last.written_at + self.interval
    }
}
