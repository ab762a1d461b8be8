//! The mock's models, which read and write scripted audio.

use kiln_audio::SAMPLE_RATE_HZ;
use kiln_models::script::{ScriptFrame, StreamDecoder, encode_fixed_prompt};

/// The voice that every protocol refuses.
pub(crate) const UNKNOWN_VOICE: &str = "unknown";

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

pub(crate) fn synthesize_words(text: &str) -> Vec<Word> {
    let audio = encode_fixed_prompt(text, 0).into_flattened();
    let length = audio.len() / text.split_whitespace().count().max(1);
    let words = text
        .split_whitespace()
        .enumerate()
        .map(|(index, text)| Word {
            text: text.into(),
            start_s: convert_to_seconds((index * length) as u64),
            end_s: convert_to_seconds(((index + 1) * length) as u64),
            audio: audio[index * length..][..length].into(),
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
