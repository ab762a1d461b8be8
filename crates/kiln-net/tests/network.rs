//! Nodes on loopback sockets.

use std::io::{Read, Write};
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use kiln_net::*;
use kiln_protocol::Timestamp;
use kiln_protocol::node::{Member, NodeStatus, Role, Service};
use rustix::process::{Resource, getrlimit, setrlimit};

const TIMEOUT: Duration = Duration::from_secs(60);

struct EchoServer {
    member: Member,
    handle: NodeHandle,
    thread: Option<JoinHandle<()>>,
}

impl EchoServer {
    fn start(name: &str, seeds: Vec<Member>, tls: Option<Tls>) -> Self {
        let member = Member {
            name: name.into(),
            role: Role::Controller.into(),
            ..Member::default()
        };
        let listen = Some("127.0.0.1:0".parse().unwrap());
        let mut node = Node::start(NodeOptions {
            member,
            listen,
            cluster: ClusterAccess { seeds, tls },
        })
        .unwrap();
        node.publish_status(NodeStatus {
            is_ready: true,
            ..NodeStatus::default()
        });
        let (member, handle) = (node.member().clone(), node.handle());
        let thread = std::thread::spawn(move || {
            while !node.is_draining() {
                node.poll(Timestamp::MAX).unwrap();
                while let Some(event) = node.next_event() {
                    if let Event::Message {
                        connection,
                        payload,
                        ..
                    } = event
                    {
                        node.send_parts(connection, Lane::Bulk, &[payload]);
                    }
                }
            }
        });
        Self {
            member,
            handle,
            thread: Some(thread),
        }
    }

    fn connect(&self, tls: Option<&Tls>) -> BlockingConnection {
        BlockingConnection::open(&self.member.address, Service::Log, tls).unwrap()
    }
}

impl Drop for EchoServer {
    fn drop(&mut self) {
        self.handle.request_drain();
        self.thread.take().unwrap().join().unwrap();
    }
}

fn create_tls() -> Tls {
    let directory = tempfile::tempdir().unwrap();
    generate_certificates(directory.path()).unwrap();
    assert!(
        generate_certificates(directory.path()).is_err(),
        "existing credentials must not be overwritten"
    );
    Tls::load(directory.path()).unwrap()
}

fn assert_echo(connection: &mut BlockingConnection) {
    let messages = [0, 1, 3000, 65_532, 70_000, 9_000_000, 5].map(|length| {
        (0..length)
            .map(|index| (index % 251) as u8)
            .collect::<Bytes>()
    });
    messages
        .iter()
        .for_each(|message| connection.send_bytes(message.clone()));
    for expected in messages {
        assert!(connection.receive_bytes(TIMEOUT).unwrap() == expected);
    }
}

#[test]
fn messages_arrive_whole_and_in_order() {
    for tls in [None, Some(create_tls())] {
        let server = EchoServer::start("a", vec![], tls.clone());
        assert_echo(&mut server.connect(tls.as_ref()));
    }
}

#[test]
fn messages_arrive_whole_and_in_order_through_a_tcp_proxy() {
    for tls in [None, Some(create_tls())] {
        let server = EchoServer::start("a", vec![], tls.clone());
        let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy_address = proxy.local_addr().unwrap().to_string();
        let upstream = std::net::TcpStream::connect(&server.member.address).unwrap();
        std::thread::spawn(move || {
            let (downstream, _) = proxy.accept().unwrap();
            std::thread::scope(|scope| {
                scope.spawn(|| std::io::copy(&mut &downstream, &mut &upstream));
                std::io::copy(&mut &upstream, &mut &downstream)
            })
        });
        assert_echo(
            &mut BlockingConnection::open(&proxy_address, Service::Log, tls.as_ref()).unwrap(),
        );
    }
}

#[test]
fn peer_without_the_cluster_certificate_is_rejected() {
    let server = EchoServer::start("a", vec![], Some(create_tls()));
    for tls in [None, Some(create_tls())] {
        let mut connection = server.connect(tls.as_ref());
        connection.send_bytes(Bytes::from_static(b"request"));
        assert!(matches!(
            connection.receive_bytes(TIMEOUT),
            Err(Error::Disconnected { .. })
        ));
    }
}

#[test]
fn listening_beyond_loopback_requires_tls() {
    let options = NodeOptions {
        listen: Some("0.0.0.0:0".parse().unwrap()),
        ..NodeOptions::default()
    };
    assert!(matches!(Node::start(options), Err(Error::TlsRequired(_))));
}

#[test]
fn malformed_or_oversized_message_closes_only_its_connection() {
    let server = EchoServer::start("a", vec![], None);
    let mut connection = server.connect(None);
    assert_echo(&mut connection);
    for input in [&[0xFF; 8][..], &[2, 0, 0, 0, 0xFF, 0xFF], &[0; 4]] {
        let mut stream = std::net::TcpStream::connect(&server.member.address).unwrap();
        stream.write_all(input).unwrap();
        assert_eq!(stream.read(&mut [0; 16]).unwrap(), 0);
    }
    assert_echo(&mut connection);
}

#[test]
fn client_learns_of_members_that_join_and_fail() {
    let seed = EchoServer::start("a", vec![], None);
    let seeds = vec![seed.member.clone()];
    let mut client = Node::start(NodeOptions::for_client(
        "client",
        0,
        ClusterAccess {
            seeds: seeds.clone(),
            tls: None,
        },
    ))
    .unwrap();
    let mut wait_for_members = |expected: &[(&str, bool)]| {
        let deadline = read_clock() + TIMEOUT;
        while !client
            .members()
            .iter()
            .map(|member| (member.name.as_str(), member.is_down))
            .eq(expected.iter().copied())
        {
            assert!(
                read_clock() < deadline,
                "members are {:?}",
                client.members()
            );
            client.poll(deadline).unwrap();
            while client.next_event().is_some() {}
        }
    };
    let _second = EchoServer::start("b", seeds.clone(), None);
    let third = EchoServer::start("c", seeds, None);
    wait_for_members(&[("a", false), ("b", false), ("c", false)]);
    drop(third);
    wait_for_members(&[("a", false), ("b", false), ("c", true)]);
}

#[test]
fn status_is_served() {
    let server = EchoServer::start("a", vec![], None);
    let statuses = fetch_statuses([server.member.address.as_str()], None, TIMEOUT).unwrap();
    let status = statuses[0].as_ref().unwrap();
    assert_eq!((status.member.name.as_str(), status.is_ready), ("a", true));
}

#[test]
fn one_poll_reports_every_ready_socket() {
    const SOCKET_COUNT: usize = 5000;
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).unwrap();
    let mut node = Node::start(Default::default()).unwrap();
    let mut sockets = Vec::new();
    for index in 0..SOCKET_COUNT {
        let mut socket = mio::net::UnixDatagram::unbound().unwrap();
        node.registry()
            .register(&mut socket, mio::Token(index), mio::Interest::WRITABLE)
            .unwrap();
        sockets.push(socket);
    }
    node.poll(read_clock()).unwrap();
    let ready_count = std::iter::from_fn(|| node.next_event())
        .filter(|event| matches!(event, Event::Socket { .. }))
        .count();
    assert_eq!(ready_count, sockets.len());
}
