//! The event loop: it routes sockets, commands and ingest events to the calls.

mod drain;
mod evacuation;
mod input;
mod isolation;
mod peers;

use std::net::Ipv4Addr;
use std::time::Duration;

use kiln_client::{CallCredentials, ClientDriver, ClientEvent, ClientSettings};
use kiln_net::{Event, Node, read_clock};
use kiln_protocol::node::{NodeStatus, Service};

use kiln_protocol::{Audio, Timestamp};
use mio::Token;
use rustc_hash::FxHashMap;
use slab::Slab;
use tokio::sync::mpsc;

use crate::admission::Admission;
use crate::call::{Call, Context};
use crate::leg::{CallSource, CarrierState, Command, LegEvent, LegId, LegOutcome};
use crate::media::Media;
use crate::metrics::Metrics;
use crate::rtp::{PortPool, RtpParameters, RtpSession};
use crate::signalling::Signalling;
use crate::{Listeners, Settings};

/// The minimum duration of an iteration, so that a wake-up handles many packets.
const TICK: Duration = Duration::from_millis(4);
/// Calls whose state is prefetched together, so that their cache misses overlap.
const PREFETCH_BATCH_SIZE: usize = 16;
/// How long a stalled call's frames and close are retried, long after its caller has gone.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(600);
const TIMER_INTERVAL: Duration = Duration::from_millis(10);
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Gateway {
    node: Node,
    context: Context,
    signalling: Signalling,
    commands: mpsc::Receiver<(LegId, Command)>,
    /// A Twilio stream's token is its call's index.
    calls: Slab<Call>,
    /// Each call's next timeout, in a dense array that is cheap to scan.
    deadlines: Vec<Timestamp>,
    indexes_by_leg: FxHashMap<LegId, usize>,
    indexes_by_handle: Vec<usize>,
    ports: PortPool,
    input: input::CarrierInput,
    client_events: Vec<ClientEvent>,
    admission: Admission,
    isolation: isolation::Isolation,
    evacuation: evacuation::Evacuation,
    peers: peers::Peers,
}

impl Gateway {
    pub fn new(
        settings: &Settings,
        listeners: &Listeners,
        node: Node,
        signalling: Signalling,
        commands: mpsc::Receiver<(LegId, Command)>,
        apology: Vec<Audio>,
    ) -> Self {
        let rtp_ip = listeners
            .sip
            .map_or(Ipv4Addr::LOCALHOST.into(), |address| address.ip());
        let mut ports = PortPool::new(rtp_ip, &settings.sip);
        if listeners.sip.is_some() {
            ports.open_spare_ports(read_clock(), node.registry(), 0);
        }
        Self {
            node,
            context: Context {
                driver: ClientDriver::new(ClientSettings {
                    resume_timeout: DELIVERY_TIMEOUT,
                    ..Default::default()
                }),
                metrics: Metrics::default(),
                apology,
                last_cut_off_at: None,
            },
            signalling,
            commands,
            calls: Slab::new(),
            deadlines: Vec::new(),
            indexes_by_leg: FxHashMap::default(),
            indexes_by_handle: Vec::new(),
            ports,
            input: Default::default(),
            client_events: Vec::new(),
            admission: Admission::new(settings),
            isolation: Default::default(),
            evacuation: Default::default(),
            peers: Default::default(),
        }
    }

    pub fn run(mut self) -> anyhow::Result<()> {
        let (mut next_timer_at, mut next_status_at) = (Timestamp::ZERO, Timestamp::ZERO);
        let mut drain_started_at = None;
        let mut commands = Vec::new();
        loop {
            if self.calls.is_empty() && self.commands.is_empty() {
                self.node
                    .poll(next_status_at.min(self.context.driver.poll_timeout()))?;
            }
            // This iteration reads all carrier input that arrived before `polled_at`, so that is
            // the time for timeouts and the uplinks' clock. With a later time, a pause of this
            // process would let the agent start over speech that is still in a socket.
            commands.extend(std::iter::from_fn(|| self.commands.try_recv().ok()));
            let polled_at = read_clock();
            self.node.poll(polled_at)?;
            let now = read_clock();
            // Agent audio is written before the carriers' sockets are read, because its stamps expire.
            while let Some(event) = self.node.next_event() {
                match event {
                    Event::Socket {
                        token, is_closed, ..
                    } => self.input.ready_sockets.push((token, is_closed)),
                    event => self.handle_node_event(now, event),
                }
            }
            self.handle_client_events();
            self.read_carrier_sockets(now);
            for (leg_id, command) in commands.drain(..) {
                self.handle_command(now, leg_id, command);
            }
            self.context.driver.client.handle_timeout(now);
            self.handle_client_events();
            if now >= next_timer_at {
                next_timer_at = now + TIMER_INTERVAL;
                self.handle_timeouts(polled_at);
            }
            if now >= next_status_at {
                next_status_at = now + STATUS_INTERVAL;
                self.publish_status(now);
                self.advance_evacuation(now);
                self.check_isolation(now);
                self.check_stalls(now);
                if self.node.is_draining()
                    && self.advance_drain(now, now - *drain_started_at.get_or_insert(now))
                {
                    break;
                }
            }
            self.context.driver.flush(&mut self.node, polled_at);
            let ended_at = read_clock();
            self.admission.record_iteration(now, ended_at);
            if self.commands.is_empty() && self.input.ready_sockets.is_empty() {
                std::thread::sleep(now + TICK - ended_at);
            }
        }
        drop((self.calls, self.commands));
        self.signalling.shut_down();
        Ok(())
    }

