//! `kiln console`, and the administrative access that it shares with the commands.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use kiln_admin::console::Console;
use kiln_admin::{Admin, RestoreGuard, Settings};
use kiln_archive::Archive;
use kiln_cluster::{Cluster, ClusterConfig, NodeKind, Port};
use kiln_log::LogReader;

use super::NodeContext;

/// A replica waits this many times as long as its last copy took, within the two limits.
const GUARD_IDLE_RATIO: u32 = 20;
const MIN_GUARD_INTERVAL: Duration = Duration::from_secs(2);
const MAX_GUARD_INTERVAL: Duration = Duration::from_secs(60);

/// Parses and validates the `[console]` section.
pub(crate) fn load_settings(config: &ClusterConfig) -> Result<Settings> {
    let settings: Settings = config.parse_section("console", &config.file.console)?;
    settings
        .validate()
        .map_err(|cause| anyhow!("{}: {cause}", config.path.display()))?;
    ensure!(
        settings.retention_days.is_none() || config.file.hosts.iter().any(|host| host.console),
        "{}: `console.retention_days`: the console enforces it, and no host has `console = true`",
        config.path.display()
    );
    Ok(settings)
}

pub(crate) fn open_admin(config: &ClusterConfig, settings: Settings) -> Result<Admin> {
    let reader = LogReader::new(
        &config.load_access()?,
        Archive::open(&config.load_archive_settings()?)?,
    );
    Admin::open(settings, reader, &config.get_data_path("")).with_context(|| {
        format!(
            "cannot open {}, which is a cache and safe to delete",
            config.get_data_path(kiln_admin::INDEX_DIRECTORY).display()
        )
    })
}

/// Makes a log replica's host keep a copy of the operators' decisions. In a cluster without a console,
/// the replicas of the first group also complete and repeat erasures.
pub(super) fn spawn_restore_guard(NodeContext { config, spec }: &NodeContext) -> Result<()> {
    let hosts = &config.file.hosts;
    let first_group = hosts.iter().flat_map(|host| &host.log_groups).min();
    let repeats_erasures = !hosts.iter().any(|host| host.console)
        && first_group.is_some_and(|&group| spec.kind == NodeKind::Log { group });
    let archive = Archive::open(&config.load_archive_settings()?)?;
    let guard = RestoreGuard::new(archive, &config.get_data_path(""));
    let (config, mut checked_ids) = (config.clone(), BTreeSet::new());
    let mut run_jobs = move || -> Result<()> {
        let has_erasures = guard.synchronize_decisions()?.has_erasures();
        if repeats_erasures && has_erasures {
            let admin = open_admin(&config, load_settings(&config)?)?;
            admin.reapply_erasures(&mut checked_ids)?;
            admin.finish_erasures(kiln_net::read_unix_ms())?;
        }
        Ok(())
    };
    let thread = std::thread::Builder::new().name("restore-guard".to_owned());
    thread.spawn(move || {
        let mut has_failed = false;
        loop {
            let (start, result) = (Instant::now(), run_jobs());
            if let (Err(error), false) = (&result, has_failed) {
                tracing::info!("cannot copy the operators' decisions yet: {error:#}");
            }
            has_failed = result.is_err();
            let delay = start.elapsed() * GUARD_IDLE_RATIO;
            std::thread::sleep(delay.clamp(MIN_GUARD_INTERVAL, MAX_GUARD_INTERVAL));
        }
    })?;
    Ok(())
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
    console.spawn_jobs(Cluster::load(&config.path)?)?;
    tracing::info!(name = spec.name, %address, "console started");
    Ok(console.serve(listener)?)
}
