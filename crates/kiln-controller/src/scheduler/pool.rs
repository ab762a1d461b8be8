//! The workers of one stage, ranked by load.

use std::collections::BTreeSet;
use std::time::Duration;

use kiln_liveness::LinkMonitor;
use kiln_protocol::Timestamp;
use kiln_protocol::node::{Histogram, Stage};
use kiln_protocol::worker::ToWorker;
use slab::Slab;

use super::job::{Dispatch, Job};
use super::latency::LatencyWindow;
use super::worker::Worker;
use crate::output::OutputQueue;
use crate::settings::SchedulerSettings;

/// Interval between calls of [`Pool::check_links`] and [`Pool::sample_utilization`].
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Once a controller uses this much of its share, it also probes the workers that it believes idle.
const REPORT_UTILIZATION: f64 = 0.8;
const RECENT_TIME_CONSTANT: Duration = Duration::from_millis(400);
/// Bounds the delay that one worker can declare for its whole pool.
const MAX_COMPUTE_TIME: Duration = Duration::from_secs(10);
/// A deferred clause starts at any load once playout has waited this long for it. The replies that a
/// zone's loss interrupts need about this much of the surviving pool's time.
pub(super) const MAX_PLAYOUT_GAP: Duration = Duration::from_millis(2000);
/// A reply that tells a result may wait this much longer. Its caller has been asked to wait, and no
/// sentence is broken.
pub(super) const RESULT_DELAY: Duration = Duration::from_millis(3000);
/// Over this time before its latest start, the utilization at which a deferred clause starts rises
/// by `DEFERRAL_RAMP`. So controllers that share workers serve the earliest deadlines without coordination.
const DEFERRAL_RAMP_DURATION: Duration = Duration::from_millis(3200);
const DEFERRAL_RAMP: f64 = 0.12;
/// Hedges stop for this long after a refusal, which shows a full queue or an endpoint's rate limit.
const HEDGE_PAUSE: Duration = Duration::from_secs(10);
pub(super) const MAX_HEDGE_TOKENS: f64 = 20.0;

#[derive(Default)]
pub(super) struct PoolMetrics {
    pub request_count: u64,
    pub hedge_count: u64,
    pub deferral_count: u64,
    pub resend_count: u64,
    /// Requests that a hedge or a resent copy answered first.
    pub duplicate_win_count: u64,
    pub failure_count: u64,
    /// Calls whose failure budget ran out.
    pub exhausted_count: u64,
    pub fenced_count: u64,
    pub penalty_count: u64,
    pub unresponsive_count: u64,
    pub sent_message_count: u64,
    pub received_message_count: u64,
    pub probe_count: u64,
    pub first_response: Histogram,
}

pub(super) struct Pool {
    pub stage: Stage,
    /// The agent of a `reasoning` or `tool` pool, or the name of an `asr` or `tts` pool. `None` for the default ones.
    pub name: Option<String>,
    /// A worker has declared a version above 0.
    pub has_versions: bool,
    pub workers: Slab<Worker>,
    /// Has the indexes of `workers`.
    pub monitor: LinkMonitor,
    pub is_steering: bool,
    /// Without one, the workers are slow alike and none is avoided.
    pub has_healthy_worker: bool,
    /// The moving average of all workers' results.
    pub failure_rate: f64,
    pub last_result_at: Timestamp,
    /// `(rank, worker index)` of each available worker.
    ranking: BTreeSet<((u32, u64), usize)>,
    next_use_serial: u64,
    /// The fraction of each worker's slots that is filled before the next worker is used.
    packing: f64,
    /// Requests prefer a worker that is about to get a message.
    shares_writes: bool,
    /// Indexes of the workers that have a batch to send.
    unflushed: Vec<usize>,
    /// Indexes of the jobs that wait for a worker.
    pub waiting_jobs: Vec<usize>,
    /// `(latest start, index)` of the jobs that wait for the load to fall.
    pub deferred_jobs: BTreeSet<(Timestamp, usize)>,
    pub latency: LatencyWindow,
    /// A worker has left a probe unanswered for the probe timeout since the last check.
    pub has_new_silence: bool,
    hedge_tokens: f64,
    /// When a worker last refused a request for lack of capacity.
    pub refused_at: Option<Timestamp>,
    /// Requests of all controllers at the last check, plus this controller's changes since.
    request_count: f64,
    slot_count: f64,
    /// This controller's share of `slot_count`.
    own_slot_count: f64,
    own_request_count: f64,
    /// Requests of all controllers per slot, averaged over `RECENT_TIME_CONSTANT`. Above 1, requests queue.
    pub recent_utilization: f64,
    /// The most that an available worker declares.
    pub max_context_ms: u32,
    pub metrics: PoolMetrics,
}

