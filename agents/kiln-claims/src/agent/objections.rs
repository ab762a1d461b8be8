//! Finds the turns that may be a reason not to pay.
//!
//! The grammar cannot know every objection. So a turn raises a [`Doubt`] if it touches the policy, the
//! policyholder, the account or an earlier payment, or has words that nothing explains.

use super::Step;
use super::details::has_content;
use super::doubts::Doubt;
use super::payout::has_payout;
use super::read_back::ReadBack;
use super::selection::POSITION_RULES;
use super::state::{Notice, Payout, Phase, push_unique};
use crate::language::explanation::{
    NARRATIVE_RULES, find_unexplained_clauses, has_unexplained_contrast, has_unexplained_match,
    has_unfamiliar_clause, has_unfamiliar_word, is_unexplained_remark, mentions_loss,
};
use crate::language::number::{POLICY_DIGITS, find_dictation};
use crate::language::{Rule, Utterance};

/// Returns whether `utterance` may say that the caller is not the policyholder.
fn may_name_other_holder(utterance: &Utterance) -> bool {
    let has_unexplained_person = || match mentions_loss(utterance) {
        true => find_unexplained_clauses(utterance, &[Rule::Bystander])
            .into_iter()
            .any(|clause| {
                utterance.matches_in(Rule::ThirdPerson, clause.clone())
                    && utterance.matches_in(Rule::FirstPerson, clause)
            }),
        false => is_unexplained_remark(utterance, &[Rule::Bystander]),
    };
    utterance.matches(Rule::HolderMention)
        || (utterance.matches(Rule::ThirdPerson) && has_unexplained_person())
}

/// Returns whether `utterance` may take back the loss in `description`.
fn may_deny_loss(utterance: &Utterance, description: &str) -> bool {
    utterance.matches(Rule::LossDenial)
        || (utterance.matches(Rule::Recovery)
            && !Utterance::parse(description).matches_any(&[Rule::WaterPeril, Rule::FirePeril]))
}

