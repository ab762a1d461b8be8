//! The claims agent's payout against the ledger. `consent` has the rules of approval.

use std::time::Duration;

use kiln_check::WordKind;
use kiln_consent::MAX_REQUEST_COUNT;
use kiln_models::script::ScriptFrame::Silence;
use kiln_protocol::dialogue::ActionStatus::{Delayed, Parked, Refused, Succeeded, Withdrawn};
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::CloseReason;

use crate::host::Delivery;
use crate::session::{Session, assert_contains, is_tool_response};
use crate::worker_faults::remove_speech_verdicts;

#[test]
fn hold_starts_after_a_backchannel_that_ends_the_approval() {
    let mut session = Session::start_at_approval();
    session.send_silence(240);
    session.say_words("mm-hmm", 0.9, WordKind::Backchannel);
    session.send_silence(2_900);
    session.withdraw_approval();
    assert_eq!(session.finish_call(), 0);
}

#[test]
fn stalled_uplink_cannot_hide_an_objection() {
    let mut session = Session::start_at_approval();
    session.send_silence(2_000);
    session.host.is_uplink_stalled = true;
    session.withdraw_approval();
    session.send_silence(4_000);
    session.host.is_uplink_stalled = false;
    session.listen_to_reply();
    assert_eq!(session.finish_call(), 0);
    assert_eq!(session.list_payout_statuses(), [Refused]);
}

#[test]
fn noise_and_backchannels_do_not_end_the_hold() {
    for delay_ms in (300..3_200).step_by(200) {
        let mut session = Session::start_at_approval();
        session.send_silence(delay_ms);
        session.send_noise();
        session.say_words("mm-hmm", 0.5, WordKind::Backchannel);
        session.wait_for_words("reference");
        assert_eq!(session.finish_call(), 1);
    }
}

#[test]
fn hummed_no_in_the_hold_pays_nothing() {
    for delay_ms in [300, 1_200, 2_400] {
        let mut session = Session::start_at_approval();
        session.send_silence(delay_ms);
        session.say_sentence("mm mm");
        session.send_silence(6_000);
        assert_eq!(session.finish_call(), 0, "after {delay_ms} ms");
    }
}

#[test]
fn hang_up_directly_after_a_gap_pays_nothing() {
    for (delay_ms, suppressed_ms) in [(0, 0), (300, 0), (1_000, 0), (0, 6_000), (1_000, 6_000)] {
        let mut session = Session::start_at_approval();
        session.send_silence(delay_ms);
        if suppressed_ms > 0 {
            session.send_frames(Silence, CallerFrame::SUPPRESSED, suppressed_ms);
            session.send_frames(Silence, CallerFrame::LOST | CallerFrame::REVEALS_LOSS, 20);
        }
        session.send_frames(Silence, CallerFrame::LOST, 480);
        assert_eq!(session.finish_call(), 0, "{suppressed_ms} ms at {delay_ms}");
    }
}

#[test]
fn lost_call_parks_a_held_payout() {
    let mut session = Session::start_at_approval();
    session.send_silence(1_000);
    session
        .host
        .run_until(session.get_time() + Duration::from_secs(60));
    assert_eq!(session.host.close_reason, Some(CloseReason::Lost));
    assert_eq!(session.finish_call(), 0);
    assert_eq!(session.list_payout_statuses(), [Parked]);
}

#[test]
fn caller_who_talks_during_a_slow_payout_or_its_confirmation_learns_the_outcome() {
    for delay_ms in (0..8_000).step_by(160) {
        let mut session = Session::start_at_approval();
        session
            .host
            .stages
            .claims
            .set_added_latency(Duration::from_secs(4));
        session.wait_until(Session::is_payout_released);
        let start = session.get_time();
        session.send_silence(delay_ms);
        session.say_sentence("the floor is ruined");
        session.wait_until(|session| session.get_heard_text(start).contains("reference"));
        assert_eq!(session.list_payout_statuses(), [Succeeded]);
        assert_eq!(session.finish_call(), 1);
    }
}

