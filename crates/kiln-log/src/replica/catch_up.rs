//! Copying a call from the peers.
//!
//! A trusted replica that has missed runs *catches up* from either peer. An untrusted one
//! *recovers*: it merges the state of both peers into its own and only then votes. Runs that arrive
//! meanwhile are buffered, because the writer has moved on by the time the copy arrives.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kiln_protocol::{CallId, ConnectionId, Timestamp};
use rustc_hash::FxHashMap;

use super::archiver::ArchiveJob;
use super::{PEER_COUNT, Replica};
use crate::ProtocolError;
use crate::incarnation::Origin;
use crate::stored_log::{Rejection, StoredLog};
use crate::wire::{Body, CallState, Fetch, FetchReply, OpenTurn};

const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a throttled job whose peer answers other fetches. That peer has queued it for its disk.
const QUEUED_FETCH_TIMEOUT: Duration = Duration::from_secs(10);
/// The limits on jobs that are waiting for a peer.
const MAX_URGENT_JOBS: usize = 512;
const MAX_THROTTLED_JOBS: usize = 64;
/// In an archive outage a reply holds a whole call, so throttled jobs are also limited by size.
const MAX_THROTTLED_REPLY_BYTES: usize = 8 << 20;
/// Throttled jobs wait while more than this is unsynced, and slow down from a quarter of it, so
/// that live appends stay fast.
const MAX_THROTTLED_BACKLOG_BYTES: u64 = 16 << 20;
/// The largest burst that the rate limit allows.
const THROTTLE_BURST: Duration = Duration::from_millis(10);
/// Divides the rate limit while a replica of the group is busy.
const BUSY_SLOWDOWN: u32 = 8;
const MAX_BUFFERED_RUN_BYTES: usize = 128 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// The call has no quorum without this replica. Not throttled.
    Urgent,
    /// The call's writer is retransmitting, although both peers are healthy.
    Stalled,
    /// Like `Live`, and this replica can then upload the call for its peers.
    OwnUpload,
    /// A writer is appending to the call.
    Live,
    Idle,
}

