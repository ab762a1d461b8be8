//! Appends to the sequences of business keys, which a replica performs in the archive.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::sequence::{Append, Entry, EntryKind};

use super::{CallHandle, CallKey, HEARTBEAT_INTERVAL, Writer, find_call};
use crate::wire::{Body, SequenceReply, SequenceRequest};
use crate::{MAX_REFUSAL_WAIT, REPLICA_COUNT};

#[derive(Default)]
pub(super) struct Sequences {
    replies: VecDeque<SequenceReply>,
    query_count: u64,
    /// By group index, how long only other groups have had a quorum.
    outage_durations: Vec<Duration>,
    measured_at: Timestamp,
}

/// A search of every group for the unstored refusals that must precede `append`.
pub(super) struct RefusalQuery {
    id: u64,
    append: Append,
    attempt: u32,
    /// By group index, a mask of the slots that have answered. A group is removed with its quorum.
    answered_slots: BTreeMap<usize, u8>,
    refusals: Vec<Entry>,
}

impl Writer {
    /// Makes [`Self::append_after_refusals`] wait for `log_group`, even if no replica of it has connected.
    pub fn register_group(&mut self, log_group: u16) {
        self.intern_group(log_group);
    }

    /// Sends `append` to one replica of the call's group; consecutive values of `attempt` choose
    /// different zones. A failed attempt gets no reply.
    ///
    /// A delayed refusal is also announced to every group, because any replica may store another call's release.
    pub fn append_to_sequence(&mut self, handle: CallHandle, append: Append, attempt: u32) {
        let Some(call) = self.calls.get_mut(handle.index()) else {
            return;
        };
        call.refusal_query = None;
        if append.entry.kind() == EntryKind::Refusal && attempt % 2 == 1 {
            let notice = build_notice(call.key, append.clone());
            for link in (self.groups.iter()).flat_map(|group| group.links.iter().flatten()) {
                self.outbox
                    .send_control(link, Body::SequenceRequest(notice.clone()));
            }
        }
        self.send_sequence_append(handle, append, attempt, Vec::new());
    }

    /// Like [`Self::append_to_sequence`], for a release or a request that is already stored. A quorum of
    /// every group first reports its unstored refusals of the key, which are then stored before `append`.
    pub fn append_after_refusals(&mut self, handle: CallHandle, append: Append, attempt: u32) {
        let Some(call) = self.calls.get_mut(handle.index()) else {
            return;
        };
        self.sequences.query_count += 1;
        let id = self.sequences.query_count;
        let mut request = SequenceRequest {
            query_id: Some(id),
            ..build_request(call.key, append.clone())
        };
        request.append.entry.set_kind(EntryKind::Request);
        let mut answered_slots = BTreeMap::new();
        for (index, group) in self.groups.iter().enumerate() {
            let is_lost = (self.sequences.outage_durations.get(index))
                .is_some_and(|duration| *duration >= MAX_REFUSAL_WAIT);
            answered_slots.extend((!is_lost).then_some((index, 0)));
            for link in group.links.iter().flatten() {
                self.outbox
                    .send_control(link, Body::SequenceRequest(request.clone()));
            }
        }
        call.refusal_query = Some(Box::new(RefusalQuery {
            id,
            append,
            attempt,
            answered_slots,
            refusals: Vec::new(),
        }));
    }

    fn send_sequence_append(
        &mut self,
        handle: CallHandle,
        append: Append,
        attempt: u32,
        refusals: Vec<Entry>,
    ) {
        let call = &self.calls[handle.index()];
        let mut links = self.groups[usize::from(call.group_index)]
            .links
            .iter()
            .flatten();
        let index = (handle.index() + attempt as usize).checked_rem(links.clone().count());
        let Some(link) = index.and_then(|index| links.nth(index)) else {
            return;
        };
        for entry in refusals {
            let refusal = Append {
                business_key: append.business_key.clone(),
                entry,
                known_length: 0,
            };
            self.outbox
                .send_control(link, Body::SequenceRequest(build_notice(call.key, refusal)));
        }
        self.outbox
            .send_control(link, Body::SequenceRequest(build_request(call.key, append)));
    }

    pub(super) fn handle_sequence_reply(
        &mut self,
        group_index: usize,
        slot: usize,
        reply: SequenceReply,
    ) {
        let key = CallKey::from_request_id(reply.request.request_id);
        let Some(call) = find_call(&mut self.calls, key) else {
            return;
        };
        // An older replica appends the query's request, after the refusals that it knows.
        let is_answer = |query: &RefusalQuery| match reply.request.query_id {
            Some(id) => id == query.id,
            None => reply.request.append.entry.kind() == EntryKind::Request,
        };
        if let Some(query) = call.refusal_query.as_mut().filter(|query| is_answer(query)) {
            if reply.request.query_id.is_some() {
                query.refusals.extend_from_slice(&reply.entries);
            }
            (query.answered_slots.entry(group_index)).and_modify(|mask| *mask |= 1 << slot);
            (query.answered_slots)
                .retain(|_, mask| mask.count_ones() as usize <= REPLICA_COUNT / 2);
        }
        if let Some(query) = (call.refusal_query).take_if(|query| query.answered_slots.is_empty()) {
            self.send_sequence_append(key.handle, query.append, query.attempt, query.refusals);
        }
        if reply.request.query_id.is_none() {
            self.sequences.replies.push_back(reply);
        }
    }

    /// A pause or a partition of this writer counts against no group.
    pub(super) fn measure_group_outages(&mut self, now: Timestamp) {
        let elapsed = now - std::mem::replace(&mut self.sequences.measured_at, now);
        let increment = elapsed.min(2 * HEARTBEAT_INTERVAL) * u32::from(self.has_quorum(now));
        let durations = &mut self.sequences.outage_durations;
        durations.resize(self.groups.len(), Duration::ZERO);
        for (duration, group) in durations.iter_mut().zip(&self.groups) {
            *duration = (*duration + increment) * u32::from(!group.has_quorum(now));
        }
    }

    /// Returns the next completed append, and the sequence after it.
    pub fn poll_sequence_reply(&mut self) -> Option<(CallHandle, Append, Vec<Entry>)> {
        while let Some(SequenceReply { request, entries }) = self.sequences.replies.pop_front() {
            let key = CallKey::from_request_id(request.request_id);
            if find_call(&mut self.calls, key).is_some() {
                return Some((key.handle, request.append, entries));
            }
        }
        None
    }
}

fn build_request(key: CallKey, append: Append) -> SequenceRequest {
    SequenceRequest {
        request_id: key.to_request_id(),
        append,
        ..Default::default()
    }
}

fn build_notice(key: CallKey, refusal: Append) -> SequenceRequest {
    SequenceRequest {
        is_notice: Some(true),
        ..build_request(key, refusal)
    }
}
