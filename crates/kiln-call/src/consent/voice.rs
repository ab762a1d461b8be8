//! Compares an utterance with the caller's earlier speech. `journal/bystander-approved.md` has the error rates.

use std::collections::VecDeque;

use kiln_protocol::record::Voice;

const MAX_VOICE_COUNT: usize = 9;
/// 10 dB.
const MAX_LEVEL_DIFFERENCE: u32 = 20;
const MAX_PITCH_PERCENT: u32 = 150;

#[derive(Debug, Default)]
pub(crate) struct CallerVoice(VecDeque<Voice>);

impl CallerVoice {
    pub fn add_voice(&mut self, voice: Voice) {
        if self.0.len() == MAX_VOICE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(voice);
    }

    pub fn differs_from(&self, voice: Voice) -> bool {
        let level = self.find_median(|voice| Some(voice.peak_level));
        let pitches_hz = self.find_median(|voice| voice.pitch_hz).zip(voice.pitch_hz);
        level.is_some_and(|level| level.abs_diff(voice.peak_level) > MAX_LEVEL_DIFFERENCE)
            || pitches_hz.is_some_and(|(left, right)| {
                100 * left.max(right) > MAX_PITCH_PERCENT * left.min(right)
            })
    }

    fn find_median(&self, get_value: impl Fn(&Voice) -> Option<u32>) -> Option<u32> {
        let mut values: Vec<_> = self.0.iter().filter_map(get_value).collect();
        values.sort_unstable();
        values.get(values.len() / 2).copied()
    }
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
