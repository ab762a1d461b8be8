//! Restarts supervised nodes one after another, without losing a call.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::TcpListener;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kiln_protocol::node::{Role, Stage};
use rustix::process::{Pid, Signal};

use crate::config::StartupSettings;
use crate::supervisor_lock::{get_pid_path, read_pid};
use crate::{Cluster, ClusterStatus, NodeKind, NodeSpec, Port, find_supervisor};

const STEP_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a node waits for the peers that must serve its calls during its restart.
const PEER_TIMEOUT: Duration = Duration::from_secs(30);
/// Workers restart in this many batches, so that a pool keeps most of its slots.
const WORKER_BATCH_COUNT: usize = 10;
/// The texts of `rustls` for a certificate that is refused, and for one that has expired.
const INVALID_CERTIFICATE: &str = "invalid peer certificate";
const EXPIRED_CERTIFICATE: &str = "certificate expired";
/// From a listener's refusal of a process with another cluster id.
const OTHER_CLUSTER: &str = "belongs to another cluster";

impl Cluster {
    /// Lists the nodes of `host`, or all nodes.
    pub fn list_host_nodes(&self, host: Option<&str>) -> Vec<&NodeSpec> {
        let nodes = self.nodes.iter();
        nodes
            .filter(|node| host.is_none_or(|host| node.host == host))
            .collect()
    }

    /// Lists the running nodes of `host` whose startup settings or secrets have changed since.
    pub fn list_outdated_nodes(&self, host: Option<&str>) -> Result<Vec<&NodeSpec>> {
        let mut nodes = self.list_host_nodes(host);
        let kinds: BTreeSet<NodeKind> = nodes.iter().map(|node| node.kind).collect();
        let compute_digest = |kind| Ok((kind, self.config.compute_startup_digest(kind)?));
        let digests: BTreeMap<_, _> = kinds
            .into_iter()
            .map(compute_digest)
            .collect::<Result<_>>()?;
        nodes.retain(|node| {
            let expected = StartupSettings::new(&self.config, node, digests[&node.kind].clone());
            // The supervisor restarts the console at every reload.
            node.kind != NodeKind::Console
                && self.is_running(node)
                && (self.config.load_startup_settings(&node.name))
                    .is_some_and(|settings| settings != Some(expected))
        });
        Ok(nodes)
    }

    /// Lists the nodes of `host` that have no process.
    pub fn list_stopped_nodes(&self, host: Option<&str>) -> Vec<&NodeSpec> {
        let mut nodes = self.list_host_nodes(host);
        nodes.retain(|node| !self.is_running(node));
        nodes
    }

    fn is_running(&self, node: &NodeSpec) -> bool {
        get_pid_path(&self.config, &node.name).exists()
    }

