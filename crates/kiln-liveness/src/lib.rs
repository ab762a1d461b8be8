//! Decides which peers are healthy and which of them gets a call, for every role.
//!
//! [`LinkMonitor`] classifies a process's peers by their messages and their results, and
//! [`place_call`] draws one of them. Neither performs I/O or reads a clock. No safety property
//! depends on their decisions. `docs/scheduling.md` describes the behaviour.

mod monitor;
mod placement;
mod results;

pub use monitor::{AvoidanceReason, Heartbeat, LinkMonitor, LinkState, MAX_LINK_DELAY};
pub use placement::{Candidate, LOAD_MARGIN, Load, Purpose, place_call};
