//! The kernel's accounts of where a process's and a machine's time went.

use std::path::Path;

use anyhow::Result;
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};

use crate::metrics::define_mergeable;

define_mergeable! {
    /// Totals of one or more processes, in seconds unless named otherwise.
    pub struct ProcessUsage {
        pub user_s: f64,
        /// Mostly sockets.
        pub system_s: f64,
        /// The time for which their threads were runnable without a core.
        pub run_queue_s: f64,
        pub written_bytes: f64,
    }

    /// Totals of a machine.
    pub struct KernelUsage {
        pub elapsed_s: f64,
        /// `elapsed_s` times the number of cores.
        pub core_s: f64,
        pub busy_s: f64,
        /// The part of `core_s` that the hypervisor took.
        pub stolen_s: f64,
        /// The time for which the data directory's device had requests in flight.
        pub disk_busy_s: f64,
        /// Sent and received, on every interface but the loopback.
        pub packet_count: f64,
    }
}

impl ProcessUsage {
    /// Returns `None` if the process has ended.
    pub(super) fn read(pid: i32) -> Option<Self> {
        let process = Process::new(pid).ok()?;
        let stat = process.stat().ok()?;
        let threads = process.tasks().ok()?.flatten();
        let delays_ns = threads.filter_map(|thread| Some(thread.schedstat().ok()?.run_delay));
        Some(Self {
            user_s: convert_ticks(stat.utime),
            system_s: convert_ticks(stat.stime),
            run_queue_s: delays_ns.sum::<u64>() as f64 / 1e9,
            written_bytes: process.io().map_or(0, |io| io.write_bytes) as f64,
        })
    }

    pub(super) fn subtract(&self, earlier: &Self) -> Self {
        Self {
            user_s: self.user_s - earlier.user_s,
            system_s: self.system_s - earlier.system_s,
            // A thread that ends takes its delay with it.
            run_queue_s: (self.run_queue_s - earlier.run_queue_s).max(0.0),
            written_bytes: self.written_bytes - earlier.written_bytes,
        }
    }
}

impl KernelUsage {
    /// A `data_directory` without a block device counts no disk time.
    pub(super) fn read(data_directory: &Path) -> Result<Self> {
        let KernelStats {
            total, cpu_time, ..
        } = KernelStats::current()?;
        let device = rustix::fs::stat(data_directory).map(|stat| stat.st_dev);
        let disk = procfs::diskstats()?
            .into_iter()
            .find(|disk| device == Ok(rustix::fs::makedev(disk.major as u32, disk.minor as u32)));
        let elapsed_s = kiln_net::read_clock().as_micros() as f64 / 1e6;
        let interrupt_ticks = total.irq.unwrap_or(0) + total.softirq.unwrap_or(0);
        let interfaces = procfs::net::dev_status()?.into_values();
        let packet_counts = (interfaces.filter(|interface| interface.name != "lo"))
            .map(|interface| interface.sent_packets + interface.recv_packets);
        Ok(Self {
            packet_count: packet_counts.sum::<u64>() as f64,
            elapsed_s,
            core_s: elapsed_s * cpu_time.len() as f64,
            busy_s: convert_ticks(total.user + total.nice + total.system + interrupt_ticks),
            stolen_s: convert_ticks(total.steal.unwrap_or(0)),
            disk_busy_s: disk.map_or(0, |disk| disk.time_in_progress) as f64 / 1000.0,
        })
    }

    pub(super) fn subtract(&self, earlier: &Self) -> Self {
        Self {
            elapsed_s: self.elapsed_s - earlier.elapsed_s,
            core_s: self.core_s - earlier.core_s,
            busy_s: self.busy_s - earlier.busy_s,
            stolen_s: self.stolen_s - earlier.stolen_s,
            disk_busy_s: self.disk_busy_s - earlier.disk_busy_s,
            packet_count: self.packet_count - earlier.packet_count,
        }
    }
}

fn convert_ticks(ticks: u64) -> f64 {
    ticks as f64 / procfs::ticks_per_second() as f64
}
