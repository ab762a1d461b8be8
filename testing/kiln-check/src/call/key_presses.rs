//! `words_lost`: compares the caller's key presses with the committed transcripts.

use std::collections::BTreeSet;

use kiln_protocol::record::record::Kind;

use super::CallCheck;
use super::frames::LogIndexes;
use crate::findings::Exemption;
use crate::findings::ViolationKey::WordsLost;
use crate::observation::Transport;

const MAX_CARRIER_OFFSET_FRAMES: u32 = 10;

impl CallCheck<'_> {
    /// Returns whether the log has `frame` only from a copy to which the carrier sends no keys, and
    /// the main stream delivered it to no working gateway.
    fn is_key_missing_from_copy(&self, frame: u32, log_indexes: &LogIndexes) -> bool {
        let is_from_copy = match log_indexes.get(frame) {
            Some(log_index) => self.is_from_copy(log_index),
            None => (log_indexes.late_frames.get(&frame))
                .is_some_and(|(source, _)| self.is_copy((*source).into())),
        };
        let observation = self.observation;
        let has_main_stream_failed = match observation.find_gateways(frame) {
            [Some(gateway), Some(_)] => {
                observation.is_unconfirmed(frame)
                    || (self.faults)
                        .excuses_lost_frame(gateway, observation.get_delivery_time(frame))
            }
            _ => true,
        };
        observation.has_keyless_copy && has_main_stream_failed && is_from_copy
    }

    /// Returns whether a redundant source logged the frame at `log_index`.
    pub(super) fn is_from_copy(&self, log_index: u32) -> bool {
        let source = self
            .log
            .records
            .iter()
            .rev()
            .find_map(|record| match &record.kind {
                Some(Kind::LegStarted(started)) if record.frame_count <= log_index => {
                    Some(started.leg)
                }
                _ => None,
            });
        source.is_some_and(|source| self.is_copy(source))
    }

    fn is_copy(&self, source: u32) -> bool {
        self.iter_record_kinds().any(|kind| {
            matches!(kind, Kind::SourceStarted(started) if started.source == source && started.is_redundant)
        })
    }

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
        // The lengths of the prefixes of `committed` that the presses so far can match.
        let mut lengths = BTreeSet::from([0]);
        for &(frame, key) in &self.observation.key_presses {
            // If the line lost `frame` or those before it, the key belongs between its logged neighbours.
            let first_index = log_indexes
                .map_range(0..frame)
                .map_or(0, |range| range.end - 1);
            let last_index = log_indexes
                .map_range(frame..self.count_sent_frames())
                .map_or(u32::MAX, |range| range.start);
            let indexes =
                first_index.saturating_sub(tolerance)..=last_index.saturating_add(tolerance);
            let is_match = |length: &&usize| {
                committed.get(**length).is_some_and(|(index, other)| {
                    *other == char::from(key) && indexes.contains(index)
                })
            };
            let matches: Vec<_> = lengths
                .iter()
                .filter(is_match)
                .map(|length| length + 1)
                .collect();
            if frame < open_turn_frame {
                let late_record_index = self.iter_record_kinds().position(|kind| {
                    matches!(kind, Kind::LateTranscript(late) if indexes.contains(&late.position)
                        && late.words.iter().any(|word| parse_key(&word.text) == Some(key.into())))
                });
                let exemption = match late_record_index {
                    Some(index) => self.find_late_input_exemption(frame..frame + 1, index),
                    None => (self.is_key_missing_from_copy(frame, log_indexes))
                        .then_some(Exemption::KeysMissingFromCopy),
                };
                let is_delivered = log_indexes.get(frame).is_some()
                    || log_indexes.late_frames.contains_key(&frame);
                match exemption {
                    Some(exemption) => {
                        (self.findings.excused).add(exemption, matches.is_empty().into())
                    }
                    None if is_delivered => lengths.clear(),
                    None => {}
                }
            }
            lengths.extend(matches);
        }
        if !lengths.contains(&committed.len()) {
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
