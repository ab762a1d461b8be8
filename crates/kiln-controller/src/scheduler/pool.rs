//! The workers of one stage, ranked by load.

use std::collections::BTreeSet;
use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::node::Histogram;
use kiln_protocol::worker::ToWorker;
use rand::Rng;
use rand::rngs::SmallRng;
use slab::Slab;

use super::latency::LatencyWindow;
use super::worker::Worker;
use crate::output::OutputQueue;
use crate::settings::{SchedulerSettings, WorkerChoice};

/// Interval between calls of [`Pool::check_workers`].
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A report of other controllers' load is refreshed by a probe at this age.
const MAX_REPORT_AGE: Duration = Duration::from_secs(2);
/// Once a controller uses this much of its share, it also probes the workers that it believes idle.
const REPORT_UTILIZATION: f64 = 0.8;
const RECENT_TIME_CONSTANT: Duration = Duration::from_millis(400);
const SUSTAINED_TIME_CONSTANT: Duration = Duration::from_secs(3);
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
    pub fenced_count: u64,
    pub penalty_count: u64,
    pub unresponsive_count: u64,
    pub first_response: Histogram,
}

#[derive(Default)]
pub(super) struct Pool {
    pub workers: Slab<Worker>,
    /// `(rank, worker index)` of each available worker.
    ranking: BTreeSet<((u32, u64), usize)>,
    next_use_serial: u64,
    /// The fraction of each worker's slots that is filled before the next worker is used.
    pub packing: f64,
    /// Requests prefer a worker that is about to get a message.
    pub shares_writes: bool,
    /// Indexes of the workers that have a batch to send.
    unflushed: Vec<usize>,
    /// Indexes of the jobs that wait for a worker.
    pub waiting_jobs: Vec<usize>,
    /// `(latest start, index)` of the jobs that wait for the load to fall.
    pub deferred_jobs: BTreeSet<(Timestamp, usize)>,
    pub latency: LatencyWindow,
    hedge_tokens: f64,
    /// Requests of all controllers at the last check, plus this controller's changes since.
    request_count: f64,
    slot_count: f64,
    /// This controller's share of `slot_count`.
    pub own_slot_count: f64,
    own_request_count: f64,
    /// Requests of all controllers per slot, averaged over `RECENT_TIME_CONSTANT`. Above 1, requests queue.
    pub recent_utilization: f64,
    /// The same, averaged over `SUSTAINED_TIME_CONSTANT`.
    pub sustained_utilization: f64,
    pub metrics: PoolMetrics,
}

impl Pool {
    pub fn get_available_count(&self) -> usize {
        self.ranking.len()
    }

    /// Returns whether the requests on the workers use less than `utilization` of the slots now.
    pub fn is_below(&self, utilization: f64) -> bool {
        self.request_count < self.slot_count * utilization
    }

    /// Applies `update` to a worker and ranks it again.
    pub fn update_worker(&mut self, index: usize, update: impl FnOnce(&mut Worker)) {
        let worker = &mut self.workers[index];
        update(worker);
        let rank = worker
            .is_available()
            .then(|| worker.compute_rank(self.packing));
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
        self.unflushed.retain(|other| *other != index);
    }

    pub fn choose_worker(
        &self,
        choice: WorkerChoice,
        rng: &mut SmallRng,
        now: Timestamp,
        is_excluded: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let mut candidates = self
            .ranking
            .iter()
            .map(|(_, index)| *index)
            .filter(|index| !is_excluded(*index));
        match choice {
            // A request that joins a batch which is due anyway saves a write and a wake-up.
            WorkerChoice::LeastLoaded => (self.unflushed.iter().copied())
                .take_while(|_| self.shares_writes)
                .find(|index| {
                    let worker = &self.workers[*index];
                    worker.flush_at <= now && worker.has_spare_slots() && !is_excluded(*index)
                })
                .or_else(|| candidates.next()),
            WorkerChoice::Pull => candidates.find(|index| {
                let worker = &self.workers[*index];
                worker
                    .in_flight_count
                    .saturating_mul(worker.load.controller_count)
                    < worker.load.slot_count
            }),
            WorkerChoice::TwoChoices => {
                let candidates: Vec<_> = candidates.collect();
                (0..candidates.len().min(2))
                    .map(|_| candidates[rng.random_range(0..candidates.len())])
                    .min_by_key(|index| {
                        let worker = &self.workers[*index];
                        (
                            worker.penalized_until.is_some(),
                            worker.in_flight_count.saturating_add(worker.foreign_count),
                        )
                    })
            }
        }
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

    pub fn can_hedge(&self, settings: &SchedulerSettings) -> bool {
        self.hedge_tokens >= 1.0 && self.is_below(settings.hedge_max_utilization)
    }

    /// Penalizes a worker if `latency` and its earlier samples are far above the pool's median.
    pub fn record_worker_latency(&mut self, index: usize, latency: Duration, now: Timestamp) {
        let Some(quantiles) = self.latency.quantiles else {
            return;
        };
        let ratio = latency.div_duration_f64(quantiles.median.max(Duration::from_millis(1)));
        if self.workers[index].record_latency_ratio(ratio) {
            self.metrics.penalty_count += 1;
            self.update_worker(index, |worker| worker.apply_penalty(now));
        }
    }

    /// Probes silent workers, ends penalties and samples the utilization.
    ///
    /// Returns the workers whose probe has just timed out.
    pub fn check_workers(&mut self, settings: &SchedulerSettings, now: Timestamp) -> Vec<usize> {
        let probe_timeout = Duration::from_millis(settings.probe_timeout_ms);
        let (mut request_count, mut slot_count) = (0.0, 0.0);
        let (mut silent, mut unresponsive, mut penalty_expired) =
            (Vec::new(), Vec::new(), Vec::new());
        let needs_reports = self.own_request_count >= self.own_slot_count * REPORT_UTILIZATION;
        self.own_slot_count = 0.0;
        for (index, worker) in &self.workers {
            if worker.is_available() {
                request_count +=
                    f64::from(worker.in_flight_count) + f64::from(worker.foreign_count);
                slot_count += f64::from(worker.load.slot_count);
                self.own_slot_count += worker.count_own_slots();
            }
            if worker.penalized_until.is_some_and(|until| until <= now) {
                penalty_expired.push(index);
            }
            if let Some(probed_at) = worker.probed_at {
                if !worker.is_unresponsive && now - probed_at >= probe_timeout {
                    unresponsive.push(index);
                }
            } else if worker
                .expected_since
                .is_some_and(|since| now - since >= probe_timeout)
                || (needs_reports || worker.foreign_count > 0)
                    && now - worker.last_heard_at >= MAX_REPORT_AGE
            {
                silent.push(index);
            }
        }
        for index in penalty_expired {
            self.update_worker(index, |worker| worker.penalized_until = None);
        }
        for index in silent {
            self.workers[index].probed_at = Some(now);
            self.get_batch(index, now).requests_load = true;
        }
        (self.request_count, self.slot_count) = (request_count, slot_count);
        let utilization = if slot_count > 0.0 {
            request_count / slot_count
        } else {
            0.0
        };
        for (average, time_constant) in [
            (&mut self.recent_utilization, RECENT_TIME_CONSTANT),
            (&mut self.sustained_utilization, SUSTAINED_TIME_CONSTANT),
        ] {
            *average += (utilization - *average) * CHECK_INTERVAL.div_duration_f64(time_constant);
        }
        self.metrics.unresponsive_count += unresponsive.len() as u64;
        unresponsive
    }
}
