//! Accounting of busy and dead slot time.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_protocol::{CallId, Epoch, Timestamp};

/// Finished jobs that a late fence can still mark as dead work.
const RECENT_JOB_COUNT: usize = 64;

/// One job's occupancy of a slot.
pub(crate) struct SlotUsage {
    pub(crate) call_id: CallId,
    pub(crate) epoch: Epoch,
    pub(crate) started_at: Timestamp,
    pub(crate) finished_at: Timestamp,
}

impl SlotUsage {
    fn compute_dead_time(&self, invalidated_at: Timestamp) -> Duration {
        self.finished_at - invalidated_at.max(self.started_at)
    }
}

/// Totals over finished jobs, including the time that an aborted job takes to stop.
#[derive(Default)]
pub(crate) struct SlotTime {
    pub(crate) busy: Duration,
    pub(crate) dead: Duration,
    recent: VecDeque<SlotUsage>,
}

impl SlotTime {
    pub(crate) fn record_usage(&mut self, usage: SlotUsage, invalidated_at: Option<Timestamp>) {
        self.busy += usage.finished_at - usage.started_at;
        if let Some(invalidated_at) = invalidated_at {
            self.dead += usage.compute_dead_time(invalidated_at);
        } else {
            self.recent.truncate(RECENT_JOB_COUNT - 1);
            self.recent.push_front(usage);
        }
    }

    /// Counts the dead time of stale jobs that finished while their fence was in flight.
    pub(crate) fn invalidate_finished_jobs(
        &mut self,
        invalidated_at: Timestamp,
        is_stale: impl Fn(CallId, Epoch) -> bool,
    ) {
        self.recent.retain(|usage| {
            let is_stale = is_stale(usage.call_id, usage.epoch);
            if is_stale {
                self.dead += usage.compute_dead_time(invalidated_at);
            }
            !is_stale
        });
    }
}
