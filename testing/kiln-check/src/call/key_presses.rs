//! `words_lost`: compares the caller's key presses with the committed transcripts.

use super::CallCheck;
use super::frames::LogIndexes;
use crate::findings::ViolationKey::WordsLost;
use crate::observation::Transport;

const MAX_CARRIER_OFFSET_FRAMES: u32 = 10;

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
        // A carrier sends keys apart from the audio, so one may be logged a few frames away.
        let tolerance = match self.observation.transport {
            Transport::Ingest => 0,
            Transport::Carrier => MAX_CARRIER_OFFSET_FRAMES,
        };
        let open_turn_frame = self.find_open_turn_frame(log_indexes);
        let mut remaining = committed.iter().peekable();
        let is_complete = self.observation.key_presses.iter().all(|&(frame, key)| {
            let is_committed = remaining.next_if(|(index, committed_key)| {
                // If the line lost `frame`, the key belongs between its logged neighbours.
                let first_frame = (0..=frame).rfind(|frame| log_indexes.get(*frame).is_some());
                let first_index = first_frame
                    .and_then(|frame| log_indexes.get(frame))
                    .unwrap_or(0);
                let last_index = log_indexes
                    .map_range(frame..self.count_sent_frames())
                    .map_or(u32::MAX, |range| range.start);
                *committed_key == char::from(key)
                    && (first_index.saturating_sub(tolerance)
                        ..=last_index.saturating_add(tolerance))
                        .contains(index)
            });
            is_committed.is_some() || frame >= open_turn_frame || log_indexes.get(frame).is_none()
        });
        if !is_complete || remaining.peek().is_some() {
            let pressed: Vec<_> = (self.observation.key_presses.iter())
                .map(|&(frame, key)| (log_indexes.get(frame), char::from(key)))
                .collect();
            let explanation = format!(
                "by log index, the committed keys are {committed:?}, but the caller pressed {pressed:?}"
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
