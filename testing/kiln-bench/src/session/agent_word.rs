//! Buffers the agent frames that continue one word, as their arrival times alone.

use std::time::Duration;

use kiln_models::script::AgentWordFrame;
use kiln_protocol::{Epoch, Timestamp};

const MAX_FRAME_COUNT: u8 = 32;

/// An agent frame at the platform's edge.
#[derive(Clone, Copy, Default)]
pub(super) struct ReceivedFrame {
    pub time: Timestamp,
    pub word: AgentWordFrame,
    /// The frame's epoch and its index in the epoch, if the protocol carries them.
    pub position: Option<(Epoch, u32)>,
}

#[derive(Default)]
#[repr(C)]
pub(super) struct AgentWord {
    /// The frame that precedes the buffered ones.
    first: ReceivedFrame,
    pushed_count: u8,
    polled_count: u8,
    max_count: u8,
    /// Each frame's arrival time after `first`.
    delays_us: [u32; MAX_FRAME_COUNT as usize],
}

impl AgentWord {
    /// Starts to accept the frames that follow `frame` in its word. The buffer must be empty.
    pub fn open_after(&mut self, frame: &ReceivedFrame) {
        (self.first, self.pushed_count, self.polled_count) = (*frame, 0, 0);
        self.max_count = (frame.word.frame_count - frame.word.position - 1).min(MAX_FRAME_COUNT);
    }

    /// Accepts no more frames.
    pub fn close(&mut self) {
        self.max_count = 0;
    }

    #[inline]
    pub fn is_open(&self) -> bool {
        self.pushed_count < self.max_count
    }

    /// Buffers `frame` if it is the next one of the word in every field.
    #[inline]
    pub fn try_push(&mut self, frame: &ReceivedFrame) -> bool {
        if !self.is_open() {
            return false;
        }
        self.delays_us[usize::from(self.pushed_count)] = frame
            .time
            .as_micros()
            .wrapping_sub(self.first.time.as_micros())
            as u32;
        let expected = self.build_frame(self.pushed_count);
        let is_next = (frame.time, frame.position, &frame.word)
            == (expected.time, expected.position, &expected.word);
        self.pushed_count += u8::from(is_next);
        is_next
    }

    /// Returns the oldest buffered frame if it arrived by `time`.
    #[inline]
    pub fn poll_frame(&mut self, time: Timestamp) -> Option<ReceivedFrame> {
        let index = self.polled_count;
        (index < self.pushed_count && self.get_arrival_time(index) <= time).then(|| {
            self.polled_count += 1;
            self.build_frame(index)
        })
    }

    #[inline]
    fn get_arrival_time(&self, index: u8) -> Timestamp {
        self.first.time + Duration::from_micros(self.delays_us[usize::from(index)].into())
    }

    #[inline]
    fn build_frame(&self, index: u8) -> ReceivedFrame {
        let ReceivedFrame { word, position, .. } = self.first;
        let distance = u32::from(index) + 1;
        ReceivedFrame {
            time: self.get_arrival_time(index),
            word: AgentWordFrame {
                position: word.position + index + 1,
                frame_index: word.frame_index.wrapping_add(distance),
                ..word
            },
            position: position.map(|(epoch, index)| (epoch, index.wrapping_add(distance))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_exact_continuation_is_buffered() {
        let build_frame = |index: u8| ReceivedFrame {
            time: Timestamp::from_millis(100 + 21 * u64::from(index)),
            word: AgentWordFrame {
                text: "paid".into(),
                position: index,
                frame_count: 2,
                frame_index: index.into(),
                ..Default::default()
            },
            position: Some((Epoch::new(1, 1), index.into())),
        };
        let mut word = AgentWord::default();
        word.open_after(&build_frame(0));
        let changes: [fn(&mut ReceivedFrame); 5] = [
            |frame| frame.word.text = "unpaid".into(),
            |frame| frame.word.frame_index += 1,
            |frame| frame.word.attempt += 1,
            |frame| frame.position = Some((Epoch::new(1, 2), 1)),
            |frame| frame.time = Timestamp::ZERO,
        ];
        for change in changes {
            let mut frame = build_frame(1);
            change(&mut frame);
            assert!(!word.try_push(&frame));
        }
        assert!(word.try_push(&build_frame(1)));
        assert!(!word.try_push(&build_frame(2)));
        assert!(word.poll_frame(Timestamp::from_millis(120)).is_none());
        assert_eq!(
            word.poll_frame(Timestamp::from_millis(121)).unwrap().word,
            build_frame(1).word
        );
    }
}
