//! The report's figures on hosts: where their time went, their recovery, and the floor of stutter.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::merged::Report;
use crate::host::{HostMeasurements, HostSamples, KernelUsage, ProcessUsage, Recovery, SenderGaps};

type Figures = Vec<(&'static str, f64)>;

impl Report {
    fn iter_hosts(&self) -> impl Iterator<Item = &HostMeasurements> + Clone {
        self.runs.iter().flat_map(|run| &run.hosts)
    }

    fn iter_samples(&self) -> impl Iterator<Item = &HostSamples> {
        self.iter_hosts().map(|host| &host.samples)
    }

    /// Describes the usage of each role's hosts by period. Machines without nodes are `other`.
    pub(super) fn describe_usage(&self) -> Value {
        let mut periods = BTreeMap::<&str, BTreeMap<&str, Vec<Figures>>>::new();
        for samples in self.iter_samples() {
            for (period, kernel) in &samples.kernel {
                let roles = periods.entry(period).or_default();
                let processes = samples
                    .processes
                    .get(period)
                    .filter(|roles| !roles.is_empty());
                let Some(processes) = processes else {
                    roles
                        .entry("other")
                        .or_default()
                        .push(list_figures(None, kernel));
                    continue;
                };
                for (role, hosts) in processes {
                    let figures = hosts
                        .values()
                        .map(|usage| list_figures(Some(usage), kernel));
                    roles.entry(role).or_default().extend(figures);
                }
            }
        }
        let describe_roles = |roles: BTreeMap<&str, Vec<Figures>>| -> Value {
            (roles
                .into_iter()
                .map(|(role, hosts)| (role, describe_role(&hosts))))
            .collect()
        };
        (periods
            .into_iter()
            .map(|(period, roles)| (period, describe_roles(roles))))
        .collect()
    }

    /// Describes when half, 90% and all nodes had finished each phase of each fault.
    pub(super) fn describe_recoveries(&self) -> Value {
        let mut nodes: Vec<(&Recovery, &HostSamples)> = (self.iter_samples())
            .flat_map(|samples| samples.recoveries.iter().map(move |node| (node, samples)))
            .collect();
        let get_duration_s = |node: &Recovery| node.duration_s.unwrap_or(f64::INFINITY);
        nodes.sort_by(|(left, _), (right, _)| {
            (left.fault_start_s.total_cmp(&right.fault_start_s))
                .then(left.phase.cmp(&right.phase))
                .then(get_duration_s(left).total_cmp(&get_duration_s(right)))
        });
        let describe_phase = |nodes: &[(&Recovery, &HostSamples)]| {
            let durations_s: Vec<_> = nodes.iter().map(|(node, _)| get_duration_s(node)).collect();
            let moved_counts = nodes
                .iter()
                .map(|(node, _)| node.moved_calls as f64)
                .collect();
            let (last, samples) = nodes[nodes.len() - 1];
            let machine = (samples.kernel.get("fault")).map(|kernel| list_figures(None, kernel));
            json!({
                "fault_start_s": last.fault_start_s,
                "phase": last.phase,
                "nodes": nodes.len(),
                "duration_s": describe_spread(durations_s),
                "moved_calls": describe_spread(moved_counts),
                "last_node": last.node,
                "last_node_moved_calls": last.moved_calls,
                "last_node_machine": machine.map(Value::from_iter),
            })
        };
        let phases = nodes.chunk_by(|(left, _), (right, _)| {
            (left.fault_start_s, &left.phase) == (right.fault_start_s, &right.phase)
        });
        phases.map(describe_phase).collect()
    }

    /// Describes the share of the run's replies that the bare senders' gaps would have made stutter.
    pub(super) fn describe_stutter_floor(&self) -> Value {
        // Each sender counts by its gateway's share of the calls.
        let (mut written, mut delivered) = (Vec::new(), Vec::new());
        for run in &self.runs {
            for host in &run.hosts {
                let samples = &host.samples;
                let replay = |gaps: &SenderGaps| {
                    let durations = &self.totals.callers.reply_exposure;
                    let weight: f64 = samples.gateway_calls.values().sum();
                    (
                        gaps.replay_replies(&samples.steady_periods, durations),
                        weight,
                    )
                };
                written.extend(host.sent_gaps.as_ref().map(replay));
                let receivers = run.hosts.iter();
                delivered.extend(
                    receivers
                        .filter_map(|other| other.received_gaps.get(&host.host))
                        .map(replay),
                );
            }
        }
        let compute_mean = |shares: &[(f64, f64)]| {
            shares
                .iter()
                .map(|(share, weight)| share * weight)
                .sum::<f64>()
                / shares.iter().map(|(_, weight)| weight).sum::<f64>()
        };
        json!({
            "senders": written.len(),
            "written_rate": compute_mean(&written),
            "delivered_rate": compute_mean(&delivered),
        })
    }
}

/// Lists the shares of one core that `usage` stands for, and the shares of its whole machine.
fn list_figures(usage: Option<&ProcessUsage>, kernel: &KernelUsage) -> Figures {
    let mut figures = vec![
        ("machine_busy", kernel.busy_s / kernel.core_s),
        ("machine_stolen", kernel.stolen_s / kernel.core_s),
        ("machine_disk_busy", kernel.disk_busy_s / kernel.elapsed_s),
        (
            "machine_packets_per_s",
            kernel.packet_count / kernel.elapsed_s,
        ),
    ];
    if let Some(usage) = usage {
        let totals = [
            ("computing", usage.user_s),
            ("kernel", usage.system_s),
            ("waiting_for_core", usage.run_queue_s),
            ("written_mb_per_s", usage.written_bytes / 1e6),
        ];
        figures.extend(totals.map(|(name, total)| (name, total / kernel.elapsed_s)));
    }
    figures
}

fn describe_role(hosts: &[Figures]) -> Value {
    let describe_figure = |(index, (name, _)): (usize, &(&'static str, f64))| {
        (
            *name,
            describe_spread(hosts.iter().map(|host| host[index].1).collect()),
        )
    };
    let mut role: Value = hosts[0].iter().enumerate().map(describe_figure).collect();
    role["hosts"] = json!(hosts.len());
    role
}

/// Describes the nearest-rank quantiles of `values`, which is not empty.
fn describe_spread(mut values: Vec<f64>) -> Value {
    values.sort_by(f64::total_cmp);
    let get_quantile = |quantile: f64| values[(quantile * values.len() as f64).ceil() as usize - 1];
    json!({"p50": get_quantile(0.5), "p90": get_quantile(0.9), "max": get_quantile(1.0)})
}
