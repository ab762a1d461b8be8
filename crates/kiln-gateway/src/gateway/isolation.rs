//! Decides whether a gateway that hears no controller is cut off, or the whole cluster is down.
//!
//! A gateway that is cut off closes its Twilio streams, so that the redirects reach other
//! gateways. In a general outage it keeps its calls and their frames. Controllers move SIP calls.

use std::time::Duration;

use bytes::Bytes;
use kiln_net::{ConnectionId, Lane};
use kiln_protocol::ingest::GatewayMessage;
use kiln_protocol::ingest::gateway_message::Kind;
use kiln_protocol::node::{Role, Service};
use kiln_protocol::{Message, Timestamp};

use super::Gateway;

const PROBE_INTERVAL: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct Isolation {
    /// When to evaluate the last probe and send the next, while no controller is live.
    next_probe_at: Option<Timestamp>,
    peers: Vec<ConnectionId>,
    /// Status requests to controllers. An answer shows that this gateway can still send.
    controllers: Vec<ConnectionId>,
    /// Whether any peer that answered the last probe has a live controller.
    answer: Option<bool>,
    /// In the previous probe, a peer had a live controller and this gateway had none.
    had_mismatch: bool,
}

impl Gateway {
    pub(super) fn check_isolation(&mut self, now: Timestamp) {
        let has_controller = self.context.driver.client.count_live_controllers(now) > 0;
        // A gateway that can receive but not send still hears heartbeats.
        let is_suspect = !has_controller
            || self
                .context
                .driver
                .client
                .are_most_calls_waiting(now, PROBE_INTERVAL / 2);
        if is_suspect
            && now
                < *self
                    .isolation
                    .next_probe_at
                    .get_or_insert(now + PROBE_INTERVAL)
        {
            return;
        }
        let probe = std::mem::take(&mut self.isolation);
        // One answer may predate the failure of every controller, so a mismatch must repeat.
        let has_mismatch = probe.answer == Some(true) && !has_controller;
        self.isolation.had_mismatch = has_mismatch;
        let is_cut_off = is_suspect
            && !probe.peers.is_empty()
            && (probe.answer.is_none() || (has_mismatch && probe.had_mismatch));
        self.signalling.link.set_cut_off(is_cut_off);
        for peer in probe.peers.into_iter().chain(probe.controllers) {
            self.node.close(peer);
        }
        if is_cut_off {
            for index in 0..self.deadlines.len() {
                self.update_call(now, index, |call, _| drop(call.start_handover(now)));
            }
        }
        if is_suspect {
            self.isolation.controllers = self.request_controller_statuses();
            self.isolation.peers = self.connect_peers();
            for peer in &self.isolation.peers {
                self.node.send(
                    *peer,
                    Lane::Bulk,
                    &GatewayMessage {
                        kind: Some(Kind::Probe(Default::default())),
                    },
                );
            }
        }
    }

    /// Asks one controller in each zone, because the peer gateways may all be down.
    fn request_controller_statuses(&mut self) -> Vec<ConnectionId> {
        let mut members = self.node.members().to_vec();
        members.retain(|member| member.role() == Role::Controller);
        members.sort_by_key(|member| (member.zone, member.is_down));
        members.dedup_by_key(|member| member.zone);
        members
            .iter()
            .map(|member| self.node.connect(&member.address, Service::Status))
            .collect()
    }

    pub(super) fn handle_controller_status(&mut self) {
        self.isolation.answer.get_or_insert(false);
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
                let has_controller = self.context.driver.client.count_live_controllers(now) > 0;
                self.node.send(
                    connection,
                    Lane::Bulk,
                    &GatewayMessage {
                        kind: Some(Kind::HasController(has_controller)),
                    },
                );
            }
            Ok(Some(Kind::HasController(has_controller))) => {
                self.isolation.answer = self.isolation.answer.max(Some(has_controller))
            }
            Ok(None) => {}
            Err(_) => self.node.close(connection),
        }
    }
}
