//! An operator's decision on a parked action.
//!
//! Each decision is an entry in the sequence of the action's business key, so operators and calls
//! agree on one outcome. A release is stored before its request is sent, and every request has the
//! idempotency key and the arguments that the call logged.

use std::collections::VecDeque;

use jiff::{SignedDuration, Timestamp};
use kiln_consent::sequence::{Admission, Obstacle, check_append};
use kiln_protocol::CallId;
use kiln_protocol::dialogue::AgentId;
use kiln_protocol::record::record::Kind;
use kiln_protocol::sequence::{EntryKind, Operator};
use kiln_protocol::worker::{Request, ToolRequest, ToolResponse, ToolStatus, request};
use serde::{Deserialize, Serialize};

use crate::detail::{ActionDetail, ActionState, decode_records};
use crate::later_calls::{CallSnapshot, LaterFinding};
use crate::tombstone::redact_result;
use crate::{ActionQuery, Admin, Error, Role, ToolRunner};

const MAX_TEXT_BYTES: usize = 2000;
/// A batch's concurrency grows from 1 to this while its requests get definite answers.
const MAX_BATCH_CONCURRENCY: usize = 64;
const MAX_BATCH_ATTEMPTS: u32 = 3;
/// A batch stops after this many actions in a row stay without an outcome, so the rest stay unsent.
const MAX_UNKNOWN_OUTCOMES: u32 = 3;

/// What to do with a parked action.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decision {
    /// Send the logged request.
    Execute,
    /// Close the action, which has not taken effect.
    Dismiss,
    /// Close a sent action that the external system shows as applied.
    Confirm,
}

/// An operator's decision on a parked action.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Resolution {
    /// What to do.
    pub decision: Decision,
    /// Who decided.
    #[serde(default)]
    pub operator: String,
    /// Why.
    #[serde(default)]
    pub note: String,
    /// The operator has checked in the external system that the action was not applied. Required
    /// to dismiss a sent action, and to execute once the idempotency key may have expired.
    #[serde(default)]
    pub is_verified_unapplied: bool,
    /// The operator has listened to the recording. See [`ActionDetail::needs_audio_review`].
    #[serde(default)]
    pub has_reviewed_audio: bool,
    /// The later calls that the operator has listened to. An execution is refused, with their ids,
    /// while the caller has other later calls without a new approval.
    #[serde(default)]
    pub reviewed_call_ids: Vec<CallId>,
}

/// A request to execute the actions with [`ActionDetail::is_batch_eligible`].
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    /// Who decided.
    #[serde(default)]
    pub operator: String,
    /// Why.
    #[serde(default)]
    pub note: String,
    /// As [`ActionQuery::limit`].
    pub limit: u32,
}

/// The result of a [`Batch`].
#[derive(Clone, Debug, Serialize)]
pub struct BatchReport {
    /// The ids of the actions that the external system applied.
    pub succeeded: Vec<String>,
    /// A description of each other outcome, and of each damaged object.
    pub failures: Vec<String>,
    /// Log groups without a reachable quorum. While there is one, no action is executed.
    pub unavailable_log_groups: Vec<u16>,
    /// More actions may be eligible.
    pub is_truncated: bool,
}

impl Admin {
    /// Applies `resolution` to the parked action `action_id` and returns its new state. The action
    /// stays parked if the external system gave no definite answer. Repeating the call is safe.
    pub fn resolve_action(
        &self,
        action_id: &str,
        resolution: &Resolution,
        tools: &dyn ToolRunner,
    ) -> Result<ActionDetail, Error> {
        resolution.validate()?;
        self.reapply_decisions()?;
        let mut action = self.read_parked_action(action_id)?;
        if (action.state, resolution.decision) == (ActionState::Parked, Decision::Execute)
            && self.dismiss_lost_release(&action, resolution)?
        {
            action = self.read_parked_action(action_id)?;
        }
        let snapshot = (resolution.decision == Decision::Execute && action.needs_consent())
            .then(|| self.take_uncached_snapshot(action.call_id))
            .transpose()?;
        self.apply_resolution(action, resolution, snapshot.as_ref(), tools)
    }

