//! The quorum writer, which a controller embeds.

mod agent_audio;
mod api;
mod flush;
mod group;
mod group_choice;
mod health;
mod read;
mod replication;
mod retirement;
mod sequence;
mod tail;
mod takeover;
mod window;

use std::collections::VecDeque;
use std::time::Duration;

pub use api::*;
use bytes::Bytes;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::{CallId, ConnectionId, FRAME_DURATION, Timestamp};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;
use slab::Slab;

use self::agent_audio::{CallAudio, RetainedChunks};
use self::group::{Group, Link, Outbox};
use self::read::{PendingRead, ReadWindow};
use self::replication::Stall;
use self::sequence::{SentAppend, Sequences};
use self::tail::Tail;
use self::takeover::Takeover;
use crate::incarnation::{Origin, hash_token};
use crate::run::TermStart;
use crate::wire::{Body, Message, decode_message};
use crate::{LogLength, ProtocolError, ReplicaId, get_first_uploader};

/// The period of retransmissions, keepalives and takeover timeouts.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(125);
/// The reported load changes this rarely, because replicas that differ on it choose different adopters.
const LOAD_INTERVAL: Duration = Duration::from_secs(1);
/// How late the last frame of a run may be before the run is sent without it.
const JITTER_ALLOWANCE: Duration = Duration::from_millis(10);
const FIRST_TERM: u32 = 1;

/// Names one round of requests for one call, so that a late reply is ignored.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct CallKey {
    handle: CallHandle,
    generation: u32,
}

impl CallKey {
    fn to_request_id(self) -> u64 {
        u64::from(self.generation) << 32 | u64::from(self.handle.0)
    }

    fn from_request_id(request_id: u64) -> Self {
        Self {
            handle: CallHandle(request_id as u32),
            generation: (request_id >> 32) as u32,
        }
    }
}

struct Call {
    key: CallKey,
    group_index: u16,
    /// Present while the writer holds a term.
    tail: Option<Tail>,
    /// Present until the takeover is reported.
    takeover: Option<Box<Takeover>>,
    read: Option<Box<PendingRead>>,
    sent_append: Option<Box<SentAppend>>,
    adopted_frame_count: u32,
    /// The last frames of the adopted log, until they are read or the call appends.
    adopted_frames: Bytes,
    stall: Stall,
    audio: CallAudio,
    /// The call counts in its group's `background_count`.
    is_background: bool,
}

#[inline]
fn find_call(calls: &mut Slab<Call>, key: CallKey) -> Option<&mut Call> {
    calls
        .get_mut(key.handle.index())
        .filter(|call| call.key == key)
}

/// `Durable` is queued without the size of the other variants, because there is one for each run.
enum QueuedEvent {
    Durable(LogLength),
    Other(Box<WriterEvent>),
}

/// Appends to the logs of many calls in many groups, and takes calls over.
///
/// The driver connects to every log replica. After each batch of inputs it calls
/// [`Self::handle_timeout`], then drains [`Self::poll_transmit`] and [`Self::poll_event`].
pub struct Writer {
    settings: WriterSettings,
    /// The slot whose replicas share this writer's zone.
    zone: usize,
    rng: StdRng,
    calls: Slab<Call>,
    next_generation: u32,
    groups: Vec<Group>,
    /// The index in `groups` of each group that has been connected or named by a takeover.
    group_indexes: FxHashMap<u16, u16>,
    retired_groups: retirement::RetiredGroups,
    replicas: FxHashMap<ConnectionId, ReplicaId>,
    outbox: Outbox,
    events: VecDeque<(CallKey, QueuedEvent)>,
    orphans: VecDeque<CallId>,
    sequences: Sequences,
    retained_chunks: RetainedChunks,
    /// Calls to send at `flush_deadline`.
    urgent_calls: Vec<CallKey>,
    /// When to send each incomplete run. An entry is stale unless `linger_deadlines` agrees.
    lingering_calls: VecDeque<(Timestamp, CallKey)>,
    /// Indexed by handle. It is separate from the calls, so that it stays in the cache.
    linger_deadlines: Vec<Timestamp>,
    /// The frames that arrive within `linger_ms` of the first.
    run_length: u32,
    /// The time of the last [`Self::handle_timeout`].
    now: Timestamp,
    /// Calls whose read request is sent at `flush_deadline`.
    due_reads: Vec<CallKey>,
    read_window: ReadWindow,
    flush_deadline: Timestamp,
    tick_deadline: Timestamp,
    heartbeat_deadline: Timestamp,
}

