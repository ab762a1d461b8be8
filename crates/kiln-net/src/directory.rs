//! Membership for workers and clients, which follow one member's list instead of gossiping.

use std::time::Duration;

use kiln_protocol::node::{Member, Role, Service};
use kiln_protocol::{ConnectionId, Timestamp};
use rand::seq::IteratorRandom;

use crate::transport::Transport;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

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
            let sources = self
                .seeds
                .iter()
                .chain(members)
                .filter(|member| member.role() != Role::Gateway);
            self.connection = sources
                .choose(&mut rand::rng())
                .map(|source| transport.connect(&source.address, Service::Directory));
        }
    }
}
