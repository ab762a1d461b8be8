//! `words_lost`: compares the spoken words with the committed transcripts.

use std::cmp::Reverse;

use kiln_protocol::UNKNOWN_WORD;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{StepCommitted, Word};

use super::CallCheck;
use super::frames::LogIndexes;
use super::key_presses::parse_key;
use crate::findings::Exemption;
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
                        "although the caller did not say it there"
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
        let open_turn_frame = self.find_open_turn_frame(log_indexes);
        for (word, step) in spoken_words.iter().zip(&word_steps) {
            if step.is_none() && self.is_half_acknowledged(word, log_indexes) {
                match self.find_word_exemption(word, open_turn_frame, log_indexes) {
                    Ok(exemption) => self.findings.excused.add(exemption, 1),
                    Err(problem) => {
                        let explanation =
                            format!("{:?} at frames {:?} {problem}", word.text, word.frames);
                        self.report_violation(WordsLost, explanation);
                    }
                }
            }
        }
        word_steps
    }

    /// Returns the first frame of the one turn that may have been open when the call ended.
    pub(super) fn find_open_turn_frame(&self, log_indexes: &LogIndexes) -> u32 {
        let last_words = self.iter_steps().filter_map(|step| step.words.last());
        let committed_end = last_words.map(|word| word.end_frame).max().unwrap_or(0);
        log_indexes
            .count_sent_frames(committed_end)
            .max(self.observation.last_turn_frame)
    }

    /// Returns why `word` need not be in a committed transcript, or else what is wrong.
    fn find_word_exemption(
        &self,
        word: &SpokenWord,
        open_turn_frame: u32,
        log_indexes: &LogIndexes,
    ) -> Result<Exemption, &'static str> {
        let mut late_frames = log_indexes.late_frames.range(word.frames.clone());
        if word.kind == WordKind::Backchannel {
            Ok(Exemption::WordsOutsideTurns)
        } else if word.frames.end > open_turn_frame {
            Ok(Exemption::WordsInOpenTurn)
        } else if late_frames.clone().next().is_none() {
            let record_index = (word.frames.clone())
                .find_map(|frame| self.find_late_packet(frame))
                .ok_or("is in no committed transcript")?;
            self.find_late_input_exemption(word.frames.clone(), record_index)
                .ok_or("arrived in late packets, and the caller was not asked again")
        } else {
            let record_index = late_frames
                .find_map(|(_, &(source, sequence))| self.find_late_word(word, source, sequence))
                .ok_or("arrived late and is in no late transcript")?;
            self.find_late_input_exemption(word.frames.clone(), record_index)
                .ok_or("arrived late, and the caller was not asked again")
        }
    }

    /// Returns the index of the record whose late transcript has `word`.
    fn find_late_word(&self, word: &SpokenWord, source: u16, sequence: u32) -> Option<usize> {
        self.iter_record_kinds().position(|kind| {
            matches!(kind, Kind::LateTranscript(transcript) if transcript.source == u32::from(source)
                && transcript.words.iter().any(|late| {
                    late.text == word.text.as_str() && (late.first_frame..late.end_frame).contains(&sequence)
                }))
        })
    }

    fn is_half_acknowledged(&self, word: &SpokenWord, log_indexes: &LogIndexes) -> bool {
        let is_acknowledged = |frame: &u32| match self.observation.transport {
            Transport::Ingest => *frame < self.observation.count_acknowledged_frames(),
            // Any other delivered frame is either exempt or already counted in `frames_lost`.
            Transport::Carrier => {
                log_indexes.get(*frame).is_some()
                    || log_indexes.late_frames.contains_key(frame)
                    || self.find_late_packet(*frame).is_some()
            }
        };
        let delivered = self.observation.iter_delivered(word.frames.clone());
        2 * delivered.filter(is_acknowledged).count() >= word.frames.len()
    }
}
