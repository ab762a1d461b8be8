//! Manifests: a closed call's control records and references to its audio.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kiln_protocol::CallId;
use object_store::path::Path;

use crate::changes::IMPORT_STREAM;
use crate::envelope::{build_corrupt_error, encode_envelope};
use crate::error::allow_missing;
use crate::{Archive, AudioPart, CallSummary, Error, Marker, ObjectId};

pub(crate) const CALLS: &str = "calls";

/// A control record and its position among the call's frames.
#[derive(Clone, PartialEq, Eq, Hash, prost::Message)]
pub struct LoggedRecord {
    /// Number of frames logged before the record.
    #[prost(uint32, required, tag = 1)]
    pub frame_count: u32,
    /// An encoded [`Record`](kiln_protocol::record::Record).
    #[prost(bytes = "bytes", required, tag = 2)]
    pub body: Bytes,
}

/// A closed call. It is never deleted, because it is also the call's tombstone.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct Manifest {
    /// The call.
    #[prost(message, required, tag = 1)]
    pub call_id: CallId,
    /// Number of frames in the call.
    #[prost(uint32, required, tag = 2)]
    pub frame_count: u32,
    /// Parts that cover all frames, ordered by their ends. They may overlap.
    #[prost(message, repeated, tag = 3)]
    pub parts: Vec<AudioPart>,
    /// The control records, in log order.
    #[prost(message, repeated, tag = 4)]
    pub records: Vec<LoggedRecord>,
    /// When the recording and the transcript were erased. `parts` is then empty.
    #[prost(uint64, optional, tag = 5)]
    pub erased_unix_ms: Option<u64>,
    /// After an erasure, the times of the first and the last pack that could hold the call's audio.
    #[prost(uint64, repeated, tag = 6)]
    pub upload_unix_ms: Vec<u64>,
    /// Acknowledged frames and records that were lost, because two replicas' disks were damaged.
    #[prost(uint32, tag = 7)]
    pub lost_entry_count: u32,
}

impl Manifest {
    /// Whether the call has a parked action, or has lost records that may have had one.
    pub fn needs_operator(&self) -> bool {
        self.check_complete().is_err() || CallSummary::from_records(&self.records).has_parked_action
    }

    /// Fails if the call has lost entries and is not erased.
    pub fn check_complete(&self) -> Result<(), Error> {
        match self.lost_entry_count {
            count @ 1.. if self.erased_unix_ms.is_none() => Err(build_corrupt_error(
                &build_manifest_path(self.call_id),
                format!(
                    "damaged journals lost at least {count} acknowledged entries, which may include actions"
                ),
            )),
            _ => Ok(()),
        }
    }
}

/// Returns the path of a call's manifest.
pub fn build_manifest_path(call_id: CallId) -> Path {
    ObjectId::from_u128(call_id.to_u128()).to_path(CALLS)
}

impl Archive {
    /// Stores `manifest`, unless the call already has one.
    pub fn put_manifest(&self, manifest: &Manifest) -> Result<(), Error> {
        self.put_unannounced_manifest(manifest)?;
        self.append_change_list(IMPORT_STREAM, None, vec![manifest.call_id])
            .map(drop)
    }

    /// Stores a manifest, which a change list must then name.
    pub(crate) fn put_unannounced_manifest(&self, manifest: &Manifest) -> Result<(), Error> {
        if manifest.needs_operator() {
            self.put_call_marker(Marker::Parked, manifest.call_id)?;
        }
        let path = build_manifest_path(manifest.call_id);
        if !self.put_if_absent(&path, encode_envelope(manifest).into())? {
            self.sync_parent_directory(&path)?;
        }
        Ok(())
    }

    /// Returns whether the call is durably archived. An unreachable store is an error.
    pub fn has_manifest(&self, call_id: CallId) -> Result<bool, Error> {
        let path = build_manifest_path(call_id);
        match allow_missing(self.get_modified_unix_ms(&path))? {
            Some(_) => self.sync_parent_directory(&path).map(|()| true),
            None => Ok(false),
        }
    }

    /// Returns when the call was archived, by the archive's clock.
    pub fn get_archived_unix_ms(&self, call_id: CallId) -> Result<Option<u64>, Error> {
        allow_missing(self.get_modified_unix_ms(&build_manifest_path(call_id)))
    }

    /// Returns the call's manifest, or `None` if it is not archived.
    pub fn read_manifest(&self, call_id: CallId) -> Result<Option<Manifest>, Error> {
        allow_missing(self.read_message(&build_manifest_path(call_id)))
    }

    /// Returns the periods that overlap `unix_ms` and may have archived calls, oldest first. One
    /// request lists the calls of a period.
    pub fn list_call_partitions(
        &self,
        unix_ms: RangeInclusive<u64>,
    ) -> Result<Vec<RangeInclusive<u64>>, Error> {
        self.list_partitions(CALLS, &unix_ms)
    }

    /// Returns the archived calls that were admitted within `unix_ms`, oldest first.
    pub fn list_calls(&self, unix_ms: RangeInclusive<u64>) -> Result<Vec<CallId>, Error> {
        Ok(self
            .list_ids(CALLS, unix_ms)?
            .into_iter()
            .map(|id| CallId::from_u128(id.to_u128()))
            .collect())
    }
}
