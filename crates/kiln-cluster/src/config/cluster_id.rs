//! Derives the cluster's identity from its archive, so that it needs no setting and no master.

use std::path::PathBuf;

use anyhow::Result;
use kiln_archive::{Archive, S3Settings, Settings};
use kiln_protocol::node::ClusterId;

use super::ClusterConfig;

impl ClusterConfig {
    /// Gives a configured directory that holds only its marker an id. Nodes that started without one
    /// would join any cluster whose directory has the same path.
    pub fn assign_archive_id(&self) -> Result<()> {
        let settings = self.load_archive_settings()?;
        if settings.s3.is_none() && settings.must_exist {
            Archive::open(&settings)?.initialize_if_empty()?;
        }
        Ok(())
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
                archive_id: read_mounted_id(&settings),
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
