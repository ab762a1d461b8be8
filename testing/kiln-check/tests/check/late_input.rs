//! Words and keys that reached a gateway and entered no turn.

use kiln_check::ViolationKey::{FramesLost, WordsLost};
use kiln_check::{CallObservation, Exemption, GatewayFaultKind, Transport, WordKind};
use kiln_protocol::UNKNOWN_WORD;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{
    CloseReason, LateFrames, LateTranscript, LegStarted, LineClosed, SourceEnded, SourceStarted,
    StepCommitted, Word,
};
use zerocopy::IntoBytes;

use crate::history::*;
use crate::violations::{add_gap_before_leg, assert_key_on};

/// Logs the frames 800..850 as late, with `text` at frame 810. Then `reply` plays.
fn add_late_input(history: &mut History, text: &str, reply: &str) {
    let frames = history.logged_frames[800..850].as_bytes().to_vec().into();
    history.add_record(
        810,
        Kind::LateFrames(LateFrames {
            source: 0,
            position: 800,
            frames,
        }),
    );
    let words = vec![Word {
        text: text.into(),
        first_frame: 810,
        end_frame: 820,
    }];
    history.add_record(
        810,
        Kind::LateTranscript(LateTranscript {
            position: 800,
            words,
            ..Default::default()
        }),
    );
    add_gap_before_leg(history, 1);
    history.add_record(
        815,
        Kind::StepCommitted(StepCommitted {
            turn: 3,
            reply: reply.into(),
            ..Default::default()
        }),
    );
    history.play_text(870, reply, 3, Some(""));
}

#[test]
fn late_input_needs_a_request_that_the_caller_heard() {
    for (reply, expected) in [
        ("Could you say that again?", None),
        ("Sorry, the line broke up.", None),
        // The question that the input answered.
        ("Do you approve?", None),
        ("What happened?", Some(WordsLost)),
        ("Are you still there?", Some(WordsLost)),
        ("Sorry,", Some(WordsLost)),
    ] {
        for text in ["late", "4"] {
            let report = assert_key_on(Transport::Carrier, expected, |history| {
                match text {
                    "4" => history.key_presses.push((b'4', 810)),
                    _ => history.spoken_words.push((text, 810, WordKind::Speech)),
                }
                add_late_input(history, text, reply);
                history.prepare_observation = |observation| observation.record_turn_start(950);
            });
            let count = report.excused.get_count(Exemption::WordsInLateTranscripts);
            assert_eq!(count, u64::from(expected.is_none()));
        }
    }
}

#[test]
fn word_that_is_divided_between_the_turn_and_late_frames_must_be_recognized() {
    // The frames from 800 are late, and neither part of the word is half of it.
    for (text, expected) in [("late", None), (UNKNOWN_WORD, Some(WordsLost))] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.spoken_words.push(("late", 796, WordKind::Speech));
            history.lose_frames(800..802);
            add_late_input(history, text, "Sorry, the line broke up.");
            for record in &mut history.records {
                if let Some(Kind::LateTranscript(late)) = &mut record.kind {
                    late.words[0].first_frame = 800;
                }
            }
            history.prepare_observation = |observation| observation.record_turn_start(950);
        });
    }
}

#[test]
fn source_that_failed_before_its_first_logged_frame_is_a_gap() {
    for (is_complete, expected) in [(false, None), (true, Some(FramesLost))] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.gateway_change_frame = Some(950);
            history.add_gateway_fault(1, 960..1000, GatewayFaultKind::Kill);
            history.logged_frames.truncate(950);
            let ended = SourceEnded {
                source: 1,
                is_complete,
            };
            history.add_record(950, Kind::SourceEnded(ended));
            let reason = CloseReason::CallerHungUp.into();
            history.add_record(950, Kind::LineClosed(LineClosed { reason }));
        });
    }
}

#[test]
fn agent_must_not_end_the_call_without_a_request_for_late_words() {
    for (reply, expected) in [
        ("What happened?", None),
        ("Goodbye.", Some(WordsLost)),
        ("Anything else?", Some(WordsLost)),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.spoken_words.push(("late", 810, WordKind::Speech));
            add_late_input(history, "late", reply);
            history.prepare_observation = |observation| observation.record_turn_start(850);
        });
    }
}

