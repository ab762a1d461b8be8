//! A deterministic in-memory disk with fault injection, for simulations and tests.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::format::Batch;
use crate::journal::{Completion, Queues, ReadJob};
use crate::journal_pair::CHECKPOINT_SEGMENT_DIVISOR;
use crate::scan::scan_device;
use crate::segments::Device;
use crate::settings::Limits;
use crate::{Journal, JournalKind, JournalPair, Location, OpenError, ScanReport};

/// The unit of a torn write. Small, so that the short batches of a simulation can tear.
const BLOCK_BYTES: u32 = 64;

/// While the first partition has writes, the second one completes one in this many.
const SECOND_PARTITION_PERIOD: u32 = 4;

/// A simulated disk with a partition for each journal of a [`JournalPair`]. I/O completes only when
/// its owner steps it. Clones share the disk.
#[derive(Clone)]
pub struct MemoryDisk {
    partitions: Arc<[Partition; 2]>,
    step_count: Arc<AtomicU32>,
}

struct Partition {
    limits: Limits,
    device: Arc<MemoryDevice>,
    executor: Mutex<Option<Executor>>,
}

/// The durable content of a [`MemoryDisk`]. The default is an empty disk.
#[derive(Clone, Default)]
pub struct DiskSnapshot([Content; 2]);

/// The bytes and the salt of each segment.
#[derive(Clone, Default)]
struct Content(BTreeMap<u32, Vec<u8>>, BTreeMap<u32, u32>);

impl Journal {
    /// Opens the journal on `disk`, and calls `visit` for every valid blob in append order.
    /// The pending I/O of a journal opened earlier on the same disk is dropped.
    pub fn open_in_memory(
        disk: &MemoryDisk,
        visit: impl FnMut(Location, &[u8]),
    ) -> Result<(Self, ScanReport), OpenError> {
        disk.partitions[0].open_journal(visit)
    }
}

impl JournalPair {
    /// Like [`Self::open`], on a simulated disk.
    pub fn open_in_memory(
        disk: &MemoryDisk,
        visit: impl FnMut(JournalKind, Location, &[u8]),
    ) -> Result<Self, OpenError> {
        Self::open_with(visit, |kind, visit| {
            Ok(disk.partitions[kind as usize].open_journal(visit)?.0)
        })
    }
}

impl Default for MemoryDisk {
    fn default() -> Self {
        Self::new(1 << 20, 1 << 30)
    }
}

impl MemoryDisk {
    /// Creates an empty disk. `segment_bytes` is rounded up to a multiple of 64.
    pub fn new(segment_bytes: u32, quota_bytes: u64) -> Self {
        let partitions = [1, CHECKPOINT_SEGMENT_DIVISOR].map(|divisor| Partition {
            limits: Limits {
                block_bytes: BLOCK_BYTES,
                segment_bytes: (segment_bytes / divisor).next_multiple_of(BLOCK_BYTES),
                quota_bytes,
                max_backlog_bytes: quota_bytes,
            },
            device: Arc::default(),
            executor: Mutex::default(),
        });
        Self {
            partitions: Arc::new(partitions),
            step_count: Arc::default(),
        }
    }

    /// Numbers later salts from `first_salt`. Disks that exchange snapshots need distinct salts, which
    /// real ones draw at random.
    pub fn set_first_salt(&self, first_salt: u32) {
        for partition in self.partitions.iter() {
            (partition.device.next_salt).store(first_salt, Ordering::Relaxed);
        }
    }

    /// Whether a committed batch, a deletion or a read awaits [`Self::complete_write`].
    pub fn has_pending_write(&self) -> bool {
        let mut executors = self.partitions.iter().filter_map(Partition::lock_executor);
        executors.any(|executor| {
            !executor.batches.is_empty()
                || executor.deletion.is_some()
                || !executor.reads.is_empty()
        })
    }

    /// Runs the pending deletions and reads, then writes and syncs the oldest committed batch. The second
    /// partition is slower. Returns `false` if no batch was written.
    pub fn complete_write(&self) -> bool {
        let [first, second] = &*self.partitions;
        let step_count = self.step_count.fetch_add(1, Ordering::Relaxed);
        let mut is_written = first.complete_write();
        if !is_written || step_count.is_multiple_of(SECOND_PARTITION_PERIOD) {
            is_written |= second.complete_write();
        }
        is_written
    }

    /// Simulates a power loss. Depending on `seed`, none, some or all blocks of each batch in
    /// flight reach the disk. All other unsynced data and pending deletions are dropped.
    pub fn crash(&self, seed: u64) {
        let mut random = StdRng::seed_from_u64(seed);
        for partition in self.partitions.iter() {
            partition.crash(&mut random);
        }
    }

    /// Inverts one non-zero byte of durable data, chosen by `seed`. Returns `false` if there is none.
    pub fn corrupt(&self, seed: u64) -> bool {
        let mut contents =
            (self.partitions.each_ref()).map(|partition| partition.device.content.lock());
        let segments = contents
            .iter_mut()
            .flat_map(|content| content.0.values_mut());
        let bytes = segments.flatten().filter(|byte| **byte != 0);
        bytes
            .choose(&mut StdRng::seed_from_u64(seed))
            .map(|byte| *byte = !*byte)
            .is_some()
    }

