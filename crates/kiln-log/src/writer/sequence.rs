//! Appends to the sequences of business keys, which a replica performs in the archive.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::sequence::{Append, Entry};

use super::group::Link;
use super::{CallHandle, CallKey, Writer, find_call};
use crate::REPLICA_COUNT;
use crate::wire::{Body, SequenceReply, SequenceRequest};

/// The expected duration of an append before the first reply.
const INITIAL_LATENCY: Duration = Duration::from_millis(500);
/// An append is repeated after twice the expected duration, and at the latest after this long.
const MAX_APPEND_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Sequences {
    /// The moving average of the time from an append to its reply.
    latency: Option<Duration>,
    replies: VecDeque<SequenceReply>,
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

impl Writer {
    /// Sends `append` to one replica of the call's group, unless an attempt is in flight and no
    /// slower than usual. The next attempt goes to another zone. A failed one gets no reply.
    pub fn append_to_sequence(&mut self, handle: CallHandle, append: Append, attempt: u32) {
        let Some(call) = self.calls.get_mut(handle.index()) else {
            return;
        };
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
        if is_in_flight && links[sent.slot].as_ref().is_some_and(Link::is_answering) {
            return;
        }
        let slots = (first_slot..first_slot + REPLICA_COUNT).map(|index| index % REPLICA_COUNT);
        let connected = slots.filter_map(|slot| Some((slot, links[slot].as_ref()?)));
        let Some((slot, link)) = connected.min_by_key(|(_, link)| !link.is_answering()) else {
            return;
        };
        (sent.slot, sent.sent_at[slot]) = (slot, Some(self.now));
        let request = SequenceRequest {
            request_id: call.key.to_request_id(),
            append,
            known_entries: sent.known_entries.clone(),
            ..Default::default()
        };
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
            && group_index == usize::from(call.group_index)
            && sent.append == reply.request.append
            && let Some(sent_at) = sent.sent_at[slot]
        {
            let sample = (now - sent_at).min(MAX_APPEND_TIMEOUT);
            let latency = self.sequences.latency.get_or_insert(sample);
            *latency = (*latency * 3 + sample) / 4;
            (sent.sent_at, sent.known_entries) = (Default::default(), reply.entries.clone());
        }
        self.sequences.replies.push_back(reply);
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
