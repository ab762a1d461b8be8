//! Refusals of a payout that the caller approved on an earlier call, and that may await an operator.

use super::details::redact_text;
use super::doubts::Doubt;
use super::read_back::ReadBack;
use super::selection::{POSITION_RULES, has_claim_reference};
use super::state::{Confirmation, Payout, Phase, push_unique};
use super::{Closing, Step};
use crate::api::{Claim, NoteKind};
use crate::language::explanation::{
    NARRATIVE_RULES, find_unexplained_clauses, has_unexplained_match, has_unfamiliar_word,
    mentions_loss,
};
use crate::language::loss::{
    count_shared_subjects, have_different_causes, is_loss, summarize_loss,
};
use crate::language::number::{POLICY_DIGITS, find_dictation};
use crate::language::{Rule, Utterance};

/// Returns whether `utterance` states a reason not to pay, as a complaint about a delay does not.
pub(super) fn objects_to_payout(utterance: &Utterance) -> bool {
    utterance.matches_any(&[
        Rule::PaymentRefusal,
        Rule::ClaimWithdrawal,
        Rule::BankChange,
    ]) || (utterance.matches(Rule::Complaint) && utterance.matches(Rule::AmountDispute))
}

fn has_objection_words(utterance: &Utterance) -> bool {
    objects_to_payout(utterance)
        || utterance.matches_any(&[Rule::ThirdParty, Rule::Withdrawal, Rule::PayoutHold])
        || (utterance.matches(Rule::AccountDoubt) && utterance.matches(Rule::AccountTrouble))
}

