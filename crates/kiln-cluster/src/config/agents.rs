//! The `[agent.NAME]` tables, which assign dialled numbers to agents.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use toml::Table;

use super::SharedSettings;

/// One `[agent.NAME]` table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AgentSection {
    /// The dialled numbers that the agent answers. `*` stands for every number without an agent.
    pub numbers: Vec<String>,
    /// The settings of the agent's own tools.
    #[serde(skip_serializing_if = "Table::is_empty")]
    pub settings: Table,
    /// The BCP 47 tag of the language in which its calls start.
    pub language: Option<String>,
    /// The NAME of its `[asr.NAME]` table.
    pub asr: Option<String>,
    /// The NAME of its `[tts.NAME]` table.
    pub tts: Option<String>,
    /// Replaces that table's voice.
    pub voice: Option<String>,
    /// What differs in each language, by its tag.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub languages: BTreeMap<String, super::SpeechChoice>,
    /// Defines the agent without code.
    pub language_model: Option<Table>,
}

impl SharedSettings {
    /// Returns the name of the agent for each normalized number and for `*`.
    pub fn build_agent_routes(&self) -> Result<BTreeMap<String, String>> {
        let mut routes = BTreeMap::new();
        for (name, agent) in &self.agents {
            ensure!(
                kiln_protocol::is_valid_agent_name(name),
                "`agent.{name}`: a name must consist of 1 to 64 letters, digits, `-` and `_`"
            );
            for number in &agent.numbers {
                if let Some(other_name) = routes.insert(
                    kiln_protocol::normalize_dialled_number(number),
                    name.clone(),
                ) {
                    bail!(
                        "`agent.{name}.numbers`: {number:?} is also in `agent.{other_name}.numbers`"
                    );
                }
            }
        }
        Ok(routes)
    }
}
