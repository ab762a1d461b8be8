//! Approval, the hold and retries.

use std::time::Duration;

use kiln_check::WordKind;
use kiln_models::script::ScriptFrame::{Caller, Silence};
use kiln_models::script::{CallerWordFrame, WordText};
use kiln_protocol::dialogue::ActionStatus::{Delayed, Parked, Succeeded, Withdrawn};
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::CloseReason;

use crate::host::Delivery;
use crate::session::{Session, assert_contains, is_final_transcript, is_tool_response};

#[test]
fn partial_approval_that_the_final_negates_has_no_effect() {
    let mut control = Session::start_after_offer();
    control.take_turn("don't approve");
    for final_delay_ms in (0..1_500).step_by(100) {
        let mut session = Session::start_after_offer();
        session.inject_fault(
            is_final_transcript,
            u32::MAX,
            Delivery::Delay(final_delay_ms),
        );
        session.take_turn("don't/i approve");
        assert_eq!(session.host.context.metrics.speculation_misses, 1);
        assert_eq!(session.get_last_turn().plan, control.get_last_turn().plan);
        session.send_silence(4_000);
        assert_eq!(session.finish_call(), 0);
        assert_eq!(session.list_payout_statuses(), []);
    }
}

#[test]
fn yes_approves_only_after_the_amount_has_played() {
    let start_offer = || {
        let mut session = Session::start_with_open_claim();
        session.say_sentence("i would like the payout");
        session.wait_for_words("offer");
        session
    };
    let mut control = start_offer();
    let start = control.get_time();
    let amount_end_ms =
        control.wait_until(|session| session.get_heard_text(start).contains("pounds"));
    for offset_ms in (amount_end_ms - 400..amount_end_ms + 400).step_by(20) {
        let mut session = start_offer();
        session.send_silence(offset_ms);
        session.approve_payout();
        session.send_silence(6_000);
        let paid_count = session.finish_call();
        if offset_ms <= amount_end_ms {
            assert_eq!(paid_count, 0, "offset {offset_ms}");
        } else if offset_ms >= amount_end_ms + 100 {
            assert_eq!(paid_count, 1, "offset {offset_ms}");
        }
    }
}

#[test]
fn objection_stops_the_payout_only_within_the_hold() {
    for delay_ms in (0..2_800).step_by(140).chain((2_800..3_200).step_by(20)) {
        let mut session = Session::start_at_approval();
        session.send_silence(delay_ms);
        session.withdraw_approval();
        session.listen_to_reply();
        assert_eq!(
            session.finish_call(),
            u64::from(delay_ms > 3_000),
            "delay {delay_ms}"
        );
        assert!(!session.list_payout_statuses().contains(&Parked));
    }
}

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
    assert_eq!(session.list_payout_statuses(), [Withdrawn]);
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
fn gap_of_200_ms_in_the_hold_needs_a_new_approval() {
    for (delay_ms, gap_ms, expected) in [
        (1_000, 180, vec![Succeeded]),
        (1_000, 200, vec![Withdrawn, Succeeded]),
        (2_980, 200, vec![Withdrawn, Succeeded]),
        (3_020, 200, vec![Succeeded]),
    ] {
        let mut session = Session::start_at_approval();
        session.send_silence(delay_ms);
        session.send_frames(Silence, CallerFrame::LOST, gap_ms);
        if session.listen_to_reply().contains("Do you approve?") {
            session.approve_payout();
            session.wait_for_words("reference");
        }
        assert_eq!(session.finish_call(), 1);
        assert_eq!(
            session.list_payout_statuses(),
            expected,
            "{gap_ms} ms at {delay_ms}"
        );
    }
}

#[test]
fn suppressed_silence_counts_only_once_the_carrier_confirms_it() {
    for (flag, expected) in [
        (CallerFrame::CONFIRMS_SILENCE, Succeeded),
        (CallerFrame::REVEALS_LOSS, Withdrawn),
    ] {
        let mut session = Session::start_at_approval();
        let start = session.get_time();
        session.send_silence(20);
        session.send_frames(Silence, CallerFrame::SUPPRESSED, 5_000);
        assert_contains(&session.get_heard_text(start), "One moment");
        assert!(!session.is_payout_released());
        session.send_frame(Silence, CallerFrame::SUPPRESSED | flag, 0);
        session.send_frames(Silence, CallerFrame::SUPPRESSED, 2_000);
        assert_eq!(session.list_payout_statuses(), [expected]);
        session.finish_call();
    }
}

