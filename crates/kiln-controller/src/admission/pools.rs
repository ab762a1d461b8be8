//! Estimates the calls that the model pools can serve.

use std::time::Duration;

use kiln_liveness::{Budget, ESTIMATE_INTERVAL, LimitEstimator, MIN_NODE_LIMIT, Resource};
use kiln_protocol::ZONE_COUNT;
use kiln_protocol::node::Stage;

use super::Reservations;
use super::shortage::{FULL_UTILIZATION, KEPT_SAFETY_FACTOR, Shortage, compute_safe_load};
use crate::settings::AdmissionSettings;

/// An estimate averages this many call-seconds, which keeps its error near 5%, within the limits below.
const WINDOW_CALL_SECONDS: f64 = 1000.0;
const MIN_ACTIVE_WINDOW_S: f64 = 3.0;
const MIN_ESTABLISHED_WINDOW_S: f64 = 10.0;
const MAX_WINDOW_S: f64 = 60.0;
/// A shorter shortage is waited out behind fillers.
const MIN_SHORTAGE_DURATION: Duration = Duration::from_millis(1500);
/// The share of `tts` work that can wait for a slot without delaying a caller, and so needs no headroom.
const DEFERRABLE_TTS_SHARE: f64 = 0.5;

/// A worker's loop does so little that a pass is nearly all waiting for a core, and a reply waits in
/// four stages. This is a mean wait of about 4 ms.
const MAX_LOOP_UTILIZATION: f64 = 0.275;
/// Up to this much of it may be due to other causes than calls.
const MAX_BASELINE_UTILIZATION: f64 = 0.2;

/// The controllers among which the workers are divided.
#[derive(Clone, Copy)]
pub(crate) struct ControllerCounts {
    /// Those that the clients reach.
    pub connected: u32,
    /// Also those that are down.
    pub rated: u32,
}

/// One worker pool, and one controller's requests in it.
#[derive(Clone, Copy, Default)]
pub(crate) struct PoolSample {
    /// The slots of the whole cluster.
    pub slot_count: f64,
    /// This controller's requests that are on a worker, not counting hedges.
    pub request_count: f64,
    /// Those of its established calls.
    pub established_request_count: f64,
    /// The recent requests of all controllers for each slot.
    pub utilization: f64,
    /// The mean over the workers.
    pub loop_utilization: f64,
}

pub(crate) type PoolSamples = [PoolSample; Stage::ALL.len()];

/// The mean number of requests that one call has in a pool.
#[derive(Clone, Copy)]
struct Demand {
    slot_count: f64,
    /// For calls past their opening turns. Queued requests do not count.
    per_established_call: f64,
    /// For all calls past their greeting, which shows a pool that opening turns have filled.
    per_active_call: f64,
    shortage: Shortage,
}

pub(super) struct PoolLimits {
    demands: [Demand; Stage::ALL.len()],
    event_loops: LimitEstimator,
    /// The workers' utilization when calls were last too few to cause it, or the lowest since.
    baseline_utilization: f64,
}

/// Adds `request_count / call_count` to a moving `average`.
fn update_average(average: &mut f64, request_count: f64, call_count: f64, min_window_s: f64) {
    if call_count > 0.0 {
        let window_s = (WINDOW_CALL_SECONDS / call_count).clamp(min_window_s, MAX_WINDOW_S);
        *average +=
            (request_count / call_count - *average) * ESTIMATE_INTERVAL.as_secs_f64() / window_s;
    }
}

impl PoolLimits {
    pub fn new(settings: &AdmissionSettings) -> Self {
        let initial = &settings.initial_slots_per_call;
        Self {
            demands: Stage::ALL.map(|stage| Demand {
                slot_count: 0.0,
                per_established_call: match stage {
                    Stage::Asr => initial.asr,
                    Stage::TurnDetector => initial.turn_detector,
                    Stage::Reasoning => initial.reasoning,
                    Stage::Tts => initial.tts,
                    Stage::Tool => 0.0,
                },
                per_active_call: 0.0,
                shortage: Shortage::default(),
            }),
            event_loops: LimitEstimator::default(),
            baseline_utilization: 0.0,
        }
    }

