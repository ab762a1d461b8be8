//! The UDP ports of SIP calls.
//!
//! Each call has its own pair of ports, so no address that a carrier names or sends from can lead its
//! packets to another call.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use kiln_protocol::Timestamp;
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use rustc_hash::FxHashMap;
use rustix::net::sockopt::{Ipv4PathMtuDiscovery, set_ip_mtu_discover};
use socket2::SockRef;

use super::port_streams::PortStreams;
use super::raw_socket::RawSocket;
use super::reader::SocketReader;
use super::ring::{PacketRing, PortCounters};
use super::{Datagram, RemoteMedia};
use crate::SipSettings;
use crate::media::RtpPort;

/// Tokens below this one belong to Twilio streams.
pub(crate) const FIRST_PORT_TOKEN: usize = 1 << 30;
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// How long a route must have had no call and no packet, so that no call gets another's audio.
const ROUTE_REUSE_DELAY: Duration = Duration::from_secs(2);
/// Bounds the memory that packets from unknown addresses can use.
const MAX_BLOCKED_ROUTE_COUNT: usize = 65_536;
/// How long a port is bound before a call gets it. The carrier may still be sending to a failed
/// gateway's port, and those packets must be seen first.
pub(crate) const PORT_OBSERVATION_PERIOD: Duration = Duration::from_millis(50);
/// Beside these, one port is bound ahead of its use for every four calls.
const MIN_SPARE_PORT_COUNT: usize = 24;
/// Bounds the time that binding takes from the event loop. This many random ports include a free one
/// until the range is about 97% full.
const MAX_BIND_ATTEMPT_COUNT: usize = 128;

/// A local socket and a peer's IP address.
type Route = (Token, IpAddr);

/// An even RTP port and the RTCP port above it.
pub(crate) struct Port {
    pub number: u16,
    pub rtp_socket: UdpSocket,
    pub rtcp_socket: UdpSocket,
    /// Present if `rtp_socket` delivers to the ring.
    ring_counters: Option<PortCounters>,
    raw_socket: Option<Arc<RawSocket>>,
}

impl RtpPort for Port {
    /// A failed send is a lost packet, which the peer sees in the sequence numbers.
    fn send_datagram(&self, datagram: Datagram) {
        let number = self.number + u16::from(datagram.is_rtcp_port);
        if let Some(socket) = &self.raw_socket
            && (socket.send_packet(number, datagram.destination, datagram.bytes)).is_some()
        {
            return;
        }
        let socket = if datagram.is_rtcp_port {
            &self.rtcp_socket
        } else {
            &self.rtp_socket
        };
        let _ = socket.send_to(datagram.bytes, datagram.destination);
    }

    fn read_drop_count(&self) -> u32 {
        // The socket counts each packet that went to the ring as a drop.
        // In this order, a packet that arrives between the two reads cannot pass for a drop.
        let drop_count = kiln_net::read_drop_count(&self.rtp_socket).unwrap_or_default();
        let diverted_count = (self.ring_counters.as_ref()).map(PortCounters::read_diverted_count);
        drop_count.wrapping_sub(diverted_count.unwrap_or_default())
    }
}

struct PortEntry {
    port: Arc<Port>,
    call_index: Option<usize>,
    /// The end of the observation period, or of the delay after the last call that owned the port.
    usable_at: Timestamp,
    /// When the port can take a call whose carrier address is not known yet.
    quiet_at: Timestamp,
    streams: PortStreams,
}

impl PortEntry {
    /// Returns the call index for `packet`, unless it is a former call's. Blocks its route if the port has no call.
    #[inline]
    fn route_packet(
        &mut self,
        now: Timestamp,
        token: Token,
        source: SocketAddr,
        packet: &[u8],
        blocked_routes: &mut FxHashMap<Route, Timestamp>,
    ) -> Option<usize> {
        if self.call_index.is_none() {
            self.quiet_at = now + ROUTE_REUSE_DELAY;
            if blocked_routes.len() < MAX_BLOCKED_ROUTE_COUNT {
                blocked_routes.insert((token, source.ip()), self.quiet_at);
            }
        }
        let is_accepted = (self.streams).accept_packet(self.call_index.is_some(), source, packet);
        self.call_index.filter(|_| is_accepted)
    }

