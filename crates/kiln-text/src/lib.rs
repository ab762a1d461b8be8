//! Runs an agent as text, without a cluster: the engine of `kiln chat` and `kiln eval`.
//!
//! The agent, its tools and the call's state machine are the real ones, in virtual time. Unless a
//! turn says otherwise, every reply is heard in full and nothing is lost on the line.

mod caller;
mod conversation;
mod evaluation;
mod progress;
mod stages;
mod turn;

use kiln_agent::Toolbox;

pub use caller::{Caller, CallerBuilder, HeardQuestion};
pub use conversation::{Conversation, Event};
pub use evaluation::{Failure, Suite, Summary};
pub use turn::Turn;

/// The external system of one conversation.
pub struct TestSystem {
    /// The agent's tools.
    pub toolbox: Toolbox,
    /// Returns what the system has stored, as a list of texts for each kind of fact, such as
    /// `("payout", [])`. A file tests them with `payout_count` and `payout_contains`.
    pub list_facts: Box<dyn Fn() -> Facts + Send>,
}

/// Texts by the name of their kind.
pub type Facts = std::collections::BTreeMap<String, Vec<String>>;

impl From<Toolbox> for TestSystem {
    /// Creates a system without facts of its own.
    fn from(toolbox: Toolbox) -> Self {
        Self {
            toolbox,
            list_facts: Box::new(Facts::new),
        }
    }
}
