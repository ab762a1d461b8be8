//! Decides whether a gateway without a working controller is cut off, or the whole cluster is down.
//!
//! A gateway that is cut off closes its Twilio streams, so that the redirects reach other gateways.
//! In a general outage that would not help, and would lose the speech until the next stream. The loss
//! of the other zones looks like a partition, so a gateway waits longer if the controllers can move its
//! calls through Twilio's REST API. Controllers move SIP calls.

use std::time::Duration;

use kiln_client::{Client, RESUME_TIMEOUT};
use kiln_liveness::LinkState;
use kiln_protocol::{ConnectionId, Timestamp};

pub(crate) const LACKS_CONTROLLER_GAUGE: &str = "lacks_controller";

/// After this long without a controller, the gateway asks other gateways about theirs.
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// After this long, the gateway fails its health check, so that the redirects avoid it.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_millis(1500);
/// After this long, it closes the streams that no other gateway can redirect.
const PARTITION_TIMEOUT: Duration = UNAVAILABLE_TIMEOUT.saturating_mul(2);

/// Its times are on the link monitor's clock, which leaves out this process's pauses.
pub(crate) struct Isolation {
    partition_timeout: Duration,
    connected_at: Option<Timestamp>,
    duration: Duration,
    pub lacks_controller: bool,
}

impl Isolation {
    pub fn new(has_twilio_api: bool) -> Self {
        Self {
            partition_timeout: if has_twilio_api {
                RESUME_TIMEOUT
            } else {
                PARTITION_TIMEOUT
            },
            connected_at: None,
            duration: Duration::ZERO,
            lacks_controller: false,
        }
    }

    /// Records evidence that the gateway's network works.
    pub fn record_connectivity(&mut self, clock: Timestamp) {
        self.connected_at = Some(clock);
    }

    pub fn update_state(&mut self, now: Timestamp, client: &mut Client<ConnectionId>, zone: u32) {
        let (clock, was_partitioned) =
            (client.link_monitor().read_clock(now), self.is_partitioned());
        // A controller of this zone that lacks a quorum may be cut off together with the gateway.
        self.lacks_controller =
            client.get_best_link_state() >= LinkState::Suspect && !client.reaches_other_zone(zone);
        if !self.lacks_controller {
            self.record_connectivity(clock);
        }
        self.duration = clock - *self.connected_at.get_or_insert(clock);
        if self.is_partitioned() && !was_partitioned {
            tracing::warn!("cut off from the cluster; closing the Twilio streams");
        }
    }

    pub fn needs_probe(&self) -> bool {
        self.duration >= PROBE_TIMEOUT
    }

    pub fn is_unavailable(&self) -> bool {
        self.duration >= UNAVAILABLE_TIMEOUT
    }

    pub fn is_partitioned(&self) -> bool {
        self.duration >= self.partition_timeout
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streams_that_the_api_can_redirect_stay_open_for_the_longest_survivable_outage() {
        for (has_twilio_api, expected_ms) in [(false, 3000), (true, 10_000)] {
            let mut isolation = Isolation::new(has_twilio_api);
            let mut client = Client::new(Default::default(), 0);
            let elapsed_ms = (0..20_000).step_by(50).find(|elapsed_ms| {
                isolation.update_state(Timestamp::from_millis(1000 + elapsed_ms), &mut client, 0);
                isolation.is_partitioned()
            });
            assert_eq!(elapsed_ms, Some(expected_ms));
        }
    }
}
