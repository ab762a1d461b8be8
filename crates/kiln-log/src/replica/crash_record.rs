//! Resuming after a crash of the process, without any peer.
//!
//! Before it sends a vote, a replica notes in its machine's memory how far its journals are synced.
//! That *crash record* outlives the process, is read once, and does not follow a disk to an earlier
//! state. A process whose journals match it has every vote and the incarnation set of its
//! predecessor. It is then in the state of a replica that was only paused.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_protocol::{CallId, Timestamp};
use kiln_store::{Position, SyncMark};
use prost::Message;
use rustc_hash::FxHashSet;
use zerocopy::{FromBytes, IntoBytes};

use super::Replica;
use crate::wire::{CrashRecord, TrustedCall};

/// Bounds the record's size, and the age of its committed counts.
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(1);

/// A change of the crash record.
pub enum CrashRecordUpdate {
    /// The whole new content.
    Replace(Vec<u8>),
    /// Bytes to add at the end.
    Append(Vec<u8>),
}

/// What the crash record does not have yet.
#[derive(Default)]
pub(super) struct CrashRecorder {
    /// `None` until the first update. Nothing is collected for a driver that keeps no record.
    replace_at: Option<Timestamp>,
    sync_marks: [SyncMark; 2],
    incarnation_digest: u64,
    is_open: bool,
    /// Each is recorded once the journal is synced to the position, as its votes are sent.
    new_calls: VecDeque<(Position, CallId)>,
    archived_calls: Vec<CallId>,
}

impl CrashRecorder {
    pub fn add_trusted_call(&mut self, call_id: CallId, position: Position) {
        (self.new_calls).extend(self.replace_at.map(|_| (position, call_id)));
    }

    pub fn add_archived_call(&mut self, call_id: CallId) {
        self.archived_calls.extend(self.replace_at.map(|_| call_id));
    }

    pub fn distrust_calls(&mut self) {
        self.new_calls.clear();
    }
}

impl Replica {
    /// Returns the next change of the crash record. A driver that keeps the record must apply it
    /// before [`Self::poll_transmit`], and must discard the record before [`Self::stop`].
    pub fn poll_crash_record(&mut self, now: Timestamp) -> Option<CrashRecordUpdate> {
        let (is_complete, is_open) = (self.is_complete(), self.is_open());
        let (recorder, journals) = (&mut self.crash_recorder, &self.disk.journals);
        let sync_marks =
            [&journals.entries, &journals.checkpoints].map(|journal| journal.build_sync_mark());
        let is_replacement = recorder.replace_at.is_none_or(|time| now >= time)
            || recorder.is_open != is_open
            || recorder.incarnation_digest != self.incarnations.digest();
        let synced_position = journals.entries.synced_position();
        let synced_count = (recorder.new_calls).partition_point(|call| call.0 <= synced_position);
        if !is_replacement && synced_count == 0 && sync_marks == recorder.sync_marks {
            return None;
        }
        recorder.sync_marks = sync_marks;
        let mut record = CrashRecord {
            sync_marks: sync_marks.as_bytes().to_vec().into(),
            archived_calls: std::mem::take(&mut recorder.archived_calls),
            ..Default::default()
        };
        let describe_call = |call_id| {
            let call = self.calls.get(&call_id).filter(|call| call.is_trusted)?;
            Some(TrustedCall {
                call_id,
                committed_count: call.log.committed_count(),
            })
        };
        let synced_calls = recorder.new_calls.drain(..synced_count);
        record.calls = synced_calls
            .filter_map(|call| describe_call(call.1))
            .collect();
        if !is_replacement {
            return Some(CrashRecordUpdate::Append(record.encode_to_vec()));
        }
        recorder.replace_at = Some(now + REPLACEMENT_INTERVAL);
        recorder.incarnation_digest = self.incarnations.digest();
        let unsynced_calls: FxHashSet<_> = recorder.new_calls.iter().map(|call| call.1).collect();
        // Dormant calls are closed, and need no more votes.
        record.calls = (self.calls.awake.keys().copied())
            .filter(|call_id| !unsynced_calls.contains(call_id))
            .filter_map(describe_call)
            .collect();
        record.incarnations = self.incarnations.ids().to_vec();
        record.is_complete = Some(is_complete);
        (record.is_open, recorder.is_open) = (Some(is_open), is_open);
        Some(CrashRecordUpdate::Replace(record.encode_to_vec()))
    }

    /// Trusts the calls of the previous process if the journals match its crash `record`. Call it
    /// before any input, and never twice with one record.
    pub fn resume_after_crash(&mut self, record: &[u8]) {
        let Ok(record) = CrashRecord::decode(record) else {
            return;
        };
        let Ok(marks) = <[SyncMark; 2]>::read_from_bytes(&record.sync_marks) else {
            return;
        };
        let journals = &self.disk.journals;
        let is_current = journals.entries.has_replayed(&marks[0])
            && journals.checkpoints.has_replayed(&marks[1])
            && !self.has_incarnation_after(&record.incarnations);
        if is_current {
            self.incarnations.merge(&record.incarnations);
            self.has_complete_journal = record.is_complete();
            if record.is_open() {
                self.confirmed_incarnation = self.incarnation;
            }
        }
        let archived_calls = FxHashSet::from_iter(record.archived_calls);
        for TrustedCall {
            call_id,
            committed_count,
        } in record.calls
        {
            match self.calls.get_mut(&call_id) {
                Some(_) if archived_calls.contains(&call_id) => {}
                Some(call) if is_current => {
                    call.is_trusted = true;
                    self.statistics.resumed_calls +=
                        u64::from(self.unrecovered_calls.remove(&call_id));
                }
                // The recovery reports these entries if no peer has them.
                Some(call) => {
                    let count = &mut call.log.replayed_committed_count;
                    *count = committed_count.max(*count);
                }
                None => {}
            }
        }
    }
}
