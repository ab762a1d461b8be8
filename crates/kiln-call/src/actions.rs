//! The call's unfinished actions: their holds, requests and retries.

use std::time::Duration;

use kiln_protocol::dialogue::{Action, ActionId, ActionResult, ActionStatus};
use kiln_protocol::record::{ActionReleased, StepCommitted, record::Kind};
use kiln_protocol::worker::{ToolResponse, ToolStatus};
use kiln_protocol::{CallId, Timestamp};

use crate::commit::Durable;
use crate::request::Requester;
use crate::timing::{Wakeup, to_duration};
use crate::{CommittedAction, Context, Output, RequestBody, RequestId};

const MIN_BACKOFF_MS: u32 = 200;
const MAX_BACKOFF_MS: u32 = 8_000;

/// What the caller's frames since her approval mean for a held action.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HoldVerdict {
    Continue,
    Release,
    Withdraw,
    Park,
}

#[derive(Debug)]
struct PendingAction {
    id: ActionId,
    action: Action,
    state: State,
    is_reported_delayed: bool,
}

#[derive(Debug)]
enum State {
    /// The hold began at `word_end_frame`.
    Held {
        word_end_frame: u32,
    },
    /// The hold was interrupted. A later plan approves the action again or declines it.
    Withdrawn,
    /// The commit or release record is not durable yet.
    AwaitingSync,
    Running(Box<Execution>),
}

#[derive(Debug)]
struct Execution {
    action: CommittedAction,
    started_at: Timestamp,
    request: Option<RequestId>,
    /// The timeout of `request`, or without one, when to send it.
    deadline: Timestamp,
    failure_count: u32,
}

#[derive(Debug)]
pub(crate) struct Actions {
    call_id: CallId,
    /// After this, the external system may have forgotten the call's idempotency keys.
    keys_expire_at: Timestamp,
    pending: Vec<PendingAction>,
}

