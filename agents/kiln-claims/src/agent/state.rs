//! What the agent remembers about a call.

use kiln_agent::spoken::spell_digits;
use serde::{Deserialize, Serialize};

use super::dictations::Dictations;
use super::doubts::Doubt;
use super::read_back::ReadBack;
use super::{INTRODUCTION, payout};
use crate::api::{Claim, ClaimStatus, NoteKind, is_default};
use crate::language::loss::summarize_loss;

/// The dialogue state. It is sent with every attempt, so default values are omitted.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct State {
    pub(super) phase: Phase,
    /// The policy that is being looked up or has been verified.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) policy_number: String,
    #[serde(skip_serializing_if = "is_default")]
    pub(super) read_back: ReadBack,
    #[serde(skip_serializing_if = "is_default")]
    pub(super) dictations: Dictations,
    /// The last complete number, to which a correction applies.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) last_number: String,
    /// The digits of an incomplete number.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) partial_digits: String,
    /// The description of a loss that has no claim of its own yet.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) description: String,
    /// The description came before the policy, and the caller must confirm it.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) is_description_hedged: bool,
    /// A second loss in the description of the claim that is being opened.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) next_description: String,
    /// The caller talked over the current claim's description, so cannot yet say that a loss differs.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) is_description_unheard: bool,
    /// The caller went on without saying whether a loss is separate, so the next offer names its claim.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) has_unassigned_loss: bool,
    /// The yes-or-no question that ended the last reply.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) confirmation: Option<Confirmation>,
    /// The question about a separate loss has been asked a second time.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) is_confirmation_repeated: bool,
    /// A lookup of a claim has no outcome yet.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) is_lookup_running: bool,
    /// The questions that the next copy of the claim answers.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) topics: Vec<Topic>,
    #[serde(skip_serializing_if = "is_default")]
    pub(super) payout: Payout,
    /// This call's claims other than the current one.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) other_claims: Vec<(Claim, Payout)>,
    /// The policy's unpaid claims from earlier calls, which the caller has not named.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) earlier_claims: Vec<(Claim, Payout)>,
    /// A turn may have taken back an earlier call's approval, and the agent has yet to ask.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) may_have_withdrawn: bool,
    /// The reason and the words of a transfer that waits for the policy.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) deferred_handover: Option<(NoteKind, String)>,
    /// The ids of this call's claims in the order of their opening, once it has had two.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) claim_ids: Vec<String>,
    /// The caller may mean another loss, so each statement about a claim names it.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) has_several_losses: bool,
    /// The turn, step and index of each payout action that was reported as delayed, and its claim.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) delayed_payouts: Vec<([u32; 3], String)>,
    /// The ids of the claims whose payout has yet to be cancelled.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) due_cancellations: Vec<String>,
    /// The ids of the claims whose payout is cancelled if the caller confirms that.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) proposed_cancellations: Vec<String>,
    /// The call is transferred once each of those has an answer.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) is_transfer_deferred: bool,
    /// The ids of the claims whose earlier approval is in question, until the caller has answered. They outlast a transfer or a goodbye.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) unanswered_cancellations: Vec<String>,
    /// A turn had the words of an objection, so no earlier call's payout may be sent without an operator.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) has_objected: bool,
    /// An enquiry had such words, which suspend no payout while the agent asks about them.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) has_enquired: bool,
    /// The ids of the claims for which the platform has a refusal from this call, confirmed or not.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) suspended_claim_ids: Vec<String>,
    /// The ids of the earlier calls' claims whose offer this call has read.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) reoffered_claim_ids: Vec<String>,
    /// A doubt cancelled the payout, so the offer follows the cancellation.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) is_offer_due: bool,
    /// What the caller must confirm before an offer.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) doubts: Vec<Doubt>,
    /// A turn had an unfamiliar word and raised no doubt, so the next offer states its assumptions.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) has_unfamiliar_words: bool,
    /// The claims that the caller has said are not meant, since the last request for a payout.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) rejected_claim_count: usize,
    /// The caller's identity or bank details are in doubt, so only a person may pay.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) is_payout_blocked: bool,
    /// The call is transferred once the payout's cancellation has an outcome.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) is_transfer_due: bool,
    /// Likewise, the agent hangs up.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) is_hang_up_due: bool,
    /// The reply to the caller's last turn referred to the emergency services.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) has_emergency: bool,
    /// The caller's last turn asked for time, so the replies to results wait as long.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) is_pause_requested: bool,
    /// The last turn, if it asked for a person. The next turn may be the rest of its sentence.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) transfer_request: String,
    /// The caller has been read an amount, which "that is not enough" would dispute.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) has_stated_offer: bool,
    /// The results stated since the caller's last turn, which the caller may not have heard.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) stated_notices: Vec<Notice>,
    /// The details that no note has yet.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) unsent_details: String,
    /// Consecutive details that repeat earlier ones word for word, as a recording does.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) repetition_count: u32,
    /// The line lost part of a turn, and the caller has heard no question since.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) has_missed_words: bool,
    /// Consecutive turns that made no progress.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) failure_count: u32,
    /// Questions and pauses since the dialogue last advanced or had no request to serve.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) question_count: u32,
    /// Likewise, those that followed a line fault or an interrupted reply.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) retry_count: u32,
    /// Consecutive questions that followed a line fault.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) line_fault_count: u32,
    /// The most that the next claim has had of a policy, its acceptance and a description.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) milestone_count: u32,
    /// The agent has already tried to transfer the call for lack of progress.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) has_stalled: bool,
    /// Turns that sounded like a recorded announcement.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) recording_count: u32,
}

