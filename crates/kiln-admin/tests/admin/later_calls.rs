//! An operator's execution when other calls may have refused or paid the action.

use std::time::{Duration, SystemTime};

use kiln_admin::detail::ActionState;
use kiln_admin::{Batch, BatchReport, ClusterTools, Decision, Resolution};
use kiln_agent::{ToolOutcome, Toolbox};
use kiln_protocol::sequence::EntryKind;

use crate::consent_call::ConsentCall;
use crate::evidence::{build_toolbox, read_action, resolve_action};
use crate::*;

pub fn park_approval(fixture: &Fixture, claim: u64) -> (ConsentCall, String) {
    let mut call = ConsentCall::new(claim, 60, 900).say_turns(&["yes"]);
    let id = call.finish_call(fixture, ActionStatus::Parked);
    (call, id)
}

pub fn execute_batch(admin: &Admin) -> BatchReport {
    let batch = Batch {
        operator: "operator-1".into(),
        note: String::new(),
        limit: 10,
    };
    admin.execute_batch(batch, &build_toolbox()).unwrap()
}

#[track_caller]
pub fn assert_not_executed(admin: &Admin, id: &str, cause: &str) {
    let error = resolve_action(admin, id, Decision::Execute, true).unwrap_err();
    assert!(error.to_string().contains(cause), "{error}");
}

#[test]
fn refusal_that_a_hang_up_kept_from_the_sequence_stops_an_earlier_approval() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let (_, id) = park_approval(&fixture, 1);
    ConsentCall::new(1, 30, 900)
        .say_turns(&["yes", "no don't pay"])
        .finish_call(&fixture, ActionStatus::Parked);
    assert_eq!(execute_batch(&admin).succeeded, [""; 0]);
    assert_not_executed(&admin, &id, "refused");
}

#[test]
fn later_refusal_and_payment_outlive_the_loss_of_their_sequence_entries() {
    for (status, cause) in [
        (ActionStatus::Refused, "refused"),
        (ActionStatus::Succeeded, "already sent"),
    ] {
        let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
        let (_, id) = park_approval(&fixture, 1);
        ConsentCall::new(1, 30, 900).finish_call(&fixture, status);
        fs::remove_dir_all(fixture.root.path().join("archive/sequences")).unwrap();
        assert_not_executed(&admin, &id, cause);
    }
}

#[test]
fn nothing_is_executed_while_a_log_group_is_unreachable() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let (_, id) = park_approval(&fixture, 1);
    (0..3).for_each(|slot| fixture.archive.activate_slot(1, slot).unwrap());
    assert_not_executed(&admin, &id, "log groups [1]");
    let report = execute_batch(&admin);
    assert_eq!(
        (report.succeeded, report.unavailable_log_groups),
        (vec![], vec![1])
    );
    (0..3).for_each(|slot| fixture.archive.deactivate_slot(1, slot).unwrap());
    assert_eq!(execute_batch(&admin).succeeded, [id]);
}

/// Returns a parked action without a sequence, and a later call that has paid its claim.
fn create_unsequenced_payouts() -> (Fixture, Admin, String, CallId) {
    let calls = [
        make_call(1, 2, ActionStatus::Parked),
        make_call(1, 1, ActionStatus::Succeeded),
    ];
    let (fixture, admin) = create_admin(&calls);
    (
        fixture,
        admin,
        format!("{}-1-0-1", calls[0].id),
        calls[1].id,
    )
}

#[test]
fn call_that_forbids_a_parked_action_is_not_erased_before_that_is_resolved() {
    let (_fixture, admin, id, later_id) = create_unsequenced_payouts();
    assert_eq!(
        admin.erase_call(later_id).unwrap().unresolved_calls,
        [later_id]
    );
    assert_eq!(admin.erase_caller("+15550000001").unwrap().erased_calls, []);
    assert_eq!(admin.erase_before(kiln_net::read_unix_ms()).unwrap(), 0);
    assert_not_executed(&admin, &id, "already sent");
    resolve_action(&admin, &id, Decision::Dismiss, false).unwrap();
    assert_eq!(admin.erase_call(later_id).unwrap().erased_calls, [later_id]);
}

