//! Words and rejections that the end of the line overtakes.

use kiln_claims::api::{LedgerEvent, Operation};
use kiln_protocol::dialogue::ActionStatus::{Refused, Rejected};
use kiln_protocol::worker::{ToolStatus, response};

use super::*;
use crate::host::Delivery;
use crate::session::is_tool_response;

const REFUSAL: &str = "no i have closed that account";

fn count_refusal_notes(session: &mut Session) -> usize {
    assert_eq!(session.finish_call(), 0);
    (session.host.stages.ledger.iter())
        .filter(|entry| {
            entry.request.operation == Operation::AddNote
                && matches!(entry.event, LedgerEvent::Applied(_))
                && entry.request.body.contains("closed that account")
                && entry.request.body.contains("bank_details")
        })
        .count()
}

fn is_plan(response: &response::Kind) -> bool {
    matches!(response, response::Kind::Words(words) if words.plan.is_some())
}

#[test]
fn reason_for_a_refusal_is_noted_once_whenever_the_caller_hangs_up() {
    for delay_ms in (0..3_000).step_by(100) {
        let mut session = Session::start_after_offer();
        session.say_sentence(REFUSAL);
        session.send_silence(delay_ms);
        assert_eq!(count_refusal_notes(&mut session), 1, "{delay_ms} ms");
        let words = session.iter_records().flat_map(|kind| match kind {
            Kind::StepCommitted(step) => &step.words[..],
            _ => &[],
        });
        let text = Vec::from_iter(words.map(|word| word.text.as_str())).join(" ");
        assert!(text.ends_with(&format!("payout yes {REFUSAL}")), "{text}");
    }
}

#[test]
fn reason_for_a_refusal_is_noted_once_despite_a_crash_after_the_hang_up() {
    for delay_ms in (20..1_500).step_by(60) {
        for keeps_unsynced in [false, true] {
            let mut session = Session::start_after_offer();
            session.say_sentence(REFUSAL);
            session.send_silence(100);
            session.hang_up(delay_ms);
            if session.host.close_reason.is_none() {
                session.host.take_over(keeps_unsynced, true);
            }
            assert_eq!(count_refusal_notes(&mut session), 1, "{delay_ms} ms");
        }
    }
}

#[test]
fn agent_receives_the_words_that_follow_a_refusal_until_the_hang_up() {
    let mut session = start_after_request();
    session.host.archive.is_unavailable = true;
    session.take_turn("no");
    session.say_sentence("my account is closed");
    session.host.archive.is_unavailable = false;
    assert_eq!(session.close_call(CloseReason::CallerHungUp), [Refused]);
    assert_eq!(session.list_refusal_words(), ["no my account is closed"]);
}

#[test]
fn closing_step_is_retried_and_does_not_keep_the_call_open() {
    for (delivery, count, note_count) in [
        (Delivery::Fail, 3, 1),
        (Delivery::Drop, 2, 1),
        (Delivery::Fail, u32::MAX, 0),
        (Delivery::Drop, u32::MAX, 0),
    ] {
        let mut session = Session::start_after_offer();
        session.say_sentence(REFUSAL);
        session.inject_fault(is_plan, count, delivery);
        assert_eq!(
            count_refusal_notes(&mut session),
            note_count,
            "{delivery:?}"
        );
    }
}

/// Starts a call whose released payout is rejected after `latency_ms`.
fn start_before_rejection(latency_ms: u64) -> Session {
    let mut session = start_in_hold();
    session.host.rewrite_response = Box::new(|response| {
        if let response::Kind::Tool(response) = response {
            response.set_status(ToolStatus::Rejected);
        }
    });
    session.inject_fault(is_tool_response, 1, Delivery::Delay(latency_ms));
    session.wait_until(Session::is_payout_released);
    session
}

fn count_notifications(session: &mut Session) -> usize {
    session.hang_up(60_000);
    assert!(session.host.close_reason.is_some());
    let mut keys: Vec<_> = (session.host.stages.test_requests.iter())
        .filter(|request| request.tool == "test_notify")
        .map(|request| &request.idempotency_key)
        .collect();
    keys.dedup();
    keys.len()
}