    fn configure_port(&mut self, remote: Option<&RemoteMedia>) -> Arc<Port> {
        if let Some(remote) = remote.filter(|remote| !remote.rtp_address.ip().is_unspecified()) {
            self.streams.set_address(remote.rtp_address);
        }
        self.port.clone()
    }
}

pub(crate) struct PortPool {
    ip: IpAddr,
    range: [u16; 2],
    entries: Vec<PortEntry>,
    /// The index in `entries`, by call index.
    assignments: FxHashMap<usize, usize>,
    /// When each route that has received packets without a call can be used again.
    blocked_routes: FxHashMap<Route, Timestamp>,
    next_expiry_at: Timestamp,
    /// The last attempt to bind a port has failed.
    is_range_exhausted: bool,
    reader: SocketReader,
    ring: Option<PacketRing>,
    raw_socket: Option<Arc<RawSocket>>,
    /// The index in `entries`, by RTP port number.
    indexes_by_number: FxHashMap<u16, u16>,
}

impl PortPool {
    pub fn new(ip: IpAddr, settings: &SipSettings) -> Self {
        Self {
            ip,
            range: settings.rtp_ports,
            entries: Vec::new(),
            assignments: FxHashMap::default(),
            blocked_routes: FxHashMap::default(),
            next_expiry_at: Timestamp::ZERO,
            is_range_exhausted: false,
            reader: SocketReader::new(ip.is_ipv6()),
            ring: None,
            raw_socket: None,
            indexes_by_number: FxHashMap::default(),
        }
    }

    /// Lets the ports that are opened from now on deliver to [`Self::receive_ring_packets`].
    pub fn enable_ring(&mut self) -> anyhow::Result<()> {
        self.ring = Some(PacketRing::load(self.ip)?);
        Ok(())
    }

    /// Lets the ports that are opened from now on send through one raw socket. If they are bound to
    /// every address, it sends from `public_ip`.
    pub fn enable_raw_socket(&mut self, public_ip: Option<IpAddr>) -> io::Result<()> {
        let source_ip = public_ip.filter(|_| self.ip.is_unspecified());
        self.raw_socket = Some(Arc::new(RawSocket::open(source_ip.unwrap_or(self.ip))?));
        Ok(())
    }

    /// Returns the port for a call with `remote`, which keeps it until its end.
    /// After `WouldBlock`, a port may be available in [`PORT_OBSERVATION_PERIOD`].
    pub fn assign_port(
        &mut self,
        now: Timestamp,
        registry: &Registry,
        call_index: usize,
        remote: Option<&RemoteMedia>,
    ) -> io::Result<Arc<Port>> {
        if let Some(port_index) = self.assignments.get(&call_index) {
            return Ok(self.entries[*port_index].configure_port(remote));
        }
        if now >= self.next_expiry_at {
            self.next_expiry_at = now + ROUTE_REUSE_DELAY;
            self.blocked_routes.retain(|_, end| *end > now);
        }
        let Some(port_index) =
            (0..self.entries.len()).find(|index| self.is_available(now, *index, remote))
        else {
            self.open_port(now, registry)?;
            return Err(ErrorKind::WouldBlock.into());
        };
        self.assignments.insert(call_index, port_index);
        self.entries[port_index].call_index = Some(call_index);
        self.open_spare_ports(now, registry);
        Ok(self.entries[port_index].configure_port(remote))
    }

    fn is_available(
        &self,
        now: Timestamp,
        port_index: usize,
        remote: Option<&RemoteMedia>,
    ) -> bool {
        let entry = &self.entries[port_index];
        let is_free = |ip| {
            (self.blocked_routes.get(&(get_tokens(port_index)[0], ip)))
                .is_none_or(|end| *end <= now)
        };
        match remote {
            _ if entry.call_index.is_some() || now < entry.usable_at => false,
            Some(remote) if !remote.rtp_address.ip().is_unspecified() => {
                remote.list_ips().all(is_free)
            }
            _ => entry.quiet_at <= now,
        }
    }

    /// Binds the spare ports, as far as the range allows.
    pub fn open_spare_ports(&mut self, now: Timestamp, registry: &Registry) {
        while self.entries.len() < self.assignments.len() + self.count_spare_ports()
            && self.open_port(now, registry).is_ok()
        {}
    }

