//! The writer's connections to one log group, and the batches in flight on them.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kiln_protocol::{ConnectionId, Timestamp};
use zerocopy::IntoBytes;

use super::agent_audio::AudioRoutes;
use super::group_choice::Availability;
use super::health::Health;
use super::window::{Demand, Window};
use super::{CallKey, OpenError, Priority, WriterStatistics};
use crate::REPLICA_COUNT;
use crate::incarnation::{IncarnationSet, InitialReplica, Origin};
use crate::run::OutgoingRun;
use crate::wire::{AppendReply, BatchHeader, Body, ReplicaStatus, WriterHello, encode_control};

/// Small enough to stay in the CPU cache on its way to three sockets.
const MAX_BATCH_BYTES: usize = 180 << 10;
/// A replica with an older unanswered batch is not counted when a group is chosen for a new call.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
/// A replica that has answered nothing for this long may be stopped, not only slow.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_UNANSWERED_HEARTBEATS: u32 = 2;
/// A silent replica gets no batch after this long, if the others have a quorum. Queueing for it would
/// grow the heap, whose page faults take a fifth of a controller's time just after a zone's loss.
const MAX_SILENCE: Duration = Duration::from_secs(2);
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);
const SLOT_PAIRS: [(usize, usize); 3] = [(0, 1), (0, 2), (1, 2)];

/// Runs that have not been sent yet.
#[derive(Default)]
pub(super) struct BatchBuilder {
    /// Space for the header, then the runs.
    message: Vec<u8>,
    previous_byte_count: usize,
    run_ends: Vec<RunEnd>,
}

/// The log length that a replica confirms by accepting a run.
#[derive(Clone, Copy)]
pub(super) struct RunEnd {
    pub key: CallKey,
    pub entry_count: u32,
}

impl BatchBuilder {
    #[inline]
    pub fn push_run(&mut self, key: CallKey, run: OutgoingRun<'_>) {
        if self.message.is_empty() {
            self.message.reserve(self.previous_byte_count * 2);
            self.message.resize(size_of::<BatchHeader>(), 0);
        }
        run.encode(&mut self.message);
        self.run_ends.push(RunEnd {
            key,
            entry_count: run.end_index(),
        });
    }

    pub fn byte_count(&self) -> usize {
        self.message.len()
    }

    pub fn is_full(&self) -> bool {
        self.message.len() >= MAX_BATCH_BYTES
    }
}

struct InFlightBatch {
    sequence: u64,
    sent_at: Timestamp,
    byte_count: usize,
    is_retransmission: bool,
    run_ends: Arc<[RunEnd]>,
}

impl InFlightBatch {
    fn is_probe(&self) -> bool {
        self.run_ends.is_empty()
    }
}

/// A connection to one incarnation of a replica.
pub(super) struct Link {
    pub connection: ConnectionId,
    /// The digest of the replica's latest incarnation set. A vote remains true while its
    /// incarnation lives, so every vote on this connection counts with this digest.
    pub incarnation_digest: Option<u64>,
    /// The heartbeats since the replica's last message.
    pub unanswered_count: u32,
    status: ReplicaStatus,
    in_flight: VecDeque<InFlightBatch>,
    in_flight_bytes: usize,
    has_overflowed: bool,
    health: Health,
    sync_latency: Duration,
    /// The other writers' calls on the replica, as of its latest answer to a heartbeat.
    foreign_call_count: Option<usize>,
    /// Of the latest heartbeats. The shortest leaves out pauses.
    round_trips: [Duration; 4],
}

impl Link {
    pub fn new(connection: ConnectionId) -> Self {
        Self {
            connection,
            incarnation_digest: None,
            unanswered_count: 0,
            status: ReplicaStatus::default(),
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            has_overflowed: false,
            health: Health::default(),
            sync_latency: Duration::ZERO,
            foreign_call_count: None,
            round_trips: Default::default(),
        }
    }

