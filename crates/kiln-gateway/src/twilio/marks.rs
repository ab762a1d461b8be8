//! Follows Twilio's playout by its marks. Only a mark's echo shows that the audio before it has played.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_protocol::{FRAME_DURATION, Timestamp};

/// The pause in the agent's audio after which a mark is sent.
const MARK_DELAY: Duration = Duration::from_millis(60);
/// The most audio that one mark covers.
const MARK_INTERVAL: Duration = Duration::from_millis(200);
/// Bounds the marks of a peer that echoes none.
const MAX_PENDING_COUNT: usize = 64;

struct PendingMark {
    sent_at: Timestamp,
    /// When the first frame since the previous mark was sent, if there is one.
    first_frame_at: Option<Timestamp>,
}

#[derive(Default)]
pub(super) struct Marks {
    /// When the first and the last frame since the last mark were sent.
    unmarked_frames: Option<(Timestamp, Timestamp)>,
    /// Marks are numbered from 1, so the first of these has the number `echoed_count + 1`.
    pending: VecDeque<PendingMark>,
    echoed_count: usize,
    last_sent_at: Timestamp,
}

impl Marks {
    pub fn record_frame(&mut self, now: Timestamp) {
        self.unmarked_frames.get_or_insert((now, now)).1 = now;
    }

    /// Returns when the next mark is due. Without audio, that is `probe_delay` after both `received_at` and the last mark.
    pub fn get_due_time(&self, received_at: Timestamp, probe_delay: Duration) -> Timestamp {
        match self.unmarked_frames {
            _ if self.pending.len() >= MAX_PENDING_COUNT => Timestamp::MAX,
            Some((first_at, last_at)) => (first_at + MARK_INTERVAL).min(last_at + MARK_DELAY),
            None => received_at.max(self.last_sent_at) + probe_delay,
        }
    }

    /// Returns whether a frame at `now` is the last of the audio that the next mark may cover.
    pub fn is_interval_ending(&self, now: Timestamp) -> bool {
        self.pending.len() < MAX_PENDING_COUNT
            && (self.unmarked_frames).is_some_and(|(first_at, _)| {
                now + FRAME_DURATION * 3 / 2 >= first_at + MARK_INTERVAL
            })
    }

    /// Returns the number of the mark that is sent at `now`.
    pub fn add_mark(&mut self, now: Timestamp) -> usize {
        self.last_sent_at = now;
        self.pending.push_back(PendingMark {
            sent_at: now,
            first_frame_at: self.unmarked_frames.take().map(|(first_at, _)| first_at),
        });
        self.echoed_count + self.pending.len()
    }

    /// Confirms the marks up to `number`. Returns when that one was sent, if it was pending.
    pub fn handle_echo(&mut self, number: usize) -> Option<Timestamp> {
        let index = number.checked_sub(self.echoed_count + 1)?;
        let sent_at = self.pending.get(index)?.sent_at;
        self.pending.drain(..=index);
        self.echoed_count = number;
        Some(sent_at)
    }

    /// Returns when the oldest frame was sent that Twilio has yet to play.
    pub fn find_unplayed_frame(&self) -> Option<Timestamp> {
        (self.pending.iter().find_map(|mark| mark.first_frame_at))
            .or(self.unmarked_frames.map(|(first_at, _)| first_at))
    }

    pub fn has_echo(&self) -> bool {
        self.echoed_count > 0
    }

    /// Returns when the oldest pending mark was sent, if the peer is known to echo marks.
    pub fn find_awaited_mark(&self) -> Option<Timestamp> {
        (self.pending.front().filter(|_| self.has_echo())).map(|mark| mark.sent_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mark_follows_every_tenth_frame_before_its_timer_is_due() {
        let (mut marks, mut marked_indexes) = (Marks::default(), Vec::new());
        for index in 0..30 {
            let now = Timestamp::from_millis(1000 + 20 * index + index % 3 * 2);
            assert!(marks.get_due_time(now, Duration::from_secs(1)) > now);
            let is_last = marks.is_interval_ending(now);
            marks.record_frame(now);
            if is_last {
                marks.add_mark(now);
                marked_indexes.push(index);
            }
        }
        assert_eq!(marked_indexes, [9, 19, 29]);
    }
}
