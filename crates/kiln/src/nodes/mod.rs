//! Builds each role's settings from the cluster file and runs one node.

pub(crate) mod agents;
pub(crate) mod claims_server;
pub(crate) mod console;
pub(crate) mod controller;
mod desks;
mod executor;
pub(crate) mod gateway;
pub(crate) mod log;
mod reload;
mod replica_jobs;
pub(crate) mod speech;
pub(crate) mod speech_servers;
pub(crate) mod worker;

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use kiln_cluster::{ClusterConfig, HOSTS_PATH_VARIABLE, NodeKind, NodeSpec, Override, Port, Share};
use kiln_net::{Node, NodeOptions};
use kiln_protocol::node::Stage;

use crate::commands::ConfigArgument;

#[derive(clap::Args)]
pub(crate) struct NodeArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The node's name, ROLE-HOST-INDEX; optional if the cluster has one node of this role
    #[arg(long)]
    name: Option<String>,
    /// Change a setting for this node
    #[arg(long = "set", value_name = "SECTION.KEY=VALUE")]
    overrides: Vec<Override>,
    /// The node was removed, and only drains: a copy of the last cluster file that has it
    #[arg(long, value_name = "FILE", hide = true)]
    removed_from: Option<PathBuf>,
}

/// One node and its cluster.
#[derive(Clone)]
pub(crate) struct NodeContext {
    pub(crate) config: ClusterConfig,
    pub(crate) spec: NodeSpec,
}

impl NodeArguments {
    /// Finds the node that `kiln <command>` is to run.
    pub(crate) fn load_context(&self, command: &str, stage: Option<Stage>) -> Result<NodeContext> {
        let mut config = ClusterConfig::load(self.config.find_path()?, &self.overrides)?;
        if let Some(path) = &self.removed_from {
            let previous = ClusterConfig::load(path, &self.overrides)?;
            config = ClusterConfig {
                settings: previous.settings,
                topology: previous.topology,
                is_superseded: true,
                ..config
            };
        } else {
            config.hosts_path = std::env::var_os(HOSTS_PATH_VARIABLE).map(PathBuf::from);
            if config.hosts_path.is_some() {
                config.refresh_hosts()?;
            }
        }
        let iter_candidates = || {
            config.topology.iter_selected_nodes(|kind| {
                kind.command() == command
                    && stage.is_none_or(|stage| kind == NodeKind::Worker { stage })
            })
        };
        let spec = match &self.name {
            Some(name) => iter_candidates().find(|node| node.name == *name),
            None => iter_candidates()
                .next()
                .filter(|_| iter_candidates().count() == 1),
        };
        let Some(spec) = spec else {
            let names: Vec<String> = iter_candidates().take(12).map(|node| node.name).collect();
            bail!(
                "--name must be one of the {} {command} nodes in {}: {}",
                iter_candidates().count(),
                config.path.display(),
                names.join(", ")
            );
        };
        config.assign_archive_id()?;
        _ = crate::huge_text::request_huge_text();
        if std::env::var_os("KILN_SUPERVISOR_PID").is_some()
            && let Err(error) = config.save_startup_settings(&spec)
        {
            tracing::warn!("a reload cannot detect this node's changed settings: {error:#}");
        }
        Ok(NodeContext { spec, config })
    }
}

impl NodeContext {
    /// Joins the cluster. SIGTERM then drains the node.
    pub(crate) fn start_node(&self) -> Result<Node> {
        self.start_node_with_reload(|_| Ok(()))
    }

    /// Like [`Self::start_node`]. `apply_reload` receives the context now, and after each change of the
    /// hosts or of the cluster file.
    pub(crate) fn start_node_with_reload(
        &self,
        apply_reload: impl Fn(&Self) -> Result<()> + Send + 'static,
    ) -> Result<Node> {
        let listen = self
            .spec
            .kind
            .is_member()
            .then(|| self.spec.get_listen_address(Port::Main));
        let mut cluster = self.config.load_access()?;
        if listen.is_none() && self.config.hosts_path.is_some() {
            // The supervisor names the controllers, so the worker follows no member's list.
            cluster.seeds.clear();
        }
        let mut node = Node::start(NodeOptions {
            member: self.config.topology.build_member(&self.spec),
            listen,
            cluster,
        })?;
        node.register_drain_signals()?;
        if self.config.is_superseded {
            signal_hook::low_level::raise(signal_hook::consts::SIGUSR1)?;
        }
        reload::watch_reloads(self, node.handle(), apply_reload)?;
        if self.spec.kind.is_member() {
            let address = self.spec.get_listen_address(Port::Metrics);
            let settings = console::load_settings(&self.config)?;
            kiln_admin::spawn_monitoring_endpoint(address, node.handle(), &settings)
                .with_context(|| format!("cannot serve metrics on {address}"))?;
        }
        tracing::info!(
            name = self.spec.name,
            version = env!("CARGO_PKG_VERSION"),
            "node started"
        );
        Ok(node)
    }

    /// Returns the node's part of the cluster's rating.
    pub(crate) fn compute_share(&self) -> Share {
        self.config.compute_share(&self.spec)
    }

    /// Returns the directory of the node's durable data.
    pub(crate) fn get_data_directory(&self) -> PathBuf {
        self.config.get_data_path(&self.spec.name)
    }

    /// Derives the seed of the node's simulated latencies from the cluster's seed, if it has one.
    pub(crate) fn derive_seed(&self) -> u64 {
        let cluster_seed = self
            .config
            .settings
            .seed
            .map_or_else(rand::random, u64::from);
        xxhash_rust::xxh3::xxh3_64_with_seed(self.spec.name.as_bytes(), cluster_seed)
    }
}

/// Validates every role's section, so that a bad setting is reported before any node starts.
pub(crate) fn check_settings(config: &ClusterConfig) -> Result<()> {
    let config = &config.add_sample_hosts()?;
    config.validate()?;
    console::load_settings(config)?;
    console::check_placeholder_tokens(config)?;
    agents::check_settings(config)?;
    desks::load_desks(config)?;
    speech::load_settings(config)?;
    speech_servers::check_settings(config)?;
    let mut nodes = config.topology.list_nodes();
    nodes.dedup_by_key(|node| node.kind);
    nodes.into_iter().try_for_each(|spec| {
        let check = match spec.kind {
            NodeKind::ClaimsServer => claims_server::check_settings,
            NodeKind::Console => console::check_settings,
            NodeKind::Controller => controller::check_settings,
            NodeKind::Gateway => gateway::check_settings,
            NodeKind::Log { .. } => log::check_settings,
            NodeKind::Worker { .. } => worker::check_settings,
        };
        check(&NodeContext {
            config: config.clone(),
            spec,
        })
    })
}
