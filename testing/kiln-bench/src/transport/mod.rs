//! How callers reach the platform.
//!
//! As the carrier, the generator tries three gateways for a new call and avoids a failed one for 2 s.
//!
//! - Its SIPREC copy moves to another gateway after 1.5 s of unanswered `OPTIONS`, or when the call moves to the copy's zone.
//! - Its Twilio retries a webhook only as the URL's fragment allows, never leaves a silent stream by itself, and takes 850 ms to change a stream. Only a local cluster can reach its REST API.

mod balancer;
mod carrier;
mod delayed_socket;
mod directory;
pub mod ingest;
mod move_limit;
mod path;
pub mod rtcp;
mod sip;
mod timestamping;
pub mod transit;
mod twilio;

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use kiln_check::PacketTransit;
use kiln_net::ClusterAccess;
use kiln_protocol::{Audio, CallId, Epoch, Timestamp};

pub(crate) use self::balancer::select_gateways;
pub use self::balancer::{CarrierLink, GatewayAddress};
pub(crate) use self::delayed_socket::DelayedSocket;
pub use self::directory::OutboundTrunk;
pub use self::move_limit::MoveLimit;
pub(crate) use self::move_limit::MoveMetrics;
pub use self::path::{CarrierPath, PathDelay};
pub(crate) use self::timestamping::DatagramReader;
pub use self::twilio::{TwilioAccount, TwilioApi};

/// The addresses and credentials of one transport.
#[derive(Clone)]
pub enum Endpoints {
    /// The ingest protocol, to the controllers.
    Ingest(ClusterAccess),
    /// Twilio's webhook and media streams, to the gateways' HTTP listeners.
    Twilio(Vec<GatewayAddress>, TwilioAccount),
    /// SIP and RTP over UDP, to the gateways' signalling listeners.
    Sip(Vec<GatewayAddress>),
    /// The same, with a SIPREC copy of each caller's audio to a gateway in another zone.
    RedundantSip(Vec<GatewayAddress>),
}

impl Endpoints {
    pub(crate) fn get_gateways(&self) -> &[GatewayAddress] {
        match self {
            Self::Ingest(_) => &[],
            Self::Twilio(gateways, _) | Self::Sip(gateways) | Self::RedundantSip(gateways) => {
                gateways
            }
        }
    }

    /// Opens a transport for one thread.
    pub fn connect(&self) -> anyhow::Result<Box<dyn NetworkTransport>> {
        self.connect_over(&CarrierPath::default())
    }

    /// Like [`Self::connect`], and SIP's datagrams are delayed by `path`. Twilio's streams are
    /// delayed by each gateway's `stream_proxy` instead.
    pub(crate) fn connect_over(
        &self,
        path: &CarrierPath,
    ) -> anyhow::Result<Box<dyn NetworkTransport>> {
        Ok(match self {
            Self::Ingest(cluster) => Box::new(ingest::IngestTransport::connect(cluster.clone())?),
            Self::Twilio(gateways, account) => {
                Box::new(twilio::TwilioTransport::new(gateways, account)?)
            }
            Self::Sip(gateways) => Box::new(sip::SipTransport::new(gateways, false, path)?),
            Self::RedundantSip(gateways) => Box::new(sip::SipTransport::new(gateways, true, path)?),
        })
    }
}

/// A dense index that names a call in one transport. It is reused only after
/// [`TransportEventKind::Released`], and a new call gets the key that was released last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallKey(pub usize);

/// How the caller's side ends a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disconnection {
    /// The caller hung up.
    HangUp,
    /// The caller's trunk failed.
    LineFailure,
}

/// Something that happened to a call at the platform's edge.
#[derive(Clone, Debug)]
pub struct TransportEvent {
    /// The call.
    pub call: CallKey,
    /// When it happened. For carrier audio this is the kernel's receive timestamp.
    pub time: Timestamp,
    /// What happened.
    pub kind: TransportEventKind,
}

