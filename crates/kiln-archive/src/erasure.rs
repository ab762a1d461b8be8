//! Physical removal of one call's audio and records.

use kiln_protocol::CallId;

use crate::envelope::{decode_envelope, encode_envelope, parse_header};
use crate::error::allow_missing;
use crate::manifest::build_manifest_path;
use crate::pack::{PACKS, PackIndex};
use crate::{Archive, Error, LoggedRecord, MAX_CLOCK_SKEW_MS, Manifest, ObjectId};

impl Archive {
    /// Rewrites every pack that holds audio of the call, with that audio zeroed.
    pub fn erase_audio(&self, manifest: &Manifest) -> Result<(), Error> {
        // Retried writes leave copies that no manifest names, so inspect all packs of that time.
        let call_id = manifest.call_id;
        let end_unix_ms =
            self.get_modified_unix_ms(&build_manifest_path(call_id))? + MAX_CLOCK_SKEW_MS;
        let mut pack_ids =
            self.list_packs(call_id.unix_ms().saturating_sub(MAX_CLOCK_SKEW_MS)..=end_unix_ms)?;
        pack_ids.extend(manifest.parts.iter().map(|part| part.pack_id));
        pack_ids
            .into_iter()
            .try_for_each(|pack_id| allow_missing(self.erase_from_pack(pack_id, call_id)).map(drop))
    }

    /// Replaces each of `manifests` with a tombstone that has no audio and only the records that
    /// `redact` returns. Call [`Self::erase_audio`] first, or delete the calls' packs.
    pub fn erase_manifests(
        &self,
        manifests: &[Manifest],
        unix_ms: u64,
        redact: impl Fn(&[LoggedRecord]) -> Vec<LoggedRecord>,
    ) -> Result<(), Error> {
        self.put_change_list(
            manifests.iter().map(|manifest| manifest.call_id).collect(),
            true,
        )?;
        manifests.iter().try_for_each(|manifest| {
            let tombstone = Manifest {
                parts: Vec::new(),
                records: redact(&manifest.records),
                erased_unix_ms: manifest.erased_unix_ms.or(Some(unix_ms)),
                ..*manifest
            };
            self.put_object(
                &build_manifest_path(manifest.call_id),
                encode_envelope(&tombstone).into(),
            )
        })
    }

    fn erase_from_pack(&self, pack_id: ObjectId, call_id: CallId) -> Result<(), Error> {
        if self
            .list_pack_parts(pack_id)?
            .iter()
            .all(|(id, _)| *id != call_id)
        {
            return Ok(());
        }
        let path = pack_id.to_path(PACKS);
        self.update_object(&path, |content| {
            let (index_length, _) = parse_header(&path, &content)?;
            let mut index: PackIndex = decode_envelope(&path, &content)?;
            let mut content = Vec::from(content);
            // Other calls' manifests hold offsets into the pack, so nothing may move.
            for entry in index
                .entries
                .extract_if(.., |entry| entry.call_id == call_id)
            {
                let range = entry.part.byte_range();
                content
                    .iter_mut()
                    .take(range.end)
                    .skip(range.start)
                    .for_each(|byte| *byte = 0);
            }
            let mut envelope = Vec::from(encode_envelope(&index));
            envelope.resize(index_length, 0);
            content[..index_length].copy_from_slice(&envelope);
            Ok(content.into())
        })
    }
}
