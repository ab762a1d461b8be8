//! Divides the shared limits and the controllers among the nodes.

use std::collections::BTreeMap;

use kiln_protocol::ZONE_COUNT;
use kiln_protocol::node::{Member, Stage};
use xxhash_rust::xxh3::xxh3_64;

use super::{Host, NodeKind, NodeSpec, Presence, Topology};
use crate::ClusterConfig;
use crate::membership::{HostRecord, HostState};

pub(crate) const TOOL: NodeKind = NodeKind::Worker { stage: Stage::Tool };

/// What the settings of a gateway, controller or log replica take from the other hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    /// The nodes of its kind on the hosts that stay, or for a log replica the declared groups. At least 1.
    pub peer_count: u32,
    /// Its part of the cluster's rating.
    pub rated_call_count: u32,
}

/// What a worker takes from the other hosts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WorkerShare {
    /// Identifies the worker for as long as it runs, whichever hosts come and go.
    pub key: u64,
    /// The keys of the workers that divide the controllers among themselves: those of its stage in its zone.
    /// A `tool` worker without a slot is not among them.
    pub peer_keys: Vec<u64>,
    /// The controllers to serve, or `None` if this process does not follow membership.
    pub controllers: Option<Vec<Member>>,
    /// For `tool`: its part of the claims system's concurrency limit.
    pub slot_count: Option<u32>,
}

impl Topology {
    /// Counts the nodes of `kind`, in `zone` or in all zones.
    pub fn count_nodes(&self, kind: NodeKind, zone: Option<u32>) -> u32 {
        let hosts = (self.hosts.iter()).filter(|host| zone.is_none_or(|zone| host.zone == zone));
        hosts.map(|host| host.count_nodes(kind)).sum()
    }

    /// Lists the controllers that each host announces or, until it does, that the file gives it.
    pub fn list_served_controllers(&self) -> Vec<Member> {
        let hosts = (self.hosts.iter()).filter(|host| host.get_state() != Some(HostState::Left));
        let topology = Self {
            hosts: hosts
                .map(|host| {
                    host.get_record()
                        .map_or_else(|| host.clone(), HostRecord::to_host)
                })
                .collect(),
            advertise: self.advertise.clone(),
        };
        let controllers = topology.iter_selected_nodes(|kind| kind == NodeKind::Controller);
        controllers
            .map(|node| topology.build_member(&node))
            .collect()
    }

    fn index_hosts(&self) -> BTreeMap<&str, &Host> {
        self.hosts
            .iter()
            .map(|host| (host.name.as_str(), host))
            .collect()
    }
}

impl ClusterConfig {
    /// Returns the share of `node`.
    pub fn compute_share(&self, node: &NodeSpec) -> Share {
        let count_peers = |topology: &Topology| match node.kind {
            NodeKind::Log { .. } => topology.list_log_groups().len().max(1) as u32,
            kind => {
                let hosts = topology.hosts.iter().filter(|host| !host.is_leaving());
                hosts.map(|host| host.count_nodes(kind)).sum::<u32>().max(1)
            }
        };
        let host = self.topology.find_host(&node.host);
        let rated_call_count = match host.and_then(|host| Some((host, host.get_pool_record()?))) {
            // Each call is logged in every zone.
            Some((_, record)) if node.is_assigned => {
                (record.rated_call_count * ZONE_COUNT).div_ceil(record.log_replica_count.max(1))
            }
            Some((host, record)) => record
                .rated_call_count
                .div_ceil(host.count_nodes(node.kind).max(1)),
            None => self
                .settings
                .calls
                .div_ceil(count_peers(self.get_file_topology())),
        };
        Share {
            peer_count: count_peers(&self.topology),
            rated_call_count,
        }
    }

    /// Returns the calls that the controllers of `host` are rated for.
    pub(crate) fn compute_host_rating(&self, host: &Host) -> u32 {
        match &host.presence {
            _ if host.controllers == 0 => 0,
            Presence::Discovered(record) => record.rated_call_count,
            _ => {
                let controller_count = self
                    .get_file_topology()
                    .count_nodes(NodeKind::Controller, None);
                (u64::from(self.settings.calls) * u64::from(host.controllers))
                    .div_ceil(controller_count.max(1).into()) as u32
            }
        }
    }

    /// Returns the cluster's rating: the sum over the hosts that neither leave nor have left.
    pub fn compute_rating(&self) -> u32 {
        if self.settings.pools.is_empty() {
            return self.settings.calls;
        }
        let hosts = self.topology.hosts.iter().filter(|host| !host.is_leaving());
        hosts.map(|host| self.compute_host_rating(host)).sum()
    }

    /// Returns the part of the claims system's concurrency limit that belongs to the `tool` worker `node`.
    ///
    /// Hosts negotiate their parts only if there are pools. Otherwise the file fixes the number of workers.
    pub fn count_tool_slots(&self, node: &NodeSpec) -> u32 {
        self.count_host_tool_slots(self.topology.find_host(&node.host), node.index)
    }

    fn count_host_tool_slots(&self, host: Option<&Host>, worker_index: u32) -> u32 {
        match host.and_then(|host| {
            Some((
                host.get_record()?.granted_slot_count?,
                host.count_nodes(TOOL).max(1),
            ))
        }) {
            Some((slot_count, worker_count)) => {
                slot_count / worker_count + u32::from(worker_index < slot_count % worker_count)
            }
            None => self.compute_fixed_tool_slots(),
        }
    }

    /// Returns an equal part of the claims system's concurrency limit for each `tool` worker, at least 1.
    pub fn compute_fixed_tool_slots(&self) -> u32 {
        (self.settings.get_claims_concurrency_limit()
            / self.topology.count_nodes(TOOL, None).max(1))
        .max(1)
    }

    /// Returns the share of the worker `node`.
    ///
    /// Others count a worker only while its host is up. It connects earlier and stays longer, so every
    /// controller keeps a worker of each stage.
    pub fn compute_worker_share(&self, node: &NodeSpec) -> WorkerShare {
        let hosts = self.topology.index_hosts();
        let get_state = |node: &NodeSpec| {
            hosts
                .get(node.host.as_str())
                .and_then(|host| host.get_state())
        };
        let count_slots = |node: &NodeSpec| {
            (node.kind == TOOL).then(|| {
                self.count_host_tool_slots(hosts.get(node.host.as_str()).copied(), node.index)
            })
        };
        let compute_key =
            |node: &NodeSpec| match hosts.get(node.host.as_str()).map(|host| &host.presence) {
                Some(Presence::Discovered(_)) => xxh3_64(node.name.as_bytes()),
                _ => node.index_in_zone.into(),
            };
        let is_peer = |peer: &NodeSpec| {
            let state = get_state(peer);
            peer.zone == node.zone
                && count_slots(peer) != Some(0)
                && (state == Some(HostState::Up)
                    || peer.host == node.host
                    || (state == Some(HostState::Joining) && state == get_state(node)))
        };
        let peers = self.topology.iter_selected_nodes(|kind| kind == node.kind);
        WorkerShare {
            key: compute_key(node),
            peer_keys: peers
                .filter(is_peer)
                .map(|peer| compute_key(&peer))
                .collect(),
            controllers: self
                .file_topology
                .is_some()
                .then(|| self.topology.list_served_controllers()),
            slot_count: count_slots(node),
        }
    }
}
