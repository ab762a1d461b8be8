//! Answers the query that precedes each new leg. A leg ends only when its client has let it go.

use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::ingest::{LegAnswer, LegQuery, RefusalReason};
use smallvec::SmallVec;

use super::Client;
use crate::call::State;
use crate::{CallHandle, ClientEvent};

/// How long a silent controller's last `LiveGateways` counts.
const LIVE_GATEWAYS_LIFETIME: Duration = Duration::from_millis(500);
/// The time in which audio that the carrier sent before a competing claim becomes a frame here.
const AUDIO_IN_FLIGHT_TIMEOUT: Duration = Duration::from_millis(200);

impl<Id: Copy + Eq> Client<Id> {
    /// Returns whether a live controller lists `gateway_name` among the gateways that it hears.
    pub fn is_heard_by_controller(&self, now: Timestamp, gateway_name: &str) -> bool {
        self.connections.iter().any(|(_, connection)| {
            !connection.is_silent(now) && connection.live_gateways.contains(gateway_name)
        })
    }

    pub(super) fn answer_leg_queries(
        &mut self,
        now: Timestamp,
        connection_index: usize,
        queries: &[LegQuery],
    ) {
        let querier = &self.connections[connection_index];
        let omits_live_gateway = self.connections.iter().any(|(_, other)| {
            // A gateway that is cut off together with a controller has failed all the same.
            let is_cut_off = (other.lacks_quorum && !querier.lacks_quorum)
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
        let is_older_claim =
            carrier_sequence.is_some_and(|sequence| sequence <= call.carrier_sequence.unwrap_or(0));
        // A provisional leg that has no `carrier_sequence` yet is about to move the carrier.
        let has_earlier_frames = carrier_sequence > Some(0)
            && (is_older_claim || (call.is_provisional && call.carrier_sequence == Some(0)));
        match (&mut call.state, call.leg) {
            // The release is recorded only when its event is polled.
            (State::Ended, _) => Some(RefusalReason::Unavailable),
            // The claimant had the audio first. It gets a leg once it has refused the confirmation.
            (_, Some(_)) if call.is_provisional && has_earlier_frames => {
                Some(RefusalReason::Unavailable)
            }
            (_, Some(_)) if is_older_claim => Some(RefusalReason::Superseded),
            (state, Some(_)) => {
                if let State::Backoff { retry_at } = state {
                    // The query shows that the log has a quorum.
                    *retry_at = now;
                }
                self.push_event(ClientEvent::LegRequested { call: handle });
                Some(RefusalReason::Unavailable)
            }
            // This request cannot be granted before the claimant's, and its controller may be stalled.
            (&mut State::Requested(route), None)
                if has_earlier_frames && carrier_sequence != call.carrier_sequence =>
            {
                self.detach_stream(route);
                self.start_backoff(now, handle);
                None
            }
            // The log may have granted this request. Random backoffs order the two claimants.
            (State::Requested(_), None) => Some(RefusalReason::Unavailable),
            // A handover before `claim_leg`: the carrier may have accepted it before the claimant's.
            (
                State::Backoff {
                    retry_at: Timestamp::MAX,
                },
                None,
            ) if call.unacknowledged_frames.is_empty() => {
                let sequence = carrier_sequence.filter(|sequence| *sequence > 0)?;
                if sequence > call.competing_claim.0 {
                    call.competing_claim = (sequence, now);
                }
                (now - call.competing_claim.1 < AUDIO_IN_FLIGHT_TIMEOUT)
                    .then_some(RefusalReason::Unavailable)
            }
            (state, None) => {
                let has_media =
                    call.carrier_sequence > Some(0) || !call.unacknowledged_frames.is_empty();
                if !has_media || has_earlier_frames {
                    return None;
                }
                if let State::Backoff { retry_at } = state
                    && *retry_at != Timestamp::MAX
                {
                    // The claimant waits for this call's claim, whose backoff may be seconds long.
                    *retry_at = now;
                }
                Some(RefusalReason::Unavailable)
            }
        }
    }
}
