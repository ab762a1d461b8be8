//! `kiln gateway`.

use anyhow::Result;

use super::NodeContext;

pub(super) fn check_settings(_: &NodeContext) -> Result<()> {
    Ok(())
}

pub(crate) fn run(_: &NodeContext) -> Result<()> {
    anyhow::bail!("not implemented yet")
}
