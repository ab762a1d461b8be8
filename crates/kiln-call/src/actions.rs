//! The call's tool requests and their retries.

use std::time::Duration;

use kiln_consent::build_notification_key;
use kiln_protocol::dialogue::{Action, ActionId, ActionResult, ActionStatus};
use kiln_protocol::record::{RetryDeferred, record::Kind};
use kiln_protocol::worker::{ToolResponse, ToolStatus};
use kiln_protocol::{CallId, Timestamp};

use crate::commit::Durable;
use crate::history::History;
use crate::request::Requester;
use crate::timing::{Wakeup, to_duration};
use crate::{CommittedAction, Context, Output, RequestBody, RequestId};

const MIN_BACKOFF_MS: u32 = 200;
const MAX_BACKOFF_MS: u32 = 8_000;
/// The longest delay that a tool can ask for.
const MAX_RETRY_DELAY_MS: u32 = 120_000;
/// A new owner retries for this long if only the wall clocks, which may differ, show that the retry limit has passed.
const MIN_INHERITED_RETRY_TIME: Duration = Duration::from_secs(120);

/// The kind of record that authorizes an action.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Origin {
    Plan,
    Release,
    /// The action tells the caller that the one with the same id was parked.
    Notification,
}

#[derive(Debug)]
struct PendingAction {
    id: ActionId,
    action: Action,
    origin: Origin,
    /// `None` until the record that authorizes the action is durable.
    execution: Option<Box<Execution>>,
    is_reported_delayed: bool,
}

/// Bounds on when an action started. They differ if an earlier owner started it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StartTime {
    pub earliest: Timestamp,
    pub latest: Timestamp,
}

impl StartTime {
    pub fn new(time: Timestamp) -> Self {
        Self {
            earliest: time,
            latest: time,
        }
    }
}

#[derive(Debug)]
struct Execution {
    action: CommittedAction,
    start_time: StartTime,
    request: Option<RequestId>,
    /// The timeout of `request`, or without one, when to send it.
    deadline: Timestamp,
    failure_count: u32,
    /// The time of the takeover, if an earlier owner may have sent a request.
    inherited_at: Option<Timestamp>,
}

#[derive(Debug)]
pub(crate) struct Actions {
    call_id: CallId,
    /// After this, the external system may have forgotten the call's idempotency keys.
    keys_expire_at: Timestamp,
    pending: Vec<PendingAction>,
    is_line_closed: bool,
}

