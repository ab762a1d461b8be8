//! The documents through which the shards of a run coordinate their scan of the archive.
//!
//! The first shard publishes the parts of new packs in numbered catalogs. Every shard publishes a
//! progress marker: the number of catalogs whose audio it no longer needs.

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

    pub fn write_progress(&self, shard_index: u32, catalog_count: u64) -> Result<(), Error> {
        self.write_message(&format_progress_name(shard_index), &catalog_count)
    }

    /// Returns 0 for a shard that has written no marker.
    pub fn read_progress(&self, shard_index: u32) -> Result<u64, Error> {
        Ok(self
            .read_message(&format_progress_name(shard_index))?
            .unwrap_or(0))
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
