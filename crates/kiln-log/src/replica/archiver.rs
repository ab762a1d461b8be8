//! Chooses the committed frames and closed calls to move to the archive.
//!
//! Any replica may archive any committed data, so no coordination is needed for safety. To avoid
//! duplicate uploads, the call id ranks the replicas, and each waits for the healthy ones before it.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use kiln_archive::{Manifest, PackPart, Request};
use kiln_protocol::{CallId, ConnectionId, FRAME_DURATION, Timestamp};
use rustc_hash::FxHashMap;

use super::call_map::CallMap;
use super::calls::Call;
use crate::upload_order::{FULL_UPLOAD_SHARE, UploadOrder};
use crate::wire::{ReadReply, SequenceRequest, StoredParts};
use crate::{REPLICA_COUNT, get_first_uploader};

const MAX_PACK_BYTES: usize = 16 << 20;
const MAX_PACKS_IN_FLIGHT: usize = 4;
/// How many part intervals a call is left to each replica of a lower rank.
const RANK_INTERVALS: u32 = 2;
/// The same while the group is busy. That replica is then probably behind, and a duplicate upload
/// would only add load.
const BUSY_RANK_INTERVALS: u32 = 40;
/// Reads and tombstone lookups are refused while this many requests are in flight. Manifests and
/// the lookups before uploads get a quarter of it.
const MAX_REQUESTS_IN_FLIGHT: usize = 4096;
/// How long a closed call is left to each healthy replica of a lower rank.
const CLOSED_CALL_DELAY: Duration = Duration::from_secs(5);
/// A replica that has stored nothing for this long no longer keeps its peers from its backlog, and
/// uploads that have had no response for this long count as an error.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) enum ArchiveJob {
    /// The notice for the peers, without its parts.
    Pack(Box<StoredParts>),
    Manifest(CallId),
    /// A lookup for a recovery.
    Tombstone(CallId),
    /// A lookup before an upload, and when it was made.
    UploadCheck(CallId, Timestamp),
    Read(ConnectionId, Box<ReadReply>),
    /// A read of a call's frames, from the given index, that no owner has requested yet.
    Reload(CallId, u32),
    Sequence(ConnectionId, Box<SequenceRequest>),
}

impl ArchiveJob {
    /// Whether the job's failure shows an outage. Other requests can fail because of one damaged object.
    fn is_upload(&self) -> bool {
        matches!(
            self,
            Self::Pack(_) | Self::Manifest(_) | Self::UploadCheck(..)
        )
    }
}

/// This replica's turn among the uploaders of a call.
#[derive(Clone, Copy)]
pub(super) struct Rank {
    /// The number of healthy replicas before it.
    pub index: u32,
    /// One of those is uploading a backlog, so a late part shows no failure.
    pub follows_backlog: bool,
}

impl Rank {
    /// The rank of a replica that uploads nothing.
    pub const YIELDING: Self = Self {
        index: REPLICA_COUNT as u32 - 1,
        follows_backlog: true,
    };
}

/// What a round of archiving depends on.
pub(super) struct Conditions {
    pub part_interval: Duration,
    /// Indexed by a call's upload order.
    pub ranks: [Rank; UploadOrder::COUNT],
    /// Present if the replica is behind and its peers lag: the slot whose calls it uploads as far as it can.
    pub helping_slot: Option<usize>,
    /// A slow replica keeps fewer packs in flight, whose calls a peer may take over meanwhile.
    pub upload_share: u32,
    pub is_group_busy: bool,
    /// Nothing is uploaded, so that the journal gets the whole disk.
    pub is_deferring: bool,
}

impl Conditions {
    pub fn get_rank(&self, call_id: CallId) -> Rank {
        self.ranks[UploadOrder::from_call_id(call_id).index()]
    }
}

struct DueCall {
    call_id: CallId,
    rank: u32,
    /// Empty if only agent audio or the manifest is due.
    frames: Range<u32>,
}