impl State {
    /// Release 0.2.0 stored no `claim_ids`. Its `other_claims` have their order, unless the caller went back to one.
    pub(super) fn restore_claim_order(&mut self) {
        if self.claim_ids.is_empty() && !self.other_claims.is_empty() {
            self.claim_ids = self
                .iter_claims()
                .map(|(claim, _)| claim.claim_id.clone())
                .collect();
            self.claim_ids.reverse();
            self.has_several_losses = true;
        }
    }

    pub(super) fn is_awaiting_result(&self) -> bool {
        self.is_awaiting_payout()
            || match self.phase {
                Phase::AwaitingPolicy | Phase::AwaitingDescription => false,
                Phase::VerifyingPolicy | Phase::OpeningClaim => true,
                Phase::ClaimOpen(_) => !self.topics.is_empty(),
            }
    }

    pub(super) fn is_awaiting_payout(&self) -> bool {
        self.has_payout_state(Payout::Requested) || self.has_payout_state(Payout::Cancelling)
    }

    pub(super) fn has_payout_state(&self, expected: Payout) -> bool {
        self.iter_payouts().any(|(_, payout)| payout == expected)
    }

    /// Returns [`Self::iter_claims`], and then the earlier claims.
    pub(super) fn iter_payouts(&self) -> impl Iterator<Item = (&Claim, Payout)> {
        (self.iter_claims()).chain(
            self.earlier_claims
                .iter()
                .map(|(claim, payout)| (claim, *payout)),
        )
    }

    /// Returns the current claim, if any, and then the others from the most recently discussed.
    pub(super) fn iter_claims(&self) -> impl Iterator<Item = (&Claim, Payout)> {
        let others = self
            .other_claims
            .iter()
            .rev()
            .map(|(claim, payout)| (claim, *payout));
        self.get_claim()
            .map(|claim| (claim, self.payout))
            .into_iter()
            .chain(others)
    }

    /// Returns the claims on [`Self::policy_number`].
    pub(super) fn iter_policy_claims(&self) -> impl Iterator<Item = (&Claim, Payout)> {
        self.iter_claims()
            .filter(|(claim, _)| claim.policy_number == self.policy_number)
    }

    pub(super) fn find_claim(&self, claim_id: &str) -> Option<(&Claim, Payout)> {
        self.iter_payouts()
            .find(|(claim, _)| claim.claim_id == claim_id)
    }

