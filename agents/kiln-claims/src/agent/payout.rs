//! The payout's request for consent, its refusal and its outcome.

use kiln_agent::{Action, ActionResult, ActionStatus, Consent, Ending, Template};

use super::state::{Notice, Payout, Phase, Topic};
use super::{Closing, Step, build_action};
use crate::api::{Claim, Operation, Payment};
use crate::language::{Rule, Utterance};

pub(super) const NOT_PAID: &str = "The offer has not been paid on this call.";
pub(super) const UNCONFIRMED: &str = "I cannot confirm your payment yet, but we will follow it up.";

/// Builds the action that pays the offer of `claim`, and the sentences that the platform says for it.
///
/// The business key is the claim, so a revised offer cannot pay it again.
pub(super) fn build_payout(claim: &Claim) -> Option<(Action, Consent)> {
    let offer = claim.offer.as_ref().filter(|_| claim.payment.is_none())?;
    let action = build_action(Operation::PayOffer, offer)
        .with_business_key(&claim.claim_id)
        .with_idempotency_key(&offer.offer_id);
    let amount = format!("{{amount}} {}", claim.get_currency_name());
    let consent = Consent::new(
        format!("Our settlement offer is {amount}."),
        format!("Paying {amount}, one moment."),
    )
    .with_template(
        Template::Succeeded,
        format!("Your {amount} has been paid, and the reference is {{result.reference}}."),
    )
    .with_template(Template::Rejected, NOT_PAID)
    .with_template(Template::Cancelled, format!("Understood. {NOT_PAID}"))
    .with_template(Template::Unconfirmed, UNCONFIRMED)
    .with_template(
        Template::Duplicate,
        "That payment had already been requested.",
    )
    .with_notification(build_action(Operation::NotifyCaller, offer));
    Some((action, consent))
}

impl Step<'_> {
    /// Cancels the payout if `utterance` refuses it, and returns whether it does.
    pub(super) fn apply_payout_refusal(&mut self, utterance: &Utterance) -> bool {
        let Some(claim) = self.state.get_claim() else {
            return false;
        };
        let has_payout_result = self
            .input
            .results
            .iter()
            .any(|result| result.tool == Operation::PayOffer.tool_name());
        let is_offer_open =
            has_payout_result || matches!(self.state.payout, Payout::Offered | Payout::Requested);
        if !(utterance.matches(Rule::PaymentRefusal)
            || (self.state.has_stated_offer && utterance.matches(Rule::Withdrawal))
            || (is_offer_open && utterance.matches(Rule::OfferRefusal)))
        {
            return false;
        }
        if claim.payment.is_some()
            || matches!(self.state.payout, Payout::Requested | Payout::Unconfirmed)
        {
            self.remark = "I am sorry, I had already requested that payment.".into();
            self.add_note(crate::api::NoteKind::Request, utterance);
        } else if claim.offer.is_some() {
            self.cancels_payout = true;
            return true;
        }
        if !has_payout_result {
            self.add_notice(Notice::PayoutOutcome);
        }
        true
    }

    pub(super) fn apply_payout_result(&mut self, result: &ActionResult) {
        let state = &mut *self.state;
        let payment = serde_json::from_str::<Payment>(&result.body)
            .ok()
            .filter(|_| result.status() == ActionStatus::Succeeded);
        let current_claim = match &mut state.phase {
            Phase::ClaimOpen(claim) => Some((claim, &mut state.payout)),
            _ => None,
        };
        // A late result may belong to a claim that the caller has since left.
        let other_claims = state
            .other_claims
            .iter_mut()
            .map(|(claim, payout)| (claim, payout));
        let Some((claim, payout)) =
            other_claims
                .chain(current_claim)
                .max_by_key(|(claim, payout)| {
                    let is_paid_offer = claim
                        .offer
                        .as_ref()
                        .zip(payment.as_ref())
                        .is_some_and(|(offer, payment)| offer.offer_id == payment.offer_id);
                    (
                        is_paid_offer,
                        matches!(payout, Payout::Requested | Payout::Unconfirmed),
                    )
                })
        else {
            return;
        };
        *payout = match result.status() {
            ActionStatus::Withdrawn => Payout::Offered,
            ActionStatus::Succeeded | ActionStatus::Refused => Payout::Idle,
            ActionStatus::Rejected => Payout::Rejected,
            ActionStatus::Delayed | ActionStatus::Parked | ActionStatus::Duplicate => {
                Payout::Unconfirmed
            }
        };
        claim.payment = claim.payment.take().or(payment);
        match result.status() {
            _ if std::mem::take(&mut self.state.is_transfer_due) => {
                self.closing = Closing::End(Ending::Transfer)
            }
            ActionStatus::Rejected => self.closing = Closing::End(Ending::Transfer),
            ActionStatus::Duplicate => self.request_topic(Topic::Status),
            _ => {}
        }
        // The platform has no sentence for an action that an earlier release of the agent planned.
        if result.spoken_text.is_none() && result.status() != ActionStatus::Withdrawn {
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
