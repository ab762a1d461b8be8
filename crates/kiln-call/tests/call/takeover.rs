//! A new owner continues from the log.

use std::time::Duration;

use kiln_protocol::dialogue::ActionStatus::{Parked, Succeeded};
use kiln_protocol::record::{CloseReason, SegmentStarted, record::Kind};

use crate::session::{Session, assert_contains};

/// Crashes the owner `delay` from now, which may fall between two frames.
fn schedule_crash(session: &mut Session, delay: Duration, keeps_unsynced: bool) {
    let mut crash_at = Some(session.get_time() + delay);
    session.before_frame = Box::new(move |host| {
        if let Some(time) =
            crash_at.take_if(|time| *time < host.context.now + kiln_protocol::FRAME_DURATION)
        {
            host.run_until(time);
            host.take_over(keeps_unsynced, false);
        }
        0
    });
}

/// Runs `play_script` with a crash just before, during and after the sync of each record that it
/// causes, and every 200 ms in between.
fn sweep_crashes(start_session: fn() -> Session, play_script: impl Fn(&mut Session)) {
    let mut control = start_session();
    let (start, record_count) = (control.get_time(), control.host.records.len());
    play_script(&mut control);
    let length_ms =
        control.host.frames.last().unwrap().client_clock_us / 1000 - start.as_micros() / 1000;
    let sync_times_ms = control.host.records[record_count..]
        .iter()
        .map(|(time, _)| (*time - start).as_millis() as u64);
    let crash_times_ms = sync_times_ms.flat_map(|time_ms| [time_ms - 11, time_ms - 5, time_ms + 1]);
    for delay_ms in crash_times_ms
        .chain((0..length_ms).step_by(200))
        .filter(|delay_ms| *delay_ms < length_ms)
    {
        for keeps_unsynced in [false, true] {
            println!("crash at {delay_ms} ms, keeps_unsynced = {keeps_unsynced}");
            let mut session = start_session();
            schedule_crash(
                &mut session,
                Duration::from_millis(delay_ms),
                keeps_unsynced,
            );
            play_script(&mut session);
            assert_eq!(session.host.call.get_epoch().term, 2);
        }
    }
}

#[test]
fn crash_at_every_step_of_a_payout_pays_exactly_once() {
    sweep_crashes(Session::start_after_offer, |session| {
        session.approve_payout();
        session.wait_for_words("reference");
        assert_eq!(session.finish_call(), 1);
        assert_eq!(session.list_payout_statuses(), [Succeeded]);
    });
}

#[test]
fn crash_at_every_step_of_a_withdrawal_pays_nothing() {
    sweep_crashes(Session::start_at_approval, |session| {
        session.send_silence(2_900);
        session.withdraw_approval();
        session.wait_for_words("not been paid");
        assert_eq!(session.finish_call(), 0);
    });
}

#[test]
fn crash_inside_a_word_or_a_reply_loses_and_repeats_no_word() {
    let expected = Session::start_with_open_claim().take_turn("the floor is ruined");
    sweep_crashes(Session::start_with_open_claim, |session| {
        assert_eq!(session.take_turn("the floor is ruined"), expected);
        assert_eq!(session.list_turns().len(), 4);
        assert_eq!(
            session.get_last_turn().input.transcript,
            "the floor is ruined"
        );
        session.finish_call();
    });
}

#[test]
fn interrupted_reply_is_overdue_and_gets_a_filler_at_once_only_if_tts_has_a_backlog() {
    for (has_tts_backlog, is_new_controller) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut session = Session::start_with_open_claim();
        session.say_sentence("the floor is ruined");
        session.wait_for_agent();
        session.send_silence(1_400);
        let (interrupted_at, host) = (session.get_time(), &mut session.host);
        host.context.load.has_tts_backlog = has_tts_backlog;
        host.clause_due_times.clear();
        match is_new_controller {
            true => host.take_over(true, false),
            false => (host.call).resume_playout(Default::default(), true, &mut host.context),
        }
        session.send_silence(100);
        assert_eq!(
            session.host.context.metrics.fillers,
            u64::from(has_tts_backlog)
        );
        assert!(session.host.clause_due_times[0] < interrupted_at);
        session.wait_for_words("else?");
        session.finish_call();
    }
}

#[test]
fn crash_after_a_hang_up_in_the_hold_pays_nothing() {
    for (pause_ms, has_objection) in [(0, false), (0, true), (1_000, false), (1_000, true)] {
        for delay_ms in (0..600).step_by(15) {
            let mut session = Session::start_at_approval();
            session.send_silence(pause_ms);
            if has_objection {
                session.withdraw_approval();
            }
            let host = &mut session.host;
            host.call
                .handle_close(CloseReason::CallerHungUp, &mut host.context);
            host.run_until(host.context.now + Duration::from_millis(delay_ms));
            host.take_over(true, true);
            assert_eq!(
                session.finish_call(),
                0,
                "pause {pause_ms}, crash at {delay_ms}"
            );
            if !has_objection {
                assert_eq!(session.list_payout_statuses(), [Parked]);
            }
        }
    }
}

#[test]
fn greeting_is_repeated_only_if_it_was_cut_short() {
    let mut session = Session::open();
    schedule_crash(&mut session, Duration::from_secs(1), true);
    assert_contains(&session.listen_to_reply(), "policy number?");
    schedule_crash(&mut session, Duration::ZERO, true);
    assert_contains(&session.listen_to_reply(), "still there?");
    session.finish_call();
}

