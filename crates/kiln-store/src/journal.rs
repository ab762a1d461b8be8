//! The non-blocking front end: location assignment, group commit and limits.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use bytes::Bytes;

use crate::aligned_buffer::AlignedBuffer;
use crate::format::{BATCH_HEADER_BYTES, BLOB_HEADER_BYTES, Batch};
use crate::reader::Task;
use crate::segments::Segments;
use crate::settings::Limits;
use crate::{AppendError, Location, Position, ReadError, Reader};

const MAX_BATCH_BYTES: u32 = 8 << 20;
const MAX_POOLED_BUFFERS: usize = 2;

/// A completed disk operation.
#[derive(Debug)]
pub enum Event {
    /// Every blob that ends at or before this position is durable.
    Synced(Position),
    /// The result of [`Journal::read`].
    Read {
        /// The request's token.
        token: u64,
        /// One payload for each requested location, in the same order.
        result: Result<Vec<Bytes>, ReadError>,
    },
    /// The result of [`Journal::read_segment`].
    SegmentRead {
        /// The request's token.
        token: u64,
        /// The segment's blobs, in append order.
        result: Result<Vec<(Location, Bytes)>, ReadError>,
    },
    /// A write, sync or deletion failed. A failed sync cannot be retried safely, so the journal
    /// accepts no more appends and the process should exit.
    Failed(io::Error),
}

/// Disk and memory use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    /// Total size of the live segments, preallocated space included.
    pub used_bytes: u64,
    /// The limit on `used_bytes`.
    pub quota_bytes: u64,
    /// Data that is appended but not yet synced.
    pub backlog_bytes: u64,
    /// The file system is full. Accepted blobs are kept and written once there is space.
    pub is_disk_full: bool,
}

pub(crate) enum Completion {
    Written(Batch),
    DiskFull,
    Event(Event),
}

/// The ends of the journal's queues that an I/O executor holds.
pub(crate) struct Queues {
    pub reader: Reader,
    pub batches: Receiver<Batch>,
    pub tasks: Receiver<Task>,
    pub completions: Sender<Completion>,
}

/// An append-only sequence of checksummed blobs.
///
/// Blobs become durable in append order, and a crash never leaves part of a blob.
pub struct Journal {
    limits: Limits,
    reader: Reader,
    batch_sender: Sender<Batch>,
    task_sender: Sender<Task>,
    completions: Receiver<Completion>,
    /// Batches not yet submitted. Appends go to the last one.
    pending_batches: Vec<Batch>,
    /// The start of each batch that is in flight or pending, in append order.
    unsynced_starts: VecDeque<Position>,
    is_commit_deferred: bool,
    /// Tasks in request order, each with the position that must be synced before it runs.
    deferred_tasks: Vec<(Position, Task)>,
    buffer_pool: Vec<AlignedBuffer>,
    live_segments: BTreeSet<u32>,
    active_segment: u32,
    appended: Position,
    synced: Position,
    backlog_bytes: u64,
    is_disk_full: bool,
    has_failed: bool,
    /// Declared last: its destructor joins threads that end when the senders above are dropped.
    pub(crate) executor_guard: Option<Box<dyn Send>>,
}

impl Journal {
    /// Continues after `end` in a new segment, so that a torn batch is never overwritten.
    pub(crate) fn new(limits: Limits, segments: Segments, end: Position) -> (Self, Queues) {
        let live_segments: BTreeSet<u32> = segments.table.lock().keys().copied().collect();
        let reader = Reader {
            segments: Arc::new(segments),
        };
        let (batch_sender, batches) = channel();
        let (task_sender, tasks) = channel();
        let (completion_sender, completions) = channel();
        let journal = Self {
            limits,
            reader: reader.clone(),
            batch_sender,
            task_sender,
            completions,
            pending_batches: Vec::new(),
            unsynced_starts: VecDeque::new(),
            is_commit_deferred: false,
            deferred_tasks: Vec::new(),
            buffer_pool: Vec::new(),
            active_segment: live_segments.last().map_or(0, |last| last + 1),
            live_segments,
            appended: end,
            synced: end,
            backlog_bytes: 0,
            is_disk_full: false,
            has_failed: false,
            executor_guard: None,
        };
        (
            journal,
            Queues {
                reader,
                batches,
                tasks,
                completions: completion_sender,
            },
        )
    }

    /// Appends the concatenation of `slices` as one blob. It is written after [`Self::commit`].
    pub fn append(&mut self, slices: &[&[u8]]) -> Result<Location, AppendError> {
        let length: usize = slices.iter().map(|slice| slice.len()).sum();
        if self.has_failed {
            return Err(AppendError::Failed);
        } else if length > self.max_blob_bytes() {
            return Err(AppendError::TooLarge);
        } else if self.is_disk_full {
            return Err(AppendError::Full);
        } else if self.backlog_bytes >= self.limits.max_backlog_bytes {
            return Err(AppendError::Backlog);
        }
        let blob_bytes = (BLOB_HEADER_BYTES + length) as u32;
        let location = self
            .reserve_batch(blob_bytes)?
            .push_blob(slices, length as u32);
        self.appended = location.end();
        self.backlog_bytes += u64::from(blob_bytes);
        Ok(location)
    }

    /// Requests a sync of everything appended, and returns the position that will confirm it.
    /// While a write is in flight, appends accumulate and are written when it completes.
    pub fn commit(&mut self) -> Position {
        self.is_commit_deferred = self.unsynced_starts.len() > self.pending_batches.len();
        if !self.is_commit_deferred {
            for batch in self.pending_batches.drain(..) {
                // A disconnected executor has already reported its failure.
                let _ = self.batch_sender.send(batch);
            }
        }
        self.appended
    }