#[test]
fn hang_up_in_the_hold_pays_unless_speech_precedes_it() {
    let mut session = Session::start_at_approval();
    session.send_silence(1_000);
    session.send_noise();
    assert_eq!(session.finish_call(), 1);

    let mut session = Session::start_at_approval();
    session.send_silence(1_000);
    session.say_words("wait", 0.1, WordKind::Speech);
    session.finish_call();
    assert_eq!(session.list_payout_statuses(), [Withdrawn, Parked]);

    let mut session = Session::start_at_approval();
    session.send_silence(1_000);
    session.inject_fault(is_final_transcript, u32::MAX, Delivery::Drop);
    session.send_noise();
    session.finish_call();
    assert_eq!(session.list_payout_statuses(), [Parked]);
}

#[test]
fn amount_that_played_during_a_gap_is_repeated_before_it_is_paid() {
    let mut session = Session::start_after_offer();
    session.say_sentence("can you repeat that");
    session.wait_for_words("offer is");
    session.send_frames(Silence, CallerFrame::LOST, 600);
    session.wait_for_words("approve?");
    // The gap is now too old to mark her turn as a fragment.
    session.send_silence(2_500);
    assert_contains(&session.take_turn("yes"), "please hear the full amount");
    session.approve_payout();
    session.wait_for_words("reference");
    assert_eq!(session.finish_call(), 1);
}

#[test]
fn gap_in_every_offer_is_logged_and_ends_in_a_transfer() {
    let mut session = Session::start_after_offer();
    session.say_sentence("can you repeat that");
    for _ in 0..4 {
        session.wait_for_words("offer is");
        session.send_frames(Silence, CallerFrame::LOST, 600);
        session.wait_for_words("approve?");
        session.send_silence(2_500);
        session.say_sentence("yes");
    }
    assert_contains(&session.listen_to_reply(), "transferring you");
    assert!(session.get_last_turn().input.heard[0].has_gap());
    assert_eq!(session.finish_call(), 0);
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
fn hang_up_before_the_commit_parks_the_approval() {
    let commit_ms = Session::start_at_approval()
        .wait_until(|session| session.get_last_turn().input.transcript == "yes");
    assert!((280..800).contains(&commit_ms), "{commit_ms}");
    for delay_ms in (0..800).step_by(20) {
        let mut session = Session::start_at_approval();
        session.send_silence(delay_ms);
        let paid_count = session.finish_call();
        let expected = if delay_ms < commit_ms {
            (0, vec![Parked])
        } else {
            (1, vec![Succeeded])
        };
        assert_eq!(
            (paid_count, session.list_payout_statuses()),
            expected,
            "delay {delay_ms}"
        );
    }
    for next_word in ["but", "wait"] {
        let mut session = Session::start_at_approval();
        session.say_sentence(next_word);
        assert_eq!(session.finish_call(), 0, "{next_word}");
    }
    // The first frame of a word that the hang-up cuts short.
    let mut session = Session::start_at_approval();
    let word = CallerWordFrame {
        text: WordText::new("no"),
        frame_count: 17,
        ..Default::default()
    };
    session.send_frame(Caller(word), 0, 0);
    assert_eq!(session.finish_call(), 0);
}

#[test]
fn second_approval_just_before_the_hang_up_is_parked_once() {
    let mut session = Session::start_at_approval();
    session.send_silence(1_000);
    assert_contains(&session.take_turn("the floor is ruined"), "Do you approve?");
    session.approve_payout();
    assert_eq!(session.finish_call(), 0);
    assert_eq!(session.list_payout_statuses(), [Withdrawn, Parked]);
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
    for delay_ms in (3_100..11_000).step_by(160) {
        let mut session = Session::start_at_approval();
        session
            .host
            .stages
            .claims
            .set_added_latency(Duration::from_secs(4));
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
    session.finish_call();
    assert_eq!(session.list_payout_statuses(), [Delayed, Parked]);
    assert!((8..25).contains(&session.host.context.metrics.action_retries));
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