    /// Fails if a running node of `host` could not start again where the file now puts it.
    pub fn check_moved_nodes(&self, host: Option<&str>) -> Result<()> {
        for node in self.list_host_nodes(host) {
            let settings = self.config.load_startup_settings(&node.name).flatten();
            let is_new = settings.is_none() && !self.is_running(node);
            if is_new && node.kind.role() == Role::Log {
                let address = node.get_listen_address(Port::Main);
                TcpListener::bind(address).with_context(|| {
                    format!("{} cannot start on {address}; let a removed log group drain before adding one in its position", node.name)
                })?;
            }
            let Some(old) = settings.filter(|_| self.is_running(node)) else {
                continue;
            };
            ensure!(
                old.zone == node.zone || node.kind.role() != Role::Log,
                "`host.zone`: {} runs in zone {}, which is its slot in its log group, and cannot move to zone {}",
                node.name,
                old.zone,
                node.zone
            );
            let address = node.get_listen_address(Port::Main);
            let Some(old_address) = old.listen_address.filter(|old| *old != address) else {
                continue;
            };
            match TcpListener::bind(address) {
                Err(error)
                    if error.kind() != ErrorKind::AddrInUse
                        || old_address.port() != address.port() =>
                {
                    bail!(
                        "{} cannot move from {old_address} to {address}: {error}; a log group's position in \
                     `log_groups` sets its port, so change only the end of that list",
                        node.name
                    )
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Fails if a restart would cut `nodes` off from the archive, or from peers that are still valid.
    pub fn check_rejoining(&self, nodes: &[&NodeSpec]) -> Result<()> {
        let status = self.fetch_status()?;
        let archive = self.config.load_archive_settings()?;
        ensure!(
            !status.members.is_empty()
                || !self
                    .nodes
                    .iter()
                    .any(|node| has_failure(&status, node, OTHER_CLUSTER)),
            "the nodes run with another archive or archive path; stop the whole cluster to change it"
        );
        for node in nodes {
            ensure!(
                node.kind.role() != Role::Log || archive.s3.is_some() || !archive.is_unmounted(),
                "{} is not mounted, so {} could not start again",
                archive.directory.display(),
                node.name
            );
            ensure!(
                !has_failure(&status, node, INVALID_CERTIFICATE)
                    || has_failure(&status, node, EXPIRED_CERTIFICATE)
                    // Other hosts have the new authority, which this one has missed.
                    || !status.members.is_empty(),
                "`ca.pem` does not accept the certificate that {} runs with; keep its authority in that file until every host has the new certificate",
                node.name
            );
        }
        Ok(())
    }

    /// Makes the supervisor apply the file, and waits until it has replaced the console's process.
    pub fn reload_supervisor(&self, supervisor_pid: Pid, host: Option<&str>) -> Result<()> {
        let mut consoles = self.list_host_nodes(host);
        consoles.retain(|node| node.kind == NodeKind::Console);
        let old_pids = Vec::from_iter(consoles.iter().filter_map(|node| self.find_pid(node)));
        rustix::process::kill_process(supervisor_pid, Signal::HUP)?;
        self.wait_for_nodes(
            PEER_TIMEOUT,
            || Ok(()),
            |_, node| {
                !consoles.contains(&node)
                    || self
                        .find_pid(node)
                        .is_none_or(|pid| !old_pids.contains(&pid))
            },
        )
    }

    /// Waits until `nodes` have started. A new log replica only has to answer, because it is not
    /// ready before the other hosts have started its peers.
    pub fn wait_until_started(&self, nodes: &[&NodeSpec], timeout: Duration) -> Result<()> {
        self.wait_for_nodes(
            timeout,
            || Ok(()),
            |status, node| {
                !nodes.contains(&node)
                    || status.get_ready_process_id(node).is_some()
                    || (node.kind.role() == Role::Log && status.members.contains_key(&node.name))
            },
        )
    }

    /// Drains and restarts every node of `host`, or of a cluster that runs wholly on this machine.
    pub fn restart_nodes(
        &self,
        host: Option<&str>,
        report: impl FnMut(&[&NodeSpec]),
    ) -> Result<()> {
        self.check_moved_nodes(host)?;
        self.check_rejoining(&self.list_host_nodes(host))?;
        self.restart_listed_nodes(host, &self.list_host_nodes(host), report)?;
        self.check_releases(host)
    }

    /// Fails if another release has started a node of `host`.
    fn check_releases(&self, host: Option<&str>) -> Result<()> {
        for node in self.list_host_nodes(host) {
            ensure!(
                self.config.load_startup_settings(&node.name) != Some(None),
                "{} still runs another release, because the supervisor starts that binary; restart the service, or run `kiln cluster down` and `up`",
                node.name
            );
        }
        Ok(())
    }

    /// Drains and restarts `nodes`, which the supervisor of `host` runs. `report` receives each step.
    ///
    /// Other nodes may be down, unless a step would leave calls without a quorum or a successor.
    pub fn restart_listed_nodes(
        &self,
        host: Option<&str>,
        nodes: &[&NodeSpec],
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
        let mut nodes = nodes.to_vec();
        let expired_nodes = self.extract_expired_nodes(&mut nodes)?;
        if !expired_nodes.is_empty() {
            plan_batches(&expired_nodes)
                .iter()
                .for_each(|batch| report(batch));
            self.restart_expired_nodes(&expired_nodes, check_supervisor)?;
        }
        for batch in plan_batches(&nodes) {
            let is_ready = |status: &ClusterStatus, peer: &NodeSpec| {
                batch
                    .iter()
                    .all(|node| !self.is_blocked_by(node, peer, status))
            };
            self.wait_for_nodes(PEER_TIMEOUT, check_supervisor, is_ready)
                .with_context(|| format!("restarting {} would interrupt calls", batch[0].name))?;
            report(&batch);
            self.restart_batch(&batch, check_supervisor)?;
        }
        Ok(())
    }

    /// Moves the nodes that an expired certificate cuts off from `nodes` to the result.
    fn extract_expired_nodes<'a>(
        &self,
        nodes: &mut Vec<&'a NodeSpec>,
    ) -> Result<Vec<&'a NodeSpec>> {
        let status = self.fetch_status()?;
        // The nodes of a host share a certificate, and one may have failed to answer in time.
        let expired_hosts = BTreeSet::from_iter(
            (self.nodes.iter())
                .filter(|node| has_failure(&status, node, EXPIRED_CERTIFICATE))
                .map(|node| &node.host),
        );
        let is_expired = |node: &NodeSpec| {
            status.failures.contains_key(&node.name) && expired_hosts.contains(&node.host)
        };
        let controllers = Vec::from_iter(
            self.nodes
                .iter()
                .filter(|node| node.kind == NodeKind::Controller),
        );
        let are_workers_cut_off = controllers.iter().any(|node| is_expired(node))
            && !controllers
                .iter()
                .any(|node| status.members.contains_key(&node.name));
        Ok(Vec::from_iter(nodes.extract_if(.., |node| {
            is_expired(node) || (are_workers_cut_off && node.kind.role() == Role::Worker)
        })))
    }

    /// No peer can take the calls of `nodes`, so they restart together. They cannot become ready
    /// while other hosts have the expired certificate.
    fn restart_expired_nodes(
        &self,
        nodes: &[&NodeSpec],
        check_supervisor: impl Fn() -> Result<()>,
    ) -> Result<()> {
        check_supervisor()?;
        let old_pids = self.terminate_nodes(nodes)?;
        self.wait_for_nodes(STEP_TIMEOUT, check_supervisor, |status, node| {
            !nodes.contains(&node)
                || (self
                    .find_pid(node)
                    .is_some_and(|pid| !old_pids.contains(&pid))
                    && (!node.kind.is_member() || status.members.contains_key(&node.name)))
        })
    }

    fn find_pid(&self, node: &NodeSpec) -> Option<Pid> {
        read_pid(&get_pid_path(&self.config, &node.name))
    }

    /// Returns the ids of the processes that now drain.
    fn terminate_nodes(&self, nodes: &[&NodeSpec]) -> Result<Vec<Pid>> {
        let pids = Vec::from_iter(nodes.iter().filter_map(|node| self.find_pid(node)));
        for &pid in &pids {
            rustix::process::kill_process(pid, Signal::TERM)?;
        }
        Ok(pids)
    }

    /// Returns whether `node` cannot stop because `peer` is not ready.
    fn is_blocked_by(&self, node: &NodeSpec, peer: &NodeSpec, status: &ClusterStatus) -> bool {
        let is_peer = |other: &NodeSpec| other.kind == node.kind && other != node;
        let is_ready = |other: &NodeSpec| status.get_ready_process_id(other).is_some();
        node.kind.is_member()
            && is_peer(peer)
            && match node.kind {
                NodeKind::Log { .. } => !is_ready(peer),
                _ => {
                    is_ready(node)
                        && !self
                            .nodes
                            .iter()
                            .any(|other| is_peer(other) && is_ready(other))
                }
            }
    }

    fn restart_batch(
        &self,
        batch: &[&NodeSpec],
        check_supervisor: impl Fn() -> Result<()>,
    ) -> Result<()> {
        let old_status = self.fetch_status()?;
        let old_pids = self.terminate_nodes(batch)?;
        self.wait_for_nodes(STEP_TIMEOUT, check_supervisor, |status, node| {
            let is_new = |process_id| {
                (process_id == 0 || old_status.get_ready_process_id(node) != Some(process_id))
                    && self
                        .find_pid(node)
                        .is_some_and(|pid| !old_pids.contains(&pid))
            };
            !batch.contains(&node) || status.get_ready_process_id(node).is_some_and(is_new)
        })
    }
}

fn has_failure(status: &ClusterStatus, node: &NodeSpec, text: &str) -> bool {
    (status.failures.get(&node.name)).is_some_and(|reason| reason.contains(text))
}

/// Controllers come first, because a call that a new worker has served can move only to a controller that
/// reaches one. Log replicas come last, so that a missing peer of theirs blocks nothing else.
fn plan_batches<'a>(nodes: &[&'a NodeSpec]) -> Vec<Vec<&'a NodeSpec>> {
    let mut batches = vec![Vec::new(); WORKER_BATCH_COUNT];
    for stage in Stage::ALL {
        let workers = nodes
            .iter()
            .filter(|node| node.kind == NodeKind::Worker { stage });
        for (index, worker) in workers.enumerate() {
            batches[index % WORKER_BATCH_COUNT].push(*worker);
        }
    }
    let others = nodes.iter().filter(|node| node.kind.role() != Role::Worker);
    batches.extend(others.map(|node| vec![*node]));
    batches.retain(|batch| !batch.is_empty());
    batches.sort_by_key(|batch| {
        let role = batch[0].kind.role();
        (role == Role::Log, role != Role::Controller)
    });
    batches
}
