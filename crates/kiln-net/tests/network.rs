//! Nodes on loopback sockets.

use std::io::{Read, Write};
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use kiln_net::*;
use kiln_protocol::Timestamp;
use kiln_protocol::node::{ClusterId, Member, NodeStatus, Role, Service};
use rustix::process::{Resource, getrlimit, setrlimit};

const TIMEOUT: Duration = Duration::from_secs(60);

struct EchoServer {
    member: Member,
    handle: NodeHandle,
    thread: Option<JoinHandle<()>>,
}

impl EchoServer {
    fn start(name: &str, seeds: Vec<Member>, tls: Option<Tls>) -> Self {
        Self::start_in_cluster(
            name,
            ClusterAccess {
                seeds,
                tls,
                id: None,
            },
        )
    }

    fn start_in_cluster(name: &str, cluster: ClusterAccess) -> Self {
        let member = Member {
            name: name.into(),
            role: Role::Controller.into(),
            ..Member::default()
        };
        let listen = Some("127.0.0.1:0".parse().unwrap());
        let mut node = Node::start(NodeOptions {
            member,
            listen,
            cluster,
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
                        node.send_parts(connection, &[payload]);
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
        BlockingConnection::open(&self.member.address, Service::Log, &build_access(tls)).unwrap()
    }
}

impl Drop for EchoServer {
    fn drop(&mut self) {
        self.handle.request_drain();
        self.thread.take().unwrap().join().unwrap();
    }
}

fn build_access(tls: Option<&Tls>) -> ClusterAccess {
    ClusterAccess {
        tls: tls.cloned(),
        ..Default::default()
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
            &mut BlockingConnection::open(
                &proxy_address,
                Service::Log,
                &build_access(tls.as_ref()),
            )
            .unwrap(),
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
            ..Default::default()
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
    let statuses = fetch_statuses(
        [server.member.address.as_str()],
        &build_access(None),
        TIMEOUT,
    )
    .unwrap();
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

#[test]
fn peer_of_another_cluster_is_refused_and_told_why() {
    let tls = create_tls();
    let build_cluster = |location: &str, archive_id| ClusterAccess {
        id: Some(ClusterId {
            archive_location: location.to_owned(),
            archive_id,
        }),
        ..build_access(Some(&tls))
    };
    let server = EchoServer::start_in_cluster("a", build_cluster("/production", Some(1)));
    for (location, archive_id, is_accepted) in [
        ("/production", Some(1), true),
        ("/production", None, true),
        ("/another-mount-point", Some(1), true),
        ("/staging", None, false),
        ("/production", Some(2), false),
    ] {
        let cluster = build_cluster(location, archive_id);
        let mut connection =
            BlockingConnection::open(&server.member.address, Service::Log, &cluster).unwrap();
        connection.send_bytes(Bytes::from_static(b"request"));
        let result = connection.receive_bytes(TIMEOUT);
        assert_eq!(result.is_ok(), is_accepted, "{location} {archive_id:?}");
        if let Err(error) = result {
            assert!(
                error.to_string().contains("belongs to another cluster"),
                "{error}"
            );
        }
    }
}

/// Writes a self-signed certificate that expires `validity_s` from now.
fn load_expiring_tls(validity_s: i64) -> Result<Tls, Error> {
    let directory = tempfile::tempdir().unwrap();
    let mut parameters = rcgen::CertificateParams::new(["kiln-node".to_owned()]).unwrap();
    let expiry_s = (read_unix_ms() / 1000).saturating_add_signed(validity_s);
    parameters.not_after = rcgen::date_time_ymd(1970, 1, 1) + Duration::from_secs(expiry_s);
    let key = rcgen::KeyPair::generate().unwrap();
    let certificate = parameters.self_signed(&key).unwrap().pem();
    for (name, contents) in [
        ("ca.pem", &certificate),
        ("node.pem", &certificate),
        ("node.key", &key.serialize_pem()),
    ] {
        std::fs::write(directory.path().join(name), contents).unwrap();
    }
    Tls::load(directory.path())
}

#[test]
fn expired_certificate_is_refused_and_ends_readiness() {
    let message = load_expiring_tls(-10).unwrap_err().to_string();
    assert!(
        message.contains("node.pem") && message.contains("expired"),
        "{message}"
    );

    let server = EchoServer::start("a", vec![], load_expiring_tls(3600).ok());
    let status = server.handle.get_status();
    assert!(status.is_ready);
    assert_eq!(status.problems[0].kind, "certificate_expiring");

    let tls = (1..).find_map(|validity_s| load_expiring_tls(validity_s).ok());
    let server = EchoServer::start("a", vec![], tls);
    let deadline = read_clock() + TIMEOUT;
    while server.handle.get_status().is_ready {
        assert!(read_clock() < deadline, "the node stayed ready");
        std::thread::sleep(Duration::from_millis(50));
    }
}
