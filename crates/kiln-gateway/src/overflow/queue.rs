//! The callers who wait at this gateway, and their turns to ask for admission.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::capacity::SharedCapacity;

/// The time since which a caller has waited, and a number that makes it unique.
type Position = (u64, u64);

#[derive(Default)]
pub(super) struct WaitingQueue(Mutex<State>);

#[derive(Default)]
struct State {
    entry_count: u64,
    waiters: BTreeMap<Position, Waiter>,
    /// Each [`Turn`] holds a reference.
    turns: Arc<()>,
    /// The request times of the callbacks that hold a slot each, in order.
    callback_times: Vec<u64>,
}

struct Waiter {
    is_callback: bool,
    sender: oneshot::Sender<Turn>,
}

/// Allows one request for admission, and counts as a used slot until it is dropped.
pub(crate) struct Turn(#[expect(dead_code, reason = "only its reference count is read")] Arc<()>);

struct Registration<'a>(&'a WaitingQueue, Position);

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.0.lock().waiters.remove(&self.1);
    }
}

impl WaitingQueue {
    /// Waits behind the callers who have waited since before `since_unix_ms`. Dropping the future leaves the queue.
    pub async fn wait_for_turn(&self, since_unix_ms: u64, is_callback: bool) -> Turn {
        let (sender, turn) = oneshot::channel();
        let _registration = {
            let mut state = self.0.lock();
            state.entry_count += 1;
            let position = (since_unix_ms, state.entry_count);
            state.waiters.insert(
                position,
                Waiter {
                    is_callback,
                    sender,
                },
            );
            Registration(self, position)
        };
        turn.await.expect("the queue outlives the registration")
    }

    pub fn count_waiters(&self) -> usize {
        self.0.lock().waiters.len()
    }

    pub fn set_callback_times(&self, request_times: Vec<u64>) {
        self.0.lock().callback_times = request_times;
    }

    /// Gives this gateway's share of the free slots to its oldest callers.
    pub fn grant_turns(&self, capacity: &SharedCapacity, gateway_count: u32) {
        let state = &mut *self.0.lock();
        let free_count =
            capacity.free_count.load(Relaxed) * u32::from(capacity.has_room.load(Relaxed));
        while let Some(entry) = state.waiters.first_entry() {
            let held_count = match entry.get().is_callback {
                true => 0,
                false => {
                    (state.callback_times).partition_point(|time| *time < entry.key().0) as u32
                }
            };
            let share = free_count
                .saturating_sub(held_count)
                .div_ceil(gateway_count);
            if Arc::strong_count(&state.turns) > share as usize {
                break;
            }
            _ = entry.remove().sender.send(Turn(state.turns.clone()));
        }
        // The other gateways' queues are about as long.
        let slot_count = (state.waiters.len() as u32).saturating_mul(gateway_count);
        capacity.queue_slot_count.store(slot_count, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;
    use std::task::{Context, Poll, Waker};

    use super::*;

    fn poll_turn(future: Pin<&mut impl Future<Output = Turn>>) -> Option<Turn> {
        match future.poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(turn) => Some(turn),
            Poll::Pending => None,
        }
    }

    #[test]
    fn oldest_callers_get_the_slots_that_no_older_callback_holds() {
        let (queue, capacity) = (WaitingQueue::default(), SharedCapacity::default());
        let mut waiters =
            [30, 10, 5, 40].map(|since_ms| Some(Box::pin(queue.wait_for_turn(since_ms, false))));
        let mut turns = Vec::new();
        capacity.has_room.store(true, Relaxed);
        capacity.callback_slot_count.store(5, Relaxed);
        queue.set_callback_times(vec![20, 21, 22, 23, 35]);
        for (free_count, expected_indexes, expected_held_count) in [
            (0, &[][..], 5),
            (2, &[2], 11),
            (2, &[], 11),
            (4, &[1], 9),
            (8, &[], 9),
            (9, &[0], 7),
        ] {
            capacity.free_count.store(free_count, Relaxed);
            queue.grant_turns(&capacity, 2);
            let mut actual_indexes = Vec::new();
            for (index, waiter) in waiters.iter_mut().enumerate() {
                if let Some(turn) = waiter
                    .as_mut()
                    .and_then(|future| poll_turn(future.as_mut()))
                {
                    *waiter = None;
                    turns.push(turn);
                    actual_indexes.push(index);
                }
            }
            assert_eq!(
                (&actual_indexes[..], capacity.count_held_slots()),
                (expected_indexes, expected_held_count)
            );
        }
        drop(waiters);
        assert_eq!(queue.count_waiters(), 0);
    }
}
