//! Counts a controller's calls by age, because a call's load changes over its first 20 s.

use std::ops::Range;
use std::time::Duration;

use kiln_protocol::Timestamp;

/// A call uses no worker while its greeting plays.
const ACTIVE_AGE: Duration = Duration::from_secs(5);
/// From this age, a call's use of the workers is typical of the rest of the call.
const ESTABLISHED_AGE: Duration = Duration::from_secs(20);
/// The ages, in seconds, between which a call's CPU cost rises: its first turn, after the greeting.
const COST_RISE_AGES_S: Range<f64> = 7.0..14.0;
/// A call's CPU cost before that rise, as a share of its full cost.
const INITIAL_COST_SHARE: f64 = 0.5;

#[derive(Default)]
pub(crate) struct Reservations {
    /// When the call at each index started, while it has a client.
    start_times: Vec<Option<Timestamp>>,
    pub count: u32,
    /// The rest are as of the last `update_ages`.
    pub active_count: f64,
    pub established_count: f64,
    /// The calls, each weighted by the share of its full CPU cost that it has reached.
    pub weighted_count: f64,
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

    pub fn is_established(&self, call_index: usize, now: Timestamp) -> bool {
        matches!(self.start_times.get(call_index), Some(&Some(time)) if now - time > ESTABLISHED_AGE)
    }

    pub(super) fn update_ages(&mut self, now: Timestamp) {
        let Range { start, end } = COST_RISE_AGES_S;
        (
            self.active_count,
            self.established_count,
            self.weighted_count,
        ) = (0.0, 0.0, 0.0);
        for age in self.start_times.iter().flatten().map(|time| now - *time) {
            self.active_count += f64::from(age > ACTIVE_AGE);
            self.established_count += f64::from(age > ESTABLISHED_AGE);
            let progress = ((age.as_secs_f64() - start) / (end - start)).clamp(0.0, 1.0);
            self.weighted_count += INITIAL_COST_SHARE + (1.0 - INITIAL_COST_SHARE) * progress;
        }
    }
}
