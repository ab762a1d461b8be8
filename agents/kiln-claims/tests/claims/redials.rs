//! Refusals of a payout that an earlier call left to an operator.

use kiln_agent::{ActionStatus, Ending, Trigger};
use rand::prelude::*;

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
                let call = call.play_turns(turns).confirm_cancellation();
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
    let call = call.play_turns(&["yes", "yes"]);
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
    let mut call = call.play_turns(&[POLICY_WORDS, "do not pay it", "yes"]);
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

/// Turns that have the words of a refusal, and are none.
const FALSE_REFUSALS: [&str; 8] = [
    "i will not accept being kept waiting like this",
    "who told you to stop the payment",
    "does hanging up cancel the payment",
    "i want to complain three days is not enough of an excuse",
    "i dispute that i ever hung up",
    "has it gone to the wrong account",
    "is it late because i have a new card",
    "you had no right to hold my money",
];

#[test]
fn possible_refusal_cancels_nothing_unless_it_is_confirmed() {
    for text in FALSE_REFUSALS {
        for start in [&[POLICY_WORDS, "yes"], &[POLICY_WORDS, LOSS]] {
            for answer in ["no", "no i want it paid", "yes pay it", "okay", "goodbye"] {
                let (call, _) = start_redial(Conversation::new().caller_number);
                let call = call.play_turns(start).play_turns(&[text, answer]);
                assert!(call.cancelled_keys.is_empty(), "{:#?}", call.replies);
                assert!(call.join_notes().contains(text), "{text}");
            }
        }
    }
}

#[test]
fn refusal_beside_a_possible_correction_gets_the_read_back_again() {
    for text in [
        "last one's a nine please cancel the payment",
        "last one's a nine and my account is closed",
        "swap the final pair and cancel the payment",
    ] {
        let (call, _) = start_redial("+441632960002");
        let call = call.play_turns(&[POLICY_WORDS, text]);
        assert!(call.is_asking_for_confirmation(), "{:#?}", call.replies);
        let call = call.play_turns(&["no", "4821930775", "yes", "yes"]);
        assert!(call.cancelled_keys.is_empty(), "{text}");
    }
}

#[test]
fn withdrawal_of_another_loss_names_the_claim_before_it_cancels() {
    for text in ["cancel this claim", "don't pay it"] {
        let (call, _) = start_redial(Conversation::new().caller_number);
        let call = call.play_turns(&[POLICY_WORDS, "my bike was stolen", text]);
        assert!(call.cancelled_keys.is_empty(), "{text}");
        assert!(call.is_asking_to_cancel() && call.get_last_reply().contains(LOSS));
    }
}

#[test]
fn cancellation_needs_the_whole_question_and_the_whole_answer() {
    let (call, claim_id) = start_redial("+441632960002");
    let mut call = call.play_turns(&[POLICY_WORDS, "please cancel the payment"]);
    // The label makes an operator review this call before executing the payout.
    assert_eq!(call.plan.labels.get("claim"), Some(&claim_id));
    call.interrupt_reply(5);
    call.say_turn("yes");
    call.input.has_gap = true;
    call.say_turn("yes");
    assert!(call.cancelled_keys.is_empty() && call.is_asking_to_cancel());
    let call = call.play_turns(&["yes cancel it thanks bye"]);
    assert_eq!(call.cancelled_keys, [claim_id]);
    assert!(call.get_last_reply().contains("approval is cancelled"));
}

#[test]
fn unclear_answers_about_a_cancellation_end_in_a_transfer() {
    let (call, _) = start_redial("+441632960002");
    let call = call.play_turns(&[POLICY_WORDS, "please cancel the payment"]);
    let call = call.play_turns(&["perhaps"; 4]);
    assert!(call.cancelled_keys.is_empty() && call.plan.ending() == Ending::Transfer);
}

