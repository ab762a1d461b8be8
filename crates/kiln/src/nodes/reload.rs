//! Rereads the cluster file on SIGHUP, which the supervisor sends at `kiln cluster reload`.

use anyhow::Result;
use kiln_cluster::ClusterConfig;
use kiln_net::NodeHandle;
use signal_hook::consts::SIGHUP;

use super::NodeContext;

/// Publishes the file's digest now and after each reload. `apply` receives each loaded file.
pub(super) fn watch_reloads(
    context: &NodeContext,
    node: NodeHandle,
    apply: impl Fn(&NodeContext) -> Result<()> + Send + 'static,
) -> Result<()> {
    let mut signals = signal_hook::iterator::Signals::new([SIGHUP])?;
    let mut context = context.clone();
    let mut reload = move || -> Result<()> {
        let path = context.config.find_current_path().to_owned();
        context.config = ClusterConfig::load(&path, &context.config.overrides)?;
        apply(&context)?;
        node.set_config_digest(ClusterConfig::load_unchecked(&path)?.compute_file_digest()?);
        Ok(())
    };
    reload()?;
    std::thread::Builder::new()
        .name("reload".to_owned())
        .spawn(move || {
            for _ in signals.forever() {
                if let Err(error) = reload() {
                    tracing::error!("cannot reload: {error:#}");
                }
            }
        })?;
    Ok(())
}
