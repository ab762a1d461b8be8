//! Sends the live epoch's audio ahead of time. The client paces it.
//!
//! Audio is kept until the client reports having played it, so that playout can go back after the
//! client has discarded a frame.

mod clip;
mod fence;
mod recent;

use std::collections::VecDeque;
use std::time::Duration;

use kiln_audio::detector::{Level, VoiceDetector, measure_frame_level};
use kiln_protocol::frame::AgentFrame;
use kiln_protocol::ingest::SoundThresholds;
use kiln_protocol::record::{PlayoutPosition, SegmentStarted};
use kiln_protocol::{Epoch, FRAME_DURATION, Timestamp};

pub(crate) use self::clip::Clip;
pub use self::fence::{FenceTracker, Stamp};
use self::recent::RecentSegments;
use crate::commit::DurableStep;
use crate::request::{Requester, Urgency};
use crate::timing::Wakeup;
use crate::{Context, Output};

/// Playout that is further behind than this continues from now instead of catching up in a burst.
const MAX_CATCH_UP: Duration = Duration::from_millis(45);
/// The lead for a client with only the short fence.
const SHORT_LEAD: Lead = Lead {
    min: Duration::from_millis(40),
    max: Duration::from_millis(40),
    max_unplayed_count: 25,
};
const LONG_LEAD: Lead = Lead {
    min: Duration::from_millis(400),
    max: Duration::from_millis(600),
    max_unplayed_count: 50,
};
/// Frames that are not reported as played this long after the last one was sent are sent again.
const PLAYED_TIMEOUT: Duration = Duration::from_millis(200);
/// Frames that the client has played may take this many frame times to reach the caller.
pub(crate) const LINE_DELAY_FRAMES: u32 = 2;

/// How long before their time frames are sent. Once the lead falls to `min`, a batch raises it to `max`.
struct Lead {
    min: Duration,
    max: Duration,
    /// Playout waits when this many frames are sent but not reported as played.
    max_unplayed_count: u32,
}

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
    has_long_lead: bool,
    /// The highest of `sent_levels` so far.
    peak_level: Level,
    /// When the next frame is due; while stopped, when the last one ended.
    pub next_due: Timestamp,
    epoch: Epoch,
    /// The level of each sent frame that may be unplayed, at its index modulo the length.
    sent_levels: SentLevels,
    pub clips: VecDeque<Clip>,
    /// The index after the frames that were sent since the last recall, or 0 without any.
    sent_end_index: u32,
    /// The client's clock when the audio was recalled, unless more has been sent since.
    pub stop_clock_us: Option<u64>,
    pub fence: FenceTracker,
    pub recent_segments: RecentSegments,
    /// Clauses that have started again because their audio was invalid.
    pub restart_count: u32,
    /// About when a failover interrupted the reply, until that continues. Its next clause is due
    /// from then, so it precedes the later clauses of the calls that have had no interruption.
    pub interrupted_at: Option<Timestamp>,
    /// A clause has come without word times, although the prompts may have them.
    pub has_untimed_clause: bool,
}

#[derive(Debug)]
struct SentLevels([Level; 64]);

impl Default for SentLevels {
    fn default() -> Self {
        Self([0; _])
    }
}

