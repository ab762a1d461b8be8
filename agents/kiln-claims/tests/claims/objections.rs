//! Objections to a payout that the caller may already have approved.

use kiln_agent::{ActionStatus, Ending, Trigger};
use kiln_claims::{PayoutStatement, Question};

use crate::conversation::Conversation;

fn start_delayed_payout() -> Conversation {
    let mut call = Conversation::new().open_claim().hear_offer();
    call.report_status(ActionStatus::Delayed);
    call
}

#[test]
fn objection_cancels_a_payout_that_may_be_unsent() {
    for text in [
        "wait my account is closed",
        "cancel the payment",
        "don't send me the money yet",
        "please don't send any money yet",
        "don't send yet",
        "i'd rather you didn't send the six thousand yet",
        "wait i want to talk to my broker before you pay",
        "hang on i need to speak to my loss assessor first",
        "wait i need to talk to my solicitor",
        "don't pay it thanks bye",
        "i've changed my mind about the payment",
        "it's my neighbour's policy",
        "that's the wrong policy",
        "no sorry it's 5155501234",
        "i've left that bank",
        "please withdraw my claim",
        "wait hold off on that i need to talk to my wife",
        "no don't bother paying it",
        "actually leave it i want to get another quote first",
        "hang on i'd rather you didn't pay it yet",
    ] {
        for mut call in [
            Conversation::new().open_claim().hear_offer(),
            start_delayed_payout(),
        ] {
            assert_eq!(call.say_turn(text).payout, None, "{text}");
            assert!(
                call.is_cancelling() && !call.join_notes().is_empty(),
                "{text}"
            );
        }
    }
}

#[test]
fn other_words_leave_a_delayed_payout_alone() {
    for text in [
        "no thank you",
        "hello",
        "when will it be in my account",
        "no i'll just check my bank later",
        "no thanks i'll keep an eye on my account",
        "okay i'll look on the barclays app tomorrow",
        "that's okay i'm not overdrawn",
        "no i'll tell the bank it's coming",
        "okay i'll leave it with you",
        "so it's not been paid yet",
        "no i need to speak to my plumber now",
        "no i'll leave it for you to sort out",
        "no need to send a letter",
        "no need to send that letter",
        "no don't send anything in the post",
        "i have another claim on my other policy",
    ] {
        let mut call = start_delayed_payout();
        call.say_turn(text);
        assert!(
            !call.is_cancelling() && !call.plan.pauses_release(),
            "{text}"
        );
    }
}

#[test]
fn objection_cancels_the_unsent_payout_of_another_claim() {
    for text in [
        "my account is closed",
        "cancel the payment",
        "stop the payment for the kitchen",
    ] {
        let mut call = start_delayed_payout();
        let claim_id = call.plan.labels["claim"].clone();
        call.say_turn("i have another claim my laptop was stolen");
        call.defer_action();
        call.finish_action();
        call.say_turn(text);
        let mut cancelled_ids = Vec::new();
        while call.is_cancelling() {
            cancelled_ids.push(call.pending_actions[1].business_key().to_owned());
            call.defer_action();
            call.finish_action();
        }
        assert!(cancelled_ids.contains(&claim_id), "{text}");
    }
}

#[test]
fn cancellation_that_is_too_late_is_not_reported_as_unpaid() {
    let mut call = start_delayed_payout();
    call.say_turn("my account is closed");
    call.defer_action();
    assert_eq!(call.report_status(ActionStatus::Duplicate).payout, None);
    assert_eq!(call.plan.ending(), Ending::Transfer);
    assert_eq!(call.finish_action().payout, Some(PayoutStatement::Paid));
    assert_eq!(call.plan.ending(), Ending::Transfer);
}

#[test]
fn unconfirmed_refusal_is_never_reported_as_a_payment() {
    for text in ["please do not pay it", "has it been paid"] {
        let mut call = Conversation::new().open_claim().hear_offer();
        let script = kiln_consent::Script::new(call.plan.consent.as_ref().unwrap()).unwrap();
        call.queue_result(ActionStatus::Delayed, String::new());
        call.input.results[0].spoken_text =
            Some(script.render(kiln_consent::Template::CancellationUnconfirmed));
        call.run_step(Trigger::ActionResult, "");
        if call.say_turn(text).is_awaiting_result {
            call.defer_action();
            call.finish_action();
        }
        let reply = call.get_last_reply();
        assert!(
            reply.contains("I have your refusal") && !reply.contains("payment"),
            "{reply}"
        );
    }
}

