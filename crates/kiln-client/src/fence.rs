//! The last fence: how old a stamp may be when an agent frame plays.

use std::time::Duration;

use kiln_audio::detector::measure_sound_level;
use kiln_protocol::Timestamp;
use kiln_protocol::frame::{CallerFrame, LONG_FENCE_AGE, SHORT_FENCE_AGE};
use kiln_protocol::ingest::SoundThresholds;

use crate::gaps::GapCause;

/// The short fence applies once the caller's input has been unread for this long. So no frame
/// plays under the long fence over 80 ms after the clock of the next `Uplink`, which a full batch
/// backdates by up to 20 ms. A lower value turns inaudible pauses of the client into stutter.
const MAX_UNREAD_DURATION: Duration = Duration::from_millis(60);
/// The controller has paused the audio once it has handled this much speech.
const DETECTION_DURATION: Duration = Duration::from_millis(60);

/// One call's stamp, and what decides between the two fence ages.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Fence {
    stamp: Timestamp,
    /// Present while the controller grants the long fence.
    thresholds: Option<SoundThresholds>,
    /// When the last caller frame arrived that was flagged for audio that starts.
    start_flagged_at: Timestamp,
    /// The same for audio that continues.
    continuation_flagged_at: Timestamp,
    /// When the caller's latest sound began.
    onset_at: Timestamp,
    /// When its last frame arrived.
    sound_at: Timestamp,
    /// When delayed caller frames last arrived. They can hold more speech than the short fence allows for.
    backlog_at: Timestamp,
    /// When the client last played audio of its own. Only a later stamp shows that the controller knows.
    pub(crate) interrupted_at: Option<Timestamp>,
}

impl Fence {
    /// Records that the controller had handled the input up to `stamp`, and had not recalled the queued audio.
    #[inline]
    pub fn renew_stamp(&mut self, stamp: Timestamp) {
        self.stamp = self.stamp.max(stamp);
    }

    /// Grants the long fence, or with `None` revokes it.
    pub fn set_thresholds(&mut self, thresholds: Option<SoundThresholds>) {
        self.thresholds = thresholds;
    }

    /// Records that delayed caller frames arrived at `received_at`.
    pub(crate) fn record_backlog(&mut self, received_at: Timestamp) {
        self.backlog_at = received_at;
    }

    /// Flags `frame` if it has a key, a gap, a hold or a sound that may stop the agent's audio.
    #[inline]
    pub fn record_caller_frame(&mut self, frame: &CallerFrame) {
        let received_at = Timestamp::from_micros(frame.client_clock_us);
        let Some(thresholds) = self.thresholds else {
            // The controller may grant the long fence before it has received this frame.
            self.start_flagged_at = self.start_flagged_at.max(received_at);
            self.continuation_flagged_at = self.continuation_flagged_at.max(received_at);
            return;
        };
        let level = match frame.keypad != 0 || frame.has_flag(CallerFrame::ON_HOLD) {
            true => u32::MAX,
            false => measure_sound_level(&frame.audio).into(),
        };
        // A loss may hide the start of her speech, but stops no audio that is playing.
        let has_loss = frame.has_flag(CallerFrame::LOST | CallerFrame::REVEALS_LOSS);
        if has_loss || level >= thresholds.start_level {
            self.start_flagged_at = self.start_flagged_at.max(received_at);
        }
        if level >= thresholds.start_level && received_at > self.sound_at {
            if received_at - self.sound_at > DETECTION_DURATION {
                self.onset_at = received_at;
            }
            self.sound_at = received_at;
        }
        if level >= thresholds.continuation_level {
            self.continuation_flagged_at = self.continuation_flagged_at.max(received_at);
        }
    }

    /// Returns whether the frames after the stamp may be speech that the controller could not yet
    /// detect. Its detection and the short fence together would allow a start 140 ms into it.
    #[inline]
    fn may_hide_speech(&self) -> bool {
        self.stamp < self.backlog_at
            || self.stamp <= self.sound_at.min(self.onset_at + DETECTION_DURATION)
    }

    /// Returns why [`Self::allows_frame`] holds audio that continues.
    pub(crate) fn explain_hold(&self, now: Timestamp) -> GapCause {
        if self.thresholds.is_none() || self.continuation_flagged_at >= self.stamp {
            GapCause::Sound
        } else if now - self.stamp > LONG_FENCE_AGE {
            GapCause::Stamp
        } else {
            GapCause::Input
        }
    }

    /// Returns whether a frame may play at `now`, with the caller's input read up to `input_read_at`.
    #[inline]
    pub(crate) fn allows_frame(
        &self,
        now: Timestamp,
        input_read_at: Timestamp,
        is_start: bool,
    ) -> bool {
        if is_start && Some(self.stamp) <= self.interrupted_at {
            return false;
        }
        let flagged_at = match is_start {
            true => self.start_flagged_at,
            false => self.continuation_flagged_at,
        };
        let is_long = self.thresholds.is_some()
            && flagged_at < self.stamp
            && now - input_read_at <= MAX_UNREAD_DURATION;
        let max_age = match is_long {
            true => LONG_FENCE_AGE,
            false if is_start && self.may_hide_speech() => return false,
            false => SHORT_FENCE_AGE,
        };
        now - self.stamp <= max_age
    }
}
