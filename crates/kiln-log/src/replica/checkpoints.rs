//! Checkpoints and the deletion of segments.
//!
//! A replay applies a call's checkpoints, which give a past state of its log, and then the entry
//! journal, where whatever precedes that state has no effect. After each archived part, a
//! checkpoint adds the records up to the end of the part, so no audio is written twice.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_protocol::{CallId, Timestamp};
use kiln_store::Position;

use super::Replica;
use crate::wire::{Body, encode_control};

/// The longest time that archived data stays in the active segment of a journal with little traffic.
const SEAL_INTERVAL: Duration = Duration::from_secs(60);
/// How many part intervals a checkpoint may wait for a part that lets it omit the frames.
const MAX_POSTPONED_INTERVALS: u64 = 10;

/// What a replay of one call needs.
pub(super) struct Checkpoints {
    /// The oldest segment of the entry journal.
    first_entry_segment: u32,
    /// The segment of the last full checkpoint, which the later ones extend.
    pub first_segment: Option<u32>,
    /// When the next checkpoint must be a full one.
    full_deadline: Timestamp,
    written_at: Timestamp,
    /// The committed entries and the parts that the checkpoints hold.
    committed_count: u32,
    part_count: u32,
    /// Each `(entry count, segment)` says that the log has changed only by appends since it had
    /// that length, all of them in that segment or later.
    append_marks: VecDeque<(u32, u32)>,
}

impl Checkpoints {
    pub fn new(first_entry_segment: u32, now: Timestamp) -> Self {
        Self {
            first_entry_segment,
            first_segment: None,
            full_deadline: Timestamp::ZERO,
            written_at: now,
            committed_count: 0,
            part_count: 0,
            append_marks: VecDeque::new(),
        }
    }

    pub fn push_append_mark(&mut self, entry_count: u32, segment: u32) {
        self.append_marks.push_back((entry_count, segment));
    }

    /// Call when the log's last term changes. No later checkpoint then has under `entry_count` entries.
    pub fn reset_append_marks(&mut self, entry_count: u32, segment: u32) {
        self.append_marks.clear();
        self.push_append_mark(entry_count, segment);
    }

    /// Returns the oldest segment that may hold an entry after the first `entry_count`, if all of
    /// those were appended.
    fn find_append_segment(&mut self, entry_count: u32) -> Option<u32> {
        let marks = &mut self.append_marks;
        let mark_count = marks.partition_point(|mark| mark.0 <= entry_count);
        marks.drain(..mark_count.checked_sub(1)?);
        Some(marks[0].1)
    }
}

/// The segments to keep once the checkpoint journal is synced to `position`.
pub(super) struct PendingDeletion {
    position: Position,
    first_entry_segment: u32,
    first_checkpoint_segment: u32,
}

impl Replica {
    pub(super) fn write_checkpoint(&mut self, call_id: CallId, now: Timestamp) {
        let Some(call) = self.calls.get_mut(&call_id) else {
            return;
        };
        let (log, checkpoints) = (&call.log, &mut call.checkpoints);
        // A replay rejects the appends that follow a promise of a higher term.
        let omits_frames = log.promised_term == log.version().last_term
            && log.frames.end() > log.archived_frame_count();
        let append_segment = omits_frames
            .then(|| checkpoints.find_append_segment(log.find_archived_prefix().entry_count()))
            .flatten();
        let max_delay =
            Duration::from_millis(self.settings.part_interval_ms * MAX_POSTPONED_INTERVALS);
        if append_segment.is_none()
            && log.committed_length().frame_count > log.archived_frame_count()
            && now < checkpoints.written_at + max_delay
        {
            return;
        }
        let usage = self.journals.checkpoints.usage();
        if now >= checkpoints.full_deadline || usage.used_bytes > usage.quota_bytes / 4 {
            checkpoints.full_deadline =
                now + Duration::from_millis(self.settings.checkpoint_interval_ms);
            checkpoints.first_segment = Some(self.journals.checkpoints.active_segment());
            (checkpoints.committed_count, checkpoints.part_count) = (0, 0);
        }
        let first_index = checkpoints.committed_count;
        let mut state = if let Some(segment) = append_segment {
            checkpoints.first_entry_segment = segment;
            log.build_archived_state(call_id, first_index)
        } else {
            checkpoints.first_entry_segment = self.journals.entries.active_segment();
            checkpoints.reset_append_marks(log.entry_count(), checkpoints.first_entry_segment);
            log.build_state(call_id, Some(first_index))
        };
        state.parts.drain(..checkpoints.part_count as usize);
        checkpoints.committed_count = state.committed_count;
        checkpoints.part_count = log.parts.len() as u32;
        checkpoints.written_at = now;
        self.append_to_checkpoints(Body::State(state));
    }

    pub(super) fn append_to_checkpoints(&mut self, body: Body) {
        let location = self.journals.checkpoints.append(&[&encode_control(body)]);
        self.statistics.journal_bytes += u64::from(location.length);
        self.statistics.checkpoint_bytes += u64::from(location.length);
    }

    pub(super) fn reclaim_segments(&mut self, now: Timestamp) {
        if self.pending_deletion.is_some() {
            return;
        }
        if now >= self.seal_deadline {
            self.seal_deadline = now + SEAL_INTERVAL;
            self.journals.entries.seal_segment();
            self.journals.checkpoints.seal_segment();
        }
        let active_segment = self.journals.entries.active_segment();
        let mut first_entry_segment = active_segment;
        let mut first_checkpoint_segment = self.journals.checkpoints.active_segment();
        let idle_timeout = Duration::from_millis(self.settings.part_interval_ms);
        let mut idle_calls = Vec::new();
        for (&call_id, call) in &self.calls {
            let checkpoints = &call.checkpoints;
            first_entry_segment = first_entry_segment.min(checkpoints.first_entry_segment);
            first_checkpoint_segment =
                first_checkpoint_segment.min(checkpoints.first_segment.unwrap_or(u32::MAX));
            // A call that gets no new frames gets no new part either.
            if checkpoints.first_entry_segment < active_segment
                && now >= checkpoints.written_at + idle_timeout
                && call.log.archived_frame_count() >= call.log.committed_length().frame_count
            {
                idle_calls.push(call_id);
            }
        }
        for call_id in idle_calls {
            self.write_checkpoint(call_id, now);
        }
        self.pending_deletion = Some(PendingDeletion {
            position: self.journals.checkpoints.commit(),
            first_entry_segment,
            first_checkpoint_segment,
        });
    }

    pub(super) fn delete_replaced_segments(&mut self) {
        let journals = &mut self.journals;
        if let Some(deletion) = self
            .pending_deletion
            .take_if(|deletion| deletion.position <= journals.checkpoints.synced_position())
        {
            (journals.entries).delete_segments_before(deletion.first_entry_segment);
            (journals.checkpoints).delete_segments_before(deletion.first_checkpoint_segment);
        }
    }
}
