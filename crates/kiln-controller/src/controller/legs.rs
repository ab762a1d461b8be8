//! Asks every gateway before a new leg is claimed, so that the claim supersedes no unlogged frame.
//! An adoption precedes the carrier's move, so its leg is provisional until a second query after it.
//!
//! A controller that does not hear a gateway may itself be at fault. So it tells the gateways whom
//! it hears, and they object if another controller hears more.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::ingest::{
    LegAnswer, LegConfirmed, LegQuery, LiveGateways, RefusalReason, Released, controller_control,
};
use kiln_protocol::node::{Member, Role};

use super::Controller;
use super::ingest::build_refusal;
use crate::clients::{CLIENT_TIMEOUT, GatewayLink, Route};

/// The time in which a running gateway replaces a connection that was reset.
const REDIAL_TIMEOUT: Duration = Duration::from_millis(50);
/// The time in which every gateway connects after a fault: two reconnect intervals.
const RECONNECT_TIMEOUT: Duration = Duration::from_millis(200);
/// The time in which TCP reports a connection that a long fault broke, so that a gateway redials.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(4);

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

    /// Until this time after its own outage, the controller needs every member gateway's answer.
    recovery_deadline: Timestamp,
    member_gateways: Vec<String>,
}

impl LegClaims {
    pub fn set_members(&mut self, members: &[Member]) {
        let gateways = members
            .iter()
            .filter(|member| member.role() == Role::Gateway);
        self.member_gateways = gateways.map(|member| member.name.clone()).collect();
    }

    /// Records evidence that a network fault may just have ended.
    pub fn record_connectivity_change(&mut self, now: Timestamp) {
        self.reconnect_deadline = now + RECONNECT_TIMEOUT;
    }

    pub fn is_pending(&self, query_id: u64) -> bool {
        self.pending.contains_key(&query_id)
    }

    pub fn remove_claim(&mut self, query_id: u64) {
        self.pending.remove(&query_id);
    }
}

impl PendingClaim {
    fn build_query(&self, client_index: usize, stamp_us: u64) -> LegQuery {
        LegQuery {
            stamp_us,
            claimant_stream: (self.claimant.client_index as usize == client_index)
                .then_some(self.claimant.stream),
            ..self.query
        }
    }
}

impl Controller {
    /// Queries the gateways, once the log has fixed the number of the leg that the call claims.
    pub(super) fn handle_leg_proposed(&mut self, call_index: usize) {
        let takeover = self.calls[call_index]
            .takeover
            .as_ref()
            .expect("the writer proposes a leg only during a takeover");
        self.start_leg_query(call_index, takeover.carrier_sequence, takeover.started_at);
    }

    /// Queries the gateways for a `Resume` or `ConfirmLeg` that arrived at `requested_at`.
    pub(super) fn start_leg_query(
        &mut self,
        call_index: usize,
        carrier_sequence: Option<u32>,
        requested_at: Timestamp,
    ) {
        self.leg_claims
            .remove_claim(self.calls[call_index].leg_query_id);
        let is_live = |name: &String| {
            self.iter_live_gateways()
                .any(|gateway| gateway.name == *name)
        };
        if self.context.now < self.leg_claims.recovery_deadline
            && !self.leg_claims.member_gateways.iter().all(is_live)
        {
            self.metrics.takeover_failures += 1;
            return self.refuse_leg_claim(call_index, RefusalReason::Unavailable);
        }
        let (now, hosted) = (self.context.now, &mut self.calls[call_index]);
        let route = hosted
            .route
            .filter(|route| self.clients[route.client_index as usize].is_live);
        let Some(claimant) = route else {
            return self.refuse_leg_claim(call_index, RefusalReason::Unavailable);
        };
        let claims = &mut self.leg_claims;
        claims.last_query_id += 1;
        hosted.leg_query_id = claims.last_query_id;
        let probe_duration = now - requested_at;
        let claim = PendingClaim {
            call_index,
            claimant,
            query: LegQuery {
                query_id: claims.last_query_id,
                call_id: hosted.call_id,
                carrier_sequence,
                claimant_stream: None,
                stamp_us: 0,
            },
            queried_at: now,
            earliest_confirmation_at: if probe_duration >= CLIENT_TIMEOUT {
                now + CLIENT_TIMEOUT
            } else {
                now
            },
        };
        for (client_index, client) in self.clients.iter_mut() {
            client.push_leg_query(claim.build_query(client_index, client.clock_us));
        }
        claims.pending.insert(claims.last_query_id, claim);
    }

