//! Repeats the deferrable actions that calls have parked without an outcome.
//!
//! They need no release, because the call has already sent them with the same idempotency key.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use kiln_protocol::CallId;

use super::{Executor, log_failure};
use crate::detail::{ActionState, decode_records};
use crate::{Error, ToolRunner};

/// In calls. The archive's 64 request threads limit the concurrency, and a batch awaits its slowest call.
const MAX_BATCH_SIZE: usize = 512;
/// After this time, a pass goes on to the actions that need consent.
const MAX_PASS_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Retries {
    /// The listed calls that have only an action with consent left.
    consent_call_ids: BTreeSet<CallId>,
    /// The next pass starts after this call, so that an action that always fails blocks no other.
    last_failed_id: Option<CallId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CallProgress {
    /// The call's log is open, so the call may park further actions.
    Open,
    /// An action still has no outcome.
    Failed,
    NeedsConsent,
    Finished,
}

impl Executor {
    /// Repeats the deferrable actions of `call_ids`, in batches that grow from one call while the tools
    /// answer. Returns the calls that have only an action with consent left.
    pub(super) fn retry_actions(
        &mut self,
        mut call_ids: Vec<CallId>,
        tools: &dyn ToolRunner,
    ) -> Result<Vec<CallId>, Error> {
        let (archive, started_at) = (self.admin.reader.archive().clone(), Instant::now());
        let retries = &mut self.retries;
        (retries.consent_call_ids).retain(|id| call_ids.binary_search(id).is_ok());
        call_ids.retain(|id| !retries.consent_call_ids.contains(id));
        let first_index = call_ids.partition_point(|id| Some(*id) <= retries.last_failed_id);
        call_ids.rotate_left(first_index);
        let (mut remaining_ids, mut batch_size) = (&call_ids[..], 1);
        while !remaining_ids.is_empty()
            && started_at.elapsed() < MAX_PASS_DURATION
            && !self.is_superseded()?
        {
            let batch;
            (batch, remaining_ids) = remaining_ids.split_at(batch_size.min(remaining_ids.len()));
            let results = archive.map_concurrently(batch, |&id| {
                log_failure(id, self.retry_call_actions(id, tools)).unwrap_or(CallProgress::Failed)
            });
            let filter_ids = |expected| {
                std::iter::zip(batch, &results)
                    .filter_map(move |(id, progress)| (*progress == expected).then_some(*id))
            };
            (self.retries.consent_call_ids).extend(filter_ids(CallProgress::NeedsConsent));
            if 2 * filter_ids(CallProgress::Failed).count() > batch.len() {
                self.retries.last_failed_id = batch.last().copied();
                break;
            }
            batch_size = MAX_BATCH_SIZE.min(4 * batch_size);
        }
        Ok(Vec::from_iter(self.retries.consent_call_ids.clone()))
    }

    /// Takes the call off the list once each action has an outcome or needs an operator.
    fn retry_call_actions(
        &self,
        call_id: CallId,
        tools: &dyn ToolRunner,
    ) -> Result<CallProgress, Error> {
        let admin = &self.admin;
        let result = admin.read_log(call_id).and_then(|log| {
            let read_actions = || admin.read_actions(call_id, &decode_records(&log.records)?);
            log.is_closed.then(read_actions).transpose()
        });
        let mut damaged_objects = Vec::new();
        let mut actions = match Error::collect_damage(result, &mut damaged_objects)? {
            Some(Some(actions)) => actions,
            Some(None) => return Ok(CallProgress::Open),
            None => {
                tracing::warn!(%call_id, ?damaged_objects, "the call's deferred actions are unreadable");
                Vec::new()
            }
        };
        actions.retain(|action| action.is_deferred);
        for action in actions.iter().filter(|action| {
            !action.needs_consent()
                && action.state == ActionState::Parked
                && !self.has_expired(action)
        }) {
            let response = self.send_request(action, action.build_tool_request(), tools)?;
            if admin.store_response(action, &self.build_resolution(""), response, false)? {
                return Ok(CallProgress::Failed);
            }
        }
        if actions.iter().any(|action| action.needs_consent()) {
            return Ok(CallProgress::NeedsConsent);
        }
        admin.reader.archive().remove_deferred_call(call_id)?;
        Ok(CallProgress::Finished)
    }
}
