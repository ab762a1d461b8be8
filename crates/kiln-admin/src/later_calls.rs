//! What other calls' logs say about a parked action that needs consent.
//!
//! The sequence is not enough. A refusal is logged before it is stored there, one that a hang-up cuts
//! off, or that precedes the offer, is never stored, and a call whose agent judges approvals itself writes no sequence.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use kiln_archive::{CallSummary, Manifest, hash_policy};
use kiln_consent::sequence::Obstacle;
use kiln_log::{CallLog, LiveCall, LiveCalls};
use kiln_protocol::dialogue::ActionStatus;
use kiln_protocol::record::CloseReason;
use kiln_protocol::record::record::Kind;
use kiln_protocol::{CallId, NO_OBJECTION, OBJECTION_LABEL};

use crate::detail::{
    ActionDetail, ActionState, EvidenceVerdict, decode_records, format_enum_name, list_actions,
};
use crate::index::{CallerNumber, LabelValue, NationalNumber, Term, build_summary, list_terms};
use crate::masking::mask_labels;
use crate::restore_guard::read_lost_calls;
use crate::search::{build_id_bound, list_all_ids};
use crate::{ActionQuery, Admin, CallListing, Error};

const POLICY_LABEL: &str = "policy";
/// Fewer numbers on one policy may all be one household's.
const MIN_SHARED_CALLER_COUNT: usize = 6;
/// The newest archived calls of a policy among which they are counted.
const MAX_COUNTED_CALL_COUNT: u32 = 100;
/// Bounds the duration of an overlapping call plus the difference between two controllers' clocks.
pub(crate) const MAX_START_LEAD_MS: u64 = 2 * 3_600_000;

/// The live calls, and an index that held every archived call from some id on when they were listed.
/// Searching it takes no lock that is held across archive requests, so request threads can share it.
pub(crate) struct CallSnapshot {
    pub live: Arc<LiveCalls>,
    /// The indexes in `live.calls`, by the key of each term.
    live_indexes: HashMap<String, Vec<usize>>,
    index_generation: i64,
}

impl CallSnapshot {
    fn iter_live_calls(&self, term: Term) -> impl Iterator<Item = &LiveCall> {
        let indexes = self.live_indexes.get(&term.build_key());
        (indexes.into_iter().flatten()).map(|&index| &self.live.calls[index])
    }

    /// Returns whether the log of `call_id` was open.
    pub fn is_in_progress(&self, call_id: CallId) -> bool {
        let calls = &self.live.calls;
        (calls.binary_search_by_key(&call_id, |call| call.call_id))
            .is_ok_and(|index| !calls[index].is_closed)
    }
}

/// What other calls mean for the execution of an action.
pub(crate) enum LaterFinding {
    /// This call refused, paid or replaced it.
    Forbidden(CallId, Obstacle),
    /// Why a refusal cannot be ruled out at present.
    Uncertain(String),
    /// The caller did not approve again in these calls, and may have withdrawn in any words.
    NeedsReview(BTreeSet<CallId>),
}

impl Admin {
    pub(crate) fn take_call_snapshot(&self, first_id: CallId) -> Result<CallSnapshot, Error> {
        // Live calls are listed first, so a call that is archived in between is in the index.
        let live = self.list_live_calls()?;
        let index_generation = self.index.cover_calls(list_search_ids(first_id))?;
        self.index
            .cover_announced_calls(list_search_ids(first_id).start.unix_ms())?;
        let mut live_indexes = HashMap::<_, Vec<_>>::new();
        for (index, call) in live.calls.iter().enumerate() {
            for term in list_terms(&call.summary, false) {
                live_indexes
                    .entry(term.build_key())
                    .or_default()
                    .push(index);
            }
        }
        Ok(CallSnapshot {
            live,
            live_indexes,
            index_generation,
        })
    }

    /// Like [`Self::take_call_snapshot`], but has every call that began before this moment.
    pub(crate) fn take_uncached_snapshot(&self, first_id: CallId) -> Result<CallSnapshot, Error> {
        *self.live_calls.lock() = None;
        self.take_call_snapshot(first_id)
    }

