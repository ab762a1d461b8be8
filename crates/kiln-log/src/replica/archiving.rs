//! Moving committed frames and closed calls to the archive.
//!
//! Any replica may archive any committed data, so no coordination is needed for safety. To avoid
//! duplicate uploads, the call id ranks the replicas, and each waits for the healthy ones before it.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use kiln_archive::{Manifest, PackPart, Request, Response};
use kiln_protocol::{CallId, ConnectionId, FRAME_DURATION, Timestamp};
use rustc_hash::FxHashMap;

use super::Replica;
use super::catch_up::Priority;
use crate::wire::{Body, CallIds, ReadReply, StoredParts};
use crate::{FRAME_SIZE, REPLICA_COUNT};

const MAX_PACK_BYTES: usize = 16 << 20;
/// How many part intervals a call is left to each replica of a lower rank.
const RANK_INTERVALS: u32 = 2;
/// The same while the group is busy. That replica is then probably behind, and a duplicate upload
/// would only add load.
const BUSY_RANK_INTERVALS: u32 = 40;
/// The longest deferral of a part, in part intervals.
const MAX_DEFERRED_INTERVALS: u32 = 30;
const MAX_MANIFESTS_IN_FLIGHT: usize = 1024;
/// Reads and tombstone lookups are refused while this many requests are in flight.
const MAX_REQUESTS_IN_FLIGHT: usize = 4096;
/// How long a closed call is left to each healthy replica of a lower rank.
const CLOSED_CALL_DELAY: Duration = Duration::from_secs(5);

pub(super) enum ArchiveJob {
    /// The calls, and when the request was made.
    Pack(Vec<CallId>, Timestamp),
    Manifest(CallId),
    Tombstone(CallId),
    Read(ConnectionId, Box<ReadReply>),
}

#[derive(Default)]
pub(super) struct ArchiveQueue {
    requests: VecDeque<(u64, Request)>,
    jobs: FxHashMap<u64, ArchiveJob>,
    next_request_id: u64,
}

impl ArchiveQueue {
    pub fn try_submit_lookup(&mut self, request: Request, job: ArchiveJob) -> Option<u64> {
        (self.jobs.len() < MAX_REQUESTS_IN_FLIGHT).then(|| self.submit_request(request, job))
    }

    fn submit_request(&mut self, request: Request, job: ArchiveJob) -> u64 {
        self.next_request_id += 1;
        self.requests.push_back((self.next_request_id, request));
        self.jobs.insert(self.next_request_id, job);
        self.next_request_id
    }

    fn submit_pack(&mut self, parts: Vec<PackPart>, now: Timestamp) {
        let call_ids = parts.iter().map(|part| part.call_id).collect();
        self.submit_request(Request::PutPack { parts }, ArchiveJob::Pack(call_ids, now));
    }

    fn count_jobs(&self, predicate: impl Fn(&ArchiveJob) -> bool) -> usize {
        self.jobs.values().filter(|job| predicate(job)).count()
    }
}

impl Replica {
    /// Returns the next request for the archive, with its id. Each one needs a response.
    pub fn poll_archive_request(&mut self) -> Option<(u64, Request)> {
        self.archive.requests.pop_front()
    }

    /// Handles the result of a request from [`Self::poll_archive_request`]; `None` is a failure.
    pub fn handle_archive_response(
        &mut self,
        request_id: u64,
        response: Option<Response>,
        now: Timestamp,
    ) {
        let Some(job) = self.archive.jobs.remove(&request_id) else {
            return;
        };
        self.statistics.archive_errors += u64::from(response.is_none());
        match (job, response) {
            (ArchiveJob::Pack(call_ids, submitted_at), response) => {
                self.clear_archiving_flags(&call_ids);
                if let Some(Response::PackStored(parts)) = response {
                    self.archive_throttle.record_pack(submitted_at, now);
                    let frame_counts = parts.iter().map(|part| u64::from(part.frame_count));
                    self.statistics.archived_frames += frame_counts.sum::<u64>();
                    let stored = StoredParts { call_ids, parts };
                    self.add_parts(&stored, now);
                    self.send_to_peers(Body::StoredParts(stored));
                }
            }
            (ArchiveJob::Manifest(call_id), Some(Response::ManifestStored)) => {
                self.statistics.archived_calls += 1;
                self.send_to_peers(Body::Archived(CallIds {
                    call_ids: vec![call_id],
                }));
                self.drop_archived_calls(vec![call_id]);
            }
            (ArchiveJob::Manifest(call_id), _) => self.clear_archiving_flags(&[call_id]),
            (ArchiveJob::Tombstone(call_id), Some(Response::ManifestExists(exists))) => {
                self.handle_tombstone_result(call_id, request_id, Some(exists), now);
            }
            (ArchiveJob::Tombstone(call_id), _) => {
                self.handle_tombstone_result(call_id, request_id, None, now)
            }
            (ArchiveJob::Read(connection, reply), Some(Response::Frames(frames))) => {
                self.finish_read(connection, *reply, frames)
            }
            // The writer's timeout repeats the read.
            (ArchiveJob::Read(..), _) => {}
        }
    }

