//! A fixed loudness threshold, for code that keeps no state. Calls use [`crate::detector`].
//!
//! A μ-law magnitude code is logarithmic in amplitude, so the mean code of a frame measures its
//! energy without expanding a sample. The sum compiles to a few vector instructions.

use crate::{FRAME_BYTES, Frame};

/// Lowest [`measure_level`] that counts as speech: a typical amplitude of 260, or -42 dBFS.
pub const SPEECH_LEVEL: u8 = 24;

/// Returns the mean magnitude code of `frame`, from 0 (silence) to 127. 16 steps are about 6 dB.
#[inline]
pub fn measure_level(frame: &Frame) -> u8 {
    let total = frame.iter().fold(0_u16, |total, code| {
        total.wrapping_add(u16::from(!code & 0x7F))
    });
    (total / FRAME_BYTES as u16) as u8
}

/// Returns whether `frame` has the energy of speech. Stateless: callers add their own hangover.
#[inline]
pub fn is_speech(frame: &Frame) -> bool {
    measure_level(frame) >= SPEECH_LEVEL
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::g711::encode_frame;

    fn generate_tone(amplitude: f32) -> Frame {
        encode_frame(&std::array::from_fn(|index| {
            (amplitude * (index as f32 * 0.35).sin()) as i16
        }))
    }

    #[test]
    fn separates_speech_levels_from_line_noise() {
        assert!(!is_speech(&crate::SILENT_FRAME));
        assert!(!is_speech(&generate_tone(200.0)));
        assert!(is_speech(&generate_tone(800.0)));
    }

    #[test]
    fn level_spans_the_whole_range() {
        assert_eq!(measure_level(&crate::SILENT_FRAME), 0);
        assert_eq!(measure_level(&encode_frame(&[i16::MIN; FRAME_BYTES])), 127);
    }
}
