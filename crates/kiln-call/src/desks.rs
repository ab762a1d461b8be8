//! The desks to which calls are transferred.

use std::collections::BTreeMap;

use kiln_protocol::record::TransferFailureCause;
use serde::Deserialize;

/// The desk of a transfer that names no other.
pub const DEFAULT_DESK: &str = "default";
/// As a fallback, returns the caller to the agent.
pub const AGENT_FALLBACK: &str = "agent";

/// One `[desk.NAME]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Desk {
    /// A phone number or a SIP URI.
    pub to: String,
    /// How long the desk rings before it counts as unanswered.
    #[serde(default = "get_default_ring_timeout_s")]
    pub ring_timeout_s: u32,
    /// The desk to try if this one refuses the call. Default: [`AGENT_FALLBACK`].
    pub on_busy: Option<String>,
    /// The desk to try if this one does not answer. Default: [`AGENT_FALLBACK`].
    pub on_no_answer: Option<String>,
}

fn get_default_ring_timeout_s() -> u32 {
    20
}

/// The desks by name. [`DEFAULT_DESK`] exists even if it is absent: the client then knows its target.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Desks(pub BTreeMap<String, Desk>);

impl Desks {
    pub(crate) fn find_desk(&self, name: &str) -> Option<&Desk> {
        self.0.get(name)
    }

    /// Returns the desk that follows `name` after a failure with `cause`.
    pub(crate) fn find_fallback(&self, name: &str, cause: TransferFailureCause) -> Option<&str> {
        let desk = self.find_desk(name)?;
        match cause {
            TransferFailureCause::Busy => desk.on_busy.as_deref(),
            TransferFailureCause::NoAnswer => desk.on_no_answer.as_deref(),
        }
        .filter(|name| *name != AGENT_FALLBACK)
    }
}
