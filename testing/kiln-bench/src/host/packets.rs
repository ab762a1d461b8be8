//! Counts the carrier's packets that reached a gateway's machine, to tell the network's losses from Kiln's.

use std::net::IpAddr;

use anyhow::{Context, Result};
use kiln_protocol::node::NodeStatus;
use serde::{Deserialize, Serialize};

/// An upper bound of the RTP and RTCP packets that reached `address` during a run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PacketArrivals {
    pub address: IpAddr,
    pub packet_count: u64,
}

/// The packets that have reached this machine so far, and the gateway processes that counted some.
#[derive(Debug)]
pub(super) struct ArrivalCount {
    process_ids: Vec<u64>,
    packet_count: u64,
}

impl ArrivalCount {
    /// Adds the packets that `gateways` have read from sockets to those that the kernel has dropped.
    /// It counts a packet that a gateway takes from its ring as a socket's error.
    pub fn read(gateways: &[NodeStatus]) -> Result<Self> {
        let sum_counter = |name| -> u64 {
            (gateways
                .iter()
                .filter_map(|status| status.counters.get(name)))
            .sum()
        };
        let read_count = sum_counter("rtp_packets_received") - sum_counter("rtp_ring_packets");
        let protocols = std::fs::read_to_string("/proc/net/snmp")?;
        let read_counter = |protocol, name| {
            parse_counter(&protocols, protocol, name)
                .with_context(|| format!("/proc/net/snmp has no {protocol} {name}"))
        };
        let interfaces = procfs::net::dev_status()?.into_values();
        let interface_drop_count: u64 = interfaces.map(|device| device.recv_drop).sum();
        Ok(Self {
            process_ids: gateways.iter().map(|status| status.process_id).collect(),
            packet_count: read_count
                + read_counter("Udp:", "InErrors")?
                + read_counter("Udp:", "NoPorts")?
                + read_counter("Ip:", "InDiscards")?
                + interface_drop_count,
        })
    }

    /// Returns `None` if a gateway has restarted since `earlier`, which loses its count.
    pub fn count_since(&self, earlier: &Self) -> Option<u64> {
        (self.process_ids.starts_with(&earlier.process_ids))
            .then(|| self.packet_count - earlier.packet_count)
    }
}

/// Finds a counter in the text of `/proc/net/snmp`, whose optional lines `procfs` cannot parse.
fn parse_counter(text: &str, protocol: &str, name: &str) -> Option<u64> {
    let mut lines = text.lines().filter(|line| line.starts_with(protocol));
    let mut counters = lines.next()?.split(' ').zip(lines.next()?.split(' '));
    counters.find(|(other, _)| *other == name)?.1.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packet_to_a_closed_port_has_arrived() {
        let earlier = ArrivalCount::read(&[]).unwrap();
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        // A connected socket accepts only its peer's datagrams, so the kernel finds no port.
        socket.connect("127.0.0.1:9").unwrap();
        let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        sender.connect(socket.local_addr().unwrap()).unwrap();
        sender.send(b"frame").unwrap();
        assert!(sender.recv(&mut [0]).is_err());
        assert!(ArrivalCount::read(&[]).unwrap().count_since(&earlier) >= Some(1));
    }
}
