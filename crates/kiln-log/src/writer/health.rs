//! What a replica's replies show about its load.

use std::time::Duration;

use kiln_protocol::Timestamp;

/// A replica is slow once its replies have been later than this for `SLOW_WINDOW` longer than they
/// have been on time. A single disk stall counts as at most half of the window.
const SLOW_LATENCY: Duration = Duration::from_millis(100);
const SLOW_WINDOW: Duration = Duration::from_millis(500);
/// How long it counts as slow after the last such reply.
const SLOW_STATE_DURATION: Duration = Duration::from_secs(2);
/// How long a replica counts as lagging after it rejected a large share of a batch.
const LAG_STATE_DURATION: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Health {
    pub replied_at: Timestamp,
    late_duration: Duration,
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
        let elapsed = (now - std::mem::replace(&mut self.replied_at, now)).min(SLOW_WINDOW / 2);
        if latency <= SLOW_LATENCY {
            self.late_duration = self.late_duration.saturating_sub(elapsed);
        } else {
            self.late_duration = SLOW_WINDOW.min(self.late_duration + elapsed);
            if self.late_duration == SLOW_WINDOW {
                self.slow_until = now + SLOW_STATE_DURATION;
            }
        }
        if gap_count > 1 + run_count / 8 {
            self.lagging_until = now + LAG_STATE_DURATION;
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
