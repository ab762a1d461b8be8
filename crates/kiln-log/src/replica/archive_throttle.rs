//! Defers parts while the journal's syncs are slow, because the archive may share its disk, and
//! detects an archive that does not keep up. See `journal/disk-overload.md`.

use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_store::Usage;

use super::HEARTBEAT_INTERVAL;

const MAX_PACKS_IN_FLIGHT: usize = 4;
/// The archive is slow if due calls have been waiting for this long, other than in an outage.
const MAX_BACKLOG_DURATION: Duration = Duration::from_millis(1500);
/// It is also slow if it takes this long to store a pack.
const MAX_PACK_LATENCY: Duration = Duration::from_secs(3);
/// How long the archive counts as slow after its backlog has ended.
const SLOW_HOLD: Duration = Duration::from_secs(2);
/// After a slow sync, parts wait for this long.
const DEFERRAL_DURATION: Duration = Duration::from_millis(500);
/// Larger journals defer parts only once syncs have been slow for `SATURATION_DURATION`. Some
/// disks slow down with the number of blocks in use, so a short stall must not grow the journals.
const MAX_DEFERRED_BYTES: u64 = 512 << 20;
const SATURATION_DURATION: Duration = Duration::from_secs(3);

pub(super) struct UploadLimits {
    /// The parts of open calls wait.
    pub is_deferring: bool,
    /// The limit on packs in flight.
    pub max_pack_count: usize,
}

#[derive(Default)]
pub(super) struct ArchiveThrottle {
    /// Since when due calls have been waiting for the [`UploadLimits`].
    backlog_since: Option<Timestamp>,
    slow_until: Timestamp,
    /// When an append last took longer than a heartbeat interval to sync.
    slow_sync_at: Option<Timestamp>,
    /// Rises while syncs are slow, and falls otherwise.
    slow_sync_duration: Duration,
}

impl ArchiveThrottle {
    /// Whether the archive works, but does not keep up. An outage does not count.
    pub fn is_slow(&self, now: Timestamp) -> bool {
        now < self.slow_until
    }

    pub fn compute_limits(&self, usage: Usage, now: Timestamp) -> UploadLimits {
        let is_saturated = self.slow_sync_duration >= SATURATION_DURATION;
        let can_defer = (is_saturated || usage.used_bytes < MAX_DEFERRED_BYTES)
            && usage.used_bytes < usage.quota_bytes / 4 * 3;
        UploadLimits {
            is_deferring: can_defer && self.has_slow_sync_within(DEFERRAL_DURATION, now),
            max_pack_count: if can_defer && self.has_slow_sync_within(DEFERRAL_DURATION * 2, now) {
                1
            } else {
                MAX_PACKS_IN_FLIGHT
            },
        }
    }

    /// Records whether the appends of the previous heartbeat interval are still unsynced.
    pub fn record_sync_delay(&mut self, is_slow: bool, now: Timestamp) {
        self.slow_sync_duration = if is_slow {
            self.slow_sync_at = Some(now);
            (self.slow_sync_duration + HEARTBEAT_INTERVAL).min(SATURATION_DURATION * 2)
        } else {
            self.slow_sync_duration.saturating_sub(HEARTBEAT_INTERVAL)
        };
    }

    /// Records that the pack which was submitted at `submitted_at` is stored.
    pub fn record_pack(&mut self, submitted_at: Timestamp, now: Timestamp) {
        self.check_backlog(now);
        if now >= submitted_at + MAX_PACK_LATENCY {
            self.slow_until = now + SLOW_HOLD;
        }
    }

    /// Records whether any due call is still waiting.
    pub fn record_backlog(&mut self, has_backlog: bool, now: Timestamp) {
        self.backlog_since = has_backlog.then(|| self.backlog_since.unwrap_or(now));
        if self.has_slow_sync_within(DEFERRAL_DURATION, now) || self.is_slow(now) {
            self.check_backlog(now);
        }
    }

    fn has_slow_sync_within(&self, duration: Duration, now: Timestamp) -> bool {
        self.slow_sync_at.is_some_and(|time| now < time + duration)
    }

    fn check_backlog(&mut self, now: Timestamp) {
        if (self.backlog_since).is_some_and(|since| now >= since + MAX_BACKLOG_DURATION) {
            self.slow_until = now + SLOW_HOLD;
        }
    }
}
