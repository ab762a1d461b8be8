//! Results that arrive after the caller has moved on.

use kiln_agent::{ActionStatus, Ending};
use kiln_claims::{PayoutStatement, Question};
use serde_json::json;

use crate::conversation::{Conversation, POLICY_WORDS};

fn start_payout_lookup() -> Conversation {
    let mut call = Conversation::new().open_claim();
    call.say_turn("what is the status and can i have the payout");
    call
}

#[test]
fn result_keeps_a_transfer_or_a_hang_up() {
    for (text, expected) in [
        ("can i speak to a person", Ending::Transfer),
        ("my account is closed", Ending::Transfer),
        ("please cancel my claim", Ending::Transfer),
        ("that's all goodbye", Ending::HangUp),
    ] {
        let mut call = start_payout_lookup();
        call.say_turn(text);
        while !call.pending_actions.is_empty() {
            assert_eq!(call.finish_action().question, None, "{text}");
        }
        assert_eq!(call.plan.ending(), expected, "{text}");
    }
}

#[test]
fn result_after_an_emergency_referral_resumes_nothing() {
    let turns = [POLICY_WORDS, "a pipe burst", "yes", "what is the status"];
    for index in [0, 2, 3] {
        let mut call = Conversation::new().play_turns(&turns[..index]);
        call.say_turn(turns[index]);
        call.say_turn("i can smell gas");
        call.finish_action();
        call.assert_reply_contains("when you are ready");
        assert!(call.get_last_reply().contains("999") && call.pending_actions.is_empty());
        assert_eq!(call.say_turn("okay it is safe now").offer_amount, None);
    }
}

#[test]
fn result_after_a_failed_transfer_neither_transfers_nor_offers() {
    let mut call = start_payout_lookup();
    call.say_turn("can i speak to a person");
    call.input.set_pending_ending(Ending::Continue);
    assert_eq!(call.finish_action().question, Some(Question::AnythingElse));
}

#[test]
fn transfer_that_is_talked_over_goes_on_while_an_earlier_action_runs() {
    let mut call = Conversation::new();
    call.say_turn(POLICY_WORDS);
    call.say_turn("can i speak to a person");
    call.interrupt_reply(5);
    call.say_turn("thank you");
    assert_eq!(call.plan.ending(), Ending::Transfer);
}

#[test]
fn late_payout_result_applies_only_to_its_own_claim() {
    for status in [
        None,
        Some(ActionStatus::Parked),
        Some(ActionStatus::Rejected),
    ] {
        let mut call = Conversation::new().open_claim().hear_offer();
        call.report_status(ActionStatus::Delayed);
        call.say_turn("my laptop was stolen");
        call.say_turn("yes");
        call.defer_action();
        call.finish_action();
        match status {
            Some(status) => call.report_status(status),
            None => call.finish_action(),
        };
        assert!(call.get_last_reply().contains("my kitchen flooded"));
        call.input.set_pending_ending(Ending::Continue);
        call.say_turn("i would like the payout for the laptop");
        call.assert_reply_contains("This pays your own loss, my laptop was stolen");
    }
}

#[test]
fn pending_payment_is_stated_and_not_offered_again() {
    let mut call = Conversation::new().open_claim();
    call.say_turn("i would like the payout");
    let claim_id = &call.stand_in.list_facts()["claim"][0];
    let request = kiln_claims::api::Request {
        operation: kiln_claims::api::Operation::LookUpClaim,
        idempotency_key: "key".into(),
        call_id: String::new(),
        body: json!({ "claim_id": claim_id }).to_string(),
    };
    let body = json!({
        "claim_id": claim_id, "policy_number": "4155501234", "cover": {"cover_limit": 1, "excess": 1},
        "offer": {"offer_id": "o", "amount": 70},
        "payment": {"offer_id": "o", "amount": 70, "reference": 1, "status": "pending"},
    });
    let response = kiln_claims::api::Response {
        status: 200,
        body: body.to_string(),
    };
    let kiln_agent::ToolOutcome::Succeeded(body) =
        kiln_claims::tools::parse_response(&request, &response)
    else {
        panic!("a claim with a pending payment is valid");
    };
    call.input.results[0].body = body;
    let heard = call.say_turn("yes");
    assert_eq!(
        (heard.payout, heard.offer_amount),
        (Some(PayoutStatement::Unknown), None)
    );
    assert!(call.get_last_reply().contains("in progress"));
}

#[test]
fn description_is_a_closing_note_until_the_claim_opens() {
    let mut call = Conversation::new();
    call.say_turn(POLICY_WORDS);
    call.finish_action();
    call.say_turn("the ceiling has collapsed");
    assert!(call.join_notes().contains("ceiling"));
}

#[test]
fn words_reach_the_claims_system_if_the_call_ends_during_the_policy_lookup() {
    for text in ["my kitchen flooded", "please cancel the payment"] {
        for turns in [[text, "4155501234"], ["4155501234", text]] {
            let mut call = Conversation::new();
            for turn in turns {
                call.say_turn(turn);
            }
            assert!(call.join_notes().contains(text), "{turns:?}");
            call.report_status(ActionStatus::Parked);
            assert!(call.join_notes().contains(text), "{turns:?}");
        }
    }
}
