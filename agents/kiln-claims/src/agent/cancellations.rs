//! The question that precedes the cancellation of a payout that an earlier call may have approved.
//!
//! A stored refusal is final, and a complaint or a question can have the words of one. So such words
//! only propose a cancellation. If the caller never answers, only an operator can pay, after reviewing the call.

use kiln_agent::spoken::spell_digits;
use kiln_agent::{Action, Consent, Ending, HeardHistory, Trigger};

use super::doubts::Doubt;
use super::payout::{build_payout, is_cancellable};
use super::read_back::follows_fixed_prompt;
use super::state::{Payout, Phase, State, push_unique};
use super::{Closing, Step};
use crate::api::{Claim, NoteKind};
use crate::language::{Rule, Utterance};

const NOT_CANCELLED: &str = "I have not cancelled it.";

impl State {
    /// Returns whether any approval of `claim` is an earlier call's, since this call has not read its offer.
    pub(super) fn has_only_earlier_approval(&self, claim: &Claim, payout: Payout) -> bool {
        claim.is_existing
            && matches!(payout, Payout::Idle | Payout::Offered)
            && !self.reoffered_claim_ids.contains(&claim.claim_id)
    }

    pub(super) fn may_have_objected(&self) -> bool {
        self.has_objected || self.may_have_withdrawn || self.is_payout_blocked
    }

    /// Returns the claim of the first proposed cancellation.
    pub(super) fn find_proposed_claim(&self) -> Option<&Claim> {
        let (claim, _) = self.find_claim(self.proposed_cancellations.first()?)?;
        Some(claim)
    }

    /// Returns the question about the first proposed cancellation, unless a result or another question comes first.
    pub(super) fn build_cancellation_question(&self) -> Option<String> {
        let claim = (self.find_proposed_claim())
            .filter(|_| !self.is_awaiting_result() && !self.is_payout_paused())?;
        let report = match claim.description.as_str() {
            "" => String::new(),
            description => format!(", for this report: {description}"),
        };
        Some(format!(
            "Policy {} has an unpaid offer of {} {}{report}. Do you want me to cancel that payout?",
            spell_digits(&claim.policy_number),
            claim.offer.as_ref()?.amount,
            claim.get_currency_name()
        ))
    }
}

