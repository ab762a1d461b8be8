//! The cluster file: hosts, their shares of the nodes, and each role's settings.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use kiln_protocol::ZONE_COUNT;
use kiln_protocol::node::Stage;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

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

/// Deserializes `table`. An error names the key, prefixed with `prefix`.
pub(crate) fn parse_table<T: DeserializeOwned>(prefix: &str, table: Table) -> Result<T> {
    serde_path_to_error::deserialize(table).map_err(|error| {
        let key = format!("{prefix}.{}", error.path());
        anyhow!("`{}`: {}", key.trim_matches('.'), error.inner().message())
    })
}

impl ClusterFile {
    pub(crate) fn apply_overrides(self, overrides: &[Override]) -> Result<Self> {
        if overrides.is_empty() {
            return Ok(self);
        }
        let mut table = Table::try_from(self)?;
        overrides
            .iter()
            .try_for_each(|setting| setting.apply_to(&mut table))?;
        parse_table("", table).context("--set")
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

    fn validate(&self) -> Result<()> {
        ensure!(
            self.calls > 0,
            "`calls`: the rated capacity is required and must be at least 1"
        );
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
        let is_valid_name = !self.name.is_empty()
            && self
                .name
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        ensure!(
            is_valid_name,
            "name`: {:?} must consist of letters, digits, `-`, `_` and `.`",
            self.name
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

/// A validated cluster file and its location.
#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// The file's absolute path. Relative paths in the file start from its directory.
    pub path: PathBuf,
    /// The file's contents.
    pub file: ClusterFile,
}

impl ClusterConfig {
    /// Reads and validates the cluster file at `path`.
    pub fn load(path: &Path, overrides: &[Override]) -> Result<Self> {
        let file =
            kiln_models::toml_file::load_toml::<ClusterFile>(path)?.apply_overrides(overrides)?;
        file.validate()
            .with_context(|| path.display().to_string())?;
        Ok(Self {
            path: std::path::absolute(path)?,
            file,
        })
    }

    /// Deserializes a role's `section`, which is named `name` in the file.
    pub fn parse_section<T: DeserializeOwned>(&self, name: &str, section: &Table) -> Result<T> {
        parse_table(name, section.clone()).with_context(|| self.path.display().to_string())
    }

    /// Makes a path from the file absolute.
    pub fn resolve_path(&self, path: &Path) -> PathBuf {
        self.path.parent().unwrap_or(Path::new("/")).join(path)
    }

    /// Returns `name` inside the data directory.
    pub fn get_data_path(&self, name: &str) -> PathBuf {
        self.resolve_path(
            self.file
                .data_directory
                .as_deref()
                .unwrap_or(Path::new("data")),
        )
        .join(name)
    }

    /// Creates the directories for process ids and output, readable only by their owner.
    pub fn create_data_directories(&self) -> Result<()> {
        ["run", "output"]
            .map(|name| self.get_data_path(name))
            .iter()
            .try_for_each(|directory| {
                std::fs::DirBuilder::new()
                    .recursive(true)
                    .mode(0o700)
                    .create(directory)
                    .with_context(|| format!("cannot create {}", directory.display()))
            })
    }

    /// Returns the number of concurrent requests that the claims system accepts.
    pub fn get_claims_concurrency_limit(&self) -> u32 {
        let server_limit = self
            .file
            .claims_server
            .get("max_in_flight")
            .and_then(|limit| limit.as_integer()?.try_into().ok());
        self.file
            .claims
            .max_in_flight
            .or(server_limit)
            .unwrap_or(self.file.calls.div_ceil(10).max(4))
    }

    /// Returns the `[archive]` section. Its default directory is `archive` in the data directory.
    pub fn load_archive_settings(&self) -> Result<kiln_archive::Settings> {
        let mut settings: kiln_archive::Settings =
            self.parse_section("archive", &self.file.archive)?;
        // An archive on each host's own disk would hide tombstones from the other replicas.
        ensure!(
            !self.file.archive.is_empty() || self.file.hosts.iter().all(Host::is_loopback),
            "{}: `archive`: a cluster on several machines needs `archive.s3`, or an `archive.directory` that all hosts share",
            self.path.display()
        );
        let has_directory = self.file.archive.contains_key("directory");
        settings.directory = if has_directory {
            self.resolve_path(&settings.directory)
        } else {
            self.get_data_path("archive")
        };
        Ok(settings)
    }

    /// Loads the model profile.
    pub fn load_profile(&self) -> Result<kiln_models::Profile> {
        let path = self
            .file
            .profile
            .as_deref()
            .map(|path| self.resolve_path(path));
        Ok(kiln_models::Profile::load(path.as_deref())?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load_edited(from: &str, to: &str) -> Result<ClusterConfig> {
        let hosts = (0..3).map(|zone| {
            format!("[[host]]\nname = \"h{zone}\"\naddress = \"127.0.0.1\"\nzone = {zone}\nfirst_port = 7{zone}00\ncontrollers = 1\nlog_groups = [0]\nworkers = {{ tts = 2 }}\n")
        });
        let text = format!("calls = 10\n{}", hosts.collect::<String>()).replace(from, to);
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cluster.toml");
        std::fs::write(&path, text).unwrap();
        ClusterConfig::load(&path, &[])
    }

    #[test]
    fn byte_order_mark_and_crlf_are_accepted() {
        for (from, to) in [("\n", "\r\n"), ("calls", "\u{feff}calls")] {
            assert_eq!(load_edited(from, to).unwrap().list_nodes().len(), 12);
        }
    }

    #[test]
    fn error_names_the_file_and_the_key() {
        for (from, to, key) in [
            ("calls = 10", "", "`calls`"),
            ("calls", "call", "`call`"),
            ("zone = 2", "zone = 3", "`host[2].zone`"),
            ("zone = 2", "zone = 1", "`host.log_groups`"),
            ("7200", "7150", "`host[2].first_port`"),
            ("h1", "h0", "`host[1].name`"),
            ("tts", "speech", "`host[0].workers"),
            ("127.0.0.1", "host.example", "`tls_directory`"),
        ] {
            let message = format!("{:#}", load_edited(from, to).unwrap_err());
            assert!(
                message.contains("cluster.toml") && message.contains(key),
                "{message}"
            );
        }
    }
}
