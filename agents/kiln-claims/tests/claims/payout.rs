//! The agent's side of a payout. The platform's tests cover the decision on consent.

use kiln_agent::{ActionStatus, Ending};
use kiln_claims::{PayoutStatement, Question};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::conversation::{Conversation, POLICY_WORDS};

fn start_at_offer() -> Conversation {
    Conversation::new().open_claim().hear_offer()
}

#[test]
fn revised_offer_is_read_out_under_the_same_business_key() {
    let mut call = start_at_offer();
    let first_action = call.pending_actions[0].clone();
    assert_eq!(first_action.business_key(), call.plan.labels["claim"]);
    call.stand_in
        .system
        .revise_offer(first_action.business_key(), 1801, true);
    call.queue_result(ActionStatus::Withdrawn, String::new());
    call.say_turn("what is the status");
    assert_eq!(
        call.finish_action().question,
        Some(Question::PayoutConfirmation)
    );
    assert_eq!(call.say_turn("yes").offer_amount, Some(1801));
    assert_eq!(
        call.pending_actions[0].business_key,
        first_action.business_key
    );
    assert_ne!(
        call.pending_actions[0].idempotency_key,
        first_action.idempotency_key
    );
    assert_eq!(call.finish_action().paid_amount, Some(1801));
}

#[test]
fn superseded_offer_is_reported_as_unpaid_and_transferred() {
    let mut call = start_at_offer();
    call.stand_in
        .system
        .revise_offer(&call.plan.labels["claim"], 1801, false);
    assert_eq!(call.finish_action().payout, Some(PayoutStatement::NotPaid));
    assert_eq!(
        (call.plan.ending(), call.count_facts("payout")),
        (Ending::Transfer, 0)
    );
}

#[test]
fn declined_claim_and_other_currency_are_stated_as_they_are() {
    for (status, offer, expected) in [
        ("declined", json!(null), "has been declined"),
        (
            "accepted",
            json!({"offer_id": "o", "amount": 70}),
            "offer is 70 euros",
        ),
    ] {
        let mut call = Conversation::new().open_claim();
        call.say_turn("i would like the payout");
        let claim = json!({
            "claim_id": call.stand_in.list_facts()["claim"][0], "policy_number": "415-550-1234", "status": status,
            "currency": "EUR", "cover": {"cover_limit": 1, "excess": 1}, "offer": offer,
        });
        call.input.results[0].body = claim.to_string();
        call.play_turns(&["yes", "yes"][..1 + usize::from(status == "accepted")])
            .assert_reply_contains(expected);
    }
}

#[test]
fn refusal_on_a_redial_is_stored_before_it_is_confirmed() {
    let mut call = start_at_offer()
        .redial()
        .play_turns(&[POLICY_WORDS, "please cancel the payment"]);
    assert_eq!(call.say_turn("yes").payout, None);
    assert!(call.plan.consent.as_ref().unwrap().is_refused());
    assert_eq!(
        call.report_status(ActionStatus::Refused).payout,
        Some(PayoutStatement::NotPaid)
    );
}

#[test]
fn changed_bank_details_block_the_payout_even_if_the_transfer_fails() {
    let mut call = Conversation::new().open_claim();
    call.say_turn("my bank account has been closed");
    assert_eq!(call.plan.ending(), Ending::Transfer);
    call.input.set_pending_ending(Ending::Continue);
    call.say_turn("i would like the payout");
    assert_eq!(
        (call.plan.ending(), call.plan.consent),
        (Ending::Transfer, None)
    );
}

