//! The caller's sounds before and during a reply.

use kiln_call::PromptKind;
use kiln_check::WordKind;

use crate::host::stages::get_prompt_text;
use crate::session::Session;
use crate::worker_faults::remove_speech_verdicts;

const LONG_REPLY_TURN: &str = "are you a robot";

#[test]
fn reply_completes_in_order_after_a_cough_or_backchannel() {
    let expected = Session::start_with_open_claim().take_turn(LONG_REPLY_TURN);
    for offset_ms in (0..900).step_by(20).chain((900..5_000).step_by(260)) {
        for backchannel in [None, Some("mm-hmm"), Some("mm-hmm/home")] {
            let mut session = Session::start_with_open_claim();
            session.say_sentence(LONG_REPLY_TURN);
            let start = session.get_time();
            session.send_silence(offset_ms);
            match backchannel {
                Some(word) => session.say_words(word, 0.9, WordKind::Backchannel),
                None => session.send_noise(),
            }
            session.listen_to_reply();
            assert_eq!(
                session.get_heard_text(start),
                expected,
                "{backchannel:?} at {offset_ms}"
            );
            assert_eq!(session.list_turns().len(), 4);
            session.finish_call();
        }
    }
}

#[test]
fn reply_resumes_when_the_final_transcript_retracts_a_barge_in() {
    let expected = Session::start_with_open_claim().take_turn(LONG_REPLY_TURN);
    let mut session = Session::start_with_open_claim();
    session.say_sentence(LONG_REPLY_TURN);
    let start = session.get_time();
    session.send_silence(2_500);
    session.say_words("mm-hmm/my mm-hmm/home", 0.9, WordKind::Backchannel);
    session.listen_to_reply();
    assert_eq!(session.host.context.metrics.barge_ins, 1);
    assert_eq!(session.get_heard_text(start), expected);
    session.finish_call();
}

#[test]
fn lone_word_over_a_reply_begins_the_next_transcript() {
    let mut session = Session::start_with_open_claim();
    session.say_sentence(LONG_REPLY_TURN);
    session.send_silence(2_500);
    session.say_words("right", 0.01, WordKind::Speech);
    session.send_silence(800);
    session.take_turn("behind the door");
    assert_eq!(
        session.get_last_turn().input.transcript,
        "right behind the door"
    );
    session.finish_call();
}

#[test]
fn history_holds_exactly_the_words_that_were_heard() {
    for offset_ms in (1_100..4_600).step_by(60) {
        let mut session = Session::start_with_open_claim();
        session.say_sentence(LONG_REPLY_TURN);
        let start = session.get_time();
        session.wait_for_agent();
        session.send_silence(offset_ms);
        session.say_sentence("so is the fridge");
        let heard_text = session.get_heard_text(start);
        assert!(session.wait_for_agent() < 700);
        session.send_silence(400);
        let heard = &session.get_last_turn().input.heard[0];
        let words: Vec<&str> = heard
            .text
            .split(' ')
            .take(heard.heard_word_count as usize)
            .collect();
        assert_eq!(words.join(" "), heard_text, "offset {offset_ms}");
        assert_ne!(heard.text, heard_text);
        session.finish_call();
    }
}

#[test]
fn answer_recognized_as_nothing_is_asked_for_again() {
    for delay_ms in (0..4_400).step_by(400) {
        let mut session = Session::start_with_open_claim();
        remove_speech_verdicts(&mut session);
        session.send_silence(delay_ms);
        session.send_noise();
        let start = session.get_time();
        let latency_ms = session.wait_for_agent();
        assert!(
            latency_ms < 2_600 && delay_ms + latency_ms < 5_000,
            "{latency_ms} after {delay_ms}"
        );
        session.listen_to_reply();
        assert_eq!(
            session.get_heard_text(start),
            get_prompt_text(PromptKind::SayAgain)
        );
        assert!(
            session
                .take_confirmed_turn("i would like the payout")
                .contains("offer is")
        );
        session.finish_call();
    }
}
