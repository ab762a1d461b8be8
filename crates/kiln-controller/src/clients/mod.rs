//! The ingest connections, their health, and the choice of a gateway for a call.

mod connection;
mod gateway_placement;
mod gateways;
mod intervals;
mod refusals;

use std::ops::{Index, IndexMut};
use std::time::Duration;

use kiln_liveness::{
    Affinity, Candidate, Heartbeat, LinkMonitor, LinkState, Load, Purpose, place_call,
};
use kiln_media::Route;
use kiln_protocol::ingest::controller_control::Kind as Control;
use kiln_protocol::ingest::{
    ClientReport, Downlink, GatewayReport, RefusalReason, Refused, Uplink,
};
use kiln_protocol::node::NodeStatus;
use kiln_protocol::{ConnectionId, Timestamp};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;
use slab::Slab;

pub(crate) use self::connection::{ClientConnection, MAX_STREAM};
pub(crate) use self::gateways::GatewayView;
use self::intervals::Intervals;
use crate::output::OutputQueue;

/// The silence after which a client is `Down`.
pub(crate) const CLIENT_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct Clients {
    connections: Slab<ClientConnection>,
    indexes: FxHashMap<ConnectionId, usize>,
    /// Has the indexes of `connections`.
    pub monitor: LinkMonitor,
    /// The callers that the cluster refused, each counted on one controller.
    pub refusals: refusals::RefusalCounter,
    controller_id: u32,
    has_new_report: bool,
    /// A client has become `Down` since the last [`Self::poll_client_loss`].
    has_lost_client: bool,
    rng: SmallRng,
}

impl Clients {
    pub fn new(seed: u64) -> Self {
        Self {
            connections: Slab::new(),
            indexes: FxHashMap::default(),
            monitor: LinkMonitor::new(CLIENT_TIMEOUT).with_stall_tolerance(),
            refusals: Default::default(),
            controller_id: seed as u32,
            has_new_report: false,
            has_lost_client: false,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn insert_client(&mut self, client: ClientConnection, zone: u32, now: Timestamp) {
        let connection = client.connection;
        let index = self.connections.insert(client);
        self.connections[index].controller_id = self.controller_id;
        self.indexes.insert(connection, index);
        self.monitor.add_peer_in_zone(index, zone);
        self.monitor
            .record_heartbeat(now, index, Heartbeat::default());
    }

    pub fn remove_client(&mut self, connection: ConnectionId) -> Option<(usize, ClientConnection)> {
        let index = self.indexes.remove(&connection)?;
        self.monitor.remove_peer(index);
        Some((index, self.connections.remove(index)))
    }

    pub fn find_client(&self, connection: ConnectionId) -> Option<usize> {
        self.indexes.get(&connection).copied()
    }

    pub fn iter(&self) -> slab::Iter<'_, ClientConnection> {
        self.connections.iter()
    }

    pub fn iter_mut(&mut self) -> slab::IterMut<'_, ClientConnection> {
        self.connections.iter_mut()
    }

    pub fn send_control(&mut self, route: Route, control: Control) {
        self[route.client_index as usize].push_control(route.stream, control);
    }

    /// Sends the terminal message of a stream, and frees the stream.
    pub fn release_stream(&mut self, route: Route, terminal: Control) {
        self[route.client_index as usize].set_call_index(route.stream, None);
        self.send_control(route, terminal);
    }

    pub fn refuse_stream(&mut self, route: Route, reason: RefusalReason) {
        let refused = Refused {
            reason: reason.into(),
            ..Default::default()
        };
        self.release_stream(route, Control::Refused(refused));
    }

    pub fn record_uplink(&mut self, index: usize, uplink: &Uplink, now: Timestamp) {
        let client = &mut self.connections[index];
        client.last_heard_at = now;
        for caller_hash in &uplink.refused_callers {
            self.refusals.record_refusal(*caller_hash, now);
        }
        if let Some(report) = uplink.report {
            (client.report, self.has_new_report) = (Some(report), true);

            // A gateway that was cut off also misses the audio of the calls that have moved away.
            if let Some(hears_carrier) = report.gateway.and_then(|gateway| gateway.hears_carrier)
                && (hears_carrier
                    || Duration::from_micros(uplink.downlink_age_us()) < CLIENT_TIMEOUT)
            {
                self.monitor.record_result(index, !hears_carrier);
            }
        }
        client.instance_id = uplink.instance_id();
        client.has_long_fence = uplink.has_long_fence();
        client.accepts_intervals = uplink.accepts_intervals();
        client.overloaded_since = (Load::from(get_gateway_report(client).load).is_excessive())
            .then(|| client.overloaded_since.unwrap_or(now));
        client.draining_since =
            (get_gateway_report(client).is_draining).then(|| client.draining_since.unwrap_or(now));
        let heartbeat = Heartbeat {
            outbound_silence: Duration::from_micros(uplink.downlink_age_us()),
            is_late: get_gateway_report(client).is_slow,
            idle_interval: client.idle_interval,
        };
        self.monitor.record_heartbeat(now, index, heartbeat);
        client.is_live = self.monitor.get_state(index) != LinkState::Down;
    }

