//! How much of the background work a replica leaves to its peers. See `journal/uneven-replicas.md`.

use std::time::Duration;

use kiln_protocol::Timestamp;

use crate::upload_order::FULL_UPLOAD_SHARE;

/// While no replica lags, a reduced share rises by an eighth after this many part intervals.
const RECOVERY_INTERVAL_COUNT: u32 = 4;

pub(super) struct Yielding {
    behind_until: Timestamp,
    upload_share: u32,
    /// The time and the lag of the last comparison.
    last_sample: (Timestamp, Duration),
    share_changed_at: Timestamp,
}

impl Default for Yielding {
    fn default() -> Self {
        Self {
            behind_until: Timestamp::ZERO,
            upload_share: FULL_UPLOAD_SHARE,
            last_sample: (Timestamp::ZERO, Duration::ZERO),
            share_changed_at: Timestamp::ZERO,
        }
    }
}

impl Yielding {
    /// Records that the replica has missed messages, so its view of the calls is stale until `deadline`.
    pub fn record_absence(&mut self, deadline: Timestamp) {
        self.behind_until = deadline;
    }

    /// Moves the share towards equal lags, once in each `part_interval`. A lag is the mean unarchived audio
    /// of a replica's calls. One that all replicas have is the archive's, and one that shrinks needs no help.
    pub fn balance_uploads(
        &mut self,
        lag: Option<Duration>,
        peer_lags: impl Iterator<Item = Duration> + Clone,
        part_interval: Duration,
        now: Timestamp,
    ) {
        if now < self.last_sample.0 + part_interval {
            return;
        }
        let lag = lag.unwrap_or_default();
        let (_, previous_lag) = std::mem::replace(&mut self.last_sample, (now, lag));
        let is_worse =
            |lag: Duration, other: Duration| lag > other + part_interval / 2 && lag > part_interval;
        let share = self.upload_share;
        if peer_lags.clone().any(|peer_lag| is_worse(lag, peer_lag)) {
            if lag >= previous_lag {
                // While no peer lags, they have the capacity for more.
                let quarter_count = if peer_lags.clone().all(|peer_lag| peer_lag <= part_interval) {
                    2
                } else {
                    3
                };
                self.upload_share = (share * quarter_count / 4).max(1);
            }
        } else if peer_lags.clone().any(|peer_lag| is_worse(peer_lag, lag))
            || (lag <= part_interval
                && now >= self.share_changed_at + part_interval * RECOVERY_INTERVAL_COUNT)
        {
            self.upload_share = (share + 1).min(FULL_UPLOAD_SHARE);
        }
        if self.upload_share != share {
            self.share_changed_at = now;
        }
    }

    /// Whether the replica's view of its calls and their writers is stale.
    pub fn is_behind(&self, now: Timestamp) -> bool {
        now < self.behind_until
    }

    /// The eighths of the calls that the replica uploads if it is first for them.
    pub fn upload_share(&self) -> u32 {
        self.upload_share
    }
}