    fn complete_batch(&mut self, reply: &AppendReply, now: Timestamp) -> Option<InFlightBatch> {
        let batch = self
            .in_flight
            .pop_front_if(|batch| batch.sequence == reply.sequence)?;
        self.has_overflowed &= !self.in_flight.is_empty();
        // A probe's latency does not make this writer overloaded.
        if batch.is_probe() {
            self.health.replied_at = now;
            return Some(batch);
        }
        // Rejections of calls that cannot be recovered say nothing about the other calls.
        let gap_count = match self.status.is_recovery_blocked {
            true => 0,
            false => reply
                .rejected_runs
                .len()
                .saturating_sub(reply.fenced_runs.len()),
        };
        self.health.record_reply(
            now - batch.sent_at,
            gap_count,
            batch.run_ends.len(),
            self.status.is_busy && self.status.is_full(),
            now,
        );
        self.in_flight_bytes -= batch.byte_count;
        Some(batch)
    }

    /// Whether the replica has answered every batch that was sent at or before `time`.
    pub fn has_answered_through(&self, time: Timestamp) -> bool {
        self.in_flight
            .front()
            .is_none_or(|batch| batch.sent_at > time)
    }

    /// Whether the replica is replying, but has not yet reached the batches sent at `time`.
    pub fn is_processing_backlog(&self, time: Timestamp, now: Timestamp) -> bool {
        !self.has_answered_through(time)
            && !self.has_overflowed
            && now < self.health.replied_at + PROGRESS_TIMEOUT
    }

    /// The age of the oldest unanswered batch.
    fn compute_delay(&self, now: Timestamp) -> Duration {
        self.in_flight
            .front()
            .map_or(Duration::ZERO, |batch| now - batch.sent_at)
    }

    /// Whether the replica rejects the calls that it has not voted on since it started.
    pub fn is_recovery_blocked(&self) -> bool {
        self.status.is_recovery_blocked
    }

    pub fn status(&self) -> &ReplicaStatus {
        &self.status
    }

    /// Whether the replica answers heartbeats.
    pub fn is_answering(&self) -> bool {
        self.unanswered_count <= MAX_UNANSWERED_HEARTBEATS
    }

    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// Whether the replica completes syncs, however late.
    fn is_reachable(&self, now: Timestamp) -> bool {
        self.compute_delay(now).min(now - self.health.replied_at) < RESPONSE_TIMEOUT
    }

    fn is_responsive(&self, now: Timestamp) -> bool {
        !self.has_overflowed
            && !self.health.is_slow(now)
            && !self.health.is_lagging(now)
            && self.compute_delay(now) < RESPONSE_TIMEOUT
    }
}

/// Outgoing messages.
pub(super) struct Outbox {
    pub messages: VecDeque<(ConnectionId, Bytes)>,
    pub statistics: WriterStatistics,
    pub writer_id: u64,
    /// The load that heartbeats carry, and when it was set.
    pub load: Option<(kiln_liveness::Load, Timestamp)>,
    pub is_starved: bool,
    next_sequence: u64,
    max_in_flight_bytes: usize,
}

impl Outbox {
    pub fn new(writer_id: u64, max_in_flight_bytes: usize) -> Self {
        Self {
            messages: VecDeque::new(),
            statistics: WriterStatistics::default(),
            writer_id,
            load: None,
            is_starved: false,
            next_sequence: 0,
            max_in_flight_bytes,
        }
    }

    pub fn send_control(&mut self, link: &Link, body: Body) {
        self.messages
            .push_back((link.connection, encode_control(body)));
    }

    pub fn send_hello(&mut self, link: &Link, incarnations: &[u64]) {
        let hello = WriterHello {
            incarnations: incarnations.to_vec(),
            writer_id: self.writer_id,
            ..Default::default()
        };
        self.send_control(link, Body::WriterHello(hello));
    }

    pub fn send_heartbeat(&mut self, link: &mut Link, now: Timestamp) {
        let hello = WriterHello {
            incarnations: Vec::new(),
            writer_id: self.writer_id,
            unanswered_count: Some(link.unanswered_count),
            call_count: self.load.map(|(load, _)| load.call_count),
            call_limit: self.load.map(|(load, _)| load.limit),
            clock_us: Some(now.as_micros()),
            is_starved: self.is_starved.then_some(true),
        };
        link.unanswered_count += 1;
        self.send_control(link, Body::WriterHello(hello));
    }

