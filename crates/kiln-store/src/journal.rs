//! The non-blocking front end: location assignment, group commit and usage.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};

use bytes::Bytes;

use crate::aligned_buffer::{AlignedBuffer, RELEASE_INTERVAL_BATCHES};
use crate::format::{BATCH_HEADER_BYTES, BLOB_HEADER_BYTES, Batch};
use crate::read::execute_reads;
use crate::segments::{Device, Segments};
use crate::settings::Limits;
use crate::sync_mark::{ScannedContent, SegmentEnd, SyncMark};
use crate::{Location, Position, ScatteredRead};

/// The length of the largest blob.
pub const MAX_BLOB_BYTES: usize = 1 << 30;
/// Each batch needs a sync, so this bounds throughput: 20,000 calls at 150 ms a sync. Only a batch
/// that holds a single blob can be larger.
pub(crate) const MAX_BATCH_BYTES: u32 = 32 << 20;
/// A backlog beyond these buffers uses ordinary pages, which are cheaper to allocate.
const POOLED_BUFFER_COUNT: usize = 3;
const LOW_SPACE_BYTES: u64 = 512 << 20;
/// An eighth of the journal's space, within these bounds, is left free for the appends that let the
/// caller delete segments.
const MIN_RESERVED_BYTES: u64 = 64 << 20;
const MAX_RESERVED_BYTES: u64 = 128 << 20;

/// A completed disk operation.
#[derive(Debug)]
pub enum Event {
    /// Every blob that ends at or before this position is durable.
    Synced(Position),
    /// The id and the results of a [`Journal::submit_reads`].
    Read(u64, Vec<io::Result<Bytes>>),
    /// A write, sync or deletion failed. A failed sync cannot be retried safely, so the process
    /// should exit.
    Failed(io::Error),
}

/// Disk and memory use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    /// The number of live segments times `segment_bytes`, segments not yet written included.
    pub used_bytes: u64,
    /// The limit on `used_bytes`: the setting, or less if that would use the file system's last
    /// 64 to 128 MiB. That reserve is for the appends that let the caller delete segments.
    pub quota_bytes: u64,
    /// Data that is appended but not yet synced.
    pub backlog_bytes: u64,
    /// The limit on `backlog_bytes`.
    pub max_backlog_bytes: u64,
    /// The file system is full. Appended blobs are kept and written once there is space.
    pub is_disk_full: bool,
}

impl Usage {
    /// Whether the caller must stop appending, except for blobs that let it delete segments.
    pub fn is_over_limit(&self) -> bool {
        self.is_disk_full
            || self.used_bytes >= self.quota_bytes
            || self.backlog_bytes >= self.max_backlog_bytes
    }
}

pub(crate) struct ReadJob {
    id: u64,
    pub reads: Vec<ScatteredRead>,
}

impl ReadJob {
    pub fn execute(self, device: &dyn Device) -> Completion {
        Completion::Read(self.id, execute_reads(&self.reads, device))
    }
}

pub(crate) enum Completion {
    Read(u64, Vec<io::Result<Bytes>>),
    Written(Batch),
    DiskFull,
    Failed(io::Error),
}

/// The ends of the journal's queues that an I/O executor holds.
pub(crate) struct Queues {
    pub segments: Arc<Segments>,
    pub batches: Receiver<Batch>,
    /// Each item is the lowest segment number to keep.
    pub deletions: Receiver<u32>,
    pub reads: Receiver<ReadJob>,
    pub completions: Sender<Completion>,
}

/// An append-only sequence of checksummed blobs.
///
/// Blobs become durable in append order, and a crash never leaves part of a blob.
pub struct Journal {
    limits: Limits,
    batch_sender: Sender<Batch>,
    deletion_sender: Sender<u32>,
    read_sender: Sender<ReadJob>,
    device: Arc<dyn Device>,
    completions: Receiver<Completion>,
    /// Batches not yet submitted. Appends go to the last one.
    pending_batches: Vec<Batch>,
    /// The segment of each batch that is in flight or pending, in append order.
    unsynced_segments: VecDeque<u32>,
    is_commit_deferred: bool,
    buffer_pool: Vec<AlignedBuffer>,
    written_batch_count: u64,
    live_segments: BTreeSet<u32>,
    active_segment: u32,
    appended: Position,
    synced: Position,
    /// The salt of the segment of `synced`.
    synced_salt: u32,
    scanned: ScannedContent,
    backlog_bytes: u64,
    is_disk_full: bool,
    /// The size at which the journal would fill the file system. Updated by the executor.
    pub(crate) capacity_bytes: Arc<AtomicU64>,
    /// Declared last: its destructor joins threads that end when the senders above are dropped.
    pub(crate) executor_guard: Option<Box<dyn Send>>,
}