    fn handle_node_event(&mut self, now: Timestamp, event: Event) {
        if let Event::MembersChanged = event {
            self.peers.update_members(&self.node);
        }
        match self.context.driver.handle_event(&mut self.node, now, event) {
            Some(Event::Message {
                connection,
                service: Service::Admin,
                payload,
            }) => self.handle_peer_message(now, connection, payload),
            Some(Event::Disconnected {
                connection,
                service: Service::Admin,
                ..
            }) => self.peers.handle_disconnected(connection),
            _ => {}
        }
    }

    fn handle_command(&mut self, now: Timestamp, leg_id: LegId, command: Command) {
        match (command, self.indexes_by_leg.get(&leg_id).copied()) {
            (Command::Start(source, events), _) => self.start_call(now, leg_id, source, events),
            (_, None) => {}
            (Command::AttachStream(stream), Some(index)) => {
                let result = stream.register(self.node.registry(), Token(index));
                self.update_call(now, index, |call, context| {
                    call.media = Media::Twilio(stream);
                    call.handle_media_result(now, context, result);
                });
                self.input.ready_sockets.push((Token(index), true));
                self.read_carrier_sockets(now);
            }
            (Command::ConfigureRtp(parameters, reply), Some(index)) => {
                match self.configure_rtp(now, index, *parameters) {
                    Ok(port) => drop(reply.send(Some(port))),
                    Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => {
                        _ = reply.send(None)
                    }
                    Err(error) => tracing::warn!(%error, "cannot allocate an RTP port"),
                }
            }
            (command, Some(index)) => self.update_call(now, index, |call, context| {
                call.handle_command(now, context, command)
            }),
        }
    }

    fn start_call(
        &mut self,
        now: Timestamp,
        leg_id: LegId,
        source: CallSource,
        events: mpsc::Sender<LegEvent>,
    ) {
        let (handle, credentials) = match &source {
            CallSource::New { .. } if self.is_cluster_full(now) => {
                self.context.metrics.refused_count += 1;
                return drop(events.try_send(LegEvent::Ended(LegOutcome::Refused)));
            }
            CallSource::New { .. }
                if self.is_shedding_calls()
                    || !self.admission.admit_call(now, self.calls.len()) =>
            {
                self.context.metrics.refused_count += 1;
                return drop(events.try_send(LegEvent::Ended(LegOutcome::GatewayFull)));
            }
            CallSource::New { caller_number, .. } => (
                self.context
                    .driver
                    .client
                    .open_call(now, caller_number, self.node.member().zone),
                None,
            ),
            CallSource::Handover(credentials) => (
                self.context
                    .driver
                    .client
                    .prepare_adoption(now, credentials.clone()),
                Some(credentials.clone()),
            ),
            CallSource::Adopted(credentials) => (
                self.context
                    .driver
                    .client
                    .adopt_call(now, credentials.clone()),
                Some(credentials.clone()),
            ),
        };
        let index = self
            .calls
            .insert(Call::new(leg_id, handle, credentials, events));
        self.deadlines
            .resize(self.deadlines.len().max(index + 1), Timestamp::MAX);
        self.indexes_by_handle
            .resize(self.indexes_by_handle.len().max(handle.index() + 1), 0);
        self.indexes_by_handle[handle.index()] = index;
        self.indexes_by_leg.insert(leg_id, index);
        if let CallSource::New {
            carrier_state: Some(state),
            ..
        } = source
        {
            self.calls[index].handle_command(now, &mut self.context, Command::SaveState(state));
        }
    }

    fn is_shedding_calls(&self) -> bool {
        self.node.is_draining() || self.evacuation.is_active()
    }

