//! SIP over UDP, TCP and TLS, and client transactions.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use rsipstack::sip::prelude::*;
use rsipstack::sip::{Header, Method, Request, SipMessage, StatusCode, Transport};
use rsipstack::transaction::endpoint::{EndpointInnerRef, TargetLocator};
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

use super::address::{
    build_verbatim_uri, extract_uri, parse_next_hop, parse_peer_address, record_source,
};
use super::build_header;
use super::dialog::parse_dialog_key;
use super::framing::{MAX_MESSAGE_BYTES, parse_datagram, read_message};
use super::limits::PeerLimits;
use super::next_hop::{ADDRESS_TIMEOUT, DEFAULT_PORT, NextHops, split_address};
use super::overload::{Decision, NO_CAPACITY, OverloadFilter, STATELESS_TAG};
use super::recording::is_recording_invite;
use crate::leg::MediaLink;
use crate::listener::{Activity, start_tcp_listener};
use crate::refusals::RefusalLog;
use crate::signalling::HANDSHAKE_TIMEOUT;
use crate::{Listeners, SipSettings, tls};

/// Holds the responses when a failed gateway's calls are all adopted at once.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
const RECONNECTION_INTERVAL: Duration = Duration::from_millis(500);
/// After this long without a response, a request is also sent on a new connection, because a firewall
/// may have forgotten the first. That one stays open, because the carrier may accept no other.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection fails if its data is unacknowledged for this long, which outlasts a transaction.
const TCP_USER_TIMEOUT: Duration = Duration::from_secs(40);
const SEND_QUEUE_LENGTH: usize = 4096;
/// A connection with no message for this long is closed. A later request opens a new one.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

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

    /// Returns the protocol that a SIP URI asks for.
    pub fn from_uri(uri: &str) -> Self {
        let uri = uri.to_ascii_lowercase();
        if uri.starts_with("sips:") || uri.contains(";transport=tls") {
            Self::Tls
        } else if uri.contains(";transport=tcp") {
            Self::Tcp
        } else {
            Self::Udp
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
    pub limits: PeerLimits,
    link: MediaLink,
    settings: Arc<SipSettings>,
    refusals: RefusalLog,
    endpoint: EndpointInnerRef,
    next_hops: NextHops,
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
        max_connections: usize,
        link: MediaLink,
    ) -> anyhow::Result<(Arc<Self>, TransactionReceiver)> {
        let socket = UdpSocket::bind(address)
            .await
            .with_context(|| format!("cannot listen on UDP {address}"))?;
        socket2::SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        let address = socket.local_addr()?;
        let layer = TransportLayer::new(CancellationToken::new());
        // The cancelled token stops the library's own receive loop, which `serve_datagrams` replaces.
        let token = CancellationToken::new();
        token.cancel();
        let udp = UdpConnection::from_socket(Arc::new(socket), None, Some(token)).await?;
        layer.add_transport(udp.clone().into());
        let next_hops = NextHops::new(address.ip());
        let endpoint = EndpointBuilder::new()
            .with_user_agent("Kiln")
            .with_target_locator(Box::new(next_hops.clone()))
            .with_transport_layer(layer)
            .build();
        let transactions = endpoint.incoming_transactions()?;

        let tls = settings.tls.as_ref().zip(listeners.sip_tls);
        let transport = Arc::new(Self {
            public_ip: settings.public_ip.unwrap_or(address.ip()),
            limits: PeerLimits::default(),
            link,
            settings: settings.clone(),
            refusals: RefusalLog::default(),
            endpoint: endpoint.inner.clone(),
            next_hops,
            port: address.port(),
            tls_port: tls.map_or(0, |(_, address)| address.port()),
            tls_connector: tls
                .map(|(tls, _)| tls::load_connector(tls, &settings.carrier_ca_file))
                .transpose()
                .context("gateway.sip.tls")?,
            outbound_connections: Mutex::default(),
        });
        transport.start_listener(address, None, max_connections)?;
        if let Some((tls, address)) = tls {
            transport.start_listener(
                address,
                Some(tls::load_acceptor(tls).context("gateway.sip.tls")?),
                max_connections,
            )?;
        }
        tokio::spawn(async move { endpoint.serve().await });
        tokio::spawn(transport.clone().serve_datagrams(udp));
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

    /// Returns the next response of a client `transaction`. If it has had none and its address or its
    /// connection is silent, or if that connection closes, the request is retransmitted to the name's next
    /// address or on a new connection. The latter sets `is_retransmitted`.
    pub async fn receive_response(
        self: &Arc<Self>,
        transaction: &mut Transaction,
        is_retransmitted: &mut bool,
    ) -> Option<SipMessage> {
        let protocol = Protocol::from_connection(transaction.connection.as_ref());
        if protocol == Protocol::Udp {
            return self.receive_datagram_response(transaction).await;
        }
        let request = transaction.original.clone();
        let mut silence = match transaction.last_response {
            None => RESPONSE_TIMEOUT,
            Some(_) => Duration::MAX,
        };
        let mut interval = Duration::ZERO;
        // The transaction's own timer ends this loop.
        loop {
            let previous = transaction.connection.clone()?;
            let reconnect = async {
                _ = timeout(silence, previous.cancel_token()?.cancelled_owned()).await;
                tokio::time::sleep(interval).await;
                let connection = timeout(HANDSHAKE_TIMEOUT, self.connect(protocol, &request)).await;
                connection.ok()?.ok()
            };
            // The carrier may also respond on a connection of its own (RFC 3261, section 18.2.2).
            let connection = tokio::select! {
                biased;
                message = transaction.receive() => return message,
                connection = reconnect => connection,
            };
            (silence, interval) = (Duration::ZERO, RECONNECTION_INTERVAL);
            if let Some(connection) = connection {
                // A failed send closes the connection.
                let _ = connection.send(request.clone().into(), None).await;
                (transaction.connection, *is_retransmitted) = (Some(connection), true);
                silence = RESPONSE_TIMEOUT;
            }
        }
    }

    async fn receive_datagram_response(&self, transaction: &mut Transaction) -> Option<SipMessage> {
        while transaction.last_response.is_none() {
            if let Ok(message) = timeout(ADDRESS_TIMEOUT, transaction.receive()).await {
                return message;
            }
            let destination = transaction.destination.as_ref();
            if let Some(address) = destination.and_then(|address| address.get_socketaddr().ok()) {
                self.next_hops.record_failure(address);
                let hop = self
                    .next_hops
                    .locate(&transaction.original.destination())
                    .await;
                if let Ok(hop) = hop
                    && hop.get_socketaddr().is_ok_and(|next| next != address)
                    && let Some(connection) = &transaction.connection
                {
                    // A failed send is a lost datagram, which the transaction retransmits.
                    _ = (connection.send(transaction.original.clone().into(), Some(&hop))).await;
                    transaction.destination = Some(hop);
                }
            }
        }
        transaction.receive().await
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
        max_connections: usize,
    ) -> anyhow::Result<()> {
        let (transport, settings) = (self.clone(), self.settings.clone());
        let is_allowed = move |ip| settings.is_allowed(ip);
        start_tcp_listener(
            address,
            max_connections,
            is_allowed,
            move |stream, peer, activity| {
                let (transport, acceptor) = (transport.clone(), acceptor.clone());
                async move {
                    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(TCP_USER_TIMEOUT))?;
                    let (stream, protocol): (Box<dyn ByteStream>, _) = match acceptor {
                        Some(acceptor) => (
                            Box::new(timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??),
                            Protocol::Tls,
                        ),
                        None => (Box::new(stream), Protocol::Tcp),
                    };
                    let (connection, outgoing) = create_connection(protocol, peer).await?;
                    transport
                        .serve_stream(stream, connection, outgoing, activity)
                        .await
                }
            },
        )
    }

    /// Returns a connection to the next hop of `request`.
    async fn connect(
        self: &Arc<Self>,
        protocol: Protocol,
        request: &Request,
    ) -> anyhow::Result<SipConnection> {
        let default_port = DEFAULT_PORT + u16::from(protocol == Protocol::Tls);
        let (host, port) = split_address(&parse_next_hop(&request.destination())?, default_port);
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
        let stream = self.connect_host(&host, port).await?;
        let (connection, outgoing) = create_connection(protocol, stream.peer_addr()?).await?;
        let stream: Box<dyn ByteStream> = match protocol {
            Protocol::Tls => {
                self.start_tls(stream, self.list_server_names(host, request))
                    .await?
            }
            _ => Box::new(stream),
        };
        tokio::spawn(self.clone().serve_stream(
            stream,
            connection.clone(),
            outgoing,
            Activity::default(),
        ));
        Ok(slot.insert(connection).clone())
    }

    /// Tries the addresses of `host` in turn. The last has the rest of the caller's timeout.
    async fn connect_host(&self, host: &str, port: u16) -> anyhow::Result<TcpStream> {
        let mut addresses = self.next_hops.list_addresses(host, port).await?;
        let last_address = addresses.pop().context("the name has no address")?;
        for address in addresses {
            match timeout(ADDRESS_TIMEOUT, connect_tcp(address)).await {
                Ok(Ok(stream)) => return Ok(stream),
                _ => self.next_hops.record_failure(address),
            }
        }
        Ok(connect_tcp(last_address).await?)
    }

    /// Returns the names that the certificate of `host` may have. A carrier that routes by IP address
    /// has a certificate for the domain in its other headers, which reached us over TLS.
    fn list_server_names(&self, host: String, request: &Request) -> Vec<String> {
        let mut names = Vec::from_iter(self.settings.carrier_tls_name.clone());
        if host.parse::<IpAddr>().is_ok() {
            let remote_party = extract_uri(request, "To").map(|uri| build_verbatim_uri(&uri));
            for uri in remote_party.iter().chain([&request.uri]) {
                if let Ok(rsipstack::sip::Host::Domain(name)) =
                    parse_next_hop(uri).map(|hop| hop.addr.host)
                {
                    names.push(name.to_string());
                }
            }
        }
        names.push(host);
        names.dedup();
        names
    }

    /// Verifies the carrier's certificate for the first of `names` that it is valid for.
    async fn start_tls(
        &self,
        mut stream: TcpStream,
        names: Vec<String>,
    ) -> anyhow::Result<Box<dyn ByteStream>> {
        let connector = self
            .tls_connector
            .as_ref()
            .context("gateway.sip.tls is not set")?;
        let (peer, mut errors) = (stream.peer_addr()?, Vec::new());
        for name in &names {
            match connector.connect(name.clone().try_into()?, stream).await {
                Ok(stream) => return Ok(Box::new(stream)),
                Err(error) => errors.push(error.to_string()),
            }
            if errors.len() == names.len() {
                break;
            }
            stream = connect_tcp(peer).await?;
        }
        bail!(
            "TLS to {peer} failed; check gateway.sip.carrier_ca_file and carrier_tls_name: {}",
            errors.join("; ")
        )
    }

    async fn serve_datagrams(self: Arc<Self>, udp: UdpConnection) {
        let (connection, mut buffer) = (udp.clone().into(), vec![0; MAX_MESSAGE_BYTES as usize]);
        let mut filter = OverloadFilter::default();
        loop {
            let Ok((length, peer)) = filter.wait_for_datagram(udp.recv_raw(&mut buffer)).await
            else {
                continue;
            };
            let result = match &buffer[..length] {
                _ if !peer
                    .get_socketaddr()
                    .is_ok_and(|address| self.settings.is_allowed(address.ip())) =>
                {
                    self.refusals.record_refusal(
                        &peer,
                        "the address is not in gateway.sip.allowed_networks",
                    );
                    continue;
                }
                b"\r\n\r\n" => udp.send_raw(b"\r\n", &peer).await.map_err(Into::into),
                datagram if datagram.trim_ascii().is_empty() => continue,
                datagram => {
                    async {
                        match filter.filter_datagram(datagram, peer.get_socketaddr()?, |number| {
                            self.link.try_refuse_sip_call(number)
                        }) {
                            Decision::Parse => {
                                self.handle_message(parse_datagram(datagram)?, &connection, &peer)
                                    .await
                            }
                            Decision::Discard => Ok(()),
                            Decision::Refuse(response) => {
                                Ok(udp.send_raw(response.as_bytes(), &peer).await?)
                            }
                        }
                    }
                    .await
                }
            };
            if let Err(error) = result {
                tracing::debug!(%peer, %error, "cannot handle a SIP datagram");
                self.refusals.record_refusal(&peer, "malformed SIP message");
            }
        }
    }

    /// Passes `message` to the transaction layer, or refuses a request over a limit without keeping state.
    async fn handle_message(
        &self,
        mut message: SipMessage,
        connection: &SipConnection,
        source: &SipAddr,
    ) -> anyhow::Result<()> {
        if let SipMessage::Request(request) = &mut message {
            record_source(
                request,
                source.get_socketaddr()?,
                source.r#type.unwrap_or_default(),
            )?;
            let peer = parse_peer_address(request).context("Via is malformed")?;
            let key = TransactionKey::from_request(request, TransactionRole::Server)?;
            let is_new = request.method != Method::Ack
                && !self.endpoint.transactions.contains_key(&key)
                && !self.endpoint.finished_transactions.contains_key(&key);
            let starts_call = request.method == Method::Invite
                && parse_dialog_key(request).is_some_and(|(_, local_tag, _)| local_tag.is_empty());
            if is_new
                && starts_call
                && !is_recording_invite(request)
                && self.link.try_refuse_sip_call(
                    super::address::parse_caller_number(request).unwrap_or_default(),
                )
            {
                return self.refuse_request(request, connection, NO_CAPACITY).await;
            }
            if is_new
                && let Err(reason) = self.limits.admit_request(Instant::now(), peer, starts_call)
            {
                self.refusals.record_refusal(peer, reason);
                return self.refuse_request(request, connection, reason).await;
            }
        }
        self.endpoint
            .on_received_message(message, connection.clone(), source)
            .await?;
        // The dispatcher runs before the next message, which bounds its queue.
        tokio::task::yield_now().await;
        Ok(())
    }

    /// Answers 503 without a transaction. The carrier repeats its request if the response is lost.
    async fn refuse_request(
        &self,
        request: &Request,
        connection: &SipConnection,
        reason: &str,
    ) -> anyhow::Result<()> {
        let mut response =
            self.endpoint
                .make_response(request, StatusCode::ServiceUnavailable, None);
        response
            .headers
            .push(build_header("Warning", format!("399 kiln \"{reason}\"")));
        let to_header = response.to_header_mut()?;
        if to_header.tag()?.is_none() {
            to_header.mut_tag(STATELESS_TAG.into())?;
        }
        Ok(connection.send(response.into(), None).await?)
    }

    /// Moves messages between `stream` and the transaction layer until either direction fails.
    async fn serve_stream(
        self: Arc<Self>,
        stream: Box<dyn ByteStream>,
        connection: SipConnection,
        mut outgoing: mpsc::Receiver<TransportEvent>,
        activity: Activity,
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
                        activity.record_request();
                        self.handle_message(message, &connection, peer).await?;
                    }
                    None => keep_alive.notify_one(),
                }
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

async fn connect_tcp(address: SocketAddr) -> std::io::Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(TCP_USER_TIMEOUT))?;
    Ok(stream)
}
