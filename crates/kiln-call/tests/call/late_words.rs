//! Words that a gateway delivers after the log has passed them.

use std::time::Duration;

use kiln_models::script::{CallerWordFrame, ScriptEncoder, ScriptFrame, WordText};
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::{CloseReason, LateFrames, LatePacket, LegStarted, record::Kind};
use zerocopy::{FromZeros, IntoBytes};

use crate::host::Delivery;
use crate::session::{Session, assert_contains, is_final_transcript};

/// Builds the frames at `positions` of an 18-frame word.
fn build_word_frames(positions: std::ops::Range<u8>) -> Vec<CallerFrame> {
    let mut encoder = ScriptEncoder::new(1);
    let frames = positions.map(|position| CallerFrame {
        sequence: position.into(),
        audio: encoder.encode_frame(&ScriptFrame::Caller(CallerWordFrame {
            text: WordText::new("ceiling"),
            mishearing: None,
            position,
            frame_count: 18,
            score: 0.002,
        })),
        ..CallerFrame::new_zeroed()
    });
    frames.collect()
}

/// Logs those frames as late, before log index `position`.
fn append_late_word(session: &mut Session, position: u32, positions: std::ops::Range<u8>) {
    session
        .host
        .append_media_record(Kind::LateFrames(LateFrames {
            source: 0,
            position,
            frames: build_word_frames(positions).as_bytes().to_vec().into(),
        }));
}

fn start_with_late_word() -> Session {
    let mut session = Session::start_with_open_claim();
    let position = session.host.call.get_frame_count();
    append_late_word(&mut session, position, 0..18);
    session
}

#[test]
fn late_word_is_requested_once_across_a_takeover_at_any_time() {
    for delay_ms in (100..4_000).step_by(200) {
        let mut session = start_with_late_word();
        let start = session.get_time();
        session.send_silence(delay_ms);
        session.host.take_over(true, false);
        session.send_silence(4_400);
        let text = session.get_heard_text(start);
        assert_eq!(text.matches("again?").count(), 1, "{delay_ms} ms: {text}");
        assert_contains(&session.take_turn("the floor is ruined"), "Anything else?");
    }
}

#[test]
fn turn_that_precedes_or_interrupts_the_request_is_asked_again() {
    for delay_ms in (0..2_400).step_by(200) {
        let mut session = start_with_late_word();
        session.send_silence(delay_ms);
        assert_contains(&session.take_turn("the floor is ruined"), "again");
        assert_contains(&session.take_turn("the floor is ruined"), "Anything else?");
    }
}

#[test]
fn word_that_is_partly_late_is_transcribed_after_a_takeover() {
    let mut session = Session::start_with_open_claim();
    session
        .host
        .append_media_record(Kind::SourceStarted(Default::default()));
    session.send_word_part("ceiling", 0..8);
    let position = session.host.call.get_frame_count();
    session
        .host
        .append_media_record(Kind::LegStarted(LegStarted {
            leg: 1,
            ..Default::default()
        }));
    for _ in 0..2 {
        session.send_silence(3_000);
        session.host.take_over(true, false);
    }
    session.send_silence(500);
    append_late_word(&mut session, position, 8..14);
    session.send_silence(1_000);
    let text = session.iter_records().find_map(|kind| match kind {
        Kind::LateTranscript(late) => Some(late.words[0].text.as_str()),
        _ => None,
    });
    assert_eq!(text, Some("ceiling"));
}

#[test]
fn word_that_arrives_in_two_batches_is_transcribed() {
    let mut session = Session::start_with_open_claim();
    let position = session.host.call.get_frame_count();
    for positions in [0..6, 8..14] {
        append_late_word(&mut session, position, positions);
        session.send_silence(1_000);
    }
    assert!(
        session.iter_records().any(
            |kind| matches!(kind, Kind::LateTranscript(late) if late.words[0].text == "ceiling")
        )
    );
}

#[test]
fn word_from_before_an_offer_is_requested_after_its_outcome() {
    let mut session = Session::start_after_offer();
    append_late_word(&mut session, 1, 0..18);
    session.send_silence(1_000);
    assert_contains(&session.take_turn("yes"), "approve?");
    session.send_silence(500);
    session.say_sentence("yes");
    session.wait_for_words("say that again?");
    assert!(session.is_payout_released());
}

#[test]
fn late_audio_without_a_transcript_is_logged_as_an_unknown_word_and_requested() {
    let mut session = start_with_late_word();
    session.host.context.settings.reprompt_delay_ms = 60_000;
    session.inject_fault(is_final_transcript, u32::MAX, Delivery::Drop);
    session.send_silence(29_000);
    assert_contains(&session.listen_to_reply(), "say that again?");
    assert!(session.iter_records().any(
        |kind| matches!(kind, Kind::LateTranscript(late) if late.words[0].text == kiln_protocol::UNKNOWN_WORD)
    ));
}

#[test]
fn hang_up_waits_for_late_words_and_their_repetition() {
    for is_repeated in [false, true] {
        let mut session = Session::start_with_open_claim();
        session.say_sentence("that is all goodbye");
        session.wait_for_words("and take");
        let position = session.host.call.get_frame_count();
        session.inject_fault(is_final_transcript, 1, Delivery::Delay(2_000));
        append_late_word(&mut session, position, 0..18);
        session.wait_for_words("say that again?");
        session.send_silence(2_000);
        assert_eq!(session.host.end_requests, []);
        if is_repeated {
            assert_contains(&session.take_turn("the ceiling is wet"), "Anything else?");
        }
        session.send_silence(session.host.context.settings.reprompt_delay_ms - 1_000);
        assert_eq!(session.host.end_requests.is_empty(), is_repeated);
        let last_kind = &session.host.records.last().unwrap().1.kind;
        assert_eq!(
            matches!(last_kind, Some(Kind::HangUpRequested(_))),
            !is_repeated
        );
    }
}

