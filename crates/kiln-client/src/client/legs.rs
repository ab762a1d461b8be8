//! Answers the query that precedes each new leg. A leg ends only when its client has let it go.

use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::ingest::{LegAnswer, LegQuery, RefusalReason};
use smallvec::SmallVec;

use super::Client;
use crate::call::{Call, State};
use crate::{CallHandle, ClientEvent};

/// How long a silent controller's last `LiveGateways` counts.
const LIVE_GATEWAYS_LIFETIME: Duration = Duration::from_millis(500);
/// The time in which audio that the carrier sent before a competing claim becomes a frame here.
const AUDIO_IN_FLIGHT_TIMEOUT: Duration = Duration::from_millis(200);

impl<Id: Copy + Eq> Client<Id> {
    pub(super) fn answer_leg_queries(
        &mut self,
        now: Timestamp,
        connection_index: usize,
        queries: &[LegQuery],
    ) {
        let querier = &self.connections[connection_index];
        let omits_live_gateway = self.connections.iter().any(|(_, other)| {
            // A gateway that is cut off together with a controller has failed all the same.
            let is_cut_off = (other.quorum_group_mask == 0 && querier.quorum_group_mask != 0)
                || other.live_gateways.is_disjoint(&querier.live_gateways);
            !is_cut_off
                && now - other.last_received_at < LIVE_GATEWAYS_LIFETIME
                && !other.live_gateways.is_subset(&querier.live_gateways)
        });
        for query in queries {
            let objection = self
                .handle_leg_query(now, connection_index, query)
                .or(omits_live_gateway.then_some(RefusalReason::Unavailable));
            self.connections[connection_index].push_leg_answer(LegAnswer {
                query_id: query.query_id,
                objection: objection.map(Into::into),
            });
        }
    }

    /// Returns the strongest objection of the calls with the query's id.
    fn handle_leg_query(
        &mut self,
        now: Timestamp,
        connection_index: usize,
        query: &LegQuery,
    ) -> Option<RefusalReason> {
        // The leg's successor may have answered this adoption before it got the audio.
        if query.carrier_sequence == Some(0)
            && self
                .leg_release_times
                .get(&query.call_id)
                .is_some_and(|time| query.stamp_us <= time.as_micros())
        {
            return Some(RefusalReason::Unavailable);
        }
        let claimant = query
            .claimant_stream
            .and_then(|stream| self.connections[connection_index].get_call(stream));
        let handles: SmallVec<[CallHandle; 2]> = self
            .admitted_calls
            .range((query.call_id, CallHandle(0))..=(query.call_id, CallHandle(u32::MAX)))
            .map(|(_, handle)| *handle)
            .filter(|handle| Some(*handle) != claimant)
            .collect();
        handles
            .into_iter()
            .filter_map(|handle| self.handle_competing_claim(now, handle, query.carrier_sequence))
            .max_by_key(|reason| *reason == RefusalReason::Superseded)
    }

    /// Returns the call's objection to another client's claim of a new leg.
    fn handle_competing_claim(
        &mut self,
        now: Timestamp,
        handle: CallHandle,
        carrier_sequence: Option<u32>,
    ) -> Option<RefusalReason> {
        let call = &mut self.calls[handle.index()];
        match (call.state, call.leg) {
            // The release is recorded only when its event is polled.
            (State::Ended, _) => Some(RefusalReason::Unavailable),
            (_, Some(_)) => Some(self.answer_as_holder(now, handle, carrier_sequence)),
            (State::Unclaimed, None) => call.answer_before_claim(now, carrier_sequence),
            (_, None) => self.answer_as_claimant(now, handle, carrier_sequence),
        }
    }

    fn answer_as_holder(
        &mut self,
        now: Timestamp,
        handle: CallHandle,
        carrier_sequence: Option<u32>,
    ) -> RefusalReason {
        let call = &mut self.calls[handle.index()];
        if call.is_provisional && call.follows_claimant(carrier_sequence) {
            // The claimant gets a leg once it has refused this leg's confirmation.
            return RefusalReason::Unavailable;
        }
        if call.is_claim_older(carrier_sequence) {
            return RefusalReason::Superseded;
        }
        // The query shows that the log has a quorum.
        call.end_backoff(now);
        self.push_event(ClientEvent::LegRequested { call: handle });
        RefusalReason::Unavailable
    }

    fn answer_as_claimant(
        &mut self,
        now: Timestamp,
        handle: CallHandle,
        carrier_sequence: Option<u32>,
    ) -> Option<RefusalReason> {
        let call = &mut self.calls[handle.index()];
        if call.follows_claimant(carrier_sequence) {
            let State::Requested(route) = call.state else {
                return None;
            };
            if carrier_sequence != call.carrier_sequence {
                // This request cannot be granted before the claimant's, and its controller may be stalled.
                self.detach_stream(route);
                self.start_backoff(now, handle);
                return None;
            }
        }
        let has_media = call.carrier_sequence > Some(0) || !call.unacknowledged_frames.is_empty();
        if has_media {
            // The claimant waits for this call's claim, whose backoff may be seconds long.
            call.end_backoff(now);
        }
        // The log may have granted an unanswered request. Random backoffs order the two claimants.
        (has_media || matches!(call.state, State::Requested(_)))
            .then_some(RefusalReason::Unavailable)
    }
}

impl Call {
    fn is_claim_older(&self, carrier_sequence: Option<u32>) -> bool {
        carrier_sequence.is_some_and(|sequence| sequence <= self.carrier_sequence.unwrap_or(0))
    }

    /// Returns whether the claimant with `carrier_sequence` had the carrier's audio first.
    fn follows_claimant(&self, carrier_sequence: Option<u32>) -> bool {
        // A provisional leg that has no `carrier_sequence` yet is about to move the carrier.
        let is_move_pending = self.is_provisional && self.carrier_sequence == Some(0);
        carrier_sequence > Some(0) && (self.is_claim_older(carrier_sequence) || is_move_pending)
    }

    /// Answers for a handover before `claim_leg`. The carrier may have accepted it before the claimant's.
    fn answer_before_claim(
        &mut self,
        now: Timestamp,
        carrier_sequence: Option<u32>,
    ) -> Option<RefusalReason> {
        if !self.unacknowledged_frames.is_empty() {
            return Some(RefusalReason::Unavailable);
        }
        let sequence = carrier_sequence.filter(|sequence| *sequence > 0)?;
        if sequence > self.competing_claim.0 {
            self.competing_claim = (sequence, now);
        }
        (now - self.competing_claim.1 < AUDIO_IN_FLIGHT_TIMEOUT)
            .then_some(RefusalReason::Unavailable)
    }
}
