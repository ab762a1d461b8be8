//! Paces the live epoch's audio at one frame per 20 ms.
//!
//! Audio is kept until the client reports having played it, so that playout can go back after the
//! client's fence drops a frame.

mod clip;
mod recent;

use std::collections::VecDeque;
use std::time::Duration;

use kiln_audio::detector::{Level, measure_frame_level};
use kiln_protocol::frame::AgentFrame;
use kiln_protocol::record::{PlayoutPosition, SegmentStarted};
use kiln_protocol::{Epoch, FRAME_DURATION, Timestamp};

pub(crate) use self::clip::Clip;
use self::recent::RecentSegments;
use crate::commit::DurableStep;
use crate::request::{Requester, Urgency};
use crate::timing::Wakeup;
use crate::{Context, Output};

/// Playout that is further behind than this continues from now instead of catching up in a burst.
const MAX_CATCH_UP: Duration = Duration::from_millis(45);
/// Frames are sent this long before they are due. The client paces them.
const SEND_LEAD: Duration = Duration::from_millis(40);
/// Playout waits when this many frames are sent but not reported as played.
const MAX_UNPLAYED_FRAMES: u32 = 25;
/// Frames that are not reported as played this long after the last one was sent are sent again.
const PLAYED_TIMEOUT: Duration = Duration::from_millis(200);
/// Frames that the client has played may take this many frame times to reach the caller.
pub(crate) const LINE_DELAY_FRAMES: u32 = 2;

/// The fields that each frame touches come first.
#[derive(Debug, Default)]
#[repr(C)]
pub(crate) struct Playout {
    /// The client's newest position.
    pub played: PlayoutPosition,
    /// The caller frame that last moved `played`.
    played_at_frame: u32,
    next_index: u32,
    /// The gate is open and the frame at `next_index` is available.
    is_running: bool,
    /// When the next frame is due; while stopped, when the last one ended.
    pub next_due: Timestamp,
    epoch: Epoch,
    pub clips: VecDeque<Clip>,
    /// The level of each sent frame that may be unplayed, at its index modulo the length.
    sent_levels: [Level; 32],
    pub recent_segments: RecentSegments,
    /// Clauses that have started again because their audio was invalid.
    pub restart_count: u32,
}

impl Playout {
    /// Discards all audio and starts `epoch` at index 0.
    pub fn reset(&mut self, epoch: Epoch) {
        self.epoch = epoch;
        self.next_index = 0;
        self.is_running = false;
        self.clips.clear();
    }

    /// Notes the position that caller frame `frame_index` carries.
    #[inline]
    pub fn update_position(&mut self, played: PlayoutPosition, frame_index: u32) {
        if (played.epoch, played.frame_count) > (self.played.epoch, self.played.frame_count)
            && played.epoch <= self.epoch
        {
            self.played = played;
            self.played_at_frame = frame_index;
        }
    }

    /// Counts the caller frames from the last one that reported playout to `frame_index`.
    #[inline]
    pub fn count_frames_since_playout(&self, frame_index: u32) -> u32 {
        frame_index.saturating_sub(self.played_at_frame)
    }

    /// Returns the level of the audio that was playing during caller frame `frame_index`, or 0.
    #[inline]
    pub fn get_played_level(&self, frame_index: u32) -> Level {
        // With jitter, consecutive caller frames may report the same position.
        match self.played.frame_count.checked_sub(1) {
            Some(index) if self.count_frames_since_playout(frame_index) <= 1 => {
                self.sent_levels[index as usize % self.sent_levels.len()]
            }
            _ => 0,
        }
    }

    /// Returns what had surely reached the caller when caller frame `frame_index` began.
    pub fn estimate_heard_position(&self, frame_index: u32) -> PlayoutPosition {
        let in_transit = (self.played_at_frame + 1 + LINE_DELAY_FRAMES).saturating_sub(frame_index);
        PlayoutPosition {
            epoch: self.played.epoch,
            frame_count: self.played.frame_count.saturating_sub(in_transit),
        }
    }

    #[inline]
    fn count_played_frames(&self) -> u32 {
        if self.played.epoch == self.epoch {
            self.played.frame_count
        } else {
            0
        }
    }

    /// Continues from `index`, or from the client's position if that is later.
    pub fn rewind(&mut self, index: u32, context: &mut Context) {
        let index = index.max(self.count_played_frames());
        if index < self.next_index {
            self.next_index = index;
            self.next_due = self.next_due.min(context.now);
            context.metrics.rewinds += 1;
        }
    }

    /// Queues a fixed prompt ahead of the clips that have not started.
    pub fn insert_prompt(&mut self, clip: Clip) {
        let index = self
            .clips
            .partition_point(|clip| clip.start_index.is_some());
        self.clips.insert(index, clip);
    }

    /// Counts the frames that have arrived and are not sent yet.
    pub fn count_unsent_frames(&self) -> u32 {
        self.clips
            .iter()
            .map(|clip| clip.count_frames_from(self.next_index))
            .sum()
    }

    /// Returns whether there is audio that the client has not played and that may pass the gate.
    pub fn has_playable_audio(&self, proof: Option<DurableStep>) -> bool {
        let played_count = self.count_played_frames();
        let mut clips = self.clips.iter();
        clips
            .find(|clip| !clip.is_complete() || clip.count_frames_from(played_count) > 0)
            .is_some_and(|clip| {
                clip.is_authorized(proof) && clip.count_frames_from(played_count) > 0
            })
    }

