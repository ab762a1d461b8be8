//! Finds the audio of calls whose manifests a restore has lost.

use std::collections::{BTreeMap, BTreeSet};

use kiln_archive::ObjectId;
use kiln_log::ReadError;
use kiln_protocol::CallId;

use crate::index::CallerNumber;
use crate::restore_guard::read_losses;
use crate::{Admin, Error};

const CACHE_COLLECTION: &str = "orphans";
const PACKS_PER_BATCH: usize = 256;

impl Admin {
    /// Returns the packs around each restore that hold a call which the complete index lacks.
    /// The archive caches the result until the next restore.
    fn list_orphaned_packs(
        &self,
        damaged_objects: &mut Vec<String>,
    ) -> Result<Vec<ObjectId>, Error> {
        let archive = self.reader.archive();
        let losses = read_losses(archive, damaged_objects)?;
        let Some(end_ms) = losses.iter().map(|loss| *loss.pack_unix_ms.end()).max() else {
            return Ok(Vec::new());
        };
        let name = format!("{end_ms}-{}", losses.len());
        let cached = self.read_json::<Vec<u128>>(CACHE_COLLECTION, &name);
        if let Some(Some(ids)) = Error::collect_damage(cached, &mut Vec::new())? {
            let mut pack_ids = Vec::from_iter(ids.into_iter().map(ObjectId::from_u128));
            // Retention may have deleted some.
            if let Some((first, last)) = pack_ids.first().zip(pack_ids.last()) {
                let existing_ids = archive.list_packs(first.unix_ms()..=last.unix_ms())?;
                pack_ids.retain(|id| existing_ids.binary_search(id).is_ok());
            }
            return Ok(pack_ids);
        }
        let mut candidate_ids = BTreeSet::new();
        for loss in losses {
            candidate_ids.extend(archive.list_packs(loss.pack_unix_ms)?);
        }
        let results = archive.map_concurrently(&Vec::from_iter(candidate_ids), |&pack_id| {
            let call_ids = match archive.list_pack_parts(pack_id) {
                Err(error) if error.is_data_loss() => return Ok(Some(pack_id)),
                parts => Vec::from_iter(parts?.into_iter().map(|(call_id, _)| call_id)),
            };
            Ok(self
                .index
                .get_erasure_states(&call_ids)?
                .contains(&None)
                .then_some(pack_id))
        });
        let pack_ids = results
            .into_iter()
            .filter_map(Result::transpose)
            .collect::<Result<Vec<_>, Error>>()?;
        self.put_json(
            CACHE_COLLECTION,
            &name,
            &Vec::from_iter(pack_ids.iter().map(|id| id.to_u128())),
        )?;
        Ok(pack_ids)
    }

    /// Returns the calls from `caller` of which only audio remains. Those that may be from `caller`
    /// are added to `damaged_objects`.
    pub(crate) fn list_orphaned_calls(
        &self,
        caller: &str,
        damaged_objects: &mut Vec<String>,
    ) -> Result<Vec<CallId>, Error> {
        let archive = self.reader.archive();
        let pack_ids = self.list_orphaned_packs(damaged_objects)?;
        let mut callers = BTreeMap::<CallId, Option<String>>::new();
        for pack_ids in pack_ids.chunks(PACKS_PER_BATCH) {
            for result in archive.map_concurrently(pack_ids, |&id| archive.list_pack_callers(id)) {
                let parts = Error::collect_damage(result.map_err(Error::from), damaged_objects)?;
                for (call_id, number) in parts.into_iter().flatten() {
                    let known_number = callers.entry(call_id).or_default();
                    *known_number = known_number.take().or(number);
                }
            }
        }
        callers.retain(|_, number| {
            (number.as_deref()).is_none_or(|number| CallerNumber(number) == CallerNumber(caller))
        });
        let index_states =
            (self.index).get_erasure_states(&Vec::from_iter(callers.keys().copied()))?;
        let mut call_ids = Vec::new();
        for ((call_id, number), index_state) in callers.into_iter().zip(index_states) {
            if index_state.is_some() {
                continue;
            }
            match (self.reader.read_call(call_id), number) {
                (Ok(None), Some(_)) => call_ids.push(call_id),
                (Ok(None), None) => damaged_objects.push(format!(
                    "only audio remains of call {call_id}, whose caller is unknown: run `kiln calls erase {call_id} --yes`"
                )),
                // The search has reported an unavailable group or a damaged manifest.
                (Ok(Some(_)) | Err(ReadError::Unavailable(_)), _) => {}
                (Err(error), _) => _ = Error::collect_damage::<()>(Err(error.into()), &mut Vec::new())?,
            }
        }
        Ok(call_ids)
    }
}
