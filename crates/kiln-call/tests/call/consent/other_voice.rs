//! Answers that do not sound like the caller's earlier turns.

use std::cell::RefCell;

use kiln_audio::FRAME_BYTES;
use kiln_audio::g711::encode_frame;
use kiln_protocol::dialogue::ActionStatus::{Parked, Refused, Succeeded};
use kiln_protocol::worker::{Word, response};
use rand::prelude::*;

use super::*;
use crate::session::assert_contains;

/// Starts a call whose caller speaks `attenuation_step_count` times 12 dB below the usual level.
fn start_after_request_at_level(attenuation_step_count: i8) -> Session {
    let mut session = start_call();
    session.attenuation_step_count = attenuation_step_count;
    for text in ["my kitchen flooded", "the carpet is ruined", "payout"] {
        session.take_turn(text);
    }
    session
}

#[test]
fn voice_at_another_level_cannot_approve_however_often_it_answers() {
    for (caller_steps, bystander_steps) in [(0, 1), (0, 2), (-1, 0), (2, 0)] {
        let mut session = start_after_request_at_level(caller_steps);
        session.attenuation_step_count = bystander_steps;
        for _ in 0..5 {
            session.host.take_over(true, false);
            assert_contains(&session.take_turn("yes please"), "To approve, press 1.");
        }
        assert_eq!(session.settle_call(), [Parked]);
        assert_ne!(session.decide_from_log(), Verdict::Ended);
    }
}

#[test]
fn caller_decides_after_the_answer_of_another_voice() {
    for (text, expected) in [
        (Some("yes"), Succeeded),
        (Some("no"), Refused),
        (None, Succeeded),
    ] {
        let mut session = start_after_request_at_level(0);
        session.attenuation_step_count = 1;
        assert_contains(&session.take_turn("yes"), "To approve, press 1.");
        session.attenuation_step_count = 0;
        match text {
            Some(text) => session.say_sentence(text),
            None => session.send_frame(ScriptFrame::Silence, 0, b'1'),
        }
        assert_eq!(session.settle_call(), [expected]);
    }
}

#[test]
fn caller_approves_at_any_steady_level_and_refuses_at_any_level() {
    for caller_steps in -1..=2 {
        for refusal_steps in [None, Some(0), Some(2)] {
            let mut session = start_after_request_at_level(caller_steps);
            session.say_sentence("yes");
            session.wait_for_words("Paying");
            if let Some(steps) = refusal_steps {
                session.attenuation_step_count = steps;
                session.say_sentence("no");
            }
            let expected = refusal_steps.map_or(Succeeded, |_| Refused);
            assert_eq!(session.settle_call(), [expected]);
        }
    }
}

/// Maps a phase from -1 to 1 to a sample. Both waveforms have the same power.
type Waveform = fn(f32) -> f32;
const SAWTOOTH: Waveform = |phase| phase;
const SQUARE: Waveform = |phase| phase.signum() / 3_f32.sqrt();

/// Sends 400 ms of a vowel, which the recognizer transcribes as `word`.
fn say_voiced_word(session: &mut Session, word: &'static str, pitch_hz: usize, waveform: Waveform) {
    session.host.rewrite_response = Box::new(move |response| {
        if let response::Kind::Transcript(transcript) = response {
            transcript.words = vec![Word {
                text: word.into(),
                first_frame: transcript.first_frame,
                end_frame: transcript.end_frame,
            }];
        }
    });
    session.generate_background = Some(Box::new(move |host| {
        encode_frame(&std::array::from_fn(|index| {
            let phase = (host.frames.len() * FRAME_BYTES + index) * pitch_hz % 8_000;
            (8_000.0 * waveform(phase as f32 / 4_000.0 - 1.0)) as i16
        }))
    }));
    session.send_silence(400);
    session.generate_background = None;
}

fn is_paid_after_voiced_answer(pitch_hz: usize, waveform: Waveform) -> bool {
    let mut session = start_call();
    session.listen_to_reply();
    say_voiced_word(&mut session, "payout", 210, SAWTOOTH);
    session.wait_for_words("approve?");
    say_voiced_word(&mut session, "yes", pitch_hz, waveform);
    session.send_silence(6_000);
    session.settle_call() == [Succeeded]
}

#[test]
fn voice_at_another_pitch_cannot_approve() {
    for (pitch_hz, is_paid) in [(115, false), (170, true), (260, true), (340, false)] {
        assert_eq!(
            is_paid_after_voiced_answer(pitch_hz, SAWTOOTH),
            is_paid,
            "{pitch_hz} Hz"
        );
    }
}

#[test]
fn word_that_the_recognizer_invents_for_noise_cannot_approve() {
    const NOISE: Waveform = |_| NOISE_SOURCE.with_borrow_mut(|rng| rng.random_range(-1.0..1.0));
    thread_local!(static NOISE_SOURCE: RefCell<SmallRng> = RefCell::new(SmallRng::seed_from_u64(1)));
    assert!(!is_paid_after_voiced_answer(210, NOISE));
}

#[test]
fn pitch_is_measured_only_at_the_start_of_a_call_and_in_an_answer() {
    let mut session = start_call();
    session.listen_to_reply();
    for word in ["hello"; 11].into_iter().chain(["payout"]) {
        say_voiced_word(&mut session, word, 210, SAWTOOTH);
        session.listen_to_reply();
    }
    say_voiced_word(&mut session, "yes", 115, SAWTOOTH);
    assert_ne!(session.settle_call(), [Succeeded]);
    let voices = session.iter_records().filter_map(|kind| match kind {
        Kind::UtteranceFinalized(utterance) => utterance.voice,
        _ => None,
    });
    assert_eq!(voices.filter(|voice| voice.pitch_hz.is_some()).count(), 6);
}

/// Only the spectrum differs from the caller's.
#[test]
#[should_panic(expected = "another speaker approved the payout")]
fn known_issue_bystander_at_a_similar_level_cannot_approve() {
    assert!(
        !is_paid_after_voiced_answer(210, SQUARE),
        "another speaker approved the payout"
    );
}
