//! One replica of a log group.
//!
//! [`Replica`] applies the protocol to its calls. The state that is not a call's belongs to its
//! components: `disk`, `peers`, `writers`, `outbox`, `archiver`, `catch_up` and `backlog`.

mod agent_audio;
mod append;
mod archiver;
mod archiving;
mod backlog;
mod bandwidth_probe;
mod call_limit;
mod call_map;
mod calls;
mod catch_up;
mod checkpoints;
mod clean_stop;
mod crash_record;
mod disk;
mod drain_pace;
mod fence;
mod heartbeats;
mod lifecycle;
mod orphans;
mod outbox;
mod peers;
mod read;
mod reload;
mod rewrite;
mod sequences;
mod settings;
mod sync_latency;
mod upload_backoff;
mod writers;
mod yielding;

use std::io;
use std::time::Duration;

use bytes::Bytes;
pub use calls::Replay;
pub use crash_record::CrashRecordUpdate;
use kiln_protocol::{CallId, ConnectionId, Timestamp};
use kiln_store::{Event, JournalPair, Position};
use rustc_hash::FxHashSet;
pub use settings::{ReplicaSettings, ReplicaStatistics};

use self::archiver::Archiver;
use self::backlog::{Loader, WaitingRequest};
use self::call_map::CallMap;
use self::calls::{ArchivedCalls, Call};
use self::catch_up::{CatchUp, Priority};
use self::disk::Disk;
use self::outbox::Outbox;
use self::peers::Peers;
use self::rewrite::{FullCheckpoint, RewriteSchedule};
#[cfg(test)]
pub(crate) use self::sync_latency::SyncLatency;
use self::writers::Writers;
use crate::incarnation::{IncarnationSet, Origin, build_incarnation};
use crate::stored_log::StoredLog;
use crate::wire::{Body, CleanStop, Fetch, ListCalls, Message, ReplicaStatus, decode_message};
use crate::{ProtocolError, REPLICA_COUNT, ReplicaId};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The period of archiving, orphan reports and segment deletion. Each round visits every call and stores a pack.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);
/// The same while a recovery, an orphan or an upload waits for the next round.
const BUSY_MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
const SUMMARY_INTERVAL: Duration = Duration::from_secs(1);
const PEER_COUNT: usize = REPLICA_COUNT - 1;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Running,
    Draining,
    Stopped,
}

#[derive(Default)]
struct Deadlines {
    heartbeat: Timestamp,
    maintenance: Timestamp,
    summary: Timestamp,
}

/// The state machine of a log replica.
///
/// The driver accepts connections from anyone in the cluster and dials both peers. After each batch
/// of inputs, disk completions included, it calls [`Self::handle_timeout`], then drains
/// [`Self::poll_transmit`] and [`Self::poll_archive_request`].
pub struct Replica {
    id: ReplicaId,
    settings: ReplicaSettings,
    incarnation: u64,
    incarnations: IncarnationSet,
    /// The record of the previous process, until its witness has answered.
    clean_stop: Option<CleanStop>,
    crash_recorder: crash_record::CrashRecorder,
    /// This incarnation, or one that it has resumed, has been ready.
    has_complete_journal: bool,
    phase: Phase,
    /// `None` in a group that the cluster file declares.
    lifecycle: Option<lifecycle::Lifecycle>,
    /// In a pool, any other incarnation does not know whether its slot has finished or gone to a successor.
    confirmed_incarnation: u64,
    roster: Option<crate::wire::GroupRoster>,
    calls: CallMap,
    /// The calls known to exist on which this incarnation may not vote yet.
    unrecovered_calls: FxHashSet<CallId>,
    /// The journal position after the latest recovered call.
    recovered_position: Position,
    archived_calls: ArchivedCalls,
    disk: Disk,
    peers: Peers,
    writers: Writers,
    outbox: Outbox,
    catch_up: CatchUp,
    archiver: Archiver,
    upload_backoff: upload_backoff::UploadBackoff,
    yielding: yielding::Yielding,
    loader: Loader,
    rewrites: RewriteSchedule,
    reload_queue: Vec<CallId>,
    /// The status that the writers were last sent.
    announced_status: ReplicaStatus,
    deadlines: Deadlines,
    is_cpu_busy: bool,
    call_limit: call_limit::CallLimit,
    statistics: ReplicaStatistics,
}

