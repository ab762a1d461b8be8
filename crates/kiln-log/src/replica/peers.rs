//! Heartbeats, incarnation sets and the listing of the calls to recover.

use std::time::Duration;

use kiln_archive::SlotOwner;
use kiln_protocol::{ConnectionId, Timestamp};

use super::Replica;
use super::orphans::WriterLink;
use crate::incarnation::build_incarnation;
use crate::wire::{
    Body, CallList, FenceOutcome, ListCalls, ReplicaStatus, WriterHello, encode_control,
};
use crate::{ProtocolError, ReplicaId};

/// A peer is not asked for data after this long without a heartbeat.
const PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// The journal bytes of one call in one millisecond: frames, run headers and records.
const CALL_BYTES_PER_MS: u64 = 9;

pub(super) struct Peer {
    pub slot: u8,
    /// The connection that this replica dialled. It carries this replica's requests and notices.
    pub connection: Option<ConnectionId>,
    pub has_listed_calls: bool,
    heartbeat_deadline: Timestamp,
    is_degraded: bool,
    is_busy: bool,
    archive_id: Option<u64>,
}

impl Peer {
    pub fn new(slot: u8) -> Self {
        Self {
            slot,
            connection: None,
            has_listed_calls: false,
            heartbeat_deadline: Timestamp::ZERO,
            is_degraded: false,
            is_busy: false,
            archive_id: None,
        }
    }

    pub fn is_reachable(&self, now: Timestamp) -> bool {
        self.connection.is_some() && now < self.heartbeat_deadline
    }

    /// Whether the peer can be expected to archive its share of the calls.
    pub fn is_archiving(&self, now: Timestamp) -> bool {
        self.is_healthy(now) || (self.is_reachable(now) && self.is_busy)
    }

    pub fn is_healthy(&self, now: Timestamp) -> bool {
        self.is_reachable(now) && !self.is_degraded
    }
}