/// A replica's requests to the archive.
#[derive(Default)]
pub(super) struct Archiver {
    /// Uploads cannot compete with the journal for its disk.
    pub is_remote: bool,
    requests: VecDeque<(u64, Request)>,
    jobs: FxHashMap<u64, ArchiveJob>,
    next_request_id: u64,
    /// The latest response was a failure.
    is_failing: bool,
    /// That failure was of a lookup, so the next successful lookup shows the end of an outage.
    has_failed_lookup: bool,
    /// When the archive last stored data or ended an outage.
    progress_at: Option<Timestamp>,
    /// Since when uploads have been in flight without a response or a counted timeout.
    waiting_since: Option<Timestamp>,
    /// A call for which this replica ranks first has evicted data.
    has_backlog: bool,
    /// The latest round left a due part to the next.
    has_deferred_call: bool,
    /// The mean unarchived audio of the calls for which this replica ranks first.
    upload_lag: Option<Duration>,
    /// As in the latest [`Conditions`].
    pub is_deferring: bool,
    /// No upload has had a response since the last counted timeout.
    has_timed_out: bool,
}

impl Archiver {
    pub fn poll_request(&mut self) -> Option<(u64, Request)> {
        self.requests.pop_front()
    }

    pub fn finish_request(
        &mut self,
        request_id: u64,
        is_failure: bool,
        now: Timestamp,
    ) -> Option<ArchiveJob> {
        let job = self.jobs.remove(&request_id)?;
        if job.is_upload() {
            let is_lookup = matches!(job, ArchiveJob::UploadCheck(..));
            if !is_failure && (!is_lookup || self.has_failed_lookup) {
                self.progress_at = Some(now);
            }
            self.is_failing = is_failure;
            self.has_failed_lookup = is_failure && is_lookup;
            (self.waiting_since, self.has_timed_out) = (None, false);
        }
        Some(job)
    }

    /// Returns `true` once for each [`PROGRESS_TIMEOUT`] in which no upload got a response.
    pub fn poll_timeout_error(&mut self, now: Timestamp) -> bool {
        if !self.jobs.values().any(ArchiveJob::is_upload) {
            return false;
        }
        self.waiting_since.get_or_insert(now);
        let is_timeout = (self.waiting_since)
            .take_if(|time| now >= *time + PROGRESS_TIMEOUT)
            .is_some();
        self.has_timed_out |= is_timeout;
        is_timeout
    }

    /// Returns `None` if the replica has no such call, or the lag does not show its own speed.
    pub fn get_upload_lag(&self) -> Option<Duration> {
        self.upload_lag
            .filter(|_| !self.is_failing && !self.is_deferring)
    }

    pub fn is_failing(&self) -> bool {
        self.is_failing
    }

    /// Whether there is more to upload than one round of archiving can submit, or an outage may end.
    pub fn has_waiting_uploads(&self) -> bool {
        self.has_backlog || self.has_deferred_call || self.is_deferring || self.is_stalled()
    }

    /// Whether uploads fail or hang.
    pub fn is_stalled(&self) -> bool {
        self.is_failing || self.has_timed_out
    }

    /// Whether uploads fail, or a backlog makes no progress.
    pub fn is_unavailable(&self, now: Timestamp) -> bool {
        self.is_failing || (self.has_backlog && !self.is_uploading_backlog(now))
    }

    /// Peers leave such a replica's calls to it, so this needs evidence of progress.
    pub fn is_uploading_backlog(&self, now: Timestamp) -> bool {
        let has_progress = (self.progress_at).is_some_and(|time| now < time + PROGRESS_TIMEOUT);
        self.has_backlog && !self.is_failing && has_progress
    }

    pub fn try_submit_lookup(&mut self, request: Request, job: ArchiveJob) -> Option<u64> {
        (self.jobs.len() < MAX_REQUESTS_IN_FLIGHT).then(|| self.submit_request(request, job))
    }