const PRIORITIES: [Priority; 5] = [
    Priority::Urgent,
    Priority::Stalled,
    Priority::OwnUpload,
    Priority::Live,
    Priority::Idle,
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Queued,
    Fetching { sent_at: Timestamp },
    CheckingTombstone { request_id: u64 },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum PeerReply {
    NotRequested,
    Awaited,
    /// The peer votes on the call, so it has lost nothing of it.
    Trusted,
    /// The peer has no state for the call, or state that may be old.
    Untrusted,
}

struct Job {
    priority: Priority,
    stage: Stage,
    replies: [PeerReply; PEER_COUNT],
    buffered_runs: Vec<u8>,
    /// The copy of a call that this replica has no state for. It is neither written nor served
    /// until the call is known not to be archived.
    staged_log: Option<Box<StoredLog>>,
    open_turn: Option<OpenTurn>,
    /// The peers' chunks of agent audio, which wait for `staged_log`.
    staged_chunks: Vec<Bytes>,
}

#[derive(Default)]
pub(super) struct CatchUp {
    jobs: FxHashMap<CallId, Job>,
    /// Indexed by priority. An entry whose job is no longer queued is skipped.
    queues: [VecDeque<CallId>; PRIORITIES.len()],
    fetching_count: usize,
    /// When each peer last answered a fetch.
    replied_at: [Timestamp; PEER_COUNT],
    throttled_until: Timestamp,
    is_throttled: bool,
    /// A decaying maximum of the sizes of replies.
    reply_bytes: Option<usize>,
}

impl CatchUp {
    pub fn poll_timeout(&self) -> Timestamp {
        if self.is_throttled {
            self.throttled_until
        } else {
            Timestamp::MAX
        }
    }

    pub fn count_jobs(&self) -> usize {
        self.jobs.len()
    }

    pub fn cancel_job(&mut self, call_id: CallId) {
        self.take_job(call_id);
    }

    fn take_job(&mut self, call_id: CallId) -> Option<Job> {
        let job = self.jobs.remove(&call_id)?;
        self.fetching_count -= usize::from(matches!(job.stage, Stage::Fetching { .. }));
        Some(job)
    }

    fn insert_job(&mut self, call_id: CallId, job: Job, stage: Stage) {
        self.fetching_count += usize::from(matches!(stage, Stage::Fetching { .. }));
        self.jobs.insert(call_id, Job { stage, ..job });
    }

    /// Whatever requested an expired job requests it again.
    pub fn cancel_expired_jobs(&mut self, now: Timestamp) {
        let job_count = self.jobs.len();
        self.jobs.retain(|_, job| {
            let Stage::Fetching { sent_at } = job.stage else {
                return true;
            };
            let is_queued = job.priority != Priority::Urgent
                && job
                    .replies
                    .iter()
                    .zip(self.replied_at)
                    .all(|(reply, replied_at)| {
                        *reply != PeerReply::Awaited || now < replied_at + FETCH_TIMEOUT
                    });
            now < sent_at
                + if is_queued {
                    QUEUED_FETCH_TIMEOUT
                } else {
                    FETCH_TIMEOUT
                }
        });
        self.fetching_count -= job_count - self.jobs.len();
    }
}

impl Replica {
    /// Queues a job for the call, or raises its priority. `rejected_run` is applied afterwards.
    pub(super) fn request_catch_up(
        &mut self,
        call_id: CallId,
        priority: Priority,
        rejected_run: &[u8],
        now: Timestamp,
    ) {
        let reachable_count = self.peers.count_reachable(now);
        if reachable_count == 0
            || !(self.may_take_calls()
                || self.calls.get(&call_id).is_some_and(|call| call.is_trusted))
            || (reachable_count < PEER_COUNT && self.unrecovered_calls.contains(&call_id))
        {
            return;
        }
        let queue = &mut self.catch_up.queues[priority as usize];
        let job = self.catch_up.jobs.entry(call_id).or_insert_with(|| {
            queue.push_back(call_id);
            Job {
                priority,
                stage: Stage::Queued,
                replies: [PeerReply::NotRequested; PEER_COUNT],
                buffered_runs: Vec::new(),
                staged_log: None,
                open_turn: None,
                staged_chunks: Vec::new(),
            }
        });
        if priority < job.priority {
            job.priority = priority;
            queue.push_back(call_id);
        }
        // The peers will have the runs that arrive while a throttled job is still queued.
        let is_needed = job.stage != Stage::Queued || priority <= Priority::Stalled;
        if is_needed && job.buffered_runs.len() + rejected_run.len() <= MAX_BUFFERED_RUN_BYTES {
            job.buffered_runs.extend_from_slice(rejected_run);
        }
    }

    pub(super) fn start_catch_up_jobs(&mut self, now: Timestamp) {
        let usage = self.disk.journals.usage();
        self.catch_up.is_throttled = now < self.catch_up.throttled_until;
        let max_throttled_count = (self.catch_up.reply_bytes)
            .map_or(0, |bytes| MAX_THROTTLED_REPLY_BYTES / bytes)
            .clamp(4, MAX_THROTTLED_JOBS);
        for priority in PRIORITIES {
            let max_job_count = match priority {
                _ if usage.backlog_bytes >= usage.max_backlog_bytes / 2 => 0,
                Priority::Urgent => MAX_URGENT_JOBS,
                _ if self.catch_up.is_throttled
                    || usage.backlog_bytes > MAX_THROTTLED_BACKLOG_BYTES =>
                {
                    0
                }
                _ if usage.backlog_bytes > MAX_THROTTLED_BACKLOG_BYTES / 4 => {
                    max_throttled_count.div_ceil(4)
                }
                _ => max_throttled_count,
            };
            while self.catch_up.fetching_count < max_job_count
                && let Some(call_id) = self.catch_up.queues[priority as usize].pop_front()
            {
                // A running job that has become urgent now asks its second peer too.
                if self
                    .catch_up
                    .jobs
                    .get(&call_id)
                    .is_some_and(|job| !matches!(job.stage, Stage::CheckingTombstone { .. }))
                    && let Some(job) = self.catch_up.take_job(call_id)
                {
                    self.continue_job(call_id, job, now);
                }
            }
        }
    }

    pub(super) fn handle_fetch_reply(
        &mut self,
        connection: ConnectionId,
        reply: FetchReply,
        byte_count: usize,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        let origin = reply
            .state
            .as_ref()
            .map(|state| Origin::parse(&state.origin))
            .transpose()?;
        if let Some(origin) = origin {
            // The call's initial replica in this slot may be a process that is still voting.
            self.merge_incarnations(&origin.list_incarnations(), now);
        }
        let Some(peer_index) = self.identify_peer(connection, reply.incarnation) else {
            return Ok(());
        };
        let call_id = reply.call_id;
        self.catch_up.replied_at[peer_index] = now;
        self.charge_throttle(byte_count, now);
        if reply.is_archived {
            self.drop_archived_calls(vec![call_id]);
            return Ok(());
        }
        if self
            .catch_up
            .jobs
            .get(&call_id)
            .is_none_or(|job| job.replies[peer_index] != PeerReply::Awaited)
        {
            return Ok(());
        }
        let Some(mut job) = self.catch_up.take_job(call_id) else {
            return Ok(());
        };
        if let (Some(mut state), Some(origin)) = (reply.state, origin) {
            self.create_call_if_initial(call_id, &origin, now);
            let peer_version = state.version;
            if let Some(call) = self.calls.get(&call_id) {
                // A promise that only a minority made would needlessly fence the owner here too.
                if call.is_trusted {
                    state.promised_term = 0;
                }
                self.merge_state(state, now);
            } else {
                self.unrecovered_calls.insert(call_id);
                job.staged_log
                    .get_or_insert_with(|| Box::new(StoredLog::new(origin)))
                    .merge_state(&state, None);
            }
            // A late reply to an expired job may omit entries that only that job had staged.
            if self
                .find_job_log(call_id, &job)
                .is_none_or(|log| log.version() < peer_version)
            {
                return Ok(());
            }
        }
        if let Some(chunks) = reply.chunks {
            self.handle_agent_audio(&chunks, now)?;
            job.staged_chunks.push(chunks);
        }
        job.open_turn = reply.open_turn.or(job.open_turn);
        self.restore_fetched_turn(call_id, &job.open_turn);
        job.replies[peer_index] = if reply.is_trusted {
            PeerReply::Trusted
        } else {
            PeerReply::Untrusted
        };
        let is_trusted = self.calls.get(&call_id).is_some_and(|call| call.is_trusted);
        if is_trusted && reply.is_trusted && job.priority != Priority::Idle {
            job.buffered_runs = self.apply_buffered_runs(&job.buffered_runs, now);
            if job.buffered_runs.is_empty() {
                return Ok(());
            }
        }
        self.continue_job(call_id, job, now);
        Ok(())
    }

    /// Merges `state`, and writes it if it changes anything.
    pub(super) fn merge_state(&mut self, state: CallState, now: Timestamp) {
        let Some(call) = self.calls.get_mut(&state.call_id) else {
            return;
        };
        let summarize = |log: &StoredLog| {
            (
                log.archived_frame_count(),
                log.version(),
                log.committed_count(),
                log.promised_term,
                log.claim,
                log.parts.len(),
            )
        };
        let previous = summarize(&call.log);
        let (entry, end_address) = self.disk.encode_state(&state);
        call.log.merge_state(&state, Some(end_address));
        if call.log.archived_frame_count() > previous.0 {
            call.archived_at = now;
        }
        if call.log.version() != previous.1 {
            let (entry_count, segment) = (
                call.log.entry_count(),
                self.disk.journals.entries.active_segment(),
            );
            // Within a term, a better log only has more entries.
            if call.log.version().last_term == previous.1.last_term {
                call.checkpoints.push_append_mark(entry_count, segment);
            } else {
                call.checkpoints.reset_append_marks(entry_count, segment);
            }
        }
        if summarize(&call.log) != previous {
            self.disk.append_state(&entry);
        }
    }

    /// `is_archived` is `None` if the archive could not be reached.
    pub(super) fn handle_tombstone_result(
        &mut self,
        call_id: CallId,
        request_id: u64,
        is_archived: Option<bool>,
        now: Timestamp,
    ) {
        if is_archived == Some(true) {
            self.statistics.tombstone_hits += 1;
            self.drop_archived_calls(vec![call_id]);
        } else if self
            .catch_up
            .jobs
            .get(&call_id)
            .is_some_and(|job| job.stage == Stage::CheckingTombstone { request_id })
            && let Some(job) = self.catch_up.take_job(call_id)
            && is_archived == Some(false)
        {
            self.finish_job(call_id, job, now);
        }
    }

    /// Asks the next peers, or else looks for the tombstone, or else finishes.
    fn continue_job(&mut self, call_id: CallId, mut job: Job, now: Timestamp) {
        let log = self.find_job_log(call_id, &job);
        let needs_open_turn = job.open_turn.is_none()
            && (self.calls.get(&call_id))
                .is_none_or(|call| !call.is_trusted || call.lacks_open_turn());
        let fetch = Fetch {
            call_id,
            incarnation: Some(self.incarnation),
            group: Some(self.id.group.into()),
            version: log.map(StoredLog::version).unwrap_or_default(),
            committed_count: log.map_or(0, StoredLog::committed_count),
            first_held_frame: needs_open_turn.then(|| log.map_or(0, |log| log.frames.start())),
        };
        // Asked one after the other, the second peer sends only what the first one lacked.
        let is_parallel = job.priority == Priority::Urgent && log.is_some();
        for offset in 0..PEER_COUNT {
            let peer_index = (call_id.to_u128() as u8 as usize + offset) % PEER_COUNT;
            let peer = &self.peers.links[peer_index];
            if job.replies[peer_index] == PeerReply::NotRequested
                && (is_parallel || !job.replies.contains(&PeerReply::Awaited))
                && let Some(connection) = peer.connection.filter(|_| peer.is_reachable(now))
            {
                job.replies[peer_index] = PeerReply::Awaited;
                self.outbox.send_control(connection, Body::Fetch(fetch));
            }
        }
        if job.replies.contains(&PeerReply::Awaited) {
            self.catch_up
                .insert_job(call_id, job, Stage::Fetching { sent_at: now });
        } else if job.replies.contains(&PeerReply::Untrusted) {
            // The replicas that held the close record may have dropped the call since.
            let request = kiln_archive::Request::HasManifest(call_id);
            if let Some(request_id) = self
                .archiver
                .try_submit_lookup(request, ArchiveJob::Tombstone(call_id))
            {
                self.catch_up
                    .insert_job(call_id, job, Stage::CheckingTombstone { request_id });
            }
        } else {
            self.finish_job(call_id, job, now);
        }
    }

    /// Trusts the call if both peers have replied. Its votes wait for the journal, so they follow
    /// the adopted state to disk.
    fn finish_job(&mut self, call_id: CallId, job: Job, now: Timestamp) {
        if job.replies.contains(&PeerReply::NotRequested) {
            return;
        }
        let was_unrecovered = self.unrecovered_calls.remove(&call_id);
        if let Some(call) = self.calls.get(&call_id) {
            if !call.is_trusted {
                self.trust_call(call_id);
            }
        } else if let Some(log) = job.staged_log {
            let state = log.build_state(call_id, Some(0));
            let (entry, end_address) = self.disk.encode_state(&state);
            self.disk.append_state(&entry);
            let mut journaled_log = StoredLog::new(*log.origin);
            journaled_log.merge_state(&state, Some(end_address));
            self.insert_trusted_call(call_id, journaled_log, now);
            self.restore_fetched_turn(call_id, &job.open_turn);
            for chunks in &job.staged_chunks {
                (self.handle_agent_audio(chunks, now))
                    .expect("chunks were parsed when they arrived");
            }
        }
        if was_unrecovered {
            self.record_lost_entries(call_id);
            self.statistics.recovered_calls += 1;
            self.recovered_position = self.disk.journals.entries.appended_position();
        }
        self.apply_buffered_runs(&job.buffered_runs, now);
    }

    fn restore_fetched_turn(&mut self, call_id: CallId, turn: &Option<OpenTurn>) {
        if let Some(turn) = turn
            && let Some(call) = self.calls.get_mut(&call_id)
        {
            call.restore_open_turn(turn);
        }
    }

    /// Reports committed entries that none of the three replicas has. The call continues without them.
    fn record_lost_entries(&mut self, call_id: CallId) {
        let Some(log) = self.calls.get_mut(&call_id).map(|call| &mut call.log) else {
            return;
        };
        let lost_entry_count = log
            .replayed_committed_count
            .saturating_sub(log.entry_count());
        if lost_entry_count > log.lost_entry_count {
            tracing::error!(%call_id, lost_entry_count, "acknowledged entries are lost, because the journals of two replicas are damaged");
            log.lost_entry_count = lost_entry_count;
            self.disk
                .append_entry(Body::State(log.build_promise(call_id)));
            self.statistics.damaged_calls += 1;
        }
    }

    /// Returns the runs that still do not fit the log.
    fn apply_buffered_runs(&mut self, runs: &[u8], now: Timestamp) -> Vec<u8> {
        let mut remaining_runs = Vec::new();
        self.append_runs(None, &Bytes::copy_from_slice(runs), now, |_, rejected| {
            if rejected.rejection == Rejection::Gap {
                remaining_runs.extend_from_slice(rejected.bytes);
            }
        })
        .expect("buffered runs were parsed when they arrived");
        remaining_runs
    }

    fn find_job_log<'a>(&'a self, call_id: CallId, job: &'a Job) -> Option<&'a StoredLog> {
        self.calls
            .get(&call_id)
            .map(|call| &call.log)
            .or(job.staged_log.as_deref())
    }

    fn charge_throttle(&mut self, byte_count: usize, now: Timestamp) {
        self.catch_up.reply_bytes =
            Some(byte_count.max(self.catch_up.reply_bytes.unwrap_or(0) / 16 * 15));
        self.statistics.fetched_bytes += byte_count as u64;
        let cost = Duration::from_secs_f64(
            byte_count as f64 / self.settings.catch_up_bytes_per_s.max(1) as f64,
        );
        let throttled_until = self.catch_up.throttled_until.max(now - THROTTLE_BURST)
            + cost
                * if self.is_group_busy(now) {
                    BUSY_SLOWDOWN
                } else {
                    1
                };
        // Urgent jobs are charged too, but cannot postpone the others for long.
        self.catch_up.throttled_until = throttled_until.min(now + FETCH_TIMEOUT);
    }
}
