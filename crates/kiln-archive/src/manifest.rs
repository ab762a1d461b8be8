//! Manifests: a closed call's control records and references to its audio.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kiln_protocol::CallId;
use object_store::path::Path;

use crate::envelope::{decode_envelope, encode_envelope};
use crate::error::allow_missing;
use crate::{Archive, AudioPart, Error, ObjectId};

const CALLS: &str = "calls";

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
}

pub(crate) fn build_manifest_path(call_id: CallId) -> Path {
    ObjectId::from_u128(call_id.to_u128()).to_path(CALLS)
}

impl Archive {
    /// Stores `manifest`, unless the call already has one.
    pub fn put_manifest(&self, manifest: &Manifest) -> Result<(), Error> {
        self.put_change_list(vec![manifest.call_id], false)?;
        self.put_announced_manifest(manifest)
    }

    /// Stores a manifest that a change list already names.
    pub(crate) fn put_announced_manifest(&self, manifest: &Manifest) -> Result<(), Error> {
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

    /// Returns the call's manifest, or `None` if it is not archived.
    pub fn read_manifest(&self, call_id: CallId) -> Result<Option<Manifest>, Error> {
        let path = build_manifest_path(call_id);
        allow_missing(
            self.get_object(&path)
                .and_then(|content| decode_envelope(&path, &content)),
        )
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
