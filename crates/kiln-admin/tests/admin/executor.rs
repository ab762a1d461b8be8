//! The automatic execution of deferred actions.

use std::sync::Mutex;

use kiln_admin::detail::{ActionDetail, ActionState, ParkReason};
use kiln_admin::{Decision, Error, Executor, ExecutorLease, ToolAttempt, ToolRunner};
use kiln_protocol::dialogue::AgentId;
use kiln_protocol::record::{CloseReason, MissingCause};
use kiln_protocol::sequence::{Append, EntryKind, Operator};
use kiln_protocol::worker::{ToolResponse, ToolStatus, request};

use crate::consent_call::ConsentCall;
use crate::evidence::resolve_action;
use crate::*;

const POLICY: &str = "4821930775";

/// Answers each payment with `status`, or without one is unreachable.
struct Tools<'a> {
    status: Option<ToolStatus>,
    before_response: Box<dyn Fn() + Send + Sync + 'a>,
    keys: Mutex<Vec<String>>,
}

impl Tools<'_> {
    fn new(status: Option<ToolStatus>) -> Self {
        Self {
            status,
            before_response: Box::new(|| {}),
            keys: Mutex::default(),
        }
    }

    /// Returns the idempotency keys of the payments, and the number of notifications.
    fn summarize_requests(&self) -> (Vec<String>, usize) {
        let keys = self.keys.lock().unwrap().clone();
        let (notices, mut payments): (Vec<_>, _) =
            keys.into_iter().partition(|key| key.ends_with("-notice"));
        payments.sort();
        (payments, notices.len())
    }
}

impl ToolRunner for Tools<'_> {
    fn connect(&self, _: &AgentId) -> Result<ToolAttempt<'_>, Error> {
        let status = self.status.ok_or(std::io::Error::other("no worker"))?;
        Ok(Box::new(move |request| {
            let Some(request::Kind::Tool(request)) = request.kind else {
                panic!("expected a tool request");
            };
            (self.before_response)();
            self.keys.lock().unwrap().push(request.idempotency_key);
            let status = if request.tool == "pay" {
                status
            } else {
                ToolStatus::Succeeded
            };
            ToolResponse {
                status: status.into(),
                body: "{}".into(),
                ..Default::default()
            }
        }))
    }
}

fn build_call(claim: u64, age_minutes: u64) -> ConsentCall {
    ConsentCall::new(claim, age_minutes, 900).set_policy(POLICY)
}

fn finish_deferred(fixture: &Fixture, call: &mut ConsentCall) -> String {
    let id = call.finish_call(fixture, ActionStatus::Parked);
    call.append_entries(fixture, &[EntryKind::Retraction]);
    fixture.archive.add_deferred_call(call.id).unwrap();
    id
}

fn defer_action(fixture: &Fixture, claim: u64) -> String {
    finish_deferred(fixture, &mut build_call(claim, 60).defer_with(&["yes"]))
}

/// Archives a later call from the number of `caller`, with only `labels`.
fn archive_later_call(fixture: &Fixture, caller: u64, labels: &[(&str, &str)]) {
    let call = ConsentCall::new(caller, 30, 900).remove_dialogue();
    (call.set_labels(labels)).finish_call(fixture, ActionStatus::Withdrawn);
}

/// Defers an action on a policy of its own.
fn defer_unrelated_action(fixture: &Fixture, claim: u64) -> String {
    let call = build_call(claim, 60).set_policy(&format!("policy-{claim}"));
    finish_deferred(fixture, &mut call.defer_with(&["yes"]))
}

fn run_passes(fixture: &Fixture, tools: &Tools) {
    let mut executor = Executor::new(
        fixture.open_admin("executor", Settings::default()),
        "controller".into(),
    );
    for _ in 0..2 {
        executor.run_pass(tools).unwrap();
    }
}

fn read_action(admin: &Admin, id: &str) -> ActionDetail {
    let call_id = id.split('-').next().unwrap().parse().unwrap();
    admin.read_call(call_id).unwrap().actions.remove(0)
}

fn count_listed_calls(fixture: &Fixture) -> usize {
    fixture.archive.list_deferred_calls().unwrap().len()
}

