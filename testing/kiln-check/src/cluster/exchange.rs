//! The documents through which the shards of a run coordinate their scan of the archive.
//!
//! The first shard publishes the parts of new packs in numbered catalogs. Every shard publishes a
//! progress marker, which says how many parts of each pack it has read.
//!
//! | Who | Archive requests a second |
//! |---|---|
//! | Shard 0 | One listing; two reads for each new pack's index; one write of a catalog of their parts; one read of each shard's progress marker; one deletion for each pack and catalog that every marker has passed |
//! | Every shard | Two catalog reads; one marker write; one range read for each part of its own calls (a call has one every `log.replica.part_interval_ms`); one manifest read for each ended call that is not checked yet |

use kiln_archive::{Archive, AudioPart, Error};
use kiln_protocol::CallId;
use prost::Message;

/// The progress of a shard that will read no more audio.
pub(super) const FINISHED: u64 = u64::MAX;

/// The parts of the packs that one listing found.
#[derive(Message)]
pub(super) struct Catalog {
    #[prost(message, repeated, tag = 1)]
    pub entries: Vec<CatalogEntry>,
    /// The receipts of earlier catalogs are no longer needed.
    #[prost(uint64, tag = 2)]
    pub first_pending_index: u64,
}

impl Catalog {
    /// Iterates over the entries of each pack.
    pub fn iter_packs(&self) -> impl Iterator<Item = &[CatalogEntry]> {
        (self.entries).chunk_by(|left, right| left.part.pack_id == right.part.pack_id)
    }
}

#[derive(Clone, Message)]
pub(super) struct Progress {
    /// The number of catalogs that the shard has read, or [`FINISHED`].
    #[prost(uint64, tag = 1)]
    pub catalog_count: u64,
    #[prost(message, repeated, tag = 2)]
    pub receipts: Vec<Receipt>,
}

#[derive(Clone, Message)]
pub(super) struct Receipt {
    #[prost(uint64, tag = 1)]
    pub catalog_index: u64,
    /// For each pack, the parts of the shard's own calls that it no longer needs.
    #[prost(uint32, repeated, tag = 2)]
    pub released_part_counts: Vec<u32>,
}

#[derive(Message)]
pub(super) struct CatalogEntry {
    #[prost(message, required, tag = 1)]
    pub call_id: CallId,
    #[prost(message, required, tag = 2)]
    pub part: AudioPart,
}

#[derive(Clone)]
pub(super) struct Exchange {
    store: Archive,
    collection: String,
}

impl Exchange {
    pub fn new(store: Archive, start_unix_ms: u64) -> Self {
        Self {
            store,
            collection: format!("bench-{start_unix_ms}"),
        }
    }

    pub fn write_catalog(&self, index: u64, catalog: &Catalog) -> Result<(), Error> {
        self.write_message(&format_catalog_name(index), catalog)
    }

    pub fn read_catalog(&self, index: u64) -> Result<Option<Catalog>, Error> {
        self.read_message(&format_catalog_name(index))
    }

    pub fn delete_catalog(&self, index: u64) -> Result<(), Error> {
        self.store
            .delete_document(&self.collection, &format_catalog_name(index))
    }

    pub fn write_progress(&self, shard_index: u32, progress: &Progress) -> Result<(), Error> {
        self.write_message(&format_progress_name(shard_index), progress)
    }

    /// Returns the default for a shard that has written no marker.
    pub fn read_progress(&self, shard_index: u32) -> Result<Progress, Error> {
        Ok(self
            .read_message(&format_progress_name(shard_index))?
            .unwrap_or_default())
    }

    fn write_message(&self, name: &str, message: &impl Message) -> Result<(), Error> {
        self.store
            .replace_document(&self.collection, name, message.encode_to_vec().into())
    }

    fn read_message<M: Message + Default>(&self, name: &str) -> Result<Option<M>, Error> {
        let content = self.store.read_document(&self.collection, name)?;
        content
            .map(M::decode)
            .transpose()
            .map_err(|error| Error::Corrupt {
                path: format!("{}/{name}", self.collection),
                cause: error.to_string(),
            })
    }
}

fn format_catalog_name(index: u64) -> String {
    format!("catalog-{index}")
}

fn format_progress_name(shard_index: u32) -> String {
    format!("progress-{shard_index}")
}
