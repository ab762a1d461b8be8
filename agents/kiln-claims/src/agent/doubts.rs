//! Turns that may object to the policy, the bank account or the policyholder.
//!
//! The grammar cannot know every objection. So any turn that touches one of these subjects stops an
//! unsent payout, unless it only mentions the account, and no offer follows until the caller has confirmed the subject.

use kiln_agent::HeardHistory;
use kiln_agent::spoken::spell_digits;
use serde::{Deserialize, Serialize};

use super::Step;
use super::details::has_content;
use super::read_back::{ReadBack, is_plain_agreement};
use super::state::{Notice, Payout, Phase, State, push_unique};
use crate::api::NoteKind;
use crate::language::{Rule, Utterance};

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Doubt {
    Policy,
    Holder,
    Account,
}

impl Doubt {
    pub(super) fn build_question(self, state: &State) -> String {
        let statement = match self {
            Self::Policy => &format!(
                "Let me check your policy first. I found {}",
                spell_digits(&state.policy_number)
            ),
            Self::Holder => "I can only pay the policyholder, and I understand that to be you",
            Self::Account => "I would pay into the bank account that we already hold for you",
        };
        format!("{statement}. Is that right?")
    }

    fn get_note_kind(self) -> NoteKind {
        match self {
            Self::Policy => NoteKind::Request,
            Self::Holder => NoteKind::ThirdParty,
            Self::Account => NoteKind::BankDetails,
        }
    }
}

impl State {
    /// Returns the doubt that the agent asks about instead of making the offer.
    pub(super) fn get_blocking_doubt(&self) -> Option<Doubt> {
        let is_offer_due = self.payout == Payout::Offered && self.topics.is_empty();
        self.doubts.first().copied().filter(|_| is_offer_due)
    }
}

impl Step<'_> {
    /// Records each doubt that `utterance` raises, except `settled`.
    pub(super) fn record_doubts(&mut self, utterance: &Utterance, settled: Option<Doubt>) {
        let doubts = [
            self.may_object_to_policy(utterance)
                .then_some(Doubt::Policy),
            utterance
                .matches_any(&[Rule::HolderDoubt, Rule::ThirdParty])
                .then_some(Doubt::Holder),
            utterance
                .matches_any(&[Rule::AccountDoubt, Rule::BankChange])
                .then_some(Doubt::Account),
        ];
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
        }
    }

    pub(super) fn add_doubt(&mut self, doubt: Doubt) {
        if doubt == Doubt::Policy && self.state.is_policy_unused() {
            return self.state.read_back = ReadBack::Doubted;
        }
        push_unique(&mut self.state.doubts, doubt);
        let due_count = self.state.due_cancellations.len();
        self.cancel_unsent_payouts();
        if self.state.due_cancellations.len() > due_count {
            self.state.is_offer_due = true;
            self.preface
                .push("I will try to stop the payout until that is clear.".into());
        }
    }

    /// Returns whether `utterance` may object to a policy number that the caller has accepted.
    fn may_object_to_policy(&self, utterance: &Utterance) -> bool {
        let state = &*self.state;
        state.phase != Phase::AwaitingPolicy
            && state.read_back == ReadBack::Accepted
            && !utterance.matches(Rule::SeparateLoss)
            && (!state.is_between_claims() || utterance.matches(Rule::PolicyRejection))
            && (utterance.matches_any(&[Rule::PolicyDoubt, Rule::PolicyRejection])
                || (!state.has_stated_offer && utterance.matches(Rule::Correction))
                || (state.stated_notices.contains(&Notice::PolicyVerified)
                    && utterance.matches(Rule::LeadingNo)))
    }

    /// Returns the doubt that the last reply asked about, if the caller heard the whole question.
    pub(super) fn find_asked_doubt(&self) -> Option<Doubt> {
        (self.state.get_blocking_doubt()).filter(|doubt| {
            !self.input.has_gap
                && self
                    .input
                    .has_heard_before_turn(&doubt.build_question(self.state))
        })
    }

    /// Applies `utterance` as the answer to the question about `doubt`. Returns whether it is one.
    pub(super) fn apply_doubt_answer(&mut self, doubt: Doubt, utterance: &Utterance) -> bool {
        if utterance.matches_any(&[Rule::LeadingNo, Rule::Correction])
            && !utterance.matches(Rule::MixedAnswer)
        {
            self.record_doubts(utterance, Some(doubt));
            match doubt {
                Doubt::Policy => self.apply_policy_rejection(utterance),
                Doubt::Holder | Doubt::Account => self.hand_over(doubt.get_note_kind(), utterance),
            }
            return true;
        }
        let is_confirmed = match doubt {
            Doubt::Policy => is_plain_agreement(utterance),
            Doubt::Holder if utterance.matches(Rule::HolderDoubt) => false,
            _ => utterance.matches(Rule::DoubtAgreement) && !utterance.matches(Rule::Qualifier),
        } && !utterance.matches_any(&[Rule::Transfer, Rule::OfferRefusal])
            && self.find_handover_reason(utterance).is_none();
        if is_confirmed {
            self.state.doubts.retain(|other| *other != doubt);
            self.record_doubts(utterance, Some(doubt));
            self.remark = "Thank you.".into();
        }
        is_confirmed
    }
}
