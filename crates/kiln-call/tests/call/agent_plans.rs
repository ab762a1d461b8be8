//! What the platform keeps of an agent's plans: the ending, the version and the limit on their size.

use kiln_agent::{Action, Agent, Consent, Ending, Prompts, Reply, StepInput, Trigger};
use kiln_protocol::dialogue::ActionStatus;
use kiln_protocol::node::Stage;
use kiln_protocol::record::{CloseReason, record::Kind};
use kiln_protocol::worker::response;

use crate::host::Delivery;
use crate::session::{Session, assert_contains, is_tool_response};

/// The state is the caller's last request, which says how to report the result of a lookup.
struct LookupAgent;

impl Agent for LookupAgent {
    type State = String;

    fn prompts(&self) -> Prompts {
        Prompts::with_greeting("Hello.")
    }

    fn build_reply(&self, state: &mut String, input: &StepInput) -> Reply {
        let action = Action::new("test_lookup", Default::default());
        if input.trigger() == Trigger::ActionResult {
            let reply = Reply::new("It is found.");
            return match state.as_str() {
                "offer" => reply.request_consent(
                    action.with_business_key("key"),
                    Consent::new("It costs a pound.", "Paying."),
                ),
                "finish" => reply.with_ending(Ending::HangUp),
                _ => reply,
            };
        }
        match input.transcript.as_str() {
            "person" => Reply::new("I am transferring you.").with_ending(Ending::Transfer),
            "goodbye" => {
                Reply::new("Thank you for your call, goodbye.").with_ending(Ending::HangUp)
            }
            request @ ("lookup" | "offer" | "finish") => {
                *state = request.into();
                Reply::new("Checking.").with_action(action)
            }
            "order" => Reply::new("Ordering.").with_action(action.with_hold()),
            _ => Reply::new("I see what you mean by that."),
        }
    }
}

fn start_call() -> Session {
    let mut session = Session::start_after_greeting();
    session.host.stages.set_agent(LookupAgent);
    session
}

fn start_with_slow_lookup(request: &str) -> Session {
    let mut session = start_call();
    session.inject_fault(is_tool_response, 1, Delivery::Delay(7_000));
    session.take_turn(request);
    session
}

#[test]
fn result_does_not_cancel_an_announced_ending() {
    for (words, expected) in [
        ("person", CloseReason::Transferred),
        ("goodbye", CloseReason::AgentHungUp),
    ] {
        for request in ["lookup", "offer", "finish"] {
            for has_takeover in [false, true] {
                let mut session = start_with_slow_lookup(request);
                let start = session.get_time();
                session.take_turn(words);
                if has_takeover {
                    session.host.take_over(true, false);
                }
                session.wait_until(|session| !session.host.end_requests.is_empty());
                let text = session.get_heard_text(start);
                assert!(
                    !text.contains("pound") && !text.contains("there?"),
                    "{text}"
                );
                assert_eq!(session.host.end_requests[0].1, expected, "{text}");
                assert_eq!(text.matches("It is found.").count(), 1, "{text}");
                session.finish_call();
            }
        }
    }
}

#[test]
fn turn_that_cancels_an_ending_is_told_of_it() {
    let mut session = start_with_slow_lookup("lookup");
    session.take_turn("person");
    session.take_turn("no wait");
    let input = &session.get_last_turn().input;
    assert_eq!(input.pending_ending(), Ending::Transfer);
    session.wait_for_words("still there?");
    assert_eq!(session.host.end_requests, []);
}

#[test]
fn farewell_plays_in_full_after_earlier_ones_were_withdrawn() {
    let mut session = start_call();
    for _ in 0..4 {
        session.say_sentence("goodbye");
        session.wait_for_words("for your");
        session.take_turn("one more thing");
    }
    assert_contains(&session.take_turn("goodbye"), "your call, goodbye.");
    assert_eq!(session.host.end_requests[0].1, CloseReason::AgentHungUp);
}

fn set_agent_version(session: &mut Session, version: u32) {
    session.host.rewrite_response = Box::new(move |response| {
        if let response::Kind::Words(words) = response
            && let Some(plan) = &mut words.plan
        {
            plan.agent_version = Some(version);
        }
    });
}

#[test]
fn continued_turn_has_the_version_of_the_state_that_it_returns_to() {
    for has_takeover in [false, true] {
        let mut session = start_call();
        set_agent_version(&mut session, 1);
        session.take_turn("hello");
        set_agent_version(&mut session, 2);
        session.say_sentence("my kitchen flooded");
        session.wait_for_agent();
        if has_takeover {
            session.host.take_over(true, false);
        }
        session.take_turn("last night");
        let turn = session.get_last_turn();
        assert!(turn.continues_previous_turn());
        assert_eq!(turn.input.state_version, Some(1));
        session.take_turn("hello");
        assert_eq!(session.get_last_turn().input.state_version, Some(2));
    }
}

#[test]
fn retried_action_has_the_version_that_planned_it() {
    let mut session = start_call();
    set_agent_version(&mut session, 1);
    session.inject_fault(is_tool_response, 1, Delivery::Drop);
    session.take_turn("lookup");
    set_agent_version(&mut session, 2);
    session.take_turn("hello");
    session.host.take_over(true, false);
    session.wait_for_words("It is found.");
    let mut versions = session.host.agent_versions;
    versions.retain(|(stage, _)| *stage == Stage::Tool);
    assert_eq!(versions, [(Stage::Tool, 1); 2]);
}

