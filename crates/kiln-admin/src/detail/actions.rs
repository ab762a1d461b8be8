//! A call's actions, as its log describes them.

use std::collections::BTreeMap;

use kiln_consent::sequence::build_entry;
use kiln_protocol::CallId;
use kiln_protocol::dialogue::{Action, ActionId, ActionResult, ActionStatus};
use kiln_protocol::record::Record;
use kiln_protocol::record::record::Kind;
use kiln_protocol::sequence::{Append, Entry, EntryKind, Operator};
use serde::Serialize;

use super::evidence::build_evidence;
use super::{Evidence, to_milliseconds};
use crate::{AuditEntry, RelatedEvent};

/// One action and its outcome.
#[derive(Clone, Debug, Serialize)]
pub struct ActionDetail {
    /// `CALL-TURN-STEP-INDEX`.
    pub id: String,
    /// The call.
    pub call_id: CallId,
    /// The start of the call.
    pub call_started_at: jiff::Timestamp,
    /// The caller's number; empty once erased.
    pub caller: String,
    /// The call's labels when the action was planned.
    pub labels: BTreeMap<String, String>,
    /// The tool's name.
    pub tool: String,
    /// The logged arguments, as JSON text.
    pub arguments: String,
    /// The key of every request for this action.
    pub idempotency_key: String,
    /// The current state, an operator's resolution included.
    pub state: ActionState,
    /// The tool's result, as JSON text.
    pub result: Option<String>,
    /// When the plan was committed.
    pub committed_ms: u64,
    /// When the hold ended with a release.
    pub released_ms: Option<u64>,
    /// When the call logged its latest outcome.
    pub finished_ms: Option<u64>,
    /// Present for an action that needs consent, such as a payout.
    pub evidence: Option<Evidence>,
    /// Present if the action was parked.
    pub park_reason: Option<ParkReason>,
    /// The operators' decisions and their outcomes.
    pub audit: Vec<AuditEntry>,
    /// A call or an operator may have sent the request.
    pub is_sent: bool,
    /// For an action that was parked, what happened to the others with its business key.
    pub related_events: Vec<RelatedEvent>,
    /// Why an operator cannot execute it.
    pub obstacle: Option<String>,
    /// The evidence has a defect besides the end of the call, so an operator must listen first.
    pub needs_audio_review: bool,
    /// The only defect is that the call ended in the hold, over ten minutes ago.
    pub is_batch_eligible: bool,
    /// The executor takes it: it is deferrable, or the caller confirmed that it may be sent after the call.
    pub is_deferred: bool,
    #[serde(skip)]
    is_deferrable: bool,
    #[serde(skip)]
    has_completed_hold: bool,
    /// The request's `notification` action.
    #[serde(skip)]
    pub(crate) notification: Option<Action>,
    /// An operator's release of this action.
    #[serde(skip)]
    pub(crate) release: Append,
    /// The length of the sequence that the other fields reflect.
    #[serde(skip)]
    pub(crate) sequence_length: u32,
    /// The earlier calls whose refusals `release` skips, although the call could not order them before its request.
    #[serde(skip)]
    pub(crate) unordered_call_ids: Vec<CallId>,
}

/// The state of an action.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ActionState {
    /// Waiting for the caller's answer or for the hold to pass.
    Held,
    /// Being sent or retried by the call's controller.
    Running,
    /// Applied by the external system.
    Succeeded,
    /// Refused by the external system.
    Rejected,
    /// The caller did not approve it, or interrupted the hold. It was never sent.
    Withdrawn,
    /// The caller refused it, on this call or a later one. It was never sent.
    Refused,
    /// Another action with its business key was sent instead.
    Duplicate,
    /// Waiting for an operator.
    Parked,
    /// An operator closed it without a result.
    Dismissed,
}

/// Why an action needs an operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ParkReason {
    /// The call ended before the hold did.
    HoldIncomplete,
    /// The hold was complete, but the call could not store the release in time.
    ReleaseNotStored,
    /// The hold was interrupted and the caller neither approved again nor refused.
    NotReapproved,
    /// The call sent the action and did not learn the outcome.
    OutcomeUnknown,
}

