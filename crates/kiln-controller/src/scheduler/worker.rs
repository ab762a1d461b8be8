//! The controller's view of one connected worker.

use std::time::Duration;

use kiln_protocol::node::WorkerLoad;
use kiln_protocol::worker::ToWorker;
use kiln_protocol::{ConnectionId, Lane, Timestamp, ZONE_COUNT};

use crate::output::OutputQueue;

/// A worker is slow once the moving geometric mean of its latencies is this multiple of the median.
const SLOW_RATIO: f64 = 2.0;
/// The most that one sample counts for, so that one stalled request does not mark a worker as slow for long.
const MAX_SAMPLE_RATIO: f64 = 4.0;
const PENALTY_DURATION: Duration = Duration::from_secs(2);

pub(super) struct Worker {
    pub connection: ConnectionId,
    pub name: String,
    /// The worker is in this controller's zone.
    is_local: bool,
    /// The latest report.
    pub load: WorkerLoad,
    /// Unfinished requests from this controller.
    pub in_flight_count: u32,
    /// Running and queued requests from other controllers, as of the latest report.
    pub foreign_count: u32,
    /// Orders equally loaded workers, least recently used first.
    pub use_serial: u64,
    /// The key under which the pool ranks this worker, if it accepts requests.
    pub rank: Option<(u32, u64)>,
    pub last_heard_at: Timestamp,
    /// The start of the silence during which a response has been expected.
    pub expected_since: Option<Timestamp>,
    pub probed_at: Option<Timestamp>,
    /// A probe timed out. Any message clears this.
    pub is_unresponsive: bool,
    pub penalized_until: Option<Timestamp>,
    /// Moving average of ln(latency / pool median).
    slowness: f64,
    pub batch: ToWorker,
    /// When `batch` must be sent; `Timestamp::MAX` if it is empty.
    pub flush_at: Timestamp,
}

impl Worker {
    pub fn new(
        connection: ConnectionId,
        name: String,
        is_local: bool,
        load: WorkerLoad,
        now: Timestamp,
    ) -> Self {
        Self {
            connection,
            name,
            is_local,
            load,
            in_flight_count: 0,
            foreign_count: 0,
            use_serial: 0,
            rank: None,
            last_heard_at: now,
            expected_since: None,
            probed_at: None,
            is_unresponsive: false,
            penalized_until: None,
            slowness: 0.0,
            batch: ToWorker::default(),
            flush_at: Timestamp::MAX,
        }
    }

    pub fn is_available(&self) -> bool {
        !self.is_unresponsive && !self.load.is_draining && self.load.slot_count > 0
    }

    /// Returns this controller's share of the slots.
    pub fn count_own_slots(&self) -> f64 {
        f64::from(self.load.slot_count) / f64::from(self.load.controller_count.max(1))
    }

    /// The pool prefers the lowest rank. Below the fraction `packing` of their slots, local workers
    /// rank in a fixed order, so that few workers are in use and each serves one controller.
    pub fn compute_rank(&self, packing: f64) -> (u32, u64) {
        let local_controller_count = self.load.controller_count.div_ceil(ZONE_COUNT).max(1);
        let packed_count =
            f64::from(self.load.slot_count) * packing / f64::from(local_controller_count);
        if self.is_local
            && f64::from(self.in_flight_count + 1) <= packed_count
            && self.penalized_until.is_none()
            && !self.is_full()
        {
            (0, self.load.process_id)
        } else {
            (
                ((self.compute_cost() * 1024.0) as u32).saturating_add(1),
                self.use_serial,
            )
        }
    }

    fn is_full(&self) -> bool {
        self.in_flight_count > 0
            && self.in_flight_count.saturating_add(self.foreign_count) >= self.load.slot_count
    }

    /// This controller's requests count once per connected controller, because the others act on
    /// the same reports and make the same choices. An idle connection's report is too old to use.
    fn compute_cost(&self) -> f64 {
        let own_count = f64::from(self.in_flight_count);
        let foreign_count = if own_count > 0.0 {
            f64::from(self.foreign_count)
        } else {
            0.0
        };
        let slot_count = f64::from(self.load.slot_count);
        (own_count * f64::from(self.load.controller_count.max(1)) + foreign_count) / slot_count
            + f64::from(self.penalized_until.is_some())
            + 2.0 * f64::from(self.is_full())
    }

    /// Records a latency as a multiple of the pool's median, and returns whether the worker is slow.
    pub fn record_latency_ratio(&mut self, ratio: f64) -> bool {
        self.slowness =
            (self.slowness + ratio.clamp(1.0 / MAX_SAMPLE_RATIO, MAX_SAMPLE_RATIO).ln()) / 2.0;
        self.slowness > SLOW_RATIO.ln()
    }

    pub fn apply_penalty(&mut self, now: Timestamp) {
        self.penalized_until = Some(now + PENALTY_DURATION);
    }

    /// Sends the batch: cancellations and probes on the urgent lane, the rest on the bulk lane.
    pub fn flush_batch(&mut self, now: Timestamp, outputs: &mut OutputQueue) {
        let batch = &mut self.batch;
        batch.clock_us = now.as_micros();
        if !batch.fences.is_empty()
            || !batch.cancelled_request_ids.is_empty()
            || batch.requests_load
        {
            let urgent = ToWorker {
                clock_us: batch.clock_us,
                fences: std::mem::take(&mut batch.fences),
                cancelled_request_ids: std::mem::take(&mut batch.cancelled_request_ids),
                requests_load: std::mem::take(&mut batch.requests_load),
                ..Default::default()
            };
            outputs.push_message(self.connection, Lane::Urgent, &urgent);
        }
        if !batch.requests.is_empty()
            || !batch.audio.is_empty()
            || !batch.promoted_request_ids.is_empty()
        {
            outputs.push_message(self.connection, Lane::Bulk, batch);
            batch.requests.clear();
            batch.audio.clear();
            batch.promoted_request_ids.clear();
        }
        self.flush_at = Timestamp::MAX;
    }
}
