//! Conversion between μ-law, A-law and 16-bit PCM.

use std::sync::LazyLock;

pub use audio_codec_algorithms::{decode_alaw, decode_ulaw, encode_alaw, encode_ulaw};

use crate::{FRAME_BYTES, Frame};

/// The μ-law code of a zero sample.
pub const ULAW_SILENCE: u8 = 0xFF;
/// The A-law code nearest to a zero sample.
pub const ALAW_SILENCE: u8 = 0xD5;

static ALAW_TO_ULAW: LazyLock<[u8; 256]> =
    LazyLock::new(|| std::array::from_fn(|code| encode_ulaw(decode_alaw(code as u8))));
static ULAW_TO_ALAW: LazyLock<[u8; 256]> =
    LazyLock::new(|| std::array::from_fn(|code| encode_alaw(decode_ulaw(code as u8))));

/// Expands a μ-law frame to 16-bit PCM.
pub fn decode_frame(frame: &Frame) -> [i16; FRAME_BYTES] {
    frame.map(decode_ulaw)
}

/// Compresses 20 ms of 16-bit PCM to a μ-law frame.
pub fn encode_frame(samples: &[i16; FRAME_BYTES]) -> Frame {
    samples.map(encode_ulaw)
}

/// Converts A-law `samples` to μ-law in place.
pub fn convert_alaw_to_ulaw(samples: &mut [u8]) {
    translate_samples(samples, &ALAW_TO_ULAW);
}

/// Converts μ-law `samples` to A-law in place.
pub fn convert_ulaw_to_alaw(samples: &mut [u8]) {
    translate_samples(samples, &ULAW_TO_ALAW);
}

fn translate_samples(samples: &mut [u8], table: &[u8; 256]) {
    for sample in samples {
        *sample = table[usize::from(*sample)];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_maps_to_the_standard_codes() {
        assert_eq!(encode_frame(&[0; FRAME_BYTES]), crate::SILENT_FRAME);
        let mut samples = [ULAW_SILENCE];
        convert_ulaw_to_alaw(&mut samples);
        assert_eq!(samples, [ALAW_SILENCE]);
    }

    #[test]
    fn alaw_round_trip_stays_within_one_quantization_step() {
        for code in 0..=u8::MAX {
            let mut samples = [code];
            convert_ulaw_to_alaw(&mut samples);
            convert_alaw_to_ulaw(&mut samples);
            let expected = i32::from(decode_ulaw(code));
            let error = (i32::from(decode_ulaw(samples[0])) - expected).abs();
            assert!(
                error <= 16 + expected.abs() / 16,
                "code {code:#x}: error {error}"
            );
        }
    }
}
