//! Decides whether a gateway that hears no controller is cut off, or the whole cluster is down.
//! A controller without a log quorum does not count, because it may be cut off with the gateway.
//!
//! A gateway that is cut off closes its Twilio streams, so that the redirects reach other
//! gateways. In a general outage it keeps its calls and their frames. Controllers move SIP calls.

use std::time::Duration;

use bytes::Bytes;
use kiln_net::{ConnectionId, Lane};
use kiln_protocol::ingest::GatewayMessage;
use kiln_protocol::ingest::gateway_message::Kind;
use kiln_protocol::{Message, Timestamp};

use super::Gateway;

const CONTROLLER_TIMEOUT: Duration = Duration::from_millis(160);
/// With no quorum and no peer for this long, the gateway's zone counts as cut off. The loss of both
/// other zones looks the same, so this outlasts a short one.
const QUORUM_TIMEOUT: Duration = Duration::from_millis(1750);
const PROBE_INTERVAL: Duration = Duration::from_millis(750);
/// A longer interval between checks means a pause, in which controllers may have moved calls.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Isolation {
    /// When to evaluate the last probe and send the next, while no controller is live.
    next_probe_at: Option<Timestamp>,
    is_probing: bool,
    answers: ProbeAnswers,
    last_checked_at: Option<Timestamp>,
}

#[derive(Default)]
struct ProbeAnswers {
    /// Whether any node that answered the last probe reported a live controller.
    latest: Option<bool>,
    has_previous_failed: bool,
}

impl ProbeAnswers {
    fn record_answer(&mut self, peer_has_controller: bool) {
        self.latest = self.latest.max(Some(peer_has_controller));
    }

    /// Ends a probe, and returns whether it shows that this gateway is cut off.
    fn evaluate_probe(&mut self, has_controller: bool) -> bool {
        let answer = self.latest.take();
        let has_failed = answer.is_none() || (answer == Some(true) && !has_controller);
        // One answer may be late, or predate the failure of every controller.
        std::mem::replace(&mut self.has_previous_failed, has_failed) && has_failed
    }
}

impl Gateway {
    pub(super) fn check_isolation(&mut self, now: Timestamp) {
        self.peers.open_connections(now, &mut self.node);
        if (self.isolation.last_checked_at.replace(now))
            .is_some_and(|time| now - time > PAUSE_THRESHOLD)
        {
            self.context.last_cut_off_at = Some(now);
        }
        let has_controller = self
            .context
            .driver
            .client
            .has_working_controller(now, CONTROLLER_TIMEOUT);
        // A gateway that can receive but not send still hears heartbeats.
        let is_suspect = !has_controller
            || self
                .context
                .driver
                .client
                .are_most_calls_waiting(now, PROBE_INTERVAL / 2);
        if self
            .context
            .driver
            .client
            .is_heard_by_controller(now, &self.node.member().name)
            && self
                .context
                .driver
                .client
                .has_working_controller(now, QUORUM_TIMEOUT)
        {
            // This counts as an answer, because the peers may all be down.
            self.isolation.answers.record_answer(false);
        }
        if is_suspect
            && now
                < *self
                    .isolation
                    .next_probe_at
                    .get_or_insert(now + PROBE_INTERVAL)
        {
            return;
        }
        // A slow log makes the reports alternate, so the lack must have lasted the whole probe.
        let has_controller = self
            .context
            .driver
            .client
            .has_working_controller(now, PROBE_INTERVAL + CONTROLLER_TIMEOUT);
        let probe = &mut self.isolation;
        probe.next_probe_at = None;
        let is_cut_off = if is_suspect && probe.is_probing {
            probe.answers.evaluate_probe(has_controller)
        } else {
            probe.answers = ProbeAnswers::default();
            false
        };
        self.signalling.link.set_cut_off(is_cut_off);
        probe.is_probing = is_suspect && !self.peers.is_empty();
        if is_cut_off {
            self.context.last_cut_off_at = Some(now);
            for index in 0..self.deadlines.len() {
                self.update_call(now, index, |call, _| drop(call.start_handover(now)));
            }
        }
        if is_suspect {
            let kind = Some(Kind::Probe(Default::default()));
            self.peers
                .broadcast_message(&mut self.node, &GatewayMessage { kind });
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
                self.node.send(
                    connection,
                    Lane::Bulk,
                    &GatewayMessage {
                        kind: Some(Kind::HasController(has_controller)),
                    },
                );
            }
            Ok(Some(Kind::HasController(has_controller))) => {
                self.isolation.answers.record_answer(has_controller)
            }
            Ok(None) => {}
            Err(_) => {
                self.node.close(connection);
                self.peers.handle_disconnected(connection);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn evaluate_probes<const N: usize>(has_controller: bool, probes: [&[bool]; N]) -> [bool; N] {
        let mut answers = ProbeAnswers::default();
        probes.map(|probe| {
            probe
                .iter()
                .for_each(|answer| answers.record_answer(*answer));
            answers.evaluate_probe(has_controller)
        })
    }

    #[test]
    fn gateway_that_hears_heartbeats_but_cannot_send_is_cut_off() {
        assert_eq!(
            evaluate_probes(true, [&[], &[], &[true]]),
            [false, true, false]
        );
    }

    #[test]
    fn single_unanswered_probe_is_not_isolation() {
        assert_eq!(evaluate_probes(false, [&[], &[false], &[]]), [false; 3]);
    }

    #[test]
    fn outage_of_the_log_or_of_every_controller_is_not_isolation() {
        assert_eq!(evaluate_probes(true, [&[true], &[true]]), [false; 2]);
        // The first answer predates the outage.
        assert_eq!(
            evaluate_probes(false, [&[true], &[false], &[false]]),
            [false; 3]
        );
    }

    #[test]
    fn gateway_is_cut_off_if_only_its_peers_hear_controllers_in_two_probes() {
        assert_eq!(
            evaluate_probes(false, [&[true, false], &[false, true]]),
            [false, true]
        );
    }
}