impl Replica {
    /// Creates a replica from `journals`, whose blobs have been applied to `replay`. `incarnation`
    /// must be drawn at random for each start.
    pub fn new(
        id: ReplicaId,
        settings: ReplicaSettings,
        incarnation: u64,
        journals: JournalPair,
        replay: Replay,
        now: Timestamp,
    ) -> Self {
        let incarnation = build_incarnation(id.slot, incarnation);
        let mut incarnations = IncarnationSet::default();
        incarnations.merge(&[incarnation]);
        for (log, _) in replay.logs.values() {
            incarnations.merge(&log.origin.list_incarnations());
        }
        if let Some(record) = &replay.clean_stop {
            incarnations.merge(&record.incarnations);
        }
        let silence_timeout = Duration::from_millis(settings.writer_timeout_ms);
        Self {
            id,
            call_limit: call_limit::CallLimit::new(settings.rated_call_count),
            rewrites: RewriteSchedule::new(Duration::from_millis(settings.checkpoint_interval_ms)),
            settings,
            incarnation,
            incarnations,
            clean_stop: replay.clean_stop,
            crash_recorder: Default::default(),
            has_complete_journal: false,
            phase: Phase::Running,
            lifecycle: None,
            confirmed_incarnation: 0,
            roster: None,
            unrecovered_calls: replay.logs.keys().copied().collect(),
            calls: replay
                .logs
                .into_iter()
                .map(|(call_id, (log, checkpoints))| {
                    let mut call = Call::new(log, false, 0, now);
                    if let Some((segment, prefix)) = checkpoints {
                        let written_at = now;
                        call.checkpoints.last_full = Some(FullCheckpoint {
                            segment,
                            written_at,
                        });
                        call.checkpoints.prefix = prefix;
                    }
                    if let Some(summary) = replay.summaries.get(&call_id) {
                        call.summary = summary.clone();
                        call.summarized_record_count = call.log.record_count() as usize;
                    }
                    if let Some(turn) = replay.open_turns.get(&call_id) {
                        call.restore_open_turn(turn);
                    }
                    (call_id, call)
                })
                .collect(),
            recovered_position: Position::default(),
            archived_calls: replay.archived_calls,
            disk: Disk::new(journals, replay.addresses, now),
            peers: Peers::new(id),
            writers: Writers::new(silence_timeout),
            outbox: Outbox::default(),
            catch_up: CatchUp::default(),
            archiver: Archiver::default(),
            upload_backoff: Default::default(),
            yielding: Default::default(),
            loader: Loader::default(),
            reload_queue: Vec::new(),
            announced_status: ReplicaStatus::default(),
            deadlines: Deadlines::default(),
            is_cpu_busy: false,
            statistics: ReplicaStatistics::default(),
        }
    }

    /// Handles the end of any connection, dialled or accepted.
    pub fn handle_disconnected(&mut self, connection: ConnectionId) {
        self.writers.close_link(connection);
        self.loader.cancel_fetches(connection);
        for peer in &mut self.peers.links {
            peer.connection.take_if(|current| *current == connection);
        }
    }

    /// Handles a message from a writer, a peer or a reader. After an error, close the connection
    /// and call [`Self::handle_disconnected`].
    pub fn handle_message(
        &mut self,
        connection: ConnectionId,
        message: Bytes,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        if self.phase == Phase::Stopped {
            return Ok(());
        }
        self.writers.record_message(connection, now);
        let mut peers = self.peers.links.iter_mut();
        let message = match peers.find(|peer| peer.connection == Some(connection)) {
            Some(peer) => peer.assembler.push_message(message)?,
            None => Some(message),
        };
        let Some(message) = message else {
            return Ok(());
        };
        let byte_count = message.len();
        let body = match decode_message(message)? {
            Message::Append(header, runs) => {
                return self.handle_append(connection, header, &runs, now);
            }
            Message::AgentAudio(chunks) => return self.handle_agent_audio(&chunks, now),
            Message::Control(body) => body,
        };
        match body {
            Body::Fetch(Fetch {
                group: Some(group), ..
            })
            | Body::ListCalls(ListCalls {
                group: Some(group), ..
            })
            | Body::Status(ReplicaStatus { group, .. })
                if group != u32::from(self.id.group) =>
            {
                return Err(ProtocolError::WrongGroup(group));
            }
            Body::WriterHello(hello) => self.handle_writer_hello(connection, &hello, now),
            Body::Fence(fence) => self.handle_fence(connection, &fence, now)?,
            Body::Read(read) => self.handle_read(connection, read),
            Body::SequenceRequest(request) => self.handle_sequence_request(connection, request),
            Body::Status(status) => self.handle_peer_status(connection, &status, now)?,
            Body::Fetch(fetch) => self.handle_fetch(connection, &fetch, now),
            Body::FetchReply(reply) => {
                self.handle_fetch_reply(connection, reply, byte_count, now)?
            }
            Body::ListCalls(request) => {
                self.handle_list_calls(connection, request.incarnation, now)
            }
            Body::CallList(list) => self.handle_call_list(connection, &list, now),
            Body::StoredParts(stored) => self.add_parts(&stored, now),
            Body::Archived(archived) => self.drop_archived_calls(archived.call_ids),
            Body::State(_)
            | Body::CleanStop(_)
            | Body::OpenTurn(_)
            | Body::AppendReply(_)
            | Body::ArchivedChunks(_)
            | Body::FenceReply(_)
            | Body::ReadReply(_)
            | Body::SequenceReply(_)
            | Body::Orphans(_) => {
                return Err(ProtocolError::Unexpected);
            }
        }
        Ok(())
    }

