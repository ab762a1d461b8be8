//! Erasure of recordings and transcripts on request.

use std::collections::BTreeSet;

use kiln_archive::{ERASURE_STREAM, MAX_WRITE_DURATION, Manifest, Marker};
use kiln_net::read_unix_ms;
use kiln_protocol::CallId;
use serde::{Deserialize, Serialize};

use crate::detail::{ActionState, decode_records, list_actions};
use crate::index::{CallerNumber, NationalNumber, Term};
use crate::search::{MAX_LIMIT, list_all_ids};
use crate::tombstone::{keep_payment_records, redact_result};
use crate::{AccessKind, Admin, CallQuery, Error};

/// What to erase.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErasureTarget {
    /// Every call from this number.
    Caller(String),
    /// One call.
    CallId(CallId),
}

/// The result of an erasure.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ErasureReport {
    /// The calls that are now erased.
    pub erased_calls: Vec<CallId>,
    /// The caller had asked to be called back, and that request is deleted.
    pub is_callback_erased: bool,
    /// Calls that cannot be erased until they are archived.
    pub live_calls: Vec<CallId>,
    /// Calls that cannot be erased until a parked action is resolved: their own, or one that they forbid.
    pub unresolved_calls: Vec<CallId>,
    /// Log groups without a reachable quorum, which may hold more calls.
    pub unavailable_log_groups: Vec<u16>,
    /// A description of each damaged object that may hold more of the data.
    pub damaged_objects: Vec<String>,
    /// The other formats in which calls have logged the number. They may be another caller's.
    pub similar_callers: BTreeSet<String>,
}

impl ErasureReport {
    /// Whether nothing can remain.
    pub fn is_complete(&self) -> bool {
        self.live_calls.is_empty()
            && self.unresolved_calls.is_empty()
            && self.unavailable_log_groups.is_empty()
            && self.damaged_objects.is_empty()
            && self.similar_callers.is_empty()
    }
}

impl Admin {
    /// Erases `target`. Each call enters the access log under `operator` first.
    pub fn erase_with_audit(
        &self,
        target: &ErasureTarget,
        operator: &str,
    ) -> Result<ErasureReport, Error> {
        let record_access = |call_id| self.record_access(operator, AccessKind::Erase, call_id);
        match *target {
            ErasureTarget::Caller(ref caller) => self.erase_calls_from(caller, record_access),
            ErasureTarget::CallId(call_id) => {
                record_access(call_id).and_then(|()| self.erase_call(call_id))
            }
        }
    }

    /// Erases every archived call from `caller`. Tombstones and payment records remain.
    pub fn erase_caller(&self, caller: &str) -> Result<ErasureReport, Error> {
        self.erase_calls_from(caller, |_| Ok(()))
    }

    fn erase_calls_from(
        &self,
        caller: &str,
        record_access: impl Fn(CallId) -> Result<(), Error>,
    ) -> Result<ErasureReport, Error> {
        if CallerNumber(caller) == CallerNumber("") {
            return Err(Error::InvalidRequest("`caller` is empty".to_owned()));
        }
        self.reapply_decisions()?;
        // A cached listing could omit a call that has just begun.
        *self.live_calls.lock() = None;
        let list = self.find_all_calls(Term::Caller(CallerNumber(caller)))?;
        let mut report = ErasureReport {
            unavailable_log_groups: list.unavailable_log_groups,
            damaged_objects: list.damaged_objects,
            ..ErasureReport::default()
        };
        let forbidding_ids = match list.calls.first() {
            Some(newest) => self.list_forbidding_calls(newest.id)?,
            None => BTreeSet::new(),
        };
        for call in list.calls {
            record_access(call.id)?;
            let result = match self.reader.archive().read_manifest(call.id) {
                Ok(Some(manifest))
                    if forbidding_ids.contains(&call.id)
                        || self.forbids_live_action(&manifest)? =>
                {
                    report.unresolved_calls.push(call.id);
                    continue;
                }
                Ok(Some(manifest)) => self.erase_if_resolved(manifest, &mut report),
                Ok(None) => self
                    .read_log(call.id)
                    .map(|_| report.live_calls.push(call.id)),
                Err(error) => Err(error.into()),
            };
            Error::collect_damage(result, &mut report.damaged_objects)?;
        }
        for call_id in self.list_orphaned_calls(caller, &mut report.damaged_objects)? {
            record_access(call_id)?;
            self.erase_without_manifest(call_id, &mut report)?;
        }
        // The search also brings the index up to date.
        let remaining = self.search_calls(&CallQuery {
            caller: Some(caller.to_owned()),
            limit: MAX_LIMIT,
            ..Default::default()
        })?;
        report.similar_callers = (remaining.calls.into_iter().map(|call| call.caller))
            .filter(|other| CallerNumber(other) != CallerNumber(caller))
            .collect();
        self.erase_callback(caller, &mut report)?;
        Ok(report)
    }

