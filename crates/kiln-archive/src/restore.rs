//! What a backup holds of the calls that were archived during or after it.
//!
//! A backup is no snapshot. It has the audio of calls whose manifests it lacks, and if it copied
//! the manifests first, also change lists and markers that name them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use kiln_protocol::CallId;
use serde::{Deserialize, Serialize};

use crate::manifest::CALLS;
use crate::pack::PACKS;
use crate::{Archive, Error, Marker};

/// A log stays open after its last pack while an action is retried, which ends within a day.
const MAX_OPEN_DURATION_MS: u64 = 24 * 3_600_000;

/// The remains of the calls that a restore has lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreLoss {
    /// The calls that a change list or a marker still names.
    pub call_ids: BTreeSet<CallId>,
    /// The times of packs that hold some audio of each lost call.
    pub pack_unix_ms: RangeInclusive<u64>,
}

impl Archive {
    /// Inspects an archive that may just have been restored, or certainly has with `is_restored`.
    /// Returns `None` if it has no pack.
    pub fn find_restore_loss(&self, is_restored: bool) -> Result<Option<RestoreLoss>, Error> {
        let mut call_ids = BTreeSet::new();
        let streams = self.list_call_streams()?;
        for result in self.map_concurrently(&streams, |stream| self.list_uncopied_calls(stream)) {
            call_ids.extend(result?);
        }
        // In a running cluster, a marker precedes its manifest.
        if is_restored || !call_ids.is_empty() {
            call_ids.extend(self.list_unannounced_parked_calls(&streams)?);
        }
        let last_call = self.find_last_id(CALLS)?;
        if last_call.is_none() {
            // The manifests are missing as a whole, which the order of a backup does not explain.
            call_ids.clear();
        }
        Ok(self.find_last_id(PACKS)?.map(|last_pack| {
            let first_ms = last_call.map_or(0, |id| id.unix_ms().min(last_pack.unix_ms()));
            RestoreLoss {
                call_ids,
                pack_unix_ms: first_ms.saturating_sub(MAX_OPEN_DURATION_MS)..=last_pack.unix_ms(),
            }
        }))
    }

    /// Returns the calls without a manifest that follow the last complete list of `stream`. The
    /// manifests were copied after that list was written, so an earlier one that is missing is damage.
    fn list_uncopied_calls(&self, stream: &str) -> Result<Vec<CallId>, Error> {
        let mut call_ids = Vec::new();
        for index in (0..self.find_stream_length(stream, 0)?).rev() {
            let missing_ids = match self.read_change_list(stream, index) {
                Err(error) if error.is_data_loss() => continue,
                list => self.select_calls_without_manifest(&list?.call_ids)?,
            };
            if missing_ids.is_empty() {
                break;
            }
            call_ids.extend(missing_ids);
        }
        Ok(call_ids)
    }

    fn list_unannounced_parked_calls(&self, streams: &[String]) -> Result<Vec<CallId>, Error> {
        let mut call_ids =
            self.select_calls_without_manifest(&self.list_marked_calls(Marker::Parked)?)?;
        for stream in streams {
            if let Some(oldest) = call_ids.first() {
                let announced_ids =
                    self.verify_stream(stream, oldest.unix_ms(), &mut Default::default())?;
                call_ids.retain(|call_id| !announced_ids.contains(call_id));
            }
        }
        Ok(call_ids)
    }

    fn select_calls_without_manifest(&self, call_ids: &[CallId]) -> Result<Vec<CallId>, Error> {
        let results = self.map_concurrently(call_ids, |&call_id| {
            Ok(self
                .get_archived_unix_ms(call_id)?
                .is_none()
                .then_some(call_id))
        });
        results.into_iter().filter_map(Result::transpose).collect()
    }
}
