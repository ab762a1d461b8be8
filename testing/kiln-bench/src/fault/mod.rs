//! A workload's faults, and a local cluster to which they can be applied from outside its nodes.

mod apply;
mod cluster;
mod cores;
mod disk;
mod pools;
mod proxy;
mod random_pauses;
mod starvation;
mod table;

pub(crate) use self::apply::run_fault;
pub(crate) use self::cluster::TestCluster;
pub use self::cores::CoreAssignment;
pub(crate) use self::proxy::{CARRIER_NAME, Proxy};
pub(crate) use self::random_pauses::PausedNodes;
pub use self::random_pauses::{PauseUnit, RandomPause};
pub use self::table::{Fault, FaultAction, FaultRole, FaultScope};