#[test]
fn objection_after_the_release_is_noted_and_transferred() {
    let mut call = start_at_offer();
    assert!(call.say_turn("no wait don't pay that").is_awaiting_result);
    assert_eq!(call.finish_action().payout, Some(PayoutStatement::Paid));
    call.assert_reply_contains("had already been requested");
    assert!(
        call.plan.ending() == Ending::Transfer && call.join_notes().contains(r#""kind":"request""#)
    );
}

#[test]
fn cancellation_that_a_release_overtakes_is_noted_and_never_called_unpaid() {
    let mut call = start_at_offer()
        .redial()
        .play_turns(&[POLICY_WORDS, "please cancel the payment"]);
    call.say_turn("yes");
    assert_eq!(call.report_status(ActionStatus::Duplicate).payout, None);
    assert!(call.plan.ending() == Ending::Transfer && call.join_notes().contains("had been sent"));
}

#[test]
fn refusal_or_objection_at_an_interrupted_offer_declines_it() {
    for text in ["i want to think about it", "my account is closed"] {
        let mut call = start_at_offer();
        call.queue_result(ActionStatus::Withdrawn, String::new());
        call.say_turn(text);
        assert_eq!(
            call.plan.withdrawn_keys,
            call.stand_in.list_facts()["claim"]
        );
        assert!(
            call.plan.consent.is_none()
                && !call.get_question().is_some_and(Question::is_confirmation)
        );
    }
}

#[test]
fn reason_of_a_refusal_that_joins_a_turn_is_applied() {
    let mut call = start_at_offer();
    call.queue_result(ActionStatus::Refused, String::new());
    call.input.refusal_transcript = Some("no that account is closed".into());
    call.say_turn("thank you");
    assert!(call.plan.ending() == Ending::Transfer && call.join_notes().contains("bank_details"));
}

#[test]
fn changed_account_is_confirmed_again() {
    let mut call = Conversation::new()
        .open_claim()
        .play_turns(&["i would like the payout"]);
    let body = &mut call.input.results[0].body;
    *body = body.replace(r#""514""#, r#""99""#);
    assert_eq!(call.say_turn("yes").statement.unwrap().account_digits, "99");
}

#[test]
fn payment_reference_is_repeated_on_request() {
    let mut call = start_at_offer();
    call.finish_action();
    assert_eq!(
        call.say_turn("say that again").payment_reference,
        Some(100_001)
    );
}

#[test]
fn unknown_outcome_is_never_offered_again() {
    for status in [ActionStatus::Parked, ActionStatus::Duplicate] {
        let mut call = start_at_offer();
        if call.report_status(status).is_awaiting_result {
            call.finish_action();
        }
        call.say_turn("i would like the payout");
        let heard = call.finish_action();
        assert_eq!(
            (heard.payout, heard.question),
            (Some(PayoutStatement::Unknown), Some(Question::AnythingElse))
        );
    }
}

#[test]
fn random_dialogues_never_misstate_a_payment_or_open_a_claim_twice() {
    let turns = [
        POLICY_WORDS,
        "my kitchen flooded",
        "the payout please",
        "yes",
        "no",
        "wait",
        "don't pay",
        "what is the status",
        "say that again",
        "<unk>",
        "goodbye",
        "four one",
        "that's too low",
    ];
    for seed in 0..300 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut call = start_at_offer();
        for _ in 0..30 {
            let is_request = call.pending_actions.len() == 1 && call.plan.consent.is_some();
            let heard = match rng.random_range(0..8) {
                0 => {
                    call = call.redial();
                    continue;
                }
                1 if is_request => call.report_status(ActionStatus::Refused),
                2 if is_request => {
                    call.queue_result(ActionStatus::Withdrawn, String::new());
                    call.say_turn(turns.choose(&mut rng).unwrap())
                }
                1..5 if !call.pending_actions.is_empty() => call.finish_action(),
                _ if call.get_question() == Some(Question::SeparateClaimConfirmation) => {
                    call.say_turn("no")
                }
                _ => call.say_turn(turns.choose(&mut rng).unwrap()),
            };
            let payment_count = call.count_facts("payout");
            let is_true = match heard.payout {
                Some(PayoutStatement::Paid) => payment_count == 1,
                Some(PayoutStatement::NotPaid) => payment_count == 0,
                _ => payment_count <= 1,
            };
            assert!(
                is_true && call.count_facts("claim") == 1,
                "seed {seed}: {:#?}",
                call.replies
            );
        }
    }
}

#[test]
fn objection_label_is_cleared_only_if_the_call_cannot_concern_another_phones_payout() {
    let claim = [POLICY_WORDS, "my bike was stolen", "yes"];
    for (turns, expected) in [
        (claim[..1].to_vec(), "none"),
        (claim[..2].to_vec(), "possible"),
        (claim.to_vec(), "none"),
        (
            [
                &claim[..],
                &[
                    "it was locked",
                    "i would like the payout",
                    "no my account is closed",
                ],
            ]
            .concat(),
            "none",
        ),
        (
            [
                &claim[..],
                &["i would like the payout", "no and stop the other one"],
            ]
            .concat(),
            "possible",
        ),
        (
            [
                &claim[..],
                &["i would like the payout", "no wait don't pay that"],
            ]
            .concat(),
            "none",
        ),
        (
            [
                &claim[..],
                &[
                    "i would like the payout",
                    "no and the same goes for the kitchen",
                ],
            ]
            .concat(),
            "possible",
        ),
        ([&claim[..], &["cancel the payout"]].concat(), "possible"),
        (
            [&claim[..], &["better sit on what i agreed yesterday"]].concat(),
            "possible",
        ),
        (
            [
                &["stop the payment"],
                &claim[..1],
                &["i do not have it"],
                &claim[1..],
            ]
            .concat(),
            "possible",
        ),
    ] {
        let call = Conversation::new().play_turns(&turns);
        assert_eq!(call.plan.labels["objection"], expected, "{turns:?}");
    }
}

/// A stranger's detail has the same form, so only an interpreter that understands the words can tell.
#[test]
#[should_panic(expected = "the label rules out an objection")]
fn known_issue_objection_in_unknown_words_beside_another_claim_is_labelled() {
    let turns = [
        POLICY_WORDS,
        "my bike was stolen",
        "yes",
        "better sit on it until monday",
    ];
    let call = Conversation::new().play_turns(&turns);
    assert!(
        call.plan.labels["objection"] != "none",
        "the label rules out an objection"
    );
}
