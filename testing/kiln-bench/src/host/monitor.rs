//! One machine's part in a run on a cluster, other than playing callers.

use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result};
use kiln_cluster::{Cluster, NodeKind};
use kiln_net::read_clock;

use super::faults::{apply_host_fault, apply_host_pauses};
use super::floor::{receive_packets, send_packets};
use super::packets::{ArrivalCount, PacketArrivals};
use super::sampler::list_own_nodes;
use super::{HostMeasurements, HostSampler};
use crate::generator::PAYOUT_RESULT_TIMEOUT;
use crate::run::{RunOptions, join_thread};
use crate::target::{TransportKind, resolve_gateways};

/// After [`PAYOUT_RESULT_TIMEOUT`], the last calls have this long to end.
const HANG_UP_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

/// What [`monitor_host`] does besides the [`RunOptions`], which must equal the generators'.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Running cluster")]
pub struct MonitorOptions {
    /// Plays no caller: measures this machine, and applies the workload's faults to the nodes of this host, if the cluster file has it
    #[arg(long, value_name = "HOST", requires_all = ["cluster", "start_at", "measurements"], conflicts_with_all = ["shard", "report"])]
    pub monitor: Option<String>,
    /// Runs a bare sender, for the floor of stutter, whose packets go to another monitor
    #[arg(long, value_name = "HOST:PORT", requires = "monitor")]
    pub floor_receiver: Option<String>,
    /// Receives bare senders' packets
    #[arg(long, value_name = "ADDRESS:PORT", requires = "monitor")]
    pub floor_listen: Option<SocketAddr>,
}

/// Measures this machine from `--start-at` until the run's calls have ended, and applies its faults.
pub fn monitor_host(
    host: &str,
    options: &RunOptions,
    monitor_options: &MonitorOptions,
) -> Result<HostMeasurements> {
    let workload = options.load_workload(true)?;
    let cluster = &Cluster::load(
        options
            .cluster
            .as_ref()
            .context("--monitor needs --cluster")?,
    )?;
    let floor_receiver = (monitor_options.floor_receiver.as_ref())
        .map(|text| {
            let address = text.to_socket_addrs().ok().and_then(|mut all| all.next());
            address.with_context(|| format!("--floor-receiver: cannot resolve {text}"))
        })
        .transpose()?;
    let schedule = &options.build_schedule(&workload);
    let (start_unix_s, start) = options.choose_start()?;
    let end = start + schedule.get_end();
    let list_nodes = &|| list_own_nodes(cluster, host);
    let sampler = HostSampler {
        cluster,
        list_nodes,
        schedule,
        start,
    };
    let mut measurements = HostMeasurements {
        host: host.to_owned(),
        start_unix_s,
        ..HostMeasurements::default()
    };
    let initial_arrivals = read_arrivals(&sampler)?;
    std::thread::scope(|scope| {
        let sender = floor_receiver
            .map(|receiver| scope.spawn(move || send_packets(host, receiver, start..end)));
        let receiver = (monitor_options.floor_listen)
            .map(|address| scope.spawn(move || receive_packets(address, start..end)));
        let faults: Vec<_> = (workload.faults.iter())
            .map(|fault| {
                let interval = fault.get_interval(options.duration_scale);
                let period = start + interval.start..start + interval.end;
                scope.spawn(move || apply_host_fault(cluster, host, fault, period))
            })
            .collect();
        let pauses = scope.spawn(|| apply_host_pauses(cluster, host, &workload, start..end));
        measurements.samples = sampler.sample_run(|deadline| {
            std::thread::sleep(deadline - read_clock());
            true
        })?;
        for (index, fault) in faults.into_iter().enumerate() {
            match join_thread(fault) {
                Ok(has_targets) => measurements
                    .applied_faults
                    .extend(has_targets.then_some(index)),
                Err(error) => (measurements.problems).push(format!(
                    "{host} cannot apply fault {}: {error:#}",
                    index + 1
                )),
            }
        }
        measurements.random_pauses = join_thread(pauses)?;
        measurements.sent_gaps = sender.map(join_thread).transpose()?;
        measurements.received_gaps = receiver.map(join_thread).transpose()?.unwrap_or_default();
        anyhow::Ok(())
    })?;
    let gateways = resolve_gateways(&list_nodes(), options.transport)?;
    if let (Some(initial_count), Some(gateway), TransportKind::Sip) =
        (initial_arrivals, gateways.first(), options.transport)
    {
        std::thread::sleep(end + PAYOUT_RESULT_TIMEOUT + HANG_UP_TIMEOUT - read_clock());
        measurements.packet_arrivals = read_arrivals(&sampler)?
            .and_then(|count| count.count_since(&initial_count))
            .map(|packet_count| PacketArrivals {
                address: gateway.address.ip(),
                packet_count,
            });
    }
    Ok(measurements)
}

/// Returns `None` unless all gateways of the host answer.
fn read_arrivals(sampler: &HostSampler) -> Result<Option<ArrivalCount>> {
    let mut gateways = (sampler.list_nodes)();
    gateways.retain(|node| node.kind == NodeKind::Gateway);
    let statuses = sampler.fetch_statuses(&gateways, STATUS_TIMEOUT)?;
    let statuses: Option<Vec<_>> = statuses.into_iter().collect();
    statuses.as_deref().map(ArrivalCount::read).transpose()
}
