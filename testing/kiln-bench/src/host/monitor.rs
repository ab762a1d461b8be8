//! One machine's part in a run on a cluster, other than playing callers.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result};
use kiln_cluster::{Cluster, NodeKind};
use kiln_net::read_clock;
use kiln_protocol::node::Role;

use super::faults::apply_host_fault;
use super::floor::{receive_packets, send_packets};
use super::packets::{ArrivalCount, PacketArrivals};
use super::{HostMeasurements, HostSampler};
use crate::generator::PAYOUT_RESULT_TIMEOUT;
use crate::run::{RunOptions, join_thread};
use crate::target::{TransportKind, list_gateways};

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
    let sampler = HostSampler {
        cluster,
        nodes: cluster
            .nodes
            .iter()
            .filter(|node| node.host == host)
            .collect(),
        schedule,
        start,
    };
    let mut measurements = HostMeasurements {
        host: host.to_owned(),
        start_unix_s,
        ..HostMeasurements::default()
    };
    let initial_arrivals = read_arrivals(&sampler, options.transport)?;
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
        measurements.sent_gaps = sender.map(join_thread).transpose()?;
        measurements.received_gaps = receiver.map(join_thread).transpose()?.unwrap_or_default();
        anyhow::Ok(())
    })?;
    if let Some((address, initial_count)) = initial_arrivals {
        std::thread::sleep(end + PAYOUT_RESULT_TIMEOUT + HANG_UP_TIMEOUT - read_clock());
        measurements.packet_arrivals = read_arrivals(&sampler, options.transport)?
            .and_then(|(_, count)| count.count_since(&initial_count))
            .map(|packet_count| PacketArrivals {
                address,
                packet_count,
            });
    }
    Ok(measurements)
}

/// Returns `None` unless the host has SIP gateways, which all answer.
fn read_arrivals(
    sampler: &HostSampler,
    transport: TransportKind,
) -> Result<Option<(IpAddr, ArrivalCount)>> {
    let gateway = (sampler.nodes.iter()).find(|node| node.kind == NodeKind::Gateway);
    let (Some(gateway), TransportKind::Sip) = (gateway, transport) else {
        return Ok(None);
    };
    let listeners = list_gateways(sampler.cluster, transport)?;
    let listener = listeners.iter().find(|other| other.name == gateway.name);
    let statuses = sampler.fetch_statuses(STATUS_TIMEOUT)?;
    let (Some(listener), Some(mut statuses)) =
        (listener, statuses.into_iter().collect::<Option<Vec<_>>>())
    else {
        return Ok(None);
    };
    statuses.retain(|status| status.member.role() == Role::Gateway);
    Ok(Some((
        listener.address.ip(),
        ArrivalCount::read(&statuses)?,
    )))
}
