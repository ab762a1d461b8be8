//! The UDP ports of SIP calls.
//!
//! Each call has its own pair of ports, so no address that a carrier names or sends from can lead its
//! packets to another call. With `sip.share_rtp_ports`, a packet's source address selects its call
//! instead, and one `recvmmsg` serves many calls.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::time::Duration;

use kiln_protocol::Timestamp;
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg};
use rustc_hash::FxHashMap;
use socket2::SockRef;

use super::{Datagram, RemoteMedia};
use crate::SipSettings;
use crate::media::RtpPort;

/// Tokens below this one belong to Twilio streams.
pub(crate) const FIRST_PORT_TOKEN: usize = 1 << 30;
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// The kernel's memory for about four seconds of one call's packets.
const BUFFER_BYTES_PER_CALL: usize = 256 << 10;
const BATCH_SIZE: usize = 32;
/// The number of batches read from one socket before the others get their turn.
const MAX_BATCHES_PER_READ: usize = 16;
/// Holds 200 ms of G.711 with headers and an authentication tag.
const MAX_PACKET_BYTES: usize = 2048;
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

/// A local socket and a peer's address.
type Route = (Token, SocketAddr);

/// An even RTP port and the RTCP port above it.
pub(crate) struct Port {
    pub number: u16,
    pub rtp_socket: UdpSocket,
    pub rtcp_socket: UdpSocket,
}

impl RtpPort for Port {
    /// A failed send is a lost packet, which the peer sees in the sequence numbers.
    fn send_datagram(&self, datagram: Datagram) {
        let socket = if datagram.is_rtcp_port {
            &self.rtcp_socket
        } else {
            &self.rtp_socket
        };
        let _ = socket.send_to(datagram.bytes, datagram.destination);
    }

    fn read_drop_count(&self) -> u32 {
        kiln_net::read_drop_count(&self.rtp_socket).unwrap_or_default()
    }
}

struct PortEntry {
    port: Rc<Port>,
    usage: Usage,
    /// The number of calls that the receive buffer can serve.
    capacity: usize,
    /// The end of the observation period, or of the delay after the last call that owned the port.
    usable_at: Timestamp,
    /// When the port can take a call whose carrier address is not known yet.
    quiet_at: Timestamp,
}

#[derive(Clone, Copy, PartialEq)]
enum Usage {
    Owned { call_index: usize },
    Shared { call_count: usize },
}

impl Usage {
    const FREE: Self = Self::Shared { call_count: 0 };
}

struct Assignment {
    port_index: usize,
    routes: Vec<Route>,
}

pub(crate) struct PortPool {
    ip: IpAddr,
    range: [u16; 2],
    entries: Vec<PortEntry>,
    shares_ports: bool,
    /// The ports that have a call.
    used_port_count: usize,
    /// By call index.
    assignments: FxHashMap<usize, Assignment>,
    /// The call index of each route.
    routes: FxHashMap<Route, usize>,
    /// When each route without a call can be used again. Port 0 stands for any of an IP address.
    blocked_routes: FxHashMap<Route, Timestamp>,
    next_expiry_at: Timestamp,
    headers: MultiHeaders<SockaddrStorage>,
    buffers: Box<[[u8; MAX_PACKET_BYTES]; BATCH_SIZE]>,
}

impl PortPool {
    pub fn new(ip: IpAddr, settings: &SipSettings) -> Self {
        Self {
            ip,
            range: settings.rtp_ports,
            shares_ports: settings.share_rtp_ports,
            entries: Vec::new(),
            used_port_count: 0,
            assignments: FxHashMap::default(),
            routes: FxHashMap::default(),
            blocked_routes: FxHashMap::default(),
            next_expiry_at: Timestamp::ZERO,
            headers: MultiHeaders::preallocate(BATCH_SIZE, None),
            buffers: Box::new([[0; MAX_PACKET_BYTES]; BATCH_SIZE]),
        }
    }

