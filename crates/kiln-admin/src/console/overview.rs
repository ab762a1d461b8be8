//! Cluster-wide figures, aggregated from periodic node statuses. Their size is independent of the
//! numbers of calls and workers.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use kiln_cluster::{
    Capacity, ClusterStatus, NodeKind, NodeSpec, count_failed_calls, count_shed_calls,
};
use kiln_protocol::node::{Histogram, NodeStatus, Problem, Role, Stage};
use serde::Serialize;

pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const HISTORY_LENGTH: usize = 150;
/// Rates and latencies cover this many sample intervals.
const WINDOW_LENGTH: usize = 5;

#[derive(Default, Serialize)]
pub(super) struct Overview {
    /// The rating in the cluster file.
    call_capacity: u32,
    /// The part of that rating whose controllers are ready.
    ready_call_capacity: u32,
    /// The most calls that the controllers would admit now, their reserve for failures included.
    call_limit: u32,
    capacity: Capacity,
    problems: Vec<Problem>,
    /// Calls whose delivery to the webhook has failed.
    pub undelivered_call_count: u32,
    /// Oldest first.
    history: VecDeque<Sample>,
    nodes: Vec<NodeSummary>,
    pools: Vec<PoolSummary>,
    #[serde(skip)]
    window: VecDeque<(Instant, ClusterStatus)>,
}

#[derive(Serialize)]
struct Sample {
    at: jiff::Timestamp,
    active_calls: f64,
    latency_p50_ms: Option<f64>,
    latency_p90_ms: Option<f64>,
    turns_per_s: f64,
    fillers_per_s: f64,
    aborts_per_s: f64,
    refusals_per_s: f64,
    /// A carrier may retry such a call on another gateway.
    gateway_refusals_per_s: f64,
    takeovers_per_s: f64,
    /// The callers refused since the previous sample.
    refusal_count: u64,
    /// The same for calls that failed, and that were shed.
    failure_count: u64,
    shed_count: u64,
}

#[derive(Serialize)]
struct NodeSummary {
    name: String,
    role: &'static str,
    zone: u32,
    state: &'static str,
    gauges: BTreeMap<String, f64>,
}

/// The workers of one stage in one zone.
#[derive(Default, Serialize)]
struct PoolSummary {
    stage: &'static str,
    zone: u32,
    worker_count: u32,
    ready_count: u32,
    slot_count: u32,
    busy_count: u32,
}

impl Overview {
    /// Returns the age of the latest sample.
    pub fn get_sample_age(&self) -> Option<Duration> {
        self.window
            .back()
            .map(|(sampled_at, _)| sampled_at.elapsed())
    }

    pub fn add_sample(
        &mut self,
        call_capacity: u32,
        nodes: &[NodeSpec],
        status: ClusterStatus,
        now: Instant,
    ) {
        self.call_capacity = call_capacity;
        self.nodes = nodes
            .iter()
            .filter(|node| node.kind.is_member())
            .map(|node| summarize_node(node, &status))
            .collect();
        self.pools = summarize_pools(nodes, &status);
        self.capacity = Capacity::from_status(nodes, &status);
        self.problems = status.list_problems();
        let controller_count = nodes
            .iter()
            .filter(|node| node.kind == NodeKind::Controller)
            .count();
        let mut limits: Vec<u32> = iter_members(&status, Role::Controller)
            .filter(|status| status.is_ready && !status.is_draining)
            .map(|status| {
                status
                    .gauges
                    .get("cluster_call_limit")
                    .map_or(call_capacity, |&limit| limit as u32)
            })
            .collect();
        limits.sort_unstable();
        self.call_limit = limits.get(limits.len() / 2).copied().unwrap_or(0);
        self.ready_call_capacity =
            (call_capacity as usize * limits.len() / controller_count.max(1)) as u32;
        let previous = self.window.back().map_or(&status, |(_, previous)| previous);
        let refusal_count = sum_increase(previous, &status, Role::Controller, |status| {
            status.counters.get("calls_refused").copied()
        });
        let [failure_count, shed_count] =
            [count_failed_calls, count_shed_calls].map(|count_calls| {
                let increases = [Role::Controller, Role::Gateway].map(|role| {
                    sum_increase(previous, &status, role, |status| Some(count_calls(status)))
                });
                increases.iter().sum()
            });
        self.window.push_back((now, status));
        let (start, earlier) = &self.window[0];
        let sample = build_sample(earlier, &self.window[self.window.len() - 1].1, now - *start);
        self.history.push_back(Sample {
            refusal_count,
            failure_count,
            shed_count,
            ..sample
        });
        self.window
            .drain(..self.window.len().saturating_sub(WINDOW_LENGTH));
        self.history
            .drain(..self.history.len().saturating_sub(HISTORY_LENGTH));
    }
}

fn summarize_node(node: &NodeSpec, cluster: &ClusterStatus) -> NodeSummary {
    let status = cluster.members.get(&node.name);
    NodeSummary {
        name: node.name.clone(),
        role: node.kind.role().name(),
        zone: node.zone,
        state: match status {
            None => "down",
            Some(status) if status.is_draining => "draining",
            Some(status) if status.is_ready => "ready",
            Some(_) => "not_ready",
        },
        gauges: status
            .map(|status| status.gauges.clone())
            .unwrap_or_default(),
    }
}

