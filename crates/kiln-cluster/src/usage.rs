//! CPU, memory, descriptor and disk use by role.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;

use procfs::process::Process;
use serde::Serialize;

use crate::LocalCluster;

/// Totals for each role, by [`NodeKind::command`](crate::NodeKind::command).
pub type Usage = BTreeMap<&'static str, RoleUsage>;

/// The resources of all processes of one role.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct RoleUsage {
    /// Running processes.
    pub process_count: u32,
    /// User plus system time since the start.
    pub cpu_seconds: f64,
    /// Resident memory, without the mapped files that processes share.
    pub resident_bytes: u64,
    /// Open file descriptors.
    pub descriptor_count: u64,
    /// Allocated space in the data directories.
    pub disk_bytes: u64,
}

/// Returns the user plus system time of the process `pid`, or 0 if it has ended.
pub fn read_cpu_seconds(pid: u32) -> f64 {
    let stat = Process::new(pid as i32).and_then(|process| process.stat());
    stat.map_or(0.0, |stat| {
        (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64
    })
}

impl LocalCluster {
    /// Reads the usage from the kernel. CPU time includes processes that have ended.
    pub fn measure_usage(&self) -> Usage {
        let state = self.supervisor.lock_state();
        let processes: Vec<_> = state
            .processes
            .values()
            .map(|process| {
                (
                    process.node.clone(),
                    process.child.as_ref().map(|child| child.id()),
                    process.past_cpu_seconds,
                )
            })
            .collect();
        drop(state);
        let mut usage = Usage::new();
        for (node, pid, past_cpu_seconds) in processes {
            let role = usage.entry(node.kind.command()).or_default();
            role.cpu_seconds += past_cpu_seconds + pid.map_or(0.0, read_cpu_seconds);
            let entries = walkdir::WalkDir::new(self.cluster.config.get_data_path(&node.name))
                .into_iter()
                .flatten();
            role.disk_bytes += entries
                .filter_map(|entry| entry.metadata().ok())
                .map(|metadata| metadata.blocks() * 512)
                .sum::<u64>();
            if let Some(process) = pid.and_then(|pid| Process::new(pid as i32).ok()) {
                role.process_count += 1;
                role.resident_bytes += (process.statm()).map_or(0, |pages| {
                    (pages.resident - pages.shared) * procfs::page_size()
                });
                role.descriptor_count += process.fd_count().unwrap_or(0) as u64;
            }
        }
        usage
    }
}
