//! Defers parts while the journal's syncs are slow, because the archive may share its disk.
//! See `journal/disk-overload.md`.

use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_store::Usage;

use super::HEARTBEAT_INTERVAL;

const MAX_PACKS_IN_FLIGHT: usize = 4;
/// The disk is overloaded once parts have been deferred for this long.
const MAX_DEFERRAL_DURATION: Duration = Duration::from_millis(1500);
/// How long the disk counts as overloaded after that has ended.
const SLOW_STATE_DURATION: Duration = Duration::from_secs(2);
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
    /// Since when parts have been deferred.
    deferred_since: Option<Timestamp>,
    slow_until: Timestamp,
    /// When an append last took longer than a heartbeat interval to sync.
    slow_sync_at: Option<Timestamp>,
    /// Rises while syncs are slow, and falls otherwise.
    slow_sync_duration: Duration,
}

impl ArchiveThrottle {
    /// Whether the disk is too slow for both the journal and the uploads.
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

    /// Records whether any due part is deferred.
    pub fn record_deferral(&mut self, has_deferred_part: bool, now: Timestamp) {
        self.deferred_since = has_deferred_part.then(|| self.deferred_since.unwrap_or(now));
        if (self.deferred_since).is_some_and(|since| now >= since + MAX_DEFERRAL_DURATION) {
            self.slow_until = now + SLOW_STATE_DURATION;
        }
    }

    fn has_slow_sync_within(&self, duration: Duration, now: Timestamp) -> bool {
        self.slow_sync_at.is_some_and(|time| now < time + duration)
    }
}
