//! Decides what a dictated number is, and looks up a policy number.

use std::ops::RangeInclusive;

use kiln_agent::spoken::{Match, spell_digits};

use super::state::{Notice, Payout, Phase};
use super::{Step, build_action};
use crate::api::{NoteKind, Operation, PolicyQuery};
use crate::language::number::{POLICY_DIGITS, find_policy_digits};
use crate::language::{Rule, Utterance};

/// From a national number without its zero to one with an international prefix.
const PHONE_DIGITS: RangeInclusive<usize> = 10..=14;
pub(super) const CARD_DIGITS: RangeInclusive<usize> = 15..=19;

impl Step<'_> {
    pub(super) fn apply_number(&mut self, utterance: &Utterance, number: &Match<String>) {
        self.state.partial_digits.clear();
        let (digits, policy_digits) =
            (number.value.as_str(), find_policy_digits(utterance, number));
        let names_policy = utterance.matches(Rule::PolicyContext);
        let names_phone = utterance.matches_in(Rule::ContactContext, 0..number.range.start);
        let names_reference = utterance.matches(Rule::ReferenceContext);
        let is_bare = utterance.matches_in(Rule::DictationPadding, 0..number.range.start);
        let is_policy = match self.state.phase {
            Phase::AwaitingPolicy => names_policy || !names_phone,
            Phase::VerifyingPolicy | Phase::AwaitingDescription => {
                names_policy || (is_bare && !names_phone)
            }
            Phase::OpeningClaim | Phase::ClaimOpen(_) => {
                names_policy && matches!(self.state.payout, Payout::Idle | Payout::Offered)
            }
        };
        if is_policy && policy_digits.len() == POLICY_DIGITS {
            self.look_up_policy(policy_digits);
        } else if !is_policy
            && !names_reference
            && (utterance.matches(Rule::AccountContext) || CARD_DIGITS.contains(&digits.len()))
            && !names_phone
        {
            self.hand_over(NoteKind::BankDetails, utterance);
        } else if !is_policy
            && !names_phone
            && !names_reference
            && self.is_unclear_policy_correction(utterance)
        {
            self.discard_policy();
        } else if !is_policy && !names_phone && !is_bare {
            self.apply_detail(utterance);
        } else if digits.len() < POLICY_DIGITS && !digits.is_empty() {
            self.state.partial_digits = digits.into();
        } else if is_policy {
            self.reject_turn("I am sorry, I did not get exactly ten digits.");
        } else if !PHONE_DIGITS.contains(&digits.len()) {
            self.reject_turn("I am sorry, I did not get a whole phone number.");
        } else if self.add_note(NoteKind::ContactNumber, &Utterance::parse(digits)) {
            self.remark = format!(
                "Thank you, I am noting the number ending {}.",
                spell_digits(&digits[digits.len() - 3..])
            );
            self.state.last_number = digits.into();
        } else {
            self.remark = "Please give me that number again once I have found your policy.".into();
        }
    }

    pub(super) fn look_up_policy(&mut self, number: &str) {
        self.state.last_number = number.into();
        if number == self.state.policy_number && self.state.phase != Phase::AwaitingPolicy {
            if self.state.get_claim().is_some() {
                self.remark = "Thank you, that is the policy that I already have.".into();
            }
            return self.add_notice(Notice::PolicyVerified);
        }
        self.send_details();
        let query = PolicyQuery {
            policy_number: number.into(),
            caller_number: self.input.caller_number.clone(),
        };
        self.actions
            .push(build_action(Operation::LookUpPolicy, &query));
        if self.state.get_claim().is_some() {
            self.state.description.clear();
        }
        self.state.policy_number = number.into();
        self.state.phase = Phase::VerifyingPolicy;
        self.state.payout = Payout::Idle;
        self.state.other_claims.clear();
    }
}
