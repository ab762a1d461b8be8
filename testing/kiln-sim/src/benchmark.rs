//! Scenarios that measure a workload on the profile's whole fleet.

use std::sync::Arc;
use std::time::Duration;

use kiln_bench::{Schedule, Workload};
use kiln_controller::Settings;
use kiln_models::{LogNormal, Profile};
use kiln_protocol::node::Stage;
use kiln_protocol::{Timestamp, ZONE_COUNT};
use kiln_store::MemoryDisk;

use crate::environment::{Disk, DiskKey, SimulationRng};
use crate::process::CALLER_START_TIME;
use crate::world::World;
use crate::{Action, Coverage, Fault, NodeKind, Scenario, ScenarioClass, Target, Trigger};

/// The cluster of a scenario that measures latency. Its clocks run at the true rate, and the log's
/// invariants, whose cost grows with the calls, are not checked.
#[derive(Clone, Debug)]
pub struct Benchmark {
    /// The workers of each of [`Stage::ALL`].
    pub worker_counts: [u32; Stage::ALL.len()],
    /// The median time that is added to each message. Its 90th percentile is twice that.
    pub hop_delay: Duration,
    /// The settings of each controller.
    pub settings: Settings,
}

impl Benchmark {
    pub(crate) fn draw_hop_delay(&self, rng: &mut SimulationRng) -> Duration {
        let factor = LogNormal::new(1.0, 3.5).expect("`p50` is positive and at most `p99`");
        self.hop_delay.mul_f64(factor.sample(rng))
    }

    /// Lists the workers after each zone's first, in the order of [`NodeKind::index`]. Every stage
    /// gets as many as the largest, so some have nothing to run.
    pub(crate) fn list_further_workers(&self) -> impl Iterator<Item = NodeKind> + use<> {
        let max_count = self.worker_counts.into_iter().fold(0, u32::max);
        (ZONE_COUNT..max_count)
            .flat_map(|index| Stage::ALL.map(|stage| NodeKind::Worker(stage, index)))
    }
}

/// Builds the declared replicas' disks. The default ones are too small and too slow for many calls.
pub(crate) fn build_benchmark_disks() -> impl Iterator<Item = (DiskKey, Disk)> {
    (0..ZONE_COUNT).map(|host| {
        let disk = Disk {
            device: MemoryDisk::new(16 << 20, 64 << 30),
            ..Disk::default()
        };
        (DiskKey { host, group: 0 }, disk)
    })
}

impl World<'_> {
    /// Runs to the end of the workload, and fills [`crate::Outcome::measured_counts`].
    pub(crate) fn measure_after_warm_up(&mut self) {
        let scenario = self.environment.scenario;
        let schedule = Schedule::new(&scenario.workload, scenario.call_count, 1.0);
        let [first, mut last] = [schedule.get_warm_up_end(), schedule.get_end()].map(|offset| {
            self.run_until(Timestamp::ZERO + CALLER_START_TIME + offset);
            let mut counts = Coverage::default();
            for node in &self.nodes {
                if let Some(process) = &node.process {
                    let now = node.clock.convert_to_local(self.environment.true_time);
                    process.report_coverage(now, &mut counts);
                }
            }
            counts
        });
        for (name, count) in &mut last.0 {
            *count = count.saturating_sub(first.0.get(name).copied().unwrap_or(0));
        }
        self.environment.outcome.measured_counts = last;
    }
}

impl Scenario {
    /// Creates a scenario that plays `workload`, without its faults, on a cluster rated for `call_count` calls.
    pub fn for_benchmark(
        workload: Workload,
        profile: Profile,
        call_count: u32,
        hop_delay: Duration,
        mut settings: Settings,
    ) -> Self {
        let duration_s = workload.phases.iter().map(|phase| phase.duration_s).sum();
        settings.admission.rated_call_count = call_count.div_ceil(ZONE_COUNT);
        settings.admission.controller_count = ZONE_COUNT;
        Self {
            class: ScenarioClass::Overlapping,
            call_count,
            benchmark: Some(Benchmark {
                worker_counts: profile.size_fleet(call_count).to_array(),
                hop_delay,
                settings,
            }),
            profile: Arc::new(profile),
            workload: workload.clone(),
            ..Self::new(workload.seed, Duration::from_secs_f64(duration_s))
        }
    }

    /// Pauses every node of zone 0 for `duration`, from `start` after the first call.
    pub fn add_zone_loss(mut self, start: Duration, duration: Duration) -> Self {
        let nodes = self.list_nodes().filter(|node| node.zone() == Some(0));
        self.faults.push(Fault {
            trigger: Trigger::Start,
            delay: CALLER_START_TIME + start,
            duration,
            action: Action::Pause,
            target: Target::Nodes(nodes.collect()),
        });
        self
    }
}