    /// While `is_full` is set, creating a segment fails as it does on a full file system.
    pub fn set_full(&self, is_full: bool) {
        for partition in self.partitions.iter() {
            *partition.device.is_full.lock() = is_full;
        }
    }

    /// Copies the durable content.
    pub fn snapshot(&self) -> DiskSnapshot {
        let partitions = self.partitions.each_ref();
        DiskSnapshot(partitions.map(|partition| partition.device.content.lock().clone()))
    }

    /// Drops all pending I/O and rolls the disk back to `snapshot`.
    pub fn restore(&self, snapshot: &DiskSnapshot) {
        for (partition, content) in self.partitions.iter().zip(&snapshot.0) {
            *partition.executor.lock() = None;
            partition.device.content.lock().clone_from(content);
        }
    }

    /// Drops all pending I/O and all content.
    pub fn wipe(&self) {
        self.restore(&DiskSnapshot::default());
    }
}

impl Partition {
    fn open_journal(
        &self,
        visit: impl FnMut(Location, &[u8]),
    ) -> Result<(Journal, ScanReport), OpenError> {
        let (segments, report) = scan_device(self.device.clone(), BLOCK_BYTES, visit)?;
        let (journal, queues) = Journal::new(self.limits, segments, report.end);
        *self.executor.lock() = Some(Executor {
            queues,
            batches: VecDeque::new(),
            deletion: None,
            reads: Vec::new(),
        });
        Ok((journal, report))
    }

    fn complete_write(&self) -> bool {
        let Some(mut executor) = self.lock_executor() else {
            return false;
        };
        if let Some(end) = executor.deletion.take() {
            executor
                .queues
                .segments
                .delete_before(end)
                .expect("deletion in memory cannot fail");
        }
        for job in std::mem::take(&mut executor.reads) {
            let _ = executor.queues.completions.send(job.execute(&*self.device));
        }
        let Some(mut batch) = executor.batches.pop_front() else {
            return false;
        };
        let is_written = executor.queues.segments.write_batch(&mut batch).is_ok();
        let completion = if is_written {
            Completion::Written(batch)
        } else {
            executor.batches.push_front(batch);
            Completion::DiskFull
        };
        let _ = executor.queues.completions.send(completion);
        is_written
    }

    fn crash(&self, random: &mut StdRng) {
        if let Some(mut executor) = self.lock_executor()
            && let Some(mut batch) = executor.batches.pop_front()
            && executor.queues.segments.write_batch(&mut batch).is_ok()
            && let Some(content) = self.device.content.lock().0.get_mut(&batch.start.segment)
        {
            let loss_probability = [0.0, 0.3, 1.0][random.random_range(0..3)];
            for block in content[batch.start.offset as usize..].chunks_mut(BLOCK_BYTES as usize) {
                if random.random_bool(loss_probability) {
                    block.fill(0);
                }
            }
        }
        *self.executor.lock() = None;
    }

    /// Locks the open journal's executor, after receiving its new requests.
    fn lock_executor(&self) -> Option<MappedMutexGuard<'_, Executor>> {
        let mut guard = MutexGuard::try_map(self.executor.lock(), Option::as_mut).ok()?;
        let executor = &mut *guard;
        executor.batches.extend(executor.queues.batches.try_iter());
        executor.reads.extend(executor.queues.reads.try_iter());
        executor.deletion = executor
            .queues
            .deletions
            .try_iter()
            .last()
            .or(executor.deletion);
        Some(guard)
    }
}

struct Executor {
    queues: Queues,
    batches: VecDeque<Batch>,
    deletion: Option<u32>,
    reads: Vec<ReadJob>,
}

#[derive(Default)]
struct MemoryDevice {
    content: Mutex<Content>,
    is_full: Mutex<bool>,
    /// A rollback does not lower it.
    next_salt: AtomicU32,
}

impl Device for MemoryDevice {
    fn list_segments(&self) -> Vec<(u32, u32)> {
        self.content.lock().1.clone().into_iter().collect()
    }

    fn create_segment(&self, segment: u32) -> io::Result<u32> {
        if *self.is_full.lock() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let salt = self.next_salt.fetch_add(1, Ordering::Relaxed);
        let mut content = self.content.lock();
        content.0.insert(segment, Vec::new());
        content.1.insert(segment, salt);
        Ok(salt)
    }

    fn write_synced(&self, segment: u32, offset: u32, bytes: &[u8]) -> io::Result<()> {
        let mut disk = self.content.lock();
        let content = disk.0.get_mut(&segment).ok_or(io::ErrorKind::NotFound)?;
        assert_eq!(
            content.len(),
            offset as usize,
            "writes to a segment must be contiguous"
        );
        content.extend_from_slice(bytes);
        Ok(())
    }

    fn read_segment(&self, segment: u32) -> io::Result<Bytes> {
        let disk = self.content.lock();
        Ok(Bytes::copy_from_slice(
            disk.0.get(&segment).ok_or(io::ErrorKind::NotFound)?,
        ))
    }

    fn read_location(&self, location: Location, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        let disk = self.content.lock();
        let content = disk
            .0
            .get(&location.segment)
            .ok_or(io::ErrorKind::NotFound)?;
        let range = location.offset as usize..location.end().offset as usize;
        visit(content.get(range).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn delete_segment(&self, segment: u32) -> io::Result<()> {
        let mut content = self.content.lock();
        content.0.remove(&segment);
        content.1.remove(&segment);
        Ok(())
    }
}
