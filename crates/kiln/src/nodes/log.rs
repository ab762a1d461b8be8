//! `kiln log`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use kiln_cluster::{ClusterConfig, Host, NodeKind};

use super::NodeContext;

/// The replicas of a machine share this directory, so each gets a subdirectory.
fn get_store_directory(config: &ClusterConfig) -> PathBuf {
    match (config.settings.log.get("store")).and_then(|store| store.get("directory")?.as_str()) {
        Some(directory) => config.resolve_path(directory.as_ref()),
        None => config.get_data_path(""),
    }
}

/// Returns the directory of the replicas that are assigned to the pool's host `name`.
pub(crate) fn get_pool_directory(config: &ClusterConfig, name: &str) -> PathBuf {
    get_store_directory(config).join(format!("host-{name}"))
}

fn load_settings(context: &NodeContext) -> Result<kiln_log::Settings> {
    let config = &context.config;
    let mut settings: kiln_log::Settings = config.parse_section("log", &config.settings.log)?;
    settings
        .validate()
        .with_context(|| format!("{}: section `log`", config.path.display()))?;
    let host = config.topology.find_host(&context.spec.host);
    settings.store.directory = match (context.spec.kind, host.and_then(Host::get_pool_record)) {
        (NodeKind::Log { group }, Some(record)) => {
            settings.host_id = Some(record.id);
            kiln_log::get_replica_directory(&get_pool_directory(config, &record.name), group)
        }
        _ => get_store_directory(config).join(&context.spec.name),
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
