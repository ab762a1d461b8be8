//! Moving a log's committed frames, and an idle log's records, out of memory and back.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use kiln_store::compute_crc32c;
use prost::Message;

use super::StoredLog;
use crate::extent::{Backing, Extents};
use crate::wire::SpilledRecords;

/// The journal's copy of the first `record_count` records.
#[derive(Clone)]
pub(super) struct RecordSpill {
    extents: Option<Extents>,
    checksum: u32,
    record_count: usize,
}

/// A block of frames, or all records.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct EvictedItem {
    /// `None` for the records.
    first_frame: Option<u32>,
    pub checksum: u32,
}

impl StoredLog {
    pub fn has_evicted_records(&self) -> bool {
        self.evicted_record_count > 0
    }

    /// Whether the log relies on the entry journal, even if its data is loaded at the moment.
    pub fn has_evicted_data(&self) -> bool {
        self.has_spilled_records() || self.frames.evicted_end() > self.frames.start()
    }

    pub fn has_spilled_records(&self) -> bool {
        self.has_evicted_records() || (self.is_closed && self.record_spill.is_some())
    }

    /// Whether frames that wait for the archive have been evicted.
    pub fn has_backlog(&self) -> bool {
        self.frames.evicted_end() > self.archived_frame_count
    }

    /// Evicts the frames from `start` on that wait for the archive, if there are more than
    /// `max_resident_count`.
    pub fn evict_frames(
        &mut self,
        start: u32,
        max_resident_count: u32,
        backing: &mut impl Backing,
    ) {
        let start = start.max(self.archived_frame_count);
        if self.frames.end() > start.saturating_add(max_resident_count) {
            // A takeover needs the last frame at once.
            let end = self
                .committed_length()
                .frame_count
                .saturating_sub(!self.is_close_committed() as u32);
            let end = end.min(self.find_resident_replay_start());
            self.frames.evict_blocks(start..end, backing);
        }
    }

    /// Evicts the records, and the frames from `start` on. All entries must be committed.
    pub fn evict_idle_call(&mut self, start: u32, backing: &mut impl Backing) {
        self.drop_archived_frames();
        self.frames.shrink_to_fit();
        let frames = start.max(self.archived_frame_count)..self.frames.end();
        self.frames.evict_blocks(frames, backing);
        self.frames.evict_index(backing);
        self.evict_records(backing);
    }

    /// Returns the checksum of the bytes that [`Self::evict_records`] would spill.
    pub fn compute_record_checksum(&self) -> u32 {
        let records = self.records.clone();
        compute_crc32c(0, &SpilledRecords { records }.encode_to_vec())
    }

    /// All entries must be committed.
    pub fn evict_records(&mut self, backing: &mut impl Backing) {
        if self.has_evicted_records() {
            return;
        }
        let spilled = SpilledRecords {
            records: std::mem::take(&mut self.records),
        };
        let bytes = spilled.encode_to_vec();
        let record_count = spilled.records.len();
        self.record_spill
            .take_if(|spill| spill.record_count != record_count);
        let spill = self.record_spill.get_or_insert_with(|| {
            Box::new(RecordSpill {
                extents: None,
                record_count,
                checksum: compute_crc32c(0, &bytes),
            })
        });
        if backing.secure(&mut spill.extents, &bytes) {
            self.evicted_record_count = spilled.records.len() as u32;
        } else {
            self.records = spilled.records;
        }
    }

    /// Iterates over what is evicted of `frames` and, with `has_records`, of the records.
    pub fn iter_evicted(
        &self,
        frames: Range<u32>,
        has_records: bool,
    ) -> impl Iterator<Item = (EvictedItem, &Extents)> {
        let blocks = self
            .frames
            .iter_evicted(frames)
            .map(|(first_frame, checksum, extents)| {
                (
                    EvictedItem {
                        first_frame: Some(first_frame),
                        checksum,
                    },
                    extents,
                )
            });
        let spill = self
            .record_spill
            .as_ref()
            .filter(|_| has_records && self.has_evicted_records());
        blocks.chain(spill.and_then(|spill| {
            Some((
                EvictedItem {
                    first_frame: None,
                    checksum: spill.checksum,
                },
                spill.extents.as_ref()?,
            ))
        }))
    }

    /// Makes `item` resident. If it is no longer evicted, `content` is ignored.
    pub fn restore(&mut self, item: EvictedItem, content: io::Result<Bytes>) -> io::Result<()> {
        let frames = item.first_frame.map_or(0..0, |frame| frame..frame + 1);
        if !self
            .iter_evicted(frames, true)
            .any(|(evicted, _)| evicted == item)
        {
            return Ok(());
        }
        match item.first_frame {
            Some(first_frame) => self.frames.restore_block(first_frame, content?),
            None => {
                self.records
                    .splice(..0, SpilledRecords::decode(content?)?.records);
                self.evicted_record_count = 0;
            }
        }
        Ok(())
    }
}
