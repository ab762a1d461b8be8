//! Keeps the archive's backlog on disk instead of in memory.
//!
//! Frames that wait for the archive are *evicted*: only their extents in the entry journal stay in
//! memory. Bytes that the journal does not hold in that form, such as a truncated block and a closed
//! call's records, are first *spilled* to it. Whatever needs evicted data loads it and tries again.
//!
//! The runs of all calls are interleaved, so a backlog is loaded in the journal's order, one *span*
//! of addresses at a time. That reads the journal once, sequentially.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use kiln_protocol::{CallId, ConnectionId, Timestamp};
use rustc_hash::FxHashMap;

use super::call_map::CallMap;
use super::calls::Call;
use super::disk::Disk;
use super::drain_pace::DrainPace;
use crate::extent::{AddressMap, Backing, Extents};
use crate::stored_log::EvictedItem;
use crate::wire::{Fetch, Read};

/// With a working archive, a closed call is dropped well within this time.
const CLOSED_CALL_RESIDENCE: Duration = Duration::from_secs(3);
/// A call with a payout stays open after its caller has left, until the archive returns.
const IDLE_CALL_RESIDENCE: Duration = Duration::from_secs(15);
/// Further requests for evicted data are dropped, and their senders repeat them.
const MAX_WAITING_REQUESTS: usize = 64;
const MAX_QUEUED_FETCHES: usize = 4096;
/// A fetch can take thousands of disk reads. Takeovers and uploads wait for at most this many.
const MAX_FETCH_LOADS: usize = 2;
/// What a call appends in about 2 s. A span is the next power of two above that for all calls.
const SPAN_BYTES_PER_CALL: u64 = 24_000;
const MIN_SPAN_BYTES: u64 = 16 << 20;
const MAX_LOADED_FRAMES_PER_CALL: u32 = 3000;
/// The most calls whose records are loaded at once.
pub(super) const MAX_LOADED_CALLS: usize = 128;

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
    /// The fetches that wait for their turn: the peers', and then the readers'.
    queued_fetches: [VecDeque<(ConnectionId, Fetch)>; 2],
    next_id: u64,
    /// The end of the latest span of the current backlog.
    span_end_address: u64,
    next_span_at: Timestamp,
    pub pace: DrainPace,
}

impl Loader {
    /// Starts to load the oldest span of the backlog of `call_ids`, once the previous span is submitted.
    pub fn load_next_span(
        &mut self,
        call_ids: &[CallId],
        calls: &mut CallMap,
        disk: &mut Disk,
        now: Timestamp,
    ) {
        if self.loads.values().any(|load| load.request.is_none())
            || call_ids
                .iter()
                .filter_map(|call_id| calls.get(call_id))
                .any(Call::has_unsubmitted_load)
        {
            return;
        }
        if call_ids.is_empty() {
            self.span_end_address = 0;
            return;
        }
        let span_bytes = compute_span_bytes(calls);
        let first_addresses = call_ids.iter().filter_map(|call_id| {
            let log = &calls.get(call_id)?.log;
            Some(
                log.frames
                    .locate_evicted_blocks(log.archived_frame_count())
                    .next()?
                    .1,
            )
        });
        let end_address = (first_addresses.min().unwrap_or(0) + 1).next_multiple_of(span_bytes);
        // Calls that have missed a span catch up without delaying the next one.
        if end_address > self.span_end_address {
            if now < self.next_span_at {
                return;
            }
            let interval = self
                .pace
                .compute_span_interval(span_bytes, calls.count_open_calls());
            (self.span_end_address, self.next_span_at) = (end_address, now + interval);
        }
        let (mut selections, mut manifest_count) = (Vec::new(), 0);
        for &call_id in call_ids {
            let call = calls.get_mut(&call_id).expect("`call_ids` exist");
            let has_records = call.log.has_evicted_records()
                && call.log.archived_frame_count() >= call.log.frames.end()
                && !call.is_archiving
                && manifest_count < MAX_LOADED_CALLS;
            manifest_count += usize::from(has_records);
            let frames = call.select_frames_before(end_address, span_bytes);
            selections.push(Selection {
                call_id,
                frames,
                has_records,
            });
        }
        self.load(&selections, None, calls, disk);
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
        if is_repeated {
            return true;
        }
        if let Some(WaitingRequest::Fetch(connection, fetch)) = request
            && !self.can_load_fetch()
        {
            let queue = &mut self.queued_fetches[usize::from(fetch.incarnation.is_none())];
            if queue.len() < MAX_QUEUED_FETCHES && !queue.contains(&(connection, fetch)) {
                queue.push_back((connection, fetch));
            }
        } else if !matches!(request, Some(WaitingRequest::Read(..)))
            || self.loads.len() < MAX_WAITING_REQUESTS
        {
            let (items, reads) = evicted
                .map(|(item, extents)| (item, disk.addresses.build_read(extents, item.1.checksum)))
                .unzip();
            self.next_id += 1;
            disk.journals.entries.submit_reads(self.next_id, reads);
            self.loads.insert(self.next_id, Load { items, request });
        }
        true
    }

