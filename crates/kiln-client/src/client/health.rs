//! What the controllers report about themselves, and what this client reports to them.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use kiln_liveness::{Heartbeat, LinkMonitor, LinkState, Load, MAX_ACK_DELAY, MAX_LINK_DELAY};
use kiln_protocol::Timestamp;
use kiln_protocol::ingest::{ClientReport, Downlink, GatewayReport};
use kiln_protocol::node::Problem;

use super::Client;
use super::failover::LATENESS_TIMEOUT;
use crate::connection::Connection;

/// The interval between a client's reports.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A longer `Downlink.idle_interval_ms` would hide a silent controller.
const MAX_IDLE_INTERVAL: Duration = Duration::from_millis(200);
/// Controllers learn of a new log group at different times, within this one.
const NEW_GROUP_DELAY: Duration = Duration::from_secs(5);

impl<Id: Copy + Eq> Client<Id> {
    /// The monitor of the links to the controllers.
    pub fn link_monitor(&mut self) -> &mut LinkMonitor {
        &mut self.monitor
    }

    /// Sets what a gateway tells the controllers, which choose the gateways that calls move to.
    pub fn set_gateway_report(&mut self, report: GatewayReport) {
        self.gateway_report = Some(report);
    }

    /// Counts the controllers with which messages pass in both directions.
    pub fn count_live_controllers(&self) -> usize {
        self.iter_live_connections().count()
    }

    /// Returns whether messages pass to and from a controller outside `zone`.
    pub fn reaches_other_zone(&self, zone: u32) -> bool {
        self.iter_live_connections()
            .any(|connection| connection.zone != zone)
    }

    /// Returns the best state among the controllers that have a log quorum.
    pub fn get_best_link_state(&self) -> LinkState {
        (self.connections.iter())
            .filter(|(_, connection)| connection.quorum_group_mask != 0)
            .map(|(index, _)| self.monitor.get_state(index))
            .fold(LinkState::Down, LinkState::min)
    }

    /// Returns whether some controller has a quorum, and the messages of each such one are late.
    pub fn are_all_links_late(&self) -> bool {
        (self.connections.iter())
            .filter(|(_, connection)| connection.quorum_group_mask != 0)
            .map(|(index, _)| self.monitor.is_late(index))
            .min()
            .unwrap_or(false)
    }

    /// Returns whether a live controller reports room for a new call.
    pub fn has_capacity(&self) -> bool {
        self.iter_live_connections()
            .any(|connection| !connection.is_draining && connection.free_call_count > 0)
    }

    /// Returns how many new calls the live controllers have room for.
    pub fn count_free_slots(&self) -> u32 {
        (self
            .iter_live_connections()
            .filter(|connection| !connection.is_draining))
        .fold(0, |sum, connection| {
            connection.free_call_count.saturating_add(sum)
        })
    }

    /// Returns the calls of all live controllers, as they have reported them.
    pub fn count_cluster_calls(&self) -> u32 {
        let loads = self
            .iter_live_connections()
            .map(|connection| connection.load);
        loads.sum::<Load>().call_count
    }

    /// Returns the `Downlink::dropped_callers` that have arrived since the last call.
    pub fn drain_dropped_callers(&mut self) -> impl Iterator<Item = u32> {
        (self.connections.iter_mut())
            .flat_map(|(_, connection)| connection.dropped_callers.drain(..))
    }

    /// Counts a call that the user refused because [`Self::has_capacity`] was false.
    pub fn record_refusal(&mut self, caller_number: &str) {
        let live_connections = self
            .connections
            .iter_mut()
            .filter(|(index, _)| self.monitor.get_state(*index) != LinkState::Down);
        if let Some((_, connection)) =
            live_connections.min_by_key(|(_, connection)| connection.controller_id)
        {
            connection
                .refused_callers
                .push(BuildHasherDefault::<DefaultHasher>::new().hash_one(caller_number) as u32);
        }
    }

    /// Returns the load above which a gateway should pass new calls on to the others.
    pub fn get_max_gateway_load(&self) -> f64 {
        let loads = self
            .iter_live_connections()
            .map(|connection| f64::from(connection.max_gateway_load));
        loads.reduce(f64::max).unwrap_or(f64::INFINITY)
    }

    /// Returns whether all live controllers report `allows_masked_tokens`, or `None` without any.
    pub fn allows_masked_tokens(&self) -> Option<bool> {
        let connections = self.iter_live_connections();
        connections
            .map(|connection| connection.allows_masked_tokens)
            .min()
    }

    /// Describes the controller `name` on connection `id`, if it is avoided.
    pub fn build_problem(&self, id: Id, name: &str) -> Option<Problem> {
        self.monitor.build_problem(self.find_connection(id)?, name)
    }

    pub(super) fn iter_live_connections(&self) -> impl Iterator<Item = &Connection<Id>> {
        (self.connections.iter())
            .filter(|(index, _)| self.monitor.get_state(*index) < LinkState::Suspect)
            .map(|(_, connection)| connection)
    }

