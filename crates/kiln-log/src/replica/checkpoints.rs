//! Checkpoints and the deletion of segments.
//!
//! A replay applies a call's checkpoints, which give a past state of its log, and then the entry
//! journal, where whatever precedes that state has no effect. After each archived part, a
//! checkpoint adds the records up to the end of the part, so no audio is written twice.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_protocol::{CallId, Timestamp};

use super::Replica;
use super::rewrite::FullCheckpoint;
use crate::stored_log::StoredLog;
use crate::wire::Body;

/// How many part intervals a checkpoint may wait for a part that lets it omit the frames.
const MAX_POSTPONED_INTERVALS: u64 = 10;
/// About the encoded size of a part, and of a record without its body.
const PART_BYTES: usize = 48;
const RECORD_HEADER_BYTES: usize = 8;

/// How much of a log its checkpoints hold.
#[derive(Clone, Copy, Default)]
pub(super) struct CheckpointedPrefix {
    committed_count: u32,
    part_count: u32,
}

impl CheckpointedPrefix {
    /// `log` has replayed its checkpoints and nothing else.
    pub fn from_replayed_log(log: &StoredLog) -> Self {
        Self {
            committed_count: log.committed_count(),
            part_count: log.parts.len() as u32,
        }
    }
}

/// What a replay of one call needs.
pub(super) struct Checkpoints {
    /// The oldest segment of the entry journal.
    pub first_entry_segment: u32,
    /// The checkpoint that the later ones extend.
    pub last_full: Option<FullCheckpoint>,
    written_at: Timestamp,
    pub prefix: CheckpointedPrefix,
    /// The records and parts of the checkpoints that this process has written since the last full one.
    live_bytes: u32,
    /// Each `(entry count, segment)` says that the log has changed only by appends since it had
    /// that length, all of them in that segment or later.
    append_marks: VecDeque<(u32, u32)>,
    /// The segment of the last mark, so that an append need not load the list.
    marked_segment: Option<u32>,
}

impl Checkpoints {
    pub fn new(first_entry_segment: u32, now: Timestamp) -> Self {
        Self {
            first_entry_segment,
            last_full: None,
            written_at: now,
            prefix: CheckpointedPrefix::default(),
            live_bytes: 0,
            append_marks: VecDeque::new(),
            marked_segment: None,
        }
    }

    /// Returns the oldest segment of the checkpoint journal, or `u32::MAX`.
    pub fn get_first_segment(&self) -> u32 {
        self.last_full.map_or(u32::MAX, |full| full.segment)
    }

    /// Keeps the entry journal from `first_entry_segment` on, and frees the marks.
    pub fn freeze(&mut self, first_entry_segment: u32) {
        (self.first_entry_segment, self.append_marks) = (first_entry_segment, VecDeque::new());
        self.marked_segment = None;
    }

    pub fn push_append_mark(&mut self, entry_count: u32, segment: u32) {
        if self.marked_segment.replace(segment) != Some(segment) {
            self.append_marks.push_back((entry_count, segment));
        }
    }

    /// Call when the log's last term changes. No later checkpoint then has under `entry_count` entries.
    pub fn reset_append_marks(&mut self, entry_count: u32, segment: u32) {
        self.append_marks.clear();
        self.marked_segment = None;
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

impl Replica {
    /// Deletes the journals' copy of every archived call within a few `checkpoint_interval_ms`.
    /// Call it after an erasure, because the records of long calls can keep that copy for much longer.
    pub fn purge_archived_calls(&mut self) {
        self.rewrites.request_purge();
    }

    pub(super) fn write_checkpoint(&mut self, call_id: CallId, now: Timestamp) {
        let Some(call) = self.calls.get_mut(&call_id) else {
            return;
        };
        let (log, checkpoints) = (&call.log, &mut call.checkpoints);
        if log.has_spilled_records() {
            return;
        }
        // A replay rejects the appends that follow a promise of a higher term.
        let omits_frames = log.promised_term == log.version().last_term
            && log.frames.end() > log.archived_frame_count();
        let append_segment = omits_frames
            .then(|| checkpoints.find_append_segment(log.find_archived_prefix().entry_count()))
            .flatten();
        // The entry journal stays the only copy of evicted data.
        let needs_evicted_frames = append_segment.is_none()
            && log
                .iter_evicted(log.find_suffix_frames(0), false)
                .next()
                .is_some();
        if needs_evicted_frames {
            return;
        }
        let max_delay =
            Duration::from_millis(self.settings.part_interval_ms * MAX_POSTPONED_INTERVALS);
        if append_segment.is_none()
            && log.committed_length().frame_count > log.archived_frame_count()
            && now < checkpoints.written_at + max_delay
        {
            return;
        }
        if (checkpoints.last_full).is_none_or(|last| self.rewrites.is_due(call_id, last, now)) {
            checkpoints.last_full = Some(FullCheckpoint {
                segment: self.disk.journals.checkpoints.active_segment(),
                written_at: now,
            });
            (checkpoints.prefix, checkpoints.live_bytes) = Default::default();
        }
        let first_index = checkpoints.prefix.committed_count;
        let mut state = if let Some(segment) = append_segment {
            checkpoints.first_entry_segment = segment;
            log.build_archived_state(call_id, first_index)
        } else {
            checkpoints.first_entry_segment = self.disk.journals.entries.active_segment();
            checkpoints.reset_append_marks(log.entry_count(), checkpoints.first_entry_segment);
            log.build_state_without_parts(call_id, Some(first_index))
        };
        state.parts = log.parts[checkpoints.prefix.part_count as usize..].to_vec();
        checkpoints.prefix = CheckpointedPrefix {
            committed_count: state.committed_count,
            part_count: log.parts.len() as u32,
        };
        let records = state.suffix.iter().flat_map(|suffix| &suffix.records);
        let record_bytes = records.map(|record| RECORD_HEADER_BYTES + record.body.len());
        checkpoints.live_bytes +=
            (record_bytes.sum::<usize>() + state.parts.len() * PART_BYTES) as u32;
        checkpoints.written_at = now;
        self.disk.append_checkpoint(Body::State(state));
    }

    pub(super) fn reclaim_segments(&mut self, now: Timestamp) {
        let Some(mut needed) = self.disk.begin_deletion(now) else {
            return;
        };
        let active_segment = needed.entries;
        let idle_timeout = Duration::from_millis(self.settings.part_interval_ms);
        let (mut idle_calls, mut live_bytes) = (Vec::new(), 0);
        self.calls.include_dormant_segments(&mut needed);
        for (&call_id, call) in &self.calls.awake {
            let (log, checkpoints) = (&call.log, &call.checkpoints);
            needed.entries = needed
                .entries
                .min(call.find_first_entry_segment(&self.disk.addresses));
            needed.checkpoints = needed.checkpoints.min(checkpoints.get_first_segment());
            live_bytes += u64::from(checkpoints.live_bytes);
            // A call that gets no new frames gets no new part either.
            if checkpoints.first_entry_segment < active_segment
                && now >= checkpoints.written_at + idle_timeout
                && log.archived_frame_count() >= log.committed_length().frame_count
            {
                idle_calls.push(call_id);
            }
        }
        let journal = &mut self.disk.journals.checkpoints;
        (self.rewrites).update(self.calls.awake.len(), live_bytes, journal, now);
        for call_id in idle_calls {
            self.write_checkpoint(call_id, now);
        }
        self.disk.schedule_deletion(needed);
    }
}
