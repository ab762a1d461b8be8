//! The slots above the quota, for the redials of callers whose calls Kiln has just shed or dropped.

use super::{Admission, Refusal, RingingCall};

/// Every limit has more headroom than this.
const RESERVE_SHARE: f64 = 0.02;

impl Admission {
    fn compute_reserve_quota(&self) -> u32 {
        (f64::from(self.quota.0) * (1.0 + RESERVE_SHARE)).ceil() as u32
    }

    /// Returns whether the reserve has a slot for a call that would be refused with `refusal`.
    pub fn has_reserve(&self, refusal: Refusal) -> bool {
        let ringing_count = self.count_ringing_reserve_calls() as u32;
        matches!(
            refusal,
            Refusal::Capacity | Refusal::Utilization | Refusal::Cpu | Refusal::Rate
        ) && self.reservations.count + ringing_count < self.compute_reserve_quota()
    }

    /// A call that uses the reserve is answered before the others.
    pub fn push_ringing_call(&mut self, call: RingingCall) {
        match call.open.uses_reserve() {
            true => self
                .ringing_calls
                .insert(self.count_ringing_reserve_calls(), call),
            false => self.ringing_calls.push_back(call),
        }
    }

    /// Returns the number of calls below which the first ringing one is answered.
    pub(super) fn compute_ringing_quota(&self) -> u32 {
        match self.count_ringing_reserve_calls() {
            0 => self.quota.0,
            _ => self.compute_reserve_quota(),
        }
    }

    fn count_ringing_reserve_calls(&self) -> usize {
        (self.ringing_calls).partition_point(|call| call.open.uses_reserve())
    }
}
