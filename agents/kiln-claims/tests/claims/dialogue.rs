//! The dialogue up to the offer.

use kiln_agent::{ActionStatus, Agent, AnswerKind, Ending, Trigger};
use kiln_claims::{KinrossAgent, Question, classify_reply};

use crate::conversation::{Conversation, POLICY_WORDS};

#[test]
fn call_runs_from_greeting_to_goodbye() {
    assert_eq!(
        classify_reply(&KinrossAgent.prompts().greeting).question,
        Some(Question::PolicyNumber)
    );
    let mut call = Conversation::new();
    assert!(call.say_turn(POLICY_WORDS).is_awaiting_result);
    assert_eq!(call.finish_action().question, Some(Question::Loss));
    assert!(call.get_last_reply().contains(POLICY_WORDS));
    assert_eq!(call.plan.expectation.kind(), AnswerKind::Description);
    call.say_turn("no one was hurt but my kitchen flooded");
    assert_eq!(call.finish_action().question, Some(Question::AnythingElse));
    assert_eq!(call.plan.labels["policy"], "4155501234");
    assert!(call.plan.labels["claim"].starts_with("claim-"));
    for (question, expected) in [
        ("am i covered", "excess"),
        ("what is the status", "accepted"),
    ] {
        assert!(call.say_turn(question).is_awaiting_result);
        call.finish_action();
        assert!(call.get_last_reply().contains(expected));
    }
    for turn in ["the floor is ruined", "my phone is 0163296000"] {
        assert_eq!(call.say_turn(turn).question, Some(Question::AnythingElse));
    }
    call = call.hear_offer();
    assert!(call.finish_action().payment_reference.is_some());
    assert!(call.say_turn("no thank you").is_call_ending);
    assert_eq!(
        (call.plan.ending(), call.count_facts("payout")),
        (Ending::HangUp, 1)
    );

    // The reference profile's `tts` load assumes 14 words for each turn, over all its segments.
    for segments in call
        .replies
        .split_inclusive(|reply| !classify_reply(reply).is_awaiting_result)
    {
        assert!(
            (14..=24).contains(&segments.join(" ").split(' ').count()),
            "{segments:?}"
        );
    }
}

#[test]
fn number_split_across_turns_is_joined() {
    let mut call = Conversation::new();
    call.say_turn("my policy number is four one five");
    assert_eq!(
        (
            call.plan.expectation.kind(),
            call.plan.expectation.digit_count
        ),
        (AnswerKind::Digits, 10),
        "the caller may start the number again"
    );
    call.say_turn("five five zero one two three four");
    assert!(call.pending_actions[0].arguments.contains("4155501234"));
}

#[test]
fn keypad_enters_the_policy_number_and_zero_transfers() {
    let mut call = Conversation::new();
    call.run_step(Trigger::Keypad, "9 9 * 4 1 5 5 5 0 1 2 3 4 #");
    assert!(call.pending_actions[0].arguments.contains("4155501234"));
    call.run_step(Trigger::Keypad, "0");
    assert_eq!(call.plan.ending(), Ending::Transfer);
}

#[test]
fn correction_supersedes_a_running_lookup() {
    let mut call = Conversation::new();
    call.say_turn(POLICY_WORDS);
    call.say_turn("sorry the last digit is nine");
    assert!(call.finish_action().is_awaiting_result);
    assert_eq!(call.finish_action().question, Some(Question::Loss));
    assert_eq!(call.plan.labels["policy"], "4155501239");
}

#[test]
fn refused_read_back_asks_for_the_number_again() {
    let mut call = Conversation::new();
    call.say_turn(POLICY_WORDS);
    call.finish_action();
    assert_eq!(
        call.say_turn("no that's not right").question,
        Some(Question::PolicyNumber)
    );
}

#[test]
fn unusable_policies_end_in_a_transfer() {
    let mut call = Conversation::new();
    for (number, expected) in [
        ("0012345678", "could not find"),
        ("9912345678", "not registered"),
        ("0012345678", "could not find"),
    ] {
        call.say_turn(number);
        assert_eq!(call.finish_action().question, Some(Question::PolicyNumber));
        assert!(call.get_last_reply().contains(expected));
        assert!(call.plan.labels.is_empty());
    }
    call.say_turn("<unk> <unk>");
    assert_eq!(call.plan.ending(), Ending::Transfer);
}

