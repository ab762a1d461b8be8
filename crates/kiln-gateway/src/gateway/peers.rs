//! Standing connections to the other gateways, so that a probe in an outage needs no handshake.

use std::collections::BTreeMap;
use std::time::Duration;

use kiln_net::{ConnectionId, Lane, Node};
use kiln_protocol::Timestamp;
use kiln_protocol::ingest::{GatewayMessage, Probe, gateway_message};
use kiln_protocol::node::{Role, Service};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);
const PROBE: GatewayMessage = GatewayMessage {
    kind: Some(gateway_message::Kind::Probe(Probe {})),
};

#[derive(Default)]
struct Peer {
    connection: Option<ConnectionId>,
    reconnect_at: Timestamp,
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
        for member in node.members() {
            if member.role() == Role::Gateway && member.name != node.member().name {
                self.0.entry(member.address.clone()).or_default();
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

    pub fn send_probes(&self, node: &mut Node) {
        for connection in self.0.values().filter_map(|peer| peer.connection) {
            node.send(connection, Lane::Bulk, &PROBE);
        }
    }
}
