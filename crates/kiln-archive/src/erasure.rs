//! Physical removal of calls' audio and records.

use std::collections::BTreeSet;

use bytes::Bytes;
use kiln_protocol::{CallId, FRAME_DURATION};
use object_store::path::Path;

use crate::envelope::{
    decode_envelope, encode_envelope, parse_header, retry_corrupt, slice_verified,
};
use crate::error::allow_missing;
use crate::manifest::build_manifest_path;
use crate::pack::{PACKS, PackIndex};
use crate::{Archive, ERASURE_STREAM, Error, LoggedRecord, Manifest, Marker, ObjectId};

/// Covers the error of a calibrated clock, and the time for which a replica uploads a call's frames
/// without looking for its manifest.
const UPLOAD_MARGIN_MS: u64 = 60_000;
/// The duration of a call whose manifest is missing.
const ASSUMED_DURATION_MS: u64 = 3_600_000;
/// Bounds the memory of operations that hold whole packs.
pub(crate) const MAX_CONCURRENT_PACKS: usize = 16;

/// The packs that [`Archive::erase_audio`] left unchanged because they are damaged.
#[derive(Debug, Default)]
pub struct DamagedPacks {
    /// An [`Error::Corrupt`] for each.
    pub errors: Vec<Error>,
    /// One of them is known to hold audio of the call.
    pub has_audio: bool,
}

impl Archive {
    /// Records the start of an erasure. From then on, replicas remove the call from new packs.
    pub fn begin_erasure(&self, call_id: CallId) -> Result<(), Error> {
        self.put_call_marker(Marker::Erasing, call_id)?;
        self.append_change_list(ERASURE_STREAM, None, vec![call_id])
            .map(drop)
    }

    /// Returns whether an intact pack holds audio of a call that has no manifest.
    pub fn has_orphaned_audio(&self, call_id: CallId) -> Result<bool, Error> {
        let [first_ms, last_ms] = self.find_upload_period(&Manifest {
            call_id,
            ..Default::default()
        })?;
        let pack_ids = self.list_packs(first_ms..=last_ms)?;
        for parts in self.map_concurrently(&pack_ids, |&pack_id| self.list_pack_parts(pack_id)) {
            match parts {
                Ok(parts) if parts.iter().any(|(id, _)| *id == call_id) => return Ok(true),
                Err(error) if !error.is_data_loss() => return Err(error),
                _ => {}
            }
        }
        Ok(false)
    }

    /// Rewrites every intact pack that holds audio of the call, with that audio zeroed. Sets
    /// `manifest.upload_unix_ms`, which the tombstone must keep for a repetition.
    pub fn erase_audio(&self, manifest: &mut Manifest) -> Result<DamagedPacks, Error> {
        let call_id = manifest.call_id;
        let referenced_ids: BTreeSet<_> = manifest.parts.iter().map(|part| part.pack_id).collect();
        let [first_ms, last_ms] = match manifest.upload_unix_ms[..] {
            [first_ms, last_ms] => [first_ms, last_ms],
            _ => self.find_upload_period(manifest)?,
        };
        manifest.upload_unix_ms = vec![first_ms, last_ms];
        // Several replicas may have uploaded the same frames, and the manifest names one copy.
        let mut pack_ids = referenced_ids.clone();
        pack_ids.extend(self.list_packs(first_ms..=last_ms)?);
        let pack_ids = Vec::from_iter(pack_ids);
        let matches = self.map_concurrently(&pack_ids, |&pack_id| {
            let parts = allow_missing(self.list_pack_parts(pack_id))?;
            Ok(parts.iter().flatten().any(|(id, _)| *id == call_id))
        });
        let mut damaged = DamagedPacks::default();
        let mut holding_ids = Vec::new();
        for (pack_id, result) in pack_ids.into_iter().zip(matches) {
            match result {
                Err(error @ Error::Corrupt { .. }) => {
                    damaged.errors.push(error);
                    damaged.has_audio |= referenced_ids.contains(&pack_id);
                }
                result => holding_ids.extend(result?.then_some(pack_id)),
            }
        }
        for pack_ids in holding_ids.chunks(MAX_CONCURRENT_PACKS) {
            let erase = |&pack_id: &ObjectId| self.erase_from_pack(pack_id, |id| id == call_id);
            for result in self.map_concurrently(pack_ids, erase) {
                match result {
                    Err(error @ Error::Corrupt { .. }) => {
                        damaged.errors.push(error);
                        damaged.has_audio = true;
                    }
                    result => result?,
                }
            }
        }
        // The call is longer than was assumed.
        if (holding_ids.last()).is_some_and(|id| id.unix_ms() + UPLOAD_MARGIN_MS > last_ms) {
            manifest.upload_unix_ms = vec![first_ms, last_ms + ASSUMED_DURATION_MS];
            return self.erase_audio(manifest);
        }
        Ok(damaged)
    }

