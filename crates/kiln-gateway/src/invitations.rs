//! Paces the adoption of calls by the event loop's own speed, because signalling competes with it for CPU.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_client::MAX_STAMP_AGE;

/// 4,000 a second on a healthy event loop.
const MAX_COUNT_PER_ITERATION: u32 = 16;

pub(crate) struct InvitationQueue<T> {
    invitations: VecDeque<T>,
    /// How many more invitations this iteration accepts.
    remaining_count: u32,
    /// The number of consecutive iterations that were too slow to play audio reliably.
    slow_iteration_count: u32,
}

impl<T> InvitationQueue<T> {
    pub fn new() -> Self {
        Self {
            invitations: VecDeque::new(),
            remaining_count: 0,
            slow_iteration_count: 0,
        }
    }

    /// Starts an iteration, `interval` after the previous one.
    pub fn start_iteration(&mut self, interval: Duration) {
        (self.slow_iteration_count, self.remaining_count) = match interval > MAX_STAMP_AGE / 2 {
            true => (self.slow_iteration_count + 1, 0),
            false => (0, MAX_COUNT_PER_ITERATION),
        };
        if self.is_starved() {
            // The controllers repeat the invitations that are still needed.
            self.invitations.clear();
        }
    }

    /// Returns whether the event loop lacks CPU, as opposed to having paused once.
    pub fn is_starved(&self) -> bool {
        self.slow_iteration_count > 2
    }

    pub fn push(&mut self, invitation: T) {
        self.invitations.push_back(invitation);
    }

    pub fn pop(&mut self) -> Option<T> {
        self.remaining_count = self.remaining_count.checked_sub(1)?;
        self.invitations.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_accepted<const N: usize>(intervals_ms: [u64; N]) -> [usize; N] {
        let mut queue = InvitationQueue::new();
        (0..20).for_each(|invitation| queue.push(invitation));
        intervals_ms.map(|interval_ms| {
            queue.start_iteration(Duration::from_millis(interval_ms));
            std::iter::from_fn(|| queue.pop()).count()
        })
    }

    #[test]
    fn pause_delays_invitations_and_starvation_discards_them() {
        assert_eq!(count_accepted([4, 4, 4]), [16, 4, 0]);
        assert_eq!(count_accepted([300, 4, 4]), [0, 16, 4]);
        assert_eq!(count_accepted([60, 60, 60, 4]), [0; 4]);
    }
}
