//! Keeps a worker connected to its subset of the controllers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kiln_net::Node;
use kiln_protocol::node::Service;
use kiln_protocol::{ConnectionId, Timestamp};

use crate::subset::Subset;
use crate::{Model, Worker};

const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// How often a connection that left the subset is checked. The first check announces the drain, by
/// when the controller's new workers have connected.
const DRAIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Link {
    connection: Option<ConnectionId>,
    backoff: Duration,
    /// When to dial, or to check a link that left the subset.
    deadline: Timestamp,
    /// When the controller left the subset.
    removed_at: Option<Timestamp>,
}

pub(crate) struct Dialer {
    subset: Subset,
    /// The names and addresses of the controllers from which the subset was last selected.
    candidates: Option<Vec<(String, String)>>,
    drain_timeout: Duration,
    min_protocol_version: u32,
    /// By controller address.
    links: BTreeMap<String, Link>,
}

impl Dialer {
    pub(crate) fn new(drain_timeout: Duration, min_protocol_version: u32) -> Self {
        Self {
            subset: Subset::default(),
            candidates: None,
            drain_timeout,
            min_protocol_version,
            links: BTreeMap::new(),
        }
    }

    pub(crate) fn get_subset(&self) -> &Subset {
        &self.subset
    }

    pub(crate) fn set_subset(&mut self, now: Timestamp, subset: Subset, node: &Node) {
        self.candidates.take_if(|_| {
            subset.peer_keys != self.subset.peer_keys || subset.key != self.subset.key
        });
        self.subset = subset;
        self.update_subset(now, node);
    }

    /// The selection takes a millisecond among thousands of workers, so it is skipped if its inputs are the same.
    pub(crate) fn update_subset(&mut self, now: Timestamp, node: &Node) {
        let controllers = self.subset.list_controllers(node.members()).into_iter();
        let candidates = Some(
            controllers
                .map(|member| (member.name.clone(), member.address.clone()))
                .collect(),
        );
        if candidates == self.candidates {
            return;
        }
        self.candidates = candidates;
        let subset: BTreeSet<_> = (self.subset.select_controllers(node.members()))
            .iter()
            .map(|member| &member.address)
            .collect();
        for &address in &subset {
            self.links.entry(address.clone()).or_default();
        }
        for (address, link) in &mut self.links {
            match (subset.contains(address), link.removed_at) {
                (true, Some(_)) => (link.removed_at, link.deadline) = (None, now),
                (false, None) => {
                    (link.removed_at, link.deadline) = (Some(now), now + DRAIN_CHECK_INTERVAL)
                }
                _ => {}
            }
        }
    }

    pub(crate) fn handle_connected(&mut self, connection: ConnectionId) {
        if let Some(link) = self.find_link(connection) {
            link.backoff = Duration::ZERO;
        }
    }

    pub(crate) fn handle_disconnected(&mut self, now: Timestamp, connection: ConnectionId) {
        if let Some(link) = self.find_link(connection) {
            link.connection = None;
            link.backoff = (link.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
            link.deadline = now + link.backoff.mul_f64(rand::random_range(0.5..1.0));
        }
    }

    /// Dials the links that are due, and drains and closes those that left the subset.
    pub(crate) fn handle_timeout(
        &mut self,
        now: Timestamp,
        node: &mut Node,
        worker: &mut Worker<impl Model>,
    ) {
        self.links.retain(|address, link| {
            if link.deadline > now {
                return true;
            }
            link.deadline = Timestamp::MAX;
            match (link.connection, link.removed_at) {
                (None, None) => {
                    link.connection = Some(node.connect_with_min_version(
                        address,
                        Service::Worker,
                        self.min_protocol_version,
                    ))
                }
                (None, Some(_)) => return false,
                (Some(connection), None) => worker.set_connection_draining(connection, false),
                (Some(connection), Some(removed_at)) => {
                    let was_announced = now - removed_at >= 2 * DRAIN_CHECK_INTERVAL;
                    if was_announced
                        && (!worker.has_requests_from(connection)
                            || now - removed_at >= self.drain_timeout)
                    {
                        node.close(connection);
                        worker.handle_disconnected(now, connection);
                        return false;
                    }
                    worker.set_connection_draining(connection, true);
                    link.deadline = now + DRAIN_CHECK_INTERVAL;
                }
            }
            true
        });
    }

    pub(crate) fn poll_timeout(&self) -> Timestamp {
        self.links
            .values()
            .map(|link| link.deadline)
            .min()
            .unwrap_or(Timestamp::MAX)
    }

    fn find_link(&mut self, connection: ConnectionId) -> Option<&mut Link> {
        self.links
            .values_mut()
            .find(|link| link.connection == Some(connection))
    }
}
