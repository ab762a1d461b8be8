//! Turns descriptions into claims and notes.

use kiln_agent::{Action, HeardHistory};

use super::numbers::CARD_DIGITS;
use super::read_back::ReadBack;
use super::state::{Confirmation, Notice, Payout, Phase};
use super::{Closing, Step, build_action};
use crate::api::{NewClaim, Note, NoteKind, Operation};
use crate::language::loss::{count_shared_subjects, have_different_causes, summarize_loss};
use crate::language::number::redact_numbers;
use crate::language::{Rule, Utterance};

/// The longest description or note. A longer detail is split into several notes.
const MAX_TEXT_CHARACTERS: usize = 2000;
/// About twelve turns.
const DETAIL_BATCH_BYTES: usize = 700;
const MAX_REPETITION_COUNT: u32 = 6;
/// A shorter turn is not offered back as the description of a loss.
const MIN_DESCRIPTION_WORDS: usize = 3;

impl Step<'_> {
    /// Applies a turn that asserts a loss.
    pub(super) fn apply_loss(&mut self, utterance: &Utterance) {
        let Some(claim) = self.state.get_claim() else {
            return match self.state.phase {
                Phase::OpeningClaim => self.apply_detail(utterance),
                _ => self.extend_description(utterance),
            };
        };
        let description = build_description("", utterance);
        let has_new_cause = (self
            .state
            .other_claims
            .iter()
            .map(|(claim, _)| claim)
            .chain([claim]))
        .all(|claim| have_different_causes(&claim.description, &description));
        if has_new_cause && self.state.payout != Payout::Offered {
            self.state.confirmation = Some(Confirmation::SeparateLoss);
        }
        self.state.description = description;
        self.note_detail(utterance);
    }

    /// Applies the caller's statement that a loss is not that of the current claim. `loss` is its
    /// description, if the same turn has one.
    pub(super) fn apply_separate_loss(&mut self, loss: Option<&Utterance>) {
        let Some(claim) = self.state.get_claim() else {
            return;
        };
        // The same item and the same cause suggest that the caller is reporting one loss twice.
        let is_repetition =
            loss.is_some_and(|loss| count_shared_subjects(loss, &claim.description) >= 2);
        if let Some(loss) = loss {
            self.state.description = build_description("", loss);
        }
        if is_repetition || self.state.is_description_unheard || self.state.is_awaiting_result() {
            self.add_notice(Notice::Description);
            self.state.confirmation = Some(Confirmation::SeparateLoss);
        } else {
            self.send_details();
            self.state.suspend_claim(Phase::AwaitingDescription);
            if self.state.description.is_empty() {
                self.remark = "All right, I can open another claim for a separate loss.".into();
            }
        }
    }

    /// Makes the claim that `utterance` refers to the current one. Returns false, and asks, if it
    /// refers to a loss that has no claim.
    pub(super) fn select_claim(&mut self, utterance: &Utterance) -> bool {
        let state = &mut *self.state;
        if state.other_claims.is_empty() && state.description.is_empty() {
            return true;
        }
        let count_references = |description: &str| count_shared_subjects(utterance, description);
        let current_count = state
            .get_claim()
            .map(|claim| count_references(&claim.description));
        let best_other = (state
            .other_claims
            .iter()
            .map(|(claim, _)| count_references(&claim.description)))
        .zip(0..)
        .max();
        let is_describing = current_count.is_none() && !state.description.is_empty();
        if let Some((count, index)) = best_other
            && Some(count) > current_count
            && !is_describing
            && !state.is_awaiting_result()
        {
            self.send_details();
            self.state.resume_claim(index);
        } else if utterance.matches(Rule::ItemPayout)
            && current_count.is_some_and(|count| count < count_references(&state.description))
        {
            state.confirmation = Some(Confirmation::SeparateLoss);
            self.add_notice(Notice::Description);
            return false;
        }
        true
    }

    /// Applies a turn that is neither a loss nor a request that the agent knows.
    pub(super) fn apply_detail(&mut self, utterance: &Utterance) {
        let is_question = utterance.matches(Rule::Question);
        let is_statement = !is_question && utterance.words.len() >= MIN_DESCRIPTION_WORDS;
        let names_property = is_statement && utterance.matches(Rule::PossibleLoss);
        self.remark = match self.state.phase {
            Phase::ClaimOpen(_) if is_question && !self.state.is_awaiting_result() => {
                "I am sorry, I cannot answer that, but you can ask for a person.".into()
            }
            Phase::OpeningClaim | Phase::ClaimOpen(_) => return self.note_detail(utterance),
            _ if names_property && !self.state.description.is_empty() => {
                return self.extend_description(utterance);
            }
            Phase::AwaitingDescription if !self.state.description.is_empty() => {
                self.note_detail(utterance);
                return self.remark.clear();
            }
            _ if !names_property && utterance.matches(Rule::ClaimRequest) => {
                return self.remark = "Of course, I can help you to make a claim.".into();
            }
            Phase::AwaitingPolicy => "I can help with that once I have your ten digits.".into(),
            // A caller whose loss the grammar does not know can still claim, by confirming it.
            _ if names_property || (is_statement && self.state.failure_count >= 2) => {
                let description = build_description("", utterance);
                return self.state.confirmation = Some(Confirmation::Loss(description));
            }
            _ => "To open a claim, I need to know what was lost or damaged.".into(),
        };
        self.count_idle_turn();
    }

    /// Applies the caller's statement, before a claim is open, that there is nothing to claim.
    pub(super) fn apply_disclaimer(&mut self) {
        self.state.description.clear();
        self.state.topics.clear();
        self.remark = "All right, I am not opening a claim for that.".into();
        match self.state.other_claims.len().checked_sub(1) {
            Some(last_index) => self.state.resume_claim(last_index),
            None => self.state.confirmation = Some(Confirmation::Transfer),
        }
    }

    fn extend_description(&mut self, utterance: &Utterance) {
        self.state.description = build_description(&self.state.description, utterance);
        // The gap may hide a negation, so the description counts only once the caller confirms it.
        self.state.confirmation = (self.input.has_gap)
            .then(|| Confirmation::Loss(std::mem::take(&mut self.state.description)));
        self.remark = match self.state.phase {
            Phase::AwaitingPolicy if !self.input.has_gap => {
                "I am sorry to hear that. I can open a claim for it.".into()
            }
            _ => String::new(),
        };
    }

    pub(super) fn open_claim_if_described(&mut self) {
        let state = &mut *self.state;
        if state.phase == Phase::AwaitingDescription
            && !state.description.is_empty()
            && state.read_back == ReadBack::Accepted
            && self.closing == Closing::NextQuestion
        {
            let new_claim = NewClaim {
                policy_number: state.policy_number.clone(),
                caller_number: self.input.caller_number.clone(),
                description: state.description.clone(),
                distinct_from: state
                    .other_claims
                    .iter()
                    .map(|(claim, _)| claim.claim_id.clone())
                    .collect(),
            };
            self.actions
                .push(build_action(Operation::OpenClaim, &new_claim));
            state.phase = Phase::OpeningClaim;
        }
    }

    /// Announces the current claim, which the claims system has just returned for `description`.
    pub(super) fn announce_claim(&mut self) {
        let Phase::ClaimOpen(claim) = &mut self.state.phase else {
            return;
        };
        let description = std::mem::take(&mut self.state.description);
        if !claim.is_existing {
            claim.description = summarize_loss(&description);
        } else if claim.description != description {
            if have_different_causes(&claim.description, &description) {
                self.state.confirmation = Some(Confirmation::SeparateLoss);
                self.state.topics.clear();
            }
            claim.description = summarize_loss(&claim.description);
            self.add_note(NoteKind::Detail, &Utterance::parse(&description));
            self.state.description = description;
        } else {
            claim.description = summarize_loss(&description);
        }
        self.state.question_count = 0;
        self.add_notice(Notice::ClaimOpened);
        self.add_notice(Notice::Description);
    }

    /// Collects a detail. One note for each turn would saturate the claims system, so details are
    /// sent when the caller asks for a note, when a batch is full, or as the call's closing action.
    fn note_detail(&mut self, utterance: &Utterance) {
        let state = &mut *self.state;
        let text = redact_numbers(utterance, *CARD_DIGITS.start());
        if state.payout != Payout::Offered
            && format!("{} ", state.unsent_details).contains(&format!(" {text} "))
        {
            state.repetition_count += 1;
        } else {
            state.repetition_count = 0;
        }
        state.unsent_details.extend([" ", &text]);
        if self.input.has_gap {
            state.unsent_details += " [words may be missing]";
        }
        if state.repetition_count >= MAX_REPETITION_COUNT {
            self.send_details();
            return self.end_stalled_call();
        }
        let is_full =
            state.unsent_details.len() >= DETAIL_BATCH_BYTES && state.repetition_count == 0;
        if is_full || utterance.matches(Rule::NoteRequest) {
            self.send_details();
        }
        self.remark = match self.state.payout {
            Payout::Offered if self.input.has_heard_before_turn("approve") => {
                "I need a clear yes or no."
            }
            Payout::Offered => "",
            _ if self.state.is_awaiting_result() => "",
            _ if self.input.has_gap => "I am adding what I heard to your claim.",
            _ => "Thank you, I am adding those details to your claim.",
        }
        .into();
    }

    /// Sends the details, unless the policy may be a misheard one.
    pub(super) fn send_details(&mut self) {
        if self.state.read_back == ReadBack::Accepted {
            self.actions.extend(self.build_detail_notes());
            self.state.unsent_details.clear();
        }
    }

    pub(super) fn build_detail_notes(&self) -> Vec<Action> {
        self.build_notes(NoteKind::Detail, &self.state.unsent_details)
    }

    /// Sends a note, which needs a verified policy. Returns whether it did.
    pub(super) fn add_note(&mut self, kind: NoteKind, utterance: &Utterance) -> bool {
        if self.state.has_policy() {
            let min_redacted_digits = if kind == NoteKind::BankDetails {
                2
            } else {
                *CARD_DIGITS.start()
            };
            let text = redact_numbers(utterance, min_redacted_digits);
            self.actions.extend(self.build_notes(kind, &text));
        }
        self.state.has_policy()
    }

    fn build_notes(&self, kind: NoteKind, text: &str) -> Vec<Action> {
        let characters: Vec<char> = text.trim().chars().collect();
        let notes = characters.chunks(MAX_TEXT_CHARACTERS).map(|chunk| Note {
            policy_number: self.state.policy_number.clone(),
            caller_number: self.input.caller_number.clone(),
            claim_id: self.state.get_claim().map(|claim| claim.claim_id.clone()),
            kind,
            text: chunk.iter().collect(),
        });
        notes
            .map(|note| build_action(Operation::AddNote, &note).in_background())
            .collect()
    }
}

/// Appends `utterance` to `prefix`, without its card numbers.
fn build_description(prefix: &str, utterance: &Utterance) -> String {
    let text = redact_numbers(utterance, *CARD_DIGITS.start());
    let text = format!("{prefix} {}", text.trim_start_matches("and "));
    text.trim_start()
        .chars()
        .take(MAX_TEXT_CHARACTERS)
        .collect()
}
