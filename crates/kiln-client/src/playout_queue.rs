//! One call's agent frames, which play in order, 20 ms apart and only through the fence.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_protocol::frame::AgentFrame;
use kiln_protocol::ingest::Rewind;
use kiln_protocol::{Audio, Epoch, FRAME_DURATION, Timestamp};

use crate::fence::Fence;

/// After a longer gap, a frame is a start. A frame that is this late is not caught up.
const MAX_GAP: Duration = Duration::from_millis(60);
/// Caller frames are overdue once the newest is older than this. They may hold her speech.
const MAX_INPUT_AGE: Duration = Duration::from_millis(60);
/// After this long without a caller frame the input has stopped, and audio may start without it.
const INPUT_TIMEOUT: Duration = Duration::from_secs(1);
/// This many caller frames that arrive together were delayed.
const MIN_BACKLOG_FRAME_COUNT: u32 = 3;
/// Controllers send at most 50 unplayed frames.
const MAX_FRAME_COUNT: usize = 128;

/// The playout position, and the frames of the live epoch that follow it.
// The fields that each caller frame uses come first.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
#[repr(C)]
pub struct PlayoutQueue {
    pub(crate) played_epoch: Epoch,
    pub(crate) played_frame_count: u32,
    /// When the newest caller frame arrived.
    input_at: Option<Timestamp>,
    /// When the caller's speech was last reported as withheld, unless a frame has followed.
    withheld_at: Option<Timestamp>,
    /// The caller frames that arrived together with that one, itself included.
    burst_frame_count: u32,
    live_epoch: Epoch,
    frames: VecDeque<Audio>,
    /// Decides whether the next frame may play.
    pub fence: Fence,
    played_at: Timestamp,
    due_at: Timestamp,
    /// The last rewind since a frame played. Frames that were in flight behind a dropped one do not repeat it.
    requested_rewind: Option<Rewind>,
}

impl PlayoutQueue {
    /// Returns whether no frame is queued.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Returns when the next frame is due.
    #[inline]
    pub fn get_due_time(&self) -> Timestamp {
        self.due_at
    }

    /// Makes the next frame due no earlier than `time`.
    #[inline]
    pub(crate) fn defer_playout(&mut self, time: Timestamp) {
        self.due_at = self.due_at.max(time);
    }

    /// Returns when the last frame played.
    pub fn get_played_time(&self) -> Timestamp {
        self.played_at
    }

    /// Records the arrival of a caller frame.
    #[inline]
    pub(crate) fn record_input(&mut self, received_at: Timestamp) {
        let previous_at = self.input_at.replace(received_at);
        self.withheld_at = None;
        self.burst_frame_count = match previous_at {
            Some(time) if received_at - time < FRAME_DURATION / 2 => {
                self.burst_frame_count.saturating_add(1)
            }
            _ => 1,
        };
        if self.burst_frame_count >= MIN_BACKLOG_FRAME_COUNT {
            self.fence.record_backlog(received_at);
        }
    }

    pub(crate) fn mark_input_overdue(&mut self, now: Timestamp) {
        self.withheld_at = Some(now);
    }

    /// Returns whether the next frame would start audio while caller frames are overdue. After a
    /// pause of a virtual machine or of the network, they arrive later than the timer fires.
    #[inline]
    pub(crate) fn is_start_awaiting_input(&self, now: Timestamp) -> bool {
        (self
            .withheld_at
            .map(|time| time - MAX_INPUT_AGE)
            .or(self.input_at))
        .is_some_and(|time| (MAX_INPUT_AGE..INPUT_TIMEOUT).contains(&(now - time)))
            && self.is_start(now)
    }

    #[inline]
    pub(crate) fn is_start(&self, now: Timestamp) -> bool {
        self.count_played_frames() == 0 || now - self.played_at > MAX_GAP
    }

    /// Returns whether a frame is queued, or played so recently that no gap is audible yet.
    pub(crate) fn is_playing(&self, now: Timestamp) -> bool {
        !self.is_empty() || now - self.played_at < MAX_GAP
    }

