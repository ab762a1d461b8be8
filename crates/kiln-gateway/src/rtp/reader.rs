//! Reads a UDP socket in batches.

use std::io::IoSliceMut;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg};

const BATCH_SIZE: usize = 32;
/// The number of batches read from one socket before the others get their turn.
const MAX_BATCHES_PER_READ: usize = 16;
/// Holds 200 ms of G.711 with headers and an authentication tag.
const MAX_PACKET_BYTES: usize = 2048;

pub(super) struct SocketReader {
    headers: MultiHeaders<SockaddrStorage>,
    buffers: Box<[[u8; MAX_PACKET_BYTES]; BATCH_SIZE]>,
}

impl SocketReader {
    pub fn new() -> Self {
        Self {
            headers: MultiHeaders::preallocate(BATCH_SIZE, None),
            buffers: Box::new([[0; MAX_PACKET_BYTES]; BATCH_SIZE]),
        }
    }

    /// Passes the source and, unless it is too long, the bytes of each packet to `handle_packet`.
    /// Returns the number of packets, and whether more may be waiting.
    pub fn read_packets(
        &mut self,
        socket: &impl AsRawFd,
        is_shared: bool,
        mut handle_packet: impl FnMut(SocketAddr, Option<&[u8]>),
    ) -> (u32, bool) {
        // Preparing a header has a cost, and a call's own port seldom has more than one packet.
        let mut batch_size = if is_shared { BATCH_SIZE } else { 2 };
        let mut packet_count = 0;
        for _ in 0..MAX_BATCHES_PER_READ {
            let mut slices = self
                .buffers
                .each_mut()
                .map(|buffer| [IoSliceMut::new(buffer)]);
            let messages = recvmmsg(
                socket.as_raw_fd(),
                &mut self.headers,
                &mut slices[..batch_size],
                MsgFlags::MSG_DONTWAIT,
                None,
            );
            let full_count = packet_count + std::mem::replace(&mut batch_size, BATCH_SIZE) as u32;
            for message in messages.into_iter().flatten() {
                packet_count += 1;
                if let Some(source) = message.address.as_ref().and_then(convert_address) {
                    let is_whole = !message.flags.contains(MsgFlags::MSG_TRUNC);
                    handle_packet(source, message.iovs().next().filter(|_| is_whole));
                }
            }
            if packet_count < full_count {
                return (packet_count, false);
            }
        }
        (packet_count, true)
    }
}

fn convert_address(address: &SockaddrStorage) -> Option<SocketAddr> {
    match address.as_sockaddr_in() {
        Some(address) => Some((address.ip(), address.port()).into()),
        None => address
            .as_sockaddr_in6()
            .map(|address| (address.ip(), address.port()).into()),
    }
}
