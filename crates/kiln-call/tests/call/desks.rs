//! The desk of a transfer, its fallbacks and its webhook.

use kiln_agent::{Agent, Ending, Prompts, Reply, StepInput};
use kiln_call::Desk;
use kiln_models::script::ScriptFrame;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::ingest::TransferFailed;
use kiln_protocol::record::TransferFailureCause::{self, Busy, NoAnswer};
use kiln_protocol::record::record::Kind;

use crate::session::{Session, assert_contains};

/// Transfers to the desk that the caller names.
struct SwitchboardAgent;

impl Agent for SwitchboardAgent {
    type State = ();

    fn prompts(&self) -> Prompts {
        Prompts::with_greeting("Hello.")
    }

    fn build_reply(&self, _: &mut (), input: &StepInput) -> Reply {
        let reply = Reply::new("I am transferring you to a colleague who can help with that now.");
        match input.transcript.as_str() {
            "please hurry" | "anyone" => reply.with_ending(Ending::Transfer),
            desk => reply.transfer_to_desk(desk).with_summary("Flood."),
        }
    }
}

fn start_call(announces_transfers: bool) -> Session {
    let mut session = Session::start_after_greeting();
    session.host.stages.set_agent(SwitchboardAgent);
    let settings = &mut session.host.context.settings;
    settings.announces_transfers = announces_transfers;
    for (name, on_busy, on_no_answer) in [
        ("housing", "night", "default"),
        ("night", "housing", "agent"),
    ] {
        let desk = Desk {
            to: format!("sip:{name}@pbx"),
            ring_timeout_s: 10,
            on_busy: Some(on_busy.into()),
            on_no_answer: Some(on_no_answer.into()),
        };
        settings.desks.0.insert(name.into(), desk);
    }
    session
}

fn wait_for_ring(session: &mut Session, attempt: u32) -> String {
    let find_transfer = |session: &Session| {
        (session.host.transfers.iter())
            .find(|transfer| transfer.attempt == attempt)
            .cloned()
    };
    session.wait_until(|session| find_transfer(session).is_some());
    find_transfer(session).unwrap().desk
}

fn report_failure(session: &mut Session, attempt: u32, cause: TransferFailureCause) {
    let failure = TransferFailed {
        attempt: Some(attempt),
        cause: Some(cause.into()),
    };
    let host = &mut session.host;
    host.call
        .handle_transfer_failure(failure, &mut host.context);
}

#[test]
fn each_desk_rings_once_despite_takeovers_and_repeated_reports() {
    for (expected_desks, causes) in [
        (&["housing", "night"][..], &[Busy, Busy][..]),
        (&["housing", "default"], &[NoAnswer, Busy]),
        (&["night"], &[NoAnswer]),
    ] {
        for has_takeovers in [false, true] {
            let mut session = start_call(false);
            session.say_sentence(expected_desks[0]);
            for (attempt, (desk, cause)) in (1..).zip(expected_desks.iter().zip(causes)) {
                assert_eq!(wait_for_ring(&mut session, attempt), *desk);
                session.send_frames(ScriptFrame::Silence, CallerFrame::ON_HOLD, 1_000);
                if has_takeovers {
                    session.host.take_over(true, false);
                    session.send_frames(ScriptFrame::Silence, CallerFrame::ON_HOLD, 1_000);
                }
                (0..2).for_each(|_| report_failure(&mut session, attempt, *cause));
            }
            assert_contains(&session.listen_to_reply(), "on the line");
            let last_transfer = session.host.transfers.last().unwrap();
            assert_eq!(last_transfer.attempt as usize, expected_desks.len());

            session.say_sentence("anyone");
            assert_eq!(
                wait_for_ring(&mut session, expected_desks.len() as u32 + 1),
                "default"
            );
        }
    }
}

#[test]
fn unknown_desk_is_the_default_one() {
    let mut session = start_call(false);
    session.say_sentence("boats");
    assert_eq!(wait_for_ring(&mut session, 1), "default");
    assert_eq!(session.host.context.metrics.unknown_desks, 1);
}

#[test]
fn repeated_transfer_keeps_its_desk_and_summary() {
    let mut session = start_call(false);
    session.say_sentence("housing");
    session.wait_for_words("transferring you to");
    session.say_sentence("please hurry");
    assert_eq!(wait_for_ring(&mut session, 1), "housing");
    assert_eq!(session.list_turns().len(), 2);
    assert!(session.iter_records().any(
        |kind| matches!(kind, Kind::TransferStarted(started) if started.summary() == "Flood.")
    ));
}

#[test]
fn desk_rings_after_the_webhook_or_its_timeout() {
    for is_delivered in [true, false] {
        let mut session = start_call(true);
        session.say_sentence("housing");
        session.wait_until(|session| !session.host.announced_attempts.is_empty());
        session.send_silence(1_800);
        assert_eq!(session.host.end_requests, []);
        if is_delivered {
            let host = &mut session.host;
            host.call.handle_transfer_announcement(1, &mut host.context);
        }
        session.send_silence(if is_delivered { 20 } else { 240 });
        assert_eq!(session.host.end_requests.len(), 1);

        // Only an event without a logged delivery is repeated.
        session.host.take_over(true, false);
        session.send_frames(ScriptFrame::Silence, CallerFrame::ON_HOLD, 3_000);
        let expected: &[u32] = if is_delivered { &[1] } else { &[1, 1] };
        assert_eq!(session.host.announced_attempts, expected);
        assert_eq!(session.host.end_requests.len(), 2);
    }
}
