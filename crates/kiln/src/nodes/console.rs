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
    let settings: Settings = config.parse_section("console", &config.settings.console)?;
    settings
        .validate()
        .map_err(|cause| anyhow!("{}: {cause}", config.path.display()))?;
    Ok(settings)
}

pub(crate) fn open_admin(config: &ClusterConfig, settings: Settings) -> Result<Admin> {
    let access = config.load_access()?;
    let reader = LogReader::new(&access, Archive::open(&config.load_archive_settings()?)?);
    let admin = Admin::open(settings, reader, &config.get_data_path("")).with_context(|| {
        format!(
            "cannot open {}, which is a cache and safe to delete",
            config.get_data_path(kiln_admin::INDEX_DIRECTORY).display()
        )
    })?;
    Ok(admin.with_removed_groups(access))
}

/// Refuses the tokens of earlier releases' example file, which are public.
pub(super) fn check_placeholder_tokens(config: &ClusterConfig) -> Result<()> {
    let console_values = (config.settings.console.iter())
        .map(|(key, value)| (format!("console.{key}"), value.as_str()));
    let claims_token = (
        "claims.token".to_owned(),
        config.settings.claims.token.as_deref(),
    );
    for (key, value) in console_values.chain([claims_token]) {
        ensure!(
            !value.is_some_and(|value| value.starts_with("replace-with-")),
            "{}: `{key}`: this placeholder is public; replace it with a secret, such as the output of `openssl rand -hex 24`",
            config.path.display()
        );
    }
    Ok(())
}

fn load_node_settings(NodeContext { config, spec }: &NodeContext) -> Result<Settings> {
    let mut settings = load_settings(config)?;
    ensure!(
        settings.token.is_some(),
        "{}: `console.token`: required to run the console; create one with `openssl rand -hex 24`",
        config.path.display()
    );
    check_placeholder_tokens(config)?;
    let tls_directory = config
        .settings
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

/// A host without the console need not have its certificate.
pub(super) fn check_settings(context: &NodeContext) -> Result<()> {
    match load_node_settings(context)?.key_file {
        Some(path) if path.exists() => check_certificate(context),
        _ => Ok(()),
    }
}

pub(crate) fn check_certificate(context: &NodeContext) -> Result<()> {
    let result = kiln_admin::console::load_tls(&load_node_settings(context)?);
    result.map(drop).context("`console.certificate_file`")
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
    console.spawn_jobs(Cluster::from_config(config.clone())?)?;
    tracing::info!(name = spec.name, %address, "console started");
    Ok(console.serve(listener)?)
}
