//! A `tool` worker's part of an external system's concurrency limit.

use std::num::NonZeroU16;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, AtomicU32, Ordering};

/// How many requests may be in flight. It changes as hosts join and leave, so read it before each request.
/// A clone shares the value.
#[derive(Clone, Debug)]
pub struct ConcurrencyLimit(Arc<Counts>);

#[derive(Debug)]
struct Counts {
    limit: AtomicU16,
    /// `u32::MAX` until it is reported.
    in_flight: AtomicU32,
}

impl ConcurrencyLimit {
    /// Returns the limit, which is at least 1.
    pub fn get(&self) -> u16 {
        self.0.limit.load(Ordering::Relaxed)
    }

    /// Changes the limit. Requests in flight continue.
    pub fn set(&self, limit: NonZeroU16) {
        self.0.limit.store(limit.get(), Ordering::Relaxed);
    }

    /// Reports the requests in flight. With that, other hosts get what a lowered limit frees as soon as it is
    /// unused, and otherwise after 35 s.
    pub fn report_in_flight(&self, count: u32) {
        self.0.in_flight.store(count, Ordering::Relaxed);
    }

    /// Returns the most requests that can be in flight until the limit rises, or `u32::MAX` if that is unknown.
    pub fn count_held_slots(&self) -> u32 {
        (self.0.in_flight.load(Ordering::Relaxed)).max(self.get().into())
    }
}

impl From<NonZeroU16> for ConcurrencyLimit {
    fn from(limit: NonZeroU16) -> Self {
        Self(Arc::new(Counts {
            limit: limit.get().into(),
            in_flight: u32::MAX.into(),
        }))
    }
}
