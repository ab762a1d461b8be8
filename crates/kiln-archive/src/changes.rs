//! Change lists, which let an index follow the manifests without listing all of them.

use std::ops::RangeInclusive;

use kiln_protocol::CallId;

use crate::envelope::{decode_envelope, encode_envelope};
use crate::{Archive, Error, ObjectId};

const CHANGES: &str = "changes";

/// Calls whose manifests are about to change. The list is stored first, so that a crash cannot
/// hide a change; a reader retries each call until its manifest shows the change.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct ChangeList {
    /// The calls.
    #[prost(message, repeated, tag = 1)]
    pub call_ids: Vec<CallId>,
    /// The manifests are being erased, not created.
    #[prost(bool, tag = 2)]
    pub is_erasure: bool,
}

impl Archive {
    /// Returns the change lists created within `unix_ms`, oldest first.
    pub fn list_change_lists(&self, unix_ms: RangeInclusive<u64>) -> Result<Vec<ObjectId>, Error> {
        self.list_ids(CHANGES, unix_ms)
    }

    /// Reads one change list.
    pub fn read_change_list(&self, id: ObjectId) -> Result<ChangeList, Error> {
        let path = id.to_path(CHANGES);
        decode_envelope(&path, &self.get_object(&path)?)
    }

    pub(crate) fn put_change_list(
        &self,
        call_ids: Vec<CallId>,
        is_erasure: bool,
    ) -> Result<(), Error> {
        let content = encode_envelope(&ChangeList {
            call_ids,
            is_erasure,
        });
        self.put_object(&self.generate_id().to_path(CHANGES), content.into())
    }
}
