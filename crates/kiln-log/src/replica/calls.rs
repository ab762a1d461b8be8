//! The calls of a replica, and their replay from the journal.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

use bytes::Bytes;
use kiln_archive::CallSummary;
use kiln_protocol::{CallId, Message as _, Timestamp};
use kiln_store::{JournalKind, Location, compute_crc32c};
use rustc_hash::{FxHashMap, FxHashSet};

use super::agent_audio::HeldChunks;
use super::checkpoints::{CheckpointedPrefix, Checkpoints};
use super::orphans::Activity;
use super::reload::ReloadedFrames;
use crate::extent::{AddressMap, Backing, Extents};
use crate::frame_buffer::EVICTED_BLOCK_FRAMES;
use crate::incarnation::Origin;
use crate::run::{Payload, Run};
use crate::stored_log::StoredLog;
use crate::wire::{Body, CleanStop, Message, OpenTurn, SPILL_TAG, decode_message};
use crate::{ProtocolError, ReplicaSettings};

/// About five minutes of calls at 40,000 concurrent calls in one group.
const MAX_REMEMBERED_ARCHIVED_CALLS: usize = 1 << 16;
/// After this long without news of a call's parts, peers may have archived it and an operator may
/// have erased it, so an upload first looks for its manifest.
const TOMBSTONE_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const COMMIT_ACTIVITY_TIMEOUT: Duration = Duration::from_secs(1);
/// Two seconds of frames. A writer with more has probably lost its quorum.
const MAX_UNCOMMITTED_ENTRIES: u32 = 100;

pub(super) struct Call {
    pub log: StoredLog,
    /// This incarnation may vote: it has all that any incarnation in its slot voted for.
    pub is_trusted: bool,
    /// An archive request for the call is in flight.
    pub is_archiving: bool,
    /// The frames before this index have been loaded for an upload, and are not evicted again.
    pub loaded_end: u32,
    /// The end of the part that was last submitted.
    pub submitted_end: u32,
    pub checkpoints: Checkpoints,
    /// When the last part was archived.
    pub archived_at: Timestamp,
    /// About when the oldest frame that is not compacted arrived.
    pub shared_since: Timestamp,
    /// The entry count at the last eviction, and since when the log has had it.
    pub idle_state: (u32, Timestamp),
    /// When the call was last seen to have no manifest, or to be still in use.
    pub unarchived_at: Option<Timestamp>,
    pub reloaded_frames: Option<Box<ReloadedFrames>>,
    /// The end of the open turn's frames that were copied to the journal, and their segment.
    pub saved_turn: Option<(u32, u32)>,
    pub activity: Activity,
    pub chunks: HeldChunks,
    /// The encoded summary of the first `summarized_record_count` records.
    pub summary: Bytes,
    pub summarized_record_count: usize,
}

impl Call {
    pub fn new(log: StoredLog, is_trusted: bool, first_segment: u32, now: Timestamp) -> Box<Self> {
        Box::new(Self {
            log,
            is_trusted,
            is_archiving: false,
            loaded_end: 0,
            submitted_end: 0,
            checkpoints: Checkpoints::new(first_segment, now),
            archived_at: now,
            shared_since: now,
            idle_state: (0, now),
            unarchived_at: is_trusted.then_some(now),
            reloaded_frames: None,
            saved_turn: None,
            activity: Activity::new(None, now),
            chunks: HeldChunks::default(),
            summary: Bytes::new(),
            summarized_record_count: 0,
        })
    }

    /// Whether a writer is appending to this replica's log of the call, with a quorum.
    pub fn is_committing(&self, now: Timestamp) -> bool {
        !self.log.is_closed()
            && now < self.idle_state.1 + COMMIT_ACTIVITY_TIMEOUT
            && self
                .log
                .entry_count()
                .saturating_sub(self.log.committed_count())
                < MAX_UNCOMMITTED_ENTRIES
    }

    pub fn is_known_unarchived(&self, now: Timestamp) -> bool {
        (self.unarchived_at).is_some_and(|time| now < time + TOMBSTONE_CHECK_INTERVAL)
    }
}

/// The calls that were most recently dropped because they are archived.
#[derive(Default)]
pub(super) struct ArchivedCalls {
    call_ids: FxHashSet<CallId>,
    insertion_order: VecDeque<CallId>,
    evicted_count: u64,
}

impl ArchivedCalls {
    pub fn insert(&mut self, call_id: CallId) {
        if self.call_ids.insert(call_id) {
            self.insertion_order.push_back(call_id);
        }
        if self.insertion_order.len() > MAX_REMEMBERED_ARCHIVED_CALLS
            && let Some(oldest) = self.insertion_order.pop_front()
        {
            self.call_ids.remove(&oldest);
            self.evicted_count += 1;
        }
    }

    pub fn contains(&self, call_id: CallId) -> bool {
        self.call_ids.contains(&call_id)
    }

    pub fn total_count(&self) -> u64 {
        self.evicted_count + self.insertion_order.len() as u64
    }

    /// Whether the set still has every call inserted since `total_count` was `count`.
    pub fn is_complete_since(&self, count: u64) -> bool {
        self.evicted_count <= count
    }
}

/// The state that a replica reads from its journal at start. It may be old or incomplete, so the
/// replica does not vote on these calls until it has recovered them from its peers.
#[derive(Default)]
pub struct Replay {
    /// Each log with the segment of its first checkpoint, and what its checkpoints hold.
    pub(super) logs: FxHashMap<CallId, (StoredLog, Option<(u32, CheckpointedPrefix)>)>,
    pub(super) archived_calls: ArchivedCalls,
    pub(super) addresses: AddressMap,
    pub(super) clean_stop: Option<CleanStop>,
    pub(super) open_turns: FxHashMap<CallId, OpenTurn>,
    /// The closed calls whose records are in memory, by the checksum of their spill.
    closed_calls: FxHashMap<u32, CallId>,
    /// The encoded summaries of the calls whose records are evicted.
    pub(super) summaries: FxHashMap<CallId, Bytes>,
}

