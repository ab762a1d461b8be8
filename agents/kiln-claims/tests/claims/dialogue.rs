//! Single steps of the dialogue, with interruptions, line faults and slow actions.
//! `conversations/` has the cases that text alone can express.

use kiln_agent::{ActionStatus, Ending, Trigger};
use kiln_claims::Question;
use rand::prelude::*;

use crate::conversation::{Conversation, POLICY_WORDS};

type Predicate = fn(&Conversation) -> bool;
type InputChange = fn(&mut Conversation);

/// Returns a call at each closed question, and the fact or action that a "yes" adds.
fn list_confirmations() -> [(Conversation, Predicate); 5] {
    let play_turns = |turns| Conversation::new().open_claim().play_turns(turns);
    [
        (
            Conversation::new().play_turns(&[POLICY_WORDS, "a pipe burst"]),
            |call| call.count_facts("claim") == 1,
        ),
        (play_turns(&["my bike was stolen"]), |call| {
            call.count_facts("claim") == 2
        }),
        (
            play_turns(&["i would like the payout"]),
            Conversation::is_offering,
        ),
        (play_turns(&["call me on 07700900123"]), |call| {
            call.count_facts("contact") == 1
        }),
        (
            play_turns(&[])
                .redial()
                .play_turns(&[POLICY_WORDS, "cancel the payout"]),
            |call| !call.cancelled_keys.is_empty(),
        ),
    ]
}

#[test]
fn yes_counts_only_after_the_whole_statement() {
    for unheard_count in 0..20 {
        for (mut call, has_consequence) in list_confirmations() {
            let word_count = call.get_last_reply().split(' ').count() as u32;
            call.interrupt_reply(word_count.saturating_sub(unheard_count));
            let call = call.play_turns(&["yes"]);
            // The last three words are "Is that right?".
            assert_eq!(
                has_consequence(&call),
                unheard_count <= 3,
                "{:#?}",
                call.replies
            );
            assert!(has_consequence(&call) || has_consequence(&call.play_turns(&["yes"])));
        }
    }
}

#[test]
fn only_an_intact_plain_yes_or_key_1_has_a_consequence() {
    let answers: [(InputChange, &str, bool); 11] = [
        (|_| {}, "yes that's right thank you", true),
        (|_| {}, "yes but it is my neighbour's", false),
        (|_| {}, "yes <unk>", false),
        (|_| {}, "yes no", false),
        (|_| {}, "is that right", false),
        (|_| {}, "right", false),
        (|_| {}, "one", false),
        (|call| call.input.is_question = Some(true), "yes", false),
        (|call| call.input.has_gap = true, "yes", false),
        (
            |call| (call.input.has_gap, call.input.is_gap_short) = (true, Some(true)),
            "yes that is right thank you",
            false,
        ),
        // The platform has since asked "Are you still there?".
        (
            |call| {
                call.input
                    .heard
                    .iter_mut()
                    .for_each(|reply| reply.word_count_before_turn = 0)
            },
            "yes",
            false,
        ),
    ];
    for (change_input, text, is_expected) in answers {
        for (mut call, has_consequence) in list_confirmations() {
            change_input(&mut call);
            let call = call.play_turns(&[text]);
            assert_eq!(
                has_consequence(&call),
                is_expected,
                "{text}: {:#?}",
                call.replies
            );
        }
    }
    for (key, is_expected) in [("1", true), ("2", false), ("1 1", false)] {
        for (mut call, has_consequence) in list_confirmations() {
            call.run_step(Trigger::Keypad, key);
            call.finish_actions();
            assert_eq!(
                has_consequence(&call),
                is_expected,
                "{key}: {:#?}",
                call.replies
            );
        }
    }
}

#[test]
fn yes_after_a_gap_in_the_statement_counts_only_if_the_whole_question_played() {
    for unheard_count in [0, 1] {
        for (mut call, has_consequence) in list_confirmations() {
            let reply = call.input.heard.last_mut().unwrap();
            reply.heard_word_count -= unheard_count;
            (reply.has_gap, reply.word_count_before_turn) = (Some(true), 0);
            assert_eq!(
                has_consequence(&call.play_turns(&["yes"])),
                unheard_count == 0
            );
        }
    }
}

#[test]
fn last_words_have_no_consequence_and_reach_a_note() {
    for (mut call, has_consequence) in list_confirmations() {
        (call.input.has_gap, call.input.is_closing) = (true, Some(true));
        call.run_step(Trigger::ActionResult, "yes indeed");
        assert!(!has_consequence(&call) && call.pending_actions.is_empty());
        assert!(
            call.join_notes()
                .contains("yes indeed [words may be missing]")
        );
    }
}

