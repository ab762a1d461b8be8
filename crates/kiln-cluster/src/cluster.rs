//! A running cluster, as seen from outside.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kiln_net::ClusterAccess;
use kiln_protocol::node::{NodeStatus, Problem, Role, WorkerLoad};

use crate::{ClusterConfig, NodeSpec, Port};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// A cluster's configuration, nodes and credentials.
#[derive(Clone, Debug)]
pub struct Cluster {
    /// The cluster file.
    pub config: ClusterConfig,
    /// Every process in the file.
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
    /// Loads the cluster file at `path` and its credentials.
    pub fn load(path: &Path) -> Result<Self> {
        let config = ClusterConfig::load(path, &[])?;
        Ok(Self {
            nodes: config.topology.list_nodes(),
            access: config.load_access()?,
            config,
        })
    }

    /// Asks every member for its status, waiting at most a second.
    pub fn fetch_status(&self) -> Result<ClusterStatus> {
        let addresses = self.access.seeds.iter().map(|seed| seed.address.as_str());
        let mut cluster_status = ClusterStatus::default();
        let statuses = kiln_net::fetch_statuses(addresses, &self.access, STATUS_TIMEOUT)?;
        for (seed, status) in self.access.seeds.iter().zip(statuses) {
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
                .filter(|node| !is_ready(&status, node))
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
