//! The sockets of a node: accepting, connecting, polling and flushing.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::fd::AsRawFd;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use kiln_protocol::node::{ClusterId, Hello, Member, Service};
use kiln_protocol::{ConnectionId, Message, PROTOCOL_VERSION, Timestamp};
use mio::unix::SourceFd;
use mio::{Interest, Token};
use slab::Slab;
use socket2::Socket;

use crate::connection::{Connection, get_limits};
use crate::handshake::get_min_version;
use crate::outbox::Outbox;
use crate::socket::{accept_stream, bind_listeners, connect_stream};
use crate::{ClusterAccess, Tls, read_clock};

/// The largest token of a socket registered through [`Node::registry`](crate::Node::registry).
pub const MAX_SOCKET_TOKEN: usize = usize::MAX / 2;
/// The most sockets that one system call reports.
const SOCKETS_PER_POLL: usize = 4096;
const FIRST_CONNECTION_TOKEN: usize = MAX_SOCKET_TOKEN + 1;
const LISTENER_TOKEN: Token = Token(usize::MAX - 1);
pub(crate) const WAKER_TOKEN: Token = Token(usize::MAX - 2);
/// Covers name resolution, the TCP and TLS handshakes and the `Hello`.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const WARNING_INTERVAL: Duration = Duration::from_secs(1);
/// Further inbound connections are closed at once. A controller of 40,000 calls has under 1,000.
const MAX_CONNECTION_COUNT: usize = 8192;

/// Something that happened on a node.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum Event {
    /// A peer opened a connection. `hello.protocol_version` is the negotiated version.
    Accepted {
        connection: ConnectionId,
        hello: Hello,
    },
    /// A connection from [`Node::connect`](crate::Node::connect) was accepted by its peer.
    Connected {
        connection: ConnectionId,
        service: Service,
        /// The negotiated version.
        protocol_version: u32,
    },
    /// A message arrived.
    Message {
        connection: ConnectionId,
        service: Service,
        payload: Bytes,
    },
    /// A connection, or an attempt to connect, ended other than by [`Node::close`](crate::Node::close).
    Disconnected {
        connection: ConnectionId,
        service: Service,
        reason: String,
    },
    /// [`Node::members`](crate::Node::members) changed. It is also the first event.
    MembersChanged,
    /// A socket registered through [`Node::registry`](crate::Node::registry) is ready (edge-triggered).
    Socket {
        token: Token,
        is_readable: bool,
        is_writable: bool,
        is_closed: bool,
    },
}

type Resolution = (ConnectionId, io::Result<SocketAddr>);

pub(crate) struct Transport {
    pub(crate) poll: mio::Poll,
    pub(crate) waker: Arc<mio::Waker>,
    pub(crate) events: VecDeque<Event>,
    readiness: Option<mio::Events>,
    pub(crate) wait_duration: Duration,
    listeners: Vec<Socket>,
    tls: Option<Tls>,
    hello: Hello,
    cluster_id: Option<Arc<ClusterId>>,
    next_warning_at: Timestamp,
    /// A closed connection stays as `None` until its events are consumed, so that its index is not reused earlier.
    connections: Slab<Option<Connection>>,
    closed_indexes: Vec<usize>,
    generation: u32,
    flush_queue: Vec<usize>,
    read_queue: Vec<usize>,
    handshake_deadlines: VecDeque<(Timestamp, ConnectionId)>,
    resolutions: (mpsc::Sender<Resolution>, mpsc::Receiver<Resolution>),
    read_buffer: Vec<u8>,
}

