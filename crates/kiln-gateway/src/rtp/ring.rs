//! Receives the packets of all RTP sockets from one shared ring, without a system call.
//!
//! A socket filter copies each packet to the ring, after the firewall and the checksum test. A packet
//! that does not fit goes to its socket's own queue, and so do that socket's later packets until the
//! queue is empty again. So a pause or another call's flood loses nothing, and a port's packets stay in
//! order if the ring is read before the ready sockets. `journal/packet-ring.md` has the measurements.

mod filter;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;

use aya::maps::{Array, IterableMap, Map, MapData, RingBuf};
use aya_obj::generated::bpf_map_type::BPF_MAP_TYPE_RINGBUF;
use mio::net::UdpSocket;
use parking_lot::Mutex;

use self::filter::{Filter, IP_PREFIX_BYTES, RECORD_BYTES, RING_BYTES};

const UDP_HEADER_BYTES: usize = 8;
const MAX_RECORD_COUNT: usize = RING_BYTES / RECORD_BYTES[0];
/// Another core wrote the records, so they are prefetched this far ahead.
const PREFETCH_DISTANCE_BYTES: usize = 2048;

/// Index `port` has the packets that the filter left to the socket (`queued_count`) and those that it
/// copied to the ring (`diverted_count`). Index `port + 1` has the value of `queued_count` before the
/// socket was last found empty (`drained_count`). The filter never writes that entry.
type Counters = Arc<Mutex<Array<MapData, [u32; 2]>>>;

pub(super) struct PacketRing {
    filter: Filter,
    records: RingBuf<MapData>,
    counters: Counters,
    /// The sockets report an IPv4 source as a mapped address.
    is_ipv6: bool,
}

impl PacketRing {
    /// Loads the filter for sockets on `local_ip`. This needs Linux 5.8 and `CAP_BPF`.
    pub fn load(local_ip: IpAddr) -> anyhow::Result<Self> {
        let counters = Array::create(1 << 16, 0)?;
        let definition =
            aya_obj::Map::new_from_params(BPF_MAP_TYPE_RINGBUF as u32, 0, 0, RING_BYTES as u32, 0);
        let records = MapData::create(definition, "kiln_rtp", None)?;
        Ok(Self {
            filter: Filter::load([counters.map().fd().as_fd(), records.fd().as_fd()])?,
            records: Map::RingBuf(records).try_into()?,
            counters: Arc::new(Mutex::new(counters)),
            is_ipv6: local_ip.is_ipv6(),
        })
    }

    /// Sends the packets of `socket`, whose port must be even, to the ring.
    pub fn attach_socket(&self, socket: &UdpSocket) -> io::Result<PortCounters> {
        let port = u32::from(socket.local_addr()?.port());
        for index in [port, port + 1] {
            (self.counters.lock().set(index, [0; 2], 0)).map_err(io::Error::other)?;
        }
        self.filter.attach_socket(socket)?;
        Ok(PortCounters {
            counters: self.counters.clone(),
            port,
        })
    }

    /// Passes each packet in the ring, with its local port and its source, to `handle_packet`.
    pub fn read_packets(&mut self, mut handle_packet: impl FnMut(u16, SocketAddr, &[u8])) {
        for _ in 0..MAX_RECORD_COUNT {
            let Some(record) = self.records.next() else {
                return;
            };
            let ahead = record.as_ptr().wrapping_add(PREFETCH_DISTANCE_BYTES);
            kiln_protocol::prefetch_bytes(ahead, record.len());
            if let Some((port, source, packet)) = parse_record(&record, self.is_ipv6) {
                handle_packet(port, source, packet);
            }
        }
    }
}

#[inline]
fn parse_record(record: &[u8], is_ipv6: bool) -> Option<(u16, SocketAddr, &[u8])> {
    let (ip_prefix, datagram) = record.split_first_chunk::<IP_PREFIX_BYTES>()?;
    let (udp_header, payload) = datagram.split_first_chunk::<UDP_HEADER_BYTES>()?;
    let ipv4_source = Ipv4Addr::from(*ip_prefix[12..].first_chunk::<4>()?);
    let source_ip = match ip_prefix[0] >> 4 {
        4 if is_ipv6 => ipv4_source.to_ipv6_mapped().into(),
        4 => ipv4_source.into(),
        _ => IpAddr::from(*ip_prefix.last_chunk::<16>()?),
    };
    let [source_port, local_port, length] =
        [0, 2, 4].map(|offset| u16::from_be_bytes([udp_header[offset], udp_header[offset + 1]]));
    let payload = payload.get(..usize::from(length).checked_sub(UDP_HEADER_BYTES)?)?;
    Some((local_port, (source_ip, source_port).into(), payload))
}

/// One port's entries of [`Counters`].
pub(super) struct PortCounters {
    counters: Counters,
    port: u32,
}

impl PortCounters {
    /// Calls `read_socket`, which returns whether more packets may be waiting. The port uses the ring
    /// again once none is.
    pub fn track_read(&self, read_socket: impl FnOnce() -> bool) -> bool {
        let [queued_count, _] = self.read_counts();
        let has_more = read_socket();
        if !has_more {
            // After a failure, the port stays on its socket.
            _ = (self.counters.lock()).set(self.port + 1, [queued_count, 0], 0);
        }
        has_more
    }

    /// Returns how many of the port's packets went to the ring, modulo 2³².
    pub fn read_diverted_count(&self) -> u32 {
        self.read_counts()[1]
    }

    fn read_counts(&self) -> [u32; 2] {
        (self.counters.lock().get(&self.port, 0)).unwrap_or_default()
    }
}
