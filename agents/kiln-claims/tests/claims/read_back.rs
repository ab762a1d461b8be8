//! A misheard policy number must not get a claim.

use kiln_agent::Trigger;
use kiln_claims::Question;
use kiln_protocol::dialogue::HeardReply;

use crate::conversation::{Conversation, POLICY_WORDS};

const LOSS: &str = "a pipe burst and flooded my kitchen";
/// "Sorry, my policy number is ...", as a recognizer hears it in noise.
const MISHEARD_CORRECTIONS: [&str; 7] = [
    "story my police in umber is want to fall on",
    "the thankful",
    "<unk> <unk>",
    "hello",
    "no my kitchen flooded six to",
    "my pipe burst is for two nine one",
    "yes but the last digit is wrong",
];

fn start_read_back() -> Conversation {
    let mut call = Conversation::new();
    call.say_turn(POLICY_WORDS);
    call.finish_action();
    call
}

fn assert_read_back_is_repeated(call: &Conversation) {
    let reply = call.get_last_reply();
    assert!(
        call.pending_actions.is_empty() && reply.contains(POLICY_WORDS),
        "{:?}",
        call.replies
    );
}

#[test]
fn turn_that_may_be_a_correction_gets_the_read_back_again() {
    for has_described_loss in [false, true] {
        for text in MISHEARD_CORRECTIONS {
            let mut call = Conversation::new();
            if has_described_loss {
                call.say_turn(LOSS);
            }
            call.say_turn(POLICY_WORDS);
            call.finish_action();
            assert_read_back_is_repeated(&call);
            call.say_turn(text);
            assert_read_back_is_repeated(&call);
        }
    }
}

#[test]
fn loss_over_any_digit_of_the_read_back_needs_a_confirmation() {
    for word_count in 0..12 {
        let mut call = start_read_back();
        call.interrupt_reply(word_count);
        assert_eq!(
            call.say_turn(LOSS).question,
            Some(Question::PolicyConfirmation)
        );
        assert_read_back_is_repeated(&call);
        call.interrupt_reply(word_count);
        call.say_turn("yes");
        assert_read_back_is_repeated(&call);
        call.say_turn("yes that's right");
        call.finish_action();
        assert_eq!(call.count_facts("claim"), 1);
    }
}

#[test]
fn loss_does_not_accept_the_number_after_a_possible_correction() {
    for (text, has_gap, expected) in [
        (
            "no sorry six two two three one",
            true,
            Question::PolicyNumber,
        ),
        ("three one", true, Question::PolicyConfirmation),
        ("<unk> <unk>", false, Question::PolicyConfirmation),
        (
            "yes but the last digit is wrong",
            false,
            Question::PolicyConfirmation,
        ),
    ] {
        for precedes_read_back in [false, true] {
            let mut call = Conversation::new();
            call.say_turn(POLICY_WORDS);
            if !precedes_read_back {
                call.finish_action();
            }
            call.input.has_gap = has_gap;
            call.say_turn(text);
            if precedes_read_back {
                call.finish_action();
            }
            assert_eq!(
                call.say_turn(LOSS).question,
                Some(expected),
                "{:?}",
                call.replies
            );
            assert!(call.pending_actions.is_empty());
        }
    }
}

#[test]
fn answer_to_a_later_prompt_accepts_nothing() {
    for text in ["yes", LOSS] {
        let mut call = start_read_back();
        call.input.heard.push(HeardReply {
            text: "Are you still there?".into(),
            heard_word_count: 4,
            is_fixed_prompt: Some(true),
            ..Default::default()
        });
        call.say_turn(text);
        assert_read_back_is_repeated(&call);
    }
}

#[test]
fn loss_after_a_later_prompt_opens_its_claim_once_the_number_is_confirmed() {
    let mut call = start_read_back();
    call.input.heard.push(HeardReply {
        is_fixed_prompt: Some(true),
        ..Default::default()
    });
    let call = call.play_turns(&[LOSS, "yes"]);
    assert_eq!(call.stand_in.list_facts()["description"], [LOSS]);
}

#[test]
fn number_that_a_gap_may_have_joined_gets_no_claim_unconfirmed() {
    let mut call = Conversation::new();
    (call.input.has_gap, call.input.is_gap_short) = (true, Some(true));
    assert_read_back_is_repeated(&call.play_turns(&[POLICY_WORDS, LOSS]));

    let mut call = Conversation::new().play_turns(&[LOSS]);
    call.input.heard[0].has_gap = Some(true);
    call.run_step(Trigger::Keypad, "4 1 5 5 5 0 1 2 3 4");
    call.finish_action();
    assert_read_back_is_repeated(&call);
}

