//! Checks every object's checksums, and that the objects which others refer to exist.

use std::collections::{BTreeMap, BTreeSet};

use kiln_protocol::CallId;
use object_store::path::Path;

use crate::changes::{STREAMS, build_list_path};
use crate::documents::DOCUMENTS;
use crate::envelope::retry_corrupt;
use crate::erasure::MAX_CONCURRENT_PACKS;
use crate::error::allow_missing;
use crate::groups::GROUPS;
use crate::identity::ID_PATH;
use crate::large_object::STAGING_PATH;
use crate::manifest::{CALLS, build_manifest_path};
use crate::pack::PACKS;
use crate::sequence::{ENTRY_COPIES, SEQUENCES};
use crate::slots::SLOTS;
use crate::{Archive, ERASURE_STREAM, Error, ObjectId};

/// Collections that are not walked for envelopes. Nothing reads `changes`, which version 0.1 wrote.
const UNWALKED_COLLECTIONS: [&str; 5] = [CALLS, PACKS, STREAMS, STAGING_PATH, "changes"];
const BATCH_SIZE: usize = 1024;

/// The result of [`Archive::verify`].
#[derive(Debug, Default)]
pub struct Verification {
    /// The number of objects that were read.
    pub object_count: u64,
    /// What is wrong with each damaged or missing object, by path.
    pub problems: BTreeMap<String, String>,
    /// The calls that may need an operator.
    pub parked_calls: Vec<CallId>,
}

impl Verification {
    /// Records damage at `path` and returns `None`. An unavailable store is an error.
    pub fn check<T>(
        &mut self,
        path: impl ToString,
        result: Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        let problem = match result {
            Err(Error::Corrupt { cause, .. }) => format!("damaged: {cause}"),
            Err(Error::NotFound(_)) => "missing".to_owned(),
            result => return result.map(Some),
        };
        self.problems.insert(path.to_string(), problem);
        Ok(None)
    }
}

impl Archive {
    /// Verifies the calls and packs from `since_unix_ms` on, and all small objects. It writes
    /// nothing, and can run while the cluster does.
    pub fn verify(&self, since_unix_ms: u64) -> Result<Verification, Error> {
        let mut report = Verification::default();
        // Each object is listed after those that refer to it, because it was written before them.
        let (mut announced_calls, mut erased_calls) = (BTreeSet::new(), BTreeSet::new());
        for stream in self.list_streams()? {
            let call_ids = self.verify_stream(&stream, since_unix_ms, &mut report)?;
            if stream == ERASURE_STREAM {
                erased_calls.extend(&call_ids);
            }
            announced_calls.extend(call_ids);
        }
        announced_calls.extend(self.list_calls(since_unix_ms..=u64::MAX)?);
        let mut pack_ids = self.verify_manifests(&Vec::from_iter(announced_calls), &mut report)?;
        pack_ids.extend(self.list_packs(since_unix_ms..=u64::MAX)?);
        self.verify_packs(&Vec::from_iter(pack_ids), &erased_calls, &mut report)?;
        report.check(ID_PATH, self.read_message::<u64>(&ID_PATH.into()))?;
        for collection in self.list_children(&Path::default())?.common_prefixes {
            // A mount's root can hold directories of the file system, such as `lost+found`.
            let is_collection = collection
                .as_ref()
                .bytes()
                .all(|byte| byte.is_ascii_lowercase());
            if is_collection && !UNWALKED_COLLECTIONS.contains(&collection.as_ref()) {
                self.verify_envelopes(collection, &mut report)?;
            }
        }
        Ok(report)
    }

    /// Returns the calls from `since_unix_ms` on that `stream` names.
    pub(crate) fn verify_stream(
        &self,
        stream: &str,
        since_unix_ms: u64,
        report: &mut Verification,
    ) -> Result<Vec<CallId>, Error> {
        let mut call_ids = Vec::new();
        let mut indexes = (0..self.find_stream_length(stream, 0)?).rev();
        loop {
            let batch: Vec<_> = indexes.by_ref().take(BATCH_SIZE).collect();
            let lists =
                self.map_concurrently(&batch, |&index| self.read_change_list(stream, index));
            for (&index, list) in batch.iter().zip(lists) {
                report.object_count += 1;
                let list = report.check(build_list_path(stream, index), list)?;
                let listed_ids = list.into_iter().flat_map(|list| list.call_ids);
                call_ids.extend(listed_ids.filter(|id| id.unix_ms() >= since_unix_ms));
            }
            let is_old = |&index: &u64| self.is_list_older(stream, index, since_unix_ms);
            if batch.last().is_none_or(is_old) {
                return Ok(call_ids);
            }
        }
    }

