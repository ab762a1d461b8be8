//! One worker's slots at one endpoint.

use std::num::NonZeroU32;
use std::time::Duration;

use tokio::time::Instant;

/// A request costs a worker one task, which mostly waits.
const MAX_WORKER_SLOTS: u32 = 256;
/// A small limit is divided among few workers, because a request cannot use another worker's free slot.
const MIN_WORKER_SLOTS: u32 = 8;
/// One worker in each zone.
const MIN_WORKER_COUNT: u32 = 3;
/// A larger share applies after this time, by when the other workers have learned of their smaller ones.
const SHARE_DELAY: Duration = Duration::from_secs(10);
/// A rate limit lowers the window to this share of the recent concurrency.
const WINDOW_FACTOR: f64 = 0.75;
/// A second rate limit within this time shows that the lower window does not help.
const MIN_LOWERING_INTERVAL: Duration = Duration::from_secs(1);
/// A lowered window that is full grows by a tenth after the first of these times, and then at the second.
const WINDOW_HOLD: Duration = Duration::from_secs(10);
const GROWTH_INTERVAL: Duration = Duration::from_secs(2);
/// After this time without a rate limit, only the configured limit applies.
const WINDOW_LIFETIME: Duration = Duration::from_secs(120);
/// Consecutive failures that suspend an endpoint.
const MAX_FAILURE_COUNT: u32 = 3;

/// A worker's position among those that use the same endpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    /// From 0. Consecutive indexes should be in different zones.
    pub index: u32,
    /// The number of workers.
    pub worker_count: u32,
}

impl Share {
    /// Returns this worker's part of `limit`. The parts of all workers add up to at most `limit`.
    ///
    /// Only workers with a part of the `first_limit` get a part of a fallback's, so none uses a fallback by default.
    pub(crate) fn divide_limit(
        self,
        limit: Option<NonZeroU32>,
        first_limit: Option<NonZeroU32>,
    ) -> u32 {
        let worker_count = first_limit.map(u32::from).map_or(u32::MAX, |limit| {
            (limit / MIN_WORKER_SLOTS).max(MIN_WORKER_COUNT).min(limit)
        });
        let worker_count = worker_count.min(self.worker_count);
        match limit.map(u32::from) {
            _ if self.index >= worker_count => 0,
            Some(limit) => (limit / worker_count + u32::from(self.index < limit % worker_count))
                .min(MAX_WORKER_SLOTS),
            None => MAX_WORKER_SLOTS,
        }
    }
}

/// The concurrency that rate limits have left.
struct Window {
    slot_count: u32,
    lowered_at: Instant,
    next_growth_at: Instant,
}

pub(crate) struct EndpointState {
    /// This worker's part of the configured limit, from `share_applies_at`.
    share: u32,
    earlier_share: u32,
    share_applies_at: Instant,
    window: Option<Window>,
    /// This worker's part of a limit that probes have found.
    pub measured_limit: Option<u32>,
    pub in_flight_count: u32,
    /// The highest `in_flight_count` since the window was last lowered.
    peak_count: u32,
    failure_count: u32,
    /// The endpoint gets only probes.
    pub is_suspended: bool,
}

impl EndpointState {
    pub fn new(share: u32) -> Self {
        Self {
            share,
            earlier_share: share,
            share_applies_at: Instant::now(),
            window: None,
            measured_limit: None,
            in_flight_count: 0,
            peak_count: 0,
            failure_count: 0,
            is_suspended: false,
        }
    }

    fn get_share(&self, now: Instant) -> u32 {
        match now < self.share_applies_at {
            true => self.share.min(self.earlier_share),
            false => self.share,
        }
    }

    pub fn set_share(&mut self, share: u32, now: Instant) {
        if share != self.share {
            self.earlier_share = self.get_share(now);
            (self.share, self.share_applies_at) = (share, now + SHARE_DELAY);
        }
    }

    pub fn count_slots(&self, now: Instant) -> u32 {
        let window =
            (self.window.as_ref()).filter(|window| now - window.lowered_at < WINDOW_LIFETIME);
        let slot_count = window.map_or(u32::MAX, |window| window.slot_count);
        let limit = (self.get_share(now)).min(self.measured_limit.unwrap_or(u32::MAX));
        slot_count.min(limit) * u32::from(!self.is_suspended)
    }

    /// Takes a slot, if one is free.
    pub fn acquire_slot(&mut self, now: Instant) -> bool {
        let is_free = self.in_flight_count < self.count_slots(now);
        self.in_flight_count += u32::from(is_free);
        self.peak_count = self.peak_count.max(self.in_flight_count);
        is_free
    }

    pub fn record_success(&mut self, now: Instant) {
        self.failure_count = 0;
        if let Some(window) = &mut self.window
            && now >= window.next_growth_at
            && self.in_flight_count >= window.slot_count
        {
            window.slot_count += window.slot_count.div_ceil(10);
            window.next_growth_at = now + GROWTH_INTERVAL;
        }
    }

    /// Returns whether the endpoint should be suspended.
    pub fn record_failure(&mut self) -> bool {
        self.failure_count += 1;
        self.failure_count >= MAX_FAILURE_COUNT
    }

    /// Lowers the window for a request that started at `started_at` and still has its slot. Returns
    /// whether the endpoint should be suspended, because a lower window cannot help.
    pub fn record_rate_limit(&mut self, started_at: Instant, now: Instant) -> bool {
        match &self.window {
            Some(window) if started_at <= window.lowered_at => false,
            Some(window) if now - window.lowered_at < MIN_LOWERING_INTERVAL => true,
            _ => {
                let concurrency = self
                    .peak_count
                    .min(self.count_slots(now).max(self.in_flight_count));
                self.window = Some(Window {
                    slot_count: ((f64::from(concurrency) * WINDOW_FACTOR) as u32).max(1),
                    lowered_at: now,
                    next_growth_at: now + WINDOW_HOLD,
                });
                self.peak_count = 0;
                self.in_flight_count == 1
            }
        }
    }

    pub fn resume(&mut self) {
        (self.is_suspended, self.failure_count) = (false, 0);
    }
}
