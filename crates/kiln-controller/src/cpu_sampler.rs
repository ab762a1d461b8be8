//! Measures the idle time of the cores that this process may run on.

use std::io;
use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::node::{Member, Role};
use procfs::{CurrentSI, KernelStats};
use rustix::thread::sched_getaffinity;

use crate::CpuSample;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct CpuSampler {
    sampled_at: Timestamp,
    idle_times: Vec<Duration>,
    controller_count: u32,
}

/// Returns each core's total time idle or in processes with a positive nice value.
fn read_idle_times() -> io::Result<Vec<Duration>> {
    let cores = KernelStats::current().map_err(io::Error::other)?.cpu_time;
    let idle_times = cores.iter().map(|core| {
        core.idle_duration() + core.iowait_duration().unwrap_or_default() + core.nice_duration()
    });
    Ok(idle_times.collect())
}

fn get_host(member: &Member) -> Option<&str> {
    member.address.rsplit_once(':').map(|(host, _)| host)
}

impl CpuSampler {
    pub fn new(now: Timestamp) -> io::Result<Self> {
        Ok(Self {
            sampled_at: now,
            idle_times: read_idle_times()?,
            controller_count: 1,
        })
    }

    /// Counts the controllers among `members` that share the machine of `local_member`.
    pub fn set_members(&mut self, local_member: &Member, members: &[Member]) {
        let is_local_controller = |member: &&Member| {
            member.role() == Role::Controller
                && !member.is_down
                && get_host(member) == get_host(local_member)
        };
        self.controller_count = members.iter().filter(is_local_controller).count() as u32;
    }

    /// Returns a sample if one is due.
    pub fn poll_sample(&mut self, now: Timestamp) -> io::Result<Option<CpuSample>> {
        let interval = now - self.sampled_at;
        if interval < SAMPLE_INTERVAL {
            return Ok(None);
        }
        let (affinity, idle_times) = (sched_getaffinity(None)?, read_idle_times()?);
        let mut sample = CpuSample {
            core_count: 0,
            idle_core_count: 0.0,
            controller_count: self.controller_count,
        };
        for (index, (total, previous)) in idle_times.iter().zip(&self.idle_times).enumerate() {
            if affinity.is_set(index) {
                sample.core_count += 1;
                sample.idle_core_count +=
                    total.saturating_sub(*previous).div_duration_f64(interval);
            }
        }
        (self.sampled_at, self.idle_times) = (now, idle_times);
        // A container may number the cores in `/proc/stat` differently from the affinity mask.
        Ok((sample.core_count > 0).then_some(sample))
    }
}
