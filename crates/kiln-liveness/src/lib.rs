//! Decides which peers are healthy and which of them gets a call, for every role.
//!
//! [`LinkMonitor`] classifies a process's peers by their messages and their results, and
//! [`place_call`] draws one of them. [`LimitEstimator`] says how many calls a resource can serve.
//! None performs I/O or reads a clock, and no safety property depends on their decisions.
//! `docs/scheduling.md` describes the behaviour.

mod capacity;
mod cpu;
mod monitor;
mod placement;
mod results;

pub use capacity::{
    DelayMeter, ESTIMATE_INTERVAL, LimitEstimator, MIN_NODE_LIMIT, compute_batch_utilization,
};
pub use cpu::{CpuLimit, CpuPlan, LoopMeter, LoopSample, MachineSample, QuotaSample};
pub use monitor::{AvoidanceReason, Heartbeat, LinkMonitor, LinkState, MAX_LINK_DELAY};
pub use placement::{Candidate, LOAD_MARGIN, Load, Purpose, place_call};