impl Actions {
    pub fn new(call_id: CallId, keys_expire_at: Timestamp) -> Self {
        Self {
            call_id,
            keys_expire_at,
            pending: Vec::new(),
            is_line_closed: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Returns whether the dialogue is waiting for the result of an action.
    pub fn is_result_expected(&self) -> bool {
        (self.pending.iter())
            .any(|pending| !pending.is_reported_delayed && !pending.action.is_background())
    }

    /// Returns whether a foreground action without a hold is unfinished. Only a deferrable one stops counting when it is delayed.
    pub fn has_foreground_request(&self) -> bool {
        self.pending.iter().any(|pending| {
            pending.origin == Origin::Plan
                && !pending.action.is_background()
                && !(pending.is_reported_delayed && pending.can_defer())
        })
    }

    /// Returns the deferrable action that the record `kind` parks.
    pub fn find_deferred_action(&self, kind: &Kind) -> Option<(ActionId, &Action)> {
        let Kind::ActionFinished(result) = kind else {
            return None;
        };
        (self.pending.iter())
            .find(|pending| pending.id == result.id && pending.can_defer())
            .filter(|_| result.status() == ActionStatus::Parked)
            .map(|pending| (pending.id, &pending.action))
    }

    /// Applies a log record. `released` is what [`crate::consent::Consents::apply_record`] returned.
    pub fn apply_record(&mut self, kind: &Kind, released: Option<Action>) {
        self.is_line_closed |= matches!(kind, Kind::LineClosed(_));
        let mut add_action = |id, action, origin| {
            self.pending.push(PendingAction {
                id,
                action,
                origin,
                execution: None,
                is_reported_delayed: origin == Origin::Notification,
            })
        };
        match (kind, released) {
            (Kind::StepCommitted(step), _) => {
                let actions = step.iter_actions().take(step.plan.actions.len());
                for (id, action) in
                    actions.filter(|(_, action)| !action.needs_hold && !action.needs_sequence())
                {
                    add_action(id, action.clone(), Origin::Plan);
                }
            }
            (Kind::ActionReleased(release), Some(action)) => {
                add_action(release.id, action, Origin::Release)
            }
            (Kind::ActionFinished(result), Some(mut action)) => {
                action.is_background = Some(true);
                add_action(result.id, action, Origin::Notification)
            }
            _ => {}
        }
        if let Kind::ActionFinished(result) | Kind::NotificationFinished(result) = kind {
            let is_notification = matches!(kind, Kind::NotificationFinished(_));
            self.pending.retain_mut(|pending| {
                let is_match = pending.id == result.id
                    && (pending.origin == Origin::Notification) == is_notification;
                pending.is_reported_delayed |= is_match;
                !is_match || result.status() == ActionStatus::Delayed
            });
        }
    }

    /// Starts the actions that `proof` authorizes.
    pub fn handle_durable(
        &mut self,
        proof: &Durable,
        history: &History,
        start_time: StartTime,
        now: Timestamp,
    ) {
        for pending in self
            .pending
            .iter_mut()
            .filter(|pending| pending.execution.is_none())
        {
            if pending.origin == Origin::Notification {
                let key = build_notification_key(&pending.action, self.call_id, pending.id);
                pending.action.idempotency_key = Some(key);
            }
            let authorized = match proof {
                Durable::Step(step) if pending.origin == Origin::Plan => {
                    step.authorize_action(self.call_id, pending.id, &pending.action)
                }
                Durable::Release(release) => {
                    release.authorize_action(self.call_id, pending.id, &pending.action)
                }
                _ => None,
            };
            if let Some(mut action) = authorized {
                action.agent_version = history.get_planning_version(pending.id);
                let execution = Execution {
                    action,
                    start_time,
                    request: None,
                    deadline: now,
                    failure_count: 0,
                    inherited_at: None,
                };
                pending.execution = Some(Box::new(execution));
            }
        }
    }

    /// Notes that an earlier owner has started every action that is running.
    pub fn mark_inherited(&mut self, now: Timestamp) {
        for execution in self
            .pending
            .iter_mut()
            .flat_map(|pending| &mut pending.execution)
        {
            execution.inherited_at = Some(now);
        }
    }

    /// Sends the requests that are due. Returns the record of the first action that is overdue.
    pub fn poll_requests(
        &mut self,
        requester: &mut Requester,
        wakeup: &mut Wakeup,
        context: &mut Context,
    ) -> Option<Kind> {
        for pending in &mut self.pending {
            let is_deferrable = self.is_line_closed && pending.can_defer();
            let Some(execution) = &mut pending.execution else {
                continue;
            };
            let mut retry_limit = execution.compute_retry_deadline(context);
            if is_deferrable {
                let deferral_delay = to_duration(context.settings.action_deferral_ms);
                retry_limit = retry_limit.min(execution.start_time.earliest + deferral_delay);
            }
            while wakeup.has_passed(execution.deadline, context.now) {
                if let Some(id) = execution.request {
                    context.outputs.push(Output::Abort(id));
                    execution.schedule_retry(self.call_id, context);
                } else if context.now >= self.keys_expire_at
                    // Each owner sends at least one request, which may fetch a stored result.
                    || (context.now >= retry_limit && execution.failure_count > 0)
                {
                    return Some(pending.build_result(ActionStatus::Parked, String::new()));
                } else {
                    let body = RequestBody::Tool(execution.action.clone());
                    execution.request = Some(requester.start_request(body, context));
                    execution.deadline =
                        context.now + to_duration(context.settings.action_timeout_ms);
                }
            }
            let notice_at =
                execution.start_time.latest + to_duration(context.settings.action_delay_notice_ms);
            if !pending.is_reported_delayed && wakeup.has_passed(notice_at, context.now) {
                return Some(pending.build_result(ActionStatus::Delayed, String::new()));
            }
        }
        None
    }

    /// Applies a delay that the tool asked for at `time`.
    pub fn defer_retry(&mut self, deferred: RetryDeferred, time: Timestamp) {
        let pending = self
            .pending
            .iter_mut()
            .find(|pending| pending.id == deferred.id);
        if let Some(execution) = pending.and_then(|pending| pending.execution.as_mut()) {
            execution.deadline = execution
                .deadline
                .max(time + to_duration(deferred.delay_ms));
        }
    }

    /// Returns the record of `response`, and schedules a retry if it has no outcome.
    pub fn handle_response(
        &mut self,
        id: RequestId,
        response: ToolResponse,
        context: &mut Context,
    ) -> Option<Kind> {
        for pending in &mut self.pending {
            let Some(execution) = &mut pending.execution else {
                continue;
            };
            let status = match response.status() {
                _ if execution.request != Some(id) => continue,
                ToolStatus::Retry => {
                    execution.schedule_retry(self.call_id, context);
                    let deferred = RetryDeferred {
                        id: pending.id,
                        delay_ms: response.retry_delay_ms().min(MAX_RETRY_DELAY_MS),
                    };
                    self.defer_retry(deferred, context.now);
                    return (deferred.delay_ms > 0).then_some(Kind::RetryDeferred(deferred));
                }
                ToolStatus::Succeeded => ActionStatus::Succeeded,
                ToolStatus::Rejected
                    if response.is_attempt_only()
                        && (execution.failure_count > 0 || execution.inherited_at.is_some()) =>
                {
                    ActionStatus::Parked
                }
                ToolStatus::Rejected => ActionStatus::Rejected,
                ToolStatus::NeedsOperator => ActionStatus::Parked,
            };
            return Some(pending.build_result(status, response.body));
        }
        None
    }
}

impl PendingAction {
    fn can_defer(&self) -> bool {
        self.origin == Origin::Plan && self.action.can_defer()
    }

    fn build_result(&self, status: ActionStatus, body: String) -> Kind {
        let build_record = if self.origin == Origin::Notification {
            Kind::NotificationFinished
        } else {
            Kind::ActionFinished
        };
        build_record(ActionResult {
            id: self.id,
            tool: self.action.tool.clone(),
            status: status.into(),
            body,
            ..Default::default()
        })
    }
}

impl Execution {
    fn compute_retry_deadline(&self, context: &Context) -> Timestamp {
        let limit = to_duration(context.settings.action_retry_limit_ms);
        (self.inherited_at.unwrap_or(Timestamp::ZERO) + MIN_INHERITED_RETRY_TIME).clamp(
            self.start_time.earliest + limit,
            self.start_time.latest + limit,
        )
    }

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
