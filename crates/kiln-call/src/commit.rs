//! Proofs that a record is durable. Reply audio and tool requests cannot leave without one.
//!
//! A [`Receipt`] leaves the call with its record, and the host returns it after the sync. Only
//! that return, or a log that a quorum has recovered, yields a [`DurableStep`] or a
//! [`DurableRelease`]: their fields are private to this module.

use kiln_protocol::CallId;
use kiln_protocol::dialogue::{Action, ActionId, ActionStatus};
use kiln_protocol::record::{CloseReason, record::Kind};
use kiln_protocol::worker::ToolRequest;

/// Identifies a dialogue step. Steps commit in this order.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Deserialize,
    serde::Serialize,
)]
pub(crate) struct StepId {
    pub turn: u32,
    pub step: u32,
}

/// Stands for a record whose durability the call is waiting for.
#[derive(Debug)]
pub struct Receipt(Durable);

impl Receipt {
    /// Returns a receipt if some effect waits for a record of this `kind`.
    pub(crate) fn for_record(kind: &Kind) -> Option<Self> {
        Some(Self(match kind {
            Kind::StepCommitted(step) | Kind::StepStarted(step) => Durable::Step(DurableStep {
                id: StepId {
                    turn: step.turn,
                    step: step.step,
                },
                open_word_count: matches!(kind, Kind::StepStarted(_))
                    .then(|| count_words(&step.reply)),
            }),
            Kind::ReplyExtended(text) => Durable::Words(DurableWords(count_words(text))),
            Kind::ActionReleased(release) => Durable::Release(DurableRelease(release.id)),
            // This releases only the notification about the action.
            Kind::ActionFinished(result) if result.status() == ActionStatus::Parked => {
                Durable::Release(DurableRelease(result.id))
            }
            Kind::HoldCompleted(completed) => Durable::Hold(completed.id),
            Kind::TransferStarted(started) => Durable::Transfer(started.attempt),
            Kind::LineClosed(closed) => Durable::LineClosed(closed.reason()),
            Kind::CallClosed(closed) => Durable::CallClosed(closed.reason()),
            _ => return None,
        }))
    }

    pub(crate) fn into_proof(self) -> Durable {
        self.0
    }
}

/// What a returned receipt proves.
#[derive(Debug)]
pub(crate) enum Durable {
    Step(DurableStep),
    Words(DurableWords),
    Hold(ActionId),
    Release(DurableRelease),
    Transfer(u32),
    LineClosed(CloseReason),
    CallClosed(CloseReason),
}

/// The step's commit record, and every earlier frame and record, is synced on a quorum.
#[derive(Clone, Copy, Debug, serde::Deserialize, serde::Serialize)]
pub(crate) struct DurableStep {
    id: StepId,
    /// `Some` if only this many words of the reply are durable, and not the plan.
    open_word_count: Option<u32>,
}

/// This many more words of the open step's reply are synced on a quorum.
#[derive(Debug)]
pub(crate) struct DurableWords(u32);

pub(crate) fn count_words(text: &str) -> u32 {
    text.split_whitespace().count() as u32
}

impl DurableStep {
    pub fn covers_step(self, step_id: StepId) -> bool {
        self.covers_words(step_id, u32::MAX)
    }

    /// Returns whether the first `word_count` words of the reply of `step_id` are durable.
    pub fn covers_words(self, step_id: StepId, word_count: u32) -> bool {
        (step_id, word_count) <= (self.id, self.open_word_count.unwrap_or(u32::MAX))
    }

    pub fn add_words(self, words: DurableWords) -> Self {
        Self {
            open_word_count: self.open_word_count.map(|count| count + words.0),
            ..self
        }
    }

    /// Returns the tool request of `action` if this proof covers its step and it needs no release.
    pub fn authorize_action(
        self,
        call_id: CallId,
        id: ActionId,
        action: &Action,
    ) -> Option<CommittedAction> {
        (self.covers_step(StepId {
            turn: id.turn,
            step: id.step,
        }) && !action.needs_hold
            && !action.needs_sequence())
        .then(|| CommittedAction::new(call_id, id, action))
    }
}

/// The record that releases an action is synced on a quorum.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DurableRelease(ActionId);

impl DurableRelease {
    /// Returns the tool request of `action` if it is the released one.
    pub fn authorize_action(
        self,
        call_id: CallId,
        id: ActionId,
        action: &Action,
    ) -> Option<CommittedAction> {
        (self.0 == id).then(|| CommittedAction::new(call_id, id, action))
    }
}

/// A tool request whose cause is durable. Only the commit path can construct one.
///
/// ```compile_fail,E0451
/// kiln_call::CommittedAction { request: Default::default(), agent_version: 0 };
/// ```
#[derive(Clone, Debug)]
pub struct CommittedAction {
    request: ToolRequest,
    pub(crate) agent_version: u32,
}

impl CommittedAction {
    fn new(call_id: CallId, id: ActionId, action: &Action) -> Self {
        let request = ToolRequest {
            tool: action.tool.clone(),
            arguments: action.arguments.clone(),
            idempotency_key: action.build_idempotency_key(call_id, id),
            is_background: action.is_background,
            ..Default::default()
        };
        Self {
            request,
            agent_version: 0,
        }
    }

    /// Returns the request for a `tool` worker.
    pub fn into_request(self) -> ToolRequest {
        self.request
    }
}
