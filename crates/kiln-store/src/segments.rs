//! The table of live segments, on top of a blocking [`Device`].

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::Location;
use crate::format::Batch;
use crate::sync_mark::ScannedContent;

/// Blocking access to numbered segments: files, or memory in a simulation.
pub(crate) trait Device: Send + Sync {
    /// Returns the number and salt of every segment, in ascending order.
    fn list_segments(&self) -> Vec<(u32, u32)>;
    /// Durably creates `segment` and returns its salt.
    fn create_segment(&self, segment: u32) -> io::Result<u32>;
    /// Writes `bytes` at `offset` and syncs them.
    fn write_synced(&self, segment: u32, offset: u32, bytes: &[u8]) -> io::Result<()>;
    /// Reads all of `segment`.
    fn read_segment(&self, segment: u32) -> io::Result<Bytes>;
    /// Calls `visit` with the bytes at `location`, of which there are at most 1 MiB.
    fn read_location(&self, location: Location, visit: &mut dyn FnMut(&[u8])) -> io::Result<()>;
    /// Deletes `segment`, durably by the end of the next `create_segment`.
    fn delete_segment(&self, segment: u32) -> io::Result<()>;
}

/// State shared by writes and deletions. The lock is never held during I/O.
pub(crate) struct Segments {
    pub device: Arc<dyn Device>,
    pub block_bytes: u32,
    /// The salt of each live segment.
    pub salts: Mutex<BTreeMap<u32, u32>>,
    pub scanned: ScannedContent,
}

impl Segments {
    /// Writes and syncs `batch`, creating its segment if needed. Safe to retry.
    pub fn write_batch(&self, batch: &mut Batch) -> io::Result<()> {
        let segment = batch.start.segment;
        let salt = self.salts.lock().get(&segment).copied();
        let salt = salt.map_or_else(|| self.device.create_segment(segment), Ok)?;
        self.salts.lock().insert(segment, salt);
        batch.encode(salt, self.block_bytes);
        self.device
            .write_synced(segment, batch.start.offset, &batch.buffer)
    }

    /// Deletes in ascending order, so a crash leaves no gap between segments.
    pub fn delete_before(&self, end: u32) -> io::Result<()> {
        let segments: Vec<_> = self.salts.lock().extract_if(..end, |_, _| true).collect();
        segments
            .into_iter()
            .try_for_each(|(segment, _)| self.device.delete_segment(segment))
    }
}