#[test]
fn each_earlier_claim_has_its_own_question() {
    let call = Conversation::new().play_turns(&[POLICY_WORDS, LOSS, "my bike was stolen", "yes"]);
    let claim_ids = call.stand_in.list_facts()["claim"].clone();
    let mut call = (call.redial()).play_turns(&[POLICY_WORDS, "please cancel the payment"]);
    while call.is_asking_to_cancel() {
        let is_meant = call.get_last_reply().contains(LOSS);
        call = call.play_turns(&[if is_meant { "yes" } else { "no" }]);
    }
    assert_eq!(call.cancelled_keys, claim_ids[..1]);
    assert_eq!(call.plan.ending(), Ending::Transfer);
}

#[test]
fn earlier_payout_can_be_cancelled_after_another_claim_is_paid() {
    let (call, claim_id) = start_redial("+441632960002");
    let mut call = (call.play_turns(&[POLICY_WORDS, "my bike was stolen"])).hear_offer();
    call.finish_action();
    let call = call.play_turns(&["please cancel the payment for the kitchen", "yes"]);
    assert_eq!(call.cancelled_keys, [claim_id]);
}

#[test]
fn complaint_about_a_repeated_offer_keeps_the_earlier_approval() {
    let (call, _) = start_redial(Conversation::new().caller_number);
    let mut call = call.open_claim().hear_offer();
    call.queue_result(ActionStatus::Withdrawn, String::new());
    call.say_turn("this is ridiculous i approved it yesterday");
    assert!(call.cancelled_keys.is_empty() && call.plan.withdrawn_keys.is_empty());
    assert_eq!(call.plan.ending(), Ending::Transfer);
}

#[test]
fn random_redials_cancel_only_after_a_confirmation() {
    let mut turns = FALSE_REFUSALS.to_vec();
    turns.extend([POLICY_WORDS, LOSS, "yes", "no"].repeat(3));
    turns.extend([
        "my bike was stolen",
        "scrap this claim",
        "i changed my mind about the bike",
        "it's kiara patel",
        "i'm calling for my mother",
        "that's the wrong policy",
        "say that again",
        "hold on",
        "i can smell gas",
        "thanks bye",
    ]);
    let mut cancellation_count = 0;
    for seed in 0..500 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut call, claim_id) =
            start_redial(["+441632960001", "+441632960002"][seed as usize % 2]);
        for _ in 0..20 {
            let is_asked = call.is_asking_to_cancel();
            let text = *turns.choose(&mut rng).unwrap();
            call.say_turn(text);
            if rng.random_bool(0.7) {
                call.finish_actions();
            }
            let is_cancelled = call.cancelled_keys.contains(&claim_id);
            assert_eq!(
                is_cancelled,
                is_asked && text == "yes",
                "seed {seed}, {text}: {:#?}",
                call.replies
            );
            if is_cancelled || call.plan.ending() != Ending::Continue {
                cancellation_count += usize::from(is_cancelled);
                break;
            }
        }
    }
    assert!(cancellation_count >= 10, "{cancellation_count}");
}

fn close_line(mut call: Conversation) -> Conversation {
    for _ in 0..32 {
        if !call.plan.needs_closing_step() {
            return call;
        }
        call.input.is_closing = Some(true);
        match call.pending_actions.is_empty() {
            true => call.run_step(Trigger::ActionResult, ""),
            false => call.finish_action(),
        };
    }
    panic!("the agent requests closing steps without end");
}

fn close_line_after(mut call: Conversation, last_words: &str) -> Conversation {
    (call.input.is_closing, call.input.has_gap) = (Some(true), true);
    call.run_step(Trigger::ActionResult, last_words);
    close_line(call)
}

