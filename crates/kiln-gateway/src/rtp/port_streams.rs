//! Keeps the RTP of a port's former calls from its next call.
//!
//! A carrier that stalls or misses the BYE sends again after any delay. The next call would follow that
//! stream as one behind NAT: it would log another caller's speech, and send the agent's to her.

use std::collections::VecDeque;
use std::net::SocketAddr;

use super::RTCP_PACKET_TYPES;

const MAX_STREAM_COUNT: usize = 32;

/// A source port and an SSRC.
type StreamId = (u16, [u8; 4]);

struct Stream {
    id: StreamId,
    /// `None` for a stream of the current call. Otherwise its call's negotiated address, or its source.
    former_address: Option<SocketAddr>,
}

/// The RTP streams that one port has received, oldest first.
#[derive(Default)]
pub(super) struct PortStreams {
    /// The stream of the current call's last packet.
    current_id: Option<StreamId>,
    /// The current call's negotiated address.
    address: Option<SocketAddr>,
    streams: VecDeque<Stream>,
}

impl PortStreams {
    /// A carrier that names a former call's address has reused it, perhaps with the same SSRC.
    pub fn set_address(&mut self, address: SocketAddr) {
        self.address = Some(address);
        (self.streams)
            .retain(|stream| stream.former_address.is_none_or(|former| former != address));
    }

    pub fn end_call(&mut self) {
        let address = (self.address.take()).unwrap_or(([0; 4], 0).into());
        self.current_id = None;
        for stream in &mut self.streams {
            stream.former_address.get_or_insert(address);
        }
    }

    /// Records the stream of `packet`, and returns whether it may be the current call's.
    #[inline]
    pub fn accept_packet(&mut self, has_call: bool, source: SocketAddr, packet: &[u8]) -> bool {
        let Some(header) =
            (packet.first_chunk::<12>()).filter(|header| !RTCP_PACKET_TYPES.contains(&header[1]))
        else {
            return has_call;
        };
        let [.., a, b, c, d] = *header;
        let id = (source.port(), [a, b, c, d]);
        self.current_id == Some(id) || self.accept_stream(has_call, source, id)
    }

    #[cold]
    fn accept_stream(&mut self, has_call: bool, source: SocketAddr, id: StreamId) -> bool {
        let is_current = match self.streams.iter().find(|stream| stream.id == id) {
            Some(stream) => stream.former_address.is_none() || self.address == Some(source),
            None => has_call,
        };
        if is_current {
            self.current_id = Some(id);
            self.streams.retain(|stream| stream.id != id);
        }
        if !self.streams.iter().any(|stream| stream.id == id) {
            if self.streams.len() == MAX_STREAM_COUNT {
                self.streams.pop_front();
            }
            let former_address = (!is_current).then_some(source);
            self.streams.push_back(Stream { id, former_address });
        }
        is_current
    }
}
