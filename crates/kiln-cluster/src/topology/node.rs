//! One process of a cluster, and its addresses.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use kiln_protocol::node::{Role, Stage};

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
    /// The index in its name.
    pub index: u32,
    /// It is a log replica of a pool's host, which runs for as long as its group is assigned to the host.
    pub is_assigned: bool,
    /// Its index among the zone's nodes of the same kind.
    pub index_in_zone: u32,
    /// The address of its host.
    pub host_address: String,
    /// The address at which carriers reach its host, if that is translated.
    pub public_ip: Option<IpAddr>,
    pub(super) first_port: u16,
}

impl NodeSpec {
    /// Returns the `host:port` at which others reach `port`.
    pub fn get_address(&self, port: Port) -> String {
        format_address(&self.host_address, self.first_port + port as u16)
    }

    /// Returns the `host:port` at which carriers reach `port`.
    pub fn get_public_address(&self, port: Port) -> String {
        match self.public_ip {
            Some(ip) => SocketAddr::new(ip, self.first_port + port as u16).to_string(),
            None => self.get_address(port),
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

pub(crate) fn format_address(host: &str, port: u16) -> String {
    match host.parse() {
        Ok(ip) => SocketAddr::new(ip, port).to_string(),
        Err(_) => format!("{host}:{port}"),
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
