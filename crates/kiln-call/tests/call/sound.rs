//! Steady noise, background sound and echo.

use kiln_audio::g711::{decode_ulaw, encode_ulaw};
use kiln_models::script::{ScriptEncoder, ScriptFrame};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::host::Host;
use crate::session::{POLICY_NUMBER, Session, assert_contains};
use crate::worker_faults::get_last_utterance;

/// Fills the caller's silence with white noise. `get_dbfs` gives its level for each frame.
fn add_noise(session: &mut Session, get_dbfs: impl Fn(&Host) -> f32 + 'static) {
    let mut rng = SmallRng::seed_from_u64(1);
    session.generate_background = Some(Box::new(move |host| {
        let amplitude = 32_768.0 * 3_f32.sqrt() * 10_f32.powf(get_dbfs(host) / 20.0);
        std::array::from_fn(|_| encode_ulaw(rng.random_range(-amplitude..amplitude) as i16))
    }));
}

fn add_echo(session: &mut Session, loss_db: f32, delay_ms: u128) {
    let mut encoder = ScriptEncoder::new(1);
    session.generate_background = Some(Box::new(move |host| {
        let mut frames = host.played_frames.iter().rev().take(60);
        match frames.find(|frame| {
            (delay_ms..delay_ms + 20).contains(&(host.context.now - frame.time).as_millis())
        }) {
            Some(frame) => (encoder.encode_frame(&ScriptFrame::Agent(frame.word))).map(|code| {
                encode_ulaw((f32::from(decode_ulaw(code)) * 10_f32.powf(-loss_db / 20.0)) as i16)
            }),
            None => encoder.encode_frame(&ScriptFrame::Silence),
        }
    }));
}

/// Counts the breaks in the agent's audio from its frame `first_index` on.
fn count_breaks(session: &Session, first_index: usize) -> usize {
    let pairs = session.host.played_frames[first_index..].windows(2);
    pairs
        .filter(|pair| {
            pair[1].word.frame_index > 0 && (pair[1].time - pair[0].time).as_millis() > 60
        })
        .count()
}

#[track_caller]
fn confirm_statement(session: &mut Session) {
    session.wait_for_words("right?");
    session.send_silence(700);
    session.say_sentence("yes");
}

#[track_caller]
fn assert_conversation_is_unbroken(mut session: Session) {
    assert!(session.wait_for_agent() < 100);
    session.listen_to_reply();
    session.say_sentence(POLICY_NUMBER);
    assert!(session.wait_for_agent() < 600);
    session.wait_for_words("happened?");
    session.send_silence(1_000);
    session.host.take_over(true, false);
    session.say_sentence("my kitchen flooded last night");
    assert!(session.wait_for_agent() < 700);
    confirm_statement(&mut session);
    session.wait_for_words("else?");
    assert_eq!(count_breaks(&session, 0), 0);
    session.finish_call();
}

#[test]
fn steady_noise_delays_nothing() {
    for dbfs in [-50.0, -38.0, -32.0, -26.0] {
        let mut session = Session::open();
        add_noise(&mut session, move |_| dbfs);
        assert_conversation_is_unbroken(session);
    }
}

#[test]
fn request_for_consent_invites_the_key_only_in_loud_noise() {
    for (dbfs, expected) in [(-60.0, "Do you approve?"), (-32.0, "To approve, press 1.")] {
        let mut session = Session::start_with_open_claim();
        add_noise(&mut session, move |_| dbfs);
        session.send_silence(4_000);
        assert_contains(
            &session.take_confirmed_turn("i would like the payout"),
            expected,
        );
    }
}

#[test]
fn direct_current_is_silence() {
    let mut session = Session::open();
    session.generate_background = Some(Box::new(|host| {
        [encode_ulaw(600 * i16::from(host.frames.len() > 30)); _]
    }));
    assert_conversation_is_unbroken(session);
}

#[test]
fn echo_does_not_interrupt_the_agent() {
    for loss_db in [10.0, 15.0, 25.0] {
        for delay_ms in [0, 100, 300, 800] {
            let mut session = Session::open();
            add_echo(&mut session, loss_db, delay_ms);
            assert_conversation_is_unbroken(session);
        }
    }
}

