//! The three tasks that follow the archive during a run: cataloging, reading and deleting packs.
//!
//! Each step can be repeated after an error. None affects the verdict, because a call's log names
//! its parts, and a part that was not read in advance is read when the call is checked.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use kiln_archive::{Archive, Error, ObjectId};
use rayon::prelude::*;

use super::digests::{DigestCache, is_data_loss};
use super::exchange::{Catalog, CatalogEntry, Exchange, FINISHED, Progress, Receipt};
use super::lock_mutex;

/// Which packs a checker reads in advance, and with which other checkers it shares them.
#[derive(Debug, Clone, Copy)]
pub struct ScanSettings {
    /// The start of the run, which identifies it to its shards. Older packs are never deleted.
    pub start_unix_ms: u64,
    /// This checker's index. Shard 0 lists and deletes the packs for all.
    pub shard_index: u32,
    /// The number of checkers in the run.
    pub shard_count: u32,
    /// If set, a pack is deleted once the shards have read every part of it, and it is this old or
    /// every shard has finished. A pack that holds audio of a call outside the run stays.
    pub deletion_age: Option<Duration>,
}

/// The state that the tasks share.
pub(super) struct Scan {
    pub settings: ScanSettings,
    pub digests: DigestCache,
    archive: Archive,
    exchange: Exchange,
    /// The published catalogs that are not deleted, oldest first.
    published_catalogs: Mutex<VecDeque<PublishedCatalog>>,
}

#[derive(Clone)]
struct PublishedCatalog {
    index: u64,
    published_at: Instant,
    /// Each pack with its number of parts.
    packs: Vec<(ObjectId, u32)>,
}

impl Scan {
    pub fn new(archive: Archive, settings: ScanSettings) -> Self {
        let store = match settings.shard_count {
            1 => Archive::in_memory(),
            _ => archive.clone(),
        };
        Self {
            settings,
            digests: DigestCache::default(),
            archive,
            exchange: Exchange::new(store, settings.start_unix_ms),
            published_catalogs: Mutex::default(),
        }
    }

    /// Counts the cataloged packs that a shard has yet to read, or that are too young to delete.
    pub fn count_retained_packs(&self) -> usize {
        lock_mutex(&self.published_catalogs)
            .iter()
            .map(|catalog| catalog.packs.len())
            .sum()
    }
}

/// Lists the packs and reads their indexes, so that no other shard has to.
#[derive(Default)]
pub(super) struct Cataloger {
    /// The cataloged packs that the last listing found.
    known_packs: BTreeSet<ObjectId>,
    /// A failed write may have taken effect, so it is repeated with the same content.
    unpublished_catalog: Catalog,
    catalog_count: u64,
}

impl Cataloger {
    /// Publishes a catalog if there are new packs.
    pub fn publish_catalog(&mut self, scan: &Scan) -> Result<(), Error> {
        let mut result = Ok(());
        if self.unpublished_catalog.entries.is_empty() {
            result = self.index_new_packs(scan);
        }
        if !self.unpublished_catalog.entries.is_empty() {
            let catalog = &mut self.unpublished_catalog;
            catalog.first_pending_index = lock_mutex(&scan.published_catalogs)
                .front()
                .map_or(self.catalog_count, |oldest| oldest.index);
            scan.exchange.write_catalog(self.catalog_count, catalog)?;
            let packs = catalog
                .iter_packs()
                .map(|entries| (entries[0].part.pack_id, entries.len() as u32));
            lock_mutex(&scan.published_catalogs).push_back(PublishedCatalog {
                index: self.catalog_count,
                published_at: Instant::now(),
                packs: packs.collect(),
            });
            catalog.entries.clear();
            self.catalog_count += 1;
        }
        result
    }

    /// Adds every new pack whose index can be read, even if another's cannot.
    fn index_new_packs(&mut self, scan: &Scan) -> Result<(), Error> {
        let mut pack_ids = scan
            .archive
            .list_packs(scan.settings.start_unix_ms..=u64::MAX)?;
        self.known_packs
            .retain(|pack_id| pack_ids.binary_search(pack_id).is_ok());
        pack_ids.retain(|pack_id| !self.known_packs.contains(pack_id));
        let indexes: Vec<_> = pack_ids
            .par_iter()
            .map(|&pack_id| scan.archive.list_pack_parts(pack_id))
            .collect();
        let mut result = Ok(());
        for (pack_id, index) in pack_ids.into_iter().zip(indexes) {
            match index {
                Err(error) if !is_data_loss(&error) => result = Err(error),
                // A pack with a corrupt index is in no catalog, so it is never deleted.
                index => {
                    self.known_packs.insert(pack_id);
                    let parts = index.into_iter().flatten();
                    self.unpublished_catalog
                        .entries
                        .extend(parts.map(|(call_id, part)| CatalogEntry { call_id, part }));
                }
            }
        }
        result
    }
}

/// Digests the parts of this shard's calls, and publishes its progress.
#[derive(Default)]
pub(super) struct PartReader {
    progress: Progress,
}

