//! Stream sockets: TCP, and Unix sockets between the nodes of a loopback cluster.
//!
//! A node that listens on a loopback address also listens on an abstract Unix socket named after it,
//! which the same processes can reach and which bypasses the TCP stack. See `journal/worker-wake-ups.md`.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

use kiln_protocol::ingest::PacketCounts;
use socket2::{Domain, SockAddr, Socket, TcpKeepalive, Type};

const LISTEN_BACKLOG: i32 = 4096;
/// Unacknowledged data closes the connection after this long, so that a healed partition is
/// followed by a new connection instead of TCP's retransmission backoff.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(4);
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(5);
/// A Unix socket's send buffer also holds what TCP keeps in the peer's receive buffer.
const UNIX_SEND_BUFFER_BYTES: usize = 2 << 20;
const TCP_RTO_MIN_US: libc::c_int = 45;
const TCP_DELACK_MAX_US: libc::c_int = 46;
/// The kernel refuses a value under two timer ticks, which are 20 ms at 100 Hz.
const TCP_TIMER_CANDIDATES_US: [libc::c_int; 2] = [5_000, 20_000];

/// Binds the non-blocking listeners of `address`. Returns them and the bound address.
pub(crate) fn bind_listeners(address: SocketAddr) -> io::Result<(Vec<Socket>, SocketAddr)> {
    let tcp_listener = mio::net::TcpListener::bind(address)?;
    let address = tcp_listener.local_addr()?;
    let mut listeners = vec![Socket::from(OwnedFd::from(tcp_listener))];
    if address.ip().is_loopback() {
        let listener = create_unix_socket()?;
        listener.bind(&build_unix_address(address)?)?;
        listeners.push(listener);
    }
    for listener in &listeners {
        listener.listen(LISTEN_BACKLOG)?;
    }
    Ok((listeners, address))
}

/// Starts to connect. A loopback port that is not a node's own, such as a proxy's, has only TCP.
pub(crate) fn connect_stream(address: SocketAddr) -> io::Result<Socket> {
    if address.ip().is_loopback() {
        let stream = create_unix_socket()?;
        if stream.connect(&build_unix_address(address)?).is_ok() {
            return configure_stream(stream);
        }
    }
    configure_stream(OwnedFd::from(mio::net::TcpStream::connect(address)?).into())
}

pub(crate) fn accept_stream(listener: &Socket) -> io::Result<Socket> {
    let (stream, _) = listener.accept()?;
    let result = stream
        .set_nonblocking(true)
        .and_then(|()| configure_stream(stream));
    result.map_err(|error| io::Error::new(io::ErrorKind::ConnectionAborted, error))
}

fn configure_stream(stream: Socket) -> io::Result<Socket> {
    if stream.domain()? == Domain::UNIX {
        stream.set_send_buffer_size(UNIX_SEND_BUFFER_BYTES)?;
        return Ok(stream);
    }
    stream.set_tcp_nodelay(true)?;
    stream.set_tcp_keepalive(
        &TcpKeepalive::new()
            .with_time(KEEPALIVE_IDLE_TIME)
            .with_interval(Duration::from_secs(1)),
    )?;
    stream.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
    // Unsent data stays in the outbox, where it counts toward the connection's queued bytes.
    stream.set_tcp_notsent_lowat(256 << 10)?;
    stream.set_tcp_thin_linear_timeouts(true)?;
    shorten_retransmission_timers(&stream);
    Ok(stream)
}

/// Makes a lost packet cost about a round trip. Linux's default timeout of 200 ms outlasts the
/// playout fence and the failure detector. See `journal/packet-loss.md`.
#[allow(unsafe_code)]
fn shorten_retransmission_timers(stream: &Socket) {
    static WARNING: std::sync::Once = std::sync::Once::new();
    let set_option = |option, value: libc::c_int| {
        let length = size_of_val(&value) as libc::socklen_t;
        // SAFETY: the kernel only reads `length` bytes of `value`.
        0 == unsafe {
            libc::setsockopt(
                stream.as_raw_fd(),
                libc::IPPROTO_TCP,
                option,
                (&raw const value).cast(),
                length,
            )
        }
    };
    for option in [TCP_RTO_MIN_US, TCP_DELACK_MAX_US] {
        if !TCP_TIMER_CANDIDATES_US
            .iter()
            .any(|value| set_option(option, *value))
        {
            WARNING.call_once(|| tracing::warn!("the kernel lacks TCP_RTO_MIN_US (Linux 6.15), so packet loss causes stutter; set `rto_min 5ms` on the routes between hosts"));
        }
    }
}

/// Returns how many incoming packets the kernel has dropped at `socket`, modulo 2³².
#[allow(unsafe_code)]
pub fn read_drop_count(socket: &impl AsRawFd) -> io::Result<u32> {
    let mut counters = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let mut length = size_of_val(&counters) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `counters`.
    let result = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_MEMINFO,
            counters.as_mut_ptr().cast(),
            &raw mut length,
        )
    };
    match result {
        0 => Ok(counters[libc::SK_MEMINFO_DROPS as usize]),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Returns the data segments that a TCP `stream` has sent and lost, modulo 2³². A retransmission
/// counts as a loss until the peer reports it as a duplicate.
#[allow(unsafe_code)]
pub(crate) fn read_packet_totals(stream: &Socket) -> Option<PacketCounts> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` holds only integers, and the kernel writes at most `length` bytes to it.
    let (result, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (fd, pointer) = (stream.as_raw_fd(), (&raw mut info).cast());
        let result = libc::getsockopt(
            fd,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            pointer,
            &raw mut length,
        );
        (result, info)
    };
    (result == 0).then(|| PacketCounts {
        sent_count: info.tcpi_data_segs_out,
        lost_count: info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups),
    })
}

fn create_unix_socket() -> io::Result<Socket> {
    Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)
}

fn build_unix_address(address: SocketAddr) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0kiln/{address}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loopback_connection_uses_tcp_only_without_a_unix_listener() {
        let (mut listeners, address) = bind_listeners("127.0.0.1:0".parse().unwrap()).unwrap();
        assert_eq!(
            connect_stream(address).unwrap().domain().unwrap(),
            Domain::UNIX
        );
        listeners.pop();
        assert_eq!(
            connect_stream(address).unwrap().domain().unwrap(),
            Domain::IPV4
        );
    }
}
