//! Asks gateways in other zones whether they lack a controller too, which rules out a partition.

use kiln_net::Node;
use kiln_protocol::node::{NodeStatus, Role, Service};
use kiln_protocol::{ConnectionId, Message, ZONE_COUNT};
use rand::seq::IteratorRandom;

use crate::isolation::LACKS_CONTROLLER_GAUGE;

/// About two seconds of requests stay open, because the network may be slow during an outage.
const MAX_REQUEST_COUNT: usize = 40;

#[derive(Default)]
pub(super) struct OutageProbe {
    /// Each request, and once it is answered, whether its gateway lacks a controller.
    requests: Vec<(ConnectionId, Option<bool>)>,
}

impl OutageProbe {
    pub fn handle_status(&mut self, connection: ConnectionId, payload: &[u8]) {
        for request in (self.requests.iter_mut()).filter(|request| request.0 == connection) {
            request.1 = (NodeStatus::decode(payload).ok())
                .map(|status| status.gauges.get(LACKS_CONTROLLER_GAUGE) == Some(&1.0));
        }
    }

    /// Sends a request to each other zone if `is_needed`. Returns whether the answers since the last
    /// call show a general outage.
    pub fn poll_outage(&mut self, node: &mut Node, is_needed: bool) -> bool {
        let answers = self
            .requests
            .iter_mut()
            .filter_map(|request| request.1.take());
        let is_outage = answers.min() == Some(true);
        let kept_count = if is_needed { MAX_REQUEST_COUNT } else { 0 };
        let expired_count = self.requests.len().saturating_sub(kept_count);
        (self.requests.drain(..expired_count)).for_each(|request| node.close(request.0));
        let own_zone = node.member().zone;
        for zone in (0..ZONE_COUNT).filter(|zone| is_needed && *zone != own_zone) {
            let address = (node.members().iter())
                .filter(|member| (member.role(), member.zone) == (Role::Gateway, zone))
                .choose(&mut rand::rng())
                .map(|member| member.address.clone());
            self.requests
                .extend(address.map(|address| (node.connect(&address, Service::Status), None)));
        }
        is_outage
    }
}
