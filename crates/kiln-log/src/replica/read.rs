//! Answering reads from a new owner, a peer or a reader.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use kiln_archive::{CallSummary, Recording};
use kiln_protocol::record::SnapshotRecord;
use kiln_protocol::{CallId, ConnectionId, Message, Timestamp, prefetch_bytes};
use zerocopy::IntoBytes;

use super::Replica;
use super::archiver::ArchiveJob;
use super::backlog::{Selection, WaitingRequest};
use super::calls::Call;
use crate::stored_log::StoredLog;
use crate::wire::{Body, CallList, Fetch, FetchReply, ListedCall, Read, ReadReply};
use crate::{CallLog, LogLength, LoggedRecord};

/// Each update decodes and encodes the whole summary.
const MAX_UNSUMMARIZED_RECORDS: usize = 16;

impl Call {
    fn update_summary(&mut self) {
        if self.summarized_record_count >= self.log.record_count() as usize {
            return;
        }
        let record_count = self.log.committed_length().record_count as usize;
        let evicted_count = self.log.record_count() as usize - self.log.records.len();
        let records = (self.log.records.iter())
            .take(record_count - evicted_count)
            .skip(self.summarized_record_count - evicted_count);
        for record in records.clone() {
            prefetch_bytes(record.body.as_ptr(), 1);
        }
        let mut summary = CallSummary::decode(&self.summary[..]).unwrap_or_default();
        records.for_each(|record| summary.apply_record(&record.body));
        self.summary = summary.encode_to_vec().into();
        self.summarized_record_count = record_count;
    }
}

impl Replica {
    /// Returns the entries of a call that this replica knows to be committed, or `None` if it does
    /// not have them all. It blocks while it reads evicted data.
    pub fn read_call(&self, call_id: CallId) -> Option<CallLog> {
        let call = self.calls.get(&call_id)?;
        let mut log = Cow::Borrowed(&call.log);
        let find_evicted = |log: &StoredLog| {
            let (item, extents) = log.iter_evicted(0..u32::MAX, true).next()?;
            Some((item, self.disk.addresses.build_read(extents, item.checksum)))
        };
        while let Some((item, read)) = find_evicted(&log) {
            log.to_mut()
                .restore(item, self.disk.journals.entries.read_blocking(&read))
                .ok()?;
        }
        Some(CallLog::from_stored_log(
            call_id,
            &log,
            &call.chunks.encode(),
        ))
    }

    /// Returns the last term and the length, synced or not, of a call that this replica votes on.
    pub fn get_log_head(&self, call_id: CallId) -> Option<(u32, LogLength)> {
        let log = &self.calls.get(&call_id).filter(|call| call.is_trusted)?.log;
        Some((
            log.version().last_term,
            LogLength {
                frame_count: log.frames.end(),
                record_count: log.record_count(),
            },
        ))
    }

    /// Counts the records that are in memory.
    pub fn count_resident_records(&self) -> usize {
        self.calls
            .iter()
            .map(|(_, call)| call.log.records.len())
            .sum()
    }

    /// Keeps the summaries nearly current, so that a listing does not decode every record at once.
    pub(super) fn update_due_summaries(&mut self, now: Timestamp) {
        for call in self.calls.awake.values_mut() {
            let new_count =
                (call.log.record_count() as usize).saturating_sub(call.summarized_record_count);
            // An idle call is evicted only with a complete summary.
            if new_count >= MAX_UNSUMMARIZED_RECORDS || !call.is_committing(now) {
                call.update_summary();
            }
        }
    }

    pub(super) fn handle_read(&mut self, connection: ConnectionId, request: Read) {
        let mut reply = ReadReply {
            request,
            ..Default::default()
        };
        let log = self.calls.get(&request.call_id).map(|call| &call.log);
        let Some(log) = log.filter(|log| log.version().last_term == request.term) else {
            return self.outbox.send_control(connection, Body::ReadReply(reply));
        };
        let end = request
            .range
            .map_or(u32::MAX, |range| range.end)
            .min(log.frames.end());
        let start = match request.range {
            Some(range) => range.start.min(end),
            None if log.replay_start >= log.frames.start() => {
                log.replay_start.min(end.saturating_sub(1))
            }
            None => end.saturating_sub(1),
        };
        let waiting_request = Some(WaitingRequest::Read(connection, request));
        let selection = select_with_records(request.call_id, start..end);
        if self
            .loader
            .load(&selection, waiting_request, &self.calls, &mut self.disk)
        {
            return;
        }
        reply.replay_start = log.replay_start;
        reply.is_current = true;
        reply.is_closed = log.is_closed();
        reply.first_frame = log.frames.start().clamp(start, end);
        if reply.first_frame < end {
            reply.frames = log.frames.copy_range(reply.first_frame..end);
        }
        if request.range.is_none() {
            reply.records = (request.snapshot_format)
                .and_then(|format| select_snapshot_records(&log.records, format))
                .unwrap_or_else(|| log.records.clone());
            reply.omitted_record_count = Some((log.records.len() - reply.records.len()) as u32);
        }
        let frames = start..reply.first_frame;
        if frames.is_empty() {
            return self.outbox.send_control(connection, Body::ReadReply(reply));
        }
        let call = self.calls.get(&request.call_id).expect("found above");
        if let Some(recording) = call.copy_reloaded_frames(&frames) {
            return self.finish_read(connection, reply, recording);
        }
        let parts = call.log.parts.clone();
        // If too many lookups are in flight, the writer's timeout repeats the read.
        self.archiver.try_submit_lookup(
            kiln_archive::Request::ReadFrames { parts, frames },
            ArchiveJob::Read(connection, Box::new(reply)),
        );
    }