    /// Returns the gravest finding about `action`.
    pub(crate) fn check_later_calls(
        &self,
        action: &ActionDetail,
        snapshot: &CallSnapshot,
        reviewed_call_ids: &[CallId],
    ) -> Result<Option<LaterFinding>, Error> {
        let mut damaged_objects = Vec::new();
        let logs = self.read_related_calls(action, snapshot, &mut damaged_objects)?;
        for log in &logs {
            if let Some(obstacle) = self.find_logged_obstacle(action, log)? {
                return Ok(Some(LaterFinding::Forbidden(log.call_id, obstacle)));
            }
        }
        for &call_id in &action.unordered_call_ids {
            let has_ended_earlier = |log: &CallLog| {
                let duration = kiln_protocol::FRAME_DURATION * log.length.frame_count;
                log.call_id == call_id
                    && log.erased_unix_ms.is_none()
                    && call_id.unix_ms() + (duration.as_millis() as u64) < action.call_id.unix_ms()
            };
            if !logs.iter().any(has_ended_earlier) {
                return Ok(Some(LaterFinding::Forbidden(call_id, Obstacle::Refused)));
            }
        }
        damaged_objects.extend(self.list_hiding_problems(action)?);
        let groups = &snapshot.live.unavailable_groups;
        let cause = if let Some(log) = logs.iter().find(|log| !log.is_closed) {
            format!("call {} is in progress; repeat this after it", log.call_id)
        } else if self.has_callback(action)? {
            "the caller has asked to be called back; repeat this after that call, or phone the caller and run `kiln callbacks cancel`".to_owned()
        } else if !groups.is_empty() {
            format!("log groups {groups:?} have no reachable quorum or are not in the cluster file")
        } else if !damaged_objects.is_empty() {
            damaged_objects.join("; ")
        } else {
            let mut call_ids = self.list_calls_to_review(action, &logs, snapshot)?;
            call_ids.retain(|call_id| !reviewed_call_ids.contains(call_id));
            return Ok((!call_ids.is_empty()).then_some(LaterFinding::NeedsReview(call_ids)));
        };
        Ok(Some(LaterFinding::Uncertain(cause)))
    }

    /// Returns whether the caller has called again and was not admitted, perhaps to object. An admission
    /// deletes the callback, so any stored one follows the caller's last call.
    pub(crate) fn has_callback(&self, action: &ActionDetail) -> Result<bool, Error> {
        match self.reader.archive().read_callback(&action.caller) {
            Err(error) if error.is_data_loss() => Ok(true),
            result => Ok(result?.is_some()),
        }
    }

    /// Describes each damaged object that may hide a call about `action`.
    pub(crate) fn list_hiding_problems(&self, action: &ActionDetail) -> Result<Vec<String>, Error> {
        let mut problems = Vec::new();
        for (call_id, problem) in self.index.list_problems(list_search_ids(action.call_id))? {
            // A call that could never be indexed may be anyone's.
            let is_unknown = self.index.get_erasure_states(&[call_id])? == [None]
                && !self.restore_guard.is_erased(call_id);
            if is_unknown || (action.needs_external_deduplication() && call_id >= action.call_id) {
                problems.push(problem);
            }
        }
        Ok(problems)
    }

    /// Returns whether many callers have recently used the action's policy.
    pub(crate) fn is_policy_shared(
        &self,
        action: &ActionDetail,
        snapshot: &CallSnapshot,
    ) -> Result<bool, Error> {
        let Some(policy) = action.labels.get(POLICY_LABEL) else {
            return Ok(false);
        };
        let term = Term::Label(POLICY_LABEL, LabelValue(policy));
        let archived = (self.index).find_calls(
            &[term],
            list_search_ids(action.call_id),
            MAX_COUNTED_CALL_COUNT,
        )?;
        let numbers = (archived.iter().map(|call| &call.caller))
            .chain(
                snapshot
                    .iter_live_calls(term)
                    .map(|call| &call.summary.caller_number),
            )
            .filter_map(|caller| Some(NationalNumber::parse(caller)?.value));
        Ok(BTreeSet::from_iter(numbers).len() >= MIN_SHARED_CALLER_COUNT)
    }

