//! Derives the cluster's identity from its archive, so that it needs no setting and no master.

use std::path::{Path, PathBuf};

use anyhow::Result;
use kiln_archive::{Archive, S3Settings, Settings};
use kiln_protocol::node::ClusterId;

use super::ClusterConfig;

/// In the data directory: the last id that this host read from the archive's directory, and that path.
const SAVED_ID_FILE: &str = "cluster-id";

impl ClusterConfig {
    /// Gives a configured directory that holds only its marker an id. Nodes that started without one
    /// would join any cluster whose directory has the same path, so the host also saves it.
    pub fn assign_archive_id(&self) -> Result<()> {
        let settings = self.load_archive_settings()?;
        if settings.s3.is_none() && settings.must_exist {
            Archive::open(&settings)?.initialize_if_empty()?;
            if let Err(error) = self.save_mounted_id(&settings) {
                tracing::info!("cannot save `{SAVED_ID_FILE}`: {error:#}");
            }
        }
        Ok(())
    }

    fn save_mounted_id(&self, settings: &Settings) -> Result<()> {
        if let Some(id) = read_mounted_id(settings)
            && self.read_saved_id(settings) != Some(id)
        {
            self.create_data_directories()?;
            let file = tempfile::NamedTempFile::new_in(self.get_data_path(""))?;
            std::fs::write(&file, format!("{id:016x} {}", settings.directory.display()))?;
            file.persist(self.get_data_path(SAVED_ID_FILE))?;
        }
        Ok(())
    }

    fn read_saved_id(&self, settings: &Settings) -> Option<u64> {
        let text = std::fs::read_to_string(self.get_data_path(SAVED_ID_FILE)).ok()?;
        let (id, path) = text.split_once(' ')?;
        (u64::from_str_radix(id, 16).ok()).filter(|_| settings.directory == Path::new(path))
    }

    /// Returns whether the nodes of the two files would accept each other.
    pub(super) fn has_same_cluster_id(&self, other: &Self) -> bool {
        self.path == other.path
            || (self
                .load_cluster_id()
                .ok()
                .zip(other.load_cluster_id().ok()))
            .is_some_and(|(left, right)| kiln_net::is_same_cluster(&left, &right))
    }

    /// Sends no request to S3: a node must start during an outage, and gateways need no credentials.
    pub(crate) fn load_cluster_id(&self) -> Result<ClusterId> {
        let settings = self.load_archive_settings()?;
        Ok(match &settings.s3 {
            Some(bucket) => ClusterId {
                archive_location: format_bucket(bucket),
                archive_id: None,
            },
            None => ClusterId {
                archive_location: PathBuf::from_iter(settings.directory.components())
                    .display()
                    .to_string(),
                archive_id: match settings.is_unmounted() {
                    true => self.read_saved_id(&settings),
                    false => read_mounted_id(&settings),
                },
            },
        })
    }
}

fn format_bucket(settings: &S3Settings) -> String {
    let endpoint = settings
        .endpoint
        .as_deref()
        .map_or("s3:/", |url| url.trim_end_matches('/'));
    format!(
        "{endpoint}/{}/{}",
        settings.bucket,
        settings.prefix.trim_matches('/')
    )
}

fn read_mounted_id(settings: &Settings) -> Option<u64> {
    settings
        .must_exist
        .then(|| Archive::open(settings).ok()?.read_id().ok())?
}
