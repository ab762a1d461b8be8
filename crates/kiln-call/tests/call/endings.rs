//! Goodbye, silence and transfer.

use kiln_call::PromptKind;
use kiln_models::script::ScriptFrame;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::{CloseReason, record::Kind};
use kiln_protocol::worker::response;

use crate::host::Delivery;
use crate::host::stages::get_prompt_text;
use crate::session::{Session, assert_contains};

/// Returns the reason of the next request to end the call, and the words that preceded it.
fn wait_for_end_request(session: &mut Session) -> (CloseReason, String) {
    let start = session.get_time();
    session.wait_until(|session| !session.host.end_requests.is_empty());
    let (requested_at, reason) = session.host.end_requests.remove(0);
    assert!(session.host.played_frames.last().unwrap().time <= requested_at);
    (reason, session.get_heard_text(start))
}

#[test]
fn goodbye_plays_in_full_before_the_hang_up() {
    let disturbances: [fn(&mut Session); 3] = [
        Session::send_noise,
        |session| session.host.take_over(false, false),
        |session| {
            session.host.is_uplink_stalled = true;
            session.send_silence(400);
            session.host.is_uplink_stalled = false;
        },
    ];
    for disturb_call in disturbances {
        for offset_ms in (0..5_600).step_by(180) {
            let mut session = Session::start_with_open_claim();
            session.say_sentence("goodbye");
            let start = session.get_time();
            session.send_silence(offset_ms);
            disturb_call(&mut session);
            assert_eq!(
                wait_for_end_request(&mut session).0,
                CloseReason::AgentHungUp
            );
            assert_eq!(session.get_heard_text(start), session.get_last_turn().reply);
            session.finish_call();
        }
    }
}

#[test]
fn words_over_the_goodbye_keep_the_call_open() {
    let mut session = Session::start_with_open_claim();
    session.say_sentence("goodbye");
    session.send_silence(3_000);
    assert_contains(&session.take_turn("the floor is ruined"), "Anything else?");
    assert_eq!(session.host.end_requests, []);
    session.finish_call();
}

#[test]
fn silent_caller_is_prompted_and_then_disconnected() {
    let mut session = Session::start_after_greeting();
    let prompts = [
        PromptKind::StillThere,
        PromptKind::StillThere,
        PromptKind::StillThere,
        PromptKind::Goodbye,
    ];
    let expected = (
        CloseReason::AgentHungUp,
        prompts.map(get_prompt_text).join(" "),
    );
    assert_eq!(wait_for_end_request(&mut session), expected);
    session.finish_call();
}

#[test]
fn carrier_hold_ends_after_fifteen_minutes() {
    let mut session = Session::start_after_greeting();
    session.send_frames(ScriptFrame::Silence, CallerFrame::ON_HOLD, 899_000);
    assert_eq!(session.host.end_requests, []);
    session.send_frames(ScriptFrame::Silence, CallerFrame::ON_HOLD, 2_000);
    assert_eq!(session.host.end_requests[0].1, CloseReason::AgentHungUp);
    session.finish_call();
}

#[test]
fn endless_noise_leads_to_a_transfer() {
    let mut session = Session::start_after_greeting();
    session.send_frames(ScriptFrame::Noise, 0, 110_000);
    assert_eq!(session.host.end_requests[0].1, CloseReason::PlatformFailure);
    session.finish_call();
}

#[test]
fn failed_transfer_is_announced_and_the_call_continues() {
    for has_takeover in [false, true] {
        let mut session = Session::start_with_open_claim();
        session.say_sentence("i want to speak to a person");
        assert_eq!(
            wait_for_end_request(&mut session).0,
            CloseReason::Transferred
        );
        session.send_frames(ScriptFrame::Silence, CallerFrame::ON_HOLD, 30_000);
        if has_takeover {
            session.host.take_over(true, false);
        }
        session
            .host
            .call
            .handle_transfer_failure(Default::default(), &mut session.host.context);
        assert_eq!(
            session.listen_to_reply(),
            get_prompt_text(PromptKind::TransferFailed)
        );
        assert_contains(&session.take_turn("the floor is ruined"), "Anything else?");
        assert_eq!(session.host.end_requests, []);
        session.finish_call();
    }
}

#[test]
fn recording_that_repeats_for_ever_is_disconnected() {
    for start_session in [
        Session::start_after_greeting,
        Session::start_with_open_claim,
        Session::start_after_offer,
    ] {
        for (text, max_repetition_count) in [
            ("please stay on the line", 7),
            ("we value your custom highly", 22),
        ] {
            for pause_ms in [2_000, 4_000, 9_000] {
                let mut session = start_session();
                let has_ended = (0..max_repetition_count).any(|_| {
                    session.say_sentence(text);
                    session.send_silence(pause_ms);
                    !session.host.end_requests.is_empty()
                });
                assert!(
                    has_ended,
                    "{text:?} with pauses of {pause_ms} ms: {:?}",
                    session.get_last_turn()
                );
            }
        }
    }
}

