//! A temporary cluster on this machine.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::{
    Cluster, ClusterConfig, LaunchOptions, LocalOptions, PortReservation, Supervisor,
    plan_local_cluster,
};

const READY_TIMEOUT: Duration = Duration::from_secs(120);

/// A cluster of child processes with its data in a temporary directory.
///
/// Dropping it, or interrupting the program, ends the processes and deletes the data.
pub struct LocalCluster {
    /// The cluster as its clients see it.
    pub cluster: Cluster,
    /// Its processes.
    pub supervisor: Arc<Supervisor>,
    _directory: tempfile::TempDir,
    _ports: PortReservation,
}

impl LocalCluster {
    /// Starts every node and waits until all are ready.
    pub fn start(options: &LocalOptions) -> Result<Self> {
        Self::start_with(options, |_| Ok(BTreeMap::new()))
    }

    /// Like [`Self::start`]. `configure` may change the cluster file first, and returns launch
    /// options by node name.
    pub fn start_with(
        options: &LocalOptions,
        configure: impl FnOnce(&mut ClusterConfig) -> Result<BTreeMap<String, LaunchOptions>>,
    ) -> Result<Self> {
        let directory = tempfile::Builder::new()
            .prefix("kiln-")
            .tempdir()
            .context("cannot create a temporary directory")?;
        let (mut config, ports) =
            plan_local_cluster(options, &directory.path().join("cluster.toml"))?;
        let program = options
            .program
            .clone()
            .map_or_else(std::env::current_exe, Ok)?;
        let supervisor = Arc::new(Supervisor::new(program.clone(), config.clone(), None)?);
        crate::interrupt::clean_up_on_interrupt(
            Arc::downgrade(&supervisor),
            directory.path().to_owned(),
        )?;

        let mut launch_options = configure(&mut config)?;
        config.save(&config.path)?;
        let check = std::process::Command::new(&program)
            .args(["cluster", "check", "--config"])
            .arg(&config.path)
            .output()?;
        ensure!(
            check.status.success(),
            "{}",
            String::from_utf8_lossy(&check.stderr)
                .trim()
                .trim_start_matches("error: ")
        );

        for node in config.topology.list_nodes() {
            let options = launch_options.remove(&node.name).unwrap_or_default();
            supervisor.add_node(node, options);
        }
        let cluster = Cluster::load(&config.path)?;
        cluster.wait_until_ready(READY_TIMEOUT, || supervisor.check_crashes())?;
        Ok(Self {
            cluster,
            supervisor,
            _directory: directory,
            _ports: ports,
        })
    }
}
