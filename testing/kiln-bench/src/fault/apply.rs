//! Selects a fault's targets, applies it and reverts it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kiln_cluster::{NodeKind, NodeSpec, read_cpu_seconds};
use kiln_protocol::node::Role;
use rustix::process::Signal;

use super::cluster::{TestCluster, get_sync_delay_path};
use super::disk::{copy_disk, disconnect_archive, read_journal_bytes};
use super::pools::{limit_slots, measure_slots};
use super::proxy::{CARRIER_NAME, Rule};
use super::starvation::starve_nodes;
use super::table::{Fault, FaultAction, FaultRole, FaultScope};

const ROLLBACK_AGE: Duration = Duration::from_secs(10);
/// A `capacity_share` is of the targets' use over this time before the fault.
const USAGE_DURATION: Duration = Duration::from_secs(5);

/// Applies the valid `fault` from `run_start + at_s` for `duration_s`, and returns when it is
/// reverted. The callers apply a trunk's faults themselves.
///
/// `on_start` receives the targets just before they are hit. Overlapping faults run on separate threads.
pub(crate) fn run_fault(
    cluster: &TestCluster,
    fault: &Fault,
    run_start: Instant,
    on_start: impl FnOnce(&[NodeSpec]),
) -> Result<()> {
    let (supervisor, config) = (&cluster.local.supervisor, &cluster.local.cluster.config);
    let offset = Duration::from_secs_f64(fault.at_s);
    let end = run_start + offset + Duration::from_secs_f64(fault.duration_s);
    let wait_for_end = || sleep_until(end);
    let is_rollback = fault.action == FaultAction::RollbackDisk;
    let lead = ROLLBACK_AGE * u32::from(is_rollback)
        + USAGE_DURATION * u32::from(fault.capacity_share.is_some());
    sleep_until(run_start + offset.saturating_sub(lead));

    let mut targets = select_targets(cluster, fault)?;
    let mut slot_count = 0;
    if let Some(share) = fault.capacity_share.filter(|_| fault.cuts_pool()) {
        let worker_slot_count;
        (slot_count, worker_slot_count) =
            measure_slots(&cluster.local.cluster, &targets, share, run_start + offset)?;
        targets.sort_by_key(|node| (node.index_in_zone, node.zone));
        if fault.action == FaultAction::Pause {
            targets.drain(
                ..targets
                    .len()
                    .min(slot_count.div_ceil(worker_slot_count) as usize),
            );
        }
    }
    let list_names = |is_included: fn(Role) -> bool| -> Vec<String> {
        let nodes = targets.iter().filter(|node| is_included(node.kind.role()));
        nodes.map(|node| node.name.clone()).collect()
    };
    let (names, log_names) = (list_names(|_| true), list_names(|role| role == Role::Log));
    let snapshot_directory = tempfile::tempdir_in(config.get_data_path(""))?;
    if is_rollback {
        for name in &log_names {
            copy_disk(&cluster.local, name, &snapshot_directory.path().join(name))?;
        }
        sleep_until(run_start + offset);
    }
    let capacities = match fault.capacity_share.filter(|_| !fault.cuts_pool()) {
        Some(share) => measure_capacities(cluster, fault, &names, share, run_start + offset)?,
        None => BTreeMap::new(),
    };
    on_start(&targets);

    let partition_from_peer = |peer: &str| {
        let (names, peer) = (names.iter().cloned().collect(), peer.to_owned());
        cluster
            .proxy
            .with_rule(Rule::PartitionFromPeer { names, peer }, wait_for_end);
    };
    match fault.action {
        FaultAction::Kill | FaultAction::WipeDisk | FaultAction::RollbackDisk => {
            ensure!(supervisor.kill_nodes(&names) > 0, "no target is running");
            for name in log_names
                .iter()
                .filter(|_| fault.action != FaultAction::Kill)
            {
                let directory = config.get_data_path(name);
                std::fs::remove_dir_all(&directory)?;
                if is_rollback {
                    std::fs::rename(snapshot_directory.path().join(name), &directory)?;
                }
            }
            wait_for_end();
            supervisor.start_nodes(&names);
        }
        FaultAction::Terminate => {
            // The supervisor restarts each node once it has drained.
            ensure!(
                supervisor.signal_nodes(&names, Signal::TERM) > 0,
                "no target is running"
            );
            wait_for_end();
        }
        FaultAction::Pause => {
            ensure!(
                supervisor.signal_nodes(&names, Signal::STOP) > 0,
                "no target is running"
            );
            wait_for_end();
            supervisor.signal_nodes(&names, Signal::CONT);
        }
        FaultAction::Partition | FaultAction::PartitionOutbound => {
            let rule = Rule::Partition {
                names: names.into_iter().collect(),
                blocks_inbound: fault.action == FaultAction::Partition,
            };
            cluster.proxy.with_rule(rule, wait_for_end);
        }
        FaultAction::PartitionCarrier => partition_from_peer(CARRIER_NAME),
        FaultAction::PartitionClaims => {
            let mut nodes = cluster.local.cluster.nodes.iter();
            let server = nodes.find(|node| node.kind == NodeKind::ClaimsServer);
            partition_from_peer(&server.context("the cluster has no claims server")?.name);
        }
        FaultAction::Slow => {
            let latency_ms = fault.added_latency_ms.unwrap_or_default();
            let set_sync_delay = |delay_ms: u32| {
                log_names.iter().try_for_each(|name| {
                    std::fs::write(get_sync_delay_path(config, name), delay_ms.to_string())
                })
            };
            set_sync_delay(latency_ms)?;
            let rule = Rule::Delay {
                names: list_names(|role| role != Role::Log).into_iter().collect(),
                delay: Duration::from_millis(latency_ms.into()),
            };
            cluster.proxy.with_rule(rule, wait_for_end);
            set_sync_delay(0)?;
        }
        FaultAction::FillDisk => {
            let free_bytes = u64::from(fault.free_mib.unwrap_or_default()) << 20;
            let mut disks = log_names.iter().map(|name| &cluster.disks[name]);
            disks
                .clone()
                .try_for_each(|disk| disk.limit_free_space(free_bytes))?;
            wait_for_end();
            disks.try_for_each(|disk| disk.restore_size())?;
        }
        FaultAction::ThrottleDisk => {
            for (name, bytes_per_s) in &capacities {
                std::fs::write(
                    get_sync_delay_path(config, name),
                    format!("0 {bytes_per_s}"),
                )?;
            }
            wait_for_end();
            for name in capacities.keys() {
                std::fs::write(get_sync_delay_path(config, name), "0")?;
            }
        }
        FaultAction::LimitSlots => limit_slots(config, &targets, slot_count, wait_for_end)?,
        FaultAction::Starve => {
            let core_count = (!capacities.is_empty()).then(|| capacities.values().sum());
            starve_nodes(cluster, fault, &names, core_count, end)?
        }
        FaultAction::Disconnect => disconnect_archive(&cluster.local, wait_for_end)?,
    }
    Ok(())
}

