//! The worker: slots, priority queue, preemption and epoch fence, shared by all five stages.
//!
//! A stage implements [`Model`]. [`Worker`] is the sans-IO scheduler around it.

mod clock_offset;
mod expiring_map;
mod fence;
mod model;
mod slot_time;
mod subset;
mod worker;

pub use model::{JobEvent, JobId, Model};
pub use subset::{SubsetIndex, select_controllers};
pub use worker::{ControllerId, Worker, build_failure};
