//! The event loop of a Kiln process: framed connections, mutual TLS, membership and status.
//!
//! A message is a little-endian `u32` length followed by that many bytes. The side that opens a
//! connection first sends a [`Hello`](kiln_protocol::node::Hello), which the listener accepts or refuses.
//!
//! ```no_run
//! # use kiln_net::{Event, Node, NodeOptions};
//! # use kiln_protocol::Timestamp;
//! # fn serve(options: NodeOptions) -> Result<(), kiln_net::Error> {
//! let mut node = Node::start(options)?;
//! while !node.is_draining() {
//!     node.poll(Timestamp::MAX)?;
//!     while let Some(event) = node.next_event() {
//!         if let Event::Message { connection, payload, .. } = event {
//!             node.send_parts(connection, &[payload]);
//!         }
//!     }
//! }
//! # Ok(()) }
//! ```

mod blocking;
mod connection;
mod cpu_quota;
mod cpu_sampler;
mod directory;
mod error;
mod gossip;
mod handle;
mod handshake;
mod inbox;
mod node;
mod options;
mod outbox;
mod socket;
mod tls;
mod transport;

pub use blocking::{BlockingConnection, fetch_statuses};
pub use cpu_sampler::CpuSampler;
pub use error::Error;
pub use handle::NodeHandle;
pub use handshake::is_same_cluster;
pub use kiln_protocol::ConnectionId;
pub use mio;
pub use node::Node;
pub use options::{ClusterAccess, NodeOptions};
pub use socket::read_drop_count;
pub use tls::{Tls, generate_certificates};
pub use transport::{Event, MAX_SOCKET_TOKEN};

use kiln_protocol::Timestamp;
use rustix::time::ClockId;

/// Reads the monotonic clock, which all processes on a machine share.
#[inline]
pub fn read_clock() -> Timestamp {
    Timestamp::from_micros(read_micros(ClockId::Monotonic))
}

/// Reads this thread's user plus system CPU time. It costs a system call.
pub fn read_thread_cpu_time() -> std::time::Duration {
    std::time::Duration::from_micros(read_micros(ClockId::ThreadCPUTime))
}

/// Reads this process's user plus system CPU time, in microseconds. It costs a system call.
pub fn read_cpu_us() -> u64 {
    read_micros(ClockId::ProcessCPUTime)
}

#[inline]
fn read_micros(clock: ClockId) -> u64 {
    let time = rustix::time::clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

/// Reads the wall clock, in milliseconds since 1970. No safety property may depend on it.
pub fn read_unix_ms() -> u64 {
    std::time::UNIX_EPOCH
        .elapsed()
        .map_or(0, |elapsed| elapsed.as_millis() as u64)
}
