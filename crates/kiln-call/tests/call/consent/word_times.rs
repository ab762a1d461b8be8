//! Consent when `tts` gives late word times or none.

use kiln_protocol::dialogue::ActionStatus::Succeeded;
use kiln_protocol::frame::CallerFrame;

use super::*;
use crate::word_times::{WordTimes, open_session, remove_prompt_times};

const AMOUNT_QUESTION: &str = "To approve, say or key the amount.";

/// Asks for the payout with late times, with none, and with none and clauses that end with their sentences.
fn start_requests(transcript: &str) -> [Session; 3] {
    let mut sessions = [WordTimes::Late, WordTimes::Absent, WordTimes::Absent].map(open_session);
    remove_prompt_times(&mut sessions[2]);
    for session in &mut sessions {
        session.host.stages.set_agent(PayoutAgent);
        session.listen_to_reply();
        session.say_sentence(transcript);
    }
    sessions
}

#[test]
fn prompt_answer_to_the_question_approves() {
    let [late, _, split] = start_requests("payout");
    for (mut session, question, answer) in [
        (late, "Do you approve?", "yes"),
        (split, AMOUNT_QUESTION, "2400"),
    ] {
        session.wait_for_words(question);
        session.send_silence(100);
        session.say_sentence(answer);
        assert_eq!(session.settle_call(), [Succeeded]);
    }
}

/// The server may have omitted the amount.
#[test]
fn yes_to_terms_without_word_times_does_not_approve() {
    let [_, untimed, split] = start_requests("payout");
    for mut session in [untimed, split] {
        session.listen_to_reply();
        session.say_sentence("yes");
        assert!(!session.settle_call().contains(&Succeeded));
    }
}

#[test]
fn answer_before_the_end_of_the_terms_never_approves() {
    for word in ["Our", "offer", "2400", "pounds."] {
        for mut session in start_requests("payout") {
            session.wait_for_words(word);
            session.say_sentence("yes 2400 pounds");
            assert!(!session.settle_call().contains(&Succeeded), "{word}");
        }
    }
}

#[test]
fn playout_loss_in_the_terms_voids_the_answer_wherever_their_clause_starts() {
    for word in ["Our", "offer", "2400"] {
        for mut session in start_requests("old claim") {
            session.wait_for_words(word);
            session.send_frame(ScriptFrame::Silence, CallerFrame::PLAYOUT_LOSS, 0);
            session.wait_until(|session| {
                (session.iter_records()).any(|kind| matches!(kind, Kind::ConsentPlayed(_)))
            });
            let mut terms_starts = session.iter_records().filter_map(|kind| match kind {
                Kind::ConsentPlayed(played) => played.terms_start_frame,
                _ => None,
            });
            let mut losses = session.iter_records().filter_map(|kind| match kind {
                Kind::AudioMissing(missing) => Some(missing.end_frame),
                _ => None,
            });
            assert!(
                terms_starts.next() <= Some(losses.next().unwrap()),
                "{word}"
            );
        }
    }
}

#[test]
fn terms_are_a_clause_of_their_own_after_any_untimed_clause() {
    let [_, mut session, _] = start_requests("question");
    session.listen_to_reply();
    session.say_sentence("payout");
    session.wait_for_words(AMOUNT_QUESTION);
    session.send_silence(100);
    session.say_sentence("2400");
    assert_eq!(session.settle_call(), [Succeeded]);
}
