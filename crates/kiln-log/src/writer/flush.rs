//! Decides when a call's entries join its group's batch, and when a batch is sent.
//!
//! A run is encoded as its last frame is appended, while the call is in the cache. That also
//! spreads the load on the replicas evenly over time. While a group's window is full, whole calls
//! wait in the order of their priority, so a shortage starves the newest and delays no other.

use std::cmp::Reverse;
use std::time::Duration;

use kiln_protocol::Timestamp;

use super::group_choice::PREFERRED_GROUP_COUNT;
use super::{CallHandle, CallKey, Flush, Priority, Writer, find_call};

/// A batch without an immediate record is sent at most once in this many flush intervals.
const DEFERRED_INTERVAL_FACTOR: u64 = 2;
/// That factor grows with the groups in use, up to this. Takeovers bring calls of every group.
const MAX_DEFERRED_INTERVAL_FACTOR: u64 = 6;

impl Writer {
    /// Sets the priority of a call that this writer owns.
    pub fn set_priority(&mut self, handle: CallHandle, priority: Priority) {
        let Some(call) = self.calls.get_mut(handle.index()) else {
            return;
        };
        let Some(tail) = call.tail.as_mut().filter(|tail| tail.priority != priority) else {
            return;
        };
        tail.priority = priority;
        let group = &mut self.groups[usize::from(call.group_index)];
        group.background_count -= usize::from(call.is_background);
        call.is_background = priority == Priority::Background;
        group.background_count += usize::from(call.is_background);
        if std::mem::take(&mut tail.is_deferred) {
            self.urgent_calls.push(call.key);
        }
    }

    /// Returns whether any call waits for a group's window, other than in the background.
    pub fn is_congested(&self) -> bool {
        (self.groups.iter()).any(|group| !group.deferred_calls.is_empty())
    }

    /// Lists the log groups in which entries have waited for the window, or for a quorum, for over `max_delay`.
    pub fn list_late_groups(
        &self,
        now: Timestamp,
        max_delay: Duration,
    ) -> impl Iterator<Item = u16> {
        (self.group_indexes.iter()).filter_map(move |(&log_group, &index)| {
            let group = &self.groups[usize::from(index)];
            let window_delay = group.deferring_since.map(|time| now - time);
            (window_delay
                .unwrap_or_default()
                .max(group.compute_queue_delay(now))
                > max_delay)
                .then_some(log_group)
        })
    }

    /// Counts the background calls that wait for spare bandwidth.
    pub fn count_background_calls(&self) -> usize {
        (self.groups.iter())
            .map(|group| group.background_calls.len())
            .sum()
    }

    /// Returns when [`Self::flush_calls`] next has work.
    pub(super) fn compute_flush_deadline(&self) -> Timestamp {
        let lingering_call = self.lingering_calls.front();
        let mut deadline = lingering_call.map_or(Timestamp::MAX, |(deadline, _)| *deadline);
        if self.has_urgent_work() {
            deadline = deadline.min(self.flush_deadline);
        }
        let deferred_interval = self.compute_deferred_interval();
        (self.groups.iter())
            .filter(|group| group.batch.byte_count() > 0)
            .map(|group| group.flushed_at + deferred_interval)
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
        let deferred_interval = self.compute_deferred_interval();
        for group in &mut self.groups {
            group.deferring_since =
                (!group.deferred_calls.is_empty()).then(|| group.deferring_since.unwrap_or(now));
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
        let is_background = tail.priority == Priority::Background;
        let must_wait = is_background || group.is_congested || !group.deferred_calls.is_empty();
        if !must_wait || tail.sent_count.is_none() {
            return self.encode_call(key);
        }
        match (
            std::mem::replace(&mut tail.is_deferred, true),
            is_background,
        ) {
            (true, _) => {}
            (false, true) => group.background_calls.push_back(key),
            (false, false) => {
                (group.deferred_calls).push(Reverse((tail.priority, tail.call_id.unix_ms(), key)))
            }
        }
    }

    #[inline]
    fn encode_call(&mut self, key: CallKey) {
        let call = &mut self.calls[key.handle.index()];
        let group = &mut self.groups[usize::from(call.group_index)];
        if let Some(tail) = &mut call.tail {
            group.window.record_frames(|| tail.count_unsent_frames());
            tail.encode_unsent(key, &mut group.batch, self.now);
        }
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
            while let Some(key) = self.poll_waiting_call(group_index) {
                self.encode_call(key);
                let group = &mut self.groups[group_index];
                group.is_batch_urgent = true;
                group.update_congestion(&self.outbox, now);
            }
        }
    }

    /// Removes the waiting call of the highest priority, if the group's window has room for it.
    fn poll_waiting_call(&mut self, group_index: usize) -> Option<CallKey> {
        let group = &mut self.groups[group_index];
        while !group.is_congested {
            let (priority, key) = match group.deferred_calls.pop() {
                Some(Reverse((priority, _, key))) => (priority, key),
                None => (Priority::Background, group.background_calls.pop_front()?),
            };
            // An entry is stale if its call has been released or has changed its priority.
            let Some(tail) = (find_call(&mut self.calls, key).and_then(|call| call.tail.as_mut()))
                .filter(|tail| tail.is_deferred && tail.priority == priority)
            else {
                continue;
            };
            if priority == Priority::Background
                && !group.window.take_background_bytes(tail.pending_bytes())
            {
                group.background_calls.push_front(key);
                break;
            }
            tail.is_deferred = false;
            return Some(key);
        }
        None
    }

    fn has_urgent_work(&self) -> bool {
        !self.urgent_calls.is_empty()
            || !self.due_reads.is_empty()
            || !self.read_window.waiting_calls.is_empty()
            || self
                .groups
                .iter()
                .any(|group| !group.deferred_calls.is_empty() || !group.background_calls.is_empty())
    }

    fn compute_deferred_interval(&self) -> Duration {
        let used_groups = self.groups.iter().filter(|group| group.call_count > 0);
        let factor =
            DEFERRED_INTERVAL_FACTOR * used_groups.count() as u64 / PREFERRED_GROUP_COUNT as u64;
        let factor = factor.clamp(DEFERRED_INTERVAL_FACTOR, MAX_DEFERRED_INTERVAL_FACTOR);
        Duration::from_millis(self.settings.flush_interval_ms * factor)
    }
}
