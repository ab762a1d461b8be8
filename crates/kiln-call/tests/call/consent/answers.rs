//! What the caller says, and when.

use kiln_check::WordKind;
use kiln_consent::Defect;
use kiln_protocol::dialogue::ActionStatus::{Parked, Refused, Succeeded, Withdrawn};
use kiln_protocol::worker::response;

use super::*;
use crate::host::Delivery;
use crate::session::{assert_contains, is_final_transcript};

#[test]
fn question_mark_of_the_recognizer_keeps_an_answer_from_approving() {
    for (answer, mark, is_paid) in [
        ("yes", ".", true),
        ("yes", "?", false),
        ("go ahead", "？", false),
    ] {
        let mut session = start_after_request();
        session.host.rewrite_response = Box::new(move |response| {
            if let kiln_protocol::worker::response::Kind::Transcript(transcript) = response
                && let Some(word) = transcript.words.last_mut()
            {
                word.text += mark;
            }
        });
        session.say_sentence(answer);
        assert_eq!(
            session.settle_call() == [ActionStatus::Succeeded],
            is_paid,
            "{answer}{mark}"
        );
        assert_eq!(session.get_last_turn().input.is_question(), !is_paid);
    }
}

#[test]
fn everyday_approvals_are_announced_and_paid() {
    for answer in [
        "yes",
        "yeah",
        "sure",
        "okay",
        "yep",
        "yeah that's fine thanks",
    ] {
        let mut session = start_after_request();
        assert_eq!(session.take_turn(answer), "Paying 2400 pounds, one moment.");
        assert_eq!(
            session.listen_to_reply(),
            "It is paid with reference 77. Anything else?"
        );
        assert_eq!(session.settle_call(), [Succeeded]);
        assert_eq!(session.count_requests("test_notify"), 0);
    }
}

#[test]
fn courtesy_or_noise_anywhere_in_the_hold_still_pays() {
    for text in [
        "thank you",
        "no problem",
        "no rush",
        "no worries",
        "yes please",
        "goodbye",
        "mm-hmm",
    ] {
        for delay_ms in (100..3_600).step_by(260) {
            let mut session = start_after_request();
            session.say_sentence("yes");
            session.send_silence(delay_ms);
            session.say_sentence(text);
            session.send_silence(400);
            session.send_noise();
            assert_eq!(
                session.settle_call(),
                [Succeeded],
                "{text} after {delay_ms} ms"
            );
        }
    }
}

#[test]
fn words_without_a_courtesy_anywhere_in_the_hold_withdraw() {
    for text in ["oh", "hmm", "mm", "ah well", "please please", "oh please"] {
        for delay_ms in (700..3_000).step_by(260) {
            let mut session = start_after_request();
            session.say_sentence("yes");
            session.send_silence(delay_ms);
            session.say_sentence(text);
            let statuses = session.settle_call();
            assert!(
                statuses[0] == Withdrawn && !statuses.contains(&Succeeded),
                "{text} after {delay_ms} ms: {statuses:?}"
            );
        }
    }
}

#[test]
fn lone_please_continues_the_approval_only_until_the_announcement_ends() {
    for (last_word, is_paid) in [("Paying", true), ("moment.", false)] {
        let mut session = start_after_request();
        session.say_sentence("yes");
        session.wait_for_words(last_word);
        session.send_silence(500);
        session.say_sentence("please");
        assert_eq!(session.settle_call() == [Succeeded], is_paid, "{last_word}");
    }
}

#[test]
fn question_about_the_amount_goes_to_the_agent() {
    let mut session = start_after_request();
    assert_eq!(session.take_turn("please confirm the amount"), REQUEST);
    assert_eq!(session.get_last_turn().input.results[0].status(), Withdrawn);
    assert_eq!(session.settle_call(), [Withdrawn, Withdrawn]);
}

#[test]
fn silence_gets_only_the_request_again_and_then_a_transfer() {
    let mut session = start_after_request();
    assert_eq!(session.take_turn("please confirm the amount"), REQUEST);
    for _ in 1..kiln_consent::MAX_REQUEST_COUNT {
        assert_eq!(session.listen_to_reply(), REQUEST);
    }
    assert_contains(&session.listen_to_reply(), "transferring you");
    session.send_silence(200);
    assert_eq!(session.host.end_requests[0].1, CloseReason::Transferred);
    assert_eq!(
        session.close_call(CloseReason::Transferred),
        [Withdrawn, Withdrawn]
    );
}

