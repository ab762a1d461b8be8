//! Approval, the hold, and what the agent says about a payout.

use kiln_agent::{ActionStatus, Ending};
use kiln_claims::{PayoutStatement, Question};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::conversation::{Conversation, POLICY_WORDS};

fn start_at_offer() -> Conversation {
    Conversation::new().open_claim().hear_offer()
}

fn start_in_interrupted_hold() -> Conversation {
    let mut call = start_at_offer();
    call.say_turn("yes");
    call.interrupt_reply(2);
    call.queue_result(ActionStatus::Withdrawn, String::new());
    call
}

#[test]
fn payout_is_held_and_keyed_by_the_offer() {
    let mut call = start_at_offer();
    assert_eq!(call.say_turn("approve").payout, None);
    let action = &call.pending_actions[0];
    assert!(action.needs_hold && action.business_key.as_ref().unwrap().starts_with("offer-"));
}

#[test]
fn only_a_clear_approval_pays() {
    for answer in [
        "don't approve",
        "yes <unk>",
        "okay",
        "mm-hmm",
        "yes if it is today",
        "yes no wait",
        "do i approve",
        "yes half of it",
    ] {
        let mut call = start_at_offer();
        call.say_turn(answer);
        assert!(call.pending_actions.is_empty(), "{answer}");
    }
    let mut call = start_at_offer();
    call.input.has_gap = true;
    assert_eq!(call.say_turn("yes").question, Some(Question::Approval));
}

#[test]
fn approval_requires_the_whole_amount_before_it() {
    let offer = start_at_offer().get_last_reply().to_owned();
    let amount_index = offer.split(' ').position(|word| word == "pounds.").unwrap();
    for word_count in 0..=offer.split(' ').count() {
        let mut call = start_at_offer();
        call.input.heard.last_mut().unwrap().word_count_before_turn = word_count as u32;
        call.say_turn("yes");
        assert_eq!(
            call.pending_actions.len(),
            usize::from(word_count > amount_index),
            "{word_count} words"
        );
    }
}

#[test]
fn objection_in_the_hold_withdraws_the_payout() {
    let mut call = start_in_interrupted_hold();
    assert_eq!(
        call.say_turn("wait not that account").payout,
        Some(PayoutStatement::NotPaid)
    );
    assert_eq!(call.plan.withdrawn_keys.len(), 1);
    call.say_turn("yes");
    assert!(call.pending_actions.is_empty());
}

#[test]
fn other_words_in_the_hold_need_a_new_approval() {
    for turn in ["the dog is fine", "goodbye", "<unk>", "can i get a payout"] {
        let mut call = start_in_interrupted_hold();
        assert_eq!(
            call.say_turn(turn).question,
            Some(Question::Approval),
            "{turn}"
        );
        assert!(call.plan.withdrawn_keys.is_empty() && call.plan.ending() == Ending::Continue);
        call.say_turn("yes");
        assert_eq!(call.finish_action().payout, Some(PayoutStatement::Paid));
    }
}

#[test]
fn caller_who_talks_through_the_payout_still_learns_the_outcome() {
    let mut call = start_at_offer();
    for turn in ["yes", "yes", "the dog is fine"] {
        assert_eq!(call.say_turn(turn).payout, None);
    }
    assert_eq!(
        call.say_turn("no wait").payout,
        Some(PayoutStatement::Unknown)
    );
    assert_eq!(call.pending_actions.len(), 1);
    call.finish_action();
    call.interrupt_reply(3);
    assert!(call.say_turn("goodbye").payment_reference.is_some());
}

#[test]
fn unknown_outcome_is_reported_as_unknown() {
    for status in [ActionStatus::Delayed, ActionStatus::Parked] {
        let mut call = start_at_offer();
        call.say_turn("yes");
        assert_eq!(
            call.report_status(status).payout,
            Some(PayoutStatement::Unknown)
        );
        assert_eq!(
            call.say_turn("cancel the payment").payout,
            Some(PayoutStatement::Unknown)
        );
    }
}

#[test]
fn redial_pays_once_even_while_the_first_payout_runs() {
    let mut call = start_at_offer();
    call.say_turn("yes");
    let first_payout = call.pending_actions[0].clone();
    call = call.redial().open_claim().hear_offer();
    call.say_turn("yes");
    assert_eq!(call.pending_actions[0], first_payout);
    call.finish_action();
    call = call.redial().open_claim().hear_offer();
    assert!(call.get_last_reply().contains("has been paid"));
    assert_eq!(call.payment_count, 1);
}

#[test]
fn random_dialogues_never_misstate_or_repeat_a_payment() {
    let turns = [
        POLICY_WORDS,
        "0012345678",
        "four one",
        "a pipe burst",
        "the payout please",
        "the payout please",
        "yes",
        "yes",
        "no wait",
        "cancel the payment",
        "status",
        "am i covered",
        "say that again",
        "<unk>",
        "goodbye",
    ];
    let mut paid_call_count = 0;
    for seed in 0..300 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut call = Conversation::new();
        let mut is_released = false;
        for _ in 0..80 {
            let heard = if !call.pending_actions.is_empty() && rng.random_bool(0.5) {
                call.pending_actions.rotate_left(1);
                let is_payout = call.pending_actions[0].needs_hold;
                match rng.random_range(0..4) {
                    0 if is_payout && !is_released => call.report_status(ActionStatus::Withdrawn),
                    1 => {
                        is_released |= is_payout;
                        call.report_status(ActionStatus::Delayed)
                    }
                    _ => call.finish_action(),
                }
            } else {
                if !call.replies.is_empty() && rng.random_bool(0.3) {
                    call.interrupt_reply(rng.random_range(0..12));
                }
                let turn = *turns.choose(&mut rng).unwrap();
                let heard = call.say_turn(turn);
                assert!(
                    turn == "yes" || call.plan.actions.iter().all(|action| !action.needs_hold),
                    "seed {seed}"
                );
                heard
            };
            let payout_count = call.payment_count as usize
                + call
                    .pending_actions
                    .iter()
                    .filter(|action| action.needs_hold)
                    .count();
            assert!(payout_count <= 1, "seed {seed}: {:#?}", call.replies);
            match heard.payout {
                Some(PayoutStatement::Paid) => assert_eq!(call.payment_count, 1, "seed {seed}"),
                Some(PayoutStatement::NotPaid) => assert_eq!(payout_count, 0, "seed {seed}"),
                _ => {}
            }
        }
        paid_call_count += call.payment_count;
    }
    assert!(
        paid_call_count > 30,
        "only {paid_call_count} dialogues reached a payment"
    );
}
