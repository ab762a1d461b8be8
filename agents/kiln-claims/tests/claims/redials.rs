//! Refusals of a payout that an earlier call left to an operator.

use kiln_agent::{ActionStatus, Ending, Trigger};

use crate::conversation::{Conversation, POLICY_WORDS};

const LOSS: &str = "my kitchen flooded";

/// Returns a new call from `caller_number`, and the id of the claim that the first call left unpaid.
fn start_redial(caller_number: &'static str) -> (Conversation, String) {
    let call = Conversation::new().open_claim().hear_offer();
    let claim_id = call.plan.labels["claim"].clone();
    let mut call = call.redial();
    call.caller_number = caller_number;
    (call, claim_id)
}

#[test]
fn refusal_is_stored_at_any_point_of_a_redial_from_any_phone() {
    for caller_number in [Conversation::new().caller_number, "+441632960002"] {
        for text in [
            "please cancel the payment",
            "do not pay it",
            "please withdraw my claim",
        ] {
            for turns in [
                &[text, POLICY_WORDS, "yes"][..],
                &[text, POLICY_WORDS, "yes thanks bye"],
                &[&format!("my policy is {POLICY_WORDS} {text}"), "yes"],
                &[POLICY_WORDS, text],
                &[POLICY_WORDS, LOSS, text],
                &[POLICY_WORDS, "my account is closed"],
                &[
                    &format!("{POLICY_WORDS} and my bank account is closed"),
                    "yes",
                ],
                &["my account is closed", POLICY_WORDS, "yes"],
                &["i changed my mind", POLICY_WORDS, "yes", "no"],
                &[POLICY_WORDS, "i spoke too soon", "yes", "no"],
                &[POLICY_WORDS, LOSS, "forget the payout", "no"],
            ] {
                let (call, claim_id) = start_redial(caller_number);
                let call = call.play_turns(turns);
                assert!(
                    call.cancelled_keys.contains(&claim_id),
                    "{turns:?}: {:#?}",
                    call.replies
                );
            }
        }
    }
}

#[test]
fn refusal_during_the_policy_lookup_is_stored_before_the_transfer() {
    let (mut call, claim_id) = start_redial("+441632960002");
    call.say_turn(POLICY_WORDS);
    call.say_turn("please cancel the payment");
    call.finish_actions();
    assert!(call.join_notes().contains("cancel the payment"));
    let call = call.play_turns(&["yes"]);
    assert_eq!(
        (call.plan.ending(), call.count_facts("claim")),
        (Ending::Transfer, 1)
    );
    assert!(
        call.replies
            .iter()
            .rev()
            .take(2)
            .all(|reply| !reply.contains('?')),
        "{:?}",
        call.replies
    );
    assert!(call.cancelled_keys == [claim_id] && call.join_notes().contains("cancel the payment"));
}

#[test]
fn other_business_leaves_an_earlier_approval_alone() {
    for turns in [
        &[POLICY_WORDS, "has it been paid"][..],
        &[POLICY_WORDS, "this is ridiculous where is my money"],
        &[POLICY_WORDS, "i want to complain i still haven't been paid"],
        &[
            POLICY_WORDS,
            LOSS,
            "i want to complain i still haven't been paid",
        ],
        &[
            POLICY_WORDS,
            "that's not good enough i was promised it today",
        ],
        &[POLICY_WORDS, "did you cancel the payment"],
        &[POLICY_WORDS, "did the bank block the payment"],
        &[POLICY_WORDS, "i do not accept this delay where is my money"],
        &[
            POLICY_WORDS,
            "i want to complain about the settlement it still hasn't been paid",
        ],
        &[
            POLICY_WORDS,
            "i want to complain the amount still hasn't arrived",
        ],
        &[
            POLICY_WORDS,
            "i'm chasing my money",
            "yes",
            "no it hasn't arrived",
        ],
        &[
            POLICY_WORDS,
            "it's kiara patel",
            "yes",
            "no this is a new claim my bike was stolen",
        ],
        // The number may be misheard, and the payout someone else's.
        &["hello my name is kiara patel", POLICY_WORDS, "no"],
        &[POLICY_WORDS, "you've got the last one wrong", "no"],
        &["i've changed banks", POLICY_WORDS, "no"],
        &[
            "please cancel the payment",
            POLICY_WORDS,
            "no",
            "4821930775",
            "yes",
        ],
        &[POLICY_WORDS, "can i speak to a person"],
        &[POLICY_WORDS, "i'm calling for my mother"],
        &[POLICY_WORDS, "we got cut off", "yes"],
    ] {
        for caller_number in [Conversation::new().caller_number, "+441632960002"] {
            let (call, claim_id) = start_redial(caller_number);
            assert!(
                !call.play_turns(turns).cancelled_keys.contains(&claim_id),
                "{turns:?}"
            );
        }
    }
    let (call, claim_id) = start_redial("+441632960002");
    let call = call.play_turns(&[
        POLICY_WORDS,
        "my bike was stolen",
        "don't pay the bike yet just the kitchen",
    ]);
    assert!(!call.cancelled_keys.contains(&claim_id) && call.is_asking_for_confirmation());
    let (call, claim_id) = start_redial("+441632960002");
    let mut call = call.open_claim().hear_offer();
    call.say_turn("do not pay it");
    call.defer_action();
    call.finish_action();
    assert!(!call.cancelled_keys.contains(&claim_id));
}

#[test]
fn cancelled_claim_is_not_opened_twice_if_the_transfer_fails() {
    let (call, claim_id) = start_redial(Conversation::new().caller_number);
    let mut call = call.play_turns(&[POLICY_WORDS, "do not pay it"]);
    call.say_turn(LOSS);
    let call = call.play_turns(&["yes"]);
    assert_eq!(call.plan.labels["claim"], claim_id);
}

#[test]
fn delayed_refusal_that_a_release_overtakes_is_noted() {
    let mut call = Conversation::new().open_claim().hear_offer();
    let script = kiln_consent::Script::new(call.plan.consent.as_ref().unwrap()).unwrap();
    call.queue_result(ActionStatus::Delayed, String::new());
    call.input.results[0].spoken_text =
        Some(script.render(kiln_consent::Template::CancellationUnconfirmed));
    call.run_step(Trigger::ActionResult, "no thank you");
    call.report_status(ActionStatus::Duplicate);
    assert!(call.join_notes().contains("had already been sent"));
}

#[test]
fn refusal_for_a_loss_without_a_claim_asks_about_the_earlier_one() {
    let (call, _) = start_redial(Conversation::new().caller_number);
    let call = call.play_turns(&[
        POLICY_WORDS,
        "my bike was stolen",
        "don't pay the bike yet just the kitchen",
    ]);
    assert!(call.cancelled_keys.is_empty() && call.is_asking_for_confirmation());
}
