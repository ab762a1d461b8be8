//! A caller's recorded words.

use kiln_audio::g711::decode_ulaw;
use kiln_audio::{FRAME_BYTES, SAMPLE_RATE_HZ};

/// The root mean square of speech at -26 dBFS.
pub const SPEECH_AMPLITUDE: f32 = 1_642.0;
/// Frames at either end that are 35 dB below the loudest are not speech.
const TRIM_RATIO: f32 = 0.018;
/// A key is held for 100 ms, every 400 ms.
const KEY_SAMPLES: usize = 5 * FRAME_BYTES;
const KEY_INTERVAL_SAMPLES: usize = 20 * FRAME_BYTES;

/// Linear samples that start and end with speech.
#[derive(Clone, Debug, Default)]
pub struct Speech {
    /// The words.
    pub text: String,
    pub(super) samples: Vec<f32>,
    /// `text` is typed, and `samples` is the silence meanwhile.
    pub(super) is_keypad: bool,
}

fn measure_amplitude(samples: &[f32]) -> f32 {
    (samples.iter().map(|sample| sample * sample).sum::<f32>() / samples.len() as f32).sqrt()
}

/// Decodes μ-law `audio` and scales its root mean square to `amplitude`.
pub fn normalize_audio(audio: &[u8], amplitude: f32) -> Vec<f32> {
    let samples: Vec<f32> = audio.iter().map(|code| decode_ulaw(*code).into()).collect();
    let gain = amplitude / measure_amplitude(&samples).max(1.0);
    samples.iter().map(|sample| sample * gain).collect()
}

impl Speech {
    /// Trims and normalizes the μ-law `audio` of `text`.
    pub fn new(text: &str, audio: &[u8]) -> Self {
        let amplitudes: Vec<_> = normalize_audio(audio, 1.0)
            .chunks_exact(FRAME_BYTES)
            .map(measure_amplitude)
            .collect();
        let threshold = TRIM_RATIO * amplitudes.iter().copied().fold(0.0, f32::max);
        let start = amplitudes
            .iter()
            .position(|amplitude| *amplitude > threshold)
            .unwrap_or(0);
        let end = amplitudes
            .iter()
            .rposition(|amplitude| *amplitude > threshold)
            .map_or(0, |index| index + 1);
        let samples = normalize_audio(&audio[start * FRAME_BYTES..end * FRAME_BYTES], 1.0);
        // Digital silence, which is a pause, must not raise the level of the words.
        let sound = Vec::from_iter(samples.iter().copied().filter(|sample| *sample != 0.0));
        let gain = SPEECH_AMPLITUDE / measure_amplitude(&sound);
        Self {
            text: text.to_owned(),
            samples: Vec::from_iter(samples.iter().map(|sample| sample * gain)),
            is_keypad: false,
        }
    }

    pub(super) fn from_keys(keys: String) -> Self {
        Self {
            samples: vec![0.0; (keys.len() - 1) * KEY_INTERVAL_SAMPLES + KEY_SAMPLES],
            text: keys,
            is_keypad: true,
        }
    }

    /// Returns the key whose press starts at the sample `index`.
    pub(super) fn find_key(&self, index: usize) -> Option<u8> {
        let key = self.text.as_bytes().get(index / KEY_INTERVAL_SAMPLES)?;
        (self.is_keypad && index.is_multiple_of(KEY_INTERVAL_SAMPLES)).then_some(*key)
    }

    /// Appends `next`, after a pause of `pause_ms` unless it is the first speech.
    pub fn append_speech(&mut self, pause_ms: u32, next: &Self) {
        if !self.samples.is_empty() {
            self.samples.extend(std::iter::repeat_n(
                0.0,
                (pause_ms * SAMPLE_RATE_HZ / 1_000) as usize,
            ));
            self.text.push(' ');
        }
        self.samples.extend(&next.samples);
        self.text += &next.text;
    }
}
