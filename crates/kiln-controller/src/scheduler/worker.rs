//! The controller's view of one connected worker.

use kiln_protocol::node::WorkerLoad;
use kiln_protocol::worker::ToWorker;
use kiln_protocol::{ConnectionId, Timestamp, ZONE_COUNT};

use crate::output::OutputQueue;

/// The resolution of a rank.
const RANK_SCALE: f64 = 1024.0;

/// Exceeds the cost of any load.
const TIER_COST: f64 = 1000.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Health {
    Healthy,
    /// It gets requests only while the others are full.
    Avoided,
    /// It gets no requests until it sends a message.
    Down,
}

pub(super) struct Worker {
    pub connection: ConnectionId,
    pub name: String,
    pub agent_version: u32,
    /// The worker is in this controller's zone, so other controllers use it only as overflow.
    pub is_local: bool,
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
    /// That silence has lasted for the probe timeout, so the link monitor counts it.
    pub is_overdue: bool,
    /// When the oldest unanswered probe was sent.
    pub probed_at: Option<Timestamp>,
    /// The latest round trip was too long, or that of a probe already is.
    pub is_link_late: bool,
    /// A probe is unanswered for longer than a healthy round trip. A queue is better than such a worker.
    pub is_silent: bool,
    pub health: Health,
    /// From this `in_flight_count`, the worker counts as avoided. It is low after a fault.
    pub trusted_count: u32,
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
            agent_version: 0,
            is_local,
            load,
            in_flight_count: 0,
            foreign_count: 0,
            use_serial: 0,
            rank: None,
            last_heard_at: now,
            expected_since: None,
            is_overdue: false,
            probed_at: None,
            is_link_late: false,
            is_silent: false,
            health: Health::Healthy,
            trusted_count: u32::MAX,
            batch: ToWorker::default(),
            flush_at: Timestamp::MAX,
        }
    }

    pub fn is_available(&self) -> bool {
        self.health != Health::Down && !self.load.is_draining && self.load.slot_count > 0
    }

    /// Returns whether the worker's slots count. Those of a silent one do not, even before it is `Down`.
    pub fn is_serving(&self) -> bool {
        self.is_available() && !(self.is_overdue && self.is_silent)
    }

    /// Returns this controller's share of the slots.
    pub fn count_own_slots(&self) -> f64 {
        f64::from(self.load.slot_count) / f64::from(self.load.controller_count.max(1))
    }

    /// The pool prefers the lowest rank: local workers with a free slot, then all by their cost.
    ///
    /// With a `packing` above 0, local workers are filled to that fraction in a fixed order.
    pub fn compute_rank(&self, packing: f64) -> (u32, u64) {
        let local_share = self.compute_local_share(1);
        if local_share <= packing {
            (0, self.load.process_id)
        } else if local_share <= 1.0 {
            ((local_share * RANK_SCALE) as u32, self.use_serial)
        } else {
            (
                ((2.0 + self.compute_cost()) * RANK_SCALE) as u32,
                self.use_serial,
            )
        }
    }

    /// Returns the share of the slots in use after `added_count` more requests, or infinity if the
    /// worker is remote or slow.
    fn compute_local_share(&self, added_count: u32) -> f64 {
        if !self.is_local || self.is_avoided() || self.is_silent {
            return f64::INFINITY;
        }
        let local_controller_count = self.load.controller_count.div_ceil(ZONE_COUNT).max(1);
        let own_count = f64::from(self.in_flight_count + added_count);
        // Past its share of the external system's limit, a `tool` worker only queues requests.
        let external_slot_count = self.load.external_slot_count.unwrap_or(u32::MAX);
        (own_count * f64::from(local_controller_count))
            .max(own_count + self.get_fresh_foreign_count())
            / f64::from(self.load.slot_count.min(external_slot_count))
    }

    /// Returns whether a request would start at once, even if an aborted one still holds a slot.
    pub fn has_spare_slots(&self) -> bool {
        self.is_available() && self.compute_local_share(2) <= 1.0
    }

    /// Returns whether no request is queued and only this controller is expected to add one.
    pub fn is_uncontended(&self) -> bool {
        self.foreign_count == 0 && self.compute_local_share(0) <= 1.0
    }

    /// An idle connection's report is too old to use.
    fn get_fresh_foreign_count(&self) -> f64 {
        if self.in_flight_count > 0 {
            f64::from(self.foreign_count)
        } else {
            0.0
        }
    }

    pub fn is_full(&self) -> bool {
        self.in_flight_count.saturating_add(self.foreign_count) >= self.load.slot_count
    }

    /// While the worker has a free slot, this controller's requests count once per connected controller,
    /// because the others act on the same reports and make the same choices. Full workers rank by their queues.
    fn compute_cost(&self) -> f64 {
        let own_count = f64::from(self.in_flight_count);
        let (request_count, tier) = if self.is_full() {
            (own_count + f64::from(self.foreign_count), 2.0)
        } else {
            let controller_count = f64::from(self.load.controller_count.max(1));
            (
                own_count * controller_count + self.get_fresh_foreign_count(),
                0.0,
            )
        };
        let tier = tier + f64::from(self.is_avoided()) + 4.0 * f64::from(self.is_silent);
        request_count / f64::from(self.load.slot_count) + TIER_COST * tier
    }

    pub fn is_avoided(&self) -> bool {
        self.health == Health::Avoided || self.in_flight_count >= self.trusted_count
    }

    pub fn flush_batch(&mut self, now: Timestamp, outputs: &mut OutputQueue) {
        let batch = &mut self.batch;
        batch.clock_us = now.as_micros();
        outputs.push_message(self.connection, batch);
        batch.fences.clear();
        batch.cancelled_request_ids.clear();
        batch.promoted_request_ids.clear();
        batch.requests.clear();
        batch.audio.clear();
        batch.requests_load = false;
        self.flush_at = Timestamp::MAX;
    }
}