fn summarize_pools(nodes: &[NodeSpec], status: &ClusterStatus) -> Vec<PoolSummary> {
    let mut pools = BTreeMap::new();
    for node in nodes {
        if let NodeKind::Worker { stage } = node.kind {
            let pool = pools.entry((node.zone, stage)).or_insert(PoolSummary {
                stage: stage.name(),
                zone: node.zone,
                ..PoolSummary::default()
            });
            pool.worker_count += 1;
            if let Some(load) = status.workers.get(&node.name) {
                pool.ready_count += u32::from(!load.is_draining);
                pool.slot_count += load.slot_count;
                pool.busy_count += load.busy_count;
            }
        }
    }
    pools.into_values().collect()
}

fn iter_members(cluster: &ClusterStatus, role: Role) -> impl Iterator<Item = &NodeStatus> {
    cluster
        .members
        .values()
        .filter(move |status| status.member.role() == role)
}

/// Totals start again with each process, so only two statuses of one process are comparable.
fn sum_increase(
    earlier: &ClusterStatus,
    current: &ClusterStatus,
    role: Role,
    find_total: impl Fn(&NodeStatus) -> Option<u64>,
) -> u64 {
    let read_total = |status: &NodeStatus| find_total(status).unwrap_or(0);
    iter_members(current, role)
        .filter_map(|after| Some((earlier.members.get(&after.member.name)?, after)))
        .filter(|(before, after)| before.process_id == after.process_id)
        .map(|(before, after)| read_total(after).saturating_sub(read_total(before)))
        .sum()
}

/// Counts the `reasoning` and `tts` requests that workers aborted, as the benchmark does.
fn count_aborts(earlier: &ClusterStatus, current: &ClusterStatus) -> u64 {
    let pairs = current
        .workers
        .iter()
        .filter_map(|(name, after)| Some((earlier.workers.get(name)?, after)));
    pairs
        .filter(|(before, after)| {
            before.process_id == after.process_id
                && matches!(after.stage(), Stage::Reasoning | Stage::Tts)
        })
        .map(|(before, after)| after.total_aborts.saturating_sub(before.total_aborts))
        .sum()
}

fn build_sample(earlier: &ClusterStatus, current: &ClusterStatus, elapsed: Duration) -> Sample {
    let compute_role_rate = |role, name: &str| {
        sum_increase(earlier, current, role, |status| {
            status.counters.get(name).copied()
        }) as f64
            / elapsed.as_secs_f64().max(f64::EPSILON)
    };
    let compute_rate = |name| compute_role_rate(Role::Controller, name);
    let latency_counts: Vec<f64> = (0..=Histogram::BOUNDS_MS.len())
        .map(|bucket| {
            sum_increase(earlier, current, Role::Controller, |status| {
                status
                    .histograms
                    .get("reply_latency")?
                    .counts
                    .get(bucket)
                    .copied()
            }) as f64
        })
        .collect();
    Sample {
        at: jiff::Timestamp::now(),
        active_calls: iter_members(current, Role::Controller)
            .filter_map(|status| status.gauges.get("calls_active"))
            .fold(0.0, |sum, count| sum + count),
        latency_p50_ms: estimate_quantile(&latency_counts, 0.5),
        latency_p90_ms: estimate_quantile(&latency_counts, 0.9),
        // A turn that the caller continues after an early start is committed twice.
        turns_per_s: compute_rate("turns") - compute_rate("continued_turns"),
        fillers_per_s: compute_rate("fillers"),
        aborts_per_s: count_aborts(earlier, current) as f64
            / elapsed.as_secs_f64().max(f64::EPSILON),
        refusals_per_s: compute_rate("calls_refused"),
        gateway_refusals_per_s: compute_role_rate(Role::Gateway, "carrier_calls_refused"),
        takeovers_per_s: compute_rate("takeovers"),
        refusal_count: 0,
        failure_count: 0,
        shed_count: 0,
    }
}

/// Interpolates linearly inside the bucket. The unbounded bucket gives its lower bound.
fn estimate_quantile(counts: &[f64], quantile: f64) -> Option<f64> {
    let mut rank = counts.iter().sum::<f64>() * quantile;
    let mut lower = 0.0;
    for (index, &count) in counts.iter().enumerate() {
        let upper = Histogram::BOUNDS_MS.get(index).copied().unwrap_or(lower);
        if count > 0.0 && rank <= count {
            return Some(lower + (upper - lower) * rank / count);
        }
        (rank, lower) = (rank - count, upper);
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each controller is `(name, process_id, turn_count)`, and every turn took 675 ms.
    fn build_status(controllers: &[(&str, u64, u64)]) -> ClusterStatus {
        let mut cluster = ClusterStatus::default();
        for &(name, process_id, turn_count) in controllers {
            let mut status = NodeStatus {
                process_id,
                ..Default::default()
            };
            status.member.name = name.to_owned();
            status.member.set_role(Role::Controller);
            status.counters.insert("turns".to_owned(), turn_count);
            let histogram = status
                .histograms
                .entry("reply_latency".to_owned())
                .or_default();
            (0..turn_count).for_each(|_| histogram.record(Duration::from_millis(675)));
            cluster.members.insert(name.to_owned(), status);
        }
        cluster
    }

    #[test]
    fn restarted_and_newly_reachable_controllers_do_not_distort_rates() {
        let earlier = build_status(&[("stable", 1, 100), ("restarted", 2, 10)]);
        let current = build_status(&[
            ("stable", 1, 120),
            ("restarted", 3, 50),
            ("reachable", 4, 9000),
        ]);
        let sample = build_sample(&earlier, &current, Duration::from_secs(10));
        assert_eq!(
            (sample.turns_per_s, sample.latency_p50_ms),
            (2.0, Some(675.0))
        );

        let idle = build_sample(&current, &current, Duration::ZERO);
        assert_eq!((idle.turns_per_s, idle.latency_p90_ms), (0.0, None));
    }
}