    /// Sends, promotes or times out the `tts` request of each clip.
    pub fn drive_synthesis(
        &mut self,
        mut urgency: Urgency,
        requester: &mut Requester,
        wakeup: &mut Wakeup,
        context: &mut Context,
    ) {
        for clip in &mut self.clips {
            clip.drive_synthesis(urgency, requester, wakeup, context);
            urgency.reply_due = Timestamp::MAX;
            urgency.slack += FRAME_DURATION * clip.count_frames_from(self.next_index);
        }
    }

    /// Drops the clips that the client has played in full.
    pub fn remove_played_clips(&mut self) {
        let played_count = self.count_played_frames();
        self.next_index = self.next_index.max(played_count);
        while let Some(clip) = self.clips.front().filter(|clip| clip.is_complete()) {
            let length = clip.get_audio().len() as u32;
            match clip.start_index {
                Some(start) if start + length <= played_count => {}
                None if length == 0 => {}
                _ => break,
            }
            self.clips.pop_front();
        }
        // After a rewind, the client may report that it has played everything.
        self.is_running &= self.find_next_frame().is_some();
    }

    /// Passes the next clip through the gate, if the clips before it are sent in full and it has
    /// audio. A reply's clip needs the `proof` that its step is durable.
    pub fn start_next_clip(&mut self, proof: Option<DurableStep>) -> Option<SegmentStarted> {
        let next_index = self.next_index;
        let is_sent = |clip: &Clip| clip.is_complete() && clip.count_frames_from(next_index) == 0;
        let clip = self.clips.iter_mut().find(|clip| !is_sent(clip))?;
        if clip.start_index.is_some() || clip.get_audio().is_empty() || !clip.is_authorized(proof) {
            return None;
        }
        clip.start_index = Some(next_index);
        Some(SegmentStarted {
            epoch: self.epoch,
            first_frame_index: next_index,
            text: std::mem::take(&mut clip.text),
            word_frame_counts: clip.word_frame_counts.clone(),
            is_fixed_prompt: clip.step_id.is_none(),
            turn: clip.step_id.map(|id| id.turn),
            step: clip.step_id.map(|id| id.step),
            first_word_index: clip.step_id.map(|_| clip.first_word_index),
            queued_frame_count: None,
        })
    }

    pub fn stop(&mut self) {
        self.is_running = false;
    }

    /// Stops playout and recalls the frames that were sent ahead.
    pub fn pause(&mut self, context: &mut Context) {
        self.stop();
        if self.next_due > context.now + FRAME_DURATION
            && self.next_index > self.count_played_frames()
        {
            self.next_index = self.count_played_frames();
            self.next_due = context.now;
            context.outputs.push(Output::Pause);
        }
    }

    /// Runs playout, whose gate is open, if it has a frame to send. `frame_count` is the number of
    /// caller frames, each of which reports a position.
    pub fn resume(&mut self, frame_count: u32, wakeup: &mut Wakeup, context: &mut Context) {
        if self.find_next_frame().is_none() && self.next_index > self.count_played_frames() {
            wakeup.wake_at_frame(frame_count + 1);
            if wakeup.has_passed(self.next_due + PLAYED_TIMEOUT, context.now) {
                self.rewind(0, context);
            }
        }
        let was_running = self.is_running;
        self.is_running = self.find_next_frame().is_some();
        if self.is_running && !was_running {
            self.next_due = self.next_due.max(context.now);
        }
    }

    #[inline]
    pub fn is_running(&self) -> bool {
        self.is_running
    }

    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        if self.is_running {
            self.next_due - SEND_LEAD
        } else {
            Timestamp::MAX
        }
    }

    #[inline]
    fn find_next_frame(&self) -> Option<&kiln_protocol::Audio> {
        if self.next_index
            >= self
                .count_played_frames()
                .saturating_add(MAX_UNPLAYED_FRAMES)
        {
            return None;
        }
        self.clips.iter().find_map(|clip| {
            clip.get_audio()
                .get(self.next_index.checked_sub(clip.start_index?)? as usize)
        })
    }

    #[inline]
    pub fn prefetch_next_frame(&self) {
        if self.is_running
            && let Some(audio) = self.find_next_frame()
        {
            kiln_protocol::prefetch_bytes(audio, audio.len());
        }
    }

    /// Sends the frames that are due by `horizon`. Returns whether playout ran out of frames.
    #[inline]
    pub fn send_due_frames(&mut self, horizon: Timestamp, context: &mut Context) -> bool {
        if self.get_deadline() > horizon {
            return false;
        }
        if self.next_due + MAX_CATCH_UP < context.now {
            self.next_due = context.now;
        }
        while let Some(audio) = self.find_next_frame() {
            if self.next_due > horizon + SEND_LEAD {
                return false;
            }
            let level = measure_frame_level(audio);
            context.frames.push(AgentFrame {
                stream: context.stream,
                epoch: self.epoch,
                index: self.next_index,
                stamp_us: context.client_clock_us,
                audio: *audio,
            });
            self.sent_levels[self.next_index as usize % self.sent_levels.len()] = level;
            self.next_index += 1;
            self.next_due += FRAME_DURATION;
        }
        self.is_running = false;
        true
    }
}
