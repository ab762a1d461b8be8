//! A final transcript that revises the earlier words of its turn.

use kiln_check::WordKind;
use kiln_protocol::worker::Word;

use crate::session::Session;
use crate::worker_faults::{get_last_utterance, rewrite_transcripts};

/// Makes each transcript that has the word `trigger` replace the earlier words by `text`.
fn revise_at(session: &mut Session, context_ms: u32, trigger: &'static str, text: &'static str) {
    session.host.context.load.asr_context_ms = context_ms;
    rewrite_transcripts(session, move |transcript| {
        if transcript.words.iter().any(|word| word.text == trigger) {
            transcript.revised_words = vec![Word {
                text: text.into(),
                ..Default::default()
            }];
        }
    });
}

fn say_groups(session: &mut Session, groups: &[&str]) {
    for group in groups {
        session.say_words(group, 0.5, WordKind::InsideNumber);
        session.send_silence(500);
    }
}

#[test]
fn revision_completes_a_number_and_survives_a_takeover() {
    for has_takeover in [false, true] {
        let mut session = Session::start_after_greeting();
        revise_at(&mut session, 6_000, "zero", "four eight two one nine three");
        say_groups(&mut session, &["for two", "one nine three", "zero seven"]);
        if has_takeover {
            session.host.take_over(true, false);
        }
        session.say_sentence("seven five");
        assert!(session.wait_for_agent() < 4_000);
        assert_eq!(
            session.get_last_turn().input.transcript,
            "four eight two one nine three zero seven seven five"
        );
    }
}

#[test]
fn revision_reaches_only_the_utterances_that_the_worker_received() {
    for (context_ms, expected) in [
        (0, "four eight two one zero"),
        (1_000, "four eight two six zero"),
    ] {
        let mut session = Session::start_after_greeting();
        revise_at(&mut session, context_ms, "zero", "six");
        say_groups(&mut session, &["four eight two", "one", "zero"]);
        session.wait_for_agent();
        assert_eq!(session.get_last_turn().input.transcript, expected);
    }
}

#[test]
fn revision_cannot_remove_a_refusal_of_consent() {
    let mut session = Session::start_after_offer();
    revise_at(&mut session, 6_000, "approve", "yes");
    session.send_silence(600);
    session.say_words("no", 0.01, WordKind::InsideNumber);
    session.send_silence(260);
    session.take_turn("i approve");
    assert_eq!(get_last_utterance(&session).revision, None);
    assert_eq!(session.get_last_turn().input.transcript, "no i approve");
    assert_eq!(session.finish_call(), 0);
}
