//! A `tool` worker's part of an external system's concurrency limit.

use std::num::NonZeroU16;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};

/// How many requests may be in flight. It changes as hosts join and leave, so read it before each request.
/// A clone shares the value.
#[derive(Clone, Debug)]
pub struct ConcurrencyLimit(Arc<AtomicU16>);

impl ConcurrencyLimit {
    /// Returns the limit, which is at least 1.
    pub fn get(&self) -> u16 {
        self.0.load(Ordering::Relaxed)
    }

    /// Changes the limit. Requests in flight continue.
    pub fn set(&self, limit: NonZeroU16) {
        self.0.store(limit.get(), Ordering::Relaxed);
    }
}

impl From<NonZeroU16> for ConcurrencyLimit {
    fn from(limit: NonZeroU16) -> Self {
        Self(Arc::new(AtomicU16::new(limit.get())))
    }
}
