//! Runs the automatic executor beside a controller. It opens the search index only while there is work.

use std::sync::mpsc::sync_channel;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use kiln_admin::{ClusterTools, Executor, ExecutorLease};
use kiln_archive::Archive;
use kiln_cluster::ClusterConfig;
use kiln_net::NodeHandle;

use super::NodeContext;
use super::console::{load_settings, open_admin};

const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// One thread polls for work and renews the lease, because a pass in the other can outlast the lease.
pub(super) fn spawn_executor(context: &NodeContext, controller: NodeHandle) -> Result<()> {
    let (sender, polls) = sync_channel(0);
    let (config, name) = (context.config.clone(), context.spec.name.clone());
    (thread::Builder::new().name("executor-lease".into())).spawn(move || {
        let mut archive = None;
        loop {
            thread::sleep(POLL_INTERVAL);
            let is_ready = controller.get_status().is_ready;
            let _ = sender.try_send(poll_work(&config, &name, is_ready, &mut archive));
        }
    })?;
    let (config, name) = (context.config.clone(), context.spec.name.clone());
    (thread::Builder::new().name("executor".into())).spawn(move || {
        let (mut executor, mut has_failed) = (None, false);
        for poll in polls {
            let result = poll.and_then(|has_work| {
                if has_work {
                    return run_pass(&config, &name, &mut executor);
                }
                executor = None;
                Ok(())
            });
            if let (Err(error), false) = (&result, has_failed) {
                tracing::info!("the executor failed and will be retried: {error:#}");
            }
            has_failed = result.is_err();
        }
    })?;
    Ok(())
}

/// Returns whether any action is deferred, and this executor has the lease.
fn poll_work(
    config: &ClusterConfig,
    name: &str,
    is_ready: bool,
    archive: &mut Option<Archive>,
) -> Result<bool> {
    // A controller starts while the archive is down.
    let archive = match archive {
        Some(archive) => archive,
        None => archive.insert(Archive::open(&config.load_archive_settings()?)?),
    };
    Ok(!archive.list_deferred_calls()?.is_empty()
        && ExecutorLease::acquire(archive, name, is_ready)?)
}

fn run_pass(
    config: &ClusterConfig,
    name: &str,
    executor: &mut Option<(Executor, ClusterTools)>,
) -> Result<()> {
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
