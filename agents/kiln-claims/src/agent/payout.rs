//! The payout's request for consent, its refusal and its outcome.

use kiln_agent::{Action, ActionResult, ActionStatus, Consent, Ending, Template};

use super::selection::has_claim_reference;
use super::state::{Notice, Payout, State, Topic, push_unique};
use super::{Closing, Step, build_action};
use crate::api::{Claim, NoteKind, Operation, Payment};
use crate::language::loss::{count_shared_subjects, have_different_causes};
use crate::language::{Rule, Utterance};

pub(super) const NOT_PAID: &str = "The offer has not been paid on this call.";
pub(super) const UNCONFIRMED: &str = "I cannot confirm your payment yet, but we will follow it up.";
pub(super) const IN_PROGRESS: &str = "Your payment is in progress, and I cannot confirm it yet.";
const CANCELLATION_UNCONFIRMED: &str =
    "I have your refusal, but I cannot confirm the cancellation yet.";
/// For a cancellation that a doubt caused, and the caller may not have meant.
const SUSPENSION_UNCONFIRMED: &str = "I cannot confirm the cancellation yet. If you do want the payout, you will need to approve it again.";

pub(super) fn get_unconfirmed_cancellation(state: &State) -> &'static str {
    match state.is_offer_due {
        true => SUSPENSION_UNCONFIRMED,
        false => CANCELLATION_UNCONFIRMED,
    }
}

/// Returns whether the claims system may have, or may yet get, a payout of `claim`.
pub(super) fn has_payout(claim: &Claim, payout: Payout) -> bool {
    is_sent(claim, payout) || !matches!(payout, Payout::Idle | Payout::Offered | Payout::Rejected)
}

/// Returns whether it is too late to cancel the payout of `claim`.
fn is_sent(claim: &Claim, payout: Payout) -> bool {
    claim.payment.is_some() || claim.is_payment_pending || payout == Payout::Sent
}

/// Returns whether the caller may have approved a payout that a cancellation could still stop.
fn may_be_unsent(claim: &Claim, payout: Payout) -> bool {
    matches!(payout, Payout::Requested | Payout::Unconfirmed) && !is_sent(claim, payout)
}

pub(super) fn is_cancellable(claim: &Claim, payout: Payout) -> bool {
    claim.offer.is_some()
        && !is_sent(claim, payout)
        && !matches!(payout, Payout::Cancelling | Payout::CancellationUnconfirmed)
}

/// Builds the action that pays the offer of `claim`, and the sentences that the platform says for it.
///
/// The business key is the claim, so a revised offer cannot pay it again.
pub(super) fn build_payout(claim: &Claim) -> Option<(Action, Consent)> {
    let offer = claim
        .offer
        .as_ref()
        .filter(|_| claim.payment.is_none() && !claim.is_payment_pending)?;
    let action = build_action(Operation::PayOffer, offer)
        .with_business_key(&claim.claim_id)
        .with_idempotency_key(&offer.offer_id);
    let amount = format!("{{amount}} {}", claim.get_currency_name());
    let cancellation = match claim.is_existing {
        true => format!("Understood. {NOT_PAID} Any earlier approval is cancelled."),
        false => format!("Understood. {NOT_PAID}"),
    };
    let consent = Consent::new(
        format!("Our settlement offer is {amount}."),
        format!("Paying {amount}, one moment."),
    )
    .with_template(
        Template::Succeeded,
        format!("Your {amount} has been paid, and the reference is {{result.reference}}."),
    )
    .with_template(Template::Rejected, NOT_PAID)
    .with_template(Template::Cancelled, cancellation)
    .with_template(Template::Unconfirmed, UNCONFIRMED)
    .with_template(Template::CancellationUnconfirmed, CANCELLATION_UNCONFIRMED)
    .with_template(
        Template::Duplicate,
        "That payment had already been requested.",
    )
    .with_notification(build_action(Operation::NotifyCaller, offer));
    Some((action, consent))
}

/// Builds the sentence that says which claim the outcome before it is about.
pub(super) fn build_claim_reference(claim: &Claim) -> String {
    format!("That is for your report: {}.", claim.description)
}

