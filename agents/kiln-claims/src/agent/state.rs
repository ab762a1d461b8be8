//! What the agent remembers about a call.

use serde::{Deserialize, Serialize};

use crate::api::Claim;

/// The dialogue state. It is sent with every attempt, so default values are omitted.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct State {
    pub(super) phase: Phase,
    /// The policy that is being looked up or has been verified.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) policy_number: String,
    /// The last complete number, to which a correction applies.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) last_number: String,
    /// The digits of an incomplete number.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) partial_digits: String,
    /// The description of the loss, until the claim is open.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) description: String,
    /// The questions that the next copy of the claim answers.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) topics: Vec<Topic>,
    #[serde(skip_serializing_if = "is_default")]
    pub(super) payout: Payout,
    /// The results stated since the caller's last turn, which she may not have heard.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) stated_notices: Vec<Notice>,
    /// Consecutive turns that were not understood, answered no question that she had heard, or
    /// named an unusable policy.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) failure_count: u32,
    /// Questions asked since the claim was opened or the agent last had no request to serve.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) question_count: u32,
}

impl State {
    pub(super) fn is_awaiting_result(&self) -> bool {
        match self.phase {
            Phase::AwaitingPolicy | Phase::AwaitingDescription => false,
            Phase::VerifyingPolicy | Phase::OpeningClaim => true,
            Phase::ClaimOpen(_) => self.payout == Payout::Committed || !self.topics.is_empty(),
        }
    }

    pub(super) fn get_claim(&self) -> Option<&Claim> {
        match &self.phase {
            Phase::ClaimOpen(claim) => Some(claim),
            _ => None,
        }
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Phase {
    #[default]
    AwaitingPolicy,
    VerifyingPolicy,
    AwaitingDescription,
    OpeningClaim,
    ClaimOpen(Claim),
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Topic {
    Status,
    Cover,
    Payout,
}

/// This call's progress toward paying the offer. A completed payment is in [`Claim::payment`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Payout {
    #[default]
    Idle,
    /// The agent has asked for approval.
    Offered,
    /// The action is committed, and is in its hold or running.
    Committed,
    /// The hold was interrupted and the agent has asked for a new approval.
    Interrupted,
    /// The outcome is unknown; the action is being retried or is parked.
    Unconfirmed,
    /// The claims system refused the payment.
    Rejected,
}

/// A result that the caller must hear. Its sentence is built from the current state, so a
/// repetition is never out of date.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Notice {
    PolicyVerified,
    PolicyUnknown,
    PolicyNotHeld,
    ClaimOpened,
    Status,
    Cover,
    PayoutOutcome,
}

impl Notice {
    /// Returns `None` if the notice no longer applies to `state`.
    pub(super) fn build_sentence(self, state: &State) -> Option<String> {
        Some(match (self, &state.phase) {
            (Self::PolicyUnknown, Phase::AwaitingPolicy) => {
                "I am sorry, I could not find a policy with those digits.".into()
            }
            (Self::PolicyNotHeld, Phase::AwaitingPolicy) => {
                "I am sorry, that policy is not registered to this phone.".into()
            }
            (Self::PolicyVerified, Phase::AwaitingDescription | Phase::OpeningClaim) => {
                format!("I found {}.", spell_digits(&state.policy_number))
            }
            (Self::ClaimOpened, Phase::ClaimOpen(_)) => "Your claim is now open.".into(),
            (Self::Status, Phase::ClaimOpen(_)) => "Your claim has been accepted.".into(),
            (Self::Cover, Phase::ClaimOpen(Claim { cover, .. })) => {
                format!(
                    "Your cover is {} pounds, with {} pounds excess.",
                    cover.cover_limit, cover.excess
                )
            }
            (Self::PayoutOutcome, Phase::ClaimOpen(claim)) => {
                match (&claim.payment, state.payout) {
                    (Some(payment), _) => {
                        format!(
                            "Your {} pounds has been paid, and the reference is {}.",
                            payment.amount, payment.reference
                        )
                    }
                    (None, Payout::Committed | Payout::Unconfirmed) => {
                        "I cannot confirm your payment yet, but we will follow it up.".into()
                    }
                    (None, Payout::Idle | Payout::Rejected) => {
                        "The offer has not been paid on this call.".into()
                    }
                    (None, Payout::Offered | Payout::Interrupted) => return None,
                }
            }
            _ => return None,
        })
    }
}

pub(super) fn spell_digits(digits: &str) -> String {
    let names: Vec<_> = digits
        .chars()
        .filter_map(|digit| {
            Some(crate::language::number::DIGIT_NAMES[digit.to_digit(10)? as usize])
        })
        .collect();
    names.join(" ")
}

pub(super) fn push_unique<T: PartialEq>(values: &mut Vec<T>, value: T) {
    if !values.contains(&value) {
        values.push(value);
    }
}
