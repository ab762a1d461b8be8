//! The order in which the replicas are responsible for a call's uploads.

use kiln_protocol::CallId;

use crate::REPLICA_COUNT;

/// A replica accepts this many eighths of the calls, unless its uploads lag behind its peers'.
pub(crate) const FULL_UPLOAD_SHARE: u32 = 8;
const PERMUTATION_COUNT: usize = 2 * REPLICA_COUNT;

/// A permutation of the slots, so that the calls of an absent replica go to both others, and an eighth.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct UploadOrder(usize);

impl UploadOrder {
    pub const COUNT: usize = PERMUTATION_COUNT * FULL_UPLOAD_SHARE as usize;

    #[inline]
    pub fn from_call_id(call_id: CallId) -> Self {
        Self(call_id.to_u128() as u32 as usize % Self::COUNT)
    }

    /// Returns `build` of each order, at its [`Self::index`].
    pub fn build_table<T>(mut build: impl FnMut(Self) -> T) -> [T; Self::COUNT] {
        std::array::from_fn(|index| build(Self(index)))
    }

    #[inline]
    pub fn index(self) -> usize {
        self.0
    }

    /// Returns the slot that uploads while all replicas are healthy.
    #[inline]
    pub fn get_first_slot(self) -> usize {
        self.0 % REPLICA_COUNT
    }

    /// Lists the slots, with those last whose share, by slot in `shares`, excludes the call.
    pub fn list_slots(self, shares: [u32; REPLICA_COUNT]) -> [usize; REPLICA_COUNT] {
        let step = 1 + self.0 % PERMUTATION_COUNT / REPLICA_COUNT;
        let mut slots = std::array::from_fn(|rank| (self.0 + rank * step) % REPLICA_COUNT);
        // The offset makes two replicas give up different calls first.
        let get_eighth = |slot: usize| {
            (self.0 / PERMUTATION_COUNT + slot * REPLICA_COUNT) as u32 % FULL_UPLOAD_SHARE
        };
        slots.sort_by_key(|&slot| get_eighth(slot) >= shares[slot]);
        slots
    }
}
