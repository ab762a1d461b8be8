//! A temporary cluster on this machine.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kiln_protocol::node::Stage;

use crate::fault::Proxy;
use crate::{
    Cluster, ClusterConfig, Fault, FaultAction, LocalOptions, NodeKind, Port, PortReservation,
    Supervisor, plan_local_cluster,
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
    pub(crate) proxy: Option<Proxy>,
    _directory: tempfile::TempDir,
    _ports: PortReservation,
}

impl LocalCluster {
    /// Starts every node and waits until all are ready.
    pub fn start(options: &LocalOptions) -> Result<Self> {
        let (file, ports) = plan_local_cluster(options)?;
        let directory = tempfile::Builder::new()
            .prefix("kiln-")
            .tempdir()
            .context("cannot create a temporary directory")?;
        let mut config = ClusterConfig {
            path: std::path::absolute(directory.path().join("cluster.toml"))?,
            file,
        };
        let program = options
            .program
            .clone()
            .map_or_else(std::env::current_exe, Ok)?;
        let supervisor = Arc::new(Supervisor::new(program.clone(), config.clone(), None)?);
        crate::interrupt::clean_up_on_interrupt(
            Arc::downgrade(&supervisor),
            directory.path().to_owned(),
        )?;

        let nodes = config.list_nodes();
        let proxy = options
            .faults
            .iter()
            .any(Fault::needs_proxy)
            .then(Proxy::start)
            .transpose()?;
        if let Some(proxy) = &proxy {
            for node in nodes.iter().filter(|node| node.kind.is_member()) {
                let address =
                    proxy.add_route(None, &node.name, node.get_listen_address(Port::Main))?;
                config
                    .file
                    .advertise
                    .insert(node.name.clone(), address.to_string());
            }
        }
        config.file.save(&config.path)?;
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

        let claims_server = nodes
            .iter()
            .find(|node| node.kind == NodeKind::ClaimsServer);
        for node in &nodes {
            let mut arguments = Vec::new();
            if let (Some(proxy), Some(server), NodeKind::Worker { stage: Stage::Tool }) =
                (&proxy, claims_server, node.kind)
            {
                // HTTP does not name its sender, so each tool worker has its own route.
                let address = proxy.add_route(
                    Some(&node.name),
                    &server.name,
                    server.get_listen_address(Port::Main),
                )?;
                arguments.push(format!("--set=claims.url=http://{address}"));
            }
            if matches!(node.kind, NodeKind::Log { .. })
                && options
                    .faults
                    .iter()
                    .any(|fault| fault.action == FaultAction::Slow)
            {
                arguments.push(format!(
                    "--set=log.store.sync_delay_file={}",
                    get_sync_delay_path(&config, &node.name).display()
                ));
            }
            supervisor.add_node(node.clone(), arguments);
        }
        let cluster = Cluster::load(&config.path)?;
        cluster.wait_until_ready(READY_TIMEOUT, || supervisor.check_crashes())?;
        Ok(Self {
            cluster,
            supervisor,
            proxy,
            _directory: directory,
            _ports: ports,
        })
    }
}

/// Returns the file whose number of milliseconds the replica `name` adds to each disk sync.
pub(crate) fn get_sync_delay_path(config: &ClusterConfig, name: &str) -> std::path::PathBuf {
    config.get_data_path(&format!("run/{name}.sync-delay"))
}