    /// Runs the timers, starts the next disk write and sends the votes that are now durable. It is
    /// cheap when nothing is due.
    ///
    /// # Errors
    /// The disk failed. Discard the replica and start a new incarnation.
    pub fn handle_timeout(&mut self, now: Timestamp) -> io::Result<()> {
        while let Some(event) = self.disk.poll_event(now) {
            match event {
                Event::Synced(_) => {}
                Event::Failed(error) => return Err(error),
                Event::Read(id, results) => {
                    match self.loader.finish_load(id, results, &mut self.calls)? {
                        Some(WaitingRequest::Read(connection, read)) => {
                            self.handle_read(connection, read)
                        }
                        Some(WaitingRequest::Fetch(connection, fetch)) => {
                            self.handle_fetch(connection, &fetch, now)
                        }
                        None => {}
                    }
                }
            }
        }
        while let Some((connection, fetch)) = self.loader.poll_fetch() {
            self.handle_fetch(connection, &fetch, now);
        }
        self.outbox
            .send_synced_votes(&self.disk.journals.entries, self.incarnations.digest());
        if self.phase == Phase::Stopped {
            // A commit is deferred while an earlier write is in flight.
            self.disk.start_sync(now);
            return Ok(());
        }
        self.disk.delete_replaced_segments();
        if now >= self.deadlines.heartbeat {
            self.deadlines.heartbeat = now + HEARTBEAT_INTERVAL;
            self.disk.check_syncs(now);
            self.update_yielding(now);
            self.send_heartbeats(now);
        }
        if self.writers.handle_timeout(now) {
            self.report_orphans(now);
        }
        if now >= self.deadlines.maintenance {
            self.run_maintenance(now);
        }
        self.start_catch_up_jobs(now);
        self.disk
            .append_padding(|| self.call_limit.take_padding_bytes(now));
        self.disk.start_sync(now);
        Ok(())
    }

    /// Returns the time at which [`Self::handle_timeout`] is next needed.
    pub fn poll_timeout(&self) -> Timestamp {
        if self.phase == Phase::Stopped {
            return Timestamp::MAX;
        }
        (self.deadlines.heartbeat)
            .min(self.deadlines.maintenance)
            .min(self.writers.poll_timeout())
            .min(self.catch_up.poll_timeout())
    }

    /// Returns the next message. The messages of a connection must be delivered in this order.
    pub fn poll_transmit(&mut self) -> Option<(ConnectionId, Bytes)> {
        self.outbox.poll_message()
    }

    /// Records the CPU's load and the median time from an append to its sync, every 250 ms. With the journal's
    /// growth they limit new calls. They slow the upload of a backlog, and a busy CPU also slows catch-up.
    pub fn record_load_sample(
        &mut self,
        event_loop: kiln_liveness::LoopSample,
        machine: Option<kiln_liveness::MachineSample>,
        sync_delay: Duration,
        now: Timestamp,
    ) {
        let (call_count, usage) = (self.open_call_count(), self.disk.journals.usage());
        let limit = &mut self.call_limit;
        limit.cpu.record_sample(call_count, event_loop, machine);
        limit.record_disk_sample(call_count, sync_delay, &usage, self.disk.entry_bytes, now);
        let added_delay = sync_delay.saturating_sub(limit.fixed_sync_delay);
        if !self.archiver.is_remote {
            (self.upload_backoff).record_sample(added_delay, self.disk.is_overloaded(now), now);
        }
        limit.is_disk_insufficient = self.upload_backoff.is_disk_insufficient();
        // A disk that is quick without uploads does not show that they could be faster.
        if !self.upload_backoff.is_suspended(now) {
            (self.loader.pace).record_sample(event_loop.utilization, added_delay);
        }
        self.is_cpu_busy = event_loop.is_saturated();
    }

    /// Lists the resources that are over half used, and the open calls that each can serve.
    pub fn list_call_limits(&self) -> impl Iterator<Item = (&'static str, u32)> {
        (self.call_limit.list_limits().into_iter()).filter(|(_, limit)| *limit < u32::MAX)
    }

