//! A loaded cluster file, and the paths and settings that derive from it.

use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use serde::de::DeserializeOwned;
use toml::Table;

pub use self::agents::AgentSection;
pub(crate) use self::digest::StartupSettings;
pub(crate) use self::file::get_default_first_port;
pub use self::file::{ClusterFile, Host, ModelKind};
pub use self::overrides::Override;

mod agents;
mod cluster_id;
mod digest;
mod file;
mod overrides;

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
        let mut config = Self::load_unchecked(path)?;
        let source_path = config.file.source_path.take();
        config.file = config.file.apply_overrides(overrides)?;
        config.file.source_path = source_path;
        config.file.applied_overrides = overrides.to_vec();
        config.validate()?;
        Ok(config)
    }

    /// Only parses the file, which is enough to find the data directory and stop the nodes.
    pub fn load_unchecked(path: &Path) -> Result<Self> {
        Ok(Self {
            file: ClusterFile {
                source_path: Some(std::path::absolute(path)?),
                ..kiln_toml::load_toml(path)?
            },
            path: resolve_directory(path)?,
        })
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
        (self.file.source_path.as_deref().filter(has_same_data)).unwrap_or(&self.path)
    }

    /// Checks the top-level keys and the hosts. Each role checks its own section.
    pub fn validate(&self) -> Result<()> {
        self.file
            .validate()
            .with_context(|| self.path.display().to_string())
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
        Some(self.resolve_path(self.file.profile.as_deref()?))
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
            ("127.0.0.1", "127.0.0.1:7000", "`host[0].address`"),
            (
                "calls = 10",
                "calls = 10\nclaims.url = 'claims'",
                "`claims.url`",
            ),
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
