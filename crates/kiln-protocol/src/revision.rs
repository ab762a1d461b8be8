//! A final transcript's correction of earlier words in its turn.

use crate::record::{Revision, UtteranceFinalized, Word};

impl Revision {
    /// Returns whether `utterance`, which precedes the revising one, is replaced.
    pub fn covers(&self, utterance: &UtteranceFinalized) -> bool {
        utterance.first_frame >= self.first_frame
            && !(utterance.words.is_empty() || utterance.is_keypad || utterance.is_backchannel)
    }

    /// Gives each word to the covered one of `earlier` in which it starts, or else to the nearest.
    pub fn apply_to<'a>(&self, earlier: impl Iterator<Item = &'a mut UtteranceFinalized>) {
        let mut targets = earlier.filter(|other| self.covers(other)).peekable();
        let mut words: &[Word] = &self.words;
        while let Some(target) = targets.next() {
            let end_frame = targets.peek().map_or(u32::MAX, |next| next.first_frame);
            let count = words.partition_point(|word| word.first_frame < end_frame);
            (target.words, words) = (words[..count].to_vec(), &words[count..]);
            if count == 0 {
                target.may_be_speech = Some(true);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_word(text: &str, first_frame: u32) -> Word {
        Word {
            text: text.into(),
            first_frame,
            end_frame: first_frame + 1,
        }
    }

    #[test]
    fn each_word_goes_to_one_covered_utterance() {
        let mut utterances = [0, 100, 200, 300, 400].map(|first_frame| UtteranceFinalized {
            first_frame,
            words: vec![build_word("old", first_frame)],
            is_keypad: first_frame == 200,
            ..Default::default()
        });
        let revision = Revision {
            first_frame: 50,
            words: vec![
                build_word("a", 50),
                build_word("b", 210),
                build_word("c", 400),
            ],
        };
        revision.apply_to(utterances.iter_mut());
        let texts = (utterances.iter())
            .map(|utterance| String::from_iter(utterance.words.iter().map(|word| &*word.text)));
        assert_eq!(Vec::from_iter(texts), ["old", "ab", "old", "", "c"]);
        assert!(utterances[3].may_be_speech());
    }
}
