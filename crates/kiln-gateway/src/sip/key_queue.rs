//! Puts the keys of a dialog's `INFO` requests in CSeq order.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// How long keys wait for a request that they overtook. It covers a retransmission after T1 (500 ms).
const REORDER_TIMEOUT: Duration = Duration::from_millis(700);

#[derive(Default)]
pub(super) struct KeyQueue {
    /// The CSeq of the last request that was released. Unknown at an adopter.
    last_sequence: Option<u32>,
    /// Each request that follows a missing CSeq, with its key if it has one.
    waiting: BTreeMap<u32, Option<u8>>,
    /// When to call [`Self::handle_timeout`].
    pub deadline: Option<Instant>,
    /// The carrier skips CSeq numbers, as RFC 3261 allows, so a wait would only delay its keys.
    skips_sequences: bool,
}

impl KeyQueue {
    pub fn new(last_sequence: u32) -> Self {
        Self {
            last_sequence: Some(last_sequence),
            ..Self::default()
        }
    }

    /// Returns whether later requests are waiting for the one with `sequence`.
    pub fn is_awaited(&self, sequence: u32) -> bool {
        Some(sequence) > self.last_sequence
            && (self.waiting.range(sequence..).next()).is_some_and(|(next, _)| *next != sequence)
    }

    /// Records a request of any method, and returns the keys that are now in order.
    pub fn push_request(&mut self, now: Instant, sequence: u32, key: Option<u8>) -> Vec<u8> {
        let last_sequence = self.last_sequence.get_or_insert(sequence.saturating_sub(1));
        if sequence <= *last_sequence {
            self.skips_sequences &= sequence == *last_sequence;
            return Vec::from_iter(key);
        }
        self.waiting.entry(sequence).or_insert(key);
        let mut keys = Vec::new();
        while let Some(entry) = self.waiting.first_entry()
            && (self.skips_sequences || *entry.key() - 1 == *last_sequence)
        {
            *last_sequence = *entry.key();
            keys.extend(entry.remove());
        }
        self.deadline =
            (!self.waiting.is_empty()).then(|| self.deadline.unwrap_or(now + REORDER_TIMEOUT));
        keys
    }

    pub fn handle_timeout(&mut self) -> Vec<u8> {
        self.skips_sequences = true;
        self.flush_keys()
    }

    /// Stops waiting, and returns the keys that waited.
    pub fn flush_keys(&mut self) -> Vec<u8> {
        self.deadline = None;
        self.last_sequence = self
            .last_sequence
            .max(self.waiting.keys().next_back().copied());
        std::mem::take(&mut self.waiting)
            .into_values()
            .flatten()
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_wait_for_an_overtaken_request() {
        let (mut queue, now) = (KeyQueue::new(1), Instant::now());
        assert_eq!(queue.push_request(now, 2, Some(b'1')), b"1");
        assert_eq!(queue.push_request(now, 4, None), b"");
        assert_eq!(queue.push_request(now, 5, Some(b'3')), b"");
        assert_eq!(
            [2, 3, 4, 6].map(|sequence| queue.is_awaited(sequence)),
            [false, true, false, false]
        );
        assert_eq!(queue.deadline, Some(now + REORDER_TIMEOUT));
        assert_eq!(queue.push_request(now, 3, Some(b'2')), b"23");
        assert_eq!(queue.deadline, None);
    }

    #[test]
    fn skipped_sequence_delays_keys_once_until_a_request_is_overtaken() {
        let (mut queue, now) = (KeyQueue::default(), Instant::now());
        assert_eq!(queue.push_request(now, 10, Some(b'1')), b"1");
        assert_eq!(queue.push_request(now, 20, Some(b'2')), b"");
        assert_eq!(queue.handle_timeout(), b"2");
        assert_eq!(queue.push_request(now, 30, Some(b'3')), b"3");
        assert!(!queue.is_awaited(29));
        queue.push_request(now, 29, None);
        assert_eq!(queue.push_request(now, u32::MAX, Some(b'4')), b"");
        assert_eq!(queue.flush_keys(), b"4");
    }
}
