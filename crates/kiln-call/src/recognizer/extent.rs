//! Decides which frames belong to an utterance's sound.

use kiln_audio::detector::{Activity, Level};

use crate::timing::to_frame_count;

/// Weaker frames extend a sound by at most this many, so that background noise cannot prolong speech.
const MAX_TAIL_FRAMES: u32 = to_frame_count(240);
/// The weakest sounds of speech are 30 dB below its peaks.
const SPEECH_RANGE: u8 = 60;
/// A sound whose last frame is under 6 dB above the noise has faded into it.
const MAX_FADED_RANGE: u8 = 12;
/// Speech that fades into loud noise is assumed to continue for this long.
const MASKED_FRAMES: u8 = to_frame_count(120) as u8;

#[derive(Debug, Default)]
pub(crate) struct SoundExtent {
    frames_since_strong: u32,
    pub peak_level: Level,
    /// The level of the last frame if it was not silence.
    audible_level: Option<Level>,
    masked_frame_count: u8,
    has_prominent_frame: bool,
}

impl SoundExtent {
    /// Adds the next frame, and returns whether it is part of the sound.
    #[inline]
    pub fn push_frame(&mut self, activity: Activity, level: Level, follows_sound: bool) -> bool {
        self.has_prominent_frame |= activity == Activity::Prominent;
        let is_strong = activity >= Activity::Strong
            || (activity == Activity::Sound && !self.has_prominent_frame);
        self.frames_since_strong = if is_strong {
            0
        } else {
            self.frames_since_strong + 1
        };
        self.peak_level = self.peak_level.max(level);
        let previous_level = std::mem::replace(
            &mut self.audible_level,
            (activity != Activity::Silence).then_some(level),
        );
        let is_in_range = self.peak_level - level <= SPEECH_RANGE;
        let is_tail = is_in_range && self.frames_since_strong <= MAX_TAIL_FRAMES;
        // One faint frame in a pause is a fluctuation of the noise.
        if is_strong
            || (is_tail
                && (activity == Activity::Sound
                    || (activity == Activity::Faint && previous_level.is_some())))
        {
            self.masked_frame_count = MASKED_FRAMES;
            return true;
        }
        let has_faded =
            previous_level.is_none_or(|previous| previous.saturating_sub(level) < MAX_FADED_RANGE);
        let is_masked = follows_sound && is_in_range && has_faded && self.masked_frame_count > 0;
        self.masked_frame_count -= u8::from(is_masked);
        is_masked
    }
}
