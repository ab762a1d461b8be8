//! Moves calls away: to another gateway when theirs fails, and to other controllers in a drain.

use std::time::Duration;

use kiln_liveness::Purpose;
use kiln_protocol::ingest::Adopt;
use kiln_protocol::record::record::Kind;
use kiln_protocol::{Message, Timestamp};

use super::Controller;
use super::host::Removed;
use super::table::{Continuation, HostedCall};
use crate::clients::CLIENT_TIMEOUT;

/// Interval between scans for calls to move.
pub(super) const SCAN_INTERVAL: Duration = Duration::from_millis(100);
/// A gateway that has only lost its connection usually resumes the call in this time, which fences
/// the append that precedes an adoption request.
const ADOPTION_DELAY: Duration = Duration::from_millis(25);
const ADOPTION_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A drain takes at least this many scans, so that its takeovers delay no other call.
const MIN_DRAIN_SCAN_COUNT: usize = 20;

pub(super) struct Drain {
    /// From this time, calls are moved whatever they are doing.
    forced_at: Timestamp,
    calls_per_scan: usize,
}

pub(super) fn build_adoption(hosted: &HostedCall) -> Adopt {
    Adopt {
        call_id: hosted.call_id,
        resume_token: hosted.resume_token.clone(),
        carrier_state: hosted.carrier_state.clone().unwrap_or_default(),
        carrier_sequence: hosted.carrier_sequence,
        ..Default::default()
    }
}

fn can_move(hosted: &HostedCall) -> bool {
    hosted.continuations.is_empty() && hosted.call.as_ref().is_some_and(|call| call.can_move())
}

impl Controller {
    /// Stops admission and starts to hand the calls to other controllers. Idempotent.
    pub fn start_draining(&mut self, now: Timestamp) {
        self.drain.get_or_insert(Drain {
            forced_at: now + self.drain_timeout,
            calls_per_scan: self.calls.len().div_ceil(MIN_DRAIN_SCAN_COUNT).max(16),
        });
    }

    /// Returns whether a drain has finished, so that the process may exit.
    pub fn is_drained(&self) -> bool {
        self.drain.is_some() && self.calls.len() == 0
    }

    pub(super) fn advance_drain(&mut self) {
        let Some(drain) = &self.drain else { return };
        let is_forced = self.context.now >= drain.forced_at;
        let mut indexes = self
            .calls
            .find_indexes(|hosted| is_forced || can_move(hosted));
        indexes.truncate(drain.calls_per_scan);
        for index in indexes {
            self.metrics.calls_drained += 1;
            self.remove_call(index);
        }
    }

    /// Lets a client move a call to a less loaded controller, if the caller would not notice.
    pub(super) fn handle_release_request(&mut self, index: usize) {
        if can_move(&self.calls[index]) {
            self.remove_call(index);
        }
    }

    /// Updates the clients' links. If the fault may be this controller's, the calls' resume timeouts restart.
    pub(super) fn detect_outage(&mut self) {
        let now = self.context.now;
        let pause = self.clients.update_links(now);
        if !pause.is_zero() {
            self.leg_claims.record_connectivity_change(now);
        }
        if pause >= CLIENT_TIMEOUT || (now >= self.next_scan_at && !self.writer.has_quorum(now)) {
            self.context.last_outage_at = now;
        }
    }

    fn needs_adoption(&self, hosted: &HostedCall) -> bool {
        hosted.carrier_state.is_some()
            && hosted
                .route
                .is_none_or(|route| !self.clients[route.client_index as usize].is_live)
            && hosted
                .call
                .as_ref()
                .is_some_and(|call| !call.is_line_closed())
    }

    /// Starts an adoption request for each call that is due one.
    pub(super) fn advance_adoptions(&mut self) {
        let now = self.context.now;
        let silent_clients = self.clients.iter().filter(|(_, client)| !client.is_live);
        for index in silent_clients
            .flat_map(|(_, client)| client.list_call_indexes())
            .collect::<Vec<_>>()
        {
            self.handle_client_loss(index);
        }
        for (index, _) in self
            .adoption_deadlines
            .extract_if(.., |_, deadline| *deadline <= now)
            .collect::<Vec<_>>()
        {
            if !self.needs_adoption(&self.calls[index]) {
                continue;
            }
            self.adoption_deadlines
                .insert(index, now + ADOPTION_RETRY_INTERVAL);
            let is_pending =
                |(_, continuation): &_| matches!(continuation, &Continuation::RequestAdoption);
            if !self.calls[index].continuations.iter().any(is_pending) {
                _ = self.append_carrier_state(index, Some(Continuation::RequestAdoption));
            }
        }
    }

    /// Handles a call whose client has disconnected or is silent.
    pub(super) fn handle_client_loss(&mut self, index: usize) {
        // Only an unconfirmed claim of a leg is dropped. Any other takeover continues, because the
        // replicas take seconds to report a call that a live controller has removed.
        let hosted = &self.calls[index];
        if hosted.takeover.is_some() && self.leg_claims.is_pending(hosted.leg_query_id) {
            self.remove_call(index);
        } else {
            self.schedule_adoption(index);
        }
    }

    pub(super) fn schedule_adoption(&mut self, index: usize) {
        if self.needs_adoption(&self.calls[index]) {
            let deadline = *self
                .adoption_deadlines
                .entry(index)
                .or_insert(self.context.now + ADOPTION_DELAY);
            self.next_scan_at = self.next_scan_at.min(deadline);
        }
    }

    /// Requests the adoption of an orphan at once, because its gateway has had time to resume it.
    pub(super) fn request_orphan_adoption(&mut self, index: usize) {
        self.adoption_deadlines
            .insert(index, self.context.now + ADOPTION_RETRY_INTERVAL);
        self.request_adoption(index);
    }

    /// Logs the carrier state with the resume token, which the owner of an orphan has no other source for.
    pub(super) fn append_carrier_state(
        &mut self,
        index: usize,
        continuation: Option<Continuation>,
    ) -> Result<(), Removed> {
        let state = build_adoption(&self.calls[index]).encode_to_vec();
        self.append_host_record(index, Kind::CarrierState(state.into()), continuation)
    }

    /// Logs a leg's `carrier_sequence` before its frames, so that no earlier audio can follow them.
    pub(super) fn append_carrier_sequence(
        &mut self,
        index: usize,
        carrier_sequence: Option<u32>,
    ) -> Result<(), Removed> {
        let hosted = &mut self.calls[index];
        if carrier_sequence <= Some(0) || carrier_sequence == hosted.carrier_sequence {
            return Ok(());
        }
        hosted.carrier_sequence = carrier_sequence;
        self.append_carrier_state(index, None)
    }

    pub(super) fn request_adoption(&mut self, index: usize) {
        if self.needs_adoption(&self.calls[index]) {
            self.send_adoption(build_adoption(&self.calls[index]), None);
        }
    }

    /// Sends `adoption` to a gateway other than `excluded_index`, and returns that gateway's index.
    pub(super) fn send_adoption(
        &mut self,
        adoption: Adopt,
        excluded_index: Option<usize>,
    ) -> Option<usize> {
        let index = self
            .clients
            .choose_gateway(Purpose::Failover, |index| Some(index) == excluded_index)?;
        self.clients[index].push_adoption(adoption);
        self.metrics.adoption_requests += 1;
        Some(index)
    }
}