    /// Returns the later calls on the action's policy, except those that [`may_object`] clears by `excluded_key`.
    pub(crate) fn find_policy_calls(
        &self,
        action: &ActionDetail,
        excluded_key: Option<&String>,
        snapshot: &CallSnapshot,
    ) -> Result<BTreeSet<CallId>, Error> {
        let mut call_ids = BTreeSet::new();
        if let Some(policy) = action.labels.get(POLICY_LABEL) {
            for term in [
                Term::Label(POLICY_LABEL, LabelValue(policy)),
                Term::PolicyHash(hash_policy(policy)),
            ] {
                call_ids.extend(self.find_later_calls(action, &[term], excluded_key, snapshot)?);
            }
        }
        Ok(call_ids)
    }

    /// A call without a transcript counts too: a hang-up or a fault can leave speech untranscribed.
    fn list_calls_to_review(
        &self,
        action: &ActionDetail,
        logs: &[CallLog],
        snapshot: &CallSnapshot,
    ) -> Result<BTreeSet<CallId>, Error> {
        let mut call_ids = BTreeSet::from_iter(action.unordered_call_ids.iter().copied());
        let later_ids = self.find_related_calls(action, snapshot)?;
        let is_later =
            |log: &&CallLog| log.call_id > action.call_id || later_ids.contains(&log.call_id);
        for log in logs.iter().filter(is_later) {
            let records = Error::collect_damage(decode_records(&log.records), &mut Vec::new())?;
            let mut requests = list_actions(log.call_id, &records.unwrap_or_default()).into_iter();
            let request =
                requests.rfind(|other| other.release.business_key == action.release.business_key);
            let is_dismissed = (action.related_events.iter())
                .any(|event| event.call_id == log.call_id && event.event == "dismissal");
            if is_dismissed || !request.as_ref().is_some_and(is_approved) {
                call_ids.insert(log.call_id);
            }
        }
        // The caller may have used another telephone.
        for call_id in self.find_policy_calls(action, None, snapshot)? {
            if logs.iter().all(|log| log.call_id != call_id) {
                let result = self.concerns_only_another_subject(call_id, action);
                if Error::collect_damage(result, &mut Vec::new())? != Some(true) {
                    call_ids.insert(call_id);
                }
            }
        }
        Ok(call_ids)
    }

    /// Returns whether an archived call approved an action of another subject, such as another claim,
    /// and has no refusal or transfer, which might have been meant for `action`.
    fn concerns_only_another_subject(
        &self,
        call_id: CallId,
        action: &ActionDetail,
    ) -> Result<bool, Error> {
        let Some(manifest) = self.reader.archive().read_manifest(call_id)? else {
            return Ok(false);
        };
        let summary = CallSummary::from_records(&manifest.records);
        let has_other_subject = action.labels.iter().any(|(key, value)| {
            summary.labels.contains_key(key)
                && !list_terms(&summary, false)
                    .any(|term| term == Term::Label(key, LabelValue(value)))
        });
        let records = decode_records(&manifest.records)?;
        let may_object = records.iter().any(|record| match &record.kind {
            Some(Kind::StepCommitted(step)) => !step.plan.withdrawn_keys.is_empty(),
            Some(Kind::ActionFinished(result)) => result.status() == ActionStatus::Refused,
            Some(Kind::LineClosed(closed)) => closed.reason() == CloseReason::Transferred,
            _ => false,
        });
        Ok(has_other_subject
            && !may_object
            && list_actions(call_id, &records).iter().any(is_approved))
    }