    pub(super) fn find_claim_mut(&mut self, claim_id: &str) -> Option<(&mut Claim, &mut Payout)> {
        match &mut self.phase {
            Phase::ClaimOpen(claim) if claim.claim_id == claim_id => {
                Some((claim, &mut self.payout))
            }
            _ => (self.other_claims.iter_mut().chain(&mut self.earlier_claims))
                .find(|(claim, _)| claim.claim_id == claim_id)
                .map(|(claim, payout)| (claim, payout)),
        }
    }

    /// Returns whether the caller has announced a further loss, which may be on another policy.
    pub(super) fn is_between_claims(&self) -> bool {
        self.phase == Phase::AwaitingDescription && !self.is_policy_unused()
    }

    /// Returns whether the policy is known or being looked up, and no claim has been requested on it.
    pub(super) fn is_policy_unused(&self) -> bool {
        matches!(
            self.phase,
            Phase::VerifyingPolicy | Phase::AwaitingDescription
        ) && self.iter_policy_claims().next().is_none()
    }

    pub(super) fn has_policy(&self) -> bool {
        !matches!(self.phase, Phase::AwaitingPolicy | Phase::VerifyingPolicy)
    }

    pub(super) fn needs_read_back(&self) -> bool {
        self.read_back != ReadBack::Accepted && self.phase == Phase::AwaitingDescription
    }

    pub(super) fn get_claim(&self) -> Option<&Claim> {
        match &self.phase {
            Phase::ClaimOpen(claim) => Some(claim),
            _ => None,
        }
    }

    /// Moves the current claim to `other_claims`, drops the questions about it, and enters `phase`.
    pub(super) fn suspend_claim(&mut self, phase: Phase) {
        if let Phase::ClaimOpen(claim) = std::mem::replace(&mut self.phase, phase) {
            push_unique(&mut self.claim_ids, claim.claim_id.clone());
            let payout = match std::mem::take(&mut self.payout) {
                Payout::Offered => Payout::Idle,
                payout => payout,
            };
            self.other_claims.push((claim, payout));
            self.topics.clear();
            self.has_several_losses = true;
        }
    }

    /// Makes `other_claims[index]` the current claim, and its policy the call's.
    pub(super) fn resume_claim(&mut self, index: usize) {
        let (claim, payout) = self.other_claims.remove(index);
        // The later number may have been meant as a correction of this claim's.
        if claim.policy_number != self.policy_number || self.read_back == ReadBack::Doubted {
            push_unique(&mut self.doubts, Doubt::Policy);
        }
        self.has_unassigned_loss |= self.get_claim().is_none();
        self.policy_number.clone_from(&claim.policy_number);
        self.suspend_claim(Phase::ClaimOpen(claim));
        self.topics.clear();
        (self.payout, self.read_back) = (payout, ReadBack::Accepted);
    }
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Phase {
    #[default]
    AwaitingPolicy,
    VerifyingPolicy,
    AwaitingDescription,
    OpeningClaim,
    /// The claim's `description` is the summary that the agent reads back.
    ClaimOpen(Claim),
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Topic {
    Status,
    Cover,
    Payout,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Confirmation {
    /// Whether these words describe a loss to claim for.
    Loss(String),
    /// Whether [`State::description`] differs from the current claim's loss.
    SeparateLoss,
    Transfer,
    /// Whether a payout that an earlier call may have approved is still wanted.
    EarlierPayout,
}

impl Confirmation {
    pub(super) fn get_question(&self) -> &'static str {
        match self {
            Self::Loss(_) => "Is that a loss that you want to claim for?",
            Self::SeparateLoss => "Is this a separate loss?",
            Self::Transfer => "Would you like to speak to a colleague?",
            Self::EarlierPayout => {
                "I understand that you still want your earlier claim to be paid. Is that right?"
            }
        }
    }
}

/// This call's progress toward paying a claim. A completed payment is in [`Claim::payment`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Payout {
    #[default]
    Idle,
    /// The next reply that awaits nothing else asks for consent.
    #[serde(alias = "interrupted")]
    Offered,
    /// The platform has the request, and will report its outcome.
    #[serde(alias = "committed")]
    Requested,
    /// The caller approved and the outcome is unknown. The payout may still be unsent.
    Unconfirmed,
    /// The platform has the cancellation, and will report its outcome.
    Cancelling,
    /// The platform has yet to store the caller's refusal.
    CancellationUnconfirmed,
    /// This call or another has sent the payout, and its outcome is unknown.
    Sent,
    /// The claims system refused the payment.
    Rejected,
}

/// A statement that the caller must hear. Its sentence is built from the current state, so a
/// repetition is never out of date.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Notice {
    Introduction,
    PolicyVerified,
    PolicyUnknown,
    PolicyNotHeld,
    ClaimOpened,
    Description,
    OtherLoss,
    Status,
    Cover,
    PayoutOutcome,
    /// What an approval of the offer that follows confirms.
    Assumptions,
}