#[test]
fn answer_to_a_filler_or_an_echo_of_the_question_does_not_approve() {
    let mut session = start_after_request();
    session.inject_fault(is_final_transcript, 6, Delivery::Drop);
    session.say_sentence("mm-hmm");
    assert_eq!(session.listen_to_reply(), "One moment please.");
    session.say_sentence("okay");
    session.wait_for_words(REQUEST);
    assert_eq!(session.settle_call(), [Withdrawn]);

    for (delay_ms, expected) in [(0, Withdrawn), (1_000, Succeeded)] {
        let mut session = start_after_request();
        session.send_silence(delay_ms);
        session.say_sentence("approve");
        assert_eq!(session.settle_call(), [expected]);
    }
}

#[test]
fn answer_to_the_clients_own_prompt_does_not_approve() {
    for has_takeover in [false, true] {
        let mut session = start_after_request();
        session.send_silence(2_000);
        let host = &mut session.host;
        let played = host.played_frames.last().unwrap().position;
        if has_takeover {
            host.take_over(true, false);
        }
        (host.call).handle_interruption(played.epoch, played.frame_count, &mut host.context);
        session.send_silence(1_000);
        session.say_sentence("okay");
        session.wait_for_words(REQUEST);
        assert_eq!(session.settle_call(), [Withdrawn]);
    }
}

#[test]
fn partial_approval_that_the_final_negates_is_a_refusal() {
    for delay_ms in (0..1_500).step_by(100) {
        let mut session = start_after_request();
        session.inject_fault(is_final_transcript, u32::MAX, Delivery::Delay(delay_ms));
        assert_contains(&session.take_turn("don't/i approve"), "That is cancelled.");
        assert_eq!(session.settle_call(), [Refused]);
    }
}

#[test]
fn hold_lasts_three_seconds_and_one_second_after_the_announcement() {
    let mut control = start_after_request();
    control.say_sentence("yes");
    let start = control.get_time();
    let end_ms = 3_000.max(
        1_000 + control.wait_until(|session| session.get_heard_text(start).contains("moment")),
    );
    for delay_ms in (0..end_ms - 200)
        .step_by(140)
        .chain((end_ms - 200..end_ms + 400).step_by(20))
    {
        let mut session = start_after_request();
        session.say_sentence("yes");
        session.send_silence(delay_ms);
        session.say_sentence("no wait");
        let (statuses, heard_text) = (session.settle_call(), session.get_heard_text(start));
        if statuses == [Refused] {
            assert!(
                delay_ms < end_ms + 300 && heard_text.contains("cancelled"),
                "{delay_ms}: {heard_text}"
            );
        } else {
            assert!(
                delay_ms >= end_ms + 200 && statuses == [Succeeded],
                "{delay_ms}: {statuses:?}"
            );
            assert!(
                heard_text.contains("is paid") && !heard_text.contains("cancelled"),
                "{heard_text}"
            );
        }
    }
}

#[test]
fn other_words_or_a_key_in_the_hold_park_the_action_unless_it_is_decided_again() {
    for (answer, expected) in [
        (None, Parked),
        (Some("yes"), Succeeded),
        (Some("no"), Refused),
    ] {
        for is_key in [false, true] {
            let mut session = start_in_hold();
            match is_key {
                true => session.send_frame(ScriptFrame::Silence, 0, b'1'),
                false => session.say_sentence("if you make it three thousand"),
            }
            session.wait_for_words("I see.");
            session.send_silence(400);
            if let Some(answer) = answer {
                session.take_turn("payout");
                session.say_sentence(answer);
            }
            assert_eq!(session.settle_call(), [Withdrawn, expected]);
        }
    }
}

#[test]
fn call_that_ends_in_the_hold_parks_the_action_and_notifies_the_caller() {
    // Only a hang-up shows that the log has everything that the caller said.
    let truncated = Verdict::Unclear(Defect::MissingAudio);
    for (reason, expected) in [
        (CloseReason::CallerHungUp, Verdict::Ended),
        (CloseReason::Lost, truncated),
        (CloseReason::PlatformFailure, truncated),
    ] {
        for delay_ms in (20..3_000).step_by(160) {
            let mut session = start_after_request();
            session.say_sentence("yes");
            session.send_silence(delay_ms);
            assert_eq!(session.close_call(reason), [Parked]);
            assert_eq!(session.decide_from_log(), expected);
            let [notification] = &session.host.stages.test_requests[..] else {
                panic!("expected one tool request");
            };
            assert!(notification.idempotency_key.ends_with("-1-0-0-notice"));
        }
    }
}

