//! The cluster file: hosts, their shares of the nodes, and each role's settings.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use kiln_protocol::ZONE_COUNT;
use kiln_protocol::node::Stage;
use serde::{Deserialize, Serialize};
use toml::Table;

use crate::topology::{
    MAX_CONTROLLERS_PER_HOST, MAX_GATEWAYS_PER_HOST, MAX_LOGS_PER_HOST, PORTS_PER_HOST,
};

const MAX_WORKERS_PER_STAGE: u32 = 10_000;

/// The contents of a cluster file. `docs/configuration.md` describes each key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[allow(missing_docs)]
pub struct ClusterFile {
    pub calls: u32,
    pub data_directory: Option<PathBuf>,
    pub tls_directory: Option<PathBuf>,
    pub profile: Option<PathBuf>,
    pub seed: Option<u32>,
    pub models: Option<ModelKind>,
    #[serde(skip_serializing_if = "Table::is_empty")]
    pub speech: Table,
    #[serde(skip_serializing_if = "Table::is_empty")]
    pub gateway: Table,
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
    pub claims: ClaimsEndpoint,
    #[serde(skip_serializing_if = "Table::is_empty")]
    pub claims_server: Table,
    #[serde(skip_serializing_if = "Table::is_empty")]
    pub console: Table,
    /// The `host:port` that reaches a node, by node name, where it differs from the listener's.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub advertise: BTreeMap<String, String>,
    #[serde(rename = "host")]
    pub hosts: Vec<Host>,
    /// The command line's changes to the file, which a reload applies again.
    #[serde(skip)]
    pub applied_overrides: Vec<super::Override>,
    /// The absolute path from which it was loaded, with its symbolic links.
    #[serde(skip)]
    pub source_path: Option<PathBuf>,
    /// This is an earlier version of the file, from which a removed node runs until it has drained.
    #[serde(skip)]
    pub is_superseded: bool,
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

/// Where tool workers find the claims system.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClaimsEndpoint {
    /// Defaults to the cluster's stand-in claims server.
    pub url: Option<String>,
    /// The bearer token.
    pub token: Option<String>,
    /// The limit on concurrent requests. Defaults to the stand-in server's, or a tenth of `calls`.
    pub max_in_flight: Option<u32>,
}

/// One machine and its share of the nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Host {
    pub name: String,
    pub address: String,
    pub zone: u32,
    #[serde(default = "get_default_first_port")]
    pub first_port: u16,
    #[serde(default)]
    pub gateways: u16,
    #[serde(default)]
    pub controllers: u16,
    #[serde(default)]
    pub log_groups: Vec<u16>,
    #[serde(default)]
    pub claims_server: bool,
    #[serde(default)]
    pub console: bool,
    #[serde(default)]
    pub workers: BTreeMap<Stage, u32>,
}

pub(crate) const fn get_default_first_port() -> u16 {
    7000
}

impl ClusterFile {
    /// Returns whether the cluster recognizes and synthesizes real speech.
    pub fn has_speech_models(&self) -> bool {
        self.models == Some(ModelKind::Speech)
    }

    /// Writes the file, readable only by its owner because it holds tokens.
    pub fn save(&self, path: &Path) -> Result<()> {
        let file = std::fs::File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(path);
        let text = toml::to_string(self)?;
        file.and_then(|mut file| file.write_all(text.as_bytes()))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub(super) fn validate(&self) -> Result<()> {
        ensure!(
            self.calls > 0,
            "`calls`: the rated capacity is required and must be at least 1"
        );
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
        let mut replica_zones = BTreeMap::<u16, Vec<u32>>::new();
        let mut names = BTreeSet::new();
        for (index, host) in self.hosts.iter().enumerate() {
            host.validate()
                .map_err(|error| anyhow!("`host[{index}].{error}"))?;
            ensure!(
                names.insert(&host.name),
                "`host[{index}].name`: {:?} is used twice",
                host.name
            );
            let overlaps = |other: &Host| {
                other.address == host.address
                    && other.has_listeners()
                    && other.first_port.abs_diff(host.first_port) < PORTS_PER_HOST
            };
            ensure!(
                !host.has_listeners() || !self.hosts[..index].iter().any(overlaps),
                "`host[{index}].first_port`: hosts with one address must be {PORTS_PER_HOST} ports apart"
            );
            ensure!(
                host.is_loopback() || self.tls_directory.is_some(),
                "`tls_directory`: required because {} is not a loopback address; create it with `kiln cluster certificates`",
                host.address
            );
            host.log_groups
                .iter()
                .for_each(|group| replica_zones.entry(*group).or_default().push(host.zone));
        }
        ensure!(
            self.hosts.iter().any(|host| host.controllers > 0),
            "`host.controllers`: the cluster has no controller"
        );
        ensure!(
            !replica_zones.is_empty(),
            "`host.log_groups`: the cluster has no log group"
        );
        for (group, mut zones) in replica_zones {
            zones.sort_unstable();
            ensure!(
                zones == [0, 1, 2],
                "`host.log_groups`: group {group} has replicas in zones {zones:?}, expected one in each of 0, 1 and 2"
            );
        }
        let server_count = self.hosts.iter().filter(|host| host.claims_server).count();
        ensure!(
            server_count <= 1,
            "`host.claims_server`: set on {server_count} hosts, expected at most 1"
        );
        Ok(())
    }
}

impl Host {
    /// An error starts with the key's name and its closing backtick.
    fn validate(&self) -> Result<()> {
        let is_valid_name = |name: &str| {
            !name.is_empty()
                && name
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
        };
        ensure!(
            is_valid_name(&self.name),
            "name`: {:?} must consist of letters, digits, `-`, `_` and `.`",
            self.name
        );
        ensure!(
            is_valid_name(&self.address) || self.address.parse::<IpAddr>().is_ok(),
            "address`: {:?} is not an IP address or a host name",
            self.address
        );
        ensure!(
            self.zone < ZONE_COUNT,
            "zone`: {} is not 0, 1 or 2",
            self.zone
        );
        ensure!(
            (1..=u16::MAX - PORTS_PER_HOST).contains(&self.first_port),
            "first_port`: {PORTS_PER_HOST} ports from {} are not all valid",
            self.first_port
        );
        ensure!(
            self.controllers <= MAX_CONTROLLERS_PER_HOST,
            "controllers`: {} exceeds the limit of {MAX_CONTROLLERS_PER_HOST}",
            self.controllers
        );
        ensure!(
            self.gateways <= MAX_GATEWAYS_PER_HOST,
            "gateways`: {} exceeds the limit of {MAX_GATEWAYS_PER_HOST}",
            self.gateways
        );
        ensure!(
            self.log_groups.len() <= MAX_LOGS_PER_HOST.into(),
            "log_groups`: more than {MAX_LOGS_PER_HOST} groups"
        );
        ensure!(
            self.workers
                .values()
                .all(|count| *count <= MAX_WORKERS_PER_STAGE),
            "workers`: more than {MAX_WORKERS_PER_STAGE} of one stage"
        );
        Ok(())
    }
}