    /// Deletes the callback of `caller`, unless it may be what stops a payout of a call that remains.
    fn erase_callback(&self, caller: &str, report: &mut ErasureReport) -> Result<(), Error> {
        let archive = self.reader.archive();
        let may_erase = report.live_calls.is_empty()
            && report.unresolved_calls.is_empty()
            && report.unavailable_log_groups.is_empty();
        let parse_national = |number| Some(NationalNumber::parse(number)?.value);
        let (callbacks, errors) = archive.list_callbacks()?;
        (report.damaged_objects).extend(errors.iter().map(ToString::to_string));
        for number in callbacks.iter().map(|callback| &callback.caller_number[..]) {
            if CallerNumber(number) == CallerNumber(caller) {
                report.is_callback_erased |=
                    may_erase && archive.cancel_callback(number, u64::MAX)?;
            } else if parse_national(number).is_some()
                && parse_national(number) == parse_national(caller)
            {
                report.similar_callers.insert(number.to_owned());
            }
        }
        Ok(())
    }

    /// Erases one call, if it is archived. Its tombstone and payment record remain. A manifest that
    /// is damaged or missing becomes an empty tombstone.
    pub fn erase_call(&self, call_id: CallId) -> Result<ErasureReport, Error> {
        let archive = self.reader.archive();
        *self.live_calls.lock() = None;
        let mut report = ErasureReport {
            unavailable_log_groups: self.list_live_calls()?.unavailable_groups.clone(),
            ..ErasureReport::default()
        };
        match archive.read_manifest(call_id) {
            Ok(Some(manifest))
                if manifest.erased_unix_ms.is_none()
                    && (self.forbids_live_action(&manifest)?
                        || self.list_forbidding_calls(call_id)?.contains(&call_id)) =>
            {
                report.unresolved_calls.push(call_id)
            }
            Ok(Some(manifest)) => self.erase_if_resolved(manifest, &mut report)?,
            Ok(None) if !self.was_archived(call_id)? && !self.is_orphaned(call_id)? => {
                self.read_log(call_id)?;
                report.live_calls.push(call_id);
            }
            Err(error) if !error.is_data_loss() => return Err(error.into()),
            _ => self.erase_without_manifest(call_id, &mut report)?,
        }
        self.index.refresh()?;
        Ok(report)
    }

    /// Completes interrupted erasures, and repeats each one that is older than `MAX_WRITE_DURATION`
    /// at `unix_ms`, in case the upload of a replica that was killed has landed since.
    pub fn finish_erasures(&self, unix_ms: u64) -> Result<(), Error> {
        let archive = self.reader.archive();
        let finish_erasure = |call_id| {
            let Some(manifest) = archive.read_manifest(call_id)? else {
                return Ok(());
            };
            let mut report = ErasureReport::default();
            let is_settled = (manifest.erased_unix_ms)
                .map(|erased_ms| erased_ms + MAX_WRITE_DURATION.as_millis() as u64 <= unix_ms);
            if is_settled != Some(false) {
                self.erase_manifest(manifest, &mut report)?;
            }
            if is_settled == Some(true) && report.is_complete() {
                archive.delete_call_marker(Marker::Erasing, call_id)?;
            }
            Error::from_damage(report.damaged_objects)
        };
        let mut damaged_objects = Vec::new();
        for call_id in archive.list_marked_calls(Marker::Erasing)? {
            Error::collect_damage(finish_erasure(call_id), &mut damaged_objects)?;
        }
        Error::from_damage(damaged_objects)
    }