#[test]
fn hang_up_before_the_answer_stores_an_unconfirmed_refusal() {
    let refusal = "please cancel the payment";
    for (turns, expected_count) in [
        (&[POLICY_WORDS, refusal][..], 1),
        (&[POLICY_WORDS, refusal, "can i speak to a person"], 1),
        (&[refusal, POLICY_WORDS], 1),
        (&[POLICY_WORDS, "yes", "i spoke too soon"], 1),
        (&[POLICY_WORDS, "yes", "i spoke too soon", "goodbye"], 1),
        (
            &[
                POLICY_WORDS,
                "yes",
                "i spoke too soon",
                "can i speak to a person",
            ],
            1,
        ),
        (
            &[
                POLICY_WORDS,
                "my account is closed",
                "no just send it to my new account",
            ],
            1,
        ),
        (&[POLICY_WORDS, LOSS, "this is my mother's policy"], 1),
        (&[POLICY_WORDS, "yes", "i spoke too soon", "yes"], 0),
        (&[POLICY_WORDS, LOSS, "what is the status"], 0),
    ] {
        let (call, _) = start_redial(Conversation::new().caller_number);
        let call = close_line(call.play_turns(turns));
        assert_eq!(
            (call.suspended_keys.len(), call.cancelled_keys.len()),
            (expected_count, 0),
            "{turns:?}"
        );
    }
}

#[test]
fn payout_is_suspended_while_the_agent_asks_about_its_cancellation() {
    let (call, claim_id) = start_redial(Conversation::new().caller_number);
    let call = call.play_turns(&[POLICY_WORDS, "please cancel the payment"]);
    assert_eq!(call.suspended_keys, [claim_id]);
    // These may be an echo, or a question.
    let call = call.play_turns(&["cancel that payout", "cancel it"]);
    assert!(call.cancelled_keys.is_empty() && call.suspended_keys.len() == 1);
}

#[test]
fn closed_account_in_the_answer_about_a_cancellation_transfers() {
    for answer in [
        "yes my account is closed",
        "no but my bank details have changed",
    ] {
        let (call, _) = start_redial(Conversation::new().caller_number);
        let call = call.play_turns(&[POLICY_WORDS, "yes", "i spoke too soon", "no", answer]);
        assert!(
            call.plan.ending() == Ending::Transfer && call.join_notes().contains("bank_details"),
            "{answer}"
        );
    }
}

/// Refuses on a redial and hangs up, after a call that opened a claim for each of `losses`.
fn count_suspensions(losses: &[&str]) -> usize {
    let call = (losses.iter()).fold(Conversation::new().open_claim(), |call, loss| {
        call.play_turns(&["i have another claim", loss])
    });
    let call = (call.redial()).play_turns(&[POLICY_WORDS, "please cancel the payment"]);
    close_line(call).suspended_keys.len()
}

#[test]
fn hang_up_before_the_answer_suspends_two_earlier_payouts() {
    assert_eq!(count_suspensions(&["my bike was stolen"]), 2);
}

#[test]
fn hang_up_before_the_answer_suspends_three_earlier_payouts() {
    assert_eq!(
        count_suspensions(&["my bike was stolen", "my shed burnt down"]),
        3
    );
}

#[test]
fn hang_up_before_the_policy_lookup_suspends_the_earlier_payout() {
    let (first_digits, last_digits) = POLICY_WORDS.split_once(" zero ").unwrap();
    for (turns, last_words, expected_count) in [
        (&["please cancel the payment"][..], POLICY_WORDS, 1),
        (&["i regret what i agreed to"], POLICY_WORDS, 1),
        (
            &["my account is closed", first_digits],
            &format!("zero {last_digits}"),
            1,
        ),
        (
            &["hello"],
            &format!("cancel the payment on {POLICY_WORDS}"),
            1,
        ),
        (&["hello it's kiara patel"], POLICY_WORDS, 0),
        (&["has it been paid"], POLICY_WORDS, 0),
        (
            &["this is mrs patel calling about my claim"],
            POLICY_WORDS,
            0,
        ),
        (
            &["i accepted the offer earlier and i'm chasing it up"],
            POLICY_WORDS,
            0,
        ),
        (
            &["i'm ringing to check on the payout i approved"],
            POLICY_WORDS,
            0,
        ),
        (&["i accepted the offer by mistake"], POLICY_WORDS, 1),
        (&["i accepted the offer too quickly"], POLICY_WORDS, 1),
    ] {
        let (call, _) = start_redial(Conversation::new().caller_number);
        let call = close_line_after(call.play_turns(turns), last_words);
        assert_eq!(call.suspended_keys.len(), expected_count, "{turns:?}");
    }
}

