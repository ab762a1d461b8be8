//! One machine: its nodes and their ports.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use anyhow::{Result, ensure};
use kiln_protocol::ZONE_COUNT;
use kiln_protocol::node::{Role, Stage};
use serde::{Deserialize, Serialize};

use super::node::{NodeKind, format_address, get_listen_ip};
use crate::membership::{HostRecord, HostState};

// Each role has a fixed range in a host's ports, so adding a node moves no other node.
pub(crate) const PORTS_PER_HOST: u16 = 100;
pub(crate) const MAX_CONTROLLERS_PER_HOST: u16 = 10;
pub(crate) const MAX_LOGS_PER_HOST: u16 = 8;
pub(crate) const MAX_GATEWAYS_PER_HOST: u16 = 12;
const LOG_PORT_OFFSET: u16 = 20;
const CLAIMS_PORT_OFFSET: u16 = 36;
const CONSOLE_PORT_OFFSET: u16 = 37;
pub(crate) const MEMBERSHIP_PORT_OFFSET: u16 = 38;
/// Also the supervisor's HTTP port.
pub(crate) const RESERVATION_PORT_OFFSET: u16 = 39;
const GATEWAY_PORT_OFFSET: u16 = 40;
const MAX_WORKERS_PER_STAGE: u32 = 10_000;

/// One machine and its share of the nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Host {
    pub name: String,
    pub address: String,
    pub public_ip: Option<IpAddr>,
    pub zone: u32,
    #[serde(default = "get_default_first_port")]
    pub first_port: u16,
    #[serde(default)]
    pub gateways: u16,
    #[serde(default)]
    pub controllers: u16,
    #[serde(default)]
    pub log_groups: Vec<u16>,
    #[serde(default)]
    pub claims_server: bool,
    #[serde(default)]
    pub console: bool,
    #[serde(default)]
    pub workers: BTreeMap<Stage, u32>,
    /// What membership knows about it.
    #[serde(skip)]
    pub presence: Presence,
}

/// What membership knows about a host.
#[derive(Clone, Debug, Default)]
pub enum Presence {
    /// It is in the file, and this process does not follow membership.
    #[default]
    Assumed,
    /// It is in the file, and has not been heard from. An earlier release may run it.
    Unknown,
    /// It is in the file, which defines its nodes, and has announced itself.
    Declared(HostRecord),
    /// It is not in the file.
    Discovered(HostRecord),
}

pub(crate) const fn get_default_first_port() -> u16 {
    7000
}

impl Host {
    /// Returns whether only this machine can reach the host's address.
    pub fn is_loopback(&self) -> bool {
        get_listen_ip(&self.address).is_loopback()
    }

    /// Returns what the host has announced.
    pub fn get_record(&self) -> Option<&HostRecord> {
        match &self.presence {
            Presence::Assumed | Presence::Unknown => None,
            Presence::Declared(record) | Presence::Discovered(record) => Some(record),
        }
    }

    /// Returns the host's state, or `None` if it is unknown.
    pub fn get_state(&self) -> Option<HostState> {
        match self.presence {
            Presence::Assumed => Some(HostState::Up),
            _ => self.get_record().map(HostRecord::state),
        }
    }

    /// Returns whether the host drains or has left.
    pub(crate) fn is_leaving(&self) -> bool {
        matches!(self.get_state(), Some(HostState::Leaving | HostState::Left))
    }

    /// Returns what the host has announced, if it belongs to a pool.
    pub fn get_pool_record(&self) -> Option<&HostRecord> {
        self.get_record().filter(|record| record.pool.is_some())
    }

    /// Returns the `host:port` at which other supervisors reach this host's.
    pub(crate) fn get_membership_address(&self) -> String {
        format_address(&self.address, self.first_port + MEMBERSHIP_PORT_OFFSET)
    }

    /// Returns the `host:port` of the supervisor's HTTP endpoint.
    pub fn get_http_address(&self) -> String {
        format_address(&self.address, self.first_port + RESERVATION_PORT_OFFSET)
    }

    pub(crate) fn get_listen_address(&self, port_offset: u16) -> SocketAddr {
        SocketAddr::new(get_listen_ip(&self.address), self.first_port + port_offset)
    }

    /// Returns whether the host accepts connections. One with only workers needs no port and no node certificate.
    pub fn has_listeners(&self) -> bool {
        self.get_record()
            .is_some_and(|record| record.log_replica_count > 0)
            || self.has_listening_nodes()
    }

    fn has_listening_nodes(&self) -> bool {
        self.iter_nodes()
            .any(|(kind, ..)| kind.role() != Role::Worker)
    }

    pub(crate) fn count_nodes(&self, kind: NodeKind) -> u32 {
        match kind {
            NodeKind::ClaimsServer => self.claims_server.into(),
            NodeKind::Log { group } => self.log_groups.contains(&group).into(),
            NodeKind::Worker { stage } => self.workers.get(&stage).copied().unwrap_or(0),
            NodeKind::Controller => self.controllers.into(),
            NodeKind::Gateway => self.gateways.into(),
            NodeKind::Console => self.console.into(),
        }
    }

    /// Yields each node's kind, the index in its name and its port offset.
    pub(super) fn iter_nodes(&self) -> impl Iterator<Item = (NodeKind, u32, u16)> {
        let assigned = self
            .get_record()
            .into_iter()
            .flat_map(|record| &record.assigned_replicas);
        let assigned = assigned.map(|(&index, &group)| (index as u16, group as u16));
        let logs = (0..)
            .zip(self.log_groups.iter().copied())
            .chain(assigned)
            .map(|(index, group)| {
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

    /// An error starts with the key's name and its closing backtick.
    pub(crate) fn validate(&self) -> Result<()> {
        ensure!(
            is_valid_name(&self.name),
            "name`: {:?} must consist of letters, digits, `-`, `_` and `.`",
            self.name
        );
        ensure!(
            is_valid_name(&self.address) || self.address.parse::<IpAddr>().is_ok(),
            "address`: {:?} is not an IP address or a host name",
            self.address
        );
        ensure!(
            self.zone < ZONE_COUNT,
            "zone`: {} is not 0, 1 or 2",
            self.zone
        );
        ensure!(
            (1..=u16::MAX - PORTS_PER_HOST).contains(&self.first_port),
            "first_port`: {PORTS_PER_HOST} ports from {} are not all valid",
            self.first_port
        );
        ensure!(
            self.controllers <= MAX_CONTROLLERS_PER_HOST,
            "controllers`: {} exceeds the limit of {MAX_CONTROLLERS_PER_HOST}",
            self.controllers
        );
        ensure!(
            self.gateways <= MAX_GATEWAYS_PER_HOST,
            "gateways`: {} exceeds the limit of {MAX_GATEWAYS_PER_HOST}",
            self.gateways
        );
        ensure!(
            self.log_groups.len() <= MAX_LOGS_PER_HOST.into(),
            "log_groups`: more than {MAX_LOGS_PER_HOST} groups"
        );
        ensure!(
            self.workers
                .values()
                .all(|count| *count <= MAX_WORKERS_PER_STAGE),
            "workers`: more than {MAX_WORKERS_PER_STAGE} of one stage"
        );
        Ok(())
    }
}

pub(crate) fn is_valid_name(name: &str) -> bool {
    !name.is_empty()
        && (name.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}