#[test]
fn last_words_before_the_end_are_transcribed_or_flagged() {
    for crash_ms in (0..600).step_by(40) {
        let mut session = start_in_hold();
        session.say_words("no wait stop do not pay that i", 0.01, WordKind::Speech);
        let host = &mut session.host;
        host.call.handle_close(CloseReason::Lost, &mut host.context);
        host.run_until(host.context.now + Duration::from_millis(crash_ms));
        if host.close_reason.is_none() {
            host.take_over(true, true);
        }
        assert_eq!(session.close_call(CloseReason::Lost), [Refused]);
    }
    let mut session = start_in_hold();
    session.inject_fault(is_final_transcript, u32::MAX, Delivery::Drop);
    session.say_sentence("no");
    session.send_silence(400);
    assert_eq!(session.close_call(CloseReason::CallerHungUp), [Parked]);
    assert_eq!(
        session.decide_from_log(),
        Verdict::Unclear(Defect::UntranscribedSpeech)
    );
}

#[test]
fn speech_without_a_transcript_in_the_hold_repeats_the_request() {
    let mut session = start_in_hold();
    session.host.rewrite_response = Box::new(|response| {
        if let response::Kind::Transcript(transcript) = response {
            (transcript.words, transcript.has_speech) = (Vec::new(), None);
        }
    });
    session.say_sentence("no");
    session.wait_for_words(&format!("That's not done yet. {REQUEST}"));
    assert_eq!(session.settle_call(), [Parked]);
}

#[test]
fn outcome_that_the_caller_talks_over_is_said_again() {
    let mut session = start_in_hold();
    session.wait_for_words("It is paid");
    assert_contains(
        &session.take_turn("the floor is ruined"),
        "It is paid with reference 77. I see.",
    );
    assert_eq!(session.take_turn("the floor is ruined"), "I see.");
}

#[test]
fn hold_restarts_when_the_answer_continues_after_a_long_pause() {
    let mut session = start_in_hold();
    session.send_silence(1_900);
    session.say_sentence("thanks");
    session.send_silence(2_980);
    session.say_sentence("no");
    assert_eq!(session.settle_call(), [Refused]);
}

#[test]
fn caller_who_needs_longer_than_the_reprompt_delay_can_answer_the_repetition() {
    let mut session = start_after_request();
    assert_eq!(session.listen_to_reply(), REQUEST);
    session.send_silence(6_500);
    session.say_sentence("yes");
    assert_eq!(session.settle_call(), [ActionStatus::Succeeded]);
}

#[test]
fn repeated_request_starts_with_the_unheard_sentences_of_the_reply() {
    for (last_words, expected_preface) in [
        (
            &["Your"][..],
            "Your claim is open. You reported a burst pipe. ",
        ),
        (&["reported"], "You reported a burst pipe. "),
        (&["Your", "reported"], "You reported a burst pipe. "),
        (&["stay"], ""),
    ] {
        for has_takeover in [false, true] {
            let mut session = start_call();
            session.say_sentence("old claim");
            for word in last_words {
                session.wait_for_words(word);
                session.say_sentence("okay");
            }
            if has_takeover {
                session.host.take_over(true, false);
            }
            assert_eq!(
                session.listen_to_reply(),
                format!("{expected_preface}{REQUEST}")
            );
            session.say_sentence("yes");
            assert_eq!(session.settle_call(), [ActionStatus::Succeeded]);
        }
    }
}

#[test]
fn uninvited_key_brings_the_question_for_the_key() {
    let mut session = start_after_request();
    session.send_frame(ScriptFrame::Silence, 0, b'1');
    session.wait_for_words("Our offer is 2400 pounds. To approve, press 1.");
    assert!(!session.is_payout_released());
    session.send_frame(ScriptFrame::Silence, 0, b'1');
    assert_eq!(session.settle_call(), [Succeeded]);
}
