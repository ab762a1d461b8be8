//! Loss, stalls, hold, new legs and the keypad.

use std::time::Duration;

use kiln_call::PromptKind;
use kiln_check::WordKind;
use kiln_models::script::ScriptFrame::Silence;
use kiln_protocol::dialogue::{ActionStatus, Trigger};
use kiln_protocol::frame::{CallerFrame, SILENCE};
use kiln_protocol::record::{LegStarted, record::Kind};

use crate::host::stages::get_prompt_text;
use crate::session::{POLICY_NUMBER, Session, assert_contains};
use crate::worker_faults::remove_speech_verdicts;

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
                // The four words end at frame 68.
                lost_count >= 10 && first_lost <= 68,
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
        (0, 300..500),
        (
            CallerFrame::SUPPRESSED | CallerFrame::CONFIRMS_SILENCE,
            300..500,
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
    // A frame that is on its way at the first of these still plays.
    session.send_frames(Silence, CallerFrame::ON_HOLD, 40);
    let frame_count = session.host.played_frames.len();
    session.send_frames(Silence, CallerFrame::ON_HOLD, 120_000);
    assert_eq!(session.host.played_frames.len(), frame_count);
    session.listen_to_reply();
    assert_eq!(session.get_heard_text(start), expected);
    session.finish_call();
}

#[test]
fn new_leg_inside_a_turn_marks_it_as_a_fragment() {
    let mut session = Session::start_with_open_claim();
    session.say_words("the floor is ruined", 0.98, WordKind::Speech);
    session.host.replace_gateway();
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
                host.replace_gateway();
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
    session.host.replace_gateway();
    assert!((1_100..1_400).contains(&session.wait_for_agent()));
    session.finish_call();
}

#[test]
fn observed_time_between_two_legs_counts_toward_a_long_wait() {
    // With `idle_ms`, a new controller learns of that much time from the replicas.
    for (observed_ms, idle_ms, gap_ms, expected_ms) in [
        (1_500, None, 1_500, 2_500),
        (0, None, 9_000, 4_000),
        (3_000, None, 3_000, 2_000),
        (1_500, Some(1_000), 1_500, 3_000),
    ] {
        let mut session = Session::start_after_greeting();
        session.say_words("four one five", 0.1, WordKind::InsideNumber);
        session.skip_time(observed_ms);
        let host = &mut session.host;
        if let Some(idle_ms) = idle_ms {
            host.idle_duration = std::time::Duration::from_millis(idle_ms);
            host.take_over(true, false);
        }
        host.append_media_record(Kind::LegStarted(LegStarted {
            gap_ms,
            ..Default::default()
        }));
        host.call
            .resume_playout(Default::default(), true, &mut host.context);
        let latency_ms = session.wait_for_agent();
        assert!(
            (expected_ms..expected_ms + 300).contains(&latency_ms),
            "{latency_ms}"
        );
    }
}

#[test]
fn rest_of_a_word_between_two_legs_does_not_count_toward_a_protected_pause() {
    let mut session = Session::start_after_greeting();
    session.say_words("four one five", 0.002, WordKind::Speech);
    session.send_word_part("two", 0..10);
    session.skip_time(1_000);
    let host = &mut session.host;
    host.append_media_record(Kind::LegStarted(LegStarted {
        gap_ms: 1_000,
        ..Default::default()
    }));
    host.call
        .resume_playout(Default::default(), true, &mut host.context);
    // The word has 18 frames, so it ends 160 ms into the gap.
    let pause_ms = 1_000 - 160 + session.wait_for_agent();
    assert!((4_000..4_300).contains(&pause_ms), "{pause_ms}");
}

#[test]
fn new_leg_ends_a_doubtful_wait_that_is_nearly_over() {
    let mut session = Session::start_with_open_claim();
    session.say_words("the floor is ruined", 0.02, WordKind::Speech);
    session.send_silence(2_100);
    session.host.replace_gateway();
    assert!((220..280).contains(&session.wait_for_agent()));
    session.wait_for_words("line broke up");
    session.finish_call();
}

#[test]
fn gap_over_the_end_of_the_last_word_keeps_only_a_protected_wait() {
    for word in ["two", "the", "floor"] {
        for frame_count in 1..=18 {
            for is_new_leg in [false, true] {
                let mut session = Session::start_after_greeting();
                session.say_words("four one five", 0.002, WordKind::Speech);
                session.send_word_part(word, 0..frame_count);
                if is_new_leg {
                    session.host.replace_gateway();
                } else {
                    session.send_frames(Silence, CallerFrame::LOST, 400);
                }
                // With under half its frames, a word is unrecognized and may be a digit.
                let is_protected = word != "floor" || frame_count < 9;
                let expected_ms = match (is_protected, frame_count) {
                    (true, 18) => 4_000..4_300,
                    (true, _) => 4_100..4_500,
                    (false, _) => 2_300..2_600,
                };
                let latency_ms = session.wait_for_agent();
                assert!(
                    expected_ms.contains(&latency_ms),
                    "{frame_count} frames of {word}: {latency_ms}"
                );
                assert_contains(&session.listen_to_reply(), "line broke up");
                assert!(session.host.stages.ledger.is_empty());
            }
        }
    }
}

