//! Continues a call whose state is of version 3 or earlier, or transfers it.
//!
//! No confirmation carries over, so an answer to the earlier version's question changes nothing.

use serde::Deserialize;
use serde_json::Value;

use super::state::{KnownClaim, NumberKind, Payout, Phase, Request, Scope, State};
use crate::api::{Claim, Operation};
use crate::language::Language;

/// Each of these fields is an objection or a cancellation in progress, which a person takes over.
const HANDOVER_FIELDS: [&str; 9] = [
    "deferred_handover",
    "delayed_payouts",
    "due_cancellations",
    "proposed_cancellations",
    "unanswered_cancellations",
    "may_have_withdrawn",
    "is_transfer_due",
    "is_hang_up_due",
    "is_payout_blocked",
];

pub(super) fn convert_state(old: &Value) -> State {
    let get_text = |field: &str| old[field].as_str().unwrap_or_default().trim().to_owned();
    let description = get_text("description");
    let mut state = State {
        phase: Phase::Idle,
        policy_number: get_text("policy_number"),
        // Only a caller without a claim hears this cover, and her policy is looked up again.
        cover: Some(Default::default()),
        transcript: format!("{description} {}", get_text("unsent_details"))
            .trim()
            .into(),
        is_payout_blocked: old["is_payout_blocked"] == true,
        ..State::default()
    };
    let mut needs_transfer = HANDOVER_FIELDS.iter().any(|field| !old[field].is_null());
    let mut has_earlier_claim = !old["earlier_claims"].is_null();
    let others = old["other_claims"].as_array().into_iter().flatten();
    let current =
        Some((&old["phase"]["claim_open"], &old["payout"])).filter(|(claim, _)| !claim.is_null());
    for (claim, payout) in others.map(|pair| (&pair[0], &pair[1])).chain(current) {
        let payout = payout.as_str().unwrap_or("idle");
        // The earlier version did not verify the caller for an earlier call's claim.
        let Some(claim) = Claim::deserialize(claim)
            .ok()
            .filter(|claim| !claim.is_existing)
        else {
            has_earlier_claim = true;
            needs_transfer |= !matches!(payout, "idle" | "offered");
            continue;
        };
        let mut known = KnownClaim::new(Language::get_english(), claim);
        match payout {
            "idle" => {}
            "offered" | "interrupted" => state.add_request(Request::Payout(Vec::new())),
            "requested" | "committed" => {
                (known.payout, known.open_action_count) = (Payout::Unconfirmed, 1);
                state.phase = Phase::Result(Operation::PayOffer);
            }
            "sent" => known.payout = Payout::Sent,
            "rejected" => known.payout = Payout::Rejected,
            _ => (known.payout, needs_transfer) = (Payout::Unconfirmed, true),
        }
        state.claims.push(known);
    }
    // The flag outlasts the objection. One to this call's own payout has had its effect.
    let has_objected = old["has_objected"] == true;
    needs_transfer |= has_objected && (has_earlier_claim || state.claims.is_empty());
    // Her earlier words are unknown, so they count against a deferred payout as any free speech does.
    state.scope = match has_objected || needs_transfer {
        true => Scope::Objection,
        false => Scope::FreeSpeech,
    };
    let newest_claim = state.iter_policy_claims().last();
    state.claim_index = newest_claim.map(|(index, _)| index);
    for topic in old["topics"].as_array().into_iter().flatten() {
        state.add_request(match topic.as_str() {
            Some("cover") => Request::Cover,
            Some("payout") => Request::Payout(Vec::new()),
            _ => Request::Status,
        });
    }
    match old["phase"].as_str() {
        Some("awaiting_policy") => (state.phase, state.cover) = (Phase::PolicyNumber, None),
        Some("verifying_policy") => {
            (state.phase, state.cover) = (Phase::Result(Operation::LookUpPolicy), None)
        }
        Some("opening_claim") => {
            (state.phase, state.submitted_description) =
                (Phase::Result(Operation::OpenClaim), description.clone())
        }
        Some("awaiting_description") => {
            state.phase = Phase::Loss;
            state.add_request(Request::Policy(state.policy_number.clone()));
        }
        None if state.claim_index.is_none() => {
            state.add_request(Request::Policy(state.policy_number.clone()))
        }
        None => {}
        Some(_) => needs_transfer = true,
    }
    if !description.is_empty() && state.submitted_description.is_empty() {
        state.add_request(Request::Claim(description));
    }
    let partial_digits = get_text("partial_digits");
    if !partial_digits.is_empty() {
        let kind = if state.has_policy() {
            NumberKind::Contact
        } else {
            NumberKind::Policy
        };
        state.partial_number = Some((kind, partial_digits));
    }
    if needs_transfer {
        (state.requests, state.is_payout_blocked) = (vec![Request::Transfer], true);
    }
    state
}