impl Writer {
    /// Creates a writer. `seed` determines call ids and resume tokens, so outside a simulation it
    /// must come from the operating system.
    pub fn new(settings: WriterSettings, zone: u32, seed: [u8; 32]) -> Self {
        let mut rng = StdRng::from_seed(seed);
        Self {
            outbox: Outbox::new(rng.random(), settings.max_in_flight_bytes),
            run_length: 1 + (settings.linger_ms / FRAME_DURATION.as_millis() as u64) as u32,
            settings,
            zone: zone as usize,
            rng,
            calls: Slab::new(),
            next_generation: 0,
            groups: Vec::new(),
            group_indexes: FxHashMap::default(),
            retired_groups: Default::default(),
            replicas: FxHashMap::default(),
            events: VecDeque::new(),
            orphans: VecDeque::new(),
            sequences: Sequences::default(),
            retained_chunks: RetainedChunks::default(),
            urgent_calls: Vec::new(),
            lingering_calls: VecDeque::new(),
            linger_deadlines: Vec::new(),
            now: Timestamp::ZERO,
            due_reads: Vec::new(),
            read_window: ReadWindow::default(),
            flush_deadline: Timestamp::ZERO,
            tick_deadline: Timestamp::ZERO,
            heartbeat_deadline: Timestamp::ZERO,
        }
    }

    /// Registers a new connection to `replica`, which replaces any earlier one.
    pub fn handle_connected(
        &mut self,
        connection: ConnectionId,
        replica: ReplicaId,
        now: Timestamp,
    ) {
        let group_index = usize::from(self.intern_group(replica.group));
        let slot = usize::from(replica.slot);
        if let Some(link) = &self.groups[group_index].links[slot] {
            self.handle_disconnected(link.connection, now);
        }
        self.replicas.insert(connection, replica);
        let link = self.groups[group_index].links[slot].insert(Link::new(connection));
        self.outbox.send_hello(link, &[]);
    }

    /// Drops a connection and its votes, because the next one may reach another incarnation.
    pub fn handle_disconnected(&mut self, connection: ConnectionId, _now: Timestamp) {
        let Some(replica) = self.replicas.remove(&connection) else {
            return;
        };
        let group_index = self.intern_group(replica.group);
        let slot = usize::from(replica.slot);
        self.groups[usize::from(group_index)].links[slot] = None;
        self.discard_votes(group_index.into(), slot);
    }

    fn discard_votes(&mut self, group_index: usize, slot: usize) {
        for (_, call) in self
            .calls
            .iter_mut()
            .filter(|(_, call)| usize::from(call.group_index) == group_index)
        {
            if let Some(tail) = &mut call.tail {
                tail.synced_counts[slot] = None;
            }
            if let Some(takeover) = &mut call.takeover {
                takeover.discard_reply(slot);
            }
            if let Some(sent) = &mut call.sent_append {
                sent.handle_replica_loss(slot);
            }
        }
    }

    /// Handles a message from a replica. After an error, close the connection.
    pub fn handle_message(
        &mut self,
        connection: ConnectionId,
        message: Bytes,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        let &replica = self
            .replicas
            .get(&connection)
            .ok_or(ProtocolError::Unexpected)?;
        let group_index = usize::from(self.intern_group(replica.group));
        let slot = usize::from(replica.slot);
        if let Some(link) = &mut self.groups[group_index].links[slot] {
            link.unanswered_count = 0;
        }
        let Message::Control(body) = decode_message(message)? else {
            return Err(ProtocolError::Unexpected);
        };
        match body {
            Body::AppendReply(reply) => self.handle_append_reply(group_index, slot, &reply, now)?,
            Body::FenceReply(reply) => self.handle_fence_reply(slot, reply, now)?,
            Body::ReadReply(reply) => self.handle_read_reply(reply)?,
            Body::Status(status) => {
                status.check_sender(replica)?;
                if let Some(roster) = &status.roster {
                    self.retired_groups.roster.merge(roster);
                }
                if self.groups[group_index].list_initial_replicas()[slot].incarnation
                    != status.incarnation
                {
                    self.discard_votes(group_index, slot);
                }
                if self.groups[group_index].handle_status(slot, status, &mut self.outbox, now) {
                    self.recount_votes(group_index, now);
                }
            }
            Body::SequenceReply(reply) => self.handle_sequence_reply(group_index, slot, reply, now),
            Body::ArchivedChunks(chunks) => self.handle_chunk_confirmation(slot, &chunks.numbers),
            Body::Orphans(orphans) => self.orphans.extend(orphans.call_ids),
            _ => return Err(ProtocolError::Unexpected),
        }
        Ok(())
    }