#[test]
fn misrecognized_first_echo_does_not_cancel_the_greeting() {
    let mut session = Session::open();
    add_echo(&mut session, 15.0, 120);
    session.host.rewrite_response = Box::new(|response| {
        if let kiln_protocol::worker::response::Kind::Transcript(transcript) = response {
            transcript.words = vec![kiln_protocol::worker::Word {
                text: "yellow".into(),
                ..Default::default()
            }];
        }
    });
    session.send_silence(3_000);
    assert!(get_last_utterance(&session).is_backchannel);
    assert_eq!(session.host.context.metrics.barge_ins, 0);
}

#[test]
fn sound_that_begins_during_a_reply_interrupts_it_at_most_once() {
    let conditions: [fn(&mut Session); 3] = [
        |session| add_noise(session, |_| -34.0),
        // Syllables and pauses, as from a television.
        |session| {
            add_noise(session, |host| {
                if host.frames.len() % 12 < 8 && host.frames.len() % 90 < 70 {
                    -35.0
                } else {
                    -58.0
                }
            })
        },
        |session| add_echo(session, 12.0, 200),
    ];
    for (index, add_sound) in conditions.into_iter().enumerate() {
        let mut session = Session::start_after_greeting();
        session.say_sentence(POLICY_NUMBER);
        session.send_silence(1_000);
        let first_index = session.host.played_frames.len();
        add_sound(&mut session);
        session.wait_for_words("happened?");
        session.say_sentence("my kitchen flooded last night");
        assert!(session.wait_for_agent() < 700, "condition {index}");
        confirm_statement(&mut session);
        session.wait_for_words("else?");
        assert!(
            count_breaks(&session, first_index) <= 1,
            "condition {index}"
        );
        session.finish_call();
    }
}

#[test]
fn words_of_the_last_second_of_playout_are_marked_as_a_possible_echo() {
    for (text, delay_ms, expected) in [
        ("number", 0, true),
        ("number", 500, true),
        ("number", 700, false),
        ("hello", 0, false),
        ("no number", 0, false),
    ] {
        let mut session = Session::start_after_greeting();
        session.send_silence(delay_ms);
        session.say_sentence(text);
        session.send_silence(300);
        assert_eq!(
            get_last_utterance(&session).may_be_echo(),
            expected,
            "{text} after {delay_ms}"
        );
    }
}

#[test]
fn hold_completes_and_can_be_withdrawn_through_noise_or_echo() {
    let conditions: [fn(&mut Session); 2] = [
        |session| {
            add_noise(session, |host| {
                if host.frames.len() % 12 < 8 {
                    -35.0
                } else {
                    -58.0
                }
            })
        },
        |session| add_echo(session, 10.0, 300),
    ];
    for add_sound in conditions {
        for withdraws in [false, true] {
            let mut session = Session::start_with_open_claim();
            add_sound(&mut session);
            session.say_sentence("i would like the payout");
            confirm_statement(&mut session);
            session.wait_for_words("approve?");
            session.send_silence(700);
            session.approve_payout();
            session.send_silence(1_000);
            if withdraws {
                session.withdraw_approval();
            }
            session.send_silence(7_000);
            assert_eq!(session.finish_call(), u64::from(!withdraws));
        }
    }
}

#[test]
fn noise_after_a_turn_keeps_its_prepared_reply() {
    for offset_ms in (40..400).step_by(20) {
        let mut session = Session::start_with_open_claim();
        let miss_count = session.host.context.metrics.speculation_misses;
        session.say_sentence("the floor is ruined");
        session.send_silence(offset_ms);
        session.send_noise();
        assert!(session.wait_for_agent() < 330, "offset {offset_ms}");
        assert_eq!(
            session.host.context.metrics.speculation_misses, miss_count,
            "offset {offset_ms}"
        );
        session.finish_call();
    }
}

#[test]
fn noises_directly_after_a_turn_do_not_hide_its_score() {
    let mut session = Session::start_with_open_claim();
    session.say_sentence("the floor is ruined");
    for _ in 0..2 {
        session.send_silence(100);
        session.send_noise();
    }
    assert!(session.wait_for_agent() < 700);
    session.finish_call();
}
