//! Calls while the claims system does not answer.

use kiln_agent::{ActionStatus, Ending};
use kiln_claims::Question;

use crate::conversation::{Conversation, POLICY_WORDS};

const FAILURES: [ActionStatus; 3] = [
    ActionStatus::Rejected,
    ActionStatus::Delayed,
    ActionStatus::Parked,
];

/// Ends the oldest action with `status`, and discards it.
fn fail_action(call: &mut Conversation, status: ActionStatus) -> Option<Question> {
    let question = call.report_status(status).question;
    if status == ActionStatus::Delayed {
        call.queue_result(ActionStatus::Parked, String::new());
    }
    question
}

fn start_unchecked_call(status: ActionStatus) -> Conversation {
    let mut call = Conversation::new();
    call.say_turn(POLICY_WORDS);
    assert_eq!(fail_action(&mut call, status), Some(Question::Loss));
    call.assert_reply_contains(&format!("cannot check policy {POLICY_WORDS}"));
    call
}

#[test]
fn loss_on_an_unchecked_policy_is_one_report_and_gets_no_offer() {
    for status in FAILURES {
        let mut call = start_unchecked_call(status);
        assert!(call.say_turn("my kitchen flooded").is_report_filed);
        for index in 0..10 {
            call.say_turn(&format!("the leak has reached step {index} of the stairs"));
            call.say_turn("i would like the payout");
            assert_eq!(fail_action(&mut call, status), Some(Question::AnythingElse));
            call.assert_reply_contains("not answering");
        }
        assert_eq!(
            ["report", "claim"].map(|kind| call.count_facts(kind)),
            [1, 0]
        );
        assert!(call.stand_in.list_facts()["report"][0].contains("my kitchen flooded"));
        assert!(call.join_notes().contains("step 9"));
        assert_eq!(call.plan.labels["policy"], "4155501234");
    }
}

#[test]
fn loss_before_the_policy_number_or_the_goodbye_is_reported() {
    for turns in [
        ["my kitchen flooded", POLICY_WORDS],
        [POLICY_WORDS, "my kitchen flooded, i have to go"],
    ] {
        let mut call = Conversation::new();
        turns.iter().for_each(|turn| drop(call.say_turn(turn)));
        fail_action(&mut call, ActionStatus::Rejected);
        assert_eq!(call.count_facts("report"), 1, "{:#?}", call.replies);
    }
}

#[test]
fn request_after_the_recovery_confirms_the_reported_loss_and_reaches_the_offer() {
    let mut call = start_unchecked_call(ActionStatus::Rejected)
        .play_turns(&["my kitchen flooded", "i would like the payout"]);
    call.assert_reply_contains("new claim for your own loss, my kitchen flooded");
    call = call.play_turns(&["yes", "yes"]);
    assert!(call.is_offering());
}

#[test]
fn reported_loss_is_not_reported_again_if_its_claim_is_not_opened() {
    let mut call = start_unchecked_call(ActionStatus::Rejected)
        .play_turns(&["my kitchen flooded", "i would like the payout"]);
    call.assert_reply_contains("new claim for your own loss");
    assert!((call.plan.closing_actions.iter()).all(|action| action.tool != "file_report"));
    call.say_turn("yes");
    fail_action(&mut call, ActionStatus::Delayed);
    assert_eq!(call.count_facts("report"), 1);
}

#[test]
fn claim_without_an_outcome_is_reported_and_the_call_continues() {
    for status in FAILURES {
        let mut call = Conversation::new().play_turns(&[POLICY_WORDS, "my kitchen flooded"]);
        call.say_turn("yes");
        assert!(call.pending_actions[0].can_defer());
        assert_eq!(fail_action(&mut call, status), Some(Question::AnythingElse));
        assert_eq!(call.count_facts("report"), 1);
    }
}

#[test]
fn failed_lookup_during_a_payouts_confirmation_voids_its_answer() {
    let mut call = Conversation::new().open_claim();
    call.say_turn("i would like the payout");
    let lookup = call.input.results.last_mut().unwrap();
    lookup.set_status(ActionStatus::Rejected);
    call.say_turn("yes");
    call.assert_reply_contains("not answering");
    assert!(!call.is_offering());
}

#[test]
fn objection_that_cannot_be_verified_is_noted_and_transferred() {
    let mut call = start_unchecked_call(ActionStatus::Rejected);
    call.say_turn("cancel the payout");
    fail_action(&mut call, ActionStatus::Rejected);
    call.assert_reply_contains("nothing has changed");
    assert_eq!(call.plan.ending(), Ending::Transfer);
    assert!(call.join_notes().contains("cancel the payout"));
}
