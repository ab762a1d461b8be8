//! Appends to the sequences of business keys, which a replica performs in the archive.

use kiln_protocol::sequence::{Append, Entry, EntryKind};

use super::{CallHandle, CallKey, Writer, find_call};
use crate::wire::{Body, SequenceReply, SequenceRequest};

impl Writer {
    /// Sends `append` to one replica of the call's group; consecutive values of `attempt` choose
    /// different zones. A failed attempt gets no reply.
    ///
    /// A delayed refusal is also announced to every group, because any replica may store another call's release.
    pub fn append_to_sequence(&mut self, handle: CallHandle, append: Append, attempt: u32) {
        let Some(call) = self.calls.get(handle.index()) else {
            return;
        };
        if append.entry.kind() == EntryKind::Refusal && attempt % 2 == 1 {
            let notice = SequenceRequest {
                request_id: call.key.to_request_id(),
                append: append.clone(),
                is_notice: Some(true),
            };
            for link in (self.groups.iter()).flat_map(|group| group.links.iter().flatten()) {
                self.outbox
                    .send_control(link, Body::SequenceRequest(notice.clone()));
            }
        }
        let mut links = self.groups[usize::from(call.group_index)]
            .links
            .iter()
            .flatten();
        let index = (handle.index() + attempt as usize).checked_rem(links.clone().count());
        if let Some(link) = index.and_then(|index| links.nth(index)) {
            let request = SequenceRequest {
                request_id: call.key.to_request_id(),
                append,
                is_notice: None,
            };
            self.outbox
                .send_control(link, Body::SequenceRequest(request));
        }
    }

    /// Returns the next completed append, and the sequence after it.
    pub fn poll_sequence_reply(&mut self) -> Option<(CallHandle, Append, Vec<Entry>)> {
        while let Some(SequenceReply { request, entries }) = self.sequence_replies.pop_front() {
            let key = CallKey::from_request_id(request.request_id);
            if find_call(&mut self.calls, key).is_some() {
                return Some((key.handle, request.append, entries));
            }
        }
        None
    }
}
