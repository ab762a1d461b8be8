//! The `[[fault]]` table of a workload.

mod apply;
mod proxy;

use kiln_protocol::ZONE_COUNT;
use kiln_protocol::node::Stage;
pub use proxy::LinkState;
pub(crate) use proxy::Proxy;
use serde::{Deserialize, Serialize};

use crate::NodeKind;

/// One scheduled fault. `docs/benchmarking.md` describes each key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Fault {
    pub at_s: f64,
    pub duration_s: f64,
    pub action: FaultAction,
    pub role: FaultRole,
    pub scope: Option<FaultScope>,
    pub zone: Option<u32>,
    pub trunk: Option<String>,
    pub added_latency_ms: Option<u32>,
}

/// What happens to the target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum FaultAction {
    Kill,
    Pause,
    Partition,
    PartitionOutbound,
    WipeDisk,
    RollbackDisk,
    Slow,
    Disconnect,
}

/// The role of the target.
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
    All,
    Claims,
    Trunk,
}

/// How many processes are hit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum FaultScope {
    Process,
    Machine,
    Zone,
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
        self == role || self == Self::All
    }
}

impl Fault {
    /// Checks the combination of keys. The error is the key and the cause.
    pub fn validate(&self) -> Result<(), (&'static str, &'static str)> {
        let is_trunk = self.role == FaultRole::Trunk;
        let is_internal = !is_trunk && self.role != FaultRole::Claims;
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
                self.zone.is_some() == is_internal,
                "zone",
                "is required for internal roles and allowed only for them",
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
                (self.action == FaultAction::Disconnect) == is_trunk,
                "action",
                "`disconnect` is the only action of the role `trunk`, and applies only to it",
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

    pub(crate) fn needs_proxy(&self) -> bool {
        match self.action {
            FaultAction::Partition | FaultAction::PartitionOutbound => true,
            FaultAction::Slow => {
                self.role != FaultRole::Log || self.scope == Some(FaultScope::Machine)
            }
            _ => false,
        }
    }
}
