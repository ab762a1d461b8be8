//! Sends the actions that callers confirmed for later, because their calls could not store the release.
//! [`retries`] first repeats the deferrable actions, which need no consent.
//!
//! It judges no words: any later call that may concern an action leaves it to an operator. An attempt checks
//! for such calls, stores a release, checks again without a cache, and then sends or retracts. So a call either
//! is seen, or finds the release. `testing/kiln-consent-model` checks these rules, with concurrent attempts.
//!
//! A call may concern an action if it may have ended after the request, and has the caller's number, a label
//! whose value is the business key, or the caller's `policy` label. Clocks cannot order two calls of one outage,
//! so an earlier call in it counts too. If six or more numbers have recently used the policy, the call's last
//! `objection` label decides:
//!
//! | `objection` | The call counts |
//! |---|---|
//! | `none` | Only if it has no `claim` label and did not end with the caller's hang-up |
//! | Any other value | Always |
//! | Absent | If it has no `claim` label or was transferred |

mod lease;
mod retries;

use std::collections::BTreeMap;
use std::sync::Arc;

use kiln_consent::build_notification_key;
use kiln_consent::sequence::{is_by_person, is_same_action};
use kiln_net::read_unix_ms;
use kiln_protocol::CallId;
use kiln_protocol::sequence::{Entry, EntryKind};
use kiln_protocol::worker::{ToolRequest, ToolResponse, ToolStatus};

pub use self::lease::ExecutorLease;
use self::retries::Retries;
use crate::detail::{ActionDetail, ActionState, EvidenceVerdict, decode_records};
use crate::later_calls::{CallSnapshot, find_subject_key};
use crate::resolution::build_request;
use crate::{Admin, Error, Resolution, ToolRunner};

/// Stands for the operator in the audit record.
const OPERATOR_NAME: &str = "automatic executor";
const MAX_BATCH_SIZE: usize = 64;
/// The delay before the second attempt. It doubles with each further one.
const MIN_RETRY_DELAY_MS: u64 = 5_000;
const MAX_ATTEMPT_COUNT: usize = 10;

/// A stored release or resend that is not yet used.
struct Attempt {
    /// Its `release` has this attempt's `execution_id`.
    action: ActionDetail,
    /// No earlier request can have been sent, so the release can be retracted.
    is_first: bool,
    /// The first snapshot after the release. A call that is not in it began too late to object.
    snapshot: Option<Arc<CallSnapshot>>,
}

/// What the checks allow.
#[derive(Debug)]
enum Finding {
    Clear,
    /// A call on the policy is in progress, and may yet turn out to be someone else's.
    Unselected,
    /// A call that concerns the action is in progress, or some calls cannot be read.
    Uncertain,
    /// It is left to an operator, for this reason.
    Blocked(String),
}

/// What has become of an [`Attempt`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Waiting,
    Abandoned,
    Answered,
    Unknown,
}

/// The automatic executor. Any number may run at once.
pub struct Executor {
    admin: Admin,
    name: String,
    /// The attempts that wait for [`Finding::Unselected`] calls.
    attempts: BTreeMap<CallId, Attempt>,
    /// Grows while the tool gives definite answers.
    batch_size: usize,
    retries: Retries,
}

impl Executor {
    /// `name` identifies the process in the lease and the audit record.
    pub fn new(admin: Admin, name: String) -> Self {
        Self {
            admin,
            name,
            attempts: BTreeMap::new(),
            batch_size: 1,
            retries: Retries::default(),
        }
    }

    fn is_superseded(&self) -> Result<bool, Error> {
        Ok(ExecutorLease::read_other(self.admin.reader.archive(), &self.name)?.is_some())
    }

