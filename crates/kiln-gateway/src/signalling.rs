//! The Tokio thread that serves HTTP and SIP.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use kiln_client::CallCredentials;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use crate::leg::MediaLink;
use crate::sip::{SessionState, SipServer};
use crate::{Listeners, Settings, twilio};

/// The limit on open signalling connections for each listener. Media streams do not count.
const MAX_CONNECTION_COUNT: usize = 4096;
/// The time allowed for each of a connect, a TLS handshake, a request and a stream's `start`.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The limit on a caller's number, in bytes.
pub(crate) const MAX_CALLER_NUMBER_LENGTH: usize = 128;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The time that tasks get at exit to send their last responses and BYE requests.
const SHUTDOWN_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct Signalling {
    pub link: MediaLink,
    runtime: Runtime,
    sip_server: Option<Arc<SipServer>>,
}

impl Signalling {
    /// Binds the listeners and starts the thread.
    pub fn start(
        settings: &Settings,
        listeners: &Listeners,
        gateway_name: &str,
        link: MediaLink,
    ) -> anyhow::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("signalling")
            .enable_all()
            .build()?;
        let sip_server = runtime.block_on(async {
            if let Some(address) = listeners.twilio {
                twilio::start_server(address, &settings.twilio, gateway_name, link.clone())?;
            }
            match listeners.sip {
                Some(address) => SipServer::start(address, listeners, &settings.sip, link.clone())
                    .await
                    .map(Some),
                None => Ok(None),
            }
        })?;
        Ok(Self {
            link,
            runtime,
            sip_server,
        })
    }

    pub fn adopt_sip_call(
        &self,
        credentials: CallCredentials,
        state: SessionState,
        handover_attempt: Option<u32>,
    ) {
        if let Some(server) = &self.sip_server {
            self.runtime.spawn(
                server
                    .clone()
                    .adopt_call(credentials, state, handover_attempt),
            );
        }
    }

    pub fn shut_down(self) {
        std::thread::sleep(SHUTDOWN_DELAY);
        self.runtime.shutdown_timeout(SHUTDOWN_DELAY);
    }
}

/// Binds `address` and runs `serve` in a task for each connection, up to the connection limit.
pub(crate) fn start_tcp_listener<F>(
    address: SocketAddr,
    serve: impl Fn(TcpStream, SocketAddr) -> F + Send + 'static,
) -> anyhow::Result<()>
where
    F: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let listener =
        bind_listener(address).with_context(|| format!("cannot listen on TCP {address}"))?;
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    tokio::spawn(async move {
        loop {
            let (stream, peer) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%address, %error, "cannot accept a carrier connection");
                    tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                    continue;
                }
            };
            if let (Ok(permit), Ok(())) = (
                permits.clone().try_acquire_owned(),
                stream.set_nodelay(true),
            ) {
                let connection = serve(stream, peer);
                tokio::spawn(async move {
                    if let Err(error) = connection.await {
                        tracing::debug!(%peer, %error, "carrier connection failed");
                    }
                    drop(permit);
                });
            }
        }
    });
    Ok(())
}

fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(MAX_CONNECTION_COUNT as u32)
}