impl Actions {
    pub fn new(call_id: CallId, keys_expire_at: Timestamp) -> Self {
        Self {
            call_id,
            keys_expire_at,
            pending: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn has_held(&self) -> bool {
        self.pending
            .iter()
            .any(|pending| matches!(pending.state, State::Held { .. }))
    }

    /// Returns whether the dialogue is waiting for the result of an action.
    pub fn is_result_expected(&self) -> bool {
        self.pending.iter().any(|pending| {
            !pending.is_reported_delayed && !matches!(pending.state, State::Withdrawn)
        })
    }

    /// Applies a log record. `word_end_frame` is the end of the caller's last word before it.
    pub fn apply_record(&mut self, kind: &Kind, word_end_frame: u32) {
        match kind {
            Kind::StepCommitted(commit) => self.add_plan(commit, word_end_frame),
            Kind::ActionReleased(release) => {
                for pending in self
                    .pending
                    .iter_mut()
                    .filter(|pending| pending.id == release.id)
                {
                    pending.state = State::AwaitingSync;
                }
            }
            Kind::ActionFinished(result) => self.pending.retain_mut(|pending| {
                match result.status() {
                    _ if pending.id != result.id => {}
                    ActionStatus::Delayed => pending.is_reported_delayed = true,
                    ActionStatus::Withdrawn => pending.state = State::Withdrawn,
                    _ => return false,
                }
                true
            }),
            _ => {}
        }
    }

    fn add_plan(&mut self, commit: &StepCommitted, word_end_frame: u32) {
        // A backchannel that is committed with the approval is her last word too.
        let word_end_frame = commit
            .words
            .iter()
            .fold(word_end_frame, |end, word| end.max(word.end_frame));
        let plan = &commit.plan;
        let is_answered = |action: &Action| match &action.business_key {
            Some(key) => {
                plan.withdrawn_keys.contains(key)
                    || plan
                        .actions
                        .iter()
                        .any(|planned| planned.business_key == action.business_key)
            }
            None => plan.actions.contains(action),
        };
        self.pending.retain(|pending| {
            !(matches!(pending.state, State::Withdrawn) && is_answered(&pending.action))
        });
        self.pending.extend(
            plan.actions
                .iter()
                .zip(0..)
                .map(|(action, index)| PendingAction {
                    id: ActionId {
                        turn: commit.turn,
                        step: commit.step,
                        index,
                    },
                    action: action.clone(),
                    state: if action.needs_hold {
                        State::Held { word_end_frame }
                    } else {
                        State::AwaitingSync
                    },
                    is_reported_delayed: false,
                }),
        );
    }

    /// Starts the actions that `proof` authorizes.
    pub fn handle_durable(&mut self, proof: &Durable, now: Timestamp) {
        for pending in &mut self.pending {
            let authorized = match (&pending.state, proof) {
                (State::AwaitingSync, Durable::Step(step)) => {
                    step.authorize_action(self.call_id, pending.id, &pending.action)
                }
                (State::AwaitingSync, Durable::Release(release)) => {
                    release.authorize_action(self.call_id, pending.id, &pending.action)
                }
                _ => None,
            };
            if let Some(action) = authorized {
                let execution = Execution {
                    action,
                    started_at: now,
                    request: None,
                    deadline: now,
                    failure_count: 0,
                };
                pending.state = State::Running(Box::new(execution));
            }
        }
    }

    /// Returns the record that ends a hold, for the first held action that `judge_hold` decides.
    pub fn poll_holds(&self, mut judge_hold: impl FnMut(u32) -> HoldVerdict) -> Option<Kind> {
        self.pending.iter().find_map(|pending| {
            let State::Held { word_end_frame } = pending.state else {
                return None;
            };
            match judge_hold(word_end_frame) {
                HoldVerdict::Continue => None,
                HoldVerdict::Release => {
                    Some(Kind::ActionReleased(ActionReleased { id: pending.id }))
                }
                HoldVerdict::Withdraw => {
                    Some(pending.build_result(ActionStatus::Withdrawn, String::new()))
                }
                HoldVerdict::Park => {
                    Some(pending.build_result(ActionStatus::Parked, String::new()))
                }
            }
        })
    }

    /// Returns the record that parks an action still waiting for a new approval.
    pub fn poll_unanswered(&self) -> Option<Kind> {
        let pending = self
            .pending
            .iter()
            .find(|pending| matches!(pending.state, State::Withdrawn))?;
        Some(pending.build_result(ActionStatus::Parked, String::new()))
    }

    /// Sends the requests that are due. Returns the record of the first action that is overdue.
    pub fn poll_requests(
        &mut self,
        requester: &mut Requester,
        wakeup: &mut Wakeup,
        context: &mut Context,
    ) -> Option<Kind> {
        for pending in &mut self.pending {
            let State::Running(execution) = &mut pending.state else {
                continue;
            };
            let retry_limit =
                execution.started_at + to_duration(context.settings.action_retry_limit_ms);
            while wakeup.has_passed(execution.deadline, context.now) {
                if let Some(id) = execution.request {
                    context.outputs.push(Output::Abort(id));
                    execution.schedule_retry(self.call_id, context);
                } else if context.now >= retry_limit.min(self.keys_expire_at) {
                    return Some(pending.build_result(ActionStatus::Parked, String::new()));
                } else {
                    let body = RequestBody::Tool(execution.action.clone());
                    execution.request = Some(requester.start_request(body, context));
                    execution.deadline =
                        context.now + to_duration(context.settings.action_timeout_ms);
                }
            }
            let notice_at =
                execution.started_at + to_duration(context.settings.action_delay_notice_ms);
            if !pending.is_reported_delayed && wakeup.has_passed(notice_at, context.now) {
                return Some(pending.build_result(ActionStatus::Delayed, String::new()));
            }
        }
        None
    }

    /// Returns the record of the outcome in `response`, or schedules a retry if it has none.
    pub fn handle_response(
        &mut self,
        id: RequestId,
        response: ToolResponse,
        context: &mut Context,
    ) -> Option<Kind> {
        for pending in &mut self.pending {
            let State::Running(execution) = &mut pending.state else {
                continue;
            };
            let status = match response.status() {
                _ if execution.request != Some(id) => continue,
                ToolStatus::Retry => {
                    execution.schedule_retry(self.call_id, context);
                    return None;
                }
                ToolStatus::Succeeded => ActionStatus::Succeeded,
                ToolStatus::Rejected => ActionStatus::Rejected,
                ToolStatus::NeedsOperator => ActionStatus::Parked,
            };
            return Some(pending.build_result(status, response.body));
        }
        None
    }
}

impl PendingAction {
    fn build_result(&self, status: ActionStatus, body: String) -> Kind {
        Kind::ActionFinished(ActionResult {
            id: self.id,
            tool: self.action.tool.clone(),
            status: status.into(),
            body,
            ..Default::default()
        })
    }
}

impl Execution {
    fn schedule_retry(&mut self, call_id: CallId, context: &mut Context) {
        context.metrics.action_retries += 1;
        let backoff_ms = (MIN_BACKOFF_MS << self.failure_count.min(8)).min(MAX_BACKOFF_MS);
        self.failure_count += 1;
        // The random half of the call id spreads out calls that failed together.
        let jitter =
            (call_id.to_u128() as u64).rotate_left(self.failure_count.wrapping_mul(7)) % 500;
        self.request = None;
        self.deadline = context.now + Duration::from_micros(u64::from(backoff_ms) * (500 + jitter));
    }
}