    /// Returns whether every live controller reports no room, so that asking one only adds delay.
    fn is_cluster_full(&self, now: Timestamp) -> bool {
        let client = &self.context.driver.client;
        !client.has_capacity(now) && client.count_live_controllers(now) > 0
    }

    fn configure_rtp(
        &mut self,
        now: Timestamp,
        index: usize,
        parameters: RtpParameters,
    ) -> std::io::Result<u16> {
        let port =
            self.ports
                .assign_port(now, self.node.registry(), index, parameters.remote.as_ref())?;
        let port_number = port.number;
        self.update_call(now, index, |call, context| {
            match &mut call.media {
                Media::Rtp(session, current_port) => {
                    session.reconfigure(now, parameters);
                    *current_port = port;
                }
                media => {
                    let session =
                        RtpSession::new(now, kiln_net::read_unix_ms(), rand::random(), parameters);
                    *media = Media::Rtp(Box::new(session), port);
                }
            }
            call.update_hold(now, context);
            call.handle_media_result(now, context, Ok(()));
        });
        Ok(port_number)
    }

    fn handle_client_events(&mut self) {
        let mut events = std::mem::take(&mut self.client_events);
        loop {
            // The fence needs the time of these writes, not that of the iteration.
            let now = read_clock();
            let client = &mut self.context.driver.client;
            events.extend(std::iter::from_fn(|| client.poll_event(now)).take(PREFETCH_BATCH_SIZE));
            if events.is_empty() {
                break;
            }
            let handles = events.iter().filter_map(ClientEvent::call);
            self.prefetch_calls(handles.map(|handle| self.indexes_by_handle[handle.index()]));
            for event in events.drain(..) {
                self.handle_client_event(now, event);
            }
        }
        self.client_events = events;
    }

    fn handle_client_event(&mut self, now: Timestamp, event: ClientEvent) {
        if let ClientEvent::AdoptionRequested {
            credentials,
            carrier_state,
        } = event
        {
            self.handle_adoption_request(credentials, &carrier_state, None);
        } else if let Some(handle) = event.call() {
            let index = self.indexes_by_handle[handle.index()];
            self.update_call(now, index, |call, context| {
                call.handle_client_event(now, context, event)
            });
        }
    }

    fn check_stalls(&mut self, now: Timestamp) {
        for index in 0..self.deadlines.len() {
            if let Some(call) = self.calls.get(index)
                && call.is_stalled(now, &self.context)
            {
                self.update_call(now, index, |call, context| call.handle_stall(now, context));
            }
        }
    }

    /// Adopts a SIP call. Twilio brings its calls back itself, by redirect.
    fn handle_adoption_request(
        &self,
        credentials: CallCredentials,
        carrier_state: &[u8],
        handover_attempt: Option<u32>,
    ) {
        if let Some(CarrierState::Sip(state)) = CarrierState::decode(carrier_state)
            && !self.is_shedding_calls()
        {
            self.signalling
                .adopt_sip_call(credentials, *state, handover_attempt);
        }
    }

    fn handle_timeouts(&mut self, now: Timestamp) {
        for index in 0..self.deadlines.len() {
            if self.deadlines[index] <= now {
                self.update_call(now, index, |call, context| {
                    call.handle_timeout(now, context)
                });
            }
        }
    }

    /// Applies `update` to a call, then records its next timeout or removes it.
    #[inline]
    fn update_call(
        &mut self,
        now: Timestamp,
        index: usize,
        update: impl FnOnce(&mut Call, &mut Context),
    ) {
        let Some(call) = self.calls.get_mut(index) else {
            return;
        };
        update(call, &mut self.context);
        if call.is_finished() {
            self.deadlines[index] = Timestamp::MAX;
            self.indexes_by_leg.remove(&self.calls.remove(index).leg_id);
            self.ports.release_port(now, index);
        } else {
            self.deadlines[index] = call.poll_timeout();
        }
    }

    fn publish_status(&self, now: Timestamp) {
        let client = &self.context.driver.client;
        let controller_count = client.count_live_controllers(now);
        self.signalling.link.set_capacity(
            client.has_capacity(now)
                && self.admission.has_capacity(self.calls.len())
                && !self.is_shedding_calls(),
        );
        let mut status = NodeStatus {
            is_ready: controller_count > 0,
            ..Default::default()
        };
        status
            .gauges
            .insert("carrier_calls".to_owned(), self.calls.len() as f64);
        status
            .gauges
            .insert("live_controllers".to_owned(), controller_count as f64);
        status
            .gauges
            .insert("gateway_utilization".to_owned(), self.admission.utilization);
        self.context.metrics.write_status(&mut status);
        client.metrics().write_status(&mut status);
        self.node.publish_status(status);
    }
}
