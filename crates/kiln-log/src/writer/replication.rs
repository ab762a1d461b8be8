//! Counting acknowledgements and retransmitting.

use std::time::Duration;

use bytes::Bytes;
use kiln_protocol::Timestamp;

use super::group::{BatchBuilder, Group, RunEnd};
use super::{Call, CallKey, QueuedEvent, Writer, WriterEvent, find_call};
use crate::wire::AppendReply;
use crate::{ProtocolError, REPLICA_COUNT};

/// Tells the replicas that a call without new entries still has a writer.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);
/// The committed count travels with the next run, or alone after this delay.
const COMMIT_NOTICE_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRANSMISSION_BACKOFF: Duration = Duration::from_millis(500);
/// The same for a replica that probably cannot recover the call.
const MAX_BLOCKED_BACKOFF: Duration = Duration::from_secs(10);
/// The limit on the retransmissions to one replica in one tick.
const MAX_RETRANSMISSION_BYTES: usize = 4 << 20;
const PREFETCH_DISTANCE: usize = 8;

/// Detects sent entries that remain uncommitted for a whole tick.
#[derive(Default)]
pub(super) struct Stall {
    /// The entries that had been sent at `since`.
    sent_count: Option<u32>,
    since: Timestamp,
    /// A replica gets a retransmission once it has answered all batches up to this time. Before
    /// that it may only be slow.
    retransmit_after: [Timestamp; REPLICA_COUNT],
}

impl Call {
    /// Adds the pending entries to the batch of each replica that has rejected or missed them.
    /// Returns the number of such replicas.
    fn retransmit_if_stalled(
        &mut self,
        group: &Group,
        batches: &mut [BatchBuilder; REPLICA_COUNT],
        now: Timestamp,
    ) -> u64 {
        let Some(tail) = &self.tail else { return 0 };
        let stall = &mut self.stall;
        if tail.committed_count() >= stall.sent_count {
            *stall = Stall {
                sent_count: tail.sent_count,
                since: now,
                retransmit_after: [now; REPLICA_COUNT],
            };
            return 0;
        }
        // Nothing is resent while a slow replica is about to complete the quorum. Two votes without a
        // commit have unequal incarnation sets, and then the third is needed.
        let expected_votes =
            group
                .links
                .iter()
                .zip(tail.synced_counts)
                .filter(|(link, synced_count)| {
                    *synced_count >= stall.sent_count
                        || link
                            .as_ref()
                            .is_some_and(|link| link.is_processing_backlog(stall.since, now))
                });
        if expected_votes.count() > REPLICA_COUNT / 2
            && tail
                .synced_counts
                .iter()
                .filter(|&&count| count >= stall.sent_count)
                .count()
                <= REPLICA_COUNT / 2
        {
            return 0;
        }
        let mut retransmission_count = 0;
        for (slot, batch) in batches.iter_mut().enumerate() {
            let retransmit_after = &mut stall.retransmit_after[slot];
            if tail.synced_counts[slot] < stall.sent_count
                && now > *retransmit_after
                && batch.byte_count() < MAX_RETRANSMISSION_BYTES
                && let Some(link) = &group.links[slot]
                && link.has_answered_through(*retransmit_after)
            {
                tail.encode_sent_after(
                    tail.synced_counts[slot].max(tail.committed_count()),
                    self.key,
                    batch,
                );
                let max_backoff =
                    match link.is_recovery_blocked() && tail.synced_counts[slot].is_none() {
                        true => MAX_BLOCKED_BACKOFF,
                        false => MAX_RETRANSMISSION_BACKOFF,
                    };
                *retransmit_after = now + max_backoff.min((now - stall.since) / 4);
                retransmission_count += 1;
            }
        }
        retransmission_count
    }
}

impl Writer {
    pub(super) fn handle_tick(&mut self, now: Timestamp) {
        let mut retransmissions: Vec<[BatchBuilder; REPLICA_COUNT]> = Vec::new();
        retransmissions.resize_with(self.groups.len(), Default::default);
        let (mut takeovers, mut lost_opens) = (Vec::new(), Vec::new());
        for (_, call) in &mut self.calls {
            let group_index = usize::from(call.group_index);
            let group = &mut self.groups[group_index];
            self.outbox.statistics.retransmissions +=
                call.retransmit_if_stalled(group, &mut retransmissions[group_index], now);
            if let Some(tail) = call.tail.as_mut().filter(|tail| tail.sent_count.is_some()) {
                let delay = if tail.has_unannounced_commit() {
                    COMMIT_NOTICE_DELAY
                } else {
                    KEEPALIVE_INTERVAL
                };
                if now >= tail.sent_at + delay {
                    tail.encode_keepalive(call.key, &mut group.batch, now);
                }
            }
            let origin = call
                .tail
                .as_ref()
                .and_then(|tail| tail.get_pending_origin());
            if origin.is_some_and(|origin| group.has_replaced_all(origin)) {
                lost_opens.push(call.key);
            }
            if call.takeover.is_some() {
                takeovers.push(call.key);
            }
            if call.read.as_ref().is_some_and(|read| now >= read.retry_at) {
                self.due_reads.push(call.key);
            }
        }
        for (group, batches) in self.groups.iter_mut().zip(&mut retransmissions) {
            for (slot, batch) in batches.iter_mut().enumerate() {
                self.outbox
                    .send_batch(batch, &mut group.links[slot..=slot], true, now);
            }
        }
        // Nothing of these calls was confirmed. If a replica has one after all, it becomes an orphan.
        for key in lost_opens {
            self.handle_fenced(key, now);
        }
        for key in takeovers {
            self.handle_takeover_tick(key, now);
        }
    }

