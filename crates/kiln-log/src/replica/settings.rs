//! Configuration and counters of a replica.

use serde::{Deserialize, Serialize};

/// Configuration of a [`Replica`](crate::Replica).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReplicaSettings {
    /// How often a call's audio moves from memory to the archive. Memory and disk use grow with it.
    pub part_interval_ms: u64,
    /// Once this much of a call's audio waits for the archive, it is kept only in the journal.
    pub max_resident_ms: u32,
    /// The shortest time between two full checkpoints of a call, which write all its records again
    /// so that its older checkpoints can be deleted. The time grows with the calls' mean size.
    pub checkpoint_interval_ms: u64,
    /// How long a resume may take after a writer's last request before the call is an orphan. At least 500.
    pub writer_timeout_ms: u64,
    /// A call that its writer has not used for this long is an orphan. At least 1000.
    pub orphan_timeout_ms: u64,
    /// The limit on the data copied from peers for calls that have a quorum without this replica.
    pub catch_up_bytes_per_s: u64,
    /// The group's share of the cluster's rating, up to which the disk's bandwidth is tested.
    #[serde(skip)]
    pub rated_call_count: u32,
}

impl Default for ReplicaSettings {
    fn default() -> Self {
        Self {
            part_interval_ms: 4000,
            max_resident_ms: 8000,
            checkpoint_interval_ms: 60_000,
            writer_timeout_ms: 550,
            orphan_timeout_ms: 5000,
            catch_up_bytes_per_s: 128 << 20,
            rated_call_count: 0,
        }
    }
}

impl ReplicaSettings {
    pub(crate) fn get_max_resident_frame_count(&self) -> u32 {
        self.max_resident_ms / kiln_protocol::FRAME_DURATION.as_millis() as u32
    }
}

/// Totals since the replica started.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReplicaStatistics {
    /// Frames appended from writers.
    pub appended_frames: u64,
    /// Bytes appended to the journal.
    pub journal_bytes: u64,
    /// The part of `journal_bytes` that is checkpoints.
    pub checkpoint_bytes: u64,
    /// Runs that were not appended.
    pub rejected_runs: u64,
    /// Terms granted.
    pub granted_fences: u64,
    /// Calls recovered from both peers.
    pub recovered_calls: u64,
    /// Calls resumed after a clean stop.
    pub resumed_calls: u64,
    /// Bytes copied from peers.
    pub fetched_bytes: u64,
    /// Orphan reports, repetitions included.
    pub orphan_reports: u64,
    /// Frames that this replica wrote to the archive.
    pub archived_frames: u64,
    /// Manifests that this replica wrote to the archive.
    pub archived_calls: u64,
    /// Calls dropped because a lookup found their manifest.
    pub tombstone_hits: u64,
    /// Failed archive requests.
    pub archive_errors: u64,
    /// Calls found to have lost acknowledged entries.
    pub damaged_calls: u64,
}

impl ReplicaStatistics {
    /// Returns each counter with its name.
    pub fn list_counters(&self) -> [(&'static str, u64); 14] {
        macro_rules! name_fields {
            ($($field:ident),*) => { [$((stringify!($field), self.$field)),*] };
        }
        name_fields!(
            appended_frames,
            journal_bytes,
            checkpoint_bytes,
            rejected_runs,
            granted_fences,
            recovered_calls,
            resumed_calls,
            fetched_bytes,
            orphan_reports,
            archived_frames,
            archived_calls,
            tombstone_hits,
            archive_errors,
            damaged_calls
        )
    }
}
