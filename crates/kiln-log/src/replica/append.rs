//! Appending a writer's batch: the hot path of a replica.

use bytes::Bytes;
use kiln_protocol::{ConnectionId, Timestamp, prefetch_bytes};

use super::Replica;
use super::calls::Call;
use super::catch_up::Priority;
use super::orphans::Activity;
use crate::run::{Payload, Run};
use crate::stored_log::Rejection;
use crate::wire::{AppendReply, BatchHeader, Body, CallState};
use crate::{LoggedRecord, ProtocolError, get_first_uploader};

/// The precision with which a replica knows the segment of a frame.
const FRAMES_PER_MARK: u32 = 16;
const PREFETCH_RUN_COUNT: usize = 32;
/// The usual length of that many runs.
const PREFETCH_BYTES: usize = 32 << 10;

impl Replica {
    pub(super) fn handle_append(
        &mut self,
        connection: ConnectionId,
        header: BatchHeader,
        runs: &Bytes,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        let mut reply = AppendReply {
            sequence: header.sequence,
            ..Default::default()
        };
        let can_catch_up = !self.disk.journals.usage().is_over_limit();
        self.append_runs(Some(connection), runs, now, |replica, rejected| {
            reply.rejected_runs.push(rejected.index);
            if rejected.rejection == Rejection::Fenced {
                reply.fenced_runs.push(rejected.index);
            } else if can_catch_up {
                // Unthrottled copies by a replica that lacks most calls would slow the quorum that it has.
                let is_behind = replica.yielding.is_behind(now) && replica.peers.are_healthy(now);
                let is_term_start = matches!(rejected.run.payload, Payload::TermStart(_));
                let priority = match header.is_retransmission() {
                    true if is_behind => Priority::Stalled,
                    true => Priority::Urgent,
                    false if is_term_start && !is_behind && !replica.is_group_busy(now) => {
                        Priority::Urgent
                    }
                    false
                        if get_first_uploader(rejected.run.call_id)
                            == usize::from(replica.id.slot) =>
                    {
                        Priority::OwnUpload
                    }
                    false => Priority::Live,
                };
                replica.request_catch_up(rejected.run.call_id, priority, rejected.bytes, now);
            }
        })?;
        self.statistics.rejected_runs += reply.rejected_runs.len() as u64;
        self.outbox.send_after_sync(
            connection,
            Body::AppendReply(reply),
            &self.disk.journals.entries,
        );
        Ok(())
    }

    /// Applies `runs`, and writes each span of accepted runs to the journal as one blob.
    /// `connection` is `None` for runs that were buffered.
    pub(super) fn append_runs(
        &mut self,
        connection: Option<ConnectionId>,
        runs: &Bytes,
        now: Timestamp,
        mut handle_rejection: impl FnMut(&mut Self, RejectedRun<'_>),
    ) -> Result<(), ProtocolError> {
        let has_capacity = !self.disk.journals.usage().is_over_limit();
        let mut remaining = &runs[..];
        let (mut span_start, mut run_start, mut index) = (0, 0, 0);
        let mut parsed_runs = Vec::with_capacity(PREFETCH_RUN_COUNT);
        let mut result = Ok(());
        while !remaining.is_empty() {
            // Each run's length gives the address of the next, so the CPU cannot load them ahead.
            prefetch_bytes(remaining.as_ptr(), remaining.len().min(PREFETCH_BYTES));
            while parsed_runs.len() < PREFETCH_RUN_COUNT && !remaining.is_empty() {
                match Run::parse(&mut remaining) {
                    Ok(run) => parsed_runs.push((run, runs.len() - remaining.len())),
                    Err(error) => (result, remaining) = (Err(error), &[]),
                }
            }
            self.prefetch_calls(parsed_runs.iter().map(|(run, _)| run));
            for (run, run_end) in parsed_runs.drain(..) {
                let end_address = self.disk.get_next_run_address() + (run_end - span_start) as u64;
                if let Err(rejection) =
                    self.apply_run(connection, &run, runs, end_address, has_capacity, now)
                {
                    self.disk.append_runs(&runs[span_start..run_start]);
                    span_start = run_end;
                    handle_rejection(
                        self,
                        RejectedRun {
                            index,
                            run,
                            bytes: &runs[run_start..run_end],
                            rejection,
                        },
                    );
                }
                run_start = run_end;
                index += 1;
            }
        }
        self.disk.append_runs(&runs[span_start..run_start]);
        result
    }

    /// Loads the calls and then their frame buffers, so that the cache misses overlap.
    #[inline]
    fn prefetch_calls<'a>(&self, runs: impl Iterator<Item = &'a Run<'a>>) {
        let mut calls = [None; PREFETCH_RUN_COUNT];
        for (run, entry) in runs.zip(&mut calls) {
            if let Some(call) = self.calls.get(&run.call_id) {
                prefetch_bytes::<Call>(call, size_of::<Call>());
                *entry = Some((run, call));
            }
        }
        for (run, call) in calls.into_iter().flatten() {
            match run.payload {
                Payload::Frames(_) => call.log.frames.prefetch_end(),
                _ => prefetch_bytes(
                    call.log.records.as_ptr_range().end,
                    size_of::<LoggedRecord>(),
                ),
            }
        }
    }

    #[inline]
    fn apply_run(
        &mut self,
        connection: Option<ConnectionId>,
        run: &Run<'_>,
        message: &Bytes,
        end_address: u64,
        has_capacity: bool,
        now: Timestamp,
    ) -> Result<(), Rejection> {
        if let (Payload::TermStart(start), true) = (run.payload, has_capacity) {
            self.create_call_if_initial(run.call_id, &start.origin, now);
        }
        let call = match self.calls.get_mut(&run.call_id) {
            Some(call) if run.term >= call.log.promised_term => call,
            None if !self.archived_calls.contains(run.call_id) => return Err(Rejection::Gap),
            _ => return Err(Rejection::Fenced),
        };
        if connection.is_some() {
            call.activity = Activity::new(connection, now);
        }
        if !has_capacity && run.term == call.log.version().last_term {
            // Readers and archiving need the committed count. It cannot rise above the stored entries.
            let state = CallState {
                version: call.log.version(),
                committed_count: run.committed_count,
                ..call.log.build_promise(run.call_id)
            };
            self.merge_state(state, now);
            return Err(Rejection::Gap);
        }
        if !call.is_trusted || !has_capacity {
            return Err(Rejection::Gap);
        }
        let previous_frame_count = call.log.frames.end();
        call.log.apply_run(run, message, end_address)?;
        let segment = self.disk.journals.entries.active_segment();
        if let Payload::TermStart(_) = run.payload {
            (call.checkpoints).reset_append_marks(call.log.entry_count(), segment);
        } else if call.log.frames.end() / FRAMES_PER_MARK > previous_frame_count / FRAMES_PER_MARK {
            (call.checkpoints).push_append_mark(call.log.entry_count(), segment);
        }
        self.statistics.appended_frames +=
            u64::from(call.log.frames.end().saturating_sub(previous_frame_count));
        Ok(())
    }
}

pub(super) struct RejectedRun<'a> {
    /// The index in the batch.
    pub index: u32,
    pub run: Run<'a>,
    /// The encoded run.
    pub bytes: &'a [u8],
    pub rejection: Rejection,
}