#[test]
fn withdrawal_or_dispute_on_a_redial_stores_a_refusal() {
    for text in ["please cancel my claim", "i want to dispute the amount"] {
        for is_claim_open in [true, false] {
            let mut call = Conversation::new().open_claim().hear_offer().redial();
            call.say_turn(crate::conversation::POLICY_WORDS);
            call.finish_action();
            call.say_turn("my kitchen flooded");
            if is_claim_open {
                call.finish_action();
            }
            let call = call.play_turns(&[text]).confirm_cancellation();
            assert_eq!(call.cancelled_keys.len(), 1, "{text}");
            assert_eq!(call.plan.ending(), Ending::Transfer);
        }
    }
}

#[test]
fn objection_in_a_turn_with_a_gap_precedes_the_next_offer() {
    let mut call = Conversation::new().open_claim();
    call.input.has_gap = true;
    assert_eq!(
        call.say_turn("my account is closed").question,
        Some(Question::Repeat)
    );
    call.say_turn("i would like the payout");
    assert_eq!(
        call.finish_action().question,
        Some(Question::PolicyConfirmation)
    );
    call.interrupt_reply(3);
    assert_eq!(
        call.say_turn("yes").question,
        Some(Question::PolicyConfirmation)
    );
    assert_eq!(call.say_turn("yes").question, Some(Question::Approval));
}

#[test]
fn reason_of_a_refusal_that_joins_a_turn_is_applied() {
    let mut call = Conversation::new().open_claim().hear_offer();
    call.queue_result(ActionStatus::Refused, String::new());
    call.input.refusal_transcript = Some("no i have closed that account".into());
    call.say_turn("it was last month");
    assert!(call.plan.ending() == Ending::Transfer && call.join_notes().contains("bank_details"));
}

#[test]
fn request_in_a_turn_that_follows_a_refusal_is_served() {
    let start_call = || {
        let mut call = Conversation::new().open_claim().hear_offer();
        call.queue_result(ActionStatus::Refused, String::new());
        call.input.refusal_transcript = Some("no".into());
        call
    };
    let mut call = start_call();
    call.run_step(Trigger::Keypad, "0");
    assert_eq!(call.plan.ending(), Ending::Transfer);
    let mut call = start_call();
    call.say_turn("actually i would like the payout");
    assert_eq!(call.finish_action().question, Some(Question::Approval));
}

#[test]
fn payout_that_a_doubt_cancelled_is_offered_again_once_it_is_cleared() {
    let mut call = start_delayed_payout();
    call.say_turn("i've left that bank");
    call.queue_result(ActionStatus::Refused, String::new());
    call.finish_action();
    assert_eq!(
        call.finish_action().question,
        Some(Question::PolicyConfirmation)
    );
    assert_eq!(call.say_turn("yes").question, Some(Question::Approval));
}

#[test]
fn key_zero_among_the_words_of_a_refusal_transfers() {
    let mut call = Conversation::new().open_claim().hear_offer();
    call.queue_result(ActionStatus::Refused, String::new());
    call.run_step(Trigger::ActionResult, "no 0");
    assert_eq!(call.plan.ending(), Ending::Transfer);
}

#[test]
fn courtesy_over_the_announcement_keeps_the_transfer() {
    for turns in [
        &["okay thanks bye"][..],
        &["thank you that's all"],
        &["no i can wait", "yes"],
    ] {
        let mut call = Conversation::new().open_claim();
        call.say_turn("can i speak to a person");
        call.interrupt_reply(5);
        for turn in turns {
            call.say_turn(turn);
        }
        assert_eq!(call.plan.ending(), Ending::Transfer, "{turns:?}");
    }
}

#[test]
fn state_is_kept_from_the_workers_of_release_0_2_0() {
    use kiln_agent::Dialogue;
    // That release has version 0, and cannot parse the state of a cancelled payout.
    assert!(kiln_claims::KinrossAgent.get_version() > 0);
}

#[test]
fn payout_is_not_called_stopped_before_its_cancellation_is_stored() {
    let mut call = start_delayed_payout();
    call.say_turn("my account is closed");
    let reply = &call.input.heard.last().unwrap().text;
    assert!(reply.contains("I will try to stop the payout"), "{reply}");
}