#[test]
fn callers_on_one_policy_are_each_paid_once() {
    let (fixture, admin) = create_admin(&[]);
    let ids = Vec::from_iter((10..40).map(|claim| defer_action(&fixture, claim)));
    let tools = Tools::new(Some(ToolStatus::Succeeded));
    run_passes(&fixture, &tools);
    let expected = Vec::from_iter((10..40).map(|claim| format!("offer-{claim}-900")));
    assert_eq!(tools.summarize_requests(), (expected, 0));
    assert_eq!(count_listed_calls(&fixture), 0);
    let action = read_action(&admin, &ids[0]);
    assert_eq!(action.state, ActionState::Succeeded);
    assert_eq!(action.audit[0].operator, "automatic executor");
}

#[test]
fn only_a_later_call_that_may_concern_the_action_stops_it() {
    for (caller, labels, is_paid) in [
        (1, &[][..], false),
        (1, &[("policy", POLICY), ("claim", "claim-2")], false),
        (2, &[("claim", "claim-1")], false),
        (2, &[("policy", POLICY)], false),
        (2, &[("policy", POLICY), ("claim", "claim-2")], false),
        (2, &[("policy", "1111111111")], true),
        (2, &[], true),
    ] {
        let (fixture, admin) = create_admin(&[]);
        let id = defer_action(&fixture, 1);
        archive_later_call(&fixture, caller, labels);
        let tools = Tools::new(Some(ToolStatus::Succeeded));
        run_passes(&fixture, &tools);
        let (payments, notification_count) = tools.summarize_requests();
        assert_eq!(
            (payments.len(), notification_count),
            (is_paid.into(), (!is_paid).into()),
            "{caller} {labels:?}"
        );
        assert_eq!(read_action(&admin, &id).is_sent, is_paid);
        assert_eq!(count_listed_calls(&fixture), 0);
    }
}

#[test]
fn on_a_shared_policy_a_call_counts_unless_its_labels_rule_out_an_objection() {
    let own_claim = [("policy", POLICY), ("claim", "claim-2")];
    let cleared = [("objection", "none"), own_claim[0], own_claim[1]];
    let objecting = [("objection", "possible"), own_claim[0], own_claim[1]];
    for (other_count, labels, close_reason, is_paid) in [
        (4, &own_claim[..], CloseReason::CallerHungUp, true),
        (3, &own_claim, CloseReason::CallerHungUp, false),
        (4, &own_claim, CloseReason::Transferred, false),
        (4, &own_claim[..1], CloseReason::CallerHungUp, false),
        (4, &objecting, CloseReason::CallerHungUp, false),
        (4, &cleared, CloseReason::Transferred, true),
        (3, &cleared, CloseReason::CallerHungUp, false),
        (4, &cleared[..2], CloseReason::CallerHungUp, true),
        (4, &cleared[..2], CloseReason::Lost, false),
    ] {
        let (fixture, admin) = create_admin(&[]);
        let id = defer_action(&fixture, 1);
        for caller in 10..10 + other_count {
            archive_later_call(&fixture, caller, &[("policy", POLICY), ("claim", "other")]);
        }
        let mut call = ConsentCall::new(2, 30, 900)
            .remove_dialogue()
            .set_labels(labels);
        call.close_reason = close_reason;
        call.finish_call(&fixture, ActionStatus::Withdrawn);
        run_passes(&fixture, &Tools::new(Some(ToolStatus::Succeeded)));
        assert_eq!(
            read_action(&admin, &id).is_sent,
            is_paid,
            "{other_count} {labels:?} {close_reason:?}"
        );
    }
}

#[test]
fn record_and_listing_do_not_replace_the_evidence() {
    for mut call in [
        build_call(1, 60).defer_with(&["yes", "better sit on it until monday"]),
        build_call(1, 60)
            .defer_with(&["yes"])
            .add_missing_audio(MissingCause::Platform),
        build_call(1, 60).defer_with(&[]),
        build_call(1, 60).say_turns(&["yes"]),
        build_call(1, 25 * 60).defer_with(&["yes"]),
    ] {
        let (fixture, _) = create_admin(&[]);
        finish_deferred(&fixture, &mut call);
        let tools = Tools::new(Some(ToolStatus::Succeeded));
        run_passes(&fixture, &tools);
        assert_eq!(tools.summarize_requests().0, [""; 0]);
        assert_eq!(count_listed_calls(&fixture), 0);
    }
}

