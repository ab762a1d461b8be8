//! SIP over UDP, TCP and TLS, and client transactions.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use rsipstack::sip::{Header, Request, SipMessage, Transport};
use rsipstack::transaction::endpoint::EndpointInnerRef;
use rsipstack::transaction::key::{TransactionKey, TransactionRole};
use rsipstack::transaction::{EndpointBuilder, Transaction, TransactionReceiver};
use rsipstack::transport::channel::ChannelConnection;
use rsipstack::transport::udp::UdpConnection;
use rsipstack::transport::{SipAddr, SipConnection, TransportEvent, TransportLayer};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::sync::CancellationToken;

use super::address::{NextHopLocator, parse_next_hop};
use super::build_header;
use super::framing::read_message;
use crate::signalling::{HANDSHAKE_TIMEOUT, start_tcp_listener};
use crate::{Listeners, SipSettings, tls};

/// Holds the responses when a failed gateway's calls are all adopted at once.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
const SEND_QUEUE_LENGTH: usize = 4096;
/// A connection with no message for this long is closed. A later request opens a new one.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize, Serialize)]
pub(super) enum Protocol {
    Udp,
    Tcp,
    Tls,
}

impl Protocol {
    pub fn from_connection(connection: Option<&SipConnection>) -> Self {
        match connection.and_then(|connection| connection.get_addr().r#type) {
            Some(Transport::Tcp) => Self::Tcp,
            Some(Transport::Tls) => Self::Tls,
            _ => Self::Udp,
        }
    }

    fn to_transport(self) -> Transport {
        match self {
            Self::Udp => Transport::Udp,
            Self::Tcp => Transport::Tcp,
            Self::Tls => Transport::Tls,
        }
    }
}

trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

/// The lock is held while connecting, so that concurrent requests share one connection.
type ConnectionSlot = Arc<tokio::sync::Mutex<Option<SipConnection>>>;

pub(super) struct SipTransport {
    pub public_ip: IpAddr,
    endpoint: EndpointInnerRef,
    port: u16,
    tls_port: u16,
    tls_connector: Option<TlsConnector>,
    outbound_connections: Mutex<FxHashMap<(Protocol, String, u16), ConnectionSlot>>,
}

impl SipTransport {
    /// Binds the listeners, and returns the stream of requests from allowed addresses.
    pub async fn start(
        address: SocketAddr,
        listeners: &Listeners,
        settings: &Arc<SipSettings>,
    ) -> anyhow::Result<(Arc<Self>, TransactionReceiver)> {
        let socket = UdpSocket::bind(address)
            .await
            .with_context(|| format!("cannot listen on UDP {address}"))?;
        socket2::SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        let address = socket.local_addr()?;
        let layer = TransportLayer::new(CancellationToken::new());
        layer.add_transport(
            UdpConnection::from_socket(Arc::new(socket), None, None)
                .await?
                .into(),
        );
        let udp_settings = settings.clone();
        layer.set_whitelist(move |ip| std::future::ready(udp_settings.is_allowed(ip)));
        let endpoint = EndpointBuilder::new()
            .with_user_agent("Kiln")
            .with_target_locator(Box::new(NextHopLocator))
            .with_transport_layer(layer)
            .build();
        let transactions = endpoint.incoming_transactions()?;

        let tls = settings.tls.as_ref().zip(listeners.sip_tls);
        let transport = Arc::new(Self {
            public_ip: settings.public_ip.unwrap_or(address.ip()),
            endpoint: endpoint.inner.clone(),
            port: address.port(),
            tls_port: tls.map_or(0, |(_, address)| address.port()),
            tls_connector: tls
                .map(|(tls, _)| tls::load_connector(tls, &settings.carrier_ca_file))
                .transpose()
                .context("gateway.sip.tls")?,
            outbound_connections: Mutex::default(),
        });
        transport.start_listener(address, None, settings.clone())?;
        if let Some((tls, address)) = tls {
            transport.start_listener(
                address,
                Some(tls::load_acceptor(tls).context("gateway.sip.tls")?),
                settings.clone(),
            )?;
        }
        tokio::spawn(async move { endpoint.serve().await });
        Ok((transport, transactions))
    }

    pub fn build_contact(&self, protocol: Protocol) -> Header {
        let parameter = match protocol {
            Protocol::Udp => "",
            Protocol::Tcp => ";transport=tcp",
            Protocol::Tls => ";transport=tls",
        };
        build_header(
            "Contact",
            format!(
                "<sip:kiln@{}{parameter}>",
                self.get_public_address(protocol)
            ),
        )
    }

    /// Sends `request`, on the dialog's `connection` if that is still open.
    pub async fn send_request(
        self: &Arc<Self>,
        mut request: Request,
        protocol: Protocol,
        connection: Option<SipConnection>,
    ) -> anyhow::Result<Transaction> {
        let connection = match (protocol, connection.filter(is_open)) {
            (Protocol::Udp, _) => None,
            (_, Some(connection)) => Some(connection),
            (_, None) => Some(timeout(HANDSHAKE_TIMEOUT, self.connect(protocol, &request)).await??),
        };
        let sent_by = SipAddr {
            r#type: Some(protocol.to_transport()),
            addr: self.get_public_address(protocol).into(),
        };
        request.headers.push_front(Header::Via(
            self.endpoint.get_via(Some(sent_by), None)?.into(),
        ));
        let key = TransactionKey::from_request(&request, TransactionRole::Client)?;
        let mut transaction =
            Transaction::new_client(key, request, self.endpoint.clone(), connection);
        transaction.send().await?;
        Ok(transaction)
    }