#[test]
fn greeting_ends_although_takeovers_keep_interrupting_it() {
    let mut session = Session::open();
    let start = session.get_time();
    for _ in 0..8 {
        session.send_silence(1_500);
        session.host.take_over(true, false);
    }
    let text = session.get_heard_text(start);
    assert_eq!(text.matches("Kinross").count(), 2, "{text}");
    for word in ["automated", "recorded.", "policy", "number?"] {
        assert_contains(&text, word);
    }
    session.finish_call();
}

#[test]
fn orphan_parks_a_held_payout_and_completes_a_released_one() {
    for (delay_ms, expected) in [(2_000, Parked), (4_600, Succeeded)] {
        let mut session = Session::start_at_approval();
        session.send_silence(delay_ms);
        session.host.take_over(true, true);
        session
            .host
            .run_until(session.get_time() + Duration::from_secs(10));
        assert_eq!(session.host.close_reason, None);
        session
            .host
            .run_until(session.get_time() + Duration::from_secs(50));
        assert_eq!(session.host.close_reason, Some(CloseReason::Lost));
        assert_eq!(session.list_payout_statuses(), [expected]);
        session.finish_call();
    }
}

#[test]
fn action_is_not_sent_again_after_its_key_may_have_expired() {
    let mut session = Session::start_at_approval();
    session.wait_until(Session::is_payout_released);
    session.send_silence(200);
    session.host.context.settings.idempotency_window_ms = 1_000;
    let request_count = session.host.stages.ledger.len();
    session.host.take_over(true, true);
    session.host.run_until(session.get_time());
    assert_eq!(
        (
            session.list_payout_statuses(),
            session.host.stages.ledger.len()
        ),
        (vec![Parked], request_count)
    );
}

#[test]
fn interrupted_request_to_repeat_is_played_again() {
    let mut session = Session::start_with_open_claim();
    session.host.replace_gateway();
    session.wait_for_words("Sorry,");
    session.host.take_over(true, false);
    assert_contains(&session.listen_to_reply(), "say that again?");
}

#[test]
fn request_to_repeat_is_not_played_again_once_the_caller_answers() {
    let mut session = Session::start_with_open_claim();
    session.host.replace_gateway();
    session.wait_for_words("Sorry,");
    schedule_crash(&mut session, Duration::from_millis(900), true);
    session.say_sentence("i would like the payout");
    let reply = session.listen_to_reply();
    assert!(!reply.contains("I missed that"), "{reply}");
}

#[test]
fn greeting_that_the_caller_interrupted_is_not_played_by_a_new_gateway() {
    let mut session = Session::open();
    session.send_silence(500);
    session.say_words("four one five", 0.002, kiln_check::WordKind::InsideNumber);
    let host = &mut session.host;
    host.call
        .resume_playout(Default::default(), true, &mut host.context);
    let reply = session.take_turn("two six three seven eight nine zero");
    assert!(!reply.contains("Hello"), "{reply}");
}

#[test]
fn repeated_takeovers_do_not_keep_a_request_to_repeat_ahead_of_a_reply() {
    let mut session = Session::start_after_greeting();
    session.say_sentence(crate::session::POLICY_NUMBER);
    session.wait_for_words("One");
    // The log of an owner that began the request before the reply.
    let prompt = (session.host.context.prompts).get_prompt(kiln_call::PromptKind::SayAgain);
    let segment = SegmentStarted {
        epoch: session.host.call.get_epoch(),
        text: prompt.text.clone(),
        word_frame_counts: prompt.word_frame_counts.clone(),
        is_fixed_prompt: true,
        ..Default::default()
    };
    (session.host).append_media_record(Kind::SegmentStarted(segment));
    let start = session.get_time();
    session.send_silence(20);
    for _ in 0..16 {
        session.host.take_over(true, false);
        session.send_silence(1_500);
    }
    assert_contains(&session.get_heard_text(start), "happened?");
}

#[test]
fn greeting_waits_until_the_new_owner_has_the_prompts() {
    for has_spoken in [false, true] {
        let mut session = Session::open();
        session.wait_for_words("Kinross");
        let prompts = std::mem::take(&mut session.host.context.prompts);
        session.host.take_over(true, false);
        if has_spoken {
            session.take_turn("hello");
        }
        session.send_silence(1_000);
        session.host.context.prompts = prompts;
        let start = session.get_time();
        session.send_silence(1_500);
        assert_eq!(
            session.get_heard_text(start).starts_with("Kinross Mutual"),
            !has_spoken
        );
    }
}

/// A clause plays before the record of its words' frames is durable.
#[test]
#[should_panic(expected = "heard words were played again")]
fn known_issue_words_that_played_in_a_log_outage_are_not_repeated() {
    let mut session = Session::start_with_open_claim();
    let start = session.get_time();
    session.say_sentence("are you a robot");
    session.wait_for_words("I am an");
    session.host.sync_delay = Duration::from_secs(60);
    session.wait_for_words("of Kinross");
    session.host.sync_delay = Duration::from_millis(10);
    session.host.take_over(false, false);
    session.wait_for_words("else?");
    let text = session.get_heard_text(start);
    assert_eq!(
        text.matches("of Kinross").count(),
        1,
        "heard words were played again"
    );
}
