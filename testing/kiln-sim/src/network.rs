//! Connections that behave like `kiln-net` over TCP: each direction delivers in order or closes.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kiln_protocol::node::Service;
use kiln_protocol::{ConnectionId, Timestamp};
use rand::Rng;
use slab::Slab;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::environment::{Environment, Event};
use crate::{Action, NodeKind, Scenario};

const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// A sender closes a connection whose data is undelivered for this long.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(4);
/// A node that cannot be told of a close learns of it after this long.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(9);

/// An index into [`Network::endpoints`]. The two ends of a connection differ in the lowest bit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct EndpointId(usize);

/// What one end of a connection sends to the other.
pub(crate) enum Segment {
    /// The request to connect, from this node.
    Open(NodeKind),
    /// The answer to `Open`.
    Established,
    Message(Bytes),
    Close,
}

/// A segment as its receiving process sees it.
pub(crate) struct Input {
    pub(crate) connection: ConnectionId,
    pub(crate) service: Service,
    pub(crate) segment: Segment,
}

struct InFlight {
    segment: Segment,
    sent_at: Timestamp,
    due_at: Timestamp,
}

struct Endpoint {
    node: NodeKind,
    service: Service,
    /// The index of the process's [`ConnectionId`], while the process knows the connection.
    index: Option<usize>,
    is_closed: bool,
    outgoing: VecDeque<InFlight>,
}

#[derive(Default)]
struct Host {
    connections: Slab<EndpointId>,
    inbox: VecDeque<(EndpointId, Segment)>,
    is_listening: bool,
}

pub(crate) struct Network {
    endpoints: Vec<Endpoint>,
    /// By [`NodeKind::index`].
    hosts: Vec<Host>,
}