    /// Returns whether the live epoch waits for a frame that was dropped.
    pub(crate) fn is_rewinding(&self) -> bool {
        (self.requested_rewind).is_some_and(|rewind| rewind.epoch == self.live_epoch)
    }

    /// Raises the lowest live epoch. Returns whether that cancelled the epoch that played last.
    pub fn raise_epoch(&mut self, epoch: Epoch) -> bool {
        if epoch <= self.live_epoch {
            return false;
        }
        let was_playing = self.count_played_frames() > 0;
        self.live_epoch = epoch;
        self.discard_frames();
        was_playing
    }

    /// Discards the queued frames, and frees their memory.
    pub fn discard_frames(&mut self) {
        self.frames = VecDeque::new();
    }

    /// Forgets the frames, the fence and the rewind of a previous controller.
    pub fn reset_controller(&mut self) {
        self.discard_frames();
        (self.fence, self.requested_rewind) = (Fence::default(), None);
    }

    /// Queues `frame` if it is the next one of the live epoch. Returns the request to send after a hole.
    #[inline]
    pub fn push_frame(&mut self, frame: &AgentFrame) -> Option<Rewind> {
        self.raise_epoch(frame.epoch);
        let rewind = self.find_next_arrival();
        let next_index = rewind.next_index;
        if { frame.epoch } < rewind.epoch {
            return None;
        }
        if frame.index > next_index {
            return (self.requested_rewind.replace(rewind) != Some(rewind)).then_some(rewind);
        }
        (self.fence).renew_stamp(Timestamp::from_micros(frame.stamp_us));
        if frame.index == next_index && self.frames.len() < MAX_FRAME_COUNT {
            self.frames.push_back(frame.audio);
        }
        None
    }

    /// Discards the queued frames, and returns the request for them.
    pub(crate) fn rewind_frames(&mut self) -> Rewind {
        self.discard_frames();
        *self.requested_rewind.insert(self.find_next_arrival())
    }

    /// Records that other audio plays at `now`. Returns the report of that.
    pub(crate) fn interrupt_epoch(&mut self, now: Timestamp) -> Rewind {
        self.fence.interrupted_at = Some(now);
        self.discard_frames();
        Rewind {
            is_interrupted: Some(true),
            ..self.find_next_arrival()
        }
    }

    /// Removes the next frame and counts it as played at `now`, if the fence allows that with the
    /// caller's input read up to `input_read_at`. Returns its epoch, index and audio.
    #[inline]
    pub fn pop_frame(
        &mut self,
        now: Timestamp,
        input_read_at: Timestamp,
    ) -> Option<(Epoch, u32, Audio)> {
        let index = self.count_played_frames();
        if !(self.fence).allows_frame(now, input_read_at, self.is_start(now)) {
            return None;
        }
        let audio = self.frames.pop_front()?;
        if self.frames.is_empty() {
            self.discard_frames();
        }
        if now - self.due_at >= MAX_GAP {
            self.due_at = now;
        }
        self.due_at += FRAME_DURATION;
        (self.played_epoch, self.played_frame_count) = (self.live_epoch, index + 1);
        (self.played_at, self.requested_rewind) = (now, None);
        Some((self.live_epoch, index, audio))
    }

    /// Prefetches the audio of the next frame.
    #[inline]
    pub(crate) fn prefetch_next_frame(&self) {
        if let Some(audio) = self.frames.front() {
            kiln_protocol::prefetch_bytes(audio, audio.len());
        }
    }

    #[inline]
    fn count_played_frames(&self) -> u32 {
        self.played_frame_count * u32::from(self.played_epoch == self.live_epoch)
    }

    #[inline]
    fn find_next_arrival(&self) -> Rewind {
        Rewind {
            epoch: self.live_epoch,
            next_index: self.count_played_frames() + self.frames.len() as u32,
            is_interrupted: None,
        }
    }
}
