//! Voice activity detection that adapts to a call's noise, echo and speech level.
//!
//! `journal/voice-detection.md` has the measurements behind the thresholds.

mod echo;
mod noise;
mod spectrum;

use self::echo::EchoModel;
use self::noise::NoiseFloor;
use self::spectrum::{
    BAND_COUNT, is_voiced, level_from_dbfs, level_from_power, measure_band_powers, power_from_level,
};
pub use self::spectrum::{Level, measure_frame_level};
use crate::Frame;

/// Signal-to-noise ratios from which a frame has each [`Activity`].
const FAINT_RATIO: f32 = 1.5;
const SOUND_RATIO: f32 = 4.0;
const MIN_SOUND_LEVEL: Level = level_from_dbfs(-54);
/// A frame this loud is prominent at once, unless it is an echo.
const LOUD_LEVEL: Level = level_from_dbfs(-20);
/// [`SOUND_RATIO`] as a difference of levels: 6 dB.
const SOUND_MARGIN: u8 = 12;
/// A quieter voiced sound is prominent from this frame on, which excludes clicks and drips.
const PROMINENT_RUN_FRAMES: u8 = 3;
/// The same for a sound without a pitch, which may be a whisper.
const UNVOICED_RUN_FRAMES: u8 = 25;
/// A prominent sound is at most 18 dB below the peaks of the caller's speech.
const MAX_SPEECH_RANGE: u8 = 36;
/// Whatever the noise, a sound that is at most 6 dB below those peaks is prominent.
const MIN_SPEECH_RANGE: u8 = 12;
/// A word that the caller means to be heard peaks at most 10 dB below the earlier ones.
const MAX_HIDDEN_SPEECH_RANGE: u8 = 20;
/// The peaks of speech at a signal-to-noise ratio of about 15 dB are 24 dB above the noise.
const MIN_QUIET_MARGIN: u8 = 48;
/// The frames in which `interference_level` falls by one step: 0.25 dB a second.
const INTERFERENCE_DECAY_FRAMES: u32 = 100;
const SPEECH_HANGOVER_FRAMES: u32 = 15;
/// Audio that begins later than this in a call was preceded by suppressed silence.
const CALIBRATION_FRAMES: u32 = 25;

/// What a frame holds, in order of strength.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Activity {
    /// The line's noise or the agent's echo.
    Silence,
    /// Slightly more than the noise. Next to a sound, it is part of that sound.
    Faint,
    /// A sound that needs a transcript, but is more likely background than the caller.
    Sound,
    /// As loud as the caller, but too brief to show that it is.
    Strong,
    /// Probably the caller, to whom the agent must yield.
    Prominent,
}

/// Returns the level of `frame` as the detector measures it, without DC and the lowest frequencies.
#[inline]
pub fn measure_sound_level(frame: &Frame) -> Level {
    level_from_power(measure_band_powers(frame).iter().sum())
}

/// Classifies the frames of one call.
#[derive(Clone, Debug)]
pub struct VoiceDetector {
    frame_count: u32,
    /// Frames before this one may hold the weak parts of speech.
    speech_end_frame: u32,
    /// The level of the newest frame.
    level: Level,
    /// The peak level of the caller's recent words, or 0 before the first.
    speech_level: Level,
    /// The peak level of recent sounds without words.
    interference_level: Level,
    run_frame_count: u8,
    is_echo: bool,
    /// An echo that is loud enough to hide the caller's words counts as a sound. That needs more
    /// transcripts, so set it only while a missed word could pay money.
    pub transcribes_loud_echo: bool,
    /// `None` until the first frame with audio.
    noise: Option<NoiseFloor>,
    echo: EchoModel,
}

impl Default for VoiceDetector {
    fn default() -> Self {
        Self {
            frame_count: 0,
            speech_end_frame: 0,
            level: 0,
            speech_level: 0,
            interference_level: 0,
            run_frame_count: 0,
            is_echo: false,
            transcribes_loud_echo: false,
            noise: None,
            echo: EchoModel::new(),
        }
    }
}

impl VoiceDetector {
    /// Continues a call from the result of [`Self::save_levels`]. Missing `levels` mean a quiet
    /// line, because the next frame may be speech.
    pub fn restore(levels: &[u32]) -> Self {
        let get_level = |index| levels.get(index).map_or(0, |level| *level as Level);
        Self {
            speech_level: get_level(0),
            interference_level: get_level(1),
            noise: Some(NoiseFloor::new(std::array::from_fn(|band| {
                power_from_level(get_level(2 + band))
            }))),
            ..Self::default()
        }
    }