    /// Makes writers prefer other groups. A group with two draining replicas gets no new calls.
    pub fn start_drain(&mut self) {
        self.phase = self.phase.max(Phase::Draining);
    }

    /// Whether both peers have listed their calls and every call is recovered and synced.
    pub fn is_ready(&self) -> bool {
        self.unrecovered_calls.is_empty()
            && self.disk.journals.entries.synced_position() >= self.recovered_position
            && self.peers.links.iter().all(|peer| peer.has_listed_calls)
    }

    /// Whether the replica has every entry that its slot has voted for.
    pub fn is_complete(&self) -> bool {
        self.has_complete_journal || self.is_ready()
    }

    /// The number of calls that are not yet archived.
    pub fn call_count(&self) -> usize {
        self.calls.len()
    }

    /// Counts the calls that are in progress.
    pub fn open_call_count(&self) -> usize {
        self.calls.count_open_calls()
    }

    /// Whether appends have waited for a second without any sync completing.
    pub fn is_sync_stalled(&self) -> bool {
        self.disk.is_stalled()
    }

    /// Whether the group keeps a quorum for every call if this replica stops.
    pub fn has_healthy_peers(&self, now: Timestamp) -> bool {
        self.peers.are_healthy(now)
    }

    pub(crate) fn peers_mut(&mut self) -> &mut Peers {
        &mut self.peers
    }

    /// The number of calls on which the replica cannot vote yet.
    pub fn unrecovered_call_count(&self) -> usize {
        self.unrecovered_calls.len()
    }

    /// The current incarnation id.
    pub fn incarnation(&self) -> u64 {
        self.incarnation
    }

    /// The journals.
    pub fn journals(&self) -> &JournalPair {
        &self.disk.journals
    }

    /// Totals since the replica started.
    pub fn statistics(&self) -> ReplicaStatistics {
        ReplicaStatistics {
            journal_bytes: self.disk.entry_bytes + self.disk.checkpoint_bytes,
            checkpoint_bytes: self.disk.checkpoint_bytes,
            ..self.statistics
        }
    }

    /// Makes the next round of maintenance follow soon.
    fn shorten_maintenance_interval(&mut self, now: Timestamp) {
        let deadline = &mut self.deadlines.maintenance;
        *deadline = (now + BUSY_MAINTENANCE_INTERVAL).min(*deadline);
    }

    fn run_maintenance(&mut self, now: Timestamp) {
        self.deadlines.maintenance = now + MAINTENANCE_INTERVAL;
        self.catch_up.cancel_expired_jobs(now);
        for call_id in Vec::from_iter(self.unrecovered_calls.iter().copied()) {
            self.request_catch_up(call_id, Priority::Idle, &[], now);
        }
        if now >= self.deadlines.summary {
            self.deadlines.summary = now + SUMMARY_INTERVAL;
            self.update_due_summaries(now);
            self.queue_reloads();
            self.save_open_turns(now);
        }
        self.report_orphans(now);
        self.archive_due_calls(now);
        self.reclaim_segments(now);
        if !self.is_ready() || self.catch_up.count_jobs() > 0 || self.archiver.has_waiting_uploads()
        {
            self.shorten_maintenance_interval(now);
        }
    }

    /// Whether this incarnation is certain that it has lost nothing of a call that it has no state
    /// for: it is older than the call, and would remember having dropped it.
    fn is_initial_replica(&self, call_id: CallId, origin: &Origin) -> bool {
        let initial = origin.replicas[usize::from(self.id.slot)];
        initial.incarnation == self.incarnation
            && self
                .archived_calls
                .is_complete_since(initial.archived_count)
            && !self.archived_calls.contains(call_id)
    }

    /// Creates the empty log of a call that this incarnation is an initial replica of.
    fn create_call_if_initial(&mut self, call_id: CallId, origin: &Origin, now: Timestamp) {
        if !self.calls.contains_key(&call_id)
            && self.is_initial_replica(call_id, origin)
            && self.may_take_calls()
        {
            self.insert_trusted_call(call_id, StoredLog::new(*origin), now);
        }
    }

    fn insert_trusted_call(&mut self, call_id: CallId, log: StoredLog, now: Timestamp) {
        self.unrecovered_calls.remove(&call_id);
        self.calls.insert(
            call_id,
            Call::new(log, true, self.disk.journals.entries.active_segment(), now),
        );
        self.trust_call(call_id);
    }

    /// Starts to vote on a call whose whole state has been appended to the journal.
    fn trust_call(&mut self, call_id: CallId) {
        if let Some(call) = self.calls.get_mut(&call_id) {
            call.is_trusted = true;
            let position = self.disk.journals.entries.appended_position();
            self.crash_recorder.add_trusted_call(call_id, position);
        }
    }
}