#[test]
fn state_that_would_overfill_the_log_transfers_the_call() {
    let mut session = start_call();
    session.host.rewrite_response = Box::new(|response| {
        if let response::Kind::Words(words) = response
            && let Some(plan) = &mut words.plan
        {
            plan.next_state = format!("\"{}\"", "x".repeat(25 << 20));
        }
    });
    assert_contains(&session.take_turn("hello"), "cannot continue");
    assert!(session.iter_records().any(
        |kind| matches!(kind, Kind::PlatformFailed(failed) if failed.cause.starts_with("the step has 262"))
    ));
}

#[test]
fn result_that_would_overfill_the_log_parks_the_action() {
    let mut session = start_call();
    session.host.rewrite_response = Box::new(|response| {
        if let response::Kind::Tool(response) = response {
            response.body = format!("\"{}\"", "x".repeat(25 << 20));
        }
    });
    session.take_turn("lookup");
    let result = session.iter_records().find_map(|kind| match kind {
        Kind::ActionFinished(result) => Some(result),
        _ => None,
    });
    assert_eq!(result.unwrap().status(), ActionStatus::Parked);
    assert_contains(
        &result.unwrap().body,
        "the tool's result has 26214402 bytes",
    );
}

#[test]
fn caller_who_waits_for_a_delayed_result_is_transferred() {
    let mut session = start_call();
    session.inject_fault(is_tool_response, u32::MAX, Delivery::Drop);
    let start = session.get_time();
    session.say_sentence("lookup");
    session.wait_until(|session| !session.host.end_requests.is_empty());
    let text = session.get_heard_text(start);
    assert!(!text.contains("still there?"), "{text}");
    assert_eq!(session.host.end_requests[0].1, CloseReason::PlatformFailure);
}

#[test]
fn reply_after_the_goodbye_restarts_the_reprompts() {
    let mut session = start_call();
    session.host.context.settings.action_timeout_ms = 120_000;
    session.inject_fault(is_tool_response, 1, Delivery::Drop);
    session.say_sentence("order");
    session.wait_for_words("cannot hear");
    // The new owner repeats the request, whose result arrives during the goodbye.
    session.host.take_over(true, false);
    session.wait_for_words("It is found.");
    session.send_silence(2_000);
    assert_eq!(session.host.end_requests, []);
    session.wait_for_words("still there?");
}

#[test]
fn fourth_farewell_in_a_row_plays_in_full() {
    let mut session = start_call();
    for _ in 0..3 {
        session.say_sentence("goodbye");
        session.wait_for_words("for your");
    }
    session.say_sentence("goodbye");
    let start = session.get_time();
    session.wait_until(|session| !session.host.end_requests.is_empty());
    assert!(
        session.get_heard_text(start).ends_with("goodbye."),
        "the hang-up preceded the end of the farewell"
    );
}

#[test]
fn rejection_of_one_attempt_settles_only_an_action_without_an_earlier_attempt() {
    for (failure_count, has_takeover, expected) in [
        (0, false, ActionStatus::Rejected),
        (1, false, ActionStatus::Parked),
        (0, true, ActionStatus::Parked),
    ] {
        let mut session = start_call();
        session.host.rewrite_response = Box::new(|response| {
            if let response::Kind::Tool(response) = response {
                *response = kiln_agent::ToolOutcome::AttemptRejected("{}".into()).into();
            }
        });
        session.inject_fault(is_tool_response, failure_count, Delivery::Fail);
        session.say_sentence("lookup");
        if has_takeover {
            session.inject_fault(is_tool_response, 1, Delivery::Drop);
            session.wait_until(|session| !session.host.stages.test_requests.is_empty());
            session.host.take_over(true, false);
        }
        session.send_silence(3_000);
        let status = session.iter_records().find_map(|kind| match kind {
            Kind::ActionFinished(result) => Some(result.status()),
            _ => None,
        });
        assert_eq!(status, Some(expected));
    }
}

#[test]
fn retry_waits_for_the_delay_that_the_tool_asks_for() {
    for has_takeover in [false, true] {
        let mut session = start_call();
        session.host.rewrite_response = Box::new(|response| {
            if let response::Kind::Tool(response) = response {
                *response =
                    kiln_agent::ToolOutcome::RetryAfter(std::time::Duration::from_secs(40)).into();
            }
        });
        session.say_sentence("lookup");
        session.wait_until(|session| session.host.stages.test_requests.len() == 1);
        session.send_silence(10_000);
        if has_takeover {
            session.host.take_over(true, false);
        }
        let wait_ms = session.wait_until(|session| session.host.stages.test_requests.len() == 2);
        assert!((29_900..30_100).contains(&wait_ms), "{wait_ms} ms");
    }
}

#[test]
fn changes_of_gateway_do_not_postpone_a_filler() {
    let mut session = start_call();
    session.inject_fault(is_tool_response, u32::MAX, Delivery::Drop);
    session.say_sentence("lookup");
    (0..3).for_each(|_| drop(session.listen_to_reply()));
    let frame_count = session.host.played_frames.len();
    for _ in 0..3 {
        let host = &mut session.host;
        let played = host.played_frames.last().unwrap().position;
        host.call.suspend_playout(&mut host.context);
        host.call.resume_playout(played, false, &mut host.context);
        session.send_silence(1_200);
    }
    assert!(session.host.played_frames.len() > frame_count);
}