    /// Sends an empty batch, unless one is in flight. Its reply waits for the other writers' syncs, so a
    /// writer without calls in a stalled group reports it as late too, and attracts none of their calls.
    pub fn send_probe(&mut self, link: &mut Link, now: Timestamp) {
        if !link.in_flight.is_empty() || link.incarnation_digest.is_none() {
            return;
        }
        let header = BatchHeader::new(self.next_sequence, false);
        link.in_flight.push_back(InFlightBatch {
            sequence: self.next_sequence,
            sent_at: now,
            byte_count: 0,
            is_retransmission: false,
            run_ends: Arc::default(),
        });
        self.next_sequence += 1;
        (self.messages).push_back((link.connection, Bytes::copy_from_slice(header.as_bytes())));
    }

    /// Empties `batch` into one message for each of `links` that has not overflowed.
    pub fn send_batch(
        &mut self,
        batch: &mut BatchBuilder,
        links: &mut [Option<Link>],
        is_retransmission: bool,
        now: Timestamp,
    ) {
        if batch.message.is_empty() {
            return;
        }
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        let header = BatchHeader::new(sequence, is_retransmission);
        batch.message[..size_of::<BatchHeader>()].copy_from_slice(header.as_bytes());
        batch.previous_byte_count = batch.message.len().min(MAX_BATCH_BYTES);
        let message = Bytes::from(std::mem::take(&mut batch.message));
        let run_ends: Arc<[RunEnd]> = batch.run_ends.as_slice().into();
        batch.run_ends.clear();
        let answering_links = links.iter().flatten().filter(|link| link.is_answering());
        let has_other_quorum = answering_links.count() > REPLICA_COUNT / 2;
        for link in links
            .iter_mut()
            .flatten()
            .filter(|link| !link.has_overflowed)
        {
            link.in_flight_bytes += message.len();
            link.in_flight.push_back(InFlightBatch {
                sequence,
                sent_at: now,
                byte_count: message.len(),
                is_retransmission,
                run_ends: run_ends.clone(),
            });
            let is_stopped = !link.is_answering() && link.compute_delay(now) >= MAX_SILENCE;
            link.has_overflowed =
                link.in_flight_bytes > self.max_in_flight_bytes || (is_stopped && has_other_quorum);
            self.statistics.replica_overflows += u64::from(link.has_overflowed);
            self.messages.push_back((link.connection, message.clone()));
        }
    }
}

#[derive(Default)]
pub(super) struct Group {
    pub links: [Option<Link>; REPLICA_COUNT],
    pub batch: BatchBuilder,
    /// The calls of this writer in the group.
    pub call_count: usize,
    /// Those of them with [`Priority::Background`].
    pub background_count: usize,
    pub window: Window,
    pub flushed_at: Timestamp,
    /// `batch` has an entry that is sent with the next flush of immediate records.
    pub is_batch_urgent: bool,
    /// As of the last [`Self::update_congestion`].
    pub is_congested: bool,
    /// The calls whose entries wait for the window, each with its priority and its start in Unix milliseconds.
    pub deferred_calls: BinaryHeap<Reverse<(Priority, u64, CallKey)>>,
    /// Since when `deferred_calls` has had an entry.
    pub deferring_since: Option<Timestamp>,
    /// The calls that wait with [`Priority::Background`], in the order of arrival.
    pub background_calls: VecDeque<CallKey>,
    /// The sequences of recent batches whose runs are all committed, each at its remainder. Further
    /// votes on them change nothing.
    pub committed_batches: [Option<u64>; 32],
    pub audio_routes: AudioRoutes,
    /// The union of the sets that the replicas have reported.
    incarnations: IncarnationSet,
}

impl Group {
    /// Records `status`, and relays missing incarnations so that the replicas' sets converge even
    /// if they cannot reach each other. Returns whether the set of `slot` has changed.
    pub fn handle_status(
        &mut self,
        slot: usize,
        status: ReplicaStatus,
        outbox: &mut Outbox,
        now: Timestamp,
    ) -> bool {
        let mut has_changed = false;
        let mut reported = IncarnationSet::default();
        reported.merge(&status.incarnations);
        self.incarnations.merge(&status.incarnations);
        if let Some(link) = &mut self.links[slot] {
            has_changed = link.incarnation_digest != Some(reported.digest());
            link.incarnation_digest = Some(reported.digest());
            if status.is_falling_behind() {
                link.health.record_falling_behind(now);
            }
            if let Some(clock_us) = status.echoed_clock_us {
                link.round_trips.rotate_right(1);
                link.round_trips[0] = now - Timestamp::from_micros(clock_us);
                link.sync_latency = Duration::from_micros(status.sync_latency_us().into());
            }
            if let Some(call_count) = status.call_count {
                link.foreign_call_count =
                    Some((call_count as usize).saturating_sub(self.call_count));
            }
            link.status = status;
        }
        for link in self.links.iter().flatten() {
            if link
                .incarnation_digest
                .is_some_and(|digest| digest != self.incarnations.digest())
            {
                outbox.send_hello(link, self.incarnations.ids());
            }
        }
        has_changed
    }

