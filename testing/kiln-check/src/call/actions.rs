//! Derives from the log what the ledger may and must hold for a call.

use kiln_claims::api::Operation;
use kiln_protocol::dialogue::{Action, ActionId, ActionStatus};
use kiln_protocol::record::record::Kind;

use super::CallCheck;
use super::frames::LogIndexes;
use crate::ledger::{ActionFacts, ActionState, hash_request};

/// Any other result of a lookup claims to be an answer of the claims system.
const LOOKUP_TIMEOUT_BODY: &str = r#"{"error":"the claims system did not answer"}"#;

impl CallCheck<'_> {
    pub(super) fn collect_actions(&mut self, log_indexes: &LogIndexes) -> Vec<ActionFacts> {
        let mut actions: Vec<(ActionId, ActionFacts)> = Vec::new();
        let mut requests = Vec::new();
        for kind in self.iter_record_kinds() {
            if let Kind::StepCommitted(step) = kind {
                let planned_keys = step
                    .plan
                    .actions
                    .iter()
                    .filter_map(|action| action.business_key.as_ref());
                for key in planned_keys.chain(&step.plan.withdrawn_keys) {
                    for (_, facts) in &mut actions {
                        if facts.key == *key && facts.state == ActionState::Interrupted {
                            facts.state = ActionState::Withdrawn;
                        }
                    }
                }
                for (id, action) in step.iter_actions() {
                    let request = step
                        .plan
                        .consent
                        .as_ref()
                        .filter(|_| id.index as usize == step.plan.actions.len());
                    requests.extend(request.map(|request| (id, request)));
                    let key = action.build_idempotency_key(self.log.call_id, id);
                    let Some(mut facts) = build_facts(action, key) else {
                        continue;
                    };
                    facts.is_released = !action.needs_hold && request.is_none();
                    facts.approval_problem = match facts.operation == Operation::PayOffer {
                        true => self.find_consent_problem(id, action, log_indexes),
                        false => self.find_intent_problem(action, step),
                    };
                    actions.push((id, facts));
                }
            }
            for (id, facts) in &mut actions {
                match kind {
                    Kind::ActionReleased(released) if released.id == *id => {
                        facts.is_released = true
                    }
                    Kind::ExecutionDeferred(deferred) if deferred.id == *id => {
                        facts.is_released = true
                    }
                    Kind::ActionFinished(result) if result.id == *id => {
                        facts.state = match result.status() {
                            ActionStatus::Delayed => facts.state,
                            ActionStatus::Rejected
                                if facts.operation.is_lookup()
                                    && result.body == LOOKUP_TIMEOUT_BODY =>
                            {
                                ActionState::TimedOut
                            }
                            ActionStatus::Succeeded | ActionStatus::Rejected => ActionState::Done,
                            ActionStatus::Withdrawn
                                if requests.iter().any(|(request_id, _)| request_id == id) =>
                            {
                                ActionState::Withdrawn
                            }
                            ActionStatus::Withdrawn => ActionState::Interrupted,
                            ActionStatus::Parked => ActionState::Parked,
                            ActionStatus::Refused | ActionStatus::Duplicate => {
                                ActionState::Withdrawn
                            }
                        };
                    }
                    Kind::CallClosed(_)
                        if matches!(
                            facts.state,
                            ActionState::Unfinished | ActionState::Interrupted
                        ) =>
                    {
                        facts.state = ActionState::Abandoned;
                    }
                    _ => {}
                }
            }
        }
        requests.retain(|(request_id, _)| {
            actions
                .iter()
                .any(|(id, facts)| id == request_id && facts.state == ActionState::Parked)
        });
        let notifications = requests.iter().filter_map(|(id, request)| {
            self.build_notification_facts(*id, request.notification.as_ref()?)
        });
        actions
            .into_iter()
            .map(|(_, facts)| facts)
            .chain(notifications)
            .collect()
    }

    fn build_notification_facts(&self, id: ActionId, notification: &Action) -> Option<ActionFacts> {
        let ActionId { turn, step, index } = id;
        let mut facts = build_facts(
            notification,
            format!("{}-{turn}-{step}-{index}-notice", self.log.call_id),
        )?;
        let state = self.iter_record_kinds().find_map(|kind| match kind {
            Kind::NotificationFinished(result) if result.id == id => Some(match result.status() {
                ActionStatus::Parked => ActionState::Parked,
                _ => ActionState::Done,
            }),
            // The executor sends it after the call, unless the action succeeds.
            Kind::ExecutionDeferred(deferred) if deferred.id == id => Some(ActionState::Parked),
            Kind::CallClosed(_) => Some(ActionState::Abandoned),
            _ => None,
        });
        facts.state = state.unwrap_or(facts.state);
        Some(facts)
    }

    pub(super) fn describe_unpaid_approval(&self) -> Option<String> {
        let approval = self
            .observation
            .decisions
            .last()
            .filter(|decision| decision.is_approval)?;
        let frame = approval.first_frame;
        let mut description = format!(
            "call {}: approval at frame {frame} of {}",
            self.call_name,
            self.observation.digests.len()
        );
        for record in self
            .log
            .records
            .iter()
            .filter(|record| record.frame_count >= frame)
        {
            description += &match &record.kind {
                Some(Kind::StepCommitted(step)) => {
                    format!("; {:?} -> {:?}", step.input.transcript, step.reply)
                }
                Some(Kind::ActionFinished(result))
                    if result.tool == Operation::PayOffer.tool_name() =>
                {
                    match result.status() {
                        ActionStatus::Succeeded => return None,
                        status => format!("; payout {status:?} at frame {}", record.frame_count),
                    }
                }
                _ => continue,
            };
        }
        Some(description)
    }
}

/// Returns `None` for another agent's tool, which leaves nothing in the claims ledger.
fn build_facts(action: &Action, key: String) -> Option<ActionFacts> {
    Some(ActionFacts {
        operation: Operation::from_tool_name(&action.tool)?,
        key,
        request_hash: hash_request(&action.tool, &action.arguments),
        is_released: true,
        state: ActionState::Unfinished,
        approval_problem: None,
    })
}