impl Pool {
    pub fn new(stage: Stage, settings: &SchedulerSettings) -> Self {
        Self {
            stage,
            name: None,
            has_versions: false,
            workers: Slab::new(),
            monitor: LinkMonitor::new(Duration::from_millis(settings.probe_timeout_ms)),
            is_steering: settings.steering,
            has_healthy_worker: true,
            failure_rate: 0.0,
            last_result_at: Timestamp::ZERO,
            ranking: BTreeSet::new(),
            next_use_serial: 0,
            packing: if stage == Stage::Asr {
                settings.asr_packing
            } else {
                0.0
            },
            shares_writes: stage != Stage::Asr,
            unflushed: Vec::new(),
            waiting_jobs: Vec::new(),
            deferred_jobs: BTreeSet::new(),
            latency: LatencyWindow::default(),
            has_new_silence: false,
            hedge_tokens: 0.0,
            refused_at: None,
            request_count: 0.0,
            slot_count: 0.0,
            own_slot_count: 0.0,
            own_request_count: 0.0,
            recent_utilization: 0.0,
            max_context_ms: 0,
            metrics: PoolMetrics::default(),
        }
    }

    pub fn get_available_count(&self) -> usize {
        self.ranking.len()
    }

    /// Returns whether the requests on the workers use less than `utilization` of the slots now.
    pub fn is_below(&self, utilization: f64) -> bool {
        self.request_count < self.slot_count * utilization
    }

    /// Returns whether the load allows a deferred job with `latest_start` to start.
    pub fn can_start_deferred(
        &self,
        latest_start: Timestamp,
        settings: &SchedulerSettings,
        now: Timestamp,
    ) -> bool {
        let urgency = 1.0 - (latest_start - now).div_duration_f64(DEFERRAL_RAMP_DURATION);
        self.is_below(settings.deferral_utilization + DEFERRAL_RAMP * urgency.max(0.0))
    }

    /// Applies `update` to a worker and ranks it again.
    pub fn update_worker(&mut self, index: usize, update: impl FnOnce(&mut Worker)) {
        let worker = &mut self.workers[index];
        update(worker);
        let packing = worker.load.max_compute_ms.map_or(self.packing, |_| 0.0);
        let rank = worker.is_available().then(|| worker.compute_rank(packing));
        if rank != worker.rank {
            if let Some(old_rank) = std::mem::replace(&mut worker.rank, rank) {
                self.ranking.remove(&(old_rank, index));
            }
            self.ranking.extend(rank.map(|rank| (rank, index)));
        }
    }

    /// Changes a worker's request count. It ranks last among equals, which lets an aborted request vacate its slot.
    pub fn add_in_flight(&mut self, index: usize, delta: i32) {
        self.request_count += f64::from(delta);
        self.own_request_count += f64::from(delta);
        self.next_use_serial += 1;
        let use_serial = self.next_use_serial;
        self.update_worker(index, |worker| {
            worker.in_flight_count = worker.in_flight_count.strict_add_signed(delta);
            worker.use_serial = use_serial;
        });
    }

    pub fn remove_worker(&mut self, index: usize) {
        if let Some(rank) = self.workers.remove(index).rank {
            self.ranking.remove(&(rank, index));
        }
        self.monitor.remove_peer(index);
        self.unflushed.retain(|other| *other != index);
    }

    pub fn choose_worker(
        &self,
        now: Timestamp,
        is_excluded: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        // A request that joins a batch which is due anyway saves a write and a wake-up.
        let due_indexes = (self.unflushed.iter().copied())
            .take_while(|_| self.shares_writes)
            .filter(|index| {
                self.workers[*index].flush_at <= now && self.workers[*index].has_spare_slots()
            });
        due_indexes
            .chain(self.ranking.iter().map(|(_, index)| *index))
            .find(|index| !is_excluded(*index))
    }

