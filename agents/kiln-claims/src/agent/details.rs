//! Sends the caller's words to the claims system as notes.

use kiln_agent::{Action, HeardHistory};

use super::numbers::CARD_DIGITS;
use super::read_back::ReadBack;
use super::state::{Payout, Phase, State};
use super::{Step, build_action};
use crate::api::{Claim, Note, NoteKind, Operation};
use crate::language::number::{MIN_DICTATED_DIGITS, redact_numbers};
use crate::language::{Rule, Utterance};

/// The longest description or note. A longer detail is split into several notes.
pub(super) const MAX_TEXT_CHARACTERS: usize = 2000;
/// About twelve turns.
const DETAIL_BATCH_BYTES: usize = 700;
const GAP_MARKER: &str = " [words may be missing]";
const MAX_REPETITION_COUNT: u32 = 6;
/// The words that these match are served by the agent itself.
const REQUEST_RULES: [Rule; 21] = [
    Rule::FunctionWord,
    Rule::Transfer,
    Rule::Goodbye,
    Rule::PaymentRefusal,
    Rule::Withdrawal,
    Rule::OfferRefusal,
    Rule::Payout,
    Rule::Status,
    Rule::ClaimRequest,
    Rule::Repeat,
    Rule::Wait,
    Rule::RecordingQuestion,
    Rule::IdentityQuestion,
    Rule::SmallTalk,
    Rule::Denial,
    Rule::Correction,
    Rule::SeparateLoss,
    Rule::SameLoss,
    Rule::LeadingYes,
    Rule::Affirmation,
    Rule::DictationPadding,
];

/// Returns the text of `utterance` without its card and account numbers.
pub(super) fn redact_text(utterance: &Utterance) -> String {
    match utterance.matches(Rule::AccountContext) || utterance.matches(Rule::AccountDoubt) {
        true => redact_numbers(utterance, MIN_DICTATED_DIGITS),
        false => redact_numbers(utterance, *CARD_DIGITS.start()),
    }
}

/// Returns whether `utterance` says more than the requests that the agent knows.
pub(super) fn has_content(utterance: &Utterance) -> bool {
    utterance.has_unmatched_word(&REQUEST_RULES)
}

impl State {
    /// Returns the digits of an incomplete number, if the last detail introduces a reference or an amount. Others may be part of an account or card number.
    pub(super) fn get_notable_digits(&self) -> &str {
        match !self.partial_digits.is_empty()
            && self.get_claim().is_some()
            && !self.is_payout_blocked
            && self.doubts.is_empty()
            && Utterance::parse(&self.unsent_details).matches(Rule::NumberIntroduction)
        {
            true => &self.partial_digits,
            false => "",
        }
    }
}