#[test]
fn withdrawal_in_unknown_words_suspends_the_earlier_payout_at_any_point() {
    for text in [
        "i regret what i agreed to",
        "scrub the kitchen money",
        "the landlord has paid for the kitchen",
        "i should never have accepted that figure for the floor",
        "you can keep the money",
    ] {
        for turns in [&[][..], &[POLICY_WORDS], &[POLICY_WORDS, LOSS]] {
            let start_call = || {
                start_redial(Conversation::new().caller_number)
                    .0
                    .play_turns(turns)
            };
            let mut calls = vec![
                close_line(start_call().play_turns(&[text, POLICY_WORDS])),
                close_line(start_call().play_turns(&[&format!("{POLICY_WORDS} and {text}")])),
            ];
            calls.extend((!turns.is_empty()).then(|| close_line_after(start_call(), text)));
            for call in calls {
                assert_eq!(call.suspended_keys.len(), 1, "{text}: {:#?}", call.replies);
            }
        }
        let mut call = start_redial(Conversation::new().caller_number)
            .0
            .open_claim()
            .hear_offer();
        call.queue_result(ActionStatus::Withdrawn, String::new());
        call.say_turn(text);
        assert_eq!(close_line(call).suspended_keys.len(), 1, "{text}");
    }
}

#[test]
fn enquiry_suspends_the_earlier_payout_only_if_the_question_gets_no_answer() {
    for text in [
        "who told you to stop the payment",
        "does hanging up cancel the payment",
        "has it gone to the wrong account",
        "why did you have to hold my money",
        "i wanted to check if it went to the wrong account",
    ] {
        for turns in [
            &[text, POLICY_WORDS, "yes"],
            &[POLICY_WORDS, "yes", text],
            &[POLICY_WORDS, LOSS, text],
        ] {
            let start_call = || {
                start_redial(Conversation::new().caller_number)
                    .0
                    .play_turns(turns)
            };
            let call = start_call();
            let answer = if call.is_asking_to_cancel() {
                "no"
            } else {
                "yes"
            };
            let call = close_line(call.play_turns(&[answer]));
            assert!(
                call.suspended_keys.is_empty(),
                "{turns:?}: {:#?}",
                call.replies
            );
            assert_eq!(
                close_line(start_call()).suspended_keys.len(),
                1,
                "{turns:?}"
            );
        }
    }
    for text in [
        "can you cancel the payment",
        "will you cancel the payment",
        "is it too late to cancel the payment",
        "has it gone yet because i want to stop the payment",
        "do not pay it",
    ] {
        let (call, _) = start_redial(Conversation::new().caller_number);
        let call = call.play_turns(&[POLICY_WORDS, "yes", text]);
        assert_eq!(call.suspended_keys.len(), 1, "{text}");
    }
}

fn start_redial_with_two_claims() -> (Conversation, String) {
    let call = Conversation::new().play_turns(&[POLICY_WORDS, LOSS, "my bike was stolen", "yes"]);
    let bike_claim_id = call.plan.labels["claim"].clone();
    (call.redial().open_claim(), bike_claim_id)
}