    /// Records the reachability, quorum and load that `downlink` shows.
    pub(super) fn record_controller_status(
        &mut self,
        now: Timestamp,
        connection_index: usize,
        downlink: &Downlink,
    ) {
        let connection = &mut self.connections[connection_index];
        let group_mask = if downlink.lacks_quorum() {
            0
        } else {
            downlink.quorum_group_mask.unwrap_or(u64::MAX)
        };
        connection.last_received_at = now;
        connection.free_call_count = downlink.free_call_count.unwrap_or(u32::MAX);
        connection.load = downlink.load.map_or(Load::UNKNOWN, Load::from);
        connection.max_gateway_load = downlink.max_gateway_load.unwrap_or(f32::INFINITY);
        connection.allows_masked_tokens = downlink.allows_masked_tokens();
        connection.controller_id = downlink.controller_id();
        connection.is_ringing = downlink.is_ringing();
        connection.is_draining = downlink.is_draining();
        let regained_groups = group_mask & !connection.quorum_group_mask;
        if downlink.is_overloaded() || regained_groups != 0 {
            connection.overloaded_at = Some(now);
        }
        connection.batch_interval = Duration::from_millis(downlink.batch_interval_ms().into());
        connection.idle_interval =
            Duration::from_millis(downlink.idle_interval_ms().into()).min(MAX_IDLE_INTERVAL);
        connection.quorum_group_mask = group_mask;
        connection.stage_mask = downlink.stage_mask.unwrap_or(u32::MAX);
        connection.agent_mask = downlink.agent_mask;

        let outbound_silence = Duration::from_micros(downlink.uplink_age_us());
        let sent_at = downlink.echoed_clock_us.map_or(now, Timestamp::from_micros);
        let delay = now - (sent_at + outbound_silence);
        let late_groups = match downlink.late_group_mask {
            _ if delay > MAX_ACK_DELAY || downlink.is_starved() => group_mask,
            Some(mask) => mask,
            None => group_mask * u64::from(downlink.is_overloaded()),
        };
        connection.record_late_groups(now, late_groups | regained_groups);
        // A controller is also at fault if it alone lacks a stage or the quorum of a log group.
        let lacks_dependency = self.quorum_group_mask & !group_mask != 0
            || self.stage_mask & !connection.stage_mask != 0;
        connection.late_since =
            (delay > MAX_LINK_DELAY).then(|| connection.late_since.unwrap_or(now));
        // An overloaded controller is late by itself, which is no fault of the link or of this client.
        let is_link_late = connection.late_since.is_some() && !downlink.is_overloaded();
        let heartbeat = Heartbeat {
            outbound_silence,
            is_late: is_link_late || lacks_dependency,
            idle_interval: (connection.idle_interval)
                .max(kiln_liveness::STARVED_INTERVAL * downlink.is_starved().into()),
        };
        (self.monitor).record_heartbeat(now, connection_index, heartbeat);
        connection.is_saturated = downlink.is_overloaded()
            && (connection.late_since).is_some_and(|time| now - time >= LATENESS_TIMEOUT);
        if connection.is_saturated {
            self.monitor.record_saturation(connection_index);
        }
    }

    /// Tells each controller the load of the others, which it has no connection to.
    pub(super) fn exchange_reports(&mut self, now: Timestamp) {
        if now < self.next_report_at {
            return;
        }
        self.next_report_at = now + REPORT_INTERVAL;
        let group_mask = (self.iter_live_connections())
            .fold(0, |mask, connection| mask | connection.quorum_group_mask);
        self.quorum_group_mask = 0;
        for (bit, due_at) in self.group_due_times.iter_mut().enumerate() {
            if group_mask != 0 && group_mask >> bit & 1 == 0 {
                *due_at = now + NEW_GROUP_DELAY;
            }
            self.quorum_group_mask |= u64::from(now >= *due_at) << bit & group_mask;
        }
        self.stage_mask =
            (self.iter_live_connections()).fold(0, |mask, connection| mask | connection.stage_mask);
        let loads: Vec<(usize, Load)> = (self.connections.iter())
            .filter(|(index, _)| self.monitor.get_state(*index) != LinkState::Down)
            .map(|(index, connection)| (index, connection.load))
            .collect();
        let agent_mask = (self.connections.iter())
            .filter(|(index, connection)| {
                self.monitor.get_state(*index) == LinkState::Healthy && connection.can_host_calls()
            })
            .filter_map(|(_, connection)| connection.agent_mask)
            .reduce(|left, right| left | right);
        let controller_count = self.connections.len() as u32;
        let total_load: Load = loads.iter().map(|(_, load)| *load).sum();
        for (index, connection) in &mut self.connections {
            let load = connection.load;
            connection.excessive_since = (load.is_excessive() || load.is_imbalanced(total_load))
                .then(|| connection.excessive_since.unwrap_or(now));
            let other_loads = loads.iter().filter(|(other, _)| *other != index);
            connection.report = Some(ClientReport {
                other_controllers: other_loads.map(|(_, load)| *load).sum::<Load>().into(),
                controller_count,
                agent_mask,
                gateway: self.gateway_report,
            });
        }
    }
}
