//! A trunk without reception reports, on which the caller's answer shows that she heard the amount.

use kiln_models::script::ScriptFrame::Silence;
use kiln_protocol::dialogue::ActionStatus::{Parked, Succeeded, Withdrawn};
use kiln_protocol::frame::CallerFrame;

use super::*;

const AMOUNT_REQUEST: &str =
    "Please stay on the line. Our offer is 2400 pounds. To approve, say or key the amount.";

fn start_after_amount_request() -> Session {
    let mut session = start_carrier_call(PlayoutEvidence::Reports);
    assert_eq!(session.take_turn("payout"), AMOUNT_REQUEST);
    session
}

fn press_keys(session: &mut Session, keys: &str) {
    for key in keys.bytes() {
        session.send_frame(Silence, 0, key);
        session.send_silence(700);
    }
}

#[test]
fn only_a_spoken_answer_with_the_amount_approves() {
    for (answer, expected) in [
        ("2400", Succeeded),
        ("2400 pounds", Succeeded),
        ("yes two thousand four hundred pounds please", Succeeded),
        ("twenty four hundred", Succeeded),
        ("two four zero zero", Succeeded),
        ("yes", Parked),
        ("go ahead", Parked),
        ("2500", Withdrawn),
        ("400 pounds", Withdrawn),
        ("2400 euros", Withdrawn),
        ("only 2400", Withdrawn),
    ] {
        let mut session = start_after_amount_request();
        session.say_sentence(answer);
        assert_eq!(session.settle_call(), [expected], "{answer}");
    }
}

#[test]
fn only_the_keys_of_the_amount_approve() {
    for (keys, is_paid) in [
        ("2400", true),
        ("2400#", true),
        ("1", false),
        ("240#", false),
        ("24000", false),
    ] {
        let mut session = start_after_amount_request();
        press_keys(&mut session, keys);
        session.send_silence(2_000);
        assert_eq!(session.settle_call() == [Succeeded], is_paid, "{keys}");
    }
}

#[test]
fn plain_yes_brings_the_whole_request_again() {
    let mut session = start_after_amount_request();
    assert_eq!(session.take_turn("yes"), AMOUNT_REQUEST);
    session.say_sentence("2400");
    assert_eq!(session.settle_call(), [Succeeded]);
}

#[test]
fn amount_alone_does_not_answer_the_ordinary_question() {
    let mut session = start_after_request();
    session.say_sentence("2400 pounds");
    assert_eq!(session.settle_call(), [Withdrawn]);
}

#[test]
fn echo_of_the_terms_does_not_approve() {
    for delay_ms in [0, 400, 600, 900] {
        let mut session = start_carrier_call(PlayoutEvidence::Reports);
        session.say_sentence("payout");
        session.wait_for_words("2400 pounds.");
        session.send_silence(delay_ms);
        session.say_sentence("2400 pounds");
        assert_ne!(session.settle_call(), [Succeeded], "{delay_ms} ms");
    }
}

#[test]
fn line_that_loses_audio_is_asked_to_key_the_amount() {
    let mut session = start_carrier_call(PlayoutEvidence::Reports);
    session.send_frames(Silence, CallerFrame::LOST, 60);
    session.send_silence(3_000);
    let request = session.take_turn("payout");
    assert!(request.ends_with("key the amount, then press hash."));
    press_keys(&mut session, "2400#");
    assert_eq!(session.settle_call(), [Succeeded]);
}