    /// Returns a test for the workers that the retry `job` should avoid: the one that has just failed it,
    /// and for a tool, the rest of this zone, which shares its route to the external system.
    pub fn build_retry_filter(&self, job: &Job) -> impl Fn(&Worker) -> bool {
        let last_worker = job.budget.last_worker;
        let mut workers = self.workers.iter().map(|(_, worker)| worker);
        let avoids_zone = self.stage == Stage::Tool
            && (workers.clone())
                .find(|worker| Some(worker.connection) == last_worker && worker.is_local)
                .is_some_and(|failed| {
                    workers.any(|worker| {
                        !worker.is_local
                            && worker.is_available()
                            && !worker.is_avoided()
                            && worker.agent_version == failed.agent_version
                    })
                });
        move |worker| Some(worker.connection) == last_worker || (avoids_zone && worker.is_local)
    }

    pub fn cancel_dispatch(&mut self, dispatch: Dispatch, now: Timestamp) {
        let batch = self.get_batch(dispatch.worker_index, now);
        batch.cancelled_request_ids.push(dispatch.wire_id);
    }

    /// Returns a worker's outgoing batch, which is sent no later than the first flush after `flush_at`.
    pub fn get_batch(&mut self, index: usize, flush_at: Timestamp) -> &mut ToWorker {
        let worker = &mut self.workers[index];
        if worker.flush_at == Timestamp::MAX {
            self.unflushed.push(index);
        }
        worker.flush_at = worker.flush_at.min(flush_at);
        &mut worker.batch
    }

    /// Sends the batches that are due and returns the time of the next one.
    pub fn flush_batches(&mut self, now: Timestamp, outputs: &mut OutputQueue) -> Timestamp {
        let mut next_flush_at = Timestamp::MAX;
        self.unflushed.retain(|index| {
            let worker = &mut self.workers[*index];
            if worker.flush_at <= now {
                self.metrics.sent_message_count += 1;
                self.metrics.probe_count += u64::from(worker.batch.requests_load);
                worker.flush_batch(now, outputs);
            }
            next_flush_at = next_flush_at.min(worker.flush_at);
            worker.flush_at != Timestamp::MAX
        });
        next_flush_at
    }

    pub fn add_hedge_tokens(&mut self, count: f64) {
        self.hedge_tokens = (self.hedge_tokens + count).min(MAX_HEDGE_TOKENS);
    }

    pub fn can_hedge(&self, settings: &SchedulerSettings, now: Timestamp) -> bool {
        // A guess saves more time than a hedge, so hedges must not raise the load that limits guesses.
        let max_utilization = match self.stage {
            Stage::Reasoning => {
                (settings.hedge_max_utilization).min(settings.speculation_max_utilization)
            }
            _ => settings.hedge_max_utilization,
        };
        self.hedge_tokens >= 1.0
            && self.deferred_jobs.is_empty()
            && (self.refused_at).is_none_or(|time| now - time >= HEDGE_PAUSE)
            && self.latency.compute_time.is_none()
            && self.is_below(max_utilization)
    }

    /// Returns whether this controller will soon need the load of workers that it believes idle.
    pub fn needs_reports(&self) -> bool {
        self.own_request_count >= self.own_slot_count * REPORT_UTILIZATION
    }

    pub fn sample_utilization(&mut self) {
        let (mut request_count, mut slot_count) = (0.0, 0.0);
        self.own_slot_count = 0.0;
        self.max_context_ms = 0;
        let mut compute_ms = None;
        for (_, worker) in self
            .workers
            .iter()
            .filter(|(_, worker)| worker.is_serving())
        {
            request_count += f64::from(worker.in_flight_count) + f64::from(worker.foreign_count);
            slot_count += f64::from(worker.load.slot_count);
            self.own_slot_count += worker.count_own_slots();
            compute_ms = compute_ms.max(worker.load.max_compute_ms);
            self.max_context_ms = self.max_context_ms.max(worker.load.max_context_ms());
        }
        self.latency.compute_time =
            compute_ms.map(|time_ms| Duration::from_millis(time_ms.into()).min(MAX_COMPUTE_TIME));
        (self.request_count, self.slot_count) = (request_count, slot_count);
        let utilization = if slot_count > 0.0 {
            request_count / slot_count
        } else {
            0.0
        };
        self.recent_utilization += (utilization - self.recent_utilization)
            * CHECK_INTERVAL.div_duration_f64(RECENT_TIME_CONSTANT);
    }
}
