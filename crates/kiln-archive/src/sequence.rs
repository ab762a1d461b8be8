//! The sequence of each business key: one write-once object for each entry, with dense indexes.

use kiln_consent::sequence::{Admission, check_append};
use kiln_protocol::CallId;
use kiln_protocol::sequence::{Append, Entry, EntryKind};
use object_store::path::Path;

use crate::envelope::encode_envelope;
use crate::{Archive, Error};

const SEQUENCES: &str = "sequences";

impl Archive {
    /// Returns the entries of `business_key`, all of which are durable.
    pub fn read_sequence(&self, business_key: &str) -> Result<Vec<Entry>, Error> {
        let mut entries = Vec::new();
        self.read_new_entries(business_key, &mut entries)?;
        self.sync_entries(business_key, entries)
    }

    /// Returns when `call_id` first appended to the sequence of `business_key`, by the archive's clock.
    pub fn find_first_entry_unix_ms(
        &self,
        business_key: &str,
        call_id: CallId,
    ) -> Result<Option<u64>, Error> {
        (self.read_sequence(business_key)?.iter())
            .position(|entry| entry.call_id == call_id)
            .map(|index| self.get_modified_unix_ms(&build_entry_path(business_key, index)))
            .transpose()
    }

    /// Stores the entry of `append` unless it is stored or forbidden, and returns the sequence.
    /// [`check_append`] on that sequence gives the outcome.
    pub fn append_to_sequence(&self, append: &Append) -> Result<Vec<Entry>, Error> {
        let mut entries = self.store_entry(append)?;
        if append.entry.kind() == EntryKind::Request
            && let Ok(Admission::Stored(index)) = check_append(&entries, append)
        {
            self.set_refusal_ages(&append.business_key, &mut entries[..index])?;
        }
        Ok(entries)
    }

    /// Sets `age_ms` in each refusal of `entries`, relative to the entry that follows `entries`.
    fn set_refusal_ages(&self, business_key: &str, entries: &mut [Entry]) -> Result<(), Error> {
        let is_refusal = |entry: &Entry| entry.kind() == EntryKind::Refusal;
        if !entries.iter().any(is_refusal) {
            return Ok(());
        }
        let objects = self
            .list_children(&build_sequence_path(business_key))?
            .objects;
        let find_unix_ms = |index| {
            let path = build_entry_path(business_key, index);
            let object = objects.iter().find(|object| object.location == path)?;
            u64::try_from(object.last_modified.timestamp_millis()).ok()
        };
        let end_unix_ms = find_unix_ms(entries.len());
        for (index, entry) in entries.iter_mut().enumerate() {
            if is_refusal(entry) {
                entry.age_ms = (end_unix_ms.zip(find_unix_ms(index)))
                    .and_then(|(end_ms, start_ms)| end_ms.checked_sub(start_ms));
            }
        }
        Ok(())
    }

    fn store_entry(&self, append: &Append) -> Result<Vec<Entry>, Error> {
        let mut entries = Vec::new();
        self.read_new_entries(&append.business_key, &mut entries)?;
        // Each failed attempt means that another append succeeded.
        while check_append(&entries, append) == Ok(Admission::Store) {
            let path = build_entry_path(&append.business_key, entries.len());
            if self.put_if_absent(&path, encode_envelope(&append.entry).into())? {
                // The write has synced the directory, and with it the earlier entries.
                entries.push(append.entry.clone());
                return Ok(entries);
            } else if self.read_new_entries(&append.business_key, &mut entries)? == 0 {
                return Err(Error::Unavailable(format!(
                    "{path} exists but cannot be read yet"
                )));
            }
        }
        self.sync_entries(&append.business_key, entries)
    }

    /// Makes `entries` durable, in case their writer has not yet done so.
    fn sync_entries(&self, business_key: &str, entries: Vec<Entry>) -> Result<Vec<Entry>, Error> {
        if !entries.is_empty() {
            self.sync_parent_directory(&build_entry_path(business_key, 0))?;
        }
        Ok(entries)
    }

    /// Extends `entries` to the end of the sequence, and returns the number added.
    fn read_new_entries(
        &self,
        business_key: &str,
        entries: &mut Vec<Entry>,
    ) -> Result<usize, Error> {
        let known_count = entries.len();
        // A listing, so that a deleted entry is an error and not the end of the sequence.
        let names = self.list_names(&build_sequence_path(business_key))?;
        let indexes = names.filter_map(|name| name.parse::<usize>().ok());
        for index in known_count..indexes.max().map_or(0, |last| last + 1) {
            entries.push(self.read_message(&build_entry_path(business_key, index))?);
        }
        Ok(entries.len() - known_count)
    }
}

/// A business key may identify the caller, so the path has only its hash.
fn build_sequence_path(business_key: &str) -> Path {
    let hash = format!(
        "{:032x}",
        xxhash_rust::xxh3::xxh3_128(business_key.as_bytes())
    );
    Path::from_iter([SEQUENCES, &hash[..3], &hash])
}

fn build_entry_path(business_key: &str, index: usize) -> Path {
    format!("{}/{index}", build_sequence_path(business_key)).into()
}
