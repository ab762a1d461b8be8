//! Reads a UDP socket in batches.

use std::cell::RefCell;
use std::io::IoSliceMut;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg};

const BATCH_SIZE: usize = 32;
/// The number of batches read from one socket before the others get their turn.
const MAX_BATCHES_PER_READ: usize = 16;
/// Holds 200 ms of G.711 with headers and an authentication tag.
const MAX_PACKET_BYTES: usize = 2048;

thread_local! {
    /// They hold raw pointers, so they cannot move between threads with the event loop. A header keeps
    /// the length of its last address, so IPv4 and IPv6 each have their own.
    static HEADERS: RefCell<[MultiHeaders<SockaddrStorage>; 2]> =
        RefCell::new([(); 2].map(|()| MultiHeaders::preallocate(BATCH_SIZE, None)));
}

pub(super) struct SocketReader {
    buffers: Box<[[u8; MAX_PACKET_BYTES]; BATCH_SIZE]>,
    is_ipv6: bool,
}

impl SocketReader {
    pub fn new(is_ipv6: bool) -> Self {
        Self {
            is_ipv6,
            buffers: Box::new([[0; MAX_PACKET_BYTES]; BATCH_SIZE]),
        }
    }

    /// Passes the source and, unless it is too long, the bytes of each packet to `handle_packet`.
    /// Returns whether more may be waiting.
    pub fn read_packets(
        &mut self,
        socket: &impl AsRawFd,
        mut handle_packet: impl FnMut(SocketAddr, Option<&[u8]>),
    ) -> bool {
        // Preparing a header has a cost, and a call's own port seldom has more than one packet.
        let batch_sizes = std::iter::once(2).chain(std::iter::repeat(BATCH_SIZE));
        HEADERS.with_borrow_mut(|headers| {
            batch_sizes.take(MAX_BATCHES_PER_READ).all(|batch_size| {
                let mut slices = (self.buffers.each_mut()).map(|buffer| [IoSliceMut::new(buffer)]);
                let messages = recvmmsg(
                    socket.as_raw_fd(),
                    &mut headers[usize::from(self.is_ipv6)],
                    &mut slices[..batch_size],
                    MsgFlags::MSG_DONTWAIT,
                    None,
                );
                let mut packet_count = 0;
                for message in messages.into_iter().flatten() {
                    packet_count += 1;
                    if let Some(source) = message.address.as_ref().and_then(convert_address) {
                        let is_whole = !message.flags.contains(MsgFlags::MSG_TRUNC);
                        let bytes = message.iovs().next().unwrap_or_default();
                        handle_packet(source, is_whole.then_some(bytes));
                    }
                }
                packet_count == batch_size
            })
        })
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
