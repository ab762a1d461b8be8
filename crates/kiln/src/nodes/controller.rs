//! `kiln controller`.

use anyhow::{Context, Result};
use kiln_controller::Settings;

use super::NodeContext;

/// Reads the `controller` table. The rating defaults to an equal share of the cluster's `calls`.
fn load_settings(NodeContext { config, .. }: &NodeContext) -> Result<Settings> {
    let section = &config.file.controller;
    let mut settings: Settings = config.parse_section("controller", section)?;
    if section
        .get("admission")
        .and_then(|table| table.get("rated_call_count"))
        .is_none()
    {
        let controller_count: u32 = config
            .file
            .hosts
            .iter()
            .map(|host| u32::from(host.controllers))
            .sum();
        settings.admission.rated_call_count = config.file.calls.div_ceil(controller_count.max(1));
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
    if settings.process.shared_thread_count == 0 {
        return Ok(kiln_controller::run(
            settings,
            context.start_node()?,
            &prompts,
        )?);
    }
    let mut specs = context.config.list_nodes();
    specs.retain(|spec| {
        spec.kind == context.spec.kind && spec.host_address == context.spec.host_address
    });
    if specs[0].name != context.spec.name {
        // The machine's first controller runs this node. SIGTERM ends the process.
        loop {
            std::thread::park();
        }
    }
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(settings.process.shared_thread_count)
        .on_thread_start(crate::heap::enable_cache)
        .enable_time()
        .build()?;
    let mut tasks = Vec::new();
    for spec in specs {
        let node = NodeContext {
            config: context.config.clone(),
            spec,
        }
        .start_node()?;
        tasks.push(runtime.spawn(kiln_controller::run_task(
            settings.clone(),
            node,
            prompts.clone(),
        )));
    }
    for task in tasks {
        runtime.block_on(task)??;
    }
    Ok(())
}