#[test]
fn unexplained_words_pause_a_delayed_payout_until_a_plain_answer() {
    for (answer, is_cancelled, is_paused) in [
        ("yes", false, false),
        ("no", true, false),
        ("no thanks cancel it", true, false),
        ("no don't cancel it", false, false),
        ("no no i still want it", false, false),
        ("yes thanks bye", false, false),
        ("yes i still want this payout", false, false),
        ("no that's fine", false, true),
        ("no it hasn't arrived", false, true),
        ("yes eventually", false, true),
        ("hello", false, true),
        ("goodbye", false, true),
    ] {
        let mut call = start_delayed_payout();
        call.say_turn("let's park it thanks bye");
        assert!(call.plan.pauses_release() && call.is_asking_for_confirmation());
        call.say_turn(answer);
        assert_eq!(
            (call.is_cancelling(), call.plan.pauses_release()),
            (is_cancelled, is_paused),
            "{answer}"
        );
    }
}

#[test]
fn cancellation_for_a_doubt_is_noted_and_not_called_a_refusal() {
    let mut call = start_delayed_payout();
    call.say_turn("i've left that bank");
    let script = kiln_consent::Script::new(call.plan.consent.as_ref().unwrap()).unwrap();
    let sentence = script.render(kiln_consent::Template::CancellationUnconfirmed);
    assert!(sentence.contains("approve it again") && call.join_notes().contains("tried to stop"));
}

#[test]
fn objection_beside_any_other_business_stops_a_delayed_payout() {
    let second_loss = "my bike was stolen";
    for (turns, text) in [
        (
            &[][..],
            "i've changed my mind please call me on 07700900123",
        ),
        (&[], "send it to 12345678 instead"),
        (&[], "cancel the payout i can smell gas"),
        (&[], "scrap what i agreed to i can smell gas"),
        (&[second_loss], "no and scrap what i agreed to"),
        (&[second_loss, "yes"], "the offer is too low"),
        (&[second_loss, "yes"], "that is not enough for the kitchen"),
    ] {
        let mut call = start_delayed_payout();
        let claim_id = call.plan.labels["claim"].clone();
        for turn in turns {
            if call.say_turn(turn).is_awaiting_result {
                call.defer_action();
                call.finish_action();
            }
        }
        assert!(!call.plan.pauses_release(), "{turns:?}");
        call.say_turn(text);
        assert!(
            call.cancelled_keys == [claim_id] || call.plan.pauses_release(),
            "{text}"
        );
        assert_eq!(call.get_last_reply().contains("999"), text.contains("gas"));
    }
    for text in [
        "my mobile number is 07700900123",
        "please call me on 07700900123",
        "i can smell gas",
    ] {
        let mut call = start_delayed_payout();
        call.say_turn(text);
        assert!(
            !call.is_cancelling() && !call.plan.pauses_release(),
            "{text}"
        );
    }
}

#[test]
fn refusal_during_the_lookup_is_followed_by_no_offer() {
    for text in ["actually no don't pay it yet", "i've changed my mind"] {
        let mut call = Conversation::new().open_claim();
        call.say_turn("i would like the payout");
        call.say_turn(text);
        call.finish_actions();
        assert!(!call.is_offering(), "{text}");
    }
}

#[test]
fn mention_of_another_claim_does_not_divert_an_objection() {
    for text in [
        "i want to withdraw the claim i've just found it in the kitchen",
        "the offer is too low you gave me more for the kitchen",
        "i want to dispute that amount the first one was fine",
    ] {
        let call = Conversation::new().open_claim();
        let mut call = call.play_turns(&["my bike was stolen", "yes"]).hear_offer();
        let claim_id = call.plan.labels["claim"].clone();
        call.report_status(ActionStatus::Delayed);
        call.say_turn(text);
        assert!(call.plan.actions[0].arguments.contains(&claim_id), "{text}");
        assert_eq!(call.cancelled_keys, [claim_id], "{text}");
    }
}

#[test]
fn farewell_neither_pauses_nor_cancels_a_delayed_payout() {
    for text in [
        "no thanks",
        "that's all i need thanks bye",
        "i think that's everything thanks",
    ] {
        let mut call = start_delayed_payout();
        call.say_turn(text);
        assert!(!call.plan.pauses_release(), "{text}");
        let mut call = start_delayed_payout();
        call.queue_result(ActionStatus::Parked, String::new());
        (call.input.is_closing, call.input.has_gap) = (Some(true), true);
        call.run_step(Trigger::ActionResult, text);
        assert!(call.cancelled_keys.is_empty(), "{text}");
    }
}