/// During a replay, all of the journal is synced and nothing can be appended.
struct ReplayedJournal;

impl Backing for ReplayedJournal {
    fn secure(&mut self, extents: &mut Option<Extents>, _bytes: &[u8]) -> bool {
        extents.is_some()
    }
}

/// Bytes that an earlier process has spilled.
struct ReplayedSpill<'a> {
    bytes: &'a [u8],
    address: u64,
}

impl Backing for ReplayedSpill<'_> {
    fn secure(&mut self, extents: &mut Option<Extents>, bytes: &[u8]) -> bool {
        *extents = (bytes == self.bytes).then(|| Extents::from_range(self.address, bytes.len()));
        extents.is_some()
    }
}

impl Replay {
    /// Applies the next blob of the journals.
    pub fn apply_blob(&mut self, kind: JournalKind, location: Location, blob: &[u8]) {
        if let [SPILL_TAG, bytes @ ..] = blob {
            self.evict_spilled_records(location, bytes);
        } else if let Err(error) = decode_message(Bytes::copy_from_slice(blob))
            .and_then(|message| self.apply_message(kind, location, message))
        {
            tracing::warn!(?kind, ?location, %error, "skipped an invalid journal entry");
        }
    }

    /// Keeps the records of a long archive outage out of memory.
    fn evict_spilled_records(&mut self, location: Location, bytes: &[u8]) {
        if let Some(call_id) = self.closed_calls.remove(&compute_crc32c(0, bytes))
            && let Some((log, _)) = self.logs.get_mut(&call_id)
        {
            let mut summary = CallSummary::default();
            for record in &log.records {
                summary.apply_record(&record.body);
            }
            let address = self.addresses.push_blob(location) + 1;
            log.evict_records(&mut ReplayedSpill { bytes, address });
            self.summaries
                .insert(call_id, summary.encode_to_vec().into());
        }
    }

    fn apply_message(
        &mut self,
        kind: JournalKind,
        location: Location,
        message: Message,
    ) -> Result<(), ProtocolError> {
        let max_resident_count = ReplicaSettings::default().get_max_resident_frame_count();
        match message {
            Message::Append(_, message) => {
                let end_address = self.addresses.push_blob(location) + u64::from(location.length);
                let mut runs = &message[..];
                while !runs.is_empty() {
                    let run = Run::parse(&mut runs)?;
                    let (log, _) = match (self.logs.entry(run.call_id), run.payload) {
                        (Entry::Occupied(entry), _) => entry.into_mut(),
                        (Entry::Vacant(entry), Payload::TermStart(start))
                            if !self.archived_calls.contains(run.call_id) =>
                        {
                            entry.insert((StoredLog::new(start.origin), None))
                        }
                        (Entry::Vacant(_), _) => continue,
                    };
                    let previous_count = log.frames.end();
                    let was_closed = log.is_close_committed();
                    let _ = log.apply_run(&run, &message, end_address - runs.len() as u64);
                    if log.is_close_committed() {
                        log.evict_frames(0, 0, &mut ReplayedJournal);
                        if !was_closed {
                            self.closed_calls
                                .insert(log.compute_record_checksum(), run.call_id);
                        }
                    } else if log.frames.end() / EVICTED_BLOCK_FRAMES
                        > previous_count / EVICTED_BLOCK_FRAMES
                    {
                        log.evict_frames(0, max_resident_count, &mut ReplayedJournal);
                    }
                    log.replayed_committed_count =
                        log.replayed_committed_count.max(run.committed_count);
                }
            }
            Message::Control(Body::State(state)) if self.archived_calls.contains(state.call_id) => {
            }
            Message::Control(Body::State(state)) => {
                let origin = Origin::parse(&state.origin)?;
                let (log, checkpoints) = self
                    .logs
                    .entry(state.call_id)
                    .or_insert_with(|| (StoredLog::new(origin), None));
                let end_address = (kind == JournalKind::Entries)
                    .then(|| self.addresses.push_blob(location) + u64::from(location.length));
                let was_closed = log.is_close_committed();
                log.merge_state(&state, end_address);
                if kind == JournalKind::Checkpoints {
                    let segment = checkpoints.map_or(location.segment, |(segment, _)| segment);
                    *checkpoints = Some((segment, CheckpointedPrefix::from_replayed_log(log)));
                }
                if log.is_close_committed() && !was_closed {
                    self.closed_calls
                        .insert(log.compute_record_checksum(), state.call_id);
                }
                if end_address.is_some() {
                    log.evict_frames(0, max_resident_count, &mut ReplayedJournal);
                }
                log.replayed_committed_count =
                    log.replayed_committed_count.max(state.committed_count);
            }
            Message::Control(Body::Archived(archived)) => {
                for call_id in archived.call_ids {
                    self.logs.remove(&call_id);
                    self.archived_calls.insert(call_id);
                }
            }
            Message::Control(Body::CleanStop(record)) => self.clean_stop = Some(record),
            Message::Control(Body::OpenTurn(turn)) => {
                _ = self.open_turns.insert(turn.call_id, turn)
            }
            Message::Control(_) | Message::AgentAudio(_) => return Err(ProtocolError::Unexpected),
        }
        Ok(())
    }
}
