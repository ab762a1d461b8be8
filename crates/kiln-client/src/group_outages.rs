//! Tracks the outages of each log group, from the controllers' `quorum_group_mask`.

use std::time::Duration;

use kiln_protocol::Timestamp;

use crate::call::{Call, Identity};

/// A group is in an outage if no controller has reported its quorum for this long.
const OUTAGE_THRESHOLD: Duration = Duration::from_secs(1);
const MASK_BIT_COUNT: usize = u64::BITS as usize;

#[derive(Clone, Copy, Default)]
struct GroupTimes {
    quorum_reported_at: Timestamp,
    outage_ended_at: Timestamp,
}

/// One entry for each bit of the mask.
pub(crate) struct GroupOutages([GroupTimes; MASK_BIT_COUNT]);

impl Default for GroupOutages {
    fn default() -> Self {
        Self([GroupTimes::default(); MASK_BIT_COUNT])
    }
}

impl GroupOutages {
    /// Records a quorum in the groups of `group_mask`. Returns whether that ends an outage.
    pub fn record_quorum(&mut self, now: Timestamp, mut group_mask: u64) -> bool {
        let mut ends_outage = false;
        while group_mask != 0 {
            let group = &mut self.0[group_mask.trailing_zeros() as usize];
            if now - std::mem::replace(&mut group.quorum_reported_at, now) >= OUTAGE_THRESHOLD {
                (group.outage_ended_at, ends_outage) = (now, true);
            }
            group_mask &= group_mask - 1;
        }
        ends_outage
    }

    /// Returns when the last outage of the log group of `call` ended.
    pub fn get_outage_end(&self, call: &Call) -> Timestamp {
        let Identity::Admitted(credentials) = &call.identity else {
            return Timestamp::ZERO;
        };
        self.0[usize::from(credentials.call_id.log_group()) % MASK_BIT_COUNT].outage_ended_at
    }
}
