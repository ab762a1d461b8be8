//! An HTTP listener with limits on its connections.

use std::future::{Ready, ready};
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::Extension;
use axum::middleware::AddExtension;
use axum_server::Server;
use axum_server::accept::Accept;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tower_layer::Layer;

const MAX_CONNECTION_COUNT: usize = 256;
/// A connection is closed if it sends no complete request header for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Creates a server that closes idle connections, and those over the limit. It needs a runtime.
pub(crate) fn create_server(
    listener: TcpListener,
) -> io::Result<Server<SocketAddr, ConnectionLimit>> {
    listener.set_nonblocking(true)?;
    let limit = ConnectionLimit {
        permits: Arc::new(Semaphore::new(MAX_CONNECTION_COUNT)),
        refusal_count: Arc::default(),
    };
    let mut server = axum_server::from_tcp(listener)?
        .acceptor(limit)
        .first_request_timeout(IDLE_TIMEOUT);
    // `http1_only` would turn off WebSockets. Without a stream, HTTP/2 ends at the timeout above.
    server.http_builder().http2().max_concurrent_streams(0);
    server
        .http_builder()
        .http1()
        .timer(hyper_util::rt::TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT);
    Ok(server)
}

#[derive(Clone)]
pub(crate) struct ConnectionLimit {
    permits: Arc<Semaphore>,
    refusal_count: Arc<AtomicU64>,
}

impl<I, S> Accept<I, S> for ConnectionLimit {
    type Stream = I;
    /// The connection's service holds its permit.
    type Service = AddExtension<S, Arc<OwnedSemaphorePermit>>;
    type Future = Ready<io::Result<(I, Self::Service)>>;

    fn accept(&self, stream: I, service: S) -> Self::Future {
        let Ok(permit) = self.permits.clone().try_acquire_owned() else {
            let refusal_count = self.refusal_count.fetch_add(1, Ordering::Relaxed) + 1;
            if refusal_count.is_power_of_two() {
                tracing::warn!(
                    limit = MAX_CONNECTION_COUNT,
                    refusal_count,
                    "refusing an HTTP connection over the limit"
                );
            }
            return ready(Err(io::ErrorKind::ConnectionRefused.into()));
        };
        ready(Ok((stream, Extension(Arc::new(permit)).layer(service))))
    }
}
