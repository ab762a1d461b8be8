//! Decides whether a gateway that hears no controller is cut off, or the whole cluster is down.
//! A controller without a log quorum does not count, because it may be cut off with the gateway.
//!
//! A gateway that is cut off closes its Twilio streams, so that the redirects reach other
//! gateways. In a general outage it keeps its calls and their frames. Controllers move SIP calls.

mod probes;

use std::time::Duration;

use bytes::Bytes;
use kiln_net::ConnectionId;
use kiln_protocol::ingest::gateway_message::Kind;
use kiln_protocol::ingest::{GatewayMessage, Probe};
use kiln_protocol::{Message, Timestamp};

use self::probes::{PROBE_INTERVAL, Probes, Verdict};
use super::Gateway;

const CONTROLLER_TIMEOUT: Duration = Duration::from_millis(160);
/// With no quorum and no peer for this long, the gateway's zone counts as cut off. The loss of both
/// other zones looks the same, so this outlasts a short one.
const QUORUM_TIMEOUT: Duration = Duration::from_millis(1750);
/// A longer interval between checks means a pause, in which controllers may have moved calls.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Isolation {
    /// When to evaluate the last probe and send the next, while no controller is live.
    next_probe_at: Option<Timestamp>,
    is_probing: bool,
    probes: Probes,
    last_checked_at: Option<Timestamp>,
}

impl Gateway {
    pub(super) fn check_isolation(&mut self, now: Timestamp) {
        self.peers.open_connections(now, &mut self.node);
        let (state, client) = (&mut self.isolation, &self.context.driver.client);
        if (state.last_checked_at.replace(now)).is_some_and(|time| now - time > PAUSE_THRESHOLD) {
            self.context.last_cut_off_at = Some(now);
        }
        let has_controller = client.has_working_controller(now, CONTROLLER_TIMEOUT);
        if !has_controller {
            self.signalling.link.record_outage(now);
        }
        let is_heard = client.is_heard_by_controller(now, &self.node.member().name);
        // A gateway that can receive but not send still hears heartbeats, and may have no calls.
        let is_suspect =
            !is_heard || !has_controller || client.are_most_calls_waiting(now, PROBE_INTERVAL / 2);
        if is_heard && client.has_working_controller(now, QUORUM_TIMEOUT) {
            // This counts as an answer, because the peers may all be down.
            state.probes.record_answer(false);
        }
        if is_suspect && now < *state.next_probe_at.get_or_insert(now + PROBE_INTERVAL) {
            return;
        }
        let was_cut_off = state.probes.verdict == Verdict::CutOff;
        if is_suspect && state.is_probing {
            // A slow log makes the reports alternate, so the lack must have lasted the whole probe.
            let has_controller =
                client.has_working_controller(now, PROBE_INTERVAL + CONTROLLER_TIMEOUT);
            // An accepted connection shows that packets pass both ways, and that the node is slow.
            let delay = if !has_controller && client.has_pending_handshake() {
                Duration::MAX
            } else {
                client.estimate_delay()
            };
            state.probes.evaluate_probe(has_controller, delay);
        } else {
            state.probes.clear_failures();
        }
        state.next_probe_at = is_suspect.then_some(now + PROBE_INTERVAL);
        state.is_probing = is_suspect && !self.peers.is_empty();
        if state.probes.has_repeated_failures() {
            self.context.last_cut_off_at = Some(now);
        }
        if state.is_probing {
            self.broadcast_peer_message(Kind::Probe(Probe {}));
        }
        let verdict = self.isolation.probes.verdict;
        (self.signalling.link)
            .set_cut_off(verdict != Verdict::Connected || self.evacuation.is_active());
        if verdict == Verdict::CutOff {
            if !was_cut_off {
                tracing::warn!("cut off from the cluster; closing the Twilio streams");
            }
            for index in 0..self.deadlines.len() {
                self.update_call(now, index, |call, _| call.redirect_stream(now));
            }
        }
    }

    pub(super) fn handle_peer_message(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        payload: Bytes,
    ) {
        match GatewayMessage::decode(payload).map(|message| message.kind) {
            Ok(Some(Kind::Handover(request))) => {
                let credentials = kiln_client::CallCredentials {
                    call_id: request.call_id,
                    resume_token: request.resume_token,
                };
                self.handle_adoption_request(
                    credentials,
                    &request.carrier_state,
                    request.handover_attempt,
                );
            }
            Ok(Some(Kind::Probe(_))) => {
                let has_controller = self
                    .context
                    .driver
                    .client
                    .has_working_controller(now, CONTROLLER_TIMEOUT);
                self.send_peer_message(connection, Kind::HasController(has_controller));
            }
            Ok(Some(Kind::HasController(has_controller))) => {
                self.isolation.probes.record_answer(has_controller)
            }
            Ok(Some(Kind::CapacityProbe(_))) => {
                self.send_peer_message(connection, Kind::AcceptsCalls(self.can_accept_calls(now)))
            }
            Ok(Some(Kind::AcceptsCalls(accepts_calls))) => {
                self.evacuation
                    .record_report(now, connection, accepts_calls)
            }
            Ok(None) => {}
            Err(_) => {
                self.node.close(connection);
                self.peers.handle_disconnected(connection);
            }
        }
    }
}
