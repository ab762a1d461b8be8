//! The nodes of the simulated cluster.

use std::fmt;

use kiln_protocol::ZONE_COUNT;
use kiln_protocol::node::{Member, Role, Stage};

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
    /// The replica in a zone of the only log group.
    Log(u32),
    /// The worker of a stage in a zone.
    Worker(Stage, u32),
}

impl NodeKind {
    /// Lists every node, in the order of [`Self::index`].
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

    pub(crate) fn index(self) -> usize {
        let (row, zone) = match self {
            Self::Client => return 0,
            Self::Claims => return 1,
            Self::Gateway(index) => return 2 + index as usize,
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
            Self::Gateway(zone)
            | Self::Controller(zone)
            | Self::Log(zone)
            | Self::Worker(_, zone) => Some(zone),
        }
    }

    /// Builds the node's membership entry, whose address is its name.
    pub(crate) fn build_member(self) -> Member {
        let role = match self {
            Self::Client | Self::Claims => Role::Client,
            Self::Gateway(_) => Role::Gateway,
            Self::Controller(_) => Role::Controller,
            Self::Log(_) => Role::Log,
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
            Self::Worker(stage, zone) => write!(formatter, "{}-{zone}", stage.name()),
        }
    }
}
