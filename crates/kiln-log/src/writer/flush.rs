//! Decides when a call's entries join its group's batch, and when a batch is sent.
//!
//! A run is encoded as its last frame is appended, while the call is in the cache. That also
//! spreads the load on the replicas evenly over time.

use std::time::Duration;

use kiln_protocol::Timestamp;

use super::{CallKey, Flush, Writer, find_call};

/// A batch without an immediate record is sent at most once in this many flush intervals.
const DEFERRED_INTERVAL_FACTOR: u64 = 2;

impl Writer {
    /// Returns when [`Self::flush_calls`] next has work.
    pub(super) fn compute_flush_deadline(&self) -> Timestamp {
        let lingering_call = self.lingering_calls.front();
        let mut deadline = lingering_call.map_or(Timestamp::MAX, |(deadline, _)| *deadline);
        if self.has_urgent_work() {
            deadline = deadline.min(self.flush_deadline);
        }
        let groups = self
            .groups
            .iter()
            .filter(|group| group.batch.byte_count() > 0);
        groups
            .map(|group| group.flushed_at + self.get_deferred_interval())
            .fold(deadline, Timestamp::min)
    }

    pub(super) fn flush_calls(&mut self, now: Timestamp) {
        let is_urgent_flush = now >= self.flush_deadline && self.has_urgent_work();
        if is_urgent_flush {
            self.flush_deadline = now + Duration::from_millis(self.settings.flush_interval_ms);
            self.encode_urgent_calls(now);
        }
        // An entry whose call has been sent since is dropped early, so that it causes no wake-up.
        while let Some(&(deadline, key)) = self.lingering_calls.front() {
            if self.linger_deadlines[key.handle.index()] == deadline {
                if now < deadline {
                    break;
                }
                self.encode_or_defer_call(key, Flush::Deferred);
            }
            self.lingering_calls.pop_front();
        }
        let deferred_interval = self.get_deferred_interval();
        for group in &mut self.groups {
            if group.batch.byte_count() > 0
                && (group.is_batch_urgent || now >= group.flushed_at + deferred_interval)
            {
                group.flush_batch(&mut self.outbox, now);
            }
        }
        // After the batches, so that a replica has the start of the term when it gets the read.
        if is_urgent_flush {
            self.send_due_reads(now);
        }
    }

    /// Adds the call's unsent entries to the batch, unless they must wait for a congested group.
    #[inline]
    pub(super) fn encode_or_defer_call(&mut self, key: CallKey, flush: Flush) {
        let Some(call) = find_call(&mut self.calls, key) else {
            return;
        };
        self.linger_deadlines[key.handle.index()] = Timestamp::MAX;
        let group = &mut self.groups[usize::from(call.group_index)];
        // The urgent entries may already be in the batch.
        group.is_batch_urgent |= flush == Flush::Immediate;
        let Some(tail) = call.tail.as_mut().filter(|tail| tail.has_unsent_entries()) else {
            return;
        };
        let must_wait =
            group.is_congested || (flush == Flush::Deferred && !group.deferred_calls.is_empty());
        if must_wait && tail.sent_count.is_some() {
            if !std::mem::replace(&mut tail.is_deferred, true) {
                group.deferred_calls.push_back(key);
            }
            return;
        }
        tail.encode_unsent(key, &mut group.batch, self.now);
        if group.batch.is_full() {
            group.flush_batch(&mut self.outbox, self.now);
        }
    }

    fn encode_urgent_calls(&mut self, now: Timestamp) {
        for group in &mut self.groups {
            group.update_congestion(&self.outbox, now);
        }
        for key in std::mem::take(&mut self.urgent_calls) {
            self.encode_or_defer_call(key, Flush::Immediate);
        }
        for group_index in 0..self.groups.len() {
            while !self.groups[group_index].is_congested
                && let Some(key) = self.groups[group_index].deferred_calls.pop_front()
            {
                if let Some(tail) =
                    find_call(&mut self.calls, key).and_then(|call| call.tail.as_mut())
                {
                    tail.is_deferred = false;
                    self.encode_or_defer_call(key, Flush::Immediate);
                }
            }
        }
    }

    fn has_urgent_work(&self) -> bool {
        !self.urgent_calls.is_empty()
            || !self.due_reads.is_empty()
            || !self.read_window.waiting_calls.is_empty()
            || self
                .groups
                .iter()
                .any(|group| !group.deferred_calls.is_empty())
    }

    fn get_deferred_interval(&self) -> Duration {
        Duration::from_millis(self.settings.flush_interval_ms * DEFERRED_INTERVAL_FACTOR)
    }
}
