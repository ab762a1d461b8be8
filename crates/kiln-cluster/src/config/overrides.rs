//! `--set SECTION.KEY=VALUE`.

use anyhow::{Context, Result};
use toml::{Table, Value};

use crate::ClusterConfig;
use crate::config::parse_table;

/// A `section.key=value` setting from the command line.
#[derive(Clone, Debug)]
pub struct Override {
    pub(crate) key: String,
    pub(crate) value: Value,
}

impl std::str::FromStr for Override {
    type Err = anyhow::Error;

    /// A value that is not valid TOML is a string, so that names and paths need no quotes.
    fn from_str(text: &str) -> Result<Self> {
        let (key, value) = text.split_once('=').context("expected section.key=value")?;
        let value = value
            .trim()
            .parse()
            .unwrap_or_else(|_| Value::from(value.trim()));
        Ok(Self {
            key: key.trim().to_owned(),
            value,
        })
    }
}

impl Override {
    pub(crate) fn apply_to(&self, mut table: &mut Table) -> Result<()> {
        let mut parts = self.key.split('.');
        let last = parts.next_back().unwrap_or_default();
        for part in parts {
            let entry = table.entry(part).or_insert_with(|| Table::new().into());
            table = entry
                .as_table_mut()
                .with_context(|| format!("--set {}: `{part}` is not a table", self.key))?;
        }
        table.insert(last.to_owned(), self.value.clone());
        Ok(())
    }
}

impl ClusterConfig {
    pub(crate) fn apply_overrides(&mut self, overrides: &[Override]) -> Result<()> {
        if overrides.is_empty() {
            return Ok(());
        }
        let mut table = self.build_table()?;
        overrides
            .iter()
            .try_for_each(|setting| setting.apply_to(&mut table))?;
        self.settings = parse_table("", table.clone()).context("--set")?;
        self.topology = parse_table("", table).context("--set")?;
        Ok(())
    }
}
