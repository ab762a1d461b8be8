//! A generator's calls in one dense array.

use std::time::Duration;

use kiln_protocol::prefetch_bytes;
use slab::Slab;

use super::population::Identity;
use crate::caller::Persona;
use crate::session::{ClosingSession, Session};
use crate::transport::CallKey;

/// The tag and the fields of [`CallState::Active`] that precede `session`.
const ACTIVE_PREFIX_BYTES: usize = 16;

/// The representation keeps the tag and the fields in order, from the start of a cache line.
#[repr(u8, align(64))]
#[expect(clippy::large_enum_variant, reason = "nearly all calls are active")]
pub(super) enum CallState {
    Dialing {
        identity: Identity,
        persona: Box<Persona>,
        dial_time: Duration,
    },
    Active {
        serial_number: u32,
        trunk_index: usize,
        session: Session<Persona>,
        identity: Identity,
    },
    Waiting(Box<super::waiting::WaitingCall>),
    Closing(Box<ClosingSession>),
    Vacant,
}

#[derive(Default)]
pub(super) struct CallTable {
    /// Apart from `states`, because a slab's own tag would be in another cache line.
    keys: Slab<()>,
    states: Vec<CallState>,
}

impl CallTable {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Returns an unused key, whose state is vacant.
    pub fn allocate_key(&mut self) -> CallKey {
        let index = self.keys.insert(());
        if index == self.states.len() {
            self.states.push(CallState::Vacant);
        }
        CallKey(index)
    }

    pub fn replace_state(&mut self, key: CallKey, state: CallState) -> CallState {
        std::mem::replace(&mut self.states[key.0], state)
    }

    pub fn remove(&mut self, key: CallKey) -> CallState {
        self.keys.remove(key.0);
        self.replace_state(key, CallState::Vacant)
    }

    #[inline]
    pub fn get_mut(&mut self, key: CallKey) -> Option<&mut CallState> {
        self.states.get_mut(key.0)
    }

    #[inline]
    pub fn get_session(&self, key: CallKey) -> Option<&Session<Persona>> {
        match self.states.get(key.0)? {
            CallState::Active { session, .. } => Some(session),
            _ => None,
        }
    }

    /// Prefetches the fields that every frame of an active call uses.
    #[inline]
    pub fn prefetch_header(&self, key: CallKey) {
        prefetch_bytes(
            self.states.as_ptr().wrapping_add(key.0),
            ACTIVE_PREFIX_BYTES + Session::<Persona>::HEADER_BYTES,
        );
    }
}
