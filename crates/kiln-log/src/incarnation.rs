//! Incarnations: the random ids that tell one start of a replica from the next.

use sha2::{Digest, Sha256};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::{ProtocolError, REPLICA_COUNT};

const SLOT_MASK: u64 = 3;

/// Builds an id that names `slot` in its low bits. It is never 0.
pub(crate) fn build_incarnation(slot: u8, random: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&random.to_le_bytes()) & !SLOT_MASK | (u64::from(slot) + 1)
}

/// A grow-only set of the incarnations of a group. Two votes form a quorum only if their replicas
/// have equal sets, which excludes a vote of an incarnation that the other knows to be replaced.
#[derive(Clone, Debug, Default)]
pub(crate) struct IncarnationSet {
    sorted_ids: Vec<u64>,
    digest: u64,
}

impl IncarnationSet {
    /// Adds `ids` and returns whether the set grew.
    pub fn merge(&mut self, ids: &[u64]) -> bool {
        let previous_count = self.sorted_ids.len();
        for &id in ids.iter().filter(|&&id| id != 0) {
            if let Err(index) = self.sorted_ids.binary_search(&id) {
                self.sorted_ids.insert(index, id);
            }
        }
        let has_grown = self.sorted_ids.len() > previous_count;
        if has_grown {
            self.digest = xxhash_rust::xxh3::xxh3_64(self.sorted_ids.as_bytes());
        }
        has_grown
    }

    /// Counts the ids of the slot that `incarnation` belongs to.
    pub fn count_in_slot_of(&self, incarnation: u64) -> usize {
        self.sorted_ids
            .iter()
            .filter(|&id| (id ^ incarnation) & SLOT_MASK == 0)
            .count()
    }

    pub fn ids(&self) -> &[u64] {
        &self.sorted_ids
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }
}

/// A replica as the first writer of a call saw it before it created the call's id.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C, packed)]
pub(crate) struct InitialReplica {
    /// 0 if the replica was unreachable.
    pub incarnation: u64,
    /// The calls that the incarnation had dropped by then, so this call is not among them.
    pub archived_count: u64,
}

/// The facts of a call that are fixed when it is opened.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C, packed)]
pub(crate) struct Origin {
    pub replicas: [InitialReplica; REPLICA_COUNT],
    /// Replicas never see the resume token itself.
    pub token_hash: [u8; 32],
}

impl Origin {
    pub fn parse(bytes: &[u8]) -> Result<Self, ProtocolError> {
        Self::read_from_bytes(bytes).map_err(|_| ProtocolError::Malformed("origin"))
    }

    pub fn list_incarnations(&self) -> [u64; REPLICA_COUNT] {
        self.replicas.map(|replica| replica.incarnation)
    }

    pub fn encode(&self) -> bytes::Bytes {
        bytes::Bytes::copy_from_slice(self.as_bytes())
    }
}

pub(crate) fn hash_token(resume_token: &[u8]) -> [u8; 32] {
    Sha256::digest(resume_token).into()
}
