//! `kiln log`.

use anyhow::{Context, Result};

use super::NodeContext;

fn load_settings(context: &NodeContext) -> Result<kiln_log::Settings> {
    let config = &context.config;
    let mut settings: kiln_log::Settings = config.parse_section("log", &config.settings.log)?;
    settings
        .validate()
        .with_context(|| format!("{}: section `log`", config.path.display()))?;
    // A configured directory is shared by the replicas of a host, so each gets a subdirectory.
    let store_section = config.settings.log.get("store");
    settings.store.directory = match store_section.and_then(|store| store.get("directory")) {
        Some(_) => config
            .resolve_path(&settings.store.directory)
            .join(&context.spec.name),
        None => context.get_data_directory(),
    };
    settings.replica.rated_call_count = context.compute_share().rated_call_count;
    Ok(settings)
}

pub(super) fn check_settings(context: &NodeContext) -> Result<()> {
    context.config.load_archive_settings()?;
    load_settings(context).map(drop)
}

pub(crate) fn run(context: &NodeContext) -> Result<()> {
    run_replica(context).or_else(|error| match error.downcast_ref() {
        // A removed replica is restarted until it has drained, which its successor makes needless.
        Some(kiln_log::RunError::Retired { .. }) if context.config.is_superseded => Ok(()),
        _ => Err(error),
    })
}

fn run_replica(context: &NodeContext) -> Result<()> {
    let settings = load_settings(context)?;
    let archive = context.config.load_archive_settings()?;
    let member = context.config.topology.build_member(&context.spec);
    kiln_log::check_not_retired(&settings, &archive, &member)?;
    let node = context.start_node()?;
    super::replica_jobs::spawn_jobs(context)?;
    kiln_log::run(settings, &archive, node)?;
    super::replica_jobs::record_removal(context)
}
