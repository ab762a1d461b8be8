//! Sends the packets of all RTP ports through one raw socket, whose kernel state stays in the cache.
//!
//! They are routed and filtered like any UDP packet. `journal/packet-ring.md` has the measurements.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};

use etherparse::UdpHeader;
use rustix::net::sockopt::{Ipv4PathMtuDiscovery, set_ip_mtu_discover};
use socket2::{Domain, Protocol, Socket, Type};

/// `net.core.wmem_max` caps this.
const SEND_BUFFER_BYTES: usize = 4 << 20;
const MAX_DATAGRAM_BYTES: usize = 256;
/// A raw socket gets a copy of every UDP packet from its peer, so it has one that sends none.
const SILENT_PEER: Ipv4Addr = Ipv4Addr::new(127, 255, 255, 254);

pub(super) struct RawSocket {
    socket: Socket,
    local_ip: Ipv4Addr,
}

impl RawSocket {
    /// Needs `CAP_NET_RAW`, and for the checksum a `local_ip` that is one IPv4 address.
    pub fn open(local_ip: IpAddr) -> io::Result<Self> {
        let (IpAddr::V4(local_ip), false) = (local_ip, local_ip.is_unspecified()) else {
            return Err(io::Error::other(format!(
                "{local_ip} is not one IPv4 address"
            )));
        };
        let socket = Socket::new(Domain::IPV4, Type::RAW.nonblocking(), Some(Protocol::UDP))?;
        socket.bind(&SocketAddrV4::new(local_ip, 0).into())?;
        socket.connect(&SocketAddrV4::new(SILENT_PEER, 0).into())?;
        socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
        // With "don't fragment", the kernel need not draw an identifier for each packet.
        set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO)?;
        Ok(Self { socket, local_ip })
    }

    /// Returns `None` if `payload` must go through the socket of `local_port` instead. That includes a
    /// full send buffer, so an unreachable carrier cannot block the other calls.
    pub fn send_packet(
        &self,
        local_port: u16,
        destination: SocketAddr,
        payload: &[u8],
    ) -> Option<()> {
        let (IpAddr::V4(ip), port @ 1..) = (destination.ip(), destination.port()) else {
            return None;
        };
        let header = UdpHeader::without_ipv4_checksum(local_port, port, payload.len()).ok()?;
        let checksum = header
            .calc_checksum_ipv4_raw(self.local_ip.octets(), ip.octets(), payload)
            .ok()?;
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let datagram = buffer.get_mut(..header.length.into())?;
        datagram[..UdpHeader::LEN].copy_from_slice(&UdpHeader { checksum, ..header }.to_bytes());
        datagram[UdpHeader::LEN..].copy_from_slice(payload);
        let flags = rustix::net::SendFlags::empty();
        rustix::net::sendto(&self.socket, datagram, flags, &SocketAddrV4::new(ip, 0))
            .ok()
            .map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::Duration;

    use super::*;

    #[test]
    fn source_that_is_not_one_ipv4_address_is_refused() {
        for local_ip in ["0.0.0.0", "::1"] {
            let error = RawSocket::open(local_ip.parse().unwrap()).err().unwrap();
            assert_eq!(
                error.to_string(),
                format!("{local_ip} is not one IPv4 address")
            );
        }
    }

    #[test]
    fn packet_arrives_from_its_port_and_is_not_copied_to_the_raw_socket() {
        let local_ip = IpAddr::from([127, 0, 0, 2]);
        let sender = match RawSocket::open(local_ip) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                return eprintln!("skipped: {error}");
            }
            result => result.unwrap(),
        };
        // Other tests' packets may have arrived before `connect`.
        while sender.socket.recv(&mut []).is_ok() {}
        let carrier = UdpSocket::bind("127.0.0.1:0").unwrap();
        carrier
            .set_read_timeout(Some(Duration::from_secs(30)))
            .unwrap();
        let (destination, mut buffer) = (carrier.local_addr().unwrap(), [0; 512]);
        for length in [0, 1, 172, 248] {
            let payload: Vec<u8> = (0..length).collect();
            sender.send_packet(10_002, destination, &payload).unwrap();
            let (length, source) = carrier.recv_from(&mut buffer).unwrap();
            assert_eq!(
                (&buffer[..length], source),
                (&payload[..], (local_ip, 10_002).into())
            );
        }
        assert_eq!(sender.send_packet(10_002, destination, &[0; 249]), None);
        assert_eq!(
            sender.socket.recv(&mut []).unwrap_err().kind(),
            io::ErrorKind::WouldBlock
        );
    }
}
