//! The faults that each host of a running cluster applies to its own nodes.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use kiln_cluster::{Cluster, NodeSpec, find_supervisor};
use kiln_net::read_clock;
use kiln_protocol::Timestamp;
use rustix::process::{Pid, Signal, kill_process};

use super::sampler::read_pid;
use crate::fault::{Fault, FaultAction, FaultScope};

/// Fails unless each host can apply `fault` without knowing about the others.
pub(crate) fn check_host_fault(fault: &Fault) -> Result<()> {
    ensure!(
        matches!(fault.action, FaultAction::Pause | FaultAction::Kill)
            && fault.capacity_share.is_none()
            && !matches!(fault.scope, Some(FaultScope::Process | FaultScope::Machine)),
        "hosts apply only `pause` and `kill`, to a zone or the cluster; apply other faults yourself and declare them with --fault-window"
    );
    Ok(())
}

/// Lists the nodes that a fault of a zone or the cluster hits.
pub(crate) fn list_fault_targets<'a>(cluster: &'a Cluster, fault: &Fault) -> Vec<&'a NodeSpec> {
    let is_target = |node: &&NodeSpec| {
        fault.role.includes_kind(node.kind) && fault.zone.is_none_or(|zone| zone == node.zone)
    };
    cluster.nodes.iter().filter(is_target).collect()
}

/// Applies `fault` to its targets on `host` during `period`. Returns whether there were any.
pub(super) fn apply_host_fault(
    cluster: &Cluster,
    host: &str,
    fault: &Fault,
    period: Range<Timestamp>,
) -> Result<bool> {
    let mut targets = list_fault_targets(cluster, fault);
    targets.retain(|node| node.host == host);
    if targets.is_empty() {
        return Ok(false);
    }
    std::thread::sleep(period.start - read_clock());
    let find_process = |node: &&NodeSpec| {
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
