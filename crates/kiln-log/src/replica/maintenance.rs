//! Periodic work: checkpoints and the deletion of segments.

use std::time::Duration;

use kiln_protocol::{CallId, Timestamp};

use super::Replica;
use super::catch_up::Priority;
use crate::wire::{Body, CallState, encode_control};

/// The longest time that archived data stays in the active segment of a journal with little traffic.
const SEAL_INTERVAL: Duration = Duration::from_secs(60);

impl Replica {
    pub(super) fn run_maintenance(&mut self, now: Timestamp) {
        self.catch_up.cancel_expired_jobs(now);
        for call_id in Vec::from_iter(self.unrecovered_calls.iter().copied()) {
            self.request_catch_up(call_id, Priority::Idle, &[], now);
        }
        self.update_summaries();
        self.report_orphans(now);
        self.archive_due_calls(now);
        self.reclaim_segments(now);
    }

    /// Merges and writes `state`. After a new part the call is at its smallest, so that is when its
    /// checkpoint is written.
    pub(super) fn merge_state(&mut self, state: CallState, now: Timestamp) {
        let checkpoint_interval = self.compute_checkpoint_interval();
        let Some(call) = self.calls.get_mut(&state.call_id) else {
            return;
        };
        let summarize = |log: &crate::stored_log::StoredLog| {
            (
                log.archived_frame_count(),
                log.version(),
                log.committed_count(),
                log.promised_term,
                log.claim,
            )
        };
        let previous = summarize(&call.log);
        call.log.merge_state(&state);
        if call.log.archived_frame_count() > previous.0 {
            call.archived_at = now;
            if now >= call.checkpointed_at + checkpoint_interval && !call.log.is_closed() {
                return self.write_checkpoint(state.call_id, now);
            }
        }
        if summarize(&call.log) != previous {
            self.append_to_journal(&[&encode_control(Body::State(state))]);
        }
    }

    /// Writes the whole state of a call, after which it needs no earlier segment.
    pub(super) fn write_checkpoint(&mut self, call_id: CallId, now: Timestamp) {
        let Some(call) = self.calls.get_mut(&call_id) else {
            return;
        };
        call.first_segment = self.journal.active_segment();
        call.checkpointed_at = now;
        let checkpoint = encode_control(Body::State(call.log.build_state(call_id, Some(0))));
        self.statistics.checkpoint_bytes += checkpoint.len() as u64;
        self.append_to_journal(&[&checkpoint]);
    }

    /// Once half the quota is used, every part is followed by a checkpoint.
    fn compute_checkpoint_interval(&self) -> Duration {
        let usage = self.journal.usage();
        let mut interval_ms = self.settings.checkpoint_interval_ms;
        if usage.used_bytes > usage.quota_bytes / 2 {
            interval_ms = interval_ms.min(self.settings.part_interval_ms / 2);
        }
        Duration::from_millis(interval_ms)
    }

    fn reclaim_segments(&mut self, now: Timestamp) {
        if let Some((segment, position)) = self.pending_deletion {
            if position > self.journal.synced_position() {
                return;
            }
            self.journal.delete_segments_before(segment);
        }
        if now >= self.seal_deadline {
            self.seal_deadline = now + SEAL_INTERVAL;
            self.journal.seal_segment();
        }
        // A call that gets no new frames gets no new part either.
        let checkpoint_interval = self.compute_checkpoint_interval();
        let active_segment = self.journal.active_segment();
        let idle_calls = self.calls.iter().filter(|(_, call)| {
            call.first_segment < active_segment
                && now >= call.checkpointed_at + checkpoint_interval
                && call.log.archived_frame_count() >= call.log.committed_length().frame_count
        });
        for call_id in idle_calls.map(|(&call_id, _)| call_id).collect::<Vec<_>>() {
            self.write_checkpoint(call_id, now);
        }
        let first_segment = self
            .calls
            .values()
            .map(|call| call.first_segment)
            .fold(active_segment, u32::min);
        self.pending_deletion = Some((first_segment, self.journal.appended_position()));
    }
}
