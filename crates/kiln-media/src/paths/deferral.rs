//! Waits for a gateway whose request to move the call is limited or delayed by the carrier. Another
//! gateway's request would meet the same limit, and add to the carrier's load.

use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::ingest::SourceKind;

use super::owner::{Condition, REDIRECT_INTERVAL};
use super::source::{Phase, Source};
use super::{GatewayHealth, Gateways, Line, MediaPaths};

/// How long a call waits for the carrier to accept its move.
const MOVE_TIMEOUT: Duration = Duration::from_secs(120);

impl MediaPaths {
    /// Postpones the replacement of client `client_index`, whose request waits for the carrier. Returns
    /// false instead if the call no longer needs that request.
    pub fn defer_move(
        &mut self,
        now: Timestamp,
        client_index: u32,
        gateways: &impl Gateways,
    ) -> bool {
        let ownership = &mut self.ownership;
        let is_owner = |source: &Source| source.get_number() == ownership.source;
        let is_waiting_owner = |source: &Source| {
            is_owner(source)
                && (source.route).is_some_and(|route| route.client_index == client_index)
        };
        let wait_duration = now - ownership.deferred_since.unwrap_or(now);
        if self.line != Line::Open || wait_duration >= MOVE_TIMEOUT {
            return false;
        }
        if self.sources.iter().any(is_waiting_owner) {
            // The former owner of a call that has not moved can serve it at once.
            let has_recovered = self.sources.iter().any(|source| {
                !is_owner(source)
                    && source.phase == Phase::Open
                    && source.kind != SourceKind::Redundant
                    && self.merger.has_current_audio(source.get_number())
                    && (source.route)
                        .is_some_and(|route| gateways.get_health(route) == GatewayHealth::Healthy)
            });
            if !has_recovered {
                ownership.defer_audio_timeout(now);
            }
            return !has_recovered;
        }
        let needs_redirect = ownership.assess_owner(now, &self.sources, gateways)
            == Condition::Failed
            && !ownership.has_successor(&self.sources, gateways);
        if needs_redirect {
            ownership.redirect_requested_at = Some(now);
            ownership.deferred_since.get_or_insert(now);
        }
        needs_redirect
    }

    /// Returns whether a gateway's request to redirect the call is waiting, or has just been sent.
    pub fn is_redirect_pending(&self, now: Timestamp) -> bool {
        self.ownership
            .has_requested_redirect(now, REDIRECT_INTERVAL)
    }
}
