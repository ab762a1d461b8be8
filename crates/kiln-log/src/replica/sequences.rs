//! Appends to the sequences of business keys.

use kiln_archive::Request;
use kiln_protocol::ConnectionId;
use kiln_protocol::sequence::Entry;

use super::Replica;
use super::archiver::ArchiveJob;
use crate::wire::{Body, SequenceReply, SequenceRequest};

impl Replica {
    pub(super) fn handle_sequence_request(
        &mut self,
        connection: ConnectionId,
        mut request: SequenceRequest,
    ) {
        if request.is_notice() || request.query_id.is_some() {
            return;
        }
        let known_entries = std::mem::take(&mut request.known_entries);
        (self.archiver).try_submit_lookup(
            Request::AppendToSequence(Box::new(request.append.clone()), known_entries),
            ArchiveJob::Sequence(connection, Box::new(request)),
        );
    }

    pub(super) fn finish_sequence_request(
        &mut self,
        connection: ConnectionId,
        request: SequenceRequest,
        entries: Vec<Entry>,
    ) {
        let reply = SequenceReply { request, entries };
        self.outbox
            .send_control(connection, Body::SequenceReply(reply))
    }
}