#[test]
fn delayed_action_that_is_rejected_after_the_hang_up_notifies_the_caller_once() {
    for crash_ms in [None, Some(0), Some(5), Some(35), Some(45)] {
        let mut session = start_before_rejection(30_000);
        session.wait_for_words("I cannot confirm that yet.");
        session.hang_up(0);
        while !session
            .iter_records()
            .any(|kind| matches!(kind, Kind::ActionFinished(result) if result.status() == Rejected))
        {
            session.hang_up(1);
        }
        if let Some(crash_ms) = crash_ms {
            session.hang_up(crash_ms);
            session.host.take_over(true, true);
        }
        assert_eq!(count_notifications(&mut session), 1, "{crash_ms:?}");
    }
}

#[test]
fn rejection_notifies_only_a_caller_who_has_not_heard_it() {
    for (last_words, has_turn, expected) in [
        ("I am sorry,", false, 1),
        ("go through. Anything", false, 0),
        ("Anything else?", false, 0),
        ("I am sorry,", true, 0),
        ("Anything else?", true, 0),
    ] {
        for has_takeover in [false, true] {
            let mut session = start_before_rejection(500);
            session.wait_for_words(last_words);
            if has_turn {
                session.take_turn("the carpet is ruined");
            }
            session.send_silence(60);
            if has_takeover {
                session.host.take_over(true, true);
            }
            assert_eq!(
                count_notifications(&mut session),
                expected,
                "{last_words:?}, {has_turn}, {has_takeover}"
            );
        }
    }
}

/// Lists the transcripts that the agent's committed plans have answered.
fn list_planned_transcripts(session: &Session) -> Vec<&str> {
    let texts = session.iter_records().filter_map(|kind| match kind {
        Kind::StepCommitted(step) if !step.is_abandoned() && step.consent.is_none() => {
            Some(step.input.transcript.as_str())
        }
        _ => None,
    });
    texts.filter(|text| !text.is_empty()).collect()
}

#[test]
fn last_words_reach_the_agent_once_whenever_the_caller_hangs_up() {
    let start_in_flight = || {
        let mut session = start_in_hold();
        session.inject_fault(is_tool_response, 1, Delivery::Delay(8_000));
        session.wait_until(Session::is_payout_released);
        session
    };
    let start_accepting = || {
        let mut session = start_call();
        session.take_turn("listen");
        session
    };
    for start_session in [start_in_flight, start_accepting] {
        for delay_ms in (0..1_500).step_by(60) {
            for crash_ms in [None, Some(20), Some(400), Some(900)] {
                let mut session = start_session();
                let earlier_count = list_planned_transcripts(&session).len();
                session.say_sentence(REFUSAL);
                session.send_silence(delay_ms);
                session.hang_up(crash_ms.unwrap_or(0));
                if crash_ms.is_some() && session.host.close_reason.is_none() {
                    session.host.take_over(false, true);
                }
                session.hang_up(20_000);
                assert!(session.host.close_reason.is_some());
                assert_eq!(
                    list_planned_transcripts(&session)[earlier_count..],
                    [REFUSAL],
                    "{delay_ms} ms, {crash_ms:?}"
                );
            }
        }
    }
}

#[test]
fn last_words_are_transcribed_even_if_they_start_no_step() {
    let mut session = start_call();
    session.say_sentence("note");
    session.close_call(CloseReason::CallerHungUp);
    assert!(session.iter_records().any(
        |kind| matches!(kind, Kind::UtteranceFinalized(utterance) if utterance.words[0].text == "note")
    ));
    assert_eq!(list_planned_transcripts(&session), [""; 0]);
}

#[test]
fn result_after_the_hang_up_reaches_an_agent_that_accepts_last_words() {
    for (first_turn, expected_count) in [("listen", 1), ("hello", 0)] {
        let mut session = start_call();
        session.take_turn(first_turn);
        session.inject_fault(is_tool_response, 1, Delivery::Delay(25_000));
        session.take_turn("lookup");
        session.hang_up(30_000);
        assert!(session.host.close_reason.is_some());
        let results = session.iter_records().flat_map(|kind| match kind {
            Kind::StepCommitted(step) => &step.input.results[..],
            _ => &[],
        });
        let successes = results.filter(|result| result.status() == ActionStatus::Succeeded);
        assert_eq!(successes.count(), expected_count);
    }
}