    /// Replaces each of `manifests` with a tombstone that has no audio and only the records that
    /// `redact` returns, then names them in `stream`. Erase or delete their packs too.
    pub fn erase_manifests(
        &self,
        stream: &str,
        manifests: &[Manifest],
        unix_ms: u64,
        redact: impl Fn(&[LoggedRecord]) -> Vec<LoggedRecord> + Sync,
    ) -> Result<(), Error> {
        let results = self.map_concurrently(manifests, |manifest| {
            let tombstone = Manifest {
                parts: Vec::new(),
                records: redact(&manifest.records),
                erased_unix_ms: manifest.erased_unix_ms.or(Some(unix_ms)),
                upload_unix_ms: manifest.upload_unix_ms.clone(),
                ..*manifest
            };
            let path = build_manifest_path(manifest.call_id);
            self.put_object(&path, encode_envelope(&tombstone).into())
        });
        results.into_iter().collect::<Result<(), _>>()?;
        let call_ids = manifests.iter().map(|manifest| manifest.call_id).collect();
        self.append_change_list(stream, None, call_ids).map(drop)
    }

    /// Zeroes the parts of the calls that `is_erased` selects. The pack is the only copy of other
    /// calls' audio, so it is replaced only if all of that was read intact.
    pub fn erase_from_pack(
        &self,
        pack_id: ObjectId,
        is_erased: impl Fn(CallId) -> bool,
    ) -> Result<(), Error> {
        let path = pack_id.to_path(PACKS);
        let update = || self.update_object(&path, |content| zero_parts(&path, content, &is_erased));
        allow_missing(retry_corrupt(update)).map(drop)
    }

    /// Returns the times of the first and the last pack that can hold audio of the call.
    fn find_upload_period(&self, manifest: &Manifest) -> Result<[u64; 2], Error> {
        let pack_times = manifest.parts.iter().map(|part| part.pack_id.unix_ms());
        let archived_ms =
            allow_missing(self.get_modified_unix_ms(&build_manifest_path(manifest.call_id)))?
                .unwrap_or(manifest.call_id.unix_ms() + ASSUMED_DURATION_MS);
        let first_ms = pack_times
            .clone()
            .fold(manifest.call_id.unix_ms(), u64::min);
        // A replica that is cut off from its peers may be uploading its own backlog of the call.
        let duration_ms = (FRAME_DURATION * manifest.frame_count).as_millis() as u64;
        let last_ms = pack_times.fold(archived_ms, u64::max) + duration_ms;
        Ok([
            first_ms.saturating_sub(UPLOAD_MARGIN_MS),
            last_ms + UPLOAD_MARGIN_MS,
        ])
    }
}

/// Other calls' manifests hold offsets into the pack, so nothing may move.
fn zero_parts(
    path: &Path,
    content: Bytes,
    is_erased: impl Fn(CallId) -> bool,
) -> Result<Bytes, Error> {
    let (index_length, _) = parse_header(path, &content)?;
    let mut index: PackIndex = decode_envelope(path, &content)?;
    index.entries.retain(|entry| !is_erased(entry.call_id));
    let mut output = Vec::from(encode_envelope(&index));
    assert!(
        output.len() <= index_length,
        "an index with fewer entries is no longer"
    );
    output.resize(content.len(), 0);
    for part in index.entries.iter().map(|entry| entry.part) {
        let frames = slice_verified(path, &content, part.byte_range(), part.checksum)?;
        output[part.byte_range()].copy_from_slice(frames);
    }
    Ok(output.into())
}
