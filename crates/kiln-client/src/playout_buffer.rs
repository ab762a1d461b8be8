//! Paces the agent frames that controllers send ahead of time, so that a short stall is inaudible.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_protocol::frame::AgentFrame;
use kiln_protocol::{Epoch, FRAME_DURATION, Timestamp};

use crate::{CallHandle, MAX_STAMP_AGE};

/// No frame is held beyond this age of its own stamp, because a reply's last stamp is not renewed.
const MAX_BUFFERED_AGE: Duration = Duration::from_millis(68);
const TICK_US: u64 = 4_000;
/// The timer wheel spans more than [`MAX_BUFFERED_AGE`].
const SLOT_COUNT: u64 = 20;

/// A call's newest run of consecutive frames.
#[derive(Clone, Copy, Default)]
struct FrameRun {
    /// Queued frames with another serial number are discarded.
    serial: u32,
    next_position: Option<(Epoch, u32)>,
    last_due_at: Timestamp,
    newest_stamp_us: u64,
}

pub(crate) struct QueuedFrame {
    pub call: CallHandle,
    pub connection_index: usize,
    pub frame: AgentFrame,
    run_serial: u32,
}

/// A timer wheel of the frames of all calls.
#[derive(Default)]
pub(crate) struct PlayoutBuffer {
    /// By call index.
    runs: Vec<FrameRun>,
    slots: [VecDeque<QueuedFrame>; SLOT_COUNT as usize],
    /// No frame is due at an earlier tick.
    next_tick: u64,
    frame_count: usize,
}

impl PlayoutBuffer {
    /// Queues `frame` for one frame period after its predecessor, or for `now` if it has none.
    #[inline]
    pub fn push_frame(
        &mut self,
        now: Timestamp,
        call: CallHandle,
        connection_index: usize,
        frame: &AgentFrame,
    ) {
        if self.runs.len() <= call.index() {
            self.runs.resize(call.index() + 1, FrameRun::default());
        }
        if self.runs[call.index()].next_position != Some((frame.epoch, frame.index)) {
            self.discard_frames(call);
        }
        let run = &mut self.runs[call.index()];
        let stamped_at = Timestamp::from_micros(frame.stamp_us).min(now);
        run.last_due_at = (run.last_due_at + FRAME_DURATION)
            .min(stamped_at + MAX_BUFFERED_AGE)
            .max(run.last_due_at.max(now));
        run.next_position = Some((frame.epoch, frame.index.wrapping_add(1)));
        run.newest_stamp_us = frame.stamp_us;
        if self.frame_count == 0 {
            self.next_tick = now.as_micros() / TICK_US;
        }
        let tick = (run.last_due_at.as_micros() / TICK_US)
            .clamp(self.next_tick, self.next_tick + SLOT_COUNT - 1);
        self.frame_count += 1;
        self.slots[(tick % SLOT_COUNT) as usize].push_back(QueuedFrame {
            call,
            connection_index,
            frame: *frame,
            run_serial: run.serial,
        });
    }

    /// Returns whether a frame of `call` is queued, or played so recently that no gap is audible yet.
    pub fn is_playing(&self, now: Timestamp, call: CallHandle) -> bool {
        (self.runs.get(call.index())).is_some_and(|run| now < run.last_due_at + MAX_STAMP_AGE)
    }

    /// Discards the queued frames of `call`.
    pub fn discard_frames(&mut self, call: CallHandle) {
        if let Some(run) = self.runs.get_mut(call.index()) {
            *run = FrameRun {
                serial: run.serial.wrapping_add(1),
                ..Default::default()
            };
        }
    }

    /// Removes a frame that is due. It gets the newest stamp of its run, because the controller
    /// had neither cancelled nor paused the epoch when it sent that later frame.
    #[inline]
    pub fn pop_due_frame(&mut self, now: Timestamp) -> Option<QueuedFrame> {
        while self.frame_count > 0 {
            match self.slots[(self.next_tick % SLOT_COUNT) as usize].pop_front() {
                Some(mut queued) => {
                    self.frame_count -= 1;
                    let run = &self.runs[queued.call.index()];
                    if queued.run_serial == run.serial {
                        queued.frame.stamp_us = run.newest_stamp_us;
                        return Some(queued);
                    }
                }
                None if self.next_tick < now.as_micros() / TICK_US => self.next_tick += 1,
                None => break,
            }
        }
        None
    }

    /// Iterates over the calls of the current tick's frames.
    #[inline]
    pub fn iter_next_calls(&self) -> impl Iterator<Item = CallHandle> + Clone {
        let slot = &self.slots[(self.next_tick % SLOT_COUNT) as usize];
        slot.iter().map(|queued| queued.call)
    }

    /// Returns when the next frame is due.
    pub fn get_deadline(&self) -> Timestamp {
        (self.next_tick..self.next_tick + SLOT_COUNT)
            .find(|tick| !self.slots[(tick % SLOT_COUNT) as usize].is_empty())
            .map_or(Timestamp::MAX, |tick| {
                Timestamp::from_micros(tick * TICK_US)
            })
    }
}