impl Notice {
    /// Returns `None` if the notice no longer applies to `state`.
    pub(super) fn build_sentence(self, state: &State) -> Option<String> {
        let claim = match (self, &state.phase) {
            (Self::Introduction, _) => return Some(format!("This is {INTRODUCTION}")),
            (Self::PolicyUnknown, Phase::AwaitingPolicy) => {
                return Some("I am sorry, I could not find a policy with those digits.".into());
            }
            (Self::PolicyNotHeld, Phase::AwaitingPolicy) => {
                return Some("I am sorry, that policy is not registered to this phone.".into());
            }
            (Self::PolicyVerified, Phase::AwaitingDescription | Phase::OpeningClaim) => {
                return Some(format!("I found {}.", spell_digits(&state.policy_number)));
            }
            _ => state.get_claim()?,
        };
        let currency = claim.get_currency_name();
        Some(match (self, &claim.payment) {
            (Self::ClaimOpened, _) if claim.is_existing => "Your claim is already open.".into(),
            (Self::ClaimOpened, _) => "Your claim is now open.".into(),
            (Self::Description, _) if !claim.description.is_empty() => {
                format!("You reported: {}.", claim.description)
            }
            (Self::OtherLoss, _) if state.confirmation == Some(Confirmation::SeparateLoss) => {
                format!("You also said: {}.", summarize_loss(&state.description))
            }
            (Self::Status, _) => match (claim.status, &claim.offer) {
                (ClaimStatus::Accepted, Some(_)) => {
                    "Your claim has been accepted, and has an offer."
                }
                (ClaimStatus::Accepted, None) => {
                    "Your claim has been accepted, but has no offer yet."
                }
                (ClaimStatus::UnderReview, _) => {
                    "I am sorry, there is no offer on your claim at present."
                }
                (ClaimStatus::Declined, _) => "I am sorry, your claim has been declined.",
            }
            .into(),
            (Self::Assumptions, _) => format!(
                "This is for your own loss, on your own policy, {}, and goes to the account that we hold.",
                spell_digits(&claim.policy_number)
            ),
            (Self::Cover, _) => format!(
                "Your cover is {} {currency}, with {} {currency} excess.",
                claim.cover.cover_limit, claim.cover.excess
            ),
            (Self::PayoutOutcome, Some(payment)) => {
                format!(
                    "Your {} {currency} has been paid, and the reference is {}.",
                    payment.amount, payment.reference
                )
            }
            (Self::PayoutOutcome, None) if claim.is_payment_pending => payout::IN_PROGRESS.into(),
            (Self::PayoutOutcome, None) => match state.payout {
                Payout::Requested | Payout::Unconfirmed | Payout::Sent => payout::UNCONFIRMED,
                Payout::Cancelling | Payout::CancellationUnconfirmed => {
                    payout::get_unconfirmed_cancellation(state)
                }
                Payout::Idle | Payout::Rejected => payout::NOT_PAID,
                Payout::Offered => return None,
            }
            .into(),
            _ => return None,
        })
    }
}

pub(super) fn push_unique<T: PartialEq>(values: &mut Vec<T>, value: T) {
    if !values.contains(&value) {
        values.push(value);
    }
}
