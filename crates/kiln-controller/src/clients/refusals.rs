//! Counts each refused caller once, although several gateways report the same one.

use std::time::Duration;

use kiln_protocol::Timestamp;
use rustc_hash::FxHashMap;

/// A carrier tries every gateway in this time, and a caller takes longer to redial.
const REPEAT_WINDOW: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct RefusalCounter {
    pub count: u64,
    /// By the hash of the caller's number.
    refusal_times: FxHashMap<u32, Timestamp>,
    pruned_at: Timestamp,
}

impl RefusalCounter {
    pub fn record_refusal(&mut self, caller_hash: u32, now: Timestamp) {
        if now - self.pruned_at >= REPEAT_WINDOW {
            self.pruned_at = now;
            self.refusal_times
                .retain(|_, time| now - *time < REPEAT_WINDOW);
        }
        if self
            .refusal_times
            .get(&caller_hash)
            .is_none_or(|time| now - *time >= REPEAT_WINDOW)
        {
            self.refusal_times.insert(caller_hash, now);
            self.count += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attempt_at_another_gateway_does_not_count_and_a_redial_does() {
        let mut counter = RefusalCounter::default();
        for (caller_hash, time_ms, expected_count) in
            [(7, 990, 1), (7, 1010, 1), (8, 1020, 2), (7, 2000, 3)]
        {
            counter.record_refusal(caller_hash, Timestamp::from_millis(time_ms));
            assert_eq!(counter.count, expected_count);
        }
    }
}
