//! Several calls on one business key, and outages of its sequence.

use kiln_protocol::dialogue::ActionStatus::{
    Delayed, Duplicate, Parked, Refused, Rejected, Succeeded, Withdrawn,
};
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::sequence::EntryKind;
use kiln_protocol::worker::{ToolStatus, response};

use super::*;
use crate::host::Delivery;
use crate::session::{assert_contains, is_tool_response};

fn start_redial(first: &Session) -> Session {
    let mut session = start_call();
    let host = &mut session.host;
    host.archive.archive = first.host.archive.archive.clone();
    host.call_id = kiln_protocol::CallId::new(first.host.call_id.unix_ms() + 1, 0, 0);
    host.call = kiln_call::Call::open(host.call_id, 1, String::new(), &mut host.context);
    session
}

fn refuse_on_redial(first: &Session) {
    assert_contains(
        &start_redial(first).take_turn("cancellation"),
        "That is cancelled.",
    );
}

#[test]
fn redial_never_sends_a_second_payment_and_is_not_told_cancelled() {
    let mut first = start_in_hold();
    assert_eq!(first.settle_call(), [Succeeded]);
    let entries = first.host.archive.archive.read_sequence("claim").unwrap();
    let kinds: Vec<_> = entries.iter().map(|entry| entry.kind()).collect();
    assert_eq!(
        kinds,
        [EntryKind::Request, EntryKind::Release, EntryKind::Success]
    );
    for answer in ["yes", "no"] {
        let mut redial = start_redial(&first);
        redial.take_turn("payout");
        redial.say_sentence(answer);
        redial.wait_for_words("That had already been requested.");
        assert_eq!(redial.settle_call(), [Duplicate]);
    }
}

#[test]
fn rejection_or_an_old_refusal_does_not_block_a_new_approval() {
    let mut first = start_in_hold();
    first.host.rewrite_response = Box::new(|response| {
        if let response::Kind::Tool(response) = response {
            response.set_status(ToolStatus::Rejected);
        }
    });
    first.wait_for_words("did not go through.");
    first.host.stages.test_requests.clear();
    assert_eq!(first.settle_call(), [Rejected]);
    refuse_on_redial(&first);
    let mut redial = start_redial(&start_redial(&first));
    redial.take_turn("payout");
    redial.say_sentence("yes");
    assert_eq!(redial.settle_call(), [Succeeded]);
}

#[test]
fn old_refusal_does_not_block_an_approval_after_speech_before_the_terms() {
    let first = start_call();
    refuse_on_redial(&first);
    let mut redial = start_redial(&start_redial(&first));
    redial.host.sequence_delay = Duration::from_millis(400);
    redial.say_sentence("payout");
    redial.wait_for_agent();
    redial.say_sentence("yes yes please");
    redial.listen_to_reply();
    redial.say_sentence("yes");
    assert_eq!(redial.settle_call(), [Succeeded]);
}

#[test]
fn refusal_on_another_call_stops_a_hold_even_after_a_takeover() {
    for has_takeover in [false, true] {
        let mut first = start_in_hold();
        refuse_on_redial(&first);
        if has_takeover {
            first.host.take_over(true, false);
        }
        assert_eq!(first.settle_call(), [Refused]);
    }
}

#[test]
fn length_that_is_read_after_the_answer_does_not_skip_a_refusal() {
    let mut first = start_call();
    first.host.archive.is_unavailable = true;
    first.take_turn("payout");
    first.say_sentence("yes");
    refuse_on_redial(&first);
    first.host.archive.is_unavailable = false;
    first.host.take_over(true, false);
    assert_eq!(first.settle_call(), [Withdrawn, Parked]);
}

#[test]
fn refusal_in_an_outage_is_stored_after_the_hang_up() {
    let mut session = start_after_request();
    let start = session.get_time();
    session.host.archive.is_unavailable = true;
    session.say_sentence("no");
    session.wait_for_words("I cannot confirm the cancellation yet. Anything else?");
    assert!(!session.get_heard_text(start).contains("cancelled"));
    session.hang_up(600_000);
    session.host.take_over(true, true);
    assert_eq!(session.host.close_reason, None);
    session.host.archive.is_unavailable = false;
    assert_eq!(
        session.close_call(CloseReason::CallerHungUp),
        [Delayed, Refused]
    );
}

#[test]
fn refusal_after_the_hold_wins_until_the_action_is_sent() {
    for is_release_stored in [false, true] {
        let mut session = start_in_hold();
        session.host.archive.is_unavailable = !is_release_stored;
        session.host.sequence_delay = Duration::from_secs(4);
        session.send_silence(3_000);
        session.say_sentence("stop");
        session.send_silence(1_000);
        session.host.archive.is_unavailable = false;
        assert_eq!(session.settle_call(), [Refused]);
    }
}

#[test]
fn only_a_refusal_that_is_older_than_a_late_request_precedes_it() {
    // The archive returns about 35 s after the request.
    for (age_ms, is_ordered) in [(60_000, true), (15_000, false)] {
        let mut redial = defer_after_refusal(age_ms);
        redial.hang_up(15_000);
        assert_eq!(is_request_ordered(&mut redial), is_ordered, "{age_ms} ms");
    }
}

