//! Keeps the archive's backlog on disk instead of in memory.
//!
//! Frames that wait for the archive are *evicted*: only their extents in the entry journal stay in
//! memory. Bytes that the journal does not hold in that form, such as a truncated block and a closed
//! call's records, are first *spilled* to it. Whatever needs evicted data loads it and tries again.

use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use kiln_protocol::{CallId, ConnectionId, Timestamp};
use rustc_hash::FxHashMap;

use super::call_map::CallMap;
use super::calls::Call;
use super::disk::Disk;
use crate::extent::{AddressMap, Backing, Extents};
use crate::stored_log::EvictedItem;
use crate::wire::{Fetch, Read};

/// With a working archive, a closed call is dropped well within this time.
const CLOSED_CALL_RESIDENCE: Duration = Duration::from_secs(3);
/// Further requests for evicted data are dropped, and their senders repeat them.
const MAX_WAITING_REQUESTS: usize = 64;

/// A request that waits for evicted data.
#[derive(PartialEq)]
pub(super) enum WaitingRequest {
    Read(ConnectionId, Read),
    Fetch(ConnectionId, Fetch),
}

/// What to load of one call.
pub(super) struct Selection {
    pub call_id: CallId,
    pub frames: Range<u32>,
    pub has_records: bool,
}

struct Load {
    items: Vec<(CallId, EvictedItem)>,
    /// `None` if the data is for the archive.
    request: Option<WaitingRequest>,
}

/// The reads of evicted data that are in flight.
#[derive(Default)]
pub(super) struct Loader {
    loads: FxHashMap<u64, Load>,
    next_id: u64,
}

impl Loader {
    pub fn is_loading_for_archive(&self) -> bool {
        self.loads.values().any(|load| load.request.is_none())
    }

    /// Returns the calls that requests wait for. Evicting more of them would defeat the load.
    pub fn list_requested_calls(&self) -> Vec<CallId> {
        let loads = self.loads.values().filter(|load| load.request.is_some());
        loads.map(|load| load.items[0].0).collect()
    }

    /// Starts to load what is evicted of `selections`, and returns whether anything is.
    pub fn load(
        &mut self,
        selections: &[Selection],
        request: Option<WaitingRequest>,
        calls: &CallMap,
        disk: &mut Disk,
    ) -> bool {
        let mut evicted = (selections.iter())
            .filter_map(|selection| Some((selection, &calls.get(&selection.call_id)?.log)))
            .flat_map(|(selection, log)| {
                let items = log.iter_evicted(selection.frames.clone(), selection.has_records);
                items.map(|(item, extents)| ((selection.call_id, item), extents))
            })
            .peekable();
        if evicted.peek().is_none() {
            return false;
        }
        let is_repeated = self.loads.values().any(|load| load.request == request);
        if !is_repeated && (request.is_none() || self.loads.len() < MAX_WAITING_REQUESTS) {
            let (items, reads) = evicted
                .map(|(item, extents)| (item, disk.addresses.build_read(extents, item.1.checksum)))
                .unzip();
            self.next_id += 1;
            disk.journals.entries.submit_reads(self.next_id, reads);
            self.loads.insert(self.next_id, Load { items, request });
        }
        true
    }

    /// Restores the data of a completed read, and returns the request that waited for it.
    ///
    /// # Errors
    /// Data that is still needed is unreadable. A restart recovers it from the peers.
    pub fn finish_load(
        &mut self,
        id: u64,
        results: Vec<io::Result<Bytes>>,
        calls: &mut CallMap,
    ) -> io::Result<Option<WaitingRequest>> {
        let load = self.loads.remove(&id).expect("each read completes once");
        for ((call_id, item), result) in load.items.into_iter().zip(results) {
            if let Some(call) = calls.get_mut(&call_id) {
                call.log.restore(item, result)?;
            }
        }
        Ok(load.request)
    }
}

/// The segments that one call keeps in use.
struct CallSegments<'a> {
    disk: &'a mut Disk,
    first_segment: u32,
}

impl Backing for CallSegments<'_> {
    fn secure(&mut self, extents: &mut Option<Extents>, bytes: &[u8]) -> bool {
        match extents
            .as_ref()
            .and_then(|extents| self.disk.addresses.locate_bounds(extents))
        {
            Some([first, last]) if first.segment >= self.first_segment => {
                last.end() <= self.disk.journals.entries.synced_position()
            }
            _ => {
                *extents = self.disk.spill(bytes);
                false
            }
        }
    }
}

impl Call {
    /// Returns the oldest segment of the entry journal that the call needs.
    pub fn find_first_entry_segment(&self, addresses: &AddressMap) -> u32 {
        // An evicted block is read whole, even if its first frames are archived.
        (self
            .log
            .iter_evicted(0..self.log.archived_frame_count(), false))
        .filter_map(|(_, extents)| Some(addresses.locate_bounds(extents)?[0].segment))
        .fold(self.checkpoints.first_entry_segment, u32::min)
    }

    /// Evicts what has waited for the archive for too long.
    pub fn evict_backlog(&mut self, max_resident_count: u32, disk: &mut Disk, now: Timestamp) {
        let first_segment = self.checkpoints.first_entry_segment;
        let mut backing = CallSegments {
            disk,
            first_segment,
        };
        if self.log.is_close_committed()
            && now >= self.activity.requested_at + CLOSED_CALL_RESIDENCE
            && self.summarized_record_count >= self.log.records.len()
        {
            // The call gets no further checkpoint, and its extents are about to leave memory.
            self.checkpoints
                .freeze(self.find_first_entry_segment(&backing.disk.addresses));
            self.log.evict_closed_call(&mut backing);
        } else {
            self.log.evict_frames(max_resident_count, &mut backing);
        }
    }
}
