//! The evidence with which a gateway decides that it is cut off or slow.

use std::time::Duration;

use kiln_liveness::LinkState;
use kiln_protocol::Timestamp;

use super::Client;

impl<Id: Copy + Eq> Client<Id> {
    /// Returns whether a live controller lists `gateway_name` among the gateways that it hears.
    pub fn is_heard_by_controller(&self, _now: Timestamp, gateway_name: &str) -> bool {
        self.iter_live_connections()
            .any(|connection| connection.live_gateways.contains(gateway_name))
    }

    /// Returns whether most calls have waited for a controller for at least `duration`.
    pub fn are_most_calls_waiting(&self, now: Timestamp, duration: Duration) -> bool {
        let waiting_calls = (self.calls.iter())
            .filter(|(_, call)| now - call.stalled_since >= duration && call.is_waiting());
        2 * waiting_calls.count() > self.calls.len()
    }

    /// Returns whether a connected controller has yet to send its first message.
    pub fn has_pending_handshake(&self) -> bool {
        (self.connections.iter()).any(|(_, connection)| !connection.has_reported)
    }

    /// Returns whether a controller with a log quorum has been heard within `duration`.
    pub fn has_working_controller(&self, now: Timestamp, duration: Duration) -> bool {
        (self.quorum_reported_at).is_some_and(|time| now - time < duration)
    }

    /// Returns the delay that a probe's answer may suffer.
    pub fn estimate_delay(&self) -> Duration {
        kiln_liveness::MAX_LINK_DELAY * u32::from(self.monitor.is_in_grace_period())
    }

    /// Returns whether controllers can take calls, and each of them is `Slow`.
    pub fn are_all_links_slow(&self, _now: Timestamp) -> bool {
        self.get_best_link_state() == LinkState::Slow
    }

    /// Returns whether a controller that can take calls has been healthy for a while.
    pub fn has_quick_link(&self, _now: Timestamp) -> bool {
        (self.connections.iter())
            .any(|(index, connection)| connection.can_host_calls() && self.monitor.is_stable(index))
    }
}
