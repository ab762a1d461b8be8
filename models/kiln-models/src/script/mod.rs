//! Scripted audio: words and their metadata, carried inside the samples of G.711 frames.
//!
//! `docs/protocols.md#scripted-audio` specifies the encoding.

mod modulation;
mod payload;
mod prompt;
mod stream;
mod text;

use kiln_audio::Frame;

use self::modulation::NoiseSource;
pub use self::prompt::encode_fixed_prompt;
pub use self::stream::StreamDecoder;
pub use self::text::{MAX_WORD_BYTES, WordText};

/// One frame of a word that a caller speaks.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CallerWordFrame {
    /// The word as spoken.
    pub text: WordText,
    /// What recognition reports at first, if it mishears the word.
    pub mishearing: Option<WordText>,
    /// Index of this frame in the word, from 0.
    pub position: u8,
    /// Length of the word in frames.
    pub frame_count: u8,
    /// End-of-turn score from 0 to 1, carried with 16 bits of precision.
    pub score: f32,
}

/// One frame of a word that the agent speaks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AgentWordFrame {
    /// The word, with its capitals and punctuation.
    pub text: WordText,
    /// Index of the word in its segment: one step's reply, or one fixed prompt.
    pub word_index: u16,
    /// Index of this frame in the word, from 0.
    pub position: u8,
    /// Length of the word in frames.
    pub frame_count: u8,
    /// Index of this frame in its segment, from 0.
    pub frame_index: u32,
    /// Whether the segment is a fixed prompt. If so, the fields below are zero.
    pub is_fixed_prompt: bool,
    /// The turn that the reply answers.
    pub turn: u32,
    /// The step of `turn` that produced the reply.
    pub step: u32,
    /// Term of the epoch under which the frame was synthesized.
    pub term: u32,
    /// Attempt of the epoch under which the frame was synthesized.
    pub attempt: u32,
    /// Hash of the transcript that the reply answers.
    pub transcript_hash: u64,
}

/// The content of one frame.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ScriptFrame {
    /// Low noise, below the VAD's threshold.
    Silence,
    /// A sound that has the energy of speech and no word.
    Noise,
    /// Part of a caller's word.
    Caller(CallerWordFrame),
    /// Part of the agent's word.
    Agent(AgentWordFrame),
}

/// Encodes scripted frames. Its only state is the generator for the unused bits.
#[derive(Clone, Debug)]
pub struct ScriptEncoder {
    noise: NoiseSource,
}

impl ScriptEncoder {
    /// Creates an encoder whose output is determined by `seed` and the frames given to it.
    pub fn new(seed: u64) -> Self {
        Self {
            noise: NoiseSource::new(seed),
        }
    }

    /// Returns the μ-law samples that carry `content`.
    pub fn encode_frame(&mut self, content: &ScriptFrame) -> Frame {
        let payload = match content {
            ScriptFrame::Silence => return modulation::generate_silence(&mut self.noise),
            ScriptFrame::Noise => payload::build_noise(self.noise.generate_bytes()),
            ScriptFrame::Caller(word) => {
                payload::build_caller_word(word, self.noise.generate_bytes())
            }
            ScriptFrame::Agent(word) => {
                payload::build_agent_word(word, self.noise.generate_bytes())
            }
        };
        modulation::modulate_payload(&payload, &mut self.noise)
    }
}

/// Decodes an aligned μ-law frame. Loud audio without a valid payload is [`ScriptFrame::Noise`].
pub fn decode_frame(frame: &Frame) -> ScriptFrame {
    match decode_word(frame) {
        Some(word) => word,
        None if kiln_audio::vad::is_speech(frame) => ScriptFrame::Noise,
        None => ScriptFrame::Silence,
    }
}

/// Decodes an aligned μ-law frame if it carries a word. Skips the energy measurement otherwise.
#[inline]
pub fn decode_word(frame: &Frame) -> Option<ScriptFrame> {
    if modulation::demodulate_bytes(frame) != payload::SYNC_PATTERN {
        return None;
    }
    payload::parse_payload(&modulation::demodulate_bytes(frame))
}

#[cfg(test)]
mod tests;
