//! Follows the caller's line frame by frame: numbering, loss, silence suppression and hold.

use std::ops::Range;

use kiln_protocol::Timestamp;
use kiln_protocol::frame::CallerFrame;

use crate::timing::{FRAME_MS, to_frame_count};

/// A run of lost frames this long may hide a whole word.
pub(crate) const MIN_GAP_FRAMES: u32 = to_frame_count(200);

const FRAME_MICROS: i64 = FRAME_MS as i64 * 1000;

/// How far the frame clock may fall behind the host's in one input.
const CLOCK_DRIFT_MICROS: i64 = 100;

#[derive(Debug)]
pub(crate) struct Line {
    /// Frames in the call's log.
    pub frame_count: u32,
    /// Below this index, every loss is known.
    pub verified_frame_count: u32,
    /// Consecutive lost frames at the end of the log.
    pub lost_run_length: u32,
    pub is_on_hold: bool,
    /// The frames of the last hold.
    pub hold_frames: Range<u32>,
    /// The first frame that this owner has seen.
    first_frame: u32,
    /// When frame 0 would have arrived with the least delay seen lately.
    origin_micros: i64,
    /// A gap up to this frame may be a stall, whose time the delayed frames then count again.
    pub stall_end_frame: u32,
    pub gaps: EventRate,
    /// Noises that were taken for the caller.
    pub noises: EventRate,
    /// The log index of the last gap between sources, and a lower bound on its milliseconds.
    pub leg_gap: (u32, u32),
    /// The frames that an earlier owner logged, and a time by which the last of them had arrived.
    pub restored_end: Option<(u32, Timestamp)>,
}

impl Line {
    pub fn new(frame_count: u32, now: Timestamp) -> Self {
        let mut line = Self {
            frame_count,
            first_frame: frame_count,
            verified_frame_count: 0,
            lost_run_length: 0,
            is_on_hold: false,
            hold_frames: 0..0,
            origin_micros: 0,
            stall_end_frame: frame_count,
            gaps: EventRate::new(frame_count),
            noises: EventRate::new(frame_count),
            leg_gap: (0, 0),
            restored_end: None,
        };
        line.reset_clock(now);
        line
    }

    /// Counts a frame and returns the gap that it ends or reveals.
    #[inline]
    pub fn push_frame(&mut self, flags: u8) -> Option<Range<u32>> {
        let index = self.frame_count;
        self.frame_count += 1;
        self.is_on_hold = flags & CallerFrame::ON_HOLD != 0;
        let unverified = self.get_unverified_start()..index;
        let reveals_loss = flags & CallerFrame::REVEALS_LOSS != 0;
        if reveals_loss {
            self.stall_end_frame = self.frame_count;
        }
        let mut gap =
            (reveals_loss && unverified.len() as u32 >= MIN_GAP_FRAMES).then_some(unverified);
        if flags & CallerFrame::LOST != 0 {
            self.lost_run_length += 1;
            return gap;
        }
        let lost_run_length = std::mem::take(&mut self.lost_run_length);
        if lost_run_length >= MIN_GAP_FRAMES {
            gap.get_or_insert(index - lost_run_length..index);
        }
        let is_assumed = flags & (CallerFrame::SUPPRESSED | CallerFrame::ON_HOLD) != 0;
        if !is_assumed || reveals_loss || flags & CallerFrame::CONFIRMS_SILENCE != 0 {
            self.verified_frame_count = self.frame_count;
        }
        gap
    }

    /// Returns the first frame of the suppressed silence that no packet has confirmed.
    #[inline]
    pub fn get_unverified_start(&self) -> u32 {
        self.verified_frame_count.max(self.first_frame)
    }

    /// Returns the gap that the newest frame is part of.
    pub fn get_open_gap(&self) -> Option<Range<u32>> {
        (self.lost_run_length >= MIN_GAP_FRAMES)
            .then(|| self.frame_count - self.lost_run_length..self.frame_count)
    }

    /// Returns the milliseconds without frames that have followed a sound that ended at `end_frame`.
    pub fn get_unlogged_ms(&self, end_frame: u32) -> u32 {
        self.leg_gap.1 * u32::from(self.leg_gap.0 >= end_frame)
    }

    /// Notes that the newest frame arrived at `now`. The minimum over arrivals removes jitter.
    #[inline]
    pub fn update_clock(&mut self, now: Timestamp) {
        self.origin_micros = self
            .compute_origin(now)
            .min(self.origin_micros + CLOCK_DRIFT_MICROS);
    }

    /// Forgets earlier arrivals, because the client's clock may have stepped since.
    pub fn reset_clock(&mut self, now: Timestamp) {
        self.origin_micros = self.compute_origin(now);
    }

    #[inline]
    fn compute_origin(&self, now: Timestamp) -> i64 {
        now.as_micros() as i64 - i64::from(self.frame_count) * FRAME_MICROS
    }

    /// Estimates when the log has `frame_count` frames, in the past or the future.
    pub fn estimate_time(&self, frame_count: u32) -> Timestamp {
        Timestamp::from_micros(
            (self.origin_micros + i64::from(frame_count) * FRAME_MICROS).max(0) as u64,
        )
    }
}

/// Estimates how often something has happened in about the last minute.
#[derive(Debug)]
pub(crate) struct EventRate {
    first_frame: u32,
    /// The decayed count of events as of `last_frame`.
    event_count: f32,
    last_frame: u32,
}

fn compute_decay(frame_count: u32) -> f32 {
    (frame_count as f32 * FRAME_MS as f32 / -60_000.0).exp()
}

impl EventRate {
    fn new(first_frame: u32) -> Self {
        Self {
            first_frame,
            event_count: 0.0,
            last_frame: first_frame,
        }
    }

    pub fn add_event(&mut self, frame: u32) {
        self.event_count = self.event_count * compute_decay(frame - self.last_frame) + 1.0;
        self.last_frame = frame;
    }

    /// Returns events per minute. A short observation counts as half a minute.
    pub fn estimate_rate(&self, frame: u32) -> f32 {
        let observed_minutes = (1.0 - compute_decay(frame - self.first_frame)).max(0.5);
        self.event_count * compute_decay(frame - self.last_frame) / observed_minutes
    }
}
