//! Reads the carriers' media sockets.

use std::net::SocketAddr;
use std::ops::Range;

use kiln_net::{Node, read_clock};
use kiln_protocol::Timestamp;
use mio::Token;

use crate::gateway::{Gateway, PREFETCH_BATCH_SIZE};
use crate::rtp::{FIRST_PORT_TOKEN, PortPool};

/// Reads of one socket in one iteration. This is enough to empty a full receive buffer.
const MAX_READ_COUNT: usize = 32;

pub(super) struct CarrierInput {
    pub ports: PortPool,
    /// Each socket with input, and whether a short read may leave some, such as its end of stream.
    pub ready_sockets: Vec<(Token, bool)>,
    /// The datagrams that the RTP and RTCP ports have delivered.
    pub packet_count: u64,
    /// Those of `packet_count` that came through the ring.
    pub ring_packet_count: u64,
    batch: PacketBatch,
}

impl CarrierInput {
    pub fn new(ports: PortPool) -> Self {
        Self {
            ports,
            ready_sockets: Vec::new(),
            packet_count: 0,
            ring_packet_count: 0,
            batch: PacketBatch::default(),
        }
    }

    /// Frees the routes of the calls that have ended.
    pub fn release_ports(&mut self, now: Timestamp, gateway: &mut Gateway) {
        while let Some(index) = gateway.poll_removed_call() {
            self.ports.release_port(now, index);
        }
    }

    /// Reads the ring, then the ready sockets in turn. Those that still have input stay in `ready_sockets`.
    pub fn read_sockets(&mut self, now: Timestamp, gateway: &mut Gateway, node: &mut Node) {
        self.release_ports(now, gateway);
        self.ports
            .receive_ring_packets(now, |index, source, packet| {
                self.packet_count += 1;
                self.ring_packet_count += 1;
                self.batch.push_packet(index, source, packet, gateway)
            });
        for _ in 0..MAX_READ_COUNT {
            let mut sockets = std::mem::take(&mut self.ready_sockets);
            let mut unfinished_sockets = Vec::new();
            for batch in sockets.chunks(PREFETCH_BATCH_SIZE) {
                gateway.prefetch_receivers(batch.iter().map(|(token, _)| token.0));
                for &(token, must_exhaust) in batch {
                    let has_more = if token.0 >= FIRST_PORT_TOKEN {
                        self.ports
                            .receive_packets(now, token, |index, source, packet| {
                                self.packet_count += 1;
                                self.batch.push_packet(index, source, packet, gateway)
                            })
                    } else {
                        gateway.read_stream(token.0, must_exhaust, &read_clock)
                    };
                    unfinished_sockets.extend(has_more.then_some((token, true)));
                }
                // Sends only full batches, so that a gateway that reads a long backlog is not silent.
                gateway.ingest().flush(node, Timestamp::ZERO);
            }
            sockets.clear();
            sockets.append(&mut unfinished_sockets);
            self.ready_sockets = sockets;
            if self.ready_sockets.is_empty() {
                break;
            }
        }
        self.batch.handle_packets(gateway);
    }
}

/// RTP packets whose calls are prefetched together.
#[derive(Default)]
struct PacketBatch {
    /// Each packet's call index, source and range in `bytes`.
    packets: Vec<(Option<usize>, SocketAddr, Range<usize>)>,
    bytes: Vec<u8>,
}

impl PacketBatch {
    #[inline]
    fn push_packet(
        &mut self,
        index: Option<usize>,
        source: SocketAddr,
        packet: &[u8],
        gateway: &mut Gateway,
    ) {
        let start = self.bytes.len();
        self.packets
            .push((index, source, start..start + packet.len()));
        self.bytes.extend_from_slice(packet);
        if self.packets.len() == PREFETCH_BATCH_SIZE {
            self.handle_packets(gateway);
        }
    }

    fn handle_packets(&mut self, gateway: &mut Gateway) {
        let now = read_clock();
        gateway.prefetch_receivers(self.packets.iter().filter_map(|(index, ..)| *index));
        for (index, source, range) in self.packets.drain(..) {
            gateway.handle_packet(now, index, source, &self.bytes[range]);
        }
        self.bytes.clear();
    }
}
