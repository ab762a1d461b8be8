//! Decides when a pool has lost so many slots that some calls must be shed.

use std::time::Duration;

use kiln_liveness::ESTIMATE_INTERVAL;

/// From this utilization, requests queue or are refused.
pub(super) const FULL_UTILIZATION: f64 = 0.98;
/// Calls may need this multiple of the slots, so the loss of a zone only delays them.
const MAX_OVERLOAD: f64 = 1.5;
/// A rise of the slots by this factor shows that workers are returning, and such a fall of the calls that some were shed.
const RECOVERY_FACTOR: f64 = 1.1;

/// The calls that are kept in a pool whose requests cannot wait leave this many standard deviations of their load free.
pub(super) const KEPT_SAFETY_FACTOR: f64 = 1.3;

/// Returns the mean load that leaves `safety_factor` of its standard deviations free in `slot_count` slots.
/// This is square-root staffing: a small pool needs more headroom.
pub(super) fn compute_safe_load(slot_count: f64, safety_factor: f64) -> f64 {
    ((slot_count + safety_factor.powi(2) / 4.0).sqrt() - safety_factor / 2.0).powi(2)
}

/// The evidence that a pool is short.
#[derive(Clone, Copy, Default)]
pub(super) struct Shortage {
    duration: Duration,
    /// The lowest capacity in that time, and the latest.
    min_capacity: f64,
    capacity: f64,
    call_count: f64,
}

impl Shortage {
    /// Records that this controller's share of the slots suffices for `capacity` of its `call_count` calls, every [`ESTIMATE_INTERVAL`].
    pub fn record_sample(&mut self, capacity: f64, call_count: f64, utilization: f64) {
        let is_short = utilization >= FULL_UTILIZATION && call_count > MAX_OVERLOAD * capacity;
        let is_recovering = capacity > RECOVERY_FACTOR * self.min_capacity
            || self.call_count > RECOVERY_FACTOR * call_count;
        if is_short && !is_recovering {
            self.duration += ESTIMATE_INTERVAL;
            self.min_capacity = self.min_capacity.min(capacity);
        } else {
            (self.duration, self.min_capacity) = (Duration::ZERO, capacity);
        }
        (self.capacity, self.call_count) = (capacity, call_count);
    }

    /// Returns the capacity once the shortage has lasted for `min_duration`, and otherwise `u32::MAX`.
    pub fn get_capacity(&self, min_duration: Duration) -> u32 {
        match self.duration >= min_duration {
            true => self.capacity.ceil() as u32,
            false => u32::MAX,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_and_deep_shortage_with_a_queue_has_a_capacity() {
        for (capacities, utilization, expected) in [
            ([1000.0, 250.0, 250.0, 250.0, 250.0], 2.0, 250),
            ([1000.0, 1000.0, 250.0, 250.0, 250.0], 2.0, u32::MAX),
            ([1000.0, 250.0, 250.0, 250.0, 250.0], 0.9, u32::MAX),
            ([1000.0, 670.0, 670.0, 670.0, 670.0], 2.0, u32::MAX),
            ([1000.0, 100.0, 100.0, 300.0, 300.0], 2.0, u32::MAX),
        ] {
            let mut shortage = Shortage::default();
            for capacity in capacities {
                shortage.record_sample(capacity, 1000.0, utilization);
            }
            assert_eq!(
                shortage.get_capacity(4 * ESTIMATE_INTERVAL),
                expected,
                "{capacities:?}"
            );
        }
    }
}