impl Transport {
    pub(crate) fn new(member: &Member, cluster: &ClusterAccess) -> io::Result<Self> {
        let poll = mio::Poll::new()?;
        Ok(Self {
            waker: Arc::new(mio::Waker::new(poll.registry(), WAKER_TOKEN)?),
            poll,
            events: VecDeque::new(),
            readiness: None,
            wait_duration: Duration::ZERO,
            listeners: Vec::new(),
            tls: cluster.tls.clone(),
            cluster_id: cluster.id.clone().map(Arc::new),
            next_warning_at: Timestamp::ZERO,
            hello: Hello {
                cluster_id: cluster.id.clone(),
                protocol_version: PROTOCOL_VERSION,
                name: member.name.clone(),
                role: member.role,
                zone: member.zone,
                ..Hello::default()
            },
            connections: Slab::new(),
            closed_indexes: Vec::new(),
            generation: 0,
            flush_queue: Vec::new(),
            read_queue: Vec::new(),
            handshake_deadlines: VecDeque::new(),
            resolutions: mpsc::channel(),
            read_buffer: vec![0; 64 << 10],
        })
    }

    /// Starts accepting connections and returns the bound address.
    pub(crate) fn listen(&mut self, address: SocketAddr) -> io::Result<SocketAddr> {
        let (listeners, bound_address) = bind_listeners(address)?;
        for listener in &listeners {
            self.poll.registry().register(
                &mut SourceFd(&listener.as_raw_fd()),
                LISTENER_TOKEN,
                Interest::READABLE,
            )?;
        }
        self.listeners = listeners;
        Ok(bound_address)
    }

    pub(crate) fn connect(&mut self, address: &str, service: Service) -> ConnectionId {
        self.connect_with_min_version(address, service, 0)
    }

    pub(crate) fn connect_with_min_version(
        &mut self,
        address: &str,
        service: Service,
        min_version: u32,
    ) -> ConnectionId {
        let id = self.insert_connection(Some(service));
        self.send(
            id,
            &Hello {
                service: service.into(),
                min_protocol_version: Some(
                    get_min_version(service, self.hello.role()).max(min_version),
                ),
                ..self.hello.clone()
            },
        );
        let result = match address.parse() {
            Ok(address) => self.dial(id, address),
            Err(_) => self.start_resolution(id, address.to_owned()),
        };
        self.close_on_error(id.index(), result);
        id
    }

    /// Resolves a host name on its own thread, because the resolver blocks.
    fn start_resolution(&self, id: ConnectionId, address: String) -> io::Result<()> {
        let (sender, waker) = (self.resolutions.0.clone(), self.waker.clone());
        let resolve = move || {
            let result = address.to_socket_addrs().and_then(|addresses| {
                addresses
                    .min_by_key(SocketAddr::is_ipv6)
                    .ok_or(ErrorKind::NotFound.into())
            });
            if sender.send((id, result)).is_ok() {
                let _ = waker.wake();
            }
        };
        std::thread::Builder::new().spawn(resolve).map(drop)
    }

    fn insert_connection(&mut self, service: Option<Service>) -> ConnectionId {
        self.generation = self.generation.wrapping_add(1);
        let id = ConnectionId::new(self.connections.vacant_key() as u32, self.generation);
        self.connections
            .insert(Some(Connection::new(id, service, self.cluster_id.clone())));
        self.handshake_deadlines
            .push_back((read_clock() + HANDSHAKE_TIMEOUT, id));
        id
    }

    fn dial(&mut self, id: ConnectionId, address: SocketAddr) -> io::Result<()> {
        self.attach_stream(id, connect_stream(address)?)
    }

    fn attach_stream(&mut self, id: ConnectionId, stream: Socket) -> io::Result<()> {
        let Some(connection) = find_connection(&mut self.connections, id) else {
            return Ok(());
        };
        let session = self
            .tls
            .as_ref()
            .map(|tls| tls.create_session(connection.receiver.is_connecting));
        connection.tls = session.transpose().map_err(io::Error::other)?;
        connection.attach_stream(stream, self.poll.registry(), get_token(id.index()))
    }

    pub(crate) fn send(&mut self, id: ConnectionId, message: &impl Message) {
        self.enqueue_message(id, |outbox| {
            outbox.push_with(|buffer| message.encode_raw(buffer))
        });
    }

