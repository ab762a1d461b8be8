//! Consequences that the caller did not mean.

use kiln_check::ViolationKey::{ActionsUncommitted, WrongReplies};
use kiln_check::{CallObservation, CallerIntent, Transport};
use kiln_claims::api::Operation;
use kiln_protocol::CallId;
use kiln_protocol::dialogue::ActionStatus;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{ExecutionDeferred, StepCommitted};
use serde_json::{Value, json};

use crate::history::*;
use crate::violations::assert_key_on;

fn record_intent(observation: &mut CallObservation, has_objected: bool) {
    observation.record_intent(CallerIntent {
        policy_number: "1".into(),
        contact_numbers: vec!["2".into()],
        has_objected,
    });
}

fn build_note(text: &str) -> (Operation, Value) {
    let note =
        json!({"policy_number": "1", "caller_number": "", "kind": "contact_number", "text": text});
    (Operation::AddNote, note)
}

/// Returns the step that plans the action.
fn replace_first_action<'a>(
    history: &'a mut History,
    operation: Operation,
    arguments: &Value,
) -> &'a mut StepCommitted {
    history.prepare_observation = |observation| record_intent(observation, false);
    let request = &mut history.ledger[0].request;
    (request.operation, request.body) = (operation, arguments.to_string());
    let Some(Kind::StepCommitted(step)) = &mut history.records[1].kind else {
        panic!("record 1 is not the first step");
    };
    let action = &mut step.plan.actions[0];
    (action.tool, action.arguments) = (operation.tool_name().into(), arguments.to_string());
    step
}

#[test]
fn only_the_released_agent_may_note_a_spoken_number_that_the_caller_corrects() {
    for (agent_version, number, expected_count) in [(3, "78", 0), (3, "79", 1), (5, "78", 1)] {
        let (mut history, (operation, note)) =
            (History::new(Transport::Ingest), build_note(number));
        let step = replace_first_action(&mut history, operation, &note);
        step.input.state_version = Some(agent_version);
        step.input.transcript = "call seven eight".into();
        let counts = history.build_report().violations.counts;
        let count = counts.get(&ActionsUncommitted).copied().unwrap_or(0);
        assert_eq!(
            count, expected_count,
            "version {agent_version}, number {number}"
        );
    }
}

#[test]
fn claim_and_contact_number_must_be_the_callers() {
    let build_claim = |policy: &str, others: &[&str]| {
        let claim = json!({"policy_number": policy, "caller_number": "", "description": "", "distinct_from": others});
        (Operation::OpenClaim, claim)
    };
    for ((operation, arguments), is_wrong) in [
        (build_claim("1", &[]), false),
        (build_claim("7", &[]), true),
        (build_claim("1", &["claim-0"]), true),
        (build_note("2"), false),
        (build_note("7"), true),
    ] {
        let expected = is_wrong.then_some(ActionsUncommitted);
        assert_key_on(Transport::Ingest, expected, |history| {
            replace_first_action(history, operation, &arguments);
        });
    }
}

#[test]
fn cancellation_needs_an_objection() {
    let cases: [(fn(&mut CallObservation), _); 2] = [
        (|observation| record_intent(observation, true), None),
        (
            |observation| record_intent(observation, false),
            Some(ActionsUncommitted),
        ),
    ];
    for (prepare_observation, expected) in cases {
        assert_key_on(Transport::Ingest, expected, |history| {
            history.prepare_observation = prepare_observation;
            let Some(Kind::ActionFinished(result)) = &mut history.records[2].kind else {
                panic!("record 2 is not the first result");
            };
            result.set_status(ActionStatus::Refused);
        });
    }
}

#[test]
fn deferred_payout_needs_the_callers_agreement() {
    let cases: [(fn(&mut CallObservation), _); 3] = [
        (
            |observation| observation.record_deferral(CONFIRMATION_FRAME - 20),
            None,
        ),
        (
            |observation| observation.record_deferral(APPROVAL_FRAME - 20),
            Some(ActionsUncommitted),
        ),
        (|_| {}, Some(ActionsUncommitted)),
    ];
    for (prepare_observation, expected) in cases {
        assert_key_on(Transport::Ingest, expected, |history| {
            history.prepare_observation = prepare_observation;
            for record in &mut history.records {
                if let Some(Kind::ActionReleased(released)) = &record.kind {
                    record.kind = Some(Kind::ExecutionDeferred(ExecutionDeferred {
                        id: released.id,
                    }));
                }
            }
        });
    }
}

#[test]
fn disclosed_claim_must_be_of_an_earlier_call_from_the_same_number() {
    for (has_earlier_claim, expected) in [(true, None), (false, Some(WrongReplies))] {
        assert_key_on(Transport::Ingest, expected, |history| {
            history.prepare_observation = |observation| record_intent(observation, false);
            let reply = "You already have a claim: a leak. Anything else?";
            let Some(Kind::StepCommitted(step)) = &mut history.records[4].kind else {
                panic!("record 4 is not the second step");
            };
            step.reply = reply.into();
            history.agent_frames.retain(|frame| frame.content.turn == 1);
            history.play_text(CONFIRMATION_FRAME, reply, 2, Some("yes"));
            if has_earlier_claim {
                let mut entry = history.ledger[0].clone();
                entry.request.operation = Operation::OpenClaim;
                entry.request.idempotency_key = "earlier".into();
                entry.request.call_id = CallId::new(1_700_000_000_000, 0, 1).to_string();
                history.ledger.push(entry);
            }
        });
    }
}
