//! Counts a controller's calls by age, because a call's use of the workers changes over its first 20 s.

use std::time::Duration;

use kiln_protocol::Timestamp;

/// A call uses no worker while its greeting plays.
const ACTIVE_AGE: Duration = Duration::from_secs(5);
/// The typical age of a call at its first turn.
const FIRST_TURN_AGE: Duration = Duration::from_secs(10);
/// From this age, a call's use of the workers is typical of the rest of the call.
const ESTABLISHED_AGE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Reservations {
    /// When the call at each index started, while it has a client.
    start_times: Vec<Option<Timestamp>>,
    pub count: u32,
    /// The rest are as of the last `update_ages`.
    pub new_count: f64,
    pub active_count: f64,
    pub established_count: f64,
}

impl Reservations {
    pub fn reserve_slot(&mut self, call_index: usize, started_at: Timestamp) {
        if self.start_times.len() <= call_index {
            self.start_times.resize(call_index + 1, None);
        }
        self.count += u32::from(self.start_times[call_index].replace(started_at).is_none());
    }

    /// Ends the call's reservation, if it has one.
    pub fn release_slot(&mut self, call_index: usize) {
        self.count -= u32::from(
            self.start_times
                .get_mut(call_index)
                .and_then(Option::take)
                .is_some(),
        );
    }

    pub fn has_slot(&self, call_index: usize) -> bool {
        matches!(self.start_times.get(call_index), Some(Some(_)))
    }

    /// Returns `None` if the call has no slot.
    pub fn is_established(&self, call_index: usize, now: Timestamp) -> Option<bool> {
        Some(now - (*self.start_times.get(call_index)?)? > ESTABLISHED_AGE)
    }

    pub(super) fn update_ages(&mut self, now: Timestamp) {
        (self.new_count, self.active_count, self.established_count) = (0.0, 0.0, 0.0);
        for age in self.start_times.iter().flatten().map(|time| now - *time) {
            self.new_count += f64::from(age < FIRST_TURN_AGE);
            self.active_count += f64::from(age > ACTIVE_AGE);
            self.established_count += f64::from(age > ESTABLISHED_AGE);
        }
    }
}
