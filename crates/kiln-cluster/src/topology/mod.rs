//! Which hosts exist, and the nodes that they run. Only this module reads the list of hosts to answer
//! a question about the whole cluster.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, ensure};
use kiln_protocol::node::Member;
use serde::{Deserialize, Serialize};

pub use self::host::Host;
pub(crate) use self::host::{
    MAX_CONTROLLERS_PER_HOST, MAX_GATEWAYS_PER_HOST, MAX_LOGS_PER_HOST, PORTS_PER_HOST,
    RESERVATION_PORT_OFFSET, get_default_first_port,
};
pub(crate) use self::node::get_listen_ip;
pub use self::node::{NodeKind, NodeSpec, Port};
pub use self::share::Share;

mod host;
mod node;
mod share;

/// The hosts of a cluster file.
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
        let mut counts = BTreeMap::<(u32, NodeKind), u32>::new();
        let hosts = self.hosts.iter();
        let nodes = hosts.flat_map(|host| host.iter_nodes().map(move |node| (host, node)));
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
        let members = self.iter_nodes().filter(|node| node.kind.is_member());
        members.map(|node| self.build_member(&node)).collect()
    }

    /// Lists the log groups in ascending order.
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

    pub(crate) fn validate(&self) -> Result<()> {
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
            self.hosts.iter().any(|host| host.controllers > 0),
            "`host.controllers`: the cluster has no controller"
        );
        ensure!(
            !replica_zones.is_empty(),
            "`host.log_groups`: the cluster has no log group"
        );
        for (group, mut zones) in replica_zones {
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
