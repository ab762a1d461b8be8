//! Change streams, which let an index follow the manifests without listing all of them.
//!
//! Each log slot appends to its own stream. Indexes are consecutive and written with put-if-absent,
//! so a reader needs no clock, and detects a list that is missing.

use kiln_protocol::CallId;
use object_store::path::Path;

use crate::envelope::encode_envelope;
use crate::{Archive, Error};

pub(crate) const STREAMS: &str = "streams";
const LISTS_PER_PARTITION: u64 = 1000;
/// The stream of the calls that were erased on request.
pub const ERASURE_STREAM: &str = "erasure";
/// The stream of the calls that were erased by retention.
pub const RETENTION_STREAM: &str = "retention";
/// The stream of [`Archive::put_manifest`].
pub(crate) const IMPORT_STREAM: &str = "import";

/// Calls whose manifests have been stored or erased. The replicas keep a call until it is in a
/// list, so a crash cannot hide it.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct ChangeList {
    /// The calls.
    #[prost(message, repeated, tag = 1)]
    pub call_ids: Vec<CallId>,
    /// Tells this list from another that takes its index after the archive is restored.
    #[prost(fixed64, tag = 2)]
    pub nonce: u64,
}

pub(crate) fn build_list_path(stream: &str, index: u64) -> Path {
    format!("{STREAMS}/{stream}/{}/{index}", index / LISTS_PER_PARTITION).into()
}

impl Archive {
    /// Returns the names of the change streams.
    pub fn list_streams(&self) -> Result<Vec<String>, Error> {
        let prefixes = self.list_children(&STREAMS.into())?.common_prefixes;
        Ok(Vec::from_iter(
            prefixes
                .iter()
                .filter_map(Path::filename)
                .map(str::to_owned),
        ))
    }

    /// Returns the names of the streams that announce new manifests.
    pub fn list_call_streams(&self) -> Result<Vec<String>, Error> {
        let mut streams = self.list_streams()?;
        streams.retain(|stream| ![ERASURE_STREAM, RETENTION_STREAM].contains(&stream.as_str()));
        Ok(streams)
    }

    /// Returns the index after the last list of `stream`. A `previous_length` saves requests.
    pub fn find_stream_length(&self, stream: &str, previous_length: u64) -> Result<u64, Error> {
        let find_last = |prefix: String| {
            let names = self.list_names(&prefix.into())?;
            Ok::<_, Error>(names.filter_map(|name| name.parse::<u64>().ok()).max())
        };
        let mut partition = match previous_length.checked_sub(1) {
            Some(index) => index / LISTS_PER_PARTITION,
            // The last partition of a directory may have been created without its first list.
            None => find_last(format!("{STREAMS}/{stream}"))?
                .unwrap_or(0)
                .saturating_sub(1),
        };
        let mut length = 0;
        while let Some(index) = find_last(format!("{STREAMS}/{stream}/{partition}"))? {
            (length, partition) = (index + 1, partition + 1);
        }
        if length == 0 && previous_length > 0 {
            return self.find_stream_length(stream, 0);
        }
        Ok(length)
    }

    /// Like [`Self::find_stream_length`] for a stream that had `previous_length`, but without listing up
    /// to a thousand objects if it has grown. It may stop at a missing list, which the next call passes.
    pub fn probe_stream_length(&self, stream: &str, previous_length: u64) -> Result<u64, Error> {
        let has_list = |index| self.has_any_object(&[build_list_path(stream, index)]);
        if previous_length == 0 || !has_list(previous_length)? {
            return self.find_stream_length(stream, previous_length);
        }
        let (mut last_index, mut step) = (previous_length, 1);
        while has_list(last_index + step)? {
            (last_index, step) = (last_index + step, step * 2);
        }
        while step > 1 {
            step /= 2;
            last_index += step * u64::from(has_list(last_index + step)?);
        }
        Ok(last_index + 1)
    }

    /// Returns whether a list is known to have been stored before `unix_ms`.
    pub fn is_list_older(&self, stream: &str, index: u64, unix_ms: u64) -> bool {
        (self.get_modified_unix_ms(&build_list_path(stream, index)))
            .is_ok_and(|modified_ms| modified_ms < unix_ms)
    }

    /// Reads one change list.
    pub fn read_change_list(&self, stream: &str, index: u64) -> Result<ChangeList, Error> {
        self.read_message(&build_list_path(stream, index))
    }

    /// Appends a list, and returns the stream's new length. `known_length` is the result of this
    /// writer's previous append.
    pub(crate) fn append_change_list(
        &self,
        stream: &str,
        mut known_length: Option<u64>,
        call_ids: Vec<CallId>,
    ) -> Result<u64, Error> {
        let nonce = self.generate_id().to_u128() as u64;
        let content = encode_envelope(&ChangeList { call_ids, nonce });
        // Each failed attempt means that another append succeeded.
        loop {
            let index = known_length
                .take()
                .map_or_else(|| self.find_stream_length(stream, 0), Ok)?;
            if self.put_if_absent(&build_list_path(stream, index), content.clone().into())? {
                return Ok(index + 1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Settings;

    #[test]
    fn probe_finds_the_end_of_a_stream_and_passes_a_missing_list() {
        let root = tempfile::tempdir().unwrap();
        let archive = Archive::open(&Settings {
            directory: root.path().into(),
            ..Settings::default()
        })
        .unwrap();
        archive.initialize().unwrap();
        let probe_length = |length| archive.probe_stream_length("test", length).unwrap();
        for length in 1..=20 {
            (archive.append_change_list("test", Some(length - 1), Vec::new())).unwrap();
            assert!((0..=length).all(|previous_length| probe_length(previous_length) == length));
        }
        archive.delete_object(&build_list_path("test", 6)).unwrap();
        assert_eq!([probe_length(5), probe_length(6)], [6, 20]);
    }
}
