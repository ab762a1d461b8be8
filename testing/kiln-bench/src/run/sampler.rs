//! Samples the cluster's resource usage and counters during a run.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use kiln_cluster::{Cluster, ClusterStatus, LocalCluster, RoleUsage, Usage};
use kiln_net::{read_clock, read_cpu_us};
use kiln_protocol::Timestamp;
use kiln_protocol::node::{Histogram, NodeStatus, Role, Stage, WorkerLoad};

use super::load::Progress;
use crate::report::{ClusterMetrics, RoleSample, UsageSample};

/// The latest status of every process seen so far, by process id. A restart adds an entry, so a
/// killed process loses only what it counted after the last sample.
#[derive(Clone, Default)]
struct ProcessTotals {
    members: BTreeMap<u64, NodeStatus>,
    workers: BTreeMap<u64, WorkerLoad>,
    cpu_s: BTreeMap<String, f64>,
    /// The slots of each stage, integrated over time.
    slot_s: BTreeMap<&'static str, f64>,
    time: Timestamp,
}

pub(super) struct Sampler<'a> {
    /// `None` if another machine's generator samples the cluster.
    cluster: Option<Cluster>,
    local_cluster: Option<&'a LocalCluster>,
    status: Option<ClusterStatus>,
    /// Each worker so far, by its name. A failed one keeps its slots, and a pool's adds them when it joins.
    slot_owners: BTreeMap<String, WorkerLoad>,
    totals: ProcessTotals,
    /// The totals at the end of warm-up.
    baseline: ProcessTotals,
    /// The totals at the previous sample of the usage.
    previous: ProcessTotals,
    pub series: Vec<UsageSample>,
}

impl<'a> Sampler<'a> {
    pub fn new(cluster: Option<&'a Cluster>, local_cluster: Option<&'a LocalCluster>) -> Self {
        Self {
            cluster: cluster.cloned(),
            local_cluster,
            status: None,
            slot_owners: BTreeMap::new(),
            totals: ProcessTotals::default(),
            baseline: ProcessTotals::default(),
            previous: ProcessTotals::default(),
            series: Vec::new(),
        }
    }

    pub fn sample_status(&mut self) -> Result<()> {
        if let Some(cluster) =
            (self.cluster.as_mut()).filter(|cluster| !cluster.config.settings.pools.is_empty())
            && let Ok(current) = cluster.to_refreshed()
        {
            *cluster = current;
        }
        self.status = self
            .cluster
            .as_ref()
            .map(Cluster::fetch_status)
            .transpose()?;
        if let Some(status) = &self.status {
            self.slot_owners.extend(status.workers.clone());
            self.totals
                .members
                .extend(status.members.values().map(|member| {
                    (
                        member.process_id,
                        NodeStatus {
                            workers: Default::default(),
                            ..member.clone()
                        },
                    )
                }));
            self.totals
                .workers
                .extend(status.workers.values().map(|load| (load.process_id, *load)));
        }
        Ok(())
    }

    /// Samples the status and the usage, at `time` after the start of the run.
    pub fn sample_usage(&mut self, time: Duration, progress: &Progress) -> Result<()> {
        self.totals.time = read_clock();
        self.totals.cpu_s = BTreeMap::from([
            ("generator".to_owned(), read_cpu_us() as f64 / 1e6),
            ("generator_callers".to_owned(), progress.cpu_s),
        ]);
        let local_usage = self.local_cluster.map(LocalCluster::measure_usage);
        self.sample_status()?;
        match &local_usage {
            Some(usage) => self.totals.cpu_s.extend(
                usage
                    .iter()
                    .map(|(role, usage)| (role.replace('-', "_"), usage.cpu_seconds)),
            ),
            None => {
                let members = self
                    .totals
                    .members
                    .values()
                    .map(|status| (status.member.role().name(), status.total_cpu_us()));
                for (role, cpu_us) in members.chain(
                    self.totals
                        .workers
                        .values()
                        .map(|load| ("worker", load.total_cpu_us())),
                ) {
                    *self.totals.cpu_s.entry(role.to_owned()).or_default() += cpu_us as f64 / 1e6;
                }
            }
        }
        let roles = local_usage
            .iter()
            .flat_map(Usage::iter)
            .map(|(role, usage)| (role.replace('-', "_"), convert_usage(usage)));
        let elapsed_s = (self.totals.time - self.previous.time).as_secs_f64();
        for load in (self.slot_owners.values()).filter(|_| !self.series.is_empty()) {
            *self.totals.slot_s.entry(load.stage().name()).or_default() +=
                f64::from(load.slot_count) * elapsed_s;
        }
        let previous = std::mem::replace(&mut self.previous, self.totals.clone());
        let interval = self
            .series
            .last()
            .map(|_| self.compute_differences(&previous));
        let interval = interval.unwrap_or_default();
        let journal_bytes =
            (interval.counters.get("log")).and_then(|log| log.get("log_journal_bytes"));
        self.series.push(UsageSample {
            mean_call_age_s: progress.call_age_sum_s / progress.active_calls.max(1) as f64,
            journal_bytes_per_s: journal_bytes.map_or(0.0, |count| *count as f64 / elapsed_s),
            cpu_cores: interval.cpu_cores,
            time_s: time.as_secs_f64(),
            concurrent_calls: progress.active_calls,
            roles: roles.collect(),
        });
        Ok(())
    }

