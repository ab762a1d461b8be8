//! Receives with kernel timestamps, so that a late generator does not make audio look late.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, SystemTime};

use kiln_net::read_clock;
use kiln_protocol::Timestamp;
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, MultiHeaders, RecvMsg, SockaddrStorage, recvmmsg, recvmsg,
    setsockopt, sockopt,
};

const BATCH_SIZE: usize = 16;

pub(super) struct Received {
    pub byte_count: usize,
    /// When the kernel received the last of the bytes, on the monotonic clock.
    pub time: Timestamp,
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
    Ok(Received {
        byte_count: message.bytes,
        time: read_arrival_time(&message),
    })
}

/// Reads several datagrams with one system call.
pub(crate) struct DatagramReader {
    headers: MultiHeaders<SockaddrStorage>,
    buffers: [Vec<u8>; BATCH_SIZE],
}

impl DatagramReader {
    pub fn new(max_datagram_bytes: usize) -> Self {
        Self {
            headers: MultiHeaders::preallocate(
                BATCH_SIZE,
                Some(nix::cmsg_space!(nix::sys::time::TimeVal)),
            ),
            buffers: std::array::from_fn(|_| vec![0; max_datagram_bytes]),
        }
    }

    /// Empties `socket`. `on_datagram` gets each datagram, its source and a function for its arrival time.
    pub fn read_datagrams(
        &mut self,
        socket: &impl AsRawFd,
        mut on_datagram: impl FnMut(&[u8], SocketAddr, &dyn Fn() -> Timestamp),
    ) {
        let mut datagram_count = BATCH_SIZE;
        while datagram_count == BATCH_SIZE {
            let mut slices = self
                .buffers
                .each_mut()
                .map(|buffer| [IoSliceMut::new(buffer)]);
            let messages = recvmmsg(
                socket.as_raw_fd(),
                &mut self.headers,
                &mut slices,
                MsgFlags::empty(),
                None,
            );
            datagram_count = 0;
            for message in messages.into_iter().flatten() {
                datagram_count += 1;
                if let (Some(bytes), Some(source)) = (
                    message.iovs().next(),
                    message.address.and_then(convert_address),
                ) {
                    on_datagram(bytes, source, &|| read_arrival_time(&message));
                }
            }
        }
    }
}

fn convert_address(address: SockaddrStorage) -> Option<SocketAddr> {
    match (address.as_sockaddr_in(), address.as_sockaddr_in6()) {
        (Some(&address), _) => Some(address.into()),
        (None, address) => address.map(|&address| address.into()),
    }
}

fn read_arrival_time(message: &RecvMsg<SockaddrStorage>) -> Timestamp {
    match message
        .cmsgs()
        .ok()
        .and_then(|mut messages| messages.next())
    {
        Some(ControlMessageOwned::ScmTimestamp(time)) => convert_wall_time(
            SystemTime::UNIX_EPOCH
                + Duration::new(time.tv_sec() as u64, time.tv_usec() as u32 * 1000),
        ),
        _ => read_clock(),
    }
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
        socket.set_nonblocking(true).unwrap();
        let mut reader = DatagramReader::new(64);
        // The kernel enables timestamping asynchronously, so the first datagrams may lack one.
        let has_early_timestamp = (0..100).any(|_| {
            for _ in 0..=BATCH_SIZE {
                socket.send_to(b"frame", address).unwrap();
            }
            std::thread::sleep(Duration::from_millis(20));
            let read_time = read_clock();
            let mut times = Vec::new();
            reader.read_datagrams(&socket, |bytes, source, read_time| {
                assert_eq!((bytes, source), (&b"frame"[..], address));
                times.push(read_time());
            });
            read_time - times[BATCH_SIZE] > Duration::from_millis(10)
        });
        assert!(has_early_timestamp);
    }
}
