//! Decides which peers are healthy and which of them gets a call, for every role.
//!
//! [`LinkMonitor`] classifies a process's peers by their messages and their results, and
//! [`place_call`] draws one of them. [`LimitEstimator`] says how many calls a resource can serve.
//! None performs I/O or reads a clock, and no safety property depends on their decisions.
//! `docs/scheduling.md` describes the behaviour.

mod capacity;
mod cores;
mod monitor;
mod placement;
mod results;

pub use capacity::{
    ESTIMATE_INTERVAL, LOOP_TARGET_UTILIZATION, LimitEstimator, LoopMeter, MIN_CPU_LIMIT,
    TARGET_UTILIZATION, ThreadTimes,
};
pub use cores::{CoreLimit, MachineSample};
pub use monitor::{AvoidanceReason, Heartbeat, LinkMonitor, LinkState, MAX_LINK_DELAY};
pub use placement::{Candidate, LOAD_MARGIN, Load, Purpose, place_call};
