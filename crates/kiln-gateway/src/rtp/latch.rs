//! Decides which address a call's RTP may come from.
//!
//! The address in the carrier's SDP always wins, and ends the search. Until it sends, the session
//! follows one other port of the carrier's own IP address, as behind NAT. That port must have been the
//! only such sender for [`PROBATION_PERIOD`], and no later sender replaces it.

use std::net::SocketAddr;
use std::time::Duration;

use kiln_protocol::Timestamp;

use super::RemoteMedia;

const PROBATION_PERIOD: Duration = Duration::from_millis(200);
const MIN_PACKET_COUNT: usize = 3;
const MAX_PACKET_COUNT: usize = 256;

pub(super) enum SourceLatch {
    Searching {
        /// The carrier's previous address, whose last packets may still arrive.
        excluded_source: Option<SocketAddr>,
        candidate: Option<Box<Candidate>>,
    },
    Negotiated,
    Translated(SocketAddr),
}

pub(super) struct Candidate {
    source: SocketAddr,
    /// Each packet with its arrival time. They are delivered if the source is accepted.
    packets: Vec<(Timestamp, Vec<u8>)>,
}

#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    Accepted,
    /// Pass the packet to [`SourceLatch::retain_packet`] if it is authentic.
    Undecided,
    Rejected,
}

impl SourceLatch {
    pub fn new(excluded_source: Option<SocketAddr>) -> Self {
        Self::Searching {
            excluded_source,
            candidate: None,
        }
    }

    #[inline]
    pub fn check_rtp_source(&self, remote: &RemoteMedia, source: SocketAddr) -> Verdict {
        match self {
            _ if source == remote.rtp_address => Verdict::Accepted,
            Self::Translated(address) if *address == source => Verdict::Accepted,
            Self::Searching {
                excluded_source, ..
            } if *excluded_source != Some(source)
                && remote.list_ips().any(|ip| ip == source.ip()) =>
            {
                Verdict::Undecided
            }
            _ => Verdict::Rejected,
        }
    }

    /// NAT gives RTCP a port of its own.
    pub fn is_rtcp_source(&self, remote: &RemoteMedia, source: SocketAddr) -> bool {
        source == remote.rtcp_address
            || (self.get_translated_source()).is_some_and(|address| address.ip() == source.ip())
    }

    pub fn get_translated_source(&self) -> Option<SocketAddr> {
        match self {
            Self::Translated(address) => Some(*address),
            _ => None,
        }
    }

    /// Keeps an undecided packet. A second sender restarts the probation.
    pub fn retain_packet(&mut self, now: Timestamp, source: SocketAddr, packet: &[u8]) {
        if let Self::Searching { candidate, .. } = self {
            candidate.take_if(|candidate| candidate.source != source);
            let packets = Vec::new();
            let candidate =
                candidate.get_or_insert_with(|| Box::new(Candidate { source, packets }));
            if candidate.packets.len() < MAX_PACKET_COUNT {
                candidate.packets.push((now, packet.to_vec()));
            }
        }
    }

    /// Accepts a source whose probation has ended, and returns its packets.
    pub fn handle_timeout(&mut self, now: Timestamp) -> Vec<(Timestamp, Vec<u8>)> {
        if self.poll_timeout() <= now
            && let Self::Searching { candidate, .. } = self
            && let Some(candidate) = candidate.take()
        {
            *self = Self::Translated(candidate.source);
            return candidate.packets;
        }
        Vec::new()
    }

    #[inline]
    pub fn poll_timeout(&self) -> Timestamp {
        match self {
            Self::Searching {
                candidate: Some(candidate),
                ..
            } if candidate.packets.len() >= MIN_PACKET_COUNT => {
                candidate.packets[0].0 + PROBATION_PERIOD
            }
            _ => Timestamp::MAX,
        }
    }
}