#[test]
fn damaged_later_call_stops_an_action_that_has_no_sequence() {
    let (fixture, admin, id, later_id) = create_unsequenced_payouts();
    let path = format!("archive/{}", kiln_archive::build_manifest_path(later_id));
    fs::write(fixture.root.path().join(path), "damaged").unwrap();
    assert_not_executed(&admin, &id, "cannot be ruled out");
}

#[test]
fn action_stays_unsent_if_no_controller_is_reachable() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let (call, id) = park_approval(&fixture, 1);
    let config = kiln_cluster::ClusterConfig::default();
    let resolution: Resolution =
        serde_json::from_str(r#"{"decision": "execute", "operator": "test"}"#).unwrap();
    let tools = ClusterTools::new(&config, ClusterAccess::default());
    let result = admin.resolve_action(&id, &resolution, &tools);
    let action = read_action(&admin, &call);
    assert_eq!((action.state, action.is_sent), (ActionState::Parked, false));
    assert!(result.unwrap_err().to_string().contains("nothing was sent"));
    assert!(resolve_action(&admin, &id, Decision::Confirm, false).is_err());
}

#[test]
fn redial_that_never_reaches_the_offer_needs_a_review() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let (_, id) = park_approval(&fixture, 1);
    let mut redial = make_call(2, 0, ActionStatus::Succeeded);
    redial.caller = "07700900001".to_owned();
    let redial_id = redial.id;
    fixture.archive_calls(&[redial]);
    let report = execute_batch(&admin);
    assert_eq!((report.succeeded, report.failures), (vec![], vec![]));
    let error = resolve_action(&admin, &id, Decision::Execute, false).unwrap_err();
    assert!(error.to_string().contains("later call"), "{error}");
    assert_eq!(
        execute_after_review(&admin, &id, &[redial_id]).unwrap(),
        ActionState::Succeeded
    );
}

fn execute_after_review(
    admin: &Admin,
    id: &str,
    call_ids: &[CallId],
) -> Result<ActionState, kiln_admin::Error> {
    let json = serde_json::json!({ "decision": "execute", "operator": "test", "reviewed_call_ids": call_ids });
    let result = admin.resolve_action(id, &serde_json::from_value(json).unwrap(), &build_toolbox());
    result.map(|action| action.state)
}

/// Archives a call from the caller of claim 1 that ends before any offer.
pub fn archive_redial(fixture: &Fixture, age_minutes: u64, turns: &[&str]) -> CallId {
    let mut call = (ConsentCall::new(1, age_minutes, 900).remove_dialogue()).say_turns(turns);
    call.finish_call(fixture, ActionStatus::Withdrawn);
    call.id
}

#[test]
fn redial_without_a_final_transcript_needs_a_review() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let (_, id) = park_approval(&fixture, 1);
    let redial_id = archive_redial(&fixture, 30, &[]);
    assert_eq!(execute_batch(&admin).succeeded, [""; 0]);
    assert_not_executed(&admin, &id, &redial_id.to_string());
}

#[test]
fn earlier_call_needs_a_review_if_it_ended_after_the_request_by_either_clock() {
    for (duration_minutes, is_archived_later) in [(5, false), (15, false), (5, true)] {
        let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
        let mut other = ConsentCall::new(1, 70, 900).remove_dialogue();
        other.duration_minutes = duration_minutes;
        other.finish_call(&fixture, ActionStatus::Withdrawn);
        let (_, id) = park_approval(&fixture, 1);
        let (now, minute) = (SystemTime::now(), Duration::from_secs(60));
        let archived_at = if is_archived_later {
            now + minute
        } else {
            now - minute
        };
        for path in list_files(&fixture.root.path().join("archive/calls")) {
            fs::File::open(path)
                .unwrap()
                .set_modified(archived_at)
                .unwrap();
        }
        match duration_minutes > 10 || is_archived_later {
            true => {
                assert_eq!(
                    admin.erase_call(other.id).unwrap().unresolved_calls,
                    [other.id]
                );
                assert_not_executed(&admin, &id, &other.id.to_string())
            }
            false => assert_eq!(execute_batch(&admin).succeeded, [id]),
        }
    }
}

