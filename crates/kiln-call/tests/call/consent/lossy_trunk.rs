//! A SIP trunk that loses audio in both directions.

use kiln_models::script::ScriptFrame::Silence;
use kiln_protocol::dialogue::ActionStatus::{Parked, Succeeded};
use kiln_protocol::frame::CallerFrame;

use super::*;

const REPORTED: u8 = CallerFrame::PLAYOUT_REPORTED;
const REPORTED_LOSS: u8 = REPORTED | CallerFrame::PLAYOUT_LOSS;
const ANNOUNCEMENT: &str = "Paying 2400 pounds, one moment.";
const SHORT_REQUEST: &str = "That's not done yet. To approve, press 1.";

/// Starts a call with a recent loss in each direction, up to the start of its request.
fn start_lossy_call() -> Session {
    let mut session = start_carrier_call(PlayoutEvidence::Reports);
    session.send_frames(Silence, CallerFrame::LOST, 60);
    session.send_frame(Silence, REPORTED_LOSS, 0);
    session.send_silence(3_000);
    session.say_sentence("payout");
    session
}

fn start_after_amount_request() -> Session {
    let mut session = start_lossy_call();
    session.wait_for_words("key the amount, then press hash.");
    session
}

fn press_keys(session: &mut Session, keys: &str) {
    for key in keys.bytes() {
        session.send_silence(300);
        session.send_frame(Silence, 0, key);
    }
}

/// Sends a report without a loss in every second from now on.
fn start_reports(session: &mut Session) {
    session.before_frame = Box::new(|host| REPORTED * u8::from(host.frames.len() % 50 == 0));
}

#[test]
fn only_the_amount_outweighs_losses_during_the_terms() {
    for (keys, expected) in [("2400#", Succeeded), ("1", Parked)] {
        let mut session = start_lossy_call();
        session.wait_for_words("offer is");
        session.send_frames(Silence, CallerFrame::LOST, 200);
        session.send_frame(Silence, REPORTED_LOSS, 0);
        session.wait_for_words("press hash.");
        start_reports(&mut session);
        press_keys(&mut session, keys);
        session.send_silence(3_000);
        assert_eq!(session.settle_call(), [expected], "{keys}");
    }
}

#[test]
fn loss_voids_the_amount_only_after_its_last_key() {
    for (earlier_keys, later_keys, expected) in [("24", "00#", Succeeded), ("2400#", "", Parked)] {
        let mut session = start_after_amount_request();
        start_reports(&mut session);
        press_keys(&mut session, earlier_keys);
        session.send_frames(Silence, CallerFrame::LOST, 80);
        press_keys(&mut session, later_keys);
        assert_eq!(session.settle_call(), [expected], "{earlier_keys}");
    }
}

#[test]
fn slow_hash_does_not_withdraw_the_request() {
    for delay_ms in [700, 2_500] {
        let mut session = start_after_amount_request();
        press_keys(&mut session, "2400");
        session.send_frames(Silence, CallerFrame::LOST, 80);
        session.send_silence(delay_ms);
        press_keys(&mut session, "#");
        session.listen_to_reply();
        assert_eq!(session.close_call(CloseReason::CallerHungUp), [Parked]);
    }
}

#[test]
fn whole_announcement_plays_once_whenever_the_line_voids_the_hold() {
    for delay_ms in (0..3_000).step_by(200) {
        for has_takeover in [false, true] {
            let mut session = start_after_amount_request();
            let start = session.get_time();
            press_keys(&mut session, "2400#");
            session.send_silence(delay_ms);
            session.send_frames(Silence, CallerFrame::LOST, 80);
            if has_takeover {
                session.send_silence(100);
                session.host.take_over(true, false);
            }
            session.wait_for_words("press 1.");
            start_reports(&mut session);
            press_keys(&mut session, "1");
            assert!(session.wait_until(Session::is_payout_released) >= 3_000);
            let heard_text = session.get_heard_text(start);
            let count = heard_text.matches(ANNOUNCEMENT).count();
            assert!(count == 1 || has_takeover && count == 2, "{heard_text}");
        }
    }
}

#[test]
fn repeated_key_pays_only_after_a_report_that_covers_the_announcement() {
    for (flags, expected) in [(0, Parked), (REPORTED, Succeeded)] {
        let mut session = start_after_amount_request();
        press_keys(&mut session, "2400#");
        session.wait_for_words(ANNOUNCEMENT);
        session.send_frame(Silence, REPORTED_LOSS, 0);
        session.wait_for_words(SHORT_REQUEST);
        press_keys(&mut session, "1");
        session.send_frame(Silence, flags, 0);
        assert_eq!(session.settle_call(), [expected]);
    }
}

#[test]
fn holding_the_call_after_the_amount_repeats_the_terms() {
    let mut session = start_after_amount_request();
    start_reports(&mut session);
    press_keys(&mut session, "2400#");
    session.send_frames(Silence, CallerFrame::ON_HOLD, 1_000);
    session.wait_for_words("Our offer is");
    assert_eq!(session.settle_call(), [Parked]);
}

#[test]
fn reported_loss_repeats_the_terms_unless_an_earlier_report_covered_them() {
    for (earlier_flags, expected) in [(0, "Our offer is"), (REPORTED, SHORT_REQUEST)] {
        let mut session = start_carrier_call(PlayoutEvidence::Reports);
        session.send_frame(Silence, REPORTED, 0);
        assert_eq!(session.take_turn("payout"), REQUEST);
        session.say_sentence("yes");
        session.send_frame(Silence, earlier_flags, 0);
        session.wait_for_words(ANNOUNCEMENT);
        session.send_frame(Silence, REPORTED_LOSS, 0);
        let reply = session.listen_to_reply();
        assert!(reply.contains(expected), "{reply}");
        assert_eq!(session.settle_call(), [Parked]);
    }
}

#[test]
fn reported_loss_of_the_terms_counts_when_a_later_report_is_in_the_same_batch() {
    let mut session = start_carrier_call(PlayoutEvidence::Reports);
    session.send_frame(Silence, REPORTED, 0);
    assert_eq!(session.take_turn("payout"), REQUEST);
    session.host.is_uplink_stalled = true;
    for _ in 0..2 {
        session.send_silence(1_000);
        session.send_frame(Silence, REPORTED_LOSS, 0);
    }
    session.host.is_uplink_stalled = false;
    start_reports(&mut session);
    session.say_sentence("yes");
    let reply = session.listen_to_reply();
    assert!(reply.contains("Our offer is"), "{reply}");
    assert_eq!(session.settle_call(), [Parked]);
}

#[test]
fn repeated_hash_does_not_outweigh_a_loss_after_the_amount() {
    let mut session = start_after_amount_request();
    start_reports(&mut session);
    press_keys(&mut session, "2400#");
    session.send_frames(Silence, CallerFrame::LOST, 80);
    session.send_frame(Silence, 0, b'#');
    assert_eq!(session.settle_call(), [Parked]);
}

#[test]
fn reported_loss_before_the_request_does_not_repeat_approved_terms() {
    let mut session = start_carrier_call(PlayoutEvidence::Reports);
    session.send_frame(Silence, REPORTED_LOSS, 0);
    start_reports(&mut session);
    for _ in 0..16 {
        session.take_turn("the floor is ruined");
    }
    assert_eq!(session.take_turn("payout"), REQUEST);
    session.say_sentence("yes");
    session.wait_for_words(ANNOUNCEMENT);
    session.before_frame = Box::new(|_| 0);
    session.send_frames(Silence, CallerFrame::LOST, 80);
    assert_eq!(session.listen_to_reply(), SHORT_REQUEST);
}