    /// Advances each deferred action once, oldest call first. Repeat it while the archive lists any.
    /// It ends early if another executor has the [`ExecutorLease`].
    pub fn run_pass(&mut self, tools: &dyn ToolRunner) -> Result<(), Error> {
        let archive = self.admin.reader.archive().clone();
        let call_ids = archive.list_deferred_calls()?;
        (self.attempts).retain(|call_id, _| call_ids.binary_search(call_id).is_ok());
        self.admin.reapply_decisions()?;
        let call_ids = self.retry_actions(call_ids, tools)?;
        let Some(&first_id) = call_ids.first() else {
            return Ok(());
        };
        let mut snapshot = Arc::new(self.admin.take_uncached_snapshot(first_id)?);
        let mut remaining_ids = &call_ids[..];
        while !remaining_ids.is_empty() && !self.is_superseded()? {
            let batch;
            (batch, remaining_ids) =
                remaining_ids.split_at(self.batch_size.min(remaining_ids.len()));
            let new_ids = Vec::from_iter(batch.iter().filter(|id| !self.attempts.contains_key(id)));
            let results =
                archive.map_concurrently(&new_ids, |&&id| self.start_attempt(id, &snapshot, tools));
            for (&call_id, result) in new_ids.into_iter().zip(results) {
                if let Some(attempt) = log_failure(call_id, result).flatten() {
                    self.attempts.insert(call_id, attempt);
                }
            }
            if batch.iter().any(|id| self.attempts.contains_key(id)) {
                snapshot = Arc::new(self.admin.take_uncached_snapshot(first_id)?);
                if !self.finish_attempts(batch, &snapshot, tools) {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Returns `false` if the tool is failing, so that no further action should get an unknown outcome now.
    fn finish_attempts(
        &mut self,
        call_ids: &[CallId],
        snapshot: &Arc<CallSnapshot>,
        tools: &dyn ToolRunner,
    ) -> bool {
        let mut attempts =
            Vec::from_iter(call_ids.iter().filter_map(|id| self.attempts.remove(id)));
        for attempt in &mut attempts {
            attempt.snapshot.get_or_insert_with(|| snapshot.clone());
        }
        let results = (self.admin.reader.archive()).map_concurrently(&attempts, |attempt| {
            self.finish_attempt(attempt, snapshot, tools)
        });
        let (mut answered_count, mut unknown_count) = (0, 0);
        for (attempt, result) in attempts.into_iter().zip(results) {
            let call_id = attempt.action.call_id;
            // After a failure the request may be sent or the retraction in flight, so the attempt ends as in a crash.
            match log_failure(call_id, result).unwrap_or(Outcome::Unknown) {
                Outcome::Waiting => drop(self.attempts.insert(call_id, attempt)),
                Outcome::Abandoned => {}
                Outcome::Answered => answered_count += 1,
                Outcome::Unknown => unknown_count += 1,
            }
        }
        self.batch_size = match unknown_count > answered_count {
            true => 1,
            false => MAX_BATCH_SIZE.min(2 * self.batch_size),
        };
        unknown_count <= answered_count
    }

    /// Stores a release for the deferred action of `call_id` if nothing is against it, or takes the call off the list.
    fn start_attempt(
        &self,
        call_id: CallId,
        snapshot: &CallSnapshot,
        tools: &dyn ToolRunner,
    ) -> Result<Option<Attempt>, Error> {
        let (admin, archive) = (&self.admin, self.admin.reader.archive());
        let mut damaged_objects = Vec::new();
        let log = Error::collect_damage(admin.read_log(call_id), &mut damaged_objects)?;
        if log.as_ref().is_some_and(|log| !log.is_closed) {
            return Ok(None);
        }
        let actions = log.map(|log| admin.read_actions(call_id, &decode_records(&log.records)?));
        let actions = Error::collect_damage(actions.transpose(), &mut damaged_objects)?.flatten();
        // A call ends with its first deferral.
        let Some(mut action) = actions
            .into_iter()
            .flatten()
            .find(|action| action.is_deferred && action.needs_consent())
        else {
            tracing::warn!(%call_id, ?damaged_objects, "the call has no readable deferred action");
            return Ok(archive.remove_deferred_call(call_id).map(|()| None)?);
        };
        let entries = archive.read_sequence(&action.release.business_key)?;
        let attempt_times_ms = list_attempt_times_ms(&action, &entries);
        let is_due = attempt_times_ms.last().is_none_or(|unix_ms| {
            unix_ms.abs_diff(read_unix_ms())
                >= MIN_RETRY_DELAY_MS << (attempt_times_ms.len() - 1).min(MAX_ATTEMPT_COUNT)
        });
        match self.check_action(&action, &entries, snapshot, |_| false)? {
            Finding::Blocked(reason) => self.close_action(&action, &reason, tools)?,
            _ if attempt_times_ms.len() >= MAX_ATTEMPT_COUNT => {
                self.close_action(&action, "no attempt had an outcome", tools)?
            }
            Finding::Clear if is_due => {
                action.release.entry.execution_id = Some(rand::random());
                return Ok(Some(Attempt {
                    is_first: admin.store_release(&action, &self.build_resolution(""))?,
                    action,
                    snapshot: None,
                }));
            }
            _ => {}
        }
        Ok(None)
    }

    /// Checks again, with a `snapshot` that follows the release, and then sends or retracts.
    fn finish_attempt(
        &self,
        attempt: &Attempt,
        snapshot: &CallSnapshot,
        tools: &dyn ToolRunner,
    ) -> Result<Outcome, Error> {
        let (admin, action) = (&self.admin, &attempt.action);
        let check_again = || {
            let entries = (admin.reader.archive()).read_sequence(&action.release.business_key)?;
            let is_awaited = |id| {
                attempt
                    .snapshot
                    .as_deref()
                    .unwrap_or(snapshot)
                    .is_in_progress(id)
            };
            self.check_action(
                &admin.read_parked_action(&action.id)?,
                &entries,
                snapshot,
                is_awaited,
            )
        };
        let mut outcome = Outcome::Waiting;
        admin.run_marked_execution(&action.id, || {
            let reason = match log_failure(action.call_id, check_again()) {
                Some(Finding::Clear) => {
                    let request = action.build_tool_request();
                    match log_failure(action.call_id, self.send_request(action, request, tools)) {
                        Some(response) => {
                            let is_answered = matches!(
                                response.status(),
                                ToolStatus::Succeeded | ToolStatus::Rejected
                            );
                            outcome = if is_answered {
                                Outcome::Answered
                            } else {
                                Outcome::Unknown
                            };
                            return admin.store_response(
                                action,
                                &self.build_resolution(""),
                                response,
                                attempt.is_first,
                            );
                        }
                        None => {
                            outcome = Outcome::Unknown;
                            "no tool worker is reachable".into()
                        }
                    }
                }
                Some(Finding::Unselected) => return Ok(false),
                Some(Finding::Blocked(reason)) => reason,
                Some(Finding::Uncertain) | None => {
                    "an objection in another call cannot be ruled out".into()
                }
            };
            if outcome == Outcome::Waiting {
                outcome = Outcome::Abandoned;
            }
            if attempt.is_first {
                let resolution = self.build_resolution(&format!(": not sent, because {reason}"));
                admin.append_entry(action, &resolution, EntryKind::Retraction, None)?;
            }
            Ok(false)
        })?;
        Ok(outcome)
    }

    /// `is_awaited` selects the calls in progress that count although they have yet to select a claim.
    fn check_action(
        &self,
        action: &ActionDetail,
        entries: &[Entry],
        snapshot: &CallSnapshot,
        is_awaited: impl Fn(CallId) -> bool,
    ) -> Result<Finding, Error> {
        let admin = &self.admin;
        let is_foreign = |entry: &Entry| match entry.kind() {
            _ if entry.call_id != action.call_id => true,
            EntryKind::Release | EntryKind::Resend => is_by_person(entry),
            kind => matches!(kind, EntryKind::Refusal | EntryKind::Dismissal),
        };
        let verdict = action.evidence.as_ref().map(|evidence| evidence.verdict);
        if action.state != ActionState::Parked {
            return Ok(Finding::Blocked("it is resolved".into()));
        } else if verdict != Some(EvidenceVerdict::Ended) {
            return Ok(Finding::Blocked("its evidence has a defect".into()));
        } else if self.has_expired(action) {
            return Ok(Finding::Blocked(
                "its idempotency key may have expired".into(),
            ));
        } else if admin.may_lack_later_calls(action.call_id)? {
            return Ok(Finding::Blocked(
                "later calls may have been lost or erased".into(),
            ));
        } else if admin.has_callback(action)? {
            return Ok(Finding::Blocked(
                "the caller has asked to be called back".into(),
            ));
        }
        let related_ids = admin.find_related_calls(action, snapshot)?;
        // The caller may have used another telephone. Among many callers, one with another claim is someone else.
        let is_shared = admin.is_policy_shared(action, snapshot)?;
        let subject_key = find_subject_key(action).filter(|_| is_shared);
        let policy_ids = admin.find_policy_calls(action, subject_key.as_ref(), snapshot)?;
        let is_in_progress = |call_id: &CallId| snapshot.is_in_progress(*call_id);
        Ok(
            if related_ids.iter().any(is_in_progress)
                || (!is_shared && policy_ids.iter().any(is_in_progress))
            {
                // Its outcome may resolve the action, which then needs no notification.
                Finding::Uncertain
            } else if let Some(call_id) = related_ids
                .union(&policy_ids)
                .find(|id| !is_in_progress(id))
            {
                Finding::Blocked(format!("call {call_id} may concern it"))
            } else if action.obstacle.is_some()
                || !action.unordered_call_ids.is_empty()
                || (entries.iter().skip(action.release.known_length as usize)).any(is_foreign)
            {
                Finding::Blocked("another call or an operator has acted on its business key".into())
            } else if !snapshot.live.unavailable_groups.is_empty()
                || !admin.list_hiding_problems(action)?.is_empty()
            {
                Finding::Uncertain
            } else if policy_ids.into_iter().any(is_awaited) {
                Finding::Unselected
            } else {
                Finding::Clear
            },
        )
    }

    fn has_expired(&self, action: &ActionDetail) -> bool {
        let lifetime_ms = u64::from(self.admin.settings.idempotency_key_lifetime_hours) * 3_600_000;
        read_unix_ms() >= action.call_id.unix_ms() + lifetime_ms
    }

    /// Takes the call off the list, after the notification if the caller still expects a payment that will not come.
    fn close_action(
        &self,
        action: &ActionDetail,
        reason: &str,
        tools: &dyn ToolRunner,
    ) -> Result<(), Error> {
        if let (ActionState::Parked | ActionState::Rejected, Some(notification)) =
            (action.state, &action.notification)
        {
            let id = action.release.entry.action_id;
            let request = ToolRequest {
                tool: notification.tool.clone(),
                arguments: notification.arguments.clone(),
                idempotency_key: build_notification_key(notification, action.call_id, id),
                ..Default::default()
            };
            let response = log_failure(action.call_id, self.send_request(action, request, tools));
            if response.is_none_or(|response| response.status() == ToolStatus::Retry)
                && !self.has_expired(action)
            {
                return Ok(());
            }
        }
        if action.state == ActionState::Parked {
            tracing::info!(
                action_id = action.id,
                reason,
                "a deferred action is left to an operator"
            );
        }
        Ok(self
            .admin
            .reader
            .archive()
            .remove_deferred_call(action.call_id)?)
    }

    /// An error means that nothing was sent.
    fn send_request(
        &self,
        action: &ActionDetail,
        mut request: ToolRequest,
        tools: &dyn ToolRunner,
    ) -> Result<ToolResponse, Error> {
        let agent = self.admin.read_agent(action)?;
        // Callers who are on the line come first.
        request.is_background = Some(true);
        Ok(tools.connect(&agent)?(build_request(
            action.call_id,
            agent,
            request,
        )))
    }

    fn build_resolution(&self, detail: &str) -> Resolution {
        Resolution::for_execution(OPERATOR_NAME.into(), format!("{}{detail}", self.name))
    }
}

fn list_attempt_times_ms(action: &ActionDetail, entries: &[Entry]) -> Vec<u64> {
    let attempts = entries.iter().filter(|entry| {
        matches!(entry.kind(), EntryKind::Release | EntryKind::Resend)
            && entry.execution_id.is_some()
            && is_same_action(entry, &action.release.entry)
    });
    Vec::from_iter(attempts.filter_map(|entry| Some(entry.operator.as_ref()?.unix_ms)))
}

fn log_failure<T>(call_id: CallId, result: Result<T, Error>) -> Option<T> {
    (result.inspect_err(|error| tracing::warn!(%call_id, %error, "a step of the executor failed and will be retried"))).ok()
}
