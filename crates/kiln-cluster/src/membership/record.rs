//! What a host announces, and the messages between supervisors.

use std::collections::BTreeMap;
use std::net::IpAddr;

use anyhow::{Result, ensure};
use kiln_protocol::node::Stage;

use crate::topology::{MAX_LOGS_PER_HOST, is_valid_name};
use crate::{Host, Presence};

/// Where a host is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, prost::Enumeration)]
pub enum HostState {
    /// Its workers are starting.
    Joining = 0,
    /// It serves calls.
    Up = 1,
    /// It has received SIGTERM, and drains.
    Leaving = 2,
    /// It has drained and exited.
    Left = 3,
    /// It is unreachable without having left. No host announces this about itself.
    Down = 4,
}

impl HostState {
    /// Every state.
    pub const ALL: [Self; 5] = [
        Self::Joining,
        Self::Up,
        Self::Leaving,
        Self::Left,
        Self::Down,
    ];

    /// Returns whether the host's supervisor runs.
    pub fn is_running(self) -> bool {
        self <= Self::Leaving
    }

    /// Returns the name in output and metrics.
    pub fn get_name(self) -> &'static str {
        ["joining", "up", "leaving", "left", "down"][self as usize]
    }
}

/// What a host announces about itself.
#[derive(Clone, PartialEq, prost::Message)]
#[allow(missing_docs)]
pub struct HostRecord {
    #[prost(string, tag = "1")]
    pub name: String,
    /// Random, and stored on the host's disk.
    #[prost(fixed64, tag = "2")]
    pub id: u64,
    /// Rises with each change.
    #[prost(uint64, tag = "3")]
    pub version: u64,
    /// Only orders the candidates for hubs and for slots.
    #[prost(uint64, tag = "4")]
    pub start_unix_ms: u64,
    #[prost(enumeration = "HostState", tag = "5")]
    pub state: i32,
    #[prost(string, optional, tag = "6")]
    pub pool: Option<String>,
    #[prost(uint32, tag = "7")]
    pub zone: u32,
    #[prost(string, tag = "8")]
    pub address: String,
    #[prost(uint32, tag = "9")]
    pub first_port: u32,
    #[prost(string, optional, tag = "10")]
    pub public_ip: Option<String>,
    /// The host's budget.
    #[prost(uint32, tag = "11")]
    pub rated_call_count: u32,
    #[prost(uint32, tag = "12")]
    pub gateway_count: u32,
    #[prost(uint32, tag = "13")]
    pub controller_count: u32,
    /// By [`Stage`].
    #[prost(btree_map = "int32, uint32", tag = "14")]
    pub worker_counts: BTreeMap<i32, u32>,
    #[prost(bool, tag = "15")]
    pub has_console: bool,
    #[prost(uint32, repeated, tag = "16")]
    pub declared_groups: Vec<u32>,
    /// The pool's `log_replicas`.
    #[prost(uint32, tag = "17")]
    pub log_replica_count: u32,
    /// The group of each replica that the host runs for its pool, by the index of its ports.
    #[prost(btree_map = "uint32, uint32", tag = "18")]
    pub assigned_replicas: BTreeMap<u32, u32>,
    /// The approximate call count of each gateway that takes new calls, by its index.
    #[prost(btree_map = "uint32, uint32", tag = "25")]
    pub ready_gateways: BTreeMap<u32, u32>,
    /// The part of the claims system's concurrency limit that the host uses or asks for.
    #[prost(uint32, tag = "20")]
    pub reserved_slot_count: u32,
    /// The part that its `tool` workers may use. It is absent in a cluster without pools.
    #[prost(uint32, optional, tag = "21")]
    pub granted_slot_count: Option<u32>,
    /// A hash of the shared settings.
    #[prost(fixed32, tag = "22")]
    pub settings_digest: u32,
    /// Its supervisor accepts other supervisors' connections.
    #[prost(bool, tag = "23")]
    pub is_listening: bool,
    #[prost(bool, tag = "24")]
    pub has_claims_server: bool,
}

impl HostRecord {
    pub(crate) fn from_host(host: &Host) -> Self {
        Self {
            name: host.name.clone(),
            zone: host.zone,
            address: host.address.clone(),
            first_port: host.first_port.into(),
            public_ip: host.public_ip.map(|ip| ip.to_string()),
            gateway_count: host.gateways.into(),
            controller_count: host.controllers.into(),
            worker_counts: (host.workers.iter())
                .map(|(&stage, &count)| (stage.into(), count))
                .collect(),
            has_console: host.console,
            has_claims_server: host.claims_server,
            declared_groups: host.log_groups.iter().map(|&group| group.into()).collect(),
            ..Self::default()
        }
    }

