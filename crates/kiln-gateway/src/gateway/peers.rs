//! Standing connections to the other gateways, so that a message in an outage needs no handshake.

use std::collections::BTreeMap;
use std::time::Duration;

use kiln_net::{ConnectionId, Lane, Node};
use kiln_protocol::Timestamp;
use kiln_protocol::ingest::GatewayMessage;
use kiln_protocol::ingest::gateway_message::Kind;
use kiln_protocol::node::{Role, Service};

use super::Gateway;

const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Peer {
    connection: Option<ConnectionId>,
    reconnect_at: Timestamp,
    is_down: bool,
}

/// By address.
#[derive(Default)]
pub(super) struct Peers(BTreeMap<String, Peer>);

impl Peers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Follows the member list. An open connection outlives its member.
    pub fn update_members(&mut self, node: &Node) {
        self.0.retain(|_, peer| peer.connection.is_some());
        self.0.values_mut().for_each(|peer| peer.is_down = true);
        for member in node.members() {
            if member.role() == Role::Gateway && member.name != node.member().name {
                self.0.entry(member.address.clone()).or_default().is_down = member.is_down;
            }
        }
    }

    pub fn open_connections(&mut self, now: Timestamp, node: &mut Node) {
        for (address, peer) in &mut self.0 {
            if peer.connection.is_none() && now >= peer.reconnect_at {
                peer.connection = Some(node.connect(address, Service::Admin));
                peer.reconnect_at = now + RECONNECT_INTERVAL;
            }
        }
    }

    pub fn handle_disconnected(&mut self, connection: ConnectionId) {
        for peer in self.0.values_mut() {
            peer.connection.take_if(|id| *id == connection);
        }
    }

    /// Returns the connections to the gateways that are not known to be down, or all if all are.
    pub fn list_drain_targets(&self) -> Vec<ConnectionId> {
        let are_all_down = self.0.values().all(|peer| peer.is_down);
        (self.0.values())
            .filter(|peer| are_all_down || !peer.is_down)
            .filter_map(|peer| peer.connection)
            .collect()
    }
}

impl Gateway {
    pub(super) fn send_peer_message(&mut self, connection: ConnectionId, kind: Kind) {
        let message = GatewayMessage { kind: Some(kind) };
        self.node.send(connection, Lane::Bulk, &message);
    }

    pub(super) fn broadcast_peer_message(&mut self, kind: Kind) {
        let connections = self.peers.0.values().filter_map(|peer| peer.connection);
        for connection in Vec::from_iter(connections) {
            self.send_peer_message(connection, kind.clone());
        }
    }
}