#[test]
#[should_panic(expected = "the agent started in a protected pause")]
fn known_issue_pause_after_a_digit_that_a_gap_hid_is_not_interrupted() {
    let mut session = Session::start_after_greeting();
    // The line loses the first three digits of the policy number.
    session.send_frames(Silence, CallerFrame::LOST, 1_100);
    let latency_ms = session.wait_for_agent();
    assert!(
        latency_ms >= 4_000,
        "the agent started in a protected pause, after {latency_ms} ms"
    );
}

#[test]
fn number_with_a_gap_gets_the_long_wait() {
    for remainder in [
        "two six three seven eight nine zero",
        "six three seven eight nine zero",
    ] {
        let mut session = Session::start_after_greeting();
        session.say_words("four one five", 0.002, WordKind::InsideNumber);
        session.host.replace_gateway();
        session.say_sentence(remainder);
        let latency_ms = session.wait_for_agent();
        assert!(
            (4_000..4_300).contains(&latency_ms),
            "{remainder}: {latency_ms}"
        );
        assert_contains(&session.listen_to_reply(), "line broke up");
        assert!(session.host.stages.ledger.is_empty());
        session.finish_call();
    }
}

#[test]
fn words_that_continue_a_turn_with_a_gap_are_also_a_fragment() {
    let mut session = Session::start_after_greeting();
    session.take_turn(POLICY_NUMBER);
    let request_count = session.host.stages.ledger.len();
    session.say_sentence("plaster fell");
    session.host.replace_gateway();
    session.wait_for_agent();
    assert_contains(&session.take_turn("off the wall"), "line broke up");
    assert_eq!(session.host.stages.ledger.len(), request_count);
    session.finish_call();
}

/// Sends what a gateway logs for `duration_ms` without packets, which then arrive late.
fn stall_carrier(session: &mut Session, duration_ms: u32) {
    session.send_frames(Silence, CallerFrame::SUPPRESSED, duration_ms);
    let mut flags = CallerFrame::REVEALS_LOSS;
    session.before_frame = Box::new(move |_| std::mem::take(&mut flags));
}

#[test]
fn delayed_packets_do_not_count_twice_toward_a_wait() {
    let mut session = Session::start_after_greeting();
    session.say_words("four one five", 0.002, WordKind::InsideNumber);
    let (word_end, played_count) = (session.get_time(), session.host.played_frames.len());
    session.send_silence(300);
    stall_carrier(&mut session, 1_500);
    let (host, mut flags) = (&mut session.host, CallerFrame::REVEALS_LOSS);
    let mut intervals_ms = std::iter::repeat_n(0, 75);
    while host.played_frames.len() == played_count {
        let time = host.context.now + Duration::from_millis(intervals_ms.next().unwrap_or(20));
        host.submit_frame(time, SILENCE, std::mem::take(&mut flags), 0);
        host.run_until(time);
    }
    let latency_ms = (session.get_time() - word_end).as_millis();
    assert!((4_000..5_000).contains(&latency_ms), "{latency_ms}");
}

#[test]
fn word_that_a_long_stall_splits_is_committed_once_and_keeps_its_wait() {
    for split_position in 1..18 {
        let mut session = Session::start_with_open_claim();
        session.say_words("it ruined", 0.002, WordKind::Speech);
        session.send_word_part("the", 0..split_position);
        stall_carrier(&mut session, 2_040);
        session.send_word_part("the", split_position..18);
        assert!(
            session.wait_for_agent() >= 4_000,
            "position {split_position}"
        );
        let transcript = &session.get_last_turn().input.transcript;
        assert_eq!(transcript.matches("the").count(), 1, "{transcript}");
    }
}

#[test]
fn new_leg_during_silence_asks_again() {
    let mut session = Session::start_with_open_claim();
    session.host.replace_gateway();
    assert!(session.wait_for_agent() < 1_000);
    assert_eq!(
        session.listen_to_reply(),
        get_prompt_text(PromptKind::SayAgain)
    );
    session.take_confirmed_turn("i would like the payout");
    session.host.replace_gateway();
    // The failed gateway may not have delivered the offer.
    assert_contains(&session.take_turn("yes"), "offer is");
    session.approve_payout();
    session.wait_for_words("reference");
    assert_eq!(session.finish_call(), 1);
}