#[test]
fn decision_of_an_operator_ends_the_executors_work() {
    for decision in [Decision::Dismiss, Decision::Execute] {
        let (fixture, admin) = create_admin(&[]);
        let id = defer_action(&fixture, 1);
        assert_eq!(
            read_action(&admin, &id).park_reason,
            Some(ParkReason::ReleaseNotStored)
        );
        resolve_action(&admin, &id, decision, false).unwrap();
        let tools = Tools::new(Some(ToolStatus::Succeeded));
        run_passes(&fixture, &tools);
        assert_eq!(tools.summarize_requests(), (vec![], 0));
        assert_eq!(count_listed_calls(&fixture), 0);
    }
}

#[test]
fn call_that_only_the_second_check_finds_retracts_the_release() {
    let (fixture, admin) = create_admin(&[]);
    let id = [1, 2].map(|claim| defer_unrelated_action(&fixture, claim))[1].clone();
    let mut tools = Tools::new(Some(ToolStatus::Succeeded));
    // The first payment follows the snapshot of the second action's first check.
    let once = std::sync::Once::new();
    tools.before_response = Box::new(|| once.call_once(|| archive_later_call(&fixture, 2, &[])));
    run_passes(&fixture, &tools);
    assert_eq!(tools.summarize_requests(), (vec!["offer-1-900".into()], 1));
    let entries = fixture.archive.read_sequence("claim-2").unwrap();
    let kinds = Vec::from_iter(entries[2..].iter().map(|entry| entry.kind()));
    assert_eq!(kinds, [EntryKind::Release, EntryKind::Retraction]);
    assert!(!read_action(&admin, &id).is_sent);
    resolve_action(&admin, &id, Decision::Dismiss, false).unwrap();
    drop(tools);
}

#[test]
fn failing_tool_gets_one_request_a_pass_and_a_rejection_is_notified() {
    for (status, expected_counts, sent_count, listed_count) in [
        (None, (0, 0), 0, 5),
        (Some(ToolStatus::Retry), (2, 0), 2, 5),
        (Some(ToolStatus::Rejected), (5, 5), 5, 0),
    ] {
        let (fixture, admin) = create_admin(&[]);
        let ids = [1, 2, 3, 4, 5].map(|claim| defer_unrelated_action(&fixture, claim));
        let tools = Tools::new(status);
        run_passes(&fixture, &tools);
        let (payments, notification_count) = tools.summarize_requests();
        assert_eq!(
            (payments.len(), notification_count),
            expected_counts,
            "{status:?}"
        );
        assert_eq!(
            ids.iter()
                .filter(|id| read_action(&admin, id).is_sent)
                .count(),
            sent_count
        );
        assert_eq!(count_listed_calls(&fixture), listed_count);
    }
}

#[test]
fn release_of_a_crashed_attempt_is_used_after_a_resend_and_never_retracted() {
    for has_later_call in [false, true] {
        let (fixture, admin) = create_admin(&[]);
        let id = defer_action(&fixture, 1);
        let mut entry = fixture.archive.read_sequence("claim-1").unwrap().remove(0);
        entry.set_kind(EntryKind::Release);
        (entry.operator, entry.execution_id) = (Some(Operator::default()), Some(1));
        let release = Append {
            business_key: "claim-1".into(),
            entry,
            ..Default::default()
        };
        fixture.archive.append_to_sequence(&release).unwrap();
        if has_later_call {
            archive_later_call(&fixture, 1, &[]);
        }
        let tools = Tools::new(Some(ToolStatus::Succeeded));
        run_passes(&fixture, &tools);
        assert_eq!(
            tools.summarize_requests().0.len(),
            usize::from(!has_later_call)
        );
        let entries = fixture.archive.read_sequence("claim-1").unwrap();
        assert_eq!(
            entries
                .iter()
                .any(|entry| entry.kind() == EntryKind::Resend),
            !has_later_call
        );
        assert!(read_action(&admin, &id).is_sent);
    }
}

#[test]
fn lease_keeps_other_executors_idle() {
    let (fixture, _) = create_admin(&[]);
    defer_action(&fixture, 1);
    assert!(ExecutorLease::acquire(&fixture.archive, "other", true).unwrap());
    let tools = Tools::new(Some(ToolStatus::Succeeded));
    run_passes(&fixture, &tools);
    assert_eq!(tools.summarize_requests(), (vec![], 0));
}