/// The kinds of [`TransportEvent`].
#[derive(Clone, Debug)]
pub enum TransportEventKind {
    /// The platform admitted the call under this id.
    Answered(CallId),
    /// The overflow policy has the call, which is not admitted or no longer. `Answered` may follow.
    Diverted,
    /// The carrier has finished saying this text to a diverted call.
    Said(String),
    /// This many frames, gaps included, are durable.
    Acknowledged(u32),
    /// A frame of agent audio arrived.
    AgentFrame {
        /// The samples.
        audio: Audio,
        /// The frame's epoch and its index in the epoch, if the protocol carries them.
        position: Option<(Epoch, u32)>,
    },
    /// The next agent frame has the timestamp of later input, and arrived up to this much earlier.
    ArrivalUncertain(Duration),
    /// The timing of an RTP packet. If it has audio, that is the next agent frame.
    PacketTransit(PacketTransit),
    /// The network lost this many RTP packets before the next agent frame.
    AgentPacketsLost(u32),
    /// The last frames sent, this many, may not have reached the gateway.
    FramesUnconfirmed(u32),
    /// The call moved to another controller.
    Resumed,
    /// The carrier leg moved to another gateway.
    LegReplaced,
    /// Precedes the `LegReplaced` of a leg whose gateway had sent no RTP for this long.
    SilentLegLeft(std::time::Duration),
    /// The next frames go to the gateway with this listener. It follows `Answered` and `LegReplaced`.
    GatewayAssigned(SocketAddr),
    /// A copy of the next frames goes to the gateway with this listener, or to none.
    RedundantGatewayAssigned(Option<SocketAddr>),
    /// The agent hung up or transferred the call.
    AgentDisconnected(String),
    /// The last event of every call, with its cause. Before `Answered`, it is a refusal.
    Released(String),
}

/// Carries the calls of one generator. No method blocks.
pub trait Transport {
    /// Returns the current time.
    fn read_clock(&self) -> Timestamp {
        kiln_net::read_clock()
    }

    /// Returns whether the protocol acknowledges frames. Carrier protocols do not.
    fn has_acknowledgements(&self) -> bool {
        false
    }

    /// Returns whether a redundant copy of the audio lacks the key presses, as Twilio's does.
    fn has_keyless_copy(&self) -> bool {
        false
    }

    /// Starts a call, trying an entry point in `zone` first.
    fn dial(&mut self, call: CallKey, caller_number: &str, zone: u32);

    /// Prefetches the state that [`Self::send_frame`] will use for each of the given calls.
    fn prefetch_calls(&mut self, _calls: &mut dyn Iterator<Item = CallKey>) {}

    /// Sends an answered call's next frame; `None` is a frame that the line lost.
    /// Returns false if the call has no connection to send it on.
    fn send_frame(&mut self, now: Timestamp, call: CallKey, audio: Option<&Audio>) -> bool;

    /// Starts a press of the key with the ASCII code `key` in the call's next frame. A transport
    /// without a keypad loses it, which the history check reports.
    fn press_key(&mut self, _call: CallKey, _key: u8) {}

    /// Sends an RTCP report after the call's last frame, if the protocol has them. The first one
    /// starts the call's reception statistics.
    fn send_report(&mut self, _call: CallKey, _reception: &rtcp::Reception) {}

    /// Ends an answered call. `Released` follows within a bounded time.
    fn disconnect(&mut self, call: CallKey, disconnection: Disconnection);

    /// Returns the next number that the platform calls.
    fn poll_ringing_number(&mut self) -> Option<String> {
        None
    }

    /// Answers the call to `number` as the diverted `call`. Returns false if it no longer rings.
    fn answer_callback(&mut self, _call: CallKey, _number: &str) -> bool {
        false
    }

    /// Returns the next event.
    fn poll_event(&mut self) -> Option<TransportEvent>;
}

/// A transport on real sockets.
pub trait NetworkTransport: Transport {
    /// Sets the number that later calls dial.
    fn set_dialled_number(&mut self, number: &str);

    /// Counts the RTP and RTCP packets sent so far, by the gateway's host.
    fn count_sent_packets(&self) -> BTreeMap<IpAddr, u64> {
        BTreeMap::new()
    }

    /// Writes queued output, then waits for input until `deadline` at the latest.
    fn exchange_io(&mut self, deadline: Timestamp) -> anyhow::Result<()>;
}

/// A map with small, dense integer keys.
#[derive(Debug)]
pub(crate) struct DenseMap<T>(Vec<Option<T>>);

impl<T> DenseMap<T> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn insert(&mut self, index: usize, value: T) {
        if index >= self.0.len() {
            self.0.resize_with(index + 1, || None);
        }
        self.0[index] = Some(value);
    }

    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        self.0.get_mut(index)?.as_mut()
    }

    pub fn prefetch(&self, index: usize) {
        if let Some(value) = self.0.get(index) {
            crate::prefetch::prefetch_value(value);
        }
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (usize, &mut T)> {
        self.0
            .iter_mut()
            .enumerate()
            .filter_map(|(index, value)| Some((index, value.as_mut()?)))
    }

    pub fn remove(&mut self, index: usize) -> Option<T> {
        self.0.get_mut(index)?.take()
    }
}
