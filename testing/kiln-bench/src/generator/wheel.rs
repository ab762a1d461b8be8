//! A timer wheel with 1 ms buckets, for the one timer that each call sets per frame.

use std::time::Duration;

/// A longer timer fires early, at the end of the wheel, and its owner sets it again.
const BUCKET_COUNT: u64 = 64;

#[derive(Debug)]
pub(super) struct TimerWheel<T> {
    buckets: Vec<Vec<T>>,
    /// The earliest millisecond whose bucket has not fired.
    next_ms: u64,
}

impl<T> TimerWheel<T> {
    pub fn new() -> Self {
        Self {
            buckets: (0..BUCKET_COUNT).map(|_| Vec::new()).collect(),
            next_ms: 0,
        }
    }

    pub fn insert(&mut self, deadline: Duration, item: T) {
        let deadline_ms = (deadline.as_micros() as u64)
            .div_ceil(1000)
            .clamp(self.next_ms, self.next_ms + BUCKET_COUNT - 1);
        self.buckets[(deadline_ms % BUCKET_COUNT) as usize].push(item);
    }

    /// Moves the items that are due at `now` to `expired`, earliest first.
    pub fn collect_expired(&mut self, now: Duration, expired: &mut Vec<T>) {
        let end_ms = now.as_millis() as u64 + 1;
        for millisecond in self.next_ms..end_ms.min(self.next_ms + BUCKET_COUNT) {
            expired.append(&mut self.buckets[(millisecond % BUCKET_COUNT) as usize]);
        }
        self.next_ms = self.next_ms.max(end_ms);
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let mut milliseconds = self.next_ms..self.next_ms + BUCKET_COUNT;
        milliseconds
            .find(|millisecond| !self.buckets[(millisecond % BUCKET_COUNT) as usize].is_empty())
            .map(Duration::from_millis)
    }
}
