//! Asks every gateway before a new leg is claimed, so that the claim supersedes no unlogged frame.

use std::collections::BTreeMap;
use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::ingest::{LegAnswer, LegQuery};

use super::Controller;
use super::ingest::build_refusal;
use crate::clients::{CLIENT_TIMEOUT, Route};

/// The time in which a running gateway replaces a closed connection: two reconnect intervals.
const RECONNECT_TIMEOUT: Duration = Duration::from_millis(200);

struct PendingClaim {
    call_index: usize,
    claimant: Route,
    query: LegQuery,
    queried_at: Timestamp,
    /// A slow probe suggests that this controller was cut off, which explains a gateway's silence.
    earliest_confirmation_at: Timestamp,
}

/// The claims that wait for the gateways' answers.
#[derive(Default)]
pub(super) struct LegClaims {
    /// By query id.
    pending: BTreeMap<u64, PendingClaim>,
    last_query_id: u64,
    /// Until this time, an absent or silent gateway may be reconnecting.
    reconnect_deadline: Timestamp,
    last_advanced_at: Timestamp,
}

impl LegClaims {
    /// Records evidence that a network fault may just have ended.
    pub fn record_connectivity_change(&mut self, now: Timestamp) {
        self.reconnect_deadline = now + RECONNECT_TIMEOUT;
    }

    pub fn remove_claim(&mut self, query_id: u64) {
        self.pending.remove(&query_id);
    }
}

impl PendingClaim {
    fn build_query(&self, client_index: usize) -> LegQuery {
        LegQuery {
            claimant_stream: (self.claimant.client_index as usize == client_index)
                .then_some(self.claimant.stream),
            ..self.query
        }
    }
}

impl Controller {
    /// Queries the gateways, once the log has fixed the number of the leg that the call claims.
    pub(super) fn start_leg_query(&mut self, call_index: usize) {
        let (now, hosted) = (self.context.now, &mut self.calls[call_index]);
        let (Some(claimant), Some(takeover)) = (hosted.route, &mut hosted.takeover) else {
            self.remove_call(call_index);
            return;
        };
        let claims = &mut self.leg_claims;
        claims.last_query_id += 1;
        takeover.leg_query_id = claims.last_query_id;
        let probe_duration = now - takeover.started_at;
        let claim = PendingClaim {
            call_index,
            claimant,
            query: LegQuery {
                query_id: claims.last_query_id,
                call_id: hosted.call_id,
                carrier_sequence: takeover.carrier_sequence,
                claimant_stream: None,
            },
            queried_at: now,
            earliest_confirmation_at: if probe_duration >= CLIENT_TIMEOUT {
                now + CLIENT_TIMEOUT
            } else {
                now
            },
        };
        for (client_index, client) in &mut self.clients {
            if client.is_gateway {
                client.push_leg_query(claim.build_query(client_index), now);
            }
        }
        claims.pending.insert(claims.last_query_id, claim);
    }

    /// Sends the pending queries to a gateway that has just connected.
    pub(super) fn handle_gateway_connected(&mut self, client_index: usize, now: Timestamp) {
        self.leg_claims.record_connectivity_change(now);
        for claim in self.leg_claims.pending.values() {
            self.clients[client_index].push_leg_query(claim.build_query(client_index), now);
        }
    }

    pub(super) fn handle_leg_answer(&mut self, client_index: usize, answer: LegAnswer) {
        self.clients[client_index].record_leg_answer(answer.query_id, self.context.now);
        if answer.objection.is_some()
            && let Some(claim) = self.leg_claims.pending.remove(&answer.query_id)
        {
            self.release_stream(claim.call_index, build_refusal(answer.objection()));
            self.remove_call(claim.call_index);
        }
    }

    /// Confirms each claim that every responsive gateway has answered without an objection.
    pub(super) fn advance_leg_claims(&mut self) {
        let (now, claims) = (self.context.now, &mut self.leg_claims);
        if now - std::mem::replace(&mut claims.last_advanced_at, now) >= RECONNECT_TIMEOUT {
            // This process was paused.
            claims.record_connectivity_change(now);
        }
        if claims.pending.is_empty() {
            return;
        }
        let first_awaited_id = (self.clients.iter())
            .filter_map(|(_, client)| client.get_first_awaited_query_id(now))
            .min()
            .unwrap_or(u64::MAX);
        let reconnect_deadline = claims.reconnect_deadline;
        let is_due = |_: &u64, claim: &mut PendingClaim| {
            now >= claim.earliest_confirmation_at
                && now >= reconnect_deadline.min(claim.queried_at + CLIENT_TIMEOUT)
        };
        for (_, claim) in claims.pending.extract_if(..first_awaited_id, is_due) {
            self.writer
                .confirm_new_leg(self.calls[claim.call_index].handle);
        }
    }
}