    fn get_public_address(&self, protocol: Protocol) -> SocketAddr {
        SocketAddr::new(
            self.public_ip,
            if protocol == Protocol::Tls {
                self.tls_port
            } else {
                self.port
            },
        )
    }

    fn start_listener(
        self: &Arc<Self>,
        address: SocketAddr,
        acceptor: Option<TlsAcceptor>,
        settings: Arc<SipSettings>,
    ) -> anyhow::Result<()> {
        let transport = self.clone();
        start_tcp_listener(address, move |stream, peer| {
            let (transport, acceptor, is_allowed) = (
                transport.clone(),
                acceptor.clone(),
                settings.is_allowed(peer.ip()),
            );
            async move {
                ensure!(
                    is_allowed,
                    "the address is not in gateway.sip.allowed_networks"
                );
                let (stream, protocol): (Box<dyn ByteStream>, _) = match acceptor {
                    Some(acceptor) => (
                        Box::new(timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??),
                        Protocol::Tls,
                    ),
                    None => (Box::new(stream), Protocol::Tcp),
                };
                let (connection, outgoing) = create_connection(protocol, peer).await?;
                transport.serve_stream(stream, connection, outgoing).await
            }
        })
    }

    /// Returns a connection to the next hop of `request`.
    async fn connect(
        self: &Arc<Self>,
        protocol: Protocol,
        request: &Request,
    ) -> anyhow::Result<SipConnection> {
        let target = parse_next_hop(&request.destination())?.addr;
        let host = target.host.to_string().trim_matches(['[', ']']).to_owned();
        let port = target.port.map_or(
            if protocol == Protocol::Tls {
                5061
            } else {
                5060
            },
            u16::from,
        );
        let slot = {
            let mut slots = self
                .outbound_connections
                .lock()
                .unwrap_or_else(PoisonError::into_inner);
            slots.retain(|_, slot| {
                Arc::strong_count(slot) > 1
                    || slot
                        .try_lock()
                        .is_ok_and(|slot| slot.as_ref().is_some_and(is_open))
            });
            slots
                .entry((protocol, host.clone(), port))
                .or_default()
                .clone()
        };
        let mut slot = slot.lock().await;
        if let Some(connection) = slot.clone().filter(is_open) {
            return Ok(connection);
        }
        let stream = TcpStream::connect((host.as_str(), port)).await?;
        stream.set_nodelay(true)?;
        let (connection, outgoing) = create_connection(protocol, stream.peer_addr()?).await?;
        let stream: Box<dyn ByteStream> = match (protocol, &self.tls_connector) {
            (Protocol::Tls, Some(connector)) => {
                Box::new(connector.connect(host.try_into()?, stream).await?)
            }
            (Protocol::Tls, None) => bail!("gateway.sip.tls is not set"),
            _ => Box::new(stream),
        };
        tokio::spawn(
            self.clone()
                .serve_stream(stream, connection.clone(), outgoing),
        );
        Ok(slot.insert(connection).clone())
    }

    /// Moves messages between `stream` and the transaction layer until either direction fails.
    async fn serve_stream(
        self: Arc<Self>,
        stream: Box<dyn ByteStream>,
        connection: SipConnection,
        mut outgoing: mpsc::Receiver<TransportEvent>,
    ) -> anyhow::Result<()> {
        let _close_guard = connection.cancel_token().map(CancellationToken::drop_guard);
        let (reader, mut writer) = tokio::io::split(stream);
        let keep_alive = tokio::sync::Notify::new();
        let read = async {
            let peer = connection.get_addr();
            let mut reader = BufReader::new(reader);
            loop {
                match timeout(IDLE_TIMEOUT, read_message(&mut reader)).await?? {
                    Some(message) => {
                        let message = SipConnection::update_msg_received(
                            message,
                            peer.get_socketaddr()?,
                            peer.r#type.unwrap_or_default(),
                        )?;
                        self.endpoint
                            .on_received_message(message, connection.clone(), peer)
                            .await?;
                    }
                    None => keep_alive.notify_one(),
                }
                // The dispatcher runs before the next message, which bounds its queue.
                tokio::task::yield_now().await;
            }
        };
        let write = async {
            loop {
                let bytes = tokio::select! {
                    Some(TransportEvent::Incoming(message, ..)) = outgoing.recv() => SipMessage::to_bytes(&message),
                    () = keep_alive.notified() => b"\r\n".to_vec(),
                };
                timeout(HANDSHAKE_TIMEOUT, async {
                    writer.write_all(&bytes).await.and(writer.flush().await)
                })
                .await??;
            }
        };
        tokio::select! {
            result = read => result,
            result = write => result,
        }
    }
}

/// Creates the transaction layer's view of a stream, and the queue of messages to write to it.
async fn create_connection(
    protocol: Protocol,
    peer: SocketAddr,
) -> anyhow::Result<(SipConnection, mpsc::Receiver<TransportEvent>)> {
    let (sender, outgoing) = mpsc::channel(SEND_QUEUE_LENGTH);
    // Received messages go directly to the endpoint, so the incoming channel is unused.
    let (_, incoming) = mpsc::unbounded_channel();
    let address = SipAddr {
        r#type: Some(protocol.to_transport()),
        addr: peer.into(),
    };
    let connection = ChannelConnection::create_connection_bounded(
        incoming,
        sender,
        address,
        Some(CancellationToken::new()),
    )
    .await?;
    Ok((connection.into(), outgoing))
}

fn is_open(connection: &SipConnection) -> bool {
    connection
        .cancel_token()
        .is_some_and(|token| !token.is_cancelled())
}
