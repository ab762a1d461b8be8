//! Chooses the controller for a call that has none.

use kiln_liveness::{Affinity, Candidate, LinkState, Purpose, place_call};
use kiln_protocol::ZONE_COUNT;

use super::Client;
use crate::CallHandle;
use crate::call::Identity;

/// New calls go to this many controllers of a zone, so that the batches are few and large.
const MIN_SUBSET_SIZE: usize = 2;
/// A client with more calls uses one controller of each zone for this many.
const CALLS_PER_SUBSET_MEMBER: usize = 256;
/// No report shows a controller's reserve, so a redial that may use one asks up to this many.
const RESERVE_ATTEMPT_COUNT: usize = 4;

impl<Id: Copy + Eq> Client<Id> {
    /// Draws a controller that the call has not tried since its last backoff.
    pub(super) fn choose_connection(&mut self, handle: CallHandle) -> Option<usize> {
        let call = &self.calls[handle.index()];
        if call.owner_number.is_none() {
            return self.choose_possible_host(handle);
        }
        let mut candidates = self.list_candidates();
        // Retrying a live controller after a backoff is quicker than a timeout on a silent one.
        if self.iter_live_connections().next().is_some() {
            candidates.retain(|candidate| candidate.state < LinkState::Suspect);
        }
        let can_host = |other: &Candidate| {
            let connection = &self.connections[other.index];
            !connection.is_draining && connection.quorum_group_mask & call.get_group_mask() != 0
        };
        if candidates.iter().any(can_host) {
            candidates.retain(can_host);
        }
        candidates.retain(|candidate| !call.tried_connections.contains(&candidate.index));
        let Identity::New { ref open, zone } = call.identity else {
            return place_call(Purpose::Failover, candidates, &mut self.rng);
        };
        // A refusal is better than a call on a controller that the others' calls are leaving.
        let is_healthy = |other: &Candidate| other.state == LinkState::Healthy;
        if self.list_candidates().iter().any(is_healthy) {
            candidates.retain(is_healthy);
        }
        // Reports can be stale, so one controller is asked whatever they say.
        let has_room = |other: &Candidate| self.connections[other.index].free_call_count > 0;
        let blind_attempt_count = if open.uses_reserve() {
            RESERVE_ATTEMPT_COUNT
        } else {
            1
        };
        if call.tried_connections.len() >= blind_attempt_count || candidates.iter().any(has_room) {
            candidates.retain(has_room);
        }
        // A controller that has just joined is the emptiest, but answers only its share of the calls.
        let answers_now = |other: &Candidate| !self.connections[other.index].is_ringing;
        if candidates.iter().any(answers_now) {
            candidates.retain(answers_now);
        }
        let last_ranks = self.find_last_subset_ranks();
        for candidate in &mut candidates {
            let connection = &self.connections[candidate.index];
            let is_in_subset =
                connection.subset_rank <= last_ranks[(connection.zone % ZONE_COUNT) as usize];
            candidate.affinity = match (connection.zone == zone, is_in_subset) {
                (true, true) => Affinity::LocalSubset,
                (false, true) => Affinity::RemoteSubset,
                (true, false) => Affinity::Local,
                (false, false) => Affinity::None,
            };
        }
        place_call(Purpose::NewCall, candidates, &mut self.rng)
    }

    /// Returns the highest `subset_rank` in this client's subset of each zone.
    fn find_last_subset_ranks(&self) -> [u32; ZONE_COUNT as usize] {
        let subset_size = (self.calls.len() / CALLS_PER_SUBSET_MEMBER).max(MIN_SUBSET_SIZE);
        std::array::from_fn(|zone| {
            let mut ranks: Vec<u32> = (self.iter_live_connections())
                .filter(|connection| connection.zone == zone as u32 && connection.can_host_calls())
                .map(|connection| connection.subset_rank)
                .collect();
            ranks.sort_unstable();
            ranks.get(subset_size - 1).copied().unwrap_or(u32::MAX)
        })
    }

    pub(super) fn list_candidates(&self) -> Vec<Candidate> {
        let candidates = self
            .connections
            .iter()
            .map(|(index, connection)| Candidate {
                index,
                state: self.monitor.get_state(index),
                accepts_moves: self.monitor.is_stable(index) && connection.can_host_calls(),
                affinity: Affinity::None,
                load: connection.load,
            });
        candidates.collect()
    }
}
