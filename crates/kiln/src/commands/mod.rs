//! The commands that people run, one module each.

pub(crate) mod actions;
pub(crate) mod archive;
#[cfg(feature = "benchmark")]
pub(crate) mod bench;
#[cfg(feature = "benchmark")]
pub(crate) mod call;
pub(crate) mod callbacks;
pub(crate) mod calls;
pub(crate) mod cluster;
mod cluster_status;
pub(crate) mod conformance;
#[cfg(feature = "benchmark")]
pub(crate) mod demo;
mod host;
pub(crate) mod operators;
#[cfg(feature = "simulator")]
pub(crate) mod simulate;
pub(crate) mod speech;
pub(crate) mod stage;
pub(crate) mod text;
#[cfg(feature = "benchmark")]
pub(crate) mod wav;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use kiln_cluster::Cluster;

/// The cluster file that `kiln cluster up` writes when it is given none.
const LOCAL_CONFIG_PATH: &str = ".kiln/cluster.toml";

/// Selects the cluster that a command works on.
#[derive(Clone, Debug, clap::Args)]
pub(crate) struct ConfigArgument {
    /// The cluster file [default: .kiln/cluster.toml, which `kiln cluster up` writes]
    #[arg(long, value_name = "FILE", env = "KILN_CONFIG", global = true)]
    pub(crate) config: Option<PathBuf>,
}

impl ConfigArgument {
    pub(crate) fn find_path(&self) -> Result<&Path> {
        let local_path = Path::new(LOCAL_CONFIG_PATH);
        ensure!(
            self.config.is_some() || local_path.exists(),
            "{LOCAL_CONFIG_PATH} does not exist: run `kiln cluster up` in this directory, or pass --config"
        );
        Ok(self.config.as_deref().unwrap_or(local_path))
    }

    pub(crate) fn load_cluster(&self) -> Result<Cluster> {
        Cluster::load(self.find_path()?)
    }
}