impl Step<'_> {
    /// Returns whether the turn is nothing but a refusal, and can only mean the claim `claim_id`, which was read back.
    pub(super) fn is_refusal_unambiguous(&self, claim_id: &str) -> bool {
        let state = &*self.state;
        // The last words before a hang-up always have `has_gap`.
        let is_complete = !self.input.has_gap || self.input.trigger() == Trigger::ActionResult;
        is_complete
            && (state.get_claim()).is_some_and(|claim| claim.claim_id == claim_id)
            && state.earlier_claims.is_empty()
            && !state.has_several_losses
            && !state.is_description_unheard
            && !state.doubts.contains(&Doubt::Policy)
            && Utterance::parse(&self.input.transcript).matches(Rule::ExplicitRefusal)
    }

    /// Applies `utterance` as the answer to [`State::build_cancellation_question`]. Returns false if that is not open.
    pub(super) fn apply_cancellation_answer(&mut self, utterance: &Utterance) -> bool {
        let Some(question) = (self.state.build_cancellation_question())
            .filter(|_| !utterance.matches(Rule::Emergency))
        else {
            return false;
        };
        let is_answer = !self.input.has_gap
            && self.input.has_heard_before_turn(&question)
            && !follows_fixed_prompt(self.input);
        let needs_person = self.is_transfer_key(utterance)
            || utterance.matches_any(&[Rule::Transfer, Rule::ThirdParty, Rule::PolicyRejection]);
        if utterance.matches(Rule::BankChange) {
            self.add_note(NoteKind::BankDetails, utterance);
            (
                self.state.is_payout_blocked,
                self.state.is_transfer_deferred,
            ) = (true, true);
        }
        if is_answer && !self.input.is_question() && utterance.matches(Rule::CancellationAgreement)
        {
            self.settle_proposed_cancellation(true, utterance);
            return true;
        }
        self.record_doubts(utterance, Some(Doubt::Unexplained));
        if needs_person {
            self.state.proposed_cancellations.clear();
            self.closing = Closing::End(Ending::Transfer);
        } else if is_answer && utterance.matches(Rule::CancellationDenial) {
            self.settle_proposed_cancellation(false, utterance);
            if !self.state.is_transfer_deferred {
                self.apply_business(utterance);
            }
        } else if is_answer && utterance.matches(Rule::Goodbye) {
            self.state.proposed_cancellations.clear();
            self.remark = NOT_CANCELLED.into();
            self.closing = Closing::End(Ending::HangUp);
        } else if !self.apply_aside(utterance) && is_answer {
            self.remark = "I need a clear yes or no.".into();
            self.count_failure();
        }
        self.keep_unused_words(utterance);
        true
    }

    fn settle_proposed_cancellation(&mut self, is_confirmed: bool, answer: &Utterance) {
        let claim_id = self.state.proposed_cancellations.remove(0);
        self.state
            .unanswered_cancellations
            .retain(|id| *id != claim_id);
        let decision = if is_confirmed {
            "confirmed"
        } else {
            "declined"
        };
        let text =
            format!("[the caller {decision} the cancellation of the payout of claim {claim_id}]");
        self.actions
            .extend(self.build_notes(NoteKind::Request, &text));
        match is_confirmed {
            true => push_unique(&mut self.state.due_cancellations, claim_id),
            false => self.preface.push(NOT_CANCELLED.into()),
        }
        self.state.failure_count = 0;
        self.reset_question_counts();
        if answer.matches(Rule::Goodbye) && !answer.matches(Rule::ReadBackAffirmation) {
            self.closing = Closing::End(Ending::HangUp);
        }
    }

    /// Returns whether a payout would lack a refusal if the call ended now.
    pub(super) fn needs_closing_step(&self) -> bool {
        let state = &*self.state;
        self.find_contested_claim().is_some()
            || !state.due_cancellations.is_empty()
            || (state.phase == Phase::VerifyingPolicy && state.may_have_objected())
    }

    /// Returns the claim whose earlier approval the caller may have taken back, without an answer to the question about that.
    fn find_contested_claim(&self) -> Option<&Claim> {
        let state = &*self.state;
        // An offer follows only settled doubts, so these are about the offer.
        let has_doubted_offer = |claim_id| {
            state.reoffered_claim_ids.contains(claim_id)
                && state.doubts.iter().any(|doubt| *doubt != Doubt::Claim)
        };
        let has_open_doubt = state.has_policy() && state.may_have_objected();
        let (claim, _) = state.iter_payouts().find(|(claim, payout)| {
            claim.is_existing
                && matches!(payout, Payout::Idle | Payout::Offered)
                && is_cancellable(claim, *payout)
                && !state.suspended_claim_ids.contains(&claim.claim_id)
                && (has_open_doubt
                    || has_doubted_offer(&claim.claim_id)
                    || state.unanswered_cancellations.contains(&claim.claim_id))
        })?;
        Some(claim)
    }

    /// Returns the unconfirmed refusal that keeps a waiting payout from being sent while the agent asks about
    /// its cancellation, or after the call has ended without an answer. A plan has one.
    pub(super) fn start_suspension(&mut self) -> Option<(Action, Consent)> {
        let (state, claim) = (&*self.state, self.find_contested_claim()?);
        // A plan that ends the call can have no request, and one would void this call's interrupted approval.
        let is_due = (state.has_objected
            || (!state.proposed_cancellations.is_empty() && !state.has_enquired))
            && !state.needs_read_back()
            && !matches!(self.closing, Closing::End(_))
            && !state.reoffered_claim_ids.contains(&claim.claim_id);
        if !is_due && !self.input.is_closing() {
            return None;
        }
        let (claim_id, suspension) = (claim.claim_id.clone(), build_payout(claim));
        self.state.suspended_claim_ids.push(claim_id);
        suspension
    }

    /// Keeps the call until each proposed cancellation has an answer, and then makes the transfer that had to wait.
    pub(super) fn defer_ending(&mut self) {
        let state = &mut *self.state;
        let mut claim_ids = std::mem::take(&mut state.proposed_cancellations);
        // An ending that has been announced follows this reply, whatever it asks.
        let is_ending = self.input.trigger() == Trigger::ActionResult
            && self.input.pending_ending() != Ending::Continue;
        if self.is_emergency || is_ending {
            return state.is_transfer_deferred = false;
        }
        claim_ids.retain(|claim_id| {
            !state.due_cancellations.contains(claim_id)
                && (state.find_claim(claim_id))
                    .is_some_and(|(claim, payout)| is_cancellable(claim, payout))
        });
        self.is_handover |= state.is_transfer_deferred || state.is_transfer_due;
        if !claim_ids.is_empty() {
            state.may_have_withdrawn = false;
            state.is_hang_up_due = false;
            state.is_transfer_deferred |= std::mem::take(&mut state.is_transfer_due);
            if let Closing::End(ending) = self.closing {
                state.is_transfer_deferred |= ending == Ending::Transfer;
                self.closing = Closing::NextQuestion;
                self.remark = "Let me check something first.".into();
            }
        } else if std::mem::take(&mut state.is_transfer_deferred) {
            self.closing = Closing::End(Ending::Transfer);
        }
        state.proposed_cancellations = claim_ids;
    }
}
