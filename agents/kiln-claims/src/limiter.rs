//! Shares the claims system's concurrency limit among requests, by priority.
//!
//! A request that has been sent cannot be preempted, so background requests leave a reserve.
//! `journal/background-actions.md` has the measurements.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use kiln_agent::ConcurrencyLimit;
use tokio::sync::oneshot;

use crate::api::Operation;
use crate::tools::lock_mutex;

/// In descending order. No caller waits for the last two, which are background requests.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    Payout,
    Lookup,
    Notification,
    Note,
}

impl Priority {
    const ALL: [Self; 4] = [Self::Payout, Self::Lookup, Self::Notification, Self::Note];

    fn is_background(self) -> bool {
        self >= Self::Notification
    }
}

impl From<Operation> for Priority {
    fn from(operation: Operation) -> Self {
        match operation {
            Operation::PayOffer => Self::Payout,
            Operation::LookUpPolicy | Operation::OpenClaim | Operation::LookUpClaim => Self::Lookup,
            Operation::NotifyCaller | Operation::FileReport | Operation::SetFields => {
                Self::Notification
            }
            Operation::AddNote => Self::Note,
        }
    }
}

/// A semaphore with one queue for each [`Priority`]. A clone shares its permits.
#[derive(Clone)]
pub(crate) struct Limiter(Arc<Mutex<State>>);

struct State {
    limit: ConcurrencyLimit,
    used_count: usize,
    background_count: usize,
    payout_count: usize,
    queues: [VecDeque<oneshot::Sender<Permit>>; Priority::ALL.len()],
}

/// Allows one request until it is dropped.
pub(crate) struct Permit {
    limiter: Limiter,
    priority: Priority,
}

impl State {
    /// Takes a permit for the first waiter that may start.
    fn pop_waiter(&mut self) -> Option<(oneshot::Sender<Permit>, Priority)> {
        let permit_count = usize::from(self.limit.get());
        // A few background requests may use the reserve, so that a steady load cannot starve them.
        let is_background_starved = self.background_count < permit_count.div_ceil(8);
        // Nor may a backlog of payouts, as after an outage, starve the lookups that callers wait for.
        let mut priorities = Priority::ALL;
        if 2 * self.payout_count >= permit_count {
            priorities.swap(Priority::Payout as usize, Priority::Lookup as usize);
        }
        for priority in priorities {
            let reserved_count = match priority.is_background() {
                false => 0,
                true if is_background_starved => usize::from(permit_count > 1),
                true => permit_count.div_ceil(4),
            };
            if self.used_count + reserved_count >= permit_count {
                return None;
            }
            let queue = &mut self.queues[priority as usize];
            if let Some(waiter) =
                std::iter::from_fn(|| queue.pop_front()).find(|waiter| !waiter.is_closed())
            {
                self.used_count += 1;
                self.limit.report_in_flight(self.used_count as u32);
                self.background_count += usize::from(priority.is_background());
                self.payout_count += usize::from(priority == Priority::Payout);
                return Some((waiter, priority));
            }
        }
        None
    }
}

impl Limiter {
    pub(crate) fn new(limit: ConcurrencyLimit) -> Self {
        limit.report_in_flight(0);
        Self(Arc::new(Mutex::new(State {
            limit,
            used_count: 0,
            background_count: 0,
            payout_count: 0,
            queues: Default::default(),
        })))
    }

    pub(crate) fn has_one_permit(&self) -> bool {
        lock_mutex(&self.0).limit.get() == 1
    }

    /// Joins the queue of `priority` at once. Dropping the receiver leaves it.
    pub(crate) fn acquire_permit(&self, priority: Priority) -> oneshot::Receiver<Permit> {
        let (sender, receiver) = oneshot::channel();
        {
            let queue = &mut lock_mutex(&self.0).queues[priority as usize];
            // Waiters time out in order, so this bounds a queue that gets no permit.
            while queue.pop_front_if(|waiter| waiter.is_closed()).is_some() {}
            queue.push_back(sender);
        }
        self.grant_permits();
        receiver
    }

