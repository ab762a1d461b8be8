//! Callers on the ingest client library.

use std::time::Duration;

use anyhow::{Result, ensure};
use kiln_client::{CallHandle, Client, ClientDriver, ClientEvent, ClientSettings};
use kiln_net::{ClusterAccess, ConnectionId, Node, NodeOptions, read_clock};
use kiln_protocol::frame::{CallerFrame, SILENCE};
use kiln_protocol::ingest::Open;
use kiln_protocol::node::Role;
use kiln_protocol::record::CloseReason;
use kiln_protocol::{Audio, Timestamp};

use super::{
    CallKey, Disconnection, NetworkTransport, Transport, TransportEvent, TransportEventKind,
};

/// After this wait, calls start even if some controllers have not answered.
const ALL_CONTROLLERS_TIMEOUT: Duration = Duration::from_secs(3);
/// Events that share one reading of the clock. They take about a microsecond.
const EVENTS_PER_CLOCK_READING: u32 = 16;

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

/// A [`Transport`] over the ingest protocol. A call's key is the index of its handle, because the
/// client reuses handles in the same order as keys.
pub struct IngestTransport<H> {
    /// The client's owner.
    pub host: H,
    /// The time of the current group of events.
    event_time: Timestamp,
    /// The events polled since the client last had none.
    event_count: u32,
    /// The key of the next frame, which is sent before any other call's, or 0.
    pressed_key: u8,
    dialled_number: Option<String>,
}

impl<H> IngestTransport<H> {
    /// Wraps a `host` whose client has no calls.
    pub fn new(host: H) -> Self {
        Self {
            host,
            event_time: Timestamp::ZERO,
            event_count: 0,
            pressed_key: 0,
            dialled_number: None,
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
            let live_count = driver.client.count_live_controllers();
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
        let open = Open {
            caller_number: caller_number.to_owned(),
            dialled_number: self.dialled_number.clone(),
            ..Default::default()
        };
        let handle = self.host.get_client().send_open(now, open, zone);
        assert_eq!(
            handle.index(),
            call.0,
            "`call` is not the key that was released last"
        );
    }

    fn prefetch_calls(&mut self, calls: &mut dyn Iterator<Item = CallKey>) {
        self.host
            .get_client()
            .prefetch_calls(calls.map(|call| CallHandle::from_index(call.0)));
    }

    fn send_frame(&mut self, now: Timestamp, call: CallKey, audio: Option<&Audio>) -> bool {
        let handle = CallHandle::from_index(call.0);
        let (audio, flags) = audio.map_or((&SILENCE, CallerFrame::LOST), |audio| (audio, 0));
        let key = std::mem::take(&mut self.pressed_key);
        self.host
            .get_client()
            .send_flagged_frame(now, now, handle, audio, flags, key);
        true
    }

    fn press_key(&mut self, _call: CallKey, key: u8) {
        self.pressed_key = key;
    }

    fn disconnect(&mut self, call: CallKey, disconnection: Disconnection) {
        let reason = match disconnection {
            Disconnection::HangUp => CloseReason::CallerHungUp,
            Disconnection::LineFailure => CloseReason::Lost,
        };
        let now = self.read_clock();
        self.host
            .get_client()
            .close_call(now, CallHandle::from_index(call.0), reason);
    }

    fn poll_event(&mut self) -> Option<TransportEvent> {
        loop {
            if self.event_count.is_multiple_of(EVENTS_PER_CLOCK_READING) {
                self.event_time = self.read_clock();
            }
            let time = self.event_time;
            let event = self.host.get_client().poll_event(time);
            self.event_count = event.as_ref().map_or(0, |_| self.event_count + 1);
            let (handle, kind) = match event? {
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
                    let cause = match self.host.get_client().is_shed(call) {
                        true => crate::shedding::SHED_CAUSE.to_owned(),
                        false => format!("{reason:?}"),
                    };
                    self.host.get_client().close_call(time, call, reason);
                    (call, TransportEventKind::AgentDisconnected(cause))
                }
                ClientEvent::Ended { call, outcome } => {
                    (call, TransportEventKind::Released(format!("{outcome:?}")))
                }
                _ => continue,
            };
            let call = CallKey(handle.index());
            return Some(TransportEvent { call, time, kind });
        }
    }
}

impl NetworkTransport for IngestTransport<NetworkHost> {
    fn set_dialled_number(&mut self, number: &str) {
        self.dialled_number = Some(number.to_owned());
    }

    fn exchange_io(&mut self, deadline: Timestamp) -> Result<()> {
        Ok(self.host.driver.poll(&mut self.host.node, deadline)?)
    }
}