#[test]
fn silent_caller_is_prompted_after_a_stall_at_the_end_of_a_reply() {
    for delay_ms in (0..400).step_by(20) {
        for stall_ms in (200..400).step_by(20) {
            let mut session = Session::open();
            session.wait_for_words("policy");
            session.send_silence(delay_ms);
            session.host.is_uplink_stalled = true;
            session.send_silence(stall_ms);
            session.host.is_uplink_stalled = false;
            session.wait_for_words("still there?");
            assert!(
                session.host.frames.len() < 700,
                "{delay_ms} ms, {stall_ms} ms"
            );
        }
    }
}

/// Each cancels the live epoch.
const TAKEOVERS: [fn(&mut Session); 2] = [
    |session| session.host.take_over(true, false),
    |session| {
        let host = &mut session.host;
        host.call
            .resume_playout(Default::default(), true, &mut host.context)
    },
];

fn start_after_failed_transfer() -> Session {
    let mut session = Session::start_with_open_claim();
    session.say_sentence("i want to speak to a person");
    wait_for_end_request(&mut session);
    (session.host).append_media_record(Kind::LegStarted(Default::default()));
    session.send_frames(ScriptFrame::Silence, CallerFrame::ON_HOLD, 5_000);
    let host = &mut session.host;
    host.call
        .handle_transfer_failure(Default::default(), &mut host.context);
    session
}

#[test]
fn failed_transfer_is_announced_in_full_despite_a_takeover_or_a_turn() {
    let expected = get_prompt_text(PromptKind::TransferFailed);
    let say_hello: fn(&mut Session) = |session| session.say_sentence("hello");
    for disturb_call in TAKEOVERS.into_iter().chain([say_hello]) {
        for delay_ms in (20..6_000).step_by(500) {
            let mut session = start_after_failed_transfer();
            let start = session.get_time();
            session.send_silence(delay_ms);
            disturb_call(&mut session);
            session.send_silence(12_000);
            let text = session.get_heard_text(start);
            assert_eq!(text.matches(&expected).count(), 1, "{delay_ms} ms: {text}");
        }
    }
}

#[test]
fn takeover_while_a_transfer_rings_does_not_repeat_its_announcement() {
    let mut session = Session::start_with_open_claim();
    session.say_sentence("i want to speak to a person");
    wait_for_end_request(&mut session);
    session.host.replace_gateway();
    session.send_frames(ScriptFrame::Silence, CallerFrame::ON_HOLD, 14_000);
    session.host.take_over(true, false);
    session.send_frames(ScriptFrame::Silence, CallerFrame::ON_HOLD, 2_000);
    let host = &mut session.host;
    host.call
        .handle_transfer_failure(Default::default(), &mut host.context);
    assert_eq!(
        session.listen_to_reply(),
        get_prompt_text(PromptKind::TransferFailed)
    );
}

#[test]
fn legs_around_a_failed_transfer_are_no_gaps() {
    let mut session = start_after_failed_transfer();
    session.send_frames(ScriptFrame::Silence, CallerFrame::ON_HOLD, 100);
    (session.host).append_media_record(Kind::LegStarted(Default::default()));
    TAKEOVERS[1](&mut session);
    assert_eq!(
        session.listen_to_reply(),
        get_prompt_text(PromptKind::TransferFailed)
    );
    assert!(!(session.iter_records()).any(|kind| matches!(kind, Kind::GapDetected(_))));
}

#[test]
fn ending_that_a_prompt_announces_follows_all_of_it_despite_a_takeover() {
    for disturb_call in TAKEOVERS {
        for (kind, expected) in [
            (PromptKind::Goodbye, CloseReason::AgentHungUp),
            (PromptKind::Transfer, CloseReason::PlatformFailure),
        ] {
            let mut session = Session::start_after_greeting();
            if kind == PromptKind::Transfer {
                let is_words = |response: &_| matches!(response, response::Kind::Words(_));
                session.inject_fault(is_words, u32::MAX, Delivery::Drop);
                session.say_sentence("hello");
            }
            let text = get_prompt_text(kind);
            let first_words: Vec<_> = text.split(' ').take(3).collect();
            session.wait_for_words(&first_words.join(" "));
            disturb_call(&mut session);
            assert_eq!(wait_for_end_request(&mut session), (expected, text));
        }
    }
}

#[test]
fn transfer_may_ring_for_three_minutes() {
    let mut session = Session::start_with_open_claim();
    session.say_sentence("i want to speak to a person");
    wait_for_end_request(&mut session);
    session.send_frames(ScriptFrame::Silence, CallerFrame::ON_HOLD, 212_000);
    assert!(!session.host.call.is_line_closed());
    session.send_frames(ScriptFrame::Silence, CallerFrame::ON_HOLD, 30_000);
    assert!(session.host.call.is_line_closed());
}

#[test]
fn stopped_stream_is_a_hang_up_after_a_takeover_unless_another_followed() {
    for (has_new_owner, expected) in [
        (false, CloseReason::CallerHungUp),
        (true, CloseReason::Lost),
    ] {
        let mut host = Session::start_after_greeting().host;
        host.call.handle_stream_stop(&mut host.context);
        if has_new_owner {
            host.append_media_record(kiln_protocol::record::record::Kind::OwnerChanged(
                Default::default(),
            ));
        }
        host.run_until(host.context.now + std::time::Duration::from_secs(3));
        host.take_over(false, true);
        host.run_until(host.context.now + std::time::Duration::from_secs(60));
        assert_eq!(host.close_reason, Some(expected));
    }
}
