//! Restarts supervised nodes one after another, without losing a call.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kiln_protocol::node::{Role, Stage};
use rustix::process::Signal;

use crate::supervisor::{get_pid_path, read_pid};
use crate::{Cluster, NodeKind, NodeSpec, find_supervisor};

const STEP_TIMEOUT: Duration = Duration::from_secs(600);
/// Workers restart in this many batches, so that a pool keeps most of its slots.
const WORKER_BATCH_COUNT: usize = 10;

impl Cluster {
    /// Drains and restarts every node of `host`, or of a cluster that runs wholly on this machine.
    ///
    /// Each step waits until the whole cluster is ready. `report` receives the nodes of each step.
    pub fn restart_nodes(
        &self,
        host: Option<&str>,
        mut report: impl FnMut(&[&NodeSpec]),
    ) -> Result<()> {
        let check_supervisor = || {
            ensure!(
                find_supervisor(&self.config, host).is_some(),
                "the cluster of {} is not running on this machine",
                self.config.path.display()
            );
            Ok(())
        };
        let nodes = || {
            self.nodes
                .iter()
                .filter(|node| host.is_none_or(|host| node.host == host))
        };
        let mut batches = vec![Vec::new(); WORKER_BATCH_COUNT];
        for stage in Stage::ALL {
            for (index, worker) in nodes()
                .filter(|node| node.kind == NodeKind::Worker { stage })
                .enumerate()
            {
                batches[index % WORKER_BATCH_COUNT].push(worker);
            }
        }
        batches.extend(
            nodes()
                .filter(|node| node.kind.role() != Role::Worker)
                .map(|node| vec![node]),
        );

        self.wait_until_ready(STEP_TIMEOUT, check_supervisor)?;
        for batch in batches.iter().filter(|batch| !batch.is_empty()) {
            report(batch);
            let find_pid = |node: &NodeSpec| read_pid(&get_pid_path(&self.config, &node.name));
            let old_status = self.fetch_status()?;
            let mut old_pids = Vec::new();
            for node in batch {
                let pid =
                    find_pid(node).with_context(|| format!("{} is not running", node.name))?;
                rustix::process::kill_process(pid, Signal::TERM)?;
                old_pids.push(pid);
            }
            self.wait_for_nodes(STEP_TIMEOUT, check_supervisor, |status, node| {
                let Some(process_id) = status.get_ready_process_id(node) else {
                    return false;
                };
                let is_new = || {
                    (process_id == 0 || old_status.get_ready_process_id(node) != Some(process_id))
                        && find_pid(node).is_some_and(|pid| !old_pids.contains(&pid))
                };
                !batch.contains(&node) || is_new()
            })?;
        }
        Ok(())
    }
}
