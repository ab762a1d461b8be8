//! Appends to the sequences of business keys, which a replica performs in the archive.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::sequence::{Append, Entry, EntryKind};

use super::group::Link;
use super::{CallHandle, CallKey, HEARTBEAT_INTERVAL, Writer, find_call};
use crate::wire::{Body, SequenceReply, SequenceRequest};
use crate::{MAX_REFUSAL_WAIT, REPLICA_COUNT};

/// The expected duration of an append before the first reply.
const INITIAL_LATENCY: Duration = Duration::from_millis(500);
/// An append is repeated after twice the expected duration, and at the latest after this long.
const MAX_APPEND_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Sequences {
    /// The moving average of the time from an append to its reply.
    latency: Option<Duration>,
    replies: VecDeque<SequenceReply>,
    query_count: u64,
    /// By group index, how long only other groups have had a quorum.
    outage_durations: Vec<Duration>,
    measured_at: Timestamp,
}

/// A call's latest append.
#[derive(Default)]
pub(super) struct SentAppend {
    append: Append,
    /// The replica that got the latest attempt.
    slot: usize,
    /// By slot, the time of each attempt since the last reply.
    sent_at: [Option<Timestamp>; REPLICA_COUNT],
    /// The last reply for the business key of `append`.
    known_entries: Vec<Entry>,
}

impl SentAppend {
    /// Called when a replica may have restarted, as it does for a restore of the archive.
    pub fn handle_replica_loss(&mut self, slot: usize) {
        self.known_entries.clear();
        self.sent_at[slot] = None;
    }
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

    /// Sends `append` to one replica of the call's group, unless an attempt is in flight and no
    /// slower than usual. The next attempt goes to another zone. A failed one gets no reply.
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
        let call = &mut self.calls[handle.index()];
        let links = &self.groups[usize::from(call.group_index)].links;
        let sent = call.sent_append.get_or_insert_default();
        if sent.append.business_key != append.business_key {
            sent.known_entries.clear();
        }
        let mut first_slot = sent.slot + 1;
        if sent.append != append {
            (sent.append, sent.sent_at) = (append.clone(), Default::default());
            first_slot = handle.index() + attempt as usize;
        }
        let latency = self.sequences.latency.unwrap_or(INITIAL_LATENCY);
        let is_in_flight = (sent.sent_at[sent.slot])
            .is_some_and(|time| self.now < time + (2 * latency).min(MAX_APPEND_TIMEOUT));
        if is_in_flight
            && refusals.is_empty()
            && links[sent.slot].as_ref().is_some_and(Link::is_answering)
        {
            return;
        }
        let slots = (first_slot..first_slot + REPLICA_COUNT).map(|index| index % REPLICA_COUNT);
        let connected = slots.filter_map(|slot| Some((slot, links[slot].as_ref()?)));
        let Some((slot, link)) = connected.min_by_key(|(_, link)| !link.is_answering()) else {
            return;
        };
        (sent.slot, sent.sent_at[slot]) = (slot, Some(self.now));
        let request = SequenceRequest {
            known_entries: sent.known_entries.clone(),
            ..build_request(call.key, append.clone())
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
            .send_control(link, Body::SequenceRequest(request));
    }

    pub(super) fn handle_sequence_reply(
        &mut self,
        group_index: usize,
        slot: usize,
        reply: SequenceReply,
        now: Timestamp,
    ) {
        let key = CallKey::from_request_id(reply.request.request_id);
        let Some(call) = find_call(&mut self.calls, key) else {
            return;
        };
        if let Some(sent) = call.sent_append.as_mut()
            && reply.request.query_id.is_none()
            && group_index == usize::from(call.group_index)
            && sent.append == reply.request.append
            && let Some(sent_at) = sent.sent_at[slot]
        {
            let sample = (now - sent_at).min(MAX_APPEND_TIMEOUT);
            let latency = self.sequences.latency.get_or_insert(sample);
            *latency = (*latency * 3 + sample) / 4;
            (sent.sent_at, sent.known_entries) = (Default::default(), reply.entries.clone());
        }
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
