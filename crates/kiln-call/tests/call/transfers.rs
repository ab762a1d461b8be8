//! Input while a transfer rings, and the outcomes of a transfer for a platform failure.

use kiln_models::script::{CallerWordFrame, ScriptFrame, WordText};
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::{CloseReason, record::Kind};
use kiln_protocol::worker::response;

use crate::host::Delivery;
use crate::session::Session;

#[test]
fn key_on_hold_enters_no_turn() {
    for (flags, expected) in [(0, true), (CallerFrame::ON_HOLD, false)] {
        let mut session = Session::start_after_greeting();
        session.send_frame(ScriptFrame::Silence, flags, b'5');
        session.send_silence(6_000);
        let has_utterance =
            (session.iter_records()).any(|kind| matches!(kind, Kind::UtteranceFinalized(_)));
        assert_eq!(has_utterance, expected);
    }
}

#[test]
fn speech_while_a_transfer_rings_is_transcribed() {
    let mut session = Session::start_after_greeting();
    session.send_frame(ScriptFrame::Silence, 0, b'0');
    session.wait_until(|session| !session.host.end_requests.is_empty());
    for position in 0..18 {
        let word = CallerWordFrame {
            text: WordText::new("hurry"),
            mishearing: None,
            position,
            frame_count: 18,
            score: 0.9,
        };
        session.send_frame(ScriptFrame::Caller(word), CallerFrame::ON_HOLD, 0);
    }
    session.send_silence(3_000);
    assert!(
        (session.iter_records())
            .any(|kind| matches!(kind, Kind::UtteranceFinalized(_) | Kind::LateTranscript(_))),
        "the word has no transcript"
    );
    let host = &mut session.host;
    host.call
        .handle_transfer_failure(Default::default(), &mut host.context);
    session.listen_to_reply();
    assert_eq!(session.list_turns().len(), 1);
    session.take_turn("hello");
    assert_eq!(session.get_last_turn().input.transcript, "hello");
}

#[test]
fn call_continues_once_after_a_failed_transfer_for_a_platform_failure() {
    for is_second_answered in [false, true] {
        let mut session = Session::start_after_greeting();
        let is_words = |response: &_| matches!(response, response::Kind::Words(_));
        session.inject_fault(is_words, u32::MAX, Delivery::Drop);
        session.say_sentence("hello");
        for request_count in 1..=2 {
            while session.host.end_requests.len() < request_count {
                assert!(
                    session.host.frames.len() < 10_000,
                    "no transfer {request_count}"
                );
                session.send_silence(1_000);
            }
            let host = &mut session.host;
            match request_count == 2 && is_second_answered {
                true => host
                    .call
                    .handle_close(CloseReason::Transferred, &mut host.context),
                false => host
                    .call
                    .handle_transfer_failure(Default::default(), &mut host.context),
            }
            assert_eq!(host.call.is_line_closed(), request_count == 2);
        }
        session.send_silence(1_000);
        assert!(session.iter_records().any(|kind| {
            matches!(kind, Kind::CallClosed(closed) if closed.reason() == CloseReason::PlatformFailure)
        }));
    }
}