#[test]
fn call_on_the_policy_is_found_and_reviewed_whatever_its_last_labels() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let id = (ConsentCall::new(1, 60, 900).set_policy("P1"))
        .say_turns(&["yes"])
        .finish_call(&fixture, ActionStatus::Parked);
    let mut other = (ConsentCall::new(2, 30, 900).remove_dialogue())
        .set_labels(&[
            ("policy", "P1"),
            ("claim", "C2"),
            ("card", "4111111111111111"),
        ])
        .set_labels(&[("policy", "p-1")])
        .set_labels(&[("policy", "P2"), ("claim", "C3"), ("card", "none")]);
    other.finish_call(&fixture, ActionStatus::Withdrawn);
    (ConsentCall::new(3, 20, 900)
        .set_policy("P1")
        .say_turns(&["yes"]))
    .finish_call(&fixture, ActionStatus::Succeeded);
    assert_not_executed(&admin, &id, &format!("calls {};", other.id));
    let search_label = |key: &str, value: &str| {
        let labels = vec![(key.to_owned(), value.to_owned())];
        search_ids(
            &admin,
            CallQuery {
                labels,
                ..Default::default()
            },
        )
    };
    assert_eq!(search_label("claim", "C2"), [other.id]);
    assert_eq!(search_label("card", "4111111111111111"), []);
}

#[test]
fn late_refusal_of_an_earlier_call_leaves_the_action_to_an_operator() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let (call, id) = park_approval(&fixture, 1);
    ConsentCall::new(1, 70, 900).append_entries(&fixture, &[EntryKind::Refusal]);
    assert_eq!(read_action(&admin, &call).state, ActionState::Parked);
    assert_not_executed(&admin, &id, "refused");
}

#[test]
fn unordered_refusal_needs_a_review_if_its_call_ended_before_the_approving_one() {
    for (age_minutes, duration_minutes, is_old) in [(600, 5, true), (62, 5, false), (30, 5, false)]
    {
        let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
        let mut refusing = ConsentCall::new(1, age_minutes, 900).say_turns(&["no"]);
        refusing.duration_minutes = duration_minutes;
        refusing.finish_call(&fixture, ActionStatus::Refused);
        refusing.append_entries(&fixture, &[EntryKind::Refusal]);
        let id = (ConsentCall::new(1, 60, 900).clear_sequence_length())
            .say_turns(&["yes"])
            .finish_call(&fixture, ActionStatus::Parked);
        assert_eq!(execute_batch(&admin).succeeded, [""; 0]);
        assert!(execute_after_review(&admin, &id, &[]).is_err());
        let state = execute_after_review(&admin, &id, &[refusing.id]).ok();
        assert_eq!(
            state,
            is_old.then_some(ActionState::Succeeded),
            "{age_minutes}"
        );
    }
}

#[test]
fn each_redial_is_named_and_needs_its_own_review() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let (_, id) = park_approval(&fixture, 1);
    let first_id = archive_redial(&fixture, 40, &["sorry wrong button"]);
    let second_id = archive_redial(&fixture, 30, &["please cancel the payment"]);
    assert_not_executed(&admin, &id, &format!("{first_id}, {second_id}"));
    let error = execute_after_review(&admin, &id, &[first_id]).unwrap_err();
    assert!(
        error.to_string().contains(&second_id.to_string()),
        "{error}"
    );
    assert_eq!(
        execute_after_review(&admin, &id, &[first_id, second_id]).unwrap(),
        ActionState::Succeeded
    );
}

#[test]
fn redial_that_needs_a_review_is_not_erased_before_the_action_is_resolved() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let (_, id) = park_approval(&fixture, 1);
    let redial_id = archive_redial(&fixture, 30, &["please cancel the payment"]);
    assert_eq!(
        admin.erase_call(redial_id).unwrap().unresolved_calls,
        [redial_id]
    );
    assert_eq!(
        admin.erase_caller("+447700900001").unwrap().erased_calls,
        []
    );
    admin.erase_before(kiln_net::read_unix_ms()).unwrap();
    assert_not_executed(&admin, &id, &redial_id.to_string());
    resolve_action(&admin, &id, Decision::Dismiss, false).unwrap();
    assert_eq!(
        admin.erase_call(redial_id).unwrap().erased_calls,
        [redial_id]
    );
}