#[test]
fn fragment_is_never_acted_on() {
    let mut call = Conversation::new();
    call.say_turn("four one five <unk> five zero one two three four");
    assert!(call.pending_actions.is_empty());
    call = call.open_claim();
    call.input.has_gap = true;
    assert_eq!(
        call.say_turn("want the payout").question,
        Some(Question::Repeat)
    );
    assert!(call.pending_actions.is_empty());
    call.interrupt_reply(5);
    for expected in [Question::Repeat, Question::AnythingElse] {
        assert_eq!(call.say_turn("the floor is wet").question, Some(expected));
    }
}

#[test]
fn requests_made_during_a_lookup_are_served_in_order() {
    let mut call = Conversation::new();
    for turn in [POLICY_WORDS, "a pipe burst", "can i have the payout"] {
        call.say_turn(turn);
    }
    assert_eq!(
        call.finish_action().question,
        Some(Question::PolicyConfirmation)
    );
    assert!(call.say_turn("yes").is_awaiting_result);
    assert_eq!(call.finish_action().question, Some(Question::Approval));
}

#[test]
fn result_is_repeated_until_heard_and_on_request() {
    let mut call = Conversation::new().open_claim();
    call.say_turn("what is my excess");
    call.finish_action();
    call.interrupt_reply(5);
    for (turn, expects_result) in [
        ("the carpet is wet", true),
        ("say that again", true),
        ("the wall too", false),
    ] {
        call.say_turn(turn);
        assert_eq!(
            call.get_last_reply().contains("excess"),
            expects_result,
            "{turn}"
        );
    }
}

#[test]
fn slow_lookup_keeps_the_call_and_failed_lookup_transfers_it() {
    let mut call = Conversation::new();
    call.say_turn(POLICY_WORDS);
    assert!(call.report_status(ActionStatus::Delayed).is_awaiting_result);
    call.report_status(ActionStatus::Parked);
    assert_eq!(call.plan.ending(), Ending::Transfer);
    // If the transfer fails, the caller can try again.
    assert!(call.say_turn(POLICY_WORDS).is_awaiting_result);
}

#[test]
fn interrupted_greeting_is_stated_again() {
    let mut call = Conversation::new();
    call.interrupt_reply(1);
    for expects_notice in [true, false] {
        call.say_turn("hello");
        let reply = call.get_last_reply();
        assert_eq!(
            reply.contains("Kinross Mutual") && reply.contains("automated and recorded"),
            expects_notice
        );
    }
}

#[test]
fn request_for_time_delays_the_reprompt_and_keeps_the_digits() {
    let mut call = Conversation::new();
    call.say_turn("four one five");
    call.say_turn("hold on let me find it");
    assert!(call.plan.reprompt_delay_ms >= Some(60_000));
    call.say_turn("5501234");
    assert!(call.pending_actions[0].arguments.contains("4155501234"));
}

#[test]
fn second_claim_requires_that_the_first_was_heard() {
    let mut call = Conversation::new().open_claim().redial().open_claim();
    call.interrupt_reply(2);
    call.say_turn("i have another claim my bike was stolen");
    assert!(
        call.pending_actions.is_empty() && call.get_last_reply().contains("my kitchen flooded")
    );
    call.say_turn("yes");
    call.finish_action();
    assert_eq!(call.count_facts("claim"), 2);
}

#[test]
fn long_turn_is_searched_whole_and_read_back_briefly() {
    let mut call = Conversation::new();
    call.say_turn(POLICY_WORDS);
    call.finish_action();
    let digression = "we had a long day out and ".repeat(30);
    call.say_turn(&format!(
        "{digression} the kitchen flooded and {digression} so on"
    ));
    call.finish_action();
    assert!(
        call.get_last_reply()
            .contains("You reported: the kitchen flooded"),
        "{}",
        call.get_last_reply()
    );
    assert!(call.get_last_reply().split(' ').count() <= 25);
}

#[test]
fn policy_number_with_a_short_gap_is_asked_again_only_from_the_lost_digit() {
    for (damaged_text, rest, expected) in [
        (POLICY_WORDS, None, "One moment."),
        (
            "four one five five five zero <unk> two three four",
            Some("one two three four"),
            "So far I have",
        ),
        // A digit before the unrecognized one is missing too.
        (
            "four one five five zero <unk> two three four",
            Some(POLICY_WORDS),
            "What is your policy",
        ),
    ] {
        let mut call = Conversation::new();
        (call.input.has_gap, call.input.is_gap_short) = (true, Some(true));
        call.say_turn(damaged_text);
        assert!(
            call.get_last_reply().contains(expected),
            "{}",
            call.get_last_reply()
        );
        if let Some(rest) = rest {
            call.say_turn(rest);
        }
        assert!(call.pending_actions[0].arguments.contains("4155501234"));
    }
}

