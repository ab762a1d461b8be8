//! What the event loop and the signalling thread tell each other about the cluster's free slots.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use kiln_protocol::{Timestamp, hash_caller_number};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// How long a caller whose call was dropped may use the reserve.
const RESERVE_PERIOD: Duration = Duration::from_secs(300);
const MAX_DROPPED_CALLER_COUNT: usize = 100_000;

#[derive(Default)]
pub(crate) struct SharedCapacity {
    /// The calls that the controllers would admit now.
    pub free_count: AtomicU32,
    /// The calls that they have.
    pub used_count: AtomicU32,
    /// This gateway could serve another admitted call.
    pub has_room: AtomicBool,
    /// The free slots that new calls leave to the callers in the queue, and to the callbacks.
    pub queue_slot_count: AtomicU32,
    pub callback_slot_count: AtomicU32,
    /// When the reserve ends, by the hash of the number.
    dropped_callers: Mutex<FxHashMap<u32, Timestamp>>,
}

impl SharedCapacity {
    pub fn count_held_slots(&self) -> u32 {
        (self.queue_slot_count.load(Relaxed)).saturating_add(self.callback_slot_count.load(Relaxed))
    }

    pub fn record_dropped_callers(&self, now: Timestamp, hashes: impl Iterator<Item = u32>) {
        let (mut callers, mut hashes) = (self.dropped_callers.lock(), hashes.peekable());
        if hashes.peek().is_some() && callers.len() == callers.capacity() {
            callers.retain(|_, expires_at| *expires_at > now);
        }
        let room = MAX_DROPPED_CALLER_COUNT.saturating_sub(callers.len());
        callers.extend(hashes.take(room).map(|hash| (hash, now + RESERVE_PERIOD)));
    }

    /// Returns whether Kiln has just dropped a call from `caller_number`.
    pub fn is_dropped_caller(&self, now: Timestamp, caller_number: &str) -> bool {
        let callers = self.dropped_callers.lock();
        !callers.is_empty() && callers.get(&hash_caller_number(caller_number)) > Some(&now)
    }

    /// Ends the reserve of a caller who has been admitted again.
    pub fn remove_dropped_caller(&self, caller_number: &str) {
        self.dropped_callers
            .lock()
            .remove(&hash_caller_number(caller_number));
    }
}
