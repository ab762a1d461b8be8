//! Measures the idle time of the cores that this process may run on.

use std::io;
use std::time::Duration;

use kiln_liveness::MachineSample;
use kiln_protocol::Timestamp;
use kiln_protocol::node::Member;
use procfs::{CurrentSI, KernelStats};
use rustix::process::getpriority_process;
use rustix::thread::sched_getaffinity;

use crate::cpu_quota::QuotaSampler;
use crate::read_cpu_us;

/// Takes the [`MachineSample`]s for admission.
#[derive(Default)]
pub struct CpuSampler {
    sampled_at: Timestamp,
    process_cpu_us: u64,
    /// Empty if the last read failed.
    idle_times: Vec<Duration>,
    has_warned: bool,
    node_count: u32,
    quota: QuotaSampler,
}

/// Returns each core's total time idle or in processes with a positive nice value. The latter count
/// as busy if this process is one of them.
fn read_idle_times() -> io::Result<Vec<Duration>> {
    let is_nice_time_idle = getpriority_process(None)? <= 0;
    let cores = KernelStats::current().map_err(io::Error::other)?.cpu_time;
    let idle_times = cores.iter().map(|core| {
        core.idle_duration()
            + core.iowait_duration().unwrap_or_default()
            + core.nice_duration() * is_nice_time_idle.into()
    });
    Ok(idle_times.collect())
}

fn get_host(member: &Member) -> Option<&str> {
    member.address.rsplit_once(':').map(|(host, _)| host)
}

impl CpuSampler {
    /// Counts the `members` that have the role and the machine of `local_member`.
    pub fn set_members(&mut self, local_member: &Member, members: &[Member]) {
        let is_local_peer = |member: &&Member| {
            member.role() == local_member.role()
                && !member.is_down
                && get_host(member) == get_host(local_member)
        };
        self.node_count = members.iter().filter(is_local_peer).count() as u32;
    }

    /// Returns a sample if one is due. A failed read, as at the descriptor limit, only skips samples.
    pub fn poll_sample(&mut self, now: Timestamp) -> Option<MachineSample> {
        let interval = now - self.sampled_at;
        if interval < kiln_liveness::ESTIMATE_INTERVAL {
            return None;
        }
        self.sampled_at = now;
        self.read_sample(interval).unwrap_or_else(|error| {
            if !std::mem::replace(&mut self.has_warned, true) {
                tracing::warn!(%error, "cannot measure idle CPU; admission keeps its last sample");
            }
            None
        })
    }

    fn read_sample(&mut self, interval: Duration) -> io::Result<Option<MachineSample>> {
        let previous_times = std::mem::take(&mut self.idle_times);
        let affinity = sched_getaffinity(None)?;
        self.idle_times = read_idle_times()?;
        let previous_cpu_us = std::mem::replace(&mut self.process_cpu_us, read_cpu_us());
        let mut sample = MachineSample {
            core_count: 0.0,
            idle_core_count: 0.0,
            process_core_count: Duration::from_micros(
                self.process_cpu_us.saturating_sub(previous_cpu_us),
            )
            .div_duration_f64(interval),
            node_count: self.node_count.max(1),
            quota: self.quota.read_sample(interval),
        };
        for (index, (total, previous)) in self.idle_times.iter().zip(previous_times).enumerate() {
            if affinity.is_set(index) {
                sample.core_count += 1.0;
                sample.idle_core_count += total.saturating_sub(previous).div_duration_f64(interval);
            }
        }
        // A container may number the cores in `/proc/stat` differently from the affinity mask.
        Ok((sample.core_count > 0.0).then_some(sample))
    }
}

#[cfg(test)]
mod tests {
    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    use super::*;
    use crate::read_clock;

    #[test]
    fn own_load_is_not_idle_at_a_positive_nice_value() {
        // Affinity and priority belong to the thread.
        let busy_thread = std::thread::spawn(|| {
            let mut affinity = CpuSet::new();
            affinity.set(sched_getcpu());
            sched_setaffinity(None, &affinity).unwrap();
            rustix::process::nice(1).unwrap();
            let mut sampler = CpuSampler::default();
            let deadline = read_clock() + Duration::from_secs(10);
            std::iter::repeat_with(read_clock)
                .take_while(|now| *now < deadline)
                .find_map(|now| sampler.poll_sample(now))
        });
        let sample = busy_thread.join().unwrap().unwrap();
        assert!(sample.idle_core_count < 0.5, "{sample:?}");
    }
}
