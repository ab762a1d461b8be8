//! What the agent says that it notes reaches the claims system, however the call ends.

use std::time::Duration;

use kiln_claims::api::{LedgerEvent, Operation};
use kiln_protocol::record::CloseReason;

use crate::host::Delivery;
use crate::session::{POLICY_NUMBER, Session, assert_contains, is_tool_response};

const DETAILS: [&str; 2] = ["we were asleep upstairs", "the plumber came at noon"];

fn start_with_details() -> Session {
    let mut session = Session::start_with_open_claim();
    for detail in DETAILS {
        assert_contains(&session.take_turn(detail), "adding that");
    }
    session
}

#[track_caller]
fn assert_details_noted_once(session: &mut Session) {
    session.finish_call();
    let notes: Vec<_> = (session.host.stages.ledger.iter())
        .filter(|entry| entry.request.operation == Operation::AddNote)
        .filter(|entry| matches!(entry.event, LedgerEvent::Applied(_)))
        .collect();
    assert_eq!(notes.len(), 1);
    assert_contains(&notes[0].request.body, &DETAILS.join(" / "));
}

#[test]
fn details_are_noted_once_despite_a_crash_at_any_time_after_the_hang_up() {
    for (delay_ms, keeps_unsynced) in [0, 5, 15, 200]
        .into_iter()
        .flat_map(|delay_ms| [(delay_ms, false), (delay_ms, true)])
    {
        let mut session = start_with_details();
        let host = &mut session.host;
        host.call
            .handle_close(CloseReason::CallerHungUp, &mut host.context);
        host.run_until(host.context.now + Duration::from_millis(delay_ms));
        host.take_over(keeps_unsynced, true);
        host.run_until(host.context.now + Duration::from_secs(60));
        assert!(host.close_reason.is_some());
        assert_details_noted_once(&mut session);
    }
}

#[test]
fn details_are_noted_if_the_call_ends_in_a_hold_or_with_a_farewell() {
    let mut session = start_with_details();
    session.take_confirmed_turn("i would like the payout");
    session.approve_payout();
    session.wait_for_words("Paying");
    assert_details_noted_once(&mut session);

    let mut session = start_with_details();
    session.take_turn("goodbye");
    assert_details_noted_once(&mut session);
}

#[test]
fn last_words_are_noted_once_whenever_the_caller_hangs_up() {
    let start_in_flight = || {
        let mut session = Session::start_at_approval();
        session
            .host
            .stages
            .claims
            .set_added_latency(Duration::from_secs(6));
        session.wait_until(Session::is_payout_released);
        session
    };
    let start_after_payment = || {
        let mut session = Session::start_at_approval();
        session.wait_for_words("Anything else?");
        session
    };
    for (start_session, text) in [
        (
            start_in_flight as fn() -> Session,
            "no my account is closed",
        ),
        (start_in_flight, "no stop"),
        (start_after_payment, "wait not that account"),
        (Session::start_with_open_claim, "the plumber came at noon"),
    ] {
        for delay_ms in (0..1_500).step_by(100) {
            let mut session = start_session();
            session.say_sentence(text);
            session.send_silence(delay_ms);
            session.finish_call();
            // An objection is in the transcript, and in one note for each of its kinds.
            let notes: Vec<_> = (session.host.stages.ledger.iter())
                .filter(|entry| matches!(entry.event, LedgerEvent::Applied(_)))
                .map(|entry| &entry.request.body)
                .filter(|body| body.contains(text))
                .collect();
            let count_notes = |kind| notes.iter().filter(|body| body.contains(kind)).count();
            assert!(
                count_notes(r#""detail""#) == 1
                    && count_notes(r#""request""#) <= 1
                    && count_notes(r#""bank_details""#) <= 1,
                "{text:?}, {delay_ms} ms: {notes:?}"
            );
        }
    }
}

#[test]
fn report_in_an_outage_is_left_to_the_executor_only_after_the_call() {
    for has_takeover in [false, true] {
        let mut session = Session::start_after_greeting();
        session.host.context.settings.action_deferral_ms = 20_000;
        session.inject_fault(is_tool_response, u32::MAX, Delivery::Fail);
        session.say_sentence(POLICY_NUMBER);
        session.wait_for_words("What happened?");
        assert_contains(&session.take_turn("a pipe burst"), "filing your report");
        for detail in DETAILS.repeat(2) {
            // A filler would play in this silence if the call still waited for the lookup.
            let start = session.get_time();
            session.send_silence(3_000);
            assert_eq!(session.get_heard_text(start), "");
            assert_contains(&session.take_turn(detail), "adding that");
        }
        let archive = session.host.archive.archive.clone();
        assert_eq!(archive.list_deferred_calls().unwrap(), []);
        if has_takeover {
            session.host.take_over(false, false);
        }
        session.finish_call();
        assert_eq!(
            archive.list_deferred_calls().unwrap(),
            [session.host.call_id]
        );
    }
}
