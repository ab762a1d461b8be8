//! The UDP ports that calls share.
//!
//! A packet's source address selects its call, so only the negotiated peer is heard, and one
//! `recvmmsg` serves many calls. Calls with the same peer address get different ports.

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

use super::RemoteMedia;

/// Tokens below this one belong to Twilio streams.
pub(crate) const FIRST_PORT_TOKEN: usize = 1 << 30;
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// The kernel's memory for about one second of one call's packets.
const BUFFER_BYTES_PER_CALL: usize = 64 << 10;
const BATCH_SIZE: usize = 32;
/// The number of batches read from one socket before the others get their turn.
const MAX_BATCHES_PER_READ: usize = 16;
/// Holds 200 ms of G.711 with headers and an authentication tag.
const MAX_PACKET_BYTES: usize = 2048;
/// How long a route must have had no call and no packet, so that no call gets another's audio.
const ROUTE_REUSE_DELAY: Duration = Duration::from_secs(2);
/// Bounds the memory that packets from unknown addresses can use.
const MAX_BLOCKED_ROUTE_COUNT: usize = 65_536;
/// One in this many of the range's ports is bound ahead of its use. The carrier may still be sending
/// to a failed gateway's port, and those packets must be seen before a call gets their route.
const PORTS_PER_SPARE_PORT: usize = 200;

/// A local socket and a peer's address.
type Route = (Token, SocketAddr);

/// An even RTP port and the RTCP port above it.
pub(crate) struct Port {
    pub number: u16,
    pub rtp_socket: UdpSocket,
    pub rtcp_socket: UdpSocket,
}

struct PortEntry {
    port: Rc<Port>,
    free_call_count: usize,
}

struct Assignment {
    port_index: usize,
    routes: Vec<Route>,
}

pub(crate) struct PortPool {
    ip: IpAddr,
    range: [u16; 2],
    entries: Vec<PortEntry>,
    /// Includes the spare ports.
    target_port_count: usize,
    /// By call index.
    assignments: FxHashMap<usize, Assignment>,
    /// The call index of each route.
    routes: FxHashMap<Route, usize>,
    /// When each route without a call can be used again.
    blocked_routes: FxHashMap<Route, Timestamp>,
    next_expiry_at: Timestamp,
    headers: MultiHeaders<SockaddrStorage>,
    buffers: Box<[[u8; MAX_PACKET_BYTES]; BATCH_SIZE]>,
}

impl PortPool {
    pub fn new(ip: IpAddr, range: [u16; 2]) -> Self {
        Self {
            ip,
            range,
            entries: Vec::new(),
            target_port_count: 0,
            assignments: FxHashMap::default(),
            routes: FxHashMap::default(),
            blocked_routes: FxHashMap::default(),
            next_expiry_at: Timestamp::ZERO,
            headers: MultiHeaders::preallocate(BATCH_SIZE, None),
            buffers: Box::new([[0; MAX_PACKET_BYTES]; BATCH_SIZE]),
        }
    }

    /// Routes `remote`'s packets to a call. The call keeps its port unless another call on that
    /// port has the same peer address.
    pub fn assign_port(
        &mut self,
        now: Timestamp,
        registry: &Registry,
        call_index: usize,
        remote: Option<&RemoteMedia>,
    ) -> io::Result<Rc<Port>> {
        if now >= self.next_expiry_at {
            self.next_expiry_at = now + ROUTE_REUSE_DELAY;
            self.blocked_routes.retain(|_, end| *end > now);
        }
        let current_index = self.release_port(now, call_index).filter(|index| {
            list_routes(*index, remote).all(|route| !self.routes.contains_key(&route))
        });
        // Filling the lowest ports first makes the batches large.
        let free_index = current_index.or_else(|| {
            (0..self.entries.len()).find(|index| {
                self.entries[*index].free_call_count > 0
                    && list_routes(*index, remote).all(|route| {
                        !self.routes.contains_key(&route)
                            && self
                                .blocked_routes
                                .get(&route)
                                .is_none_or(|end| *end <= now)
                    })
            })
        });
        let port_index = match free_index {
            Some(index) => index,
            None => self.open_port(registry)?,
        };
        let routes: Vec<Route> = list_routes(port_index, remote).collect();
        self.routes
            .extend(routes.iter().map(|route| (*route, call_index)));
        self.assignments
            .insert(call_index, Assignment { port_index, routes });
        self.entries[port_index].free_call_count -= 1;
        self.open_spare_ports(registry, port_index + 1);
        Ok(self.entries[port_index].port.clone())
    }

