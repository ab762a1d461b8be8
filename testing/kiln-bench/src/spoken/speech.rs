//! A caller's recorded words.

use kiln_audio::g711::decode_ulaw;
use kiln_audio::{FRAME_BYTES, SAMPLE_RATE_HZ};

/// The root mean square of speech at -26 dBFS.
pub const SPEECH_AMPLITUDE: f32 = 1_642.0;
/// Frames at either end that are 35 dB below the loudest are not speech.
const TRIM_RATIO: f32 = 0.018;

/// Linear samples that start and end with speech.
#[derive(Clone, Debug, Default)]
pub struct Speech {
    /// The words.
    pub text: String,
    pub(super) samples: Vec<f32>,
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
        Self {
            text: text.to_owned(),
            samples: normalize_audio(
                &audio[start * FRAME_BYTES..end * FRAME_BYTES],
                SPEECH_AMPLITUDE,
            ),
        }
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
