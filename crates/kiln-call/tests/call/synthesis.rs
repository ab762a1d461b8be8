//! How replies are cut into `tts` requests.

use kiln_agent::{Action, Agent, Prompts, Reply, StepInput, Trigger};
use kiln_call::FirstClause;
use kiln_protocol::record::record::Kind;

use crate::session::Session;

/// Asks a yes/no question, whose length depends on the turn's first word.
struct CountingAgent;

impl Agent for CountingAgent {
    type State = ();

    fn prompts(&self) -> Prompts {
        Prompts::with_greeting("Hello.")
    }

    fn build_reply(&self, _state: &mut (), input: &StepInput) -> Reply {
        if input.trigger() == Trigger::ActionResult {
            return Reply::new("The answer is seven words in all.");
        }
        let first_word = input.transcript.split(' ').next().unwrap();
        if first_word == "check" {
            return Reply::new("Checking.").with_action(Action::new(
                "test_check",
                [("count", 1)].into_iter().collect(),
            ));
        }
        let word_count = match first_word {
            "fog" => 8,
            "storms" => 36,
            _ => 81,
        };
        Reply::new(vec!["word"; word_count].join(" ")).expect_yes_no_or_key()
    }
}

fn start_session(first_clause: FirstClause) -> Session {
    let mut session = Session::start_after_greeting();
    session.host.stages.set_agent(CountingAgent);
    session.host.context.load.first_clause = first_clause;
    session
}

fn list_clause_lengths(session: &Session) -> Vec<usize> {
    let clauses = session.iter_records().filter_map(|kind| match kind {
        Kind::SegmentStarted(segment) if !segment.is_fixed_prompt => Some(&segment.text),
        _ => None,
    });
    clauses.map(|text| text.split(' ').count()).collect()
}

#[test]
fn reply_is_split_only_if_it_would_be_late_or_the_pool_asks_for_that() {
    for (first_clause, text, expected_lengths, expected_ms) in [
        (
            FirstClause::Timely,
            "fog came down over the whole valley",
            vec![8],
            0..600,
        ),
        (FirstClause::Timely, "storms came", vec![5, 31], 0..600),
        (FirstClause::Whole, "storms came", vec![36], 600..900),
        (
            FirstClause::Whole,
            "lightning came",
            vec![5, 40, 36],
            600..900,
        ),
        (FirstClause::Short, "fog came", vec![5, 3], 0..600),
    ] {
        let mut session = start_session(first_clause);
        session.say_sentence(text);
        let latency_ms = session.wait_for_agent();
        session.send_silence(30_000);
        let case = format!("{first_clause:?}, {text}: {latency_ms} ms");
        assert_eq!(list_clause_lengths(&session), expected_lengths, "{case}");
        assert!(expected_ms.contains(&latency_ms), "{case}");
    }
}

#[test]
fn short_result_is_one_request() {
    let mut session = start_session(FirstClause::Timely);
    session.say_sentence("check it again");
    session.wait_for_words("in all.");
    assert_eq!(list_clause_lengths(&session), [1, 7]);
}

#[test]
fn long_reply_to_a_closed_question_starts_before_its_plan() {
    let mut session = start_session(FirstClause::Timely);
    session.take_turn("fog came");
    session.say_sentence("lightning came");
    assert!(session.wait_for_agent() < 600);
}