    /// Sends `reply` with the frames from the archive that precede its own.
    pub(super) fn finish_read(
        &mut self,
        connection: ConnectionId,
        mut reply: ReadReply,
        mut recording: Recording,
    ) {
        for (frames, error) in &recording.gaps {
            tracing::error!(call_id = %reply.request.call_id, ?frames, %error, "the call continues with a gap");
        }
        reply.first_frame -= recording.frames.len() as u32;
        recording.push_frames(&reply.frames);
        reply.frames = Bytes::copy_from_slice(recording.frames.as_bytes());
        self.outbox.send_control(connection, Body::ReadReply(reply));
    }

    pub(super) fn handle_fetch(&mut self, connection: ConnectionId, fetch: &Fetch, now: Timestamp) {
        // First, so that no later vote of this replica counts with one of the requester's
        // earlier incarnations.
        self.merge_incarnations(fetch.incarnation.as_slice(), now);
        let call = self.calls.get(&fetch.call_id);
        if let Some(call) = call.filter(|call| call.log.version() > fetch.version) {
            let selection = select_with_records(
                fetch.call_id,
                call.log.find_suffix_frames(fetch.committed_count),
            );
            let waiting_request = Some(WaitingRequest::Fetch(connection, *fetch));
            if self
                .loader
                .load(&selection, waiting_request, &self.calls, &mut self.disk)
            {
                return;
            }
        }
        let is_trusted = call.is_some_and(|call| call.is_trusted);
        let reply = FetchReply {
            call_id: fetch.call_id,
            incarnation: fetch.incarnation,
            state: call.map(|call| {
                let first_index =
                    (call.log.version() > fetch.version).then_some(fetch.committed_count);
                call.log.build_state(fetch.call_id, first_index)
            }),
            is_trusted,
            is_incomplete: Some(!is_trusted && !self.is_complete()),
            is_archived: self.archived_calls.contains(fetch.call_id),
            chunks: (call.filter(|call| {
                fetch.incarnation.is_none()
                    || call.log.is_closed()
                    || self.has_orphaned_chunk(&call.chunks)
            }))
            .map(|call| call.chunks.encode()),
            open_turn: (call.zip(fetch.first_held_frame))
                .and_then(|(call, end)| call.copy_open_turn(fetch.call_id, end)),
        };
        self.outbox
            .send_bulk_reply(connection, Body::FetchReply(reply));
    }

    pub(super) fn handle_list_calls(
        &mut self,
        connection: ConnectionId,
        incarnation: Option<u64>,
        now: Timestamp,
    ) {
        self.merge_incarnations(incarnation.as_slice(), now);
        (self.calls.awake.values_mut()).for_each(|call| call.update_summary());
        let status = incarnation.map(|_| self.build_status(now));
        let calls = self.calls.iter().map(|(&call_id, call)| {
            let length = call.log.committed_length();
            ListedCall {
                call_id,
                frame_count: length.frame_count,
                record_count: length.record_count,
                is_closed: call.log.is_close_committed(),
                summary: if incarnation.is_none() {
                    call.summary.clone()
                } else {
                    Bytes::new()
                },
            }
        });
        self.outbox.send_bulk_reply(
            connection,
            Body::CallList(CallList {
                incarnation,
                calls: calls.collect(),
                status,
                is_incomplete: Some(!self.is_complete()),
            }),
        );
    }
}

/// Returns the last snapshot of `format` among `records`, the records that it retains and the later ones.
fn select_snapshot_records(records: &[LoggedRecord], format: u64) -> Option<Vec<LoggedRecord>> {
    let (index, snapshot) = records
        .iter()
        .enumerate()
        .rev()
        .find_map(|(index, record)| {
            let snapshot = SnapshotRecord::decode(&record.body[..]).ok()?.snapshot?;
            (snapshot.format == format).then_some((index, snapshot))
        })?;
    let (earlier_records, later_records) = records.split_at(index);
    let indexes =
        Some(snapshot.retained_indexes).filter(|indexes| indexes.is_sorted_by(u32::lt))?;
    (indexes
        .iter()
        .map(|index| earlier_records.get(*index as usize).cloned()))
    .chain(later_records.iter().cloned().map(Some))
    .collect()
}

fn select_with_records(call_id: CallId, frames: Range<u32>) -> [Selection; 1] {
    [Selection {
        call_id,
        frames,
        has_records: true,
    }]
}