    /// Returns the host as a process sees it whose file does not list it.
    pub fn to_host(&self) -> Host {
        let narrow = |value: u32| value.try_into().unwrap_or(u16::MAX);
        Host {
            name: self.name.clone(),
            address: self.address.clone(),
            public_ip: self.parse_public_ip(),
            zone: self.zone,
            first_port: narrow(self.first_port),
            gateways: narrow(self.gateway_count),
            controllers: narrow(self.controller_count),
            log_groups: self.declared_groups.iter().copied().map(narrow).collect(),
            claims_server: self.has_claims_server,
            console: self.has_console,
            workers: (self.worker_counts.iter())
                .filter_map(|(&stage, &count)| Some((Stage::try_from(stage).ok()?, count)))
                .collect(),
            presence: Presence::Discovered(self.clone()),
        }
    }

    /// Returns the record of this host once it has been removed from the file.
    pub fn without_nodes(self) -> Self {
        Self {
            name: self.name,
            zone: self.zone,
            address: self.address,
            first_port: self.first_port,
            ..Self::default()
        }
    }

    pub(crate) fn parse_public_ip(&self) -> Option<IpAddr> {
        self.public_ip.as_ref()?.parse().ok()
    }

    pub(super) fn get_membership_address(&self) -> String {
        let port = self.first_port as u16 + crate::topology::MEMBERSHIP_PORT_OFFSET;
        crate::topology::format_address(&self.address, port)
    }

    pub(super) fn count_tool_workers(&self) -> u32 {
        self.worker_counts
            .get(&Stage::Tool.into())
            .copied()
            .unwrap_or(0)
    }

    pub(super) fn validate(&self) -> Result<()> {
        self.to_host().validate()?;
        ensure!(
            self.pool.as_deref().is_none_or(is_valid_name),
            "invalid pool name"
        );
        ensure!(
            (self.assigned_replicas.iter()).all(|(&index, &group)| index
                < MAX_LOGS_PER_HOST.into()
                && group <= u16::MAX.into()),
            "invalid log replica"
        );
        Ok(())
    }
}

/// The file through which a supervisor tells its nodes about the hosts.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct HostList {
    #[prost(message, repeated, tag = "1")]
    pub hosts: Vec<HostRecord>,
}

/// The calls of some controllers.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct NodeLoad {
    /// The calls in progress.
    #[prost(uint32, tag = "1")]
    pub active_call_count: u32,
    /// The calls that they have refused recently.
    #[prost(uint32, tag = "2")]
    pub refused_call_count: u32,
}

impl std::iter::Sum for NodeLoad {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        loads.fold(Self::default(), |sum, load| Self {
            active_call_count: sum.active_call_count.saturating_add(load.active_call_count),
            refused_call_count: sum
                .refused_call_count
                .saturating_add(load.refused_call_count),
        })
    }
}

/// From a host to a hub, every second and at each change.
#[derive(Clone, PartialEq, prost::Message)]
pub(super) struct Heartbeat {
    /// Present if it has changed.
    #[prost(message, optional, tag = "1")]
    pub record: Option<HostRecord>,
    #[prost(message, required, tag = "2")]
    pub load: NodeLoad,
}

/// How the sender of a [`Report`] knows that a host runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub(super) enum Contact {
    None = 0,
    /// One of the sender's hubs has its heartbeats.
    Indirect = 1,
    /// The sender has its heartbeats, or is the host.
    Direct = 2,
}

#[derive(Clone, PartialEq, prost::Message)]
pub(super) struct Report {
    #[prost(message, required, tag = "1")]
    pub record: HostRecord,
    #[prost(enumeration = "Contact", tag = "2")]
    pub contact: i32,
    /// For how long the host has been unreachable.
    #[prost(uint64, tag = "3")]
    pub unreachable_ms: u64,
}

/// From a hub, every second and at each change. The first on a connection reports every host, and the others the changes.
#[derive(Clone, PartialEq, prost::Message)]
pub(super) struct Update {
    #[prost(message, repeated, tag = "1")]
    pub reports: Vec<Report>,
    /// The sum over the hosts whose heartbeats the hub has.
    #[prost(message, required, tag = "2")]
    pub load: NodeLoad,
    /// Only in the first: a hash of each shared top-level key of the hub's file.
    #[prost(btree_map = "string, fixed32", tag = "3")]
    pub setting_digests: BTreeMap<String, u32>,
}

impl Update {
    /// Returns the valid records, with the state [`HostState::Down`] for hosts that have failed.
    pub fn list_records(&self) -> Vec<HostRecord> {
        let reports = self
            .reports
            .iter()
            .filter(|report| report.record.validate().is_ok());
        reports
            .map(|report| mark_if_down(&report.record, report.unreachable_ms == 0))
            .collect()
    }
}

pub(super) fn mark_if_down(record: &HostRecord, is_reachable: bool) -> HostRecord {
    let mut record = record.clone();
    if !is_reachable && record.state() != HostState::Left {
        record.set_state(HostState::Down);
    }
    record
}
