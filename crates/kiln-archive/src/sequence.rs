//! The sequence of each business key: one write-once object for each entry, with dense indexes.
//!
//! Nothing in a sequence refers to its last entry. So each entry is copied to a second collection
//! before its append is confirmed, and readers use the copy of one that is missing or damaged.
//!
//! A writer that knows the whole sequence, as a call usually does, only probes its end. The others
//! list both collections, which also finds entries that are missing from both.

use std::collections::BTreeMap;

use kiln_consent::sequence::{Admission, check_append};
use kiln_protocol::CallId;
use kiln_protocol::sequence::{Append, Entry, EntryKind};
use object_store::path::Path;

use crate::envelope::encode_envelope;
use crate::{Archive, Error};

pub(crate) const SEQUENCES: &str = "sequences";
/// Sorts before [`SEQUENCES`], so a backup in key order has the original of each copy.
pub(crate) const ENTRY_COPIES: &str = "copies";

/// Has an empty document for each call whose action waits for the executor.
const DEFERRED_CALLS: &str = "deferred";

/// The write time of each index, by the archive's clock.
type WriteTimes = BTreeMap<usize, u64>;

/// What has been read of one sequence.
#[derive(Default)]
struct Sequence {
    entries: Vec<Entry>,
    originals: WriteTimes,
    copies: WriteTimes,
}

impl Sequence {
    fn get_write_unix_ms(&self, index: usize) -> Option<u64> {
        (self.originals.get(&index).or(self.copies.get(&index))).copied()
    }
}

impl Archive {
    /// Returns the entries of `business_key`, all of which are durable.
    pub fn read_sequence(&self, business_key: &str) -> Result<Vec<Entry>, Error> {
        let mut sequence = Sequence::default();
        self.read_new_entries(business_key, &mut sequence)?;
        self.sync_entries(business_key, &sequence)?;
        Ok(sequence.entries)
    }

    /// Returns when `call_id` first appended to the sequence of `business_key`, by the archive's clock.
    pub fn find_first_entry_unix_ms(
        &self,
        business_key: &str,
        call_id: CallId,
    ) -> Result<Option<u64>, Error> {
        let mut sequence = Sequence::default();
        self.read_new_entries(business_key, &mut sequence)?;
        Ok((sequence.entries.iter())
            .position(|entry| entry.call_id == call_id)
            .and_then(|index| sequence.get_write_unix_ms(index)))
    }

    /// Stores the entry of `append` unless it is stored or forbidden, and returns the sequence.
    /// [`check_append`] on that sequence gives the outcome.
    pub fn append_to_sequence(&self, append: &Append) -> Result<Vec<Entry>, Error> {
        let mut sequence = self.store_entry(append)?;
        // An earlier writer may have failed before its copy, or belong to a release that made none.
        for (index, entry) in sequence.entries.iter().enumerate() {
            if !sequence.copies.contains_key(&index) {
                let path = build_entry_path(ENTRY_COPIES, &append.business_key, index);
                self.put_object(&path, encode_envelope(entry).into())?;
            }
        }
        if append.entry.kind() == EntryKind::Request
            && let Ok(Admission::Stored(index)) = check_append(&sequence.entries, append)
        {
            self.set_refusal_ages(&append.business_key, &mut sequence, index)?;
        }
        Ok(sequence.entries)
    }

    /// Like [`Self::append_to_sequence`], but without listings or reads if the sequence is still
    /// `known_entries`. That is empty, or the result of an append since the last restore.
    pub fn append_after_entries(
        &self,
        append: &Append,
        mut known_entries: Vec<Entry>,
    ) -> Result<Vec<Entry>, Error> {
        let needs_ages = append.entry.kind() == EntryKind::Request
            && (known_entries.iter()).any(|entry| entry.kind() == EntryKind::Refusal);
        let build_path = |collection, offset| {
            build_entry_path(
                collection,
                &append.business_key,
                known_entries.len() + offset,
            )
        };
        let (path, copy_path) = (build_path(SEQUENCES, 0), build_path(ENTRY_COPIES, 0));
        let is_new = check_append(&known_entries, append) == Ok(Admission::Store);
        // A copy shows that the original is lost, and a second entry that both objects of the first are.
        let mut probed_paths = vec![copy_path.clone()];
        probed_paths.extend((!is_new).then(|| path.clone()));
        probed_paths.extend(known_entries.is_empty().then(|| build_path(SEQUENCES, 1)));
        if needs_ages || self.has_any_object(&probed_paths)? {
            return self.append_to_sequence(append);
        }
        if is_new {
            let content = encode_envelope(&append.entry);
            if !self.put_if_absent(&path, content.clone().into())? {
                return self.append_to_sequence(append);
            }
            self.put_object(&copy_path, content.into())?;
            known_entries.push(append.entry.clone());
        }
        (known_entries.iter_mut()).for_each(|entry| entry.age_ms = None);
        Ok(known_entries)
    }

    /// Lists `call_id` for the executor, which decides by the call's log.
    pub fn add_deferred_call(&self, call_id: CallId) -> Result<(), Error> {
        self.replace_document(DEFERRED_CALLS, &call_id.to_string(), "{}".into())
    }

