//! Parked actions: listing them, and an operator's decision with its audit record.
//!
//! Audit entries are write-once archive documents, so concurrent operators agree on one decision.
//! The decision is durable before any request is sent, and every request uses the idempotency key
//! and the arguments that the call logged.

use jiff::{SignedDuration, Timestamp};
use kiln_agent::{ToolCall, Toolbox};
use kiln_protocol::CallId;
use kiln_protocol::record::Record;
use kiln_protocol::worker::ToolStatus;
use serde::{Deserialize, Serialize};

use crate::detail::{ActionDetail, ActionState, decode_records, list_actions};
use crate::index::Term;
use crate::search::validate_limit;
use crate::{Admin, Error};

/// The first decision on an action.
const DECISIONS: &str = "decisions";
/// A dismissal after an execution whose outcome stayed unknown.
const DISMISSALS: &str = "dismissals";
/// The external system's answer to an execution.
const OUTCOMES: &str = "outcomes";
const MAX_TEXT_BYTES: usize = 2000;
const CALLS_PER_BATCH: usize = 64;

/// What to do with a parked action.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decision {
    /// Send the logged request.
    Execute,
    /// Close the action without sending anything.
    Dismiss,
}

/// An operator's decision on a parked action.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Resolution {
    /// What to do.
    pub decision: Decision,
    /// Who decided.
    pub operator: String,
    /// Why.
    #[serde(default)]
    pub note: String,
    /// The operator has checked in the external system that the action was not applied. Required
    /// once the idempotency key may have expired.
    #[serde(default)]
    pub is_verified_unapplied: bool,
}

/// One step in the resolution of an action.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEntry {
    /// What happened.
    pub event: AuditEvent,
    /// When.
    pub at: Timestamp,
    /// Who caused it.
    pub operator: String,
    /// The operator's note.
    pub note: String,
    /// The operator stated that the action had not been applied.
    pub is_verified_unapplied: bool,
    /// The tool's result, as JSON text.
    pub result: Option<String>,
}

/// The kind of an [`AuditEntry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditEvent {
    /// The operator decided to send the request.
    ExecutionRequested,
    /// The operator closed the action.
    Dismissed,
    /// The external system applied the request, now or earlier.
    Succeeded,
    /// The external system refused the request.
    Rejected,
}

/// Parked actions, newest call first.
#[derive(Clone, Debug, Serialize)]
pub struct ActionList {
    /// The actions.
    pub actions: Vec<ActionDetail>,
    /// More actions exist than the requested limit.
    pub is_truncated: bool,
    /// Log groups without a reachable quorum, whose live calls may be missing.
    pub unavailable_log_groups: Vec<u16>,
    /// A description of each damaged object that may hide an action.
    pub damaged_objects: Vec<String>,
}

impl Admin {
    /// Returns up to `limit` parked actions.
    pub fn list_parked_actions(
        &self,
        includes_resolved: bool,
        limit: u32,
    ) -> Result<ActionList, Error> {
        validate_limit(limit)?;
        let mut list = self.find_all_calls(if includes_resolved {
            Term::Parked
        } else {
            Term::Unresolved
        })?;
        let (mut actions, mut resolved_ids) = (Vec::new(), Vec::new());
        for calls in list.calls.chunks(CALLS_PER_BATCH) {
            let results = self.reader.archive().map_concurrently(calls, |call| {
                self.read_actions(call.id, &decode_records(&self.read_log(call.id)?.records)?)
            });
            for (call, result) in calls.iter().zip(results) {
                let Some(call_actions) = Error::collect_damage(result, &mut list.damaged_objects)?
                else {
                    continue;
                };
                let is_open = |action: &ActionDetail| action.state == ActionState::Parked;
                if call.close_reason.is_some()
                    && !includes_resolved
                    && !call_actions.iter().any(is_open)
                {
                    resolved_ids.push(call.id);
                }
                actions.extend(call_actions.into_iter().filter(|action| {
                    is_open(action) || includes_resolved && action.park_reason.is_some()
                }));
            }
            if actions.len() > limit as usize {
                break;
            }
        }
        self.index.mark_resolved(&resolved_ids)?;
        let is_truncated = actions.len() > limit as usize;
        actions.truncate(limit as usize);
        Ok(ActionList {
            actions,
            is_truncated,
            unavailable_log_groups: list.unavailable_log_groups,
            damaged_objects: list.damaged_objects,
        })
    }

    /// Applies `resolution` to the parked action `action_id` and returns its new state. The action
    /// stays parked if the external system gave no definite answer. Repeating the call is safe.
    pub fn resolve_action(
        &self,
        action_id: &str,
        resolution: &Resolution,
        toolbox: &Toolbox,
    ) -> Result<ActionDetail, Error> {
        resolution.validate()?;
        let mut action = self.read_parked_action(action_id)?;
        if action.state == ActionState::Parked {
            match resolution.decision {
                Decision::Execute => self.execute_action(&action, resolution, toolbox)?,
                Decision::Dismiss => self.dismiss_action(&action, resolution)?,
            }
            action = self.read_parked_action(action_id)?;
        }
        match (resolution.decision, action.state) {
            (Decision::Execute, ActionState::Dismissed) => Err(Error::Conflict(format!(
                "action {action_id} was already dismissed"
            ))),
            (Decision::Dismiss, ActionState::Succeeded | ActionState::Rejected) => Err(
                Error::Conflict(format!("action {action_id} was already executed")),
            ),
            _ => Ok(action),
        }
    }

