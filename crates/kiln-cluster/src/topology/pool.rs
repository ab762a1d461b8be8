//! `[pool.NAME]`: the nodes of hosts that the file does not list, and the facts that such a host starts with.

use std::collections::BTreeMap;
use std::net::IpAddr;

use anyhow::{Result, anyhow, ensure};
use kiln_protocol::node::Stage;
use serde::{Deserialize, Serialize};

use super::{Host, get_default_first_port, is_valid_name};
use crate::membership::HostRecord;

/// Leaves half of a host's log ports to groups that are sealed.
const MAX_LOG_REPLICAS: u16 = super::MAX_LOGS_PER_HOST / 2;
const MAX_CALLS_PER_HOST: u32 = 100_000;

/// What each host of a pool runs. `deploy/reference.toml` describes each key.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Pool {
    pub calls: u32,
    #[serde(default)]
    pub gateways: u16,
    #[serde(default)]
    pub controllers: u16,
    #[serde(default)]
    pub log_replicas: u16,
    #[serde(default)]
    pub console: bool,
    #[serde(default)]
    pub workers: BTreeMap<Stage, u32>,
    #[serde(default = "get_default_start_time_s")]
    pub start_time_s: u32,
    #[serde(default = "get_default_leave_timeout_s")]
    pub leave_timeout_s: u32,
}

const fn get_default_start_time_s() -> u32 {
    60
}

const fn get_default_leave_timeout_s() -> u32 {
    3600
}

/// A host's own facts, which are not in the shared file.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct HostOptions {
    /// Join as a host of this `[pool.NAME]`
    #[arg(long, value_name = "NAME", env = "KILN_POOL")]
    pub pool: Option<String>,
    /// The zone of a pool's host: 0, 1 or 2
    #[arg(long, env = "KILN_ZONE", requires = "pool")]
    pub zone: Option<u32>,
    /// The IP address or DNS name at which others reach a pool's host [default: 127.0.0.1, if the file has no `tls_directory`]
    #[arg(long, env = "KILN_ADDRESS", requires = "pool")]
    pub address: Option<String>,
    /// The first of the 100 ports of a pool's host [default: 7000]
    #[arg(long, value_name = "PORT", env = "KILN_FIRST_PORT", requires = "pool")]
    pub first_port: Option<u16>,
    /// Behind NAT, the address that this host's gateways give to carriers
    #[arg(long, value_name = "IP", env = "KILN_PUBLIC_IP")]
    pub public_ip: Option<IpAddr>,
    /// Join although no running host has this file's shared settings, to roll out a change with new hosts
    #[arg(long, env = "KILN_ALLOW_CHANGED_SETTINGS", value_parser = clap::builder::BoolishValueParser::new())]
    pub allow_changed_settings: bool,
}

impl HostOptions {
    /// Returns the command line that passes these options on.
    pub fn to_arguments(&self) -> Vec<String> {
        let arguments = [
            self.pool.as_ref().map(|pool| format!("--pool={pool}")),
            self.zone.map(|zone| format!("--zone={zone}")),
            self.address
                .as_ref()
                .map(|address| format!("--address={address}")),
            self.first_port.map(|port| format!("--first-port={port}")),
            self.public_ip.map(|ip| format!("--public-ip={ip}")),
            self.allow_changed_settings
                .then(|| "--allow-changed-settings".to_owned()),
        ];
        arguments.into_iter().flatten().collect()
    }
}

impl Pool {
    fn build_host(&self, name: &str, address: &str) -> Host {
        Host {
            name: name.to_owned(),
            address: address.to_owned(),
            first_port: get_default_first_port(),
            gateways: self.gateways,
            controllers: self.controllers,
            console: self.console,
            workers: self.workers.clone(),
            ..Host::default()
        }
    }

    pub(crate) fn has_listeners(&self) -> bool {
        self.log_replicas > 0 || self.build_host("", "").has_listeners()
    }

    /// Describes the host `name` at `address`. An error names the option.
    pub(crate) fn build_record(
        &self,
        name: &str,
        address: &str,
        options: &HostOptions,
    ) -> Result<HostRecord> {
        let host = Host {
            zone: options
                .zone
                .ok_or(anyhow!("--zone or KILN_ZONE is required with --pool"))?,
            first_port: options.first_port.unwrap_or(get_default_first_port()),
            public_ip: options.public_ip,
            ..self.build_host(name, address)
        };
        host.validate().map_err(|error| {
            let message = error.to_string();
            let (key, cause) = message.split_once('`').unwrap_or_default();
            anyhow!("--{}{cause}", key.replace("name", "host").replace('_', "-"))
        })?;
        ensure!(
            !address.parse().is_ok_and(|ip: IpAddr| ip.is_unspecified()),
            "--address: other hosts cannot reach {address}; pass this machine's own address"
        );
        Ok(HostRecord {
            pool: options.pool.clone(),
            rated_call_count: self.calls,
            log_replica_count: self.log_replicas.into(),
            ..HostRecord::from_host(&host)
        })
    }

    pub(crate) fn validate(&self, name: &str) -> Result<()> {
        ensure!(
            is_valid_name(name),
            "`pool`: the name {name:?} must consist of letters, digits, `-`, `_` and `.`"
        );
        let host = self.build_host(name, "localhost");
        host.validate()
            .map_err(|error| anyhow!("`pool.{name}.{error}"))?;
        ensure!(
            (1..=MAX_CALLS_PER_HOST).contains(&self.calls),
            "`pool.{name}.calls`: {} is not from 1 to {MAX_CALLS_PER_HOST}",
            self.calls
        );
        ensure!(
            self.log_replicas <= MAX_LOG_REPLICAS,
            "`pool.{name}.log_replicas`: {} exceeds the limit of {MAX_LOG_REPLICAS}",
            self.log_replicas
        );
        ensure!(
            self.log_replicas > 0 || host.iter_nodes().next().is_some(),
            "`pool.{name}`: its hosts would run no node"
        );
        Ok(())
    }
}