#[test]
fn new_leg_repeats_the_words_that_may_not_have_left_the_failed_gateway() {
    let mut session = Session::start_before_offer();
    session.wait_for_words("pounds");
    session.host.replace_gateway();
    assert_contains(&session.listen_to_reply(), "00 pounds. Do you approve?");
    session.finish_call();
}

#[test]
fn noisy_line_gets_the_still_there_prompt_before_the_goodbye() {
    use PromptKind::{SayAgain, StillThere};
    let mut session = Session::start_after_greeting();
    remove_speech_verdicts(&mut session);
    for expected in [SayAgain, StillThere, SayAgain] {
        session.send_noise();
        assert_eq!(session.listen_to_reply(), get_prompt_text(expected));
    }
}

#[test]
fn new_leg_in_the_hold_needs_a_new_approval() {
    let mut session = Session::start_at_approval();
    session.send_silence(2_000);
    session.host.replace_gateway();
    session.wait_for_words("Do you approve?");
    session.finish_call();
    assert_eq!(session.list_payout_statuses(), [ActionStatus::Parked]);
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

#[test]
fn key_press_follows_the_speech_that_awaits_its_final_transcript() {
    for pause_ms in (0..400).step_by(20) {
        let mut session = Session::start_after_greeting();
        session.say_sentence("four eight");
        session.send_silence(pause_ms);
        session.send_frame(Silence, 0, b'9');
        session.take_turn("two");
        let turn = session.get_last_turn();
        let words: Vec<_> = turn.words.iter().map(|word| word.text.as_str()).collect();
        assert_eq!(words, ["four", "eight", "9", "two"]);
        assert_eq!(turn.input.transcript, words.join(" "));
        session.finish_call();
    }
}

#[test]
fn filler_that_is_due_follows_a_new_leg_at_once() {
    let mut session = Session::start_at_approval();
    session.listen_to_reply();
    session.send_silence(1_100);
    session.host.replace_gateway();
    assert!(session.wait_for_agent() < 60);
    session.finish_call();
}

#[test]
fn typed_number_is_void_only_if_a_gap_changed_its_length() {
    for (keys, has_gap) in [
        ("4152637890", false),
        ("415263789", true),
        ("4154152637890", true),
    ] {
        let mut session = Session::start_after_greeting();
        for key in keys.bytes() {
            session.send_frames(Silence, CallerFrame::LOST, 300);
            session.send_frame(Silence, 0, key);
        }
        session.listen_to_reply();
        assert_eq!(session.get_last_turn().input.has_gap, has_gap, "{keys}");
        session.finish_call();
    }
}

#[test]
fn turn_with_a_gap_is_used_only_if_the_gap_is_short_and_a_lost_word_is_harmless() {
    for (text, gap_ms, expected) in [
        ("what is the status", 580, "has been accepted"),
        ("what is the status", 600, "say that again?"),
        ("the plumber came at noon", 300, "adding what I heard"),
        ("my bank account is now", 300, "say that again?"),
        ("that is all goodbye", 300, "say that again?"),
    ] {
        let mut session = Session::start_with_open_claim();
        session.say_sentence(text);
        session.send_frames(Silence, CallerFrame::LOST, gap_ms);
        assert_contains(&session.listen_to_reply(), expected);
        let input = &session.get_last_turn().input;
        assert_eq!((input.has_gap, input.is_gap_short()), (true, gap_ms < 600));
        session.finish_call();
    }
}

#[test]
fn log_that_outruns_the_clock_does_not_shorten_a_protected_pause() {
    // The frames gain on the clock slowly, and in the second also by 128 ms before the final transcript.
    let schedules: [fn(u64) -> u64; 2] = [
        |index| 16 * index + 4 * index.min(20),
        |index| 16 * index.saturating_sub(8).max(1),
    ];
    for get_arrival_ms in schedules {
        let mut session = Session::start_with_open_claim();
        session.say_sentence("it ruined the");
        let (start, host) = (session.get_time(), &mut session.host);
        let played_count = host.played_frames.len();
        for index in 1..300 {
            let time = start + std::time::Duration::from_millis(get_arrival_ms(index));
            host.submit_frame(time, SILENCE, 0, 0);
            host.run_until(time);
        }
        let pause_ms = (host.played_frames[played_count].time - start).as_millis();
        assert!((4_000..4_200).contains(&pause_ms), "{pause_ms}");
    }
}

#[test]
fn caller_is_prompted_soon_after_an_outage_that_began_in_the_last_word() {
    for outage_ms in (1_400..1_800).step_by(20) {
        let mut session = Session::open();
        session.wait_for_words("policy");
        session.send_silence(320);
        session.host.is_uplink_stalled = true;
        session.send_frames(Silence, CallerFrame::LOST, outage_ms);
        session.host.is_uplink_stalled = false;
        session.send_silence(300);
        assert!(session.wait_for_agent() < 1_000, "{outage_ms} ms");
    }
}
