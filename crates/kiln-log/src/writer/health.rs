//! What a replica's replies show about its load.

use std::time::Duration;

use kiln_protocol::Timestamp;

/// A replica is slow once every reply for `SLOW_WINDOW` has taken longer than this. A single disk
/// stall does not qualify, because the replies that follow it are fast again.
const TARGET_LATENCY: Duration = Duration::from_millis(100);
const SLOW_WINDOW: Duration = Duration::from_millis(500);
/// How long a replica counts as slow after its last slow reply.
const SLOW_HOLD: Duration = Duration::from_secs(2);
/// How long a replica counts as lagging after it rejected a large share of a batch.
const LAG_HOLD: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Health {
    pub replied_at: Timestamp,
    late_since: Option<Timestamp>,
    slow_until: Timestamp,
    lagging_until: Timestamp,
}

impl Health {
    /// `gap_count` of the batch's `run_count` runs were rejected for a cause other than fencing.
    pub fn record_reply(
        &mut self,
        latency: Duration,
        gap_count: usize,
        run_count: usize,
        now: Timestamp,
    ) {
        self.replied_at = now;
        if latency <= TARGET_LATENCY {
            self.late_since = None;
        } else if now >= *self.late_since.get_or_insert(now) + SLOW_WINDOW {
            self.slow_until = now + SLOW_HOLD;
        }
        if gap_count > 1 + run_count / 8 {
            self.lagging_until = now + LAG_HOLD;
        }
    }

    pub fn is_slow(&self, now: Timestamp) -> bool {
        now < self.slow_until
    }

    /// A lagging replica replies quickly because it rejects runs, so its replies are few votes.
    pub fn is_lagging(&self, now: Timestamp) -> bool {
        now < self.lagging_until
    }
}
