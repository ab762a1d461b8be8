//! When the agent answers, and what speculation may change.

use std::time::Duration;

use kiln_call::policy::Preset;
use kiln_call::{Settings, SpeculationMode, SynthesisMode};
use kiln_check::WordKind;
use kiln_protocol::node::Stage;
use kiln_protocol::worker::response;

use crate::host::Delivery;
use crate::session::{POLICY_NUMBER, Session, assert_contains};

#[test]
fn claim_runs_from_greeting_to_payout() {
    let mut session = Session::start_at_approval();
    session.wait_for_words("reference");
    assert_eq!(session.finish_call(), 1);
}

#[test]
fn certain_end_of_turn_is_answered_within_500_ms() {
    let mut session = Session::start_with_open_claim();
    session.say_sentence("the floor is ruined");
    let latency_ms = session.wait_for_agent();
    assert!((300..500).contains(&latency_ms), "{latency_ms}");
    session.finish_call();
}

#[test]
fn wait_grows_as_the_score_falls() {
    let latencies_ms = [0.99, 0.6, 0.1, 0.005].map(|score| {
        let mut session = Session::start_with_open_claim();
        session.say_words("the floor is ruined", score, WordKind::Speech);
        session.wait_for_agent()
    });
    assert!(
        latencies_ms.is_sorted_by(|shorter, longer| shorter + 200 < *longer),
        "{latencies_ms:?}"
    );
}

#[test]
fn agent_waits_four_seconds_after_a_function_word_or_inside_a_number() {
    let cases = [
        ("it came through the", WordKind::Speech),
        ("the floor is ruined and/end", WordKind::Speech),
        ("one", WordKind::InsideNumber),
        ("my number is four", WordKind::InsideNumber),
        ("um", WordKind::Speech),
        ("my number is four one", WordKind::InsideNumber),
        (
            "four one five two six three seven eight/late",
            WordKind::InsideNumber,
        ),
    ];
    for preset in [Preset::Fast, Preset::Balanced] {
        for (text, kind) in cases {
            let mut session = Session::start_with_open_claim();
            session.host.context.settings.turn.preset = preset;
            session.say_words(text, 0.999, kind);
            let latency_ms = session.wait_for_agent();
            assert!((4_700..4_900).contains(&latency_ms), "{text}: {latency_ms}");
            session.finish_call();
        }
    }
}

#[test]
fn low_score_aborts_the_speculative_attempt() {
    let mut session = Session::start_with_open_claim();
    let count_aborts = |session: &Session| {
        let worker = &session.host.stages.workers[Stage::Reasoning as usize];
        worker.report_load().total_aborts
    };
    let abort_count = count_aborts(&session);
    session.say_words("the floor is ruined", 0.002, WordKind::Speech);
    session.send_silence(400);
    assert_eq!(count_aborts(&session), abort_count + 1);
    assert_contains(&session.listen_to_reply(), "Anything else?");
    session.finish_call();
}

#[test]
fn late_score_keeps_the_attempt_but_no_reply_rests_on_an_assumed_score() {
    for (delay_ms, score, expected_ms) in [
        (200, 0.98, 420..500),
        (200, 0.002, 4_600..4_900),
        (9_000, 0.98, 1_700..2_300),
    ] {
        let mut session = Session::start_with_open_claim();
        let is_score = |response: &_| matches!(response, response::Kind::Score(_));
        session.inject_fault(is_score, 1, Delivery::Delay(delay_ms));
        session.say_words("the floor is ruined", score, WordKind::Speech);
        let latency_ms = session.wait_for_agent();
        assert!(expected_ms.contains(&latency_ms), "{latency_ms}");
        assert_eq!(session.host.context.metrics.speculation_misses, 0);
    }
}

#[test]
fn complete_number_is_answered_despite_a_low_score() {
    let mut session = Session::start_after_greeting();
    session.say_words(POLICY_NUMBER, 0.1, WordKind::Speech);
    assert!(session.wait_for_agent() < 700);
}

