//! The `[[fault]]` table of a workload.

use std::ops::Range;
use std::time::Duration;

use kiln_check::GatewayFaultKind;
use kiln_cluster::{NodeKind, NodeSpec};
use kiln_protocol::ZONE_COUNT;
use kiln_protocol::node::Stage;
use serde::{Deserialize, Serialize};

/// One scheduled fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// Seconds from the start of the run.
    pub at_s: f64,
    /// The time until the fault is reverted.
    pub duration_s: f64,
    /// What happens.
    pub action: FaultAction,
    /// The role to which it happens.
    pub role: FaultRole,
    /// Required for Kiln's own roles.
    pub scope: Option<FaultScope>,
    /// The zone of any `scope` but `cluster`.
    pub zone: Option<u32>,
    /// The name of the trunk, for the role `trunk`.
    pub trunk: Option<String>,
    /// For `slow`.
    pub added_latency_ms: Option<u32>,
    /// For `starve`: the busy loops on each of the targets' cores.
    pub busy_loops: Option<u8>,
    /// For `starve`: the share of each core that the targets keep. It needs `chrt`, and root or `ulimit -e 20`.
    pub cpu_share: Option<f64>,
    /// For `starve`: first moves the targets to this many cores that nothing else uses.
    pub core_count: Option<std::num::NonZeroU8>,
    /// For `fill_disk`: the space that each target keeps.
    pub free_mib: Option<u32>,
    /// The share that remains of the CPU time, journal bytes or slots that the targets used in the last 5 s.
    /// Below 1, it declares a shortage, in which calls may be shed.
    pub capacity_share: Option<f64>,
    /// Hits only this share of a zone's or the cluster's processes, and declares a shortage.
    pub target_share: Option<f64>,
}

/// What happens to the target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    /// SIGKILL.
    Kill,
    /// SIGTERM. The node drains and restarts at once.
    Terminate,
    /// SIGSTOP. With `capacity_share`, a model stage and the scope `cluster`, it freezes only some workers.
    Pause,
    /// Cuts the targets off from everything else.
    Partition,
    /// Cuts off only what they send.
    PartitionOutbound,
    /// Cuts gateways off from the carrier.
    PartitionCarrier,
    /// Cuts `tool` workers off from the claims system.
    PartitionClaims,
    /// Kills, and restarts with an empty disk.
    WipeDisk,
    /// Kills, and restarts with the disk of 10 s earlier.
    RollbackDisk,
    /// Leaves `free_mib`. Every replica then has its own `tmpfs`, which needs root or `unshare -rm`.
    FillDisk,
    /// Delays each request, or each sync of `log`, by `added_latency_ms`. Carrier traffic is not delayed.
    Slow,
    /// Takes CPU time by `busy_loops`, `cpu_share` or `capacity_share`.
    Starve,
    /// Limits a replica's journal, but not the archive, to `capacity_share`.
    ThrottleDisk,
    /// Lowers every worker's slots to `capacity_share`, as a model server's limit does.
    LimitSlots,
    /// The `trunk` drops its calls and fails new ones, or every request to the `archive` fails.
    Disconnect,
}

/// The role of the target. `Worker` is every stage, and `All` every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum FaultRole {
    Gateway,
    Controller,
    Asr,
    TurnDetector,
    Reasoning,
    Tts,
    Log,
    Tool,
    Worker,
    All,
    Claims,
    Archive,
    Trunk,
}

/// How many processes are hit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultScope {
    /// The role's busiest process in `zone`.
    Process,
    /// That process's machine.
    Machine,
    /// All of `zone`.
    Zone,
    /// Every zone.
    Cluster,
}

impl FaultAction {
    /// Returns what the history check must know if a gateway is among the targets.
    pub(crate) fn get_gateway_fault_kind(self) -> Option<GatewayFaultKind> {
        match self {
            Self::Kill | Self::WipeDisk | Self::RollbackDisk => Some(GatewayFaultKind::Kill),
            Self::Pause => Some(GatewayFaultKind::Pause),
            Self::Partition | Self::PartitionOutbound | Self::PartitionCarrier => {
                Some(GatewayFaultKind::Partition)
            }
            _ => None,
        }
    }
}