impl Step<'_> {
    /// Remembers those of the policy's `claims` that this call has not loaded.
    pub(super) fn store_earlier_claims(&mut self, claims: Vec<Claim>) {
        let state = &mut *self.state;
        // The claims of a policy that the caller has corrected may be someone else's.
        state
            .earlier_claims
            .retain(|(_, payout)| *payout != Payout::Idle);
        for claim in claims {
            if claim.offer.is_some()
                && claim.payment.is_none()
                && state.find_claim_mut(&claim.claim_id).is_none()
            {
                let claim = Claim {
                    description: summarize_loss(&claim.description),
                    policy_number: state.policy_number.clone(),
                    is_existing: true,
                    ..claim
                };
                state.earlier_claims.push((claim, Payout::Idle));
            }
        }
    }

    /// Returns the indexes of the policy's earlier claims that share the most subjects with `utterance`, if that is at least `min_count`.
    pub(super) fn find_earlier_claims(
        &self,
        utterance: &Utterance,
        min_count: usize,
    ) -> Vec<usize> {
        let counts = Vec::from_iter(self.state.earlier_claims.iter().map(|(claim, _)| {
            (claim.policy_number == self.state.policy_number)
                .then(|| count_shared_subjects(utterance, &claim.description))
        }));
        let max_count = counts
            .iter()
            .flatten()
            .fold(min_count, |max, count| max.max(*count));
        Vec::from_iter((0..counts.len()).filter(|index| counts[*index] == Some(max_count)))
    }

    /// The claims system returns the caller's first claim for any description. Returns the one earlier
    /// claim that has the described item and cause instead, if `returned` has another cause. Among several, one may
    /// fit by chance, so the caller must then have said that the loss is a separate one.
    pub(super) fn choose_described_claim(&self, returned: Claim) -> Claim {
        let description = &self.state.description;
        let other_count = (self.state.earlier_claims.iter())
            .filter(|(claim, _)| claim.claim_id != returned.claim_id)
            .count();
        if returned.is_existing
            && (other_count == 1 || self.state.iter_policy_claims().next().is_some())
            && have_different_causes(&returned.description, description)
            && let [index] = self.find_earlier_claims(&Utterance::parse(description), 2)[..]
            && let (claim, _) = &self.state.earlier_claims[index]
            && !have_different_causes(&claim.description, description)
        {
            return claim.clone();
        }
        returned
    }

    /// Makes the earlier claims at the ascending `indexes` this call's own, so that a turn can select them.
    pub(super) fn load_earlier_claims(&mut self, indexes: &[usize]) {
        for index in indexes.iter().rev() {
            let entry = self.state.earlier_claims.remove(*index);
            self.state.other_claims.insert(0, entry);
            self.state.has_several_losses = true;
        }
    }

    /// Loads the earlier claims that a request or a refusal in `utterance` names. If a request only may
    /// mean one, the caller must confirm the current claim.
    pub(super) fn load_named_earlier_claim(&mut self, utterance: &Utterance) {
        let Some(current) =
            (self.state.get_claim()).filter(|_| !self.state.earlier_claims.is_empty())
        else {
            return;
        };
        let is_request = utterance.matches_any(&[Rule::Payout, Rule::Status, Rule::FollowUp]);
        let is_other = is_request
            && (utterance.iter_matches(Rule::OtherClaim))
                .any(|range| utterance.words[range.start + 1] == "other");
        let min_count = match is_other {
            true => 0,
            false => count_shared_subjects(utterance, &current.description) + 1,
        };
        let indexes = self.find_earlier_claims(utterance, min_count);
        let state = &mut *self.state;
        let loaded_count = state.other_claims.len();
        (state.other_claims).extend(
            indexes
                .iter()
                .map(|index| state.earlier_claims[*index].clone()),
        );
        let follows_offer = self.state.payout == Payout::Offered || self.is_refusal_stored;
        let is_certain = self.resolve_selection(utterance).is_certain;
        self.state.other_claims.truncate(loaded_count);
        // Details describe the current loss, whatever words they share with another caller's claim.
        let is_objection = objects_to_payout(utterance);
        let names_claim = (is_request || follows_offer || is_objection)
            && (is_objection || !is_loss(utterance))
            && (is_other
                || utterance.matches(Rule::ItemPayout)
                || (is_certain && utterance.matches(Rule::DefiniteSubject)));
        if !indexes.is_empty() && names_claim {
            self.load_earlier_claims(&indexes);
        } else if (utterance.matches(Rule::Payout) || (follows_offer && !is_loss(utterance)))
            && (!indexes.is_empty() || has_claim_reference(utterance))
        {
            push_unique(&mut self.state.doubts, Doubt::Claim);
        }
    }

    /// Moves the payout's progress to the current claim, if that is one of the earlier claims.
    pub(super) fn adopt_earlier_claim(&mut self, claim_id: &str) {
        let claims = &mut self.state.earlier_claims;
        if let Some(index) = claims
            .iter()
            .position(|(claim, _)| claim.claim_id == claim_id)
        {
            self.state.payout = claims.remove(index).1;
        }
    }

    /// Proposes the cancellation of each earlier claim's payout.
    pub(super) fn cancel_earlier_payouts(&mut self) {
        let state = &*self.state;
        // A misheard number may be the policy of somebody else who awaits a payout.
        if state.has_policy() && !state.needs_read_back() {
            for (claim, _) in state.earlier_claims.clone() {
                self.cancel_payout(&claim.claim_id);
            }
        }
    }

    /// Returns whether words about a payout can only mean one that an earlier call approved.
    pub(super) fn may_mean_earlier_payout(&self) -> bool {
        let state = &*self.state;
        let is_unpaid =
            |claim: &Claim| claim.is_existing && claim.offer.is_some() && claim.payment.is_none();
        state.has_policy()
            && !state.has_stated_offer
            && (!state.earlier_claims.is_empty() || state.get_claim().is_some_and(is_unpaid))
    }

    /// Remembers the words of an objection. In an enquiry, they suspend a payout only if the agent's question about it gets no answer.
    pub(super) fn record_objection(&mut self, utterance: &Utterance) {
        if has_objection_words(utterance) {
            let words = std::iter::zip(&utterance.words, utterance.mark_matches(&[Rule::Enquiry]));
            let statements =
                words.filter_map(|(word, is_enquiry)| (!is_enquiry).then_some(&**word));
            let is_stated =
                has_objection_words(&Utterance::parse(&Vec::from_iter(statements).join(" ")))
                    || !utterance.matches(Rule::Enquiry);
            self.state.has_objected |= is_stated;
            self.state.has_enquired |= !is_stated;
            self.state.may_have_withdrawn |= !is_stated;
        }
    }

    /// Schedules the question whether an earlier call's approval stands, if `utterance` may take it back in unknown words.
    pub(super) fn check_for_earlier_withdrawal(&mut self, utterance: &Utterance) {
        let state = &*self.state;
        let is_relevant = !state.has_policy()
            || (self.may_mean_earlier_payout()
                && state.due_cancellations.is_empty()
                && state.proposed_cancellations.is_empty());
        let rules = [
            &POSITION_RULES[..],
            &[Rule::PolicyAgreement, Rule::RedialReason],
        ]
        .concat();
        let is_unexplained = || {
            has_unexplained_match(utterance, Rule::PaymentQualifier, &POSITION_RULES)
                || !find_unexplained_clauses(utterance, &rules).is_empty()
        };
        // Most words before the policy, or beside a loss or a number, are about those.
        let has_other_subject = || {
            !state.has_policy()
                || mentions_loss(utterance)
                || utterance.matches(Rule::PolicyDoubt)
                || find_dictation(utterance, "", "").is_some()
        };
        self.state.may_have_withdrawn |= is_relevant
            && (utterance.matches_any(&[Rule::Withdrawal, Rule::PayoutHold])
                || match has_other_subject() {
                    true => {
                        utterance.matches_any(&[Rule::PaymentMention, Rule::LossDenial])
                            || [Rule::OtherSubject, Rule::AdministrativeWord]
                                .into_iter()
                                .any(|rule| has_unexplained_match(utterance, rule, &[]))
                            || (utterance.matches(Rule::ApprovalSubject)
                                && has_unfamiliar_word(
                                    utterance,
                                    &[&rules[..], &NARRATIVE_RULES, &[Rule::Introduction]].concat(),
                                ))
                            || (utterance.matches(Rule::RedialReason)
                                && has_unexplained_match(utterance, Rule::Hesitation, &rules))
                            || (has_unexplained_match(utterance, Rule::ApprovalSubject, &rules)
                                && is_unexplained())
                    }
                    false => {
                        is_unexplained()
                            || has_unexplained_match(utterance, Rule::Hesitation, &rules)
                            || (has_unexplained_match(utterance, Rule::ApprovalSubject, &rules)
                                && has_unexplained_match(utterance, Rule::Reconsideration, &rules))
                    }
                });
    }

    /// Looks up a policy number that the last words complete, so that an objection reaches its payouts.
    pub(super) fn apply_last_words(&mut self, utterance: &Utterance) {
        self.check_for_earlier_withdrawal(utterance);
        let state = &*self.state;
        if state.may_have_objected()
            && (state.phase == Phase::AwaitingPolicy || state.read_back != ReadBack::Accepted)
            && state.earlier_claims.is_empty()
            && let Some(number) = find_dictation(utterance, &state.partial_digits, "")
            && number.value.len() == POLICY_DIGITS
            && !utterance.matches(Rule::ContactContext)
        {
            self.apply_policy_number(utterance, &number.value);
        }
    }

    /// Serves the handover or asks the question that had to wait for an accepted policy number.
    pub(super) fn resume_deferred_requests(&mut self) {
        let state = &mut *self.state;
        if !state.has_policy() || self.is_emergency {
            return;
        } else if state.needs_read_back() && !state.earlier_claims.is_empty() {
            if state.deferred_handover.is_some() || state.may_have_withdrawn {
                state.read_back = ReadBack::Doubted;
            }
            return;
        }
        if let Some((kind, text)) = state.deferred_handover.take() {
            state.may_have_withdrawn = false;
            self.hand_over(kind, &Utterance::parse(&text));
        } else if self.closing == Closing::NextQuestion
            && !self.input.is_closing()
            && state.proposed_cancellations.is_empty()
            && state.confirmation != Some(Confirmation::SeparateLoss)
            && std::mem::take(&mut state.may_have_withdrawn)
            && self.may_mean_earlier_payout()
            && self.state.payout == Payout::Idle
        {
            self.state.confirmation = Some(Confirmation::EarlierPayout);
            let claims = self
                .state
                .iter_payouts()
                .filter(|(claim, _)| claim.is_existing);
            self.state.unanswered_cancellations =
                claims.map(|(claim, _)| claim.claim_id.clone()).collect();
        }
    }

    /// Delays a handover until the policy is known, which its note needs, and accepted, which a
    /// cancellation needs. Returns false if it need not wait, or the caller has already been asked for the number.
    pub(super) fn defer_handover(&mut self, kind: NoteKind, utterance: &Utterance) -> bool {
        let state = &mut *self.state;
        let has_number = state.phase == Phase::VerifyingPolicy
            || find_dictation(utterance, "", "")
                .is_some_and(|number| number.value.len() == POLICY_DIGITS);
        let needs_acceptance = state.needs_read_back()
            && !state.earlier_claims.is_empty()
            && objects_to_payout(utterance);
        let may_ask = state.deferred_handover.is_none()
            && matches!(kind, NoteKind::Request | NoteKind::BankDetails);
        let is_deferred = needs_acceptance
            || (!state.has_policy() && state.other_claims.is_empty() && (has_number || may_ask));
        if is_deferred {
            let (_, text) = state.deferred_handover.get_or_insert((kind, String::new()));
            *text = format!("{text} {}", redact_text(utterance)).trim().into();
            self.is_text_stored = true;
            if !has_number && !needs_acceptance {
                self.remark =
                    "A person must handle that, but I need to find your policy first.".into();
            }
        }
        is_deferred
    }
}
