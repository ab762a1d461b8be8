//! The cluster file, and starting, watching and injecting faults into the processes that it describes.

mod cluster;
mod config;
mod fault;
mod interrupt;
mod layout;
mod local;
mod placement;
mod ports;
mod restart;
mod supervisor;
mod topology;
mod usage;

pub use cluster::{Cluster, ClusterStatus};
pub use config::{ClusterConfig, ClusterFile, Host, Override};
pub use fault::{Fault, FaultAction, FaultRole, FaultScope, LinkState};
pub use layout::{LocalOptions, plan_local_cluster};
pub use local::LocalCluster;
pub use ports::PortReservation;
pub use supervisor::{Supervisor, ensure_not_running, find_supervisor};
pub use topology::{NodeKind, NodeSpec, Port};
pub use usage::{RoleUsage, Usage};
