//! Appends to the sequences of business keys. No entry overtakes a refusal that the replica has heard of.

use std::collections::{BTreeMap, VecDeque};

use kiln_archive::Request;
use kiln_protocol::ConnectionId;
use kiln_protocol::sequence::{Append, Entry, EntryKind};

use super::Replica;
use super::archiver::ArchiveJob;
use crate::wire::{Body, SequenceReply, SequenceRequest};

/// Bounds the memory. A call whose refusal is still unstored repeats its notice.
const MAX_KEY_COUNT: usize = 1 << 15;

/// The refusals that the archive may lack.
#[derive(Default)]
pub(super) struct UnstoredRefusals {
    by_key: BTreeMap<String, Vec<Append>>,
    /// The keys of `by_key`, oldest first.
    keys: VecDeque<String>,
    /// A call from before the restart has no writer to repeat its notice.
    pub may_be_incomplete: bool,
}

impl UnstoredRefusals {
    fn insert_refusal(&mut self, refusal: Append) {
        let key = &refusal.business_key;
        let refusals = self.by_key.entry(key.clone()).or_insert_with(|| {
            self.keys.push_back(key.clone());
            Vec::with_capacity(1)
        });
        if !refusals.contains(&refusal) {
            refusals.push(refusal);
        }
        if self.keys.len() > MAX_KEY_COUNT
            && let Some(key) = self.keys.pop_front()
        {
            self.by_key.remove(&key);
        }
    }

    pub fn remove_refusal(&mut self, refusal: &Append) {
        if let Some(refusals) = self.by_key.get_mut(&refusal.business_key) {
            refusals.retain(|other| other != refusal);
        }
    }

    /// Returns a refusal that must be stored before `append`.
    fn find_preceding(&self, append: &Append) -> Option<&Append> {
        let refusals = self.by_key.get(&append.business_key)?;
        (refusals.first()).filter(|_| append.entry.kind() != EntryKind::Refusal)
    }
}

impl Replica {
    pub(super) fn handle_sequence_request(
        &mut self,
        connection: ConnectionId,
        request: SequenceRequest,
    ) {
        if request.is_notice() {
            return self.unstored_refusals.insert_refusal(request.append);
        } else if request.query_id.is_some() {
            return self.answer_refusal_query(connection, request);
        }
        let mut request = Box::new(request);
        let known_entries = std::mem::take(&mut request.known_entries);
        let (append, job) = match self.unstored_refusals.find_preceding(&request.append) {
            Some(refusal) => (
                refusal.clone(),
                ArchiveJob::Refusal(connection, request, Box::new(refusal.clone())),
            ),
            None => (
                request.append.clone(),
                ArchiveJob::Sequence(connection, request),
            ),
        };
        (self.archiver).try_submit_lookup(
            Request::AppendToSequence(Box::new(append), known_entries),
            job,
        );
    }

    fn answer_refusal_query(&mut self, connection: ConnectionId, request: SequenceRequest) {
        if self.unstored_refusals.may_be_incomplete {
            return;
        }
        let refusals = (self.unstored_refusals.by_key).get(&request.append.business_key);
        let entries = (refusals.into_iter().flatten())
            .map(|refusal| refusal.entry.clone())
            .collect();
        let reply = SequenceReply { request, entries };
        self.outbox
            .send_control(connection, Body::SequenceReply(reply))
    }

    pub(super) fn finish_sequence_request(
        &mut self,
        connection: ConnectionId,
        request: SequenceRequest,
        entries: Vec<Entry>,
    ) {
        self.unstored_refusals.remove_refusal(&request.append);
        // The reply must show a refusal whose notice arrived during the append.
        if self
            .unstored_refusals
            .find_preceding(&request.append)
            .is_some()
        {
            return self.handle_sequence_request(connection, request);
        }
        let reply = SequenceReply { request, entries };
        self.outbox
            .send_control(connection, Body::SequenceReply(reply))
    }
}
