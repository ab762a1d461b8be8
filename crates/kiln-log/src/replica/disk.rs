//! A replica's journals, with the health of their syncs and the deletion of their segments.

use std::time::Duration;

use bytes::Bytes;
use kiln_protocol::Timestamp;
use kiln_store::{Event, JournalPair, Location, Position};
use zerocopy::IntoBytes;

use super::HEARTBEAT_INTERVAL;
use super::sync_latency::SyncLatency;
use crate::extent::{AddressMap, Extents};
use crate::wire::{BatchHeader, Body, CallState, SPILL_TAG, encode_control};

/// The longest time that archived data stays in the active segment of a journal with little traffic.
const SEAL_INTERVAL: Duration = Duration::from_secs(60);
/// A disk that completes no sync for this long is stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A disk is overloaded once its syncs have been slow for this much longer than they have been quick.
const OVERLOAD_DURATION: Duration = Duration::from_millis(1500);
/// For this long afterwards, one slow sync overloads it again.
const OVERLOAD_HOLD: Duration = Duration::from_secs(4);
/// A disk is falling behind if consecutive syncs all take this long, and grow by the factor. A stall
/// or a fixed latency does not lengthen one sync after another.
const MIN_GROWING_SYNC: Duration = Duration::from_millis(50);
const SYNC_GROWTH_FACTOR: f64 = 1.3;
/// How long that finding is reported, unless a sync is quick.
const FALLING_BEHIND_HOLD: Duration = Duration::from_secs(2);

/// The lowest segments that any call needs.
pub(super) struct NeededSegments {
    pub entries: u32,
    pub checkpoints: u32,
}

pub(super) struct Disk {
    pub journals: JournalPair,
    pub addresses: AddressMap,
    /// Totals of appended bytes.
    pub entry_bytes: u64,
    pub checkpoint_bytes: u64,
    pub latency: SyncLatency,
    /// Applies once the checkpoint journal is synced to the position.
    pending_deletion: Option<(Position, NeededSegments)>,
    seal_deadlines: [Timestamp; 2],
    /// The end of the entry journal at the last [`Self::check_syncs`].
    checked_position: Position,
    /// When a sync last completed or none was due.
    progress_at: Timestamp,
    is_stalled: bool,
    has_unpadded_runs: bool,
    is_slow: bool,
    slow_duration: Duration,
    overloaded_until: Timestamp,
    /// The start of the sync in flight, if it directly follows another.
    sync_started_at: Option<Timestamp>,
    /// Of such syncs, oldest first.
    sync_durations: [Duration; 3],
    falling_behind_until: Timestamp,
}

impl Disk {
    pub fn new(journals: JournalPair, addresses: AddressMap, now: Timestamp) -> Self {
        Self {
            journals,
            addresses,
            entry_bytes: 0,
            checkpoint_bytes: 0,
            latency: SyncLatency::default(),
            pending_deletion: None,
            seal_deadlines: [now; 2],
            checked_position: Position::default(),
            progress_at: now,
            is_stalled: false,
            has_unpadded_runs: false,
            is_slow: false,
            slow_duration: Duration::ZERO,
            overloaded_until: Timestamp::ZERO,
            sync_started_at: None,
            sync_durations: Default::default(),
            falling_behind_until: Timestamp::ZERO,
        }
    }

    pub fn append_entry(&mut self, body: Body) {
        self.append_blob(&[&encode_control(body)]);
    }

    /// The address that the first byte of the next [`Self::append_runs`] gets.
    #[inline]
    pub fn get_next_run_address(&self) -> u64 {
        self.addresses.next_address() + size_of::<BatchHeader>() as u64
    }

    pub fn append_runs(&mut self, runs: &[u8]) {
        if !runs.is_empty() {
            self.has_unpadded_runs = true;
            let location = self.append_blob(&[BatchHeader::new(0, false).as_bytes(), runs]);
            self.addresses.push_blob(location);
        }
    }

    /// Encodes `state`, and returns the address of its end if it is appended next.
    pub fn encode_state(&self, state: &CallState) -> (Bytes, u64) {
        let entry = encode_control(Body::State(state.clone()));
        let end_address = self.addresses.next_address() + entry.len() as u64;
        (entry, end_address)
    }

    /// Appends the result of [`Self::encode_state`].
    pub fn append_state(&mut self, entry: &[u8]) {
        let location = self.append_blob(&[entry]);
        self.addresses.push_blob(location);
    }

    /// Whether the journal has the room and the time for an append that no vote needs.
    pub fn has_spare_capacity(&self) -> bool {
        let usage = self.journals.usage();
        !usage.is_over_limit()
            && usage.backlog_bytes
                < self
                    .latency
                    .compute_spare_bytes()
                    .min(usage.max_backlog_bytes / 32)
    }

    /// Appends a copy of `bytes` that a replay does not apply, unless the journal is full or that would delay votes.
    pub fn spill(&mut self, bytes: &[u8]) -> Option<Extents> {
        self.has_spare_capacity().then(|| {
            let location = self.append_blob(&[&[SPILL_TAG], bytes]);
            Extents::from_range(self.addresses.push_blob(location) + 1, bytes.len())
        })
    }

