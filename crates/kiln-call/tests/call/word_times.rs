//! `tts` workers whose word times arrive with their last chunk, or never.

use kiln_call::{PromptKind, Settings};
use kiln_protocol::record::{EpochCause, record};
use kiln_protocol::worker::response::Kind;
use kiln_protocol::worker::{Failure, FailureReason};

use crate::session::{Session, assert_contains, build_constant_profile};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WordTimes {
    Late,
    Absent,
}

/// Opens a call whose `tts` stage accepts clauses of any length.
pub fn open_session(word_times: WordTimes) -> Session {
    let mut profile = build_constant_profile();
    profile.tts.min_clause_words = 1;
    let mut session = Session::new(Settings::default(), profile, 1);
    let mut withheld_counts = Vec::new();
    session.host.rewrite_response = Box::new(move |response| {
        if let Kind::Chunk(chunk) = response {
            if !chunk.word_frame_counts.is_empty() {
                withheld_counts = std::mem::take(&mut chunk.word_frame_counts);
            }
            if chunk.is_last && word_times == WordTimes::Late {
                chunk.word_frame_counts.clone_from(&withheld_counts);
            }
        }
    });
    session
}

/// Gives a prompt no word times, from which the call learns to end its clauses with their sentences.
pub fn remove_prompt_times(session: &mut Session) {
    let prompts = &mut session.host.context.prompts;
    let mut prompt = prompts.get_prompt(PromptKind::Goodbye).clone();
    prompt.word_frame_counts.fill(0);
    prompt.word_frame_counts[0] = prompt.audio.len() as u32;
    prompts.set_prompt(PromptKind::Goodbye, prompt);
}

struct RecitingAgent;

const REPLY: &str = "one two three four five. six seven eight nine ten eleven twelve thirteen";

impl kiln_agent::Agent for RecitingAgent {
    type State = ();

    fn prompts(&self) -> kiln_agent::Prompts {
        kiln_agent::Prompts::with_greeting("Hello.")
    }

    fn build_reply(&self, _: &mut (), _: &kiln_agent::StepInput) -> kiln_agent::Reply {
        kiln_agent::Reply::new(REPLY)
    }
}

fn start_recital(word_times: WordTimes) -> Session {
    let mut session = open_session(word_times);
    remove_prompt_times(&mut session);
    session.host.stages.set_agent(RecitingAgent);
    session.listen_to_reply();
    session.say_sentence("please count");
    session
}

#[test]
fn interrupted_clause_counts_as_heard_only_with_its_word_times() {
    for (word_times, expected) in [(WordTimes::Late, 9), (WordTimes::Absent, 5)] {
        let mut session = start_recital(word_times);
        session.wait_for_words("nine");
        session.send_silence(100);
        session.take_turn("please stop counting");
        let heard = session.get_last_turn().input.heard.last().unwrap();
        assert_eq!(heard.word_count_before_turn, expected, "{word_times:?}");
        session.finish_call();
    }
}

#[test]
fn only_speech_in_the_first_second_of_an_untimed_reply_continues_the_turn() {
    for (word, expected) in [("one", "please count slowly"), ("four", "slowly")] {
        let mut session = start_recital(WordTimes::Absent);
        session.wait_for_words(word);
        session.say_sentence("slowly");
        session.send_silence(2_000);
        assert_eq!(session.get_last_turn().input.transcript, expected);
    }
}

#[test]
fn new_owner_repeats_the_words_that_the_log_does_not_show_as_heard() {
    for (word_times, expected) in [(WordTimes::Late, "ten"), (WordTimes::Absent, "six")] {
        let mut session = start_recital(word_times);
        session.wait_for_words("nine");
        session.send_silence(60);
        session.host.take_over(true, false);
        session.send_silence(100);
        let rest = session.listen_to_reply();
        assert_eq!(rest, REPLY[REPLY.find(expected).unwrap()..]);
        session.finish_call();
    }
}

#[test]
fn clause_whose_request_fails_is_not_continued_with_other_audio() {
    let mut session = start_recital(WordTimes::Absent);
    let mut chunk_count = 0;
    session.host.rewrite_response = Box::new(move |response| {
        if let Kind::Chunk(chunk) = response {
            chunk.word_frame_counts.clear();
            chunk_count += 1;
            if chunk_count == 2 {
                let reason = FailureReason::Error.into();
                *response = Kind::Failure(Failure { reason });
            }
        }
    });
    session.wait_for_words(REPLY);
    assert!(session.iter_records().any(|kind| matches!(
        kind,
        record::Kind::EpochRaised(raised) if raised.cause() == EpochCause::StageFailure
    )));
    session.finish_call();
}

#[test]
fn split_sentences_play_without_a_pause() {
    let expected = Session::start_after_greeting().take_turn("hello there");
    let mut session = open_session(WordTimes::Absent);
    remove_prompt_times(&mut session);
    session.listen_to_reply();
    assert_contains(&session.take_turn("hello there"), &expected);
    for kind in session.iter_records() {
        if let record::Kind::SegmentStarted(segment) = kind {
            assert!(segment.is_fixed_prompt || !segment.text.contains(". "));
        }
    }
    session.finish_call();
}
