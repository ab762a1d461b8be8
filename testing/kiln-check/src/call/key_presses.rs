//! `words_lost`: compares the caller's key presses with the committed transcripts.

use super::CallCheck;
use super::frames::LogIndexes;
use crate::findings::ViolationKey::WordsLost;

impl CallCheck<'_> {
    pub(super) fn check_key_presses(&mut self, log_indexes: &LogIndexes) {
        let mut committed = Vec::new();
        for step in self.iter_steps() {
            let mut transcript_keys = step.input.transcript.split(' ').filter_map(parse_key);
            for word in &step.words {
                let Some(key) = parse_key(&word.text) else {
                    continue;
                };
                committed.push((word.first_frame, key));
                if !transcript_keys.any(|other| other == key) {
                    let explanation = format!(
                        "turn {} omits the key {key:?} from its transcript {:?}",
                        step.turn, step.input.transcript
                    );
                    self.report_violation(WordsLost, explanation);
                }
            }
        }
        let end_frame = self.find_committed_end_frame();
        let expected: Vec<_> = (self.observation.key_presses.iter())
            .filter_map(|&(frame, key)| Some((log_indexes.get(frame)?, char::from(key))))
            .filter(|(index, _)| *index < end_frame)
            .collect();
        if committed != expected {
            let explanation = format!(
                "by log index, the committed keys are {committed:?}, but she pressed {expected:?}"
            );
            self.report_violation(WordsLost, explanation);
        }
    }
}

/// Returns the key that the word `text` stands for, or `None` if it is a spoken word.
pub(super) fn parse_key(text: &str) -> Option<char> {
    let key = text.parse().ok()?;
    matches!(key, '0'..='9' | '#' | '*').then_some(key)
}
