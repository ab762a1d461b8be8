//! Sets of calls that need attention, which one request lists however large the archive is.

use kiln_protocol::CallId;
use object_store::path::Path;

use crate::envelope::encode_envelope;
use crate::error::allow_missing;
use crate::{Archive, Error};

/// Absent while manifests that precede the [`Marker::Parked`] set may lack their markers.
const PARKED_COMPLETE_PATH: &str = "parked/complete";

/// A set of calls, stored as one object without content for each call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Marker {
    /// The call may need an operator. Stored before the manifest, and deleted once it needs none.
    Parked,
    /// An erasure has begun, and has not been repeated since every late write must have landed.
    Erasing,
}

impl Marker {
    pub(crate) fn collection(self) -> &'static str {
        match self {
            Self::Parked => "parked",
            Self::Erasing => "erasing",
        }
    }

    /// Returns the path of a call's marker.
    pub fn build_path(self, call_id: CallId) -> Path {
        format!("{}/{call_id}", self.collection()).into()
    }
}

impl Archive {
    /// Adds a call to a set.
    pub fn put_call_marker(&self, marker: Marker, call_id: CallId) -> Result<(), Error> {
        self.put_object(&marker.build_path(call_id), encode_envelope(&()).into())
    }

    /// Removes a call from a set.
    pub fn delete_call_marker(&self, marker: Marker, call_id: CallId) -> Result<(), Error> {
        self.delete_object(&marker.build_path(call_id))
    }

    /// Returns the calls of a set, in ascending order.
    pub fn list_marked_calls(&self, marker: Marker) -> Result<Vec<CallId>, Error> {
        let names = self.list_names(&marker.collection().into())?;
        let mut call_ids: Vec<CallId> = names.filter_map(|name| name.parse().ok()).collect();
        call_ids.sort_unstable();
        Ok(call_ids)
    }

    /// Whether [`Marker::Parked`] has every archived call that needs an operator.
    pub fn has_all_parked_markers(&self) -> Result<bool, Error> {
        Ok(self.get_marker_confirmation_unix_ms()?.is_some())
    }

    /// Returns the time of [`Self::confirm_parked_markers`], while that holds.
    pub fn get_marker_confirmation_unix_ms(&self) -> Result<Option<u64>, Error> {
        allow_missing(self.get_modified_unix_ms(&PARKED_COMPLETE_PATH.into()))
    }

    /// Makes [`Self::has_all_parked_markers`] false.
    pub fn invalidate_parked_markers(&self) -> Result<(), Error> {
        self.delete_object(&PARKED_COMPLETE_PATH.into())
    }

    /// Makes [`Self::has_all_parked_markers`] true.
    pub fn confirm_parked_markers(&self) -> Result<(), Error> {
        self.put_object(&PARKED_COMPLETE_PATH.into(), encode_envelope(&()).into())
    }
}
