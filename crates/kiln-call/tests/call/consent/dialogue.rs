//! What a step learns of prompts, and what its plan can ask of the platform.

use kiln_protocol::dialogue::ActionStatus::{Parked, Succeeded, Withdrawn};
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::worker::{Failure, FailureReason, response};

use super::*;
use crate::session::assert_contains;

#[test]
fn agent_that_judges_approvals_itself_keeps_its_hold() {
    type Event = fn(&mut Session);
    let cases: [(Event, &[ActionStatus]); 5] = [
        (|session| session.send_silence(2_600), &[Succeeded]),
        (|session| session.send_silence(2_000), &[Parked]),
        (
            |session| drop(session.take_turn("hello")),
            &[Withdrawn, Parked],
        ),
        (
            |session| session.send_frames(ScriptFrame::Silence, CallerFrame::SUPPRESSED, 8_000),
            &[Withdrawn, Parked],
        ),
        (
            |session| {
                session.send_frames(ScriptFrame::Silence, CallerFrame::LOST, 60);
                session.send_silence(3_000);
            },
            &[Withdrawn, Parked],
        ),
    ];
    for (play_event, expected) in cases {
        let mut session = start_call();
        session.take_turn("question");
        session.say_sentence("yes");
        session.send_silence(1_000);
        play_event(&mut session);
        assert_eq!(session.close_call(CloseReason::CallerHungUp), expected);
    }
}

#[test]
fn yes_to_a_prompt_does_not_answer_the_earlier_reply() {
    let mut session = start_call();
    session.take_turn("question");
    assert_eq!(session.listen_to_reply(), "Are you still there?");
    assert_eq!(session.take_turn("yes"), "I see.");
    let heard = &session.get_last_turn().input.heard;
    let counts: Vec<_> = (heard.iter())
        .map(|reply| {
            (
                reply.is_fixed_prompt(),
                reply.heard_word_count,
                reply.word_count_before_turn,
            )
        })
        .collect();
    assert_eq!(counts, [(false, 5, 0), (true, 4, 4)]);
}

#[test]
fn step_learns_whether_the_greeting_was_heard() {
    for is_talked_over in [false, true] {
        let mut session = start_call();
        match is_talked_over {
            true => session.send_silence(300),
            false => drop(session.listen_to_reply()),
        }
        session.take_turn("hello");
        assert_eq!(
            session.get_last_turn().input.has_heard("Kinross Mutual"),
            !is_talked_over
        );
    }
}

#[test]
fn plan_can_allow_a_long_silence_with_noise() {
    let mut session = start_call();
    session.take_turn("wait");
    session.send_noise();
    session.host.take_over(true, false);
    assert!((57_000..61_000).contains(&session.wait_for_agent()));
    session.take_turn("hello");
    assert!(session.wait_for_agent() <= 5_000);
}

#[test]
fn background_result_waits_for_the_next_turn() {
    let mut session = start_call();
    assert_eq!(session.take_turn("note"), "Noted.");
    assert_eq!(session.listen_to_reply(), "Are you still there?");
    session.take_turn("hello");
    assert_eq!(session.get_last_turn().input.results[0].tool, "test_note");
}

#[test]
fn invalid_request_transfers_the_call_and_logs_the_cause() {
    let mut session = start_call();
    assert_contains(&session.take_turn("invalid"), "transferring you");
    assert!(session.iter_records().any(
        |kind| matches!(kind, Kind::PlatformFailed(failure) if failure.cause.contains("\"terms\""))
    ));
    assert_eq!(session.close_call(CloseReason::PlatformFailure), []);
}

#[test]
fn exhausted_stage_transfers_the_call_and_is_named_in_the_log() {
    for stage in ["asr", "reasoning", "tts"] {
        let mut session = start_call();
        session.host.rewrite_response = Box::new(move |response| {
            use response::Kind::{Chunk, Transcript, Words};
            if matches!(
                (stage, &response),
                ("asr", Transcript(_)) | ("reasoning", Words(_)) | ("tts", Chunk(_))
            ) {
                *response = response::Kind::Failure(Failure {
                    reason: FailureReason::Exhausted.into(),
                });
            }
        });
        assert_contains(&session.take_turn("hello"), "Sorry, I cannot continue.");
        assert_eq!(session.host.end_requests[0].1, CloseReason::PlatformFailure);
        assert!(session.iter_records().any(
            |kind| matches!(kind, Kind::PlatformFailed(failure) if failure.cause.contains(stage))
        ));
    }
}

#[test]
fn requests_that_the_caller_talks_over_have_their_own_limit() {
    for (interruption_count, expected) in [(8, "Do you approve?"), (16, "transferring you")] {
        let mut session = start_call();
        for _ in 0..interruption_count {
            session.say_sentence("please confirm the amount");
            session.wait_for_words("Please stay");
        }
        assert_contains(&session.take_turn("please confirm the amount"), expected);
    }
}
