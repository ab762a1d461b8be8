//! One replica of a log group.
//!
//! Each call's records and unarchived frames are in memory. The journal is read only at start.

mod append;
mod archive_throttle;
mod archiving;
mod calls;
mod catch_up;
mod checkpoints;
mod fence;
mod orphans;
mod peers;
mod read;
mod settings;

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use bytes::Bytes;
pub use calls::Replay;
use kiln_archive::SlotOwner;
use kiln_protocol::{CallId, ConnectionId, Timestamp};
use kiln_store::{JournalPair, Position};
use rustc_hash::{FxHashMap, FxHashSet};
pub use settings::{ReplicaSettings, ReplicaStatistics};

use self::archive_throttle::ArchiveThrottle;
use self::archiving::ArchiveQueue;
use self::calls::{ArchivedCalls, Call};
use self::catch_up::{CatchUp, Priority};
use self::checkpoints::PendingDeletion;
use self::orphans::WriterLink;
use self::peers::Peer;
use crate::incarnation::{IncarnationSet, Origin, build_incarnation};
use crate::stored_log::StoredLog;
use crate::wire::{Body, Message, ReplicaStatus, decode_message, encode_control};
use crate::{ProtocolError, REPLICA_COUNT, ReplicaId};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The period of archiving, orphan reports and segment deletion.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
const SUMMARY_INTERVAL: Duration = Duration::from_secs(1);
const PEER_COUNT: usize = REPLICA_COUNT - 1;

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
    journals: JournalPair,
    calls: FxHashMap<CallId, Box<Call>>,
    /// The calls known to exist on which this incarnation may not vote yet.
    unrecovered_calls: FxHashSet<CallId>,
    /// The journal position after the latest recovered call.
    recovered_position: Position,
    archived_calls: ArchivedCalls,
    peers: [Peer; PEER_COUNT],
    writers: Vec<WriterLink>,
    /// The status that the writers were last sent.
    announced_status: ReplicaStatus,
    catch_up: CatchUp,
    archive: ArchiveQueue,
    archive_throttle: ArchiveThrottle,
    archive_id: Option<u64>,
    slot_owners: [SlotOwner; REPLICA_COUNT],
    outgoing: VecDeque<(ConnectionId, Bytes)>,
    /// Votes, each of which is sent once the journal is synced to its position.
    unsynced_votes: VecDeque<(Position, ConnectionId, Body)>,
    pending_deletion: Option<PendingDeletion>,
    heartbeat_deadline: Timestamp,
    /// The end of the journal at the last heartbeat.
    heartbeat_position: Position,
    maintenance_deadline: Timestamp,
    seal_deadline: Timestamp,
    summary_deadline: Timestamp,
    is_draining: bool,
    is_cpu_busy: bool,
    /// The event loop or the archive does not keep up.
    is_busy: bool,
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
        Self {
            id,
            settings,
            incarnation,
            incarnations,
            journals,
            unrecovered_calls: replay.logs.keys().copied().collect(),
            calls: replay
                .logs
                .into_iter()
                .map(|(call_id, (log, checkpoint_segment))| {
                    let mut call = Call::new(log, false, 0, now);
                    call.checkpoints.first_segment = checkpoint_segment;
                    (call_id, call)
                })
                .collect(),
            recovered_position: Position::default(),
            archived_calls: replay.archived_calls,
            peers: [1, 2].map(|offset| Peer::new((id.slot + offset) % REPLICA_COUNT as u8)),
            writers: Vec::new(),
            announced_status: ReplicaStatus::default(),
            catch_up: CatchUp::default(),
            archive: ArchiveQueue::default(),
            archive_throttle: ArchiveThrottle::default(),
            archive_id: None,
            slot_owners: Default::default(),
            outgoing: VecDeque::new(),
            unsynced_votes: VecDeque::new(),
            pending_deletion: None,
            heartbeat_deadline: now,
            heartbeat_position: Position::default(),
            maintenance_deadline: now,
            seal_deadline: now,
            summary_deadline: now,
            is_draining: false,
            is_cpu_busy: false,
            is_busy: false,
            statistics: ReplicaStatistics::default(),
        }
    }

    /// Handles the end of any connection, dialled or accepted.
    pub fn handle_disconnected(&mut self, connection: ConnectionId) {
        if let Some(writer) = self.find_writer(connection) {
            writer.is_closed = true;
            self.maintenance_deadline = self.maintenance_deadline.min(self.get_link_deadline());
        }
        for peer in &mut self.peers {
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
        if let Some(writer) = self.find_writer(connection) {
            writer.heard_at = now;
        }
        let byte_count = message.len();
        let body = match decode_message(message)? {
            Message::Append(header, runs) => {
                return self.handle_append(connection, header, &runs, now);
            }
            Message::Control(body) => body,
        };
        match body {
            Body::WriterHello(hello) => self.handle_writer_hello(connection, &hello, now),
            Body::Fence(fence) => self.handle_fence(connection, &fence, now)?,
            Body::Read(read) => self.handle_read(connection, read),
            Body::Status(status) => self.handle_peer_status(connection, &status, now)?,
            Body::Fetch(fetch) => self.handle_fetch(connection, &fetch),
            Body::FetchReply(reply) => {
                self.handle_fetch_reply(connection, reply, byte_count, now)?
            }
            Body::ListCalls(request) => self.handle_list_calls(connection, request.incarnation),
            Body::CallList(list) => self.handle_call_list(connection, &list),
            Body::StoredParts(stored) => self.add_parts(&stored, now),
            Body::Archived(archived) => self.drop_archived_calls(archived.call_ids),
            Body::State(_)
            | Body::AppendReply(_)
            | Body::FenceReply(_)
            | Body::ReadReply(_)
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
        let JournalPair {
            entries,
            checkpoints,
        } = &mut self.journals;
        while let Some(event) = entries.poll_event().or_else(|| checkpoints.poll_event()) {
            if let kiln_store::Event::Failed(error) = event {
                return Err(error);
            }
        }
        self.send_synced_votes();
        self.delete_replaced_segments();
        if now >= self.heartbeat_deadline {
            self.heartbeat_deadline = now + HEARTBEAT_INTERVAL;
            let is_slow = self.journals.entries.synced_position() < self.heartbeat_position;
            self.archive_throttle.record_sync_delay(is_slow, now);
            self.heartbeat_position = self.journals.entries.appended_position();
            self.is_busy = self.is_cpu_busy || self.archive_throttle.is_slow(now);
            self.send_heartbeats();
        }
        if now >= self.maintenance_deadline {
            self.maintenance_deadline = now + MAINTENANCE_INTERVAL;
            self.run_maintenance(now);
        }
        self.start_catch_up_jobs(now);
        self.journals.entries.commit();
        Ok(())
    }

    /// Returns the time at which [`Self::handle_timeout`] is next needed.
    pub fn poll_timeout(&self) -> Timestamp {
        self.heartbeat_deadline
            .min(self.maintenance_deadline)
            .min(self.catch_up.poll_timeout())
    }

    /// Returns the next message. The messages of a connection must be delivered in this order.
    pub fn poll_transmit(&mut self) -> Option<(ConnectionId, Bytes)> {
        self.outgoing.pop_front()
    }

    /// Declares that the event loop has little spare time. The replica then counts as full for new
    /// calls, and catch-up in its group slows down.
    pub fn set_busy(&mut self, is_busy: bool) {
        self.is_cpu_busy = is_busy;
    }

    /// Makes writers prefer other groups. A group with two draining replicas gets no new calls.
    pub fn start_drain(&mut self) {
        self.is_draining = true;
    }

    /// Whether both peers have listed their calls and every call is recovered and synced.
    pub fn is_ready(&self) -> bool {
        self.unrecovered_calls.is_empty()
            && self.journals.entries.synced_position() >= self.recovered_position
            && self.peers.iter().all(|peer| peer.has_listed_calls)
    }

    /// The number of calls that are not yet archived.
    pub fn call_count(&self) -> usize {
        self.calls.len()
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
        &self.journals
    }

    /// Totals since the replica started.
    pub fn statistics(&self) -> ReplicaStatistics {
        self.statistics
    }

    fn run_maintenance(&mut self, now: Timestamp) {
        self.catch_up.cancel_expired_jobs(now);
        for call_id in Vec::from_iter(self.unrecovered_calls.iter().copied()) {
            self.request_catch_up(call_id, Priority::Idle, &[], now);
        }
        if now >= self.summary_deadline {
            self.summary_deadline = now + SUMMARY_INTERVAL;
            self.update_summaries();
        }
        self.report_orphans(now);
        self.archive_due_calls(now);
        self.reclaim_segments(now);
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
        if !self.calls.contains_key(&call_id) && self.is_initial_replica(call_id, origin) {
            self.insert_trusted_call(call_id, StoredLog::new(*origin), now);
        }
    }

    fn find_writer(&mut self, connection: ConnectionId) -> Option<&mut WriterLink> {
        self.writers
            .iter_mut()
            .find(|writer| writer.connection == connection)
    }

    fn insert_trusted_call(&mut self, call_id: CallId, log: StoredLog, now: Timestamp) {
        self.unrecovered_calls.remove(&call_id);
        self.calls.insert(
            call_id,
            Call::new(log, true, self.journals.entries.active_segment(), now),
        );
    }

    fn append_to_journal(&mut self, slices: &[&[u8]]) {
        let location = self.journals.entries.append(slices);
        self.statistics.journal_bytes += u64::from(location.length);
    }

    fn send_control(&mut self, connection: ConnectionId, body: Body) {
        self.outgoing.push_back((connection, encode_control(body)));
    }

    /// Sends `vote` once everything that is in memory now is on disk.
    fn send_after_sync(&mut self, connection: ConnectionId, vote: Body) {
        let position = self.journals.entries.appended_position();
        self.unsynced_votes.push_back((position, connection, vote));
    }

    fn send_synced_votes(&mut self) {
        let synced_position = self.journals.entries.synced_position();
        while let Some((_, connection, mut vote)) = self
            .unsynced_votes
            .pop_front_if(|vote| vote.0 <= synced_position)
        {
            match &mut vote {
                Body::AppendReply(reply) => reply.incarnation_digest = self.incarnations.digest(),
                Body::FenceReply(reply) => reply.incarnation_digest = self.incarnations.digest(),
                _ => {}
            }
            self.send_control(connection, vote);
        }
    }
}