    /// Executing an action that needs consent needs a `snapshot`.
    fn apply_resolution(
        &self,
        action: ActionDetail,
        resolution: &Resolution,
        snapshot: Option<&CallSnapshot>,
        tools: &dyn ToolRunner,
    ) -> Result<ActionDetail, Error> {
        let append_conflict = || {
            self.append_entry(&action, resolution, EntryKind::Conflict, None)
                .map(drop)
        };
        let result = match (action.state, resolution.decision) {
            (ActionState::Parked, Decision::Execute) => {
                (self.check_execution(&action, resolution, snapshot)).and_then(|()| {
                    self.run_marked_execution(&action.id, || {
                        self.execute_action(&action, resolution, tools)
                    })
                })
            }
            (ActionState::Parked, Decision::Dismiss)
                if action.is_sent && self.is_executing(&action.id)? =>
            {
                Err(build_conflict(
                    &action,
                    "an execution is in progress, or began in the last 2 minutes and got no answer; check the external system after it",
                ))
            }
            (ActionState::Parked, Decision::Dismiss)
                if action.is_sent && !resolution.is_verified_unapplied =>
            {
                Err(build_conflict(
                    &action,
                    "it was sent and may have been applied; execute it again to learn the outcome, \
                    or check the external system and then confirm it or state that it is verified as unapplied",
                ))
            }
            (ActionState::Parked, Decision::Dismiss) => self
                .append_entry(&action, resolution, EntryKind::Dismissal, None)
                .map(drop),
            (ActionState::Parked, Decision::Confirm) if action.is_sent => self
                .append_entry(&action, resolution, EntryKind::Success, None)
                .map(drop),
            (ActionState::Parked, Decision::Confirm) => {
                Err(build_conflict(&action, "it was never sent"))
            }
            (ActionState::Dismissed, Decision::Dismiss)
            | (ActionState::Succeeded, Decision::Execute | Decision::Confirm)
            | (ActionState::Rejected, Decision::Execute) => append_conflict(),
            (ActionState::Dismissed, _) => Err(build_conflict(&action, Obstacle::Dismissed)),
            _ => Err(build_conflict(
                &action,
                action
                    .obstacle
                    .as_deref()
                    .unwrap_or("it was already executed"),
            )),
        };
        if let Err(Error::Conflict(_)) = result {
            append_conflict()?;
        }
        result.and_then(|()| self.read_parked_action(&action.id))
    }

    /// Executes, oldest first, the actions whose only defect is that the caller hung up in the hold.
    pub fn execute_batch(
        &self,
        batch: Batch,
        tools: &dyn ToolRunner,
    ) -> Result<BatchReport, Error> {
        self.execute_batch_as(batch, tools, Role::Administrator)
    }

    /// Like [`Self::execute_batch`], with the report that an operator with `role` may see.
    pub fn execute_batch_as(
        &self,
        batch: Batch,
        tools: &dyn ToolRunner,
        role: Role,
    ) -> Result<BatchReport, Error> {
        let resolution = Resolution::for_execution(batch.operator, batch.note);
        resolution.validate()?;
        self.reapply_decisions()?;
        let list = self.list_parked_actions(&ActionQuery {
            is_batch_only: true,
            limit: batch.limit,
            ..Default::default()
        })?;
        let mut report = BatchReport {
            succeeded: Vec::new(),
            failures: list.damaged_objects,
            unavailable_log_groups: list.unavailable_log_groups,
            is_truncated: list.is_truncated,
        };
        let mut queue = VecDeque::from_iter(list.actions.into_iter().map(|action| (action, 1)));
        let (mut concurrency, mut unknown_count) = (1, 0);
        while !queue.is_empty() && unknown_count < MAX_UNKNOWN_OUTCOMES {
            let attempts = Vec::from_iter(queue.drain(..concurrency.min(queue.len())));
            let snapshot = self.take_call_snapshot(attempts[0].0.call_id);
            let results = self
                .reader
                .archive()
                .map_concurrently(&attempts, |(action, _)| {
                    let snapshot = snapshot.as_ref().map_err(ToString::to_string)?;
                    self.read_parked_action(&action.id)
                        .and_then(|action| {
                            self.apply_resolution(action, &resolution, Some(snapshot), tools)
                        })
                        .map_err(|error| error.to_string())
                });
            let (mut retries, mut answered_count) = (Vec::new(), 0);
            for ((action, attempt), result) in attempts.into_iter().zip(results) {
                let id = action.id.clone();
                match result.map(|action| (action.state, action)) {
                    Ok((ActionState::Succeeded, _)) => report.succeeded.push(id),
                    Ok((ActionState::Rejected, rejected)) => {
                        let rejected = self.encode_action(&rejected, role).unwrap_or_default();
                        let reason = rejected["result"].as_str().unwrap_or_default();
                        report.failures.push(format!("{id} was rejected: {reason}"))
                    }
                    Ok(_) if attempt < MAX_BATCH_ATTEMPTS => {
                        retries.push((action, attempt + 1));
                        continue;
                    }
                    Ok(_) => {
                        report
                            .failures
                            .push(format!("{id} was sent, and its outcome is unknown"));
                        unknown_count += 1;
                        continue;
                    }
                    Err(error) => {
                        report.failures.push(format!("{id}: {error}"));
                        continue;
                    }
                }
                (answered_count, unknown_count) = (answered_count + 1, 0);
            }
            // The tool's slots are unknown here, and a request that waits too long for one times out.
            concurrency = match retries.is_empty() {
                true => MAX_BATCH_CONCURRENCY.min(concurrency + usize::div_ceil(answered_count, 2)),
                false => (answered_count / 2).max(1),
            };
            retries
                .into_iter()
                .rev()
                .for_each(|retry| queue.push_front(retry));
        }
        report
            .failures
            .extend(queue.iter().map(|(action, attempt)| match attempt {
                1 => format!("{} was not sent, because the tool keeps failing", action.id),
                _ => format!("{} was sent, and its outcome is unknown", action.id),
            }));
        Ok(report)
    }

