//! Asks gateways in other zones whether they lack a controller too, which rules out a partition.

use std::time::Duration;

use kiln_net::Node;
use kiln_protocol::node::{NodeStatus, Role, Service};
use kiln_protocol::{ConnectionId, Message, Timestamp, ZONE_COUNT};
use rand::seq::IteratorRandom;

use crate::isolation::LACKS_CONTROLLER_GAUGE;

const ANSWER_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct OutageProbe {
    /// Each request, and once it is answered, whether its gateway lacks a controller.
    requests: Vec<(ConnectionId, Option<bool>)>,
    deadline: Timestamp,
}

impl OutageProbe {
    pub fn handle_status(&mut self, connection: ConnectionId, payload: &[u8]) {
        for request in (self.requests.iter_mut()).filter(|request| request.0 == connection) {
            request.1 = (NodeStatus::decode(payload).ok())
                .map(|status| status.gauges.get(LACKS_CONTROLLER_GAUGE) == Some(&1.0));
        }
    }

    /// Starts a round if `is_needed`. Returns true when one ends and shows a general outage.
    pub fn poll_outage(&mut self, now: Timestamp, node: &mut Node, is_needed: bool) -> bool {
        if now < self.deadline {
            return false;
        }
        let answers = self.requests.drain(..).filter_map(|(connection, answer)| {
            node.close(connection);
            answer
        });
        let is_outage = answers.min() == Some(true);
        let own_zone = node.member().zone;
        for zone in (0..ZONE_COUNT).filter(|zone| is_needed && !is_outage && *zone != own_zone) {
            let address = (node.members().iter())
                .filter(|member| (member.role(), member.zone) == (Role::Gateway, zone))
                .choose(&mut rand::rng())
                .map(|member| member.address.clone());
            self.requests
                .extend(address.map(|address| (node.connect(&address, Service::Status), None)));
            self.deadline = now + ANSWER_TIMEOUT;
        }
        is_outage
    }
}