impl Step<'_> {
    /// Records each doubt that `utterance` raises, except `settled`.
    pub(super) fn record_doubts(&mut self, utterance: &Utterance, settled: Option<Doubt>) {
        self.record_objection(utterance);
        self.load_named_earlier_claim(utterance);
        let doubts = [
            self.may_object_to_policy(utterance)
                .then_some(Doubt::Policy),
            (utterance.matches_any(&[Rule::HolderDoubt, Rule::ThirdParty])
                || (!self.has_unsent_payout() && may_name_other_holder(utterance)))
            .then_some(Doubt::Holder),
            utterance
                .matches_any(&[Rule::AccountDoubt, Rule::BankChange])
                .then_some(Doubt::Account),
            (utterance.matches(Rule::PaymentMention)
                && !self
                    .state
                    .get_claim()
                    .is_some_and(|claim| has_payout(claim, self.state.payout))
                && !self.has_unsent_payout())
            .then_some(Doubt::Payment),
        ];
        self.state.has_unfamiliar_words |=
            mentions_loss(utterance) && has_unfamiliar_word(utterance, &NARRATIVE_RULES);
        // Unrecognized words or stray digits may be a garbled correction of the policy number.
        self.state.has_unfamiliar_words |= self.state.has_policy()
            && !self.input.has_gap
            && (utterance.has_unknown_word() || utterance.matches(Rule::StrayDigits))
            && find_dictation(utterance, "", "").is_none_or(|number| {
                !utterance.matches_in(Rule::DictationPadding, 0..number.range.start)
                    || (number.value.len() < POLICY_DIGITS
                        && number.range.end < utterance.words.len())
            });
        if (self.state.payout == Payout::Offered || self.is_refusal_stored)
            && (self.find_named_claim(utterance))
                .is_some_and(|id| Some(&id) != self.state.get_claim().map(|claim| &claim.claim_id))
        {
            push_unique(&mut self.state.doubts, Doubt::Claim);
        }
        self.has_raised_doubt |= doubts.iter().any(Option::is_some);
        // The question about the holder alone would not cover "give it to her".
        let is_unexplained = settled.is_none()
            && match self.is_about_payment() {
                true => {
                    self.has_unsent_payout()
                        || (!utterance.matches_any(&[Rule::HolderDoubt, Rule::AccountDoubt])
                            && doubts[0].is_none())
                }
                false => doubts.iter().all(Option::is_none),
            }
            && self.has_unexplained_words(utterance);
        for doubt in doubts
            .into_iter()
            .flatten()
            .filter(|doubt| Some(*doubt) != settled)
        {
            // After an offer, the words are likely to be about its payment.
            if doubt != Doubt::Policy
                && self.state.has_stated_offer
                && !self.state.doubts.contains(&doubt)
                && self.find_handover_reason(utterance).is_none()
            {
                self.add_note(doubt.get_note_kind(), utterance);
            }
            if doubt != Doubt::Account
                || utterance.matches_any(&[Rule::AccountTrouble, Rule::BankChange])
            {
                self.add_doubt(doubt);
            } else {
                push_unique(&mut self.state.doubts, doubt);
            }
        }
        // A condition in unknown words may be about the payee.
        if self.state.payout == Payout::Offered
            && settled.is_none()
            && utterance.matches(Rule::Condition)
            && !utterance.matches(Rule::Question)
            && has_content(utterance)
        {
            self.add_doubt(Doubt::Account);
        } else if is_unexplained {
            self.add_doubt(Doubt::Unexplained);
        }
    }

    /// Returns whether the turn answers an offer, or follows an approval whose payout may be unsent.
    fn is_about_payment(&self) -> bool {
        self.state.payout == Payout::Offered || self.is_refusal_stored || self.has_unsent_payout()
    }

    fn has_unexplained_words(&self, utterance: &Utterance) -> bool {
        let state = &*self.state;
        // Before a claim, an unexplained turn gets the read-back again.
        let has_claim = state.phase == Phase::OpeningClaim || state.iter_claims().next().is_some();
        if utterance.matches(Rule::Emergency) {
            return self.has_unsent_payout()
                && utterance.matches_any(&[
                    Rule::ApprovalSubject,
                    Rule::Withdrawal,
                    Rule::PayoutHold,
                ]);
        } else if state.confirmation.is_some()
            && utterance.matches(Rule::LeadingYes)
            && !self.has_unsent_payout()
        {
            // An unclear "yes" gets that question again.
            return false;
        } else if self.has_unsent_payout() && self.is_payout_refusal(utterance) {
            // A turn with a gap is asked for again, and refuses nothing.
            return self.input.has_gap;
        }
        let mut rules = POSITION_RULES.to_vec();
        rules.extend(state.confirmation.is_some().then_some(Rule::Occasion));
        rules.extend(
            find_dictation(utterance, &state.partial_digits, "").map(|_| Rule::NumberContext),
        );
        rules.extend((!self.has_unsent_payout()).then_some(Rule::PlainRefusal));
        rules.extend(state.is_between_claims().then_some(Rule::Disclaimer));
        rules.extend(state.is_between_claims().then_some(Rule::Abandonment));
        rules.extend(
            utterance
                .matches(Rule::SeparateLoss)
                .then_some(Rule::OtherPolicy),
        );
        if !state.other_claims.is_empty()
            && !self.has_unsent_payout()
            && self.find_named_claim(utterance).is_some()
        {
            rules.extend([Rule::ExclusionPrefix, Rule::ExclusionSuffix]);
        }
        rules.extend((!self.is_about_payment()).then_some(Rule::Bystander));
        let answers_offer = self.is_about_payment() && !self.has_unsent_payout();
        let is_question = utterance.matches(Rule::Question);
        let is_everyday_question =
            answers_offer && is_question && !has_unfamiliar_word(utterance, &rules);
        // In the description of a further loss, any clause may name another policy.
        let judges_each_clause = (self.is_about_payment() && !is_everyday_question)
            || state.is_between_claims()
            || utterance.matches(Rule::SeparateLoss);
        let is_unexplained = has_unexplained_match(utterance, Rule::AdministrativeWord, &rules)
            || (self.is_about_payment()
                && has_unexplained_match(utterance, Rule::PaymentQualifier, &rules))
            || has_unexplained_match(utterance, Rule::OtherSubject, &[])
            || has_unexplained_contrast(utterance, &rules)
            || (mentions_loss(utterance) && has_unfamiliar_clause(utterance, &rules))
            || (self.has_unsent_payout() && has_unexplained_match(utterance, Rule::Reconsideration, &rules))
            || (self.is_about_payment() && !is_question && has_unfamiliar_word(utterance, &[&rules[..], &NARRATIVE_RULES].concat()))
            // An answer to an offer may name another payee.
            || (answers_offer && !is_question && has_unexplained_match(utterance, Rule::Party, &[&rules[..], &[Rule::ActingParty]].concat()))
            || (has_claim
                && match judges_each_clause {
                    true => !find_unexplained_clauses(utterance, &rules).is_empty(),
                    false => is_unexplained_remark(utterance, &rules),
                });
        (is_unexplained
            || (self.has_unsent_payout()
                && (utterance.matches_any(&[Rule::Hesitation, Rule::HolderMention])
                    || (utterance.matches(Rule::PolicyMention)
                        && !utterance.matches(Rule::SeparateLoss))))
            || (state.get_claim())
                .is_some_and(|claim| may_deny_loss(utterance, &claim.description)))
            && (self.input.has_gap || self.find_handover_reason(utterance).is_none())
    }

    /// Returns whether `utterance` may object to a policy number that the caller has accepted.
    fn may_object_to_policy(&self, utterance: &Utterance) -> bool {
        let state = &*self.state;
        if state.phase == Phase::AwaitingPolicy || state.read_back != ReadBack::Accepted {
            return false;
        }
        let names_other_policy = utterance.matches(Rule::PolicyMention)
            || (state.iter_claims().next().is_some()
                && utterance.matches(Rule::PolicyKind)
                && !utterance.matches(Rule::Cover));
        let is_objection = utterance.matches_any(&[Rule::PolicyDoubt, Rule::PolicyRejection])
            || (!state.has_stated_offer && utterance.matches(Rule::Correction))
            || (state.stated_notices.contains(&Notice::PolicyVerified)
                && utterance.matches(Rule::LeadingNo));
        // A number in the turn says which policy is meant.
        let has_number = || find_dictation(utterance, "", "").is_some();
        match state.is_between_claims() || utterance.matches(Rule::SeparateLoss) {
            true => {
                (names_other_policy || is_objection)
                    && !has_number()
                    && !utterance.matches(Rule::OtherPolicy)
            }
            false => {
                is_objection || (names_other_policy && !has_number() && !self.has_unsent_payout())
            }
        }
    }
}