/// Returns the actions as logged, without what happened after the call.
pub(crate) fn list_actions(call_id: CallId, records: &[Record]) -> Vec<ActionDetail> {
    let (mut actions, mut caller, mut labels) = (Vec::<ActionDetail>::new(), "", BTreeMap::new());
    for (record_index, record) in records.iter().enumerate() {
        let at_ms = to_milliseconds(record.frame_count);
        match &record.kind {
            Some(Kind::CallOpened(opened)) => caller = &opened.caller_number,
            Some(Kind::StepCommitted(step)) => {
                labels.extend(step.plan.labels.clone());
                labels.remove(kiln_protocol::OBJECTION_LABEL);
                // Erasure leaves an empty action where it removes one, to preserve the indexes.
                for (id, action) in step
                    .iter_actions()
                    .filter(|(_, action)| !action.tool.is_empty())
                {
                    let is_held = action.needs_hold || id.index as usize == step.plan.actions.len();
                    actions.push(ActionDetail {
                        caller: caller.into(),
                        labels: labels.clone(),
                        evidence: build_evidence(id, step, record_index, records),
                        notification: (step.plan.consent.as_ref())
                            .and_then(|request| request.notification.clone()),
                        ..ActionDetail::new(call_id, id, action, is_held, at_ms)
                    });
                }
            }
            Some(kind) => actions
                .iter_mut()
                .for_each(|action| action.apply_record(kind, at_ms)),
            None => {}
        }
    }
    actions
}

impl ActionDetail {
    fn new(
        call_id: CallId,
        id: ActionId,
        action: &Action,
        is_held: bool,
        committed_ms: u64,
    ) -> Self {
        Self {
            id: id.format_with_call(call_id),
            call_id,
            call_started_at: crate::to_timestamp(call_id.unix_ms()),
            caller: String::new(),
            labels: BTreeMap::new(),
            tool: action.tool.clone(),
            arguments: action.arguments.clone(),
            idempotency_key: action.build_idempotency_key(call_id, id),
            state: if is_held {
                ActionState::Held
            } else {
                ActionState::Running
            },
            result: None,
            committed_ms,
            released_ms: None,
            finished_ms: None,
            evidence: None,
            park_reason: None,
            audit: Vec::new(),
            is_sent: !is_held,
            related_events: Vec::new(),
            obstacle: None,
            needs_audio_review: false,
            is_batch_eligible: false,
            is_deferred: false,
            is_deferrable: action.can_defer() && !is_held,
            has_completed_hold: false,
            notification: None,
            release: Append {
                business_key: action
                    .business_key
                    .clone()
                    .unwrap_or_else(|| id.format_with_call(call_id)),
                entry: Entry {
                    operator: Some(Operator::default()),
                    ..build_entry(EntryKind::Release, call_id, id, action)
                },
                ..Default::default()
            },
            sequence_length: 0,
            unordered_call_ids: Vec::new(),
        }
    }

    /// Returns whether the caller can refuse it. Any other action is sent when it is planned.
    pub(crate) fn needs_consent(&self) -> bool {
        self.evidence.is_some() || !self.is_sent
    }

    /// Returns whether calls send actions like this one without a release in the sequence.
    pub(crate) fn needs_external_deduplication(&self) -> bool {
        self.evidence
            .as_ref()
            .is_none_or(|evidence| evidence.is_agent_judged)
    }

    fn apply_record(&mut self, kind: &Kind, at_ms: u64) {
        let id = self.release.entry.action_id;
        match kind {
            Kind::SequenceRead(read) if read.id == id => self.release.known_length = read.length,
            Kind::HoldCompleted(completed) if completed.id == id => self.has_completed_hold = true,
            Kind::ExecutionDeferred(deferred) if deferred.id == id => self.is_deferred = true,
            Kind::ActionReleased(released) if released.id == id => {
                (self.state, self.released_ms, self.is_sent) =
                    (ActionState::Running, Some(at_ms), true)
            }
            Kind::ActionFinished(result) if result.id == id => self.apply_result(result, at_ms),
            _ => {}
        }
    }

    fn apply_result(&mut self, result: &ActionResult, at_ms: u64) {
        self.state = match result.status() {
            ActionStatus::Delayed => return,
            ActionStatus::Succeeded => ActionState::Succeeded,
            ActionStatus::Rejected => ActionState::Rejected,
            ActionStatus::Withdrawn => ActionState::Withdrawn,
            ActionStatus::Refused => ActionState::Refused,
            ActionStatus::Duplicate => ActionState::Duplicate,
            ActionStatus::Parked => {
                self.is_deferred |= self.is_deferrable;
                self.park_reason = Some(match self.state {
                    ActionState::Held if self.has_completed_hold => ParkReason::ReleaseNotStored,
                    ActionState::Held => ParkReason::HoldIncomplete,
                    ActionState::Withdrawn => ParkReason::NotReapproved,
                    _ => ParkReason::OutcomeUnknown,
                });
                ActionState::Parked
            }
        };
        self.result = Some(result.body.clone()).filter(|body| !body.is_empty());
        self.is_sent &= self.state != ActionState::Duplicate;
        self.finished_ms = Some(at_ms);
    }
}
