//! Decoding of a sample stream whose frame alignment is unknown or changes.

use kiln_audio::FRAME_BYTES;

use super::{ScriptFrame, decode_word};

/// Finds word frames at any sample offset in a μ-law stream, such as a softphone's output.
#[derive(Clone, Debug, Default)]
pub struct StreamDecoder {
    /// Fewer than `FRAME_BYTES` samples at which a word frame may still start.
    pending: Vec<u8>,
    /// Stream offset of `pending[0]`.
    pending_offset: u64,
}

impl StreamDecoder {
    /// Creates a decoder at sample offset 0.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends `samples`, and calls `on_word` with the stream offset of the first sample and the
    /// content of each word frame that they complete. Silence and noise produce no call.
    pub fn push_samples(&mut self, samples: &[u8], mut on_word: impl FnMut(u64, ScriptFrame)) {
        if let Ok(frame) = samples.try_into() {
            // Fast path: no other word frame can overlap an aligned one, or a frame that is quiet
            // at both ends.
            let frame_offset = self.pending_offset + self.pending.len() as u64;
            let word = decode_word(frame);
            if word.is_some() || (is_quiet(frame[0]) && is_quiet(frame[FRAME_BYTES - 1])) {
                self.pending.clear();
                self.pending_offset = frame_offset + FRAME_BYTES as u64;
                if let Some(word) = word {
                    on_word(frame_offset, word);
                }
                return;
            }
        }
        self.pending.extend_from_slice(samples);
        let mut start = 0;
        while let Some(frame) = self.pending[start..].first_chunk() {
            match decode_word(frame) {
                Some(word) => {
                    on_word(self.pending_offset + start as u64, word);
                    start += FRAME_BYTES;
                }
                None => start += 1,
            }
        }
        self.pending.drain(..start);
        self.pending_offset += start as u64;
    }

    /// Advances the stream offset over `sample_count` lost samples.
    pub fn skip_samples(&mut self, sample_count: u64) {
        self.pending_offset += self.pending.len() as u64 + sample_count;
        self.pending.clear();
    }
}

/// Returns whether `sample` is too quiet to belong to a word frame.
fn is_quiet(sample: u8) -> bool {
    sample & 0x40 != 0
}