    fn can_load_fetch(&self) -> bool {
        let is_fetch = |load: &&Load| matches!(load.request, Some(WaitingRequest::Fetch(..)));
        self.loads.values().filter(is_fetch).count() < MAX_FETCH_LOADS
    }

    /// Returns the next queued fetch, if its turn has come.
    pub fn poll_fetch(&mut self) -> Option<(ConnectionId, Fetch)> {
        let index = (self.queued_fetches.iter()).position(|queue| !queue.is_empty())?;
        self.can_load_fetch()
            .then(|| self.queued_fetches[index].pop_front())?
    }

    pub fn cancel_fetches(&mut self, closed_connection: ConnectionId) {
        for queue in &mut self.queued_fetches {
            queue.retain(|(connection, _)| *connection != closed_connection);
        }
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

pub(super) fn compute_span_bytes(calls: &CallMap) -> u64 {
    let byte_count = calls.get_peak_open_count() as u64 * SPAN_BYTES_PER_CALL;
    byte_count.next_power_of_two().max(MIN_SPAN_BYTES)
}

/// The segments that one call keeps in use.
struct CallSegments<'a> {
    disk: &'a mut Disk,
    first_segment: u32,
    span_bytes: u64,
}

impl Backing for CallSegments<'_> {
    fn get_span_bytes(&self) -> u64 {
        self.span_bytes
    }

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

    fn has_unsubmitted_load(&self) -> bool {
        let submitted_end = if self.is_archiving {
            self.submitted_end
        } else {
            0
        };
        let frames = submitted_end.max(self.log.archived_frame_count())..self.loaded_end;
        !self.log.frames.find_resident_prefix(frames).is_empty()
    }

    /// Returns the frames whose evicted blocks start before `end_address`, and keeps them once loaded.
    fn select_frames_before(&mut self, end_address: u64, span_bytes: u64) -> Range<u32> {
        let (frames, start) = (&self.log.frames, self.log.archived_frame_count());
        // A list of blocks is loaded one span before its first block.
        let lead_bytes = if frames.has_evicted_index() {
            span_bytes
        } else {
            0
        };
        let blocks = frames
            .locate_evicted_blocks(start)
            .take_while(|(range, address)| {
                *address < end_address + lead_bytes
                    && range.start < start + MAX_LOADED_FRAMES_PER_CALL
            });
        let end = blocks.last().map_or(start, |(range, _)| range.end);
        if lead_bytes == 0 {
            self.loaded_end = self.loaded_end.max(end);
        }
        start..end
    }

    /// Compacts the frames if no part has freed their messages within `timeout`.
    pub fn compact_old_frames(&mut self, timeout: Duration, now: Timestamp) {
        if now >= self.shared_since + timeout {
            self.shared_since = now;
            self.log.frames.compact_groups_before(self.log.frames.end());
            self.chunks.compact(self.log.is_closed(), now);
        }
    }

    /// Returns what an open call must load to get checkpoints again, once its backlog is archived.
    pub fn select_checkpoint_data(&mut self, call_id: CallId) -> Option<Selection> {
        let log = &mut self.log;
        if !log.has_evicted_data() || log.has_backlog() || log.is_close_committed() {
            return None;
        }
        log.drop_archived_frames();
        let frames = log.frames.start()..log.frames.end();
        log.iter_evicted(frames.clone(), true).next()?;
        Some(Selection {
            call_id,
            frames,
            has_records: true,
        })
    }

    /// Evicts what has waited for the archive for too long.
    pub fn evict_backlog(
        &mut self,
        max_resident_count: u32,
        span_bytes: u64,
        disk: &mut Disk,
        now: Timestamp,
    ) {
        let first_segment = self.checkpoints.first_entry_segment;
        let mut backing = CallSegments {
            disk,
            first_segment,
            span_bytes,
        };
        let entry_count = self.log.entry_count();
        if self.idle_state.0 != entry_count {
            self.idle_state = (entry_count, now);
        }
        let is_idle = match self.log.is_closed() {
            true => now >= self.activity.requested_at + CLOSED_CALL_RESIDENCE,
            false => now >= self.idle_state.1 + IDLE_CALL_RESIDENCE && self.log.has_backlog(),
        };
        if is_idle
            && self.log.committed_count() == entry_count
            && self.summarized_record_count >= self.log.record_count() as usize
        {
            // The call gets no checkpoint while it is evicted, and its extents are about to leave memory.
            self.checkpoints
                .freeze(self.find_first_entry_segment(&backing.disk.addresses));
            self.log.evict_idle_call(self.loaded_end, &mut backing);
        } else {
            self.log
                .evict_frames(self.loaded_end, max_resident_count, &mut backing);
        }
    }
}
