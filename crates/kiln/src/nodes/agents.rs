//! The workers of named agents: `kiln serve-agent`, and the cluster file's language-model agents.

use std::sync::PoisonError;
use std::thread::JoinHandle;

use anyhow::{Context, Result, ensure};
use kiln_agent::Toolbox;
use kiln_cluster::{ClusterConfig, Host, HostState, NodeKind, NodeSpec};
use kiln_endpoint::Share;
use kiln_language_model::{LanguageModelAgent, Settings};
use kiln_protocol::DEFAULT_AGENT;
use kiln_protocol::node::Stage;
use kiln_worker::{AgentModel, ToolModel};

use super::NodeContext;
use super::worker::build_tool_backend;
use crate::application::LoadedAgent;
use crate::commands::ConfigArgument;
use crate::{Application, ToolBackend};

pub(super) type WorkerThread = JoinHandle<std::io::Result<()>>;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The NAME of an `[agent.NAME]` table in the cluster file
    name: String,
    /// The zone of this machine
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..3))]
    zone: u32,
    #[command(flatten)]
    config: ConfigArgument,
}

/// Runs `application` as a `reasoning` and a `tool` worker until both have drained.
pub(crate) fn run(arguments: &Arguments, application: &Application) -> Result<()> {
    let (config, name) = (arguments.config.load_cluster()?.config, &arguments.name);
    ensure_agent_exists(&config, name)?;
    let mut spec =
        (config.topology.iter_nodes().next()).context("no host of the cluster is running")?;
    spec.zone = arguments.zone;
    let mut context = NodeContext { config, spec };
    let mut threads = Vec::new();
    for stage in [Stage::Reasoning, Stage::Tool] {
        context.spec.name = format!("{}-{:08x}", stage.name(), rand::random::<u32>());
        threads.push(spawn_worker(&context, stage, name, application)?);
    }
    join_workers(threads)
}

pub(crate) fn ensure_agent_exists(config: &ClusterConfig, name: &str) -> Result<()> {
    ensure!(
        name == DEFAULT_AGENT || config.settings.agents.contains_key(name),
        "{} has no [agent.{name}] table",
        config.path.display()
    );
    Ok(())
}

/// Starts a worker of `stage` in this process for each language-model agent.
pub(super) fn spawn_language_model_workers(
    context: &NodeContext,
    stage: Stage,
) -> Result<Vec<WorkerThread>> {
    let mut threads = Vec::new();
    for name in context
        .config
        .settings
        .agents
        .keys()
        .filter(|_| matches!(stage, Stage::Reasoning | Stage::Tool))
    {
        if let Some(application) = load_language_model(&context.config, name)? {
            threads.push(spawn_worker(context, stage, name, &application)?);
        }
    }
    Ok(threads)
}

pub(super) fn join_workers(threads: Vec<WorkerThread>) -> Result<()> {
    Ok(threads
        .into_iter()
        .try_for_each(|thread| thread.join().expect("a panic aborts the process"))?)
}

/// Returns the position of `worker` among the running workers of its stage, in an order that alternates between zones.
fn compute_endpoint_share(config: &ClusterConfig, worker: &NodeSpec) -> Share {
    let is_running = |peer: &NodeSpec| {
        let state = (config.topology.find_host(&peer.host)).and_then(Host::get_state);
        peer.host == worker.host || state.is_none_or(HostState::is_running)
    };
    let peers = (config.topology).iter_selected_nodes(|kind| kind == worker.kind);
    let mut peers = Vec::from_iter(peers.filter(is_running));
    peers.sort_by_key(|peer| (peer.index_in_zone, peer.zone));
    let index = peers.iter().position(|peer| peer.name == worker.name);
    Share {
        index: index.unwrap_or(peers.len()) as u32,
        worker_count: peers.len() as u32,
    }
}

