//! Runs a [`Client`] on a [`Node`], with a connection to every controller in the member list.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use kiln_net::{ConnectionId, Event, Node, read_clock};
use kiln_protocol::ingest::Downlink;
use kiln_protocol::node::{NodeStatus, Role, Service};
use kiln_protocol::{Message, Timestamp};

use crate::{Client, ClientSettings};

/// The shortest time between two attempts. An older connection is replaced at once.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

struct Controller {
    name: String,
    zone: u32,
    connection: Option<ConnectionId>,
    reconnect_at: Timestamp,
}

/// A [`Client`] and its connections.
pub struct ClientDriver {
    /// The client. Drain its events after each [`Self::poll`] or [`Self::handle_event`].
    pub client: Client<ConnectionId>,
    /// By address.
    controllers: BTreeMap<String, Controller>,
}

impl ClientDriver {
    /// Creates a driver for a node whose first event has not been consumed.
    pub fn new(settings: ClientSettings) -> Self {
        Self::with_seed(settings, rand::random())
    }

    /// The same with the `seed` of [`Client::new`].
    pub fn with_seed(settings: ClientSettings, seed: u64) -> Self {
        Self {
            client: Client::new(settings, seed),
            controllers: BTreeMap::new(),
        }
    }

    /// Runs one iteration of a `node` that has no other user: sends what is due, waits for input
    /// until `deadline` at most, and handles the input and the timeouts.
    pub fn poll(&mut self, node: &mut Node, deadline: Timestamp) -> io::Result<()> {
        self.flush(node, read_clock());
        node.poll(deadline.min(self.poll_timeout()))?;
        let now = read_clock();
        while let Some(event) = node.next_event() {
            self.handle_event(node, now, event);
        }
        self.client.handle_timeout(now);
        Ok(())
    }

    /// Handles an ingest or membership event, and returns any other.
    pub fn handle_event(&mut self, node: &mut Node, now: Timestamp, event: Event) -> Option<Event> {
        match event {
            Event::MembersChanged => self.update_controllers(node),
            Event::Connected {
                connection,
                service: Service::Ingest,
                ..
            } => {
                let zone = self.find_controller(connection)?.zone;
                self.client.handle_connected(now, connection, zone);
            }
            Event::Message {
                connection,
                service: Service::Ingest,
                payload,
            } => {
                let is_valid = Downlink::decode(payload).is_ok_and(|downlink| {
                    if let Some(received) = downlink.packet_counts
                        && let Some(sent) = node.take_packet_counts(connection)
                    {
                        self.client.record_packets(connection, [sent, received]);
                    }
                    self.client
                        .handle_downlink(now, connection, &downlink)
                        .is_ok()
                });
                if !is_valid {
                    node.close(connection);
                    self.handle_disconnected(now, connection);
                }
            }
            Event::Disconnected {
                connection,
                service: Service::Ingest,
                ..
            } => self.handle_disconnected(now, connection),
            other => return Some(other),
        }
        None
    }

    /// Starts the connections and writes the batches that are due.
    pub fn flush(&mut self, node: &mut Node, now: Timestamp) {
        for (address, controller) in &mut self.controllers {
            if controller.connection.is_none() && controller.reconnect_at <= now {
                controller.connection = Some(node.connect(address, Service::Ingest));
                controller.reconnect_at = now + RECONNECT_INTERVAL;
            }
        }
        while let Some((connection, uplink)) = self.client.poll_uplink(now) {
            node.send(connection, &uplink);
        }
        node.flush();
    }

    /// Returns when the client's timeouts or [`Self::flush`] are next due.
    pub fn poll_timeout(&self) -> Timestamp {
        self.controllers
            .values()
            .filter(|controller| controller.connection.is_none())
            .map(|controller| controller.reconnect_at)
            .fold(self.client.poll_timeout(), Timestamp::min)
    }

    /// Writes the client's metrics and the controllers that it avoids into a node's `status`.
    pub fn write_status(&self, status: &mut NodeStatus) {
        self.client.metrics().write_status(status);
        for Controller {
            name, connection, ..
        } in self.controllers.values()
        {
            status
                .problems
                .extend(connection.and_then(|id| self.client.build_problem(id, name)));
        }
    }

    /// Follows the member list. It is only a hint, so an open connection outlives its member.
    fn update_controllers(&mut self, node: &Node) {
        self.controllers
            .retain(|_, controller| controller.connection.is_some());
        for member in node
            .members()
            .iter()
            .filter(|member| member.role() == Role::Controller)
        {
            let controller = Controller {
                name: member.name.clone(),
                zone: member.zone,
                connection: None,
                reconnect_at: Timestamp::ZERO,
            };
            self.controllers
                .entry(member.address.clone())
                .or_insert(controller);
        }
    }

    fn handle_disconnected(&mut self, now: Timestamp, connection: ConnectionId) {
        if let Some(controller) = self.find_controller(connection) {
            controller.connection = None;
        }
        self.client.handle_disconnected(now, connection);
    }

    fn find_controller(&mut self, connection: ConnectionId) -> Option<&mut Controller> {
        self.controllers
            .values_mut()
            .find(|controller| controller.connection == Some(connection))
    }
}
