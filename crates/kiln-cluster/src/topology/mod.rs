//! Which hosts exist, and the nodes that they run. Only this module reads the list of hosts to answer
//! a question about the whole cluster.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, ensure};
use kiln_protocol::node::{Member, Role};
use serde::{Deserialize, Serialize};

pub use self::host::{Host, Presence};
pub(crate) use self::host::{
    MAX_CONTROLLERS_PER_HOST, MAX_GATEWAYS_PER_HOST, MAX_LOGS_PER_HOST, MEMBERSHIP_PORT_OFFSET,
    PORTS_PER_HOST, RESERVATION_PORT_OFFSET, get_default_first_port, is_valid_name,
};
pub(crate) use self::node::format_address;
pub use self::node::{NodeKind, NodeSpec, Port};
pub use self::pool::{HostOptions, Pool};
pub(crate) use self::share::TOOL;
pub use self::share::{Share, WorkerShare};
use crate::membership::{HostRecord, HostState};

mod host;
mod node;
mod pool;
mod share;

/// The number of the first log group that pools form.
const FIRST_POOL_GROUP: u16 = 1024;

/// The hosts of a cluster: those of its file first, then those that have joined.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Topology {
    /// The `host:port` that reaches a node, by node name, where it differs from the listener's.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub advertise: BTreeMap<String, String>,
    /// The `[[host]]` tables.
    #[serde(rename = "host")]
    pub hosts: Vec<Host>,
}

impl Topology {
    /// Lists every process of the cluster, host by host.
    pub fn list_nodes(&self) -> Vec<NodeSpec> {
        self.iter_nodes().collect()
    }