    /// Makes the latest sample the start of the measured interval.
    pub fn end_warm_up(&mut self) {
        self.baseline = self.totals.clone();
    }

    /// Returns the differences between the latest sample and the end of warm-up.
    pub fn compute_metrics(&self) -> ClusterMetrics {
        self.compute_differences(&self.baseline)
    }

    fn compute_differences(&self, baseline: &ProcessTotals) -> ClusterMetrics {
        let totals = &self.totals;
        let mut metrics = ClusterMetrics::default();
        let elapsed_s = (totals.time - baseline.time).as_secs_f64();
        for (role, cpu_s) in totals.cpu_s.iter().filter(|_| elapsed_s > 0.0) {
            metrics.cpu_cores.insert(
                role.clone(),
                (cpu_s - baseline.cpu_s.get(role).unwrap_or(&0.0)) / elapsed_s,
            );
        }
        for (process_id, status) in &totals.members {
            let earlier = baseline
                .members
                .get(process_id)
                .cloned()
                .unwrap_or_default();
            let counters = metrics
                .counters
                .entry(status.member.role().name().to_owned())
                .or_default();
            for (name, count) in &status.counters {
                *counters.entry(name.clone()).or_default() +=
                    count.saturating_sub(*earlier.counters.get(name).unwrap_or(&0));
            }
            if status.member.role() == Role::Gateway {
                metrics
                    .gateway_frame_ack
                    .add_node_histogram(&subtract_histogram(status, &earlier, "frame_ack_ms"));
                metrics
                    .gateway_failover
                    .add_node_histogram(&subtract_histogram(status, &earlier, "failover_ms"));
            }
        }
        for (process_id, load) in &totals.workers {
            let earlier = baseline
                .workers
                .get(process_id)
                .copied()
                .unwrap_or_default();
            let stage = metrics
                .stages
                .entry(Stage::name(load.stage()).to_owned())
                .or_default();
            stage.busy_us += load.total_busy_us.saturating_sub(earlier.total_busy_us);
            stage.dead_us += load.total_dead_us.saturating_sub(earlier.total_dead_us);
            stage.aborts += load.total_aborts.saturating_sub(earlier.total_aborts);
        }
        for (stage, slot_s) in &totals.slot_s {
            metrics.stages.entry(stage.to_string()).or_default().slot_s =
                slot_s - baseline.slot_s.get(stage).unwrap_or(&0.0);
        }
        metrics
    }
}

fn subtract_histogram(status: &NodeStatus, earlier: &NodeStatus, name: &str) -> Histogram {
    let mut histogram = status.histograms.get(name).cloned().unwrap_or_default();
    let earlier_counts = earlier
        .histograms
        .get(name)
        .into_iter()
        .flat_map(|histogram| &histogram.counts);
    for (count, earlier_count) in histogram.counts.iter_mut().zip(earlier_counts) {
        *count = count.saturating_sub(*earlier_count);
    }
    histogram
}

fn convert_usage(usage: &RoleUsage) -> RoleSample {
    RoleSample {
        memory_bytes: usage.resident_bytes,
        descriptors: usage.descriptor_count,
        disk_bytes: usage.disk_bytes,
    }
}