    /// Returns the other calls that have all `terms` and may have ended after the action's request.
    /// `excluded_key` is as for [`Self::find_policy_calls`].
    fn find_later_calls(
        &self,
        action: &ActionDetail,
        terms: &[Term],
        excluded_key: Option<&String>,
        snapshot: &CallSnapshot,
    ) -> Result<BTreeSet<CallId>, Error> {
        let archived_calls =
            (self.index).find_calls(terms, list_search_ids(action.call_id), u32::MAX)?;
        if self.index.get_generation()? != snapshot.index_generation {
            return Err(std::io::Error::other("the search index is being rebuilt; retry").into());
        }
        let is_included = |labels: &BTreeMap<_, _>, close_reason: Option<&str>| {
            excluded_key.is_none_or(|key| may_object(labels, key, close_reason))
        };
        let live_calls = snapshot.iter_live_calls(terms[0]).filter(|call| {
            let has_term = |term| list_terms(&call.summary, false).any(|other| other == term);
            let close_reason = (call.summary.close_reason)
                .map(|_| format_enum_name(call.summary.close_reason().as_str_name()));
            is_included(&call.summary.labels, close_reason.as_deref())
                && terms.iter().copied().all(has_term)
        });
        let mut call_ids = BTreeSet::from_iter(live_calls.map(|call| call.call_id));
        for call in archived_calls {
            if call.id != action.call_id
                && is_included(&call.labels, call.close_reason.as_deref())
                && self.may_have_ended_later(&call, action)?
            {
                call_ids.insert(call.id);
            }
        }
        call_ids.remove(&action.call_id);
        Ok(call_ids)
    }

    /// A call's id has its controller's clock, and a restore can change the archive's times. So `call`
    /// precedes `action` only if both say so.
    fn may_have_ended_later(
        &self,
        call: &CallListing,
        action: &ActionDetail,
    ) -> Result<bool, Error> {
        if call.id.unix_ms() + call.duration_ms >= action.call_id.unix_ms() {
            return Ok(true);
        }
        let archive = self.reader.archive();
        let requested_ms =
            match archive.find_first_entry_unix_ms(&action.release.business_key, action.call_id)? {
                Some(unix_ms) => Some(unix_ms),
                None => archive.get_archived_unix_ms(action.call_id)?,
            };
        Ok(archive.get_archived_unix_ms(call.id)? > requested_ms)
    }

    /// Returns the later calls that have the action's caller or subject.
    pub(crate) fn find_related_calls(
        &self,
        action: &ActionDetail,
        snapshot: &CallSnapshot,
    ) -> Result<BTreeSet<CallId>, Error> {
        let mut call_ids = BTreeSet::new();
        for terms in list_searches(action, &get_indexed_labels(&action.labels)) {
            call_ids.extend(self.find_later_calls(action, &terms, None, snapshot)?);
        }
        Ok(call_ids)
    }

    /// Returns at least the calls up to `last_id` that forbid a parked action, or need a review
    /// before it is executed. Erasing one would allow that action again. The actions that damage hides
    /// get a safeguard instead.
    pub(crate) fn list_forbidding_calls(&self, last_id: CallId) -> Result<BTreeSet<CallId>, Error> {
        let end_id = build_id_bound(last_id.unix_ms() + MAX_START_LEAD_MS + 1);
        let mut query = ActionQuery::default();
        let mut call_ids = BTreeSet::new();
        loop {
            let mut list = self.list_parked_actions(&query)?;
            for &call_id in list.unreadable_call_ids.range(..end_id) {
                self.restore_guard.record_unchecked_call(call_id)?;
            }
            list.actions.retain(|action| action.call_id < end_id);
            call_ids.extend(self.list_calls_that_forbid(list.actions)?);
            match list.next_after.filter(|&id| id < end_id) {
                Some(id) => query.after = Some(id),
                None => return Ok(call_ids),
            }
        }
    }

    /// Returns whether the call of `manifest` would forbid an action of a live call, once that is parked.
    pub(crate) fn forbids_live_action(&self, manifest: &Manifest) -> Result<bool, Error> {
        let summary = CallSummary::from_records(&manifest.records);
        let terms = Vec::from_iter(list_terms(&summary, false).filter(|term| {
            matches!(
                term,
                Term::National(_) | Term::Label(..) | Term::PolicyHash(_)
            )
        }));
        let mut actions = Vec::new();
        for call in &self.list_live_calls()?.calls {
            if list_terms(&call.summary, false).any(|term| terms.contains(&term))
                && let Some(log) = self.reader.read_call(call.call_id)?
            {
                actions.extend(self.read_actions(call.call_id, &decode_records(&log.records)?)?);
            }
        }
        actions.retain(|action| matches!(action.state, ActionState::Held | ActionState::Running));
        Ok(self
            .list_calls_that_forbid(actions)?
            .contains(&manifest.call_id))
    }

