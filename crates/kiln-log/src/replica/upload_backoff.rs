//! Suspends uploads to an archive on the journal's disk while each attempt saturates that disk.

use std::time::Duration;

use kiln_protocol::Timestamp;

/// With syncs this much slower than on an idle disk, no reply is on time.
const SATURATED_SYNC_DELAY: Duration = Duration::from_millis(300);
/// With less, the journal has no backlog.
const QUICK_SYNC_DELAY: Duration = Duration::from_millis(50);
/// A saturation this soon after uploads resume is attributed to them.
const ATTEMPT_DURATION: Duration = Duration::from_secs(3);
/// Peers on the same disk may resume this much earlier.
const PEER_LEAD: Duration = Duration::from_secs(1);
/// The suspension after each consecutive saturation. The first may have another cause.
const SUSPENSIONS_S: [u64; 4] = [0, 5, 20, 40];

#[derive(Default)]
pub(super) struct UploadBackoff {
    /// Indexes `SUSPENSIONS_S`. `None` if the last attempt succeeded.
    level: Option<usize>,
    suspended_until: Timestamp,
    /// The journal has kept up since the last saturation.
    has_caught_up: bool,
    /// `None` from a saturation until the next upload.
    resumed_at: Option<Timestamp>,
}

impl UploadBackoff {
    /// `added_sync_delay` is relative to an idle disk. Only a disk that `is_overloaded` starts a backoff.
    pub fn record_sample(
        &mut self,
        added_sync_delay: Duration,
        is_overloaded: bool,
        now: Timestamp,
    ) {
        if (self.resumed_at).is_some_and(|time| now >= time + ATTEMPT_DURATION) {
            *self = Self::default();
        }
        self.has_caught_up |= !is_overloaded && added_sync_delay < QUICK_SYNC_DELAY;
        let level = match self.level {
            _ if added_sync_delay < SATURATED_SYNC_DELAY => return,
            None if is_overloaded => 0,
            Some(level) if self.resumed_at.is_some() => (level + 1).min(SUSPENSIONS_S.len() - 1),
            // A saturation without uploads shows another cause.
            Some(_) if self.has_caught_up && self.is_suspended(now + PEER_LEAD) => 0,
            _ => return,
        };
        *self = Self {
            level: Some(level),
            suspended_until: now + Duration::from_secs(SUSPENSIONS_S[level]),
            has_caught_up: false,
            resumed_at: None,
        };
    }

    /// Returns whether uploads may run. They never do while the journal `is_behind`.
    pub fn try_resume(&mut self, is_behind: bool, now: Timestamp) -> bool {
        let can_upload = !is_behind && !self.is_suspended(now);
        if can_upload && self.level.is_some() {
            self.resumed_at.get_or_insert(now);
        }
        can_upload
    }

    pub fn is_suspended(&self, now: Timestamp) -> bool {
        now < self.suspended_until
    }

    /// Whether repeated attempts have shown that the disk cannot carry the open calls' uploads.
    pub fn is_disk_insufficient(&self) -> bool {
        self.level == Some(SUSPENSIONS_S.len() - 1)
    }
}