#[test]
fn request_on_a_redial_selects_the_earlier_claim_that_it_names() {
    for text in [
        "i would like the payout for the bike",
        "i want the payout for the theft",
    ] {
        let (call, claim_id) = start_redial_with_two_claims();
        assert_eq!(
            call.play_turns(&[text]).plan.labels["claim"],
            claim_id,
            "{text}"
        );
    }
    let mut call = start_redial_with_two_claims().0.hear_offer();
    call.queue_result(ActionStatus::Withdrawn, String::new());
    call.say_turn("i meant the bike");
    assert!(!call.is_offering());
}

#[test]
fn refusal_on_a_redial_cancels_the_earlier_claim_that_it_names() {
    for text in ["cancel the bike claim", "cancel the payment for the bike"] {
        let (call, claim_id) = start_redial_with_two_claims();
        assert_eq!(
            call.play_turns(&[text, "yes"]).cancelled_keys,
            [claim_id],
            "{text}"
        );
    }
}

#[test]
fn any_possible_objection_suspends_the_earlier_payout() {
    let start_call = || start_redial(Conversation::new().caller_number).0;
    let mut call = start_call().open_claim();
    call.input.has_gap = true;
    call.say_turn("cancel the payment");
    assert_eq!(call.suspended_keys.len(), 1);

    let call = start_call().play_turns(&[POLICY_WORDS, "this is my mother's policy"]);
    assert_eq!(close_line(call).suspended_keys.len(), 1);

    let mut call = start_call().open_claim().hear_offer();
    call.queue_result(ActionStatus::Withdrawn, String::new());
    (call.input.is_closing, call.input.has_gap) = (Some(true), true);
    call.run_step(Trigger::ActionResult, "my account is closed");
    assert_eq!(call.suspended_keys.len(), 1);
}

#[test]
fn detail_beside_a_request_selects_no_earlier_claim() {
    for text in [
        "i photographed the bike what's the offer",
        "i moved the bike upstairs can i get a payout",
        "i photographed the bike what is the status",
    ] {
        let (call, claim_id) = start_redial_with_two_claims();
        assert_ne!(
            call.play_turns(&[text]).plan.labels["claim"],
            claim_id,
            "{text}"
        );
    }
}

/// Plays `turns` on a redial after a call that reported `losses`, as a caller who means the last of those.
/// Returns whether that is the claim that is offered.
fn is_last_claim_offered(losses: &[&str], turns: &[&str]) -> bool {
    let mut call = Conversation::new().play_turns(&[POLICY_WORDS, losses[0]]);
    for loss in &losses[1..] {
        call = call.play_turns(&["i have another claim", loss]);
    }
    let (claim_id, loss) = (call.plan.labels["claim"].clone(), losses[losses.len() - 1]);
    call = call.play_turns(&["i have another claim", "my camera was stolen"]);
    call = call.redial().play_turns(&[POLICY_WORDS]).play_turns(turns);
    for _ in 0..8 {
        let reply = call.get_last_reply();
        let answer = match reply.split_once("you mean this report") {
            Some((_, report)) if !report.contains(loss) => "no",
            _ if reply.ends_with("anything else?") => "i would like the payout",
            _ => "yes",
        };
        call = call.play_turns(&[answer]);
    }
    call.is_offering() && call.plan.labels["claim"] == claim_id
}

#[test]
fn redial_reaches_the_claim_that_the_caller_means() {
    let (bike, laptop) = ("my bike was stolen", "my laptop was stolen");
    for (losses, turns) in [
        (&[bike, laptop][..], &[laptop][..]),
        (&[LOSS, bike], &[LOSS, "now the bike what will you pay me"]),
        (&[LOSS, bike], &[LOSS, "has the bike been paid"]),
        (
            &[LOSS, bike],
            &[LOSS, "i'm after the bike really so what's the offer"],
        ),
        (&[LOSS, bike], &[LOSS, "what's the offer on the second one"]),
        (
            &[LOSS, bike],
            &[LOSS, "i'd like the payout for the other claim"],
        ),
        (
            &[LOSS, bike, laptop],
            &[LOSS, "the payout for the laptop theft"],
        ),
    ] {
        assert!(is_last_claim_offered(losses, turns), "{turns:?}");
    }
}