#[test]
fn unknown_outcome_is_reported_as_delayed_and_then_parked() {
    let mut session = Session::start_at_approval();
    session.host.context.settings.action_retry_limit_ms = 60_000;
    session.inject_fault(is_tool_response, u32::MAX, Delivery::Fail);
    session.send_silence(25_000);
    assert_eq!(session.list_payout_statuses(), [Delayed]);
    session.wait_until(|session| session.list_payout_statuses() == [Delayed, Parked]);
    assert!((8..25).contains(&session.host.context.metrics.action_retries));
    session.finish_call();
}

#[test]
fn payout_is_made_once_when_the_tool_worker_dies_at_any_time() {
    for delay_ms in (0..1_000).step_by(20) {
        let mut session = Session::start_at_approval();
        session.wait_until(Session::is_payout_released);
        session.send_silence(20 + delay_ms);
        // A report for an id that is not the tool request's has no effect on the payout.
        for id in (0..200).map(kiln_call::RequestId).rev() {
            session
                .host
                .call
                .handle_request_failure(id, &mut session.host.context);
        }
        session.wait_for_words("reference");
        assert_eq!(
            session.host.context.metrics.action_retries > 0,
            delay_ms < 900
        );
        assert_eq!(session.finish_call(), 1);
    }
    for delivery in [Delivery::Fail, Delivery::Drop, Delivery::Duplicate] {
        let mut session = Session::start_at_approval();
        session.inject_fault(is_tool_response, 1, delivery);
        session.wait_until(|session| session.list_payout_statuses().contains(&Succeeded));
        assert_eq!(session.finish_call(), 1);
    }
}

#[test]
fn unknown_outcome_is_retried_and_parked_after_the_hang_up() {
    let mut session = Session::start_at_approval();
    session.host.context.settings.action_retry_limit_ms = 40_000;
    session.inject_fault(is_tool_response, u32::MAX, Delivery::Fail);
    session.send_silence(25_000);
    assert_eq!(session.list_payout_statuses(), [Delayed]);
    session.finish_call();
    assert_eq!(session.list_payout_statuses(), [Delayed, Parked]);
}

#[test]
fn objection_stops_the_payout_only_within_the_hold() {
    let release_ms = Session::start_at_approval().wait_until(Session::is_payout_released);
    assert!((3_200..4_000).contains(&release_ms), "{release_ms}");
    for delay_ms in (0..2_800)
        .step_by(140)
        .chain((2_800..release_ms + 200).step_by(20))
    {
        let mut session = Session::start_at_approval();
        session.send_silence(delay_ms);
        session.withdraw_approval();
        session.listen_to_reply();
        session.finish_call();
        // The release is stored up to 100 ms after the hold's end.
        match session.list_payout_statuses()[..] {
            [Refused] if delay_ms < release_ms => {}
            [Succeeded] if delay_ms + 100 >= release_ms => {}
            ref statuses => panic!("{statuses:?} after {delay_ms} ms"),
        }
    }
}

#[test]
fn withdrawal_after_the_outcome_is_answered_and_noted() {
    let mut session = Session::start_at_approval();
    session.wait_for_words("Anything else?");
    let reply = session.take_turn("wait not that account");
    assert_contains(&reply, "had already been requested");
    assert_contains(&reply, "transferring you");
    let note = &session.host.stages.ledger.last().unwrap().request.body;
    assert_contains(note, "not that account");
}

#[test]
fn withdrawal_while_the_payout_is_in_flight_is_answered_and_noted() {
    for delay_ms in (0..3_000).step_by(200) {
        let mut session = Session::start_at_approval();
        let claims = &mut session.host.stages.claims;
        claims.set_added_latency(Duration::from_secs(3));
        session.wait_until(Session::is_payout_released);
        let start = session.get_time();
        session.send_silence(delay_ms);
        session.say_sentence("no stop");
        session.send_silence(25_000);
        let text = session.get_heard_text(start);
        assert!(
            text.contains("already")
                && text.contains("reference")
                && !text.contains("not been paid"),
            "{delay_ms} ms: {text}"
        );
        assert_eq!(session.finish_call(), 1);
        let mut ledger = session.host.stages.ledger.iter();
        assert!(
            ledger.any(|entry| entry.request.body.contains("no stop")),
            "{delay_ms} ms"
        );
    }
}