impl PartReader {
    /// Reads the parts in the next catalog. Returns `false` if that is not published yet.
    pub fn read_catalog(&mut self, scan: &Scan) -> Result<bool, Error> {
        let catalog_index = self.progress.catalog_count;
        let Some(catalog) = scan.exchange.read_catalog(catalog_index)? else {
            return Ok(false);
        };
        if scan.settings.shard_count == 1 {
            // This leaves only the parts from a corrupt one onward to be read separately.
            Vec::from_iter(catalog.iter_packs())
                .par_iter()
                .try_for_each(|entries| {
                    scan.digests
                        .digest_pack(&scan.archive, entries[0].part.pack_id)
                })?;
        }
        // One failed read does not cancel the others, so that a retry has little left to do.
        catalog
            .entries
            .par_iter()
            .map(|entry| {
                scan.digests
                    .digest_part(&scan.archive, entry.call_id, entry.part)
            })
            .reduce(|| Ok(()), Result::and)?;
        let count_released_parts = |entries: &[CatalogEntry]| {
            let can_release =
                |entry: &&CatalogEntry| scan.digests.can_release_part(entry.call_id, &entry.part);
            entries.iter().filter(can_release).count() as u32
        };
        let mut receipts = self.progress.receipts.clone();
        receipts.retain(|receipt| receipt.catalog_index >= catalog.first_pending_index);
        receipts.push(Receipt {
            catalog_index,
            released_part_counts: catalog.iter_packs().map(count_released_parts).collect(),
        });
        let progress = Progress {
            catalog_count: catalog_index + 1,
            receipts,
        };
        scan.exchange
            .write_progress(scan.settings.shard_index, &progress)?;
        self.progress = progress;
        Ok(true)
    }

    /// Reads the remaining catalogs, and announces that this shard will read no more.
    pub fn release_all_packs(&mut self, scan: &Scan) -> Result<(), Error> {
        while self.read_catalog(scan)? {}
        let progress = Progress {
            catalog_count: FINISHED,
            ..self.progress.clone()
        };
        scan.exchange
            .write_progress(scan.settings.shard_index, &progress)
    }
}

/// Deletes the catalogs, and optionally the packs, that every shard has read.
pub(super) struct PackDeleter {
    /// The last marker read from each shard.
    shard_progress: Vec<Progress>,
}

impl PackDeleter {
    pub fn new(scan: &Scan) -> Self {
        Self {
            shard_progress: vec![Progress::default(); scan.settings.shard_count as usize],
        }
    }

    /// Reads the markers and deletes what they allow. Returns the index of the shard that is
    /// furthest behind, or `None` if all have finished.
    pub fn delete_read_packs(&mut self, scan: &Scan) -> Result<Option<u32>, Error> {
        let marker_result = self.read_markers(scan);
        let (progress, slowest_shard) = self
            .shard_progress
            .iter()
            .map(|progress| progress.catalog_count)
            .zip(0..)
            .min()
            .expect("shard_count is positive");
        let min_age = scan
            .settings
            .deletion_age
            .filter(|_| progress != FINISHED)
            .unwrap_or_default();
        let catalogs: Vec<_> = lock_mutex(&scan.published_catalogs)
            .iter()
            .take_while(|catalog| {
                catalog.index < progress && catalog.published_at.elapsed() >= min_age
            })
            .cloned()
            .collect();
        for catalog in catalogs {
            if scan.settings.deletion_age.is_some() {
                self.list_released_packs(&catalog)
                    .par_iter()
                    .try_for_each(|&pack_id| scan.archive.recycle_pack(pack_id))?;
            }
            scan.exchange.delete_catalog(catalog.index)?;
            lock_mutex(&scan.published_catalogs).pop_front();
        }
        marker_result.map(|()| (progress != FINISHED).then_some(slowest_shard))
    }

    /// Returns the packs of which every part has been released by the shard of its call.
    fn list_released_packs(&self, catalog: &PublishedCatalog) -> Vec<ObjectId> {
        let mut packs = catalog.packs.clone();
        let receipts = self
            .shard_progress
            .iter()
            .flat_map(|progress| &progress.receipts);
        for receipt in receipts.filter(|receipt| receipt.catalog_index == catalog.index) {
            for ((_, part_count), &released_count) in
                packs.iter_mut().zip(&receipt.released_part_counts)
            {
                *part_count = part_count.wrapping_sub(released_count);
            }
        }
        packs.retain(|&(_, part_count)| part_count == 0);
        packs.into_iter().map(|(pack_id, _)| pack_id).collect()
    }

    fn read_markers(&mut self, scan: &Scan) -> Result<(), Error> {
        self.shard_progress
            .par_iter_mut()
            .enumerate()
            .filter(|(_, progress)| progress.catalog_count != FINISHED)
            .map(|(shard_index, progress)| {
                *progress = scan.exchange.read_progress(shard_index as u32)?;
                Ok(())
            })
            .reduce(|| Ok(()), Result::and)
    }
}