#[test]
fn caller_with_long_pauses_gets_a_longer_wait() {
    let mut session = Session::start_with_open_claim();
    for _ in 0..8 {
        session.say_words("and the", 0.002, WordKind::Speech);
        session.send_silence(1_400);
    }
    session.say_words("floor is ruined", 0.8, WordKind::Speech);
    assert!(session.wait_for_agent() > 1_000);
}

#[test]
fn every_mode_gives_the_reply_of_the_final_transcript() {
    let expected = Session::start_with_open_claim().take_turn("the floor is ruined");
    for speculation in [
        SpeculationMode::Off,
        SpeculationMode::AtPauses,
        SpeculationMode::EveryPartial,
    ] {
        for synthesis in [
            SynthesisMode::AfterCommit,
            SynthesisMode::FirstClause,
            SynthesisMode::WholeReply,
        ] {
            let mut session = Session::start_with_open_claim();
            session.host.context.settings = Settings {
                speculation,
                synthesis,
                ..Default::default()
            };
            assert_eq!(session.take_turn("the floor is ruined/goodbye"), expected);
            assert_eq!(
                session.host.context.metrics.speculation_misses > 0,
                speculation != SpeculationMode::Off
            );
            session.finish_call();
        }
    }
}

#[test]
fn load_hint_stops_speculation() {
    let mut session = Session::start_with_open_claim();
    session.host.context.load.min_speculation_confidence = 1.1;
    session.host.context.load.is_tts_saturated = true;
    assert_contains(
        &session.take_turn("the floor is ruined/goodbye"),
        "Anything else?",
    );
    assert_eq!(session.host.context.metrics.speculation_misses, 0);
}

#[test]
fn audio_and_tool_request_wait_for_the_commit_record() {
    let mut session = Session::start_after_greeting();
    session.host.sync_delay = Duration::from_millis(1_000);
    session.say_sentence(POLICY_NUMBER);
    let frame_count = session.host.played_frames.len();
    session.wait_until(|session| !session.list_turns().is_empty());
    session.send_silence(960);
    assert_eq!(
        (
            session.host.played_frames.len(),
            session.host.stages.ledger.len()
        ),
        (frame_count, 0)
    );
    assert!(session.wait_for_agent() < 60);
    assert_eq!(session.host.stages.ledger.len(), 1);
    session.finish_call();
}

#[test]
fn words_around_the_start_of_the_reply_form_one_transcript() {
    for pause_ms in (20..1_400).step_by(20) {
        let mut session = Session::start_with_open_claim();
        session.say_sentence("the floor is ruined");
        session.send_silence(pause_ms);
        let resumed_at = session.get_time();
        session.say_sentence("so is the fridge");
        let last_frame_at = session.host.played_frames.last().unwrap().time;
        assert!(
            last_frame_at - resumed_at < Duration::from_millis(40),
            "pause {pause_ms}"
        );
        assert!(session.wait_for_agent() < 700, "pause {pause_ms}");
        session.send_silence(400);
        assert_eq!(
            session.get_last_turn().input.transcript,
            "the floor is ruined so is the fridge"
        );
        session.finish_call();
    }
}

#[test]
fn setting_out_of_range_is_named() {
    Settings::default().validate().unwrap();
    let error = Settings {
        action_hold_ms: 0,
        ..Default::default()
    }
    .validate()
    .unwrap_err();
    assert_eq!(
        error.to_string(),
        "action_hold_ms is 0, expected 1000 to 60000"
    );
}

/// Until the caller continues, such a pause equals the end of a turn, which needs a reply in 700 ms.
#[test]
#[should_panic(expected = "the agent started in a pause of the caller's turn")]
fn known_issue_pause_after_a_complete_clause_is_not_interrupted() {
    let mut session = Session::start_with_open_claim();
    let played_count = session.host.played_frames.len();
    session.say_sentence("the water came through the ceiling");
    session.send_silence(1_200);
    session.say_sentence("and ruined the carpet");
    assert!(
        session.host.played_frames.len() == played_count,
        "the agent started in a pause of the caller's turn"
    );
}