    /// Requests the payloads at `locations`; the reply is an [`Event::Read`] with `token`.
    /// Unsynced blobs are read after their sync. The caller bounds the outstanding reads.
    pub fn read(&mut self, token: u64, locations: Vec<Location>) {
        let end = locations
            .iter()
            .map(Location::end)
            .max()
            .unwrap_or_default();
        self.submit_task(end, Task::Read { token, locations });
    }

    /// Requests all blobs of `segment`; the reply is an [`Event::SegmentRead`] with `token`.
    pub fn read_segment(&mut self, token: u64, segment: u32) {
        self.submit_task(
            Position {
                segment,
                offset: u32::MAX,
            },
            Task::ReadSegment { token, segment },
        );
    }

    /// Deletes the segments numbered below `segment`, after the reads of them that were already
    /// requested. The active segment is never deleted. The deletion does not wait for later
    /// appends, so a blob that replaces one in these segments must be synced first.
    pub fn delete_segments_before(&mut self, segment: u32) {
        let segment = segment.min(self.active_segment);
        if self.oldest_segment() < segment {
            self.live_segments = self.live_segments.split_off(&segment);
            self.submit_task(
                Position { segment, offset: 0 },
                Task::DeleteBefore { segment },
            );
        }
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
                Completion::DiskFull => self.is_disk_full = true,
                Completion::Event(event) => {
                    self.has_failed |= matches!(event, Event::Failed(_));
                    return Some(event);
                }
            }
        }
    }

    /// The position of the latest [`Event::Synced`].
    pub fn synced_position(&self) -> Position {
        self.synced
    }

    /// The position after the last appended blob.
    pub fn appended_position(&self) -> Position {
        self.appended
    }

    /// The segment that receives appends. Lower-numbered segments are immutable.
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

    /// The length of the largest blob that [`Self::append`] accepts.
    pub fn max_blob_bytes(&self) -> usize {
        self.max_batch_bytes() as usize - BATCH_HEADER_BYTES - BLOB_HEADER_BYTES
    }

    /// A handle for blocking reads of synced blobs on other threads.
    pub fn reader(&self) -> Reader {
        self.reader.clone()
    }

    /// Current disk and memory use.
    pub fn usage(&self) -> Usage {
        Usage {
            used_bytes: self.live_segments.len() as u64 * u64::from(self.limits.segment_bytes),
            quota_bytes: self.limits.quota_bytes,
            backlog_bytes: self.backlog_bytes,
            is_disk_full: self.is_disk_full,
        }
    }

    fn max_batch_bytes(&self) -> u32 {
        MAX_BATCH_BYTES.min(self.limits.segment_bytes)
    }

    /// Returns a batch with capacity for `blob_bytes`, starting a batch or a segment if needed.
    fn reserve_batch(&mut self, blob_bytes: u32) -> Result<&mut Batch, AppendError> {
        let Limits {
            block_bytes,
            segment_bytes,
            quota_bytes,
            ..
        } = self.limits;
        let has_capacity = self.pending_batches.last().is_some_and(|batch| {
            let limit = segment_bytes.min(batch.start.offset + MAX_BATCH_BYTES);
            batch.start.segment == self.active_segment && batch.end.offset + blob_bytes <= limit
        });
        if !has_capacity {
            let mut offset = self.appended.offset.next_multiple_of(block_bytes);
            if offset + BATCH_HEADER_BYTES as u32 + blob_bytes > segment_bytes {
                self.seal_segment();
            }
            if !self.live_segments.contains(&self.active_segment) {
                if self.usage().used_bytes + u64::from(segment_bytes) > quota_bytes {
                    return Err(AppendError::Full);
                }
                self.live_segments.insert(self.active_segment);
                offset = 0;
            }
            let capacity = self.max_batch_bytes() as usize;
            let buffer = self
                .buffer_pool
                .pop()
                .unwrap_or_else(|| AlignedBuffer::with_capacity(capacity));
            let start = Position {
                segment: self.active_segment,
                offset,
            };
            self.unsynced_starts.push_back(start);
            self.pending_batches
                .push(Batch::new(start, self.appended, buffer));
        }
        Ok(self
            .pending_batches
            .last_mut()
            .expect("a batch existed or was pushed"))
    }

    fn handle_written(&mut self, batch: Batch) {
        self.synced = batch.end;
        self.unsynced_starts.pop_front();
        self.backlog_bytes -= batch.blob_bytes() as u64;
        self.is_disk_full = false;
        if self.buffer_pool.len() < MAX_POOLED_BUFFERS {
            self.buffer_pool.push(batch.buffer);
        }
        if self.is_commit_deferred {
            self.commit();
        }
        for (end, task) in std::mem::take(&mut self.deferred_tasks) {
            self.submit_task(end, task);
        }
    }

    /// Runs `task` once the blobs before `end` are synced. A task on synced data never waits for
    /// a write, so a full disk cannot block the reads and deletions that free space.
    fn submit_task(&mut self, end: Position, task: Task) {
        if self
            .unsynced_starts
            .front()
            .is_some_and(|&start| start < end)
        {
            self.deferred_tasks.push((end.min(self.appended), task));
            self.commit();
        } else {
            let _ = self.task_sender.send(task);
        }
    }
}