    /// Binds the spare ports that follow the first `used_count`, as far as the range allows.
    pub fn open_spare_ports(&mut self, registry: &Registry, used_count: usize) {
        let spare_count = usize::from(self.range[1] - self.range[0]) / 2 / PORTS_PER_SPARE_PORT;
        if used_count + spare_count > self.target_port_count {
            self.target_port_count = used_count + spare_count;
            while self.entries.len() < self.target_port_count && self.open_port(registry).is_ok() {}
        }
    }

    /// Removes a call's routes, and returns the index of the port that it had.
    pub fn release_port(&mut self, now: Timestamp, call_index: usize) -> Option<usize> {
        let assignment = self.assignments.remove(&call_index)?;
        for route in assignment.routes {
            self.routes.remove(&route);
            self.blocked_routes.insert(route, now + ROUTE_REUSE_DELAY);
        }
        self.entries[assignment.port_index].free_call_count += 1;
        Some(assignment.port_index)
    }

    /// Passes each waiting packet, with its call's index if it has one, to `handle_packet`.
    /// Returns whether more may be waiting.
    pub fn receive_packets(
        &mut self,
        now: Timestamp,
        token: Token,
        mut handle_packet: impl FnMut(Option<usize>, &[u8]),
    ) -> bool {
        let socket_index = token.0 - FIRST_PORT_TOKEN;
        let port = &self.entries[socket_index / 2].port;
        let descriptor = [&port.rtp_socket, &port.rtcp_socket][socket_index % 2].as_raw_fd();
        for _ in 0..MAX_BATCHES_PER_READ {
            let mut slices = self
                .buffers
                .each_mut()
                .map(|buffer| [IoSliceMut::new(buffer)]);
            let Ok(messages) = recvmmsg(
                descriptor,
                &mut self.headers,
                &mut slices,
                MsgFlags::MSG_DONTWAIT,
                None,
            ) else {
                return false;
            };
            let mut packet_count = 0;
            for message in messages {
                packet_count += 1;
                let route = message
                    .address
                    .and_then(|address| Some((token, convert_address(&address)?)));
                let call_index = route
                    .filter(|_| !message.flags.contains(MsgFlags::MSG_TRUNC))
                    .and_then(|route| self.routes.get(&route).copied());
                if let (Some(route), None) = (route, call_index)
                    && self.blocked_routes.len() < MAX_BLOCKED_ROUTE_COUNT
                {
                    self.blocked_routes.insert(route, now + ROUTE_REUSE_DELAY);
                }
                handle_packet(call_index, message.iovs().next().unwrap_or_default());
            }
            if packet_count < BATCH_SIZE {
                return false;
            }
        }
        true
    }

    /// Binds a pair of ports, searching from a random one because gateways may share a host.
    fn open_port(&mut self, registry: &Registry) -> io::Result<usize> {
        let mut numbers: Vec<u16> = (self.range[0]..self.range[1]).step_by(2).collect();
        let first_index = rand::random_range(0..numbers.len());
        numbers.rotate_left(first_index);
        for number in numbers {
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
            let free_call_count = socket.recv_buffer_size()?.div_ceil(BUFFER_BYTES_PER_CALL);
            self.entries.push(PortEntry {
                port: Rc::new(Port {
                    number,
                    rtp_socket,
                    rtcp_socket,
                }),
                free_call_count,
            });
            return Ok(index);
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
    remote
        .filter(|remote| !remote.rtp_address.ip().is_unspecified())
        .into_iter()
        .flat_map(move |remote| {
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
        let mut poll = Poll::new().unwrap();
        let carrier = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = carrier.local_addr().unwrap();
        let remote = RemoteMedia {
            rtp_address: address,
            rtcp_address: address,
            payload_type: 0,
            event_payload_type: None,
            is_on_hold: false,
        };
        let mut pool = PortPool::new(address.ip(), [10_000, 19_999]);
        pool.open_spare_ports(poll.registry(), 0);
        let first_port = pool.entries[0].port.number;
        carrier
            .send_to(b"packet", (address.ip(), first_port))
            .unwrap();
        poll.poll(&mut Events::with_capacity(1), Some(Duration::from_secs(30)))
            .unwrap();
        pool.receive_packets(Timestamp::ZERO, get_tokens(0)[0], |_, _| {});

        for (call_index, time_ms, expected) in [(0, 1999, false), (1, 2000, true)] {
            let now = Timestamp::from_millis(time_ms);
            let port = pool.assign_port(now, poll.registry(), call_index, Some(&remote));
            assert_eq!(port.unwrap().number == first_port, expected);
        }
    }
}