    /// Checks if a quorum needs a replica whose window is full. Entries then wait in their calls.
    pub fn update_congestion(&mut self, outbox: &Outbox, now: Timestamp) {
        let mut byte_counts = self.links.each_ref().map(|link| {
            link.as_ref().map(|link| match link.has_overflowed {
                true => usize::MAX,
                false => link.in_flight_bytes,
            })
        });
        let most_bytes = byte_counts.into_iter().max().flatten();
        let link_count = byte_counts.iter().flatten().count();
        // A lagging replica answers quickly, but its answers are no votes.
        for (byte_count, link) in byte_counts.iter_mut().zip(&self.links) {
            if link.as_ref().is_none_or(|link| link.health.is_lagging(now)) {
                *byte_count = most_bytes;
            }
        }
        byte_counts.sort_unstable();
        let byte_count = byte_counts[REPLICA_COUNT / 2].unwrap_or(0);
        let demand = self.measure_demand();
        // An overflow would add retransmissions to the load of an overloaded disk.
        self.is_congested = link_count > REPLICA_COUNT / 2
            && (byte_count >= outbox.max_in_flight_bytes / 4
                || !(self.window).check_room(byte_count + self.batch.byte_count(), demand, now));
    }

    fn measure_demand(&self) -> Demand {
        let mut latencies = self.links.each_ref().map(|link| {
            let link = link.as_ref().filter(|link| link.is_answering())?;
            Some(link.sync_latency + link.round_trips.into_iter().min()?)
        });
        latencies.sort_unstable();
        let quorum_latencies = latencies.into_iter().flatten().take(REPLICA_COUNT / 2 + 1);
        Demand {
            call_count: self.call_count - self.background_count,
            is_waiting: !self.deferred_calls.is_empty(),
            latency: quorum_latencies.last().unwrap_or_default(),
        }
    }

    /// Removes the oldest batch of `slot`, which `reply` must be for, and returns its runs.
    pub fn complete_batch(
        &mut self,
        slot: usize,
        reply: &AppendReply,
        now: Timestamp,
    ) -> Option<Arc<[RunEnd]>> {
        let link = (self.links[slot].as_mut())
            .filter(|link| link.incarnation_digest == Some(reply.incarnation_digest))?;
        let InFlightBatch {
            sent_at,
            is_retransmission,
            run_ends,
            ..
        } = link.complete_batch(reply, now)?;
        let answered_links = (self.links.iter().flatten())
            .filter(|link| !link.has_overflowed && link.has_answered_through(sent_at));
        if !is_retransmission && !run_ends.is_empty() && answered_links.count() > REPLICA_COUNT / 2
        {
            self.window
                .record_reply(sent_at, self.measure_demand(), now);
        }
        Some(run_ends)
    }

    /// The time that a request currently waits at the second fastest replica that is not lagging.
    /// Timeouts grow with it, so that retries do not add load to a group that is only behind.
    pub fn compute_queue_delay(&self, now: Timestamp) -> Duration {
        let mut delays = self.links.each_ref().map(|link| {
            link.as_ref()
                .filter(|link| !link.health.is_lagging(now))
                .map(|link| link.compute_delay(now))
        });
        delays.sort();
        delays
            .into_iter()
            .flatten()
            .take(REPLICA_COUNT / 2 + 1)
            .last()
            .unwrap_or_default()
            .min(MAX_QUEUE_DELAY)
    }

    /// Returns the calls, of all writers, that a quorum of the reachable replicas can serve.
    pub fn compute_call_limit(&self, now: Timestamp) -> u32 {
        // A stalled group's calls still count against the cluster's limit. If every writer left the
        // group out, each stall would refuse calls that the other groups have room for.
        let is_probed = |link: &Link| link.in_flight.front().is_some_and(InFlightBatch::is_probe);
        let mut limits = self.links.each_ref().map(|link| {
            link.as_ref()
                .filter(|link| link.is_reachable(now) || is_probed(link))
                .map_or(0, |link| link.status.call_limit.unwrap_or(u32::MAX))
        });
        limits.sort_unstable();
        limits[REPLICA_COUNT / 2]
    }