    /// Returns whether a new call would get a port.
    pub fn has_free_port(&self, now: Timestamp) -> bool {
        !self.is_range_exhausted
            || (self.entries.iter()).any(|entry| {
                entry.call_index.is_none() && entry.usable_at <= now + PORT_OBSERVATION_PERIOD
            })
    }

    /// Binds the ports that another process has released, if no call could get one.
    pub fn retry_exhausted_range(&mut self, now: Timestamp, registry: &Registry) {
        if !self.has_free_port(now) {
            self.open_spare_ports(now, registry);
        }
    }

    /// Leaves the ports of a past peak to other gateways on the host. Calls fill the first entries.
    fn close_surplus_ports(&mut self, now: Timestamp) {
        while self.entries.len() > self.assignments.len() + 2 * self.count_spare_ports()
            && let Some(entry) = self.entries.pop_if(|entry| {
                entry.call_index.is_none()
                    && entry.usable_at + ROUTE_REUSE_DELAY <= now
                    && entry.quiet_at <= now
            })
        {
            self.indexes_by_number.remove(&entry.port.number);
        }
    }

    fn count_spare_ports(&self) -> usize {
        self.assignments.len() / 4 + MIN_SPARE_PORT_COUNT
    }

    pub fn release_port(&mut self, now: Timestamp, call_index: usize) {
        self.close_surplus_ports(now);
        if let Some(port_index) = self.assignments.remove(&call_index) {
            let entry = &mut self.entries[port_index];
            entry.quiet_at = now + ROUTE_REUSE_DELAY;
            (entry.call_index, entry.usable_at) = (None, entry.quiet_at);
            entry.streams.end_call();
        }
    }

    /// Passes each packet of the ring, with its call's index if it has one and its source, to
    /// `handle_packet`. They are older than those in the sockets that an earlier poll has reported.
    pub fn receive_ring_packets(
        &mut self,
        now: Timestamp,
        mut handle_packet: impl FnMut(Option<usize>, SocketAddr, &[u8]),
    ) {
        let Some(ring) = &mut self.ring else { return };
        ring.read_packets(|number, source, packet| {
            if let Some(&index) = self.indexes_by_number.get(&number) {
                let token = get_tokens(index.into())[0];
                let entry = &mut self.entries[usize::from(index)];
                let call_index =
                    entry.route_packet(now, token, source, packet, &mut self.blocked_routes);
                handle_packet(call_index, source, packet);
            }
        });
    }

    /// The same for one socket. Returns whether more packets may be waiting.
    pub fn receive_packets(
        &mut self,
        now: Timestamp,
        token: Token,
        mut handle_packet: impl FnMut(Option<usize>, SocketAddr, &[u8]),
    ) -> bool {
        let socket_index = token.0 - FIRST_PORT_TOKEN;
        let Some(entry) = self.entries.get_mut(socket_index / 2) else {
            return false;
        };
        let (port, is_rtp) = (entry.port.clone(), socket_index.is_multiple_of(2));
        let socket = [&port.rtp_socket, &port.rtcp_socket][socket_index % 2];
        let mut read_socket = || {
            self.reader.read_packets(socket, |source, packet| {
                let bytes = packet.unwrap_or_default();
                let call_index =
                    entry.route_packet(now, token, source, bytes, &mut self.blocked_routes);
                handle_packet(packet.and(call_index), source, bytes);
            })
        };
        match &port.ring_counters {
            Some(counters) if is_rtp => counters.track_read(read_socket),
            _ => read_socket(),
        }
    }

