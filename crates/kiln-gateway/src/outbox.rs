//! RTP packets between the fence and the socket. Sending them needs no access to the gateway.

use std::net::SocketAddr;
use std::sync::Arc;

use kiln_client::CallHandle;
use smallvec::SmallVec;

use crate::media::RtpPort;
use crate::rtp::Datagram;

struct Packet {
    port: Arc<dyn RtpPort>,
    is_rtcp_port: bool,
    destination: SocketAddr,
    /// An SRTP packet of one frame fits inline.
    bytes: SmallVec<[u8; 192]>,
}

/// The packets of the call that was updated last.
#[derive(Default)]
pub(crate) struct Outbox(Vec<Packet>);

impl Outbox {
    #[inline]
    pub fn push_datagram(&mut self, port: &Arc<dyn RtpPort>, datagram: Datagram) {
        self.0.push(Packet {
            port: port.clone(),
            is_rtcp_port: datagram.is_rtcp_port,
            destination: datagram.destination,
            bytes: SmallVec::from_slice(datagram.bytes),
        });
    }

    #[inline]
    pub fn take_write(&mut self, call: CallHandle) -> Option<RtpWrite> {
        (!self.0.is_empty()).then(|| RtpWrite {
            call,
            packets: self.0.drain(..).collect(),
        })
    }
}

/// One call's packets, with at most one frame that has passed the fence.
#[must_use = "the call stays silent until `Gateway::finish_write`"]
pub struct RtpWrite {
    pub(crate) call: CallHandle,
    packets: SmallVec<[Packet; 1]>,
}

impl RtpWrite {
    /// Writes the packets to their ports.
    pub fn send_packets(&self) {
        for packet in &self.packets {
            packet.port.send_datagram(Datagram {
                is_rtcp_port: packet.is_rtcp_port,
                destination: packet.destination,
                bytes: &packet.bytes,
            });
        }
    }
}
