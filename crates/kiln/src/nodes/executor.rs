//! Runs the automatic executor beside a controller. It opens the search index only while there is work.

use std::time::Duration;

use anyhow::Result;
use kiln_admin::{ClusterTools, Executor};
use kiln_archive::Archive;
use kiln_cluster::ClusterConfig;

use super::NodeContext;
use super::console::{load_settings, open_admin};

const POLL_INTERVAL: Duration = Duration::from_secs(5);

pub(super) fn spawn_executor(NodeContext { config, spec }: &NodeContext) -> Result<()> {
    let (config, name) = (config.clone(), spec.name.clone());
    let thread = std::thread::Builder::new().name("executor".into());
    thread.spawn(move || {
        let (mut archive, mut executor, mut has_failed) = (None, None, false);
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let result = poll_work(&config, &name, &mut archive, &mut executor);
            if let (Err(error), false) = (&result, has_failed) {
                tracing::info!("the executor failed and will be retried: {error:#}");
            }
            has_failed = result.is_err();
        }
    })?;
    Ok(())
}

fn poll_work(
    config: &ClusterConfig,
    name: &str,
    archive: &mut Option<Archive>,
    executor: &mut Option<(Executor, ClusterTools)>,
) -> Result<()> {
    // A controller starts while the archive is down.
    let archive = match archive {
        Some(archive) => archive,
        None => archive.insert(Archive::open(&config.load_archive_settings()?)?),
    };
    if archive.list_deferred_calls()?.is_empty() || !Executor::acquire_lease(archive, name)? {
        *executor = None;
        return Ok(());
    }
    let (executor, tools) = match executor {
        Some(executor) => executor,
        None => {
            let admin = open_admin(config, load_settings(config)?)?;
            let tools = ClusterTools::new(config, config.load_access()?);
            executor.insert((Executor::new(admin, name.into()), tools))
        }
    };
    Ok(executor.run_pass(tools)?)
}