#[test]
fn hang_up_during_a_confirmation_opens_the_claim_or_files_one_report() {
    // The turns after the loss, the last words if a closing step runs, and the claims and reports.
    let cases: [(&[&str], Option<&str>, [usize; 2]); 9] = [
        (&["yes"], Some(""), [1, 0]),
        (&["yes"], Some("thank you"), [1, 0]),
        (&["yes"], Some("thank you very"), [0, 1]),
        (&["yes"], Some("it was last <unk>"), [0, 1]),
        (&["yes"], None, [0, 1]),
        (&[], Some("yes thanks bye"), [0, 1]),
        (&[], None, [0, 1]),
        (&["yes it was last night"], None, [0, 1]),
        (&["no"], None, [0, 0]),
    ];
    for (turns, last_words, expected) in cases {
        let mut call = Conversation::new().play_turns(&[POLICY_WORDS, "a pipe burst"]);
        for turn in turns {
            call.run_single_step(Trigger::Speech, turn);
        }
        if let Some(text) = last_words {
            (call.input.has_gap, call.input.is_closing) = (!text.is_empty(), Some(true));
            call.run_step(Trigger::ActionResult, text);
        }
        let actions = call.plan.actions.iter().chain(&call.plan.closing_actions);
        let counts = ["open_claim", "file_report"].map(|tool| {
            (actions.clone())
                .filter(|action| action.tool == tool && action.arguments.contains("a pipe burst"))
                .count()
        });
        assert_eq!(counts, expected, "{turns:?}, {last_words:?}");
    }
}

#[test]
fn third_unclear_answer_drops_the_request_and_says_so() {
    let notices = [
        "not opened a claim",
        "not opened a claim",
        "has not been paid",
        "not changed the number",
        "not cancelled",
    ];
    for ((call, has_consequence), notice) in list_confirmations().into_iter().zip(notices) {
        let call = call.play_turns(&["perhaps", "who can tell"]);
        let call = (0..2).fold(call, |call, _| {
            match call.get_question().is_some_and(Question::is_confirmation) {
                true => call.play_turns(&["perhaps"]),
                false => call,
            }
        });
        call.assert_reply_contains(notice);
        assert!(!has_consequence(&call.play_turns(&["yes"])));
    }
}

#[test]
fn correction_supersedes_a_running_lookup() {
    let mut call = Conversation::new();
    call.say_turn("4155501235");
    call.say_turn("sorry 4155501234");
    assert!(call.finish_action().is_awaiting_result);
    assert_eq!(call.finish_action().question, Some(Question::Loss));
    assert_eq!(
        call.say_turn("a pipe burst").policy_number,
        Some(4155501234)
    );
}

#[test]
fn requests_made_during_a_lookup_are_served_in_order() {
    let mut call = Conversation::new();
    for text in [POLICY_WORDS, "a pipe burst", "can i get a payout"] {
        assert!(call.say_turn(text).is_awaiting_result);
    }
    assert_eq!(
        call.finish_action().question,
        Some(Question::ClaimConfirmation)
    );
    assert_eq!(
        call.play_turns(&["yes"]).get_question(),
        Some(Question::PayoutConfirmation)
    );
}

#[test]
fn statement_is_repeated_until_heard_and_on_request() {
    let mut call = Conversation::new()
        .open_claim()
        .play_turns(&["what is my excess"]);
    call.interrupt_reply(3);
    call.say_turn("the rug is wet");
    call.assert_reply_contains("Your cover is");
    call.say_turn("say that again");
    call.assert_reply_contains("Your cover is");
    call.say_turn("the hall is wet");
    assert!(!call.get_last_reply().contains("Your cover is"));
}

#[test]
fn introduction_and_advice_are_repeated_until_heard() {
    let mut call = Conversation::new();
    for text in ["hello", POLICY_WORDS] {
        call.interrupt_reply(8);
        call.say_turn(text);
        call.assert_reply_contains("automated and recorded. If anyone's hurt, call 999.");
    }
}

#[test]
fn referral_is_repeated_until_the_caller_has_heard_999() {
    let mut call = Conversation::new()
        .open_claim()
        .play_turns(&["i can smell gas"]);
    call.interrupt_reply(2);
    assert_eq!(call.say_turn("i would like the payout").statement, None);
    call.assert_reply_contains("999");
    assert_eq!(
        call.say_turn("we are outside now").question,
        Some(Question::PayoutConfirmation)
    );
}

#[test]
fn request_for_time_delays_the_reprompt_and_keeps_the_digits() {
    let mut call = Conversation::new().play_turns(&["four one five five five", "hold on"]);
    assert_eq!(call.plan.reprompt_delay_ms, Some(90_000));
    call = call.play_turns(&["zero one two three four"]);
    assert_eq!(
        (&*call.plan.labels["policy"], call.plan.reprompt_delay_ms),
        ("4155501234", None)
    );
}

#[test]
fn long_turn_is_searched_whole_and_quoted_briefly() {
    let text =
        "we had been out for the whole day ".repeat(300) + "and a pipe burst and that was that";
    let call = Conversation::new().play_turns(&[POLICY_WORDS, &text[1000..], "yes"]);
    assert!(call.join_notes().contains("and that was that"));
    let call = Conversation::new().play_turns(&[POLICY_WORDS, &text[text.len() - 1400..]]);
    call.assert_reply_contains("your own loss, a pipe burst, policy");
}

