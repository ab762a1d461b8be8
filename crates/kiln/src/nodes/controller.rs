//! `kiln controller`.

use anyhow::Result;

use super::NodeContext;

pub(super) fn check_settings(_: &NodeContext) -> Result<()> {
    Ok(())
}

pub(crate) fn run(_: &NodeContext, _: kiln_agent::Prompts) -> Result<()> {
    anyhow::bail!("not implemented yet")
}