    /// Returns the calls that [`Self::add_deferred_call`] has listed, in ascending order.
    pub fn list_deferred_calls(&self) -> Result<Vec<CallId>, Error> {
        let names = self.list_documents(DEFERRED_CALLS)?;
        let mut call_ids = Vec::from_iter(names.iter().filter_map(|name| name.parse().ok()));
        call_ids.sort_unstable();
        Ok(call_ids)
    }

    /// Takes `call_id` off that list.
    pub fn remove_deferred_call(&self, call_id: CallId) -> Result<(), Error> {
        self.delete_document(DEFERRED_CALLS, &call_id.to_string())
    }

    /// Rewrites the entries that `redact` changes. It must keep all that [`check_append`] reads.
    pub fn redact_sequence(
        &self,
        business_key: &str,
        redact: impl Fn(&mut Entry),
    ) -> Result<(), Error> {
        for (index, original) in self.read_sequence(business_key)?.into_iter().enumerate() {
            let mut entry = original.clone();
            redact(&mut entry);
            // The copy goes first, so that a retry still sees a change.
            for collection in [ENTRY_COPIES, SEQUENCES]
                .iter()
                .filter(|_| entry != original)
            {
                let path = build_entry_path(collection, business_key, index);
                self.put_object(&path, encode_envelope(&entry).into())?;
            }
        }
        Ok(())
    }

    /// Sets `age_ms` in each refusal before `end_index`, relative to the entry at that index.
    fn set_refusal_ages(
        &self,
        business_key: &str,
        sequence: &mut Sequence,
        end_index: usize,
    ) -> Result<(), Error> {
        let is_refusal = |&index: &usize| sequence.entries[index].kind() == EntryKind::Refusal;
        let indexes = Vec::from_iter((0..end_index).filter(is_refusal));
        if !indexes.is_empty() {
            sequence.originals = self.list_write_times(SEQUENCES, business_key)?;
        }
        let end_unix_ms = sequence.originals.get(&end_index).copied();
        for index in indexes {
            sequence.entries[index].age_ms = (end_unix_ms.zip(sequence.get_write_unix_ms(index)))
                .and_then(|(end_ms, start_ms)| end_ms.checked_sub(start_ms));
        }
        Ok(())
    }

    fn store_entry(&self, append: &Append) -> Result<Sequence, Error> {
        let mut sequence = Sequence::default();
        self.read_new_entries(&append.business_key, &mut sequence)?;
        // Each failed attempt means that another append succeeded.
        while check_append(&sequence.entries, append) == Ok(Admission::Store) {
            let path = build_entry_path(SEQUENCES, &append.business_key, sequence.entries.len());
            if self.put_if_absent(&path, encode_envelope(&append.entry).into())? {
                // The write has synced the directory, and with it the earlier entries.
                sequence.entries.push(append.entry.clone());
                return Ok(sequence);
            } else if self.read_new_entries(&append.business_key, &mut sequence)? == 0 {
                return Err(Error::Unavailable(format!(
                    "{path} exists but cannot be read yet"
                )));
            }
        }
        self.sync_entries(&append.business_key, &sequence)?;
        Ok(sequence)
    }

    /// Makes the entries durable, in case their writer has not yet done so.
    fn sync_entries(&self, business_key: &str, sequence: &Sequence) -> Result<(), Error> {
        if sequence.originals.is_empty() {
            return Ok(());
        }
        self.sync_parent_directory(&build_entry_path(SEQUENCES, business_key, 0))
    }

    /// Extends `sequence` to its end, and returns the number of entries added.
    fn read_new_entries(
        &self,
        business_key: &str,
        sequence: &mut Sequence,
    ) -> Result<usize, Error> {
        let known_count = sequence.entries.len();
        // Listings, so that a deleted entry is an error and not the end of the sequence.
        sequence.copies = self.list_write_times(ENTRY_COPIES, business_key)?;
        sequence.originals = self.list_write_times(SEQUENCES, business_key)?;
        let last_index = sequence
            .originals
            .keys()
            .chain(sequence.copies.keys())
            .max();
        for index in known_count..last_index.map_or(0, |last| last + 1) {
            let read_entry =
                |collection| self.read_message(&build_entry_path(collection, business_key, index));
            sequence.entries.push(match read_entry(SEQUENCES) {
                Err(error) if error.is_data_loss() && sequence.copies.contains_key(&index) => {
                    read_entry(ENTRY_COPIES)?
                }
                result => result?,
            });
        }
        Ok(sequence.entries.len() - known_count)
    }

    fn list_write_times(&self, collection: &str, business_key: &str) -> Result<WriteTimes, Error> {
        let listing = self.list_children(&build_sequence_path(collection, business_key))?;
        let times = listing.objects.iter().filter_map(|object| {
            let unix_ms = object.last_modified.timestamp_millis().max(0) as u64;
            Some((object.location.filename()?.parse().ok()?, unix_ms))
        });
        Ok(times.collect())
    }
}

/// A business key may identify the caller, so the path has only its hash.
fn build_sequence_path(collection: &str, business_key: &str) -> Path {
    let hash = format!(
        "{:032x}",
        xxhash_rust::xxh3::xxh3_128(business_key.as_bytes())
    );
    Path::from_iter([collection, &hash[..3], &hash])
}

fn build_entry_path(collection: &str, business_key: &str, index: usize) -> Path {
    format!("{}/{index}", build_sequence_path(collection, business_key)).into()
}
