//! Keeps one connection to each log replica.

use std::collections::BTreeMap;
use std::time::Duration;

use kiln_log::ReplicaId;
use kiln_protocol::node::Member;
use kiln_protocol::{ConnectionId, Timestamp};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Target {
    address: String,
    connection: Option<ConnectionId>,
    reconnect_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct LogDialer {
    targets: BTreeMap<ReplicaId, Target>,
}

impl LogDialer {
    /// Updates the replicas' addresses. An open connection is kept, because membership is only a hint.
    pub fn set_members(&mut self, members: &[Member]) {
        let mut replicas: Vec<_> = members
            .iter()
            .filter_map(|member| Some((ReplicaId::from_member(member)?, member)))
            .collect();
        // A replacement machine overrides the dead one in its slot.
        replicas.sort_by_key(|(_, member)| !member.is_down);
        self.targets.retain(|id, target| {
            target.connection.is_some() || replicas.iter().any(|(other, _)| other == id)
        });
        for (id, member) in replicas {
            self.targets
                .entry(id)
                .or_default()
                .address
                .clone_from(&member.address);
        }
    }

    pub fn dial_replicas(&mut self, now: Timestamp, mut connect: impl FnMut(&str) -> ConnectionId) {
        for target in self.targets.values_mut() {
            if target.connection.is_none() && target.reconnect_at <= now {
                target.connection = Some(connect(&target.address));
            }
        }
    }

    pub fn find_replica(&self, connection: ConnectionId) -> Option<ReplicaId> {
        self.targets
            .iter()
            .find(|(_, target)| target.connection == Some(connection))
            .map(|(id, _)| *id)
    }

    pub fn handle_disconnected(&mut self, connection: ConnectionId, now: Timestamp) {
        if let Some(target) = self
            .targets
            .values_mut()
            .find(|target| target.connection == Some(connection))
        {
            target.connection = None;
            target.reconnect_at = now + RECONNECT_INTERVAL;
        }
    }
}
