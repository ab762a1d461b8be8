use std::sync::{Arc, Mutex};
use std::thread;

use kiln_admin::detail::{ActionState, ParkReason};
use kiln_admin::{AuditEvent, Decision, Error, Resolution};
use kiln_agent::{ToolCall, ToolOutcome, Toolbox};

use crate::*;

/// A parked payout, and the requests that its tool has received.
struct ParkedPayout {
    _fixture: Fixture,
    admin: Admin,
    call_id: CallId,
    action_id: String,
    requests: Arc<Mutex<Vec<ToolCall>>>,
    is_verified_unapplied: bool,
}

impl ParkedPayout {
    fn new(age_hours: u64) -> Self {
        let calls = [
            make_call(1, age_hours, ActionStatus::Parked),
            make_call(2, 0, ActionStatus::Succeeded),
        ];
        let (_fixture, admin) = create_admin(&calls);
        let [action] = admin
            .list_parked_actions(false, 10)
            .unwrap()
            .actions
            .try_into()
            .unwrap();
        assert_eq!(action.park_reason, Some(ParkReason::HoldIncomplete));
        Self {
            _fixture,
            admin,
            call_id: calls[0].id,
            action_id: action.id,
            requests: Arc::default(),
            is_verified_unapplied: false,
        }
    }

    fn resolve_action(
        &self,
        decision: Decision,
        outcome: ToolOutcome,
    ) -> Result<ActionState, Error> {
        let requests = self.requests.clone();
        let toolbox = Toolbox::default().with_tool("pay", move |call| {
            requests.lock().unwrap().push(call);
            std::future::ready(outcome.clone())
        });
        let resolution = Resolution {
            decision,
            operator: "operator-1".into(),
            note: String::new(),
            is_verified_unapplied: self.is_verified_unapplied,
        };
        self.admin
            .resolve_action(&self.action_id, &resolution, &toolbox)
            .map(|action| action.state)
    }

    fn execute_action(&self) -> Result<ActionState, Error> {
        self.resolve_action(Decision::Execute, ToolOutcome::Succeeded("{}".into()))
    }

    fn dismiss_action(&self) -> Result<ActionState, Error> {
        self.resolve_action(Decision::Dismiss, ToolOutcome::Retry)
    }

    fn list_requests(&self) -> Vec<ToolCall> {
        self.requests.lock().unwrap().clone()
    }

    fn list_audit_events(&self) -> Vec<AuditEvent> {
        self.admin.list_parked_actions(true, 10).unwrap().actions[0]
            .audit
            .iter()
            .map(|entry| entry.event)
            .collect()
    }

    fn is_listed(&self) -> bool {
        !self
            .admin
            .list_parked_actions(false, 10)
            .unwrap()
            .actions
            .is_empty()
    }
}

#[test]
fn resolving_twice_sends_the_logged_request_once() {
    let payout = ParkedPayout::new(0);
    assert_eq!(payout.execute_action().unwrap(), ActionState::Succeeded);
    assert_eq!(payout.execute_action().unwrap(), ActionState::Succeeded);
    assert!(matches!(payout.dismiss_action(), Err(Error::Conflict(_))));
    let [request] = payout.list_requests().try_into().unwrap();
    assert_eq!(
        (request.idempotency_key, &*request.arguments),
        (format!("offer-{}", payout.call_id), r#"{"amount":900}"#)
    );
    assert!(!payout.is_listed());
    assert_eq!(
        payout.list_audit_events(),
        [AuditEvent::ExecutionRequested, AuditEvent::Succeeded]
    );
}

#[test]
fn unknown_outcome_stays_parked_and_is_retried_with_the_same_request() {
    let payout = ParkedPayout::new(0);
    assert_eq!(
        payout
            .resolve_action(Decision::Execute, ToolOutcome::Retry)
            .unwrap(),
        ActionState::Parked
    );
    assert!(payout.is_listed());
    assert_eq!(payout.execute_action().unwrap(), ActionState::Succeeded);
    let [first, second] = payout.list_requests().try_into().unwrap();
    assert_eq!(first, second);
}

#[test]
fn dismissal_after_an_unknown_outcome_is_audited_and_final() {
    let payout = ParkedPayout::new(0);
    payout
        .resolve_action(Decision::Execute, ToolOutcome::NeedsOperator)
        .unwrap();
    assert_eq!(payout.dismiss_action().unwrap(), ActionState::Dismissed);
    assert!(matches!(payout.execute_action(), Err(Error::Conflict(_))));
    assert_eq!(payout.list_requests().len(), 1);
    assert_eq!(
        payout.list_audit_events(),
        [AuditEvent::ExecutionRequested, AuditEvent::Dismissed]
    );
}

#[test]
fn racing_operators_send_a_request_only_if_the_execution_was_recorded_first() {
    for _ in 0..10 {
        let payout = ParkedPayout::new(0);
        thread::scope(|scope| {
            scope.spawn(|| payout.execute_action());
            scope.spawn(|| payout.dismiss_action());
        });
        match payout.list_audit_events()[..] {
            [AuditEvent::Dismissed] => assert_eq!(payout.list_requests().len(), 0),
            [AuditEvent::ExecutionRequested, .., AuditEvent::Succeeded] => {
                assert_eq!(payout.list_requests().len(), 1)
            }
            ref events => panic!("unexpected audit record {events:?}"),
        }
    }
}

#[test]
fn expired_key_needs_verification() {
    let mut payout = ParkedPayout::new(24);
    assert!(matches!(payout.execute_action(), Err(Error::Conflict(_))));
    assert_eq!(payout.list_requests(), []);
    payout.is_verified_unapplied = true;
    assert_eq!(payout.execute_action().unwrap(), ActionState::Succeeded);
}

#[test]
fn only_parked_actions_can_be_resolved() {
    let mut payout = ParkedPayout::new(0);
    payout.action_id = format!("{}-1-0-0", payout.call_id);
    assert!(matches!(payout.execute_action(), Err(Error::Conflict(_))));
    payout.action_id = format!("{}-9-0-0", payout.call_id);
    assert!(matches!(payout.execute_action(), Err(Error::NotFound(_))));
    payout.action_id = "../decisions".to_owned();
    assert!(matches!(
        payout.execute_action(),
        Err(Error::InvalidRequest(_))
    ));
    assert_eq!(payout.list_requests(), []);
}