    /// Returns the actions in `records`, with the audit entries of those that were parked.
    pub(crate) fn read_actions(
        &self,
        call_id: CallId,
        records: &[Record],
    ) -> Result<Vec<ActionDetail>, Error> {
        let mut actions = list_actions(call_id, records);
        for action in actions
            .iter_mut()
            .filter(|action| action.state == ActionState::Parked)
        {
            // An outcome comes last, because it is the truth even if a dismissal raced with it.
            for collection in [DECISIONS, DISMISSALS, OUTCOMES] {
                if let Some(document) = self
                    .reader
                    .archive()
                    .read_document(collection, &action.id)?
                {
                    let entry = decode_entry(&document)?;
                    action.state = match entry.event {
                        AuditEvent::ExecutionRequested => ActionState::Parked,
                        AuditEvent::Dismissed => ActionState::Dismissed,
                        AuditEvent::Succeeded => ActionState::Succeeded,
                        AuditEvent::Rejected => ActionState::Rejected,
                    };
                    action.result.clone_from(&entry.result);
                    action.audit.push(entry);
                }
            }
        }
        Ok(actions)
    }

    fn read_parked_action(&self, action_id: &str) -> Result<ActionDetail, Error> {
        let call_id = action_id
            .split_once('-')
            .and_then(|(call_id, _)| call_id.parse().ok());
        let call_id = call_id.ok_or_else(|| {
            Error::InvalidRequest(format!(
                "invalid action id {action_id:?}: expected CALL-TURN-STEP-INDEX"
            ))
        })?;
        let records = decode_records(&self.read_log(call_id)?.records)?;
        match self
            .read_actions(call_id, &records)?
            .into_iter()
            .find(|action| action.id == action_id)
        {
            Some(action) if action.park_reason.is_some() => Ok(action),
            Some(_) => Err(Error::Conflict(format!("action {action_id} is not parked"))),
            None => Err(Error::NotFound(format!("action {action_id}"))),
        }
    }

    fn execute_action(
        &self,
        action: &ActionDetail,
        resolution: &Resolution,
        toolbox: &Toolbox,
    ) -> Result<(), Error> {
        let lifetime_hours = self.settings.idempotency_key_lifetime_hours;
        let age = Timestamp::now().duration_since(action.call_started_at);
        if age >= SignedDuration::from_hours(lifetime_hours.into())
            && !resolution.is_verified_unapplied
        {
            return Err(Error::Conflict(format!(
                "the call is over {lifetime_hours} hours old, so idempotency key {:?} may have expired and a second \
                 request could be applied twice; check the external system, then state that the action is verified as unapplied",
                action.idempotency_key
            )));
        }
        let decision = self.put_entry(
            DECISIONS,
            action,
            &resolution.build_entry(AuditEvent::ExecutionRequested),
        )?;
        if decision.event != AuditEvent::ExecutionRequested {
            return Ok(());
        }
        let call = ToolCall {
            call_id: action.call_id.to_string(),
            tool: action.tool.clone(),
            arguments: action.arguments.clone(),
            idempotency_key: action.idempotency_key.clone(),
            ..Default::default()
        };
        let response = crate::RUNTIME.block_on(toolbox.invoke(call));
        let event = match response.status() {
            ToolStatus::Succeeded => AuditEvent::Succeeded,
            ToolStatus::Rejected => AuditEvent::Rejected,
            ToolStatus::Retry | ToolStatus::NeedsOperator => return Ok(()),
        };
        let outcome = AuditEntry {
            result: Some(response.body),
            ..resolution.build_entry(event)
        };
        self.put_entry(OUTCOMES, action, &outcome).map(drop)
    }

    fn dismiss_action(&self, action: &ActionDetail, resolution: &Resolution) -> Result<(), Error> {
        let entry = resolution.build_entry(AuditEvent::Dismissed);
        if self.put_entry(DECISIONS, action, &entry)?.event != AuditEvent::Dismissed {
            // The operator must have seen the execution, which may have been applied.
            if action.audit.is_empty() {
                return Err(Error::Conflict(format!(
                    "another operator is executing action {}",
                    action.id
                )));
            }
            self.put_entry(DISMISSALS, action, &entry)?;
        }
        Ok(())
    }

    /// Stores `entry` unless `collection` has one for the action, and returns the stored entry.
    fn put_entry(
        &self,
        collection: &str,
        action: &ActionDetail,
        entry: &AuditEntry,
    ) -> Result<AuditEntry, Error> {
        let document = serde_json::to_vec(entry).expect("an audit entry is valid JSON");
        decode_entry(&self.reader.archive().put_document(
            collection,
            &action.id,
            document.into(),
        )?)
    }
}

impl Resolution {
    fn validate(&self) -> Result<(), Error> {
        if self.operator.trim().is_empty() {
            return Err(Error::InvalidRequest("`operator` is empty".to_owned()));
        }
        if self.operator.len().max(self.note.len()) > MAX_TEXT_BYTES {
            return Err(Error::InvalidRequest(format!(
                "`operator` and `note` are limited to {MAX_TEXT_BYTES} bytes each"
            )));
        }
        Ok(())
    }

    fn build_entry(&self, event: AuditEvent) -> AuditEntry {
        AuditEntry {
            event,
            at: crate::to_timestamp(kiln_net::read_unix_ms()),
            operator: self.operator.clone(),
            note: self.note.clone(),
            is_verified_unapplied: self.is_verified_unapplied,
            result: None,
        }
    }
}

fn decode_entry(document: &[u8]) -> Result<AuditEntry, Error> {
    serde_json::from_slice(document).map_err(|error| Error::Decode(error.to_string()))
}