    /// Returns whether the execution of another call's parked action depends on what was said in `log`.
    pub(crate) fn is_under_review(&self, log: &CallLog) -> Result<bool, Error> {
        let summary = build_summary(&log.records);
        let has_term = |term: Term| list_terms(&summary, false).any(|other| other == term);
        let mut actions = Vec::new();
        for call in self.find_all_calls(Term::Unresolved)?.calls {
            let has_policy = |value: &String| has_term(Term::PolicyHash(hash_policy(value)));
            let is_related = has_term(Term::Caller(CallerNumber(&call.caller)))
                || NationalNumber::parse(&call.caller)
                    .is_some_and(|number| has_term(Term::National(number.value)))
                || (call.iter_all_labels()).any(|(key, value)| {
                    has_term(Term::Label(key, LabelValue(value))) || has_policy(value)
                });
            if is_related && call.id != log.call_id {
                let result =
                    Error::collect_damage(self.read_call_actions(call.id), &mut Vec::new())?;
                actions.extend(result.into_iter().flatten());
            }
        }
        actions.retain(|action| action.state == ActionState::Parked);
        Ok(self.list_calls_that_forbid(actions)?.contains(&log.call_id))
    }

    fn list_calls_that_forbid(
        &self,
        mut actions: Vec<ActionDetail>,
    ) -> Result<BTreeSet<CallId>, Error> {
        actions.retain(ActionDetail::needs_consent);
        let mut call_ids = BTreeSet::new();
        let Some(first_id) = actions.iter().map(|action| action.call_id).min() else {
            return Ok(call_ids);
        };
        let snapshot = self.take_call_snapshot(first_id)?;
        for action in &actions {
            let logs = self.read_related_calls(action, &snapshot, &mut Vec::new())?;
            call_ids.extend(self.list_calls_to_review(action, &logs, &snapshot)?);
            for log in logs {
                let result = self.find_logged_obstacle(action, &log);
                let obstacle = Error::collect_damage(result, &mut Vec::new())?;
                call_ids.extend((obstacle != Some(None)).then_some(log.call_id));
            }
        }
        Ok(call_ids)
    }

    /// Reads the other calls that have the action's caller or subject, or are in its sequence.
    fn read_related_calls(
        &self,
        action: &ActionDetail,
        snapshot: &CallSnapshot,
        damaged_objects: &mut Vec<String>,
    ) -> Result<Vec<CallLog>, Error> {
        let mut call_ids =
            BTreeSet::from_iter(action.related_events.iter().map(|event| event.call_id));
        call_ids.extend(self.find_related_calls(action, snapshot)?);
        call_ids.remove(&action.call_id);
        let mut logs = Vec::new();
        for call_id in call_ids {
            let log = match self.reader.read_call(call_id) {
                // The snapshot names the group.
                Err(kiln_log::ReadError::Unavailable(group))
                    if snapshot.live.unavailable_groups.contains(&group) =>
                {
                    continue;
                }
                Ok(None)
                    if self.index.get_erasure_states(&[call_id])? == [Some(false)]
                        && !read_lost_calls(self.reader.archive())?.contains(&call_id) =>
                {
                    damaged_objects.push(format!("the manifest of call {call_id} is missing"));
                    continue;
                }
                result => Error::collect_damage(result.map_err(Error::from), damaged_objects)?,
            };
            logs.extend(log.flatten());
        }
        for log in &logs {
            if log.lost_entry_count > 0 && log.erased_unix_ms.is_none() {
                damaged_objects.push(format!("call {} has lost records", log.call_id));
            }
        }
        Ok(logs)
    }