impl Journal {
    /// Continues after `end` in a new segment, so that a torn batch is never overwritten.
    pub(crate) fn new(limits: Limits, segments: Segments, end: Position) -> (Self, Queues) {
        let live_segments: BTreeSet<u32> = segments.salts.lock().keys().copied().collect();
        let (batch_sender, batches) = channel();
        let (deletion_sender, deletions) = channel();
        let (read_sender, reads) = channel();
        let (completion_sender, completions) = channel();
        let journal = Self {
            limits,
            batch_sender,
            deletion_sender,
            read_sender,
            device: segments.device.clone(),
            completions,
            pending_batches: Vec::new(),
            unsynced_segments: VecDeque::new(),
            is_commit_deferred: false,
            buffer_pool: (0..POOLED_BUFFER_COUNT)
                .map(|_| {
                    AlignedBuffer::with_huge_pages(
                        MAX_BATCH_BYTES.min(limits.segment_bytes) as usize
                    )
                })
                .collect(),
            active_segment: live_segments.last().map_or(0, |last| last + 1),
            written_batch_count: 0,
            live_segments,
            appended: end,
            synced: end,
            synced_salt: segments
                .salts
                .lock()
                .get(&end.segment)
                .copied()
                .unwrap_or(0),
            scanned: segments.scanned.clone(),
            backlog_bytes: 0,
            is_disk_full: false,
            capacity_bytes: Arc::new(u64::MAX.into()),
            executor_guard: None,
        };
        (
            journal,
            Queues {
                segments: Arc::new(segments),
                batches,
                deletions,
                reads,
                completions: completion_sender,
            },
        )
    }

    /// Appends the concatenation of `slices` as one blob. It is written after [`Self::commit`].
    ///
    /// The limits are not enforced here, because freeing space can itself need appends. The
    /// caller bounds the journal by checking [`Usage::is_over_limit`].
    ///
    /// # Panics
    /// If the blob is longer than [`MAX_BLOB_BYTES`].
    pub fn append(&mut self, slices: &[&[u8]]) -> Location {
        let length: usize = slices.iter().map(|slice| slice.len()).sum();
        assert!(
            length <= MAX_BLOB_BYTES,
            "blob of {length} bytes exceeds MAX_BLOB_BYTES"
        );
        let blob_bytes = (BLOB_HEADER_BYTES + length) as u32;
        let location = self
            .reserve_batch(blob_bytes)
            .push_blob(slices, length as u32);
        self.appended = location.end();
        self.backlog_bytes += u64::from(blob_bytes);
        location
    }

    /// Requests a sync of everything appended, and returns the position that will confirm it.
    /// While a write is in flight, appends accumulate and are written when it completes.
    pub fn commit(&mut self) -> Position {
        self.is_commit_deferred = self.unsynced_segments.len() > self.pending_batches.len();
        if !self.is_commit_deferred {
            for batch in self.pending_batches.drain(..) {
                // A disconnected executor has already reported its failure.
                let _ = self.batch_sender.send(batch);
            }
        }
        self.appended
    }

    /// Deletes the segments numbered below `segment`. Segments that are active or hold unsynced
    /// data are kept. The deletion does not wait for later appends, so a blob that replaces one
    /// in these segments must be synced first.
    pub fn delete_segments_before(&mut self, segment: u32) {
        let limit = self
            .unsynced_segments
            .front()
            .copied()
            .unwrap_or(self.active_segment);
        let segment = segment.min(limit);
        if self.oldest_segment() < segment {
            self.live_segments = self.live_segments.split_off(&segment);
            let _ = self.deletion_sender.send(segment);
        }
    }

    /// Starts `reads`, whose results come in one [`Event::Read`] with `id`.
    pub fn submit_reads(&mut self, id: u64, reads: Vec<ScatteredRead>) {
        let _ = self.read_sender.send(ReadJob { id, reads });
    }

    /// Runs `read` on the calling thread.
    pub fn read_blocking(&self, read: &ScatteredRead) -> io::Result<Bytes> {
        execute_reads(std::slice::from_ref(read), &*self.device).remove(0)
    }

    /// Directs later appends to a new segment, unless the active one is empty.
    pub fn seal_segment(&mut self) {
        if self.live_segments.contains(&self.active_segment) {
            self.active_segment += 1;
        }
    }

    /// Returns the next completion. Call it until it returns `None` after each wake-up.
    pub fn poll_event(&mut self) -> Option<Event> {
        loop {
            match self.completions.try_recv().ok()? {
                Completion::Written(batch) => {
                    self.handle_written(batch);
                    return Some(Event::Synced(self.synced));
                }
                Completion::Read(id, results) => return Some(Event::Read(id, results)),
                Completion::DiskFull => self.is_disk_full = true,
                Completion::Failed(error) => return Some(Event::Failed(error)),
            }
        }
    }

    /// The position of the latest [`Event::Synced`].
    pub fn synced_position(&self) -> Position {
        self.synced
    }

    /// Identifies the blobs that are synced and not deleted.
    pub fn build_sync_mark(&self) -> SyncMark {
        SyncMark {
            oldest_segment: self.oldest_segment(),
            last_segment: self.synced.segment,
            end: SegmentEnd {
                salt: self.synced_salt,
                offset: self.synced.offset,
            },
        }
    }

