//! Files the caller's turns with the claims system, without card and account numbers.

use std::ops::Range;

use kiln_agent::Action;
use kiln_agent::spoken::find_digit_runs;

use super::numbers::{find_number_context, is_phone_number};
use super::state::Phase;
use super::{Step, build_action};
use crate::api::{Note, NoteKind, Operation};
use crate::language::loss::TURN_SEPARATOR;
use crate::language::{Rule, Utterance};

/// The longest description or note. A longer text is split into several notes.
const MAX_TEXT_CHARACTERS: usize = 2000;
/// About twelve turns. One note for each turn would saturate the claims system.
const BATCH_BYTES: usize = 700;
const GAP_MARKER: &str = " [words may be missing]";
const UNCONFIRMED_POLICY_MARKER: &str = " [the caller did not confirm the policy number]";
const MIN_CARD_DIGITS: usize = 13;
/// Such a run is a quantity, a year or a house number, unless the turn has more digits.
const MAX_SHORT_DIGITS: usize = 4;

/// Appends the turn `addition` to `text`, up to [`MAX_TEXT_CHARACTERS`].
pub(super) fn append_text(text: &mut String, addition: &str) {
    text.extend([if text.is_empty() { "" } else { TURN_SEPARATOR }, addition]);
    if let Some((index, _)) = text.char_indices().nth(MAX_TEXT_CHARACTERS) {
        text.truncate(index);
    }
}

impl Step<'_> {
    /// Returns the text of the words in `range`. A number stays only if it is short, or if the words
    /// before it say that it is a reference or a phone number.
    pub(super) fn mask_numbers(&self, utterance: &Utterance, range: Range<usize>) -> String {
        self.mask_numbers_with(utterance, range, false)
    }

    /// With `is_requested`, the agent has asked for the words, so a number without a context stays too.
    pub(super) fn mask_numbers_with(
        &self,
        utterance: &Utterance,
        range: Range<usize>,
        is_requested: bool,
    ) -> String {
        let mut runs = utterance.find_values(find_digit_runs);
        runs.retain(|run| run.range.start < range.end && range.start < run.range.end);
        let (mut parts, mut start) = (Vec::new(), range.start);
        let digit_count: usize = runs
            .iter()
            .map(|run| run.value.len())
            .filter(|length| *length > 1)
            .sum();
        for run in &runs {
            let words = run.range.start.max(range.start)..run.range.end.min(range.end);
            let context = find_number_context(utterance, words.start)
                .or_else(|| self.find_previous_context());
            let is_kept = match context {
                _ if self.state.phase == Phase::SecurityCode
                    || run.value.len() >= MIN_CARD_DIGITS =>
                {
                    false
                }
                _ if run.value.len() == 1 => true,
                Some(Rule::CardContext | Rule::PolicyContext) => false,
                Some(_) => true,
                None if is_requested || is_phone_number(&run.value) => true,
                None => {
                    digit_count <= MAX_SHORT_DIGITS
                        && !utterance.matches(Rule::CardContext)
                        && !utterance.matches_in(Rule::DictationPadding, 0..words.start)
                }
            };
            if !is_kept {
                parts.push(utterance.get_text(start..words.start));
                start = words.end;
            }
        }
        parts.push(utterance.get_text(start..range.end));
        parts.join(" [number] ").trim().into()
    }

    /// Returns the rule by which the previous turn introduces a number that it does not contain.
    fn find_previous_context(&self) -> Option<Rule> {
        let turn = self.state.transcript.rsplit(TURN_SEPARATOR).next()?;
        let utterance = Utterance::parse(self.language, turn);
        find_number_context(&utterance, utterance.words.len()).filter(|rule| {
            *rule == Rule::CardContext || utterance.find_values(find_digit_runs).is_empty()
        })
    }

    pub(super) fn follows_reference_context(&self) -> bool {
        matches!(
            self.find_previous_context(),
            Some(Rule::ReferenceContext | Rule::CardContext)
        )
    }

    /// Adds `text` to the transcript, which is sent when it is full, on request, or when the call ends.
    pub(super) fn file_turn(&mut self, text: &str) {
        let state = &mut *self.state;
        if text.is_empty() {
            return;
        }
        let separator = if state.transcript.is_empty() {
            ""
        } else {
            TURN_SEPARATOR
        };
        state.transcript.extend([
            separator,
            text,
            if self.input.has_gap { GAP_MARKER } else { "" },
        ]);
        // The turns wait for the claim that they may belong to, and for the end of a repetition.
        let is_settled = state.claim_index.is_some()
            && state.iter_losses().next().is_none()
            && state.submitted_description.is_empty()
            && state.counts.repetition == 0;
        let max_length = if is_settled {
            BATCH_BYTES
        } else {
            2 * MAX_TEXT_CHARACTERS
        };
        let is_due =
            state.transcript.len() >= max_length || (is_settled && self.output.is_note_requested);
        // A step with an action cannot hold its turn.
        if is_due && !matches!(state.phase, Phase::Hold(_)) {
            self.send_transcript();
        }
    }

    pub(super) fn send_transcript(&mut self) {
        let notes = self.build_notes(NoteKind::Detail, &self.state.transcript);
        if !notes.is_empty() {
            self.state.transcript.clear();
        }
        self.output.actions.extend(notes);
    }

    pub(super) fn send_note(&mut self, kind: NoteKind, text: &str) {
        let notes = self.build_notes(kind, text);
        self.output.actions.extend(notes);
    }

    /// Builds notes on the current claim, or else on the policy. Without either, there are none.
    pub(super) fn build_notes(&self, kind: NoteKind, text: &str) -> Vec<Action> {
        let state = &*self.state;
        let claim = state.get_claim().map(|known| &known.claim);
        let has_policy =
            state.has_policy() || state.phase == Phase::Result(Operation::LookUpPolicy);
        if text.is_empty() || (claim.is_none() && !has_policy) {
            return Vec::new();
        }
        let is_marked = claim.is_none() && !state.is_policy_confirmed;
        let text = [
            text,
            if is_marked {
                UNCONFIRMED_POLICY_MARKER
            } else {
                ""
            },
        ]
        .concat();
        let (mut notes, mut rest) = (Vec::new(), text.as_str());
        while !rest.is_empty() {
            let (chunk, remainder) = rest.split_at(rest.floor_char_boundary(MAX_TEXT_CHARACTERS));
            let note = Note {
                policy_number: claim
                    .map_or(&state.policy_number, |claim| &claim.policy_number)
                    .clone(),
                caller_number: self.input.caller_number.clone(),
                claim_id: claim.map(|claim| claim.claim_id.clone()),
                kind,
                text: chunk.into(),
            };
            notes.push(build_action(Operation::AddNote, &note).in_background());
            rest = remainder;
        }
        notes
    }

    /// Makes the claim at `index` the current one. The turns so far belong to the previous one.
    pub(super) fn select_claim(&mut self, index: usize) {
        if self
            .state
            .claim_index
            .is_some_and(|current| current != index)
        {
            self.send_transcript();
        }
        self.state.claim_index = Some(index);
    }
}