    pub(crate) fn enqueue_message(&mut self, id: ConnectionId, push: impl FnOnce(&mut Outbox)) {
        let Some(connection) = find_connection(&mut self.connections, id) else {
            return;
        };
        push(&mut connection.outbox);
        let limit = get_limits(connection.receiver.service).1;
        if connection.outbox.queued_bytes() > limit {
            self.close_on_error(
                id.index(),
                Err(io::Error::other(format!(
                    "over {limit} bytes are queued for the peer"
                ))),
            );
        } else if !std::mem::replace(&mut connection.is_flush_scheduled, true) {
            self.flush_queue.push(id.index());
        }
    }

    pub(crate) fn get_connection(&self, id: ConnectionId) -> Option<&Connection> {
        self.connections
            .get(id.index())?
            .as_ref()
            .filter(|connection| connection.receiver.id == id)
    }

    pub(crate) fn get_connection_mut(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        find_connection(&mut self.connections, id)
    }

    pub(crate) fn close(&mut self, id: ConnectionId) {
        if let Some(connection) = find_connection(&mut self.connections, id) {
            // A last message is sent if the socket has room for it.
            let _ = connection.flush();
            self.remove_connection(id.index());
        }
        self.events.retain(|event| match event {
            Event::Connected { connection, .. }
            | Event::Message { connection, .. }
            | Event::Disconnected { connection, .. } => *connection != id,
            _ => true,
        });
    }

    fn remove_connection(&mut self, index: usize) -> Option<Connection> {
        let connection = self.connections.get_mut(index)?.take()?;
        self.closed_indexes.push(index);
        Some(connection)
    }

    fn close_on_error(&mut self, index: usize, result: io::Result<()>) {
        let Err(error) = result else { return };
        let Some(Connection {
            receiver, stream, ..
        }) = self.remove_connection(index)
        else {
            return;
        };
        if error.kind() == ErrorKind::InvalidData && self.is_warning_due() {
            let peer = stream.and_then(|stream| stream.peer_addr().ok()?.as_socket());
            tracing::warn!(?peer, %error, "closing a refused or malformed connection");
        }
        if let Some(service) = receiver.service {
            self.events.push_back(Event::Disconnected {
                connection: receiver.id,
                service,
                reason: error.to_string(),
            });
        }
    }

    /// Limits the rate of warnings that a peer can cause.
    fn is_warning_due(&mut self) -> bool {
        let now = read_clock();
        let is_due = now >= self.next_warning_at;
        if is_due {
            self.next_warning_at = now + WARNING_INTERVAL;
        }
        is_due
    }

    pub(crate) fn flush(&mut self) {
        let mut queue = std::mem::take(&mut self.flush_queue);
        for index in queue.drain(..) {
            if let Some(Some(connection)) = self.connections.get_mut(index) {
                connection.is_flush_scheduled = false;
                let result = connection.flush().and_then(|()| {
                    connection.update_interest(self.poll.registry(), get_token(index))
                });
                self.close_on_error(index, result);
            }
        }
        self.flush_queue = queue;
    }

    pub(crate) fn poll(&mut self, deadline: Timestamp) -> io::Result<()> {
        self.flush();
        let now = read_clock();
        let mut deadline = deadline.min(
            self.handshake_deadlines
                .front()
                .map_or(Timestamp::MAX, |entry| entry.0),
        );
        if self.events.is_empty() && self.read_queue.is_empty() {
            for index in self.closed_indexes.drain(..) {
                self.connections.remove(index);
            }
        } else {
            deadline = now;
        }

        for index in std::mem::take(&mut self.read_queue) {
            let result = self.read_connection(index);
            self.close_on_error(index, result);
        }
        let mut timeout = (deadline != Timestamp::MAX).then(|| deadline - now);
        while self.poll_sockets(timeout)? == SOCKETS_PER_POLL {
            timeout = Some(Duration::ZERO);
        }
        // `now` is from before the sockets were read, so a pause of this process times nothing out.
        self.expire_handshakes(now);
        Ok(())
    }