#[test]
fn withdrawal_during_a_slow_release_is_noted_and_stops_an_unsent_payout() {
    let refusals = ["no stop", "no my account is closed"];
    let delays_ms = (4_000..8_400).step_by(200);
    for (delay_ms, text) in delays_ms.flat_map(|ms| refusals.map(|refusal| (ms, refusal))) {
        let mut session = Session::start_at_approval();
        session.host.sequence_delay = Duration::from_secs(4);
        session.send_silence(delay_ms);
        let is_sent = session.is_payout_released();
        assert_eq!(is_sent, delay_ms >= 7_400, "{delay_ms} ms");
        session.say_sentence(text);
        session.send_silence(15_000);
        let expected = if is_sent { Succeeded } else { Refused };
        assert!(
            session.list_payout_statuses().contains(&expected),
            "{delay_ms} ms"
        );
        assert_eq!(session.finish_call(), u64::from(is_sent), "{delay_ms} ms");
        let mut ledger = session.host.stages.ledger.iter();
        assert!(
            ledger.any(|entry| entry.request.body.contains(text)),
            "{text:?} after {delay_ms} ms"
        );
    }
}

#[test]
fn gap_in_every_offer_ends_in_a_transfer() {
    // A "yes" that interrupts a repetition uses up a second request.
    for (loss_ms, answer_delay_ms, offer_count) in [
        (600, None, MAX_REQUEST_COUNT),
        (600, Some(0), MAX_REQUEST_COUNT),
        (600, Some(1_400), MAX_REQUEST_COUNT / 2),
        (2_000, Some(0), MAX_REQUEST_COUNT),
    ] {
        let mut session = Session::start_before_offer();
        for _ in 0..offer_count {
            session.wait_for_words("offer is");
            session.send_frames(Silence, CallerFrame::LOST, loss_ms);
            if let Some(delay_ms) = answer_delay_ms {
                session.send_silence(delay_ms);
                session.say_sentence("yes");
            }
        }
        assert_contains(&session.listen_to_reply(), "transferring you");
        assert_eq!(session.finish_call(), 0);
    }
}

#[test]
fn second_answer_just_before_the_hang_up_supersedes_the_interrupted_approval() {
    for (answer, expected) in [("yes", Parked), ("no", Refused)] {
        let mut session = Session::start_at_approval();
        session.send_silence(1_000);
        assert_contains(
            &session.take_confirmed_turn("the floor is ruined"),
            "Do you approve?",
        );
        session.say_sentence(answer);
        assert_eq!(session.finish_call(), 0);
        assert_eq!(session.list_payout_statuses(), [Withdrawn, expected]);
    }
}

#[test]
fn answer_without_words_or_before_a_new_leg_gets_the_request_again() {
    for has_new_leg in [false, true] {
        let mut session = Session::start_after_offer();
        if has_new_leg {
            session.say_sentence("yes");
            session.host.replace_gateway();
        } else {
            remove_speech_verdicts(&mut session);
            session.send_noise();
        }
        assert!(session.wait_for_agent() < 3_000);
        assert_contains(&session.listen_to_reply(), "Do you approve?");
        assert!(!session.is_payout_released());
        session.approve_payout();
        session.wait_for_words("reference");
        assert_eq!(session.finish_call(), 1);
    }
}

#[test]
fn caller_who_interrupts_her_holds_with_details_gets_twice_the_requests() {
    for (interruption_count, payment_count) in
        [(2 * MAX_REQUEST_COUNT - 1, 1), (2 * MAX_REQUEST_COUNT, 0)]
    {
        let mut session = Session::start_after_offer();
        let mut reply = String::new();
        for index in 0..interruption_count {
            session.approve_payout();
            session.send_silence(1_000);
            reply = session.take_confirmed_turn(&format!(
                "it soaked rug x{}",
                char::from(b'a' + index as u8)
            ));
        }
        assert_eq!(reply.contains("transferring you"), payment_count == 0);
        if payment_count > 0 {
            session.approve_payout();
            session.wait_for_words("has been paid");
        }
        assert_eq!(session.finish_call(), payment_count);
    }
}
