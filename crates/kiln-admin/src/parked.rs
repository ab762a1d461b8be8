//! The list of parked actions.

use std::collections::BTreeSet;

use kiln_protocol::CallId;
use serde::Serialize;

use crate::detail::{ActionDetail, ActionState, decode_records};
use crate::index::Term;
use crate::later_calls::LaterFinding;
use crate::masking::Mask;
use crate::search::{list_all_ids, validate_limit};
use crate::{Admin, CallListing, CallQuery, Error, Role};

const CALLS_PER_READ: usize = 64;
/// Fewer digits would match the end of many callers' numbers.
const MIN_CALLER_DIGITS: usize = 4;

/// Selects parked actions.
#[derive(Clone, Debug)]
pub struct ActionQuery {
    /// Include the actions that no longer wait for an operator.
    pub includes_resolved: bool,
    /// Only actions with [`ActionDetail::is_batch_eligible`].
    pub is_batch_only: bool,
    /// A call id, a label's value or the end of the caller's number, with any separators.
    pub search: Option<String>,
    /// Only calls with higher ids; the previous page's [`ActionList::next_after`].
    pub after: Option<CallId>,
    /// A page ends with the call that reaches this many actions: 1 to 100,000.
    pub limit: u32,
}

impl Default for ActionQuery {
    fn default() -> Self {
        Self {
            includes_resolved: false,
            is_batch_only: false,
            search: None,
            after: None,
            limit: CallQuery::default().limit,
        }
    }
}

/// Parked actions, oldest call first.
#[derive(Clone, Debug, Serialize)]
pub struct ActionList {
    /// The actions.
    pub actions: Vec<ActionDetail>,
    /// There may be another page.
    pub is_truncated: bool,
    /// Set if `is_truncated` is.
    pub next_after: Option<CallId>,
    /// Log groups without a reachable quorum, whose live calls may be missing.
    pub unavailable_log_groups: Vec<u16>,
    /// A description of each damaged object that may hide an action.
    pub damaged_objects: Vec<String>,
    /// The calls whose actions those objects may hide.
    #[serde(skip)]
    pub(crate) unreadable_call_ids: BTreeSet<CallId>,
}

impl Admin {
    /// Returns one page of the parked actions that match `query`.
    pub fn list_parked_actions(&self, query: &ActionQuery) -> Result<ActionList, Error> {
        validate_limit(query.limit)?;
        let mut list = self.find_all_calls(if query.includes_resolved {
            Term::Parked
        } else {
            Term::Unresolved
        })?;
        list.calls.retain(|call| {
            Some(call.id) > query.after
                && query
                    .search
                    .as_ref()
                    .is_none_or(|text| matches_search(call, text))
        });
        list.calls.reverse();
        let first_call = list.calls.first().filter(|_| query.is_batch_only);
        let snapshot = first_call
            .map(|call| self.take_call_snapshot(call.id))
            .transpose()?;
        let read_actions = |call: &CallListing| {
            let mut actions = self.read_call_actions(call.id)?;
            for action in actions.iter_mut().filter(|action| action.is_batch_eligible) {
                if let Some(snapshot) = &snapshot {
                    // The execution reports an uncertainty, which is temporary.
                    let finding = self.check_later_calls(action, snapshot, &[])?;
                    action.is_batch_eligible =
                        matches!(finding, None | Some(LaterFinding::Uncertain(_)));
                }
            }
            Ok(actions)
        };
        let results = list
            .calls
            .chunks(CALLS_PER_READ)
            .flat_map(|calls| self.reader.archive().map_concurrently(calls, read_actions));
        let (mut actions, mut resolved_ids, mut next_after) = (Vec::new(), Vec::new(), None);
        let mut unreadable_call_ids =
            BTreeSet::from_iter(self.index.list_problems(list_all_ids())?.into_keys());
        for (call, result) in list.calls.iter().zip(results) {
            let Some(call_actions) = Error::collect_damage(result, &mut list.damaged_objects)?
            else {
                unreadable_call_ids.insert(call.id);
                continue;
            };
            if call.close_reason.is_some()
                && !query.includes_resolved
                && !call_actions.iter().any(is_open)
            {
                resolved_ids.push(call.id);
            }
            actions.extend(call_actions.into_iter().filter(|action| match query {
                ActionQuery {
                    is_batch_only: true,
                    ..
                } => action.is_batch_eligible,
                ActionQuery {
                    includes_resolved: true,
                    ..
                } => action.park_reason.is_some(),
                _ => is_open(action),
            }));
            if actions.len() >= query.limit as usize {
                next_after = list
                    .calls
                    .last()
                    .filter(|last| last.id != call.id)
                    .map(|_| call.id);
                break;
            }
        }
        self.index.mark_resolved(&resolved_ids)?;
        Ok(ActionList {
            actions,
            is_truncated: next_after.is_some(),
            next_after,
            unavailable_log_groups: list.unavailable_log_groups,
            damaged_objects: list.damaged_objects,
            unreadable_call_ids,
        })
    }

    /// Clears [`CallListing::has_parked_action`] in the `calls` whose actions are all resolved.
    pub(crate) fn clear_resolved_flags(&self, calls: &mut [CallListing]) {
        let flagged: Vec<_> = calls
            .iter_mut()
            .filter(|call| call.has_parked_action)
            .collect();
        let results = self
            .reader
            .archive()
            .map_concurrently(&flagged, |call| self.read_call_actions(call.id));
        for (call, result) in flagged.into_iter().zip(results) {
            call.has_parked_action = !result.is_ok_and(|actions| !actions.iter().any(is_open));
        }
    }

    /// Returns `action` as an operator with `role` may see it.
    pub(crate) fn encode_action(
        &self,
        action: &ActionDetail,
        role: Role,
    ) -> Result<serde_json::Value, Error> {
        if role == Role::Administrator {
            return Ok(serde_json::json!(action));
        }
        let records = decode_records(&self.read_log(action.call_id)?.records)?;
        Ok(Mask::new(&records).mask_value(action))
    }

    pub(crate) fn read_call_actions(&self, call_id: CallId) -> Result<Vec<ActionDetail>, Error> {
        self.read_actions(call_id, &decode_records(&self.read_log(call_id)?.records)?)
    }
}

fn is_open(action: &ActionDetail) -> bool {
    action.state == ActionState::Parked
}

fn matches_search(call: &CallListing, text: &str) -> bool {
    let normalize_text = |text: &str| {
        text.to_lowercase()
            .replace(|character: char| !character.is_alphanumeric(), "")
    };
    let text = normalize_text(&text.replace("(0)", ""));
    // A national number replaces the country code with zeros.
    let digits = text.trim_start_matches('0');
    call.id.to_string() == text
        || call
            .iter_all_labels()
            .any(|(_, value)| normalize_text(value) == text)
        || (digits.len() >= MIN_CALLER_DIGITS && normalize_text(&call.caller).ends_with(digits))
}