    /// Submits what is due and in memory, and returns the calls whose backlog this replica uploads.
    pub fn archive_due_calls(
        &mut self,
        calls: &mut CallMap,
        conditions: &Conditions,
        now: Timestamp,
    ) -> Vec<CallId> {
        let (mut due_calls, backlog_calls) = self.list_due_calls(calls, conditions, now);
        self.is_deferring = conditions.is_deferring;
        if conditions.is_deferring {
            return Vec::new();
        }
        if self.is_failing {
            // One cheap request at a time finds the end of an outage.
            if let Some(due) = due_calls
                .first()
                .filter(|_| self.count_jobs(|job| matches!(job, ArchiveJob::UploadCheck(..))) == 0)
            {
                self.check_tombstone(
                    due.call_id,
                    calls.get_mut(&due.call_id).expect("listed above"),
                    now,
                );
            }
            return Vec::new();
        }
        // The oldest frames go first, because they keep the oldest segments in use.
        due_calls.sort_unstable_by_key(|due| {
            let offset_ms = (FRAME_DURATION * due.frames.start).as_millis() as u64;
            (due.rank, due.call_id.unix_ms() + offset_ms)
        });
        // A helper starts at the other end, so that it seldom uploads what a peer does.
        let mut max_pack_count = (MAX_PACKS_IN_FLIGHT * conditions.upload_share as usize)
            .div_ceil(FULL_UPLOAD_SHARE as usize);
        if conditions.helping_slot.is_some() {
            due_calls.reverse();
            max_pack_count = 1;
        }
        self.submit_due_calls(&due_calls, calls, max_pack_count, now);
        backlog_calls
    }

    /// Also returns the calls that have evicted data, and are due or being uploaded.
    fn list_due_calls(
        &mut self,
        calls: &CallMap,
        conditions: &Conditions,
        now: Timestamp,
    ) -> (Vec<DueCall>, Vec<CallId>) {
        let part_interval = conditions.part_interval;
        let rank_intervals = if conditions.is_group_busy {
            BUSY_RANK_INTERVALS
        } else {
            RANK_INTERVALS
        };
        let (mut due_calls, mut backlog_calls) = (Vec::new(), Vec::new());
        self.has_backlog = false;
        let (mut own_call_count, mut own_frame_count) = (0, 0);
        for (&call_id, call) in &calls.awake {
            let log = &call.log;
            let Rank {
                index: rank,
                follows_backlog,
            } = conditions.get_rank(call_id);
            self.has_backlog |= rank == 0 && log.has_evicted_data();
            if conditions.helping_slot == Some(get_first_uploader(call_id)) {
                let frames = log.archived_frame_count()..log.committed_length().frame_count;
                let is_due = FRAME_DURATION * frames.len() as u32 >= part_interval;
                if is_due
                    && !call.is_archiving
                    && call.is_committing(now)
                    && !log.has_evicted_data()
                {
                    due_calls.push(DueCall {
                        call_id,
                        rank,
                        frames,
                    });
                }
            }
            if follows_backlog {
                continue;
            }
            let part_delay = part_interval * (1 + rank * rank_intervals);
            let close_delay = CLOSED_CALL_DELAY * (rank * rank_intervals / RANK_INTERVALS);
            let is_closing =
                log.is_close_committed() && now >= call.activity.requested_at + close_delay;
            let is_due = is_closing || now >= call.archived_at + part_delay;
            // A recovered call can hold a whole part although its timer has just started.
            let unarchived_count = log.frames.end().saturating_sub(log.archived_frame_count());
            if rank == 0 && unarchived_count > 0 {
                own_call_count += 1;
                own_frame_count += u64::from(unarchived_count);
            }
            if !is_due && FRAME_DURATION * unarchived_count < part_delay {
                continue;
            }
            let frames = log.archived_frame_count()..log.committed_length().frame_count;
            let duration = FRAME_DURATION * frames.len() as u32;
            let has_audio = !frames.is_empty() || !call.chunks.is_empty();
            let has_due_part = has_audio && (is_due || duration >= part_delay);
            if is_closing || has_due_part {
                backlog_calls.extend(log.has_evicted_data().then_some(call_id));
                due_calls.extend((!call.is_archiving).then_some(DueCall {
                    call_id,
                    rank,
                    frames,
                }));
            }
        }
        self.upload_lag = (own_frame_count.checked_div(own_call_count))
            .map(|count| FRAME_DURATION * count as u32);
        (due_calls, backlog_calls)
    }

