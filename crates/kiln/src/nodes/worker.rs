//! `kiln worker`.

use std::num::NonZeroU16;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::Result;
use kiln_agent::ConcurrencyLimit;
use kiln_cluster::ClusterConfig;
use kiln_models::{Profile, SimulatedModel};
use kiln_net::Node;
use kiln_protocol::DEFAULT_AGENT;
use kiln_protocol::node::Stage;
use kiln_worker::{AgentModel, Model, Settings, Subset, ToolModel};

use super::{NodeArguments, NodeContext, agents, speech, speech_servers};
use crate::application::LoadedAgent;
use crate::{Application, ToolBackend};

const SLOT_REPORT_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// asr, turn_detector, reasoning, tts or tool
    #[arg(long)]
    stage: Stage,
    /// For fault tests: a file with a limit on a simulated model's slots
    #[arg(long, hide = true)]
    slot_limit_file: Option<std::path::PathBuf>,
    #[command(flatten)]
    node: NodeArguments,
}

/// Starts with an equal part of the external system's concurrency limit.
pub(crate) fn build_tool_backend(config: &ClusterConfig) -> Result<ToolBackend> {
    Ok(ToolBackend {
        url: config.get_claims_url()?,
        token: config.settings.claims.token.clone(),
        max_in_flight: clamp_slot_count(config.compute_fixed_tool_slots()).into(),
    })
}

/// A worker without a slot finishes the requests that it has.
fn clamp_slot_count(count: u32) -> NonZeroU16 {
    NonZeroU16::new(count.try_into().unwrap_or(u16::MAX)).unwrap_or(NonZeroU16::MIN)
}

/// Joins the cluster, and keeps the subset in `settings` and `limit` up to date with the hosts.
pub(super) fn start_worker_node(
    context: &NodeContext,
    settings: &Settings,
    limit: Option<ConcurrencyLimit>,
) -> Result<Node> {
    let (new_subset, previous_share) = (settings.new_subset.clone(), Mutex::new(None));
    context.start_node_with_reload(move |NodeContext { config, spec }| {
        let share = config.compute_worker_share(spec);
        if previous_share
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .replace(share.clone())
            .as_ref()
            == Some(&share)
        {
            return Ok(());
        }
        let slot_count = share.slot_count.map(clamp_slot_count);
        if let Some((limit, slot_count)) = limit.as_ref().zip(slot_count) {
            limit.set(slot_count);
        }
        *new_subset.lock().unwrap_or_else(PoisonError::into_inner) = Some(Subset {
            key: share.key,
            peer_keys: share.peer_keys,
            controllers: share.controllers,
            external_slot_count: slot_count.map(|count| count.get().into()),
        });
        Ok(())
    })
}

/// Keeps the number of slots that the worker may be using in the file at `path`, for the supervisor.
fn report_held_slots(path: PathBuf, limit: ConcurrencyLimit) -> Result<()> {
    let mut reported_count = None;
    std::thread::Builder::new()
        .name("slots".into())
        .spawn(move || {
            loop {
                let count = limit.count_held_slots();
                if reported_count != Some(count) {
                    // The line break shows that a reader has the whole number.
                    reported_count = std::fs::write(&path, format!("{count}\n"))
                        .ok()
                        .map(|()| count);
                }
                std::thread::sleep(SLOT_REPORT_INTERVAL);
            }
        })?;
    Ok(())
}

/// Tells the supervisor that the worker has loaded its model, and serves it.
pub(super) fn serve_model(
    context: &NodeContext,
    settings: Settings,
    node: Node,
    model: impl Model,
) -> Result<()> {
    report_readiness(context)?;
    Ok(kiln_worker::run(settings, node, model)?)
}

fn report_readiness(NodeContext { config, spec }: &NodeContext) -> Result<()> {
    if config.hosts_path.is_some() {
        std::fs::write(config.get_ready_path(&spec.name), "")?;
    }
    Ok(())
}

pub(super) fn check_settings(NodeContext { config, .. }: &NodeContext) -> Result<()> {
    config.parse_section::<Settings>("worker", &config.settings.worker)?;
    Profile::load(config.get_profile_path().as_deref())?;
    build_tool_backend(config).map(drop)
}

pub(crate) fn run(arguments: &Arguments, application: &Application) -> Result<()> {
    let stage = arguments.stage;
    let context = arguments.node.load_context("worker", Some(stage))?;
    let config = &context.config;
    let has_agent = matches!(stage, Stage::Reasoning | Stage::Tool);
    let LoadedAgent {
        agent,
        interpreter_capacity,
    } = match has_agent {
        true => application.load_agent(config, DEFAULT_AGENT)?,
        false => application.agent.clone().into(),
    };
    let settings = Settings {
        agent: has_agent.then(|| agent.build_description(DEFAULT_AGENT)),
        ..config.parse_section("worker", &config.settings.worker)?
    };
    let has_speech_models = config.settings.has_speech_models();
    let mut threads = Vec::new();
    if speech_servers::STAGES.contains(&stage) {
        threads = speech_servers::spawn_workers(&context, stage, &settings)?;
        if config.settings.find_default_pool(stage).is_some() {
            report_readiness(&context)?;
            return agents::join_workers(threads);
        } else if has_speech_models {
            let loaded = application.load_agent(config, DEFAULT_AGENT)?;
            speech::run_worker(
                &context,
                stage,
                settings,
                &loaded.agent.get_prompts().templates,
            )?;
            return agents::join_workers(threads);
        }
    }
    // Real calls must not wait for a simulated language model.
    let has_real_speech =
        has_speech_models || config.settings.find_default_pool(Stage::Asr).is_some();
    let backend = (stage == Stage::Tool)
        .then(|| build_tool_backend(config))
        .transpose()?;
    let limit = backend
        .as_ref()
        .map(|backend| backend.max_in_flight.clone());
    let node = match interpreter_capacity.filter(|_| stage == Stage::Reasoning) {
        None => start_worker_node(&context, &settings, limit)?,
        capacity => agents::start_shared_node(&context, stage, None, &settings, capacity)?,
    };
    threads.extend(agents::spawn_language_model_workers(&context, stage)?);
    if let Some(backend) = backend {
        if config.hosts_path.is_some() && !config.settings.pools.is_empty() {
            report_held_slots(
                config.get_slots_path(&context.spec.name),
                backend.max_in_flight.clone(),
            )?;
        }
        let toolbox = agents::build_toolbox_with(config, DEFAULT_AGENT, application, backend)?;
        let model = ToolModel::new(toolbox, node.handle())?;
        serve_model(&context, settings, node, model)?;
    } else if stage == Stage::Reasoning && (has_real_speech || !agent.is_synchronous()) {
        let model = AgentModel::new(agent, node.handle())?;
        serve_model(&context, settings, node, model)?;
    } else {
        crate::process::set_batch_scheduling();
        let model = SimulatedModel::new(
            stage,
            Arc::new(Profile::load(config.get_profile_path().as_deref())?),
            Arc::new(agent),
            context.derive_seed(),
        )
        .with_slot_limit(arguments.slot_limit_file.clone());
        serve_model(&context, settings, node, model)?;
    }
    agents::join_workers(threads)
}