impl Replica {
    /// Registers the connection that the driver dialled to the peer in `slot`.
    pub fn handle_peer_connected(&mut self, connection: ConnectionId, slot: u8) {
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.slot == slot) else {
            return;
        };
        peer.connection = Some(connection);
        if !peer.has_listed_calls {
            self.send_control(
                connection,
                Body::ListCalls(ListCalls {
                    incarnation: Some(self.incarnation),
                }),
            );
        }
        self.send_control(connection, Body::Status(self.build_status()));
    }

    /// Whether the group keeps a quorum for every call if this replica stops.
    pub fn has_healthy_peers(&self, now: Timestamp) -> bool {
        self.peers.iter().all(|peer| peer.is_healthy(now))
    }

    /// Sets the archive id that the peers are told.
    pub(crate) fn set_archive_id(&mut self, archive_id: Option<u64>) {
        self.archive_id = archive_id;
    }

    /// Records the owner of `slot`, unless a later one is known.
    pub(crate) fn merge_slot_owner(&mut self, slot: usize, owner: &SlotOwner) {
        if let Some(known) = self
            .slot_owners
            .get_mut(slot)
            .filter(|known| known.generation < owner.generation)
        {
            known.clone_from(owner);
        }
    }

    /// Returns the latest known owner of this replica's slot.
    pub(crate) fn get_own_slot_owner(&self) -> &SlotOwner {
        &self.slot_owners[usize::from(self.id.slot)]
    }

    /// Returns the archive id of each reachable peer.
    pub(crate) fn list_peer_archive_ids(&self, now: Timestamp) -> Vec<Option<u64>> {
        let peers = self.peers.iter().filter(|peer| peer.is_reachable(now));
        peers.map(|peer| peer.archive_id).collect()
    }

    pub(super) fn is_group_busy(&self, now: Timestamp) -> bool {
        self.is_busy
            || self
                .peers
                .iter()
                .any(|peer| peer.is_busy && peer.is_reachable(now))
    }

    /// Returns the index of the peer that sent a reply. Only replies to this incarnation count.
    pub(super) fn identify_peer(
        &self,
        connection: ConnectionId,
        echoed_incarnation: Option<u64>,
    ) -> Option<usize> {
        let index = self
            .peers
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
        let group = self.id.group;
        let is_sender = |peer: &&mut Peer| {
            status
                .check_sender(ReplicaId {
                    group,
                    slot: peer.slot,
                })
                .is_ok()
        };
        let peer = self
            .peers
            .iter_mut()
            .find(is_sender)
            .ok_or(ProtocolError::Unexpected)?;
        peer.heartbeat_deadline = now + PEER_TIMEOUT;
        peer.is_degraded = status.is_degraded;
        peer.is_busy = status.is_busy;
        peer.archive_id = status.archive_id;
        let slot = usize::from(peer.slot);
        self.merge_incarnations(&status.incarnations);
        // Generations of different archives are not comparable.
        if status.archive_id == self.archive_id {
            for (slot, owner) in status.slot_owners.iter().enumerate() {
                self.merge_slot_owner(slot, owner);
            }
            // A replaced machine gets no heartbeats, because this replica dials its successor.
            if status
                .slot_owners
                .get(slot)
                .is_some_and(|owner| owner.generation < self.slot_owners[slot].generation)
            {
                self.send_control(connection, Body::Status(self.build_status()));
            }
        }
        Ok(())
    }

    pub(super) fn handle_writer_hello(
        &mut self,
        connection: ConnectionId,
        hello: &WriterHello,
        now: Timestamp,
    ) {
        self.merge_incarnations(&hello.incarnations);
        if self.find_writer(connection).is_none() {
            self.announce_status();
            self.writers.push(WriterLink {
                connection,
                writer_id: hello.writer_id,
                heard_at: now,
                is_closed: false,
            });
            self.send_control(connection, Body::Status(self.announced_status.clone()));
        }
    }

    /// A call that is opened later without this incarnation is recovered when its first run arrives.
    pub(super) fn handle_call_list(&mut self, connection: ConnectionId, list: &CallList) {
        let Some(peer_index) = self.identify_peer(connection, list.incarnation) else {
            return;
        };
        self.peers[peer_index].has_listed_calls = true;
        for call_id in list.calls.iter().map(|summary| summary.call_id) {
            if !self.calls.contains_key(&call_id) && !self.archived_calls.contains(call_id) {
                self.unrecovered_calls.insert(call_id);
            }
        }
        self.maintenance_deadline = Timestamp::ZERO;
    }

    /// Writers learn of a larger set before they get any vote that carries its digest.
    pub(super) fn merge_incarnations(&mut self, incarnations: &[u64]) {
        let own_slot_count = self.incarnations.count_in_slot_of(self.incarnation);
        if self.incarnations.merge(incarnations) {
            if self.incarnations.count_in_slot_of(self.incarnation) > own_slot_count {
                self.start_next_incarnation();
            }
            self.announce_status();
        }
    }

    /// Acts as if restarted. Another incarnation of this slot is usually a predecessor, but it may be
    /// a replacement that has voted while this process was cut off.
    fn start_next_incarnation(&mut self) {
        self.incarnation = build_incarnation(self.id.slot, self.incarnation);
        self.incarnations.merge(&[self.incarnation]);
        for (_, _, vote) in &mut self.unsynced_votes {
            match vote {
                Body::AppendReply(reply) => reply.is_withdrawn = true,
                Body::FenceReply(reply) => reply.set_outcome(FenceOutcome::Recovering),
                _ => {}
            }
        }
        self.catch_up = Default::default();
        for (&call_id, call) in &mut self.calls {
            call.is_trusted = false;
            self.unrecovered_calls.insert(call_id);
        }
        self.peers
            .iter_mut()
            .for_each(|peer| peer.has_listed_calls = false);
        self.send_to_peers(Body::ListCalls(ListCalls {
            incarnation: Some(self.incarnation),
        }));
    }

    pub(super) fn send_heartbeats(&mut self) {
        self.announce_status();
        self.send_to_peers(Body::Status(self.announced_status.clone()));
    }

    pub(super) fn send_to_peers(&mut self, body: Body) {
        let message = encode_control(body);
        let connections = self.peers.iter().filter_map(|peer| peer.connection);
        self.outgoing
            .extend(connections.map(|connection| (connection, message.clone())));
    }

    /// Sends the status to the writers if it has changed.
    fn announce_status(&mut self) {
        let status = self.build_status();
        if status != self.announced_status {
            let message = encode_control(Body::Status(status.clone()));
            self.outgoing.extend(
                self.writers
                    .iter()
                    .filter(|writer| !writer.is_closed)
                    .map(|writer| (writer.connection, message.clone())),
            );
            self.announced_status = status;
        }
    }

    fn build_status(&self) -> ReplicaStatus {
        let usage = self.journals.usage();
        // Each call reserves what it writes in two part intervals.
        // The last quarter of the quota lets admitted calls continue while the archive is down.
        let reserved_bytes =
            self.calls.len() as u64 * 2 * self.settings.part_interval_ms * CALL_BYTES_PER_MS;
        ReplicaStatus {
            group: self.id.group.into(),
            slot: self.id.slot.into(),
            incarnation: self.incarnation,
            incarnations: self.incarnations.ids().to_vec(),
            archived_count: self.archived_calls.total_count(),
            is_busy: self.is_busy,
            archive_id: self.archive_id,
            slot_owners: self.slot_owners.to_vec(),
            has_capacity: !self.is_draining
                && !self.is_busy
                && !usage.is_over_limit()
                && usage.used_bytes.max(reserved_bytes) < usage.quota_bytes / 4 * 3,
            is_degraded: self.is_draining || usage.is_over_limit() || !self.is_ready(),
        }
    }
}