    /// Returns the port for a call with `remote`, which is its current port if possible.
    /// After `WouldBlock`, a port may be available in [`PORT_OBSERVATION_PERIOD`].
    pub fn assign_port(
        &mut self,
        now: Timestamp,
        registry: &Registry,
        call_index: usize,
        remote: Option<&RemoteMedia>,
    ) -> io::Result<Rc<Port>> {
        if let Some(assignment) = self.assignments.get(&call_index)
            && let entry = &self.entries[assignment.port_index]
            && entry.usage == (Usage::Owned { call_index })
        {
            return Ok(entry.port.clone());
        }
        if now >= self.next_expiry_at {
            self.next_expiry_at = now + ROUTE_REUSE_DELAY;
            self.blocked_routes.retain(|_, end| *end > now);
        }
        let shared_remote =
            remote.filter(|remote| self.shares_ports && !remote.rtp_address.ip().is_unspecified());
        let current_index = self.release_port(now, call_index).filter(|index| {
            shared_remote.is_some()
                && list_routes(*index, remote).all(|route| !self.routes.contains_key(&route))
        });
        // Filling the lowest ports first makes the batches large.
        let Some(port_index) = current_index.or_else(|| {
            (0..self.entries.len())
                .find(|index| self.is_available(now, *index, remote, shared_remote.is_some()))
        }) else {
            self.open_port(now, registry)?;
            return Err(ErrorKind::WouldBlock.into());
        };
        let routes: Vec<Route> = list_routes(port_index, shared_remote).collect();
        self.routes
            .extend(routes.iter().map(|route| (*route, call_index)));
        self.assignments
            .insert(call_index, Assignment { port_index, routes });
        self.used_port_count += usize::from(self.entries[port_index].usage == Usage::FREE);
        match &mut self.entries[port_index].usage {
            Usage::Shared { call_count } if shared_remote.is_some() => *call_count += 1,
            usage => *usage = Usage::Owned { call_index },
        }
        self.open_spare_ports(now, registry);
        Ok(self.entries[port_index].port.clone())
    }

    fn is_available(
        &self,
        now: Timestamp,
        port_index: usize,
        remote: Option<&RemoteMedia>,
        is_shared: bool,
    ) -> bool {
        let entry = &self.entries[port_index];
        let is_free = |route: Route| {
            !self.routes.contains_key(&route)
                && self
                    .blocked_routes
                    .get(&route)
                    .is_none_or(|end| *end <= now)
        };
        match (entry.usage, remote) {
            _ if now < entry.usable_at => false,
            (Usage::Shared { call_count }, _) if is_shared => {
                call_count < entry.capacity && list_routes(port_index, remote).all(is_free)
            }
            (Usage::FREE, Some(remote)) if !remote.rtp_address.ip().is_unspecified() => {
                (remote.list_ips()).all(|ip| is_free((get_tokens(port_index)[0], (ip, 0).into())))
            }
            (usage, _) => usage == Usage::FREE && entry.quiet_at <= now,
        }
    }

    /// Binds the spare ports, as far as the range allows.
    pub fn open_spare_ports(&mut self, now: Timestamp, registry: &Registry) {
        while self.entries.len() < self.used_port_count + self.count_spare_ports()
            && self.open_port(now, registry).is_ok()
        {}
    }

    /// Leaves the ports of a past peak to other gateways on the host. Calls fill the first entries.
    fn close_surplus_ports(&mut self, now: Timestamp) {
        while self.entries.len() > self.used_port_count + 2 * self.count_spare_ports()
            && self
                .entries
                .pop_if(|entry| {
                    entry.usage == Usage::FREE
                        && entry.usable_at + ROUTE_REUSE_DELAY <= now
                        && entry.quiet_at <= now
                })
                .is_some()
        {}
    }

    fn count_spare_ports(&self) -> usize {
        self.used_port_count / 4 + MIN_SPARE_PORT_COUNT
    }

    /// Removes a call's routes, and returns the index of the port that it had.
    pub fn release_port(&mut self, now: Timestamp, call_index: usize) -> Option<usize> {
        self.close_surplus_ports(now);
        let assignment = self.assignments.remove(&call_index)?;
        for route in assignment.routes {
            self.routes.remove(&route);
            self.blocked_routes.insert(route, now + ROUTE_REUSE_DELAY);
        }
        let entry = &mut self.entries[assignment.port_index];
        entry.quiet_at = now + ROUTE_REUSE_DELAY;
        match &mut entry.usage {
            Usage::Shared { call_count } => *call_count -= 1,
            Usage::Owned { .. } => (entry.usage, entry.usable_at) = (Usage::FREE, entry.quiet_at),
        }
        self.used_port_count -= usize::from(entry.usage == Usage::FREE);
        Some(assignment.port_index)
    }