    /// Whether two reachable replicas can vote together.
    pub fn has_quorum(&self, now: Timestamp) -> bool {
        let is_reachable = |slot: usize| {
            self.links[slot]
                .as_ref()
                .is_some_and(|link| link.is_reachable(now))
        };
        self.iter_quorums()
            .any(|(first, second)| is_reachable(first) && is_reachable(second))
    }

    /// Whether every quorum needs a replica whose disk is about to fill or cannot keep up.
    #[inline]
    pub fn is_disk_exhausted(&self, now: Timestamp) -> bool {
        let links = self.links.iter().flatten();
        let short_count = links
            .clone()
            .filter(|link| link.status.is_short_of_space() || link.health.is_saturated(now))
            .count();
        short_count > 0 && links.count() - short_count <= REPLICA_COUNT / 2
    }

    /// Whether every quorum needs a replica that replies slowly.
    pub fn is_slow(&self, now: Timestamp) -> bool {
        let mut links = self.links.iter().flatten();
        links.clone().filter(|link| link.is_responsive(now)).count() <= REPLICA_COUNT / 2
            && links.any(|link| link.health.is_slow(now))
    }

    pub fn flush_batch(&mut self, outbox: &mut Outbox, now: Timestamp) {
        outbox.send_batch(&mut self.batch, &mut self.links, false, now);
        self.flushed_at = now;
        self.is_batch_urgent = false;
        self.update_congestion(outbox, now);
    }

    /// Iterates over the pairs of slots whose votes count together.
    #[inline]
    pub fn iter_quorums(&self) -> impl Iterator<Item = (usize, usize)> + use<> {
        let digests = self
            .links
            .each_ref()
            .map(|link| link.as_ref()?.incarnation_digest);
        SLOT_PAIRS.into_iter().filter(move |&(first, second)| {
            digests[first].is_some() && digests[first] == digests[second]
        })
    }

    /// Returns how well the group can serve another call.
    pub fn assess_availability(&self, now: Timestamp) -> Result<Availability, OpenError> {
        let count_quorums = |predicate: &dyn Fn(&Link) -> bool| {
            let qualifies = |slot: usize| {
                self.links[slot]
                    .as_ref()
                    .is_some_and(|link| link.is_responsive(now) && predicate(link))
            };
            self.iter_quorums()
                .filter(|&(first, second)| qualifies(first) && qualifies(second))
                .count()
        };
        if count_quorums(&|_| true) == 0 {
            return Err(OpenError::NoQuorum);
        }
        if count_quorums(&|link| link.status.has_capacity) == 0 {
            return Err(OpenError::DiskFull);
        }
        if self.window.get_capacity().is_some()
            || count_quorums(&|link| !link.status.is_full()) == 0
        {
            return Ok(Availability::Full);
        }
        let is_healthy =
            count_quorums(&|link| link.status.has_capacity && !link.status.is_degraded)
                == SLOT_PAIRS.len();
        Ok(match is_healthy {
            true => Availability::Healthy,
            false => Availability::Degraded,
        })
    }

    /// Returns the calls of all writers: the latest report, with this writer's calls as they are now.
    pub fn estimate_total_call_count(&self) -> Option<usize> {
        let links = self.links.iter().flatten();
        let foreign_counts = links
            .filter(|link| link.is_answering())
            .filter_map(|link| link.foreign_call_count);
        Some(foreign_counts.max()? + self.call_count)
    }

    /// Whether every slot has an incarnation other than that of `origin`. None of them creates the call.
    pub fn has_replaced_all(&self, origin: &Origin) -> bool {
        let current = self
            .list_initial_replicas()
            .map(|replica| replica.incarnation);
        (current.into_iter().zip(origin.list_incarnations()))
            .all(|(current, initial)| current != 0 && current != initial)
    }

    pub fn list_initial_replicas(&self) -> [InitialReplica; REPLICA_COUNT] {
        self.links.each_ref().map(|link| {
            link.as_ref()
                .map_or_else(InitialReplica::default, |link| InitialReplica {
                    incarnation: link.status.incarnation,
                    archived_count: link.status.archived_count,
                })
        })
    }
}