impl Playout {
    pub fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            ..Self::default()
        }
    }

    pub fn discard_clips(&mut self) {
        self.stop();
        self.clips.clear();
    }

    /// Starts `epoch` at index 0. The `Fence` that announces it recalls the earlier audio.
    pub fn start_epoch(&mut self, epoch: Epoch, context: &Context) {
        if self.has_queued_audio() {
            self.record_recall(context);
        }
        (self.epoch, self.next_index, self.sent_end_index) = (epoch, 0, 0);
        self.stop_clock_us = None;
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
                self.sent_levels.0[index as usize % self.sent_levels.0.len()]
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

    /// Counts the frames that have arrived and are not about to play at `now`.
    pub fn count_remaining_frames(&self, now: Timestamp) -> u32 {
        let unsent_counts = (self.clips.iter()).map(|clip| clip.count_frames_from(self.next_index));
        unsent_counts.sum::<u32>() + self.count_lead_frames(now + SHORT_LEAD.max)
    }

    /// Counts the frames of replies that have arrived and that the client has not played.
    pub fn count_unplayed_reply_frames(&self) -> u32 {
        let reply_clips = self.clips.iter().filter(|clip| clip.step_id.is_some());
        (reply_clips.map(|clip| clip.count_frames_from(self.count_played_frames()))).sum()
    }

    /// Counts the sent frames that are due after `time`.
    fn count_lead_frames(&self, time: Timestamp) -> u32 {
        (self.next_due - time).div_duration_f32(FRAME_DURATION) as u32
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
        urgency.slack += self.next_due - (context.now + SHORT_LEAD.max + FRAME_DURATION);
        let mut interrupted_at = self.interrupted_at;
        for clip in &mut self.clips {
            if let Some(time) = interrupted_at.take_if(|_| clip.step_id.is_some()) {
                (urgency.reply_due, urgency.slack) = (time, Duration::ZERO);
            }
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
    pub fn start_next_clip(
        &mut self,
        proof: Option<DurableStep>,
        now: Timestamp,
    ) -> Option<SegmentStarted> {
        let (next_index, queued_count) = (self.next_index, self.count_lead_frames(now));
        let is_sent = |clip: &Clip| clip.is_complete() && clip.count_frames_from(next_index) == 0;
        let clip = self.clips.iter_mut().find(|clip| !is_sent(clip))?;
        if clip.start_index.is_some() || clip.get_audio().is_empty() || !clip.is_authorized(proof) {
            return None;
        }
        clip.start_index = Some(next_index);
        self.interrupted_at.take_if(|_| clip.step_id.is_some());
        Some(SegmentStarted {
            epoch: self.epoch,
            first_frame_index: next_index,
            text: std::mem::take(&mut clip.text),
            word_frame_counts: clip.word_frame_counts.clone(),
            is_fixed_prompt: clip.step_id.is_none(),
            turn: clip.step_id.map(|id| id.turn),
            step: clip.step_id.map(|id| id.step),
            first_word_index: clip.step_id.map(|_| clip.first_word_index),
            queued_frame_count: (queued_count > 0).then_some(queued_count),
            waited_frame_count: (clip.first_audio_at.filter(|_| clip.first_word_index == 0))
                .map(|time| (now - time).div_duration_f64(FRAME_DURATION) as u32),
        })
    }

    pub fn stop(&mut self) {
        self.is_running = false;
    }

    /// Stops playout and recalls the frames that were sent ahead.
    pub fn pause(&mut self, context: &mut Context) {
        self.stop();
        if self.has_queued_audio() {
            context.outputs.push(Output::Pause);
            self.revoke_long_fence(context);
            self.record_recall(context);
            (self.next_index, self.sent_end_index) = (self.count_played_frames(), 0);
            self.stop_clock_us = Some(context.client_clock_us);
        }
    }

    fn record_recall(&mut self, context: &Context) {
        let stamp = context.get_stamp();
        self.fence.record_recall(stamp);
        // The caller of a frozen gateway has heard nothing since its last message.
        self.next_due = self.next_due.min(stamp.received_at);
    }

    /// Returns whether the client may have frames that it has not played.
    pub fn has_queued_audio(&self) -> bool {
        self.sent_end_index > self.count_played_frames()
    }

    /// Returns the least client clock at which the epoch may be cancelled.
    pub fn find_cancellation_clock(&self) -> Timestamp {
        (self.fence).find_cancellation_clock(self.has_queued_audio())
    }

    pub fn grant_long_fence(&mut self, detector: &VoiceDetector, context: &mut Context) {
        let message = self.fence.grant(SoundThresholds {
            start_level: detector.compute_sound_threshold(0).into(),
            continuation_level: detector.compute_sound_threshold(self.peak_level).into(),
        });
        context.outputs.extend(message.map(Output::SetFence));
    }

    pub fn revoke_long_fence(&mut self, context: &mut Context) {
        let message = (self.fence).revoke(context.get_stamp(), self.has_queued_audio());
        context.outputs.extend(message.map(Output::SetFence));
    }

    /// Runs playout, whose gate is open, if it has a frame to send. `frame_count` is the number of
    /// caller frames, each of which reports a position.
    pub fn resume(&mut self, frame_count: u32, wakeup: &mut Wakeup, context: &mut Context) {
        self.has_long_lead = context.has_long_fence;
        let unplayed_count = self.next_index.saturating_sub(self.count_played_frames());
        if unplayed_count > 0 && self.find_next_frame().is_none() {
            // The position advances by about one frame with each caller frame.
            wakeup.wake_at_frame(frame_count + unplayed_count.div_ceil(2));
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
            self.next_due - self.get_lead().min
        } else {
            Timestamp::MAX
        }
    }

    #[inline]
    fn get_lead(&self) -> &'static Lead {
        match self.has_long_lead {
            true => &LONG_LEAD,
            false => &SHORT_LEAD,
        }
    }

    #[inline]
    fn find_next_frame(&self) -> Option<&kiln_protocol::Audio> {
        if self.next_index
            >= self
                .count_played_frames()
                .saturating_add(self.get_lead().max_unplayed_count)
        {
            return None;
        }
        self.clips.iter().find_map(|clip| {
            clip.get_audio()
                .get(self.next_index.checked_sub(clip.start_index?)? as usize)
        })
    }

    /// Sends a batch whose deadline is at most `horizon`. Returns whether playout ran out of frames.
    pub fn send_frames(&mut self, horizon: Timestamp, context: &mut Context) -> bool {
        if self.next_due + MAX_CATCH_UP < context.now {
            self.next_due = context.now;
        }
        while let Some(audio) = self.find_next_frame() {
            if self.next_due > horizon + self.get_lead().max {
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
            self.sent_levels.0[self.next_index as usize % self.sent_levels.0.len()] = level;
            self.peak_level = self.peak_level.max(level);
            self.next_index += 1;
            self.sent_end_index = self.sent_end_index.max(self.next_index);
            self.stop_clock_us = None;
            self.next_due += FRAME_DURATION;
        }
        self.is_running = false;
        true
    }
}
