//! The mock's models, which read and write scripted audio.

use std::sync::atomic::{AtomicU32, Ordering};

use kiln_audio::SAMPLE_RATE_HZ;
use kiln_models::script::{AgentWordFrame, ScriptEncoder, ScriptFrame, StreamDecoder, WordText};

/// The voice that every protocol refuses.
pub(crate) const UNKNOWN_VOICE: &str = "unknown";
const WORD_FRAMES: u8 = 18;

pub(crate) struct Word {
    pub text: String,
    pub start_s: f64,
    pub end_s: f64,
    /// For `tts`.
    pub audio: Vec<u8>,
}

fn convert_to_seconds(sample_count: u64) -> f64 {
    sample_count as f64 / f64::from(SAMPLE_RATE_HZ)
}

/// A server knows no turn or epoch. Each text is labelled as a reply of its own, which a scripted caller can interrupt.
pub(crate) fn synthesize_words(text: &str) -> Vec<Word> {
    static TEXT_COUNT: AtomicU32 = AtomicU32::new(1);
    let (turn, mut encoder) = (
        TEXT_COUNT.fetch_add(1, Ordering::Relaxed),
        ScriptEncoder::new(0),
    );
    let words = text
        .split_whitespace()
        .zip(0..=u16::MAX)
        .map(|(text, word_index)| {
            let first_index = u32::from(word_index) * u32::from(WORD_FRAMES);
            let frames = (0..WORD_FRAMES).map(|position| {
                encoder.encode_frame(&ScriptFrame::Agent(AgentWordFrame {
                    text: WordText::new(text),
                    word_index,
                    position,
                    frame_count: WORD_FRAMES,
                    frame_index: first_index + u32::from(position),
                    turn,
                    ..Default::default()
                }))
            });
            let audio = Vec::from_iter(frames).into_flattened();
            let [start_s, end_s] = [0, 1].map(|count| {
                convert_to_seconds((u64::from(word_index) + count) * audio.len() as u64)
            });
            Word {
                text: text.into(),
                start_s,
                end_s,
                audio,
            }
        });
    words.collect()
}

#[derive(Default)]
pub(crate) struct Recognizer {
    decoder: StreamDecoder,
    sample_count: u64,
    pub words: Vec<Word>,
    /// The end-of-turn score of the last word.
    pub score: f32,
}

impl Recognizer {
    pub fn push_audio(&mut self, audio: &[u8]) {
        self.sample_count += audio.len() as u64;
        self.decoder.push_samples(audio, |offset, frame| {
            let ScriptFrame::Caller(frame) = frame else {
                return;
            };
            let (text, start_s) = (frame.text.as_str(), convert_to_seconds(offset));
            let end_s = convert_to_seconds(offset + kiln_audio::FRAME_BYTES as u64);
            self.score = frame.score;
            match self.words.last_mut() {
                Some(word) if frame.position > 0 && word.text == text => word.end_s = end_s,
                _ => self.words.push(Word {
                    text: text.into(),
                    start_s,
                    end_s,
                    audio: Vec::new(),
                }),
            }
        });
    }

    pub fn get_time_s(&self) -> f64 {
        convert_to_seconds(self.sample_count)
    }

    pub fn get_text(&self) -> String {
        join_words(&self.words)
    }
}

pub(crate) fn join_words(words: &[Word]) -> String {
    Vec::from_iter(words.iter().map(|word| word.text.as_str())).join(" ")
}
