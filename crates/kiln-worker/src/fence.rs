//! The lowest live epoch of each recently fenced call.
//!
//! Forgetting a fence can only waste a slot: the controller and the client check epochs again.

use kiln_protocol::node::Stage;
use kiln_protocol::worker::Fence;
use kiln_protocol::{CallId, Epoch, Timestamp};

use crate::expiring_map::ExpiringMap;

/// What the fences say about an epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EpochStatus {
    Live,
    /// Invalidated by a fence with `skips_abort`: its work runs and counts as dead.
    Dead,
    Aborted,
}

#[derive(Clone, Copy, Default)]
struct CallFence {
    dead_below: Epoch,
    aborted_below: Epoch,
}

pub(crate) struct FenceTable {
    /// `asr` streams and tool requests outlive attempts.
    compares_term_only: bool,
    fences: ExpiringMap<CallId, CallFence>,
}

impl FenceTable {
    pub(crate) fn new(stage: Stage) -> Self {
        Self {
            compares_term_only: matches!(stage, Stage::Asr | Stage::Tool),
            fences: ExpiringMap::default(),
        }
    }

    pub(crate) fn raise_fence(&mut self, now: Timestamp, fence: &Fence) {
        let epoch = if self.compares_term_only {
            Epoch::new(fence.epoch.term, 0)
        } else {
            fence.epoch
        };
        let mut entry = self.fences.get(&fence.call_id).copied().unwrap_or_default();
        entry.dead_below = entry.dead_below.max(epoch);
        if !fence.skips_abort {
            entry.aborted_below = entry.aborted_below.max(epoch);
        }
        self.fences.insert(now, fence.call_id, entry);
    }

    pub(crate) fn check_epoch(&self, call_id: CallId, epoch: Epoch) -> EpochStatus {
        match self.fences.get(&call_id) {
            Some(fence) if epoch < fence.aborted_below => EpochStatus::Aborted,
            Some(fence) if epoch < fence.dead_below => EpochStatus::Dead,
            _ => EpochStatus::Live,
        }
    }
}
