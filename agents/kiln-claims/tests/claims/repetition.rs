//! Every cycle of the dialogue that serves no request ends in a transfer.

use kiln_agent::{ActionStatus, Ending, Trigger};
use kiln_claims::Question;

use crate::conversation::{Conversation, POLICY_WORDS};

/// Returns how many calls of `run_cycle` cause a transfer, or `None` if 20 do not.
fn count_cycles_until_transfer(
    call: &mut Conversation,
    run_cycle: impl Fn(&mut Conversation),
) -> Option<u32> {
    (1..=20).find(|_| {
        run_cycle(call);
        call.plan.ending() == Ending::Transfer
    })
}

/// Answers a reply during which the line had a gap.
fn answer_after_gap(call: &mut Conversation, transcript: &str) {
    for reply in &mut call.input.heard {
        reply.word_count_before_turn = 0;
    }
    call.say_turn(transcript);
}

#[test]
fn second_stall_hangs_up_if_the_transfer_failed() {
    let mut call = Conversation::new();
    for expected in [Ending::Transfer, Ending::HangUp] {
        for _ in 0..4 {
            call.interrupt_reply(0);
            call.say_turn("welcome to the shipping forecast");
        }
        assert_eq!(call.plan.ending(), expected);
    }
}

#[test]
fn evasion_of_every_offer_ends_in_a_transfer() {
    let mut call = Conversation::new().open_claim().hear_offer();
    let cycle_count = count_cycles_until_transfer(&mut call, |call| {
        call.queue_result(ActionStatus::Withdrawn, String::new());
        call.say_turn("maybe");
    });
    assert_eq!(cycle_count, Some(8));
}

#[test]
fn gap_in_every_turn_ends_in_a_transfer() {
    for mut call in [Conversation::new(), Conversation::new().open_claim()] {
        let cycle_count = count_cycles_until_transfer(&mut call, |call| {
            call.input.has_gap = true;
            call.say_turn("the payout please");
        });
        assert_eq!(cycle_count, Some(9));
    }
}

#[test]
fn line_faults_and_interruptions_do_not_count_against_the_caller() {
    let mut call = Conversation::new().play_turns(&[POLICY_WORDS]);
    for _ in 0..5 {
        call.input.has_gap = true;
        call.say_turn("the payout please");
        call.input.heard[0].has_gap = Some(true);
        call.say_turn("hello");
        call.interrupt_reply(3);
        assert!(!call.say_turn("my kitchen flooded").is_call_ending);
    }
    assert!(!call.replies.concat().contains("having trouble"));
    assert_eq!(call.play_turns(&["yes"]).count_facts("claim"), 1);
}

#[test]
fn interruption_of_every_question_ends_in_a_transfer() {
    let mut call = Conversation::new().play_turns(&["my kitchen flooded", POLICY_WORDS]);
    let cycle_count = (1..50).find(|_| {
        call.interrupt_reply(3);
        call.say_turn("the payout please").is_call_ending
    });
    assert_eq!(cycle_count, Some(25));
}

#[test]
fn loss_in_a_turn_with_a_long_gap_is_noted() {
    let mut call = Conversation::new().open_claim();
    call.input.has_gap = true;
    assert_eq!(
        call.say_turn("the piano is ruined").question,
        Some(Question::Repeat)
    );
    assert!(
        call.join_notes()
            .contains("the piano is ruined [words may be missing]")
    );
}

#[test]
fn answers_to_an_unheard_question_end_in_a_transfer() {
    for answer in ["yes", "no thanks"] {
        let mut call = Conversation::new().open_claim();
        let cycle_count =
            count_cycles_until_transfer(&mut call, |call| answer_after_gap(call, answer));
        assert_eq!(cycle_count, Some(4), "{answer}");
    }
}

#[test]
fn no_pair_of_turns_repeats_a_question_without_bound() {
    let turns = [
        POLICY_WORDS,
        "* four one",
        "no that's wrong",
        "yes",
        "okay",
        "the payout please",
        "am i covered",
        "say that again",
        "<unk>",
    ];
    let pairs = turns.map(|first| turns.map(|second| [first, second]));
    for pair in pairs.as_flattened() {
        let at_offer = Conversation::new().open_claim().hear_offer();
        for mut call in [Conversation::new(), at_offer] {
            let has_ended = pair.iter().cycle().take(20).any(|turn| {
                if call.plan.consent.is_some() {
                    call.queue_result(ActionStatus::Withdrawn, String::new());
                }
                let mut heard = call.say_turn(turn);
                while !heard.is_call_ending
                    && !call.pending_actions.is_empty()
                    && call.plan.consent.is_none()
                {
                    heard = call.finish_action();
                }
                call.plan
                    .consent
                    .as_ref()
                    .is_some_and(|request| request.is_refused())
                    || heard.is_call_ending
                    || heard.question == Some(Question::AnythingElse)
            });
            assert!(has_ended, "{pair:?}: {:#?}", call.replies);
        }
    }
}

#[test]
fn slow_dictation_and_served_requests_cause_no_transfer() {
    let mut call = Conversation::new();
    for digit in "4155501234".chars() {
        assert!(
            !call
                .run_step(Trigger::Keypad, &digit.to_string())
                .is_call_ending
        );
    }
    assert_eq!(call.finish_action().question, Some(Question::Loss));

    let cycle_count = count_cycles_until_transfer(&mut Conversation::new().open_claim(), |call| {
        call.say_turn("the payout please");
        assert_eq!(call.finish_action().question, Some(Question::Approval));
        call.report_status(ActionStatus::Refused);
    });
    assert_eq!(cycle_count, None);
}

#[test]
fn questions_before_the_claim_opens_do_not_count_against_the_offer() {
    let mut call = Conversation::new();
    call.say_turn("the payout please");
    for answer in [POLICY_WORDS, "a pipe burst"] {
        for _ in 0..3 {
            call.say_turn("say that again");
        }
        call.say_turn(answer);
        assert!(!call.finish_action().is_call_ending, "{answer}");
    }
    assert!(call.get_last_reply().ends_with("Do you approve?"));
}

#[test]
fn acknowledgements_of_a_slow_action_cause_no_transfer() {
    let mut call = Conversation::new();
    for request in [POLICY_WORDS, "a pipe burst", "the payout please"] {
        call.say_turn(request);
        for _ in 0..5 {
            assert!(call.say_turn("yes").is_awaiting_result, "{request}");
        }
        call.finish_action();
    }
}