    /// Also takes the call off the list of unresolved calls if none of its actions waits.
    pub(crate) fn read_parked_action(&self, action_id: &str) -> Result<ActionDetail, Error> {
        let call_id = action_id
            .split_once('-')
            .and_then(|(call_id, _)| call_id.parse().ok());
        let call_id = call_id.ok_or_else(|| {
            Error::InvalidRequest(format!(
                "invalid action id {action_id:?}: expected CALL-TURN-STEP-INDEX"
            ))
        })?;
        let safeguards = self.safeguards.lock().clone();
        self.restore_guard
            .reapply_resolutions(&safeguards, action_id)?;
        let records = decode_records(&self.read_log(call_id)?.records)?;
        let actions = self.read_actions(call_id, &records)?;
        if records
            .last()
            .is_some_and(|record| matches!(record.kind, Some(Kind::CallClosed(_))))
            && actions
                .iter()
                .all(|action| action.state != ActionState::Parked)
        {
            self.index.mark_resolved(&[call_id])?;
        }
        match actions.into_iter().find(|action| action.id == action_id) {
            Some(action) if action.park_reason.is_some() => Ok(action),
            Some(_) => Err(Error::Conflict(format!("action {action_id} is not parked"))),
            None => Err(Error::NotFound(format!("action {action_id}"))),
        }
    }

    /// Returns whether the request may still be in flight.
    fn execute_action(
        &self,
        action: &ActionDetail,
        resolution: &Resolution,
        tools: &dyn ToolRunner,
    ) -> Result<bool, Error> {
        let agent = self.read_agent(action)?;
        // A stored release makes the action count as sent.
        let send_request = tools.connect(&agent)?;
        let is_first = self.store_release(action, resolution)? && !action.is_sent;
        let response = send_request(build_request(
            action.call_id,
            agent,
            action.build_tool_request(),
        ));
        self.store_response(action, resolution, response, is_first)
    }

    /// Stores a release of `action`, or else a resend. Returns whether it is a release.
    pub(crate) fn store_release(
        &self,
        action: &ActionDetail,
        resolution: &Resolution,
    ) -> Result<bool, Error> {
        let is_new = self.append_entry(action, resolution, EntryKind::Release, None)?;
        if !is_new {
            self.append_entry(action, resolution, EntryKind::Resend, None)?;
        }
        Ok(is_new)
    }

    /// Stores the outcome in `response`, if it has one. `is_first` means that no other request can have
    /// been sent. Returns whether the request may still be in flight.
    pub(crate) fn store_response(
        &self,
        action: &ActionDetail,
        resolution: &Resolution,
        response: ToolResponse,
        is_first: bool,
    ) -> Result<bool, Error> {
        let kind = match response.status() {
            ToolStatus::Succeeded => EntryKind::Success,
            ToolStatus::Rejected if response.is_attempt_only() && !is_first => {
                return Ok(false);
            }
            ToolStatus::Rejected => EntryKind::Rejection,
            ToolStatus::Retry => return Ok(true),
            ToolStatus::NeedsOperator => return Ok(false),
        };
        self.append_entry(action, resolution, kind, Some(response.body))
            .map(|_| false)
    }

    /// Returns the agent of the action's call, in the version that planned the action.
    pub(crate) fn read_agent(&self, action: &ActionDetail) -> Result<AgentId, Error> {
        let mut agent = AgentId {
            name: kiln_protocol::DEFAULT_AGENT.into(),
            version: 0,
        };
        for record in decode_records(&self.read_log(action.call_id)?.records)? {
            match record.kind {
                Some(Kind::CallOpened(opened)) => agent.name = opened.agent.unwrap_or(agent.name),
                Some(Kind::StepCommitted(step)) => {
                    agent.version = step.plan.agent_version.unwrap_or(agent.version);
                    if (step.iter_actions())
                        .any(|(id, _)| id.format_with_call(action.call_id) == action.id)
                    {
                        break;
                    }
                }
                _ => {}
            }
        }
        Ok(agent)
    }

