//! Keeps a process connected to a fixed set of nodes.

use kiln_protocol::node::Service;
use kiln_protocol::{ConnectionId, Timestamp};

use super::Context;
use crate::NodeKind;

#[derive(PartialEq)]
enum LinkState {
    Open(ConnectionId),
    WaitingUntil(Timestamp),
}

pub(super) struct Dialer {
    service: Service,
    links: Vec<(NodeKind, LinkState)>,
}

impl Dialer {
    pub(super) fn new(service: Service, nodes: impl Iterator<Item = NodeKind>) -> Self {
        Self {
            service,
            links: nodes
                .map(|node| (node, LinkState::WaitingUntil(Timestamp::ZERO)))
                .collect(),
        }
    }

    /// Dials `node` in place of any other of its zone, once no connection to the zone is open.
    pub(super) fn set_zone_node(&mut self, node: NodeKind) {
        match self
            .links
            .iter_mut()
            .find(|(other, _)| other.zone() == node.zone())
        {
            Some((_, LinkState::Open(_))) => {}
            Some((other, _)) => *other = node,
            None => self
                .links
                .push((node, LinkState::WaitingUntil(Timestamp::ZERO))),
        }
    }

    /// Returns the zone of the node that `connection` was dialled to.
    pub(super) fn get_zone(&self, connection: ConnectionId) -> u32 {
        let link = self
            .links
            .iter()
            .find(|(_, state)| *state == LinkState::Open(connection));
        link.and_then(|(node, _)| node.zone())
            .expect("`connection` was dialled to a cluster node")
    }

    pub(super) fn handle_disconnected(&mut self, context: &mut Context, connection: ConnectionId) {
        if let Some((_, state)) = self
            .links
            .iter_mut()
            .find(|(_, state)| *state == LinkState::Open(connection))
        {
            *state = LinkState::WaitingUntil(
                context.now + context.environment.draw_delay(25_000..300_000),
            );
        }
    }

    /// Opens the connections that are due, and returns when the next one is.
    pub(super) fn dial_nodes(&mut self, context: &mut Context) -> Timestamp {
        let mut deadline = Timestamp::MAX;
        for (node, state) in &mut self.links {
            match *state {
                LinkState::WaitingUntil(due_at) if due_at > context.now => {
                    deadline = deadline.min(due_at)
                }
                LinkState::WaitingUntil(_) => {
                    *state = LinkState::Open(context.open_connection(*node, self.service))
                }
                LinkState::Open(_) => {}
            }
        }
        deadline
    }
}
