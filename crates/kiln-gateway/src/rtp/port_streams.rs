//! Keeps the RTP of a port's former calls from its next call.
//!
//! A carrier that stalls or misses the BYE sends again after any delay. The next call would follow that
//! stream as one behind NAT, or as its own if the carrier shares one port between calls: it would log
//! another caller's speech, and send the agent's to her.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;

use super::RTCP_PACKET_TYPES;

const MAX_STREAM_COUNT: usize = 32;
/// A stream continues if its RTP timestamp advances by this many samples: from -2 s to an hour.
const CONTINUATION_SAMPLE_COUNTS: Range<i32> = -16_000..28_800_000;
/// A continued stream is the current call's after this many packets without another from its port.
const PROBATION_PACKET_COUNT: u32 = 100;

/// A source port and an SSRC.
type StreamId = (u16, [u8; 4]);

struct Stream {
    id: StreamId,
    /// `None` for a stream of the current call. Otherwise its call's negotiated address, or its source.
    former_address: Option<SocketAddr>,
    last_timestamp: u32,
    /// The packets that the current call has accepted while `former_address` is set.
    probation_count: u32,
}

/// The RTP streams that one port has received, oldest first.
#[derive(Default)]
pub(super) struct PortStreams {
    /// The stream of the current call's last packet, and that packet's timestamp.
    current: Option<(StreamId, u32)>,
    /// The current call's negotiated address.
    address: Option<SocketAddr>,
    streams: VecDeque<Stream>,
}

impl PortStreams {
    pub fn set_address(&mut self, address: SocketAddr) {
        self.address = Some(address);
    }

    pub fn end_call(&mut self) {
        let address = (self.address.take()).unwrap_or(([0; 4], 0).into());
        self.store_current_timestamp();
        for stream in &mut self.streams {
            stream.former_address.get_or_insert(address);
            stream.probation_count = 0;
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
        let timestamp = u32::from_be_bytes([header[4], header[5], header[6], header[7]]);
        if let Some(current) = self.current.as_mut().filter(|current| current.0 == id) {
            current.1 = timestamp;
            return true;
        }
        self.accept_stream(has_call, source, id, timestamp)
    }

    /// Moves the timestamp of `current` into its entry of `streams`.
    fn store_current_timestamp(&mut self) {
        if let Some((id, timestamp)) = self.current.take()
            && let Some(stream) = self.streams.iter_mut().find(|stream| stream.id == id)
        {
            stream.last_timestamp = timestamp;
        }
    }

    #[cold]
    fn accept_stream(
        &mut self,
        has_call: bool,
        source: SocketAddr,
        id: StreamId,
        timestamp: u32,
    ) -> bool {
        self.store_current_timestamp();
        let index = self.streams.iter().position(|stream| stream.id == id);
        let mut stream = (index.and_then(|index| self.streams.remove(index))).unwrap_or(Stream {
            id,
            former_address: (!has_call).then_some(source),
            last_timestamp: timestamp,
            probation_count: 0,
        });
        let is_accepted = stream.former_address.is_none()
            || self.accept_former_stream(&mut stream, source, timestamp);
        stream.last_timestamp = timestamp;
        self.current = (stream.former_address.is_none()).then_some((id, timestamp));
        if self.streams.len() == MAX_STREAM_COUNT {
            self.streams.pop_front();
        }
        self.streams.push_back(stream);
        is_accepted
    }

    /// A carrier that names a former call's address has reused it, perhaps with the same SSRC, or shares
    /// it between calls. Only in the second case does `stream` continue beside the current call's own.
    fn accept_former_stream(
        &self,
        stream: &mut Stream,
        source: SocketAddr,
        timestamp: u32,
    ) -> bool {
        if ![Some(source), stream.former_address].contains(&self.address) {
            return false;
        }
        let advance = timestamp.wrapping_sub(stream.last_timestamp) as i32;
        let is_continued = CONTINUATION_SAMPLE_COUNTS.contains(&advance);
        let is_own_stream =
            |other: &Stream| other.former_address.is_none() && other.id.0 == source.port();
        if is_continued && self.streams.iter().any(is_own_stream) {
            return false;
        }
        stream.probation_count += 1;
        if !is_continued || stream.probation_count == PROBATION_PACKET_COUNT {
            stream.former_address = None;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FORMER_SSRC: u8 = 7;
    const OWN_SSRC: u8 = 8;

    /// Returns the packets that the second call with one carrier address accepts. Each has an SSRC and a
    /// frame index. The first call's stream ended at frame 1000.
    fn list_accepted_packets(packets: impl IntoIterator<Item = (u8, u32)>) -> Vec<(u8, u32)> {
        let (mut streams, address) = (PortStreams::default(), ([192, 0, 2, 1], 4000).into());
        let accept_packet = |streams: &mut PortStreams, (ssrc, frame_index): (u8, u32)| {
            let timestamp = (160 * frame_index).to_be_bytes();
            let packet = [[0x80, 0, 0, 0], timestamp, [0, 0, 0, ssrc]];
            streams.accept_packet(true, address, packet.as_flattened())
        };
        streams.set_address(address);
        assert!((0..1000).all(|index| accept_packet(&mut streams, (FORMER_SSRC, index))));
        streams.end_call();
        streams.set_address(address);
        let packets = packets.into_iter();
        Vec::from_iter(packets.filter(|packet| accept_packet(&mut streams, *packet)))
    }

    #[test]
    fn ended_call_is_not_heard_beside_the_next_call_of_a_shared_carrier_port() {
        let packets = (0..500).flat_map(|index| [(OWN_SSRC, index), (FORMER_SSRC, 1200 + index)]);
        let expected = Vec::from_iter((0..500).map(|index| (OWN_SSRC, index)));
        assert_eq!(list_accepted_packets(packets), expected);
    }

    #[test]
    fn ended_call_that_resumes_first_is_rejected_from_the_next_calls_first_packet() {
        let packets = [(FORMER_SSRC, 1200), (OWN_SSRC, 0), (FORMER_SSRC, 1201)];
        assert_eq!(list_accepted_packets(packets).last(), Some(&(OWN_SSRC, 0)));
    }

    #[test]
    fn reused_ssrc_is_heard_if_it_restarts_or_is_the_calls_only_stream() {
        let continued = (1200..1300).map(|index| (FORMER_SSRC, index));
        for packets in [
            vec![(OWN_SSRC, 0), (FORMER_SSRC, 0), (FORMER_SSRC, 1)],
            Vec::from_iter(continued.chain([(OWN_SSRC, 0), (FORMER_SSRC, 1300)])),
        ] {
            assert_eq!(list_accepted_packets(packets.clone()), packets);
        }
    }

    #[test]
    #[should_panic(expected = "the ended call was heard")]
    fn known_issue_ended_call_of_a_shared_port_is_not_heard_before_the_next_calls_first_packet() {
        let accepted = list_accepted_packets([(FORMER_SSRC, 1200), (OWN_SSRC, 0)]);
        assert_eq!(accepted, [(OWN_SSRC, 0)], "the ended call was heard");
    }
}
