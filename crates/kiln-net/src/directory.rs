//! Membership for workers and clients, which follow one member's list instead of gossiping.

use std::time::Duration;

use bytes::Bytes;
use kiln_protocol::node::{Member, MemberList, Role, Service};
use kiln_protocol::{ConnectionId, Message, Timestamp};
use rand::seq::IteratorRandom;

use crate::transport::Transport;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const SEED_PROBABILITY: f64 = 0.25;

pub(crate) struct Subscription {
    seeds: Vec<Member>,
    connection: Option<ConnectionId>,
    retry_at: Timestamp,
}

impl Subscription {
    pub(crate) fn new(seeds: Vec<Member>) -> Self {
        let retry_at = if seeds.is_empty() {
            Timestamp::MAX
        } else {
            Timestamp::ZERO
        };
        Self {
            seeds,
            connection: None,
            retry_at,
        }
    }

    pub(crate) fn get_deadline(&self) -> Timestamp {
        if self.connection.is_some() {
            Timestamp::MAX
        } else {
            self.retry_at
        }
    }

    /// Subscribes to a random seed or member if there is no subscription.
    pub(crate) fn reconnect_if_due(
        &mut self,
        now: Timestamp,
        members: &[Member],
        transport: &mut Transport,
    ) {
        self.connection
            .take_if(|connection| transport.get_connection(*connection).is_none());
        if self.get_deadline() <= now {
            self.retry_at = now + RETRY_INTERVAL;
            // All the seeds may have left since the start, and the whole list may be stale.
            let candidates = if rand::random_bool(SEED_PROBABILITY) || members.is_empty() {
                &self.seeds
            } else {
                members
            };
            let sources = candidates
                .iter()
                .filter(|member| member.role() != Role::Gateway);
            self.connection = sources
                .choose(&mut rand::rng())
                .map(|source| transport.connect(&source.address, Service::Directory));
        }
    }
}

/// The processes that follow this member's list. Thousands of them are workers, which need only the controllers.
#[derive(Default)]
pub(crate) struct Subscribers(Vec<(ConnectionId, bool)>);

impl Subscribers {
    pub(crate) fn add(
        &mut self,
        connection: ConnectionId,
        role: Role,
        members: &[Member],
        transport: &mut Transport,
    ) {
        let is_worker = role == Role::Worker;
        self.0.push((connection, is_worker));
        transport.send(connection, &build_list(members, is_worker));
    }

    pub(crate) fn remove(&mut self, connection: ConnectionId) {
        self.0.retain(|subscriber| subscriber.0 != connection);
    }

    pub(crate) fn send_change(&self, old: &[Member], new: &[Member], transport: &mut Transport) {
        for for_workers in [false, true] {
            let list = build_list(new, for_workers);
            if list == build_list(old, for_workers) {
                continue;
            }
            let payload = [Bytes::from(list.encode_to_vec())];
            for (connection, _) in self
                .0
                .iter()
                .filter(|subscriber| subscriber.1 == for_workers)
            {
                transport.enqueue_message(*connection, |outbox| outbox.push_parts(&payload));
            }
        }
    }
}

fn build_list(members: &[Member], for_workers: bool) -> MemberList {
    let members =
        (members.iter()).filter(|member| !for_workers || member.role() == Role::Controller);
    MemberList {
        members: members.cloned().collect(),
    }
}