#[test]
fn copy_may_lack_a_key_only_on_twilio_and_if_the_main_gateway_died() {
    let prepare_sip: fn(&mut CallObservation) =
        |observation| observation.record_redundant_gateway(Some(get_gateway_address(1)));
    let prepare_twilio: fn(&mut CallObservation) = |observation| {
        observation.record_redundant_gateway(Some(get_gateway_address(1)));
        observation.record_keyless_copy();
    };
    for (prepare_observation, fault_kind, expected) in [
        (prepare_twilio, GatewayFaultKind::Kill, None),
        (prepare_twilio, GatewayFaultKind::Partition, Some(WordsLost)),
        (prepare_sip, GatewayFaultKind::Kill, Some(WordsLost)),
    ] {
        let report = assert_key_on(Transport::Carrier, expected, |history| {
            history.prepare_observation = prepare_observation;
            history.add_gateway_fault(0, 0..20, fault_kind);
            history.key_presses.push((b'4', 10));
            history.add_record(
                0,
                Kind::SourceStarted(SourceStarted {
                    is_redundant: true,
                    ..Default::default()
                }),
            );
            history.add_record(0, Kind::LegStarted(LegStarted::default()));
        });
        let count = report.excused.get_count(Exemption::KeysMissingFromCopy);
        assert_eq!(count, u64::from(expected.is_none()));
    }
}

#[test]
fn agent_must_not_hang_up_on_late_words_that_follow_its_farewell() {
    // The last three records are the late frames, the farewell's step and the late transcript.
    for (request_offsets, expected) in [
        (&[][..], Some(WordsLost)),
        (&[3], Some(WordsLost)),
        (&[1], Some(WordsLost)),
        (&[3, 0], Some(WordsLost)),
        (&[0], None),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.spoken_words.push(("late", 810, WordKind::Speech));
            add_late_input(history, "late", "Goodbye.");
            let record_count = history.records.len();
            history.records.swap(record_count - 2, record_count - 1);
            for offset in request_offsets {
                history.add_record(810, Kind::HangUpRequested(Default::default()));
                history.records[record_count - 3 + offset..].rotate_right(1);
            }
            let reason = CloseReason::AgentHungUp.into();
            history.add_record(FRAME_COUNT, Kind::LineClosed(LineClosed { reason }));
            history.prepare_observation = |observation| observation.record_turn_start(850);
        });
    }
}

#[test]
fn effective_withdrawal_excuses_only_its_own_late_words() {
    for (text, withdrawal_frame, expected_count) in [
        ("no", Some(810), 0),
        ("closed", Some(810), 1),
        ("no", None, 1),
    ] {
        let mut history = History::new(Transport::Carrier);
        history.spoken_words.push((text, 810, WordKind::Speech));
        history.withdrawal_frame = withdrawal_frame;
        history.approval_frame = withdrawal_frame.and(history.approval_frame);
        add_late_input(&mut history, text, "It has not been paid.");
        history.prepare_observation = |observation| observation.record_turn_start(950);
        assert_eq!(
            history.build_report().violations.counts[&WordsLost],
            expected_count,
            "{text}"
        );
    }
}

#[test]
fn effective_withdrawal_excuses_only_the_approval_that_it_withdraws() {
    for (text, expected_count) in [("yes", 0), ("1", 0), ("closed", 1), ("0", 1)] {
        let mut history = History::new(Transport::Carrier);
        match text.as_bytes() {
            [key] => history.key_presses.push((*key, 810)),
            _ => history.spoken_words.push((text, 810, WordKind::Speech)),
        }
        history.withdrawal_frame = Some(860);
        add_late_input(&mut history, text, "It has not been paid.");
        history.prepare_observation = |observation| observation.record_turn_start(950);
        assert_eq!(
            history.build_report().violations.counts[&WordsLost],
            expected_count,
            "{text}"
        );
    }
}

#[test]
fn truncated_question_after_a_late_transcript_still_ignores_it() {
    assert_key_on(Transport::Carrier, Some(WordsLost), |history| {
        history.spoken_words.push(("late", 810, WordKind::Speech));
        add_late_input(history, "late", "Is there anything");
        if let Some(Kind::StepCommitted(step)) = &mut history.records.last_mut().unwrap().kind {
            step.reply += " else?";
        }
        history.prepare_observation = |observation| observation.record_turn_start(850);
    });
}

#[test]
fn missing_frames_with_equal_digests_each_need_a_late_frame_of_their_own() {
    // The frames 810 and 820 have the same audio. The last row logs frame 810 twice.
    for (second_frames, expected) in [
        (820..821, None),
        (820..820, Some(FramesLost)),
        (810..811, Some(FramesLost)),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.logged_frames[820].audio = history.logged_frames[810].audio;
            history.sent_frames[820] = history.sent_frames[810];
            for frames in [800..820, 821..850, second_frames.clone()] {
                let late = LateFrames {
                    source: 0,
                    position: 800,
                    frames: history.logged_frames[frames].as_bytes().to_vec().into(),
                };
                history.add_record(810, Kind::LateFrames(late));
            }
            add_gap_before_leg(history, 1);
        });
    }
}
