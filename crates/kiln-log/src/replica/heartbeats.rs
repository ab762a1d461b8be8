//! Heartbeats, incarnation sets and the listing of the calls to recover.

use std::time::Duration;

use kiln_liveness::MIN_NODE_LIMIT;
use kiln_protocol::{ConnectionId, Timestamp};

use super::{PEER_COUNT, Phase, Replica};
use crate::ProtocolError;
use crate::incarnation::build_incarnation;
use crate::wire::{Body, CallList, ListCalls, ReplicaStatus, WriterHello};

/// The least journal bytes of one call in one millisecond: caller frames, run headers and records.
const CALL_BYTES_PER_MS: u64 = 9;
/// A replica that has to copy more than one in this many calls is behind.
const BEHIND_CALL_DIVISOR: usize = 8;

impl Replica {
    /// Registers the connection that the driver dialled to the peer in `slot`.
    pub fn handle_peer_connected(&mut self, connection: ConnectionId, slot: u8) {
        let Some(peer) = self.peers.links.iter_mut().find(|peer| peer.slot == slot) else {
            return;
        };
        (peer.connection, peer.assembler) = (Some(connection), Default::default());
        if !peer.has_listed_calls {
            self.outbox.send_control(
                connection,
                Body::ListCalls(ListCalls {
                    incarnation: Some(self.incarnation),
                    group: Some(self.id.group.into()),
                }),
            );
        }
        self.deadlines.heartbeat = Timestamp::ZERO;
    }

    pub(super) fn is_group_busy(&self, now: Timestamp) -> bool {
        self.is_busy(now) || self.peers.has_busy_peer(now)
    }

    /// Whether the event loop or the disk does not keep up.
    fn is_busy(&self, now: Timestamp) -> bool {
        self.is_cpu_busy || self.disk.is_overloaded(now)
    }

    /// Returns the index of the peer that sent a reply. Only replies to this incarnation count.
    pub(super) fn identify_peer(
        &self,
        connection: ConnectionId,
        echoed_incarnation: Option<u64>,
    ) -> Option<usize> {
        let index = self
            .peers
            .links
            .iter()
            .position(|peer| peer.connection == Some(connection));
        index.filter(|_| echoed_incarnation == Some(self.incarnation))
    }

    pub(super) fn handle_peer_status(
        &mut self,
        connection: ConnectionId,
        status: &ReplicaStatus,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        if self.peers.have_all_been_silent(now) {
            self.record_absence(now);
        }
        if self.peers.record_status(status, now)? {
            // It may get no heartbeats, because this replica dials one machine for each slot.
            self.outbox
                .send_control(connection, Body::Status(self.build_status(now)));
        }
        self.merge_incarnations(&status.incarnations, now);
        Ok(())
    }

    pub(super) fn handle_writer_hello(
        &mut self,
        connection: ConnectionId,
        hello: &WriterHello,
        now: Timestamp,
    ) {
        self.merge_incarnations(&hello.incarnations, now);
        let is_new = !self.writers.contains(connection);
        if is_new {
            self.announce_status(now);
            self.writers.add_link(connection, hello.writer_id, now);
        }
        if let (Some(call_count), Some(limit)) = (hello.call_count, hello.call_limit) {
            (self.writers).record_load(connection, kiln_liveness::Load { call_count, limit });
        }
        if let Some(count) = hello.unanswered_count {
            self.writers
                .record_unanswered_count(connection, count, hello.is_starved(), now);
        }
        if is_new || hello.unanswered_count.is_some() {
            let status = ReplicaStatus {
                echoed_clock_us: hello.clock_us,
                sync_latency_us: Some(self.disk.latency.get_latency().as_micros() as u32),
                call_count: Some(self.calls.len() as u32),
                ..self.announced_status.clone()
            };
            self.outbox.send_control(connection, Body::Status(status));
        }
    }

    /// A call that is opened later without this incarnation is recovered when its first run arrives.
    pub(super) fn handle_call_list(
        &mut self,
        connection: ConnectionId,
        list: &CallList,
        now: Timestamp,
    ) {
        let Some(peer_index) = self.identify_peer(connection, list.incarnation) else {
            return;
        };
        self.peers.links[peer_index].has_listed_calls = true;
        for call_id in list.calls.iter().map(|summary| summary.call_id) {
            if !self.calls.contains_key(&call_id)
                && !self.archived_calls.contains(call_id)
                && !self.is_finished()
            {
                self.unrecovered_calls.insert(call_id);
            }
        }
        self.deadlines.maintenance = Timestamp::ZERO;
        if let Some(status) = &list.status {
            self.merge_incarnations(&status.incarnations, now);
            self.resume_if_witnessed(status.incarnation);
        }
    }

    /// Writers learn of a larger set before they get any vote that carries its digest.
    pub(super) fn merge_incarnations(&mut self, incarnations: &[u64], now: Timestamp) {
        let own_slot_count = self.incarnations.count_in_slot_of(self.incarnation);
        if self.incarnations.merge(incarnations) {
            if self.incarnations.count_in_slot_of(self.incarnation) > own_slot_count {
                self.start_next_incarnation();
            }
            self.announce_status(now);
        }
    }

