//! A process's connections, with the membership and status services handled for it.

use std::io;
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, mpsc};

use bytes::Bytes;
use kiln_protocol::ingest::PacketCounts;
use kiln_protocol::node::{Member, MemberList, NodeStatus, Service};
use kiln_protocol::{ConnectionId, Message, Timestamp};
use signal_hook::consts::{SIGTERM, SIGUSR1, SIGUSR2};

use crate::directory::{Subscribers, Subscription};
use crate::gossip::Gossip;
use crate::transport::{Transport, WAKER_TOKEN};
use crate::{ClusterAccess, Error, Event, NodeHandle, NodeOptions, Tls, read_clock};

enum Membership {
    Gossip(Box<Gossip>),
    Subscription(Subscription),
}

/// The single-threaded event loop of one process.
///
/// Sending only queues. Each connection's queue goes out in one write at the next [`Node::poll`]
/// or [`Node::flush`]. A message for a closed connection is discarded.
pub struct Node {
    transport: Transport,
    member: Member,
    cluster: ClusterAccess,
    membership: Membership,
    members: Vec<Member>,
    subscribers: Subscribers,
    new_seeds: mpsc::Receiver<Vec<Member>>,
    handle: NodeHandle,
    /// The latest of SIGUSR1 and SIGUSR2.
    removal_signal: Arc<AtomicUsize>,
    signal_pipe: Option<mio::net::UnixStream>,
}

impl Node {
    /// Binds the listener, if any, and starts to join the cluster.
    pub fn start(options: NodeOptions) -> Result<Self, Error> {
        let NodeOptions {
            mut member,
            listen,
            cluster,
        } = options;
        let mut transport = Transport::new(&member, &cluster)?;
        let membership = match listen {
            Some(address) => {
                let bound_address = bind_listener(&mut transport, &cluster, address)?;
                if member.address.is_empty() {
                    member.address = bound_address.to_string();
                }
                Membership::Gossip(Box::new(Gossip::new(
                    member.clone(),
                    cluster.seeds.clone(),
                    read_clock(),
                )))
            }
            None => Membership::Subscription(Subscription::new(cluster.seeds.clone())),
        };
        let status = NodeStatus {
            member: member.clone(),
            process_id: rand::random(),
            ..NodeStatus::default()
        };
        let (seed_sender, new_seeds) = mpsc::channel();
        let handle = NodeHandle {
            new_seeds: seed_sender,
            waker: transport.waker.clone(),
            is_draining: Arc::default(),
            certificate_expiry: cluster.tls.as_ref().and_then(Tls::get_expiry),
            status: Arc::new(Mutex::new(status)),
        };
        let mut members = cluster.seeds.clone();
        members.sort_by(|left, right| left.name.cmp(&right.name));
        transport.events.push_back(Event::MembersChanged);
        Ok(Self {
            transport,
            member,
            cluster,
            membership,
            members,
            subscribers: Subscribers::default(),
            new_seeds,
            handle,
            removal_signal: Arc::default(),
            signal_pipe: None,
        })
    }

    /// Makes a client accept connections on `address`, without becoming a member.
    pub fn listen(&mut self, address: SocketAddr) -> Result<SocketAddr, Error> {
        bind_listener(&mut self.transport, &self.cluster, address)
    }

    /// Returns whether the peer that opened `connection` has presented a worker's certificate, or
    /// `None` if the connection is closed.
    pub fn has_worker_certificate(&self, connection: ConnectionId) -> Option<bool> {
        Some(
            self.transport
                .get_connection(connection)?
                .receiver
                .has_worker_certificate,
        )
    }

    /// Makes SIGTERM request a drain, and SIGUSR1 a drain for [removal](Self::is_removed).
    /// SIGUSR2 turns a removal into an ordinary drain.
    pub fn register_drain_signals(&mut self) -> io::Result<()> {
        let (reader, writer) = UnixStream::pair()?;
        let reader = self
            .signal_pipe
            .insert(mio::net::UnixStream::from_std(reader));
        self.transport
            .poll
            .registry()
            .register(reader, WAKER_TOKEN, mio::Interest::READABLE)?;
        for signal in [SIGUSR1, SIGUSR2] {
            signal_hook::flag::register_usize(
                signal,
                self.removal_signal.clone(),
                signal as usize,
            )?;
        }
        for signal in [SIGTERM, SIGUSR1] {
            signal_hook::flag::register(signal, self.handle.is_draining.clone())?;
            signal_hook::low_level::pipe::register(signal, writer.try_clone()?)?;
        }
        Ok(())
    }

    /// This node's name, role, zone, address and log group.
    pub fn member(&self) -> &Member {
        &self.member
    }

    /// The gateways, controllers and log replicas, sorted by name.
    ///
    /// The list starts as the seeds. A member leaves it when it exits after a removal, or after a
    /// minute down, except for a log replica that is a seed.
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// The seeds and credentials that this node started with.
    pub fn cluster(&self) -> &ClusterAccess {
        &self.cluster
    }

