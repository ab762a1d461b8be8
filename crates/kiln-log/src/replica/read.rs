//! Answering reads from a new owner, a peer or a reader.

use bytes::Bytes;
use kiln_archive::{CallSummary, Recording};
use kiln_protocol::{CallId, ConnectionId, Message};
use zerocopy::IntoBytes;

use super::Replica;
use super::archiving::ArchiveJob;
use crate::wire::{Body, CallList, Fetch, FetchReply, ListedCall, Read, ReadReply};
use crate::{CallLog, LogLength};

impl Replica {
    /// Returns the entries of a call that this replica knows to be committed.
    pub fn read_call(&self, call_id: CallId) -> Option<CallLog> {
        Some(CallLog::from_stored_log(
            call_id,
            &self.calls.get(&call_id)?.log,
        ))
    }

    /// Returns the last term and the length, synced or not, of a call that this replica votes on.
    pub fn get_log_head(&self, call_id: CallId) -> Option<(u32, LogLength)> {
        let log = &self.calls.get(&call_id).filter(|call| call.is_trusted)?.log;
        Some((
            log.version().last_term,
            LogLength {
                frame_count: log.frames.end(),
                record_count: log.records.len() as u32,
            },
        ))
    }

    /// Keeps the summaries current, so that a listing does not decode every record at once.
    pub(super) fn update_summaries(&mut self) {
        for call in self
            .calls
            .values_mut()
            .filter(|call| call.summarized_record_count < call.log.records.len())
        {
            let record_count = call.log.committed_length().record_count as usize;
            let mut summary = CallSummary::decode(&call.summary[..]).unwrap_or_default();
            for record in call
                .log
                .records
                .iter()
                .take(record_count)
                .skip(call.summarized_record_count)
            {
                summary.apply_record(&record.body);
            }
            call.summary = summary.encode_to_vec().into();
            call.summarized_record_count = record_count;
        }
    }

    pub(super) fn handle_read(&mut self, connection: ConnectionId, request: Read) {
        let mut reply = ReadReply {
            request,
            ..Default::default()
        };
        let log = self.calls.get(&request.call_id).map(|call| &call.log);
        let Some(log) = log.filter(|log| log.version().last_term == request.term) else {
            return self.send_control(connection, Body::ReadReply(reply));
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
        reply.replay_start = log.replay_start;
        reply.is_current = true;
        reply.is_closed = log.is_closed();
        reply.first_frame = log.frames.start().clamp(start, end);
        if reply.first_frame < end {
            reply.frames = log.frames.copy_range(reply.first_frame..end);
        }
        if request.range.is_none() {
            reply.records = log.records.clone();
        }
        if start < reply.first_frame {
            let request = kiln_archive::Request::ReadFrames {
                parts: log.parts.clone(),
                frames: start..reply.first_frame,
            };
            // If too many lookups are in flight, the writer's timeout repeats the read.
            self.archive
                .try_submit_lookup(request, ArchiveJob::Read(connection, Box::new(reply)));
        } else {
            self.send_control(connection, Body::ReadReply(reply));
        }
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
        self.send_control(connection, Body::ReadReply(reply));
    }

    pub(super) fn handle_fetch(&mut self, connection: ConnectionId, fetch: &Fetch) {
        // First, so that no later vote of this replica counts with one of the requester's
        // earlier incarnations.
        self.merge_incarnations(fetch.incarnation.as_slice());
        let call = self.calls.get(&fetch.call_id);
        let reply = FetchReply {
            call_id: fetch.call_id,
            incarnation: fetch.incarnation,
            state: call.map(|call| {
                let first_index =
                    (call.log.version() > fetch.version).then_some(fetch.committed_count);
                call.log.build_state(fetch.call_id, first_index)
            }),
            is_trusted: call.is_some_and(|call| call.is_trusted),
            is_archived: self.archived_calls.contains(fetch.call_id),
        };
        self.send_control(connection, Body::FetchReply(reply));
    }

    pub(super) fn handle_list_calls(&mut self, connection: ConnectionId, incarnation: Option<u64>) {
        self.merge_incarnations(incarnation.as_slice());
        self.update_summaries();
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
        self.send_control(
            connection,
            Body::CallList(CallList {
                incarnation,
                calls: calls.collect(),
            }),
        );
    }
}
