//! Sizes a cluster for one machine.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kiln_protocol::ZONE_COUNT;
use kiln_protocol::node::Stage;
use serde::Deserialize;

use crate::config::parse_table;
use crate::topology::{
    MAX_CONTROLLERS_PER_HOST, MAX_GATEWAYS_PER_HOST, MAX_LOGS_PER_HOST, get_default_first_port,
};
use crate::{ClusterConfig, Host, ModelKind, Override, PortReservation, SharedSettings, Topology};

const MAX_LOCAL_CALLS: u32 = 200_000;
// Each leaves room for the calls of a lost zone. `journal/density.md` has the measurements.
const CALLS_PER_CONTROLLER: u32 = 2_000;
const CALLS_PER_GATEWAY: u32 = 770;
const CALLS_PER_LOG_GROUP: u32 = 20_000;

/// What to start on this machine.
#[derive(Clone, Debug, Default)]
pub struct LocalOptions {
    /// The rated capacity, which sizes every role.
    pub calls: u32,
    /// What serves the model stages; simulated models by default.
    pub models: Option<ModelKind>,
    /// The model profile; the built-in one by default.
    pub profile: Option<PathBuf>,
    /// The simulated workers that `profile` needs for `calls`, in the order of [`Stage::ALL`].
    pub worker_counts: [u32; Stage::ALL.len()],
    /// Seeds the simulated stages and the claims server; random by default.
    pub seed: Option<u64>,
    /// Whether to start gateways.
    pub has_gateways: bool,
    /// Whether to start the console.
    pub has_console: bool,
    /// The `[claims_server]` section: latencies, error rates and the concurrency limit.
    pub claims_server: toml::Table,
    /// Changes to the cluster file, and to the sizing through `layout.*`.
    pub overrides: Vec<Override>,
    /// The `kiln` binary; the running program by default.
    pub program: Option<PathBuf>,
}

/// Node counts that replace the ones derived from `calls`. Each is a total over the zones.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Layout {
    gateways: Option<u32>,
    controllers: Option<u32>,
    log_groups: Option<u32>,
    workers: std::collections::BTreeMap<Stage, u32>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct LayoutOverrides {
    layout: Layout,
}

/// Builds the cluster file, to be saved at `path`, of a loopback cluster whose processes are labelled with zones and machines.
pub fn plan_local_cluster(
    options: &LocalOptions,
    path: &Path,
) -> Result<(ClusterConfig, PortReservation)> {
    let calls = options.calls;
    ensure!(
        (1..=MAX_LOCAL_CALLS).contains(&calls),
        "--calls {calls}: a local cluster takes 1 to {MAX_LOCAL_CALLS} calls"
    );
    let (layout_overrides, overrides): (Vec<_>, Vec<_>) = options
        .overrides
        .iter()
        .cloned()
        .partition(|setting| setting.key.starts_with("layout."));
    let mut table = toml::Table::new();
    layout_overrides
        .iter()
        .try_for_each(|setting| setting.apply_to(&mut table))?;
    let layout = parse_table::<LayoutOverrides>("", table)
        .context("--set")?
        .layout;

    let mut hosts = plan_hosts(options, &layout)?;
    let mut reservation = PortReservation::default();
    for host in hosts.iter_mut().filter(|host| host.has_listeners()) {
        host.first_port = reservation.reserve_block()?;
    }
    // All the gateways share one host's ports. Only a large cluster needs the ephemeral ones too.
    let last_rtp_port = if calls > 2000 { 65535 } else { 32767 };
    let settings = SharedSettings {
        calls,
        profile: options
            .profile
            .as_ref()
            .map(std::path::absolute)
            .transpose()?,
        seed: options.seed.map(|seed| (seed ^ seed >> 32) as u32),
        models: options.models,
        claims_server: options.claims_server.clone(),
        console: options
            .has_console
            .then(|| {
                (
                    "token".to_owned(),
                    format!("{:032x}", rand::random::<u128>()).into(),
                )
            })
            .into_iter()
            .collect(),
        gateway: toml::toml! { sip.rtp_ports = [10000, last_rtp_port] },
        ..SharedSettings::default()
    };
    let mut config = ClusterConfig {
        path: std::path::absolute(path)?,
        settings,
        topology: Topology {
            hosts,
            ..Topology::default()
        },
        ..ClusterConfig::default()
    };
    config.apply_overrides(&overrides)?;
    Ok((config, reservation))
}

fn plan_hosts(options: &LocalOptions, layout: &Layout) -> Result<Vec<Host>> {
    let calls = options.calls;
    let mut fleet = options.worker_counts;
    if options.models == Some(ModelKind::Speech) {
        // A speech worker has several threads, and each process loads its own weights.
        fleet.fill(ZONE_COUNT);
    }
    let default_gateways = if options.has_gateways {
        // Carriers load the zones unevenly, which matters most with few gateways.
        calls.div_ceil(CALLS_PER_GATEWAY) + 1
    } else {
        0
    };
    let gateways = layout
        .gateways
        .unwrap_or(default_gateways)
        .div_ceil(ZONE_COUNT);
    let controllers = layout
        .controllers
        .unwrap_or(calls.div_ceil(CALLS_PER_CONTROLLER))
        .div_ceil(ZONE_COUNT);
    let log_groups = layout
        .log_groups
        .unwrap_or(calls.div_ceil(CALLS_PER_LOG_GROUP));
    let limits = [
        (gateways, MAX_GATEWAYS_PER_HOST),
        (controllers, MAX_CONTROLLERS_PER_HOST),
        (log_groups, MAX_LOGS_PER_HOST),
    ];
    let machine_count = limits
        .iter()
        .map(|(count, limit)| count.div_ceil((*limit).into()))
        .fold(2, u32::max);

    let build_host = |zone: u32, machine: u32| {
        let get_share =
            |zone_total: u32| (zone_total + machine_count - 1 - machine) / machine_count;
        let count_workers = |stage: Stage| {
            layout
                .workers
                .get(&stage)
                .unwrap_or(&fleet[stage as usize])
                .div_ceil(ZONE_COUNT)
        };
        let is_first = zone == 0 && machine == 0;
        Host {
            name: format!("z{zone}m{machine}"),
            address: Ipv4Addr::LOCALHOST.to_string(),
            public_ip: None,
            zone,
            first_port: get_default_first_port(),
            gateways: get_share(gateways) as u16,
            controllers: get_share(controllers) as u16,
            log_groups: (machine as u16..log_groups as u16)
                .step_by(machine_count as usize)
                .collect(),
            claims_server: is_first,
            console: is_first && options.has_console,
            workers: Stage::ALL
                .into_iter()
                .map(|stage| (stage, get_share(count_workers(stage))))
                .collect(),
            ..Host::default()
        }
    };
    Ok((0..ZONE_COUNT * machine_count)
        .map(|index| build_host(index / machine_count, index % machine_count))
        .collect())
}
