//! Maps payload bytes to μ-law samples, four bits a sample.
//!
//! A sample's bits are `s01dddrr`: `s` and `ddd` hold the nibble, `01` keeps it loud, and `rr` is
//! randomly 1 or 2, so that a transcoder may move the code by one step without changing the nibble.
//! The loops work on sample pairs without branches, and the compiler vectorizes them. They use
//! indexes because `Zip::new` is not inlined across codegen units.

#![expect(clippy::needless_range_loop)]

use kiln_audio::Frame;

use super::payload::Payload;

/// A wyrand generator. Its outputs are independent of each other, so they pipeline.
#[derive(Clone, Debug)]
pub(super) struct NoiseSource(u64);

impl NoiseSource {
    pub(super) fn new(seed: u64) -> Self {
        Self(seed)
    }

    /// Returns `N` random bytes. `N` must be a multiple of 8.
    #[inline]
    pub(super) fn generate_bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        for chunk in bytes.as_chunks_mut().0 {
            self.0 = self.0.wrapping_add(0x2D35_8DCC_AA6C_78A5);
            let product =
                u128::from(self.0).wrapping_mul(u128::from(self.0 ^ 0x8BB8_4B93_962E_ACC9));
            *chunk = (product as u64 ^ (product >> 64) as u64).to_le_bytes();
        }
        bytes
    }
}

/// Returns random samples with an amplitude of at most 56.
pub(super) fn generate_silence(noise: &mut NoiseSource) -> Frame {
    let mut frame: Frame = noise.generate_bytes();
    for sample in &mut frame {
        *sample |= 0x78;
    }
    frame
}

#[inline(never)]
pub(super) fn modulate_payload(payload: &Payload, noise: &mut NoiseSource) -> Frame {
    let mut frame: Frame = noise.generate_bytes();
    for index in 0..payload.len() {
        let nibbles = u16::from(payload[index]) | u16::from(payload[index]) << 4;
        let carrier = (read_sample_pair(&frame, index) & 0x0101).wrapping_add(0x2121);
        let pair = carrier | (nibbles & 0x0808) << 4 | (nibbles & 0x0707) << 2;
        frame.as_chunks_mut().0[index] = pair.to_le_bytes();
    }
    frame
}

/// Returns the first `N` payload bytes of `frame`.
#[inline]
pub(super) fn demodulate_bytes<const N: usize>(frame: &Frame) -> [u8; N] {
    let mut bytes = [0; N];
    for index in 0..N {
        let pair = read_sample_pair(frame, index);
        let nibbles = (pair >> 4 & 0x0808) | (pair >> 2 & 0x0707);
        bytes[index] = (nibbles | nibbles >> 4) as u8;
    }
    bytes
}

#[inline]
fn read_sample_pair(frame: &Frame, index: usize) -> u16 {
    u16::from_le_bytes(frame.as_chunks().0[index])
}
