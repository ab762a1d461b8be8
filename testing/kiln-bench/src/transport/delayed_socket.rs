//! A carrier's UDP socket at the far end of a [`CarrierPath`].

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};

use kiln_net::read_clock;
use kiln_protocol::Timestamp;
use nix::sys::socket::{getsockopt, setsockopt, sockopt};
use rustc_hash::FxHashMap;

use super::CarrierPath;
use super::timestamping::{DatagramReader, enable_timestamps};

/// The kernel caps this at `net.core.rmem_max` and `net.core.wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

struct DelayedDatagram {
    arrival_time: Timestamp,
    peer: SocketAddr,
    bytes: Vec<u8>,
}

/// A non-blocking socket. Delayed datagrams of both directions are released when it is read.
pub(crate) struct DelayedSocket {
    socket: UdpSocket,
    path: CarrierPath,
    /// The datagrams that the kernel has accepted, by destination.
    pub sent_counts: RefCell<FxHashMap<IpAddr, u64>>,
    outgoing: RefCell<VecDeque<DelayedDatagram>>,
    incoming: RefCell<VecDeque<DelayedDatagram>>,
}

impl DelayedSocket {
    /// Binds a socket with large buffers to `port` of `ip`, or to a free port if `port` is 0.
    pub fn bind(ip: IpAddr, port: u16, path: &CarrierPath) -> io::Result<Self> {
        let socket = UdpSocket::bind((ip, port))?;
        socket.set_nonblocking(true)?;
        enable_timestamps(&socket)?;
        setsockopt(&socket, sockopt::RcvBuf, &SOCKET_BUFFER_BYTES)?;
        setsockopt(&socket, sockopt::SndBuf, &SOCKET_BUFFER_BYTES)?;
        Ok(Self {
            socket,
            path: path.clone(),
            sent_counts: RefCell::default(),
            outgoing: RefCell::default(),
            incoming: RefCell::default(),
        })
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Returns the size of the smaller of the kernel's two buffers.
    pub fn get_buffer_bytes(&self) -> io::Result<usize> {
        let receive_bytes = getsockopt(&self.socket, sockopt::RcvBuf)?;
        Ok(receive_bytes.min(getsockopt(&self.socket, sockopt::SndBuf)?))
    }

    pub fn send_to(&self, bytes: &[u8], peer: SocketAddr) -> io::Result<usize> {
        if self.path.uplink.is_zero() {
            return self.write_datagram(bytes, peer);
        }
        self.outgoing.borrow_mut().push_back(DelayedDatagram {
            arrival_time: self.path.uplink.get_arrival_time(read_clock()),
            peer,
            bytes: bytes.to_vec(),
        });
        self.send_due_datagrams();
        Ok(bytes.len())
    }

    /// Passes each datagram that has arrived to `on_datagram`, as [`DatagramReader`] does.
    pub fn read_datagrams(
        &self,
        reader: &mut DatagramReader,
        mut on_datagram: impl FnMut(&[u8], SocketAddr, &dyn Fn() -> Timestamp),
    ) {
        self.send_due_datagrams();
        if self.path.downlink.is_zero() {
            return reader.read_datagrams(&self.socket, on_datagram);
        }
        let mut incoming = self.incoming.borrow_mut();
        reader.read_datagrams(&self.socket, |bytes, peer, read_time| {
            incoming.push_back(DelayedDatagram {
                arrival_time: self.path.downlink.get_arrival_time(read_time()),
                peer,
                bytes: bytes.to_vec(),
            })
        });
        while let Some(datagram) = pop_due_datagram(&mut incoming) {
            on_datagram(&datagram.bytes, datagram.peer, &|| datagram.arrival_time);
        }
    }

    fn write_datagram(&self, bytes: &[u8], peer: SocketAddr) -> io::Result<usize> {
        let byte_count = self.socket.send_to(bytes, peer)?;
        *self.sent_counts.borrow_mut().entry(peer.ip()).or_default() += 1;
        Ok(byte_count)
    }

    fn send_due_datagrams(&self) {
        while let Some(datagram) = pop_due_datagram(&mut self.outgoing.borrow_mut()) {
            // A failed send is a datagram that the network lost.
            let _ = self.write_datagram(&datagram.bytes, datagram.peer);
        }
    }
}

fn pop_due_datagram(queue: &mut VecDeque<DelayedDatagram>) -> Option<DelayedDatagram> {
    queue.pop_front_if(|datagram| datagram.arrival_time <= read_clock())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::transport::PathDelay;

    #[test]
    fn datagram_to_the_same_socket_takes_the_delay_of_both_directions() {
        let create_delay = |milliseconds| PathDelay {
            fixed_delay: Duration::from_millis(milliseconds),
            ..PathDelay::default()
        };
        let path = CarrierPath {
            uplink: create_delay(20),
            downlink: create_delay(30),
            ..CarrierPath::default()
        };
        let socket = DelayedSocket::bind([127, 0, 0, 1].into(), 0, &path).unwrap();
        let earliest_arrival = read_clock() + Duration::from_millis(49);
        (socket.send_to(b"frame", socket.local_addr().unwrap())).unwrap();
        let (mut reader, mut arrivals) = (DatagramReader::new(64), Vec::new());
        while arrivals.is_empty() {
            std::thread::sleep(Duration::from_millis(1));
            socket.read_datagrams(&mut reader, |bytes, _, read_time| {
                assert_eq!(bytes, b"frame");
                arrivals.push(read_time());
            });
        }
        assert!((earliest_arrival..=read_clock()).contains(&arrivals[0]));
    }
}