    pub(super) fn handle_gateway_disconnected(&mut self, gateway: GatewayLink) {
        let deadline = &mut self.leg_claims.reconnect_deadline;
        *deadline = (self.context.now + REDIAL_TIMEOUT).max(*deadline);
        self.refuse_leg_claims(gateway.unanswered_query_ids, RefusalReason::Unavailable);
        self.publish_live_gateways();
    }

    pub(super) fn handle_leg_answer(&mut self, client_index: usize, answer: LegAnswer) {
        let next_id = answer.query_id.saturating_add(1);
        if let Some(gateway) = &mut self.clients[client_index].gateway {
            gateway.unanswered_query_ids.start = next_id;
        }
        if answer.objection.is_some() {
            self.refuse_leg_claims(answer.query_id..next_id, answer.objection());
        }
    }

    fn refuse_leg_claims(&mut self, query_ids: Range<u64>, reason: RefusalReason) {
        for query_id in query_ids {
            if let Some(claim) = self.leg_claims.pending.remove(&query_id) {
                self.refuse_leg_claim(claim.call_index, reason);
            }
        }
    }

    fn refuse_leg_claim(&mut self, call_index: usize, reason: RefusalReason) {
        if self.calls[call_index].takeover.is_some() {
            self.release_stream(call_index, build_refusal(reason));
            self.remove_call(call_index);
        } else {
            // A provisional leg's call stays hosted, because the claimant may be the failed gateway.
            let released = Released { is_closed: false };
            self.release_stream(call_index, controller_control::Kind::Released(released));
            self.schedule_adoption(call_index);
        }
    }

    fn update_live_gateways(&mut self) {
        let now = self.context.now;
        let outage_end = if self.iter_live_gateways().next().is_none() {
            Some(now)
        } else {
            // A slow log counts as an outage, so that alone must not keep extending the deadline.
            (now >= self.leg_claims.recovery_deadline).then_some(self.context.last_outage_at)
        };
        let (mut has_changed, mut unanswered_ranges) = (false, Vec::new());
        for (client_index, client) in self.clients.iter_mut() {
            let is_live = client.is_live;
            let Some(gateway) = client
                .gateway
                .as_mut()
                .filter(|gateway| gateway.is_listed != is_live)
            else {
                continue;
            };
            (gateway.is_listed, has_changed) = (is_live, true);
            if is_live {
                self.leg_claims.record_connectivity_change(now);
                if let Some(outage_end) = outage_end {
                    self.leg_claims.recovery_deadline = outage_end + RECOVERY_TIMEOUT;
                }
                for claim in self.leg_claims.pending.values() {
                    client.push_leg_query(claim.build_query(client_index, 0));
                }
            } else {
                unanswered_ranges.push(std::mem::take(&mut gateway.unanswered_query_ids));
            }
        }
        // The other gateways answered these queries while the silent one was still listed.
        for query_ids in unanswered_ranges {
            self.refuse_leg_claims(query_ids, RefusalReason::Unavailable);
        }
        if has_changed {
            self.publish_live_gateways();
        }
    }

    fn iter_live_gateways(&self) -> impl Iterator<Item = &GatewayLink> {
        self.clients
            .iter()
            .filter_map(|(_, client)| client.gateway.as_ref())
            .filter(|gateway| gateway.is_listed)
    }

    fn publish_live_gateways(&mut self) {
        let gateways = LiveGateways {
            names: self
                .iter_live_gateways()
                .map(|gateway| gateway.name.clone())
                .collect(),
        };
        for (_, client) in self.clients.iter_mut() {
            client.push_live_gateways(&gateways);
        }
    }

    /// Confirms each claim that every live gateway has answered without an objection.
    pub(super) fn advance_leg_claims(&mut self) {
        self.update_live_gateways();
        let first_awaited_id = self
            .iter_live_gateways()
            .filter_map(|gateway| gateway.unanswered_query_ids.clone().next())
            .min()
            .unwrap_or(u64::MAX);
        let (now, claims) = (self.context.now, &mut self.leg_claims);
        let reconnect_deadline = claims.reconnect_deadline;
        let is_due = |_: &u64, claim: &mut PendingClaim| {
            now >= claim.earliest_confirmation_at
                && now >= reconnect_deadline.min(claim.queried_at + CLIENT_TIMEOUT)
        };
        let due_claims: Vec<_> = claims
            .pending
            .extract_if(..first_awaited_id, is_due)
            .collect();
        for (_, claim) in due_claims {
            let hosted = &self.calls[claim.call_index];
            if hosted.takeover.is_some() {
                self.writer.confirm_new_leg(hosted.handle);
            } else if self
                .append_carrier_sequence(claim.call_index, claim.query.carrier_sequence)
                .is_ok()
            {
                let confirmation = controller_control::Kind::LegConfirmed(LegConfirmed {});
                self.send_control(claim.call_index, confirmation);
            }
        }
    }
}
