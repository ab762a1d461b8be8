//! Compares an utterance with the caller's earlier speech. `journal/bugs/bystander-approved.md` has the error rates.

use std::collections::VecDeque;

use kiln_audio::Frame;
use kiln_audio::pitch::has_vowel;
use kiln_protocol::record::Voice;

const MAX_VALUE_COUNT: usize = 9;
/// Pitch takes 22 µs to measure, so only this many utterances at the start of a call have it, and the answers to requests.
const REFERENCE_UTTERANCE_COUNT: usize = 5;
/// 10 dB.
const MAX_LEVEL_DIFFERENCE: u32 = 20;
const MAX_PITCH_PERCENT: u32 = 150;

#[derive(Debug, Default, serde::Deserialize, serde::Serialize)]
pub(crate) struct CallerVoice {
    levels: VecDeque<u32>,
    pitches_hz: VecDeque<u32>,
}

impl CallerVoice {
    pub fn add_voice(&mut self, voice: Voice) {
        for (values, value) in [
            (&mut self.levels, Some(voice.peak_level)),
            (&mut self.pitches_hz, voice.pitch_hz),
        ] {
            values.extend(value);
            values.drain(..values.len().saturating_sub(MAX_VALUE_COUNT));
        }
    }

    pub fn needs_reference(&self) -> bool {
        self.levels.len() < REFERENCE_UTTERANCE_COUNT
    }

    /// Returns whether `audio` is noise, although the caller's speech has a pitch. A recognizer may invent words for it.
    pub fn is_noise(&self, audio: &[Frame]) -> bool {
        !self.pitches_hz.is_empty() && !has_vowel(audio)
    }

    pub fn differs_from(&self, voice: Voice) -> bool {
        let pitches_hz =
            (voice.pitch_hz).and_then(|pitch_hz| Some((pitch_hz, find_median(&self.pitches_hz)?)));
        find_median(&self.levels)
            .is_some_and(|level| level.abs_diff(voice.peak_level) > MAX_LEVEL_DIFFERENCE)
            || pitches_hz.is_some_and(|(left, right)| {
                100 * left.max(right) > MAX_PITCH_PERCENT * left.min(right)
            })
    }
}

fn find_median(values: &VecDeque<u32>) -> Option<u32> {
    let mut values = Vec::from(values.clone());
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pitch_is_compared_with_the_median_of_the_voiced_utterances() {
        let build_voice = |pitch_hz| Voice {
            peak_level: 200,
            pitch_hz,
        };
        let mut caller = CallerVoice::default();
        for pitch_hz in [Some(200), None, Some(210), None, Some(105)] {
            caller.add_voice(build_voice(pitch_hz));
        }
        for (pitch_hz, expected) in [
            (Some(120), true),
            (Some(320), true),
            (Some(260), false),
            (None, false),
        ] {
            assert_eq!(caller.differs_from(build_voice(pitch_hz)), expected);
        }
    }
}
