//! The UDP ports that calls share.
//!
//! A packet's source address selects its call, so only the negotiated peer is heard, and one
//! `recvmmsg` serves many calls. Calls with the same peer address get different ports.

use std::collections::VecDeque;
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
/// How long a route stays unused, so that a call's last packets cannot reach the next call.
const ROUTE_REUSE_DELAY: Duration = Duration::from_secs(2);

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
    /// By call index.
    assignments: FxHashMap<usize, Assignment>,
    /// The call index of each route; `None` during the reuse delay.
    routes: FxHashMap<Route, Option<usize>>,
    released_routes: VecDeque<(Timestamp, Route)>,
    headers: MultiHeaders<SockaddrStorage>,
    buffers: Box<[[u8; MAX_PACKET_BYTES]; BATCH_SIZE]>,
}

impl PortPool {
    pub fn new(ip: IpAddr, range: [u16; 2]) -> Self {
        Self {
            ip,
            range,
            entries: Vec::new(),
            assignments: FxHashMap::default(),
            routes: FxHashMap::default(),
            released_routes: VecDeque::new(),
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
        while let Some((_, route)) = self
            .released_routes
            .pop_front_if(|(reusable_at, _)| *reusable_at <= now)
        {
            if self.routes.get(&route) == Some(&None) {
                self.routes.remove(&route);
            }
        }
        let current_index = self.release_port(now, call_index).filter(|index| {
            list_routes(*index, remote)
                .all(|route| !matches!(self.routes.get(&route), Some(Some(_))))
        });
        // Filling the lowest ports first makes the batches large.
        let free_index = current_index.or_else(|| {
            (0..self.entries.len()).find(|index| {
                self.entries[*index].free_call_count > 0
                    && list_routes(*index, remote).all(|route| !self.routes.contains_key(&route))
            })
        });
        let port_index = match free_index {
            Some(index) => index,
            None => self.open_port(registry)?,
        };
        let routes: Vec<Route> = list_routes(port_index, remote).collect();
        self.routes
            .extend(routes.iter().map(|route| (*route, Some(call_index))));
        self.assignments
            .insert(call_index, Assignment { port_index, routes });
        self.entries[port_index].free_call_count -= 1;
        Ok(self.entries[port_index].port.clone())
    }

    /// Removes a call's routes, and returns the index of the port that it had.
    pub fn release_port(&mut self, now: Timestamp, call_index: usize) -> Option<usize> {
        let assignment = self.assignments.remove(&call_index)?;
        for route in assignment.routes {
            self.routes.insert(route, None);
            self.released_routes
                .push_back((now + ROUTE_REUSE_DELAY, route));
        }
        self.entries[assignment.port_index].free_call_count += 1;
        Some(assignment.port_index)
    }

    /// Passes each waiting packet, with its call's index if it has one, to `handle_packet`.
    /// Returns whether more may be waiting.
    pub fn receive_packets(
        &mut self,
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
                let call_index = message
                    .address
                    .filter(|_| !message.flags.contains(MsgFlags::MSG_TRUNC))
                    .and_then(|address| *self.routes.get(&(token, convert_address(&address)?))?);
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