impl FaultRole {
    /// Returns whether a node of `kind` has this role.
    pub fn includes_kind(self, kind: NodeKind) -> bool {
        let role = match kind {
            NodeKind::Gateway => Self::Gateway,
            NodeKind::Controller => Self::Controller,
            NodeKind::Log { .. } => Self::Log,
            NodeKind::Worker { stage: Stage::Asr } => Self::Asr,
            NodeKind::Worker {
                stage: Stage::TurnDetector,
            } => Self::TurnDetector,
            NodeKind::Worker {
                stage: Stage::Reasoning,
            } => Self::Reasoning,
            NodeKind::Worker { stage: Stage::Tts } => Self::Tts,
            NodeKind::Worker { stage: Stage::Tool } => Self::Tool,
            NodeKind::ClaimsServer => return self == Self::Claims,
            NodeKind::Console => return false,
        };
        self == role
            || self == Self::All
            || (self == Self::Worker && matches!(kind, NodeKind::Worker { .. }))
    }
}

impl Fault {
    /// Returns when the fault starts and ends, with its times multiplied by `duration_scale`.
    pub(crate) fn get_interval(&self, duration_scale: f64) -> Range<Duration> {
        let scale = |seconds: f64| Duration::from_secs_f64(seconds * duration_scale);
        scale(self.at_s)..scale(self.at_s + self.duration_s)
    }

    /// Checks the combination of keys. The error is the key and the cause.
    pub fn validate(&self) -> Result<(), (&'static str, &'static str)> {
        let is_trunk = self.role == FaultRole::Trunk;
        let is_internal = !matches!(
            self.role,
            FaultRole::Trunk | FaultRole::Claims | FaultRole::Archive
        );
        let is_starvation = self.action == FaultAction::Starve;
        let is_throttling = self.action == FaultAction::ThrottleDisk;
        let needs_capacity_share = is_throttling || self.action == FaultAction::LimitSlots;
        let is_valid_time = |seconds: f64| (0.0..1e7).contains(&seconds);
        let changes_disk = matches!(
            self.action,
            FaultAction::WipeDisk | FaultAction::RollbackDisk
        );
        let checks = [
            (
                is_valid_time(self.at_s),
                "at_s",
                "must be from 0 to 10,000,000",
            ),
            (
                is_valid_time(self.duration_s),
                "duration_s",
                "must be from 0 to 10,000,000",
            ),
            (
                self.scope.is_some() == is_internal,
                "scope",
                "is required for internal roles and allowed only for them",
            ),
            (
                self.zone.is_some() == (is_internal && self.scope != Some(FaultScope::Cluster)),
                "zone",
                "is required for the scopes `process`, `machine` and `zone`, and allowed only for them",
            ),
            (
                self.zone.is_none_or(|zone| zone < ZONE_COUNT),
                "zone",
                "must be 0, 1 or 2",
            ),
            (
                self.trunk.is_some() == is_trunk,
                "trunk",
                "is required for the role `trunk` and allowed only for it",
            ),
            (
                (self.action == FaultAction::Disconnect)
                    == (is_trunk || self.role == FaultRole::Archive),
                "action",
                "`disconnect` is the only action of the roles `trunk` and `archive`, and applies only to them",
            ),
            (
                self.action != FaultAction::PartitionCarrier
                    || self.role.includes_kind(NodeKind::Gateway),
                "role",
                "`partition_carrier` applies only to gateways",
            ),
            (
                self.action != FaultAction::PartitionClaims
                    || self
                        .role
                        .includes_kind(NodeKind::Worker { stage: Stage::Tool }),
                "role",
                "`partition_claims` applies only to `tool` workers",
            ),
            (
                self.action != FaultAction::FillDisk || self.role == FaultRole::Log,
                "role",
                "`fill_disk` applies only to the role `log`",
            ),
            (
                self.free_mib.is_some() == (self.action == FaultAction::FillDisk),
                "free_mib",
                "is required for the action `fill_disk` and allowed only for it",
            ),
            (
                u8::from(self.busy_loops.is_some())
                    + u8::from(self.cpu_share.is_some())
                    + u8::from(self.capacity_share.is_some() && is_starvation)
                    == u8::from(is_starvation),
                "action",
                "`starve` needs exactly one of `busy_loops`, `cpu_share` and `capacity_share`; no other action takes the first two",
            ),
            (
                is_starvation
                    || self.action == FaultAction::Pause
                    || self.capacity_share.is_some() == needs_capacity_share,
                "capacity_share",
                "is required for the actions `throttle_disk` and `limit_slots`, and allowed only for them, `starve` and `pause`",
            ),
            (
                !self.cuts_pool()
                    || self.scope == Some(FaultScope::Cluster)
                        && matches!(
                            self.role,
                            FaultRole::Asr
                                | FaultRole::TurnDetector
                                | FaultRole::Reasoning
                                | FaultRole::Tts
                        ),
                "role",
                "`limit_slots`, and `pause` with a `capacity_share`, need a model stage and the scope `cluster`",
            ),
            (
                (self.capacity_share)
                    .is_none_or(|share| (0.01..=100.0).contains(&share) && self.at_s > 0.0),
                "capacity_share",
                "must be from 0.01 to 100, and needs an `at_s` above 0 to measure the load",
            ),
            (
                self.target_share.is_none_or(|share| {
                    (0.01..1.0).contains(&share)
                        && self.capacity_share.is_none()
                        && matches!(self.scope, Some(FaultScope::Zone | FaultScope::Cluster))
                }),
                "target_share",
                "must be from 0.01 to below 1, needs the scope `zone` or `cluster`, and excludes `capacity_share`",
            ),
            (
                !is_throttling || self.role == FaultRole::Log,
                "role",
                "`throttle_disk` applies only to the role `log`",
            ),
            (
                self.cpu_share
                    .is_none_or(|share| (0.01..=1.0).contains(&share)),
                "cpu_share",
                "must be from 0.01 to 1",
            ),
            (
                self.core_count.is_none() || is_starvation,
                "core_count",
                "is allowed only for the action `starve`",
            ),
            (
                is_internal || !changes_disk,
                "action",
                "the claims system's ledger is assumed to be durable",
            ),
            (
                self.added_latency_ms.is_some() == (self.action == FaultAction::Slow),
                "added_latency_ms",
                "is required for the action `slow` and allowed only for it",
            ),
        ];
        checks
            .into_iter()
            .find(|check| !check.0)
            .map_or(Ok(()), |(_, key, cause)| Err((key, cause)))
    }