    /// Appends bytes that nothing reads, unless the journal is full. They only join the write of new
    /// runs, since a write of their own would wake the event loop for the next one.
    pub fn append_padding(&mut self, take_byte_count: impl FnOnce() -> usize) {
        static ZEROS: [u8; 1 << 16] = [0; _];
        if !std::mem::take(&mut self.has_unpadded_runs) {
            return;
        }
        let byte_count = take_byte_count();
        for offset in (0..byte_count).step_by(ZEROS.len()) {
            self.spill(&ZEROS[..ZEROS.len().min(byte_count - offset)]);
        }
    }

    pub fn append_checkpoint(&mut self, body: Body) {
        let location = self.journals.checkpoints.append(&[&encode_control(body)]);
        self.checkpoint_bytes += u64::from(location.length);
    }

    /// Syncs the appended entries, as soon as the sync in flight has ended.
    pub fn start_sync(&mut self, now: Timestamp) {
        self.journals.entries.commit();
        self.latency.record_start(self.entry_bytes, now);
    }

    /// Returns the next completion of either journal.
    pub fn poll_event(&mut self, now: Timestamp) -> Option<Event> {
        let event = self.journals.entries.poll_event();
        if let Some(Event::Synced(_)) = event {
            self.progress_at = now;
            self.record_sync(now);
            self.latency.record_end(now);
        } else if let Some(started_at) = self.sync_started_at {
            // The backlog grows most while the longest sync is in flight, so its end is not awaited.
            let [_, first, second] = self.sync_durations;
            self.detect_sync_growth([first, second, now - started_at], now);
        }
        event.or_else(|| self.journals.checkpoints.poll_event())
    }

    fn record_sync(&mut self, now: Timestamp) {
        let entries = &self.journals.entries;
        self.sync_durations.rotate_left(1);
        self.sync_durations[2] = now - self.sync_started_at.unwrap_or(now);
        self.sync_started_at =
            (entries.synced_position() < entries.appended_position()).then_some(now);
        if self.sync_durations[2] < MIN_GROWING_SYNC {
            self.falling_behind_until = now;
        }
        self.detect_sync_growth(self.sync_durations, now);
    }

    fn detect_sync_growth(&mut self, durations: [Duration; 3], now: Timestamp) {
        let [first, _, last] = durations;
        if first >= MIN_GROWING_SYNC
            && durations.is_sorted()
            && last >= first.mul_f64(SYNC_GROWTH_FACTOR)
        {
            self.falling_behind_until = now + FALLING_BEHIND_HOLD;
            self.overloaded_until = now + OVERLOAD_HOLD;
        }
    }

    pub fn is_falling_behind(&self, now: Timestamp) -> bool {
        now < self.falling_behind_until
    }

    /// Call at each heartbeat. Syncs are slow if the appends before the previous one are still unsynced.
    pub fn check_syncs(&mut self, now: Timestamp) {
        let entries = &self.journals.entries;
        let is_slow = entries.synced_position() < self.checked_position;
        self.checked_position = entries.appended_position();
        if is_slow {
            self.slow_duration = OVERLOAD_DURATION.min(self.slow_duration + HEARTBEAT_INTERVAL);
        } else {
            self.slow_duration = self.slow_duration.saturating_sub(HEARTBEAT_INTERVAL);
            self.progress_at = now;
        }
        self.is_slow = is_slow;
        if self.slow_duration == OVERLOAD_DURATION || (is_slow && self.is_overloaded(now)) {
            self.overloaded_until = now + OVERLOAD_HOLD;
        }
        self.is_stalled = now >= self.progress_at + STALL_TIMEOUT;
    }

    pub fn is_overloaded(&self, now: Timestamp) -> bool {
        now < self.overloaded_until
    }

    /// Whether the disk is overloaded and the journal has not caught up.
    pub fn is_behind(&self, now: Timestamp) -> bool {
        self.is_slow && self.is_overloaded(now)
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    /// Starts a round of deletion, and returns the active segments, unless a round is pending.
    pub fn begin_deletion(&mut self, now: Timestamp) -> Option<NeededSegments> {
        if self.pending_deletion.is_some() {
            return None;
        }
        let JournalPair {
            entries,
            checkpoints,
        } = &mut self.journals;
        for (journal, deadline) in [&mut *entries, checkpoints]
            .into_iter()
            .zip(&mut self.seal_deadlines)
        {
            // Segments are deleted in order, so behind an older one a seal would only waste space.
            if now >= *deadline && journal.oldest_segment() == journal.active_segment() {
                *deadline = now + SEAL_INTERVAL;
                journal.seal_segment();
            }
        }
        Some(NeededSegments {
            entries: entries.active_segment(),
            checkpoints: checkpoints.active_segment(),
        })
    }

    /// Deletes the segments below `needed` once the checkpoints that replace them are synced.
    pub fn schedule_deletion(&mut self, needed: NeededSegments) {
        self.pending_deletion = Some((self.journals.checkpoints.commit(), needed));
    }

    pub fn delete_replaced_segments(&mut self) {
        let JournalPair {
            entries,
            checkpoints,
        } = &mut self.journals;
        let synced_position = checkpoints.synced_position();
        if let Some((_, needed)) = self
            .pending_deletion
            .take_if(|(position, _)| *position <= synced_position)
        {
            entries.delete_segments_before(needed.entries);
            checkpoints.delete_segments_before(needed.checkpoints);
            self.addresses.drop_segments_before(needed.entries);
        }
    }

    fn append_blob(&mut self, slices: &[&[u8]]) -> Location {
        let location = self.journals.entries.append(slices);
        self.entry_bytes += u64::from(location.length);
        location
    }
}
