//! A bounded map whose entries expire without timers.

use std::hash::Hash;
use std::time::Duration;

use kiln_protocol::Timestamp;
use rustc_hash::FxHashMap;

const GENERATION_DURATION: Duration = Duration::from_secs(15);
const GENERATION_CAPACITY: usize = 4096;

/// Keeps an entry for at least [`GENERATION_DURATION`] or [`GENERATION_CAPACITY`] later insertions.
pub(crate) struct ExpiringMap<K, V> {
    current: FxHashMap<K, V>,
    previous: FxHashMap<K, V>,
    rotation_deadline: Timestamp,
}

impl<K, V> Default for ExpiringMap<K, V> {
    fn default() -> Self {
        Self {
            current: FxHashMap::default(),
            previous: FxHashMap::default(),
            rotation_deadline: Timestamp::ZERO,
        }
    }
}

impl<K: Eq + Hash, V> ExpiringMap<K, V> {
    pub(crate) fn get(&self, key: &K) -> Option<&V> {
        self.current.get(key).or_else(|| self.previous.get(key))
    }

    pub(crate) fn insert(&mut self, now: Timestamp, key: K, value: V) {
        if now >= self.rotation_deadline || self.current.len() >= GENERATION_CAPACITY {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
            self.rotation_deadline = now + GENERATION_DURATION;
        }
        self.current.insert(key, value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_is_bounded_and_recent_entries_survive() {
        let mut map = ExpiringMap::default();
        for key in 0..=10 * GENERATION_CAPACITY {
            map.insert(Timestamp::ZERO, key, ());
        }
        assert!(map.get(&(9 * GENERATION_CAPACITY)).is_some());
        assert!(map.get(&(8 * GENERATION_CAPACITY)).is_none());
    }
}
