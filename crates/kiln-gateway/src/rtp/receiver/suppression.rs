//! Learns how a source suppresses silence.
//!
//! The marker bit starts a talkspurt, but a relay that renumbers packets also sets it after an upstream loss.

use super::MAX_HANGOVER_SAMPLE_COUNT;

/// A source that has paused before has stopped suppressing silence after this many quiet samples (3 s).
const MAX_QUIET_SAMPLE_COUNT: u32 = 24_000;
/// A talkspurt that ends with this many quiet samples (60 ms) has a hangover.
const MIN_HANGOVER_SAMPLE_COUNT: u32 = 480;
/// A shorter jump (1 s) without comfort noise is no evidence of suppression, because it may be a loss.
pub(super) const MIN_PAUSE_SAMPLE_COUNT: i32 = 8000;

#[derive(Default)]
pub(super) struct SuppressionHistory {
    /// The source has sent a long silence, and has not paused since.
    pub sends_silence: bool,
    pub has_paused: bool,
    pub has_sent_long_silence: bool,
    /// The last talkspurt with speech went on after that speech.
    has_hangover: bool,
    has_speech_since_pause: bool,
    /// Comfort noise has ended a talkspurt.
    pub has_announced_pause: bool,
    pub has_unannounced_pause: bool,
}

impl SuppressionHistory {
    /// `quiet_sample_count` is the length of the quiet audio that the stream now ends with.
    pub fn record_audio(&mut self, quiet_sample_count: u32) {
        let limit = if self.has_paused {
            MAX_QUIET_SAMPLE_COUNT
        } else {
            MAX_HANGOVER_SAMPLE_COUNT
        };
        self.sends_silence |= quiet_sample_count >= limit;
        self.has_sent_long_silence |= quiet_sample_count >= MAX_QUIET_SAMPLE_COUNT;
        self.has_speech_since_pause |= quiet_sample_count == 0;
    }

    /// Records a pause that follows `quiet_sample_count` quiet samples.
    pub fn record_pause(&mut self, quiet_sample_count: u32) {
        (self.has_paused, self.sends_silence) = (true, false);
        if std::mem::take(&mut self.has_speech_since_pause) {
            self.has_hangover = quiet_sample_count >= MIN_HANGOVER_SAMPLE_COUNT;
        }
    }

    /// Returns whether the source has sent more silence than any hangover, and has never paused.
    pub fn sends_all_silence(&self) -> bool {
        self.has_sent_long_silence && !self.has_paused
    }

    /// Returns whether the source starts each pause with comfort noise, so that a stop without it is a stall.
    pub fn announces_pauses(&self) -> bool {
        self.has_announced_pause && !self.has_unannounced_pause
    }

    /// Returns whether a pause at this point would be like the source's earlier ones.
    pub fn is_pause_plausible(&self, is_in_speech: bool) -> bool {
        !(self.sends_silence || is_in_speech && self.has_hangover)
    }
}
