//! Calls whose state was written by version 3 of the agent.

use kiln_agent::{ActionStatus, Ending, Trigger};
use kiln_claims::Question;
use kiln_claims::api::Claim;
use serde_json::{Value, json};

use crate::conversation::Conversation;

const POLICY_NUMBER: &str = "4155501234";

/// Replaces the state of `call`, whose caller has just heard `reply`.
fn set_old_state(call: &mut Conversation, mut state: Value, reply: &str) {
    state["policy_number"] = POLICY_NUMBER.into();
    call.plan.next_state = state.to_string();
    call.input.state_version = Some(3);
    call.input.heard.truncate(1);
    call.input.heard[0].text = reply.into();
    call.interrupt_reply(reply.split(' ').count() as u32);
}

/// Returns the phase `claim_open` for the call's claim.
fn build_open_phase(call: &Conversation, is_existing: bool) -> Value {
    let entry = (call.stand_in.ledger.iter()).find_map(|entry| match &entry.event {
        kiln_claims::api::LedgerEvent::Applied(response) => {
            serde_json::from_str::<Claim>(&response.body).ok()
        }
        _ => None,
    });
    json!({ "claim_open": Claim { is_existing, account_last_digits: None, ..entry.unwrap() } })
}

#[test]
fn open_claim_continues_to_its_payout_and_keeps_its_details() {
    for is_existing in [false, true] {
        let mut call = Conversation::new().open_claim();
        let state = json!({ "phase": build_open_phase(&call, is_existing), "unsent_details": " the rug is wet" });
        set_old_state(&mut call, state, "Is there anything else?");
        let call = call.hear_offer().play_turns(&["yes"]);
        assert!(
            call.is_offering() && call.join_notes().contains("the rug is wet"),
            "{:#?}",
            call.replies
        );
    }
}

#[test]
fn yes_to_a_question_of_the_old_version_has_no_consequence() {
    let mut call = Conversation::new().open_claim();
    let phase = build_open_phase(&call, false);
    for (state, expected) in [
        (
            json!({ "phase": phase, "description": "my bike was stolen", "confirmation": "separate_loss" }),
            Question::SeparateClaimConfirmation,
        ),
        (
            json!({ "phase": phase, "payout": "offered", "doubts": ["account"] }),
            Question::PayoutConfirmation,
        ),
        (
            json!({ "phase": "awaiting_description", "description": "my bike was stolen" }),
            Question::SeparateClaimConfirmation,
        ),
    ] {
        set_old_state(&mut call, state, "Is that right?");
        call = call.play_turns(&["yes"]);
        assert_eq!(
            (call.get_question(), call.count_facts("claim")),
            (Some(expected), 1)
        );
    }
}

#[test]
fn result_of_an_action_of_the_old_version_is_applied() {
    let mut call = Conversation::new();
    call.say_turn(POLICY_NUMBER);
    set_old_state(
        &mut call,
        json!({ "phase": "verifying_policy" }),
        "One moment.",
    );
    assert_eq!(call.finish_action().question, Some(Question::Loss));
    call = call.play_turns(&["a pipe burst"]);
    call.say_turn("yes");
    set_old_state(
        &mut call,
        json!({ "phase": "opening_claim", "description": "a pipe burst" }),
        "One moment.",
    );
    call.finish_action();
    call.assert_reply_contains("Your claim is open.");
    call = call.hear_offer();
    let state = json!({ "phase": build_open_phase(&call, false), "payout": "requested" });
    set_old_state(&mut call, state, "One moment.");
    call.finish_action();
    call.play_turns(&["i would like the payout"])
        .assert_reply_contains("has been paid");
}

#[test]
fn objection_in_progress_is_transferred() {
    for (field, value) in [
        ("proposed_cancellations", json!(["claim"])),
        ("may_have_withdrawn", json!(true)),
        ("payout", json!("cancelling")),
    ] {
        let mut call = Conversation::new().open_claim();
        let state = json!({ "phase": build_open_phase(&call, false), field: value });
        set_old_state(&mut call, state, "Do you want me to cancel that payout?");
        call.say_turn("yes");
        assert!(
            call.plan.ending() == Ending::Transfer && call.plan.consent.is_none(),
            "{field}"
        );
        assert_eq!(call.plan.labels["objection"], "possible", "{field}");
    }
}

#[test]
fn earlier_objection_is_transferred_unless_it_can_only_concern_this_calls_claim() {
    let new_call = || Conversation::new().open_claim();
    let [own, existing] =
        [false, true].map(|is_existing| build_open_phase(&new_call(), is_existing));
    let earlier_claims = json!([[existing["claim_open"], "idle"]]);
    for (mut state, expected) in [
        (json!({ "phase": own }), Ending::Continue),
        (json!({ "phase": own, "payout": "sent" }), Ending::Continue),
        (
            json!({ "phase": own, "payout": "rejected" }),
            Ending::Continue,
        ),
        (
            json!({ "phase": own, "payout": "unconfirmed" }),
            Ending::Transfer,
        ),
        (
            json!({ "phase": own, "earlier_claims": earlier_claims }),
            Ending::Transfer,
        ),
        (json!({ "phase": existing }), Ending::Transfer),
        (json!({ "phase": "awaiting_description" }), Ending::Transfer),
    ] {
        let mut call = new_call();
        state["has_objected"] = true.into();
        set_old_state(&mut call, state.clone(), "Is there anything else?");
        call.say_turn("thank you");
        assert_eq!(call.plan.ending(), expected, "{state}");
        assert!(call.plan.consent.is_none(), "{state}");
        assert_eq!(call.plan.labels["objection"], "possible", "{state}");
    }
}

#[test]
fn offer_of_an_unverified_claim_is_not_repeated() {
    let mut call = Conversation::new().open_claim().hear_offer();
    let state = json!({ "phase": build_open_phase(&call, true), "payout": "requested" });
    set_old_state(&mut call, state, "Do you approve?");
    call.queue_result(ActionStatus::Withdrawn, String::new());
    call.run_step(Trigger::Speech, "how much is it");
    assert_eq!(call.plan.ending(), Ending::Transfer);
}
