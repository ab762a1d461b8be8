//! Erasure after the retention period.

use std::collections::BTreeSet;

use kiln_archive::{ObjectId, RETENTION_STREAM};
use kiln_net::read_unix_ms;
use kiln_protocol::CallId;

use crate::index::Term;
use crate::search::{build_id_bound, list_all_ids};
use crate::tombstone::keep_payment_records;
use crate::{Admin, DAY_MS, Error};

const CALLS_PER_BATCH: u32 = 1000;
const PACKS_PER_BATCH: usize = 16;

impl Admin {
    /// Erases the calls that started over `retention_days` ago, and returns their number. It spares
    /// calls that are live, damaged or have or forbid an unresolved action. Does nothing if no retention
    /// period is set.
    ///
    /// # Errors
    /// [`Error::Damaged`] comes after everything else is erased.
    pub fn enforce_retention(&self) -> Result<usize, Error> {
        match self.settings.retention_days {
            Some(days) => {
                self.erase_before(read_unix_ms().saturating_sub(u64::from(days.get()) * DAY_MS))
            }
            None => Ok(0),
        }
    }

    /// Like [`Self::enforce_retention`], for the calls that started before `cutoff_unix_ms`.
    pub fn erase_before(&self, cutoff_unix_ms: u64) -> Result<usize, Error> {
        self.erase_calls_before(cutoff_unix_ms, false)
    }

    fn erase_calls_before(
        &self,
        cutoff_unix_ms: u64,
        is_index_rebuilt: bool,
    ) -> Result<usize, Error> {
        let archive = self.reader.archive();
        // Live calls are listed first, so a call that is archived in between is seen in the index.
        let live = self.reader.list_all_live_calls()?;
        let cutoff_id = build_id_bound(cutoff_unix_ms);
        let live_ids = live.calls.iter().map(|call| call.call_id);
        let mut spared_ids: BTreeSet<_> = live_ids.filter(|&id| id < cutoff_id).collect();
        let mut damaged_objects = Vec::new();
        let erased_count = self.erase_manifests_before(
            cutoff_id,
            &live.unavailable_groups,
            &mut spared_ids,
            &mut damaged_objects,
        )?;
        for (call_id, problem) in self.index.list_problems(list_all_ids().start..cutoff_id)? {
            spared_ids.insert(call_id);
            damaged_objects.push(problem);
        }
        let is_spared = |call_id: CallId| {
            call_id >= cutoff_id
                || spared_ids.contains(&call_id)
                || live.unavailable_groups.contains(&call_id.log_group())
        };
        let mut spared_packs = BTreeSet::new();
        for log in archive.map_concurrently(&Vec::from_iter(&spared_ids), |&&id| {
            self.read_log(id).map(|log| log.parts)
        }) {
            let parts = Error::collect_damage(log, &mut Vec::new())?;
            spared_packs.extend(parts.iter().flatten().map(|part| part.pack_id));
        }
        for pack_ids in archive
            .list_packs(0..=cutoff_unix_ms)?
            .chunks(PACKS_PER_BATCH)
        {
            if !is_index_rebuilt && self.has_restored_call(pack_ids, is_spared)? {
                self.index.clear()?;
                return Ok(erased_count + self.erase_calls_before(cutoff_unix_ms, true)?);
            }
            let expire =
                |id: &ObjectId| self.expire_pack(*id, spared_packs.contains(id), is_spared);
            for result in archive.map_concurrently(pack_ids, expire) {
                Error::collect_damage(result, &mut damaged_objects)?;
            }
        }
        archive.remove_abandoned_packs()?;
        self.index.refresh()?;
        Error::from_damage(damaged_objects).map(|()| erased_count)
    }

    fn erase_manifests_before(
        &self,
        cutoff_id: CallId,
        unavailable_groups: &[u16],
        spared_ids: &mut BTreeSet<CallId>,
        damaged_objects: &mut Vec<String>,
    ) -> Result<usize, Error> {
        let archive = self.reader.archive();
        let forbidding_ids = self.list_forbidding_calls(cutoff_id)?;
        let read_erasable_manifest = |call_id| {
            let Some(manifest) = archive.read_manifest(call_id)? else {
                return Err(Error::NotFound(format!("the manifest of call {call_id}")));
            };
            manifest.check_complete()?;
            let is_spared =
                forbidding_ids.contains(&call_id) || self.has_unresolved_action(&manifest)?;
            if !is_spared {
                self.erase_tool_results(&manifest)?;
            }
            Ok((!is_spared).then_some(manifest))
        };
        let mut ids = list_all_ids().start..cutoff_id;
        let mut erased_count = 0;
        loop {
            let calls = self.index.search_archive(
                &[Term::Recorded],
                ids.clone(),
                CALLS_PER_BATCH,
                |_| false,
            )?;
            let Some(oldest) = calls.last() else {
                return Ok(erased_count);
            };
            ids.end = oldest.id;
            let mut manifests = Vec::new();
            for (call, result) in calls
                .iter()
                .zip(archive.map_concurrently(&calls, |call| read_erasable_manifest(call.id)))
            {
                match Error::collect_damage(result, damaged_objects)?.flatten() {
                    Some(manifest) => manifests.push(manifest),
                    None => _ = spared_ids.insert(call.id),
                }
            }
            if let Some(newest) = manifests.first() {
                (self.restore_guard)
                    .record_unchecked_erasure(unavailable_groups, newest.call_id)?;
                crate::retention_stamp::advance_stamp(archive)?;
                archive.erase_manifests(
                    RETENTION_STREAM,
                    &manifests,
                    read_unix_ms(),
                    keep_payment_records,
                )?;
                erased_count += manifests.len();
            }
        }
    }

    /// Returns whether the oldest expired call of a pack is still not erased. A backup of release
    /// 0.2.0 has no retention stamp, so copying it over the archive brings calls back unnoticed.
    fn has_restored_call(
        &self,
        pack_ids: &[ObjectId],
        is_spared: impl Fn(CallId) -> bool + Sync,
    ) -> Result<bool, Error> {
        let archive = self.reader.archive();
        let results = archive.map_concurrently(pack_ids, |&pack_id| {
            let call_ids = archive
                .list_pack_parts(pack_id)?
                .into_iter()
                .map(|(id, _)| id);
            let Some(call_id) = call_ids.filter(|&id| !is_spared(id)).min() else {
                return Ok(false);
            };
            Ok((archive.read_manifest(call_id)?)
                .is_some_and(|manifest| manifest.erased_unix_ms.is_none()))
        });
        results.into_iter().try_fold(false, |is_found, result| {
            Ok(is_found || Error::collect_damage(result, &mut Vec::new())? == Some(true))
        })
    }

    /// Deletes a pack, or keeps only the parts of spared calls. `is_referenced` decides for a pack
    /// whose index is damaged.
    fn expire_pack(
        &self,
        pack_id: ObjectId,
        is_referenced: bool,
        is_spared: impl Fn(CallId) -> bool,
    ) -> Result<(), Error> {
        let archive = self.reader.archive();
        let parts = match archive.list_pack_parts(pack_id) {
            Err(error) if error.is_data_loss() && !is_referenced => Vec::new(),
            parts => parts?,
        };
        match parts
            .iter()
            .filter(|(call_id, _)| is_spared(*call_id))
            .count()
        {
            0 => archive.delete_pack(pack_id)?,
            spared_count if spared_count == parts.len() => {}
            _ => archive.erase_from_pack(pack_id, |call_id| !is_spared(call_id))?,
        }
        Ok(())
    }
}
