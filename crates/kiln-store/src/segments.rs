//! The table of live segments, on top of a blocking [`Device`].

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::format::Batch;

/// Blocking access to numbered segments: files, or memory in a simulation.
pub(crate) trait Device: Send + Sync {
    /// Returns the number and salt of every segment, in ascending order.
    fn list_segments(&self) -> Vec<(u32, u32)>;
    /// Durably creates `segment` and returns its salt.
    fn create_segment(&self, segment: u32) -> io::Result<u32>;
    /// Writes `bytes` at `offset` and syncs them.
    fn write_synced(&self, segment: u32, offset: u32, bytes: &[u8]) -> io::Result<()>;
    /// Reads `range`. The result is shorter if the segment ends first.
    fn read_range(&self, segment: u32, range: Range<u32>) -> io::Result<Bytes>;
    /// Durably deletes `segment`.
    fn delete_segment(&self, segment: u32) -> io::Result<()>;
}

#[derive(Clone, Copy)]
pub(crate) struct SegmentInfo {
    pub salt: u32,
    /// Offset after the last synced blob.
    pub synced_bytes: u32,
}

/// State shared by the writer and the readers. The lock is never held during I/O.
pub(crate) struct Segments {
    pub device: Arc<dyn Device>,
    pub block_bytes: u32,
    pub table: Mutex<BTreeMap<u32, SegmentInfo>>,
}

impl Segments {
    pub fn get_info(&self, segment: u32) -> Option<SegmentInfo> {
        self.table.lock().get(&segment).copied()
    }

    /// Writes and syncs `batch`, creating its segment if needed. Safe to retry.
    pub fn write_batch(&self, batch: &mut Batch) -> io::Result<()> {
        let segment = batch.start.segment;
        let salt = match self.get_info(segment) {
            Some(info) => info.salt,
            None => {
                let salt = self.device.create_segment(segment)?;
                self.table.lock().insert(
                    segment,
                    SegmentInfo {
                        salt,
                        synced_bytes: 0,
                    },
                );
                salt
            }
        };
        batch.encode(salt, self.block_bytes);
        self.device
            .write_synced(segment, batch.start.offset, &batch.buffer)?;
        self.table.lock().insert(
            segment,
            SegmentInfo {
                salt,
                synced_bytes: batch.end.offset,
            },
        );
        Ok(())
    }

    /// Deletes in ascending order, so a crash leaves no gap between segments.
    pub fn delete_before(&self, end: u32) -> io::Result<()> {
        let segments: Vec<u32> = self
            .table
            .lock()
            .range(..end)
            .map(|(&segment, _)| segment)
            .collect();
        segments.into_iter().try_for_each(|segment| {
            self.table.lock().remove(&segment);
            self.device.delete_segment(segment)
        })
    }
}
