//! Expands the hosts of a cluster file into named nodes with addresses.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use kiln_net::{ClusterAccess, Tls};
use kiln_protocol::node::{Member, Role, Stage};

use crate::{ClusterConfig, Host};

// Each role has a fixed range in a host's ports, so adding a node moves no other node.
pub(crate) const PORTS_PER_HOST: u16 = 100;
pub(crate) const MAX_CONTROLLERS_PER_HOST: u16 = 10;
pub(crate) const MAX_LOGS_PER_HOST: u16 = 8;
pub(crate) const MAX_GATEWAYS_PER_HOST: u16 = 12;
const LOG_PORT_OFFSET: u16 = 20;
const CLAIMS_PORT_OFFSET: u16 = 36;
const CONSOLE_PORT_OFFSET: u16 = 37;
pub(crate) const RESERVATION_PORT_OFFSET: u16 = 39;
const GATEWAY_PORT_OFFSET: u16 = 40;

/// What a process runs. Nodes start in this order and stop in the reverse order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub enum NodeKind {
    ClaimsServer,
    Log { group: u16 },
    Worker { stage: Stage },
    Controller,
    Gateway,
    Console,
}

impl NodeKind {
    /// The `kiln` subcommand that runs the node, which is also its role's name.
    pub fn command(self) -> &'static str {
        match self {
            Self::ClaimsServer => "claims-server",
            Self::Console => "console",
            _ => self.role().name(),
        }
    }

    /// The node's role in the cluster protocols.
    pub fn role(self) -> Role {
        match self {
            Self::Log { .. } => Role::Log,
            Self::Worker { .. } => Role::Worker,
            Self::Controller => Role::Controller,
            Self::Gateway => Role::Gateway,
            Self::ClaimsServer | Self::Console => Role::Client,
        }
    }

    /// Returns whether the node gossips and reports its status.
    pub fn is_member(self) -> bool {
        matches!(self, Self::Log { .. } | Self::Controller | Self::Gateway)
    }
}

/// One of a node's consecutive ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Port {
    /// The cluster protocols, or HTTP for the claims server and the console.
    Main,
    /// Metrics, health and readiness of a member.
    Metrics,
    /// A gateway's Twilio webhook and media streams.
    Twilio,
    /// A gateway's SIP over UDP and TCP.
    Sip,
    /// A gateway's SIP over TLS.
    SipTls,
}

/// One process of the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeSpec {
    /// `ROLE-HOST-INDEX`. A worker's role is its stage, and a log replica's index is its group.
    pub name: String,
    /// What the process runs.
    pub kind: NodeKind,
    /// The name of its host.
    pub host: String,
    /// The zone of its host.
    pub zone: u32,
    /// Its index among the zone's nodes of the same kind.
    pub index_in_zone: u32,
    /// The address of its host.
    pub host_address: String,
    first_port: u16,
}

impl NodeSpec {
    /// Returns the `host:port` at which others reach `port`.
    pub fn get_address(&self, port: Port) -> String {
        let port = self.first_port + port as u16;
        match self.host_address.parse() {
            Ok(ip) => SocketAddr::new(ip, port).to_string(),
            Err(_) => format!("{}:{port}", self.host_address),
        }
    }

    /// Returns the address that the node binds for `port`.
    pub fn get_listen_address(&self, port: Port) -> SocketAddr {
        SocketAddr::new(
            get_listen_ip(&self.host_address),
            self.first_port + port as u16,
        )
    }
}

/// A host that is given by name listens on all IPv4 interfaces.
pub(crate) fn get_listen_ip(address: &str) -> IpAddr {
    let named = if address == "localhost" {
        Ipv4Addr::LOCALHOST
    } else {
        Ipv4Addr::UNSPECIFIED
    };
    address.parse().unwrap_or(named.into())
}

impl Host {
    /// Returns whether only this machine can reach the host's address.
    pub fn is_loopback(&self) -> bool {
        get_listen_ip(&self.address).is_loopback()
    }

    pub(crate) fn has_listeners(&self) -> bool {
        self.iter_nodes()
            .any(|(kind, ..)| kind.role() != Role::Worker)
    }

    /// Yields each node's kind, the index in its name and its port offset.
    fn iter_nodes(&self) -> impl Iterator<Item = (NodeKind, u32, u16)> {
        let logs = (0..).zip(&self.log_groups).map(|(index, &group)| {
            (
                NodeKind::Log { group },
                group.into(),
                LOG_PORT_OFFSET + 2 * index,
            )
        });
        let controllers =
            (0..self.controllers).map(|index| (NodeKind::Controller, index.into(), 2 * index));
        let gateways = (0..self.gateways).map(|index| {
            (
                NodeKind::Gateway,
                index.into(),
                GATEWAY_PORT_OFFSET + 5 * index,
            )
        });
        let workers = self.workers.iter().flat_map(|(&stage, &count)| {
            (0..count).map(move |index| (NodeKind::Worker { stage }, index, 0))
        });
        let claims_server =
            self.claims_server
                .then_some((NodeKind::ClaimsServer, 0, CLAIMS_PORT_OFFSET));
        let console = self
            .console
            .then_some((NodeKind::Console, 0, CONSOLE_PORT_OFFSET));
        logs.chain(controllers)
            .chain(gateways)
            .chain(claims_server)
            .chain(console)
            .chain(workers)
    }
}

impl ClusterConfig {
    /// Lists every process of the cluster, host by host.
    pub fn list_nodes(&self) -> Vec<NodeSpec> {
        self.iter_nodes().collect()
    }

    /// Like [`Self::list_nodes`], without the memory for thousands of workers.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeSpec> {
        let mut counts = BTreeMap::<(u32, NodeKind), u32>::new();
        let hosts = self.file.hosts.iter();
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
                first_port: host.first_port + port_offset,
            }
        })
    }

    /// Describes `node` as its peers see it.
    pub fn build_member(&self, node: &NodeSpec) -> Member {
        let address = match self.file.advertise.get(&node.name) {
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

    /// Loads the seed addresses, the cluster's id and the TLS credentials.
    pub fn load_access(&self) -> Result<ClusterAccess> {
        let seeds = self
            .iter_nodes()
            .filter(|node| node.kind.is_member())
            .map(|node| self.build_member(&node))
            .collect();
        let tls = self
            .file
            .tls_directory
            .as_deref()
            .map(|directory| Tls::load(&self.resolve_path(directory)));
        Ok(ClusterAccess {
            seeds,
            id: Some(self.load_cluster_id()?),
            tls: tls
                .transpose()
                .with_context(|| format!("{}: `tls_directory`", self.path.display()))?,
        })
    }

    /// Returns the claims system's base URL.
    pub fn get_claims_url(&self) -> Result<String> {
        let server = self
            .iter_nodes()
            .find(|node| node.kind == NodeKind::ClaimsServer);
        let server_url = server.map(|node| format!("http://{}", node.get_address(Port::Main)));
        let url = self.file.claims.url.clone().or(server_url);
        url.with_context(|| {
            format!(
                "{}: `claims.url`: required because no host has `claims_server = true`",
                self.path.display()
            )
        })
    }
}
