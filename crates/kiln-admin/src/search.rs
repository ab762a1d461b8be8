//! One search over live and archived calls.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use kiln_archive::{CallSummary, ReplacedLabel};
use kiln_log::LiveCalls;
use kiln_protocol::CallId;
use parking_lot::Mutex;
use serde::Serialize;

use crate::detail::{decode_records, format_enum_name, to_milliseconds};
use crate::index::{CallerNumber, LabelValue, MAX_UNIX_MS, NationalNumber, Term, list_terms};
use crate::masking::{mask_call_labels, mask_summary};
use crate::{Admin, Error, Role, to_timestamp, to_unix_ms};

pub(crate) const MAX_LIMIT: u32 = 100_000;
/// A listing costs the replicas time for each call, so it is reused for this long for each call:
/// 4 s at 40,000 calls.
const LIVE_CACHE_TIME_PER_CALL: Duration = Duration::from_micros(100);

/// The latest listing of live calls and its expiry.
pub(crate) type LiveCallCache = Mutex<Option<(Arc<LiveCalls>, Instant)>>;

/// A search. A call matches if it meets every condition that is set.
#[derive(Clone, Debug)]
pub struct CallQuery {
    /// The call's id.
    pub id: Option<CallId>,
    /// The caller's number, in national or international format.
    pub caller: Option<String>,
    /// Label values, such as `policy` and `claim`. Case and visual separators are ignored.
    pub labels: Vec<(String, String)>,
    /// The earliest start time.
    pub since: Option<Timestamp>,
    /// The exclusive latest start time.
    pub until: Option<Timestamp>,
    /// Only calls with lower ids; the previous page's [`CallList::next_before`].
    pub before: Option<CallId>,
    /// The page size: 1 to 100,000.
    pub limit: u32,
}

impl Default for CallQuery {
    fn default() -> Self {
        Self {
            id: None,
            caller: None,
            labels: Vec::new(),
            since: None,
            until: None,
            before: None,
            limit: 50,
        }
    }
}

/// One page of search results, newest first.
#[derive(Clone, Debug, Serialize)]
pub struct CallList {
    /// The matching calls.
    pub calls: Vec<CallListing>,
    /// Set if there is another page.
    pub next_before: Option<CallId>,
    /// Log groups without a reachable quorum, whose live calls may be missing.
    pub unavailable_log_groups: Vec<u16>,
    /// A description of each damaged manifest whose call may match.
    pub damaged_objects: Vec<String>,
}

/// Where a call's data is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CallState {
    /// On the log replicas: in progress, or closed moments ago.
    Live,
    /// In the archive.
    Archived,
    /// Only the tombstone and the payment record remain.
    Erased,
}

/// A call's identity and search keys.
#[derive(Clone, Debug, Serialize)]
pub struct CallListing {
    /// The call's id.
    pub id: CallId,
    /// The time of admission.
    pub started_at: Timestamp,
    /// The length of the logged audio.
    pub duration_ms: u64,
    /// Where the call's data is.
    pub state: CallState,
    /// The caller's number; empty once erased.
    pub caller: String,
    /// The labels of the call's plans.
    pub labels: BTreeMap<String, String>,
    /// The labels that later plans replaced.
    #[serde(skip)]
    pub(crate) replaced_labels: Vec<ReplacedLabel>,
    /// Number of caller turns.
    pub turn_count: u32,
    /// An action waits for an operator.
    pub has_parked_action: bool,
    /// Why the call ended, if it has.
    pub close_reason: Option<String>,
}

impl CallListing {
    pub(crate) fn iter_all_labels(&self) -> impl Iterator<Item = (&String, &String)> {
        let replaced = (self.replaced_labels.iter()).map(|label| (&label.key, &label.value));
        self.labels.iter().chain(replaced)
    }

    pub(crate) fn new(
        id: CallId,
        state: CallState,
        frame_count: u32,
        summary: CallSummary,
    ) -> Self {
        Self {
            id,
            started_at: to_timestamp(id.unix_ms()),
            duration_ms: to_milliseconds(frame_count),
            state,
            close_reason: summary
                .close_reason
                .map(|_| format_enum_name(summary.close_reason().as_str_name())),
            caller: summary.caller_number,
            labels: summary.labels,
            replaced_labels: summary.replaced_labels,
            turn_count: summary.turn_count,
            has_parked_action: summary.has_parked_action,
        }
    }
}

pub(crate) fn validate_limit(limit: u32) -> Result<(), Error> {
    match limit {
        1..=MAX_LIMIT => Ok(()),
        _ => Err(Error::InvalidRequest(format!(
            "`limit` is {limit}, expected 1 to {MAX_LIMIT}"
        ))),
    }
}

/// The lowest id of a call admitted at `unix_ms`.
pub(crate) fn build_id_bound(unix_ms: u64) -> CallId {
    CallId::new(unix_ms.min(MAX_UNIX_MS), 0, 0)
}

pub(crate) fn list_all_ids() -> Range<CallId> {
    build_id_bound(0)..build_id_bound(u64::MAX)
}

