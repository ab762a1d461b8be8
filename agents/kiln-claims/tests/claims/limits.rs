//! Every cycle of the dialogue that serves no request ends in a transfer.

use kiln_agent::Ending;
use kiln_claims::Question;

use crate::conversation::{Conversation, POLICY_WORDS};

/// Returns how many calls of `run_cycle` cause a transfer, or `None` if 40 do not.
fn count_cycles(mut call: Conversation, run_cycle: impl Fn(&mut Conversation)) -> Option<u32> {
    (1..=40).find(|_| {
        run_cycle(&mut call);
        call.plan.ending() == Ending::Transfer
    })
}

#[test]
fn second_stall_hangs_up_if_the_transfer_failed() {
    let mut call = Conversation::new();
    for expected in [Ending::Transfer, Ending::HangUp] {
        call.input.set_pending_ending(Ending::Continue);
        for _ in 0..4 {
            call.interrupt_reply(0);
            call.say_turn("welcome to the shipping forecast");
        }
        assert_eq!(call.plan.ending(), expected);
    }
}

#[test]
fn gap_in_every_turn_ends_in_a_transfer() {
    for call in [Conversation::new(), Conversation::new().open_claim()] {
        let cycle_count = count_cycles(call, |call| {
            call.input.has_gap = true;
            call.say_turn("the payout please");
        });
        assert_eq!(cycle_count, Some(9));
    }
}

#[test]
fn interruption_of_every_confirmation_ends_in_a_transfer_only_after_many() {
    let call = Conversation::new()
        .open_claim()
        .play_turns(&["the payout please"]);
    let cycle_count = count_cycles(call, |call| {
        call.interrupt_reply(4);
        call.say_turn("the payout please");
    });
    assert_eq!(cycle_count, Some(25));
}

#[test]
fn repeated_detail_ends_in_a_transfer() {
    let cycle_count = count_cycles(Conversation::new().open_claim(), |call| {
        drop(call.say_turn("the lines are busy"))
    });
    assert_eq!(cycle_count, Some(7));
}

#[test]
fn no_pair_of_turns_repeats_a_question_without_bound() {
    let turns = [
        POLICY_WORDS,
        "4155501299",
        "0055501234",
        "four one",
        "a pipe burst",
        "no",
        "okay",
        "<unk>",
        "say that again",
        "hold on",
        "what is the status",
        "cancel the payout",
        "the payout please",
        "that is the wrong policy",
        "call me on 07700900123",
    ];
    for (first, second) in turns
        .iter()
        .flat_map(|first| turns.map(|second| (*first, second)))
    {
        for mut call in [
            Conversation::new(),
            Conversation::new().play_turns(&[POLICY_WORDS]),
            Conversation::new().open_claim(),
        ] {
            let is_bounded = (0..40).any(|index| {
                call.say_turn([first, second][index % 2]);
                call.finish_actions();
                call.plan.ending() != Ending::Continue
                    || (index > 1 && call.get_question() == Some(Question::AnythingElse))
            });
            assert!(is_bounded, "{first:?}, {second:?}: {:#?}", call.replies);
        }
    }
}

#[test]
fn slow_dictation_and_acknowledgements_of_a_slow_action_cause_no_transfer() {
    let mut call = Conversation::new();
    for text in POLICY_WORDS.split(' ').chain(["okay"; 10]) {
        call.say_turn(text);
    }
    assert_eq!(call.finish_action().question, Some(Question::Loss));
}