#[test]
fn garbled_correction_after_the_claim_opens_gets_the_number_again_before_an_offer() {
    for text in [
        MISHEARD_CORRECTIONS[0],
        "sorry my pulpy lumber is takes to take kevin",
        "know its fore ate too won",
    ] {
        let call = start_read_back().play_turns(&[LOSS, text, "i would like the payout"]);
        assert_read_back_is_repeated(&call);
        let call = call.play_turns(&[
            "sorry my policy number is 4821930775",
            LOSS,
            "i would like the payout",
            "yes",
        ]);
        assert!(
            call.is_offering() && call.plan.labels["policy"] == "4821930775",
            "{text}"
        );
    }
}

#[test]
fn corrected_phone_number_is_not_the_policy() {
    let call = start_read_back().play_turns(&["my mobile is 2905776111", "no sorry 2905776110"]);
    assert_eq!(call.plan.labels["policy"], "4155501234");
    assert!(call.join_notes().contains("2905776110"));
}

#[test]
fn claim_and_details_go_to_the_corrected_policy() {
    let mut call = start_read_back();
    for text in [LOSS, "we were away at the time"] {
        call.interrupt_reply(3);
        call.say_turn(text);
    }
    assert_eq!(call.say_turn("no").question, Some(Question::PolicyNumber));
    assert!(call.plan.closing_actions.is_empty());
    call.say_turn("4821930775");
    assert_eq!(call.plan.actions.len(), 1);
    call.finish_action();
    call.say_turn("yes");
    let [claim, note] = [&call.plan.actions[0], &call.plan.closing_actions[0]];
    assert!(claim.arguments.contains("4821930775") && claim.arguments.contains(LOSS));
    assert!(note.arguments.contains("4821930775") && note.arguments.contains("away"));
}

#[test]
fn number_from_several_dictations_needs_an_agreement() {
    let mut call = Conversation::new();
    call.say_turn("or heat free zero six two seven five two four");
    call.say_turn("sorry my policy number is four eight three zero six two as in five two four");
    assert_eq!(call.finish_action().policy_number, Some(4_830_627_524));
    assert_eq!(
        call.say_turn(LOSS).question,
        Some(Question::PolicyConfirmation)
    );
    assert!(call.say_turn("yes").is_awaiting_result);
}

#[test]
fn number_with_a_gap_or_an_unknown_word_gets_no_claim_before_its_read_back() {
    for (text, is_gap_short, expects_lookup) in [
        ("3 5 8 1 2 0 4 3 5 8", Some(false), false),
        ("3 5 8 <unk> <unk> 0 <unk> 3 5 8", Some(true), false),
        ("3 5 8 1 2 0 <unk> 3 5 8", None, false),
        // The gap may have joined two attempts.
        ("3 5 8 1 2 0 4 3 5 8", Some(true), true),
    ] {
        let mut call = Conversation::new();
        call.say_turn(LOSS);
        (call.input.has_gap, call.input.is_gap_short) = (is_gap_short.is_some(), is_gap_short);
        call.say_turn(text);
        if expects_lookup {
            assert_eq!(
                call.finish_action().question,
                Some(Question::PolicyConfirmation)
            );
        }
        assert!(call.pending_actions.is_empty(), "{text}");
    }
}

#[test]
fn typed_number_needs_no_confirmation() {
    let mut call = Conversation::new();
    call.say_turn(LOSS);
    call.run_step(Trigger::Keypad, "4 8 2 1 9 3 0 7 7 5");
    call.finish_action();
    call.finish_action();
    assert_eq!(call.count_facts("claim"), 1);
}

#[test]
fn randomly_garbled_correction_gets_the_number_again_before_an_offer() {
    use rand::prelude::*;
    let confusions = Vec::from_iter(
        "<unk> the is it a and to for fire tree door floor ate free know so well light fine time"
            .split(' '),
    );
    let mut rng = SmallRng::seed_from_u64(1);
    for _ in 0..300 {
        let mut words = Vec::from_iter(
            "no it's four eight two one nine three zero seven seven five".split(' '),
        );
        for index in rand::seq::index::sample(&mut rng, words.len(), 7) {
            words[index] = confusions.choose(&mut rng).unwrap();
        }
        let text = words.join(" ");
        for turns in [[text.as_str(), LOSS], [LOSS, &text]] {
            let call =
                (start_read_back().play_turns(&turns)).play_turns(&["i would like the payout"]);
            let is_repeated = call.replies[2..]
                .iter()
                .any(|reply| reply.contains(POLICY_WORDS));
            assert!(is_repeated || !call.is_offering(), "{turns:?}");
        }
    }
}