    /// Waits for up to `timeout`, handles the ready sockets and returns their number.
    fn poll_sockets(&mut self, timeout: Option<Duration>) -> io::Result<usize> {
        let mut readiness = self
            .readiness
            .take()
            .unwrap_or_else(|| mio::Events::with_capacity(SOCKETS_PER_POLL));
        let polled_at = read_clock();
        match self.poll.poll(&mut readiness, timeout) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        self.wait_duration += (read_clock() - polled_at).min(timeout.unwrap_or(Duration::MAX));
        for event in &readiness {
            self.handle_readiness(event);
        }
        Ok(self.readiness.insert(readiness).iter().count())
    }

    fn handle_readiness(&mut self, event: &mio::event::Event) {
        let is_closed = event.is_read_closed() || event.is_error();
        let (is_readable, is_writable) = (event.is_readable() || is_closed, event.is_writable());
        match event.token() {
            LISTENER_TOKEN => {
                (0..self.listeners.len()).for_each(|index| self.accept_connections(index))
            }
            WAKER_TOKEN => {
                while let Ok((id, address)) = self.resolutions.1.try_recv() {
                    if self.get_connection(id).is_some() {
                        let result = address.and_then(|address| self.dial(id, address));
                        self.close_on_error(id.index(), result);
                    }
                }
            }
            token if token.0 <= MAX_SOCKET_TOKEN => self.events.push_back(Event::Socket {
                token,
                is_readable,
                is_writable,
                is_closed,
            }),
            token => {
                let index = token.0 - FIRST_CONNECTION_TOKEN;
                let Some(Some(connection)) = self.connections.get_mut(index) else {
                    return;
                };
                connection.is_read_closed |= is_closed;
                connection.is_writable |= is_writable;
                // A TLS session may have handshake data to send after any read.
                let has_output = connection.tls.is_some() || connection.outbox.queued_bytes() > 0;
                if (has_output || is_writable)
                    && !std::mem::replace(&mut connection.is_flush_scheduled, true)
                {
                    self.flush_queue.push(index);
                }
                if is_readable {
                    let result = self.read_connection(index);
                    self.close_on_error(index, result);
                }
            }
        }
    }

    fn read_connection(&mut self, index: usize) -> io::Result<()> {
        if let Some(Some(connection)) = self.connections.get_mut(index)
            && connection.read(&mut self.read_buffer, &mut self.events)?
            && !self.read_queue.contains(&index)
        {
            self.read_queue.push(index);
        }
        Ok(())
    }

    fn accept_connections(&mut self, listener_index: usize) {
        loop {
            match accept_stream(&self.listeners[listener_index]) {
                Ok(_) if self.connections.len() >= MAX_CONNECTION_COUNT => {
                    if self.is_warning_due() {
                        tracing::warn!(
                            limit = MAX_CONNECTION_COUNT,
                            "refusing a connection over the limit"
                        );
                    }
                }
                Ok(stream) => {
                    let id = self.insert_connection(None);
                    let result = self.attach_stream(id, stream);
                    self.close_on_error(id.index(), result);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => return tracing::warn!(%error, "cannot accept a connection"),
            }
        }
    }

    fn expire_handshakes(&mut self, now: Timestamp) {
        while let Some(&(deadline, id)) = self.handshake_deadlines.front() {
            if self
                .get_connection(id)
                .is_some_and(|connection| !connection.is_established())
            {
                if deadline > now {
                    return;
                }
                self.close_on_error(id.index(), Err(ErrorKind::TimedOut.into()));
            }
            self.handshake_deadlines.pop_front();
        }
    }
}

fn get_token(connection_index: usize) -> Token {
    Token(FIRST_CONNECTION_TOKEN + connection_index)
}

fn find_connection(
    connections: &mut Slab<Option<Connection>>,
    id: ConnectionId,
) -> Option<&mut Connection> {
    connections
        .get_mut(id.index())?
        .as_mut()
        .filter(|connection| connection.receiver.id == id)
}
