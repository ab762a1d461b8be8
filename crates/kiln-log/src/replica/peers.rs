//! What a replica knows of the other two in its group.

use std::time::Duration;

use kiln_archive::SlotOwner;
use kiln_protocol::{ConnectionId, Timestamp};

use super::PEER_COUNT;
use super::archiver::Rank;
use crate::fragments::Assembler;
use crate::upload_order::UploadOrder;
use crate::wire::ReplicaStatus;
use crate::{ProtocolError, REPLICA_COUNT, ReplicaId};

/// A peer is not asked for data after this long without a heartbeat.
const PEER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Peer {
    pub slot: u8,
    /// The connection that this replica dialled. It carries this replica's requests and notices.
    pub connection: Option<ConnectionId>,
    pub assembler: Assembler,
    pub has_listed_calls: bool,
    heard_at: Option<Timestamp>,
    status: ReplicaStatus,
}

impl Peer {
    pub fn is_reachable(&self, now: Timestamp) -> bool {
        self.connection.is_some() && self.heard_at.is_some_and(|time| now < time + PEER_TIMEOUT)
    }

    fn is_healthy(&self, now: Timestamp) -> bool {
        self.is_reachable(now) && !self.status.is_degraded
    }

    fn is_serving(&self, now: Timestamp) -> bool {
        self.is_reachable(now) && self.status.is_serving()
    }

    fn is_archiving(&self, now: Timestamp) -> bool {
        self.is_reachable(now) && self.status.is_archiving()
    }
}

pub(crate) struct Peers {
    own_id: ReplicaId,
    pub(super) links: [Peer; PEER_COUNT],
    /// This replica's archive, once it has stored the id.
    pub archive_id: Option<u64>,
    /// The latest known owner of each slot.
    pub slot_owners: [SlotOwner; REPLICA_COUNT],
}

impl Peers {
    pub(super) fn new(own_id: ReplicaId) -> Self {
        let links = [1, 2].map(|offset| Peer {
            slot: (own_id.slot + offset) % REPLICA_COUNT as u8,
            ..Peer::default()
        });
        Self {
            own_id,
            links,
            archive_id: None,
            slot_owners: Default::default(),
        }
    }

    /// Records a heartbeat, and returns whether its sender may not be the slot's owner.
    pub(super) fn record_status(
        &mut self,
        status: &ReplicaStatus,
        now: Timestamp,
    ) -> Result<bool, ProtocolError> {
        let group = self.own_id.group;
        let is_sender = |peer: &&mut Peer| {
            status
                .check_sender(ReplicaId {
                    group,
                    slot: peer.slot,
                })
                .is_ok()
        };
        let peer = self
            .links
            .iter_mut()
            .find(is_sender)
            .ok_or(ProtocolError::Unexpected)?;
        (peer.heard_at, peer.status) = (Some(now), status.clone());
        // Generations of different archives are not comparable.
        if status.archive_id != self.archive_id {
            return Ok(status.archive_id.is_none());
        }
        for (slot, owner) in status.slot_owners.iter().enumerate() {
            self.merge_slot_owner(slot, owner);
        }
        let slot = status.slot as usize;
        Ok(status
            .slot_owners
            .get(slot)
            .is_some_and(|owner| owner.generation < self.slot_owners[slot].generation))
    }

    /// Records the owner of `slot`, unless a later one is known.
    pub fn merge_slot_owner(&mut self, slot: usize, owner: &SlotOwner) {
        if let Some(known) = self.slot_owners.get_mut(slot)
            && known.generation < owner.generation
        {
            known.clone_from(owner);
        }
    }

    /// Returns the archive id of each reachable peer.
    pub fn list_archive_ids(&self, now: Timestamp) -> Vec<Option<u64>> {
        self.iter_reachable(now)
            .map(|peer| peer.status.archive_id)
            .collect()
    }

    /// Whether the group keeps a quorum for every call if this replica stops.
    pub fn are_healthy(&self, now: Timestamp) -> bool {
        self.links.iter().all(|peer| peer.is_healthy(now))
    }

    /// Whether both peers are healthy and neither is catching up.
    pub(super) fn are_current(&self, now: Timestamp) -> bool {
        self.are_healthy(now) && self.links.iter().all(|peer| peer.is_archiving(now))
    }

    /// Whether no peer that could serve a call has one or expects one.
    pub(super) fn are_drained(&self, now: Timestamp) -> bool {
        (self.links.iter()).all(|peer| peer.status.is_drained() || !peer.is_serving(now))
    }

    /// Whether one peer has been silent for `duration`, and the other can witness a clean stop.
    pub fn has_lost_one_for(&self, duration: Duration, now: Timestamp) -> bool {
        let is_lost = |peer: &Peer| peer.heard_at.is_none_or(|time| now >= time + duration);
        self.links.iter().any(is_lost) && self.links.iter().any(|peer| peer.is_serving(now))
    }

    /// Whether this replica has been paused or cut off, or else both peers have.
    pub(super) fn have_all_been_silent(&self, now: Timestamp) -> bool {
        let heard_at = self.links.iter().filter_map(|peer| peer.heard_at).max();
        heard_at.is_some_and(|time| now >= time + PEER_TIMEOUT)
    }

    pub(super) fn has_archiving_peer(&self, now: Timestamp) -> bool {
        self.links.iter().any(|peer| peer.is_archiving(now))
    }

    pub(super) fn iter_upload_lags(
        &self,
        now: Timestamp,
    ) -> impl Iterator<Item = Duration> + Clone {
        let peers = self.links.iter().filter(move |peer| peer.is_archiving(now));
        peers.filter_map(|peer| Some(Duration::from_millis(peer.status.upload_lag_ms?.into())))
    }

    pub(super) fn has_backlog(&self, now: Timestamp) -> bool {
        (self.iter_reachable(now)).any(|peer| peer.status.is_uploading_backlog)
    }

    pub(super) fn count_reachable(&self, now: Timestamp) -> usize {
        self.iter_reachable(now).count()
    }

    pub(super) fn has_busy_peer(&self, now: Timestamp) -> bool {
        self.iter_reachable(now).any(|peer| peer.status.is_busy)
    }

    pub(super) fn iter_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.links.iter().filter_map(|peer| peer.connection)
    }

    /// Returns the incarnation of the peer that is most likely to keep running.
    pub(super) fn choose_witness(&self, now: Timestamp) -> Option<u64> {
        let witness = self
            .iter_reachable(now)
            .max_by_key(|peer| peer.is_serving(now))?;
        Some(witness.status.incarnation)
    }

    /// Ranks this replica behind the archiving peers that precede it in `order`.
    pub(super) fn compute_rank(&self, order: UploadOrder, own_share: u32, now: Timestamp) -> Rank {
        let mut shares = [own_share; REPLICA_COUNT];
        (self.links.iter())
            .for_each(|peer| shares[usize::from(peer.slot)] = peer.status.upload_share());
        let slots = order.list_slots(shares);
        let find_position = |slot: u8| slots.iter().position(|&other| other == usize::from(slot));
        let mut earlier_peers = (self.links.iter()).filter(|peer| {
            find_position(peer.slot) < find_position(self.own_id.slot) && peer.is_archiving(now)
        });
        Rank {
            index: earlier_peers.clone().count() as u32,
            follows_backlog: earlier_peers.any(|peer| peer.status.is_uploading_backlog),
        }
    }

    fn iter_reachable(&self, now: Timestamp) -> impl Iterator<Item = &Peer> {
        self.links.iter().filter(move |peer| peer.is_reachable(now))
    }
}
