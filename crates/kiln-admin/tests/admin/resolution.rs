use std::sync::{Arc, Mutex};
use std::thread;

use kiln_admin::detail::{ActionState, ParkReason};
use kiln_admin::{AuditEvent, Decision, Error, Resolution};
use kiln_agent::{ToolCall, ToolOutcome, Toolbox};

use crate::*;

/// A parked payout, and the requests that its tool has received.
struct ParkedPayout {
    fixture: Fixture,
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
        let (fixture, admin) = create_admin(&calls);
        let [action] = admin
            .list_parked_actions(&Default::default())
            .unwrap()
            .actions
            .try_into()
            .unwrap();
        assert_eq!(action.park_reason, Some(ParkReason::HoldIncomplete));
        Self {
            fixture,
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
        let (requests, tool_outcome) = (self.requests.clone(), outcome.clone());
        let toolbox = Toolbox::default().with_tool("pay", move |call| {
            requests.lock().unwrap().push(call);
            std::future::ready(tool_outcome.clone())
        });
        let resolution = Resolution {
            decision,
            operator: "operator-1".into(),
            note: format!("{decision:?} {outcome:?}"),
            is_verified_unapplied: self.is_verified_unapplied,
            has_reviewed_audio: true,
            reviewed_call_ids: Vec::new(),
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
        self.admin
            .list_parked_actions(&kiln_admin::ActionQuery {
                includes_resolved: true,
                ..Default::default()
            })
            .unwrap()
            .actions[0]
            .audit
            .iter()
            .map(|entry| entry.event)
            .collect()
    }

    fn is_listed(&self) -> bool {
        !self
            .admin
            .list_parked_actions(&Default::default())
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
        [
            AuditEvent::ExecutionRequested,
            AuditEvent::Succeeded,
            AuditEvent::NoEffect,
            AuditEvent::NoEffect
        ]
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
    assert_eq!(
        payout.list_audit_events()[..2],
        [AuditEvent::ExecutionRequested; 2]
    );
}

#[test]
fn sent_action_is_closed_only_by_what_the_external_system_shows() {
    for (decision, expected) in [
        (Decision::Dismiss, ActionState::Dismissed),
        (Decision::Confirm, ActionState::Succeeded),
    ] {
        let mut payout = ParkedPayout::new(0);
        assert!(
            payout
                .resolve_action(Decision::Confirm, ToolOutcome::Retry)
                .is_err()
        );
        payout
            .resolve_action(Decision::Execute, ToolOutcome::NeedsOperator)
            .unwrap();
        assert!(matches!(payout.dismiss_action(), Err(Error::Conflict(_))));
        payout.is_verified_unapplied = decision == Decision::Dismiss;
        assert_eq!(
            payout.resolve_action(decision, ToolOutcome::Retry).unwrap(),
            expected
        );
        let events = payout.list_audit_events();
        assert!(events.contains(&AuditEvent::ExecutionRequested));
        match (decision, events.last(), payout.execute_action()) {
            (Decision::Dismiss, Some(AuditEvent::Dismissed), Err(Error::Conflict(_)))
            | (Decision::Confirm, Some(AuditEvent::Succeeded), Ok(ActionState::Succeeded)) => {}
            outcome => panic!("unexpected outcome {outcome:?}"),
        }
        assert_eq!(payout.list_requests().len(), 1);
        assert!(payout.admin.read_call(payout.call_id).unwrap().actions[1].is_sent);
    }
}

#[test]
fn racing_operators_get_one_outcome_and_the_loser_is_told() {
    for _ in 0..20 {
        let payout = ParkedPayout::new(0);
        let (execution, dismissal) = thread::scope(|scope| {
            let execution = scope.spawn(|| payout.execute_action());
            let dismissal = scope.spawn(|| payout.dismiss_action());
            (execution.join().unwrap(), dismissal.join().unwrap())
        });
        match (execution, dismissal, payout.list_requests().len()) {
            (Ok(ActionState::Succeeded), Err(Error::Conflict(_)), 1)
            | (Err(Error::Conflict(_)), Ok(ActionState::Dismissed), 0) => {}
            outcome => panic!("unexpected outcome {outcome:?}"),
        }
        assert!(payout.list_audit_events().contains(&AuditEvent::NoEffect));
    }
}

#[test]
fn dismissal_that_version_0_1_0_recorded_is_final() {
    let payout = ParkedPayout::new(0);
    let document = r#"{"event":"dismissed","at":"2027-01-01T00:00:00Z","operator":"operator-0","note":"","is_verified_unapplied":false,"result":null}"#;
    payout
        .fixture
        .archive
        .put_document("decisions", &payout.action_id, document.into())
        .unwrap();
    assert!(matches!(payout.execute_action(), Err(Error::Conflict(_))));
    assert!(!payout.is_listed());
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