    /// Returns the packs that the manifests refer to.
    fn verify_manifests(
        &self,
        call_ids: &[CallId],
        report: &mut Verification,
    ) -> Result<BTreeSet<ObjectId>, Error> {
        let mut pack_ids = BTreeSet::new();
        for call_ids in call_ids.chunks(BATCH_SIZE) {
            let paths: Vec<_> = call_ids.iter().copied().map(build_manifest_path).collect();
            let manifests =
                self.map_concurrently(&paths, |path| self.read_message::<crate::Manifest>(path));
            for (path, manifest) in paths.iter().zip(manifests) {
                report.object_count += 1;
                let Some(manifest) = report.check(path, manifest)? else {
                    continue;
                };
                pack_ids.extend(manifest.parts.iter().map(|part| part.pack_id));
                report
                    .parked_calls
                    .extend(manifest.needs_operator().then_some(manifest.call_id));
                report.check(path, manifest.check_complete())?;
            }
        }
        Ok(pack_ids)
    }

    fn verify_packs(
        &self,
        pack_ids: &[ObjectId],
        erased_calls: &BTreeSet<CallId>,
        report: &mut Verification,
    ) -> Result<(), Error> {
        for pack_ids in pack_ids.chunks(MAX_CONCURRENT_PACKS) {
            let results = self.map_concurrently(pack_ids, |&pack_id| {
                let mut erased_call = None;
                retry_corrupt(|| {
                    self.scan_pack(pack_id, |call_id, _, _| {
                        erased_call = erased_call.or(erased_calls.get(&call_id));
                    })
                })?;
                Ok(erased_call)
            });
            for (pack_id, result) in pack_ids.iter().zip(results) {
                report.object_count += 1;
                let path = pack_id.to_path(PACKS);
                if let Some(Some(call_id)) = report.check(&path, result)? {
                    let problem =
                        format!("holds erased audio: run `kiln calls erase {call_id} --yes`");
                    report.problems.insert(path.to_string(), problem);
                }
            }
        }
        Ok(())
    }

    /// Checks the envelope of each object under `collection`, and that numbered ones are consecutive.
    fn verify_envelopes(&self, collection: Path, report: &mut Verification) -> Result<(), Error> {
        let has_documents = collection.as_ref() == DOCUMENTS;
        let has_copies = collection.as_ref() == ENTRY_COPIES;
        let is_consecutive =
            !has_documents && !has_copies && ![SLOTS, GROUPS].contains(&collection.as_ref());
        let mut prefixes = vec![collection];
        while !prefixes.is_empty() {
            let batch = prefixes.split_off(prefixes.len().saturating_sub(BATCH_SIZE));
            let listings = self.map_concurrently(&batch, |prefix| self.list_children(prefix));
            let mut paths = Vec::new();
            for (prefix, listing) in batch.iter().zip(listings) {
                let listing = listing?;
                let names = listing
                    .objects
                    .iter()
                    .filter_map(|object| object.location.filename());
                let widths: BTreeMap<u16, _> = names
                    .filter_map(|name| Some((name.parse().ok()?, name.len())))
                    .collect();
                if let (Some(&last), Some(width), true) =
                    (widths.keys().last(), widths.values().min(), is_consecutive)
                {
                    for index in (0..last).filter(|index| !widths.contains_key(index)) {
                        report
                            .problems
                            .insert(format!("{prefix}/{index:0width$}"), "missing".to_owned());
                    }
                }
                prefixes.extend(listing.common_prefixes);
                paths.extend(listing.objects.into_iter().map(|object| object.location));
            }
            // An object may be deleted after it is listed.
            let read = |path: &Path| {
                allow_missing(match has_documents {
                    true => self.read_document_at(path).map(drop),
                    false => self.read_message(path),
                })
            };
            for (path, result) in paths.iter().zip(self.map_concurrently(&paths, read)) {
                report.object_count += 1;
                report.check(path, result)?;
            }
            if has_copies {
                self.verify_originals(&paths, report)?;
            }
        }
        Ok(())
    }

    /// Checks that each of `copy_paths` has its entry in [`SEQUENCES`].
    fn verify_originals(
        &self,
        copy_paths: &[Path],
        report: &mut Verification,
    ) -> Result<(), Error> {
        let results = self.map_concurrently(copy_paths, |copy_path| {
            let path = Path::from(copy_path.as_ref().replacen(ENTRY_COPIES, SEQUENCES, 1));
            (self.get_modified_unix_ms(&path), path)
        });
        (results.into_iter()).try_for_each(|(result, path)| report.check(path, result).map(drop))
    }
}
