//! Accepts carriers' TCP connections, up to a limit.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Context;
use kiln_net::read_clock;
use kiln_protocol::Timestamp;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinHandle;

use crate::refusals::RefusalLog;

const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const BACKLOG_LENGTH: u32 = 4096;
/// At the limit, a new connection replaces one that has sent no request for this long, or none at all.
const EVICTION_IDLE_TIME: Duration = Duration::from_secs(60);

/// The time of a connection's last request.
#[derive(Clone, Default)]
pub(crate) struct Activity(Arc<AtomicU64>);

impl Activity {
    pub fn record_request(&self) {
        self.0.store(read_clock().as_micros(), Ordering::Relaxed);
    }

    fn get_request_time(&self) -> Timestamp {
        Timestamp::from_micros(self.0.load(Ordering::Relaxed))
    }
}

/// Binds `address`, and runs `serve` in a task for each connection from an allowed IP address.
pub(crate) fn start_tcp_listener<F>(
    address: SocketAddr,
    max_connections: usize,
    is_allowed: impl Fn(IpAddr) -> bool + Send + 'static,
    serve: impl Fn(TcpStream, SocketAddr, Activity) -> F + Send + 'static,
) -> anyhow::Result<()>
where
    F: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let listener =
        bind_listener(address).with_context(|| format!("cannot listen on TCP {address}"))?;
    tokio::spawn(async move {
        let (mut connections, refusals) = (Vec::new(), RefusalLog::default());
        loop {
            let (stream, peer) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%address, %error, "cannot accept a carrier connection");
                    tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                    continue;
                }
            };
            if !is_allowed(peer.ip()) {
                refusals.record_refusal(peer, "the address is not in gateway.sip.allowed_networks");
                continue;
            }
            if connections.len() >= max_connections {
                connections.retain(|(task, _): &(JoinHandle<()>, _)| !task.is_finished());
            }
            if connections.len() >= max_connections {
                refusals.record_refusal(peer, "closed a connection at gateway.max_connections");
                if !evict_idle_connection(&mut connections) {
                    continue;
                }
            }
            // The connection's first read reports a failed socket.
            let _ = stream.set_nodelay(true);
            let activity = Activity::default();
            let connection = serve(stream, peer, activity.clone());
            let task = tokio::spawn(async move {
                if let Err(error) = connection.await {
                    tracing::debug!(%peer, %error, "carrier connection failed");
                }
            });
            connections.push((task, activity));
        }
    });
    Ok(())
}

/// Returns whether a connection was idle, and so was closed.
fn evict_idle_connection(connections: &mut Vec<(JoinHandle<()>, Activity)>) -> bool {
    let request_times = connections
        .iter()
        .map(|(_, activity)| activity.get_request_time());
    (request_times.zip(0..).min())
        .filter(|(time, _)| *time <= read_clock() - EVICTION_IDLE_TIME)
        .map(|(_, index)| connections.remove(index).0.abort())
        .is_some()
}

fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG_LENGTH)
}