    fn find_logged_obstacle(
        &self,
        action: &ActionDetail,
        log: &CallLog,
    ) -> Result<Option<Obstacle>, Error> {
        if log.call_id < action.call_id {
            return Ok(None);
        }
        let (key, records) = (&action.release.business_key, decode_records(&log.records)?);
        // The sequence knows whether a stored refusal preceded the approval.
        let is_refusal_stored = (action.related_events.iter())
            .any(|event| event.call_id == log.call_id && event.event == "refusal");
        let is_cancelled = records.iter().any(|record| {
            matches!(&record.kind, Some(Kind::StepCommitted(step)) if step.plan.withdrawn_keys.contains(key))
        });
        if is_cancelled && !is_refusal_stored {
            return Ok(Some(Obstacle::Refused));
        }
        for other in self.read_actions(log.call_id, &records)? {
            // Without a sequence, a revised offer may have another business key.
            let has_same_subject = action.needs_external_deduplication()
                && other.tool == action.tool
                && other.caller == action.caller
                && (action.labels.iter()).all(|(key, value)| other.labels.get(key) == Some(value));
            let verdict = other.evidence.as_ref().map(|evidence| evidence.verdict);
            let is_refused =
                other.state == ActionState::Refused || verdict == Some(EvidenceVerdict::Refused);
            let has_same_key = other.release.business_key == *key && other.tool == action.tool;
            if !has_same_key && !has_same_subject {
                continue;
            } else if other.is_sent
                && !matches!(other.state, ActionState::Rejected | ActionState::Dismissed)
            {
                return Ok(Some(Obstacle::OtherRelease));
            } else if is_refused && !is_refusal_stored {
                return Ok(Some(Obstacle::Refused));
            } else if has_same_subject && other.idempotency_key != action.idempotency_key {
                return Ok(Some(Obstacle::TermsChanged));
            }
        }
        Ok(None)
    }
}

/// Returns whether a call on a shared policy may be about another caller's action. `subject_key` is the
/// label that names a call's own subject, such as `claim`.
fn may_object(
    labels: &BTreeMap<String, String>,
    subject_key: &str,
    close_reason: Option<&str>,
) -> bool {
    let has_reason =
        |reason: CloseReason| close_reason == Some(&format_enum_name(reason.as_str_name()));
    let has_subject = labels.contains_key(subject_key);
    match labels.get(OBJECTION_LABEL).map(String::as_str) {
        // Without a subject, the agent must have received all her words.
        Some(NO_OBJECTION) => !has_subject && !has_reason(CloseReason::CallerHungUp),
        Some(_) => true,
        None => !has_subject || has_reason(CloseReason::Transferred),
    }
}

fn is_approved(action: &ActionDetail) -> bool {
    let verdict = action.evidence.as_ref().map(|evidence| evidence.verdict);
    matches!(
        verdict,
        Some(EvidenceVerdict::Ended | EvidenceVerdict::Approved)
    )
}

/// Returns the ids of the calls that may have ended after `call_id` began.
fn list_search_ids(call_id: CallId) -> Range<CallId> {
    build_id_bound(call_id.unix_ms().saturating_sub(MAX_START_LEAD_MS))..list_all_ids().end
}

/// Returns the key of the label that names the action's subject, such as `claim`, if the index can find other calls by it.
pub(crate) fn find_subject_key(action: &ActionDetail) -> Option<String> {
    (get_indexed_labels(&action.labels).into_iter())
        .find_map(|(key, value)| (value == action.release.business_key).then_some(key))
}

fn get_indexed_labels(labels: &BTreeMap<String, String>) -> BTreeMap<String, String> {
    let mut masked_labels = labels.clone();
    mask_labels(&mut masked_labels);
    masked_labels.retain(|key, value| labels[key] == *value);
    masked_labels
}

/// Each search finds calls that may concern `action`.
fn list_searches<'a>(
    action: &'a ActionDetail,
    labels: &'a BTreeMap<String, String>,
) -> Vec<Vec<Term<'a>>> {
    let to_term = |(key, value): (&'a String, &'a String)| Term::Label(key, LabelValue(value));
    let key_labels = (labels.iter()).filter(|(_, value)| **value == action.release.business_key);
    let mut searches = Vec::from_iter(key_labels.map(|label| vec![to_term(label)]));
    let caller = Term::Caller(CallerNumber(&action.caller));
    // Many callers share a name such as `anonymous`.
    searches.push(match NationalNumber::parse(&action.caller) {
        Some(number) => vec![Term::National(number.value)],
        None if labels.is_empty() && !action.needs_external_deduplication() => return searches,
        None => [caller]
            .into_iter()
            .chain(labels.iter().map(to_term))
            .collect(),
    });
    searches
}