/// Executes an action with a tool that gives no definite answer.
fn send_without_outcome(admin: &Admin, id: &str) {
    let tools = Toolbox::default().with_tool("pay", async |_| ToolOutcome::NeedsOperator);
    let resolution: Resolution =
        serde_json::from_str(r#"{"decision": "execute", "operator": "test"}"#).unwrap();
    assert!(
        admin
            .resolve_action(id, &resolution, &tools)
            .unwrap()
            .is_sent
    );
}

#[test]
fn action_with_an_unknown_outcome_is_not_sent_again_after_a_refusal() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let (_, id) = park_approval(&fixture, 1);
    send_without_outcome(&admin, &id);
    ConsentCall::new(1, 30, 900).append_entries(&fixture, &[EntryKind::Refusal]);
    assert_not_executed(&admin, &id, "refused");
    assert_eq!(
        resolve_action(&admin, &id, Decision::Confirm, false).unwrap(),
        ActionState::Succeeded
    );
}

#[test]
fn of_a_racing_confirmation_and_dismissal_only_one_succeeds() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    for claim in 1..=10 {
        let (call, id) = park_approval(&fixture, claim);
        send_without_outcome(&admin, &id);
        let resolve = |decision: &str| {
            let json = serde_json::json!({ "decision": decision, "operator": "test", "is_verified_unapplied": true });
            let result = admin.resolve_action(
                &id,
                &serde_json::from_value(json).unwrap(),
                &Toolbox::default(),
            );
            result.ok().map(|action| action.state)
        };
        let states = std::thread::scope(|scope| {
            let threads =
                ["dismiss", "confirm"].map(|decision| scope.spawn(move || resolve(decision)));
            threads.map(|thread| thread.join().unwrap())
        });
        assert_eq!(
            Vec::from_iter(states.into_iter().flatten()),
            [read_action(&admin, &call).state]
        );
    }
}

