//! `words_lost`: compares the spoken words with the committed transcripts.

use std::cmp::Reverse;

use kiln_protocol::UNKNOWN_WORD;
use kiln_protocol::record::{StepCommitted, Word};

use super::CallCheck;
use super::frames::LogIndexes;
use super::key_presses::parse_key;
use crate::findings::ViolationKey::WordsLost;
use crate::observation::{SpokenWord, Transport, WordKind};

impl<'a> CallCheck<'a> {
    /// Returns, for each spoken word, the step that committed it.
    pub(super) fn check_words(
        &mut self,
        log_indexes: &LogIndexes,
    ) -> Vec<Option<&'a StepCommitted>> {
        let spoken_words = &self.observation.spoken_words;
        let log_ranges: Vec<_> = spoken_words
            .iter()
            .map(|word| log_indexes.map_range(word.frames.clone()))
            .collect();
        // A word that a gap truncated may extend over a neighbour with the same text.
        let count_shared_frames = |index: usize, word: &Word| {
            log_ranges[index]
                .as_ref()
                .filter(|_| spoken_words[index].text.as_str() == word.text)
                .map_or(0, |range| {
                    range
                        .end
                        .min(word.end_frame)
                        .saturating_sub(range.start.max(word.first_frame))
                })
        };
        let is_match = |index: usize, word: &Word| count_shared_frames(index, word) > 0;
        let mut word_steps = vec![None; spoken_words.len()];
        let mut next_index = 0;
        for step in self.iter_steps() {
            let mut transcript_words = step.input.transcript.split(' ');
            for word in step
                .words
                .iter()
                .filter(|word| word.text != UNKNOWN_WORD && parse_key(&word.text).is_none())
            {
                let Some(index) = (next_index..spoken_words.len())
                    .filter(|&index| is_match(index, word))
                    .min_by_key(|&index| Reverse(count_shared_frames(index, word)))
                else {
                    let problem = if (0..next_index).any(|index| is_match(index, word)) {
                        "twice or out of order"
                    } else {
                        "although she did not say it there"
                    };
                    let explanation = format!(
                        "turn {} commits {:?} at log index {} {problem}",
                        step.turn, word.text, word.first_frame
                    );
                    self.report_violation(WordsLost, explanation);
                    continue;
                };
                (word_steps[index], next_index) = (Some(step), index + 1);
                if spoken_words[index].kind != WordKind::Backchannel
                    && !transcript_words.any(|text| text == word.text)
                {
                    let explanation = format!(
                        "turn {} omits {:?} from its transcript {:?}",
                        step.turn, word.text, step.input.transcript
                    );
                    self.report_violation(WordsLost, explanation);
                    transcript_words = step.input.transcript.split(' ');
                }
            }
        }
        let committed_end_frame = self.find_committed_end_frame();
        for ((word, step), range) in spoken_words.iter().zip(&word_steps).zip(&log_ranges) {
            if let (None, Some(range)) = (step, range)
                && range.start < committed_end_frame
                && self.is_word_required(word, log_indexes)
            {
                self.report_violation(
                    WordsLost,
                    format!(
                        "{:?} at log indexes {range:?} is in no committed transcript",
                        word.text
                    ),
                );
            }
        }
        word_steps
    }

    /// Input from this log index on belongs to the turn that was open when the call ended.
    pub(super) fn find_committed_end_frame(&self) -> u32 {
        let last_words = self.iter_steps().filter_map(|step| step.words.last());
        last_words.map(|word| word.end_frame).max().unwrap_or(0)
    }

    fn is_word_required(&self, word: &SpokenWord, log_indexes: &LogIndexes) -> bool {
        let is_acknowledged = |frame: &u32| match self.observation.transport {
            Transport::Ingest => *frame < self.observation.count_acknowledged_frames(),
            // Any other delivered frame is either exempt or already counted in `frames_lost`.
            Transport::Carrier => log_indexes.get(*frame).is_some(),
        };
        let acknowledged_count = self
            .observation
            .iter_delivered(word.frames.clone())
            .filter(is_acknowledged)
            .count();
        word.kind != WordKind::Backchannel && 2 * acknowledged_count >= word.frames.len()
    }
}
