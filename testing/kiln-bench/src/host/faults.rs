//! The faults that each host of a running cluster applies to its own nodes.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kiln_cluster::{Cluster, NodeSpec, find_supervisor};
use kiln_net::read_clock;
use kiln_protocol::Timestamp;
use rustix::process::{Pid, Signal, kill_process};

use super::sampler::{list_own_nodes, read_pid};
use crate::fault::{Fault, FaultAction, FaultRole, FaultScope, PausedNodes};
use crate::random::derive_seed;
use crate::target::connect_claims;
use crate::{LatencyHistogram, Workload};

/// A fault hits the hosts that the cluster has this long before it.
pub(crate) const TARGET_LEAD: Duration = Duration::from_secs(3);
const JOIN_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Fails unless each host can apply `fault` without knowing about the others.
pub(crate) fn check_host_fault(fault: &Fault) -> Result<()> {
    ensure!(
        matches!(
            (fault.action, fault.role),
            (FaultAction::Pause | FaultAction::Kill, _) | (FaultAction::Slow, FaultRole::Claims)
        ) && fault.capacity_share.is_none()
            && !matches!(fault.scope, Some(FaultScope::Process | FaultScope::Machine)),
        "hosts apply only `pause` and `kill` to a zone or the cluster, and `slow` to `claims`; apply other faults yourself and declare them with --fault-window"
    );
    Ok(())
}

/// Applies the workload's random pauses to the nodes of `host` during `period`, once it has any.
pub(super) fn apply_host_pauses(
    cluster: &Cluster,
    host: &str,
    workload: &Workload,
    period: Range<Timestamp>,
) -> Result<LatencyHistogram> {
    let is_finished = || workload.random_pauses.is_empty() || read_clock() >= period.end;
    std::thread::sleep(period.start - read_clock());
    while !is_finished() && list_own_nodes(cluster, host).is_empty() {
        std::thread::sleep(JOIN_POLL_INTERVAL);
    }
    let cores = rustix::thread::sched_getaffinity(None)?;
    let nodes = PausedNodes {
        nodes: &list_own_nodes(cluster, host),
        get_cores: &|_| cores,
        find_pid: &|node| read_pid(cluster, node)?.try_into().ok(),
    };
    let seed = derive_seed(workload.seed, host, 0);
    nodes.run_pauses(&workload.random_pauses, seed, Instant::now(), is_finished)
}

/// Applies `fault` to its targets on `host` during `period`. Returns whether there were any.
pub(super) fn apply_host_fault(
    cluster: &Cluster,
    host: &str,
    fault: &Fault,
    period: Range<Timestamp>,
) -> Result<bool> {
    std::thread::sleep(period.start - TARGET_LEAD - read_clock());
    let targets = fault.select_targets(list_own_nodes(cluster, host));
    if targets.is_empty() {
        return Ok(false);
    }
    std::thread::sleep(period.start - read_clock());
    if let Some(latency_ms) = fault.added_latency_ms {
        let (client, runtime) = connect_claims(cluster)?;
        runtime.block_on(client.set_added_latency(latency_ms))?;
        std::thread::sleep(period.end - read_clock());
        runtime.block_on(client.set_added_latency(0))?;
        return Ok(true);
    }
    let find_process = |node: &NodeSpec| {
        let pid = read_pid(cluster, node).and_then(Pid::from_raw);
        pid.with_context(|| format!("{} is not running", node.name))
    };
    let pids = targets
        .iter()
        .map(find_process)
        .collect::<Result<Vec<_>>>()?;
    let send_signal =
        |pids: &[Pid], signal| pids.iter().try_for_each(|pid| kill_process(*pid, signal));
    // A stopped supervisor restarts nothing.
    let (stopped_pids, killed_pids) = if fault.action == FaultAction::Kill {
        let supervisor = find_supervisor(&cluster.config, Some(host));
        (
            vec![supervisor.context("the host has no supervisor")?],
            pids,
        )
    } else {
        (pids, Vec::new())
    };
    let result = send_signal(&stopped_pids, Signal::STOP)
        .and_then(|()| send_signal(&killed_pids, Signal::KILL))
        .map(|()| std::thread::sleep(period.end - read_clock()));
    result.and(send_signal(&stopped_pids, Signal::CONT))?;
    Ok(true)
}