#[test]
fn lease_passes_to_a_ready_executor_from_one_that_is_not_ready_or_silent() {
    let (fixture, _) = create_admin(&[]);
    let acquire =
        |name, is_ready| ExecutorLease::acquire(&fixture.archive, name, is_ready).unwrap();
    assert!(acquire("isolated", false) && !acquire("draining", false));
    assert!(acquire("ready", true) && !acquire("isolated", false) && !acquire("other", true));

    let unix_ms = kiln_net::read_unix_ms() - 20_000;
    let lease = format!(r#"{{"name":"ready","unix_ms":{unix_ms},"is_ready":true}}"#);
    (fixture
        .archive
        .replace_document("executor", "lease", lease.into()))
    .unwrap();
    assert!(acquire("other", true));
}

fn defer_report(fixture: &Fixture, index: u64, age_minutes: u64) -> String {
    let mut call = ConsentCall::new(index, age_minutes, 900);
    call.action.is_deferrable = Some(true);
    let mut call = call.remove_consent();
    fixture.archive.add_deferred_call(call.id).unwrap();
    call.finish_call(fixture, ActionStatus::Parked)
}

#[test]
fn deferrable_actions_outlast_any_number_of_probes_and_restarts() {
    let (fixture, admin) = create_admin(&[]);
    let ids = Vec::from_iter((10..40).map(|index| defer_report(&fixture, index, 600)));
    let failing_tools = Tools::new(Some(ToolStatus::Retry));
    for _ in 0..10 {
        run_passes(&fixture, &failing_tools);
    }
    assert_eq!(failing_tools.summarize_requests().0.len(), 20);
    let tools = Tools::new(Some(ToolStatus::Succeeded));
    run_passes(&fixture, &tools);
    run_passes(&fixture, &tools);
    let expected = Vec::from_iter((10..40).map(|index| format!("offer-{index}-900")));
    assert_eq!(tools.summarize_requests(), (expected, 0));
    assert_eq!(count_listed_calls(&fixture), 0);
    for id in ids {
        assert_eq!(read_action(&admin, &id).state, ActionState::Succeeded);
    }
}

#[test]
fn deferrable_action_is_left_to_an_operator_if_its_key_may_have_expired_or_the_tool_asks() {
    for (age_minutes, request_count) in [(60, 1), (48 * 60, 0)] {
        let (fixture, admin) = create_admin(&[]);
        let id = defer_report(&fixture, 1, age_minutes);
        let tools = Tools::new(Some(ToolStatus::NeedsOperator));
        run_passes(&fixture, &tools);
        assert_eq!(tools.summarize_requests().0.len(), request_count);
        assert_eq!(read_action(&admin, &id).state, ActionState::Parked);
        assert_eq!(count_listed_calls(&fixture), 0);
    }
}

#[test]
fn stored_callback_stops_the_action_and_is_erased_only_without_one() {
    for (is_own_number, expected_state) in
        [(true, ActionState::Parked), (false, ActionState::Succeeded)]
    {
        let (fixture, admin) = create_admin(&[]);
        let id = defer_action(&fixture, 1);
        let own_number = read_action(&admin, &id).caller;
        let number = if is_own_number {
            &own_number
        } else {
            "+447700900999"
        };
        let callback = kiln_archive::Callback {
            caller_number: number.to_owned(),
            dialled_number: None,
            carrier: kiln_archive::CallbackCarrier::Sip,
            requested_unix_ms: 1,
            renewed_unix_ms: 1,
            is_abandoned: false,
            attempt_count: 0,
        };
        fixture.archive.put_callback(callback).unwrap();
        run_passes(&fixture, &Tools::new(Some(ToolStatus::Succeeded)));
        assert_eq!(read_action(&admin, &id).state, expected_state);
        let similar_callers = admin.erase_caller("07700 900999").unwrap().similar_callers;
        assert_eq!(similar_callers.contains(number), !is_own_number);
        assert_eq!(
            admin.erase_caller(number).unwrap().is_callback_erased,
            !is_own_number
        );
        assert_eq!(
            fixture.archive.read_callback(number).unwrap().is_some(),
            is_own_number
        );
    }
}
