//! `kiln controller`.

use anyhow::{Context, Result};
use kiln_controller::Settings;

use super::NodeContext;

/// What a call holds after two minutes.
const HEAP_BYTES_PER_CALL: usize = 128 << 10;

/// Reads the `controller` table. The rating defaults to an equal share of the `calls` of the file or of the pool.
fn load_settings(context: &NodeContext) -> Result<Settings> {
    let config = &context.config;
    let section = &config.settings.controller;
    let mut settings: Settings = config.parse_section("controller", section)?;
    settings.agent_routes = config.settings.build_agent_routes()?;
    settings.call.desks = super::desks::load_desks(config)?;
    settings.agent_voices = super::speech_servers::build_agent_voices(config);
    if config.settings.has_speech_models() {
        super::speech::adjust_call_settings(&mut settings.call, section.get("call"));
    }
    let share = context.compute_share();
    settings.admission.controller_count = share.peer_count;
    if section
        .get("admission")
        .and_then(|table| table.get("rated_call_count"))
        .is_none()
    {
        settings.admission.rated_call_count = share.rated_call_count;
    }
    settings
        .validate()
        .with_context(|| format!("{}: invalid [controller] table", config.path.display()))?;
    Ok(settings)
}

pub(super) fn check_settings(context: &NodeContext) -> Result<()> {
    load_settings(context).map(drop)
}

pub(crate) fn run(context: &NodeContext, prompts: kiln_agent::Prompts) -> Result<()> {
    let settings = load_settings(context)?;
    crate::heap::prefault_heap(HEAP_BYTES_PER_CALL * settings.admission.rated_call_count as usize);
    let (sender, reloads) = std::sync::mpsc::channel();
    let node = context.start_node_with_reload(move |context| {
        Ok(sender.send(load_settings(context)?.admission)?)
    })?;
    super::executor::spawn_executor(context, node.handle())?;
    let webhook = super::desks::open_transfer_webhook(&context.config)?;
    Ok(kiln_controller::run(
        settings, &reloads, webhook, node, &prompts,
    )?)
}
