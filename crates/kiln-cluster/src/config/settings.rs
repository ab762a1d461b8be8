//! The settings that every host shares. They do not depend on which hosts exist.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use toml::Table;

/// The cluster file without its hosts. `deploy/reference.toml` describes each key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[allow(missing_docs)]
pub struct SharedSettings {
    pub calls: u32,
    pub data_directory: Option<PathBuf>,
    pub tls_directory: Option<PathBuf>,
    pub profile: Option<PathBuf>,
    pub seed: Option<u32>,
    pub models: Option<ModelKind>,
    #[serde(skip_serializing_if = "Table::is_empty")]
    pub speech: Table,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub asr: BTreeMap<String, Table>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub tts: BTreeMap<String, Table>,
    #[serde(skip_serializing_if = "Table::is_empty")]
    pub gateway: Table,
    #[serde(skip_serializing_if = "Table::is_empty")]
    pub overflow: Table,
    #[serde(skip_serializing_if = "Table::is_empty")]
    pub controller: Table,
    #[serde(skip_serializing_if = "Table::is_empty")]
    pub log: Table,
    #[serde(skip_serializing_if = "Table::is_empty")]
    pub archive: Table,
    #[serde(skip_serializing_if = "Table::is_empty")]
    pub worker: Table,
    #[serde(rename = "agent", skip_serializing_if = "BTreeMap::is_empty")]
    pub agents: BTreeMap<String, super::AgentSection>,
    #[serde(rename = "desk", skip_serializing_if = "BTreeMap::is_empty")]
    pub desks: BTreeMap<String, Table>,
    #[serde(rename = "pool", skip_serializing_if = "BTreeMap::is_empty")]
    pub pools: BTreeMap<String, crate::Pool>,
    pub discovery: Option<String>,
    pub claims: ClaimsEndpoint,
    #[serde(skip_serializing_if = "Table::is_empty")]
    pub claims_server: Table,
    #[serde(skip_serializing_if = "Table::is_empty")]
    pub console: Table,
    // The keys of `Topology`, which are not unknown.
    #[serde(rename = "host", skip_serializing)]
    pub(crate) _hosts: IgnoredAny,
    #[serde(rename = "advertise", skip_serializing)]
    pub(crate) _advertise: IgnoredAny,
}

/// What serves the model stages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum ModelKind {
    /// The profile's latencies, on scripted audio
    Simulated,
    /// Real recognition and synthesis on the CPU
    Speech,
}

/// Where tool workers find the claims system, and what the claims agent asks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClaimsEndpoint {
    /// Defaults to the cluster's stand-in claims server.
    pub url: Option<String>,
    /// The bearer token.
    pub token: Option<String>,
    /// The limit on concurrent requests. Defaults to the stand-in server's, or a tenth of `calls`.
    pub max_in_flight: Option<u32>,
    /// The insurer's own questions.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub question: Vec<Table>,
    /// The files of each language, by its tag.
    #[serde(skip_serializing_if = "Table::is_empty")]
    pub language: Table,
    /// The zone in which callers say "yesterday".
    pub time_zone: Option<String>,
    /// The endpoint of a language model that interprets the caller's turns.
    pub interpreter: Option<Table>,
}

impl ClaimsEndpoint {
    /// Returns the keys that the dialogue reads, unlike the tools.
    pub fn build_dialogue_table(&self) -> Table {
        let mut table = Table::try_from(self).expect("every field has a TOML value");
        table.retain(|key, _| !["url", "token", "max_in_flight"].contains(&key));
        table
    }
}

impl SharedSettings {
    /// Returns whether the cluster recognizes and synthesizes real speech.
    pub fn has_speech_models(&self) -> bool {
        self.models == Some(ModelKind::Speech)
    }

    /// Returns the number of concurrent requests that the claims system accepts.
    pub fn get_claims_concurrency_limit(&self) -> u32 {
        (self.find_stated_claims_limit()).unwrap_or(self.calls.div_ceil(10).max(4))
    }

    /// Checks that `name`, which is the value of `key`, is a `[desk.NAME]` or the default desk.
    pub fn check_desk_name(&self, key: &str, name: &str) -> Result<()> {
        ensure!(
            name == "default" || self.desks.contains_key(name),
            "`{key}`: the file has no [desk.{name}]; its desks are {:?}",
            Vec::from_iter(self.desks.keys())
        );
        Ok(())
    }

    fn find_stated_claims_limit(&self) -> Option<u32> {
        let server_limit = (self.claims_server.get("max_in_flight"))
            .and_then(|limit| limit.as_integer()?.try_into().ok());
        self.claims.max_in_flight.or(server_limit)
    }

    pub(super) fn validate(&self, has_declared_controllers: bool) -> Result<()> {
        ensure!(
            self.calls > 0 || !(has_declared_controllers || self.pools.is_empty()),
            "`calls`: the rated capacity is required and must be at least 1"
        );
        for (name, pool) in &self.pools {
            pool.validate(name)?;
        }
        ensure!(
            self.pools.is_empty() || self.find_stated_claims_limit().is_some(),
            "`claims.max_in_flight`: required with pools, because the claims system does not grow with the cluster"
        );
        if let Some(text) = &self.discovery {
            crate::membership::parse_discovery(text)?;
        }
        if let Some(url) = &self.claims.url {
            ensure!(
                url.starts_with("http://") || url.starts_with("https://"),
                "`claims.url`: {url:?} must start with http:// or https://"
            );
            ensure!(
                !url.contains(char::is_whitespace),
                "`claims.url`: {url:?} contains white space"
            );
            url::Url::parse(url).with_context(|| format!("`claims.url`: {url:?}"))?;
        }
        ensure!(
            !(self.claims.token.iter()).any(|token| token.contains(char::is_control)),
            "`claims.token`: contains a line break or another control character"
        );
        ensure!(
            self.claims.max_in_flight != Some(0),
            "`claims.max_in_flight`: must be at least 1"
        );
        self.build_agent_routes()?;
        self.validate_speech_pools()?;
        Ok(())
    }
}
