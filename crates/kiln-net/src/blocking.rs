//! Blocking requests, for commands and other code without an event loop.

use std::time::Duration;

use bytes::Bytes;
use kiln_protocol::node::{NodeStatus, Service};
use kiln_protocol::{ConnectionId, Message};
use rustc_hash::FxHashMap;

use crate::{ClusterAccess, Error, Event, Node, NodeOptions, read_clock};

fn start_client(cluster: &ClusterAccess) -> Result<Node, Error> {
    Node::start(NodeOptions::for_client(
        "admin",
        0,
        ClusterAccess {
            seeds: Vec::new(),
            tls: cluster.tls.clone(),
            id: cluster.id.clone(),
        },
    ))
}

/// One connection on which receiving blocks.
pub struct BlockingConnection {
    node: Node,
    connection: ConnectionId,
    address: String,
}

impl BlockingConnection {
    /// Starts to connect to `address`. A failure to connect is reported by the first receive.
    pub fn open(address: &str, service: Service, cluster: &ClusterAccess) -> Result<Self, Error> {
        let mut node = start_client(cluster)?;
        let connection = node.connect(address, service);
        Ok(Self {
            node,
            connection,
            address: address.to_owned(),
        })
    }

    /// Queues a protobuf message, which the next receive writes.
    pub fn send(&mut self, message: &impl Message) {
        self.node.send(self.connection, message);
    }

    /// Queues an encoded message, which the next receive writes.
    pub fn send_bytes(&mut self, payload: Bytes) {
        self.node.send_parts(self.connection, &[payload]);
    }

    /// Waits for the next message and decodes it.
    pub fn receive<M: Message + Default>(&mut self, timeout: Duration) -> Result<M, Error> {
        M::decode(self.receive_bytes(timeout)?).map_err(|cause| Error::Malformed {
            address: self.address.clone(),
            cause: cause.to_string(),
        })
    }

    /// Waits for the next message.
    pub fn receive_bytes(&mut self, timeout: Duration) -> Result<Bytes, Error> {
        let deadline = read_clock() + timeout;
        loop {
            match self.node.next_event() {
                Some(Event::Message { payload, .. }) => return Ok(payload),
                Some(Event::Disconnected { reason, .. }) => {
                    return Err(Error::Disconnected {
                        address: self.address.clone(),
                        reason,
                    });
                }
                Some(_) => {}
                None if read_clock() >= deadline => {
                    return Err(Error::Timeout {
                        address: self.address.clone(),
                    });
                }
                None => self.node.poll(deadline)?,
            }
        }
    }
}

/// Asks all `addresses` for their status at once. A node that does not answer within `timeout`
/// gives the reason.
pub fn fetch_statuses<'a>(
    addresses: impl IntoIterator<Item = &'a str>,
    cluster: &ClusterAccess,
    timeout: Duration,
) -> Result<Vec<Result<NodeStatus, String>>, Error> {
    let mut node = start_client(cluster)?;
    let mut pending: FxHashMap<ConnectionId, usize> = addresses
        .into_iter()
        .enumerate()
        .map(|(index, address)| (node.connect(address, Service::Status), index))
        .collect();
    let mut statuses = vec![Err(format!("no answer within {timeout:?}")); pending.len()];
    let deadline = read_clock() + timeout;
    while !pending.is_empty() && read_clock() < deadline {
        node.poll(deadline)?;
        while let Some(event) = node.next_event() {
            let (connection, status) = match event {
                Event::Message {
                    connection,
                    payload,
                    ..
                } => (
                    connection,
                    NodeStatus::decode(payload).map_err(|error| error.to_string()),
                ),
                Event::Disconnected {
                    connection, reason, ..
                } => (connection, Err(reason)),
                _ => continue,
            };
            if let Some(index) = pending.remove(&connection) {
                statuses[index] = status;
            }
        }
    }
    Ok(statuses)
}