fn get_action_id(result: &ActionResult) -> [u32; 3] {
    [result.id.turn, result.id.step, result.id.index]
}

impl Step<'_> {
    pub(super) fn is_payout_refusal(&self, utterance: &Utterance) -> bool {
        let state = &*self.state;
        // The end of the call parks a delayed payout, long after its offer.
        let is_parked =
            (self.input.results.iter()).any(|result| result.status() == ActionStatus::Parked);
        let is_offer_open = (self.has_payout_result() && (!is_parked || state.is_payout_paused()))
            || matches!(state.payout, Payout::Offered | Payout::Requested);
        state.iter_claims().next().is_some()
            && (utterance.matches(Rule::PaymentRefusal)
                || ((state.has_stated_offer
                    || state.topics.contains(&Topic::Payout)
                    || self.may_mean_earlier_payout())
                    && utterance.matches(Rule::Withdrawal))
                || (self.has_unsent_payout() && utterance.matches(Rule::PayoutHold))
                || (is_offer_open && utterance.matches(Rule::OfferRefusal)))
    }

    pub(super) fn has_unsent_payout(&self) -> bool {
        (self.state.iter_claims()).any(|(claim, payout)| may_be_unsent(claim, payout))
    }

    pub(super) fn has_payout_result(&self) -> bool {
        (self.input.results.iter()).any(|result| {
            result.tool == Operation::PayOffer.tool_name() && !self.is_suspension_result(result)
        })
    }

    fn is_suspension_result(&self, result: &ActionResult) -> bool {
        !self.state.suspended_claim_ids.is_empty()
            && result.spoken_text.is_none()
            && matches!(
                result.status(),
                ActionStatus::Refused | ActionStatus::Duplicate
            )
    }

    /// Cancels the payout that `utterance` names, or else the current claim's. Unless it names one
    /// for certain, it cancels every unsent payout.
    pub(super) fn apply_payout_refusal(&mut self, utterance: &Utterance) {
        self.state.topics.retain(|topic| *topic != Topic::Payout);
        let names_unclaimed_loss = self.state.get_claim().is_some_and(|claim| {
            have_different_causes(&claim.description, &self.state.description)
                && count_shared_subjects(utterance, &self.state.description) > 0
        });
        if names_unclaimed_loss && self.may_mean_earlier_payout() {
            return self.state.may_have_withdrawn = true;
        }
        let has_unsent_payout = self.has_unsent_payout();
        let is_offer_open = has_unsent_payout || self.state.payout == Payout::Offered;
        self.state.is_offer_due = false;
        if has_unsent_payout {
            self.add_note(NoteKind::Request, utterance);
        }
        let selection = self.resolve_selection(utterance);
        if let Some(claim_id) = selection
            .claim_id
            .filter(|_| !self.state.other_claims.is_empty())
        {
            if !selection.is_certain {
                self.cancel_unsent_payouts();
            }
            self.cancel_payout(&claim_id);
            if !self.select_claim(utterance) {
                return self.remark.clear();
            }
        } else if has_unsent_payout {
            self.cancel_unsent_payouts();
        } else {
            self.cancel_current_payout();
        }
        let names_earlier_claim = (self.state.earlier_claims.iter())
            .any(|(claim, _)| count_shared_subjects(utterance, &claim.description) > 0);
        if self.may_mean_earlier_payout() && utterance.matches(Rule::Property) {
            self.state.may_have_withdrawn = !self.state.earlier_claims.is_empty();
        } else if !is_offer_open || names_earlier_claim || has_claim_reference(utterance) {
            self.cancel_earlier_payouts();
        }
        self.close_offer();
        let is_proposed = !self.state.proposed_cancellations.is_empty();
        if is_proposed && !has_unsent_payout {
            self.add_note(NoteKind::Request, utterance);
        }
        if is_proposed || !self.state.due_cancellations.is_empty() {
            return self.remark.clear();
        }
        if self
            .state
            .get_claim()
            .is_some_and(|claim| is_sent(claim, self.state.payout))
        {
            self.remark = "I am sorry, I had already requested that payment.".into();
            self.add_note(NoteKind::Request, utterance);
        }
        if !self.has_payout_result() && self.state.payout != Payout::Cancelling {
            self.add_notice(Notice::PayoutOutcome);
        }
    }

    /// Applies a refusal that the payout's release or the end of the call has overtaken.
    pub(super) fn apply_unstored_refusal(&mut self, utterance: &Utterance) {
        if self.is_refusal_stored {
            return;
        }
        let claim = self.state.get_claim();
        if self.input.has_gap && self.is_payout_refusal(utterance) {
            self.apply_payout_refusal(utterance);
        } else if !self.input.has_gap
            && !self.is_text_stored
            && claim.is_some_and(|claim| is_sent(claim, self.state.payout))
        {
            self.add_note(NoteKind::Request, utterance);
        }
    }

    /// The refusal also keeps an operator from executing an earlier call's approval that is parked.
    pub(super) fn cancel_current_payout(&mut self) {
        if let Some(claim) = self.state.get_claim().filter(|_| !self.is_refusal_stored) {
            self.cancel_payout(&claim.claim_id.clone());
        }
    }

    pub(super) fn cancel_unsent_payouts(&mut self) {
        let claims = self
            .state
            .iter_claims()
            .filter(|(claim, payout)| may_be_unsent(claim, *payout));
        for claim_id in Vec::from_iter(claims.map(|(claim, _)| claim.claim_id.clone())) {
            self.cancel_payout(&claim_id);
        }
    }

    /// Schedules the cancellation, or the question about it if it may void an earlier call's approval.
    pub(super) fn cancel_payout(&mut self, claim_id: &str) {
        let Some((claim, payout)) = (self.state.find_claim(claim_id))
            .filter(|(claim, payout)| is_cancellable(claim, *payout))
        else {
            return;
        };
        let needs_confirmation = self.state.has_only_earlier_approval(claim, payout)
            && !self.is_refusal_unambiguous(claim_id);
        if needs_confirmation {
            push_unique(&mut self.state.proposed_cancellations, claim_id.into());
            push_unique(&mut self.state.unanswered_cancellations, claim_id.into());
        } else {
            push_unique(&mut self.state.due_cancellations, claim_id.into());
        }
    }

    /// Returns the next cancellation that is due. A plan has one, and a result does not name its
    /// claim, so the next waits for that result.
    pub(super) fn start_cancellation(&mut self) -> Option<(Action, Consent)> {
        let state = &mut *self.state;
        while !state.due_cancellations.is_empty() && !state.has_payout_state(Payout::Cancelling) {
            let claim_id = state.due_cancellations.remove(0);
            if let Some((claim, payout)) = state.find_claim_mut(&claim_id)
                && is_cancellable(claim, *payout)
            {
                *payout = Payout::Cancelling;
                let (action, consent) = build_payout(claim)?;
                let sentence = get_unconfirmed_cancellation(state);
                return Some((
                    action,
                    consent.with_template(Template::CancellationUnconfirmed, sentence),
                ));
            }
        }
        None
    }

    /// Returns the id of the claim that `result` belongs to.
    ///
    /// The agent learns an action's id from its first result, and starts no other claim's payout
    /// before that result.
    fn find_result_claim(&self, result: &ActionResult) -> Option<String> {
        let state = &*self.state;
        let body: serde_json::Value = serde_json::from_str(&result.body).unwrap_or_default();
        let find_claim = |is_match: &dyn Fn(&Claim, Payout) -> bool| {
            (state.iter_payouts())
                .find(|(claim, payout)| is_match(claim, *payout))
                .map(|(claim, _)| &claim.claim_id)
        };
        let delayed = state
            .delayed_payouts
            .iter()
            .find(|(id, _)| *id == get_action_id(result));
        find_claim(&|claim, _| {
            claim
                .offer
                .as_ref()
                .is_some_and(|offer| body["offer_id"] == offer.offer_id)
        })
        .or(delayed.map(|(_, claim_id)| claim_id))
        .or_else(|| {
            find_claim(&|_, payout| matches!(payout, Payout::Requested | Payout::Cancelling))
        })
        .or_else(|| {
            find_claim(&|claim, payout| claim.payment.is_none() && has_payout(claim, payout))
        })
        .cloned()
    }

    pub(super) fn apply_payout_result(&mut self, result: &ActionResult) {
        let Some(claim_id) = self
            .find_result_claim(result)
            .filter(|_| !self.is_suspension_result(result))
        else {
            return;
        };
        let (state, status, id) = (&mut *self.state, result.status(), get_action_id(result));
        state
            .delayed_payouts
            .retain(|(other_id, _)| *other_id != id);
        if status == ActionStatus::Delayed {
            state.delayed_payouts.push((id, claim_id.clone()));
        }
        let is_current = state
            .get_claim()
            .is_some_and(|claim| claim.claim_id == claim_id);
        let has_several_losses = !state.other_claims.is_empty();
        let Some((claim, payout)) = state.find_claim_mut(&claim_id) else {
            return;
        };
        if status == ActionStatus::Succeeded && claim.payment.is_none() {
            claim.payment = serde_json::from_str::<Payment>(&result.body).ok();
        }
        let is_paid = claim.payment.is_some();
        let is_refusal_overtaken =
            status == ActionStatus::Duplicate && *payout == Payout::CancellationUnconfirmed;
        *payout = match (status, *payout) {
            _ if is_paid => Payout::Idle,
            (ActionStatus::Refused, _) => Payout::Idle,
            (ActionStatus::Rejected, _) => Payout::Rejected,
            (ActionStatus::Duplicate | ActionStatus::Succeeded, _) => Payout::Sent,
            (ActionStatus::Delayed, _)
                if [CANCELLATION_UNCONFIRMED, SUSPENSION_UNCONFIRMED]
                    .contains(&result.spoken_text()) =>
            {
                Payout::CancellationUnconfirmed
            }
            (ActionStatus::Withdrawn, Payout::Requested | Payout::Unconfirmed) if is_current => {
                Payout::Offered
            }
            (ActionStatus::Withdrawn, Payout::Requested | Payout::Unconfirmed) => Payout::Idle,
            (ActionStatus::Delayed | ActionStatus::Parked, Payout::Requested) => {
                Payout::Unconfirmed
            }
            (ActionStatus::Withdrawn, Payout::Cancelling) => Payout::CancellationUnconfirmed,
            // The payout's own result does not settle its cancellation.
            (ActionStatus::Withdrawn | ActionStatus::Delayed | ActionStatus::Parked, payout) => {
                payout
            }
        };
        if has_several_losses && !claim.description.is_empty() && result.spoken_text.is_some() {
            push_unique(&mut self.preface, build_claim_reference(claim));
        }
        if is_refusal_overtaken {
            let text = format!(
                "[the payout of claim {claim_id} had already been sent when its cancellation was stored]"
            );
            self.actions
                .extend(self.build_notes(NoteKind::Request, &text));
        }
        if status == ActionStatus::Refused
            && (self.state.find_claim(&claim_id)).is_some_and(|(claim, _)| claim.is_existing)
        {
            push_unique(&mut self.state.suspended_claim_ids, claim_id);
        }
        self.is_refusal_stored |= is_current && status == ActionStatus::Refused;
        let is_offer_due = matches!(status, ActionStatus::Refused | ActionStatus::Duplicate)
            && std::mem::take(&mut self.state.is_offer_due);
        match status {
            ActionStatus::Refused if is_offer_due && is_current => {
                self.request_topic(Topic::Payout)
            }
            ActionStatus::Rejected => self.closing = Closing::End(Ending::Transfer),
            ActionStatus::Duplicate if is_current && is_paid => {
                self.add_notice(Notice::PayoutOutcome)
            }
            ActionStatus::Duplicate if is_current => self.request_topic(Topic::Status),
            _ => {}
        }
        // The platform has no sentence for an action that an earlier release of the agent planned.
        if is_current && result.spoken_text.is_none() && status != ActionStatus::Withdrawn {
            self.add_notice(Notice::PayoutOutcome);
        }
    }

    /// Stops asking for consent.
    pub(super) fn close_offer(&mut self) {
        if self.state.payout == Payout::Offered {
            self.state.payout = Payout::Idle;
        }
    }
}
