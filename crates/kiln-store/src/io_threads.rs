//! The threads of a file-backed journal: one writes and syncs, one deletes, one reads.

use std::fs::{self, TryLockError};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crate::aligned_buffer::{AlignedBuffer, RELEASE_INTERVAL_BATCHES};
use crate::file_device::FileDevice;
use crate::format::Batch;
use crate::journal::{Completion, MAX_BATCH_BYTES, Queues, ReadJob};
use crate::scan::scan_device;
use crate::segments::Segments;
use crate::{Journal, Location, OpenError, ScanReport, Settings};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl Journal {
    /// Opens or creates the journal in `settings.directory`, and calls `visit` for every valid
    /// blob in append order. The I/O threads call `wake` when [`Self::poll_event`] has a result.
    pub fn open(
        settings: &Settings,
        wake: impl Fn() + Send + Sync + 'static,
        visit: impl FnMut(Location, &[u8]),
    ) -> Result<(Self, ScanReport), OpenError> {
        let limits = settings.build_limits()?;
        let wrap_error = |error| OpenError::Io {
            directory: settings.directory.clone(),
            error,
        };
        let device = Arc::new(FileDevice::open(settings).map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::Locked(settings.directory.clone()),
            TryLockError::Error(error) => wrap_error(error),
        })?);
        let (segments, report) = scan_device(device.clone(), limits.block_bytes, visit)?;
        let (
            mut journal,
            Queues {
                segments,
                batches,
                deletions,
                reads,
                completions,
            },
        ) = Self::new(limits, segments, report.end);

        let capacity_bytes = Arc::new(AtomicU64::new(
            device.measure_capacity().map_err(wrap_error)?,
        ));
        journal.capacity_bytes = capacity_bytes.clone();
        let write_executor = Executor {
            segments,
            completions,
            wake: Arc::new(wake),
        };
        let delete_executor = write_executor.clone();
        let (read_executor, read_device) = (write_executor.clone(), device.clone());
        let read_thread = thread::Builder::new()
            .name("journal-read".to_owned())
            .spawn(move || read_executor.run_reads(reads, &read_device))
            .map_err(wrap_error)?;
        let delay_file = settings.sync_delay_file.clone();
        let write_thread = thread::Builder::new()
            .name("journal-write".to_owned())
            .spawn(move || write_executor.write_batches(batches, delay_file.as_deref()))
            .map_err(wrap_error)?;
        let delete_thread = thread::Builder::new()
            .name("journal-delete".to_owned())
            .spawn(move || delete_executor.delete_segments(deletions, &device, &capacity_bytes))
            .map_err(wrap_error)?;
        journal.executor_guard = Some(Box::new(JoinGuard(vec![
            write_thread,
            delete_thread,
            read_thread,
        ])));
        Ok((journal, report))
    }
}

/// Joins the threads, so that dropping the journal releases the directory's lock.
struct JoinGuard(Vec<JoinHandle<()>>);

impl Drop for JoinGuard {
    fn drop(&mut self) {
        for thread in self.0.drain(..) {
            let _ = thread.join();
        }
    }
}

#[derive(Clone)]
struct Executor {
    segments: Arc<Segments>,
    completions: Sender<Completion>,
    wake: Arc<dyn Fn() + Send + Sync>,
}

impl Executor {
    fn write_batches(&self, batches: Receiver<Batch>, delay_file: Option<&Path>) {
        let mut staging = AlignedBuffer::with_huge_pages(MAX_BATCH_BYTES as usize);
        for (mut batch, batch_count) in batches.into_iter().zip(1u64..) {
            // A backlog is in ordinary pages. Copying it to huge pages drains it faster.
            let is_staged =
                !batch.buffer.is_reusable && batch.buffer.len() <= MAX_BATCH_BYTES as usize;
            if is_staged {
                staging.resize(0);
                staging.extend_from_slice(&batch.buffer);
                std::mem::swap(&mut staging, &mut batch.buffer);
            }
            if let Some(delay) =
                delay_file.and_then(|path| read_sync_delay(path, batch.buffer.len()))
            {
                thread::sleep(delay);
            }
            while let Err(error) = self.segments.write_batch(&mut batch) {
                if !matches!(
                    error.kind(),
                    io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
                ) {
                    self.send_completion(Completion::Failed(error));
                    return;
                }
                if !self.send_completion(Completion::DiskFull) {
                    return;
                }
                thread::sleep(DISK_FULL_RETRY_INTERVAL);
            }
            if is_staged {
                std::mem::swap(&mut staging, &mut batch.buffer);
            }
            self.send_completion(Completion::Written(batch));
            if batch_count.is_multiple_of(RELEASE_INTERVAL_BATCHES) {
                staging.release_unused_pages();
            }
        }
    }

    fn run_reads(&self, jobs: Receiver<ReadJob>, device: &FileDevice) {
        for job in jobs {
            if !self.send_completion(job.execute(device)) {
                return;
            }
        }
    }

    fn delete_segments(
        &self,
        deletions: Receiver<u32>,
        device: &FileDevice,
        capacity_bytes: &AtomicU64,
    ) {
        loop {
            match deletions
                .recv_timeout(MAINTENANCE_INTERVAL)
                .map(|end| self.segments.delete_before(end))
            {
                Ok(Err(error)) => _ = self.send_completion(Completion::Failed(error)),
                Ok(Ok(())) | Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            device.remove_expired_spares();
            match device.measure_capacity() {
                Ok(bytes) => capacity_bytes.store(bytes, Ordering::Relaxed),
                Err(error) => tracing::warn!(%error, "cannot measure free disk space"),
            }
        }
    }

    /// Returns `false` if the journal was dropped.
    fn send_completion(&self, completion: Completion) -> bool {
        let is_connected = self.completions.send(completion).is_ok();
        (self.wake)();
        is_connected
    }
}

fn read_sync_delay(path: &Path, byte_count: usize) -> Option<Duration> {
    let text = fs::read_to_string(path).ok()?;
    let mut numbers = text.split_whitespace().map(str::parse::<f64>);
    let milliseconds = numbers.next()?.ok()?;
    let bytes_per_s = numbers.next().map_or(Some(f64::INFINITY), Result::ok)?;
    Duration::try_from_secs_f64(milliseconds / 1000.0 + byte_count as f64 / bytes_per_s).ok()
}