    /// Binds a pair of ports, at random because gateways may share a host.
    fn open_port(&mut self, now: Timestamp, registry: &Registry) -> io::Result<()> {
        self.is_range_exhausted = true;
        let pair_count = usize::from(self.range[1] - self.range[0]).div_ceil(2);
        let pair_indexes = rand::seq::index::sample(
            &mut rand::rng(),
            pair_count,
            pair_count.min(MAX_BIND_ATTEMPT_COUNT),
        );
        for pair_index in pair_indexes {
            let number = self.range[0] + 2 * pair_index as u16;
            let bind = |number| UdpSocket::bind(SocketAddr::new(self.ip, number));
            let (mut rtp_socket, mut rtcp_socket) =
                match bind(number).and_then(|socket| Ok((socket, bind(number + 1)?))) {
                    Err(error) if error.kind() == ErrorKind::AddrInUse => continue,
                    result => result?,
                };
            let index = self.entries.len();
            let [rtp_token, rtcp_token] = get_tokens(index);
            registry.register(&mut rtp_socket, rtp_token, Interest::READABLE)?;
            registry.register(&mut rtcp_socket, rtcp_token, Interest::READABLE)?;
            SockRef::from(&rtp_socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
            // With "don't fragment", the kernel need not draw an identifier for each packet.
            set_ip_mtu_discover(&rtp_socket, Ipv4PathMtuDiscovery::DO)?;
            let ring_counters = (self.ring.as_ref())
                .map(|ring| ring.attach_socket(&rtp_socket))
                .transpose()?;
            self.indexes_by_number.insert(number, index as u16);
            self.entries.push(PortEntry {
                port: Arc::new(Port {
                    number,
                    rtp_socket,
                    rtcp_socket,
                    ring_counters,
                    raw_socket: self.raw_socket.clone(),
                }),
                call_index: None,
                usable_at: now + PORT_OBSERVATION_PERIOD,
                quiet_at: now,
                streams: PortStreams::default(),
            });
            self.is_range_exhausted = false;
            return Ok(());
        }
        Err(io::Error::other(format!(
            "every port in gateway.sip.rtp_ports {:?} is in use",
            self.range
        )))
    }
}

fn get_tokens(port_index: usize) -> [Token; 2] {
    [0, 1].map(|offset| Token(FIRST_PORT_TOKEN + 2 * port_index + offset))
}

#[cfg(test)]
mod tests {
    use mio::{Events, Poll};

    use super::*;