    /// Applies the rules that the sequence cannot.
    fn check_execution(
        &self,
        action: &ActionDetail,
        resolution: &Resolution,
        snapshot: Option<&CallSnapshot>,
    ) -> Result<(), Error> {
        let lifetime_hours = self.settings.idempotency_key_lifetime_hours;
        let age = Timestamp::now().duration_since(action.call_started_at);
        let cause = if let Some(obstacle) = &action.obstacle {
            obstacle.clone()
        } else if !action.is_sent && self.read_log(action.call_id)?.erased_unix_ms.is_some() {
            "its evidence was erased".to_owned()
        } else if let Some(snapshot) = snapshot.filter(|_| action.needs_consent())
            && let Some(finding) =
                self.check_later_calls(action, snapshot, &resolution.reviewed_call_ids)?
        {
            match finding {
                LaterFinding::Forbidden(call_id, obstacle) => {
                    format!("{obstacle}; see call {call_id}")
                }
                LaterFinding::Uncertain(cause) => {
                    format!("a refusal in another call cannot be ruled out: {cause}")
                }
                LaterFinding::NeedsReview(call_ids) => format!(
                    "the caller may have withdrawn in the later calls {}; listen to each, then give its id as a reviewed call",
                    Vec::from_iter(call_ids.iter().map(ToString::to_string)).join(", ")
                ),
            }
        } else if action.needs_audio_review && !resolution.has_reviewed_audio {
            "its evidence does not prove consent; listen to the recording, then state that you have reviewed the audio".to_owned()
        } else if action.needs_consent()
            && self.may_lack_later_calls(action.call_id)?
            && !resolution.is_verified_unapplied
        {
            "later calls may have refused or paid it, and were lost with a log group or when the archive was restored, \
             or erased while they or it were unreadable, as when its log group was unreachable; check with \
             the caller and the external system, then state that the action is verified as unapplied".to_owned()
        } else if (action.is_sent || action.needs_external_deduplication())
            && age >= SignedDuration::from_hours(lifetime_hours.into())
            && !resolution.is_verified_unapplied
        {
            format!(
                "the call is over {lifetime_hours} hours old, so idempotency key {:?} may have expired and a second \
                 request could be applied twice; check the external system, then state that the action is verified as unapplied",
                action.idempotency_key
            )
        } else {
            return Ok(());
        };
        Err(build_conflict(action, cause))
    }

    /// Appends the operator's entry. Returns `false` if the action has another entry of `kind`.
    pub(crate) fn append_entry(
        &self,
        action: &ActionDetail,
        resolution: &Resolution,
        kind: EntryKind,
        result: Option<String>,
    ) -> Result<bool, Error> {
        let mut append = action.release.clone();
        append.entry.set_kind(kind);
        append.entry.result = result;
        append.entry.operator = Some(resolution.build_operator());
        if kind == EntryKind::Dismissal {
            append.known_length = action.sequence_length;
        }
        let entries = self.reader.archive().append_to_sequence(&append)?;
        let admission =
            check_append(&entries, &append).map_err(|obstacle| build_conflict(action, obstacle))?;
        match admission {
            Admission::Stored(index) if entries[index] == append.entry => {
                if !action.needs_consent() {
                    // No erasure reaches a safeguard.
                    redact_result(&mut append.entry.result);
                }
                (self.restore_guard).record_resolution(&action.id, index, &append)?;
                Ok(true)
            }
            _ => Ok(false),
        }
    }
}

pub(crate) fn build_request(call_id: CallId, agent: AgentId, request: ToolRequest) -> Request {
    Request {
        call_id,
        agent: Some(agent),
        kind: Some(request::Kind::Tool(request)),
        ..Default::default()
    }
}

impl ActionDetail {
    pub(crate) fn build_tool_request(&self) -> ToolRequest {
        ToolRequest {
            tool: self.tool.clone(),
            arguments: self.arguments.clone(),
            idempotency_key: self.idempotency_key.clone(),
            ..Default::default()
        }
    }
}

impl Resolution {
    /// Builds a decision to execute that rests on no review.
    pub(crate) fn for_execution(operator: String, note: String) -> Self {
        Self {
            decision: Decision::Execute,
            operator,
            note,
            is_verified_unapplied: false,
            has_reviewed_audio: false,
            reviewed_call_ids: Vec::new(),
        }
    }

    pub(crate) fn build_operator(&self) -> Operator {
        Operator {
            name: self.operator.clone(),
            note: self.note.clone(),
            unix_ms: kiln_net::read_unix_ms(),
            is_verified_unapplied: self.is_verified_unapplied,
        }
    }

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
}

pub(crate) fn build_conflict(action: &ActionDetail, cause: impl std::fmt::Display) -> Error {
    Error::Conflict(format!(
        "the decision on action {} had no effect: {cause}",
        action.id
    ))
}
