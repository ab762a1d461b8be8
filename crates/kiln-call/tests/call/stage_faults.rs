//! Late, lost, repeated and stale responses from the workers.

use std::time::Duration;

use kiln_call::PromptKind;
use kiln_check::WordKind;
use kiln_protocol::record::CloseReason;
use kiln_protocol::worker::response::Kind;

use crate::host::Delivery;
use crate::host::stages::get_prompt_text;
use crate::session::{Session, assert_contains, is_final_transcript};

#[test]
fn one_commit_holds_the_words_of_a_late_missing_or_repeated_final() {
    let delays = (0..1_200).step_by(40).chain([8_000]).map(Delivery::Delay);
    for delivery in delays.chain([Delivery::Drop, Delivery::Duplicate, Delivery::Fail]) {
        for fault_count in [1, 2] {
            let mut session = Session::start_with_open_claim();
            session.inject_fault(is_final_transcript, fault_count, delivery);
            session.say_sentence("the floor is ruined");
            let latency_ms = session.wait_for_agent();
            assert!(latency_ms < 700 * fault_count, "{delivery:?}: {latency_ms}");
            session.send_silence(9_000);
            assert_eq!(session.list_turns().len(), 4);
            assert_eq!(
                session.get_last_turn().input.transcript,
                "the floor is ruined"
            );
            session.finish_call();
        }
    }
}

#[test]
fn finals_that_arrive_out_of_order_commit_in_spoken_order() {
    let mut session = Session::start_with_open_claim();
    session.host.context.settings.final_timeout_ms = 5_000;
    session.inject_fault(is_final_transcript, 1, Delivery::Delay(1_500));
    session.say_words("the floor", 0.01, WordKind::Speech);
    session.send_silence(300);
    session.take_turn("is ruined");
    assert_eq!(
        session.get_last_turn().input.transcript,
        "the floor is ruined"
    );
    session.finish_call();
}

#[test]
fn reply_is_unchanged_when_a_worker_dies_at_any_response() {
    let expected = Session::start_with_open_claim().take_turn("the floor is ruined");
    for failing_index in 0..70 {
        let mut session = Session::start_with_open_claim();
        let mut indexes = 0..;
        session.host.filter_response = Box::new(move |_| {
            if indexes.next() == Some(failing_index) {
                Delivery::Fail
            } else {
                Delivery::Delay(0)
            }
        });
        assert_eq!(
            session.take_turn("the floor is ruined"),
            expected,
            "response {failing_index}"
        );
        session.finish_call();
    }
}

#[test]
fn audio_that_arrives_after_its_cancellation_is_not_played() {
    for pause_ms in (200..900).step_by(40) {
        // Without a next epoch's audio (the caller is in mid-sentence), and with it.
        for (text, score) in [("and the", 0.002), ("goodbye", 0.98)] {
            let mut session = Session::start_with_open_claim();
            session.say_sentence("the floor is ruined");
            session.inject_fault(
                |response| matches!(response, Kind::Chunk(_)),
                u32::MAX,
                Delivery::Delay(1_500),
            );
            session.send_silence(pause_ms);
            let (cancelled_epoch, frame_count) = (
                session.host.call.get_epoch(),
                session.host.played_frames.len(),
            );
            session.say_words(text, score, WordKind::Speech);
            session.host.filter_response = Box::new(|_| Delivery::Delay(0));
            session.listen_to_reply();
            let frames = &session.host.played_frames[frame_count..];
            assert!(
                frames
                    .iter()
                    .all(|frame| frame.word.attempt > cancelled_epoch.attempt)
            );
            session.finish_call();
        }
    }
}

const STAGE_RESPONSES: [fn(&Kind) -> bool; 3] = [
    |response| matches!(response, Kind::Transcript(_)),
    |response| matches!(response, Kind::Words(_)),
    |response| matches!(response, Kind::Chunk(_)),
];

#[test]
fn late_reply_gets_a_filler_and_then_plays() {
    for is_target in STAGE_RESPONSES {
        let mut session = Session::start_with_open_claim();
        session.inject_fault(is_target, u32::MAX, Delivery::Fail);
        assert_eq!(
            session.take_turn("the floor is ruined"),
            get_prompt_text(PromptKind::Filler)
        );
        session.inject_fault(is_target, 0, Delivery::Fail);
        assert_contains(&session.listen_to_reply(), "Anything else?");
        session.finish_call();
    }
}

#[test]
fn late_repetition_of_an_unanswered_offer_gets_a_filler_within_6_s_of_silence() {
    let mut session = Session::start_after_offer();
    let start_time = session.get_time();
    session.inject_fault(
        STAGE_RESPONSES[STAGE_RESPONSES.len() - 1],
        u32::MAX,
        Delivery::Drop,
    );
    session.wait_for_agent();
    assert!(session.get_time() - start_time < Duration::from_secs(6));
    assert_eq!(session.host.context.metrics.fillers, 1);
}

#[test]
fn unresponsive_stage_leads_to_fillers_and_a_transfer() {
    for is_target in STAGE_RESPONSES {
        // The second delay starts the fault inside a clause.
        for delay_ms in [0, 500] {
            let mut session = Session::start_with_open_claim();
            session.say_sentence("the floor is ruined");
            session.send_silence(delay_ms);
            session.inject_fault(is_target, u32::MAX, Delivery::Drop);
            session.send_silence(5_000);
            session.say_sentence("hello there");
            let frame_count = session.host.played_frames.len();
            assert!(session.wait_for_agent() < 5_000);
            let start = session.get_time();
            session.wait_until(|session| !session.host.end_requests.is_empty());
            assert_eq!(session.host.end_requests[0].1, CloseReason::PlatformFailure);
            assert!(
                session
                    .get_heard_text(start)
                    .ends_with(&get_prompt_text(PromptKind::Transfer))
            );
            let mut pairs = session.host.played_frames[frame_count..].windows(2);
            assert!(pairs.all(|pair| pair[1].time - pair[0].time < Duration::from_secs(5)));
            session.finish_call();
        }
    }
}

#[test]
fn turn_ends_without_a_score() {
    let mut session = Session::start_with_open_claim();
    session.inject_fault(
        |response| matches!(response, Kind::Score(_)),
        1,
        Delivery::Drop,
    );
    session.say_sentence("the floor is ruined");
    assert!((700..2_200).contains(&session.wait_for_agent()));
    assert_contains(&session.listen_to_reply(), "Anything else?");
    session.finish_call();
}
