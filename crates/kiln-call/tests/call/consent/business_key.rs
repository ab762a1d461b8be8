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
fn outage_delays_the_outcome_until_after_the_hang_up() {
    for (answer, notice, expected) in [
        ("yes", "I cannot confirm that yet.", Succeeded),
        ("no", "I cannot confirm the cancellation yet.", Refused),
    ] {
        let mut session = start_after_request();
        let start = session.get_time();
        session.host.archive.is_unavailable = true;
        session.say_sentence(answer);
        session.wait_for_words(&format!("{notice} Anything else?"));
        session.take_turn("no thanks");
        assert!(!session.get_heard_text(start).contains("cancelled"));
        let host = &mut session.host;
        host.call
            .handle_close(CloseReason::CallerHungUp, &mut host.context);
        host.run_until(host.context.now + Duration::from_secs(600));
        host.take_over(true, true);
        assert_eq!(
            (host.close_reason, host.stages.test_requests.len()),
            (None, 0)
        );
        host.archive.is_unavailable = false;
        assert_eq!(
            session.close_call(CloseReason::CallerHungUp),
            [Delayed, expected]
        );
    }
}

#[test]
fn call_has_no_long_silence_in_an_outage_of_ten_minutes() {
    let mut session = start_in_hold();
    let start = session.get_time();
    let first_index = session.host.played_frames.len();
    session.host.archive.is_unavailable = true;
    session.wait_for_words("I cannot confirm that yet. Anything else?");
    while session.get_time() < start + Duration::from_secs(600) {
        assert_contains(&session.take_turn("the carpet is ruined"), "I see.");
    }
    for pair in session.host.played_frames[first_index..].windows(2) {
        assert!(pair[1].time - pair[0].time < Duration::from_millis(3_500));
    }
    session.host.archive.is_unavailable = false;
    assert_eq!(
        session.close_call(CloseReason::CallerHungUp),
        [Delayed, Succeeded]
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

/// Starts a call whose hold has completed while the archive is down.
fn start_with_unstored_release() -> Session {
    let mut session = start_in_hold();
    session.host.archive.is_unavailable = true;
    session.send_silence(4_000);
    session
}

#[test]
fn release_waits_until_the_agent_has_judged_the_last_words() {
    for delay_ms in (0..2_000).step_by(100) {
        let mut session = start_with_unstored_release();
        session.take_turn("hello");
        session.send_silence(delay_ms);
        let start = session.get_time();
        session.send_word_part("cancellation", 0..9);
        session.host.archive.is_unavailable = false;
        session.send_word_part("cancellation", 9..18);
        session.wait_for_words("Anything else?");
        assert_eq!(session.settle_call(), [Refused, Refused], "{delay_ms} ms");
        let text = session.get_heard_text(start);
        assert_eq!(text.matches("That is cancelled.").count(), 1, "{text}");
    }
}

#[test]
fn hang_up_after_words_that_no_step_judged_parks_an_unstored_release() {
    let mut session = start_with_unstored_release();
    session.say_sentence("my account is closed");
    session.send_silence(100);
    session.host.archive.is_unavailable = false;
    assert_eq!(session.close_call(CloseReason::CallerHungUp), [Parked]);
    assert_eq!(session.count_requests("test_notify"), 1);
}

#[test]
fn refusal_that_is_older_than_the_request_does_not_void_an_approval_in_an_outage() {
    // The archive returns 25 to 30 s after the request.
    for (age_ms, expected) in [
        (40_000, vec![Delayed, Succeeded]),
        (25_000, vec![Delayed, Withdrawn, Parked]),
    ] {
        let first = start_call();
        refuse_on_redial(&first);
        let mut redial = start_redial(&start_redial(&first));
        redial.host.refusal_age_ms = Some(age_ms);
        redial.host.archive.is_unavailable = true;
        redial.take_turn("payout");
        redial.say_sentence("yes");
        redial.wait_for_words("Anything else?");
        redial.host.archive.is_unavailable = false;
        // A late release first waits for the refusals of other calls.
        redial.hang_up(10_000);
        assert_eq!(redial.close_call(CloseReason::CallerHungUp), expected);
    }
}

#[test]
fn earlier_refusal_of_the_same_call_does_not_void_an_approval_in_an_outage() {
    let mut session = start_after_request();
    session.take_turn("no");
    session.host.archive.is_unavailable = true;
    session.take_turn("payout");
    session.say_sentence("yes");
    session.send_silence(6_000);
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

/// Approves in an outage, on a business key whose refusal is `age_ms` old when the archive returns.
fn approve_after_refusal(age_ms: u64) -> Session {
    let first = start_call();
    refuse_on_redial(&first);
    let mut redial = start_redial(&start_redial(&first));
    redial.host.refusal_age_ms = Some(age_ms);
    redial.host.archive.is_unavailable = true;
    redial.take_turn("payout");
    redial.say_sentence("yes");
    redial.wait_for_words("Anything else?");
    redial
}

#[test]
fn new_owner_orders_a_refusal_and_the_request_by_the_client_clock() {
    // The archive returns 30 to 35 s after the request, plus `outage_ms`.
    for (age_ms, outage_ms, has_new_client, is_paid) in [
        (45_000, 0, false, true),
        (30_000, 0, false, false),
        (45_000, 14_000, false, false),
        (3_600_000, 0, true, false),
    ] {
        let mut redial = approve_after_refusal(age_ms);
        redial.skip_time(outage_ms);
        if has_new_client {
            redial.host.replace_gateway();
        } else {
            redial.host.take_over(true, false);
        }
        redial.take_turn("the carpet in the hall is ruined");
        redial.send_silence(2_000);
        redial.host.archive.is_unavailable = false;
        let statuses = redial.settle_call();
        assert_eq!(
            statuses.contains(&Succeeded),
            is_paid,
            "{age_ms} ms, {outage_ms} ms"
        );
    }
}

/// A new owner that has played nothing to the same client has only wall clocks.
#[test]
#[should_panic(expected = "an old refusal voided the approval")]
fn known_issue_old_refusal_does_not_void_an_approval_after_a_takeover_in_an_outage() {
    let mut redial = approve_after_refusal(3_600_000);
    redial.host.take_over(true, false);
    redial.host.archive.is_unavailable = false;
    let statuses = redial.close_call(CloseReason::CallerHungUp);
    assert_eq!(
        statuses,
        [Delayed, Succeeded],
        "an old refusal voided the approval"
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
        (ToolStatus::NeedsOperator, vec![Delayed, Parked]),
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
fn paused_release_waits_for_the_next_plan_and_is_parked_at_a_hang_up() {
    for (answer, expected) in [(Some("hello"), Succeeded), (None, Parked)] {
        let mut session = start_in_hold();
        session.host.archive.is_unavailable = true;
        session.wait_for_words("Anything else?");
        session.take_turn("i spoke too soon");
        session.host.archive.is_unavailable = false;
        session.host.take_over(true, false);
        session.send_silence(4_000);
        assert!(!session.is_payout_released());
        answer.map(|text| session.take_turn(text));
        assert_eq!(session.settle_call(), [Delayed, expected]);
    }
}

/// Starts a call whose release is stored and unused, because the agent has asked what the caller meant.
fn start_with_paused_release() -> Session {
    let mut session = start_in_hold();
    session.host.sequence_delay = Duration::from_secs(60);
    session.send_silence(4_000);
    session.take_turn("i spoke too soon");
    session.host.sequence_delay = Duration::from_millis(30);
    session
}

#[test]
fn refusal_on_another_call_cancels_a_paused_release() {
    for has_takeover in [false, true] {
        let mut first = start_with_paused_release();
        if has_takeover {
            first.host.take_over(true, false);
        }
        let mut redial = start_redial(&first);
        let start = redial.get_time();
        redial.take_turn("cancellation");
        first.wait_for_words("That is cancelled.");
        assert_eq!(first.settle_call(), [Refused]);
        assert_eq!(redial.settle_call(), [Refused]);
        assert_contains(&redial.get_heard_text(start), "That is cancelled.");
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

/// Approves, and refuses on a redial, in an outage that lasts `delay_ms` longer for the redial.
/// For the first `wait_ms` of that, the log's writer waits for the redial's log group.
/// Returns the first call's statuses and the redial's number of notifications.
fn refuse_in_outage(delay_ms: u64, wait_ms: u64) -> (Vec<ActionStatus>, usize) {
    let mut first = start_in_hold();
    first.host.archive.is_unavailable = true;
    first.wait_for_words("Anything else?");
    first.hang_up(60_000);
    let mut redial = start_redial(&first);
    redial.host.archive.is_unavailable = true;
    redial.take_turn("payout");
    redial.say_sentence("no");
    redial.wait_for_words("Anything else?");

    first.host.archive.is_unavailable = false;
    first.host.has_unreachable_group = true;
    first.hang_up(wait_ms);
    first.host.has_unreachable_group = false;
    first.hang_up(delay_ms - wait_ms);
    redial.host.archive.is_unavailable = false;
    redial.close_call(CloseReason::CallerHungUp);
    (
        first.close_call(CloseReason::CallerHungUp),
        redial.count_requests("test_notify"),
    )
}

#[test]
fn release_after_an_outage_yields_to_the_refusal_of_a_redial() {
    for delay_ms in [0, 4_500, 9_000] {
        assert_eq!(refuse_in_outage(delay_ms, 0), (vec![Delayed, Refused], 0));
    }
    let (statuses, notification_count) = refuse_in_outage(20_000, 0);
    assert_eq!(
        notification_count,
        usize::from(statuses.contains(&Succeeded))
    );
}

#[test]
fn release_after_an_outage_waits_for_the_log_group_of_a_redial() {
    for delay_ms in [20_000, 590_000] {
        assert_eq!(
            refuse_in_outage(delay_ms, delay_ms),
            (vec![Delayed, Refused], 0)
        );
    }
}

/// The log's writer takes a group for removed after ten minutes.
#[test]
#[should_panic(expected = "paid after a refusal")]
fn known_issue_refusal_in_a_log_group_that_is_lost_for_over_ten_minutes_stops_the_payout() {
    assert!(
        !refuse_in_outage(620_000, 600_000).0.contains(&Succeeded),
        "paid after a refusal"
    );
}

#[test]
fn unconfirmed_refusal_is_silent_and_does_not_replace_a_confirmed_one() {
    for (answer, expected) in [("hello", Parked), ("cancellation", Refused)] {
        for has_outage in [false, true] {
            let mut first = start_in_hold();
            first.host.archive.is_unavailable = true;
            first.wait_for_words("Anything else?");
            first.hang_up(60_000);
            let mut redial = start_redial(&first);
            redial.host.archive.is_unavailable = has_outage;
            assert_eq!(redial.take_turn("objection"), "Shall I cancel it?");
            assert_eq!(redial.take_turn("no"), "I see.");
            redial.say_sentence(answer);
            redial.send_silence(2_000);
            redial.host.archive.is_unavailable = false;
            redial.close_call(CloseReason::CallerHungUp);
            first.host.archive.is_unavailable = false;
            assert_eq!(
                first.close_call(CloseReason::CallerHungUp).last(),
                Some(&expected),
                "{answer} {has_outage}"
            );
        }
    }
}

#[test]
fn unconfirmed_refusal_of_a_redial_parks_a_payout_that_awaits_the_archive() {
    for has_takeover in [false, true] {
        let mut first = start_in_hold();
        first.host.archive.is_unavailable = true;
        first.wait_for_words("Anything else?");
        first.hang_up(60_000);
        let mut redial = start_redial(&first);
        redial.host.archive.is_unavailable = true;
        redial.take_turn("complaint");
        redial.hang_up(5_000);
        if has_takeover {
            redial.host.take_over(true, true);
        }
        redial.host.archive.is_unavailable = false;
        redial.close_call(CloseReason::CallerHungUp);
        first.host.archive.is_unavailable = false;
        assert_eq!(
            first.close_call(CloseReason::CallerHungUp).last(),
            Some(&Parked)
        );
        assert_eq!(first.count_requests("test_pay"), 0);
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
fn cancellation_that_the_agent_ignores_parks_an_unsent_action() {
    for (turns, expected) in [
        (&["no cancel that do not pay it"][..], Parked),
        (&["how long will it take", "i have changed my mind"], Parked),
        (&["please stop the payment"], Parked),
        (&["no cancel it"], Parked),
        (&["no thanks"], Succeeded),
        (&["no that is all"], Succeeded),
        (&["please do not cancel it"], Succeeded),
        (&["i could not stop the water"], Succeeded),
        (&["i do not pay rent"], Succeeded),
        (
            &["i spoke too soon", "i had changed my mind but go on"],
            Succeeded,
        ),
    ] {
        for has_takeover in [false, true] {
            let mut session = start_in_hold();
            session.host.archive.is_unavailable = true;
            session.wait_for_words("Anything else?");
            turns.iter().for_each(|text| drop(session.take_turn(text)));
            if has_takeover {
                session.host.take_over(true, false);
            }
            session.host.archive.is_unavailable = false;
            assert_eq!(session.settle_call(), [Delayed, expected], "{turns:?}");
        }
    }
}

#[test]
fn later_refusal_of_the_same_call_follows_a_parked_request() {
    let mut session = start_call();
    session.host.archive.is_unavailable = true;
    session.take_turn("payout");
    session.say_sentence("yes");
    session.wait_for_words("Anything else?");
    session.take_turn("do not pay it");
    session.take_turn("cancellation");
    session.host.archive.is_unavailable = false;
    assert_eq!(session.settle_call(), [Delayed, Parked, Refused]);
    assert!(
        !(session.iter_records())
            .any(|kind| matches!(kind, Kind::SequenceRead(read) if read.length > 0))
    );
}