    /// A reference to this node for other threads.
    pub fn handle(&self) -> NodeHandle {
        self.handle.clone()
    }

    /// The registry for other sockets, with tokens up to [`MAX_SOCKET_TOKEN`](crate::MAX_SOCKET_TOKEN).
    pub fn registry(&self) -> &mio::Registry {
        self.transport.poll.registry()
    }

    /// Returns whether the node should finish or hand over its work and exit.
    pub fn is_draining(&self) -> bool {
        self.handle.is_draining()
    }

    /// Returns whether the node is draining for good: no later process will serve its data.
    pub fn is_removed(&self) -> bool {
        self.removal_signal.load(Ordering::SeqCst) == SIGUSR1 as usize
    }

    /// Replaces the status that this node reports.
    pub fn publish_status(&self, status: NodeStatus) {
        let mut current = self.handle.lock_status();
        *current = NodeStatus {
            member: self.member.clone(),
            process_id: current.process_id,
            config_digest: current.config_digest,
            ..status
        };
    }

    /// Starts to connect to `address` (`host:port`). Messages may be sent at once.
    ///
    /// [`Event::Connected`] or [`Event::Disconnected`] follows. The caller reconnects, with backoff.
    pub fn connect(&mut self, address: &str, service: Service) -> ConnectionId {
        self.transport.connect(address, service)
    }

    /// Like [`Self::connect`], but a peer whose protocol is older than `min_version` refuses the connection.
    pub fn connect_with_min_version(
        &mut self,
        address: &str,
        service: Service,
        min_version: u32,
    ) -> ConnectionId {
        self.transport
            .connect_with_min_version(address, service, min_version)
    }

    /// Queues a protobuf message.
    pub fn send(&mut self, connection: ConnectionId, message: &impl Message) {
        self.transport.send(connection, message);
    }

    /// Queues one message that is the concatenation of `parts`. Large parts are not copied.
    pub fn send_parts(&mut self, connection: ConnectionId, parts: &[Bytes]) {
        self.transport
            .enqueue_message(connection, |outbox| outbox.push_parts(parts));
    }

    /// Returns the packets that `connection` has sent and lost since the last call, if it uses TCP.
    pub fn take_packet_counts(&mut self, connection: ConnectionId) -> Option<PacketCounts> {
        (self.transport.get_connection_mut(connection)?).take_packet_counts()
    }

    /// Closes `connection`. No further event names it.
    pub fn close(&mut self, connection: ConnectionId) {
        self.transport.close(connection);
    }

    /// Writes all queued messages that the sockets have room for.
    pub fn flush(&mut self) {
        self.transport.flush();
    }

    /// Flushes, waits for input, a wake-up or `deadline` (rounded up to 1 ms), and reads.
    ///
    /// It reports every socket that is ready, and may return early with no event.
    pub fn poll(&mut self, deadline: Timestamp) -> io::Result<()> {
        let now = read_clock();
        if let Membership::Gossip(gossip) = &mut self.membership
            && let Some(seeds) = self.new_seeds.try_iter().last()
        {
            gossip.set_seeds(seeds);
        }
        let (members, membership_deadline) = match &mut self.membership {
            Membership::Gossip(gossip) => (
                gossip.run_timers(now, &mut self.transport),
                gossip.get_deadline(),
            ),
            Membership::Subscription(subscription) => {
                subscription.reconnect_if_due(now, &self.members, &mut self.transport);
                (None, subscription.get_deadline())
            }
        };
        if let Some(members) = members {
            self.set_members(members);
        }
        self.transport.poll(deadline.min(membership_deadline))?;
        // A node without work exits before its next poll.
        let is_removed = self.is_removed();
        if let Membership::Gossip(gossip) = &mut self.membership
            && gossip.set_removed(is_removed, &mut self.transport)
        {
            self.flush();
        }
        Ok(())
    }

    /// Returns how long polls have waited for input since the last call, up to their deadlines.
    pub fn take_wait_duration(&mut self) -> std::time::Duration {
        std::mem::take(&mut self.transport.wait_duration)
    }

