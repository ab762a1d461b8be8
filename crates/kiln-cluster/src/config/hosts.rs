//! Brings a cluster file's topology up to date with the hosts that run.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kiln_protocol::Message;

use super::ClusterConfig;
use crate::membership::{HostList, HostRecord, fetch_host_list};
use crate::{HostOptions, Topology};

/// Gives a node the file in which its supervisor saves the hosts.
pub const HOSTS_PATH_VARIABLE: &str = "KILN_HOSTS_PATH";
const LOOPBACK_ADDRESS: &str = "127.0.0.1";

impl ClusterConfig {
    /// Returns the `[[host]]` tables, without the hosts that have joined.
    pub fn get_file_topology(&self) -> &Topology {
        self.file_topology.as_ref().unwrap_or(&self.topology)
    }

    /// Makes `topology` the file's hosts and those of `records`.
    pub fn set_hosts(&mut self, records: &[HostRecord]) {
        let file_topology = self
            .file_topology
            .get_or_insert_with(|| self.topology.clone());
        self.topology = file_topology.merge_records(records);
    }

    /// Returns the file in which the running supervisor of `host` saves the hosts.
    pub fn get_hosts_path(&self, host: &str) -> PathBuf {
        self.get_data_path(&format!("run/{host}.hosts"))
    }

    /// Returns the file that the worker `name` creates once it has loaded its model.
    pub fn get_ready_path(&self, name: &str) -> PathBuf {
        self.get_data_path(&format!("run/{name}.ready"))
    }

    /// Returns the file in which the `tool` worker `name` reports the slots that it may be using.
    pub fn get_slots_path(&self, name: &str) -> PathBuf {
        self.get_data_path(&format!("run/{name}.slots"))
    }

    /// Returns the directory of the id of `host`.
    pub fn get_host_directory(&self, host: &str) -> PathBuf {
        self.get_data_path(&format!("host-{host}"))
    }

    /// Updates `topology`: in a supervised node from its supervisor's file, and otherwise by asking a
    /// running host, if the file has pools. Finding no host is not an error.
    pub fn refresh_hosts(&mut self) -> Result<()> {
        let records = match &self.hosts_path {
            Some(path) => {
                let bytes = std::fs::read(path)
                    .with_context(|| format!("cannot read {}", path.display()))?;
                HostList::decode(&bytes[..])?.hosts
            }
            None if self.settings.pools.is_empty() => return Ok(()),
            None => fetch_host_list(self)?,
        };
        self.set_hosts(&records);
        Ok(())
    }

    /// Returns a copy after [`Self::refresh_hosts`].
    pub fn to_refreshed(&self) -> Result<Self> {
        let mut config = self.clone();
        config.refresh_hosts().map(|()| config)
    }

    /// Describes the host `name`, which is declared in the file or belongs to `options.pool`.
    pub fn build_host_record(&self, name: &str, options: &HostOptions) -> Result<HostRecord> {
        let (declared_host, path) = (
            self.get_file_topology().find_host(name),
            self.path.display(),
        );
        let Some(pool_name) = &options.pool else {
            let host = declared_host.with_context(|| {
                let hint = if self.settings.pools.is_empty() {
                    ""
                } else {
                    "; pass --pool and --zone to join a pool"
                };
                format!("--host {name}: {path} has no host with this name{hint}")
            })?;
            return Ok(HostRecord {
                public_ip: options
                    .public_ip
                    .or(host.public_ip)
                    .map(|ip| ip.to_string()),
                rated_call_count: self.compute_host_rating(host),
                ..HostRecord::from_host(host)
            });
        };
        ensure!(
            declared_host.is_none(),
            "--host {name}: {path} has a `[[host]]` with this name; omit --pool, or choose another name"
        );
        let pool = self.settings.pools.get(pool_name).with_context(|| {
            let names = Vec::from_iter(self.settings.pools.keys());
            format!(
                "--pool {pool_name}: {path} has no `[pool.{pool_name}]`; its pools are {names:?}"
            )
        })?;
        let default_address = match self.settings.tls_directory {
            None => Some(LOOPBACK_ADDRESS),
            // Nobody connects to a host of workers.
            Some(_) => (!pool.has_listeners()).then_some(name),
        };
        let address = (options.address.as_deref().or(default_address))
            .context("--address or KILN_ADDRESS is required with --pool: the address at which other hosts reach this one")?;
        pool.build_record(name, address, options)
    }

    /// Returns a copy that also has the host `name`, and fails if the file does not suit its address.
    pub fn with_own_host(&self, name: &str, options: &HostOptions) -> Result<Self> {
        let mut config = self.clone();
        config.set_hosts(&[self.build_host_record(name, options)?]);
        config.validate().map(|()| config)
    }

    /// Returns a copy that also has one host of each pool, so that the settings of the pools' roles can be checked.
    pub fn add_sample_hosts(&self) -> Result<Self> {
        // An address from the documentation range stands for one that carriers can reach.
        let is_remote = self.settings.tls_directory.is_some() && !self.settings.archive.is_empty();
        let address = if is_remote {
            "192.0.2.1"
        } else {
            LOOPBACK_ADDRESS
        };
        let mut config = self.clone();
        for (name, pool) in &self.settings.pools {
            let options = HostOptions {
                pool: Some(name.clone()),
                zone: Some(0),
                ..HostOptions::default()
            };
            let mut record = pool.build_record(name, address, &options)?;
            record
                .assigned_replicas
                .extend((pool.log_replicas > 0).then_some((0, u16::MAX.into())));
            config
                .file_topology
                .get_or_insert_with(|| self.topology.clone());
            config.topology.hosts.push(record.to_host());
        }
        Ok(config)
    }
}
