//! One non-blocking connection, with or without TLS.

use std::collections::VecDeque;
use std::io::{self, BufRead, ErrorKind, Read};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use bytes::Bytes;
use kiln_protocol::ingest::PacketCounts;
use kiln_protocol::node::{ClusterId, Hello, HelloReply, Service, hello_reply};
use kiln_protocol::{ConnectionId, Message};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use socket2::Socket;

use crate::Event;
use crate::handshake::negotiate_version;
use crate::inbox::Inbox;
use crate::outbox::Outbox;
use crate::socket::read_packet_totals;
use crate::tls::has_worker_certificate;

const MAX_HELLO_BYTES: usize = 1024;
/// A connection yields to the others after reading this much.
const READ_BUDGET_BYTES: usize = 4 << 20;
/// A supervisor accepts only a host of workers from such a certificate.
const WORKER_SERVICES: [Service; 4] = [
    Service::Worker,
    Service::Directory,
    Service::Status,
    Service::Hosts,
];

/// Returns the limits on one message and on the queued messages of a connection, in bytes.
pub(crate) fn get_limits(service: Option<Service>) -> (usize, usize) {
    match service {
        Some(Service::Log) => (64 << 20, 512 << 20),
        Some(Service::Ingest) => (16 << 20, 128 << 20),
        Some(_) => (16 << 20, 32 << 20),
        None => (MAX_HELLO_BYTES, 0),
    }
}

pub(crate) struct Connection {
    /// Absent while the peer's name is being resolved.
    pub(crate) stream: Option<Socket>,
    pub(crate) tls: Option<Box<rustls::Connection>>,
    pub(crate) outbox: Outbox,
    pub(crate) receiver: Receiver,
    pub(crate) is_writable: bool,
    has_write_interest: bool,
    pub(crate) is_flush_scheduled: bool,
    /// The peer has closed, so a short read does not mean that the socket has nothing more to report.
    pub(crate) is_read_closed: bool,
    /// The sum of what `take_packet_counts` has returned, modulo 2³².
    packet_totals: PacketCounts,
}

/// Turns a connection's plaintext into events.
pub(crate) struct Receiver {
    pub(crate) id: ConnectionId,
    /// Absent until an accepted connection's `Hello` arrives.
    pub(crate) service: Option<Service>,
    /// This side opened the connection, and the `HelloReply` has not arrived yet.
    pub(crate) is_connecting: bool,
    cluster_id: Option<Arc<ClusterId>>,
    pub(crate) has_worker_certificate: bool,
    unsent_reply: Option<HelloReply>,
    inbox: Inbox,
}

impl Receiver {
    fn handle_input(&mut self, mut input: &[u8], events: &mut VecDeque<Event>) -> io::Result<()> {
        while let Some(payload) = self.inbox.take_message(&mut input)? {
            events.push_back(match self.service {
                None => self.handle_hello(payload)?,
                Some(service) if self.is_connecting => self.handle_hello_reply(service, payload)?,
                Some(service) => Event::Message {
                    connection: self.id,
                    service,
                    payload,
                },
            });
        }
        Ok(())
    }

    fn handle_hello(&mut self, payload: Bytes) -> io::Result<Event> {
        let hello = Hello::decode(payload).map_err(to_invalid_data)?;
        let service = Service::try_from(hello.service).map_err(to_invalid_data)?;
        let version = if self.has_worker_certificate && !WORKER_SERVICES.contains(&service) {
            Err(format!(
                "{:?} has a worker's certificate, which cannot use {}; give it the other `node.pem` and `node.key`",
                hello.name,
                service.as_str_name()
            ))
        } else {
            negotiate_version(&hello, self.cluster_id.as_deref())
        };
        self.unsent_reply = hello.min_protocol_version.map(|_| HelloReply {
            result: Some(version.clone().map_or_else(
                hello_reply::Result::Refusal,
                hello_reply::Result::ProtocolVersion,
            )),
        });
        let protocol_version = version.map_err(to_invalid_data)?;
        self.service = Some(service);
        self.inbox.max_message_bytes = get_limits(self.service).0;
        Ok(Event::Accepted {
            connection: self.id,
            hello: Hello {
                protocol_version,
                ..hello
            },
        })
    }

    fn handle_hello_reply(&mut self, service: Service, payload: Bytes) -> io::Result<Event> {
        match HelloReply::decode(payload).map_err(to_invalid_data)?.result {
            Some(hello_reply::Result::ProtocolVersion(protocol_version)) => {
                self.is_connecting = false;
                Ok(Event::Connected {
                    connection: self.id,
                    service,
                    protocol_version,
                })
            }
            Some(hello_reply::Result::Refusal(reason)) => Err(to_invalid_data(reason)),
            None => Err(to_invalid_data("the first message is not a HelloReply")),
        }
    }
}

fn to_invalid_data(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause)
}

impl Connection {
    /// Creates a connection. `service` is present if this side opens it.
    pub(crate) fn new(
        id: ConnectionId,
        service: Option<Service>,
        cluster_id: Option<Arc<ClusterId>>,
    ) -> Self {
        Self {
            stream: None,
            tls: None,
            outbox: Outbox::default(),
            receiver: Receiver {
                id,
                service,
                is_connecting: service.is_some(),
                cluster_id,
                has_worker_certificate: false,
                unsent_reply: None,
                inbox: Inbox::new(get_limits(service).0),
            },
            is_writable: false,
            has_write_interest: false,
            is_flush_scheduled: false,
            is_read_closed: false,
            packet_totals: PacketCounts::default(),
        }
    }

