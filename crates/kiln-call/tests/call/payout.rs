//! The claims agent's payout against the ledger. `consent` has the rules of approval.

use std::time::Duration;

use kiln_check::WordKind;
use kiln_models::script::ScriptFrame::Silence;
use kiln_protocol::dialogue::ActionStatus::{Delayed, Parked, Succeeded};
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::CloseReason;

use crate::host::Delivery;
use crate::session::{Session, is_tool_response};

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