    /// Records the requests of `calls`, which are `own_share` of the cluster's.
    pub fn record_samples(&mut self, samples: &PoolSamples, calls: &Reservations, own_share: f64) {
        for ((demand, sample), stage) in self.demands.iter_mut().zip(samples).zip(Stage::ALL) {
            demand.slot_count = sample.slot_count;
            if sample.slot_count > 0.0 {
                let running_share = (own_share * sample.slot_count / sample.request_count).min(1.0);
                let running_count = running_share * sample.established_request_count;
                // A full pool shows only a lower bound of the need.
                let min_need =
                    demand.per_established_call * f64::from(sample.utilization >= FULL_UTILIZATION);
                update_average(
                    &mut demand.per_established_call,
                    running_count.max(min_need * calls.established_count),
                    calls.established_count,
                    MIN_ESTABLISHED_WINDOW_S,
                );
                // A queue's length says how long the pool has been full, not by how much.
                let request_count = sample.request_count * (2.0 * running_share).min(1.0);
                update_average(
                    &mut demand.per_active_call,
                    request_count,
                    calls.active_count,
                    MIN_ACTIVE_WINDOW_S,
                );
            }
            let usable_load = match stage {
                Stage::Tts => sample.slot_count,
                _ => compute_safe_load(sample.slot_count, KEPT_SAFETY_FACTOR),
            };
            demand.shortage.record_sample(
                own_share * usable_load / demand.per_established_call,
                calls.count.into(),
                sample.utilization,
            );
        }
        let utilization = samples
            .iter()
            .map(|sample| sample.loop_utilization)
            .fold(0.0, f64::max);
        let call_count = calls.active_count / own_share;
        // Workers that have just started are late without any calls.
        let has_few_calls = call_count <= f64::from(MIN_NODE_LIMIT);
        if has_few_calls || utilization < self.baseline_utilization {
            self.baseline_utilization = utilization.min(MAX_BASELINE_UTILIZATION);
        }
        let saturation = (utilization - self.baseline_utilization)
            / (MAX_LOOP_UTILIZATION - self.baseline_utilization);
        self.event_loops
            .record_sample(call_count, saturation * f64::from(!has_few_calls));
    }

    /// Returns the cluster's calls that the workers have CPU for.
    pub fn get_cpu_limit(&self) -> u32 {
        self.event_loops
            .get_limit()
            .max(ZONE_COUNT * MIN_NODE_LIMIT)
    }

    /// Lists limits on the cluster's calls. Each allows one call, whose requests can raise it again.
    /// A capacity is of this controller's calls.
    pub fn list_budgets(&self, planned_utilization: f64) -> impl Iterator<Item = Budget> {
        // Without a worker the controller is not ready, and nothing is known about the demand.
        let demands = Stage::ALL
            .into_iter()
            .zip(self.demands)
            .filter(|(_, demand)| demand.slot_count > 0.0)
            // An agent goes on without a tool that is slow or fails.
            .filter(|(stage, _)| *stage != Stage::Tool);
        demands.map(move |(stage, demand)| {
            let deferrable_share = DEFERRABLE_TTS_SHARE * f64::from(stage == Stage::Tts);
            let utilization =
                planned_utilization + deferrable_share * (1.0 - planned_utilization).max(0.0);
            let slots_per_call =
                (demand.per_established_call / utilization).max(demand.per_active_call);
            let limit = (demand.slot_count / slots_per_call).ceil() as u32;
            Budget {
                capacity: demand.shortage.get_capacity(MIN_SHORTAGE_DURATION),
                ..Budget::new(Resource::Pool(stage), limit)
            }
        })
    }
}
