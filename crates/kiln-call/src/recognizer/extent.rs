//! Decides which frames belong to an utterance's sound.

use kiln_audio::detector::{Activity, Level, VoiceDetector};

use crate::timing::to_frame_count;

/// Weak and masked frames extend a sound by at most this many, so that noise cannot prolong speech.
const MAX_TAIL_FRAMES: u32 = to_frame_count(240);
/// The weakest sounds of speech are 30 dB below its peaks.
const SPEECH_RANGE: u8 = 60;
/// Speech fades. A sound that falls by 9 dB from near its peak into the noise has stopped.
const MIN_ABRUPT_DROP: u8 = 18;
const PEAK_RANGE: u8 = 8;
/// Speech that fades into loud noise is assumed to continue for this long.
const MASKED_FRAMES: u8 = to_frame_count(120) as u8;

#[derive(Debug, Default)]
pub(crate) struct SoundExtent {
    frames_since_strong: u32,
    pub peak_level: Level,
    previous_level: Level,
    was_audible: bool,
    masked_frame_count: u8,
    has_prominent_frame: bool,
    /// A frame of sound was louder than the agent's echo can be.
    pub exceeds_echo: bool,
}

impl SoundExtent {
    /// Adds the next frame, and returns whether it is part of the sound.
    #[inline]
    pub fn push_frame(
        &mut self,
        activity: Activity,
        detector: &VoiceDetector,
        follows_sound: bool,
    ) -> bool {
        self.has_prominent_frame |= activity == Activity::Prominent;
        if !detector.may_be_echo() {
            self.exceeds_echo |= activity >= Activity::Sound;
            self.peak_level = self.peak_level.max(detector.get_level());
        }
        let level = detector.get_level().min(self.peak_level);
        let previous_level = std::mem::replace(&mut self.previous_level, level);
        let was_audible = std::mem::replace(&mut self.was_audible, activity != Activity::Silence);
        let is_strong = activity >= Activity::Strong
            || (activity == Activity::Sound && !self.has_prominent_frame);
        self.frames_since_strong = if is_strong {
            0
        } else {
            self.frames_since_strong + 1
        };
        if activity <= Activity::Faint
            && self.peak_level - previous_level <= PEAK_RANGE
            && previous_level.saturating_sub(level) >= MIN_ABRUPT_DROP
        {
            (self.frames_since_strong, self.masked_frame_count) = (MAX_TAIL_FRAMES + 1, 0);
        }
        let is_in_range = self.peak_level - level <= SPEECH_RANGE;
        // One faint frame in a pause is a fluctuation of the noise.
        let is_audible =
            activity == Activity::Sound || (activity == Activity::Faint && was_audible);
        if is_strong || (is_audible && is_in_range && self.frames_since_strong <= MAX_TAIL_FRAMES) {
            // An echo may hide strong frames, so it does not use up the tail.
            self.masked_frame_count = match detector.has_echo() {
                true => MASKED_FRAMES,
                false => MASKED_FRAMES.min((MAX_TAIL_FRAMES - self.frames_since_strong) as u8),
            };
            return true;
        }
        let is_masked = follows_sound && is_in_range && self.masked_frame_count > 0;
        self.masked_frame_count -= u8::from(is_masked);
        is_masked
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn noise_after_speech_extends_it_by_at_most_the_tail() {
        for (activity, expected) in [
            (Activity::Silence, MASKED_FRAMES.into()),
            (Activity::Faint, MAX_TAIL_FRAMES),
            (Activity::Sound, MAX_TAIL_FRAMES),
        ] {
            let (mut extent, detector) = (SoundExtent::default(), VoiceDetector::default());
            extent.push_frame(Activity::Prominent, &detector, false);
            let tail = (0..50).take_while(|_| extent.push_frame(activity, &detector, true));
            assert_eq!(tail.count() as u32, expected, "{activity:?}");
        }
    }
}
