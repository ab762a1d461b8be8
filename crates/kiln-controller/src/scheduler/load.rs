//! What the pools' load implies for speculation, admission and status.

use kiln_call::LoadHint;
use kiln_protocol::node::{NodeStatus, Stage};

use super::Scheduler;
use crate::admission::{PoolSample, PoolSamples};

/// Utilization range over which the confidence needed to speculate rises from 0 to 1.
const SPECULATION_RAMP: f64 = 0.15;
const TTS_SATURATED_UTILIZATION: f64 = 1.02;

impl Scheduler {
    pub fn has_every_stage(&self) -> bool {
        self.pools.iter().all(|pool| pool.get_available_count() > 0)
    }

    /// The sustained utilization of the busiest model pool.
    ///
    /// `tool` is excluded: its slots wait on an external system and delay no reply.
    pub fn get_peak_utilization(&self) -> f64 {
        let stages = Stage::ALL.into_iter().filter(|stage| *stage != Stage::Tool);
        stages
            .map(|stage| self.pools[stage as usize].sustained_utilization)
            .fold(0.0, f64::max)
    }

    /// Samples each pool, counting the requests of the call indexes that `is_established` accepts.
    pub fn sample_pools(&self, is_established: impl Fn(usize) -> bool) -> PoolSamples {
        let mut samples = self.pools.each_ref().map(|pool| PoolSample {
            slot_count: pool.own_slot_count,
            request_count: 0.0,
        });
        for (_, job) in &self.jobs {
            if !job.dispatches.is_empty() && is_established(job.call_index) {
                samples[job.stage as usize].request_count += 1.0;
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
            is_tts_saturated: tts >= TTS_SATURATED_UTILIZATION,
        }
    }

    pub fn add_to_status(&self, status: &mut NodeStatus) {
        for (stage, pool) in Stage::ALL.into_iter().zip(&self.pools) {
            let build_name = |name: &str| format!("{name}{{stage=\"{}\"}}", stage.name());
            let metrics = &pool.metrics;
            let counters = [
                ("requests", metrics.request_count),
                ("hedges", metrics.hedge_count),
                ("deferrals", metrics.deferral_count),
                ("resends", metrics.resend_count),
                ("duplicate_wins", metrics.duplicate_win_count),
                ("request_failures", metrics.failure_count),
                ("requests_fenced", metrics.fenced_count),
                ("slow_worker_penalties", metrics.penalty_count),
                ("worker_timeouts", metrics.unresponsive_count),
            ];
            status
                .counters
                .extend(counters.map(|(name, value)| (build_name(name), value)));
            let gauges = [
                ("utilization", pool.recent_utilization),
                ("available_workers", pool.get_available_count() as f64),
            ];
            status
                .gauges
                .extend(gauges.map(|(name, value)| (build_name(name), value)));
            status
                .histograms
                .insert(build_name("first_response"), metrics.first_response.clone());
            status.workers.extend(
                pool.workers
                    .iter()
                    .map(|(_, worker)| (worker.name.clone(), worker.load)),
            );
        }
    }
}
