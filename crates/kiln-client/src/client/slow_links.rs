//! Moves calls away from a controller whose round trip is too long for audio to pass the fence,
//! or that no longer receives this client's messages.

use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::ingest::Downlink;

use super::Client;
use super::failover::NOMINAL_MESSAGE_INTERVAL;
use crate::call::{Route, State};
use crate::{CallHandle, MAX_STAMP_AGE};

/// What the client's heartbeat interval and the controller's batch interval add to a stamp's age.
const BATCHING_DELAY: Duration = Duration::from_millis(20);
/// A longer `uplink_age_us` means that uplinks do not arrive: two heartbeats of an idle client.
const MAX_UPLINK_AGE: Duration = Duration::from_millis(200);
/// A link that has been slow for this long is avoided for [`AVOIDANCE_DURATION`].
const AVOIDANCE_THRESHOLD: Duration = Duration::from_millis(400);
/// Under CPU starvation the links are slow in turn, so a short recovery shows nothing.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(2);
/// After this long, even an overloaded controller serves the link's calls better.
const SLOW_LINK_TIMEOUT: Duration = Duration::from_secs(1);

impl<Id: Copy + Eq> Client<Id> {
    /// Returns whether controllers can take calls, and the link to each of them has been slow for 1 s.
    pub fn are_all_links_slow(&self, now: Timestamp) -> bool {
        (self.connections.iter())
            .filter(|(_, connection)| connection.can_take_calls(now))
            .map(|(_, connection)| connection.slow_duration)
            .min()
            .is_some_and(|duration| duration >= SLOW_LINK_TIMEOUT)
    }

    /// Returns whether a controller that can take calls has had a short round trip for a while.
    pub fn has_quick_link(&self, now: Timestamp) -> bool {
        self.connections.iter().any(|(_, connection)| {
            connection.can_take_calls(now)
                && connection.slow_duration.is_zero()
                && connection.slow_until <= now
        })
    }

    /// Records the round trip of `downlink`, which arrived `interval` after the previous one.
    pub(super) fn record_round_trip(
        &mut self,
        now: Timestamp,
        connection_index: usize,
        downlink: &Downlink,
        interval: Duration,
    ) {
        let connection = &mut self.connections[connection_index];
        let uplink_age = Duration::from_micros(downlink.uplink_age_us());
        let sent_at = downlink.echoed_clock_us.map_or(now, Timestamp::from_micros);
        let stamp_age = now - (sent_at + uplink_age) + self.settings.playout_lead + BATCHING_DELAY;
        connection.is_uplink_overdue = uplink_age > MAX_UPLINK_AGE;
        if stamp_age <= MAX_STAMP_AGE && !connection.is_uplink_overdue {
            connection.slow_duration = Duration::ZERO;
            return;
        }
        // A longer interval is a pause of either process, which says nothing about the link.
        connection.slow_duration += interval.min(NOMINAL_MESSAGE_INTERVAL);
        if connection.slow_duration >= AVOIDANCE_THRESHOLD {
            connection.slow_until = now + AVOIDANCE_DURATION;
        }
    }

    /// Returns whether the controller of `route` sends heartbeats but receives nothing, while
    /// another controller can be reached.
    pub(super) fn is_uplink_blocked(&self, now: Timestamp, route: Route) -> bool {
        let connection = &self.connections[route.connection_index];
        connection.is_uplink_overdue
            && connection.slow_duration >= AVOIDANCE_THRESHOLD
            && self.has_quick_link(now)
    }

    pub(super) fn leave_slow_links(&mut self, now: Timestamp) {
        if !self.has_quick_link(now) {
            return;
        }
        let departures: Vec<(CallHandle, Route)> = (self.connections.iter())
            .filter(|(_, connection)| connection.slow_duration >= SLOW_LINK_TIMEOUT)
            .flat_map(|(_, connection)| connection.streams.iter())
            .filter_map(|(_, &handle)| match self.calls[handle?.index()].state {
                State::Attached(route) => Some((handle?, route)),
                _ => None,
            })
            .take(self.move_allowance)
            .collect();
        self.move_allowance -= departures.len();
        for (handle, route) in departures {
            self.leave_controller(now, handle, route);
        }
    }
}