    /// Returns what the detector has learned about the caller and the noise.
    pub fn save_levels(&self) -> Vec<u32> {
        let noise_levels = self
            .noise
            .as_ref()
            .map_or([0; BAND_COUNT], NoiseFloor::get_levels);
        let levels = [self.speech_level, self.interference_level]
            .into_iter()
            .chain(noise_levels);
        levels.map(u32::from).collect()
    }

    /// Returns the level of the newest frame.
    #[inline]
    pub fn get_level(&self) -> Level {
        self.level
    }

    /// Returns whether the agent's echo explains the newest frame.
    #[inline]
    pub fn may_be_echo(&self) -> bool {
        self.is_echo
    }

    /// Classifies the next `frame`, which is `None` if no audio was received. `played_level` is the
    /// level of the agent's audio that was played at the same time, or 0.
    pub fn classify_frame(&mut self, frame: Option<&Frame>, played_level: Level) -> Activity {
        self.frame_count += 1;
        if self.frame_count.is_multiple_of(INTERFERENCE_DECAY_FRAMES) {
            self.interference_level = self.interference_level.saturating_sub(1);
        }
        self.echo.push_played_level(played_level);
        let Some(powers) = frame.map(measure_band_powers) else {
            self.level = 0;
            return Activity::Silence;
        };
        self.level = level_from_power(powers.iter().sum());
        let is_calibrating = self.frame_count <= CALIBRATION_FRAMES;
        let create_floor =
            || NoiseFloor::new(powers.map(|power| power * f32::from(is_calibrating)));
        let noise = self.noise.get_or_insert_with(create_floor);
        let ratio = noise.compute_ratio(powers);
        noise.push_frame(powers, self.frame_count < self.speech_end_frame);
        let is_sound =
            (ratio >= SOUND_RATIO && self.level >= MIN_SOUND_LEVEL) || self.level >= LOUD_LEVEL;
        let is_echo = self.echo.push_received_level(self.level, is_sound);
        self.is_echo = is_echo;
        let is_strong = is_sound && !is_echo && self.level >= self.compute_prominent_level();
        self.run_frame_count = if is_strong {
            self.run_frame_count.saturating_add(1)
        } else {
            0
        };
        let is_prominent = (is_strong && self.level >= LOUD_LEVEL)
            || (self.run_frame_count >= PROMINENT_RUN_FRAMES
                && (self.frame_count < self.speech_end_frame
                    || self.run_frame_count >= UNVOICED_RUN_FRAMES
                    || frame.is_some_and(is_voiced)));
        if is_prominent {
            self.speech_end_frame = self.frame_count + SPEECH_HANGOVER_FRAMES;
            Activity::Prominent
        } else if is_strong {
            Activity::Strong
        } else if is_sound && !(is_echo && self.can_ignore_echo()) {
            Activity::Sound
        } else if ratio >= FAINT_RATIO {
            Activity::Faint
        } else {
            Activity::Silence
        }
    }

    /// Returns whether the steady noise is close enough to the caller's speech to mask its weak sounds.
    pub fn is_noisy(&self) -> bool {
        let noise_level = self.noise.as_ref().map_or(0, NoiseFloor::get_total_level);
        noise_level >= MIN_SOUND_LEVEL
            && (1..noise_level.saturating_add(MIN_QUIET_MARGIN)).contains(&self.speech_level)
    }

    /// Returns whether the line is known to return the agent's audio.
    pub fn has_echo(&self) -> bool {
        self.echo.is_confirmed()
    }

    /// Returns a [`measure_sound_level`] that the caller's speech reaches, and that the line's noise and the echo of
    /// audio with `played_level` do not. A client flags frames by it, without a detector of its own.
    pub fn compute_sound_threshold(&self, played_level: Level) -> Level {
        let noise_level = self.noise.as_ref().map_or(0, NoiseFloor::get_total_level);
        (noise_level.saturating_add(SOUND_MARGIN))
            .max(self.compute_prominent_level())
            .clamp(MIN_SOUND_LEVEL, LOUD_LEVEL)
            .max(self.echo.predict_peak_level(played_level))
    }

    fn can_ignore_echo(&self) -> bool {
        let may_hide_speech =
            self.level >= self.speech_level.saturating_sub(MAX_HIDDEN_SPEECH_RANGE);
        self.has_echo() && !(self.transcribes_loud_echo && may_hide_speech)
    }

    fn compute_prominent_level(&self) -> Level {
        let max_level = match self.speech_level {
            0 => LOUD_LEVEL,
            level => level.saturating_sub(MIN_SPEECH_RANGE).min(LOUD_LEVEL),
        };
        let level = self.speech_level.saturating_sub(MAX_SPEECH_RANGE);
        level.max(self.interference_level).min(max_level)
    }