    /// Like [`Self::list_nodes`], without the memory for thousands of workers.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeSpec> {
        self.iter_selected_nodes(|_| true)
    }

    /// Yields the nodes whose kind is selected, and builds no other node's name.
    pub fn iter_selected_nodes(
        &self,
        is_selected: impl Fn(NodeKind) -> bool,
    ) -> impl Iterator<Item = NodeSpec> {
        let mut counts = BTreeMap::<(u32, NodeKind), u32>::new();
        let hosts = self.hosts.iter();
        let nodes = hosts.flat_map(|host| host.iter_nodes().map(move |node| (host, node)));
        let nodes = nodes.filter(move |(_, (kind, ..))| is_selected(*kind));
        nodes.map(move |(host, (kind, index, port_offset))| {
            let role = if let NodeKind::Worker { stage } = kind {
                stage.name()
            } else {
                kind.command()
            };
            let count = counts.entry((host.zone, kind)).or_default();
            *count += 1;
            NodeSpec {
                name: format!("{role}-{}-{index}", host.name),
                kind,
                host: host.name.clone(),
                zone: host.zone,
                index,
                is_assigned: matches!(kind, NodeKind::Log { group } if !host.log_groups.contains(&group)),
                index_in_zone: *count - 1,
                host_address: host.address.clone(),
                public_ip: host.public_ip,
                first_port: host.first_port + port_offset,
            }
        })
    }

    /// Describes `node` as its peers see it.
    pub fn build_member(&self, node: &NodeSpec) -> Member {
        let address = match self.advertise.get(&node.name) {
            Some(address) => address.clone(),
            None if node.kind.is_member() => node.get_address(Port::Main),
            None => String::new(),
        };
        let log_group = if let NodeKind::Log { group } = node.kind {
            group.into()
        } else {
            0
        };
        Member {
            name: node.name.clone(),
            role: node.kind.role().into(),
            zone: node.zone,
            address,
            log_group,
            ..Member::default()
        }
    }

    /// Lists the gateways, controllers and log replicas, through which a node finds the cluster.
    pub fn list_seeds(&self) -> Vec<Member> {
        let is_absent = |host: &&Host| host.get_state().is_some_and(|state| !state.is_running());
        let absent_hosts =
            BTreeSet::from_iter(self.hosts.iter().filter(is_absent).map(|host| &host.name));
        // Readers and writers know a declared log group from the seeds, also while it is down.
        let is_seed = |node: &NodeSpec| {
            !absent_hosts.contains(&node.host)
                || (node.kind.role() == Role::Log && !node.is_assigned)
        };
        let members = self.iter_members().filter(is_seed);
        members.map(|node| self.build_member(&node)).collect()
    }

    /// Yields the gateways, controllers and log replicas.
    pub fn iter_members(&self) -> impl Iterator<Item = NodeSpec> {
        self.iter_selected_nodes(NodeKind::is_member)
    }

    /// Returns these hosts with what `records` say about them, and the other hosts of `records` that have not left.
    pub(crate) fn merge_records(&self, records: &[HostRecord]) -> Self {
        let mut records = BTreeMap::from_iter(records.iter().map(|record| (&record.name, record)));
        let mut topology = self.clone();
        for host in &mut topology.hosts {
            host.presence = match records.remove(&host.name) {
                Some(record) => {
                    host.public_ip = record.parse_public_ip().or(host.public_ip);
                    Presence::Declared(record.clone())
                }
                None => Presence::Unknown,
            };
        }
        let discovered = records
            .into_values()
            .filter(|record| record.state() != HostState::Left);
        topology.hosts.extend(discovered.map(HostRecord::to_host));
        topology
    }

    /// Lists the declared log groups in ascending order.
    pub fn list_log_groups(&self) -> BTreeSet<u16> {
        let groups = self.hosts.iter().flat_map(|host| &host.log_groups);
        groups.copied().collect()
    }

    /// Returns the host named `name`.
    pub fn find_host(&self, name: &str) -> Option<&Host> {
        self.hosts.iter().find(|host| host.name == name)
    }

    /// Returns a host that other machines can reach, unless the cluster runs on loopback.
    pub fn find_remote_host(&self) -> Option<&Host> {
        self.hosts.iter().find(|host| !host.is_loopback())
    }

    /// Returns the base URL of the stand-in claims server, if a host runs it.
    pub(crate) fn find_claims_server_url(&self) -> Option<String> {
        let server = (self.iter_nodes()).find(|node| node.kind == NodeKind::ClaimsServer)?;
        Some(format!("http://{}", server.get_address(Port::Main)))
    }

    pub(crate) fn validate(&self, pools: &BTreeMap<String, Pool>) -> Result<()> {
        let mut replica_zones = BTreeMap::<u16, Vec<u32>>::new();
        let mut names = BTreeSet::new();
        for (index, host) in self.hosts.iter().enumerate() {
            host.validate()
                .map_err(|error| anyhow!("`host[{index}].{error}"))?;
            ensure!(
                names.insert(&host.name),
                "`host[{index}].name`: {:?} is used twice",
                host.name
            );
            let overlaps = |other: &Host| {
                other.address == host.address
                    && other.has_listeners()
                    && other.first_port.abs_diff(host.first_port) < PORTS_PER_HOST
            };
            ensure!(
                !host.has_listeners() || !self.hosts[..index].iter().any(overlaps),
                "`host[{index}].first_port`: hosts with one address must be {PORTS_PER_HOST} ports apart"
            );
            host.log_groups
                .iter()
                .for_each(|group| replica_zones.entry(*group).or_default().push(host.zone));
        }
        ensure!(
            self.hosts.iter().any(|host| host.controllers > 0)
                || pools.values().any(|pool| pool.controllers > 0),
            "`host.controllers`: no host or pool has a controller"
        );
        ensure!(
            !replica_zones.is_empty() || pools.values().any(|pool| pool.log_replicas > 0),
            "`host.log_groups`: no host has a log group, and no pool has `log_replicas`"
        );
        for (group, mut zones) in replica_zones {
            ensure!(
                pools.is_empty() || group < FIRST_POOL_GROUP,
                "`host.log_groups`: group {group} is reserved, because the pools' groups start at {FIRST_POOL_GROUP}"
            );
            zones.sort_unstable();
            ensure!(
                zones == [0, 1, 2],
                "`host.log_groups`: group {group} has replicas in zones {zones:?}, expected one in each of 0, 1 and 2"
            );
        }
        let server_count = self.hosts.iter().filter(|host| host.claims_server).count();
        ensure!(
            server_count <= 1,
            "`host.claims_server`: set on {server_count} hosts, expected at most 1"
        );
        Ok(())
    }
}