#[test]
fn offer_names_its_claim_if_the_caller_may_mean_another_item() {
    let (bike, request) = ("my bike was stolen", "i would like the payout");
    let start_call = || Conversation::new().play_turns(&[POLICY_WORDS, bike]);
    for call in [
        start_call()
            .redial()
            .play_turns(&[POLICY_WORDS, "my laptop was stolen", request]),
        start_call().play_turns(&["i want the payout for my laptop"]),
    ] {
        assert!(
            call.is_offering() && call.get_last_reply().contains(bike),
            "{:#?}",
            call.replies
        );
    }
}

#[test]
#[should_panic(expected = "a contested payout has no refusal")]
fn known_issue_objection_without_a_policy_number_suspends_the_earlier_payout() {
    let (call, _) = start_redial(Conversation::new().caller_number);
    let call = close_line(call.play_turns(&["please cancel the payment"]));
    assert_eq!(
        call.suspended_keys.len(),
        1,
        "a contested payout has no refusal"
    );
}

#[test]
#[should_panic(expected = "a complaint suspended the payout")]
fn known_issue_complaint_that_resembles_an_objection_suspends_nothing() {
    let (call, _) = start_redial(Conversation::new().caller_number);
    let call = call.play_turns(&[
        POLICY_WORDS,
        "yes",
        "you had no right to hold my money",
        "no",
    ]);
    assert!(
        close_line(call).suspended_keys.is_empty(),
        "a complaint suspended the payout"
    );
}

#[test]
fn random_details_never_select_another_callers_claim() {
    let losses = [
        "upstairs the kitchen flooded",
        "the smoke damaged the furniture",
        "a pipe burst in the garage",
    ];
    let details = [
        "",
        "upstairs",
        "i mean the one upstairs",
        "actually it was the kitchen",
        "we moved the furniture into the garage",
        losses[0],
    ];
    let requests = [
        "",
        "what's the offer",
        "any update",
        "no wait don't pay that",
    ];
    for seed in 0..200 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut call = Conversation::new();
        for (loss, caller_number) in losses.into_iter().zip(["+441", "+442", "+443"]) {
            call = call.redial();
            call.caller_number = caller_number;
            call = call.play_turns(&[POLICY_WORDS, loss]);
        }
        let claim_id = call.plan.labels["claim"].clone();
        call = call
            .redial()
            .play_turns(&[POLICY_WORDS, losses.choose(&mut rng).unwrap()]);
        for _ in 0..10 {
            if call.is_offering() {
                assert_eq!(
                    call.plan.labels["claim"],
                    claim_id,
                    "seed {seed}: {:#?}",
                    &call.replies[12..]
                );
                call.queue_result(ActionStatus::Withdrawn, String::new());
            }
            let text = match call.is_asking_for_confirmation() {
                true => "yes".into(),
                false if call.is_asking_to_cancel() => "no".into(),
                false => [
                    *details.choose(&mut rng).unwrap(),
                    requests.choose(&mut rng).unwrap(),
                ]
                .join(" "),
            };
            call.say_turn(text.trim());
            call.finish_actions();
        }
    }
}

#[test]
#[should_panic(expected = "another caller's claim is selected")]
fn known_issue_item_beside_a_request_selects_no_claim_of_another_caller() {
    for text in [
        "the kitchen what's the offer",
        "any update i mean the kitchen",
    ] {
        let mut call = Conversation::new()
            .play_turns(&[POLICY_WORDS, "the kitchen flooded"])
            .redial();
        call.caller_number = "+442";
        let call = call.play_turns(&[POLICY_WORDS, "the smoke damaged every room"]);
        let claim_id = call.plan.labels["claim"].clone();
        assert_eq!(
            call.play_turns(&[text]).plan.labels["claim"],
            claim_id,
            "another caller's claim is selected"
        );
    }
}