/// Joins the cluster as a worker that serves every controller, and keeps its share of `capacity` up to date.
/// `name` distinguishes it from the other workers of its process.
pub(super) fn start_shared_node(
    parent: &NodeContext,
    stage: Stage,
    name: Option<&str>,
    settings: &kiln_worker::Settings,
    capacity: Option<kiln_endpoint::Capacity>,
) -> Result<kiln_net::Node> {
    let (config, mut spec) = (parent.config.clone(), parent.spec.clone());
    spec.kind = NodeKind::Worker { stage };
    spec.name.extend(name.map(|name| format!(".{name}")));
    if let Some(capacity) = capacity
        .as_ref()
        .filter(|_| !config.settings.pools.is_empty())
    {
        // The other workers may not know of this one yet.
        capacity.release_limited_slots();
    }
    let parent_spec = parent.spec.clone();
    let new_subset = settings.new_subset.clone();
    NodeContext { config, spec }.start_node_with_reload(move |context| {
        let subset = kiln_worker::Subset {
            controllers: (context.config.hosts_path.is_some())
                .then(|| context.config.topology.list_served_controllers()),
            ..Default::default()
        };
        *new_subset.lock().unwrap_or_else(PoisonError::into_inner) = Some(subset);
        if let Some(capacity) = &capacity {
            capacity.set_share(compute_endpoint_share(&context.config, &parent_spec));
        }
        Ok(())
    })
}

/// Starts a worker of the agent `name`.
fn spawn_worker(
    parent: &NodeContext,
    stage: Stage,
    name: &str,
    application: &Application,
) -> Result<WorkerThread> {
    let config = &parent.config;
    let toolbox = (stage == Stage::Tool)
        .then(|| build_toolbox(config, name, application))
        .transpose()?;
    let LoadedAgent {
        agent,
        interpreter_capacity,
    } = application.load_agent(config, name)?;
    let settings = kiln_worker::Settings {
        agent: Some(agent.build_description(name)),
        ..Default::default()
    };
    let capacity = application.capacity.clone();
    let node = start_shared_node(
        parent,
        stage,
        Some(name),
        &settings,
        capacity.clone().or(interpreter_capacity),
    )?;
    let handle = node.handle();
    Ok(std::thread::spawn(move || match toolbox {
        Some(toolbox) => kiln_worker::run(settings, node, ToolModel::new(toolbox, handle)?),
        None => kiln_worker::run(
            settings,
            node,
            AgentModel::new(agent, handle)?.with_capacity(capacity),
        ),
    }))
}

pub(crate) fn build_toolbox(
    config: &ClusterConfig,
    name: &str,
    application: &Application,
) -> Result<Toolbox> {
    build_toolbox_with(config, name, application, build_tool_backend(config)?)
}

pub(super) fn build_toolbox_with(
    config: &ClusterConfig,
    name: &str,
    application: &Application,
    backend: ToolBackend,
) -> Result<Toolbox> {
    let settings = config
        .settings
        .agents
        .get(name)
        .map(|agent| agent.settings.clone())
        .unwrap_or_default();
    (application.build_toolbox)(Some(backend), &settings)
        .with_context(|| format!("{}: the tools of `agent.{name}`", config.path.display()))
}

/// Builds the agent `name` if the cluster file defines it with a `language_model` table.
pub(crate) fn load_language_model(
    config: &ClusterConfig,
    name: &str,
) -> Result<Option<Application<'static>>> {
    let Some(table) = config
        .settings
        .agents
        .get(name)
        .and_then(|agent| agent.language_model.as_ref())
    else {
        return Ok(None);
    };
    let key = format!("agent.{name}.language_model");
    ensure!(
        name != DEFAULT_AGENT,
        "`{key}`: choose another name, and set `numbers = [\"*\"]`"
    );
    let settings: Settings = config.parse_section(&key, table)?;
    let agent = LanguageModelAgent::new(settings.clone())
        .with_context(|| format!("{}: `{key}`", config.path.display()))?;
    let capacity = agent.get_capacity();
    let mut application = Application::from_streaming(agent);
    application.capacity = Some(capacity);
    application.build_toolbox = Box::new(move |backend, _| {
        let (url, token) = backend.map(|backend| (backend.url, backend.token)).unzip();
        kiln_language_model::build_toolbox(&settings, url.as_deref(), token.flatten().as_deref())
    });
    Ok(Some(application))
}

pub(super) fn check_settings(config: &ClusterConfig) -> Result<()> {
    if !config.settings.claims.build_dialogue_table().is_empty() {
        crate::claims_agent::load_claims_agent(config, DEFAULT_AGENT)?;
    }
    for name in config.settings.agents.keys() {
        if let Some(application) = load_language_model(config, name)? {
            build_toolbox(config, name, &application)?;
        }
    }
    Ok(())
}
