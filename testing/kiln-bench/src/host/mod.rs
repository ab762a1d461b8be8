//! Measures the hosts of a cluster during a run, each from its own kernel and nodes.
//!
//! A local run measures all hosts from the benchmark's process. On separate machines,
//! [`monitor_host`] runs on each one, and `--merge` joins the files with the generators'.

mod faults;
mod floor;
mod monitor;
mod packets;
mod recovery;
mod sampler;
mod usage;

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

pub(crate) use self::faults::{TARGET_LEAD, check_host_fault};
pub(crate) use self::floor::SenderGaps;
pub use self::monitor::{MonitorOptions, monitor_host};
pub(crate) use self::packets::PacketArrivals;
pub(crate) use self::recovery::Recovery;
pub(crate) use self::sampler::HostSampler;
pub(crate) use self::usage::{KernelUsage, ProcessUsage};

/// What one machine measured.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostMeasurements {
    pub(crate) host: String,
    pub(crate) start_unix_s: u64,
    pub(crate) samples: HostSamples,
    /// The indexes of the workload's faults that this host applied to its nodes.
    pub(crate) applied_faults: Vec<usize>,
    /// The gaps of this host's bare sender, as it timed its own writes.
    pub(crate) sent_gaps: Option<SenderGaps>,
    /// The gaps of other hosts' bare senders as they arrived here, by host.
    pub(crate) received_gaps: BTreeMap<String, SenderGaps>,
    pub(crate) packet_arrivals: Option<PacketArrivals>,
    pub(crate) random_pauses: crate::LatencyHistogram,
    /// Reasons why the run is invalid.
    pub(crate) problems: Vec<String>,
}

/// What a [`HostSampler`] found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HostSamples {
    /// By period (`steady` or `fault`), then by role and host.
    pub processes: BTreeMap<String, BTreeMap<String, BTreeMap<String, ProcessUsage>>>,
    /// By period.
    pub kernel: BTreeMap<String, KernelUsage>,
    pub recoveries: Vec<Recovery>,
    /// The mean number of calls of each host's gateways in steady periods.
    pub gateway_calls: BTreeMap<String, f64>,
    /// The steady periods, in seconds from the start.
    pub steady_periods: Vec<Range<f64>>,
}
