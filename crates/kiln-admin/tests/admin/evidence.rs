//! The evidence of parked actions, later calls on their business keys, paging and batches.

use kiln_admin::detail::{ActionDetail, ActionState, EvidenceVerdict};
use kiln_admin::{ActionQuery, Batch, Decision, Error, Resolution};
use kiln_agent::{ToolOutcome, Toolbox};
use kiln_protocol::record::MissingCause;
use kiln_protocol::sequence::EntryKind::{Refusal, Rejection, Release, Request, Success};

use crate::consent_call::{ConsentCall, REQUEST};
use crate::*;

pub fn build_toolbox() -> Toolbox {
    Toolbox::default().with_tool("pay", async |_| ToolOutcome::Succeeded("{}".into()))
}

pub fn resolve_action(
    admin: &Admin,
    id: &str,
    decision: Decision,
    has_reviewed_audio: bool,
) -> Result<ActionState, Error> {
    let resolution = Resolution {
        decision,
        operator: "operator-1".into(),
        note: String::new(),
        is_verified_unapplied: false,
        has_reviewed_audio,
        reviewed_call_ids: Vec::new(),
    };
    admin
        .resolve_action(id, &resolution, &build_toolbox())
        .map(|action| action.state)
}

pub fn read_action(admin: &Admin, call: &ConsentCall) -> ActionDetail {
    admin.read_call(call.id).unwrap().actions.remove(0)
}

#[test]
fn evidence_shows_every_turn_and_a_refusal_prevents_execution() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let turns = ["yes", "thank you", "no don't pay"];
    let mut call = ConsentCall::new(1, 0, 900).say_turns(&turns);
    let id = call.finish_call(&fixture, ActionStatus::Parked);
    let evidence = read_action(&admin, &call).evidence.unwrap();
    let texts: Vec<_> = evidence
        .transcript
        .iter()
        .map(|line| line.text.as_str())
        .collect();
    assert_eq!(texts, [&[REQUEST][..], &turns].concat());
    assert_eq!(evidence.verdict, EvidenceVerdict::Refused);
    let error = resolve_action(&admin, &id, Decision::Execute, true).unwrap_err();
    assert!(error.to_string().contains("refused"), "{error}");
}

#[test]
fn paid_action_shows_the_offer_despite_a_second_approval() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let mut call = ConsentCall::new(1, 0, 900).say_turns(&["yes", "yes please"]);
    call.finish_call(&fixture, ActionStatus::Succeeded);
    let evidence = read_action(&admin, &call).evidence.unwrap();
    assert_eq!(
        (&*evidence.offers[0].played_text, &*evidence.approval),
        (REQUEST, "yes")
    );
    assert_eq!(evidence.speech_in_hold, ["yes please"]);
}

#[test]
fn untranscribed_or_missing_audio_is_flagged_and_needs_a_review() {
    for (cause, kind) in [
        (MissingCause::Untranscribed, "untranscribed"),
        (MissingCause::Line, "missing"),
    ] {
        let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
        let mut call = ConsentCall::new(1, 60, 900)
            .say_turns(&["yes"])
            .add_missing_audio(cause);
        let id = call.finish_call(&fixture, ActionStatus::Parked);
        let action = read_action(&admin, &call);
        let line = action.evidence.unwrap().transcript.pop().unwrap();
        assert_eq!(
            (line.kind, &*line.text, action.is_batch_eligible),
            (kind, "320 ms", false)
        );
        assert!(matches!(
            resolve_action(&admin, &id, Decision::Execute, false),
            Err(Error::Conflict(_))
        ));
        assert_eq!(
            resolve_action(&admin, &id, Decision::Execute, true).unwrap(),
            ActionState::Succeeded
        );
    }
}

#[test]
fn redial_decides_what_an_operator_can_do() {
    for (amount, kinds, expected_state, can_execute) in [
        (900, &[Request, Refusal][..], ActionState::Refused, false),
        (
            900,
            &[Request, Release, Success],
            ActionState::Duplicate,
            false,
        ),
        (
            700,
            &[Request, Release, Success],
            ActionState::Duplicate,
            false,
        ),
        (900, &[Request, Release], ActionState::Parked, false),
        (700, &[Request], ActionState::Parked, false),
        (900, &[Request], ActionState::Parked, true),
        (
            900,
            &[Request, Release, Rejection],
            ActionState::Parked,
            true,
        ),
    ] {
        let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
        let mut call = ConsentCall::new(1, 60, 900).say_turns(&["yes"]);
        let id = call.finish_call(&fixture, ActionStatus::Parked);
        ConsentCall::new(1, 30, amount).append_entries(&fixture, kinds);
        let action = read_action(&admin, &call);
        assert_eq!(
            (
                action.state,
                action.related_events.len(),
                action.is_batch_eligible
            ),
            (expected_state, kinds.len(), can_execute),
            "{kinds:?}"
        );
        assert_eq!(
            resolve_action(&admin, &id, Decision::Execute, true).is_ok(),
            can_execute,
            "{kinds:?}"
        );
        let can_dismiss = expected_state == ActionState::Parked && !can_execute;
        assert_eq!(
            resolve_action(&admin, &id, Decision::Dismiss, false).is_ok(),
            can_dismiss,
            "{kinds:?}"
        );
    }
}