    pub(crate) fn is_established(&self) -> bool {
        !self.receiver.is_connecting && self.receiver.service.is_some()
    }

    pub(crate) fn take_packet_counts(&mut self) -> Option<PacketCounts> {
        let totals = read_packet_totals(self.stream.as_ref()?)?;
        let take_increase = |previous: &mut u32, total: u32| {
            let increase = (total.wrapping_sub(*previous) as i32).max(0) as u32;
            *previous = previous.wrapping_add(increase);
            increase
        };
        Some(PacketCounts {
            sent_count: take_increase(&mut self.packet_totals.sent_count, totals.sent_count),
            lost_count: take_increase(&mut self.packet_totals.lost_count, totals.lost_count),
        })
    }

    pub(crate) fn attach_stream(
        &mut self,
        stream: Socket,
        registry: &Registry,
        token: Token,
    ) -> io::Result<()> {
        registry.register(
            &mut SourceFd(&stream.as_raw_fd()),
            token,
            Interest::READABLE | Interest::WRITABLE,
        )?;
        (self.stream, self.has_write_interest) = (Some(stream), true);
        Ok(())
    }

    /// Polls for writability only while the socket is full, because a Unix socket reports it after
    /// each of the peer's reads.
    pub(crate) fn update_interest(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let Some(stream) = self
            .stream
            .as_ref()
            .filter(|_| self.has_write_interest == self.is_writable)
        else {
            return Ok(());
        };
        self.has_write_interest = !self.is_writable;
        let interest = if self.is_writable {
            Interest::READABLE
        } else {
            Interest::READABLE | Interest::WRITABLE
        };
        registry.reregister(&mut SourceFd(&stream.as_raw_fd()), token, interest)
    }

    /// Reads what has arrived. Returns true if the read budget ended before the data did.
    pub(crate) fn read(
        &mut self,
        buffer: &mut [u8],
        events: &mut VecDeque<Event>,
    ) -> io::Result<bool> {
        let result = self.read_messages(buffer, events);
        if let Some(reply) = self.receiver.unsent_reply.take() {
            self.outbox.push_with(|buffer| reply.encode_raw(buffer));
            // A refusal is written before the error in `result` closes the connection.
            let flush_result = self.flush();
            return result.and_then(|has_more| flush_result.map(|()| has_more));
        }
        result
    }

    fn read_messages(
        &mut self,
        buffer: &mut [u8],
        events: &mut VecDeque<Event>,
    ) -> io::Result<bool> {
        let Some(stream) = &mut self.stream else {
            return Ok(false);
        };
        let mut total_length = 0;
        while total_length < READ_BUDGET_BYTES {
            let body = self
                .receiver
                .inbox
                .get_partial_body(buffer.len())
                .filter(|_| self.tls.is_none());
            let is_direct = body.is_some();
            let (capacity, result) = match body {
                Some(body) => (
                    body.capacity() - body.len(),
                    rustix::io::read(&*stream, rustix::buffer::spare_capacity(body))
                        .map_err(io::Error::from),
                ),
                None => (buffer.len(), stream.read(buffer)),
            };
            let length = match result {
                Ok(0) => {
                    return Err(io::Error::new(
                        ErrorKind::UnexpectedEof,
                        "closed by the peer",
                    ));
                }
                Ok(length) => length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error),
            };
            let input = if is_direct { &[] } else { &buffer[..length] };
            match &mut self.tls {
                Some(session) => decrypt_input(session, input, &mut self.receiver, events)?,
                None => self.receiver.handle_input(input, events)?,
            }
            // epoll reports every later arrival, so a short read saves the call that would block.
            if length < capacity && !self.is_read_closed {
                return Ok(false);
            }
            total_length += length;
        }
        Ok(true)
    }

    /// Writes until the outbox is empty or the socket is full.
    pub(crate) fn flush(&mut self) -> io::Result<()> {
        let Some(stream) = self.stream.as_mut().filter(|_| self.is_writable) else {
            return Ok(());
        };
        loop {
            let result = match &mut self.tls {
                Some(session) if session.wants_write() => session.write_tls(stream),
                _ if self.outbox.queued_bytes() == 0 => return Ok(()),
                Some(session) if session.is_handshaking() => return Ok(()),
                Some(session) => self.outbox.write_to(&mut session.writer()),
                None => self.outbox.write_to(stream),
            };
            match result {
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.is_writable = false;
                    return Ok(());
                }
                Err(error) => return Err(error),
            }
        }
    }
}

fn decrypt_input(
    session: &mut rustls::Connection,
    mut input: &[u8],
    receiver: &mut Receiver,
    events: &mut VecDeque<Event>,
) -> io::Result<()> {
    while !input.is_empty() {
        if session.read_tls(&mut input)? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let mut available = session
            .process_new_packets()
            .map_err(to_invalid_data)?
            .plaintext_bytes_to_read();
        if receiver.service.is_none() {
            receiver.has_worker_certificate = has_worker_certificate(session);
        }
        let mut reader = session.reader();
        while available > 0 {
            let plaintext = reader.fill_buf()?;
            let length = plaintext.len();
            receiver.handle_input(plaintext, events)?;
            reader.consume(length);
            available -= length;
        }
    }
    Ok(())
}
