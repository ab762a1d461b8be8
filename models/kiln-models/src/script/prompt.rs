//! Prompts that a gateway plays without a `tts` worker.

use kiln_audio::Frame;

use super::{AgentWordFrame, ScriptEncoder, ScriptFrame, WordText};

/// About 170 words a minute.
const FRAMES_PER_WORD: u8 = 18;

/// Encodes `text` as a fixed prompt. `seed` draws the unused bits.
pub fn encode_fixed_prompt(text: &str, seed: u64) -> Vec<Frame> {
    let mut encoder = ScriptEncoder::new(seed);
    let mut frames = Vec::new();
    for (word, word_index) in text.split_whitespace().zip(0..) {
        for position in 0..FRAMES_PER_WORD {
            frames.push(encoder.encode_frame(&ScriptFrame::Agent(AgentWordFrame {
                text: WordText::new(word),
                word_index,
                position,
                frame_count: FRAMES_PER_WORD,
                frame_index: frames.len() as u32,
                is_fixed_prompt: true,
                ..Default::default()
            })));
        }
    }
    frames
}
