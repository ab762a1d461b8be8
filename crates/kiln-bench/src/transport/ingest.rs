//! Callers on the ingest client library.

use std::time::Duration;

use anyhow::{Result, ensure};
use kiln_client::{CallHandle, Client, ClientDriver, ClientEvent, ClientSettings};
use kiln_net::{ClusterAccess, ConnectionId, Node, NodeOptions, read_clock};
use kiln_protocol::node::Role;
use kiln_protocol::record::CloseReason;
use kiln_protocol::{Audio, Timestamp};

use super::{
    CallKey, DenseMap, Disconnection, NetworkTransport, Transport, TransportEvent,
    TransportEventKind,
};

/// After this wait, calls start even if some controllers have not answered.
const ALL_CONTROLLERS_TIMEOUT: Duration = Duration::from_secs(3);

/// Owns an ingest client and its clock: real connections, or a simulator's.
pub trait ClientHost {
    /// The client's connection id.
    type ConnectionId: Copy + Eq;

    /// Returns the client.
    fn get_client(&mut self) -> &mut Client<Self::ConnectionId>;

    /// Returns the client's current time.
    fn read_clock(&self) -> Timestamp;
}

/// A client on real connections.
pub struct NetworkHost {
    node: Node,
    driver: ClientDriver,
}

impl ClientHost for NetworkHost {
    type ConnectionId = ConnectionId;

    fn get_client(&mut self) -> &mut Client<ConnectionId> {
        &mut self.driver.client
    }

    fn read_clock(&self) -> Timestamp {
        read_clock()
    }
}

/// A [`Transport`] over the ingest protocol.
pub struct IngestTransport<H> {
    /// The client's owner.
    pub host: H,
    /// The calls that are not closing, by key.
    handles: DenseMap<CallHandle>,
    /// All calls, by handle.
    keys: DenseMap<CallKey>,
    /// Scratch buffer of `prefetch_calls`.
    prefetch_handles: Vec<CallHandle>,
}

impl<H> IngestTransport<H> {
    /// Wraps a `host` whose client has no calls.
    pub fn new(host: H) -> Self {
        Self {
            host,
            handles: DenseMap::new(),
            keys: DenseMap::new(),
            prefetch_handles: Vec::new(),
        }
    }
}

impl IngestTransport<NetworkHost> {
    /// Connects to the controllers of `cluster`.
    pub fn connect(cluster: ClusterAccess) -> Result<Self> {
        let mut node = Node::start(NodeOptions::for_client("generator", 0, cluster))?;
        let mut driver = ClientDriver::new(ClientSettings::default());
        let deadline = read_clock() + ALL_CONTROLLERS_TIMEOUT;
        loop {
            driver.poll(&mut node, read_clock() + Duration::from_millis(10))?;
            let now = read_clock();
            let live_count = driver.client.count_live_controllers(now);
            let controllers = node
                .members()
                .iter()
                .filter(|member| member.role() == Role::Controller && !member.is_down);
            if live_count >= controllers.count().max(1) || now >= deadline {
                ensure!(
                    live_count > 0,
                    "no controller answered within {ALL_CONTROLLERS_TIMEOUT:?}; check `kiln cluster status`"
                );
                return Ok(Self::new(NetworkHost { node, driver }));
            }
        }
    }
}

impl<H: ClientHost> Transport for IngestTransport<H> {
    fn read_clock(&self) -> Timestamp {
        self.host.read_clock()
    }

    fn has_acknowledgements(&self) -> bool {
        true
    }

    fn dial(&mut self, call: CallKey, caller_number: &str, zone: u32) {
        let now = self.read_clock();
        let handle = self.host.get_client().open_call(now, caller_number, zone);
        self.handles.insert(call.0, handle);
        self.keys.insert(handle.index(), call);
    }

    fn prefetch_calls(&mut self, calls: &mut dyn Iterator<Item = CallKey>) {
        self.prefetch_handles.clear();
        self.prefetch_handles
            .extend(calls.filter_map(|call| self.handles.get_mut(call.0).copied()));
        self.host
            .get_client()
            .prefetch_calls(self.prefetch_handles.iter().copied());
    }

    fn send_frame(&mut self, now: Timestamp, call: CallKey, audio: Option<&Audio>) -> bool {
        let Some(&mut handle) = self.handles.get_mut(call.0) else {
            return false;
        };
        match audio {
            Some(audio) => self.host.get_client().send_frame(now, handle, audio),
            None => self.host.get_client().send_gap(now, handle),
        }
        true
    }

    fn disconnect(&mut self, call: CallKey, disconnection: Disconnection) {
        let reason = match disconnection {
            Disconnection::HangUp => CloseReason::CallerHungUp,
            Disconnection::LineFailure => CloseReason::Lost,
        };
        if let Some(handle) = self.handles.remove(call.0) {
            let now = self.read_clock();
            self.host.get_client().close_call(now, handle, reason);
        }
    }

    fn poll_event(&mut self) -> Option<TransportEvent> {
        loop {
            let time = self.read_clock();
            let (handle, kind) = match self.host.get_client().poll_event(time)? {
                ClientEvent::Opened { call, credentials } => {
                    (call, TransportEventKind::Answered(credentials.call_id))
                }
                ClientEvent::Acknowledged { call, frame_count } => {
                    (call, TransportEventKind::Acknowledged(frame_count))
                }
                ClientEvent::AgentFrame {
                    call,
                    epoch,
                    index,
                    audio,
                    ..
                } => (
                    call,
                    TransportEventKind::AgentFrame {
                        audio,
                        position: Some((epoch, index)),
                    },
                ),
                ClientEvent::Resumed { call, .. } => (call, TransportEventKind::Resumed),
                ClientEvent::EndRequested { call, reason } => {
                    self.host.get_client().close_call(time, call, reason);
                    (
                        call,
                        TransportEventKind::AgentDisconnected(format!("{reason:?}")),
                    )
                }
                ClientEvent::Ended { call, outcome } => {
                    (call, TransportEventKind::Released(format!("{outcome:?}")))
                }
                _ => continue,
            };
            let Some(&mut call) = self.keys.get_mut(handle.index()) else {
                continue;
            };
            if matches!(
                kind,
                TransportEventKind::AgentDisconnected(_) | TransportEventKind::Released(_)
            ) {
                self.handles.remove(call.0);
            }
            return Some(TransportEvent { call, time, kind });
        }
    }
}

impl NetworkTransport for IngestTransport<NetworkHost> {
    fn exchange_io(&mut self, deadline: Timestamp) -> Result<()> {
        Ok(self.host.driver.poll(&mut self.host.node, deadline)?)
    }
}
