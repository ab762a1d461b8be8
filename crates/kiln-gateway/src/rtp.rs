//! RTP, RTCP and SRTP for G.711, on the event loop.

mod ports;
mod receiver;
mod reorder;
mod session;
mod srtp;

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

pub(crate) use ports::{FIRST_PORT_TOKEN, PortPool};
pub(crate) use session::RtpSession;
pub(crate) use srtp::{CryptoSuite, SrtpKey};

pub(crate) const PCMU: u8 = 0;
pub(crate) const PCMA: u8 = 8;
pub(crate) const COMFORT_NOISE: u8 = 13;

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
    pub is_on_hold: bool,
}

/// What signalling has negotiated so far.
#[derive(Clone)]
pub(crate) struct RtpParameters {
    /// Absent until the answer to our first offer.
    pub remote: Option<RemoteMedia>,
    /// Present if the session uses SRTP.
    pub local_key: Option<SrtpKey>,
    pub remote_key: Option<SrtpKey>,
    /// The carrier knows our address, so an absence of packets counts as silence.
    pub is_established: bool,
    /// The carrier's stream began before this leg.
    pub is_adopted: bool,
}
