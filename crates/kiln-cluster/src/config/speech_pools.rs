//! The `[asr.NAME]` and `[tts.NAME]` tables, and the agents' choices among them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use kiln_protocol::node::Stage;
use kiln_protocol::{DEFAULT_AGENT, is_valid_agent_name};
use serde::{Deserialize, Serialize};
use toml::Table;

use super::{AgentSection, SharedSettings};
use crate::NodeKind;

/// The pool that serves an agent which names none, if the default agent names none either.
const DEFAULT_POOL: &str = "default";

/// How an agent hears and speaks: keys of `[agent.NAME]`, or an `[agent.NAME.languages.TAG]` table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SpeechChoice {
    /// The NAME of an `[asr.NAME]` table.
    pub asr: Option<String>,
    /// The NAME of a `[tts.NAME]` table.
    pub tts: Option<String>,
    /// Replaces that table's voice.
    pub voice: Option<String>,
    /// The BCP 47 tag that the servers get.
    pub language: Option<String>,
}

impl SpeechChoice {
    /// Returns the pool that it names for `stage`.
    pub fn get_pool(&self, stage: Stage) -> Option<&str> {
        match stage {
            Stage::Asr => self.asr.as_deref(),
            _ => self.tts.as_deref(),
        }
    }
}

impl AgentSection {
    /// Returns the choice for `language`, or for any language without a table.
    pub fn build_speech_choice(&self, language: Option<&str>) -> SpeechChoice {
        let choice =
            (language.and_then(|tag| self.languages.get(tag).cloned())).unwrap_or_default();
        // A voice belongs to its pool.
        let has_same_pool = choice.tts.is_none() || choice.tts == self.tts;
        SpeechChoice {
            asr: choice.asr.or(self.asr.clone()),
            tts: choice.tts.or(self.tts.clone()),
            voice: choice
                .voice
                .or(self.voice.clone().filter(|_| has_same_pool)),
            language: choice.language.or(self.language.clone()),
        }
    }

    /// Lists the choice of each language table by its tag, after the agent's own.
    pub fn list_speech_choices(&self) -> Vec<(Option<&str>, SpeechChoice)> {
        let tags = self.languages.keys().map(|tag| Some(tag.as_str()));
        (std::iter::once(None).chain(tags))
            .map(|tag| (tag, self.build_speech_choice(tag)))
            .collect()
    }
}

impl SharedSettings {
    /// Returns the tables of `stage`, which is `asr` or `tts`.
    pub fn get_speech_pools(&self, stage: Stage) -> &BTreeMap<String, Table> {
        match stage {
            Stage::Asr => &self.asr,
            _ => &self.tts,
        }
    }

    /// Returns the table that replaces the cluster's own model of `stage`.
    pub fn find_default_pool(&self, stage: Stage) -> Option<&str> {
        let name = self
            .agents
            .get(DEFAULT_AGENT)
            .and_then(|agent| match stage {
                Stage::Asr => agent.asr.as_deref(),
                _ => agent.tts.as_deref(),
            });
        name.or((self.get_speech_pools(stage).contains_key(DEFAULT_POOL)).then_some(DEFAULT_POOL))
    }

    /// Lists the tables of `stage` that some agent uses.
    pub fn list_used_pools(&self, stage: Stage) -> BTreeSet<String> {
        let choices = self
            .agents
            .values()
            .flat_map(AgentSection::list_speech_choices);
        let names = choices.filter_map(|(_, choice)| choice.get_pool(stage).map(String::from));
        names
            .chain(self.find_default_pool(stage).map(String::from))
            .collect()
    }

    /// Lists what a node of `kind` reads of the pools when it starts.
    pub(super) fn list_speech_settings(&self, kind: NodeKind) -> Table {
        let mut table = Table::new();
        for stage in [Stage::Asr, Stage::Tts] {
            let (key, default_pool) = (stage.name(), self.find_default_pool(stage));
            table.extend(
                default_pool
                    .filter(|_| matches!(kind, NodeKind::Controller | NodeKind::Worker { .. }))
                    .map(|name| (key.into(), name.into())),
            );
            let mut names = self.list_used_pools(stage);
            if kind == NodeKind::Gateway && stage == Stage::Tts {
                names.retain(|name| Some(name.as_str()) == default_pool);
                let agent = self
                    .agents
                    .get(DEFAULT_AGENT)
                    .filter(|_| default_pool.is_some());
                table.extend(
                    agent
                        .and_then(|agent| agent.voice.clone())
                        .map(|voice| ("voice".into(), voice.into())),
                );
            } else if kind != (NodeKind::Worker { stage }) {
                continue;
            }
            table.extend(names.iter().map(|name| {
                (
                    format!("{key}.{name}"),
                    self.get_speech_pools(stage)[name].clone().into(),
                )
            }));
        }
        table
    }

    /// Checks the pools' names and the agents' choices.
    pub fn validate_speech_pools(&self) -> Result<()> {
        for stage in [Stage::Asr, Stage::Tts] {
            for name in self.get_speech_pools(stage).keys() {
                ensure!(
                    is_valid_agent_name(name),
                    "`{}.{name}`: a name must consist of 1 to 64 letters, digits, `-` and `_`",
                    stage.name()
                );
            }
        }
        for (name, agent) in &self.agents {
            for (tag, choice) in agent.list_speech_choices() {
                let table = tag.map_or(format!("agent.{name}"), |tag| {
                    format!("agent.{name}.languages.{tag}")
                });
                self.validate_speech_choice(&table, tag, &choice)?;
            }
        }
        Ok(())
    }

    fn validate_speech_choice(
        &self,
        table: &str,
        tag: Option<&str>,
        choice: &SpeechChoice,
    ) -> Result<()> {
        for stage in [Stage::Asr, Stage::Tts] {
            let (key, pools) = (stage.name(), self.get_speech_pools(stage));
            if let Some(name) = choice.get_pool(stage) {
                ensure!(
                    pools.contains_key(name),
                    "`{table}.{key}`: the file has no [{key}.{name}]; its `{key}` tables are {:?}",
                    Vec::from_iter(pools.keys())
                );
            }
        }
        for tag in tag.into_iter().chain(choice.language.as_deref()) {
            let code = tag.split('-').next().unwrap_or_default();
            ensure!(
                is_valid_agent_name(tag)
                    && (2..=3).contains(&code.len())
                    && code.bytes().all(|byte| byte.is_ascii_lowercase()),
                "`{table}`: the language {tag:?} must be a BCP 47 tag, such as \"es\" or \"en-GB\""
            );
        }
        if let Some(voice) = &choice.voice {
            ensure!(!voice.trim().is_empty(), "`{table}.voice` is empty");
            ensure!(
                choice.tts.is_some() || self.find_default_pool(Stage::Tts).is_some(),
                "`{table}.voice`: the cluster's own models have one voice; set `tts` to a [tts.NAME] table"
            );
        }
        Ok(())
    }
}
