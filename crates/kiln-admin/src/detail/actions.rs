//! A call's actions, and the evidence behind those that need the caller's approval.

use kiln_protocol::CallId;
use kiln_protocol::dialogue::{Action, ActionId, ActionResult, ActionStatus};
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{Record, StepCommitted};
use serde::Serialize;

use super::{join_words, split_words, to_milliseconds};
use crate::AuditEntry;

/// One action and its outcome.
#[derive(Clone, Debug, Serialize)]
pub struct ActionDetail {
    /// `CALL-TURN-STEP-INDEX`.
    pub id: String,
    /// The call.
    pub call_id: CallId,
    /// The start of the call.
    pub call_started_at: jiff::Timestamp,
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
    /// Present for an action with a hold, such as a payout.
    pub evidence: Option<Evidence>,
    /// Present if the action was parked.
    pub park_reason: Option<ParkReason>,
    /// The operators' decisions and their outcomes.
    pub audit: Vec<AuditEntry>,
}

/// The state of an action.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ActionState {
    /// Committed, and waiting for the hold to pass.
    Held,
    /// Being sent or retried by the call's controller.
    Running,
    /// Applied by the external system.
    Succeeded,
    /// Refused by the external system.
    Rejected,
    /// The caller interrupted the hold. It was never sent.
    Withdrawn,
    /// Waiting for an operator.
    Parked,
    /// An operator closed it without a result.
    Dismissed,
}

/// Why an action needs an operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ParkReason {
    /// The call ended before the hold could be verified. The action was never sent.
    HoldIncomplete,
    /// The hold was interrupted and the caller neither approved again nor declined. Never sent.
    NotReapproved,
    /// The action was sent and may have been applied.
    OutcomeUnknown,
}

/// What the caller heard and said around her approval.
#[derive(Clone, Debug, Serialize)]
pub struct Evidence {
    /// The agent's replies that her approval answered.
    pub offers: Vec<Offer>,
    /// The committed transcript of her approval.
    pub approval: String,
    /// Her words between the commit and the end of the hold.
    pub speech_in_hold: Vec<String>,
}

/// A reply, split at the point where the caller began to answer.
#[derive(Clone, Debug, Serialize)]
pub struct Offer {
    /// The words that had been played in full.
    pub played_text: String,
    /// The remaining words.
    pub unplayed_text: String,
    /// The line had a gap, so she may have missed any of `played_text`. That text then ends where
    /// playout stopped.
    pub has_gap: bool,
}

fn format_action_id(call_id: CallId, id: ActionId) -> String {
    format!("{call_id}-{}-{}-{}", id.turn, id.step, id.index)
}

/// Returns the actions as logged, without audit entries.
pub(crate) fn list_actions(call_id: CallId, records: &[Record]) -> Vec<ActionDetail> {
    let mut actions = std::collections::BTreeMap::<_, ActionDetail>::new();
    let to_key = |id: ActionId| (id.turn, id.step, id.index);
    for record in records {
        let at_ms = to_milliseconds(record.frame_count);
        match &record.kind {
            Some(Kind::StepCommitted(step)) => {
                // Erasure leaves an empty action where it removes one, to preserve the indexes.
                for (index, action) in (0..)
                    .zip(&step.plan.actions)
                    .filter(|(_, action)| !action.tool.is_empty())
                {
                    let id = ActionId {
                        turn: step.turn,
                        step: step.step,
                        index,
                    };
                    actions.insert(
                        to_key(id),
                        ActionDetail::new(call_id, id, action, step, at_ms),
                    );
                }
            }
            Some(Kind::UtteranceFinalized(utterance)) if !utterance.words.is_empty() => {
                let held = actions
                    .values_mut()
                    .filter(|action| action.state == ActionState::Held);
                for evidence in held.filter_map(|action| action.evidence.as_mut()) {
                    evidence.speech_in_hold.push(join_words(&utterance.words));
                }
            }
            Some(Kind::ActionReleased(released)) => {
                if let Some(action) = actions.get_mut(&to_key(released.id)) {
                    (action.state, action.released_ms) = (ActionState::Running, Some(at_ms));
                }
            }
            Some(Kind::ActionFinished(result)) => {
                if let Some(action) = actions.get_mut(&to_key(result.id)) {
                    action.apply_result(result, at_ms);
                }
            }
            _ => {}
        }
    }
    actions.into_values().collect()
}

impl ActionDetail {
    fn new(
        call_id: CallId,
        id: ActionId,
        action: &Action,
        step: &StepCommitted,
        committed_ms: u64,
    ) -> Self {
        let offers = step.input.heard.iter().map(|reply| {
            let played_word_count = if reply.has_gap() {
                reply.heard_word_count
            } else {
                reply.word_count_before_turn
            };
            let (played_text, unplayed_text) = split_words(&reply.text, played_word_count as usize);
            Offer {
                played_text,
                unplayed_text,
                has_gap: reply.has_gap(),
            }
        });
        Self {
            id: format_action_id(call_id, id),
            call_id,
            call_started_at: crate::to_timestamp(call_id.unix_ms()),
            tool: action.tool.clone(),
            arguments: action.arguments.clone(),
            idempotency_key: action.build_idempotency_key(call_id, id),
            state: if action.needs_hold {
                ActionState::Held
            } else {
                ActionState::Running
            },
            result: None,
            committed_ms,
            released_ms: None,
            finished_ms: None,
            evidence: action.needs_hold.then(|| Evidence {
                offers: offers.collect(),
                approval: step.input.transcript.clone(),
                speech_in_hold: Vec::new(),
            }),
            park_reason: None,
            audit: Vec::new(),
        }
    }

    fn apply_result(&mut self, result: &ActionResult, at_ms: u64) {
        self.state = match result.status() {
            ActionStatus::Delayed => return,
            ActionStatus::Succeeded => ActionState::Succeeded,
            ActionStatus::Rejected => ActionState::Rejected,
            ActionStatus::Withdrawn | ActionStatus::Refused | ActionStatus::Duplicate => {
                ActionState::Withdrawn
            }
            ActionStatus::Parked => {
                self.park_reason = Some(match self.state {
                    ActionState::Held => ParkReason::HoldIncomplete,
                    ActionState::Withdrawn => ParkReason::NotReapproved,
                    _ => ParkReason::OutcomeUnknown,
                });
                ActionState::Parked
            }
        };
        self.result = Some(result.body.clone()).filter(|body| !body.is_empty());
        self.finished_ms = Some(at_ms);
    }
}