    /// Returns whether the fault declares a capacity below the admitted load, so that calls may be shed.
    pub(crate) fn is_shortage(&self) -> bool {
        (self.capacity_share.or(self.target_share)).is_some_and(|share| share < 1.0)
    }

    /// Returns those of `nodes` that have the fault's role and zone, or an even `target_share` of them.
    pub(crate) fn select_targets(&self, mut nodes: Vec<NodeSpec>) -> Vec<NodeSpec> {
        nodes.retain(|node| {
            self.role.includes_kind(node.kind) && self.zone.is_none_or(|zone| zone == node.zone)
        });
        let count_targets =
            |count: u32| (f64::from(count) * self.target_share.unwrap_or(1.0)).round();
        (nodes.into_iter().zip(0..))
            .filter(|(_, index)| count_targets(index + 1) > count_targets(*index))
            .map(|(node, _)| node)
            .collect()
    }

    /// Returns whether `capacity_share` is of a model pool's busy slots.
    pub(super) fn cuts_pool(&self) -> bool {
        self.capacity_share.is_some()
            && matches!(self.action, FaultAction::Pause | FaultAction::LimitSlots)
    }

    /// Returns whether the traffic between nodes must pass through the proxy.
    pub(super) fn needs_node_proxy(&self) -> bool {
        match self.action {
            FaultAction::Partition | FaultAction::PartitionOutbound => true,
            FaultAction::Slow => {
                !matches!(self.role, FaultRole::Log | FaultRole::Claims)
                    || self.scope == Some(FaultScope::Machine)
            }
            _ => false,
        }
    }

    /// Returns whether requests to the claims server must pass through the proxy.
    pub(super) fn needs_claims_proxy(&self) -> bool {
        self.needs_node_proxy()
            || self.action == FaultAction::PartitionClaims
            || (self.action, self.role) == (FaultAction::Slow, FaultRole::Claims)
    }
}