    /// Sends the entries that are due and runs the timers. It is cheap when nothing is due.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.now = now;
        if now >= self.heartbeat_deadline {
            self.heartbeat_deadline = now + HEARTBEAT_INTERVAL;
            self.forget_retired_groups(now);
            for group in &mut self.groups {
                let is_idle = now - group.flushed_at >= HEARTBEAT_INTERVAL;
                for link in group.links.iter_mut().flatten() {
                    self.outbox.send_heartbeat(link, now);
                    if is_idle {
                        self.outbox.send_probe(link, now);
                    }
                }
            }
        }
        if now >= self.tick_deadline {
            self.tick_deadline = now + TICK_INTERVAL;
            self.handle_tick(now);
            self.handle_audio_tick(now);
        }
        self.flush_calls(now);
    }

    /// Sets the load by which the replicas share out orphans. With a limit of 0 this writer gets almost none.
    pub fn set_load(&mut self, load: kiln_liveness::Load, now: Timestamp) {
        let is_current = self.outbox.load.is_some_and(|(previous, set_at)| {
            now - set_at < LOAD_INTERVAL && (previous.limit == 0) == (load.limit == 0)
        });
        if !is_current {
            self.outbox.load = Some((load, now));
        }
    }

    /// Shows every replica that this writer runs, although it has not read their answers.
    pub fn send_keepalives(&mut self) {
        for link in (self.groups.iter()).flat_map(|group| group.links.iter().flatten()) {
            self.outbox.send_hello(link, &[]);
        }
    }

    /// Returns the time at which [`Self::handle_timeout`] is next needed.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let mut deadline = self.compute_flush_deadline();
        if !self.calls.is_empty() {
            deadline = deadline.min(self.tick_deadline);
        } else if !self.replicas.is_empty() {
            deadline = deadline.min(self.heartbeat_deadline);
        }
        (deadline != Timestamp::MAX).then_some(deadline)
    }

    /// Returns the next message. The messages of a connection must be delivered in this order.
    pub fn poll_transmit(&mut self) -> Option<(ConnectionId, Bytes)> {
        self.outbox.messages.pop_front()
    }

    /// Returns the next event.
    #[inline]
    pub fn poll_event(&mut self) -> Option<WriterEvent> {
        while let Some((key, event)) = self.events.pop_front() {
            if find_call(&mut self.calls, key).is_some() {
                return Some(match event {
                    QueuedEvent::Durable(length) => WriterEvent::Durable {
                        handle: key.handle,
                        length,
                    },
                    QueuedEvent::Other(event) => *event,
                });
            }
        }
        self.orphans
            .pop_front()
            .map(|call_id| WriterEvent::Orphan { call_id })
    }

    /// Lists the term and the durable prefix of each owned call whose term has started on a quorum.
    pub fn list_durable_logs(&self) -> impl Iterator<Item = (CallId, u32, LogLength)> {
        self.calls.iter().filter_map(|(_, call)| {
            let tail = call
                .tail
                .as_ref()
                .filter(|tail| call.takeover.is_none() && tail.committed_count().is_some())?;
            Some((tail.call_id, tail.term, tail.base_length()))
        })
    }

    /// Sets whether the replicas are told that this writer's messages will be late.
    pub fn set_starved(&mut self, is_starved: bool) {
        if is_starved != self.outbox.is_starved {
            self.heartbeat_deadline = Timestamp::ZERO;
        }
        self.outbox.is_starved = is_starved;
    }

    /// Totals since the writer was created.
    pub fn statistics(&self) -> WriterStatistics {
        self.outbox.statistics
    }

    /// Returns whether a group accepts calls.
    pub fn can_open(&self, now: Timestamp) -> bool {
        (self.groups.iter()).any(|group| group.assess_availability(now).is_ok())
    }

    /// Returns the calls, of all writers, that the groups can serve.
    pub fn compute_call_limit(&self, now: Timestamp) -> u32 {
        self.groups
            .iter()
            .map(|group| group.compute_call_limit(now))
            .fold(0, u32::saturating_add)
    }

    /// Lists each group that has a standing queue, with this writer's calls that it can serve.
    pub fn list_capacities(&self) -> impl Iterator<Item = (u16, u32)> {
        (self.group_indexes.iter()).filter_map(|(&log_group, &index)| {
            Some((
                log_group,
                self.groups[usize::from(index)].window.get_capacity()?,
            ))
        })
    }

    /// Returns whether any group's replies are slow. A takeover then takes long and adds load.
    pub fn is_slow(&self, now: Timestamp) -> bool {
        self.groups.iter().any(|group| group.is_slow(now))
    }

    /// Returns whether any group has two reachable replicas, however slow.
    pub fn has_quorum(&self, now: Timestamp) -> bool {
        self.list_quorum_groups(now).next().is_some()
    }

    /// Lists the log groups that have two reachable replicas, however slow.
    pub fn list_quorum_groups(&self, now: Timestamp) -> impl Iterator<Item = u16> {
        (self.group_indexes.iter())
            .filter(move |&(_, &index)| self.groups[usize::from(index)].has_quorum(now))
            .map(|(&log_group, _)| log_group)
    }

    /// Opens a call in a healthy group. `unix_ms` only orders call ids.
    pub fn open_call(&mut self, unix_ms: u64, now: Timestamp) -> Result<OpenedCall, OpenError> {
        let log_group = self.choose_group(now)?;
        let group_index = self.intern_group(log_group);
        // The uploader and the writer hold the agent's audio, so they must not fail together.
        let call_id = std::iter::repeat_with(|| CallId::new(unix_ms, log_group, self.rng.random()))
            .find(|&call_id| get_first_uploader(call_id) != self.zone)
            .expect("the iterator is infinite");
        let resume_token = Bytes::copy_from_slice(&self.rng.random::<[u8; 16]>());
        let origin = Origin {
            replicas: self.groups[usize::from(group_index)].list_initial_replicas(),
            token_hash: hash_token(&resume_token),
        };
        let call = self.insert_call(call_id);
        call.tail = Some(Tail::new(
            call_id,
            FIRST_TERM,
            TermStart {
                origin,
                base_term: 0,
            },
            0,
        ));
        let key = call.key;
        self.urgent_calls.push(key);
        Ok(OpenedCall {
            handle: key.handle,
            call_id,
            resume_token,
            term: FIRST_TERM,
        })
    }

    /// Starts to load the call's state into the cache, ahead of [`Self::prefetch_buffer`].
    #[inline]
    pub fn prefetch_state(&self, handle: CallHandle) {
        if let Some(call) = self.calls.get(handle.index()) {
            kiln_protocol::prefetch_bytes::<Call>(call, size_of::<Call>());
        }
    }

    /// Starts to load the memory that [`Self::append_frames`] will write.
    #[inline]
    pub fn prefetch_buffer(&self, handle: CallHandle) {
        if let Some(Call {
            tail: Some(tail), ..
        }) = self.calls.get(handle.index())
        {
            tail.prefetch_next_frame(self.run_length);
        }
    }

    /// Appends caller frames, which wait for `linger_ms`. Returns the new length.
    #[inline]
    pub fn append_frames(
        &mut self,
        handle: CallHandle,
        frames: &[CallerFrame],
    ) -> Result<LogLength, AppendError> {
        // Half of the limit is reserved for records.
        let tail =
            self.prepare_append(handle, Flush::Deferred, self.settings.max_pending_bytes / 2)?;
        tail.push_frames(frames);
        let length = tail.end_length();
        if tail.count_unsent_entries() >= self.run_length {
            self.encode_or_defer_call(self.calls[handle.index()].key, Flush::Deferred);
        }
        Ok(length)
    }

    /// Declares that a new owner needs no frame before `frame`, given the entries appended so far.
    /// The replicas keep up to 2 minutes of later frames in memory and return them with a takeover.
    #[inline]
    pub fn set_replay_start(&mut self, handle: CallHandle, frame: u32) {
        if let Some(Call {
            tail: Some(tail),
            takeover: None,
            ..
        }) = self.calls.get_mut(handle.index())
        {
            tail.set_replay_start(frame);
        }
    }

    /// Returns a frame that was passed to [`Self::set_replay_start`] for a durable prefix, or 0.
    pub fn get_replay_start(&self, handle: CallHandle) -> u32 {
        let tail = self
            .calls
            .get(handle.index())
            .and_then(|call| call.tail.as_ref());
        tail.map_or(0, |tail| tail.replay_start)
    }

    /// Appends a control record. Returns the new length.
    pub fn append_record(
        &mut self,
        handle: CallHandle,
        record: Bytes,
        flush: Flush,
    ) -> Result<LogLength, AppendError> {
        let tail = self.prepare_append(handle, flush, self.settings.max_pending_bytes)?;
        tail.push_record(record);
        Ok(tail.end_length())
    }

    /// Appends the last record, even if the buffer is full. Once it is durable, the replicas
    /// archive the call. Returns the final length.
    pub fn close_call(
        &mut self,
        handle: CallHandle,
        record: Bytes,
    ) -> Result<LogLength, AppendError> {
        let tail = self.prepare_append(handle, Flush::Immediate, usize::MAX)?;
        tail.push_record(record);
        tail.is_closed = true;
        let length = tail.end_length();
        self.broadcast_call_audio(handle);
        Ok(length)
    }

    /// Frees `handle` and drops its queued events. A call without a durable close record and
    /// without another writer becomes an orphan. Entries that are not yet durable may be dropped.
    pub fn release_call(&mut self, handle: CallHandle) {
        if let Some(call) = self.calls.get(handle.index()) {
            self.seal_chunk(call.key);
        }
        let Some(call) = self.calls.try_remove(handle.index()) else {
            return;
        };
        let group = &mut self.groups[usize::from(call.group_index)];
        group.call_count -= 1;
        group.background_count -= usize::from(call.is_background);
        if let Some(mut tail) = call.tail
            && (tail.has_unannounced_commit() || tail.has_unsent_entries())
        {
            // Entries that were held back by congestion could exceed the message size limit.
            if group.batch.is_full() && tail.sent_count.is_some() {
                tail.encode_keepalive(call.key, &mut group.batch, tail.sent_at);
            } else {
                tail.encode_unsent(call.key, &mut group.batch, tail.sent_at);
            }
            // The key is stale, but it makes `poll_timeout` request a flush of the batch.
            self.urgent_calls.push(call.key);
        }
    }

    #[inline]
    fn prepare_append(
        &mut self,
        handle: CallHandle,
        flush: Flush,
        max_pending_bytes: usize,
    ) -> Result<&mut Tail, AppendError> {
        let Some(Call {
            key,
            tail: Some(tail),
            takeover: None,
            ..
        }) = self.calls.get_mut(handle.index())
        else {
            return Err(AppendError::NotOwner);
        };
        if tail.is_closed {
            return Err(AppendError::Closed);
        }
        if tail.pending_bytes() >= max_pending_bytes {
            return Err(AppendError::BufferFull);
        }
        // The first entries of a term are the frames that the client is waiting to have acknowledged.
        if flush == Flush::Immediate || std::mem::take(&mut tail.is_new) {
            self.urgent_calls.push(*key);
        } else if !tail.has_unsent_entries() {
            let deadline =
                self.now + Duration::from_millis(self.settings.linger_ms) + JITTER_ALLOWANCE;
            self.linger_deadlines[handle.index()] = deadline;
            self.lingering_calls.push_back((deadline, *key));
        }
        Ok(tail)
    }

    fn intern_group(&mut self, log_group: u16) -> u16 {
        *self.group_indexes.entry(log_group).or_insert_with(|| {
            self.retired_groups.free_indexes.pop().unwrap_or_else(|| {
                self.groups.push(Group::default());
                (self.groups.len() - 1) as u16
            })
        })
    }

    fn allocate_key(&mut self, handle: CallHandle) -> CallKey {
        self.next_generation = self.next_generation.wrapping_add(1);
        CallKey {
            handle,
            generation: self.next_generation,
        }
    }

    fn insert_call(&mut self, call_id: CallId) -> &mut Call {
        let group_index = self.intern_group(call_id.log_group());
        self.groups[usize::from(group_index)].call_count += 1;
        let key = self.allocate_key(CallHandle(self.calls.vacant_key() as u32));
        if self.linger_deadlines.len() <= key.handle.index() {
            self.linger_deadlines.push(Timestamp::MAX);
        }
        self.calls.vacant_entry().insert(Call {
            key,
            group_index,
            tail: None,
            takeover: None,
            read: None,
            sent_append: None,
            adopted_frame_count: 0,
            adopted_frames: Bytes::new(),
            stall: Stall::default(),
            audio: CallAudio::default(),
            is_background: false,
        })
    }

    fn emit_event(&mut self, key: CallKey, event: WriterEvent) {
        self.events
            .push_back((key, QueuedEvent::Other(Box::new(event))));
    }
}