/// Returns `share` of what each node in `names` uses until `end`: journal bytes a second, or cores.
fn measure_capacities(
    cluster: &TestCluster,
    fault: &Fault,
    names: &[String],
    share: f64,
    end: Instant,
) -> Result<BTreeMap<String, f64>> {
    let read_total = |pid| match fault.action {
        FaultAction::ThrottleDisk => read_journal_bytes(pid),
        _ => Ok(read_cpu_seconds(pid)),
    };
    let mut nodes = cluster.local.supervisor.list_running_nodes();
    nodes.retain(|(node, _)| names.contains(&node.name));
    let start = Instant::now();
    let totals: Vec<f64> =
        (nodes.iter().map(|(_, pid)| read_total(*pid))).collect::<Result<_>>()?;
    sleep_until(end);
    let scale = share / start.elapsed().as_secs_f64();
    std::iter::zip(nodes, totals)
        .map(|((node, pid), total)| Ok((node.name, scale * (read_total(pid)? - total))))
        .collect()
}

fn select_targets(cluster: &TestCluster, fault: &Fault) -> Result<Vec<NodeSpec>> {
    if fault.role == FaultRole::Archive {
        return Ok(Vec::new());
    }
    let supervisor = &cluster.local.supervisor;
    let running_nodes = supervisor.list_running_nodes().into_iter();
    let mut candidates = fault.select_targets(running_nodes.map(|(node, _)| node).collect());
    ensure!(
        !candidates.is_empty(),
        "no process with the role {:?} is running there",
        fault.role
    );
    if matches!(fault.scope, Some(FaultScope::Zone | FaultScope::Cluster)) {
        return Ok(candidates);
    }
    candidates.sort_by_cached_key(|node| {
        (supervisor.get_pid(&node.name).map_or(0.0, read_cpu_seconds) * -1000.0) as i64
    });
    let busiest = candidates.swap_remove(0);
    if fault.scope != Some(FaultScope::Machine) {
        return Ok(vec![busiest]);
    }
    let mut nodes = cluster.local.cluster.nodes.clone();
    nodes.retain(|node| node.host == busiest.host && FaultRole::All.includes_kind(node.kind));
    Ok(nodes)
}

pub(super) fn sleep_until(deadline: Instant) {
    std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
}
