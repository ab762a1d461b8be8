//! What the pools' load implies for speculation, admission and status.

use kiln_call::{FirstClause, LoadHint};
use kiln_protocol::ZONE_COUNT;
use kiln_protocol::node::{NodeStatus, Stage, WorkerLoad};

use super::Scheduler;
use super::pool::Pool;
use super::worker::Health;
use crate::admission::{ControllerCounts, PoolSample, PoolSamples};

/// Utilization range over which the confidence needed to speculate rises from 0 to 1.
const SPECULATION_RAMP: f64 = 0.15;
const TTS_SATURATED_UTILIZATION: f64 = 1.02;
/// Deferred clauses do not raise the utilization to this, so the starts of replies are queueing.
const TTS_OVERLOADED_UTILIZATION: f64 = 1.1;

impl Pool {
    fn iter_serving_loads(&self) -> impl Iterator<Item = &WorkerLoad> {
        let workers = self.workers.iter().map(|(_, worker)| worker);
        workers
            .filter(|worker| worker.is_serving())
            .map(|worker| &worker.load)
    }

    /// A worker that dials a subset of the controllers stands for those that dial the others.
    pub(super) fn estimate_cluster_slots(&self, controller_counts: ControllerCounts) -> f64 {
        let count_slots = |load: &WorkerLoad| {
            let weight = match load.controller_count {
                // It has one controller in each zone, so the loss of another zone changes nothing.
                ..=ZONE_COUNT => f64::from(controller_counts.rated) / f64::from(ZONE_COUNT),
                count => f64::from(controller_counts.connected) / f64::from(count),
            };
            let slot_count = (load.external_slot_count.unwrap_or(u32::MAX)).min(load.slot_count);
            weight.max(1.0) * f64::from(slot_count)
        };
        self.iter_serving_loads().map(count_slots).sum()
    }
}

impl Scheduler {
    pub fn has_every_stage(&self) -> bool {
        self.compute_stage_mask() == u32::MAX
    }

    /// Returns a mask in which only the bits of the stages without an available worker are clear.
    pub fn compute_stage_mask(&self) -> u32 {
        (0..Stage::ALL.len())
            .filter(|&index| self.pools[index].get_available_count() == 0)
            .fold(u32::MAX, |mask, index| mask & !(1 << index))
    }

    /// Samples each pool. `is_established` takes a call index, and returns `None` once its caller has left.
    pub fn sample_pools(
        &self,
        controller_counts: ControllerCounts,
        is_established: impl Fn(usize) -> Option<bool>,
    ) -> PoolSamples {
        let mut samples = Stage::ALL.map(|stage| {
            let pool = &self.pools[stage as usize];
            let loop_utilizations = (pool.iter_serving_loads())
                .map(|load| f64::from(load.loop_utilization().clamp(0.0, 1.0)));
            PoolSample {
                slot_count: pool.estimate_cluster_slots(controller_counts),
                utilization: pool.recent_utilization,
                loop_utilization: loop_utilizations.sum::<f64>()
                    / pool.get_available_count().max(1) as f64,
                ..Default::default()
            }
        });
        for (_, job) in self.jobs.iter().filter(|(_, job)| {
            !job.dispatches.is_empty() && !job.is_background() && job.pool_index < Stage::ALL.len()
        }) {
            let sample = &mut samples[job.stage as usize];
            if let Some(is_established) = is_established(job.call_index) {
                sample.request_count += 1.0;
                sample.established_request_count += f64::from(is_established);
            }
        }
        samples
    }

    pub fn compute_load_hint(&self) -> LoadHint {
        let [reasoning, tts] = [Stage::Reasoning, Stage::Tts]
            .map(|stage| self.pools[stage as usize].recent_utilization);
        let excess = reasoning - self.settings.speculation_max_utilization;
        LoadHint {
            min_speculation_confidence: (excess / SPECULATION_RAMP).max(0.0) as f32,
            asr_compute_ms: (self.pools.iter().filter(|pool| pool.stage == Stage::Asr))
                .filter_map(|pool| pool.latency.compute_time)
                .max()
                .map_or(0, |time| time.as_millis() as u32),
            asr_context_ms: (self.pools.iter().filter(|pool| pool.stage == Stage::Asr))
                .map(|pool| pool.max_context_ms)
                .fold(0, u32::max),
            has_tts_backlog: !self.pools[Stage::Tts as usize].deferred_jobs.is_empty(),
            first_clause: match self.pools[Stage::Tts as usize].latency.compute_time {
                // The first audio of a model on a CPU takes longer for a longer text.
                Some(_) => FirstClause::Short,
                None if tts >= TTS_OVERLOADED_UTILIZATION => FirstClause::Short,
                None if tts >= self.settings.deferral_utilization => FirstClause::Whole,
                None => FirstClause::Timely,
            },
            is_tts_saturated: tts >= TTS_SATURATED_UTILIZATION,
        }
    }

    pub fn add_to_status(&self, status: &mut NodeStatus) {
        for pool in &self.pools {
            let stage = pool.stage;
            let agent_label = match (&pool.name, pool.get_agent_name()) {
                (_, Some(name)) => format!(",agent={name:?}"),
                (Some(name), None) => format!(",pool={name:?}"),
                (None, None) => String::new(),
            };
            let build_name =
                |name: &str| format!("{name}{{stage=\"{}\"{agent_label}}}", stage.name());
            let metrics = &pool.metrics;
            let counters = [
                ("requests", metrics.request_count),
                ("hedges", metrics.hedge_count),
                ("deferrals", metrics.deferral_count),
                ("resends", metrics.resend_count),
                ("duplicate_wins", metrics.duplicate_win_count),
                ("request_failures", metrics.failure_count),
                ("calls_exhausted", metrics.exhausted_count),
                ("requests_fenced", metrics.fenced_count),
                ("slow_worker_penalties", metrics.penalty_count),
                ("worker_timeouts", metrics.unresponsive_count),
                ("worker_messages_sent", metrics.sent_message_count),
                ("worker_messages_received", metrics.received_message_count),
                ("worker_probes", metrics.probe_count),
            ];
            status
                .counters
                .extend(counters.map(|(name, value)| (build_name(name), value)));
            let gauges = [
                ("utilization", pool.recent_utilization),
                (
                    "avoided_workers",
                    pool.workers
                        .iter()
                        .filter(|(_, worker)| worker.health == Health::Avoided)
                        .count() as f64,
                ),
                ("available_workers", pool.get_available_count() as f64),
            ];
            status
                .gauges
                .extend(gauges.map(|(name, value)| (build_name(name), value)));
            status
                .histograms
                .insert(build_name("first_response"), metrics.first_response.clone());
            status.tool_versions.extend(pool.find_tool_version());
            pool.write_health(stage, self.next_check_at, status);
        }
    }
}
