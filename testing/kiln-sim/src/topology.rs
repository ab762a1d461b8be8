//! The nodes of the simulated cluster.

use std::fmt;

use kiln_log::MAX_REPLICAS_PER_HOST;
use kiln_protocol::ZONE_COUNT;
use kiln_protocol::node::{Member, Role, Stage};

use crate::log_pool::list_host_nodes;

/// The length of [`NodeKind::list_all`].
const FIXED_NODE_COUNT: usize = 2 + (3 + Stage::ALL.len()) * ZONE_COUNT as usize;

/// Identifies a simulated process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeKind {
    /// All callers, and their ingest client or carrier.
    Client,
    /// The claims system.
    Claims,
    /// The gateway of a zone.
    Gateway(u32),
    /// The controller of a zone.
    Controller(u32),
    /// The replica in a zone of the log group that the cluster file declares.
    Log(u32),
    /// A worker of a stage, by its index. The zones take turns, and only a benchmark has over one in each.
    Worker(Stage, u32),
    /// The supervisor of a pool's log host.
    LogHost(u32),
    /// The replica that such a host runs on the ports with this index.
    PoolReplica(u32, u16),
}

impl NodeKind {
    /// Lists every node outside the pool of log hosts, in the order of [`Self::index`].
    pub(crate) fn list_all() -> impl Iterator<Item = Self> {
        let zones = 0..ZONE_COUNT;
        let workers = Stage::ALL
            .into_iter()
            .flat_map(|stage| (0..ZONE_COUNT).map(move |zone| Self::Worker(stage, zone)));
        [Self::Client, Self::Claims]
            .into_iter()
            .chain(zones.clone().map(Self::Gateway))
            .chain(zones.clone().map(Self::Controller))
            .chain(zones.map(Self::Log))
            .chain(workers)
    }

    /// Like [`Self::list_all`], followed by the nodes of `host_count` pool hosts.
    pub(crate) fn list_with_pool(host_count: u32) -> impl Iterator<Item = Self> {
        Self::list_all().chain((0..host_count).flat_map(list_host_nodes))
    }

    pub(crate) fn index(self) -> usize {
        let (row, zone) = match self {
            Self::Client => return 0,
            Self::Claims => return 1,
            Self::Gateway(index) => return 2 + index as usize,
            Self::LogHost(host) => return Self::PoolReplica(host, MAX_REPLICAS_PER_HOST).index(),
            Self::PoolReplica(host, index) => {
                return FIXED_NODE_COUNT
                    + host as usize * usize::from(MAX_REPLICAS_PER_HOST + 1)
                    + usize::from(index);
            }
            Self::Worker(stage, index @ ZONE_COUNT..) => {
                let row = (index - ZONE_COUNT) as usize;
                return FIXED_NODE_COUNT + row * Stage::ALL.len() + stage as usize;
            }
            Self::Controller(zone) => (0, zone),
            Self::Log(zone) => (1, zone),
            Self::Worker(stage, zone) => (2 + stage as u32, zone),
        };
        (2 + ZONE_COUNT + row * ZONE_COUNT + zone) as usize
    }

    /// Violations are defined on the clocks of the ingest clients, so those run at the true rate.
    pub(crate) fn has_skewed_clock(self) -> bool {
        !matches!(self, Self::Client | Self::Gateway(_))
    }

    /// The node's zone, or `None` outside the cluster.
    pub(crate) fn zone(self) -> Option<u32> {
        match self {
            Self::Client | Self::Claims => None,
            Self::LogHost(host) | Self::PoolReplica(host, _) => Some(host % ZONE_COUNT),
            Self::Gateway(zone) | Self::Controller(zone) | Self::Log(zone) => Some(zone),
            Self::Worker(_, index) => Some(index % ZONE_COUNT),
        }
    }

    /// Builds the node's membership entry, whose address is its name.
    pub(crate) fn build_member(self) -> Member {
        let role = match self {
            Self::Client | Self::Claims | Self::LogHost(_) => Role::Client,
            Self::Gateway(_) => Role::Gateway,
            Self::Controller(_) => Role::Controller,
            Self::Log(_) | Self::PoolReplica(..) => Role::Log,
            Self::Worker(..) => Role::Worker,
        };
        Member {
            name: self.to_string(),
            address: self.to_string(),
            role: role.into(),
            zone: self.zone().unwrap_or(0),
            ..Default::default()
        }
    }
}

impl fmt::Display for NodeKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Client => write!(formatter, "client"),
            Self::Claims => write!(formatter, "claims"),
            Self::Gateway(index) => write!(formatter, "gateway-{index}"),
            Self::Controller(zone) => write!(formatter, "controller-{zone}"),
            Self::Log(zone) => write!(formatter, "log-{zone}"),
            Self::LogHost(host) => write!(formatter, "host-{host}"),
            Self::PoolReplica(host, index) => write!(formatter, "log-{host}.{index}"),
            Self::Worker(stage, index) => write!(formatter, "{}-{index}", stage.name()),
        }
    }
}
