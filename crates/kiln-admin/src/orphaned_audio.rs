//! Finds the audio of calls whose manifests a restore has lost.

use std::collections::{BTreeMap, BTreeSet};

use kiln_log::ReadError;
use kiln_protocol::CallId;

use crate::index::CallerNumber;
use crate::restore_guard::read_losses;
use crate::{Admin, Error};

const PACKS_PER_BATCH: usize = 256;

impl Admin {
    /// Returns the calls from `caller` of which only audio remains. Those that may be from `caller`
    /// are added to `damaged_objects`.
    pub(crate) fn list_orphaned_calls(
        &self,
        caller: &str,
        damaged_objects: &mut Vec<String>,
    ) -> Result<Vec<CallId>, Error> {
        let archive = self.reader.archive();
        let mut pack_ids = BTreeSet::new();
        for loss in read_losses(archive, damaged_objects)? {
            pack_ids.extend(archive.list_packs(loss.pack_unix_ms)?);
        }
        let mut callers = BTreeMap::<CallId, Option<String>>::new();
        for pack_ids in Vec::from_iter(pack_ids).chunks(PACKS_PER_BATCH) {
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
