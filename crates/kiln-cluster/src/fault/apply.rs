//! Applies faults to the processes of a local cluster, from outside them.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use kiln_protocol::node::Role;
use rustix::process::Signal;

use super::proxy::Rule;
use crate::usage::read_cpu_seconds;
use crate::{Fault, FaultAction, FaultRole, FaultScope, LinkState, LocalCluster, NodeSpec};

const ROLLBACK_AGE: Duration = Duration::from_secs(10);

fn sleep_until(deadline: Instant) {
    std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
}

impl LocalCluster {
    /// Applies `fault` from `run_start + at_s` for `duration_s`, and returns when it is reverted.
    ///
    /// `on_start` receives the targets just before they are hit. Overlapping faults run on separate threads.
    pub fn run_fault(
        &self,
        fault: &Fault,
        run_start: Instant,
        on_start: impl FnOnce(&[NodeSpec]),
    ) -> Result<()> {
        fault
            .validate()
            .map_err(|(key, cause)| anyhow!("`fault.{key}`: {cause}"))?;
        let offset = Duration::from_secs_f64(fault.at_s);
        let end = run_start + offset + Duration::from_secs_f64(fault.duration_s);
        let is_rollback = fault.action == FaultAction::RollbackDisk;
        sleep_until(
            run_start
                + if is_rollback {
                    offset.saturating_sub(ROLLBACK_AGE)
                } else {
                    offset
                },
        );

        let targets = self.select_targets(fault)?;
        let list_names = |is_included: fn(Role) -> bool| -> Vec<String> {
            targets
                .iter()
                .filter(|node| is_included(node.kind.role()))
                .map(|node| node.name.clone())
                .collect()
        };
        let (names, log_names) = (list_names(|_| true), list_names(|role| role == Role::Log));
        let snapshot_directory = tempfile::tempdir_in(self.cluster.config.get_data_path(""))?;
        if is_rollback {
            log_names
                .iter()
                .try_for_each(|name| self.copy_disk(name, &snapshot_directory.path().join(name)))?;
            sleep_until(run_start + offset);
        }
        on_start(&targets);

        match fault.action {
            FaultAction::Kill | FaultAction::WipeDisk | FaultAction::RollbackDisk => {
                ensure!(
                    self.supervisor.kill_nodes(&names) > 0,
                    "no target is running"
                );
                for name in log_names
                    .iter()
                    .filter(|_| fault.action != FaultAction::Kill)
                {
                    let directory = self.cluster.config.get_data_path(name);
                    std::fs::remove_dir_all(&directory)?;
                    if is_rollback {
                        std::fs::rename(snapshot_directory.path().join(name), &directory)?;
                    }
                }
                sleep_until(end);
                self.supervisor.start_nodes(&names);
            }
            FaultAction::Pause => {
                ensure!(
                    self.supervisor.signal_nodes(&names, Signal::STOP) > 0,
                    "no target is running"
                );
                sleep_until(end);
                self.supervisor.signal_nodes(&names, Signal::CONT);
            }
            FaultAction::Partition | FaultAction::PartitionOutbound => {
                self.apply_rule(
                    Rule::Partition {
                        names: names.into_iter().collect(),
                        blocks_inbound: fault.action == FaultAction::Partition,
                    },
                    end,
                )?;
            }
            FaultAction::Slow => {
                let latency_ms = fault.added_latency_ms.unwrap_or_default();
                let set_sync_delay = |delay_ms: u32| {
                    log_names.iter().try_for_each(|name| {
                        std::fs::write(self.get_sync_delay_path(name), delay_ms.to_string())
                    })
                };
                set_sync_delay(latency_ms)?;
                let names = list_names(|role| role != Role::Log);
                if !names.is_empty() {
                    self.apply_rule(
                        Rule::Delay {
                            names: names.into_iter().collect(),
                            delay: Duration::from_millis(latency_ms.into()),
                        },
                        end,
                    )?;
                }
                sleep_until(end);
                set_sync_delay(0)?;
            }
            FaultAction::Disconnect => {
                bail!("a trunk is disconnected by its callers, not by the cluster")
            }
        }
        Ok(())
    }

    /// Returns the condition of the traffic from `source` to `destination`.
    ///
    /// A carrier, whose media does not pass through the proxy, uses any name that no node has.
    pub fn get_link_state(&self, source: &str, destination: &str) -> LinkState {
        self.proxy
            .as_ref()
            .map(|proxy| proxy.get_link_state(source, destination))
            .unwrap_or_default()
    }

    fn get_sync_delay_path(&self, name: &str) -> PathBuf {
        crate::local::get_sync_delay_path(&self.cluster.config, name)
    }

    fn apply_rule(&self, rule: Rule, end: Instant) -> Result<()> {
        let proxy = self
            .proxy
            .as_ref()
            .context("the fault was not in `LocalOptions::faults`")?;
        proxy.with_rule(rule, || sleep_until(end));
        Ok(())
    }

    fn select_targets(&self, fault: &Fault) -> Result<Vec<NodeSpec>> {
        let state = self.supervisor.lock_state();
        let candidates = state.processes.values().filter(|process| {
            fault.role.includes_kind(process.node.kind)
                && fault.zone.is_none_or(|zone| process.node.zone == zone)
        });
        let loads = candidates.clone().filter_map(|process| {
            Some((
                &process.node,
                read_cpu_seconds(process.child.as_ref()?.id()),
            ))
        });
        let (busiest, _) = loads
            .max_by(|left, right| left.1.total_cmp(&right.1))
            .with_context(|| {
                format!(
                    "no process with the role {:?} is running in the zone",
                    fault.role
                )
            })?;
        Ok(match fault.scope {
            None | Some(FaultScope::Process) => vec![busiest.clone()],
            Some(FaultScope::Zone) => candidates.map(|process| process.node.clone()).collect(),
            Some(FaultScope::Machine) => self
                .cluster
                .nodes
                .iter()
                .filter(|node| node.host == busiest.host && FaultRole::All.includes_kind(node.kind))
                .cloned()
                .collect(),
        })
    }

    /// Copies a node's data directory as it is at one instant. The node is paused only for the files that changed during a first pass.
    fn copy_disk(&self, name: &str, destination: &Path) -> Result<()> {
        let source = self.cluster.config.get_data_path(name);
        // File times come from a coarse clock.
        let first_pass_start = SystemTime::now() - Duration::from_millis(100);
        // The first pass fails if the node deletes a file meanwhile; the second copies what is missing.
        let _ = synchronize_directory(&source, destination, first_pass_start);
        self.supervisor
            .signal_nodes(&[name.to_owned()], Signal::STOP);
        let result = synchronize_directory(&source, destination, first_pass_start);
        self.supervisor
            .signal_nodes(&[name.to_owned()], Signal::CONT);
        result.with_context(|| format!("cannot copy {}", source.display()))
    }
}

/// Makes `destination` equal to `source`, assuming that copies of files older than `modified_since` are current.
fn synchronize_directory(
    source: &Path,
    destination: &Path,
    modified_since: SystemTime,
) -> Result<()> {
    for entry in walkdir::WalkDir::new(source) {
        let entry = entry?;
        let copy = destination.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            std::fs::create_dir_all(copy)?;
        } else if !copy.exists() || entry.metadata()?.modified()? >= modified_since {
            std::fs::copy(entry.path(), copy)?;
        }
    }
    for entry in walkdir::WalkDir::new(destination) {
        let entry = entry?;
        if entry.file_type().is_file()
            && !source
                .join(entry.path().strip_prefix(destination)?)
                .exists()
        {
            std::fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
