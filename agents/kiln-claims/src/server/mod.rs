//! The stand-in claims server: [`ClaimsSystem`] behind HTTP, with a durable ledger.
//!
//! It syncs every request to `ledger.jsonl` before it answers, and keeps all idempotency keys in memory.
//!
//! | Endpoint of the stand-in | Purpose |
//! |---|---|
//! | `GET /healthz` | Readiness; needs no token |
//! | `GET /v1/ledger?offset=0` | `{"entries": [...], "next_offset": N}`; repeat until `entries` is empty |
//! | `POST /v1/ledger/search?offset=0` | The same, for the entries that match either list of `{"call_ids": [...], "caller_numbers": [...]}` |
//! | `PUT /faults/latency` | `{"added_latency_ms": N}` slows every request |
//!
//! A ledger entry has `request` (`operation`, `idempotency_key`, `call_id`, `body`), `caller_number` and
//! `event`: `"started"`, `"replayed"`, `{"rejected": STATUS}` or `{"applied": {"status", "body"}}`. Each
//! `pay_offer` entry applied with status 200 is one payment.

mod ledger;
mod routes;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use axum::serve::ListenerExt;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpSocket};

use crate::system::{Behavior, BehaviorError, ClaimsSystem};
use ledger::Ledger;

/// Every tool worker reconnects at once after a restart.
const LISTEN_BACKLOG: u32 = 8192;

/// The claims server's settings.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The HTTP listener's address.
    pub listen: SocketAddr,
    /// The directory of the ledger file.
    pub data_directory: PathBuf,
    /// The bearer token that clients must present. Required unless `listen` is a loopback address.
    pub token: Option<String>,
    /// Latencies, error rates and the concurrency limit.
    pub behavior: Behavior,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 7800).into(),
            data_directory: "claims-data".into(),
            token: None,
            behavior: Behavior::default(),
        }
    }
}

/// Why the claims server did not start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    /// A setting is out of range.
    #[error("behavior.{0}")]
    Behavior(#[from] BehaviorError),
    /// The listener would be reachable without credentials.
    #[error("token: a bearer token is required because listen = \"{0}\" is not a loopback address")]
    MissingToken(SocketAddr),
    /// The listener or its runtime failed.
    #[error("listen: cannot serve on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// The ledger cannot be read or written.
    #[error("data_directory: cannot use the ledger in {path}: {1}", path = .0.display())]
    Ledger(PathBuf, io::Error),
}

struct SharedState {
    /// Held while appending to the ledger, so that entries are in execution order.
    system: Mutex<ClaimsSystem>,
    ledger: Ledger,
    token: Option<String>,
}

/// A claims server that has recovered its ledger and bound its listener.
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    data_directory: PathBuf,
    state: Arc<SharedState>,
}

impl Server {
    /// Recovers the ledger and binds the listener. Requires a Tokio runtime.
    pub fn bind(settings: Settings) -> Result<Self, ServerError> {
        let Settings {
            listen,
            data_directory,
            token,
            behavior,
        } = settings;
        let token = token.filter(|token| !token.is_empty());
        if token.is_none() && !listen.ip().is_loopback() {
            return Err(ServerError::MissingToken(listen));
        }
        let mut system = ClaimsSystem::new(behavior)?;
        let ledger = Ledger::open(&data_directory, |entry| system.apply_entry(entry))
            .map_err(|error| ServerError::Ledger(data_directory.clone(), error))?;
        let (address, listener) =
            bind_listener(listen).map_err(|error| ServerError::Listen(listen, error))?;
        let state = Arc::new(SharedState {
            system: Mutex::new(system),
            ledger,
            token,
        });
        Ok(Self {
            listener,
            address,
            data_directory,
            state,
        })
    }

    /// The bound address.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Serves requests until the listener or the ledger fails.
    pub async fn serve(self) -> Result<(), ServerError> {
        tracing::info!(address = %self.address, "claims server is listening");
        let listener = self
            .listener
            .tap_io(|stream| drop(stream.set_nodelay(true)));
        let router = routes::build_router(Arc::clone(&self.state));
        tokio::select! {
            result = axum::serve(listener, router) => result.map_err(|error| ServerError::Listen(self.address, error)),
            result = self.state.ledger.run_group_commit() => {
                result.map_err(|error| ServerError::Ledger(self.data_directory, error))
            }
        }
    }
}

/// Runs the claims server on its own runtime. Every response is durable before it is sent, so
/// the process may be terminated at any time.
pub fn run(settings: Settings) -> Result<(), ServerError> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()
        .map_err(|error| ServerError::Listen(settings.listen, error))?
        .block_on(async { Server::bind(settings)?.serve().await })
}

fn bind_listener(address: SocketAddr) -> io::Result<(SocketAddr, TcpListener)> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()?
    } else {
        TcpSocket::new_v6()?
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    let listener = socket.listen(LISTEN_BACKLOG)?;
    Ok((listener.local_addr()?, listener))
}