impl Step<'_> {
    /// Keeps `utterance` as a detail if it has content that no description or note has.
    pub(super) fn keep_unused_words(&mut self, utterance: &Utterance) {
        // Without a policy, the agent cannot act on these.
        let is_early_withdrawal = !self.state.has_policy()
            && utterance.matches_any(&[Rule::Withdrawal, Rule::PayoutHold]);
        if !self.is_text_stored
            && (is_early_withdrawal || self.has_raised_doubt || has_content(utterance))
        {
            self.append_detail(&redact_text(utterance));
            if self.state.unsent_details.len() >= DETAIL_BATCH_BYTES {
                self.send_details();
            }
        }
    }

    pub(super) fn append_detail(&mut self, text: &str) {
        self.state.unsent_details.extend([" ", text]);
        if self.input.has_gap {
            self.state.unsent_details += GAP_MARKER;
        }
    }

    /// Removes the last detail if it is `text`.
    pub(super) fn remove_detail(&mut self, text: &str) {
        let details = &mut self.state.unsent_details;
        if let Some(rest) = details.trim_end_matches(GAP_MARKER).strip_suffix(text) {
            details.truncate(rest.trim_end().len());
        }
    }

    /// Collects a detail. One note for each turn would saturate the claims system, so details are
    /// sent when the caller asks for a note, when a batch is full, or as the call's closing action.
    pub(super) fn note_detail(&mut self, utterance: &Utterance) {
        if self.note_detail_of_other_claim(utterance) {
            return;
        }
        let state = &mut *self.state;
        let text = redact_text(utterance);
        if state.payout != Payout::Offered
            && format!("{} ", state.unsent_details).contains(&format!(" {text} "))
        {
            state.repetition_count += 1;
        } else {
            state.repetition_count = 0;
        }
        self.append_detail(&text);
        self.is_text_stored = true;
        let state = &*self.state;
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

    /// Sends `utterance` as a note if it names a claim other than the current one. Returns whether it does.
    fn note_detail_of_other_claim(&mut self, utterance: &Utterance) -> bool {
        let state = &*self.state;
        let has_choice = state.get_claim().is_some()
            && !state.other_claims.is_empty()
            && utterance.matches(Rule::ClaimMention);
        let claim_id = has_choice
            .then(|| self.find_named_claim(utterance))
            .flatten();
        let Some((claim, _)) = (state.other_claims.iter())
            .find(|(claim, _)| Some(&claim.claim_id) == claim_id.as_ref())
        else {
            return false;
        };
        self.remark = format!("I am adding that to this report: {}.", claim.description);
        let notes = self.build_claim_notes(Some(claim), NoteKind::Detail, &redact_text(utterance));
        self.actions.extend(notes);
        self.is_text_stored = true;
        true
    }

    /// Sends the details, unless the policy may be a misheard one.
    pub(super) fn send_details(&mut self) {
        if self.state.has_policy() && self.state.read_back == ReadBack::Accepted {
            let details = std::mem::take(&mut self.state.unsent_details);
            self.actions
                .extend(self.build_notes(NoteKind::Detail, &details));
        }
    }

    /// Builds the notes of what the claims system would lack if the call ended now.
    pub(super) fn build_closing_notes(&self) -> Vec<Action> {
        let state = &*self.state;
        let text = match state.phase {
            Phase::AwaitingPolicy => {
                let text = format!("{}{}", state.description, state.unsent_details);
                return (state.other_claims.last()).map_or_else(Vec::new, |(claim, _)| {
                    self.build_claim_notes(Some(claim), NoteKind::Detail, &text)
                });
            }
            // If the claim exists already, `open_claim` stores no description.
            Phase::VerifyingPolicy | Phase::AwaitingDescription | Phase::OpeningClaim => {
                let request = state
                    .deferred_handover
                    .as_ref()
                    .map_or("", |(_, text)| text);
                format!("{}{} {request}", state.description, state.unsent_details)
                    .trim()
                    .into()
            }
            Phase::ClaimOpen(_) if state.unsent_details.ends_with(state.get_notable_digits()) => {
                state.unsent_details.clone()
            }
            Phase::ClaimOpen(_) => {
                format!("{} {}", state.unsent_details, state.get_notable_digits())
            }
        };
        let suffix = match state.read_back {
            _ if text.is_empty() => "",
            _ if !state.has_policy() => " [the call ended before the policy was verified]",
            ReadBack::Accepted => "",
            _ => " [the caller did not confirm the policy number]",
        };
        self.build_notes(NoteKind::Detail, &(text + suffix))
    }

    /// Sends a note, which needs a verified policy. Returns whether it did.
    pub(super) fn add_note(&mut self, kind: NoteKind, utterance: &Utterance) -> bool {
        if self.state.has_policy() {
            let text = match kind {
                NoteKind::BankDetails => redact_numbers(utterance, 2),
                _ => redact_text(utterance),
            };
            let named_claim = matches!(kind, NoteKind::Dispute | NoteKind::Request)
                .then(|| self.find_only_named_claim(utterance));
            let claim = named_claim.flatten().or(self.state.get_claim());
            self.actions
                .extend(self.build_claim_notes(claim, kind, &text));
            self.is_text_stored |= kind != NoteKind::ContactNumber;
        }
        self.state.has_policy()
    }

    pub(super) fn build_notes(&self, kind: NoteKind, text: &str) -> Vec<Action> {
        self.build_claim_notes(self.state.get_claim(), kind, text)
    }

    fn build_claim_notes(&self, claim: Option<&Claim>, kind: NoteKind, text: &str) -> Vec<Action> {
        let characters: Vec<char> = text.trim().chars().collect();
        let notes = characters.chunks(MAX_TEXT_CHARACTERS).map(|chunk| Note {
            policy_number: claim
                .map_or(&self.state.policy_number, |claim| &claim.policy_number)
                .clone(),
            caller_number: self.input.caller_number.clone(),
            claim_id: claim.map(|claim| claim.claim_id.clone()),
            kind,
            text: chunk.iter().collect(),
        });
        notes
            .map(|note| build_action(Operation::AddNote, &note).in_background())
            .collect()
    }
}
