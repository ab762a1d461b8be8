//! Samples the nodes that run on this machine.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use kiln_cluster::{Cluster, NodeSpec, Port, get_pid_path};
use kiln_net::read_clock;
use kiln_protocol::Timestamp;
use kiln_protocol::node::{NodeStatus, Role};

use super::HostSamples;
use super::recovery::{Recovery, StatusSample, measure_recovery};
use super::usage::{KernelUsage, ProcessUsage};
use crate::metrics::Merge;
use crate::schedule::{Period, Schedule};

/// The resolution of recovery times. Outside fault windows, a sample is taken once in [`IDLE_INTERVAL`].
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
const IDLE_INTERVAL: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_millis(450);

pub(crate) struct HostSampler<'a> {
    pub cluster: &'a Cluster,
    /// Lists the nodes that this machine has now.
    pub list_nodes: &'a (dyn Fn() -> Vec<NodeSpec> + Sync),
    pub schedule: &'a Schedule,
    pub start: Timestamp,
}

impl HostSampler<'_> {
    /// Samples until the last phase ends, or until `wait_until` returns false.
    pub fn sample_run(&self, wait_until: impl Fn(Timestamp) -> bool + Sync) -> Result<HostSamples> {
        std::thread::scope(|scope| {
            let statuses = scope.spawn(|| self.sample_statuses(&wait_until));
            let mut samples = self.sample_usage(&wait_until)?;
            let series = statuses.join().expect("the sampler does not panic")?;
            for (node, series) in series.values() {
                self.add_member_samples(node, series, &mut samples);
            }
            Ok(samples)
        })
    }

    /// Returns the status of each of `members` that answers within `timeout`.
    pub(super) fn fetch_statuses(
        &self,
        members: &[NodeSpec],
        timeout: Duration,
    ) -> Result<Vec<Option<NodeStatus>>> {
        let members = members.iter();
        let addresses: Vec<_> = members.map(|node| node.get_address(Port::Main)).collect();
        let addresses = addresses.iter().map(String::as_str);
        let statuses = kiln_net::fetch_statuses(addresses, &self.cluster.access, timeout)?;
        Ok(statuses.into_iter().map(Result::ok).collect())
    }

    fn sample_usage(&self, wait_until: impl Fn(Timestamp) -> bool) -> Result<HostSamples> {
        let mut samples = HostSamples::default();
        let data_directory = self.cluster.config.get_data_path("");
        let periods = self.schedule.list_measured_periods();
        if !wait_until(self.start + self.schedule.get_warm_up_end()) {
            return Ok(samples);
        }
        let (mut kernel, mut processes) = (KernelUsage::read(&data_directory)?, self.read_usage());
        for (interval, period) in periods {
            if !wait_until(self.start + interval.end) {
                break;
            }
            let name = if period == Period::Steady {
                samples.steady_periods.push(convert_interval(&interval));
                "steady"
            } else {
                "fault"
            };
            let earlier = std::mem::replace(&mut kernel, KernelUsage::read(&data_directory)?);
            (samples.kernel.entry(name.to_owned()).or_default()).merge(&kernel.subtract(&earlier));
            let earlier = std::mem::replace(&mut processes, self.read_usage());
            let roles = samples.processes.entry(name.to_owned()).or_default();
            for (pid, (node, usage)) in &processes {
                // A process that was killed in this period loses its part of it.
                let usage =
                    (earlier.get(pid)).map_or(usage.clone(), |(_, old)| usage.subtract(old));
                let hosts = roles
                    .entry(node.kind.command().replace('-', "_"))
                    .or_default();
                hosts.entry(node.host.clone()).or_default().merge(&usage);
            }
        }
        Ok(samples)
    }

    /// Returns the totals of each running node, by process id.
    fn read_usage(&self) -> BTreeMap<i32, (NodeSpec, ProcessUsage)> {
        let read_node = |node| {
            let pid = read_pid(self.cluster, &node)?;
            Some((pid, (node, ProcessUsage::read(pid)?)))
        };
        (self.list_nodes)()
            .into_iter()
            .filter_map(read_node)
            .collect()
    }

    /// Returns the series of each member, by its name.
    fn sample_statuses(
        &self,
        wait_until: impl Fn(Timestamp) -> bool,
    ) -> Result<BTreeMap<String, (NodeSpec, Vec<StatusSample>)>> {
        let mut all_series = BTreeMap::new();
        let mut time = Duration::ZERO;
        while time <= self.schedule.get_end() && wait_until(self.start + time) {
            let time_s = (read_clock() - self.start).as_secs_f64();
            let mut members = (self.list_nodes)();
            members.retain(|node| node.kind.is_member());
            let statuses = self.fetch_statuses(&members, STATUS_TIMEOUT)?;
            for (node, status) in members.into_iter().zip(statuses) {
                let (_, series) =
                    (all_series.entry(node.name.clone())).or_insert((node, Vec::new()));
                series.push(StatusSample::new(time_s, status.as_ref(), series.last()));
            }
            time += match self
                .schedule
                .get_interval_period(time, time + IDLE_INTERVAL)
            {
                Period::Fault => STATUS_INTERVAL,
                Period::WarmUp | Period::Steady => IDLE_INTERVAL,
            };
        }
        Ok(all_series)
    }

    fn add_member_samples(
        &self,
        node: &NodeSpec,
        series: &[StatusSample],
        samples: &mut HostSamples,
    ) {
        let is_steady = |sample: &&StatusSample| {
            (samples.steady_periods.iter()).any(|period| period.contains(&sample.time_s))
        };
        let steady = series.iter().filter(is_steady);
        if node.kind.role() == Role::Gateway {
            let mean_count = steady.clone().map(|sample| sample.call_count).sum::<f64>()
                / steady.count().max(1) as f64;
            *samples.gateway_calls.entry(node.host.clone()).or_default() += mean_count;
        }
        let faults: Vec<_> = self
            .schedule
            .list_faults()
            .iter()
            .map(convert_interval)
            .collect();
        for fault in &faults {
            let later_starts = faults
                .iter()
                .map(|other| other.start)
                .filter(|start| *start >= fault.end);
            let next_start_s = later_starts.fold(f64::INFINITY, f64::min);
            let series = &series[..series.partition_point(|sample| sample.time_s < next_start_s)];
            let (moved_calls, phases) = measure_recovery(node.kind.role(), series, fault);
            samples
                .recoveries
                .extend(phases.into_iter().map(|(phase, duration_s)| Recovery {
                    fault_start_s: fault.start,
                    phase,
                    node: node.name.clone(),
                    host: node.host.clone(),
                    duration_s,
                    moved_calls,
                }));
        }
    }
}

/// Lists the nodes of `host`, which must be this machine. A pool's host has none until it joins.
pub(super) fn list_own_nodes(cluster: &Cluster, host: &str) -> Vec<NodeSpec> {
    let mut config = cluster.config.clone();
    config.hosts_path = Some(config.get_hosts_path(host));
    let mut nodes = match config.refresh_hosts() {
        Ok(()) => config.topology.list_nodes(),
        Err(_) => cluster.nodes.clone(),
    };
    nodes.retain(|node| node.host == host);
    nodes
}

/// Returns the process id that the supervisor recorded for `node`.
pub(super) fn read_pid(cluster: &Cluster, node: &NodeSpec) -> Option<i32> {
    let path = get_pid_path(&cluster.config, &node.name);
    std::fs::read_to_string(path).ok()?.parse().ok()
}

fn convert_interval(interval: &Range<Duration>) -> Range<f64> {
    interval.start.as_secs_f64()..interval.end.as_secs_f64()
}