    /// Notes that a sound with this `peak_level` held the caller's words.
    pub fn note_speech(&mut self, peak_level: Level) {
        self.speech_level = match self.speech_level {
            0 => peak_level,
            level => level.midpoint(peak_level),
        };
    }

    /// Notes that a sound with this `peak_level` held no speech.
    pub fn note_noise(&mut self, peak_level: Level) {
        // A cough or a slammed door says nothing about the background.
        if peak_level < LOUD_LEVEL {
            self.interference_level = self.interference_level.max(peak_level + 4);
        }
    }

    /// Notes that a sound which was not the caller's speech interrupted the agent.
    pub fn note_false_interruption(&mut self) {
        self.echo.reset_path();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_tone(dbfs: f32) -> Frame {
        let amplitude = 46_341.0 * 10_f32.powf(dbfs / 20.0);
        crate::g711::encode_frame(&std::array::from_fn(|index| {
            (amplitude * (index as f32 * 0.6).sin()) as i16
        }))
    }

    fn classify_frames(
        detector: &mut VoiceDetector,
        frame: &Frame,
        played_dbfs: i32,
        count: u32,
    ) -> Activity {
        let activities =
            (0..count).map(|_| detector.classify_frame(Some(frame), level_from_dbfs(played_dbfs)));
        activities.max().unwrap()
    }

    #[test]
    fn quiet_sound_is_prominent_at_once_only_if_it_has_a_pitch() {
        let noise = std::array::from_fn(|index| {
            ((index as u32).pow(3).wrapping_mul(0x9E37_79B9) >> 24) as u8 | 0x40
        });
        for (frame, expected) in [
            (generate_tone(-44.0), Activity::Prominent),
            (noise, Activity::Strong),
        ] {
            let mut detector = VoiceDetector::restore(&[]);
            assert_eq!(classify_frames(&mut detector, &frame, -127, 4), expected);
        }
    }

    #[test]
    fn word_under_a_loud_echo_can_be_transcribed() {
        for (transcribes_loud_echo, expected) in [(false, Activity::Faint), (true, Activity::Sound)]
        {
            let mut detector = VoiceDetector::restore(&[level_from_dbfs(-26).into()]);
            assert_eq!(
                classify_frames(&mut detector, &generate_tone(-30.0), -20, 30),
                Activity::Sound
            );
            detector.transcribes_loud_echo = transcribes_loud_echo;
            assert_eq!(
                classify_frames(&mut detector, &generate_tone(-27.0), -20, 4),
                expected
            );
        }
    }

    #[test]
    fn echo_is_still_predicted_after_a_pause_whose_echo_rounds_to_silence() {
        let mut detector = VoiceDetector::restore(&[]);
        classify_frames(&mut detector, &crate::SILENT_FRAME, -66, 100);
        assert_eq!(
            classify_frames(&mut detector, &generate_tone(-35.0), -20, 9),
            Activity::Sound
        );
    }

    #[test]
    fn sound_threshold_lies_between_the_line_and_speech() {
        let hum = crate::g711::encode_frame(&std::array::from_fn(|index| {
            (1_500.0 * (index as f32 * std::f32::consts::TAU / 160.0).sin()) as i16
        }));
        // The last line returns the agent's audio with a loss of 15 dB.
        for (line, played_dbfs) in [
            (hum, -127),
            (generate_tone(-35.0), -127),
            (generate_tone(-30.0), -15),
        ] {
            let mut detector = VoiceDetector::default();
            if played_dbfs > -127 {
                classify_frames(&mut detector, &crate::SILENT_FRAME, -127, 30);
            }
            classify_frames(&mut detector, &line, played_dbfs, 30);
            let threshold = detector.compute_sound_threshold(level_from_dbfs(played_dbfs));
            let levels = [&line, &generate_tone(-18.0)].map(measure_sound_level);
            assert!(
                levels[0] < threshold && threshold <= levels[1],
                "{threshold} {levels:?}"
            );
        }
    }

    #[test]
    fn floor_follows_the_noise_up_and_down() {
        let mut detector = VoiceDetector::default();
        for dbfs in [-30.0, -60.0, -40.0] {
            classify_frames(&mut detector, &generate_tone(dbfs), -127, 200);
            assert_eq!(
                classify_frames(&mut detector, &generate_tone(dbfs), -127, 9),
                Activity::Silence
            );
            assert_eq!(
                classify_frames(&mut detector, &generate_tone(dbfs + 11.0), -127, 4),
                Activity::Prominent
            );
        }
    }
}