#[test]
fn earlier_refusal_of_the_same_call_does_not_void_an_approval_in_an_outage() {
    let mut session = start_after_request();
    session.take_turn("no");
    session.host.archive.is_unavailable = true;
    session.take_turn("payout");
    session.say_sentence("yes");
    session.send_silence(4_000);
    session.host.take_over(true, false);
    session.host.archive.is_unavailable = false;
    assert_eq!(session.settle_call(), [Refused, Succeeded]);
}

#[test]
fn action_without_consent_is_unique_by_its_business_key() {
    for takeover_ms in (0..1_000).step_by(20) {
        let mut first = start_call();
        first.say_sentence("first offer");
        first.send_silence(takeover_ms);
        first.host.take_over(false, false);
        assert_eq!(first.settle_call(), [Succeeded]);
        let mut redial = start_redial(&first);
        redial.say_sentence("second offer");
        assert_eq!(redial.settle_call(), [Duplicate]);
    }
}

#[test]
fn agent_receives_the_words_of_a_refusal_once() {
    let refusal = "no i have closed that account";
    for sequence_ms in [30, 1_500, 20_000] {
        for pause_ms in (600..2_000).step_by(100) {
            let mut session = start_after_request();
            session.host.sequence_delay = Duration::from_millis(sequence_ms);
            session.say_sentence(refusal);
            session.send_silence(pause_ms);
            session.say_sentence("it was last month");
            session.send_silence(25_000);
            let words = session.list_refusal_words();
            assert!(
                words.len() == 1 && words[0].starts_with(refusal),
                "{sequence_ms} ms, {pause_ms} ms: {words:?}"
            );
        }
    }
}

/// Approves and defers in an outage, on a business key whose refusal is `age_ms` old when the archive returns.
fn defer_after_refusal(age_ms: u64) -> Session {
    let first = start_call();
    refuse_on_redial(&first);
    let mut redial = start_redial(&start_redial(&first));
    redial.host.refusal_age_ms = Some(age_ms);
    redial.host.archive.is_unavailable = true;
    redial.take_turn("payout");
    redial.say_sentence("yes");
    redial.wait_for_words("as soon as I can?");
    redial.send_silence(400);
    redial.say_sentence("yes");
    redial
}

/// Ends the outage and the call. Returns whether its request follows the old refusals, as the executor needs.
fn is_request_ordered(session: &mut Session) -> bool {
    session.host.archive.is_unavailable = false;
    assert_eq!(session.close_call(CloseReason::CallerHungUp), [Parked]);
    (session.iter_records()).any(|kind| matches!(kind, Kind::SequenceRead(read) if read.length > 0))
}

#[test]
fn new_owner_orders_a_refusal_and_the_request_by_the_client_clock() {
    for (age_ms, has_new_client, is_ordered) in [
        (45_000, false, true),
        (15_000, false, false),
        (3_600_000, true, false),
    ] {
        let mut redial = defer_after_refusal(age_ms);
        if has_new_client {
            redial.host.replace_gateway();
        } else {
            redial.host.take_over(true, false);
        }
        redial.send_silence(4_000);
        assert_eq!(is_request_ordered(&mut redial), is_ordered, "{age_ms} ms");
    }
}

/// A new owner that has played nothing to the same client has only wall clocks.
#[test]
#[should_panic(expected = "an old refusal left the approval to an operator")]
fn known_issue_old_refusal_precedes_a_deferred_approval_after_a_takeover() {
    let mut redial = defer_after_refusal(3_600_000);
    redial.hang_up(5_000);
    redial.host.take_over(true, true);
    assert!(
        is_request_ordered(&mut redial),
        "an old refusal left the approval to an operator"
    );
}

/// Starts a call whose action is sent, and gets `status` after 10 s.
fn start_with_unfinished_release(status: ToolStatus) -> Session {
    let mut session = start_in_hold();
    session.host.rewrite_response = Box::new(move |response| {
        if let response::Kind::Tool(response) = response {
            response.set_status(status);
        }
    });
    session.inject_fault(is_tool_response, 1, Delivery::Delay(10_000));
    session.wait_until(Session::is_payout_released);
    session
}

#[test]
fn approval_beside_an_unfinished_release_follows_its_outcome() {
    for (status, expected) in [
        (ToolStatus::Succeeded, vec![Duplicate]),
        (ToolStatus::Rejected, vec![Succeeded]),
        (ToolStatus::NeedsOperator, vec![Parked]),
    ] {
        let mut first = start_with_unfinished_release(status);
        let mut redial = start_redial(&first);
        redial.take_turn("payout");
        redial.say_sentence("yes");
        redial.send_silence(6_000);
        first.send_silence(12_000);
        redial.send_silence(70_000);
        assert_eq!(redial.close_call(CloseReason::CallerHungUp), expected);
    }
}

