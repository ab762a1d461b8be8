//! Receives with kernel timestamps, so that a late generator does not make audio look late.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, SystemTime};

use kiln_net::read_clock;
use kiln_protocol::Timestamp;
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt,
};

pub(super) struct Received {
    pub byte_count: usize,
    /// When the kernel received the last of the bytes, on the monotonic clock.
    pub time: Timestamp,
    /// The sender of a datagram.
    pub source: Option<SocketAddr>,
}

/// Room for one timestamp control message, with the alignment of its header.
#[repr(align(8))]
struct ControlBuffer([u8; 64]);

pub(super) fn enable_timestamps(socket: &impl AsFd) -> io::Result<()> {
    Ok(setsockopt(socket, sockopt::ReceiveTimestamp, &true)?)
}

pub(super) fn receive_with_timestamp(
    socket: &impl AsRawFd,
    buffer: &mut [u8],
) -> io::Result<Received> {
    let mut control = ControlBuffer([0; 64]);
    let mut slices = [IoSliceMut::new(buffer)];
    let message = recvmsg::<SockaddrStorage>(
        socket.as_raw_fd(),
        &mut slices,
        Some(&mut control.0),
        MsgFlags::empty(),
    )?;
    let wall_time = message
        .cmsgs()?
        .find_map(|control_message| match control_message {
            ControlMessageOwned::ScmTimestamp(time) => Some(
                SystemTime::UNIX_EPOCH
                    + Duration::new(time.tv_sec() as u64, time.tv_usec() as u32 * 1000),
            ),
            _ => None,
        });
    let source = message.address.and_then(|address| {
        match (address.as_sockaddr_in(), address.as_sockaddr_in6()) {
            (Some(&address), _) => Some(address.into()),
            (None, address) => address.map(|&address| address.into()),
        }
    });
    Ok(Received {
        byte_count: message.bytes,
        time: wall_time.map_or_else(read_clock, convert_wall_time),
        source,
    })
}

/// Converts a recent wall-clock time to the monotonic clock.
fn convert_wall_time(wall_time: SystemTime) -> Timestamp {
    loop {
        let before = read_clock();
        let age = wall_time.elapsed().unwrap_or_default();
        // Preemption between the two clock readings would shift the result.
        if read_clock() - before < Duration::from_micros(200) {
            return before - age;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    #[test]
    fn timestamp_is_the_arrival_and_not_the_read() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap();
        enable_timestamps(&socket).unwrap();
        // The kernel enables timestamping asynchronously, so the first datagrams may lack one.
        let has_early_timestamp = (0..100).any(|_| {
            socket.send_to(b"frame", address).unwrap();
            std::thread::sleep(Duration::from_millis(20));
            let read_time = read_clock();
            let received = receive_with_timestamp(&socket, &mut [0; 16]).unwrap();
            assert_eq!((received.byte_count, received.source), (5, Some(address)));
            read_time - received.time > Duration::from_millis(10)
        });
        assert!(has_early_timestamp);
    }
}
