//! Conversions between frames and time, wake-up conditions and backoff.

use std::time::Duration;

use kiln_protocol::Timestamp;

pub(crate) const FRAME_MS: u32 = kiln_audio::FRAME_MS;

pub(crate) const fn to_duration(milliseconds: u32) -> Duration {
    Duration::from_millis(milliseconds as u64)
}

pub(crate) const fn to_frame_count(milliseconds: u32) -> u32 {
    milliseconds.div_ceil(FRAME_MS)
}

/// Returns the delay before a stage request is sent again: none after the first failure, then
/// doubling from 50 ms to 800 ms.
pub(crate) fn compute_stage_backoff(failure_count: u32) -> Duration {
    match failure_count {
        0 | 1 => Duration::ZERO,
        _ => to_duration(50 << (failure_count - 2).min(4)),
    }
}

/// Consecutive failures of a stage request, and when to send it again.
#[derive(Debug, Default)]
pub(crate) struct Backoff {
    pub failure_count: u32,
    pub retry_at: Timestamp,
}

impl Backoff {
    pub fn record_failure(&mut self, now: Timestamp) {
        self.failure_count += 1;
        self.retry_at = now + compute_stage_backoff(self.failure_count);
    }
}

/// The earliest time and frame count at which a call has something to decide.
///
/// Each test that fails registers its own threshold, so no timer is set or cancelled separately.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Wakeup {
    pub time: Timestamp,
    pub frame_count: u32,
}

impl Wakeup {
    pub const NEVER: Self = Self {
        time: Timestamp::MAX,
        frame_count: u32::MAX,
    };

    /// Returns whether `now` has reached `deadline`; if not, wakes the call then.
    pub fn has_passed(&mut self, deadline: Timestamp, now: Timestamp) -> bool {
        if now < deadline {
            self.wake_at(deadline);
        }
        now >= deadline
    }

    /// Returns whether `frame_count` has reached `threshold`; if not, wakes the call then.
    pub fn has_reached(&mut self, threshold: u32, frame_count: u32) -> bool {
        if frame_count < threshold {
            self.wake_at_frame(threshold);
        }
        frame_count >= threshold
    }

    pub fn wake_at(&mut self, time: Timestamp) {
        self.time = self.time.min(time);
    }

    pub fn wake_at_frame(&mut self, frame_count: u32) {
        self.frame_count = self.frame_count.min(frame_count);
    }
}
