use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use kiln_protocol::Timestamp;
use mio::{Events, Poll};

use super::filter::{MAX_RECORD_BYTES, RING_BYTES};
use crate::SipSettings;
use crate::media::RtpPort;
use crate::rtp::{PORT_OBSERVATION_PERIOD, PortPool};

/// A call's index, the source and the bytes.
type Packet = (Option<usize>, SocketAddr, Vec<u8>);

/// Two calls, and a carrier on loopback.
struct Fixture {
    poll: Poll,
    pool: PortPool,
    carrier: UdpSocket,
    ports: [std::rc::Rc<crate::rtp::ports::Port>; 2],
}

impl Fixture {
    /// Returns `None` if the host lacks `carrier_ip` or does not allow eBPF.
    fn start(gateway_ip: &str, carrier_ip: &str) -> Option<Self> {
        let carrier = UdpSocket::bind((carrier_ip, 0)).ok()?;
        UdpSocket::bind((gateway_ip, 0)).ok()?;
        let mut pool = PortPool::new(gateway_ip.parse().unwrap(), &SipSettings::default());
        if let Err(error) = pool.enable_ring() {
            let cause = error.root_cause().downcast_ref::<std::io::Error>();
            let code = cause.and_then(std::io::Error::raw_os_error);
            assert!(
                matches!(code, Some(nix::libc::EPERM | nix::libc::ENOSYS)),
                "{error:#}"
            );
            eprintln!("skipped: {error:#}");
            return None;
        }
        let poll = Poll::new().unwrap();
        pool.open_spare_ports(Timestamp::ZERO, poll.registry());
        let now = Timestamp::ZERO + PORT_OBSERVATION_PERIOD;
        let ports =
            [0, 1].map(|index| pool.assign_port(now, poll.registry(), index, None).unwrap());
        Some(Self {
            poll,
            pool,
            carrier,
            ports,
        })
    }

    fn send_packet(&self, call_index: usize, bytes: &[u8]) -> Packet {
        let source = self.carrier.local_addr().unwrap();
        let destination = (source.ip(), self.ports[call_index].number);
        self.carrier.send_to(bytes, destination).unwrap();
        (Some(call_index), source, bytes.to_vec())
    }

    fn read_ring(&mut self) -> Vec<Packet> {
        let mut packets = Vec::new();
        self.pool
            .receive_ring_packets(Timestamp::ZERO, |index, source, bytes| {
                packets.push((index, source, bytes.to_vec()))
            });
        packets
    }

    fn read_sockets(&mut self) -> Vec<Packet> {
        let (mut packets, mut events) = (Vec::new(), Events::with_capacity(8));
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        for event in &events {
            while self.pool.receive_packets(
                Timestamp::ZERO,
                event.token(),
                |index, source, bytes| packets.push((index, source, bytes.to_vec())),
            ) {}
        }
        packets
    }
}

#[test]
fn ring_reports_the_same_call_and_source_as_the_socket() {
    for (gateway_ip, carrier_ip) in [
        ("127.0.0.1", "127.0.0.1"),
        ("::1", "::1"),
        ("::ffff:127.0.0.1", "127.0.0.1"),
    ] {
        let Some(mut fixture) = Fixture::start(gateway_ip, carrier_ip) else {
            continue;
        };
        let [short_packet, long_packet] = [480, 481].map(|length| {
            let mut packet = fixture.send_packet(1, &vec![7; length]);
            packet.1.set_ip(gateway_ip.parse::<IpAddr>().unwrap());
            packet
        });
        assert_eq!(fixture.read_ring(), [short_packet]);
        assert_eq!(fixture.read_sockets(), [long_packet]);
        assert_eq!(fixture.ports[1].read_drop_count(), 0);
    }
}

#[test]
fn packet_does_not_overtake_one_in_its_socket() {
    let Some(mut fixture) = Fixture::start("127.0.0.1", "127.0.0.1") else {
        return;
    };
    let queued_packets =
        [MAX_RECORD_BYTES, 1].map(|length| fixture.send_packet(0, &vec![1; length]));
    let other_packet = fixture.send_packet(1, b"other");
    assert_eq!(fixture.read_ring(), [other_packet]);
    assert_eq!(fixture.read_sockets(), queued_packets);
    let later_packet = fixture.send_packet(0, b"later");
    assert_eq!(fixture.read_ring(), [later_packet]);
}

#[test]
fn full_ring_loses_only_the_packets_that_exceed_their_own_socket() {
    let Some(mut fixture) = Fixture::start("127.0.0.1", "127.0.0.1") else {
        return;
    };
    let (mut expected, excess_count) = (Vec::new(), 6 * RING_BYTES / 400);
    for index in 0..excess_count {
        fixture.send_packet(0, &[0; 400]);
        if index % 500 == 0 {
            expected.push(fixture.send_packet(1, &index.to_be_bytes().repeat(50)));
        }
    }
    let packets = [fixture.read_ring(), fixture.read_sockets()].concat();
    let (actual, others): (Vec<_>, Vec<_>) =
        packets.into_iter().partition(|packet| packet.0 == Some(1));
    assert_eq!(actual, expected);
    assert!(others.len() < excess_count);
    let drop_counts = fixture.ports.map(|port| port.read_drop_count() as usize);
    assert_eq!(drop_counts, [excess_count - others.len(), 0]);
}
