//! A running cluster, as seen from outside.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kiln_net::ClusterAccess;
use kiln_protocol::node::{NodeStatus, Problem, Role, WorkerLoad};

use crate::topology::TOOL;
use crate::{ClusterConfig, NodeSpec, Port};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// A cluster's configuration, nodes and credentials.
#[derive(Clone, Debug)]
pub struct Cluster {
    /// The cluster file.
    pub config: ClusterConfig,
    /// Every process of its hosts.
    pub nodes: Vec<NodeSpec>,
    /// What a client needs to connect.
    pub access: ClusterAccess,
}

/// What the reachable members reported at one time.
#[derive(Clone, Debug, Default)]
pub struct ClusterStatus {
    /// Each member that answered, by name.
    pub members: BTreeMap<String, NodeStatus>,
    /// Why each other member gave no status, by name.
    pub failures: BTreeMap<String, String>,
    /// The newest load of each worker that a controller is connected to, by name.
    pub workers: BTreeMap<String, WorkerLoad>,
}

impl ClusterStatus {
    /// Lists what the members report, once for each kind and subject.
    pub fn list_problems(&self) -> Vec<Problem> {
        let problems = self.members.values().flat_map(|status| &status.problems);
        let problems: BTreeMap<_, _> = problems
            .map(|problem| ((&problem.kind, &problem.subject), problem.clone()))
            .collect();
        problems
            .into_values()
            .chain(self.find_file_difference())
            .collect()
    }

    fn find_file_difference(&self) -> Option<Problem> {
        let mut names_by_digest = BTreeMap::<u32, Vec<&str>>::new();
        for (name, status) in &self.members {
            if let Some(digest) = status.config_digest.filter(|_| !status.is_draining) {
                names_by_digest.entry(digest).or_default().push(name);
            }
        }
        let mut groups: Vec<_> = names_by_digest.into_values().collect();
        groups.sort_by_key(Vec::len);
        groups.pop();
        (!groups.is_empty()).then(|| Problem {
            kind: "cluster_file_differs".to_owned(),
            subject: groups.concat().join(", "),
            detail:
                "the other nodes have another cluster file; copy one file to every host and reload"
                    .to_owned(),
        })
    }

    /// Returns the `process_id` of `node` if it is ready. Nodes that serve only HTTP have id 0.
    pub fn get_ready_process_id(&self, node: &NodeSpec) -> Option<u64> {
        match node.kind.role() {
            Role::Worker => self
                .workers
                .get(&node.name)
                .filter(|load| !load.is_draining)
                .map(|load| load.process_id),
            Role::Client => is_listening(&node.get_address(Port::Main)).then_some(0),
            _ => self
                .members
                .get(&node.name)
                .filter(|status| status.is_ready)
                .map(|status| status.process_id),
        }
    }
}

fn is_listening(address: &str) -> bool {
    let mut addresses = std::net::ToSocketAddrs::to_socket_addrs(address)
        .into_iter()
        .flatten();
    addresses.any(|address| std::net::TcpStream::connect_timeout(&address, STATUS_TIMEOUT).is_ok())
}

impl Cluster {
    /// Loads the cluster file at `path` and its credentials, and finds the hosts of its pools.
    pub fn load(path: &Path) -> Result<Self> {
        Self::from_config(ClusterConfig::load(path, &[])?.to_refreshed()?)
    }

    /// Loads the credentials of `config`.
    pub fn from_config(config: ClusterConfig) -> Result<Self> {
        Ok(Self {
            nodes: config.topology.list_nodes(),
            access: config.load_access()?,
            config,
        })
    }

    /// Returns the cluster with the hosts that it has now.
    pub fn to_refreshed(&self) -> Result<Self> {
        let config = self.config.to_refreshed()?;
        Ok(Self {
            nodes: config.topology.list_nodes(),
            access: ClusterAccess {
                seeds: config.topology.list_seeds(),
                ..self.access.clone()
            },
            config,
        })
    }

    /// Returns whether `node` is a `tool` worker that serves no controller, because the claims system's limit leaves it no slot.
    pub fn is_standby(&self, node: &NodeSpec) -> bool {
        node.kind == TOOL && self.config.count_tool_slots(node) == 0
    }

    /// Asks every member for its status, waiting at most a second.
    pub fn fetch_status(&self) -> Result<ClusterStatus> {
        let members = self.nodes.iter().filter(|node| node.kind.is_member());
        let members = Vec::from_iter(members.map(|node| self.config.topology.build_member(node)));
        let addresses = members.iter().map(|member| member.address.as_str());
        let mut cluster_status = ClusterStatus::default();
        let statuses = kiln_net::fetch_statuses(addresses, &self.access, STATUS_TIMEOUT)?;
        for (seed, status) in members.iter().zip(statuses) {
            let status = match status {
                Ok(status) => status,
                Err(reason) => {
                    cluster_status.failures.insert(seed.name.clone(), reason);
                    continue;
                }
            };
            for (name, load) in &status.workers {
                let newest = cluster_status.workers.entry(name.clone()).or_insert(*load);
                if load.total_busy_us > newest.total_busy_us {
                    *newest = *load;
                }
            }
            cluster_status
                .members
                .insert(status.member.name.clone(), status);
        }
        Ok(cluster_status)
    }

    /// Waits up to `timeout` for the problems that nodes report while their peers start.
    pub fn wait_until_healthy(&self, timeout: Duration) -> Result<()> {
        self.wait_for_nodes(
            timeout,
            || Ok(()),
            |status, node| {
                status.get_ready_process_id(node).is_some()
                    && (!node.kind.is_member() || status.list_problems().is_empty())
            },
        )
    }

    /// Waits until every node is ready. `check_processes` ends the wait early with an error.
    pub fn wait_until_ready(
        &self,
        timeout: Duration,
        check_processes: impl Fn() -> Result<()>,
    ) -> Result<()> {
        self.wait_for_nodes(timeout, check_processes, |status, node| {
            status.get_ready_process_id(node).is_some()
        })
    }

    /// Waits until the nodes of `host` are ready.
    pub fn wait_for_host(
        &self,
        host: &str,
        timeout: Duration,
        check_processes: impl Fn() -> Result<()>,
    ) -> Result<()> {
        self.wait_for_nodes(timeout, check_processes, |status, node| {
            node.host != host || status.get_ready_process_id(node).is_some()
        })
    }

    pub(crate) fn wait_for_nodes(
        &self,
        timeout: Duration,
        check_processes: impl Fn() -> Result<()>,
        is_ready: impl Fn(&ClusterStatus, &NodeSpec) -> bool,
    ) -> Result<()> {
        let start = Instant::now();
        loop {
            check_processes()?;
            let status = self.fetch_status()?;
            let pending: Vec<&str> = self
                .nodes
                .iter()
                .filter(|node| !is_ready(&status, node) && !self.is_standby(node))
                .map(|node| node.name.as_str())
                .collect();
            if pending.is_empty() {
                return Ok(());
            }
            ensure!(
                start.elapsed() < timeout,
                "{} nodes are not ready after {timeout:?}, including {}",
                pending.len(),
                pending[..pending.len().min(8)].join(", ")
            );
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}
