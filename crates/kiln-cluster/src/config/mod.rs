//! A loaded cluster file, and the paths and settings that derive from it.

use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use kiln_net::{ClusterAccess, Tls};
use serde::de::DeserializeOwned;
use toml::Table;

pub use self::agents::AgentSection;
pub(crate) use self::digest::StartupSettings;
pub use self::hosts::HOSTS_PATH_VARIABLE;
pub use self::overrides::Override;
pub use self::settings::{ModelKind, SharedSettings};
pub use self::speech_pools::SpeechChoice;
use crate::{NodeKind, Topology};

mod agents;
mod cluster_id;
mod digest;
mod hosts;
mod overrides;
mod settings;
mod speech_pools;

/// Deserializes `table`. An error names the key, prefixed with `prefix`.
pub(crate) fn parse_table<T: DeserializeOwned>(prefix: &str, table: Table) -> Result<T> {
    serde_path_to_error::deserialize(table).map_err(|error| {
        let key = format!("{prefix}.{}", error.path());
        anyhow!("`{}`: {}", key.trim_matches('.'), error.inner().message())
    })
}

/// Makes `path` absolute, with one spelling for its directory however the command was typed.
fn resolve_directory(path: &Path) -> std::io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match path.parent().zip(path.file_name()) {
        Some((directory, name)) => Ok(directory.canonicalize()?.join(name)),
        None => Ok(path),
    }
}

/// A cluster file and its location.
#[derive(Clone, Debug, Default)]
pub struct ClusterConfig {
    /// The file's absolute path. Relative paths in the file start from its directory.
    pub path: PathBuf,
    /// What all hosts share.
    pub settings: SharedSettings,
    /// Which hosts exist.
    pub topology: Topology,
    /// The file's own hosts, once `topology` follows membership.
    pub file_topology: Option<Topology>,
    /// Where this host's supervisor saves the hosts that it knows.
    pub hosts_path: Option<PathBuf>,
    /// The command line's changes to the file, which a reload applies again.
    pub overrides: Vec<Override>,
    /// The absolute path from which it was loaded, with its symbolic links.
    pub source_path: Option<PathBuf>,
    /// This is an earlier version of the file, from which a removed node runs until it has drained.
    pub is_superseded: bool,
}

impl ClusterConfig {
    /// Reads and validates the cluster file at `path`.
    pub fn load(path: &Path, overrides: &[Override]) -> Result<Self> {
        let mut config = Self::load_unchecked(path)?;
        config.apply_overrides(overrides)?;
        config.overrides = overrides.to_vec();
        config.validate()?;
        Ok(config)
    }

    /// Only parses the file, which is enough to find the data directory and stop the nodes.
    pub fn load_unchecked(path: &Path) -> Result<Self> {
        let file_name = path.display().to_string();
        let text = std::fs::read_to_string(path).with_context(|| file_name.clone())?;
        Ok(Self {
            settings: kiln_toml::parse_toml(&file_name, &text)?,
            topology: kiln_toml::parse_toml(&file_name, &text)?,
            path: resolve_directory(path)?,
            source_path: Some(std::path::absolute(path)?),
            ..Self::default()
        })
    }

    /// Writes the file to `path`, readable only by its owner because it holds tokens.
    pub fn save(&self, path: &Path) -> Result<()> {
        let text = self.build_table()?.to_string();
        let file = std::fs::File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(path);
        file.and_then(|mut file| file.write_all(text.as_bytes()))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Returns the file's contents.
    fn build_table(&self) -> Result<Table> {
        let mut table = Table::try_from(&self.settings)?;
        table.extend(Table::try_from(self.get_file_topology())?);
        Ok(table)
    }

    /// Returns the path from which to load the file again. It follows a symbolic link that a
    /// deployment has switched, unless that would move the data directory or change the cluster's id.
    pub fn find_current_path(&self) -> &Path {
        let has_same_data = |path: &&Path| {
            Self::load_unchecked(path).is_ok_and(|current| {
                let [new, old] =
                    [&current, self].map(|config| config.get_data_path("").canonicalize().ok());
                new == old && self.has_same_cluster_id(&current)
            })
        };
        (self.source_path.as_deref().filter(has_same_data)).unwrap_or(&self.path)
    }

    /// Checks the top-level keys and the hosts. Each role checks its own section.
    pub fn validate(&self) -> Result<()> {
        let topology = self.get_file_topology();
        (self
            .settings
            .validate(topology.count_nodes(NodeKind::Controller, None) > 0))
        .and_then(|()| topology.validate(&self.settings.pools))
        .and_then(|()| self.ensure_tls())
        .with_context(|| self.path.display().to_string())
    }

    fn ensure_tls(&self) -> Result<()> {
        match self.topology.find_remote_host() {
            Some(host) if self.settings.tls_directory.is_none() => bail!(
                "`tls_directory`: required because {} is not a loopback address; create it with `kiln cluster certificates`",
                host.address
            ),
            _ => Ok(()),
        }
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
            self.settings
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

    /// Returns the `[archive]` section. Its default directory is `archive` in the data directory.
    pub fn load_archive_settings(&self) -> Result<kiln_archive::Settings> {
        let mut settings: kiln_archive::Settings =
            self.parse_section("archive", &self.settings.archive)?;
        // An archive on each host's own disk would hide tombstones from the other replicas.
        ensure!(
            !self.settings.archive.is_empty() || self.topology.find_remote_host().is_none(),
            "{}: `archive`: a cluster on several machines needs `archive.s3`, or an `archive.directory` that all hosts share",
            self.path.display()
        );
        let has_directory = self.settings.archive.contains_key("directory");
        settings.must_exist = has_directory;
        settings.directory = if has_directory {
            self.resolve_path(&settings.directory)
        } else {
            self.get_data_path("archive")
        };
        Ok(settings)
    }

    /// Returns the model profile's path, or `None` for the built-in profile.
    pub fn get_profile_path(&self) -> Option<PathBuf> {
        Some(self.resolve_path(self.settings.profile.as_deref()?))
    }

    /// Loads the seed addresses, the cluster's id and the TLS credentials.
    pub fn load_access(&self) -> Result<ClusterAccess> {
        let tls = self
            .settings
            .tls_directory
            .as_deref()
            .map(|directory| Tls::load(&self.resolve_path(directory)));
        Ok(ClusterAccess {
            seeds: self.topology.list_seeds(),
            id: Some(self.load_cluster_id()?),
            tls: tls
                .transpose()
                .with_context(|| format!("{}: `tls_directory`", self.path.display()))?,
        })
    }

    /// Returns the claims system's base URL.
    pub fn get_claims_url(&self) -> Result<String> {
        let url =
            (self.settings.claims.url.clone()).or_else(|| self.topology.find_claims_server_url());
        url.with_context(|| {
            format!(
                "{}: `claims.url`: required because no host has `claims_server = true`",
                self.path.display()
            )
        })
    }
}