    fn grant_permits(&self) {
        // A permit that cannot be delivered is dropped, so the lock must not be held meanwhile.
        for (waiter, priority) in std::iter::from_fn(|| lock_mutex(&self.0).pop_waiter()) {
            let limiter = self.clone();
            drop(waiter.send(Permit { limiter, priority }));
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = lock_mutex(&self.limiter.0);
        state.used_count -= 1;
        state.limit.report_in_flight(state.used_count as u32);
        state.background_count -= usize::from(self.priority.is_background());
        state.payout_count -= usize::from(self.priority == Priority::Payout);
        drop(state);
        self.limiter.grant_permits();
    }
}

#[cfg(test)]
mod tests {
    use super::Priority::{Lookup, Note, Notification, Payout};
    use super::*;

    fn build_limit(permit_count: u16) -> ConcurrencyLimit {
        std::num::NonZeroU16::new(permit_count).unwrap().into()
    }

    #[test]
    fn lowered_limit_grants_no_permit_until_enough_requests_have_ended() {
        let limit = build_limit(3);
        let mut lookups = request_permits(&Limiter::new(limit.clone()), Lookup, 5);
        limit.set(std::num::NonZeroU16::MIN);
        for expected_count in [2, 1, 1] {
            lookups.remove(0);
            assert_eq!(count_granted(&lookups), expected_count);
            assert_eq!(limit.count_held_slots() as usize, expected_count);
        }
    }

    fn request_permits(
        limiter: &Limiter,
        priority: Priority,
        count: usize,
    ) -> Vec<oneshot::Receiver<Permit>> {
        (0..count)
            .map(|_| limiter.acquire_permit(priority))
            .collect()
    }

    fn count_granted(waiters: &[oneshot::Receiver<Permit>]) -> usize {
        waiters.iter().filter(|waiter| !waiter.is_empty()).count()
    }

    #[test]
    fn backlog_of_notes_leaves_a_reserve_and_shrinks_under_load_without_stopping() {
        let limiter = Limiter::new(build_limit(16));
        let mut notes = request_permits(&limiter, Note, 100);
        let mut lookups = request_permits(&limiter, Lookup, 4);
        assert_eq!((count_granted(&notes), count_granted(&lookups)), (12, 4));
        for _ in 0..9 {
            notes.remove(0);
            lookups.push(limiter.acquire_permit(Lookup));
            assert_eq!(count_granted(&lookups), lookups.len());
        }
        while !notes.is_empty() {
            assert!(!notes.remove(0).is_empty());
            assert!(count_granted(&notes) <= 2);
        }
    }

    #[test]
    fn permits_go_by_priority_and_skip_cancelled_waiters() {
        let limiter = Limiter::new(build_limit(1));
        let holder = limiter.acquire_permit(Note);
        let cancelled = limiter.acquire_permit(Payout);
        let priorities = [Note, Notification, Lookup, Payout];
        let mut waiters = Vec::from(priorities.map(|priority| limiter.acquire_permit(priority)));
        drop((cancelled, holder));
        while let Some(waiter) = waiters.pop() {
            assert!(!waiter.is_empty());
            assert_eq!(count_granted(&waiters), 0);
        }
    }

    #[test]
    fn backlog_of_payouts_leaves_half_the_permits_to_waiting_lookups() {
        let limiter = Limiter::new(build_limit(4));
        let mut payouts = Vec::from_iter((0..20).map(|_| limiter.acquire_permit(Payout)));
        let mut lookups = [(); 3].map(|()| limiter.acquire_permit(Lookup));
        payouts.drain(..3);
        let permits = lookups.each_mut().map(|lookup| lookup.try_recv());
        assert_eq!(permits.each_ref().map(Result::is_ok), [true, true, false]);
    }
}