    pub(super) fn handle_append_reply(
        &mut self,
        group_index: usize,
        slot: usize,
        reply: &AppendReply,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        let run_ends = self.groups[group_index]
            .complete_batch(slot, reply, now)
            .ok_or(ProtocolError::OutOfOrder)?;
        let committed_batches = &self.groups[group_index].committed_batches;
        let batch_index = reply.sequence as usize % committed_batches.len();
        if !reply.is_withdrawn
            && committed_batches[batch_index] != Some(reply.sequence)
            && self.count_votes(slot, &run_ends, &reply.rejected_runs)
        {
            self.groups[group_index].committed_batches[batch_index] = Some(reply.sequence);
        }
        for &run_index in &reply.fenced_runs {
            let run_end = run_ends
                .get(run_index as usize)
                .ok_or(ProtocolError::Malformed("run index"))?;
            self.handle_fenced(run_end.key, now);
        }
        Ok(())
    }

    /// Counts the votes of `slot` on a batch. Returns whether all its runs are now committed.
    fn count_votes(&mut self, slot: usize, run_ends: &[RunEnd], rejected_runs: &[u32]) -> bool {
        let mut is_committed = rejected_runs.is_empty();
        let mut rejected_runs = rejected_runs.iter().peekable();
        for (run_index, run_end) in run_ends.iter().enumerate() {
            if let Some(later) = run_ends.get(run_index + PREFETCH_DISTANCE) {
                self.prefetch_state(later.key.handle);
            }
            if rejected_runs.next_if_eq(&&(run_index as u32)).is_none()
                && let Some(Call {
                    tail: Some(tail),
                    group_index,
                    ..
                }) = find_call(&mut self.calls, run_end.key)
            {
                let synced_count = Some(run_end.entry_count);
                tail.synced_counts[slot] = tail.synced_counts[slot].max(synced_count);
                let has_advanced = synced_count > tail.committed_count()
                    && tail.advance_commit(&self.groups[usize::from(*group_index)]);
                // A read needs to know every replica that has started the term.
                is_committed &=
                    synced_count <= tail.committed_count() && !tail.synced_counts.contains(&None);
                if has_advanced {
                    self.report_commit(run_end.key);
                }
            }
        }
        is_committed
    }

    /// Counts the votes again after a replica's incarnation set may have changed.
    pub(super) fn recount_votes(&mut self, group_index: usize, now: Timestamp) {
        let calls = self
            .calls
            .iter()
            .filter(|(_, call)| usize::from(call.group_index) == group_index);
        for key in calls.map(|(_, call)| call.key).collect::<Vec<_>>() {
            if let Some(tail) = &mut self.calls[key.handle.index()].tail
                && tail.advance_commit(&self.groups[group_index])
            {
                self.report_commit(key);
            }
            self.advance_takeover(key, now);
        }
    }

    #[inline]
    fn report_commit(&mut self, key: CallKey) {
        let call = &mut self.calls[key.handle.index()];
        let Some(tail) = &mut call.tail else { return };
        if call.takeover.is_some() {
            return self.finish_takeover(key);
        }
        if !call.adopted_frames.is_empty() {
            call.adopted_frames = Bytes::new();
        }
        let length = tail.base_length();
        match self.events.back_mut() {
            Some((last_key, QueuedEvent::Durable(last_length))) if *last_key == key => {
                *last_length = length
            }
            _ => self.events.push_back((key, QueuedEvent::Durable(length))),
        }
    }

    pub(super) fn handle_fenced(&mut self, key: CallKey, now: Timestamp) {
        self.seal_chunk(key);
        let Some(call) = find_call(&mut self.calls, key) else {
            return;
        };
        if call.takeover.is_some() {
            // The probe decides which of the competing takeovers has the later claim.
            self.restart_takeover(key, now);
        } else if call.tail.take().is_some() {
            call.read = None;
            self.emit_event(key, WriterEvent::Fenced { handle: key.handle });
        }
    }
}
