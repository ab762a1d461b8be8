//! A replica's outgoing messages, and the votes that wait for its disk.

use std::collections::VecDeque;

use bytes::Bytes;
use kiln_protocol::ConnectionId;
use kiln_store::{Journal, Position};

use crate::fragments::split_message;
use crate::wire::{Body, FenceOutcome, encode_control};

#[derive(Default)]
pub(super) struct Outbox {
    messages: VecDeque<(ConnectionId, Bytes)>,
    /// Each is sent once the journal is synced to its position.
    unsynced_votes: VecDeque<(Position, ConnectionId, Body)>,
}

impl Outbox {
    pub fn poll_message(&mut self) -> Option<(ConnectionId, Bytes)> {
        self.messages.pop_front()
    }

    pub fn send_control(&mut self, connection: ConnectionId, body: Body) {
        self.messages.push_back((connection, encode_control(body)));
    }

    /// Sends a reply of any length to a peer or a reader.
    pub fn send_bulk_reply(&mut self, connection: ConnectionId, body: Body) {
        split_message(encode_control(body), |message| {
            self.messages.push_back((connection, message))
        });
    }

    pub fn send_to_all(&mut self, connections: impl Iterator<Item = ConnectionId>, body: Body) {
        let message = encode_control(body);
        self.messages
            .extend(connections.map(|connection| (connection, message.clone())));
    }

    /// Sends `vote` once everything that has been appended to `journal` is on disk.
    pub fn send_after_sync(&mut self, connection: ConnectionId, vote: Body, journal: &Journal) {
        let position = journal.appended_position();
        self.unsynced_votes.push_back((position, connection, vote));
    }

    pub fn send_synced_votes(&mut self, journal: &Journal, incarnation_digest: u64) {
        while let Some((_, connection, mut vote)) = self
            .unsynced_votes
            .pop_front_if(|vote| vote.0 <= journal.synced_position())
        {
            match &mut vote {
                Body::AppendReply(reply) => reply.incarnation_digest = incarnation_digest,
                Body::FenceReply(reply) => reply.incarnation_digest = incarnation_digest,
                _ => {}
            }
            self.send_control(connection, vote);
        }
    }

    /// Turns the waiting votes into replies that count for nothing.
    pub fn withdraw_votes(&mut self) {
        for (_, _, vote) in &mut self.unsynced_votes {
            match vote {
                Body::AppendReply(reply) => reply.is_withdrawn = true,
                Body::FenceReply(reply) => reply.set_outcome(FenceOutcome::Recovering),
                _ => {}
            }
        }
    }
}