    #[test]
    fn each_call_has_its_own_port_and_sharing_cannot_be_configured() {
        assert!(serde_json::from_str::<SipSettings>(r#"{"share_rtp_ports": true}"#).is_err());
        let poll = Poll::new().unwrap();
        let mut pool = PortPool::new([127, 0, 0, 1].into(), &SipSettings::default());
        pool.open_spare_ports(Timestamp::ZERO, poll.registry());
        let [first, second] = [0, 1].map(|call_index| {
            let remote =
                RemoteMedia::for_plain_audio(([127, 0, 0, 1], 4000 + call_index as u16).into());
            let now = Timestamp::ZERO + PORT_OBSERVATION_PERIOD;
            pool.assign_port(now, poll.registry(), call_index, Some(&remote))
                .unwrap()
        });
        assert_ne!(first.number, second.number);
    }

    #[test]
    fn stream_of_a_former_call_does_not_reach_the_next_call_on_its_port() {
        // The first call negotiates `carriers[0]`. Each row has the next call's address, then both packets' carrier and SSRC.
        for (next_index, first_stream, next_stream, expected) in [
            (Some(1), (0, 7), (0, 7), None),
            (None, (0, 7), (0, 7), None),
            (Some(1), (2, 7), (2, 7), None),
            (Some(1), (0, 7), (1, 7), Some(1)),
            // NAT has reused its port.
            (Some(1), (2, 7), (2, 8), Some(1)),
            // The call has moved back, or the carrier has one SSRC for each port.
            (Some(0), (0, 7), (0, 7), Some(1)),
            (Some(0), (2, 7), (2, 7), Some(1)),
        ] {
            let mut poll = Poll::new().unwrap();
            let carriers = [(); 3].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
            let mut pool = PortPool::new([127, 0, 0, 1].into(), &SipSettings::default());
            pool.open_spare_ports(Timestamp::ZERO, poll.registry());
            let calls = [(0, Some(0), first_stream), (1, next_index, next_stream)];
            let receivers = calls.map(|(call_index, remote_index, (carrier_index, ssrc))| {
                let now = Timestamp::from_millis(100_000 * (call_index as u64 + 1));
                let remote = remote_index.map(|index: usize| {
                    RemoteMedia::for_plain_audio(carriers[index].local_addr().unwrap())
                });
                let port = pool.assign_port(now, poll.registry(), call_index, remote.as_ref());
                let address = port.unwrap().rtp_socket.local_addr().unwrap();
                assert_eq!(address.port(), pool.entries[0].port.number);
                let packet = [0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, ssrc];
                let carrier: &std::net::UdpSocket = &carriers[carrier_index];
                carrier.send_to(&packet, address).unwrap();
                poll.poll(&mut Events::with_capacity(1), Some(Duration::from_secs(30)))
                    .unwrap();
                let mut receivers = Vec::new();
                pool.receive_packets(now, get_tokens(0)[0], |index, _, _| receivers.push(index));
                pool.release_port(now, call_index);
                receivers
            });
            assert_eq!(
                receivers,
                [[Some(0)], [expected]],
                "{next_index:?} {next_stream:?}"
            );
        }
    }

    #[test]
    fn overflow_of_the_receive_buffer_is_counted() {
        let poll = Poll::new().unwrap();
        let mut pool = PortPool::new([127, 0, 0, 1].into(), &SipSettings::default());
        pool.open_port(Timestamp::ZERO, poll.registry()).unwrap();
        let port = &pool.entries[0].port;
        assert_eq!(port.read_drop_count(), 0);
        let address = port.rtp_socket.local_addr().unwrap();
        let carrier = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        assert!((0..100_000).any(|_| {
            carrier.send_to(&[0; 1024], address).unwrap();
            port.read_drop_count() > 0
        }));
    }

    #[test]
    #[should_panic(expected = "the receive buffer overflowed")]
    fn known_issue_port_holds_a_minute_of_packets_with_a_small_rmem_max() {
        let poll = Poll::new().unwrap();
        let mut pool = PortPool::new([127, 0, 0, 1].into(), &SipSettings::default());
        pool.open_port(Timestamp::ZERO, poll.registry()).unwrap();
        let port = &pool.entries[0].port;
        // A common default of `net.core.rmem_max`, which caps `RECEIVE_BUFFER_BYTES`.
        SockRef::from(&port.rtp_socket)
            .set_recv_buffer_size(212_992)
            .unwrap();
        let carrier = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        for _ in 0..3000 {
            carrier
                .send_to(&[0; 172], port.rtp_socket.local_addr().unwrap())
                .unwrap();
        }
        assert_eq!(port.read_drop_count(), 0, "the receive buffer overflowed");
    }

    #[test]
    fn ports_of_a_past_peak_are_closed() {
        let poll = Poll::new().unwrap();
        let mut pool = PortPool::new([127, 0, 0, 1].into(), &SipSettings::default());
        pool.open_spare_ports(Timestamp::ZERO, poll.registry());
        let mut now = Timestamp::ZERO;
        for call_index in 0..100 {
            now += PORT_OBSERVATION_PERIOD;
            pool.assign_port(now, poll.registry(), call_index, None)
                .unwrap();
        }
        assert_eq!(pool.entries.len(), 149);
        for call_index in (0..100).rev() {
            now += 2 * ROUTE_REUSE_DELAY;
            pool.release_port(now, call_index);
        }
        assert_eq!(pool.entries.len(), 2 * MIN_SPARE_PORT_COUNT + 1);
    }

    #[test]
    fn route_that_receives_packets_of_an_unknown_call_is_not_assigned() {
        let mut poll = Poll::new().unwrap();
        let carrier = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = carrier.local_addr().unwrap();
        let remote = RemoteMedia::for_plain_audio(address);
        let mut pool = PortPool::new(address.ip(), &SipSettings::default());
        pool.open_spare_ports(Timestamp::ZERO, poll.registry());
        let early_result = pool.assign_port(Timestamp::ZERO, poll.registry(), 0, Some(&remote));
        assert_eq!(early_result.err().unwrap().kind(), ErrorKind::WouldBlock);
        let first_port = pool.entries[0].port.number;
        carrier
            .send_to(b"packet", (address.ip(), first_port))
            .unwrap();
        poll.poll(&mut Events::with_capacity(1), Some(Duration::from_secs(30)))
            .unwrap();
        pool.receive_packets(Timestamp::ZERO, get_tokens(0)[0], |_, _, _| {});

        for (call_index, time_ms, expected) in [(0, 1999, false), (1, 2000, true)] {
            let now = Timestamp::from_millis(time_ms);
            let port = pool.assign_port(now, poll.registry(), call_index, Some(&remote));
            assert_eq!(port.unwrap().number == first_port, expected);
        }
    }
}