#[test]
fn stored_release_is_not_used_after_a_refusal_on_another_call() {
    let mut first = start_in_hold();
    first.host.sequence_delay = Duration::from_secs(60);
    first.send_silence(4_000);
    start_redial(&first).take_turn("cancellation");
    first.host.sequence_delay = Duration::from_millis(30);
    first.host.take_over(true, false);
    assert_eq!(first.settle_call(), [Refused]);
}

#[test]
fn refusal_beside_an_unfinished_release_follows_its_outcome() {
    for (status, expected) in [
        (ToolStatus::Succeeded, vec![Duplicate]),
        (ToolStatus::Rejected, vec![Refused]),
        (ToolStatus::NeedsOperator, vec![Delayed, Duplicate]),
    ] {
        let mut first = start_with_unfinished_release(status);
        let mut redial = start_redial(&first);
        redial.take_turn("cancellation");
        first.send_silence(12_000);
        redial.send_silence(70_000);
        assert_eq!(redial.close_call(CloseReason::CallerHungUp), expected);
    }
}

#[test]
fn release_that_is_stored_as_its_action_is_parked_does_not_block_the_key() {
    for (answer, expected) in [("yes", Succeeded), ("no", Refused)] {
        for has_takeover in [false, true] {
            let mut first = start_in_hold();
            first.host.sequence_delay = Duration::from_secs(4);
            first.send_silence(3_000);
            first.say_sentence("i must go");
            first.host.archive.is_unavailable = has_takeover;
            first.hang_up(1_000);
            if has_takeover {
                first.host.archive.is_unavailable = false;
                first.host.take_over(true, true);
            }
            assert_eq!(first.close_call(CloseReason::CallerHungUp), [Parked]);
            let mut redial = start_redial(&first);
            redial.take_turn("payout");
            redial.say_sentence(answer);
            assert_eq!(redial.settle_call(), [expected]);
        }
    }
}

#[test]
fn late_refusal_of_an_earlier_call_does_not_refuse_for_the_redial() {
    let mut first = start_after_request();
    first.host.archive.is_unavailable = true;
    first.take_turn("no");
    let mut redial = start_redial(&first);
    redial.take_turn("payout");
    first.host.archive.is_unavailable = false;
    first.close_call(CloseReason::CallerHungUp);
    redial.say_sentence("yes");
    redial.wait_for_words("Anything else?");
    redial.take_turn("payout");
    redial.say_sentence("yes");
    assert_eq!(redial.settle_call(), [Withdrawn, Succeeded]);
}

#[test]
fn refusal_stops_an_unsent_action_whose_release_is_already_stored() {
    for words in ["no stop", "hello cancellation"] {
        for has_takeover in [false, true] {
            let mut session = start_in_hold();
            session.host.sequence_delay = Duration::from_secs(60);
            session.send_silence(4_000);
            session.take_turn(words);
            session.host.sequence_delay = Duration::from_millis(30);
            if has_takeover {
                session.host.take_over(true, false);
            }
            session.wait_for_words("That is cancelled. Anything else?");
            assert_eq!(session.count_requests("test_pay"), 0);
            session.take_turn("payout");
            session.say_sentence("yes");
            assert_eq!(session.settle_call().last(), Some(&Succeeded), "{words}");
        }
    }
}

#[test]
fn only_an_old_refusal_precedes_an_approval_that_is_parked_in_an_outage() {
    let end_calls: [fn(&mut Session); 3] = [
        |_| {},
        |session| {
            session.send_frames(ScriptFrame::Silence, CallerFrame::LOST, 100);
            session.wait_for_words("press 1.");
        },
        |session| {
            session.send_silence(2_000);
            session.say_sentence("i must go");
        },
    ];
    for end_call in end_calls {
        for (age_ms, is_old) in [(3_600_000, true), (1_000, false)] {
            let first = start_call();
            refuse_on_redial(&first);
            let mut redial = start_redial(&start_redial(&first));
            redial.host.refusal_age_ms = Some(age_ms);
            redial.host.archive.is_unavailable = true;
            redial.take_turn("payout");
            redial.take_turn("yes");
            end_call(&mut redial);
            redial.hang_up(1_000);
            assert_eq!(redial.count_requests("test_notify"), 1);
            redial.host.archive.is_unavailable = false;
            assert_eq!(redial.close_call(CloseReason::CallerHungUp), [Parked]);
            assert_eq!(
                (redial.iter_records())
                    .any(|kind| matches!(kind, Kind::SequenceRead(read) if read.length > 0)),
                is_old
            );
        }
    }
}

#[test]
fn later_refusal_of_the_same_call_follows_a_parked_request() {
    let mut session = start_call();
    session.host.archive.is_unavailable = true;
    session.take_turn("payout");
    session.say_sentence("yes");
    session.wait_for_words("as soon as I can?");
    session.take_turn("let me think");
    session.take_turn("cancellation");
    session.host.archive.is_unavailable = false;
    assert_eq!(session.settle_call(), [Parked, Refused]);
    assert!(
        !(session.iter_records())
            .any(|kind| matches!(kind, Kind::SequenceRead(read) if read.length > 0))
    );
}