    /// Applies the timeouts. Returns how long this process has been paused since the last call.
    pub fn update_links(&mut self, now: Timestamp) -> Duration {
        let pause = self.monitor.update_links(now);
        for (index, client) in &mut self.connections {
            let is_live = self.monitor.get_state(index) != LinkState::Down;
            self.has_lost_client |= std::mem::replace(&mut client.is_live, is_live) && !is_live;
        }
        pause
    }

    /// Restarts the timeouts of the live clients, whose messages may be waiting unhandled.
    pub fn excuse_silence(&mut self) {
        for (index, _) in &self.connections {
            self.monitor.excuse_silence(index);
        }
    }

    /// Returns whether a client has become `Down` since the last call.
    pub fn poll_client_loss(&mut self) -> bool {
        std::mem::take(&mut self.has_lost_client)
    }

    /// Sends the batches and heartbeats that are due, each with the fields of `status`.
    pub fn flush_batches(&mut self, status: &Downlink, now: Timestamp, outputs: &mut OutputQueue) {
        let live_clients = self.connections.iter().filter(|(_, client)| client.is_live);
        let active_count = live_clients
            .filter(|(_, client)| client.has_calls())
            .count();
        let idle_count = self.connections.len() - active_count;
        let mut intervals = Intervals::new(active_count as u32, idle_count as u32);
        if status.is_overloaded() {
            // Larger batches make each call cheaper.
            intervals.batch = Some(intervals::HEARTBEAT_INTERVAL);
        }
        for (_, client) in &mut self.connections {
            if client.flush_at <= now {
                client.flush_batch(status, intervals, now, outputs);
            }
        }
    }

    /// Returns whether a report has arrived since the last call, or none is to be expected.
    pub fn poll_report_change(&mut self) -> bool {
        std::mem::take(&mut self.has_new_report) || self.iter_reports().next().is_none()
    }

    /// Returns the report that shows the most calls, because a client may not reach every controller.
    pub fn get_cluster_report(&self) -> Option<ClientReport> {
        self.iter_reports().max_by_key(|report| {
            (
                report.other_controllers.call_count,
                report.other_controllers.limit,
            )
        })
    }

    fn iter_reports(&self) -> impl Iterator<Item = ClientReport> {
        self.connections
            .iter()
            .filter(|(_, client)| client.is_live)
            .filter_map(|(_, client)| client.report)
    }

    /// A webhook may reach any gateway, which during an upgrade may be an older one.
    pub fn update_token_masking(&mut self) {
        let is_allowed = (self.connections.iter())
            .filter_map(|(_, client)| client.report?.gateway)
            .all(|report| report.reads_masked_tokens());
        for (_, client) in &mut self.connections {
            client.allows_masked_tokens = is_allowed && client.gateway_name.is_some();
        }
    }

    /// Draws the index of a gateway that is not draining and that `is_excluded` does not accept.
    pub fn choose_gateway(
        &mut self,
        purpose: Purpose,
        is_excluded: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let candidates = (self.connections.iter())
            .filter(|(index, client)| client.gateway_name.is_some() && !is_excluded(*index))
            .map(|(index, client)| (index, get_gateway_report(client)))
            .filter(|(_, report)| !report.is_draining)
            .map(|(index, report)| Candidate {
                index,
                state: self.monitor.get_state(index),
                accepts_moves: self.monitor.is_stable(index) && !report.is_slow,
                affinity: Affinity::None,
                load: Load {
                    call_count: report.load.call_count,
                    limit: report.planned_limit.unwrap_or(report.load.limit),
                },
            });
        place_call(purpose, candidates, &mut self.rng)
    }

    pub fn write_status(&self, status: &mut NodeStatus) {
        for (index, client) in &self.connections {
            if let Some(name) = &client.gateway_name {
                status
                    .problems
                    .extend(self.monitor.build_problem(index, name));
            }
        }
    }
}

fn get_gateway_report(client: &ClientConnection) -> GatewayReport {
    (client.report.and_then(|report| report.gateway)).unwrap_or(GatewayReport {
        load: Load::UNKNOWN.into(),
        ..Default::default()
    })
}

impl Index<usize> for Clients {
    type Output = ClientConnection;

    #[inline]
    fn index(&self, index: usize) -> &ClientConnection {
        &self.connections[index]
    }
}

impl IndexMut<usize> for Clients {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut ClientConnection {
        &mut self.connections[index]
    }
}
