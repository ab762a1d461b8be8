//! Decides which peers are healthy and which of them gets a call, for every role.
//!
//! [`LinkMonitor`] classifies a process's peers by their messages and their results, and
//! [`place_call`] draws one of them. A [`Budget`] says how many calls a resource can serve.
//! None performs I/O or reads a clock, and no safety property depends on their decisions.
//! `journal/link-monitor.md` has the reasons for the rules.

mod budget;
mod cpu;
mod monitor;
mod placement;
mod results;

pub use budget::{
    Budget, DelayMeter, ESTIMATE_INTERVAL, LimitEstimator, MIN_NODE_LIMIT, Resource,
    compute_batch_utilization,
};
pub use cpu::{
    CpuBudget, CpuPlan, LoopMeter, LoopSample, MachineSample, QuotaSample, STARVED_INTERVAL,
};
pub use monitor::{AvoidanceReason, Heartbeat, LinkMonitor, LinkState, MAX_LINK_DELAY};
pub use placement::{
    Affinity, Candidate, LOAD_MARGIN, Load, MAX_ACK_DELAY, MOVE_DELAY, Purpose,
    compute_failover_weights, place_call,
};