fn say_with_short_gap(call: &mut Conversation, text: &str) -> Option<Question> {
    (call.input.has_gap, call.input.is_gap_short) = (true, Some(true));
    call.say_turn(text).question
}

#[test]
fn policy_number_with_a_short_gap_is_asked_again_only_from_the_lost_digit() {
    let mut call = Conversation::new();
    say_with_short_gap(
        &mut call,
        "four one five five five <unk> one two three four",
    );
    call.assert_reply_contains("So far I have four one five five five.");
    let call = call.play_turns(&["zero one two three four"]);
    assert_eq!(call.plan.labels["policy"], "4155501234");
}

#[test]
fn turn_with_a_short_gap_can_describe_a_loss_and_never_ends_the_call() {
    let mut call = Conversation::new().play_turns(&[POLICY_WORDS]);
    assert_eq!(
        say_with_short_gap(&mut call, "a pipe burst in the <unk> kitchen"),
        Some(Question::ClaimConfirmation)
    );
    call = call.play_turns(&["yes"]);
    for text in ["that is all thanks goodbye", "can i speak to a person"] {
        assert_eq!(say_with_short_gap(&mut call, text), Some(Question::Repeat));
    }
}

#[test]
fn transfer_that_is_talked_over_goes_on_unless_the_caller_objects() {
    for (text, expected) in [
        ("thank you", Ending::Transfer),
        ("no don't transfer me", Ending::Continue),
    ] {
        let mut call = Conversation::new().open_claim();
        call.say_turn("can i speak to a person");
        call.interrupt_reply(3);
        call.say_turn(text);
        assert_eq!(call.plan.ending(), expected, "{text}");
    }
}

#[test]
fn withheld_number_hears_nothing_of_another_withheld_numbers_claim() {
    let mut call = Conversation::new();
    call.caller_number = "anonymous";
    let mut call = call.open_claim().redial();
    call.replies.clear();
    let call = call.play_turns(&[POLICY_WORDS, "my bike was stolen", "yes"]);
    assert_eq!(call.get_question(), Some(Question::SecurityCode));
    let call = call.play_turns(&["i do not have one", "yes"]);
    assert_eq!(call.plan.ending(), Ending::Transfer);
    assert!(!call.replies.concat().contains("kitchen") && call.join_notes().contains("bike"));
}

#[test]
fn claims_system_without_a_list_of_claims_gets_no_duplicate() {
    let mut call = Conversation::new().open_claim().redial();
    call.say_turn(POLICY_WORDS);
    let policy = r#"{"policy_number":"4155501234","status":"verified","cover_limit":1,"excess":1}"#;
    call.queue_result(ActionStatus::Succeeded, policy.into());
    call.run_step(Trigger::ActionResult, "");
    let call = call.play_turns(&["the kitchen is under water", "yes"]);
    assert_eq!(
        call.get_question(),
        Some(Question::SeparateClaimConfirmation)
    );
    let call = call.play_turns(&["no"]).hear_offer();
    assert!(call.is_offering() && call.count_facts("claim") == 1);
}

#[test]
fn transfer_for_a_cut_off_turn_goes_on_only_if_the_whole_turn_asks_for_it() {
    for (start, rest, expected) in [
        ("somebody", "came round to look at it", Ending::Continue),
        (
            "can i speak to a person",
            "about the carpet",
            Ending::Transfer,
        ),
    ] {
        let mut call = Conversation::new().open_claim();
        call.say_turn(start);
        assert_eq!(call.plan.ending(), Ending::Transfer);
        call.interrupt_reply(1);
        call.say_turn(rest);
        assert_eq!(call.plan.ending(), expected);
    }
}

#[test]
fn long_turns_with_many_losses_are_answered_in_every_phase() {
    const CLAUSES: [&str; 12] = [
        "the leak started under the sink",
        "a branch went through the roof",
        "the smoke damaged every room",
        "my bike was stolen",
        "i crashed my car",
        "we were asleep",
        "it cost four hundred pounds",
        "my number is zero seven seven zero zero nine",
        "can i get the payout",
        "the first one",
        "<unk>",
        "and",
    ];
    let turns = [
        POLICY_WORDS,
        "a pipe burst",
        "yes",
        "i would like the payout",
    ];
    let mut rng = SmallRng::seed_from_u64(0);
    for index in 0..600 {
        let mut call = Conversation::new().play_turns(&turns[..index % 5]);
        let clauses = (0..rng.random_range(10..90)).map(|_| *CLAUSES.choose(&mut rng).unwrap());
        let text = Vec::from_iter(clauses).join(" ");
        call.input.has_gap = rng.random_ratio(1, 5);
        call.input.is_gap_short = Some(true);
        call = call.play_turns(&[&text, "yes"]);
        assert!(call.count_facts("payout") == 0 && !call.get_last_reply().is_empty());
    }
}
