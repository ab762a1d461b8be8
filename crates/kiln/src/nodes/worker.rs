//! `kiln worker`.

use std::num::NonZeroU16;
use std::sync::Arc;

use anyhow::Result;
use kiln_cluster::{ClusterConfig, NodeKind};
use kiln_models::{Profile, SimulatedModel};
use kiln_protocol::DEFAULT_AGENT;
use kiln_protocol::node::Stage;
use kiln_worker::{AgentModel, Settings, ToolModel};

use super::{NodeArguments, NodeContext, agents, speech};
use crate::{Application, ToolBackend};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// asr, turn_detector, reasoning, tts or tool
    #[arg(long)]
    stage: Stage,
    #[command(flatten)]
    node: NodeArguments,
}

/// Divides the external system's concurrency limit among the tool workers.
pub(crate) fn build_tool_backend(config: &ClusterConfig) -> Result<ToolBackend> {
    let tool = NodeKind::Worker { stage: Stage::Tool };
    let share = config.settings.get_claims_concurrency_limit()
        / config.topology.count_nodes(tool, None).max(1);
    let max_in_flight =
        NonZeroU16::new(share.try_into().unwrap_or(u16::MAX)).unwrap_or(NonZeroU16::MIN);
    Ok(ToolBackend {
        url: config.get_claims_url()?,
        token: config.settings.claims.token.clone(),
        max_in_flight,
    })
}

pub(super) fn check_settings(NodeContext { config, .. }: &NodeContext) -> Result<()> {
    config.parse_section::<Settings>("worker", &config.settings.worker)?;
    Profile::load(config.get_profile_path().as_deref())?;
    build_tool_backend(config).map(drop)
}

pub(crate) fn run(arguments: &Arguments, application: &Application) -> Result<()> {
    let stage = arguments.stage;
    let context = arguments.node.load_context("worker", Some(stage))?;
    let (config, share) = (&context.config, context.compute_share());
    let settings = Settings {
        index_in_zone: share.index_in_zone as usize,
        zone_worker_count: share.zone_peer_count as usize,
        external_slot_count: match stage {
            Stage::Tool => Some(build_tool_backend(config)?.max_in_flight.get().into()),
            _ => None,
        },
        agent: matches!(stage, Stage::Reasoning | Stage::Tool)
            .then(|| application.agent.build_description(DEFAULT_AGENT)),
        ..config.parse_section("worker", &config.settings.worker)?
    };
    let has_speech_models = config.settings.has_speech_models();
    if has_speech_models && matches!(stage, Stage::Asr | Stage::Tts) {
        return speech::run_worker(&context, stage, settings);
    }
    let agent_threads = agents::spawn_language_model_workers(&context, stage)?;
    let (node, agent) = (context.start_node()?, application.agent.clone());
    if stage == Stage::Tool {
        let model = ToolModel::new(
            agents::build_toolbox(config, DEFAULT_AGENT, application)?,
            node.handle(),
        )?;
        kiln_worker::run(settings, node, model)?;
    } else if stage == Stage::Reasoning && (has_speech_models || !agent.is_synchronous()) {
        let model = AgentModel::new(agent, node.handle())?;
        kiln_worker::run(settings, node, model)?;
    } else {
        crate::process::set_batch_scheduling();
        let model = SimulatedModel::new(
            stage,
            Arc::new(Profile::load(config.get_profile_path().as_deref())?),
            Arc::new(agent),
            context.derive_seed(),
        );
        kiln_worker::run(settings, node, model)?;
    }
    agents::join_workers(agent_threads)
}
