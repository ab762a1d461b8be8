use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use kiln_protocol::Timestamp;
use mio::{Events, Poll};
use socket2::SockRef;

use super::filter::{RECORD_BYTES, RING_BYTES};
use crate::SipSettings;
use crate::media::RtpPort;
use crate::rtp::{PORT_OBSERVATION_PERIOD, PortPool, RemoteMedia};

/// A call's index, the source and the bytes.
type Packet = (Option<usize>, SocketAddr, Vec<u8>);

/// Two calls, and a carrier on loopback.
struct Fixture {
    now: Timestamp,
    poll: Poll,
    pool: PortPool,
    carrier: UdpSocket,
    ports: [std::sync::Arc<crate::rtp::ports::Port>; 2],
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
            now,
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
            .receive_ring_packets(self.now, |index, source, bytes| {
                packets.push((index, source, bytes.to_vec()))
            });
        packets
    }

    fn read_sockets(&mut self) -> Vec<Packet> {
        let (mut packets, mut events) = (Vec::new(), Events::with_capacity(8));
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        for event in &events {
            while self
                .pool
                .receive_packets(self.now, event.token(), |index, source, bytes| {
                    packets.push((index, source, bytes.to_vec()))
                })
            {}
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
        // Both record sizes are filled exactly, and exceeded by one byte.
        let [short_packets @ .., long_packet] = [0, 172, 216, 217, 472, 473].map(|length| {
            let mut packet = fixture.send_packet(1, &vec![7; length]);
            packet.1.set_ip(gateway_ip.parse::<IpAddr>().unwrap());
            packet
        });
        assert_eq!(fixture.read_ring(), short_packets);
        assert_eq!(fixture.ports[1].read_drop_count(), 0);
        assert_eq!(fixture.read_sockets(), [long_packet]);
        assert_eq!(fixture.ports[1].read_drop_count(), 0);
    }
}

#[test]
fn frozen_gateway_keeps_a_minute_of_each_call_in_order() {
    let Some(mut fixture) = Fixture::start("127.0.0.1", "127.0.0.1") else {
        return;
    };
    let buffer_bytes = SockRef::from(&fixture.ports[0].rtp_socket).recv_buffer_size();
    if buffer_bytes.unwrap() < 4 << 20 {
        return eprintln!("skipped: net.core.rmem_max is under 4 MiB");
    }
    // Other calls have filled most of the ring.
    for _ in 0..RING_BYTES / 256 - 100 {
        fixture.send_packet(1, &[0; 172]);
    }
    let expected = Vec::from_iter(
        (0..3000_u32).map(|index| fixture.send_packet(0, &index.to_be_bytes().repeat(43))),
    );
    let mut packets = [fixture.read_ring(), fixture.read_sockets()].concat();
    packets.retain(|packet| packet.0 == Some(0));
    assert_eq!(packets, expected);
    assert_eq!(fixture.ports[0].read_drop_count(), 0);
    let later_packet = fixture.send_packet(0, b"later");
    assert_eq!(fixture.read_ring(), [later_packet]);
}

#[test]
fn packet_of_an_unknown_call_keeps_its_port_from_being_assigned() {
    let Some(mut fixture) = Fixture::start("127.0.0.1", "127.0.0.1") else {
        return;
    };
    fixture.pool.release_port(Timestamp::ZERO, 0);
    fixture.now = Timestamp::from_millis(10_000);
    let (_, source, bytes) = fixture.send_packet(0, b"packet");
    assert_eq!(fixture.read_ring(), [(None, source, bytes)]);
    let (remote, registry) = (
        RemoteMedia::for_plain_audio(source),
        fixture.poll.registry(),
    );
    let port = (fixture.pool).assign_port(fixture.now, registry, 2, Some(&remote));
    assert_ne!(port.unwrap().number, fixture.ports[0].number);
}

#[test]
fn packet_does_not_overtake_one_in_its_socket() {
    let Some(mut fixture) = Fixture::start("127.0.0.1", "127.0.0.1") else {
        return;
    };
    let queued_packets =
        [RECORD_BYTES[1], 1].map(|length| fixture.send_packet(0, &vec![1; length]));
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