#[test]
fn loss_with_a_short_gap_opens_a_claim_only_after_a_confirmation() {
    for (answer, expected_count) in [("yes", 1), ("no", 0), ("my kitchen was not flooded", 0)] {
        for is_policy_verified in [false, true] {
            let mut call = Conversation::new();
            call.say_turn(POLICY_WORDS);
            if is_policy_verified {
                call.finish_action();
            }
            (call.input.has_gap, call.input.is_gap_short) = (true, Some(true));
            call.say_turn("my kitchen was flooded");
            if !is_policy_verified {
                call.finish_action();
            }
            let reply = call.get_last_reply();
            assert!(
                reply.contains("I heard: my kitchen was flooded."),
                "{reply}"
            );
            assert!(call.pending_actions.is_empty());
            call.say_turn(answer);
            assert_eq!(call.pending_actions.len(), expected_count, "{answer}");
        }
    }
}

#[test]
fn loss_with_a_short_gap_before_the_policy_number_opens_no_claim() {
    let mut call = Conversation::new();
    (call.input.has_gap, call.input.is_gap_short) = (true, Some(true));
    call.say_turn("my kitchen was flooded");
    call.say_turn(POLICY_WORDS);
    assert_eq!(call.finish_action().question, Some(Question::Loss));
    assert!(call.pending_actions.is_empty());
}

#[test]
fn turn_with_a_short_gap_never_ends_the_call() {
    for text in [
        "i do want to speak to a person",
        "that is all goodbye",
        "thank you",
    ] {
        for interrupts_transfer in [false, true] {
            let mut call = Conversation::new().open_claim();
            if interrupts_transfer {
                call.say_turn("can i speak to a person");
                call.interrupt_reply(5);
            }
            (call.input.has_gap, call.input.is_gap_short) = (true, Some(true));
            call.say_turn(text);
            assert_eq!(call.plan.ending(), Ending::Continue, "{text}");
            if interrupts_transfer {
                call.say_turn("yes");
                assert_eq!(call.plan.ending(), Ending::Transfer, "{text}");
            }
        }
    }
}

#[test]
fn interrupted_transfer_resumes_only_if_the_whole_sentence_requests_it() {
    for (start, rest, expected) in [
        ("somebody", "forced the back door", Ending::Continue),
        ("somebody", "please", Ending::Transfer),
        (
            "can i speak to somebody",
            "about the back door",
            Ending::Transfer,
        ),
    ] {
        let mut call = Conversation::new().open_claim();
        call.say_turn(start);
        assert_eq!(call.plan.ending(), Ending::Transfer);
        call.interrupt_reply(1);
        call.say_turn(rest);
        assert_eq!(call.plan.ending(), expected, "{start} {rest}");
    }
}

#[test]
fn transfer_that_is_talked_over_goes_on_unless_the_caller_objects() {
    for (text, expected) in [
        ("thank you", Ending::Transfer),
        ("no wait", Ending::Continue),
    ] {
        let mut call = Conversation::new().open_claim();
        call.say_turn("can i speak to a person");
        call.interrupt_reply(5);
        call.say_turn(text);
        assert_eq!(call.plan.ending(), expected);
    }
}

#[test]
fn misrecognized_correction_discards_the_policy_that_was_read_back() {
    for turn in [
        "sorry my policy number is takes to take kevin t t seven seven five eight",
        "no it's all eight you'll pay too five two four",
        "thank you my policy number st m dick hey duo nine",
        "sorry my pulpy number is that is six two and you're hungry three one five six eight",
    ] {
        let mut call = Conversation::new();
        call.say_turn(POLICY_WORDS);
        call.finish_action();
        assert_eq!(
            call.say_turn(turn).question,
            Some(Question::PolicyNumber),
            "{turn}"
        );
        assert!(!call.say_turn("my kitchen flooded").is_awaiting_result);
    }
}

#[test]
fn state_of_release_0_2_0_gets_the_order_of_its_claims() {
    for (text, claim_index) in [
        ("the payout for the first claim", 0),
        ("the payout for the second claim", 1),
    ] {
        let mut call = Conversation::new()
            .open_claim()
            .play_turns(&["my bike was stolen", "yes"]);
        let mut state: serde_json::Value = serde_json::from_str(&call.plan.next_state).unwrap();
        state.as_object_mut().unwrap().remove("claim_ids").unwrap();
        call.plan.next_state = state.to_string();
        let call = call.play_turns(&[text]);
        assert!(call.is_offering(), "{text}");
        assert_eq!(
            call.plan.labels["claim"],
            call.stand_in.list_facts()["claim"][claim_index]
        );
    }
}
