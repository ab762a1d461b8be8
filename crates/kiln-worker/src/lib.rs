//! The worker: slots, priority queue, preemption and epoch fence, shared by all five stages.
//!
//! A stage implements [`Model`]. [`Worker`] is the sans-IO scheduler around it, and [`run`] drives
//! both on a node's event loop. `worker.proto` describes the messages.

mod agent;
mod clock_offset;
mod dialer;
mod driver;
mod keepalive;
mod model;
mod slot_time;
mod subset;
mod tasks;
mod tool;
mod worker;

pub use agent::AgentModel;
pub use driver::{Settings, run};
pub use model::{JobEvent, JobId, Model};
pub use subset::Subset;
pub use tasks::{JobOutput, JobTasks};
pub use tool::{ToolModel, build_tool_call};
pub use worker::{Worker, build_failure};