    fn submit_due_calls(
        &mut self,
        due_calls: &[DueCall],
        calls: &mut CallMap,
        max_pack_count: usize,
        now: Timestamp,
    ) {
        let mut pack_count = self.count_jobs(|job| matches!(job, ArchiveJob::Pack(_)));
        let (mut parts, mut notice, mut pack_bytes) = (Vec::new(), StoredParts::default(), 0);
        self.has_deferred_call = false;
        for &DueCall {
            call_id,
            ref frames,
            ..
        } in due_calls
        {
            let call = calls.get_mut(&call_id).expect("a due call exists");
            let resident_frames = call.log.frames.find_resident_prefix(frames.clone());
            let can_submit = self.jobs.len() < MAX_REQUESTS_IN_FLIGHT / 4;
            let is_confirmed = call.is_known_unarchived(now);
            let has_part =
                !resident_frames.is_empty() || (frames.is_empty() && !call.chunks.is_empty());
            self.has_deferred_call |= has_part && !(is_confirmed && pack_count < max_pack_count);
            if frames.is_empty() && !has_part && !call.log.has_evicted_records() {
                if can_submit {
                    self.submit_manifest(call_id, call);
                }
            } else if has_part && is_confirmed {
                if pack_count < max_pack_count {
                    call.is_archiving = true;
                    call.submitted_end = resident_frames.end;
                    let mut blocks = call.log.frames.share_range(resident_frames.clone());
                    blocks.extend(call.chunks.iter_groups());
                    notice.call_ids.push(call_id);
                    (notice.chunk_counts).push(call.chunks.iter_ids().len() as u32);
                    notice.chunk_ids.extend(call.chunks.iter_ids());
                    pack_bytes += blocks.iter().map(|block| block.len()).sum::<usize>();
                    parts.push(PackPart {
                        call_id,
                        caller_number: kiln_archive::CallSummary::find_caller_number(
                            &call.log.records,
                            &call.summary,
                        ),
                        first_frame: resident_frames.start,
                        frame_count: resident_frames.len() as u32,
                        blocks,
                    });
                }
            } else if has_part && can_submit {
                self.check_tombstone(call_id, call, now);
            }
            if pack_bytes >= MAX_PACK_BYTES {
                self.submit_pack(std::mem::take(&mut parts), std::mem::take(&mut notice));
                (pack_bytes, pack_count) = (0, pack_count + 1);
            }
        }
        if !parts.is_empty() {
            self.submit_pack(parts, notice);
        }
    }

    fn check_tombstone(&mut self, call_id: CallId, call: &mut Call, now: Timestamp) {
        call.is_archiving = true;
        self.submit_request(
            Request::HasManifest(call_id),
            ArchiveJob::UploadCheck(call_id, now),
        );
    }

    fn submit_manifest(&mut self, call_id: CallId, call: &mut Call) {
        call.is_archiving = true;
        let manifest = Manifest {
            call_id,
            frame_count: call.log.frames.end(),
            parts: call.log.parts.clone(),
            records: call.log.records.clone(),
            lost_entry_count: call.log.lost_entry_count,
            ..Default::default()
        };
        self.submit_request(
            Request::PutManifest(manifest),
            ArchiveJob::Manifest(call_id),
        );
    }

    fn submit_pack(&mut self, parts: Vec<PackPart>, notice: StoredParts) {
        self.submit_request(Request::PutPack { parts }, ArchiveJob::Pack(notice.into()));
    }

    fn submit_request(&mut self, request: Request, job: ArchiveJob) -> u64 {
        self.next_request_id += 1;
        self.requests.push_back((self.next_request_id, request));
        self.jobs.insert(self.next_request_id, job);
        self.next_request_id
    }

    pub fn count_jobs(&self, predicate: impl Fn(&ArchiveJob) -> bool) -> usize {
        self.jobs.values().filter(|job| predicate(job)).count()
    }
}
