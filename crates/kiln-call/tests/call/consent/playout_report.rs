//! A carrier whose reception reports account for the agent's audio.

use kiln_consent::Defect;
use kiln_models::script::ScriptFrame::Silence;
use kiln_protocol::dialogue::ActionStatus::{Parked, Refused, Succeeded, Withdrawn};
use kiln_protocol::frame::CallerFrame;

use super::*;

const REPORTED: u8 = CallerFrame::PLAYOUT_REPORTED;
const REPORTED_LOSS: u8 = REPORTED | CallerFrame::PLAYOUT_LOSS;

fn start_with_report() -> Session {
    let mut session = start_call();
    session.send_frame(Silence, REPORTED, 0);
    session
}

/// Approves a request, whose amount the network drops if `is_amount_lost`.
fn approve_request(session: &mut Session, is_amount_lost: bool) {
    session.say_sentence("payout");
    let start = session.get_time();
    session.wait_for_words("offer is");
    session.host.is_playout_lost = is_amount_lost;
    session.send_silence(400);
    session.host.is_playout_lost = false;
    session.wait_for_words("approve?");
    assert_eq!(
        session.get_heard_text(start).contains("2400"),
        !is_amount_lost
    );
    session.send_silence(400);
    session.say_sentence("yes");
}

#[test]
fn lost_amount_does_not_pay_if_its_report_is_late_or_lost() {
    for report_delay_ms in [1_000, 5_000, 9_000, 60_000] {
        // Before the terms, in them, in the answer, in the hold and after it.
        for takeover_frame in [50, 150, 305, 400, 550, usize::MAX] {
            let mut session = start_with_report();
            session.before_frame = Box::new(move |host| {
                if host.frames.len() == takeover_frame {
                    host.take_over(true, false);
                }
                0
            });
            approve_request(&mut session, true);
            let start = session.get_time();
            session.send_silence(report_delay_ms);
            session.send_frame(Silence, REPORTED_LOSS, 0);
            session.send_silence(3_000);
            assert_eq!(
                session.settle_call(),
                [Parked],
                "{report_delay_ms} ms, {takeover_frame}"
            );
            assert!(session.get_heard_text(start).contains("Do you approve?"));
        }
    }
}

#[test]
fn release_follows_the_report_that_covers_the_terms() {
    for (report_delay_ms, max_wait_ms) in [(0, 4_000), (5_000, 100), (11_000, 100)] {
        let mut session = start_with_report();
        approve_request(&mut session, false);
        session.send_silence(report_delay_ms);
        assert!(!session.is_payout_released());
        session.send_frame(Silence, REPORTED, 0);
        let wait_ms = session.wait_until(Session::is_payout_released);
        assert!(wait_ms <= max_wait_ms, "{wait_ms} ms");
    }
}

#[test]
fn clean_line_is_paid_whatever_the_interval_of_its_reports() {
    for interval_s in [5, 20, 30, 34, 38, 41, 60] {
        for phase_s in (0..interval_s).step_by(3) {
            let mut session = start_with_report();
            session.before_frame = Box::new(move |host| {
                REPORTED * u8::from(host.frames.len() % (interval_s * 50) == 0)
            });
            session.take_turn("wait");
            session.send_silence(phase_s as u32 * 1_000);
            approve_request(&mut session, false);
            let start = session.get_time();
            session.wait_until(|session| {
                session.is_payout_released() || session.get_heard_text(start).ends_with("approve?")
            });
            if !session.is_payout_released() {
                assert!(interval_s > 35, "{interval_s} s, {phase_s} s");
                session.send_silence(400);
                session.say_sentence("yes");
            }
            assert_eq!(
                session.settle_call(),
                [Succeeded],
                "{interval_s} s, {phase_s} s"
            );
        }
    }
}

#[test]
fn report_within_a_second_of_the_terms_does_not_cover_them() {
    for (delay_ms, expected) in [(900, Parked), (1_100, Succeeded)] {
        let mut session = start_call();
        session.say_sentence("payout");
        session.wait_for_words("pounds.");
        session.send_silence(delay_ms);
        session.send_frame(Silence, REPORTED, 0);
        session.send_silence(600);
        session.say_sentence("yes");
        assert_eq!(session.settle_call(), [expected]);
    }
}

#[test]
fn caller_can_withdraw_until_the_report() {
    let mut session = start_with_report();
    approve_request(&mut session, false);
    session.send_silence(7_000);
    session.say_sentence("no stop");
    session.send_frame(Silence, REPORTED, 0);
    assert_eq!(session.settle_call(), [Refused]);
}

#[test]
fn hang_up_before_the_report_needs_a_review() {
    for (flags, expected) in [
        (0, Verdict::Unclear(Defect::UnheardTerms)),
        (REPORTED, Verdict::Ended),
    ] {
        let mut session = start_with_report();
        approve_request(&mut session, false);
        session.send_silence(1_000);
        session.send_frame(Silence, flags, 0);
        assert_eq!(session.close_call(CloseReason::CallerHungUp), [Parked]);
        assert_eq!(session.decide_from_log(), expected);
    }
}

#[test]
fn carrier_that_has_stopped_reporting_pays_after_a_further_offer() {
    let mut session = start_with_report();
    approve_request(&mut session, true);
    session.wait_for_words(REQUEST);
    session.send_silence(400);
    session.say_sentence("yes");
    assert_eq!(session.settle_call(), [Succeeded]);
}

#[test]
fn hold_after_the_agents_own_question_needs_a_report_without_loss() {
    for (question_flags, hold_flags, expected) in [
        (0, REPORTED, vec![Succeeded]),
        (0, 0, vec![Withdrawn, Parked]),
        (REPORTED_LOSS, REPORTED, vec![Withdrawn, Parked]),
    ] {
        let mut session = start_with_report();
        session.take_turn("question");
        session.send_frame(Silence, question_flags, 0);
        session.send_silence(1_500);
        session.say_sentence("yes");
        session.send_silence(2_000);
        session.send_frame(Silence, hold_flags, 0);
        session.send_silence(25_000);
        assert_eq!(session.settle_call(), expected);
    }
}

/// No decision of the platform can therefore separate the two calls.
#[test]
fn lost_amount_changes_no_input_on_a_line_without_reports() {
    let [clean_frames, lossy_frames] = [false, true].map(|is_amount_lost| {
        let mut session = start_call();
        approve_request(&mut session, is_amount_lost);
        session.send_silence(6_000);
        session.host.frames
    });
    assert!(clean_frames == lossy_frames);
}

#[test]
#[should_panic(expected = "paid an amount that the caller did not hear")]
fn known_issue_unreported_loss_of_the_amount_does_not_pay() {
    let mut session = start_call();
    approve_request(&mut session, true);
    assert!(
        !session.settle_call().contains(&Succeeded),
        "paid an amount that the caller did not hear"
    );
}