#[test]
fn held_yes_needs_no_second_request_unless_its_controller_changes() {
    for (has_takeover, expected_count) in [(false, 0), (true, 1)] {
        let mut session = Session::start_after_greeting();
        session.take_turn(crate::session::POLICY_NUMBER);
        session.say_confirmed_turn("my kitchen flooded");
        session.wait_for_agent();
        let count_requests = |session: &Session| {
            session.host.request_counts[kiln_protocol::node::Stage::Reasoning as usize]
        };
        let (request_count, entry_count) =
            (count_requests(&session), session.host.stages.ledger.len());
        if has_takeover {
            session.host.take_over(true, false);
        }
        let held_ms = session.wait_until(|session| session.host.stages.ledger.len() > entry_count);
        assert!(held_ms >= 1_700, "held for {held_ms} ms");
        assert_eq!(count_requests(&session) - request_count, expected_count);
        session.wait_for_words("else?");
        assert!(
            session
                .list_turns()
                .iter()
                .all(|step| step.plan.next_step.is_none())
        );
        session.finish_call();
    }
}

#[test]
fn yes_that_is_qualified_after_a_pause_has_no_consequence() {
    let requests = [
        (
            Session::start_after_greeting as fn() -> Session,
            "my kitchen flooded",
            "open_claim",
        ),
        (
            Session::start_with_open_claim,
            "my mobile is zero seven seven zero zero nine zero zero one two three",
            "contact_number",
        ),
    ];
    for (start_session, request, marker) in requests {
        for pause_ms in (400..=2_000).step_by(200) {
            for (words, expected) in [
                ("at my mother's house", false),
                ("thank you", true),
                ("", true),
            ] {
                let mut session = start_session();
                if marker == "open_claim" {
                    session.take_turn(crate::session::POLICY_NUMBER);
                }
                session.say_confirmed_turn(request);
                session.send_silence(pause_ms);
                if !words.is_empty() {
                    session.say_sentence(words);
                }
                // She hangs up at once, or after the reply.
                if pause_ms % 400 == 0 {
                    session.wait_for_words(if expected { "else?" } else { "right?" });
                }
                session.finish_call();
                let has_request = session.host.stages.ledger.iter().any(|entry| {
                    entry.request.operation.tool_name() == marker
                        || entry.request.body.contains(marker)
                });
                assert_eq!(
                    has_request, expected,
                    "{marker}: {words:?} after {pause_ms} ms"
                );
            }
        }
    }
}

/// Until the caller continues, her audio equals that of a plain yes.
#[test]
#[should_panic(expected = "a qualified yes opened a claim")]
fn known_issue_yes_that_is_qualified_after_its_announcement_has_no_consequence() {
    let mut session = Session::start_after_greeting();
    session.take_turn(crate::session::POLICY_NUMBER);
    session.say_confirmed_turn("my kitchen flooded");
    session.send_silence(3_000);
    session.say_sentence("at my mother's house");
    session.finish_call();
    let mut ledger = session.host.stages.ledger.iter();
    assert!(
        !ledger.any(|entry| entry.request.operation.tool_name() == "open_claim"),
        "a qualified yes opened a claim"
    );
}

/// A lost "the" and lost silence are the same frames.
#[test]
#[should_panic(expected = "the agent started in a protected pause")]
fn known_issue_pause_after_a_lost_function_word_is_not_interrupted() {
    let mut session = Session::start_with_open_claim();
    session.say_sentence("the water came through the ceiling");
    session.before_frame = Box::new(|_| kiln_protocol::frame::CallerFrame::LOST);
    session.send_word_part("the", 0..18);
    session.before_frame = Box::new(|_| 0);
    assert!(
        session.wait_for_agent() >= 4_000,
        "the agent started in a protected pause"
    );
}

/// Until its transcript arrives, each noise may be the next digit.
#[test]
#[should_panic(expected = "over 5 s of dead air")]
fn known_issue_noise_does_not_prolong_the_wait_inside_a_number() {
    let mut session = Session::start_after_greeting();
    session.say_sentence("four one five two");
    let start = session.get_time();
    session.send_silence(4_600);
    session.send_noise();
    session.wait_for_agent();
    assert!(
        (session.get_time() - start).as_millis() < 5_000,
        "over 5 s of dead air"
    );
}