    /// Passes each waiting packet, with its call's index if it has one and its source, to `handle_packet`.
    /// Returns whether more may be waiting.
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
        let (port, usage) = (&entry.port, entry.usage);
        // Preparing a header has a cost, and a call's own port seldom has more than one packet.
        let mut batch_size = if matches!(usage, Usage::Owned { .. }) {
            2
        } else {
            BATCH_SIZE
        };
        let descriptor = [&port.rtp_socket, &port.rtcp_socket][socket_index % 2].as_raw_fd();
        for _ in 0..MAX_BATCHES_PER_READ {
            let mut slices = self
                .buffers
                .each_mut()
                .map(|buffer| [IoSliceMut::new(buffer)]);
            let Ok(messages) = recvmmsg(
                descriptor,
                &mut self.headers,
                &mut slices[..batch_size],
                MsgFlags::MSG_DONTWAIT,
                None,
            ) else {
                return false;
            };
            let mut packet_count = 0;
            for message in messages {
                packet_count += 1;
                let Some(source) = message.address.as_ref().and_then(convert_address) else {
                    continue;
                };
                let call_index = match usage {
                    Usage::Owned { call_index } => Some(call_index),
                    Usage::Shared { .. } => self.routes.get(&(token, source)).copied(),
                };
                if call_index.is_none() {
                    entry.quiet_at = now + ROUTE_REUSE_DELAY;
                    if self.blocked_routes.len() < MAX_BLOCKED_ROUTE_COUNT {
                        let sources = [source, (source.ip(), 0).into()];
                        self.blocked_routes
                            .extend(sources.map(|source| ((token, source), entry.quiet_at)));
                    }
                }
                let call_index =
                    call_index.filter(|_| !message.flags.contains(MsgFlags::MSG_TRUNC));
                handle_packet(
                    call_index,
                    source,
                    message.iovs().next().unwrap_or_default(),
                );
            }
            if packet_count < std::mem::replace(&mut batch_size, BATCH_SIZE) {
                return false;
            }
        }
        true
    }

    /// Binds a pair of ports, at random because gateways may share a host.
    fn open_port(&mut self, now: Timestamp, registry: &Registry) -> io::Result<()> {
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
            // `net.core.rmem_max` caps the buffer, and so the number of calls on the port.
            let socket = SockRef::from(&rtp_socket);
            socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
            let capacity = socket.recv_buffer_size()?.div_ceil(BUFFER_BYTES_PER_CALL);
            self.entries.push(PortEntry {
                port: Rc::new(Port {
                    number,
                    rtp_socket,
                    rtcp_socket,
                }),
                usage: Usage::FREE,
                capacity,
                usable_at: now + PORT_OBSERVATION_PERIOD,
                quiet_at: now,
            });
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

fn list_routes(port_index: usize, remote: Option<&RemoteMedia>) -> impl Iterator<Item = Route> {
    remote.into_iter().flat_map(move |remote| {
        get_tokens(port_index)
            .into_iter()
            .zip([remote.rtp_address, remote.rtcp_address])
    })
}

fn convert_address(address: &SockaddrStorage) -> Option<SocketAddr> {
    match address.as_sockaddr_in() {
        Some(address) => Some((address.ip(), address.port()).into()),
        None => address
            .as_sockaddr_in6()
            .map(|address| (address.ip(), address.port()).into()),
    }
}

#[cfg(test)]
mod tests {
    use mio::{Events, Poll};

    use super::*;

    #[test]
    fn route_that_receives_packets_of_an_unknown_call_is_not_assigned() {
        [false, true].into_iter().for_each(check_blocked_route);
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

    fn check_blocked_route(share_rtp_ports: bool) {
        let mut poll = Poll::new().unwrap();
        let carrier = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = carrier.local_addr().unwrap();
        let remote = RemoteMedia::for_plain_audio(address);
        let settings = SipSettings {
            share_rtp_ports,
            ..Default::default()
        };
        let mut pool = PortPool::new(address.ip(), &settings);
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
