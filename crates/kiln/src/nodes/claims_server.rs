//! `kiln claims-server`.

use anyhow::{Context, Result, ensure};
use kiln_claims::server::Settings;
use kiln_claims::system::Behavior;
use kiln_cluster::Port;

use super::NodeContext;

fn build_settings(context: &NodeContext) -> Result<Settings> {
    let config = &context.config;
    let mut section = config.settings.claims_server.clone();
    section
        .entry("max_in_flight")
        .or_insert(config.settings.get_claims_concurrency_limit().into());
    let behavior = Behavior {
        seed: context.derive_seed(),
        ..config.parse_section("claims_server", &section)?
    };
    behavior
        .validate()
        .with_context(|| format!("{}: `claims_server`", config.path.display()))?;
    let (listen, token) = (
        context.spec.get_listen_address(Port::Main),
        config.settings.claims.token.clone(),
    );
    ensure!(
        listen.ip().is_loopback() || token.is_some(),
        "{}: `claims.token`: required because the claims server is not on a loopback address",
        config.path.display()
    );
    Ok(Settings {
        listen,
        data_directory: context.get_data_directory(),
        token,
        behavior,
    })
}

pub(super) fn check_settings(context: &NodeContext) -> Result<()> {
    build_settings(context).map(drop)
}

pub(crate) fn run(context: &NodeContext) -> Result<()> {
    Ok(kiln_claims::server::run(build_settings(context)?)?)
}
