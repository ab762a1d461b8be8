//! Moves a draining gateway's calls to other gateways.

use std::time::Duration;

use kiln_net::{ConnectionId, Lane};
use kiln_protocol::Timestamp;
use kiln_protocol::ingest::GatewayMessage;
use kiln_protocol::ingest::gateway_message::Kind;
use kiln_protocol::node::{Role, Service};
use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;

use super::Gateway;
use crate::leg::LegId;

/// Until this time, a caller must also have been silent for longer than a payout's hold, because a
/// new leg in the hold makes the agent ask for the approval again.
const LONG_SILENCE_PERIOD: Duration = Duration::from_secs(10);
const LONG_SILENCE: Duration = Duration::from_millis(3500);
const SHORT_SILENCE: Duration = Duration::from_millis(300);
/// Until this time, a call moves only while its caller is listening.
const PREFERRED_HANDOVER_PERIOD: Duration = Duration::from_secs(15);
/// At this time the gateway exits, and the remaining calls fail over as after a crash.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct Drain {
    started_at: Timestamp,
    peers: Vec<ConnectionId>,
    reconnect_at: Timestamp,
    /// Each call's number of attempts, and the earliest time of its next one.
    attempts: FxHashMap<LegId, (u32, Timestamp)>,
}

impl Drain {
    pub fn new(now: Timestamp) -> Self {
        Self {
            started_at: now,
            peers: Vec::new(),
            reconnect_at: now,
            attempts: FxHashMap::default(),
        }
    }
}

impl Gateway {
    /// Starts the handovers that are due. Returns whether the drain is complete.
    pub(super) fn advance_drain(&mut self, now: Timestamp, drain: &mut Drain) -> bool {
        let elapsed = now - drain.started_at;
        if self.calls.is_empty() || elapsed >= DRAIN_TIMEOUT {
            return true;
        }
        if now >= drain.reconnect_at {
            drain.reconnect_at = now + RETRY_INTERVAL;
            for peer in std::mem::replace(&mut drain.peers, self.connect_peers()) {
                self.node.close(peer);
            }
        }
        let min_silence = if elapsed < LONG_SILENCE_PERIOD {
            LONG_SILENCE
        } else {
            SHORT_SILENCE
        };
        let indexes: Vec<usize> = self
            .calls
            .iter()
            .filter(|(_, call)| {
                call.is_active()
                    && (call.is_caller_listening(now, min_silence)
                        || elapsed >= PREFERRED_HANDOVER_PERIOD)
                    && drain
                        .attempts
                        .get(&call.leg_id)
                        .is_none_or(|(_, retry_at)| *retry_at <= now)
            })
            .map(|(index, _)| index)
            .collect();
        for index in indexes {
            // The last gateway serves its calls until the timeout.
            let Some(peer) = drain.peers.choose(&mut rand::rng()) else {
                break;
            };
            let (attempt_count, retry_at) =
                drain.attempts.entry(self.calls[index].leg_id).or_default();
            *attempt_count += 1;
            *retry_at = now + RETRY_INTERVAL;
            let mut request = None;
            self.update_call(now, index, |call, _| request = call.start_handover(now));
            if let Some(mut request) = request {
                request.handover_attempt = Some(*attempt_count);
                self.node.send(
                    *peer,
                    Lane::Bulk,
                    &GatewayMessage {
                        kind: Some(Kind::Handover(request)),
                    },
                );
            }
        }
        false
    }

    /// Connects to every other gateway that is not known to be down, or to all if all are.
    pub(super) fn connect_peers(&mut self) -> Vec<ConnectionId> {
        let mut members = self.node.members().to_vec();
        members.retain(|member| {
            member.role() == Role::Gateway && member.name != self.node.member().name
        });
        if members.iter().any(|member| !member.is_down) {
            members.retain(|member| !member.is_down);
        }
        members
            .iter()
            .map(|member| self.node.connect(&member.address, Service::Admin))
            .collect()
    }
}