    /// Returns the next event from earlier polls.
    pub fn next_event(&mut self) -> Option<Event> {
        loop {
            let event = self.transport.events.pop_front()?;
            let (connection, service) = match &event {
                Event::Accepted { connection, hello } => (*connection, hello.service()),
                Event::Connected {
                    connection,
                    service,
                    ..
                }
                | Event::Message {
                    connection,
                    service,
                    ..
                }
                | Event::Disconnected {
                    connection,
                    service,
                    ..
                } => (*connection, *service),
                Event::MembersChanged | Event::Socket { .. } => return Some(event),
            };
            match (service, event, &mut self.membership) {
                (Service::Gossip, Event::Message { payload, .. }, Membership::Gossip(gossip)) => {
                    gossip.handle_message(&payload)
                }
                (Service::Directory, Event::Accepted { hello, .. }, _) => (self.subscribers).add(
                    connection,
                    hello.role(),
                    &self.members,
                    &mut self.transport,
                ),
                (
                    Service::Directory,
                    Event::Message { payload, .. },
                    Membership::Subscription(_),
                ) => match MemberList::decode(payload) {
                    Ok(list) => self.set_members(list.members),
                    Err(_) => self.close(connection),
                },
                (Service::Directory, Event::Disconnected { .. }, _) => {
                    self.subscribers.remove(connection)
                }
                (Service::Status, Event::Accepted { .. }, _) => {
                    self.transport.send(connection, &self.handle.get_status())
                }
                (Service::Status, event @ Event::Message { .. }, _) => return Some(event),
                (Service::Status, _, Membership::Gossip(_))
                | (Service::Gossip | Service::Directory, ..) => {}
                (_, event, _) => return Some(event),
            }
        }
    }

    fn set_members(&mut self, members: Vec<Member>) {
        if members == self.members {
            return;
        }
        (self.subscribers).send_change(&self.members, &members, &mut self.transport);
        self.members = members;
        self.transport.events.push_back(Event::MembersChanged);
    }
}

fn bind_listener(
    transport: &mut Transport,
    cluster: &ClusterAccess,
    address: SocketAddr,
) -> Result<SocketAddr, Error> {
    if !address.ip().is_loopback() && cluster.tls.is_none() {
        return Err(Error::TlsRequired(address));
    }
    (transport.listen(address)).map_err(|cause| Error::Listen { address, cause })
}

impl Drop for Node {
    /// Until a removed controller is known to be down, its workers serve no other.
    fn drop(&mut self) {
        if self.is_removed()
            && let Membership::Gossip(gossip) = &mut self.membership
        {
            gossip.leave_cluster(&mut self.transport);
            self.flush();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kiln_protocol::node::Role;

    use super::*;

    fn start_controller(name: &str, seeds: Vec<Member>) -> Node {
        let options = NodeOptions {
            member: Member {
                name: name.into(),
                role: Role::Controller.into(),
                ..Member::default()
            },
            listen: Some("127.0.0.1:0".parse().unwrap()),
            cluster: ClusterAccess {
                seeds,
                ..Default::default()
            },
        };
        Node::start(options).unwrap()
    }

    /// Polls `nodes` until the first lists `up_count` members that are up.
    fn wait_for_members(nodes: &mut [Node], up_count: usize) {
        let deadline = read_clock() + Duration::from_secs(50);
        while nodes[0]
            .members()
            .iter()
            .filter(|member| !member.is_down)
            .count()
            != up_count
        {
            assert!(
                read_clock() < deadline,
                "members are {:?}",
                nodes[0].members()
            );
            poll_nodes(nodes);
        }
    }

    fn poll_nodes(nodes: &mut [Node]) {
        for node in nodes {
            node.poll(read_clock() + Duration::from_millis(5)).unwrap();
            while node.next_event().is_some() {}
        }
    }

    fn start_three_controllers() -> Vec<Node> {
        let mut nodes = vec![start_controller("a", vec![])];
        let seeds = vec![nodes[0].member().clone()];
        nodes.extend(["b", "c"].map(|name| start_controller(name, seeds.clone())));
        for _ in 0..3 {
            wait_for_members(&mut nodes, 3);
            nodes.rotate_left(1);
        }
        nodes
    }

    #[test]
    fn removed_controller_leaves_the_list_as_soon_as_it_is_down() {
        let mut nodes = start_three_controllers();
        nodes[1]
            .removal_signal
            .store(SIGUSR1 as usize, Ordering::SeqCst);
        (0..20).for_each(|_| poll_nodes(&mut nodes));
        nodes.truncate(1);
        wait_for_members(&mut nodes, 1);
        let names = nodes[0].members().iter().map(|member| &member.name);
        assert_eq!(Vec::from_iter(names), ["a", "c"]);
    }

    #[test]
    fn removed_controller_leaves_the_list_without_failure_detection() {
        let mut nodes = start_three_controllers();
        (nodes[2].removal_signal).store(SIGUSR1 as usize, Ordering::SeqCst);
        nodes.pop().unwrap().poll(Timestamp::ZERO).unwrap();
        // The failure detector's timers do not run, because their clock advances by microseconds.
        let (node, now) = (&mut nodes[0], read_clock());
        for elapsed in (1..).map(Duration::from_micros) {
            assert!(read_clock() - now < Duration::from_secs(50), "c is listed");
            (node.transport.poll(read_clock() + Duration::from_millis(5))).unwrap();
            while node.next_event().is_some() {}
            if let Membership::Gossip(gossip) = &mut node.membership
                && (gossip.run_timers(now + elapsed, &mut node.transport))
                    .is_some_and(|list| list.len() == 2)
            {
                break;
            }
        }
    }
}
