//! `kiln console`, and the administrative access that it shares with the commands.

use std::net::TcpListener;

use anyhow::{Context, Result, anyhow, ensure};
use kiln_admin::console::Console;
use kiln_admin::{Admin, Settings};
use kiln_archive::Archive;
use kiln_cluster::{Cluster, ClusterConfig, Port};
use kiln_log::LogReader;

use super::NodeContext;

/// Parses and validates the `[console]` section.
pub(crate) fn load_settings(config: &ClusterConfig) -> Result<Settings> {
    let settings: Settings = config.parse_section("console", &config.file.console)?;
    settings
        .validate()
        .map_err(|cause| anyhow!("{}: {cause}", config.path.display()))?;
    Ok(settings)
}

pub(crate) fn open_admin(config: &ClusterConfig, settings: Settings) -> Result<Admin> {
    let reader = LogReader::new(
        &config.load_access()?,
        Archive::open(&config.load_archive_settings()?)?,
    );
    let directory = config.get_data_path("search-index");
    Admin::open(settings, reader, &directory).with_context(|| {
        format!(
            "cannot open {}, which is a cache and safe to delete",
            directory.display()
        )
    })
}

fn load_node_settings(NodeContext { config, spec }: &NodeContext) -> Result<Settings> {
    let mut settings = load_settings(config)?;
    ensure!(
        settings.token.is_some(),
        "{}: `console.token`: required to run the console",
        config.path.display()
    );
    let tls_directory = config
        .file
        .tls_directory
        .as_ref()
        .filter(|_| !spec.get_listen_address(Port::Main).ip().is_loopback());
    for (path, default_name) in [
        (&mut settings.certificate_file, "node.pem"),
        (&mut settings.key_file, "node.key"),
    ] {
        let default_path = tls_directory.map(|directory| directory.join(default_name));
        *path = path
            .take()
            .or(default_path)
            .map(|path| config.resolve_path(&path));
    }
    Ok(settings)
}

pub(super) fn check_settings(context: &NodeContext) -> Result<()> {
    load_node_settings(context).map(drop)
}

pub(crate) fn run(context: &NodeContext) -> Result<()> {
    let NodeContext { config, spec } = context;
    let admin = open_admin(config, load_node_settings(context)?)?;
    let console = Console::new(
        admin,
        kiln_admin::ClusterTools::new(config, config.load_access()?),
    );
    let address = spec.get_listen_address(Port::Main);
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    console.spawn_jobs(Cluster::load(&config.path)?)?;
    tracing::info!(name = spec.name, %address, "console started");
    Ok(console.serve(listener)?)
}