impl Admin {
    /// Returns the newest calls that match `query`.
    pub fn search_calls(&self, query: &CallQuery) -> Result<CallList, Error> {
        validate_limit(query.limit)?;
        if let Some((since, until)) = query
            .since
            .zip(query.until)
            .filter(|(since, until)| since >= until)
        {
            return Err(Error::InvalidRequest(format!(
                "`since` ({since}) must be earlier than `until` ({until})"
            )));
        }
        let national = query.caller.as_deref().and_then(NationalNumber::parse);
        let labels = query
            .labels
            .iter()
            .map(|(key, value)| Term::Label(key, LabelValue(value)));
        let terms: Vec<_> = query
            .caller
            .as_deref()
            .map(|number| {
                national
                    .as_ref()
                    .map_or(Term::Caller(CallerNumber(number)), |national| {
                        Term::National(national.value)
                    })
            })
            .into_iter()
            .chain(labels)
            .collect();
        let start = build_id_bound(query.since.map_or(0, to_unix_ms));
        let end = build_id_bound(query.until.map_or(u64::MAX, to_unix_ms));
        let mut ids = start..query.before.map_or(end, |before| before.min(end));
        if let Some(id) = query.id {
            let next_id = CallId::from_u128(id.to_u128().saturating_add(1));
            ids = id.max(ids.start)..next_id.min(ids.end);
        }
        let mut list = self.find_calls(&terms, ids, query.limit)?;
        if let Some(country_code) = national.and_then(|number| number.country_code) {
            list.calls.retain(|call| {
                (NationalNumber::parse(&call.caller).and_then(|number| number.country_code))
                    .is_none_or(|code| code == country_code)
            });
        }
        // A restored call may have yet to be erased again.
        list.calls.retain_mut(|call| {
            let is_erased = self.restore_guard.is_erased(call.id);
            if is_erased {
                (call.state, call.caller, call.labels) =
                    (CallState::Erased, String::new(), BTreeMap::new());
            }
            !is_erased || terms.is_empty()
        });
        self.clear_resolved_flags(&mut list.calls);
        Ok(list)
    }

    /// Like [`Self::search_calls`], as an operator with `role` may see it. A label's value alone does
    /// not show that the caller gave it as a card's number, so this reads each call that may have one.
    pub fn search_calls_as(&self, query: &CallQuery, role: Role) -> Result<CallList, Error> {
        let mut list = self.search_calls(query)?;
        if role != Role::Administrator {
            list.calls = self.reader.archive().map_concurrently(&list.calls, |call| {
                let read_records = || decode_records(&self.read_log(call.id).ok()?.records).ok();
                CallListing {
                    labels: mask_call_labels(&call.labels, read_records),
                    ..call.clone()
                }
            });
        }
        Ok(list)
    }

    /// Reads every manifest again, and restores missing parked markers.
    pub fn rebuild_index(&self) -> Result<(), Error> {
        self.index.clear()?;
        self.index.restore_parked_markers()?;
        Error::from_damage(
            self.index
                .list_problems(list_all_ids())?
                .into_values()
                .collect(),
        )
    }

    pub(crate) fn find_calls(
        &self,
        terms: &[Term],
        ids: Range<CallId>,
        limit: u32,
    ) -> Result<CallList, Error> {
        // Live calls are listed first, so a call that is archived in between is in both results.
        let live = self.list_live_calls()?;
        let fetch_count = limit.saturating_add(1);
        let mut calls = self
            .index
            .search_archive(terms, ids.clone(), fetch_count, |id| live.may_hold(id))?;
        let matches = live.calls.iter().rev().filter(|call| {
            ids.contains(&call.call_id)
                && terms
                    .iter()
                    .all(|term| list_terms(&call.summary, false).any(|other| other == *term))
        });
        calls.extend(matches.take(fetch_count as usize).map(|call| {
            let mut summary = call.summary.clone();
            mask_summary(&mut summary);
            CallListing::new(
                call.call_id,
                CallState::Live,
                call.length.frame_count,
                summary,
            )
        }));
        calls.sort_by_key(|call| std::cmp::Reverse(call.id));
        calls.dedup_by_key(|call| call.id);
        let has_next_page = calls.len() > limit as usize;
        calls.truncate(limit as usize);
        let next_before = calls.last().filter(|_| has_next_page).map(|call| call.id);
        Ok(CallList {
            calls,
            next_before,
            unavailable_log_groups: live.unavailable_groups.clone(),
            damaged_objects: self.index.list_problems(ids)?.into_values().collect(),
        })
    }

    /// Returns every call that has `term`.
    pub(crate) fn find_all_calls(&self, term: Term) -> Result<CallList, Error> {
        self.find_calls(&[term], list_all_ids(), u32::MAX)
    }

    pub(crate) fn list_live_calls(&self) -> Result<Arc<LiveCalls>, Error> {
        let mut cache = self.live_calls.lock();
        if let Some((live, _)) = cache
            .as_ref()
            .filter(|(_, expiry)| Instant::now() < *expiry)
        {
            return Ok(live.clone());
        }
        let live = Arc::new(self.reader.list_all_live_calls()?);
        *cache = Some((
            live.clone(),
            Instant::now() + LIVE_CACHE_TIME_PER_CALL * live.calls.len() as u32,
        ));
        Ok(live)
    }
}