#[test]
fn batch_retries_unknown_outcomes_and_stops_when_the_tool_keeps_failing() {
    for (failure_count, expected_paid_count, expected_sent_count) in [(1, 8, 8), (usize::MAX, 0, 3)]
    {
        let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
        let calls = Vec::from_iter((1..=8).map(|claim| park_approval(&fixture, claim).0));
        let keys = std::sync::Mutex::new(Vec::new());
        let tools = Toolbox::default().with_tool("pay", move |call: kiln_agent::ToolCall| {
            let mut keys = keys.lock().unwrap();
            let attempt_count = keys
                .iter()
                .filter(|key| **key == call.idempotency_key)
                .count();
            keys.push(call.idempotency_key);
            std::future::ready(match attempt_count < failure_count {
                true => ToolOutcome::Retry,
                false => ToolOutcome::Succeeded("{}".into()),
            })
        });
        let batch = serde_json::from_str(r#"{"operator": "test", "limit": 10}"#).unwrap();
        let report = admin.execute_batch(batch, &tools).unwrap();
        let sent_count = calls
            .iter()
            .filter(|call| read_action(&admin, call).is_sent)
            .count();
        assert_eq!(
            (
                report.succeeded.len(),
                sent_count,
                report.failures.is_empty()
            ),
            (
                expected_paid_count,
                expected_sent_count,
                expected_paid_count > 0
            )
        );
    }
}

#[test]
fn approval_needs_a_review_unless_the_caller_ended_the_call() {
    use kiln_protocol::record::CloseReason;
    for reason in [CloseReason::Lost, CloseReason::PlatformFailure] {
        let (fixture, admin) = create_admin(&[]);
        let mut call = ConsentCall::new(1, 60, 900).say_turns(&["yes"]);
        call.close_reason = reason;
        let id = call.finish_call(&fixture, ActionStatus::Parked);
        assert_eq!(execute_batch(&admin).succeeded, [""; 0]);
        let error = resolve_action(&admin, &id, Decision::Execute, false).unwrap_err();
        assert!(error.to_string().contains("reviewed the audio"), "{error}");
    }
}

#[test]
fn call_whose_lookup_of_the_policy_got_no_answer_needs_a_review() {
    let (fixture, admin) = create_admin(&[]);
    let [id, other_id] = [(1, "4821930775"), (2, "4821930000")].map(|(claim, policy)| {
        let mut call = ConsentCall::new(claim, 60, 900)
            .set_policy(policy)
            .say_turns(&["yes"]);
        call.finish_call(&fixture, ActionStatus::Parked)
    });
    let mut redial = ConsentCall::new(3, 30, 900);
    redial.action.arguments = r#"{"policy_number":"4821930775"}"#.into();
    let mut redial = redial.remove_consent();
    redial.finish_call(&fixture, ActionStatus::Parked);
    assert_eq!(execute_batch(&admin).succeeded, [other_id]);
    assert_not_executed(&admin, &id, &redial.id.to_string());
}

#[test]
fn call_that_ended_before_the_lookup_of_its_spoken_policy_needs_a_review() {
    let (fixture, admin) = create_admin(&[]);
    let mut call = ConsentCall::new(1, 60, 900)
        .set_policy("4821930775")
        .say_turns(&["yes"]);
    let id = call.finish_call(&fixture, ActionStatus::Parked);
    let text =
        "my account is closed my policy is four eight two one nine three zero seven seven five";
    let mut redial = ConsentCall::new(3, 30, 900)
        .remove_dialogue()
        .say_turns(&[text]);
    redial.finish_call(&fixture, ActionStatus::Withdrawn);
    assert_not_executed(&admin, &id, &redial.id.to_string());
}

#[test]
fn dismissed_offer_is_not_paid_through_its_other_approval() {
    for dismisses_later in [true, false] {
        let (fixture, admin) = create_admin(&[]);
        let (_, earlier_id) = park_approval(&fixture, 1);
        let mut later = ConsentCall::new(1, 30, 900).say_turns(&["yes"]);
        let later_id = later.finish_call(&fixture, ActionStatus::Parked);
        let id = if dismisses_later {
            &later_id
        } else {
            &earlier_id
        };
        resolve_action(&admin, id, Decision::Dismiss, false).unwrap();
        assert_eq!(execute_batch(&admin).succeeded, [""; 0]);
        let state = if dismisses_later {
            assert_not_executed(&admin, &earlier_id, &later.id.to_string());
            execute_after_review(&admin, &earlier_id, &[later.id])
        } else {
            execute_after_review(&admin, &later_id, &[])
        };
        assert_eq!(state.unwrap(), ActionState::Succeeded);
    }
}

#[test]
fn action_cannot_be_dismissed_while_an_execution_is_in_flight() {
    let (fixture, admin) = create_admin(&[]);
    let (_, id) = park_approval(&fixture, 1);
    let build_resolution = |decision| -> Resolution {
        let json = serde_json::json!({ "decision": decision, "operator": "test", "is_verified_unapplied": true });
        serde_json::from_value(json).unwrap()
    };
    let (other_host, action_id) = (fixture.open_admin("other", Settings::default()), id.clone());
    let (sender, dismissals) = std::sync::mpsc::channel();
    let tools = Toolbox::default().with_tool("pay", move |_| {
        let dismiss = || {
            other_host.resolve_action(
                &action_id,
                &build_resolution("dismiss"),
                &Toolbox::default(),
            )
        };
        let result = std::thread::scope(|scope| scope.spawn(dismiss).join().unwrap());
        sender.send(result.map(|action| action.state)).unwrap();
        std::future::ready(ToolOutcome::NeedsOperator)
    });
    admin
        .resolve_action(&id, &build_resolution("execute"), &tools)
        .unwrap();
    let error = dismissals.try_recv().unwrap().unwrap_err();
    assert!(error.to_string().contains("in progress"), "{error}");
    admin
        .resolve_action(&id, &build_resolution("dismiss"), &tools)
        .unwrap();
}

#[test]
fn action_is_found_by_a_label_that_its_call_replaced() {
    let (fixture, admin) = create_admin(&[]);
    let id = (ConsentCall::new(1, 60, 900).say_turns(&["yes"]))
        .set_labels(&[("claim", "claim-2")])
        .finish_call(&fixture, ActionStatus::Parked);
    let query = kiln_admin::ActionQuery {
        search: Some("claim-1".into()),
        ..Default::default()
    };
    let actions = admin.list_parked_actions(&query).unwrap().actions;
    assert!(actions.iter().map(|action| &action.id).eq([&id]));
}

#[test]
fn action_cannot_be_dismissed_right_after_a_request_without_an_answer() {
    let (fixture, admin) = create_admin(&[]);
    let (_, id) = park_approval(&fixture, 1);
    let tools = Toolbox::default().with_tool("pay", async |_| ToolOutcome::Retry);
    let results = ["execute", "dismiss", "confirm"].map(|decision| {
        let json = serde_json::json!({ "decision": decision, "operator": "test", "is_verified_unapplied": true });
        (admin.resolve_action(&id, &serde_json::from_value(json).unwrap(), &tools)).is_ok()
    });
    assert_eq!(results, [true, false, true]);
}
