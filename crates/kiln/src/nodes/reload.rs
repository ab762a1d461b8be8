//! Rereads the cluster file on SIGHUP, which the supervisor sends at `kiln cluster reload`, and the
//! hosts on SIGURG, which it sends when they have changed. A process ignores SIGURG until it is ready for it.

use anyhow::Result;
use kiln_cluster::ClusterConfig;
use kiln_net::NodeHandle;
use signal_hook::consts::{SIGHUP, SIGURG};

use super::NodeContext;

/// Calls `apply` now and after each change. A member also publishes the file's digest.
pub(super) fn watch_reloads(
    context: &NodeContext,
    node: NodeHandle,
    apply: impl Fn(&NodeContext) -> Result<()> + Send + 'static,
) -> Result<()> {
    let (is_member, has_hosts) = (
        context.spec.kind.is_member(),
        context.config.hosts_path.is_some(),
    );
    if !is_member && !has_hosts {
        return apply(context);
    }
    let mut signals = signal_hook::iterator::Signals::new([SIGHUP, SIGURG])?;
    let mut context = context.clone();
    let mut reload = move |has_new_file: bool| -> Result<()> {
        let path = context.config.find_current_path().to_owned();
        if has_new_file {
            context.config = ClusterConfig {
                hosts_path: context.config.hosts_path.clone(),
                ..ClusterConfig::load(&path, &context.config.overrides)?
            };
        }
        if has_hosts {
            context.config.refresh_hosts()?;
        }
        apply(&context)?;
        if has_hosts && is_member {
            node.set_seeds(context.config.topology.list_seeds());
        } else {
            node.wake();
        }
        if has_new_file && is_member {
            node.set_config_digest(ClusterConfig::load_unchecked(&path)?.compute_file_digest()?);
        }
        Ok(())
    };
    reload(is_member)?;
    std::thread::Builder::new()
        .name("reload".to_owned())
        .spawn(move || {
            for signal in signals.forever() {
                if let Err(error) = reload(signal == SIGHUP) {
                    tracing::error!("cannot reload: {error:#}");
                }
            }
        })?;
    Ok(())
}
