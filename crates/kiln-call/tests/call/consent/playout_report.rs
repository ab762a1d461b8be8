//! A carrier whose reception reports account for the agent's audio.

use kiln_consent::Defect;
use kiln_models::script::ScriptFrame::Silence;
use kiln_protocol::dialogue::ActionStatus::{Parked, Refused, Succeeded, Withdrawn};
use kiln_protocol::frame::CallerFrame;

use super::*;

const REPORTED: u8 = CallerFrame::PLAYOUT_REPORTED;
const REPORTED_LOSS: u8 = REPORTED | CallerFrame::PLAYOUT_LOSS;

fn start_with_report() -> Session {
    let mut session = start_carrier_call(PlayoutEvidence::Reports);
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
            assert!(session.get_heard_text(start).contains("Our offer is"));
        }
    }
}

#[test]
fn last_second_of_the_hold_starts_at_the_report_that_covers_the_announcement() {
    for report_delay_ms in [1_100, 5_000, 11_000] {
        let mut session = start_with_report();
        approve_request(&mut session, false);
        session.wait_for_words("one moment.");
        session.send_silence(report_delay_ms);
        session.send_frame(Silence, REPORTED, 0);
        let wait_ms = session.wait_until(Session::is_payout_released);
        assert!((1_200..1_400).contains(&wait_ms), "{wait_ms} ms");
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
            let heard_text = session.take_turn("payout");
            session.say_sentence(if heard_text == REQUEST { "yes" } else { "2400" });
            let start = session.get_time();
            session.wait_until(|session| {
                session.is_payout_released() || session.get_heard_text(start).ends_with("amount.")
            });
            if !session.is_payout_released() {
                assert!(interval_s > 35, "{interval_s} s, {phase_s} s");
                session.send_silence(400);
                session.say_sentence("2400");
                session.wait_until(Session::is_payout_released);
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
fn report_within_a_second_of_the_announcement_does_not_cover_it() {
    for (delay_ms, expected) in [(900, Parked), (1_100, Succeeded)] {
        let mut session = start_with_report();
        approve_request(&mut session, false);
        session.wait_for_words("one moment.");
        session.send_silence(delay_ms);
        session.send_frame(Silence, REPORTED, 0);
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
    session.wait_for_words("Our offer is 2400 pounds. To approve, say or key the amount.");
    session.send_silence(400);
    session.say_sentence("2400");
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
