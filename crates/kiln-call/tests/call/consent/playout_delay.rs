//! A carrier that plays the agent's audio late.

use kiln_protocol::dialogue::ActionStatus::Succeeded;
use kiln_protocol::frame::CallerFrame;

use super::*;

const LATE: u8 = CallerFrame::PLAYOUT_LATE;

#[test]
fn late_playout_voids_only_an_answer_that_begins_in_it() {
    for is_answer_in_delay in [false, true] {
        let mut session = start_call();
        session.say_sentence("payout");
        session.before_frame = Box::new(|_| LATE);
        session.wait_for_words("2400");
        session.send_frames(ScriptFrame::Noise, 0, 60);
        session.wait_for_words("approve?");
        session.send_silence(600);
        if !is_answer_in_delay {
            session.before_frame = Box::new(|_| 0);
        }
        session.send_silence(600);
        session.say_sentence("yes");
        session.before_frame = Box::new(|_| 0);
        assert_eq!(session.settle_call() == [Succeeded], !is_answer_in_delay);
    }
}

#[test]
fn hold_lasts_until_a_second_after_late_audio_has_played() {
    for is_withdrawn in [false, true] {
        let mut session = start_in_hold();
        session.send_frames(ScriptFrame::Silence, LATE, 5_000);
        session.send_silence(900);
        assert_eq!(session.count_requests("test_pay"), 0);
        if is_withdrawn {
            session.say_sentence("no stop");
        }
        assert_eq!(session.settle_call() == [Succeeded], !is_withdrawn);
    }
}

#[test]
fn discarded_late_audio_voids_the_request_but_not_the_hold() {
    let flags = LATE | CallerFrame::PLAYOUT_LOSS;
    let mut session = start_after_request();
    session.send_frame(ScriptFrame::Silence, flags, 0);
    session.send_silence(500);
    session.say_sentence("yes");
    assert_ne!(session.settle_call(), [Succeeded]);

    let mut session = start_in_hold();
    session.send_frame(ScriptFrame::Silence, flags, 0);
    assert_eq!(session.settle_call(), [Succeeded]);
}

#[test]
fn key_that_precedes_the_echo_of_the_request_does_not_approve() {
    for (flags, is_paid) in [(LATE, false), (0, true)] {
        let mut session = start_call();
        session.send_frames(ScriptFrame::Silence, CallerFrame::LOST, 60);
        session.send_silence(3_000);
        session.say_sentence("payout");
        session.before_frame = Box::new(|_| LATE);
        session.wait_for_words("press 1.");
        session.before_frame = Box::new(|_| 0);
        session.send_frame(ScriptFrame::Silence, flags, b'1');
        assert_eq!(session.settle_call() == [Succeeded], is_paid);
    }
}

#[test]
fn hold_allows_for_the_delay_that_its_evidence_cannot_show() {
    for (evidence, answer, min_wait_ms) in [
        (PlayoutEvidence::Position, "yes", 1_200),
        (PlayoutEvidence::Marks, "yes", 1_700),
        (PlayoutEvidence::Reports, "2400", 2_200),
    ] {
        for is_taken_over in [false, true] {
            let mut session = start_carrier_call(evidence);
            if is_taken_over {
                session.host.take_over(true, false);
            }
            session.take_turn("payout");
            session.say_sentence(answer);
            session.wait_for_words("one moment.");
            let wait_ms = session.wait_until(Session::is_payout_released);
            assert!(
                (min_wait_ms..min_wait_ms + 200).contains(&wait_ms),
                "{evidence:?}: {wait_ms} ms"
            );
        }
    }
}

#[test]
fn backlog_of_a_sip_gateway_keeps_an_answer_and_extends_the_hold_for_a_key() {
    for key in [0, b'9'] {
        let mut session = start_carrier_call(PlayoutEvidence::Reports);
        session.take_turn("payout");
        session.before_frame = Box::new(|_| LATE);
        session.say_sentence("2400");
        session.send_silence(7_000);
        session.before_frame = Box::new(|_| 0);
        session.send_silence(500);
        session.send_frame(ScriptFrame::Silence, 0, key);
        assert_eq!(session.settle_call() == [Succeeded], key == 0);
    }
}
