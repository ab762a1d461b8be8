//! A timer wheel of the calls that have agent frames queued.

use std::collections::VecDeque;

use kiln_protocol::Timestamp;

use crate::CallHandle;

/// A frame plays up to this early.
const TICK_US: u64 = 4_000;
/// The wheel spans more than a frame period. A later call is polled early, and scheduled again.
const SLOT_COUNT: u64 = 16;

/// Returns the start of the tick after that of `now`. A frame is due if its time is earlier.
#[inline]
pub(crate) fn compute_next_tick(now: Timestamp) -> Timestamp {
    Timestamp::from_micros((now.as_micros() / TICK_US + 1) * TICK_US)
}

#[derive(Default)]
pub(crate) struct PlayoutTimer {
    slots: [VecDeque<CallHandle>; SLOT_COUNT as usize],
    /// No call is due at an earlier tick.
    next_tick: u64,
    call_count: usize,
}

impl PlayoutTimer {
    #[inline]
    pub fn schedule_call(&mut self, now: Timestamp, call: CallHandle, due_at: Timestamp) {
        if self.call_count == 0 {
            self.next_tick = now.as_micros() / TICK_US;
        }
        let tick =
            (due_at.as_micros() / TICK_US).clamp(self.next_tick, self.next_tick + SLOT_COUNT - 1);
        self.call_count += 1;
        self.slots[(tick % SLOT_COUNT) as usize].push_back(call);
    }

    #[inline]
    pub fn pop_due_call(&mut self, now: Timestamp) -> Option<CallHandle> {
        while self.call_count > 0 {
            match self.slots[(self.next_tick % SLOT_COUNT) as usize].pop_front() {
                Some(call) => {
                    self.call_count -= 1;
                    return Some(call);
                }
                None if self.next_tick < now.as_micros() / TICK_US => self.next_tick += 1,
                None => break,
            }
        }
        None
    }

    /// Iterates over the calls of the current tick.
    #[inline]
    pub fn iter_next_calls(&self) -> impl Iterator<Item = CallHandle> + Clone {
        self.slots[(self.next_tick % SLOT_COUNT) as usize]
            .iter()
            .copied()
    }

    /// Returns when the next call is due.
    pub fn get_deadline(&self) -> Timestamp {
        (self.next_tick..self.next_tick + SLOT_COUNT)
            .find(|tick| !self.slots[(tick % SLOT_COUNT) as usize].is_empty())
            .map_or(Timestamp::MAX, |tick| {
                Timestamp::from_micros(tick * TICK_US)
            })
    }
}
