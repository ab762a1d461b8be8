//! Counts the audible gaps inside the agent's audio by their cause.

use kiln_protocol::node::NodeStatus;

/// Why a queued frame had not played when the gap before it became audible.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum GapCause {
    /// The client's own loop did not run.
    Pause,
    /// The caller's input was unread or overdue.
    Input,
    /// The controller had yet to judge a sound of the caller.
    Sound,
    /// The controller's stamp was too old even for the long fence.
    Stamp,
    /// The log had acknowledged no recent frame.
    Lease,
}

const CAUSE_LABELS: [&str; 5] = ["pause", "input", "sound", "stamp", "lease"];

/// The gaps of over 60 ms before a frame that was queued in time.
#[derive(Clone, Debug, Default)]
pub struct GapCounts([u64; CAUSE_LABELS.len()]);

impl GapCounts {
    pub(crate) fn record_gap(&mut self, cause: GapCause) {
        self.0[cause as usize] += 1;
    }

    /// Writes the counter `playout_gaps` into a node's `status`.
    pub fn write_status(&self, status: &mut NodeStatus) {
        for (label, count) in CAUSE_LABELS.iter().zip(self.0) {
            (status.counters).insert(format!("playout_gaps{{cause=\"{label}\"}}"), count);
        }
    }
}