impl Network {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        Self {
            endpoints: Vec::new(),
            hosts: scenario.list_nodes().map(|_| Host::default()).collect(),
        }
    }

    pub(crate) fn start_listening(&mut self, node: NodeKind) {
        self.hosts[node.index()].is_listening = true;
    }

    pub(crate) fn open_connection(
        &mut self,
        environment: &mut Environment,
        source: NodeKind,
        destination: NodeKind,
        service: Service,
    ) -> ConnectionId {
        let id = EndpointId(self.endpoints.len());
        let create_endpoint = |node| Endpoint {
            node,
            service,
            index: None,
            is_closed: false,
            outgoing: VecDeque::new(),
        };
        self.endpoints
            .extend([source, destination].map(create_endpoint));
        self.transmit_segment(environment, id, Segment::Open(source));
        self.assign_connection_id(id)
    }

    pub(crate) fn send_message(
        &mut self,
        environment: &mut Environment,
        node: NodeKind,
        connection: ConnectionId,
        payload: Bytes,
    ) {
        if let Some(id) = self.find_endpoint(node, connection) {
            self.transmit_segment(environment, id, Segment::Message(payload));
        }
    }

    /// Closes `connection` for its process, which gets no further input from it.
    pub(crate) fn close_connection(
        &mut self,
        environment: &mut Environment,
        node: NodeKind,
        connection: ConnectionId,
    ) {
        if let Some(id) = self.find_endpoint(node, connection) {
            self.close_endpoint(environment, id);
            self.release_connection_id(id);
        }
    }

    /// Breaks every connection of `node`. Both ends see the close.
    pub(crate) fn reset_connections(&mut self, environment: &mut Environment, node: NodeKind) {
        let host = &self.hosts[node.index()];
        let unaccepted = host
            .inbox
            .iter()
            .filter(|(_, segment)| matches!(segment, Segment::Open(_)));
        let ids: Vec<_> = host
            .connections
            .iter()
            .map(|(_, id)| *id)
            .chain(unaccepted.map(|(id, _)| *id))
            .collect();
        for id in ids {
            self.break_endpoint(environment, id);
        }
    }

    /// Closes the listener and the connections of a process that ended.
    pub(crate) fn remove_process(&mut self, environment: &mut Environment, node: NodeKind) {
        self.reset_connections(environment, node);
        for (_, id) in std::mem::take(&mut self.hosts[node.index()]).connections {
            self.endpoints[id.0].index = None;
        }
    }

    /// Delivers the oldest segment from `id` if it is due. Returns the node that gained input.
    pub(crate) fn deliver_segment(
        &mut self,
        environment: &mut Environment,
        id: EndpointId,
    ) -> Option<NodeKind> {
        let (now, peer_id) = (environment.true_time, EndpointId(id.0 ^ 1));
        let (sender, receiver) = (self.endpoints[id.0].node, self.endpoints[peer_id.0].node);
        let is_sender_closed = self.endpoints[id.0].is_closed;
        let outgoing = &mut self.endpoints[id.0].outgoing;
        let oldest = outgoing.front_mut().filter(|oldest| oldest.due_at <= now)?;
        if environment.faults.is_blocked(sender, receiver) {
            let age = now - oldest.sent_at;
            if age
                < if is_sender_closed {
                    KEEPALIVE_TIMEOUT
                } else {
                    ACKNOWLEDGEMENT_TIMEOUT
                }
            {
                oldest.due_at =
                    now + age.clamp(RETRANSMISSION_TIMEOUT / 10, RETRANSMISSION_TIMEOUT * 4);
                environment.schedule_event(oldest.due_at, Event::Deliver(id));
                return None;
            }
            outgoing.clear();
            environment
                .outcome
                .coverage
                .add_count("network.connection_timeouts", 1);
            return Some(
                self.break_endpoint(environment, if is_sender_closed { peer_id } else { id }),
            );
        }
        let segment = outgoing.pop_front()?.segment;
        if let Some(next) = outgoing.front() {
            environment.schedule_event(next.due_at, Event::Deliver(id));
        }
        match &segment {
            _ if self.endpoints[peer_id.0].is_closed => return None,
            Segment::Close => return Some(self.break_endpoint(environment, peer_id)),
            Segment::Open(_) if !self.hosts[receiver.index()].is_listening => {
                self.close_endpoint(environment, peer_id);
                return None;
            }
            // The kernel answers, even for a paused process.
            Segment::Open(_) => self.transmit_segment(environment, peer_id, Segment::Established),
            Segment::Established => {}
            Segment::Message(payload) => {
                environment.outcome.digest =
                    xxh3_64_with_seed(payload, environment.outcome.digest ^ now.as_micros());
            }
        }
        self.hosts[receiver.index()]
            .inbox
            .push_back((peer_id, segment));
        Some(receiver)
    }

    pub(crate) fn pop_input(&mut self, node: NodeKind) -> Option<Input> {
        loop {
            let (id, segment) = self.hosts[node.index()].inbox.pop_front()?;
            let connection = match (self.endpoints[id.0].index, &segment) {
                (Some(index), _) => build_connection_id(index, id),
                (None, Segment::Open(_)) => self.assign_connection_id(id),
                (None, _) => continue,
            };
            if matches!(segment, Segment::Close) {
                self.release_connection_id(id);
            }
            return Some(Input {
                connection,
                service: self.endpoints[id.0].service,
                segment,
            });
        }
    }

    fn transmit_segment(
        &mut self,
        environment: &mut Environment,
        id: EndpointId,
        segment: Segment,
    ) {
        let nodes = [id.0, id.0 ^ 1].map(|index| self.endpoints[index].node);
        let endpoint = &mut self.endpoints[id.0];
        if endpoint.is_closed {
            return;
        }
        let sent_at = environment.true_time;
        let due_at = sent_at + draw_latency(environment, nodes);
        endpoint.outgoing.push_back(InFlight {
            segment,
            sent_at,
            due_at,
        });
        if endpoint.outgoing.len() == 1 {
            environment.schedule_event(due_at, Event::Deliver(id));
        }
    }

    /// Sends a close, after a random prefix of the segments in flight.
    fn close_endpoint(&mut self, environment: &mut Environment, id: EndpointId) {
        let endpoint = &mut self.endpoints[id.0];
        if !endpoint.is_closed {
            endpoint
                .outgoing
                .truncate(environment.rng.random_range(0..=endpoint.outgoing.len()));
            self.transmit_segment(environment, id, Segment::Close);
            self.endpoints[id.0].is_closed = true;
        }
    }

    /// Closes `id` and tells its process, whose node it returns.
    fn break_endpoint(&mut self, environment: &mut Environment, id: EndpointId) -> NodeKind {
        let node = self.endpoints[id.0].node;
        self.close_endpoint(environment, id);
        self.hosts[node.index()]
            .inbox
            .push_back((id, Segment::Close));
        node
    }

    fn assign_connection_id(&mut self, id: EndpointId) -> ConnectionId {
        let endpoint = &mut self.endpoints[id.0];
        let index = self.hosts[endpoint.node.index()].connections.insert(id);
        build_connection_id(*endpoint.index.insert(index), id)
    }

    fn release_connection_id(&mut self, id: EndpointId) {
        let endpoint = &mut self.endpoints[id.0];
        if let Some(index) = endpoint.index.take() {
            self.hosts[endpoint.node.index()].connections.remove(index);
        }
    }

    fn find_endpoint(&self, node: NodeKind, connection: ConnectionId) -> Option<EndpointId> {
        let id = *self.hosts[node.index()]
            .connections
            .get(connection.index())?;
        (build_connection_id(connection.index(), id) == connection).then_some(id)
    }
}

/// Indexes are reused, as in `kiln-net`; the endpoint serves as the generation.
fn build_connection_id(index: usize, id: EndpointId) -> ConnectionId {
    ConnectionId::new(index as u32, id.0 as u32)
}

fn draw_latency(environment: &mut Environment, nodes: [NodeKind; 2]) -> Duration {
    let [is_delayed, is_lossy] = [Action::Delay, Action::PacketLoss].map(|action| {
        nodes
            .iter()
            .any(|node| environment.faults.has_fault(*node, action))
    });
    let max_latency_us = match environment.rng.random_range(0..100) {
        _ if is_delayed => 300_000,
        0 => 15_000,
        _ => 1200,
    };
    let mut latency = environment.draw_delay(50..max_latency_us);
    if let Some(benchmark) = &environment.scenario.benchmark {
        latency += benchmark.draw_hop_delay(&mut environment.rng);
    }
    if environment.faults.has_fault(nodes[0], Action::SlowLink) {
        latency += Duration::from_millis(250);
    }
    if environment.faults.is_link_delayed(nodes[0], nodes[1]) {
        latency += Duration::from_millis(700);
    }
    while is_lossy && environment.rng.random_bool(0.1) {
        latency += RETRANSMISSION_TIMEOUT;
    }
    latency
}