#[test]
fn gap_that_may_hide_an_interruption_is_announced_before_the_reply_continues() {
    for (gap_ms, expected_count) in [(900, 1), (60, 0)] {
        let mut session = Session::start_with_open_claim();
        session.say_sentence("that is all goodbye");
        session.wait_for_words("Thank you");
        let host = &mut session.host;
        host.take_over(true, false);
        host.append_media_record(Kind::LegStarted(LegStarted {
            gap_ms,
            ..Default::default()
        }));
        (host.call).resume_playout(Default::default(), true, &mut host.context);
        session.wait_for_words("Goodbye.");
        let notices = session.host.records.iter().filter(|(_, record)| {
            matches!(&record.kind, Some(Kind::SegmentStarted(segment))
                if segment.text == "Sorry, the line broke up.")
        });
        assert_eq!(notices.count(), expected_count, "{gap_ms}");
    }
}

#[test]
fn late_answer_to_an_offer_repeats_it_without_the_reprompt_delay() {
    let mut session = Session::start_after_offer();
    let position = session.host.call.get_frame_count();
    session.send_silence(1_500);
    append_late_word(&mut session, position, 0..18);
    assert!(session.wait_for_agent() < 1_500);
    assert_contains(&session.listen_to_reply(), "approve?");
    assert!(session.wait_for_agent() > 4_000);
}

#[test]
fn request_that_played_into_an_outage_does_not_count() {
    let mut session = Session::start_with_open_claim();
    let position = session.host.call.get_frame_count();
    (session.host).append_media_record(Kind::LegStarted(Default::default()));
    session.wait_for_agent();
    session.send_frames(ScriptFrame::Silence, CallerFrame::SUPPRESSED, 4_000);
    session.send_frame(ScriptFrame::Silence, CallerFrame::REVEALS_LOSS, 0);
    let start = session.get_time();
    append_late_word(&mut session, position, 0..18);
    session.send_silence(4_400);
    assert_contains(&session.get_heard_text(start), "again?");
}

#[test]
fn word_that_is_partly_in_a_loss_is_transcribed_with_its_logged_part() {
    for has_takeover in [false, true] {
        let mut session = Session::start_with_open_claim();
        session.send_frames(ScriptFrame::Silence, CallerFrame::LOST, 200);
        let position = session.host.call.get_frame_count();
        session.send_word_part("ceiling", 10..18);
        append_late_word(&mut session, position, 4..10);
        if has_takeover {
            session.send_silence(100);
            session.host.take_over(true, false);
        }
        session.send_silence(1_000);
        let text = session.iter_records().find_map(|kind| match kind {
            Kind::LateTranscript(late) => Some(late.words[0].text.as_str()),
            _ => None,
        });
        assert_eq!(text, Some("ceiling"), "{has_takeover}");
    }
}

#[test]
fn keys_directly_after_a_copy_fed_the_log_have_a_gap() {
    for (delay_ms, expected) in [(200, true), (3_000, false)] {
        let mut session = Session::start_with_open_claim();
        session
            .host
            .append_media_record(Kind::LegStarted(LegStarted {
                is_continuous: Some(true),
                ..Default::default()
            }));
        session.send_silence(delay_ms);
        for key in *b"500#" {
            session.send_frame(ScriptFrame::Silence, 0, key);
            session.send_silence(200);
        }
        session.send_silence(1_000);
        let has_gap = session.iter_records().find_map(|kind| match kind {
            Kind::StepCommitted(step) if step.input.transcript == "5 0 0 #" => {
                Some(step.input.has_gap)
            }
            _ => None,
        });
        assert_eq!(has_gap, Some(expected), "{delay_ms} ms");
    }
}

#[test]
fn word_whose_end_arrives_after_the_line_has_closed_is_transcribed() {
    let mut session = Session::start_with_open_claim();
    (session.host).append_media_record(Kind::SourceStarted(Default::default()));
    session.send_word_part("ceiling", 0..10);
    let position = session.host.call.get_frame_count();
    let host = &mut session.host;
    host.call.defer_log_close(kiln_protocol::Timestamp::MAX);
    host.call.handle_close(CloseReason::Lost, &mut host.context);
    host.run_until(host.context.now + Duration::from_secs(3));
    append_late_word(&mut session, position, 10..18);
    let host = &mut session.host;
    host.run_until(host.context.now + Duration::from_secs(3));
    assert!(session.iter_records().any(|kind| {
        matches!(kind, Kind::LateTranscript(late) if late.words[0].text == "ceiling")
    }));
}

#[test]
#[should_panic(expected = "the late packets have no transcript")]
fn known_issue_word_in_late_packets_is_transcribed() {
    let mut session = Session::start_with_open_claim();
    let first_sequence = session.host.call.get_frame_count();
    session.send_frames(ScriptFrame::Silence, CallerFrame::LOST, 360);
    for frame in build_word_frames(0..18) {
        (session.host).append_media_record(Kind::LatePacket(LatePacket {
            source: 0,
            sequence: first_sequence + frame.sequence,
            audio: frame.audio.to_vec().into(),
        }));
    }
    session.send_silence(2_000);
    let mut records = session.host.records.iter();
    assert!(
        records.any(|(_, record)| matches!(record.kind, Some(Kind::LateTranscript(_)))),
        "the late packets have no transcript"
    );
}
