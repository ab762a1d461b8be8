//! What remains of an erased call's records.

use std::collections::BTreeSet;

use kiln_archive::LoggedRecord;
use kiln_protocol::Message;
use kiln_protocol::dialogue::{Action, ActionId, ActionResult, ActionStatus, ConsentRequest, Plan};
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{Record, StepCommitted};

const EMPTY_JSON: &str = "{}";

/// Empties a tool's `result`, which may quote the caller. It stays distinct from none.
pub(crate) fn redact_result(result: &mut Option<String>) {
    *result = result.as_ref().map(|_| EMPTY_JSON.into());
}

/// Keeps the close record, the requests and outcomes of actions that need consent, and the tool of
/// each parked action whose id leads to its audit record. This is an
/// allow-list, so a new kind of record is erased by default.
pub(crate) fn keep_payment_records(records: &[LoggedRecord]) -> Vec<LoggedRecord> {
    let (mut kept_ids, mut audited_ids) = (BTreeSet::new(), BTreeSet::new());
    let to_key = |id: ActionId| (id.turn, id.step, id.index);
    let parked_ids = BTreeSet::from_iter(records.iter().filter_map(|logged| {
        match Record::decode(logged.body.clone()).ok()?.kind? {
            Kind::ActionFinished(result) if result.status() == ActionStatus::Parked => {
                Some(to_key(result.id))
            }
            _ => None,
        }
    }));
    let redact_record = |logged: &LoggedRecord| {
        let record = Record::decode(logged.body.clone()).ok()?;
        let kind = match record.kind? {
            Kind::StepCommitted(StepCommitted {
                turn,
                step,
                epoch,
                plan,
                ..
            }) if plan.consent.is_some()
                || plan.actions.iter().any(|action| action.needs_hold)
                || parked_ids.iter().any(|id| (id.0, id.1) == (turn, step)) =>
            {
                let mut actions = plan.actions;
                for (index, action) in (0..).zip(&mut actions) {
                    if action.needs_hold {
                        kept_ids.insert((turn, step, index));
                    } else if parked_ids.contains(&(turn, step, index))
                        && action.business_key.is_none()
                    {
                        audited_ids.insert((turn, step, index));
                        *action = Action {
                            tool: action.tool.clone(),
                            arguments: EMPTY_JSON.into(),
                            ..Default::default()
                        };
                    } else {
                        *action = Action::default();
                    }
                }
                let consent = plan.consent.map(|request| {
                    kept_ids.insert((turn, step, actions.len() as u32));
                    Box::new(ConsentRequest {
                        action: request.action,
                        ..Default::default()
                    })
                });
                Kind::StepCommitted(StepCommitted {
                    turn,
                    step,
                    epoch,
                    plan: Plan {
                        actions,
                        consent,
                        ..Default::default()
                    },
                    ..Default::default()
                })
            }
            Kind::ActionReleased(released) if kept_ids.contains(&to_key(released.id)) => {
                Kind::ActionReleased(released)
            }
            Kind::ActionFinished(result) if kept_ids.contains(&to_key(result.id)) => {
                Kind::ActionFinished(ActionResult {
                    spoken_text: None,
                    ..result
                })
            }
            Kind::ActionFinished(ActionResult { id, status, .. })
                if audited_ids.contains(&to_key(id)) =>
            {
                Kind::ActionFinished(ActionResult {
                    id,
                    status,
                    ..Default::default()
                })
            }
            kind @ Kind::CallClosed(_) => kind,
            _ => return None,
        };
        let body = Record {
            kind: Some(kind),
            ..record
        }
        .encode_to_vec()
        .into();
        Some(LoggedRecord { body, ..*logged })
    };
    records.iter().filter_map(redact_record).collect()
}