    /// Like [`Self::reapply_decisions`], and erases again the calls that a restore has brought back.
    /// It skips `checked_ids`, and adds to them.
    pub fn reapply_erasures(&self, checked_ids: &mut BTreeSet<CallId>) -> Result<(), Error> {
        self.reapply_decisions()?;
        let mut call_ids = self.safeguards.lock().list_erased_calls();
        call_ids.retain(|call_id| !checked_ids.contains(call_id));
        let mut report = ErasureReport::default();
        for call_id in call_ids {
            let result = match self.reader.archive().read_manifest(call_id) {
                Ok(Some(manifest)) if manifest.erased_unix_ms.is_none() => {
                    self.erase_manifest(manifest, &mut report)
                }
                Ok(None) if self.is_orphaned(call_id)? => {
                    self.erase_without_manifest(call_id, &mut report)
                }
                result => result
                    .map(|_| _ = checked_ids.insert(call_id))
                    .map_err(Error::from),
            };
            Error::collect_damage(result, &mut report.damaged_objects)?;
        }
        Error::from_damage(report.damaged_objects)
    }

    /// Whether an operator still needs the call's evidence.
    pub(crate) fn has_unresolved_action(&self, manifest: &Manifest) -> Result<bool, Error> {
        if !manifest.needs_operator() {
            return Ok(false);
        }
        let actions = self.read_actions(manifest.call_id, &decode_records(&manifest.records)?)?;
        Ok(actions
            .iter()
            .any(|action| action.state == ActionState::Parked))
    }

    /// Whether only the call's audio remains, as after a restore of a backup that was made during it.
    fn is_orphaned(&self, call_id: CallId) -> Result<bool, Error> {
        Ok(self.reader.read_call(call_id)?.is_none()
            && self.reader.archive().has_orphaned_audio(call_id)?)
    }

    fn was_archived(&self, call_id: CallId) -> Result<bool, Error> {
        Ok(self.index.get_erasure_states(&[call_id])?[0].is_some()
            || self
                .index
                .list_problems(list_all_ids())?
                .contains_key(&call_id))
    }

    fn erase_without_manifest(
        &self,
        call_id: CallId,
        report: &mut ErasureReport,
    ) -> Result<(), Error> {
        if !self.restore_guard.is_erased(call_id) {
            self.restore_guard.record_unreadable_erasure(call_id)?;
        }
        let manifest = Manifest {
            call_id,
            ..Default::default()
        };
        self.erase_manifest(manifest, report)
    }

    fn erase_if_resolved(
        &self,
        manifest: Manifest,
        report: &mut ErasureReport,
    ) -> Result<(), Error> {
        if manifest.erased_unix_ms.is_none() {
            if self.has_unresolved_action(&manifest)? {
                report.unresolved_calls.push(manifest.call_id);
                return Ok(());
            }
            (self.restore_guard)
                .record_unchecked_erasure(&report.unavailable_log_groups, manifest.call_id)?;
        }
        self.erase_manifest(manifest, report)
    }

    /// Removes the tools' results from the audit records, except those of the payment record.
    pub(crate) fn erase_tool_results(&self, manifest: &Manifest) -> Result<(), Error> {
        if manifest.erased_unix_ms.is_some() || !manifest.needs_operator() {
            return Ok(());
        }
        for action in list_actions(manifest.call_id, &decode_records(&manifest.records)?) {
            if action.state == ActionState::Parked && !action.needs_consent() {
                self.reader
                    .archive()
                    .redact_sequence(&action.release.business_key, |entry| {
                        if entry.call_id == manifest.call_id {
                            redact_result(&mut entry.result);
                        }
                    })?;
                self.redact_audit_documents(&action.id)?;
            }
        }
        Ok(())
    }

    /// The audio goes first: until the manifest is replaced, a retry still finds the call.
    fn erase_manifest(
        &self,
        mut manifest: Manifest,
        report: &mut ErasureReport,
    ) -> Result<(), Error> {
        let (archive, call_id) = (self.reader.archive(), manifest.call_id);
        archive.begin_erasure(call_id)?;
        self.erase_tool_results(&manifest)?;
        let damaged = archive.erase_audio(&mut manifest)?;
        report
            .damaged_objects
            .extend(damaged.errors.iter().map(ToString::to_string));
        archive.remove_abandoned_packs()?;
        if !damaged.has_audio {
            archive.erase_manifests(
                ERASURE_STREAM,
                &[manifest],
                read_unix_ms(),
                keep_payment_records,
            )?;
            self.restore_guard.record_erasure(call_id)?;
            report.erased_calls.push(call_id);
        }
        Ok(())
    }
}
