//! Loss, stalls, hold, new legs and the keypad.

use std::time::Duration;

use kiln_call::PromptKind;
use kiln_check::WordKind;
use kiln_models::script::ScriptFrame::Silence;
use kiln_protocol::dialogue::{ActionStatus, Trigger};
use kiln_protocol::frame::CallerFrame;

use crate::host::Host;
use crate::host::stages::get_prompt_text;
use crate::session::{Session, assert_contains};

fn replace_gateway(host: &mut Host) {
    host.take_over(true, false);
    host.call.handle_new_leg(&mut host.context);
}

#[test]
fn lost_frames_anywhere_in_a_turn_lose_no_logged_word() {
    for lost_count in [1, 8, 9, 10, 14] {
        for first_lost in (0..90).step_by(3) {
            let mut session = Session::start_with_open_claim();
            let mut indexes = 0..;
            session.before_frame = Box::new(move |_| {
                let is_lost =
                    (first_lost..first_lost + lost_count).contains(&indexes.next().unwrap());
                if is_lost { CallerFrame::LOST } else { 0 }
            });
            session.take_turn("the floor is ruined");
            assert_eq!(
                session.get_last_turn().input.has_gap,
                lost_count >= 10,
                "{lost_count} at {first_lost}"
            );
            session.finish_call();
        }
    }
}

#[test]
fn stall_delays_a_reply_without_leaving_a_hole() {
    let expected = Session::start_with_open_claim().take_turn("the floor is ruined");
    for offset_ms in (0..5_800).step_by(120) {
        for is_uplink in [false, true] {
            let mut session = Session::start_with_open_claim();
            session.say_sentence("the floor is ruined");
            let start = session.get_time();
            session.send_silence(offset_ms);
            session.host.is_uplink_stalled = is_uplink;
            session.host.downlink_delay = Duration::from_millis(if is_uplink { 2 } else { 150 });
            session.send_silence(700);
            (session.host.is_uplink_stalled, session.host.downlink_delay) =
                (false, Duration::from_millis(2));
            session.send_silence(6_500 - offset_ms);
            assert_eq!(
                session.get_heard_text(start),
                expected,
                "offset {offset_ms}"
            );
            session.finish_call();
        }
    }
}

#[test]
fn missing_packets_are_silence_only_after_a_quiet_frame_or_comfort_noise() {
    for (first_flags, expected_ms) in [
        (0, 600..700),
        (
            CallerFrame::SUPPRESSED | CallerFrame::CONFIRMS_SILENCE,
            600..700,
        ),
        (CallerFrame::SUPPRESSED, 2_000..2_500),
    ] {
        let mut session = Session::start_with_open_claim();
        session.say_sentence("the floor is ruined");
        session.send_frame(Silence, first_flags, 0);
        session.before_frame = Box::new(|_| CallerFrame::SUPPRESSED);
        let latency_ms = session.wait_for_agent();
        assert!(
            expected_ms.contains(&latency_ms),
            "flags {first_flags}: {latency_ms}"
        );
        session.finish_call();
    }
}

#[test]
fn carrier_hold_pauses_the_reply_and_the_prompts() {
    let expected = Session::start_with_open_claim().take_turn("the floor is ruined");
    let mut session = Session::start_with_open_claim();
    session.say_sentence("the floor is ruined");
    let start = session.get_time();
    session.send_silence(2_000);
    session.send_frame(Silence, CallerFrame::ON_HOLD, 0);
    let frame_count = session.host.played_frames.len();
    session.send_frames(Silence, CallerFrame::ON_HOLD, 120_000);
    assert_eq!(session.host.played_frames.len(), frame_count);
    session.listen_to_reply();
    assert_eq!(session.get_heard_text(start), expected);
    session.finish_call();
}

#[test]
fn new_leg_inside_a_turn_marks_it_as_a_fragment() {
    let mut session = Session::start_after_offer();
    session.say_words("yes", 0.98, WordKind::Speech);
    replace_gateway(&mut session.host);
    assert_contains(&session.listen_to_reply(), "line broke up");
    assert_eq!(session.finish_call(), 0);
}

#[test]
fn new_leg_inside_a_word_does_not_split_it() {
    for gap_index in 1..40 {
        let mut session = Session::start_with_open_claim();
        let mut indexes = 0..;
        session.before_frame = Box::new(move |host| {
            if indexes.next() == Some(gap_index) {
                replace_gateway(host);
            }
            0
        });
        session.take_turn("the floor is ruined");
        assert_eq!(
            session.get_last_turn().input.transcript,
            "the floor is ruined"
        );
        session.finish_call();
    }
}

#[test]
fn new_leg_does_not_restart_a_long_wait() {
    let mut session = Session::start_after_greeting();
    session.say_words("four one five", 0.1, WordKind::InsideNumber);
    session.send_silence(2_900);
    replace_gateway(&mut session.host);
    assert!((1_100..1_400).contains(&session.wait_for_agent()));
    session.finish_call();
}

#[test]
fn new_leg_during_her_silence_asks_again() {
    let mut session = Session::start_after_offer();
    replace_gateway(&mut session.host);
    assert!(session.wait_for_agent() < 1_000);
    assert_eq!(
        session.listen_to_reply(),
        get_prompt_text(PromptKind::SayAgain)
    );
    session.approve_payout();
    session.wait_for_words("reference");
    assert_eq!(session.finish_call(), 1);
}

#[test]
fn new_leg_in_the_hold_needs_a_new_approval() {
    let mut session = Session::start_at_approval();
    session.send_silence(2_000);
    replace_gateway(&mut session.host);
    session.wait_for_words("Do you approve?");
    session.finish_call();
    assert_eq!(
        session.list_payout_statuses(),
        [ActionStatus::Withdrawn, ActionStatus::Parked]
    );
}

#[test]
fn typed_number_is_one_turn_even_across_a_takeover() {
    for keys in ["4152637890", "4152637890#"] {
        for crash_index in 0..=keys.len() {
            let mut session = Session::start_after_greeting();
            for (index, key) in keys.bytes().enumerate() {
                session.send_silence(if index == 4 { 3_000 } else { 400 });
                session.send_frame(Silence, 0, key);
                if index == crash_index {
                    session.host.take_over(index % 2 == 0, false);
                }
            }
            assert_contains(&session.listen_to_reply(), "happened");
            let input = &session.get_last_turn().input;
            assert_eq!(
                (input.transcript.replace(' ', ""), input.trigger()),
                (keys.to_owned(), Trigger::Keypad)
            );
            session.finish_call();
        }
    }
}
