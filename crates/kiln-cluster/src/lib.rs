//! The cluster file, and starting and watching the processes that it describes.

mod capacity;
mod cluster;
mod config;
mod interrupt;
mod layout;
mod local;
mod membership;
mod placement;
mod ports;
mod restart;
mod supervisor;
mod supervisor_lock;
mod topology;
mod usage;

pub use capacity::{Capacity, ResourceRoom, count_failed_calls, count_shed_calls};
pub use cluster::{Cluster, ClusterStatus};
pub use config::{
    AgentSection, ClusterConfig, HOSTS_PATH_VARIABLE, ModelKind, Override, SharedSettings,
    SpeechChoice,
};
pub use layout::{LocalOptions, plan_local_cluster};
pub use local::LocalCluster;
pub use membership::{
    GatewayFormat, HostRecord, HostState, Membership, NodeLoad, Readers, SavedHosts,
};
pub use ports::PortReservation;
pub use supervisor::{LaunchOptions, Supervisor};
pub use supervisor_lock::{
    ensure_not_running, ensure_same_file, find_supervisor, find_supervisor_of_file, get_pid_path,
    is_file_open, list_uninherited_variables,
};
pub use topology::{
    Host, HostOptions, NodeKind, NodeSpec, Pool, Port, Presence, Share, Topology, WorkerShare,
};
pub use usage::{RoleUsage, Usage, read_cpu_seconds};