    /// Whether the scan at start visited every blob of `mark`, which is of the previous process.
    pub fn has_replayed(&self, mark: &SyncMark) -> bool {
        self.scanned.includes_mark(mark)
    }

    /// The position after the last appended blob.
    pub fn appended_position(&self) -> Position {
        self.appended
    }

    /// The segment that receives appends.
    pub fn active_segment(&self) -> u32 {
        self.active_segment
    }

    /// The lowest-numbered segment that is not deleted.
    pub fn oldest_segment(&self) -> u32 {
        self.live_segments
            .first()
            .copied()
            .unwrap_or(self.active_segment)
    }

    /// Whether under 512 MiB of the file system is free. Appends are still accepted.
    pub fn is_space_low(&self) -> bool {
        let capacity_bytes = self.capacity_bytes.load(Ordering::Relaxed);
        capacity_bytes < self.usage().used_bytes + LOW_SPACE_BYTES
    }

    /// Current disk and memory use.
    pub fn usage(&self) -> Usage {
        let capacity_bytes = self.capacity_bytes.load(Ordering::Relaxed);
        let reserved_bytes = (capacity_bytes / 8).clamp(MIN_RESERVED_BYTES, MAX_RESERVED_BYTES);
        // The rest of the active segment is already allocated.
        let is_active = self.appended.segment == self.active_segment && self.appended.offset > 0;
        let unwritten_bytes = u32::from(is_active)
            * self
                .limits
                .segment_bytes
                .saturating_sub(self.appended.offset);
        let usable_bytes = (capacity_bytes.saturating_sub(reserved_bytes))
            .max(self.limits.segment_bytes.into())
            .saturating_add(unwritten_bytes.into());
        Usage {
            used_bytes: self.live_segments.len() as u64 * u64::from(self.limits.segment_bytes),
            quota_bytes: self.limits.quota_bytes.min(usable_bytes),
            backlog_bytes: self.backlog_bytes,
            max_backlog_bytes: self.limits.max_backlog_bytes,
            is_disk_full: self.is_disk_full,
        }
    }

    /// Returns a batch with capacity for `blob_bytes`, starting a batch or a segment if needed.
    /// A blob that exceeds `segment_bytes` gets a larger segment of its own.
    fn reserve_batch(&mut self, blob_bytes: u32) -> &mut Batch {
        let Limits {
            block_bytes,
            segment_bytes,
            ..
        } = self.limits;
        let has_capacity = self.pending_batches.last().is_some_and(|batch| {
            let limit = segment_bytes.min(batch.start.offset + MAX_BATCH_BYTES);
            batch.start.segment == self.active_segment && batch.end.offset + blob_bytes <= limit
        });
        if !has_capacity {
            let batch_bytes =
                (BATCH_HEADER_BYTES as u32 + blob_bytes).next_multiple_of(block_bytes);
            let mut offset = self.appended.offset.next_multiple_of(block_bytes);
            if offset + batch_bytes > segment_bytes {
                self.seal_segment();
            }
            if self.live_segments.insert(self.active_segment) {
                offset = 0;
            }
            let pooled_capacity = MAX_BATCH_BYTES.min(segment_bytes);
            let buffer = self
                .buffer_pool
                .pop_if(|_| batch_bytes <= pooled_capacity)
                .unwrap_or_else(|| {
                    AlignedBuffer::with_capacity(pooled_capacity.max(batch_bytes) as usize)
                });
            let start = Position {
                segment: self.active_segment,
                offset,
            };
            self.unsynced_segments.push_back(start.segment);
            self.pending_batches
                .push(Batch::new(start, self.appended, buffer));
        }
        self.pending_batches
            .last_mut()
            .expect("a batch existed or was pushed")
    }

    fn handle_written(&mut self, batch: Batch) {
        (self.synced, self.synced_salt) = (batch.end, batch.salt);
        self.unsynced_segments.pop_front();
        self.backlog_bytes -= batch.blob_bytes() as u64;
        self.is_disk_full = false;
        if batch.buffer.is_reusable {
            self.buffer_pool.push(batch.buffer);
        }
        self.written_batch_count += 1;
        if (self.written_batch_count).is_multiple_of(RELEASE_INTERVAL_BATCHES) {
            (self.buffer_pool.iter_mut()).for_each(AlignedBuffer::release_unused_pages);
        }
        if self.is_commit_deferred {
            self.commit();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn appends_use_all_of_a_small_file_system_but_the_reserve() {
        let disk = MemoryDisk::new(32 << 20, u64::MAX);
        let (mut journal, _) = Journal::open_in_memory(&disk, |_, _| {}).unwrap();
        journal.capacity_bytes.store(120 << 20, Ordering::Relaxed);
        let (blob, mut appended_mib) = (vec![0; 1 << 20], 0);
        while !journal.usage().is_over_limit() {
            journal.append(&[&blob]);
            appended_mib += 1;
        }
        assert_eq!(appended_mib, 55);
    }
}