#[test]
fn unconfirmed_refusal_leaves_the_action_to_an_operator() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let mut call = ConsentCall::new(1, 60, 900).say_turns(&["yes"]);
    let id = call.finish_call(&fixture, ActionStatus::Parked);
    let redial = ConsentCall::new(1, 30, 900);
    let mut entry =
        kiln_consent::sequence::build_entry(Refusal, redial.id, Default::default(), &redial.action);
    entry.is_unconfirmed = Some(true);
    let append = kiln_protocol::sequence::Append {
        business_key: redial.action.business_key().into(),
        entry,
        ..Default::default()
    };
    fixture.archive.append_to_sequence(&append).unwrap();
    assert_eq!(read_action(&admin, &call).state, ActionState::Parked);
    resolve_action(&admin, &id, Decision::Execute, true).unwrap();
}

#[test]
fn payout_of_a_later_call_stops_an_action_that_has_no_sequence() {
    let (_fixture, admin) = create_admin(&[
        make_call(1, 2, ActionStatus::Parked),
        make_call(1, 1, ActionStatus::Succeeded),
    ]);
    let actions = admin
        .list_parked_actions(&ActionQuery::default())
        .unwrap()
        .actions;
    let error = resolve_action(&admin, &actions[0].id, Decision::Execute, true).unwrap_err();
    assert!(error.to_string().contains("already sent"), "{error}");
}

#[test]
fn list_is_paged_oldest_first_and_a_batch_executes_only_old_clean_approvals() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let calls = [
        (3_000, "thanks"),
        (40, "wait"),
        (30, "goodbye"),
        (20, "no"),
        (9, "thanks"),
    ];
    let ids: Vec<_> = (1..)
        .zip(calls)
        .map(|(claim, (age_minutes, text))| {
            ConsentCall::new(claim, age_minutes, 900)
                .say_turns(&["yes", text])
                .finish_call(&fixture, ActionStatus::Parked)
        })
        .collect();
    let list_ids = |query| {
        let list = admin.list_parked_actions(&query).unwrap();
        (
            list.actions
                .into_iter()
                .map(|action| action.id)
                .collect::<Vec<_>>(),
            list.next_after,
        )
    };
    let (first_page, after) = list_ids(ActionQuery {
        limit: 3,
        ..Default::default()
    });
    assert_eq!(first_page, ids[..3]);
    assert_eq!(
        list_ids(ActionQuery {
            after,
            ..Default::default()
        }),
        (ids[3..].to_vec(), None)
    );
    for text in ["07700 900002", "+44 (0)7700 900002", "Claim 2"] {
        assert_eq!(
            list_ids(ActionQuery {
                search: Some(text.into()),
                ..Default::default()
            })
            .0,
            ids[1..2],
            "{text}"
        );
    }

    let batch = Batch {
        operator: "operator-1".into(),
        note: String::new(),
        limit: 10,
    };
    let report = admin.execute_batch(batch, &build_toolbox()).unwrap();
    assert_eq!(
        (report.succeeded, report.failures),
        (vec![ids[0].clone(), ids[2].clone()], vec![])
    );
    // Another machine's list of calls agrees.
    let calls = fixture
        .open_admin("other", Settings::default())
        .search_calls(&CallQuery::default())
        .unwrap()
        .calls;
    assert_eq!(
        calls.iter().filter(|call| call.has_parked_action).count(),
        3
    );
}

#[test]
fn duplicate_of_an_action_without_consent_is_not_shown_as_sent() {
    use kiln_protocol::Message;
    use kiln_protocol::record::{Record, record::Kind};

    let call = make_call(1, 0, ActionStatus::Duplicate);
    let mut manifest = Manifest {
        frame_count: 0,
        ..call.build_manifest()
    };
    manifest.records.retain_mut(|logged| {
        let mut record = Record::decode(logged.body.clone()).unwrap();
        if let Some(Kind::StepCommitted(step)) = &mut record.kind {
            (step.plan.actions.iter_mut()).for_each(|action| action.needs_hold = false);
        }
        logged.body = record.encode_to_vec().into();
        !matches!(record.kind, Some(Kind::ActionReleased(_)))
    });
    let (fixture, admin) = create_admin(&[]);
    fixture.archive.put_manifest(&manifest).unwrap();
    let action = admin.read_call(call.id).unwrap().actions.remove(1);
    assert_eq!(
        (action.state, action.is_sent),
        (ActionState::Duplicate, false)
    );
}

#[test]
fn no_to_a_later_question_does_not_prevent_execution() {
    for (text, pauses_release, is_executable) in [
        ("no thanks", false, true),
        ("no thanks", true, false),
        ("no don't pay", false, false),
    ] {
        let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
        let plan = kiln_protocol::dialogue::Plan {
            pauses_release: Some(pauses_release),
            ..Default::default()
        };
        let mut call = ConsentCall::new(1, 0, 900)
            .ask_after_hold(plan)
            .say_turns(&[text]);
        let id = call.finish_call(&fixture, ActionStatus::Parked);
        assert!(resolve_action(&admin, &id, Decision::Execute, false).is_err());
        let result = resolve_action(&admin, &id, Decision::Execute, true);
        assert_eq!(result.is_ok(), is_executable, "{text} {result:?}");
    }
}
