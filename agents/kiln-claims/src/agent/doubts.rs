//! Questions that the caller must answer before a payout. Only a turn that agrees as a whole settles one.

use kiln_agent::HeardHistory;
use kiln_agent::spoken::spell_digits;
use serde::{Deserialize, Serialize};

use super::Step;
use super::details::redact_text;
use super::read_back::ReadBack;
use super::state::{Payout, State, push_unique};
use crate::api::NoteKind;
use crate::language::{Rule, Utterance};

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Doubt {
    Policy,
    Holder,
    Account,
    /// Somebody may already have paid for the loss.
    Payment,
    /// The caller may mean another claim.
    Claim,
    /// A turn had words that the agent cannot account for.
    Unexplained,
    /// Likewise, after an approval. The payout is paused until the caller answers.
    Withdrawal,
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
            Self::Payment => "I understand that you are still waiting to be paid for this loss",
            Self::Withdrawal => {
                "I understand that you still want this payout, on your own policy and into the account that we hold for you"
            }
            Self::Claim => &format!(
                "I understand that you mean this report: {}",
                state.get_claim().map_or("", |claim| &claim.description)
            ),
            Self::Unexplained => &format!(
                "Let me check first. I found {}. That is your own policy and loss, nobody else is paying, and we pay into the account that we hold",
                spell_digits(&state.policy_number)
            ),
        };
        format!("{statement}. Is that right?")
    }

    /// Returns whether the question about `self` also asks about `other`.
    fn covers(self, other: Self) -> bool {
        self == other
            || (self == Self::Unexplained
                && matches!(other, Self::Policy | Self::Holder | Self::Account))
    }

    fn get_agreement_rule(self) -> Rule {
        match self {
            Self::Policy => Rule::PolicyAgreement,
            Self::Holder => Rule::HolderAgreement,
            Self::Account => Rule::AccountAgreement,
            Self::Withdrawal => Rule::PayoutAgreement,
            Self::Payment | Self::Claim | Self::Unexplained => Rule::GeneralAgreement,
        }
    }

    pub(super) fn get_note_kind(self) -> NoteKind {
        match self {
            Self::Policy | Self::Payment | Self::Claim | Self::Unexplained | Self::Withdrawal => {
                NoteKind::Request
            }
            Self::Holder => NoteKind::ThirdParty,
            Self::Account => NoteKind::BankDetails,
        }
    }
}

impl State {
    pub(super) fn is_payout_paused(&self) -> bool {
        self.doubts.contains(&Doubt::Withdrawal)
    }

    /// Returns the doubt that the agent asks about instead of making the offer or paying.
    pub(super) fn get_blocking_doubt(&self) -> Option<Doubt> {
        if self.is_payout_paused() {
            return Some(Doubt::Withdrawal);
        }
        let is_offer_due = self.payout == Payout::Offered && self.topics.is_empty();
        let is_covered =
            |doubt: Doubt| (self.doubts.iter()).any(|other| *other != doubt && other.covers(doubt));
        (self.doubts.iter().copied()).find(|doubt| is_offer_due && !is_covered(*doubt))
    }
}

impl Step<'_> {
    pub(super) fn add_doubt(&mut self, doubt: Doubt) {
        self.has_raised_doubt = true;
        if doubt == Doubt::Policy && self.state.is_policy_unused() {
            return self.state.read_back = ReadBack::Doubted;
        } else if doubt == Doubt::Unexplained && self.has_unsent_payout() {
            return push_unique(&mut self.state.doubts, Doubt::Withdrawal);
        }
        push_unique(&mut self.state.doubts, doubt);
        let due_count = self.state.due_cancellations.len();
        self.cancel_unsent_payouts();
        if self.state.due_cancellations.len() > due_count {
            self.state.is_offer_due = true;
            let words = redact_text(&Utterance::parse(&self.input.transcript));
            let text =
                format!("[the agent tried to stop an approved payout until this is clear] {words}");
            self.actions
                .extend(self.build_notes(NoteKind::Request, &text));
            self.preface
                .push("I will try to stop the payout until that is clear.".into());
        }
    }

    /// Ends the pause once the payout has an outcome or is being cancelled.
    pub(super) fn update_payout_pause(&mut self) {
        if self.state.is_payout_paused() && !self.has_unsent_payout() {
            self.state
                .doubts
                .retain(|doubt| *doubt != Doubt::Withdrawal);
            if self.state.payout == Payout::Offered {
                push_unique(&mut self.state.doubts, Doubt::Unexplained);
            }
        }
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
        if doubt == Doubt::Claim && self.apply_claim_choice(utterance) {
            return true;
        }
        let is_denied = match doubt {
            Doubt::Withdrawal => utterance.matches(Rule::PayoutDenial),
            _ => {
                utterance.matches_any(&[Rule::LeadingNo, Rule::Correction])
                    && !utterance.matches_any(&[
                        Rule::MixedAnswer,
                        Rule::Reassurance,
                        doubt.get_agreement_rule(),
                    ])
            }
        };
        if is_denied {
            self.record_doubts(utterance, Some(doubt));
            match doubt {
                Doubt::Policy => self.apply_policy_rejection(utterance),
                Doubt::Withdrawal if self.find_handover_reason(utterance).is_some() => {
                    return false;
                }
                Doubt::Withdrawal => self.apply_payout_refusal(utterance),
                Doubt::Claim => self.propose_next_claim(),
                _ => self.hand_over(doubt.get_note_kind(), utterance),
            }
            return true;
        }
        let is_confirmed = utterance.matches(doubt.get_agreement_rule())
            // To the other questions, "no, that's fine" may decline the payout.
            || (Doubt::Unexplained.covers(doubt) && utterance.matches(Rule::Reassurance));
        if is_confirmed {
            self.state.is_description_unheard &= doubt != Doubt::Claim;
            self.state.has_unfamiliar_words &= doubt != Doubt::Unexplained;
            self.state.doubts.retain(|other| !doubt.covers(*other));
            self.remark = "Thank you.".into();
        }
        is_confirmed
    }
}