    pub(super) fn archive_due_calls(&mut self, now: Timestamp) {
        let part_interval = Duration::from_millis(self.settings.part_interval_ms);
        let ranks: [u32; REPLICA_COUNT] =
            std::array::from_fn(|first_slot| self.compute_rank(first_slot, now));
        let rank_intervals = if self.is_group_busy(now) {
            BUSY_RANK_INTERVALS
        } else {
            RANK_INTERVALS
        };
        let mut manifest_count = self
            .archive
            .count_jobs(|job| matches!(job, ArchiveJob::Manifest(_)));
        let limits = self
            .archive_throttle
            .compute_limits(self.journals.usage(), now);
        let mut due_calls = Vec::new();
        let mut has_backlog = false;
        for (&call_id, call) in self.calls.iter_mut().filter(|(_, call)| !call.is_archiving) {
            let log = &call.log;
            let rank = ranks[call_id.to_u128() as u32 as usize % REPLICA_COUNT];
            let part_delay = part_interval * (1 + rank * rank_intervals);
            let is_closing = log.is_close_committed()
                && now
                    >= call.activity.requested_at
                        + CLOSED_CALL_DELAY * (rank * rank_intervals / RANK_INTERVALS);
            let is_due = is_closing || now >= call.archived_at + part_delay;
            // A recovered call can hold a whole part although its timer has just started.
            let unarchived_count = log.frames.end().saturating_sub(log.archived_frame_count());
            if !is_due && FRAME_DURATION * unarchived_count < part_delay {
                continue;
            }
            let frames = log.archived_frame_count()..log.committed_length().frame_count;
            if frames.is_empty() {
                if is_closing && manifest_count < MAX_MANIFESTS_IN_FLIGHT {
                    let manifest = Manifest {
                        call_id,
                        frame_count: frames.end,
                        parts: log.parts.clone(),
                        records: log.records.clone(),
                        lost_entry_count: log.lost_entry_count,
                        ..Default::default()
                    };
                    self.archive.submit_request(
                        Request::PutManifest(manifest),
                        ArchiveJob::Manifest(call_id),
                    );
                    manifest_count += 1;
                    call.is_archiving = true;
                }
                continue;
            }
            let duration = FRAME_DURATION * frames.len() as u32;
            let is_deferred = limits.is_deferring
                && duration < part_interval * MAX_DEFERRED_INTERVALS + part_delay;
            if is_due || duration >= part_delay {
                if is_deferred && !is_closing {
                    has_backlog = true;
                } else {
                    due_calls.push((call_id, frames));
                }
            }
        }
        self.submit_packs(&mut due_calls, limits.max_pack_count, now);
        self.archive_throttle
            .record_backlog(has_backlog || !due_calls.is_empty(), now);
    }

    /// The calls with the most frames go first, because they keep the oldest segments in use.
    fn submit_packs(
        &mut self,
        due_calls: &mut Vec<(CallId, Range<u32>)>,
        max_pack_count: usize,
        now: Timestamp,
    ) {
        due_calls.sort_by_key(|(_, frames)| frames.len());
        let pack_count = self
            .archive
            .count_jobs(|job| matches!(job, ArchiveJob::Pack(..)));
        for _ in pack_count..max_pack_count {
            let mut parts = Vec::new();
            let mut pack_bytes = 0;
            while pack_bytes < MAX_PACK_BYTES
                && let Some((call_id, frames)) = due_calls.pop()
                && let Some(call) = self.calls.get_mut(&call_id)
            {
                call.is_archiving = true;
                pack_bytes += frames.len() * FRAME_SIZE;
                parts.push(PackPart {
                    call_id,
                    first_frame: frames.start,
                    frame_count: frames.len() as u32,
                    blocks: call.log.frames.share_range(frames),
                });
            }
            if !parts.is_empty() {
                self.archive.submit_pack(parts, now);
            }
        }
    }

    /// Drops calls whose manifests exist.
    pub(super) fn drop_archived_calls(&mut self, mut call_ids: Vec<CallId>) {
        call_ids.retain(|&call_id| {
            self.archived_calls.insert(call_id);
            self.unrecovered_calls.remove(&call_id);
            self.catch_up.cancel_job(call_id);
            self.calls.remove(&call_id).is_some()
        });
        if !call_ids.is_empty() {
            self.append_to_checkpoints(Body::Archived(CallIds { call_ids }));
        }
    }

    /// Counts the healthy peers from `first_slot` up to this replica's slot, cyclically.
    fn compute_rank(&self, first_slot: usize, now: Timestamp) -> u32 {
        let compute_distance =
            |slot: u8| (usize::from(slot) + REPLICA_COUNT - first_slot) % REPLICA_COUNT;
        let earlier_peers = self
            .peers
            .iter()
            .filter(|peer| compute_distance(peer.slot) < compute_distance(self.id.slot));
        earlier_peers.filter(|peer| peer.is_archiving(now)).count() as u32
    }

    fn clear_archiving_flags(&mut self, call_ids: &[CallId]) {
        for call_id in call_ids {
            if let Some(call) = self.calls.get_mut(call_id) {
                call.is_archiving = false;
            }
        }
    }

    pub(super) fn add_parts(&mut self, stored: &StoredParts, now: Timestamp) {
        for (&call_id, part) in stored.call_ids.iter().zip(&stored.parts) {
            let Some(call) = self.calls.get_mut(&call_id) else {
                continue;
            };
            if call.log.add_part(part) {
                call.log.drop_archived_frames();
                call.archived_at = now;
                self.write_checkpoint(call_id, now);
            } else if part.first_frame > call.log.archived_frame_count() {
                // This replica has missed an earlier part.
                self.request_catch_up(call_id, Priority::Idle, &[], now);
            }
        }
    }
}
