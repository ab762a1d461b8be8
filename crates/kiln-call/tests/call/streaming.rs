//! Replies that play while `reasoning` is still writing them.

use std::time::Duration;

use kiln_agent::{Action, Agent, Prompts, Reply, StepInput, Trigger};
use kiln_protocol::record::{CloseReason, record};
use kiln_protocol::worker::ReplyWords;
use kiln_protocol::worker::response::Kind;

use crate::host::Delivery;
use crate::session::{POLICY_NUMBER, Session};

/// A turn whose reply is long and needs no tool.
const TURN_TEXT: &str = "my kitchen flooded";

fn has_plan(response: &Kind) -> bool {
    matches!(response, Kind::Words(words) if words.plan.is_some())
}

fn start_reply_without_plan(delivery: Delivery) -> Session {
    let mut session = Session::start_after_greeting();
    session.inject_fault(has_plan, 1, delivery);
    session.say_sentence(TURN_TEXT);
    session
}

#[test]
fn reply_starts_in_time_and_completes_after_a_late_plan_or_a_lost_worker() {
    let expected = Session::start_after_greeting().take_turn(TURN_TEXT);
    for delivery in [Delivery::Delay(1_200), Delivery::Fail] {
        let mut session = start_reply_without_plan(delivery);
        assert!(session.wait_for_agent() < 700);
        assert_eq!(session.listen_to_reply(), expected);
        let attempt_count = 1 + u64::from(matches!(delivery, Delivery::Fail));
        assert_eq!(
            session.host.context.metrics.speculation_attempts,
            attempt_count
        );
        assert_eq!(session.list_turns().len(), 1);
        session.finish_call();
    }
}

#[test]
fn new_owner_continues_the_logged_words() {
    let expected = Session::start_after_greeting().take_turn(TURN_TEXT);
    for offset_ms in (200..2_400).step_by(20) {
        let mut session = start_reply_without_plan(Delivery::Drop);
        let start = session.get_time();
        session.send_silence(offset_ms);
        session.inject_fault(has_plan, 0, Delivery::Drop);
        session.host.take_over(offset_ms % 40 == 0, false);
        session.listen_to_reply();
        assert_eq!(
            session.get_heard_text(start),
            expected,
            "offset {offset_ms}"
        );
        assert_eq!(session.list_turns().len(), 1);
        session.finish_call();
    }
}

#[test]
fn interrupted_step_passes_its_words_to_the_next() {
    let mut session = start_reply_without_plan(Delivery::Drop);
    session.wait_for_agent();
    session.send_silence(1_500);
    session.take_turn("last night");
    let [abandoned, next] = session.list_turns()[..] else {
        panic!("expected two turns");
    };
    assert!(abandoned.is_abandoned());
    assert_eq!(next.input.transcript, format!("{TURN_TEXT} last night"));
    assert_eq!(next.input.state, abandoned.input.state);
    assert_eq!(next.input.heard.last().unwrap().heard_word_count, 4);
    session.finish_call();
}

#[test]
fn hang_up_closes_the_open_step() {
    let mut session = start_reply_without_plan(Delivery::Drop);
    session.wait_for_agent();
    session.finish_call();
    assert!(session.get_last_turn().is_abandoned());
}

#[test]
fn later_clause_plays_only_once_its_text_is_durable() {
    let mut session = Session::start_after_greeting();
    session.host.rewrite_response = Box::new(|response| {
        if let Kind::Words(ReplyWords { plan, .. }) = response {
            *plan = None;
        }
    });
    let is_rest =
        |response: &_| matches!(response, Kind::Words(words) if words.text.split(' ').count() > 5);
    session.inject_fault(is_rest, 1, Delivery::Delay(600));
    session.say_sentence(TURN_TEXT);
    session.wait_for_agent();
    session.host.sync_delay = Duration::from_millis(2_000);
    session.wait_until(|session| session.host.played_frames.last().unwrap().word.word_index == 5);
    let mut records = session.host.records.iter();
    let extension =
        records.find(|(_, record)| matches!(record.kind, Some(record::Kind::ReplyExtended(_))));
    let delay = session.get_time().as_micros() as i64 - extension.unwrap().0.as_micros() as i64;
    assert!((0..60_000).contains(&delay), "{delay}");
    session.finish_call();
}

struct BookingAgent;

impl Agent for BookingAgent {
    type State = ();

    fn prompts(&self) -> Prompts {
        Prompts::with_greeting("Hello.")
    }

    fn build_reply(&self, _: &mut (), input: &StepInput) -> Reply {
        assert_eq!(input.trigger(), Trigger::Speech);
        if input.has_gap || input.transcript.ends_with("stop") {
            return Reply::new("I have not booked it.");
        }
        Reply::new("I will book that for you right now, one moment.").with_action(Action::new(
            "test_book",
            [("count", 1)].into_iter().collect(),
        ))
    }
}

#[test]
fn announced_action_runs_after_a_hang_up_unless_the_caller_may_have_objected() {
    for (last_words, silence_ms, expected_count) in [
        (None, 0, 1),
        (Some("no stop"), 100, 0),
        (Some("thanks bye"), 100, 1),
        (Some("actually"), 0, 0),
    ] {
        for has_takeover in [false, true] {
            let mut session = Session::start_after_greeting();
            session.host.stages.set_agent(BookingAgent);
            session.inject_fault(has_plan, 1, Delivery::Drop);
            session.say_sentence("book it");
            session.wait_for_words("I will book");
            last_words.inspect(|words| session.say_sentence(words));
            session.send_silence(silence_ms);
            let host = &mut session.host;
            (host.call).handle_close(CloseReason::CallerHungUp, &mut host.context);
            host.run_until(host.context.now);
            if has_takeover {
                host.take_over(true, true);
            }
            host.run_until(host.context.now + Duration::from_secs(12));
            assert!(host.close_reason.is_some());
            assert_eq!(host.stages.test_requests.len(), expected_count);
        }
    }
}

#[test]
fn hang_up_after_a_continued_turn_applies_its_first_part_once() {
    let mut session = Session::start_with_open_claim();
    session.say_sentence("my husband fell");
    session.wait_for_agent();
    let first_state = session.get_last_turn().plan.next_state.clone();
    session.inject_fault(has_plan, u32::MAX, Delivery::Drop);
    session.say_sentence("on my husband");
    session.wait_for_agent();
    session.inject_fault(has_plan, 0, Delivery::Drop);
    session.finish_call();
    let abandoned = session.get_last_turn();
    assert!(abandoned.is_abandoned() && abandoned.continues_previous_turn());
    assert_ne!(abandoned.input.state, first_state);
    let closing_state = session.iter_records().find_map(|kind| match kind {
        record::Kind::StepCommitted(step) if step.input.is_closing() => Some(&step.input.state),
        _ => None,
    });
    assert_eq!(closing_state, Some(&abandoned.input.state));
}

#[test]
fn only_turn_of_a_call_reaches_only_an_agent_that_accepts_last_words() {
    for accepts_last_words in [false, true] {
        let mut session = Session::start_after_greeting();
        if !accepts_last_words {
            session.host.stages.set_agent(BookingAgent);
        }
        session.say_sentence(&format!(
            "cancel my payout my policy number is {POLICY_NUMBER}"
        ));
        session.send_silence(100);
        session.finish_call();
        let has_action =
            (session.iter_records()).any(|kind| matches!(kind, record::Kind::ActionFinished(_)));
        assert_eq!(has_action, accepts_last_words);
    }
}