    /// Acts as if restarted. Another incarnation of this slot is usually a predecessor, but it may be
    /// a replacement that has voted while this process was cut off.
    fn start_next_incarnation(&mut self) {
        self.incarnation = build_incarnation(self.id.slot, self.incarnation);
        self.incarnations.merge(&[self.incarnation]);
        self.outbox.withdraw_votes();
        self.clean_stop = None;
        self.catch_up = Default::default();
        self.calls.distrust_calls();
        self.crash_recorder.distrust_calls();
        self.has_complete_journal = false;
        self.unrecovered_calls
            .extend(self.calls.iter().map(|(call_id, _)| call_id));
        self.peers
            .links
            .iter_mut()
            .for_each(|peer| peer.has_listed_calls = false);
        self.send_to_peers(Body::ListCalls(ListCalls {
            incarnation: Some(self.incarnation),
            group: Some(self.id.group.into()),
        }));
    }

    fn record_absence(&mut self, now: Timestamp) {
        let part_interval = Duration::from_millis(self.settings.part_interval_ms);
        self.yielding.record_absence(now + part_interval);
    }

    /// Decides whether the peers do this replica's background work.
    pub(super) fn update_yielding(&mut self, now: Timestamp) {
        if self.catch_up.count_jobs() > 1 + self.calls.len() / BEHIND_CALL_DIVISOR {
            self.record_absence(now);
        }
        if !self.peers.has_archiving_peer(now) {
            self.yielding = Default::default();
        }
        let part_interval = Duration::from_millis(self.settings.part_interval_ms);
        self.yielding.balance_uploads(
            self.archiver.get_upload_lag(),
            self.peers.iter_upload_lags(now),
            part_interval,
            now,
        );
    }

    pub(super) fn send_heartbeats(&mut self, now: Timestamp) {
        self.has_complete_journal = self.is_complete();
        self.announce_status(now);
        self.send_to_peers(Body::Status(ReplicaStatus {
            upload_lag_ms: (self.archiver.get_upload_lag()).map(|lag| lag.as_millis() as u32),
            ..self.announced_status.clone()
        }));
    }

    pub(super) fn send_to_peers(&mut self, body: Body) {
        self.outbox.send_to_all(self.peers.iter_connections(), body);
    }

    /// Sends the status to the writers if it has changed.
    fn announce_status(&mut self, now: Timestamp) {
        let status = self.build_status(now);
        if status != self.announced_status {
            self.outbox.send_to_all(
                self.writers.iter_connections(),
                Body::Status(status.clone()),
            );
            self.announced_status = status;
        }
    }

    /// Whether the journals have room for new calls.
    pub fn has_disk_capacity(&self) -> bool {
        let usage = self.disk.journals.usage();
        // Each call reserves what it writes in two part intervals.
        // The last quarter of the quota lets admitted calls continue while the archive is down.
        let reserved_bytes =
            self.calls.len() as u64 * 2 * self.settings.part_interval_ms * CALL_BYTES_PER_MS;
        !usage.is_over_limit()
            && !self.disk.journals.entries.is_space_low()
            && usage.used_bytes.max(reserved_bytes) < usage.quota_bytes / 4 * 3
    }

    /// Whether the journal will fill before the open calls end, unless the archive returns.
    pub fn is_short_of_space(&self, now: Timestamp) -> bool {
        self.archiver.is_unavailable(now)
            && !self.has_disk_capacity()
            && !self
                .call_limit
                .has_space_for_outage(&self.disk.journals.usage())
    }

    pub(super) fn build_status(&self, now: Timestamp) -> ReplicaStatus {
        let is_serving = self.phase == Phase::Running && !self.disk.is_stalled();
        let is_ready = self.is_ready();
        let load = self.call_limit.compute_load();

        ReplicaStatus {
            // The cluster's limit is the sum of the groups', and a sealed one has no room.
            call_limit: match self.is_sealed() {
                true => Some((self.calls.len() as u32).next_multiple_of(MIN_NODE_LIMIT)),
                false => load.map(|load| load.limit),
            },
            is_full: load.map(|load| load.compute_headroom() == 0),
            is_short_of_space: self.is_short_of_space(now).then_some(true),
            // Fewer calls are not the cause.
            is_falling_behind: (self.disk.is_falling_behind(now)
                && self.calls.len() > MIN_NODE_LIMIT as usize)
                .then_some(true),
            agent_audio_timeout_ms: Some(self.compute_agent_audio_timeout_ms()),
            is_deferring_uploads: self.archiver.is_deferring.then_some(true),
            is_yielding_uploads: self.yielding.is_behind(now).then_some(true),
            upload_share: Some(self.yielding.upload_share()),
            upload_lag_ms: None,
            roster: self.roster.clone(),
            echoed_clock_us: None,
            sync_latency_us: None,
            call_count: None,
            group: self.id.group.into(),
            slot: self.id.slot.into(),
            incarnation: self.incarnation,
            incarnations: self.incarnations.ids().to_vec(),
            archived_count: self.archived_calls.total_count(),
            is_busy: self.is_busy(now),
            archive_id: self.peers.archive_id,
            slot_owners: self.peers.slot_owners.to_vec(),
            has_capacity: is_serving
                && self.has_disk_capacity()
                && self.may_take_calls()
                && !self.is_sealed(),
            is_sealed: self.is_sealed().then_some(true),
            is_drained: self.is_drained(now).then_some(true),
            is_degraded: !is_serving || self.disk.journals.usage().is_over_limit() || !is_ready,
            is_recovery_blocked: !is_ready && self.peers.count_reachable(now) < PEER_COUNT,
            is_uploading_backlog: self.archiver.is_uploading_backlog(now),
        }
    }
}
