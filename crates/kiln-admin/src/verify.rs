//! Verification of the archive, together with the live calls and actions that depend on it.

use std::collections::BTreeMap;

use jiff::Timestamp;
use kiln_archive::{Marker, Verification, build_manifest_path};
use kiln_consent::sequence::is_same_action;
use kiln_log::LiveCalls;
use kiln_protocol::CallId;
use kiln_protocol::sequence::{Entry, EntryKind};
use serde::Serialize;

use crate::detail::{ActionState, decode_records, list_actions};
use crate::{Admin, Error, to_unix_ms};

const CALLS_PER_BATCH: usize = 16;

/// The result of [`Admin::verify_archive`].
#[derive(Clone, Debug, Serialize)]
pub struct ArchiveReport {
    /// The number of objects that were read.
    pub object_count: u64,
    /// What is wrong with each damaged or missing object, by path.
    pub problems: BTreeMap<String, String>,
    /// Calls that were archived during a restored backup, which names them but lacks their manifests.
    pub lost_calls: Vec<CallId>,
    /// Log groups without a reachable quorum, whose live calls were not checked.
    pub unavailable_log_groups: Vec<u16>,
}

impl Admin {
    /// Reads every object of the calls from `since` on. It changes nothing. With
    /// `has_replicas` it also checks the packs of live calls.
    pub fn verify_archive(
        &self,
        since: Option<Timestamp>,
        has_replicas: bool,
    ) -> Result<ArchiveReport, Error> {
        let archive = self.reader.archive();
        let mut verification = archive.verify(since.map_or(0, to_unix_ms))?;
        let marked_calls = archive.list_marked_calls(Marker::Parked)?;
        let live = has_replicas
            .then(|| self.reader.list_all_live_calls())
            .transpose()?
            .unwrap_or_default();
        let has_manifest =
            |&call_id: &_| Ok(live.may_hold(call_id) || archive.has_manifest(call_id)?);
        let results: Vec<Result<bool, Error>> =
            archive.map_concurrently(&marked_calls, has_manifest);
        for (&call_id, result) in marked_calls.iter().zip(results) {
            if !result? {
                verification.problems.insert(
                    build_manifest_path(call_id).to_string(),
                    "missing".to_owned(),
                );
            }
        }
        verification
            .parked_calls
            .retain(|call_id| marked_calls.binary_search(call_id).is_err());
        // Release 0.1.0 wrote no markers, and the next listing adds them.
        if archive.has_all_parked_markers()? {
            self.verify_unmarked_calls(&mut verification)?;
        }
        self.verify_live_calls(&live, &mut verification)?;
        self.verify_logged_entries(since.map_or(0, to_unix_ms), &mut verification)?;
        // A damaged archive id is already reported.
        let lost_ids =
            Error::collect_damage(self.restore_guard.list_lost_calls(), &mut Vec::new())?;
        let mut lost_calls = Vec::new();
        for call_id in lost_ids.into_iter().flatten() {
            let path = build_manifest_path(call_id).to_string();
            if verification
                .problems
                .get(&path)
                .is_some_and(|problem| problem == "missing")
            {
                verification.problems.remove(&path);
                lost_calls.push(call_id);
            }
        }
        Ok(ArchiveReport {
            lost_calls,
            object_count: verification.object_count,
            problems: verification.problems,
            unavailable_log_groups: live.unavailable_groups,
        })
    }

    fn verify_unmarked_calls(&self, verification: &mut Verification) -> Result<(), Error> {
        let archive = self.reader.archive();
        let results = archive.map_concurrently(&verification.parked_calls, |&call_id| {
            let manifest = archive.read_manifest(call_id)?;
            manifest.map_or(Ok(false), |manifest| self.has_unresolved_action(&manifest))
        });
        for (&call_id, result) in verification.parked_calls.iter().zip(results) {
            // A damaged object is already reported.
            if Error::collect_damage(result, &mut Vec::new())? == Some(true) {
                let problem = "missing, or the action's resolution is: run `kiln calls reindex`";
                verification.problems.insert(
                    Marker::Parked.build_path(call_id).to_string(),
                    problem.to_owned(),
                );
            }
        }
        Ok(())
    }

    /// A sequence's last entry may lack a copy, so each logged release and refusal is looked up.
    fn verify_logged_entries(
        &self,
        since_unix_ms: u64,
        verification: &mut Verification,
    ) -> Result<(), Error> {
        let archive = self.reader.archive();
        let call_ids = archive.list_calls(since_unix_ms..=u64::MAX)?;
        for result in archive.map_concurrently(&call_ids, |&id| self.list_lost_entries(id)) {
            // A damaged object is already reported.
            for (id, problem) in Error::collect_damage(result, &mut Vec::new())?.unwrap_or_default()
            {
                verification
                    .problems
                    .insert(format!("sequences (action {id})"), problem.to_owned());
            }
        }
        Ok(())
    }

    fn list_lost_entries(&self, call_id: CallId) -> Result<Vec<(String, &'static str)>, Error> {
        let archive = self.reader.archive();
        let records = decode_records(&archive.read_manifest(call_id)?.unwrap_or_default().records)?;
        let mut problems = Vec::new();
        for action in list_actions(call_id, &records) {
            let is_release = |entry: &Entry| {
                entry.kind() == EntryKind::Release && is_same_action(entry, &action.release.entry)
            };
            let is_refused = action.state == ActionState::Refused;
            if action.needs_external_deduplication() || !(action.is_sent || is_refused) {
                continue;
            }
            let entries = archive.read_sequence(&action.release.business_key)?;
            let mut later_entries = entries.iter().skip(action.release.known_length as usize);
            if action.is_sent && !entries.iter().any(is_release) {
                let problem =
                    "its release is missing, so only the claims system stops a second payment";
                problems.push((action.id, problem));
            } else if is_refused && !later_entries.any(|entry| entry.kind() == EntryKind::Refusal) {
                problems.push((
                    action.id,
                    "its refusal is missing, so only its call's log has it",
                ));
            }
        }
        Ok(problems)
    }

    /// The replicas have deleted their copies of a live call's archived frames.
    fn verify_live_calls(
        &self,
        live: &LiveCalls,
        verification: &mut Verification,
    ) -> Result<(), Error> {
        let archive = self.reader.archive();
        let mut parts = BTreeMap::new();
        for calls in live.calls.chunks(CALLS_PER_BATCH) {
            for log in archive.map_concurrently(calls, |call| self.reader.read_call(call.call_id)) {
                match log {
                    Ok(Some(log)) => {
                        parts.extend(log.parts.into_iter().map(|part| (part.pack_id, part)))
                    }
                    Err(kiln_log::ReadError::Unavailable(group))
                        if live.unavailable_groups.contains(&group) => {}
                    log => _ = Error::collect_damage(log.map_err(Error::from), &mut Vec::new())?,
                }
            }
        }
        let parts = Vec::from_iter(parts.into_values());
        let results = archive.map_concurrently(&parts, |part| {
            archive.list_pack_parts(part.pack_id).map(drop)
        });
        for (part, result) in parts.iter().zip(results) {
            verification.check(part.build_pack_path(), result)?;
        }
        Ok(())
    }
}
