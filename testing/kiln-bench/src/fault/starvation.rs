//! Takes CPU time from nodes, with threads that spin on their cores.

use std::collections::BTreeSet;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::cluster::TestCluster;
use super::cores::{build_core_set, list_cores};
use super::table::Fault;

/// With `cpu_share`, the targets get their share of each period of this length.
const DUTY_PERIOD: Duration = Duration::from_millis(5);

/// Starves the nodes called `names` until `end`. They get `available_core_count` together, if it is set.
pub(super) fn starve_nodes(
    cluster: &TestCluster,
    fault: &Fault,
    names: &[String],
    available_core_count: Option<f64>,
    end: Instant,
) -> Result<()> {
    let mut targets = Vec::new();
    let mut cores = BTreeSet::new();
    for (node, pid) in cluster.local.supervisor.list_running_nodes() {
        if names.contains(&node.name) {
            targets.push((pid, sched_getaffinity(Pid::from_raw(pid as i32))?));
            cores.extend(list_cores(&cluster.cores.get_node_cores(node.kind)));
        }
    }
    if let Some(count) = fault.core_count {
        cores = cluster.cores.reserved_cores[..count.get().into()]
            .iter()
            .copied()
            .collect();
    }
    let cpu_share = available_core_count.map(|count| (count / cores.len() as f64).min(1.0));
    let cpu_share = cpu_share.or(fault.cpu_share);
    for &(pid, _) in &targets {
        if fault.core_count.is_some() {
            set_process_cores(pid, &build_core_set(&cores))?;
        }
        if cpu_share.is_some() {
            // A waking thread of the default policy preempts these at once, however many they are.
            set_scheduling_policy(pid, "--idle")?;
        }
    }
    let busy_time = DUTY_PERIOD.mul_f64(1.0 - cpu_share.unwrap_or(0.0));
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..fault.busy_loops.unwrap_or(1))
            .flat_map(|_| &cores)
            .map(|&core| scope.spawn(move || occupy_core(core, busy_time, end)))
            .collect();
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().expect("the loop does not panic"))
    })?;
    // Another fault may have killed a target.
    let running_nodes = cluster.local.supervisor.list_running_nodes();
    targets.retain(|(pid, _)| {
        running_nodes
            .iter()
            .any(|(_, running_pid)| running_pid == pid)
    });
    for (pid, original_cores) in targets {
        set_process_cores(pid, &original_cores)?;
        if cpu_share.is_some() {
            set_scheduling_policy(pid, "--other")
                .context("ending `cpu_share` needs root or `ulimit -e 20`")?;
        }
    }
    Ok(())
}

/// Spins on `core` for `busy_time` of each [`DUTY_PERIOD`].
fn occupy_core(core: usize, busy_time: Duration, end: Instant) -> Result<()> {
    sched_setaffinity(None, &build_core_set(&[core]))?;
    let mut period_start = Instant::now();
    while period_start < end {
        while period_start.elapsed() < busy_time {
            std::hint::spin_loop();
        }
        period_start += DUTY_PERIOD;
        std::thread::sleep(period_start.saturating_duration_since(Instant::now()));
    }
    Ok(())
}

fn set_process_cores(pid: u32, cores: &CpuSet) -> Result<()> {
    for thread in procfs::process::Process::new(pid as i32)?
        .tasks()?
        .flatten()
    {
        match sched_setaffinity(Pid::from_raw(thread.tid), cores) {
            // The thread has ended.
            Err(rustix::io::Errno::SRCH) => {}
            result => result?,
        }
    }
    Ok(())
}

fn set_scheduling_policy(pid: u32, policy_option: &str) -> Result<()> {
    let output = Command::new("chrt")
        .args(["--all-tasks", policy_option, "--pid", "0", &pid.to_string()])
        .output()
        .context("`cpu_share` needs the program chrt, from util-linux")?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}
