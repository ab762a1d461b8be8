//! RTP, RTCP and SRTP for G.711, on the event loop.

mod events;
mod keypad;
mod latch;
mod port_streams;
mod ports;
mod raw_socket;
mod reader;
mod receiver;
mod reorder;
mod ring;
mod sender;
mod session;
mod srtp;
mod tones;

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub(crate) use events::EVENT_KEYS;
pub(crate) use ports::{FIRST_PORT_TOKEN, PORT_OBSERVATION_PERIOD, PortPool};
pub use sender::Datagram;
pub(crate) use session::RtpSession;
pub(crate) use srtp::{CryptoSuite, SrtpKey};

pub(crate) const PCMU: u8 = 0;
pub(crate) const PCMA: u8 = 8;
pub(crate) const COMFORT_NOISE: u8 = 13;
/// The second byte of an RTCP packet (RFC 5761, section 4).
const RTCP_PACKET_TYPES: std::ops::RangeInclusive<u8> = 192..=223;
/// How far a hang-up and the last packet may arrive apart, because signalling takes another path.
pub(crate) const MAX_HANG_UP_DELAY: Duration = Duration::from_millis(500);
/// Replaces the key of an `INFO` request that a later request overtook. It is logged as a gap.
pub(crate) const UNORDERED_KEY: u8 = 0;

/// The carrier's side of a negotiated session.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub(crate) struct RemoteMedia {
    pub rtp_address: SocketAddr,
    /// Equal to `rtp_address` if RTCP is multiplexed.
    pub rtcp_address: SocketAddr,
    /// [`PCMU`] or [`PCMA`], for sending. Both are accepted on receipt.
    pub payload_type: u8,
    /// The payload type of RFC 4733 telephone events.
    pub event_payload_type: Option<u8>,
    /// The type that our last offer gave them. RFC 3264 has the carrier send with this one.
    pub offered_event_payload_type: Option<u8>,
    pub is_on_hold: bool,
    /// The address that the carrier signals from, if its SDP names a private one.
    pub nat_ip: Option<IpAddr>,
}

impl RemoteMedia {
    /// Returns the IP addresses that may send the call's media.
    fn list_ips(&self) -> impl Iterator<Item = IpAddr> {
        std::iter::once(self.rtp_address.ip()).chain(self.nat_ip)
    }

    fn for_plain_audio(address: SocketAddr) -> Self {
        Self {
            rtp_address: address,
            rtcp_address: address,
            payload_type: PCMU,
            event_payload_type: None,
            offered_event_payload_type: None,
            is_on_hold: false,
            nat_ip: None,
        }
    }
}

/// A negotiated address that has sent RTP. After a move, only its SSRC may come from another port.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct ConfirmedSource {
    address: SocketAddr,
    ssrc: u32,
}

/// What signalling has negotiated so far.
#[derive(Clone)]
pub struct RtpParameters {
    /// Absent until the answer to our first offer.
    pub(crate) remote: Option<RemoteMedia>,
    /// Present if the session uses SRTP.
    pub(crate) local_key: Option<SrtpKey>,
    pub(crate) remote_key: Option<SrtpKey>,
    /// The carrier knows our address, so an absence of packets counts as silence.
    pub(crate) is_established: bool,
    /// Our offer in a response awaits its answer, which the carrier may already be using.
    pub(crate) is_answer_pending: bool,
    /// The carrier's stream began before this leg.
    pub(crate) is_adopted: bool,
    /// The carrier has sent packets during silence too.
    pub is_source_continuous: bool,
    /// It has sent a long silence, and has never paused.
    pub(crate) sends_all_silence: bool,
    pub(crate) confirmed_source: Option<ConfirmedSource>,
    /// Frames of silence fill the pauses in the agent's audio.
    pub sends_silence: bool,
}

impl RtpParameters {
    /// Describes unencrypted μ-law with a carrier at `address`, without keys or silence frames.
    pub fn for_plain_audio(address: SocketAddr, is_established: bool, is_adopted: bool) -> Self {
        Self {
            remote: Some(RemoteMedia::for_plain_audio(address)),
            local_key: None,
            remote_key: None,
            is_established,
            is_adopted,
            is_answer_pending: false,
            is_source_continuous: false,
            sends_all_silence: false,
            confirmed_source: None,
            sends_silence: false,
        }
    }
}
