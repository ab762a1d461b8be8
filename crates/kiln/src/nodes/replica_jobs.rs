//! The administrative jobs of a log replica, which do not depend on a console.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use kiln_admin::RestoreGuard;
use kiln_archive::Archive;
use kiln_cluster::{ClusterConfig, ClusterStatus, NodeKind};
use kiln_log::LogReader;

use super::NodeContext;
use super::console::{load_settings, open_admin};

/// A job waits this many times as long as its last run took, within its two limits.
const IDLE_RATIO: u32 = 20;
const MIN_INTERVAL: Duration = Duration::from_secs(2);
const MAX_INTERVAL: Duration = Duration::from_secs(60);
const RETENTION_INTERVAL: Duration = Duration::from_secs(600);
/// Longer than a console's restart.
const CONSOLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Keeps a copy of the operators' decisions and of the access log on the replica's host. While no
/// console runs, the replicas of the first group also repeat erasures and enforce retention.
pub(super) fn spawn_jobs(NodeContext { config, spec }: &NodeContext) -> Result<()> {
    let archive = Archive::open(&config.load_archive_settings()?)?;
    let create_guard = || RestoreGuard::new(archive.clone(), &config.get_data_path(""));
    let guard = create_guard();
    spawn_job("safeguards", move || {
        guard.inspect_unknown_archive()?;
        Ok(guard.synchronize_decisions().map(drop)?)
    })?;
    let (guard, mut synchronized_day) = (create_guard(), None);
    spawn_job("access_log", move || {
        Ok(guard.synchronize_accesses(&mut synchronized_day)?)
    })?;

    let NodeKind::Log { group } = spec.kind else {
        return Ok(());
    };
    let declared_group = config.topology.list_log_groups().pop_first();
    if config.is_superseded || declared_group.is_some_and(|first| first != group) {
        return Ok(());
    }
    // A pool's group becomes the first when the earlier ones retire.
    let create_probe = || {
        let mut is_console_absent = create_console_probe(config);
        let reader = LogReader::new(&Default::default(), archive.clone());
        move || {
            Ok(is_console_absent()
                && (declared_group.is_some() || reader.find_first_group()? == Some(group)))
        }
    };
    spawn_erasure_job(config.clone(), create_guard(), create_probe())?;
    spawn_retention_job(config.clone(), create_probe())
}

/// After a drain, keeps a restore from reviving a replica that the cluster file no longer has.
pub(super) fn record_removal(NodeContext { config, spec }: &NodeContext) -> Result<()> {
    if let NodeKind::Log { group } = spec.kind
        && !spec.is_assigned
        && let Ok(current) = ClusterConfig::load_unchecked(config.find_current_path())
        && current
            .topology
            .iter_nodes()
            .all(|node| node.kind != spec.kind)
    {
        let archive = Archive::open(&config.load_archive_settings()?)?;
        RestoreGuard::new(archive, &config.get_data_path(""))
            .record_slot_removal(group, spec.zone as u8)?;
    }
    Ok(())
}

fn spawn_erasure_job(
    config: ClusterConfig,
    guard: RestoreGuard,
    mut is_responsible: impl FnMut() -> Result<bool> + Send + 'static,
) -> Result<()> {
    let mut checked_ids = BTreeSet::new();
    spawn_job("erasure", move || {
        if is_responsible()? && guard.has_erasures()? {
            let admin = open_admin(&config, load_settings(&config)?)?;
            let result = admin.reapply_erasures(&mut checked_ids);
            admin
                .finish_erasures(kiln_net::read_unix_ms())
                .and(result)?;
        }
        Ok(())
    })
}

fn spawn_retention_job(
    config: ClusterConfig,
    mut is_responsible: impl FnMut() -> Result<bool> + Send + 'static,
) -> Result<()> {
    let settings = load_settings(&config)?;
    if settings.retention_days.is_none() {
        return Ok(());
    }
    let mut deadline = Instant::now();
    spawn_job("retention", move || {
        if is_responsible()? && Instant::now() >= deadline {
            let result = open_admin(&config, settings.clone())?.enforce_retention();
            if matches!(result, Ok(_) | Err(kiln_admin::Error::Damaged(_))) {
                deadline = Instant::now() + RETENTION_INTERVAL;
            }
            result?;
        }
        Ok(())
    })
}

/// The probe returns whether there is no console, or none has listened for [`CONSOLE_TIMEOUT`].
fn create_console_probe(config: &ClusterConfig) -> impl FnMut() -> bool + use<> {
    let (mut config, mut seen_at) = (config.clone(), Instant::now());
    move || {
        // After a failure, the hosts are those of the last success.
        let _ = config.refresh_hosts();
        let consoles = Vec::from_iter(
            config
                .topology
                .iter_selected_nodes(|kind| kind == NodeKind::Console),
        );
        let status = ClusterStatus::default();
        if consoles
            .iter()
            .any(|node| status.get_ready_process_id(node).is_some())
        {
            seen_at = Instant::now();
        }
        consoles.is_empty() || seen_at.elapsed() >= CONSOLE_TIMEOUT
    }
}

fn spawn_job(
    name: &'static str,
    mut job: impl FnMut() -> Result<()> + Send + 'static,
) -> Result<()> {
    let thread = std::thread::Builder::new().name(name.to_owned());
    thread.spawn(move || {
        let mut has_failed = false;
        loop {
            let (start, result) = (Instant::now(), job());
            if let (Err(error), false) = (&result, has_failed) {
                tracing::info!(job = name, "job failed and will be retried: {error:#}");
            }
            has_failed = result.is_err();
            std::thread::sleep((start.elapsed() * IDLE_RATIO).clamp(MIN_INTERVAL, MAX_INTERVAL));
        }
    })?;
    Ok(())
}
